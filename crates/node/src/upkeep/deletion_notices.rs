//! Tells the members of a generation that it has ended, until each has answered.

use edgeward_paxos::Reach;

use crate::context::Context;
use crate::frame::{Pace, PeerMessage};
use crate::partition::Partitions;

/// For each node, in each round.
const AT_ONCE: usize = 4096;

/// One round.
pub(super) fn repeat(partitions: &Partitions, cx: &mut Context) {
    let mut all = std::mem::take(&mut cx.deletion_notices.0);
    all.retain(|node, untold| {
        !untold.is_empty() && cx.peers.reach(cx.peers.member(*node)) != Reach::Gone
    });
    for (node, untold) in &all {
        cx.peers.watch(*node, Pace::Slow, cx.now());
        for index in untold.iter().take(if cx.peers.is_node_up(*node) { AT_ONCE } else { 0 }) {
            let replica = partitions[*index].replica();
            let floor = Box::new(replica.acceptor().intents().floor().clone());
            cx.send(*node, PeerMessage::Ended(replica.id(), floor));
        }
    }
    cx.deletion_notices.0 = all;
}
