//! The word of a node that has forks, and cannot put that in the catalog.
//!
//! The root may be down just then, since the return that shows a fork can show the root's disks to be old.
//! **So the node tells some others, in as many zones as it can. Each keeps its word on disk, and in its own status, until it has recorded that.**
//! Only "I have forks" is passed on. If that is stale, its node corrects the catalog, or an operator accepts the loss.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{Catalog, Level};
use edgeward_topology::{NodeId, Topology};
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;
use crate::frontend::caller::{Caller, Identity};
use crate::frontend::other_nodes::OtherNodes;
use crate::tasks::rethrow;

pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy that is forked only until it has been judged is seldom seen twice.
pub(super) const PAUSE: Duration = Duration::from_millis(500);
/// With a node's number after it, the name of an empty file in the data folder.
const PREFIX: &str = "forks-of-";
const ASKED: usize = 16;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub(super) async fn tell_others(handle: &NodeHandle, others: &OtherNodes) {
    let tell = |node| others.note_forks(node, ANSWER_WITHIN);
    if let count @ 1.. = tell_each(handle.me(), &handle.catalog().topology, tell).await {
        tracing::info!(count, "told other nodes that this one has forks");
    }
}

/// Returns how many have the word. A zone tends to fall silent as a whole, so one of each comes before the second
/// of any. All are awaited, since the first to answer are this node's neighbours.
async fn tell_each<F: Future<Output = Option<()>>>(
    me: NodeId,
    topology: &Topology,
    tell: impl Fn(NodeId) -> F,
) -> usize {
    let mut all = Vec::new();
    for zone in topology.zones() {
        let nodes = zone.nodes.iter().filter(|it| **it != me && !topology.is_removed(**it));
        all.extend(nodes.copied().enumerate());
    }
    all.sort();
    let calls = Vec::from_iter(all.into_iter().take(ASKED).map(|(_, node)| tell(node)));
    join_all(calls).await.into_iter().flatten().count()
}

pub(super) fn take_word(caller: &Caller, request: api::NoteForksRequest) -> Result<(), Error> {
    if !matches!(caller.identity(), Identity::Node) {
        return Err(Error::new(Reason::Forbidden, "only a node may say this"));
    }
    let catalog = caller.handle.catalog();
    let node = u16::try_from(request.node).ok().and_then(|it| catalog.topology.node(NodeId(it)));
    let node = node.filter(|_| catalog.level >= Level::FIFTH).ok_or_else(|| {
        Error::new(Reason::Unavailable, "this node's catalog lacks that node, or level 5")
    })?;
    caller.handle.unrecorded_forks().send_if_modified(|it| it.insert(node.id));
    Ok(())
}

/// Keeps the words that this node is given, also from its earlier runs, and records them as soon as the root serves.
pub(crate) fn keep_words(handle: NodeHandle, data: PathBuf) -> impl Future<Output = ()> {
    handle.unrecorded_forks().send_replace(saved_in(&data).unwrap_or_default());
    async move {
        tokio::join!(keep_saved(&handle, &data), keep_recorded(&handle));
    }
}

async fn keep_saved(handle: &NodeHandle, data: &Path) {
    let mut words = handle.unrecorded_forks().subscribe();
    let mut is_saved = words.borrow_and_update().is_empty();
    loop {
        let retry_after = if is_saved { Duration::MAX } else { ATTEMPT_TIMEOUT };
        timeout(retry_after, words.changed()).await.ok();
        let (data, nodes) = (data.to_owned(), words.borrow_and_update().clone());
        let saved = rethrow(spawn_blocking(move || save(&nodes, &data)).await);
        is_saved = saved.is_ok();
        match saved {
            Ok(0) => {}
            Ok(count) => tracing::info!(count, "keeps the word of nodes that have forks"),
            Err(error) => tracing::warn!(%error, "cannot save which nodes have forks"),
        }
    }
}

async fn keep_recorded(handle: &NodeHandle) {
    let mut words = handle.unrecorded_forks().subscribe();
    while let Ok(nodes) = words.wait_for(|it| !it.is_empty()).await.map(|it| it.clone()) {
        let note = |catalog: &mut Catalog| {
            for node in &nodes {
                catalog.note_forks(*node, !catalog.topology.is_removed(*node));
            }
            Ok(())
        };
        let is_recorded = change_catalog_as_node(handle, ATTEMPT_TIMEOUT, note).await.is_ok();
        // A survey that has just read the catalog finds the word in this node's status.
        sleep(PAUSE).await;
        if is_recorded {
            handle.unrecorded_forks().send_modify(|it| it.retain(|node| !nodes.contains(node)));
        }
    }
}

fn saved_in(data: &Path) -> io::Result<BTreeSet<NodeId>> {
    let node = |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
    Ok(fs::read_dir(data)?.flatten().filter_map(node).map(NodeId).collect())
}

fn save(nodes: &BTreeSet<NodeId>, data: &Path) -> io::Result<usize> {
    let (saved, path) = (saved_in(data)?, |node: &NodeId| data.join(format!("{PREFIX}{}", node.0)));
    nodes.difference(&saved).try_for_each(|it| File::create(path(it)).map(drop))?;
    saved.difference(nodes).try_for_each(|it| fs::remove_file(path(it)))?;
    File::open(data)?.sync_all().map(|()| nodes.len())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use edgeward_topology::TopologyFile;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_zone_gets_the_word_however_many_neighbours_answer_first() {
        let addresses = |it| (format!("{it}:1"), format!("{it}:2"));
        for zones in [2, 3, 6] {
            let file = TopologyFile::grid([zones, 9, 1], |_, _| 40, addresses);
            let (topology, told) = (&Topology::new(file).unwrap(), &RefCell::new(BTreeSet::new()));
            let zone_of = |node| topology.zones().iter().position(|it| it.nodes.contains(&node));
            let tell = |node| async move {
                sleep(Duration::from_millis(if zone_of(node) == Some(0) { 1 } else { 30 })).await;
                told.borrow_mut().insert(zone_of(node));
                Some(())
            };
            tell_each(NodeId(0), topology, tell).await;
            assert_eq!(told.borrow().len(), zones);
        }
    }
}
