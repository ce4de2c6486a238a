//! Turns what is queued for each peer into frames, and decides which way they go.
//!
//! Visitors, directory lookups and moves would in time connect every node to every other, and each
//! first contact would wait some long round trips for a handshake. So in a large cluster a node
//! keeps one connection to each other zone, to its gateway there, and reaches strangers through
//! that. Peers that go on watching each other open a connection of their own, but never wait for it.

use std::time::Duration;

use edgeward_topology::{NodeId, Topology};

use super::Peers;
use super::peer::Peer;
use crate::frame::{Frame, Header, Health, Lane, Pace, Parcel};
use crate::time::ms;
use crate::{Instant, Totals};

/// Frames are cut at about this size.
const FRAME_BYTES: usize = 1 << 20;
/// A peer in another zone gets one frame in each period of this length at most. That is little
/// beside the round trip, and frames cost far more than what is in them.
const FAR_PERIOD_US: u64 = 2000;
/// A connection is counted on for this long after it last delivered a frame.
const CONNECTED_FOR: Duration = ms(20_000);
/// How often a watched peer is sent an empty frame directly, to get a connection opened.
const KNOCK_EVERY: Duration = ms(200);
/// How many of a zone's nodes are tried as the gateway before the zone is taken to be dark.
const GATEWAY_CANDIDATES: usize = 3;

/// How a frame came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    Direct,
    Relayed,
}

impl Peers {
    /// Picks, and watches, a live node in each other zone. It is the one at this node's own place
    /// in the zone's list, so that gateways come in pairs and share a connection.
    pub(crate) fn choose_gateways(&mut self, topology: &Topology, mesh_limit: usize, now: Instant) {
        let home = topology.node(self.me.node).expect("a node is in its own topology").zone;
        let place = topology.zone(home).nodes.iter().position(|node| *node == self.me.node);
        self.gateways.clear();
        for zone in topology.zones() {
            let mut gateway = None;
            let candidates = zone.nodes.iter().cycle().skip(place.unwrap_or(0));
            for node in candidates.take(GATEWAY_CANDIDATES).filter(|_| zone.id != home) {
                self.watch(*node, Pace::Slow, now);
                if self.is_node_up(*node) && !self.is_leaving(*node) {
                    gateway = Some(*node);
                    break;
                }
                // One that is still checking its disk can relay all the same.
                gateway = gateway.or(Some(*node).filter(|node| self.may_hear(*node)));
            }
            self.gateways.push(gateway);
        }
        if topology.zones().iter().map(|zone| zone.nodes.len()).sum::<usize>() <= mesh_limit {
            self.gateways.clear();
        }
    }

    /// Turns everything queued into frames. `header` has the fields that are the same for all.
    pub(crate) fn seal_frames(&mut self, header: Header, now: Instant, totals: &mut Totals) {
        // Relayed frames go first, because they join their gateways' queues.
        for at in 0..if self.gateways.is_empty() { 0 } else { self.queued.len() } {
            if let Some(gateway) = self.gateway_to(self.queued[at], now) {
                self.relay(self.queued[at], gateway, header, now);
            }
        }
        self.queued.retain(|&node| {
            let peer = self.table[node.index()].as_mut().expect("queued");
            let must_wait = peer.queued && !peer.near && now < next_far_turn(peer.sent_at);
            if peer.queued && !must_wait {
                seal(peer, header, now, |lane, frame| {
                    totals.frames += 1;
                    totals.beats += u64::from(frame.is_beat());
                    self.frames.push_back((node, lane, frame));
                });
            }
            must_wait
        });
    }

    /// When the frames that `seal_frames` held back may leave.
    pub(crate) fn next_deadline(&self, now: Instant) -> Instant {
        if self.queued.is_empty() { Instant::NEVER } else { next_far_turn(now) }
    }

    pub(crate) fn poll_frame(&mut self) -> Option<(NodeId, Lane, Frame)> {
        self.frames.pop_front()
    }

    fn gateway_to(&self, node: NodeId, now: Instant) -> Option<NodeId> {
        let peer = self.get(node)?;
        let is_connected = peer.heard_directly_at.is_some_and(|at| now - at < CONNECTED_FOR);
        let gateway = self.gateways.get(peer.zone.index()).copied().flatten()?;
        // One that has yet to answer will do, or a cold start would connect everybody to everybody.
        (!is_connected && gateway != node && self.may_hear(gateway)).then_some(gateway)
    }

    fn may_hear(&self, node: NodeId) -> bool {
        let is_only_unwell =
            |peer: &Peer| peer.health == Health::Unwell && !peer.deaf_to_it() && !peer.removed;
        self.is_node_up(node) || self.get(node).is_some_and(is_only_unwell)
    }

    fn relay(&mut self, to: NodeId, gateway: NodeId, header: Header, now: Instant) {
        let peer = self.table[to.index()].as_mut().expect("queued");
        let must_knock = peer.deserves_connection(now) && now >= peer.knock_at;
        let mut parcels = Vec::new();
        seal(peer, header, now, |lane, frame| {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            parcels.push((lane, Parcel::Relay { to, lane, frame: bytes.into() }));
        });
        if must_knock {
            peer.knock_at = now + KNOCK_EVERY;
            // At once: if it waited for its turn, it would be relayed like the rest.
            seal(peer, header, now, |lane, frame| self.frames.push_back((to, lane, frame)));
        }
        parcels.into_iter().for_each(|(lane, parcel)| self.send(gateway, lane, parcel));
    }
}

fn next_far_turn(after: Instant) -> Instant {
    Instant((after.0 + 1).next_multiple_of(FAR_PERIOD_US))
}

/// Empties a peer's queues into frames, of which there is at least one, in the commit lane.
fn seal(peer: &mut Peer, header: Header, now: Instant, mut emit: impl FnMut(Lane, Frame)) {
    for lane in [Lane::Commit, Lane::Bulk] {
        // The next turn will most likely have about as many.
        let queue = &mut peer.queues[lane as usize];
        let mut parcels = std::mem::replace(queue, Vec::with_capacity(queue.len().min(1024)));
        let mut is_owed = lane == Lane::Commit;
        while std::mem::take(&mut is_owed) || !parcels.is_empty() {
            let rest = parcels.split_off(fitting(&parcels));
            emit(lane, Frame { header: peer.address(header, lane, now), parcels });
            parcels = rest;
        }
    }
}

/// How many of the parcels go in the next frame.
fn fitting(parcels: &[Parcel]) -> usize {
    let mut bytes = 0;
    let is_last = |parcel: &Parcel| {
        bytes += parcel.size();
        bytes >= FRAME_BYTES
    };
    parcels.iter().position(is_last).map_or(parcels.len(), |last| last + 1)
}
