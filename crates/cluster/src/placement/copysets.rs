//! Groups are drawn from a few fixed copysets in each zone, so that a node has few peers, and each
//! frame and each sync carries many partitions.
//!
//! **The next node of a site stands in for one that is out,** so a dead node changes one place in the copysets, and wakes
//! one spare node. A leader that took the copyset of spare nodes would wake five, and thin every frame of its zone.

use edgeward_topology::{NodeId, Tolerance, ZoneId};

use super::room::has_room;
use crate::view::View;

/// How many of the nearest zones a node has partners in.
const PARTNER_ZONES: usize = 3;

/// A zone's nodes in an order where neighbours are on different sites. Cut into stretches of a
/// group's size, it gives the copysets.
fn interleaved(zone: ZoneId, leader: NodeId, view: View) -> Vec<NodeId> {
    let topology = view.topology();
    let is_out =
        |it: &NodeId| *it != leader && !(topology.is_active(*it) && view.peers().is_node_up(*it));
    let sites = Vec::from_iter(topology.zone(zone).sites.iter().map(|site| {
        let mut nodes = topology.site(*site).nodes.clone();
        nodes.sort_by_key(is_out);
        nodes
    }));
    let deepest = sites.iter().map(Vec::len).max().unwrap_or(0);
    (0..deepest).flat_map(|at| sites.iter().filter_map(move |it| it.get(at).copied())).collect()
}

/// All of a zone's nodes, starting with the copyset of `leader`, or the copyset that is
/// paired with it.
pub(super) fn preference(
    leader: NodeId,
    zone: ZoneId,
    group_size: usize,
    view: View,
) -> Vec<NodeId> {
    let place = |nodes: &[NodeId]| nodes.iter().position(|node| *node == leader);
    let mut nodes = interleaved(zone, leader, view);
    let place = place(&nodes).or_else(|| place(&interleaved(view.zone_of(leader)?, leader, view)));
    let start = (place.unwrap_or(0) / group_size * group_size) % nodes.len().max(1);
    nodes.rotate_left(start);
    nodes
}

/// Whose copyset this node's partitions should join. It stands in for an earlier node of its site that has room and leads
/// far fewer, as after that was slow for a moment. Such a site has not split for its load, so no spare node is needed.
pub(super) fn owner(view: View) -> NodeId {
    let me = view.me().node;
    let is_passed_over = |node: &NodeId| {
        let load = view.load(*node);
        (view.peers().is_node_up(*node) && view.topology().is_active(*node))
            && (has_room(load) && load.partitions < view.load(me).partitions / 2)
    };
    let site = view.topology().site(view.site()).nodes.iter().copied();
    site.take_while(|it| *it != me).find(is_passed_over).unwrap_or(me)
}

/// The copysets paired with this node's in the nearest zones.
pub(crate) fn partners(me: NodeId, view: View<'_>) -> impl Iterator<Item = NodeId> {
    let size = Tolerance::REGIONAL.group_size();
    let nearest = view.topology().zone(view.zone()).neighbours.iter().take(PARTNER_ZONES);
    nearest.flat_map(move |zone| preference(me, *zone, size, view).into_iter().take(size))
}
