//! The members that have yet to hear that their generation has ended.
//!
//! This need not be saved. A member that was not told takes this node for its leader, so if this
//! node restarts, the member holds a pre-vote and learns of the floor that way.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_topology::NodeId;

use super::index::Index;

#[derive(Default)]
pub(crate) struct DeletionNotices(pub(crate) BTreeMap<NodeId, BTreeSet<Index>>);

impl DeletionNotices {
    pub(crate) fn add(&mut self, node: NodeId, partition: Index) {
        self.0.entry(node).or_default().insert(partition);
    }

    pub(crate) fn cross_off(&mut self, node: NodeId, partition: Index) {
        self.0.entry(node).and_modify(|untold| _ = untold.remove(&partition));
    }
}
