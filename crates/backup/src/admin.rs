//! Calls to the cluster service: retried, paced, and moved to another node if theirs fails.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use edgeward_client::api::inspect_partitions_response::Record;
use edgeward_client::api::list_partitions_response::Entry;
use edgeward_client::api::{
    ExportPartitionRequest, ExportPartitionResponse, GetStatusRequest, IdentifyClusterRequest,
    IdentifyClusterResponse, Item, Keyspace, ListKeyspacesRequest, ListPartitionsRequest,
    ListPartitionsResponse, TrackRestoreRequest,
};
use edgeward_client::{Client, ClusterClient, Error, Fate, Reason};
use edgeward_store::Level;
use futures_util::future::join_all;
use tokio::sync::{Mutex, OnceCell, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Partial;
use crate::clock::{Clock, Now, check_time, unix_ms};

/// Longer than a node keeps trying.
pub(crate) const ATTEMPT: Duration = Duration::from_secs(7);
/// For how long a node is waited for, if it is asked only because the root partition is silent.
const NODE_TIME: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);
/// What a call is charged besides its keys and values, so that tiny partitions are paced too.
const CALL_BYTES: usize = 4 << 10;

/// The pages that a backup or an export holds at once should take about this much together.
const FETCHED_BYTES: usize = 64 << 20;
/// A listing's first page reads no more of the directory's partitions.
const DIRECTORIES_PER_PAGE: u32 = 64;
const MAX_NAME_BYTES: usize = 256;
const MAX_PAGE_BYTES: usize = 1 << 20;

/// How hard the cluster is worked.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Of keys and values.
    pub bytes_per_second: u64,
    /// How many partitions are read or restored at once. Large ones are taken fewer at a time.
    pub reads: usize,
    /// How many partitions any other work has under way at once.
    pub parallel: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { bytes_per_second: 32 << 20, reads: 1000, parallel: 64 }
    }
}

/// A connection with admin access. A call is tried for as long as the client's timeout.
pub struct Admin {
    pub(crate) client: Client,
    pub(crate) pace: Pace,
    connections: RefCell<BTreeMap<Option<u32>, Rc<OnceCell<ClusterClient>>>>,
    /// Where calls begin: the last node that one succeeded at. A failure may be the partition's, so it says little.
    node: Cell<Option<u32>>,
    next_turn: Cell<Instant>,
    /// Room for pages, in bytes. Its lock keeps a waiting call from fixing its estimate too early.
    room: (Mutex<()>, Semaphore),
    /// The number of pages so far and their bytes, beginning with one of the largest size.
    fetched: Cell<(usize, usize)>,
    progress: Box<dyn Fn(u64, u64)>,
    pub(crate) on_unpinned: fn(&str, &str),
    time_checked: OnceCell<u64>,
    pub(crate) clock: Clock,
    /// For how long a call is tried.
    patience: Duration,
}

/// What the directory and the catalog say about a keyspace.
#[derive(Default)]
pub(crate) struct Listing {
    pub(crate) entries: Vec<Entry>,
    pub(crate) open_fences: Vec<String>,
    pub(crate) settled_fences: Vec<String>,
    pub(crate) fenced_zones: Vec<String>,
    pub(crate) agreed_ms: Option<u64>,
    /// Absent if no name has an entry, not even a deleted one.
    pub(crate) highest_version: Option<u64>,
    /// In a listing of all keyspaces: the editions that have any entry.
    pub(crate) used: BTreeSet<String>,
    pub(crate) registries: Vec<Entry>,
    pub(crate) epitaphs: Vec<Record>,
    /// The registries that could not be read.
    pub(crate) unread: Vec<Bytes>,
}

impl Admin {
    /// `progress` is told how many partitions are done, and of how many.
    pub fn new(client: Client, pace: Pace, progress: impl Fn(u64, u64) + 'static) -> Self {
        let (connections, next_turn) = (RefCell::default(), Cell::new(Instant::now()));
        let node = Cell::new(client.nearest_node(None));
        let room = (Mutex::default(), Semaphore::new(FETCHED_BYTES));
        let fetched = Cell::new((1, MAX_PAGE_BYTES));
        let (progress, time_checked) = (Box::new(progress), OnceCell::new());
        Self {
            patience: client.timeout(),
            client,
            pace,
            connections,
            node,
            next_turn,
            room,
            fetched,
            progress,
            on_unpinned: |_, _| {},
            time_checked,
            clock: Clock::default(),
        }
    }

    /// Has it try each call for no longer than a failover takes.
    pub fn in_a_hurry(self) -> Self {
        Self { patience: self.patience.min(ATTEMPT), ..self }
    }

    /// Has it tell a partition's name and its site before it loads that without its pin, since no later run can know.
    pub fn telling_of_pins(self, on_unpinned: fn(&str, &str)) -> Self {
        Self { on_unpinned, ..self }
    }

    /// What tells the cluster from any other of the same name. It needs admin access to `keyspace`.
    pub async fn cluster_id(&self, keyspace: &str) -> Result<String, Error> {
        Ok(self.identify(keyspace, false).await?.id)
    }

    /// Only the `newest` answer has every drop, and that needs the root partition.
    pub(crate) async fn identify(
        &self,
        keyspace: &str,
        newest: bool,
    ) -> Result<IdentifyClusterResponse, Error> {
        let request = IdentifyClusterRequest { keyspace: keyspace.into(), newest };
        self.call(async |mut it| it.identify_cluster(request.clone()).await).await
    }

    /// The level that a node knows of. The cluster's is no lower.
    pub(crate) async fn level(&self) -> Result<Level, Error> {
        let status =
            self.call(async |mut it| it.get_status(GetStatusRequest::default()).await).await?;
        Ok(Level::new(status.level).unwrap_or_default())
    }

    /// The agreed time in milliseconds since 1970, or this machine's if the cluster has none.
    pub async fn now_ms(&self, keyspace: &str) -> Result<u64> {
        Ok(self.now(keyspace).await?.ms)
    }

    /// Sets its clock by a node's agreed time, and reads it. It needs no quorum.
    pub(crate) async fn now(&self, keyspace: &str) -> Result<Now> {
        match self.list_nothing(keyspace).await {
            Ok(page) => page.agreed_ms.into_iter().for_each(|it| self.clock.set(it)),
            // A token that may write only some names can import, but is told no time.
            Err(error) if error.reason() == Reason::Forbidden => {}
            Err(error) => return Err(error.into()),
        }
        Ok(self.clock.now())
    }

    /// The zones that have been given up and are not back, as far as one node knows.
    pub async fn given_up_zones(&self, keyspace: &str) -> Result<Vec<String>, Error> {
        Ok(self.list_nothing(keyspace).await?.fenced_zones)
    }

    /// What a listing has besides entries. It needs no quorum.
    pub(crate) async fn list_nothing(
        &self,
        keyspace: &str,
    ) -> Result<ListPartitionsResponse, Error> {
        let skipped = Vec::from_iter(0..DIRECTORIES_PER_PAGE);
        let request =
            ListPartitionsRequest { keyspace: keyspace.into(), skipped, ..Default::default() };
        self.call(async |mut it| it.list_partitions(request.clone()).await).await
    }

    /// Whether the cluster is at level 3 or above. A node may have yet to hear of that, so only the root
    /// partition can deny it, or a release that lacks that level. It needs admin access to `keyspace`.
    pub(crate) async fn has_third_level(&self, keyspace: &str) -> Result<bool, Error> {
        let probe =
            TrackRestoreRequest { keyspace: keyspace.into(), mark: Some(0), ..Default::default() };
        let ask = async |mut node: ClusterClient| {
            let is_known = node.get_status(GetStatusRequest::default()).await?.get_ref().level >= 3;
            let is_denial = |it: &tonic::Status| {
                it.code() == tonic::Code::Unimplemented || it.message().contains("needs level 3")
            };
            match if is_known { Ok(()) } else { node.track_restore(probe.clone()).await.map(drop) }
            {
                Err(status) if !is_denial(&status) => Err(status),
                answer => Ok(tonic::Response::new(answer.is_ok())),
            }
        };
        self.call(ask).await
    }

    /// Has the names that have no partition begin at `first_version` or above, from level 3 on.
    pub(crate) async fn raise_first_version(
        &self,
        keyspace: &str,
        first_version: u64,
    ) -> Result<()> {
        if self.has_third_level(keyspace).await? {
            let request = TrackRestoreRequest {
                keyspace: keyspace.into(),
                first_version,
                ..Default::default()
            };
            let raised = self.call(async |mut it| it.track_restore(request.clone()).await).await;
            raised.map_err(|error| anyhow!("cannot raise the versions of new names: {error}"))?;
        }
        Ok(())
    }

    /// The keyspaces whose present editions have ever had a partition. An empty name stands for those that
    /// the token may not read.
    pub(crate) async fn used_keyspaces(&self) -> Result<BTreeSet<String>> {
        // No name is this long, so the pages have no entries.
        let prefix = vec![0; MAX_NAME_BYTES + 1].into();
        let request = ListPartitionsRequest { all_keyspaces: true, prefix, ..Default::default() };
        let listing = self.list_pages(request).await;
        let used = listing.map_err(|error| anyhow!("cannot list the partitions: {error}"))?.used;
        let request = ListKeyspacesRequest { all_editions: false, newest: true };
        let all = self.call(async |mut it| it.list_keyspaces(request).await).await?.keyspaces;
        let names = all.into_iter().filter(|it| used.contains(&it.edition)).map(|it| it.name);
        Ok(names.chain(used.get("").cloned()).collect())
    }

    /// Asks for the agreed time, once, and judges it by [`check_time`]. Returns it, or else this machine's.
    pub(crate) async fn check_time(&self, keyspace: &str) -> Result<u64, Error> {
        let request = ListPartitionsRequest { keyspace: keyspace.into(), ..Default::default() };
        let check = async || {
            let page = self.call(async |mut it| it.list_partitions(request.clone()).await).await?;
            check_time(page.agreed_ms).map(|()| page.agreed_ms.unwrap_or_else(unix_ms))
        };
        self.time_checked.get_or_try_init(check).await.copied()
    }

    /// [`Self::check_time`], for a command that can do nothing without it.
    pub(crate) async fn time_to_restore(&self, keyspace: &str) -> Result<u64> {
        self.check_time(keyspace).await.map_err(|error| anyhow!("cannot restore: {error}"))
    }

    pub(crate) fn count(&self, done: &Cell<u64>, total: u64) {
        done.set(done.get() + 1);
        (self.progress)(done.get(), total);
    }

    /// Waits until a call with this many bytes of keys and values is within the pace.
    pub(crate) async fn pay(&self, bytes: usize) {
        let seconds = (CALL_BYTES + bytes) as f64 / self.pace.bytes_per_second.max(1) as f64;
        let turn = self.next_turn.get().max(Instant::now());
        self.next_turn.set(turn + Duration::from_secs_f64(seconds));
        sleep_until(turn).await;
    }

    /// About how long [`Self::pay`] can take, when all the room for pages is in use.
    pub(crate) fn longest_wait(&self) -> Duration {
        Duration::from_secs_f64(FETCHED_BYTES as f64 / self.pace.bytes_per_second.max(1) as f64)
    }

    /// Every step can be repeated, so an unknown outcome is retried like any other.
    pub(crate) async fn call<T>(
        &self,
        call: impl AsyncFn(ClusterClient) -> Result<tonic::Response<T>, tonic::Status>,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + self.patience;
        let mut node = self.node.get();
        loop {
            match self.attempt_at(node, &call).await {
                Err(error) if error.fate() != Fate::Refused && Instant::now() < deadline => {
                    sleep(PAUSE).await;
                    node = self.client.nearest_node(node);
                }
                result => return result,
            }
        }
    }

    /// Like [`Self::call`], for one that changes something. Each attempt counts in the client's
    /// footprint, from which the command line learns that a run which failed was partly done.
    pub(crate) async fn change<T>(
        &self,
        call: impl AsyncFn(ClusterClient) -> Result<tonic::Response<T>, tonic::Status>,
    ) -> Result<T, Error> {
        self.change_if(call, |_| true).await
    }

    /// The same for a call whose answer may say that it has changed nothing.
    pub(crate) async fn change_if<T>(
        &self,
        call: impl AsyncFn(ClusterClient) -> Result<tonic::Response<T>, tonic::Status>,
        has_changed: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let counted = async |cluster| {
            let attempt = async { Ok(call(cluster).await?) };
            Ok(self.client.change_if(attempt, |it| has_changed(it.get_ref())).await?)
        };
        self.call(counted).await
    }

    pub(crate) async fn attempt<T>(
        &self,
        call: impl AsyncFn(ClusterClient) -> Result<tonic::Response<T>, tonic::Status>,
    ) -> Result<T, Error> {
        self.attempt_at(self.node.get(), call).await
    }

    async fn attempt_at<T>(
        &self,
        node: Option<u32>,
        call: impl AsyncFn(ClusterClient) -> Result<tonic::Response<T>, tonic::Status>,
    ) -> Result<T, Error> {
        let connection = self.connections.borrow_mut().entry(node).or_default().clone();
        let attempt = async {
            let cluster = connection.get_or_try_init(|| self.client.cluster(node)).await?;
            call(cluster.clone()).await.map_err(Error::from)
        };
        let error = match timeout(ATTEMPT, attempt).await {
            Ok(Ok(response)) => {
                self.node.set(node);
                return Ok(response.into_inner());
            }
            Ok(Err(error)) => error,
            Err(_) => Error::new(Reason::Unreachable, "no answer came in time"),
        };
        if matches!(error.reason(), Reason::Unreachable | Reason::NotServing) {
            self.connections.borrow_mut().retain(|_, it| !Rc::ptr_eq(it, &connection));
            if self.node.get() == node {
                self.node.set(self.client.nearest_node(node));
            }
        }
        Err(error)
    }

    /// A node lists the keyspaces that it has heard of, so the list cannot show that one is absent.
    /// A call that names it can: that is refused for good only on the root partition's word.
    pub(crate) async fn keyspace(&self, name: &str) -> Result<Option<Keyspace>> {
        let request = ListKeyspacesRequest { all_editions: true, newest: false };
        let find = async |mut node: ClusterClient| {
            let listed = node.list_keyspaces(request).await?.into_inner();
            if let Some(keyspace) = named(listed.keyspaces, name) {
                return Ok(tonic::Response::new(keyspace));
            }
            let request = ListPartitionsRequest { keyspace: name.into(), ..Default::default() };
            node.list_partitions(request).await?;
            Err(Error::new(Reason::Unavailable, "the node has only just heard of it").into())
        };
        match self.call(find).await {
            Err(error) if error.reason() == Reason::NoSuchKeyspace => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// Like [`Self::keyspace`], as the root partition has it. It fails if that cannot be asked.
    pub(crate) async fn newest_keyspace(&self, name: &str) -> Result<Option<Keyspace>> {
        let request = ListKeyspacesRequest { all_editions: true, newest: true };
        let listed = self.call(async |mut it| it.list_keyspaces(request).await).await;
        let listed = listed.map_err(|it| anyhow!("cannot tell which edition {name} has: {it}"))?;
        match named(listed.keyspaces, name) {
            Some(keyspace) => Ok(Some(keyspace)),
            // The list leaves out what the token may not read, and this says so.
            None => self.keyspace(name).await,
        }
    }

    /// For the commands that must work when the root partition is lost. If that is silent, it gives the latest edition
    /// that any node knows of, and false.
    pub(crate) async fn last_known_keyspace(&self, name: &str) -> Result<(Option<Keyspace>, bool)> {
        let request = ListKeyspacesRequest { all_editions: true, newest: true };
        if let Ok(listed) = self.attempt(async |mut it| it.list_keyspaces(request).await).await {
            return match named(listed.keyspaces, name) {
                Some(keyspace) => Ok((Some(keyspace), true)),
                None => Ok((self.keyspace(name).await?, true)),
            };
        }
        let ask = async |node| {
            let (mut node, request) = (
                self.client.cluster(Some(node)).await.ok()?,
                ListKeyspacesRequest { newest: false, ..request },
            );
            named(node.list_keyspaces(request).await.ok()?.into_inner().keyspaces, name)
        };
        let topology = self.client.topology();
        let nodes = topology.zones.iter().flat_map(|it| &it.sites).flat_map(|it| &it.nodes);
        let answers = join_all(nodes.map(|it| timeout(NODE_TIME, ask(it.id)))).await;
        match answers
            .into_iter()
            .flatten()
            .flatten()
            .max_by_key(|it| (it.edition.len(), it.edition.clone()))
        {
            Some(keyspace) => Ok((Some(keyspace), false)),
            None => Ok((self.keyspace(name).await?, false)),
        }
    }

    /// The name that means the keyspace's present edition whichever is published later. It is the keyspace's
    /// own below level 4, or if there is no such keyspace.
    pub async fn edition(&self, keyspace: &str) -> Result<String> {
        Ok(edition_of(self.newest_keyspace(keyspace).await?, keyspace))
    }

    /// The same for the recovery from a loss, which rebuilds a lost root partition from what the nodes know.
    pub async fn last_known_edition(&self, keyspace: &str) -> Result<String> {
        Ok(edition_of(self.last_known_keyspace(keyspace).await?.0, keyspace))
    }

    /// The partitions whose names begin with `prefix`, in order. It needs only read access.
    pub async fn partitions(&self, keyspace: &str, prefix: Bytes) -> Result<Vec<Entry>> {
        self.partitions_heard(keyspace, prefix).await?.whole()
    }

    /// The same, as far as the registries can be read.
    pub async fn partitions_heard(
        &self,
        keyspace: &str,
        prefix: Bytes,
    ) -> Result<Partial<Vec<Entry>>> {
        self.partitions_with(ListPartitionsRequest {
            keyspace: keyspace.into(),
            prefix,
            ..Default::default()
        })
        .await
    }

    /// Like [`Self::partitions_heard`], with any request for a first page.
    pub async fn partitions_with(
        &self,
        request: ListPartitionsRequest,
    ) -> Result<Partial<Vec<Entry>>> {
        let listing = self.list_with(request, &BTreeSet::new()).await?;
        Ok(Partial::new(listing.entries, listing.unread))
    }

    /// Every partition in order, the registries included. Those that are `skipped` count as unread.
    pub(crate) async fn list(&self, keyspace: &str, skipped: &BTreeSet<Bytes>) -> Result<Listing> {
        let request = ListPartitionsRequest { keyspace: keyspace.into(), ..Default::default() };
        let mut listing = self.list_with(request, skipped).await?;
        listing.entries.extend_from_slice(&listing.registries);
        listing.entries.sort_by(|a, b| a.partition.cmp(&b.partition));
        Ok(listing)
    }

    async fn list_with(
        &self,
        request: ListPartitionsRequest,
        skipped: &BTreeSet<Bytes>,
    ) -> Result<Listing> {
        let listing = self.list_pages(request.clone()).await;
        let mut listing =
            listing.map_err(|error| anyhow!("cannot list the partitions: {error}"))?;
        // One that was written off and is not yet restored would only refuse.
        let is_skipped = |it: &Entry| it.zones.is_empty() || skipped.contains(&it.partition);
        let list = async |registry: &Entry| match is_skipped(registry) {
            true => None,
            false => self
                .list_pages(ListPartitionsRequest {
                    registry: registry.partition.clone(),
                    ..request.clone()
                })
                .await
                .ok(),
        };
        let issued = join_all(listing.registries.iter().map(list)).await;
        for (registry, issued) in listing.registries.iter().zip(issued) {
            match issued {
                Some(issued) => listing.entries.extend(issued.entries),
                None => listing.unread.push(registry.partition.clone()),
            }
        }
        // This sort merges the pages, each of which is in order.
        listing.entries.sort_by(|a, b| a.partition.cmp(&b.partition));
        Ok(listing)
    }

    pub(crate) async fn list_pages(
        &self,
        mut request: ListPartitionsRequest,
    ) -> Result<Listing, Error> {
        let (mut listing, mut next) = (Listing::default(), Some(Bytes::new()));
        while let Some(page_token) = next {
            request.page_token = page_token;
            let page = self.call(async |mut it| it.list_partitions(request.clone()).await).await?;
            listing.entries.extend(page.entries);
            listing.registries.extend(page.registries);
            listing.epitaphs.extend(page.epitaphs);
            listing.highest_version = listing.highest_version.max(page.highest_version);
            listing.used.extend(page.used_editions);
            listing.settled_fences = page.settled_fences;
            (listing.open_fences, next) = (page.open_fences, page.next_page_token);
            (listing.fenced_zones, listing.agreed_ms) = (page.fenced_zones, page.agreed_ms);
        }
        Ok(listing)
    }

    pub(crate) async fn export(
        &self,
        request: ExportPartitionRequest,
    ) -> Result<ExportPartitionResponse, Error> {
        let page = self.call(async |mut it| it.export_partition(request.clone()).await).await?;
        let ((pages, bytes), size) = (self.fetched.get(), size(&page.items));
        self.fetched.set((pages + 1, bytes + size));
        self.pay(size).await;
        Ok(page)
    }

    /// Waits until there is room for one more page, and keeps that room until the permit is dropped.
    pub(crate) async fn reserve_page(&self) -> SemaphorePermit<'_> {
        let _first_in_line = self.room.0.lock().await;
        self.room.1.acquire_many(self.mean_page_bytes() as u32).await.expect("it is never closed")
    }

    /// How many pages may be held at once, if they are like those so far.
    pub(crate) fn pages_at_once(&self) -> usize {
        (FETCHED_BYTES / self.mean_page_bytes()).min(self.pace.reads)
    }

    fn mean_page_bytes(&self) -> usize {
        let (pages, bytes) = self.fetched.get();
        bytes.div_ceil(pages)
    }
}

fn named(all: Vec<Keyspace>, name: &str) -> Option<Keyspace> {
    all.into_iter().find(|it| it.name == name || it.edition == name)
}

fn edition_of(found: Option<Keyspace>, name: &str) -> String {
    found.map(|it| it.edition).filter(|it| !it.is_empty()).unwrap_or_else(|| name.into())
}

/// The bytes of the keys and values.
pub(crate) fn size(items: &[Item]) -> usize {
    items.iter().map(|item| item.key.len() + item.value.len()).sum()
}
