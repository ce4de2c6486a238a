//! Finds the partitions that must resend when a link has lost messages, or when nothing answers.

use edgeward_topology::NodeId;

use super::index::Index;

/// The partitions that may be waiting for a peer, each at most once.
///
/// A partition does not say when it has been answered. It leaves the list at the next loss or reminder,
/// and joins again if it still waits. So an idle partition costs nothing.
#[derive(Default)]
pub(super) struct Awaiting {
    listed: Vec<Index>,
    /// The partitions that have yet to be told of the losses to `telling`.
    untold: Vec<Index>,
    telling: Vec<NodeId>,
    /// The peers whose losses wait until those have been told.
    lost: Vec<NodeId>,
    /// Set if the untold partitions are to be reminded as well. It lists the congested links.
    reminding: Option<Vec<NodeId>>,
    next_reminder: Option<Vec<NodeId>>,
}

/// Some partitions, which have left the list, the peers that have lost messages, and any reminder.
type Telling = (Vec<Index>, Vec<NodeId>, Option<Vec<NodeId>>);

impl Awaiting {
    pub(super) fn join(&mut self, index: Index) {
        self.listed.push(index);
    }

    pub(super) fn on_lost(&mut self, peer: NodeId) {
        if !self.lost.contains(&peer) {
            self.lost.push(peer);
        }
    }

    pub(super) fn remind(&mut self, congested: Vec<NodeId>) {
        self.next_reminder = Some(congested);
    }

    /// Up to `most` partitions.
    pub(super) fn take(&mut self, most: usize) -> Option<Telling> {
        if self.untold.is_empty() && (self.next_reminder.is_some() || !self.lost.is_empty()) {
            self.untold = std::mem::take(&mut self.listed);
            self.telling = std::mem::take(&mut self.lost);
            self.reminding = self.next_reminder.take();
        }
        let indexes = self.untold.split_off(self.untold.len().saturating_sub(most));
        (!indexes.is_empty()).then(|| (indexes, self.telling.clone(), self.reminding.clone()))
    }
}
