//! Tells the members of a generation that it has ended, until each has answered.
//!
//! This need not be saved. A member that was not told takes this node for its leader, so if this
//! node restarts, the member holds a trial vote and learns of the floor that way.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_paxos::Reach;
use edgeward_topology::NodeId;

use crate::context::Context;
use crate::frame::{Pace, Parcel};
use crate::partitions::{Index, Partitions};

/// For each node, in each round.
const AT_ONCE: usize = 4096;

#[derive(Default)]
pub(crate) struct Farewells(BTreeMap<NodeId, BTreeSet<Index>>);

impl Farewells {
    pub(crate) fn add(&mut self, node: NodeId, partition: Index) {
        self.0.entry(node).or_default().insert(partition);
    }

    pub(crate) fn cross_off(&mut self, node: NodeId, partition: Index) {
        self.0.entry(node).and_modify(|untold| _ = untold.remove(&partition));
    }
}

/// One round.
pub(crate) fn repeat(partitions: &Partitions, cx: &mut Context) {
    let mut all = std::mem::take(&mut cx.farewells.0);
    all.retain(|node, untold| {
        !untold.is_empty() && cx.peers.reach(cx.peers.member(*node)) != Reach::Gone
    });
    for (node, untold) in &all {
        cx.peers.watch(*node, Pace::Slow, cx.now());
        for index in untold.iter().take(if cx.peers.is_node_up(*node) { AT_ONCE } else { 0 }) {
            let replica = partitions[*index].replica();
            let floor = Box::new(replica.acceptor().intents().floor().clone());
            cx.send(*node, Parcel::Ended(replica.id(), floor));
        }
    }
    cx.farewells.0 = all;
}
