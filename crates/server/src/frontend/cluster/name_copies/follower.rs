//! Keeps one list's copy up to date: a scan, and then the changes since it began.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::CopiedName;
use edgeward_node::{
    Address, Answer, Failure, Listing, Operation, PartitionId, Request, is_registry,
};
use edgeward_store::{Changes, Edit, Item, Rejection, Version};
use edgeward_topology::NodeId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::super::directory_reader::DirectoryReader;
use super::file::{Draft, Folder};
use crate::NodeHandle;

/// Longer than a watcher waits for news.
const TIMEOUT_MS: u32 = 8000;
/// Between two questions, so that a busy list's changes come in batches.
const PAUSE: Duration = Duration::from_millis(500);
/// A list that is out of reach is asked less and less often, down to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const NAMES_PER_SCAN: u32 = 256;
/// A watch would keep a registry from retiring for minutes, and so hold up the drop of its edition.
const REGISTRY_KEEPS_MS: u32 = 15_000;
/// A registry of one page that has not changed for so long is asked to keep nothing, and is scanned again at its next change.
/// Each renewal is a write, and a node whose log never rests saves and purges late. But a larger one's scan would
/// keep its next name from the copy for too long.
const QUIET_AFTER: Duration = Duration::from_secs(10);
/// A copy is written afresh once it has doubled, and grown by this.
const SLACK_BYTES: usize = 1 << 20;

pub(super) struct Follower {
    pub(super) handle: NodeHandle,
    pub(super) folder: Folder,
    pub(super) list: Address,
    /// A node scans one list at a time.
    pub(super) turns: Arc<Semaphore>,
}

impl Follower {
    /// If the list is not to be followed, it removes the copy once the list is known to serve.
    pub(super) async fn run(self, is_followed: bool) {
        let mut pause = PAUSE;
        loop {
            if !is_followed && self.reader().all(Bytes::new(), 1).await.is_ok() {
                self.folder.remove(self.list.id()).await.ok();
            } else if is_followed && let Some((copy, version)) = self.scan().await {
                let began = Instant::now();
                self.follow(copy, version).await;
                pause = PAUSE;
                // A name may be waiting for the scan.
                if began.elapsed() > QUIET_AFTER {
                    continue;
                }
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// A whole copy, and a version from before it.
    async fn scan(&self) -> Option<(Draft, Version)> {
        self.has_room().then_some(())?;
        let version = match self.ask(None, REGISTRY_KEEPS_MS).await.ok()? {
            Answer::ExportedChanges(it) => it.version,
            Answer::Changes(it) => it.through,
            other => unreachable!("a question for changes gave {other:?}"),
        };
        let _turn = self.turns.acquire().await.ok()?;
        let (mut copy, mut next) =
            (self.warn(self.folder.begin(self.list.id()).await)?, Some(Bytes::new()));
        while let Some(start) = next {
            let (items, rest) = self.reader().all(start, NAMES_PER_SCAN).await.ok()?;
            self.warn(copy.append(&Vec::from_iter(items.iter().filter_map(listed))).await)?;
            next = rest;
        }
        self.warn(copy.publish().await)?;
        Some((copy, version))
    }

    /// Ends when the copy must be written afresh.
    async fn follow(&self, mut copy: Draft, mut after: Version) -> Option<()> {
        let (most_bytes, mut pause) = (2 * copy.bytes + SLACK_BYTES, PAUSE);
        let (mut changed_at, mut may_rest) = (Instant::now(), None);
        while copy.bytes < most_bytes && self.has_room() {
            if may_rest.is_none() && changed_at.elapsed() >= QUIET_AFTER {
                may_rest = self.is_small_registry().await;
            }
            let keep_ms = if may_rest == Some(true) { 0 } else { REGISTRY_KEEPS_MS };
            let (Changes { changes, through }, has_more) =
                match self.ask(Some(after), keep_ms).await {
                    Ok(Answer::Changes(it)) => (it, false),
                    Ok(Answer::ExportedChanges(it)) if it.after == after => {
                        let has_more = it.changes.through < it.version;
                        (it.changes, has_more)
                    }
                    Ok(_) | Err(Failure::Rejected(Rejection::ChangesGone { .. })) => break,
                    Err(_) => {
                        sleep(pause).await;
                        pause = LONGEST_PAUSE.min(2 * pause);
                        continue;
                    }
                };
            let edits = changes.into_iter().flat_map(|it| it.edits);
            self.warn(copy.append(&Vec::from_iter(edits.filter_map(edited))).await)?;
            if through != after {
                (changed_at, may_rest) = (Instant::now(), None);
            }
            (after, pause) = (through, PAUSE);
            sleep(if has_more { Duration::ZERO } else { PAUSE }).await;
        }
        None
    }

    /// `None` if it cannot be read.
    async fn is_small_registry(&self) -> Option<bool> {
        let (reader, is_registry) = (self.reader(), is_registry(self.list.name()));
        Some(is_registry && reader.all(Bytes::new(), NAMES_PER_SCAN).await.ok()?.1.is_none())
    }

    /// For the changes after a version, or else for the present version. A registry then keeps later ones for `keep_ms`.
    async fn ask(&self, after: Option<Version>, keep_ms: u32) -> Result<Answer, Failure> {
        let prefix = Bytes::new();
        let operation = match is_registry(self.list.name()) {
            true => {
                Operation::ExportChanges { after: after.unwrap_or(Version(0)), prefix, keep_ms }
            }
            false => Operation::Changes { after: after.unwrap_or(Operation::FROM_NOW), prefix },
        };
        let (address, origin, timeout_ms) = (self.list.clone(), NodeId::NOBODY, TIMEOUT_MS);
        self.handle
            .call(Request { address, origin, player: None, timeout_ms, operation })
            .await
            .result
    }

    fn reader(&self) -> DirectoryReader<'_> {
        DirectoryReader { handle: &self.handle, home: self.list.clone(), timeout_ms: TIMEOUT_MS }
    }

    fn has_room(&self) -> bool {
        self.handle.metrics().disk_low.get() == 0
    }

    fn warn<T>(&self, result: std::io::Result<T>) -> Option<T> {
        let list = self.list.name().escape_ascii();
        result
            .inspect_err(|error| tracing::warn!(%error, %list, "cannot copy a list of names"))
            .ok()
    }
}

fn listed(item: &Item) -> Option<CopiedName> {
    let listing = Listing::is_entry(item).then(|| Listing::decode(item))??;
    let awaits_restore = listing.lost_with.is_some() && !listing.is_abandoned;
    Some(CopiedName {
        id: item.key.clone(),
        partition: listing.address.name().clone(),
        generation: listing.floor.generation,
        ended: listing.members.is_empty() && !awaits_restore,
    })
}

fn edited(edit: Edit) -> Option<CopiedName> {
    match edit {
        Edit::Put { key, value, expires_at_ms } => {
            listed(&Item { key, value, version: Version(0), expires_at_ms })
        }
        Edit::Deleted { key, .. } if key.len() == size_of::<PartitionId>() => {
            Some(CopiedName { id: key, ended: true, ..Default::default() })
        }
        _ => None,
    }
}
