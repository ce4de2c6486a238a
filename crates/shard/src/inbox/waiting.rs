//! Holds a partition's messages, in order, while it waits for the disk. To Paxos that is only a
//! slow network, and it keeps a partition from committing much more than it can apply.

use std::collections::VecDeque;

use edgeward_cluster::MemoryBudget;
use edgeward_paxos::PartitionId;
use edgeward_schema::{Header, PeerMessage};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Waiting {
    /// This node's own votes have no header. Its windows of proposals bound them.
    lines: FxHashMap<PartitionId, VecDeque<(Option<Header>, PeerMessage)>>,
    bytes: usize,
}

impl Waiting {
    #[allow(clippy::disallowed_methods, reason = "a sum has no order")]
    pub(crate) fn check_invariants(&self) {
        let held = self.lines.values().flatten();
        assert_eq!(self.bytes, held.map(|(_, message)| size(message)).sum::<usize>());
    }

    #[inline]
    pub(super) fn has_line(&self, id: PartitionId) -> bool {
        !self.lines.is_empty() && self.lines.contains_key(&id)
    }

    /// Returns whether it had room. Beyond the budget, peers' messages are dropped.
    pub(super) fn hold(
        &mut self,
        id: PartitionId,
        header: Option<&Header>,
        message: PeerMessage,
        budget: MemoryBudget,
    ) -> bool {
        let has_room = header.is_none() || self.bytes < budget.peer_queue();
        if has_room {
            self.bytes += size(&message);
            self.lines.entry(id).or_default().push_back((header.copied(), message));
        }
        has_room
    }

    pub(super) fn take(&mut self, id: PartitionId) -> VecDeque<(Option<Header>, PeerMessage)> {
        let line = self.lines.remove(&id).unwrap_or_default();
        self.bytes -= line.iter().map(|(_, message)| size(message)).sum::<usize>();
        if self.lines.is_empty() {
            self.lines.shrink_to(64);
        }
        line
    }
}

fn size(message: &PeerMessage) -> usize {
    size_of::<(Header, PeerMessage)>() + message.size()
}

#[cfg(test)]
mod tests {
    use edgeward_schema::SnapshotStep;

    use super::*;

    #[test]
    fn when_it_is_full_it_drops_peers_messages_but_never_this_nodes_own() {
        let (mut waiting, id, peer) = (Waiting::default(), PartitionId(1, 1), Header::default());
        let budget = MemoryBudget::new(1 << 20);
        let frame = vec![0; budget.peer_queue()].into();
        waiting.hold(
            id,
            Some(&peer),
            PeerMessage::SnapshotStep(id, Box::new(SnapshotStep::Pages(vec![frame]))),
            budget,
        );
        waiting.hold(id, Some(&peer), PeerMessage::Where(id), budget);
        waiting.hold(id, None, PeerMessage::Where(id), budget);
        let from_peer = waiting.take(id).into_iter().map(|(header, _)| header.is_some());
        assert_eq!(from_peer.collect::<Vec<_>>(), [true, false]);
        waiting.check_invariants();
    }
}
