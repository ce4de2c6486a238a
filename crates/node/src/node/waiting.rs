//! Holds a partition's messages, in order, while the disk reads what the first of them needs.

use std::collections::VecDeque;

use edgeward_paxos::PartitionId;
use rustc_hash::FxHashMap;

use super::Node;
use crate::frame::{Header, Health, PeerMessage};
use crate::peers::Arrival;

/// Beyond this, peers' messages are dropped, which the protocol always allows.
const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Waiting {
    /// The node's own votes have no header. Its windows of proposals bound them.
    lines: FxHashMap<PartitionId, VecDeque<(Option<Header>, PeerMessage)>>,
    bytes: usize,
}

impl Waiting {
    #[inline]
    pub(super) fn has_line(&self, id: PartitionId) -> bool {
        !self.lines.is_empty() && self.lines.contains_key(&id)
    }

    pub(super) fn hold(&mut self, id: PartitionId, header: Option<&Header>, message: PeerMessage) {
        if header.is_none() || self.bytes < MAX_BYTES {
            self.bytes += size(&message);
            self.lines.entry(id).or_default().push_back((header.copied(), message));
        }
    }

    fn take(&mut self, id: PartitionId) -> VecDeque<(Option<Header>, PeerMessage)> {
        let line = self.lines.remove(&id).unwrap_or_default();
        self.bytes -= line.iter().map(|(_, message)| size(message)).sum::<usize>();
        if self.lines.is_empty() {
            self.lines.shrink_to(64);
        }
        line
    }
}

impl Node {
    /// Lets the partitions whose page reads have come back try again. It comes after eviction in a
    /// flush, so that even with no cache at all a partition gets to use what it waited for.
    pub(super) fn resume_waiting(&mut self) {
        while let Some(id) = self.cx.engine.page_reads.wake() {
            // As if they had only now arrived, since the node may have stopped voting meanwhile.
            for (header, message) in self.waiting.take(id) {
                match (header, message) {
                    (Some(header), message) => {
                        self.handle_peer_message(&header, Arrival::Repeated, message);
                    }
                    (None, PeerMessage::Paxos(_, vote)) => self.handle_message(None, id, vote),
                    (None, _) => unreachable!("a node sends itself only votes"),
                }
            }
            let index = self.partitions.find(id).expect("it asked for the page read");
            if self.upkeep.health() != Health::Unwell && !self.cx.is_untrusted() {
                self.partitions[index].resume(&mut self.cx);
                self.upkeep.resume_scrubbing(index, &mut self.partitions, &mut self.cx);
            }
            self.cx.engine.page_reads.rest(id);
            self.partitions[index].give_back_state(&mut self.cx);
        }
    }
}

fn size(message: &PeerMessage) -> usize {
    size_of::<(Header, PeerMessage)>() + message.size()
}
