//! The forks of nodes that are to be removed. A fork is no member, and only its own node knows of it.
//!
//! **The rule: a node's last word counts.** One that answers must have counted its forks, and found none. The catalog keeps
//! that word for when the node is silent, until the drain is called off.

use std::collections::BTreeMap;

use edgeward_api::node_status::Phase;
use edgeward_api::{Error, NodeStatus};
use edgeward_node::Catalog;
use edgeward_topology::NodeId;
use tokio::time::Instant;

use super::catalog::change_catalog_as_node;
use crate::NodeHandle;

/// `None` while it has yet to count. One that serves must have counted since the drain began, like every node.
fn count(status: &NodeStatus) -> Option<u64> {
    let forks = status.stats.iter().flat_map(|it| it.forked.values()).sum();
    (forks > 0 || !matches!(status.phase(), Phase::Opening | Phase::Checking)).then_some(forks)
}

/// Puts in the catalog what is new in the words of those that answer.
pub(super) async fn note(
    nodes: &[NodeId],
    statuses: &BTreeMap<NodeId, NodeStatus>,
    (catalog, handle): (&Catalog, &NodeHandle),
    deadline: Instant,
) -> Result<(), Error> {
    let word = |node: &NodeId| {
        let status = statuses.get(node)?;
        let is_counted = status.stats.as_ref().is_some_and(|it| !it.counting);
        let has_any = count(status).map(|it| it > 0).filter(|has_any| *has_any || is_counted)?;
        (has_any != catalog.had_forks(*node)).then_some((*node, has_any))
    };
    let news = Vec::from_iter(nodes.iter().filter_map(word));
    let change = |catalog: &mut Catalog| {
        news.iter().for_each(|(node, has_any)| catalog.note_forks(*node, *has_any));
        Ok(())
    };
    if !news.is_empty() {
        change_catalog_as_node(handle, deadline - Instant::now(), change).await?;
    }
    Ok(())
}

pub(super) fn obstacle(
    nodes: &[NodeId],
    statuses: &BTreeMap<NodeId, NodeStatus>,
    catalog: &Catalog,
) -> Option<String> {
    nodes.iter().find_map(|node| match statuses.get(node).map(count) {
        Some(Some(0)) => None,
        Some(Some(forks)) => Some(format!(
            "{node} has {forks} forked replicas, with writes that no partition has: save them \
             with `edgeward forks release`"
        )),
        Some(None) => Some(format!("{node} has yet to count what it holds")),
        None => catalog.had_forks(*node).then(|| {
            format!(
                "{node} had forked replicas when it last answered: start it, and save them with \
                 `edgeward forks release`. If its disk is gone, run `edgeward cluster undrain \
                 {node}` and drain it again"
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
    }
}
