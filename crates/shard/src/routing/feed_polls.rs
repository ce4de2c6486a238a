//! Gets a consumer's poll to the node that it names.
//!
//! **Only a node itself says that it has nothing.** One that cannot reach it fails the poll, so that the consumer asks through another.

use edgeward_cluster::{View, ms};
use edgeward_partition::RequestKey;
use edgeward_schema::edition::public_name;
use edgeward_schema::{Failure, Operation, Response};
use edgeward_topology::NodeId;

use super::forward::forward;
use crate::feeds::{Feeds, answer_for_absent};
use crate::requests::Place;
use crate::traffic::Traffic;

/// Any other is for the partition that it is addressed to.
#[inline]
pub(super) fn is_for_node(operation: &Operation) -> bool {
    matches!(operation, Operation::Feed(poll) if poll.node != NodeId::NOBODY)
}

#[cold]
pub(super) fn route(key: RequestKey, feeds: &mut Feeds, traffic: &mut Traffic, view: View) {
    let pending = &traffic.requests()[key];
    let Operation::Feed(poll) = pending.operation() else { unreachable!("it is a poll") };
    let (node, peers) = (poll.node, view.peers());
    if node == view.me().node {
        let (edition, poll) = (pending.request().address.keyspace().clone(), (**poll).clone());
        match poll.take {
            Some(_) => feeds.on_workers_poll(key, (&edition, poll), traffic, view),
            None => feeds.on_poll(key, (public_name(&edition), poll), traffic, view),
        }
    } else if pending.may_forward()
        && pending.misses() == 0
        && peers.is_peer(node)
        && peers.is_node_up(node)
    {
        forward(key, node, false, None, traffic, view);
    } else if poll.lease_ms == 0 || !peers.is_peer(node) {
        // A question about the backlog has its own way to say "no answer", and a removed node has nothing.
        answer_for_absent(key, traffic, view);
    } else {
        fail(key, node, traffic, view);
    }
}

/// The pause keeps a consumer from asking without end.
fn fail(key: RequestKey, node: NodeId, traffic: &mut Traffic, view: View) {
    let pending = &mut traffic.requests_mut()[key];
    let until = pending.arrived_at() + ms(250).min(pending.timeout() / 2);
    if view.now() < until {
        return pending.set_place(Place::Resting { until });
    }
    let why = format!("{} cannot reach {node}", view.me().node);
    traffic.finish(key, Response::of(Err(Failure::Unavailable(why))), view);
}
