//! Copies to other zones the names that only one zone lists, so that the recovery from its loss can name them.
//!
//! **The rule: a list of names that may live in one zone is followed from two, and a copy is replaced or removed only
//! on the word of that list's leader.** So it outlasts the list until a recovery has rebuilt that. No creation waits for
//! a copy, and nothing but a recovery reads one. It lacks the names of the last moment, or of all the time since a cut.

mod choice;
mod file;
mod follower;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::PartitionId;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::file::Folder;
use self::follower::Follower;
use super::recovery::{Recovery, address};
use crate::NodeHandle;
use crate::tasks::rethrow;

/// A node that has failed hands its lists on within this time.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
const MAX_LISTS: usize = 16_384;

/// The copies in one node's data folder.
#[derive(Clone)]
pub(crate) struct NameCopies(Folder);

impl NameCopies {
    pub(crate) fn in_folder(data: &Path) -> Self {
        Self(Folder::of(data))
    }

    /// Follows the lists that fall to this node.
    pub(crate) async fn keep(self, handle: NodeHandle) {
        let (mut catalogs, turns) = (handle.watch_synced_catalog(), Arc::new(Semaphore::new(1)));
        let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::new());
        loop {
            if let Some(status) = handle.status().filter(|_| handle.is_ready()) {
                let catalog = handle.catalog();
                let followed = choice::followed(&catalog, &status).into_iter();
                let mut duties = BTreeMap::from_iter(followed.map(|it| ((it.id(), true), it)));
                for id in self.0.ids().await.unwrap_or_default() {
                    if !duties.contains_key(&(id, true)) {
                        match choice::all(&catalog).find(|it| it.id() == id) {
                            Some(list) => _ = duties.insert((id, false), list),
                            // Its edition has been dropped, unless this catalog is from before it.
                            None if status.may_have_old_catalog => {}
                            None => _ = self.0.remove(id).await,
                        }
                    }
                }
                let ended = running.extract_if(.., |duty, _| !duties.contains_key(duty));
                ended.for_each(|(_, task): (_, tokio::task::AbortHandle)| task.abort());
                for (duty @ (_, is_followed), list) in duties {
                    let (handle, folder, turns) = (handle.clone(), self.0.clone(), turns.clone());
                    let follower = Follower { handle, folder, list, turns };
                    running.entry(duty).or_insert_with(|| tasks.spawn(follower.run(is_followed)));
                }
            }
            while let Some(ended) = tasks.try_join_next() {
                if !ended.as_ref().is_err_and(|it| it.is_cancelled()) {
                    rethrow(ended);
                }
            }
            let pause = if handle.is_ready() { REVIEW_EVERY } else { REVIEW_EVERY / 50 };
            timeout(pause, catalogs.changed()).await.ok();
        }
    }

    /// One batch of names, from the first of the lists that has any left.
    pub(super) async fn list(
        copies: Option<&Self>,
        recovery: Recovery,
        request: api::ListCopiedNamesRequest,
    ) -> Result<api::ListCopiedNamesResponse, Error> {
        let keyspace = recovery.admit_or_system(&request.keyspace, None).await?;
        let start = <[u8; 16]>::try_from(&request.start[..]).ok().map(u128::from_be_bytes);
        let start = start.or(request.start.is_empty().then_some(0));
        let Some(start) = start.filter(|_| request.partitions.len() <= MAX_LISTS) else {
            return Err(Error::new(Reason::Malformed, "that is no start, or too many partitions"));
        };
        let ids = request.partitions.iter().map(|it| address(&keyspace, it).map(|it| it.id()));
        let ids = ids.collect::<Result<Vec<PartitionId>, _>>()?;
        let Some(Self(folder)) = copies else { return Ok(Default::default()) };
        let read = folder.read(ids, ((start >> 64) as usize, start as u64)).await;
        let read = read.map_err(|error| {
            Error::new(Reason::Unavailable, format!("cannot read a copy of names: {error}"))
        })?;
        let Some((names, (at, offset))) = read else { return Ok(Default::default()) };
        let next = Bytes::copy_from_slice(&((at as u128) << 64 | u128::from(offset)).to_be_bytes());
        Ok(api::ListCopiedNamesResponse { names, next: Some(next) })
    }
}
