//! Turns what is queued for each peer into frames, and decides which way they go.
//!
//! Those for strangers are relayed. Peers that go on watching each other open a connection of their
//! own, but never wait for it.

use std::time::Duration;

use edgeward_topology::NodeId;

use super::Peers;
use super::peer::Peer;
use crate::frame::{Frame, Header, Lane, PeerMessage};
use crate::time::ms;
use crate::{Instant, Totals};

/// Frames are cut at about this size.
const FRAME_BYTES: usize = 1 << 20;
/// A peer in another zone gets one frame in each period of this length at most. That is little
/// beside the round trip, and frames cost far more than what is in them.
const FAR_PERIOD_US: u64 = 2000;
/// The same while nothing but confirmations of reads is waiting. Most then ride with a write.
const PATIENT_PERIOD_US: u64 = 8000;
/// A connection is counted on for this long after it last delivered a frame.
const CONNECTED_FOR: Duration = ms(20_000);
/// How often a watched peer is sent an empty frame directly, to get a connection opened.
const KNOCK_EVERY: Duration = ms(200);

impl Peers {
    /// Turns everything queued into frames. `header` has the fields that are the same for all.
    pub(crate) fn seal_frames(&mut self, header: Header, now: Instant, totals: &mut Totals) {
        self.queued.sort_unstable();
        // Relayed frames go first, because they join their relays' queues.
        for at in 0..self.queued.len() {
            if let Some(relay) = self.relay_for(self.queued[at], now) {
                self.relay(self.queued[at], relay, header, now);
            }
        }
        self.queued.retain(|&node| {
            let peer = self.table[node.index()].as_mut().expect("queued");
            let must_wait = peer.queued && now < next_turn(peer);
            if peer.queued && !must_wait {
                seal(peer, header, now, |lane, frame| {
                    totals.frames += 1;
                    totals.heartbeats += u64::from(frame.is_heartbeat());
                    self.frames.push_back((node, lane, frame));
                });
            }
            must_wait
        });
    }

    /// When the frames that `seal_frames` held back may leave.
    pub(crate) fn next_deadline(&self) -> Instant {
        let peers = self.queued.iter().filter_map(|node| self.get(*node));
        peers.map(next_turn).min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn poll_frame(&mut self) -> Option<(NodeId, Lane, Frame)> {
        self.frames.pop_front()
    }

    fn relay_for(&self, node: NodeId, now: Instant) -> Option<NodeId> {
        let peer = self.get(node).filter(|peer| !peer.near && !peer.carries_relays)?;
        let is_connected = peer.heard_directly_at.is_some_and(|at| now - at < CONNECTED_FOR);
        self.first_relay(node).filter(|_| !is_connected)
    }

    fn relay(&mut self, to: NodeId, relay: NodeId, header: Header, now: Instant) {
        let peer = self.table[to.index()].as_mut().expect("queued");
        let must_knock = peer.deserves_connection(now) && now >= peer.knock_at;
        let mut messages = Vec::new();
        seal(peer, header, now, |lane, frame| {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            messages.push((lane, PeerMessage::Relay { to, lane, frame: bytes.into() }));
        });
        if must_knock {
            peer.knock_at = now + KNOCK_EVERY;
            // At once: if it waited for its turn, it would be relayed like the rest.
            seal(peer, header, now, |lane, frame| self.frames.push_back((to, lane, frame)));
        }
        messages.into_iter().for_each(|(lane, message)| self.send(relay, lane, message));
    }
}

/// When a peer may next be sent a frame.
fn next_turn(peer: &Peer) -> Instant {
    if peer.near {
        return peer.sent_at;
    }
    let period_us = if peer.can_wait { PATIENT_PERIOD_US } else { FAR_PERIOD_US };
    Instant((peer.sent_at.0 + 1).next_multiple_of(period_us))
}

/// Empties a peer's queues into frames, of which there is at least one, in the commit lane.
fn seal(peer: &mut Peer, header: Header, now: Instant, mut emit: impl FnMut(Lane, Frame)) {
    peer.carries_relays = false;
    for lane in [Lane::Commit, Lane::Bulk] {
        // The next turn will most likely have about as many, unless it is a stranger.
        let queue = &mut peer.queues[lane as usize];
        let room = if peer.in_touch { queue.len().min(1024) } else { 0 };
        let mut messages = std::mem::replace(queue, Vec::with_capacity(room));
        let mut is_owed = lane == Lane::Commit;
        while std::mem::take(&mut is_owed) || !messages.is_empty() {
            let rest = messages.split_off(fitting(&messages));
            emit(lane, Frame { header: peer.address(header, lane, now), messages });
            messages = rest;
        }
    }
}

/// How many of the messages go in the next frame.
fn fitting(messages: &[PeerMessage]) -> usize {
    let mut bytes = 0;
    let is_last = |message: &PeerMessage| {
        bytes += message.size();
        bytes >= FRAME_BYTES
    };
    messages.iter().position(is_last).map_or(messages.len(), |last| last + 1)
}
