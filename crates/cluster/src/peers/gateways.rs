//! The way to strangers in other zones.
//!
//! Visitors, directory lookups and moves would in time connect every node to every other, and each
//! first contact would wait some long round trips for a handshake. So in a large cluster a frame for
//! a stranger goes to a *gateway* in the stranger's zone, which passes it on. A node has gateways of
//! its own only in the nearest zones. For each other zone, one node is the *exit* for all of its own.

use edgeward_schema::Pace;
use edgeward_topology::{NodeId, Topology, Zone, ZoneId};

use super::detector::Detector;
use super::peer::Peer;
use crate::time::Instant;

/// A zone's loss sends its load to its neighbours all at once, which is too much for one exit.
const NEAR_ZONES: usize = 2;
/// How many of a zone's nodes are tried as the gateway before the zone is taken to be dark.
const GATEWAY_CANDIDATES: usize = 3;

/// The way into each zone. Where there is none, frames go straight to their nodes.
#[derive(Default)]
pub(crate) struct Gateways {
    by_zone: Vec<Option<Way>>,
}

#[derive(Clone, Copy)]
struct Way {
    /// The node of this zone that is sent the frames first, if it is not this one.
    exit: Option<NodeId>,
    gateway: NodeId,
}

impl Gateways {
    /// Picks a way into each other zone, and monitors the gateways that this node uses. A small
    /// cluster uses none, but monitors them all the same, since they also carry news between zones.
    pub(crate) fn choose(
        me: NodeId,
        topology: &Topology,
        mesh_limit: usize,
        peers: &mut Detector,
        now: Instant,
    ) -> Self {
        let (home, own_place) = home_of(me, topology);
        let is_mesh =
            topology.zones().iter().map(|zone| zone.nodes.len()).sum::<usize>() <= mesh_limit;
        let mut by_zone = vec![None; topology.zones().len()];
        for (rank, zone) in home.neighbours.iter().map(|zone| topology.zone(*zone)).enumerate() {
            // Both ends come to the same place in their zones' lists, and so share a connection.
            let (place, exit, pace) = if is_mesh || rank < NEAR_ZONES {
                (own_place, None, Pace::Slow)
            } else {
                let place = home.id.index() + zone.id.index();
                let mut exits = from_place(&home.nodes, place, 1);
                let exit = exits.find(|node| may_relay(*node, peers)).filter(|node| *node != me);
                // A whole zone waits for an exit to notice that its gateway has died.
                (place, exit, if exit.is_none() { Pace::Fast } else { Pace::None })
            };
            let gateway = choose_gateway(zone, place, pace, peers, now).filter(|_| !is_mesh);
            by_zone[zone.id.index()] = gateway.map(|gateway| Way { exit, gateway });
        }
        Self { by_zone }
    }

    /// The nodes whose clocks speak for each zone: all of this node's own, and a few of any other.
    /// Those few are the candidates for its gateway, so most need no new connection.
    pub(crate) fn timekeepers(me: NodeId, topology: &Topology) -> Vec<Vec<NodeId>> {
        let (home, place) = home_of(me, topology);
        let choose = |zone: &Zone| match zone.id == home.id {
            true => zone.nodes.clone(),
            false => candidates(zone, place).collect(),
        };
        topology.zones().iter().filter(|zone| !zone.nodes.is_empty()).map(choose).collect()
    }

    pub(crate) fn of(&self, zone: ZoneId) -> Option<NodeId> {
        self.way_into(zone).map(|way| way.gateway)
    }

    /// Who is to relay frames for a node of `zone` to which there is no connection.
    pub(crate) fn first_relay(&self, to: NodeId, zone: ZoneId, peers: &Detector) -> Option<NodeId> {
        let way = self.way_into(zone).filter(|way| way.gateway != to || way.exit.is_some())?;
        Some(way.exit.unwrap_or(way.gateway)).filter(|relay| may_relay(*relay, peers))
    }

    fn way_into(&self, zone: ZoneId) -> Option<Way> {
        *self.by_zone.get(zone.index())?
    }
}

fn choose_gateway(
    zone: &Zone,
    place: usize,
    pace: Pace,
    peers: &mut Detector,
    now: Instant,
) -> Option<NodeId> {
    let mut fallback = None;
    for node in candidates(zone, place) {
        if pace != Pace::None {
            peers.monitor(node, pace, now);
        }
        if peers.is_node_up(node) && !peers.is_leaving(node) {
            return Some(node);
        }
        fallback = fallback.or(Some(node).filter(|node| may_relay(*node, peers)));
    }
    fallback
}

/// A node that has yet to answer, or is still checking its disk, will do as a relay. Otherwise a cold
/// start would connect everybody to everybody.
fn may_relay(node: NodeId, peers: &Detector) -> bool {
    peers.is_node_up(node) || peers.get(node).is_some_and(Peer::is_only_unwell)
}

/// The node's zone, and its place in that zone's list.
fn home_of(me: NodeId, topology: &Topology) -> (&Zone, usize) {
    let home = topology.zone(topology.node(me).expect("a node is in its own topology").zone);
    (home, home.nodes.iter().position(|node| *node == me).unwrap_or(0))
}

/// Nodes that are far apart in the zone's list, so that they are on different sites.
fn candidates(zone: &Zone, place: usize) -> impl Iterator<Item = NodeId> {
    let stride = (zone.nodes.len() / GATEWAY_CANDIDATES).max(1);
    from_place(&zone.nodes, place, stride).take(GATEWAY_CANDIDATES)
}

fn from_place(nodes: &[NodeId], place: usize, stride: usize) -> impl Iterator<Item = NodeId> {
    (0..nodes.len()).map(move |step| nodes[(place + step * stride) % nodes.len()])
}
