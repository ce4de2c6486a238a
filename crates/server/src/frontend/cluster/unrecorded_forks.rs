//! The word of a node that has forks, and cannot put that in the catalog.
//!
//! The root may be down just then, since the return that shows a fork can show the root's disks to be old.
//! **So the node tells a few others. Each keeps its word on disk, and in its own status, until it has recorded that.**
//! Only "I have forks" is passed on. If that is stale, its node corrects the catalog, or an operator accepts the loss.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{Catalog, Level};
use edgeward_topology::{NodeId, Topology};
use futures_util::{StreamExt, stream};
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
const HOLDERS: usize = 4;
const MOST_ASKED: usize = 32;
const ASKED_AT_ONCE: usize = 8;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Ends once enough nodes have this one's word, or many have been asked.
pub(super) async fn tell_others(handle: &NodeHandle, others: &OtherNodes) {
    let nodes = stream::iter(by_preference(handle.me(), &handle.catalog().topology));
    let answers = nodes.take(MOST_ASKED).map(|it| others.note_forks(it, ANSWER_WITHIN));
    let holders = answers.buffer_unordered(ASKED_AT_ONCE).filter_map(std::future::ready);
    if let count @ 1.. = holders.take(HOLDERS).count().await {
        tracing::info!(count, "told other nodes that this one has forks");
    }
}

/// One of each zone comes before the second of any, since a zone tends to fall silent as a whole.
fn by_preference(me: NodeId, topology: &Topology) -> Vec<NodeId> {
    let mut all = Vec::new();
    for zone in topology.zones() {
        let nodes = zone.nodes.iter().filter(|it| **it != me && !topology.is_removed(**it));
        all.extend(nodes.copied().enumerate());
    }
    all.sort();
    all.into_iter().map(|(_, node)| node).collect()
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
