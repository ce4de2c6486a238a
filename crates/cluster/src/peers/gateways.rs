//! The way to strangers in other zones, and round bad links.
//!
//! Visitors, directory lookups and moves would in time connect every node to every other, and each
//! first contact would wait some long round trips for a handshake. So in a large cluster a frame for
//! a stranger goes to a *gateway* in the stranger's zone, which passes it on. A node has gateways of
//! its own only in the nearest zones. For each other zone, one hub is the *exit* for all of its own.
//!
//! Gateways are always connected, so a detour goes through them too: to the gateway in a third zone,
//! from there to that node's gateway in the receiver's zone, and on to the receiver.

use edgeward_schema::{Hearing, Pace};
use edgeward_topology::{NodeId, Topology, Zone, ZoneId};

use super::detector::Detector;
use super::peer::Peer;
use super::third_zones::{NEAR_ZONES, third_zones};
use super::watch::{hubs, place_among};
use crate::time::Instant;

/// How many of a zone's nodes are tried as the gateway before the zone is taken to be dark.
const GATEWAY_CANDIDATES: usize = 3;

/// The way into each other zone that has a node to relay.
#[derive(Default)]
pub(crate) struct Gateways {
    by_zone: Vec<Option<Way>>,
    /// Whether the cluster is so small that frames go straight to their nodes, but for detours.
    is_mesh: bool,
}

/// The node that a frame is handed to, if it does not go straight to its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relay {
    /// An exit or a gateway, because there is no connection to the receiver.
    Usual(NodeId),
    /// The first node of a way round a bad link.
    Detour(NodeId),
}

#[derive(Clone, Copy)]
struct Way {
    /// The node of this zone that is sent the frames first, if it is not this one.
    exit: Option<NodeId>,
    gateway: NodeId,
}

impl Gateways {
    /// Picks a way into each other zone, and monitors the gateways that this node uses. A small
    /// cluster uses them only for detours, and to carry news between zones.
    pub(crate) fn choose(
        me: NodeId,
        topology: &Topology,
        is_mesh: bool,
        peers: &mut Detector,
        now: Instant,
    ) -> Self {
        let (home, _) = home_of(me, topology);
        let relays = |zone: &Zone| if is_mesh { zone.nodes.clone() } else { hubs(zone, topology) };
        let own = relays(home);
        let own_place = place_among(&own, me, topology);
        let mut by_zone = vec![None; topology.zones().len()];
        for (rank, zone) in home.neighbours.iter().map(|zone| topology.zone(*zone)).enumerate() {
            // Both ends come to the same place in their zones' lists, and so share a connection.
            let (theirs, shared_place) = (relays(zone), home.id.index() + zone.id.index());
            let own_exit = from_place(&own, shared_place, 1).find(|node| may_relay(*node, peers));
            let (place, exit, pace) = if is_mesh || rank < NEAR_ZONES {
                (own_place, None, Pace::Slow)
            } else {
                let exit = own_exit.filter(|node| *node != me);
                // A whole zone waits for an exit to notice that its gateway has died.
                (shared_place, exit, if exit.is_none() { Pace::Fast } else { Pace::None })
            };
            let gateway = choose_gateway(&theirs, place, pace, peers, now);
            // The exit is the sentry of a zone with which this one shares groups.
            let is_close = rank < NEAR_ZONES
                || zone.neighbours.iter().take(NEAR_ZONES).any(|it| *it == home.id);
            if !is_mesh && is_close && own_exit == Some(me) {
                let guarded = choose_gateway(&theirs, shared_place, Pace::Fast, peers, now);
                guarded.into_iter().for_each(|node| peers.guard(node, now));
            }
            by_zone[zone.id.index()] = gateway.map(|gateway| Way { exit, gateway });
        }
        Self { by_zone, is_mesh }
    }

    /// The nodes whose clocks speak for each zone: all of this node's own, and a few of any other.
    pub(crate) fn timekeepers(me: NodeId, topology: &Topology) -> Vec<Vec<NodeId>> {
        let (home, place) = home_of(me, topology);
        let choose = |zone: &Zone| match zone.id == home.id {
            true => zone.nodes.clone(),
            false => candidates(&zone.nodes, place).collect(),
        };
        topology.zones().iter().filter(|zone| !zone.nodes.is_empty()).map(choose).collect()
    }

    /// How this node's own frames go to a peer.
    #[inline]
    pub(crate) fn route(&self, to: NodeId, peers: &Detector, now: Instant) -> Option<Relay> {
        let peer = peers.get(to)?;
        // The first frames to a peer take the detour that the gateway into its zone needs.
        let gateway = || peers.get(self.way_into(peer.place().zone)?.gateway);
        let known =
            if peer.is_answering() { Some(peer) } else { gateway().filter(|_| !peer.is_down()) };
        match peer.link().detour().or_else(|| known?.link().detour()).filter(|via| *via != to) {
            Some(via) => Some(Relay::Detour(via)),
            None => self.usual_relay(to, peers, now).map(Relay::Usual),
        }
    }

    /// Who relays this node's frames for a peer that has asked for no detour, if there is no connection.
    pub(crate) fn usual_relay(&self, to: NodeId, peers: &Detector, now: Instant) -> Option<NodeId> {
        let peer = peers.get(to).filter(|peer| !self.is_mesh && !peer.is_connected(now))?;
        let way = self.way_into(peer.place().zone);
        let way = way.filter(|way| way.gateway != to || way.exit.is_some())?;
        let relay =
            Some(way.exit.unwrap_or(way.gateway)).filter(|relay| may_relay(*relay, peers))?;
        Some(peers.get(relay)?.link().detour().unwrap_or(relay))
    }

    /// Where this node passes on another's frame for `to`. It came from the node `from`.
    pub(crate) fn next_hop(&self, from: NodeId, to: NodeId, peers: &Detector) -> Option<NodeId> {
        let is_exit = peers.get(from)?.place().is_near;
        let way = self.way_into(peers.get(to)?.place().zone);
        let next = way.map_or(to, |way| way.exit.filter(|_| !is_exit).unwrap_or(way.gateway));
        Some(peers.get(next)?.link().detour().unwrap_or(next)).filter(|next| *next != from)
    }

    /// The third parties through which `to` is probed. For a peer in another zone they are the gateways
    /// of the two zones that are least out of the way, and a neighbour, in case only one site's link is
    /// bad. Each probe tries one more zone too: that by which `to` is heard, or else one by lot. So every
    /// zone gets its turn. For a neighbour they are two others, on other sites if there are any.
    pub(crate) fn third_parties(
        &self,
        (me, to): (NodeId, NodeId),
        topology: &Topology,
        peers: &Detector,
        now: Instant,
    ) -> Vec<NodeId> {
        let (home, place) = home_of(me, topology);
        let Some(theirs) = topology.node(to).map(|node| node.zone) else { return Vec::new() };
        let is_usable = |node: &NodeId| {
            let is_direct = |peer: &Peer| peer.is_answering() && peer.link().detour().is_none();
            *node != to && peers.get(*node).is_some_and(is_direct)
        };
        let site = |node| topology.node(node).map(|node| node.site);
        let mut near =
            Vec::from_iter(from_place(&home.nodes, place + to.index(), 1).filter(is_usable));
        near.sort_by_key(|node| [me, to].map(site).contains(&site(*node)));
        if home.id == theirs {
            near.truncate(2);
            return near;
        }
        let ways = third_zones(topology, home.id, theirs).into_iter();
        let gateways = ways.filter_map(|(_, zone)| Some(self.way_into(zone)?.gateway));
        let gateways = Vec::from_iter(gateways.filter(is_usable));
        let (nearest, others) = gateways.split_at(gateways.len().min(2));
        let zone = |node| topology.node(node).map(|node| node.zone);
        let hearing = peers.get(to).map(|peer| peer.link().hearing());
        let is_heard_by = |it: &&NodeId| matches!(hearing, Some(Hearing::Through(via)) if zone(via) == zone(**it));
        // Both ends must try a good one at about the same time, which taking turns might never bring about.
        let lot = (now.0.wrapping_mul(now.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let other =
            others.iter().find(is_heard_by).or_else(|| others.get(lot.checked_rem(others.len())?));
        nearest.iter().chain(near.first()).chain(other).copied().collect()
    }

    fn way_into(&self, zone: ZoneId) -> Option<Way> {
        *self.by_zone.get(zone.index())?
    }
}

fn choose_gateway(
    nodes: &[NodeId],
    place: usize,
    pace: Pace,
    peers: &mut Detector,
    now: Instant,
) -> Option<NodeId> {
    let mut fallback = None;
    for node in candidates(nodes, place) {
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
    peers.is_node_up(node) || peers.get(node).is_some_and(Peer::is_answering)
}

/// The node's zone, and its place in that zone's list.
fn home_of(me: NodeId, topology: &Topology) -> (&Zone, usize) {
    let home = topology.zone(topology.node(me).expect("a node is in its own topology").zone);
    (home, home.nodes.iter().position(|node| *node == me).unwrap_or(0))
}

/// Nodes that are far apart in the zone's list, so that they are on different sites.
fn candidates(nodes: &[NodeId], place: usize) -> impl Iterator<Item = NodeId> {
    let stride = (nodes.len() / GATEWAY_CANDIDATES).max(1);
    from_place(nodes, place, stride).take(GATEWAY_CANDIDATES)
}

fn from_place(nodes: &[NodeId], place: usize, stride: usize) -> impl Iterator<Item = NodeId> {
    (0..nodes.len()).map(move |step| nodes[(place + step * stride) % nodes.len()])
}
