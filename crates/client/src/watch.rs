//! Follows a partition's changes, and takes consistent snapshots to follow on from.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{Change, Error, Fate, ScanResponse, WatchResponse, edit};
use rand::Rng;

use crate::dispatch::Replies;
use crate::{Partition, Scan};

/// Longer than a node holds a step that has no changes.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(8);
/// The most replies of one step.
const CREDIT: u32 = 1024;
const PAUSE: Duration = Duration::from_millis(200);
const PAGE_KEYS: u32 = 1000;

/// Every change to the keys with a prefix: in order, once, with transactions whole.
///
/// Its only state is the version that it has reached, so moves, elections and lost connections
/// cannot confuse it. It asks for more only while it is awaited, so a slow watcher holds nothing up.
#[must_use]
pub struct Watch {
    partition: Partition,
    prefix: Bytes,
    through: Option<u64>,
    /// The step under way, and the version and the token with which it began.
    step: Option<(Replies, (Option<u64>, http::HeaderValue))>,
}

/// The keys with a prefix, as they were at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// The partition's version.
    pub version: u64,
    /// Keys and their values.
    pub items: BTreeMap<Bytes, Bytes>,
}

impl Partition {
    /// Watches the keys with a prefix, which may be empty, from when it is first awaited.
    pub fn watch(&self, prefix: impl Into<Bytes>) -> Watch {
        Watch { partition: self.clone(), prefix: prefix.into(), through: None, step: None }
    }

    /// Reads all the keys with a prefix as of one version, however many pages that takes and
    /// however busy the partition is.
    pub async fn snapshot(&self, prefix: impl Into<Bytes>) -> Result<Snapshot, Error> {
        let prefix = prefix.into();
        let (mut snapshot, mut next) = (Snapshot::default(), Some(Bytes::new()));
        while let Some(start) = next {
            let is_first = start.is_empty();
            let page = self.watched_page(&prefix, start).await?;
            snapshot.items.extend(page.items.into_iter().map(|item| (item.key, item.value)));
            if is_first {
                snapshot.version = page.version;
            }
            // Edits set whole values, so replaying those since the last page gives every key its last value.
            while snapshot.version < page.version {
                let step = self.changes(prefix.clone(), Some(snapshot.version)).await?;
                step.changes.iter().for_each(|change| snapshot.apply(change));
                snapshot.version = snapshot.version.max(step.through);
            }
            next = page.next;
        }
        Ok(snapshot)
    }

    /// Like [`Self::snapshot`], but one of a single page comes [from nearby](crate::Operation::max_age), with its
    /// `age_ms`. A watch after that may fail as [`crate::Reason::ChangesGone`], and must then [restart](Watch::restart).
    pub async fn snapshot_within(
        &self,
        prefix: impl Into<Bytes>,
        max_age: Option<Duration>,
        at_least: u64,
    ) -> Result<(Snapshot, u32), Error> {
        let prefix = prefix.into();
        let scan = self.page(&prefix, Bytes::new()).at_least(at_least);
        let page = max_age.into_iter().fold(scan, Scan::max_age).await?;
        if page.next.is_some() {
            return Ok((self.snapshot(prefix).await?, 0));
        }
        let items = page.items.into_iter().map(|item| (item.key, item.value)).collect();
        Ok((Snapshot { version: page.version, items }, page.age_ms.unwrap_or(0)))
    }

    fn page(&self, prefix: &Bytes, start: Bytes) -> Scan {
        self.scan(prefix.clone()).start(start).limit(PAGE_KEYS).patiently()
    }

    /// A page after whose version the changes are kept, which they are only for a while after a mark.
    async fn watched_page(&self, prefix: &Bytes, start: Bytes) -> Result<ScanResponse, Error> {
        let mark = self.changes(prefix.clone(), None).into_future();
        // The first page is asked for at once, and again only if a write came between the two.
        let early = start.is_empty().then(|| self.page(prefix, Bytes::new()).into_future());
        let through = mark.await?.through;
        if let Some(early) = early
            && let page = early.await?
            && page.version >= through
        {
            return Ok(page);
        }
        self.page(prefix, start).await
    }
}

impl Watch {
    /// Begins just after this version, such as a [`Snapshot`]'s.
    pub fn after(mut self, version: u64) -> Self {
        self.go_on_from(version);
        self
    }

    /// The same, in place.
    #[doc(hidden)]
    pub fn go_on_from(&mut self, version: u64) {
        (self.through, self.step) = (Some(version), None);
    }

    /// The version up to which everything has been given.
    pub fn through(&self) -> Option<u64> {
        self.through
    }

    /// The next changes, or a progress mark with none. It waits out every passing failure, and is
    /// safe to cancel. After [`crate::Reason::ChangesGone`], call [`Self::restart`].
    pub async fn next(&mut self) -> Result<WatchResponse, Error> {
        let client = self.partition.client();
        loop {
            let (replies, began) = self.step.get_or_insert_with(|| {
                let (prefix, began) = (self.prefix.clone(), (self.through, client.token()));
                (self.partition.start_step(prefix, self.through, (CREDIT, STEP_TIMEOUT)), began)
            });
            let Some(result) = replies.recv().await else {
                self.step = None;
                continue;
            };
            match result.and_then(WatchResponse::try_from) {
                Ok(mut response) => {
                    // Each attempt at a step begins where the first did.
                    let was_mark = response.changes.is_empty();
                    response.changes.retain(|it| Some(it.version) > self.through);
                    self.through = self.through.max(Some(response.through));
                    response.through = self.through.unwrap_or_default();
                    if was_mark || !response.changes.is_empty() {
                        return Ok(response);
                    }
                }
                Err(error) if error.fate() == Fate::Refused => {
                    // It may not hold for the version that it has reached since, or for a new token.
                    if *began == (self.through, client.token()) {
                        return Err(error);
                    }
                }
                Err(_) => pause().await,
            }
        }
    }

    /// Takes a snapshot of the watched keys, and goes on from there.
    pub async fn restart(&mut self) -> Result<Snapshot, Error> {
        let partition = self.partition.clone();
        let snapshot = partition.snapshot(self.prefix.clone()).await?;
        self.go_on_from(snapshot.version);
        Ok(snapshot)
    }
}

/// After a step that has failed.
pub(crate) async fn pause() {
    let pause = rand::rng().random_range(PAUSE / 2..=PAUSE);
    tokio::time::sleep(pause).await;
}

impl Snapshot {
    /// Brings it up to date with the next change from its watch.
    pub fn apply(&mut self, change: &Change) {
        for edit in &change.edits {
            match edit.kind() {
                edit::Kind::Put => drop(self.items.insert(edit.key.clone(), edit.value.clone())),
                edit::Kind::Deleted => drop(self.items.remove(&edit.key)),
                edit::Kind::PartitionDeleted => self.items.clear(),
            }
        }
        self.version = change.version;
    }
}
