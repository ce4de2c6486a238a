//! The forks of nodes that are to be removed. A fork is no member, and only its own node knows of it.
//!
//! **The rule: a node's last word counts.** One that answers must have counted its forks, and found none. Each keeps that word
//! in the catalog for when it is silent, drained or not, and only an operator who accepts the loss takes it out.
//! While the root does not take it, [other nodes keep it](unrecorded_forks).

use std::collections::BTreeMap;
use std::pin::pin;

use edgeward_api::NodeStatus;
use edgeward_api::node_status::Phase;
use edgeward_node::{Catalog, Level};
use edgeward_topology::NodeId;
use tokio::time::{sleep, timeout};

use super::catalog::change_catalog_as_node;
use super::unrecorded_forks::{self, ATTEMPT_TIMEOUT, PAUSE};
use crate::NodeHandle;
use crate::frontend::other_nodes::OtherNodes;
use crate::tls::Tls;

/// `None` while it has yet to count. One that serves must have counted since the drain began, like every node.
fn count(status: &NodeStatus) -> Option<u64> {
    let forks = status.stats.iter().flat_map(|it| it.forked.values()).sum();
    (forks > 0 || !matches!(status.phase(), Phase::Opening | Phase::Checking)).then_some(forks)
}

/// Corrects the catalog whenever that is wrong about whether this node has forks.
pub(crate) async fn announce_forks(handle: NodeHandle, tls: Option<Tls>) {
    let (me, others, mut last) = (handle.me(), OtherNodes::new(handle.clone(), tls), None);
    loop {
        sleep(PAUSE).await;
        let word = handle.status().and_then(|it| {
            let has_any = it.stats.at_risk.forked.values().any(|it| *it > 0);
            (has_any || it.stats.at_risk.slack.is_current && handle.is_ready()).then_some(has_any)
        });
        let catalog = handle.catalog();
        let may_say = catalog.level >= Level::FIFTH && !catalog.topology.is_removed(me);
        let news = word.filter(|it| may_say && *it != catalog.had_forks(me));
        if let Some(has_any) = std::mem::replace(&mut last, news).filter(|it| Some(*it) == news) {
            let note = |it: &mut Catalog| {
                it.note_forks(me, has_any);
                Ok(())
            };
            let mut attempt = pin!(change_catalog_as_node(&handle, ATTEMPT_TIMEOUT, note));
            let soon = timeout(PAUSE, &mut attempt).await.ok();
            let tell = async {
                if has_any && !matches!(soon, Some(Ok(_))) {
                    unrecorded_forks::tell_others(&handle, &others).await;
                }
            };
            let rest = async { if let Some(it) = soon.clone() { it } else { attempt.await } };
            if let (Err(error), ()) = tokio::join!(rest, tell) {
                tracing::info!(%error, has_any, "cannot yet record whether this node has forks");
            } else {
                tracing::info!(has_any, "recorded whether this node has forks");
            }
        }
    }
}

pub(super) fn obstacle(
    nodes: &[NodeId],
    statuses: &BTreeMap<NodeId, NodeStatus>,
    catalog: &Catalog,
) -> Option<String> {
    let has_told = |node: &NodeId| {
        statuses.values().any(|it| it.unrecorded_forks.contains(&u32::from(node.0)))
    };
    nodes.iter().find_map(|node| match statuses.get(node).map(count) {
        Some(Some(0)) => None,
        Some(Some(forks)) => Some(format!(
            "{node} has {forks} forked replicas, with writes that no partition has: save them \
             with `edgeward forks release`"
        )),
        Some(None) => Some(format!("{node} has yet to count what it holds")),
        None => (catalog.had_forks(*node) || has_told(node)).then(|| {
            format!(
                "{node} had forked replicas when it last answered: start it, and save them with \
                 `edgeward forks release`. If its disk is gone, give them up with `edgeward cluster \
                 drain {node} --accept-loss`"
            )
        }),
    })
}

#[cfg(test)]
mod tests {
    use edgeward_api::Stats;
    use edgeward_topology::{Topology, TopologyFile};

    use super::*;

    #[test]
    fn a_node_that_answers_is_safe_to_remove_only_once_it_has_counted_no_fork() {
        let addresses = |it| (format!("{it}:1"), format!("{it}:2"));
        let topology = Topology::new(TopologyFile::grid([1, 3, 1], |_, _| 40, addresses));
        let catalog = Catalog::founding(topology.unwrap());
        let is_safe = |phase: Phase, forks: &[(String, u64)]| {
            let forked = forks.iter().cloned().collect();
            let stats = Some(Stats { forked, ..Default::default() });
            let status = NodeStatus { phase: phase.into(), stats, ..Default::default() };
            let statuses = BTreeMap::from([(NodeId(1), status)]);
            assert_eq!(obstacle(&[NodeId(0)], &statuses, &catalog), None);
            obstacle(&[NodeId(1)], &statuses, &catalog).is_none()
        };
        assert!(is_safe(Phase::Serving, &[]));
        assert!(!is_safe(Phase::Serving, &[("local".into(), 1)]));
        assert!(!is_safe(Phase::Opening, &[]) && !is_safe(Phase::Checking, &[]));

        let holder = NodeStatus { unrecorded_forks: vec![0], ..Default::default() };
        let statuses = BTreeMap::from([(NodeId(1), holder)]);
        assert!(obstacle(&[NodeId(0)], &statuses, &catalog).is_some());
        assert_eq!(obstacle(&[NodeId(2)], &statuses, &catalog), None);
    }
}
