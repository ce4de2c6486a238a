//! Which neighbours a node monitors closely although it shares nothing with them, and how often it must wake.
//!
//! **In a large cluster, a *spare* node, on which no partition depends, has no fast heartbeat and no fast timer.**
//! The *hubs*, where leaders go first, do the relaying and the guarding. Whoever sends a spare node something that
//! matters waits for an answer, and so finds out if it has died.

use std::time::Duration;

use edgeward_topology::{NodeId, Topology, Zone};

use crate::time::ms;

/// How many nodes of its zone monitor each node closely, besides those that share partitions with it.
const OBSERVERS: usize = 8;
/// With fewer, the loss of a site or two would leave none.
const FEWEST_HUBS: usize = 3;
/// So many are tried as a node's sentry, while those before them are silent.
const SENTRY_CANDIDATES: usize = 2;
/// How far apart the ticks of a spare node are, while all its links rest.
pub(super) const DOZE: Duration = ms(250);

/// What a node has to do, apart from monitoring its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// It waits for something.
    Busy,
    /// It holds partitions, and waits for nothing.
    Idle,
    /// It holds none either.
    Spare,
}

/// The neighbours that `me` monitors closely. They are spread round the zone's list, and so over its
/// sites, and each of them has `me` among its own. In a zone of up to nine nodes they are all the others.
pub(crate) fn observed_by(me: NodeId, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let place = nodes.iter().position(|node| *node == me).unwrap_or(0);
    let stride = (nodes.len() / (OBSERVERS + 1)).max(1);
    let distances =
        (1..=OBSERVERS / 2).map(move |step| step * stride).filter(|it| *it < nodes.len());
    distances.flat_map(|it| [it, nodes.len() - it]).map(move |it| nodes[(place + it) % nodes.len()])
}

/// The first node of each site, or all the nodes of a zone that has few sites.
pub(crate) fn hubs(zone: &Zone, topology: &Topology) -> Vec<NodeId> {
    let firsts = zone.sites.iter().filter_map(|site| topology.site(*site).nodes.first());
    let firsts = Vec::from_iter(firsts.copied());
    if firsts.len() < FEWEST_HUBS { zone.nodes.clone() } else { firsts }
}

/// The candidates for the sentry of `me`, which learns of its role from the fast heartbeats that `me` asks of it.
/// They are the hubs from half way round the list, and so on other sites.
pub(crate) fn sentries(me: NodeId, hubs: &[NodeId], topology: &Topology) -> Vec<NodeId> {
    let round = hubs.iter().cycle().skip(place_among(hubs, me, topology) + hubs.len() / 2);
    round.take(hubs.len()).copied().filter(|it| *it != me).take(SENTRY_CANDIDATES).collect()
}

/// The place of `me` among its zone's hubs, or else that of its site's.
pub(super) fn place_among(hubs: &[NodeId], me: NodeId, topology: &Topology) -> usize {
    let site = |node: NodeId| topology.node(node).map(|it| it.site);
    let own = hubs.iter().position(|it| *it == me);
    own.or_else(|| hubs.iter().position(|it| site(*it) == site(me))).unwrap_or(0)
}
