//! Notes in the catalog that a group has read a replaced edition to its end.
//!
//! Until then a name's first records wait for its partition in that edition, which may be dark or lost by the time.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use edgeward_node::edition::{number, public_name};
use edgeward_node::feed::{Poll, Receipt};
use edgeward_node::read_editions::{note_read, unread};
use edgeward_node::{Address, Answer, Catalog, Operation, Request};
use edgeward_store::feed::GroupId;
use edgeward_topology::{NodeId, NodeState};
use futures_util::future::join_all;
use tokio::time::sleep;

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;

const TIMEOUT_MS: u32 = 2000;
/// It looks less and less often, since a group may be idle for good.
const PAUSES: (Duration, Duration) = (Duration::from_millis(300), Duration::from_secs(10));

pub(crate) async fn note_read_editions(handle: NodeHandle) {
    let (mut catalogs, mut version, mut pause) = (handle.watch_synced_catalog(), 0, PAUSES.0);
    while catalogs.wait_for(|it| unread(it).next().is_some()).await.is_ok() {
        let catalog = handle.catalog();
        for (edition, group) in
            Vec::from_iter(unread(&catalog).filter(|_| is_first_up(&catalog, &handle)))
        {
            // A partition that was moving may have been missed once.
            if is_read((edition, group), &catalog, &handle).await && {
                sleep(PAUSES.0).await;
                is_read((edition, group), &catalog, &handle).await
            } {
                let note = |it: &mut Catalog| {
                    note_read(group, edition, it);
                    Ok(())
                };
                let timeout = Duration::from_millis(TIMEOUT_MS.into());
                match change_catalog_as_node(&handle, timeout, note).await {
                    Ok(_) => tracing::info!(edition, group, "a group has read a replaced edition"),
                    Err(error) => {
                        tracing::info!(%error, edition, "cannot yet note an edition as read");
                    }
                }
            }
        }
        let is_new = std::mem::replace(&mut version, catalog.version) != catalog.version;
        pause = if is_new { PAUSES.0 } else { PAUSES.1.min(pause * 9 / 8) };
        sleep(pause).await;
    }
}

fn nodes(catalog: &Catalog) -> impl Iterator<Item = NodeId> {
    let present = catalog.topology.nodes().filter(|it| it.state != NodeState::Removed);
    present.map(|it| it.id).filter(|it| !catalog.is_expected(*it))
}

/// One node is enough, and several do no harm.
fn is_first_up(catalog: &Catalog, handle: &NodeHandle) -> bool {
    let Some(status) = handle.status() else { return false };
    let is_down = |node: &NodeId| status.peers.iter().any(|it| it.node == *node && !it.is_up);
    nodes(catalog).find(|it| !is_down(it)) == Some(handle.me())
}

/// Whether every node has nothing of the edition for the group, or is down and has been stood in for.
async fn is_read(
    (edition, group): (&str, GroupId),
    catalog: &Catalog,
    handle: &NodeHandle,
) -> bool {
    // No node has what was lost of it, and the names that follow must still find that out.
    let published_ms = catalog.published_ms(&catalog.resolve(public_name(edition)));
    if catalog.has_any_fence_since(catalog.replaced_by(edition))
        || super::refounding::times_ms(catalog).any(|it| it >= published_ms)
    {
        return false;
    }
    let ask = async |node| {
        let poll =
            Poll { node, group, consumer: 0, receipt: Receipt::default(), lease_ms: 0, take: None };
        let (address, operation) =
            (Address::new(edition.into(), Bytes::new()), Operation::Feed(poll.into()));
        let (origin, timeout_ms) = (NodeId::NOBODY, TIMEOUT_MS);
        match handle
            .call(Request { address, origin, player: None, timeout_ms, operation })
            .await
            .result
        {
            Ok(Answer::Fed(batch)) if batch.waiting.is_some() => Some((node, batch)),
            _ => None,
        }
    };
    let answers = Vec::from_iter(join_all(nodes(catalog).map(ask)).await.into_iter().flatten());
    let covered = BTreeSet::from_iter(answers.iter().flat_map(|it| it.1.covers.iter().copied()));
    let zone = |node| catalog.topology.node(node).map(|it| it.zone);
    let silent =
        Vec::from_iter(nodes(catalog).filter(|node| answers.iter().all(|it| it.0 != *node)));
    nodes(catalog).all(|it| covered.contains(&it))
        && answers.iter().all(|(node, batch)| {
            let mut mates = silent.iter().filter(|it| zone(**it) == zone(*node));
            !batch.waiting_editions.contains(&number(edition))
                && mates.all(|it| batch.covers.contains(it))
        })
}
