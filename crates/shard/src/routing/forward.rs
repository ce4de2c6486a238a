//! Passes a request on to another node.
//!
//! A forward has no timer. It is sent again if its link has lost a frame, and goes elsewhere if its
//! receiver is found to be down. Otherwise the receiver has it, and is only busy.

use edgeward_cluster::View;
use edgeward_partition::RequestKey;
use edgeward_paxos::Floor;
use edgeward_schema::{Forward, Pace, PeerMessage, Stage};
use edgeward_topology::NodeId;
use slotmap::Key;

use crate::requests::Place;
use crate::traffic::Traffic;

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
    pending.set_place(Place::Forwarded(to));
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
