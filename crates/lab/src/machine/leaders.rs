//! How many partitions each of this machine's nodes leads, so that faults can strike leaders.

use std::collections::BTreeMap;
use std::sync::Mutex;

use edgeward_topology::NodeId;

/// The sampler writes it every second. The injector reads it, and so never waits for a frozen node.
#[derive(Default)]
pub(crate) struct Leaders(Mutex<BTreeMap<NodeId, u64>>);

impl Leaders {
    pub(super) fn set(&self, node: NodeId, partitions: u64) {
        self.0.lock().expect("no holder panics").insert(node, partitions);
    }

    /// Zero for a node of another machine.
    pub(super) fn get(&self, node: NodeId) -> u64 {
        self.0.lock().expect("no holder panics").get(&node).copied().unwrap_or(0)
    }
}
