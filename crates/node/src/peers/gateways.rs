//! The way to strangers in other zones.
//!
//! Visitors, directory lookups and moves would in time connect every node to every other, and each
//! first contact would wait some long round trips for a handshake. So in a large cluster a frame for
//! a stranger goes to a *gateway* in the stranger's zone, which passes it on. A node has gateways of
//! its own only in the nearest zones. For each other zone, one node is the *exit* for all of its own.

use edgeward_topology::{NodeId, Topology, Zone};

use super::Peers;
use super::peer::Peer;
use crate::Instant;
use crate::frame::{Health, Lane, Pace, PeerMessage};

/// A zone's loss sends its load to its neighbours all at once, which is too much for one exit.
const NEAR_ZONES: usize = 2;
/// How many of a zone's nodes are tried as the gateway before the zone is taken to be dark.
const GATEWAY_CANDIDATES: usize = 3;

/// The way into one zone.
#[derive(Clone, Copy)]
pub(super) struct Way {
    /// The node of this zone that is sent the frames first, if it is not this one.
    exit: Option<NodeId>,
    gateway: NodeId,
}

impl Peers {
    /// Picks a way into each other zone, and watches the gateways that this node uses. A small
    /// cluster uses none, but watches them all the same, since they also carry news between zones.
    pub(crate) fn choose_gateways(&mut self, topology: &Topology, mesh_limit: usize, now: Instant) {
        let me = self.me.node;
        let home = topology.zone(topology.node(me).expect("a node is in its own topology").zone);
        let is_mesh =
            topology.zones().iter().map(|zone| zone.nodes.len()).sum::<usize>() <= mesh_limit;
        self.ways = vec![None; topology.zones().len()];
        for (rank, zone) in home.neighbours.iter().map(|zone| topology.zone(*zone)).enumerate() {
            // Both ends come to the same place in their zones' lists, and so share a connection.
            let (place, exit, pace) = if is_mesh || rank < NEAR_ZONES {
                (home.nodes.iter().position(|node| *node == me).unwrap_or(0), None, Pace::Slow)
            } else {
                let place = home.id.index() + zone.id.index();
                let mut exits = from_place(&home.nodes, place, 1);
                let exit = exits.find(|node| self.may_hear(*node)).filter(|node| *node != me);
                // A whole zone waits for an exit to notice that its gateway has died.
                (place, exit, if exit.is_none() { Pace::Fast } else { Pace::None })
            };
            let gateway = self.choose_gateway(zone, place, pace, now).filter(|_| !is_mesh);
            self.ways[zone.id.index()] = gateway.map(|gateway| Way { exit, gateway });
        }
    }

    /// The nodes whose clocks speak for each zone: all of this node's own, and a few of any other.
    /// Those few are the candidates for its gateway, so most need no new connection.
    pub(crate) fn timekeepers(&self, topology: &Topology) -> Vec<Vec<NodeId>> {
        let me = self.me.node;
        let home = topology.zone(topology.node(me).expect("a node is in its own topology").zone);
        let place = home.nodes.iter().position(|node| *node == me).unwrap_or(0);
        let choose = |zone: &Zone| match zone.id == home.id {
            true => zone.nodes.clone(),
            false => candidates(zone, place).collect(),
        };
        topology.zones().iter().filter(|zone| !zone.nodes.is_empty()).map(choose).collect()
    }

    /// Takes a relayed frame for a node of another zone one step on, as an exit.
    pub(crate) fn pass_out(&mut self, to: NodeId, lane: Lane, message: PeerMessage) {
        self.send(self.way_to(to).map_or(to, |way| way.gateway), lane, message);
    }

    /// Who is to relay frames for a node to which there is no connection.
    pub(super) fn first_relay(&self, to: NodeId) -> Option<NodeId> {
        let way = self.way_to(to).filter(|way| way.gateway != to || way.exit.is_some())?;
        Some(way.exit.unwrap_or(way.gateway)).filter(|relay| self.may_hear(*relay))
    }

    fn way_to(&self, node: NodeId) -> Option<Way> {
        *self.ways.get(self.get(node)?.zone.index())?
    }

    fn choose_gateway(
        &mut self,
        zone: &Zone,
        place: usize,
        pace: Pace,
        now: Instant,
    ) -> Option<NodeId> {
        let mut gateway = None;
        for node in candidates(zone, place) {
            if pace != Pace::None {
                self.watch(node, pace, now);
            }
            if self.is_node_up(node) && !self.is_leaving(node) {
                return Some(node);
            }
            gateway = gateway.or(Some(node).filter(|node| self.may_hear(*node)));
        }
        gateway
    }

    /// One that has yet to answer, or is still checking its disk, will do as a relay. Otherwise a
    /// cold start would connect everybody to everybody.
    fn may_hear(&self, node: NodeId) -> bool {
        let is_only_unwell =
            |peer: &Peer| peer.health == Health::Unwell && !peer.deaf_to_it() && !peer.removed;
        self.is_node_up(node) || self.get(node).is_some_and(is_only_unwell)
    }
}

/// Nodes that are far apart in the zone's list, so that they are on different sites.
fn candidates(zone: &Zone, place: usize) -> impl Iterator<Item = NodeId> {
    let stride = (zone.nodes.len() / GATEWAY_CANDIDATES).max(1);
    from_place(&zone.nodes, place, stride).take(GATEWAY_CANDIDATES)
}

fn from_place(nodes: &[NodeId], place: usize, stride: usize) -> impl Iterator<Item = NodeId> {
    (0..nodes.len()).map(move |step| nodes[(place + step * stride) % nodes.len()])
}
