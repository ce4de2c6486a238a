//! Which nodes of a zone keep track of a partition. Every node can work that out by itself.

use edgeward_paxos::PartitionId;
use edgeward_topology::{NodeId, Topology, ZoneId};

/// The two nodes of a zone that know whether a partition is led there, on different sites if it
/// has more than one, or else on different hosts.
pub fn registrars(topology: &Topology, zone: ZoneId, id: PartitionId) -> [NodeId; 2] {
    let nodes = &topology.zone(zone).firsts;
    // Only a removed node can find its zone empty, and it is about to fall silent.
    if nodes.is_empty() {
        return [NodeId::NOBODY; 2];
    }
    let site = |node: NodeId| topology.node(node).map(|node| node.site);
    let at = |hash: u64| (hash % nodes.len() as u64) as usize;
    let first = nodes[at(id.0 >> 40)];
    let others = || nodes.iter().copied().cycle().skip(at(id.1 >> 40)).take(nodes.len());
    let second = others().find(|node| site(*node) != site(first));
    let second =
        second.or_else(|| others().find(|node| topology.host_of(*node) != topology.host_of(first)));
    [first, second.or_else(|| others().find(|node| *node != first)).unwrap_or(first)]
}
