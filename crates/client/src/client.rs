//! A connection to a whole cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_api::console_client::ConsoleClient;
use edgeward_api::{
    Access, AlterKeyspaceRequest, Error, Fate, GetNodeReportRequest, GetOverviewRequest,
    GetStatusRequest, Keyspace, ListKeyspacesRequest, NodeReport, NodeStatus, Overview, Reason,
    Topology, call, reply,
};

use crate::dispatch::{Observer, Pending, Replies, Tracer};
use crate::tasks::Tasks;
use crate::{Builder, ClusterClient, Footprint, Partition, Stats, Trace, repeat};

/// A longer timeout is cut to this, so that adding it to the time cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// Between two attempts of [`Client::ask`].
const PAUSE: Duration = Duration::from_millis(100);
/// An attempt with less time than this might be cut short, which would leave its outcome unknown.
const LEAST_TIME: Duration = Duration::from_secs(1);

/// A connection to a cluster, from one site. Cheap to clone, and meant to be shared: it batches
/// everything that is sent to a node at about the same time.
#[derive(Clone)]
pub struct Client {
    tasks: Arc<Tasks>,
    timeout: Duration,
    observer: Option<Observer>,
    footprint: Option<Footprint>,
}

impl Client {
    /// Begins with the `host:port` of a few nodes, any one of which is enough.
    pub fn builder(seeds: impl IntoIterator<Item = impl Into<String>>) -> Builder {
        Builder::new(seeds.into_iter().map(Into::into).collect())
    }

    pub(crate) fn new(tasks: Tasks, timeout: Duration) -> Self {
        Self { tasks: Arc::new(tasks), timeout, observer: None, footprint: None }
    }

    /// A clone, on the same connections, that asks where the time of each of its operations went.
    /// `observer` is told just before the operation ends, if any node has answered. It runs on one
    /// of the client's tasks, and must not block.
    pub fn traced(&self, observer: impl Fn(Trace) + Send + Sync + 'static) -> Self {
        Self { observer: Some(Arc::new(observer)), ..self.clone() }
    }

    /// A clone, on the same connections, that counts its writes, placements and other
    /// [changes](Self::change) in `footprint`.
    pub fn with_footprint(&self, footprint: Footprint) -> Self {
        Self { footprint: Some(footprint), ..self.clone() }
    }

    /// Names a partition, which need not exist.
    pub fn partition(&self, keyspace: impl Into<String>, name: impl Into<Bytes>) -> Partition {
        Partition::new(self.clone(), keyspace.into(), name.into())
    }

    /// Starts any request, with the same IDs and retries as [`Partition`]'s methods but without a
    /// future. `done` is called exactly once, on one of the client's tasks or before this returns,
    /// and must not block. Its `Ok` is never [`reply::Response::Error`].
    pub fn start(
        &self,
        mut request: call::Request,
        timeout: Duration,
        done: impl FnOnce(Result<reply::Response, Error>) + Send + 'static,
    ) {
        let qualify = repeat::qualifier(&mut request);
        self.start_call(request, timeout, false, |result| done(result.map_err(qualify)));
    }

    /// The same for a request whose ID is certain never to have been sent, so that a failure leaves
    /// no earlier call in doubt.
    #[doc(hidden)]
    pub fn start_first(
        &self,
        request: call::Request,
        timeout: Duration,
        done: impl FnOnce(Result<reply::Response, Error>) + Send + 'static,
    ) {
        self.start_call(request, timeout, false, done);
    }

    /// Starts a step of a watch, and gives all its replies. The last closes the channel.
    pub(crate) fn start_step(
        &self,
        step: edgeward_api::WatchRequest,
        timeout: Duration,
    ) -> Replies {
        let (pushes, replies) = tokio::sync::mpsc::unbounded_channel();
        let (now, last) = (Instant::now(), pushes.clone());
        let done = Box::new(move |result| drop(last.send(result)));
        let mut call = Pending::new(call::Request::Watch(step), now, timeout, done);
        call.push_to(pushes);
        self.tasks.shared.start(now, call);
        replies
    }

    /// A patient call's timeout does not count a slow link, or the wait for a token's rate.
    pub(crate) fn start_call(
        &self,
        request: call::Request,
        timeout: Duration,
        is_patient: bool,
        done: impl FnOnce(Result<reply::Response, Error>) + Send + 'static,
    ) {
        let footprint = self.footprint.clone().filter(|_| request.access() > Access::Read);
        footprint.iter().for_each(Footprint::add);
        let done = move |result: Result<reply::Response, Error>| {
            match (footprint, &result) {
                (Some(it), Ok(reply::Response::Write(write))) if !write.applied => it.take_back(),
                (Some(it), Err(error)) => it.on_error(error),
                _ => {}
            }
            done(result);
        };
        let now = Instant::now();
        let mut call = Pending::new(request, now, timeout.min(MAX_TIMEOUT), Box::new(done));
        if is_patient {
            call.make_patient();
        }
        if let Some(observer) = &self.observer {
            call.trace(Tracer::new(observer.clone(), now));
        }
        self.tasks.shared.start(now, call);
    }

    /// Where this client is.
    pub fn site(&self) -> &str {
        &self.tasks.shared.site
    }

    /// The zone of its site.
    pub fn zone(&self) -> String {
        let topology = self.topology();
        let zone =
            topology.zones.iter().find(|it| it.sites.iter().any(|it| it.name == self.site()));
        zone.map(|zone| zone.name.clone()).unwrap_or_default()
    }

    /// How long operations may take unless they say otherwise.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The zones, sites and nodes. The client follows changes by itself.
    pub fn topology(&self) -> Arc<Topology> {
        self.tasks.shared.topology.borrow().clone()
    }

    /// Counts of retries, hedges and the like.
    pub fn stats(&self) -> Stats {
        self.tasks.shared.with(|dispatcher| dispatcher.stats())
    }

    /// Replaces the token, such as before it expires. Calls under way are sent again with it.
    /// A player's request IDs belong to its token's subject, so the new token must have the same one.
    pub fn set_token(&self, token: &str) -> Result<(), Error> {
        self.tasks.shared.dialer.set_token(token)?;
        self.tasks.shared.with(|dispatcher| dispatcher.reconnect(Instant::now()));
        Ok(())
    }

    /// A refusal that has waited to be read holds only if this is still the same.
    pub(crate) fn token(&self) -> http::HeaderValue {
        self.tasks.shared.dialer.authorization()
    }

    /// Connects to the cluster service of one node, or of the nearest that is serving.
    pub async fn cluster(&self, node: Option<u32>) -> Result<ClusterClient, Error> {
        let (node, address) = self.choose(node, None)?;
        self.tasks.shared.dialer.cluster(node, &address).await
    }

    /// The nearest node that is serving, and if possible not the `avoided` one. `None` if nodes cannot be dialled one by one.
    pub fn nearest_node(&self, avoided: Option<u32>) -> Option<u32> {
        self.choose(None, avoided).ok()?.0
    }

    /// Waits, for this client's timeout at most, until it has a node that is serving and is not cut off.
    #[doc(hidden)]
    pub async fn until_served(&self) -> Result<(), Error> {
        let began = Instant::now();
        while self.tasks.shared.with(|dispatcher| dispatcher.is_adrift()) {
            if began.elapsed() >= self.timeout {
                let message = "every node in reach is down, or cut off from most of its zone";
                return Err(Error::new(Reason::Unreachable, message));
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Makes a call to the cluster service that is harmless to repeat. If the nearest node fails, as one
    /// that is cut off does, it asks another, until one answers or refuses or this client's timeout passes.
    pub async fn ask<R: Clone, T, F>(
        &self,
        message: R,
        call: impl Fn(ClusterClient, tonic::Request<R>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<tonic::Response<T>, tonic::Status>>,
    {
        let deadline = Instant::now() + self.timeout.min(MAX_TIMEOUT);
        let (mut failed_node, mut longest, mut is_in_doubt) = (None, Duration::ZERO, false);
        loop {
            let (began, (node, address)) = (Instant::now(), self.choose(None, failed_node)?);
            let (mut request, left) = (tonic::Request::new(message.clone()), deadline - began);
            // A node gives up after a few seconds by itself. The last must do so while we still listen.
            if !longest.is_zero() && left < longest + LEAST_TIME {
                request.set_timeout(left);
            }
            let attempt = async {
                let cluster = self.tasks.shared.dialer.cluster(node, &address).await?;
                Ok(call(cluster, request).await?)
            };
            let mut error = match within(left, attempt).await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            is_in_doubt |= error.fate() == Fate::Unknown;
            if error.fate() == Fate::Refused || Instant::now() + PAUSE + LEAST_TIME > deadline {
                if is_in_doubt {
                    error.set_fate(Fate::Unknown);
                }
                return Err(error);
            }
            (failed_node, longest) = (node, longest.max(began.elapsed()));
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// As [`Self::ask`], for a call in which a node asks all the others. Each attempt has all the time left.
    pub async fn ask_at_length<R: Clone, T, F>(
        &self,
        message: R,
        call: impl Fn(ClusterClient, tonic::Request<R>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<tonic::Response<T>, tonic::Status>>,
    {
        let deadline = Instant::now() + self.timeout.min(MAX_TIMEOUT);
        let call = |node, mut request: tonic::Request<R>| {
            request.set_timeout(deadline - Instant::now());
            call(node, request)
        };
        self.ask(message, call).await
    }

    /// What the console shows: every node's load, and the busiest and latest moved partitions.
    pub async fn overview(&self) -> Result<Overview, Error> {
        let (node, address) = self.choose(None, None)?;
        let ask = async {
            let channel = self.tasks.shared.dialer.channel(node, &address).await?;
            Ok(ConsoleClient::new(channel).get_overview(GetOverviewRequest::default()).await?)
        };
        self.in_time(ask).await
    }

    /// What the console shows of one node, by way of the nearest that is serving.
    pub async fn node_report(&self, node: u32) -> Result<NodeReport, Error> {
        let (nearest, address) = self.choose(None, None)?;
        let ask = async {
            let channel = self.tasks.shared.dialer.channel(nearest, &address).await?;
            Ok(ConsoleClient::new(channel).get_node_report(GetNodeReportRequest { node }).await?)
        };
        self.in_time(ask).await
    }

    fn choose(
        &self,
        node: Option<u32>,
        avoided: Option<u32>,
    ) -> Result<(Option<u32>, String), Error> {
        let shared = &self.tasks.shared;
        if let (None, Some(detour)) = (node, &shared.detour) {
            return Ok((None, detour.seed().into()));
        }
        let node = node.or_else(|| shared.with(|dispatcher| dispatcher.nearest(avoided)));
        let node = node.unwrap_or_else(|| shared.topology.borrow().node);
        let unknown = || Error::new(Reason::Malformed, format!("there is no node n{node}"));
        Ok((Some(node), shared.address(node).ok_or_else(unknown)?))
    }

    /// Looks up a node's name. Call it before timing the node, lest a slow resolver make it seem silent.
    pub async fn look_up(&self, node: u32) {
        if let Some(address) = self.tasks.shared.address(node) {
            self.tasks.shared.dialer.look_up(&address).await;
        }
    }

    /// Asks one node how it is doing.
    pub async fn status(&self, node: u32) -> Result<NodeStatus, Error> {
        if self.tasks.shared.detour.is_some() {
            return Ok(self.node_report(node).await?.status.unwrap_or_default());
        }
        let ask =
            async { Ok(self.cluster(Some(node)).await?.get_status(GetStatusRequest {}).await?) };
        self.in_time(ask).await
    }

    /// The keyspaces that the token may read.
    pub async fn keyspaces(&self) -> Result<Vec<Keyspace>, Error> {
        self.list_keyspaces(ListKeyspacesRequest::default()).await
    }

    /// The same, and their editions that restores have replaced or are filling.
    pub async fn editions(&self) -> Result<Vec<Keyspace>, Error> {
        self.list_keyspaces(ListKeyspacesRequest { all_editions: true, newest: false }).await
    }

    async fn list_keyspaces(&self, request: ListKeyspacesRequest) -> Result<Vec<Keyspace>, Error> {
        Ok(self.ask(request, async |mut node, it| node.list_keyspaces(it).await).await?.keyspaces)
    }

    /// Adds a keyspace. Repeating it with the same settings is harmless.
    pub async fn create_keyspace(&self, keyspace: Keyspace) -> Result<Keyspace, Error> {
        // Below level 4 no keyspace has an edition. A node may then be too old to know of homes, and would ignore them.
        if !keyspace.homes.is_empty() {
            let newest = ListKeyspacesRequest { all_editions: false, newest: true };
            if self.list_keyspaces(newest).await?.iter().any(|it| it.edition.is_empty()) {
                let why =
                    "homes need level 4: upgrade every node, and run `edgeward cluster finalize`";
                return Err(Error::new(Reason::UnsafeChange, why));
            }
        }
        let has_homes = !keyspace.homes.is_empty();
        let create = self.ask(keyspace, async |mut node, it| node.create_keyspace(it).await);
        let created = self.change(create).await?;
        if has_homes && created.homes.is_empty() {
            let why = "a node of an earlier release has created it with no homes: drop it, and finish the upgrade";
            return Err(Error::new(Reason::KeyspaceExists, why));
        }
        Ok(created)
    }

    /// Changes a keyspace's feed, and waits for the nodes to hear of that. Repeating it is harmless.
    pub async fn alter_keyspace(&self, change: AlterKeyspaceRequest) -> Result<Keyspace, Error> {
        self.change(self.ask_at_length(change, async |mut node, it| node.alter_keyspace(it).await))
            .await
    }

    /// Counts a call to [`Self::cluster`] that changes something in this client's footprint, if any.
    pub async fn change<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.change_if(call, |_| true).await
    }

    /// The same for a call whose answer may say that it has changed nothing.
    pub async fn change_if<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
        has_changed: impl FnOnce(&T) -> bool,
    ) -> Result<T, Error> {
        let Some(footprint) = &self.footprint else { return call.await };
        footprint.add();
        let answer = call.await.inspect_err(|error| footprint.on_error(error))?;
        if !has_changed(&answer) {
            footprint.take_back();
        }
        Ok(answer)
    }

    /// Puts this client's timeout on a call to [`Self::cluster`].
    pub async fn in_time<T>(
        &self,
        call: impl Future<Output = Result<tonic::Response<T>, Error>>,
    ) -> Result<T, Error> {
        within(self.timeout, call).await
    }
}

async fn within<T>(
    time: Duration,
    call: impl Future<Output = Result<tonic::Response<T>, Error>>,
) -> Result<T, Error> {
    let late = |_| Error::new(Reason::TimedOut, "no answer came in time");
    Ok(tokio::time::timeout(time, call).await.map_err(late)??.into_inner())
}
