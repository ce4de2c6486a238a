//! Gets a consumer's poll to the node that it names.

use edgeward_cluster::View;
use edgeward_partition::RequestKey;
use edgeward_schema::Operation;
use edgeward_schema::edition::public_name;
use edgeward_topology::NodeId;

use super::forward::forward;
use crate::feeds::{Feeds, answer_for_absent};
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
            Some(_) => feeds.timers().on_poll(key, (&edition, poll), traffic, view),
            None => feeds.on_poll(key, (public_name(&edition), poll), traffic, view),
        }
    } else if pending.may_forward()
        && pending.misses() == 0
        && peers.is_peer(node)
        && peers.is_node_up(node)
    {
        forward(key, node, false, None, traffic, view);
    } else {
        answer_for_absent(key, traffic, view);
    }
}
