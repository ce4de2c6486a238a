//! Finds the partitions that must resend when a link has lost messages.

use edgeward_topology::NodeId;

use super::index::Index;

/// The partitions that may be waiting for a peer, each at most once.
///
/// A partition does not say when it has been answered. It leaves the list at the next loss, and joins
/// again if it still waits. So a link that loses nothing costs a partition nothing.
#[derive(Default)]
pub(super) struct Awaiting {
    listed: Vec<Index>,
    /// The partitions that have yet to be told of the losses to `telling`.
    untold: Vec<Index>,
    telling: Vec<NodeId>,
    /// The peers whose losses wait until those have been told.
    lost: Vec<NodeId>,
}

impl Awaiting {
    pub(super) fn join(&mut self, index: Index) {
        self.listed.push(index);
    }

    pub(super) fn on_lost(&mut self, peer: NodeId) {
        if !self.lost.contains(&peer) {
            self.lost.push(peer);
        }
    }

    /// Up to `most` partitions, which leave the list, and the peers that they must be told of.
    pub(super) fn take(&mut self, most: usize) -> Option<(Vec<Index>, Vec<NodeId>)> {
        if self.untold.is_empty() && !self.lost.is_empty() {
            self.untold = std::mem::take(&mut self.listed);
            self.telling = std::mem::take(&mut self.lost);
        }
        let batch = self.untold.split_off(self.untold.len().saturating_sub(most));
        (!batch.is_empty()).then(|| (batch, self.telling.clone()))
    }
}
