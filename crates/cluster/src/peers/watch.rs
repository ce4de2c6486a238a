//! Which neighbours a node monitors closely although it shares nothing with them, and how often it must wake.
//!
//! **In a large cluster, a node that no partition depends on has no fast heartbeat and no fast timer.** Whoever
//! sends it something that matters waits for an answer, and so finds out if it has died.

use std::time::Duration;

use edgeward_topology::{NodeId, Topology};

use crate::time::ms;

/// How many nodes of its zone monitor each node closely, besides those that share partitions with it.
const OBSERVERS: usize = 8;
/// So many are tried as a node's sentry, while those before them are silent.
const SENTRY_CANDIDATES: usize = 3;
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

/// The candidates for the sentry of `me`, which learns of its role from the fast heartbeats that `me` asks of it.
/// They are the first nodes of the sites half way round the zone's list, since those are awake anyway.
pub(crate) fn sentries(me: NodeId, topology: &Topology) -> impl Iterator<Item = NodeId> {
    let node = topology.node(me).expect("a node is in its own topology");
    let (sites, own) = (&topology.zone(node.zone).sites, node.site);
    let place = sites.iter().position(|site| *site == own).unwrap_or(0);
    let round = sites.iter().cycle().skip(place + sites.len() / 2).take(sites.len());
    let others =
        round.filter(move |it| **it != own).flat_map(|it| topology.site(*it).nodes.first());
    let at_home = topology.site(own).nodes.iter().filter(move |it| **it != me);
    others.chain(at_home).copied().take(SENTRY_CANDIDATES)
}
