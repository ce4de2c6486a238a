//! Passes a request on to another node.

use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::{RequestKey, WATCH_WAIT};
use edgeward_paxos::Floor;
use edgeward_schema::{Forward, Operation, Pace, PeerMessage, Stage};
use edgeward_topology::NodeId;
use slotmap::Key;

use crate::requests::Place;
use crate::traffic::Traffic;

/// A forward with no answer after this, plus three round trips, is tried by another way, provided that
/// its link has lost something or has gone silent. Otherwise the receiver has it, and is only busy.
const STALL: Duration = ms(250);
/// Moves can take long, and are only asked for again in case the request was lost.
const CONTROL_STALL: Duration = ms(1000);

/// Whether a forward that left at `since`, or its reply, may never arrive.
pub(super) fn may_be_lost(to: NodeId, since: Instant, traffic: &Traffic, now: Instant) -> bool {
    let lately = Instant(now.0.saturating_sub(STALL.as_micros() as u64));
    !traffic.links().is_sound(to, since, lately)
}

/// With `relay`, the receiver may pass the request on once more. `floor` is the partition's first, if
/// the receiver may not have heard of it.
pub(super) fn forward(
    key: RequestKey,
    to: NodeId,
    relay: bool,
    floor: Option<Floor>,
    traffic: &mut Traffic,
    view: View,
) {
    let (now, peers) = (view.now(), view.peers());
    let (round_trip, run_id) = (peers.round_trip(to), peers.run_id(to));
    let pending = &mut traffic.requests_mut()[key];
    let stall = match pending.operation() {
        Operation::Write { .. } | Operation::Read(_) | Operation::Locate => STALL,
        Operation::Export { .. } | Operation::Inspect => CONTROL_STALL,
        Operation::Changes { .. } => STALL + WATCH_WAIT,
        Operation::Create { .. } | Operation::Move { .. } | Operation::Pin { .. } => CONTROL_STALL,
    };
    // The wait grows with each attempt, or a slow leader would be sent each request many times.
    let wait =
        (stall + peers.margin([to], now) + round_trip * 3) * (1 + pending.doubts().count().min(8));
    pending.set_place(Place::Forwarded { to, since: now, until: now + wait });
    pending.stage_timer().enter(Stage::Forward, now);
    pending.doubts_mut().on_forwarded(run_id.is_some());
    let mut request = pending.request().clone();
    request.timeout_ms = (pending.deadline() - now).saturating_sub(round_trip).as_millis() as u32;
    let (request_key, ballot, floor) =
        (key.data().as_ffi(), pending.heard_of(), floor.map(Box::new));
    let fence = view.catalog().latest_fence(request.address.keyspace());
    let forward = Forward { request_key, request, run_id, ballot, relay, floor, fence };
    traffic.totals_mut().forwards += 1;
    // If that node fails, the request must go to its successor as soon as the members know.
    traffic.monitor(to, Pace::Fast, view);
    traffic.send(to, PeerMessage::Forward(Box::new(forward)), view);
}
