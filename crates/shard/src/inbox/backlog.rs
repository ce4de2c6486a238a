//! Keeps a storm's messages from holding up everything else.
//!
//! The messages that belong to elections and handoffs wait here, in order, for the scheduler to give
//! them time. Heartbeats, requests and the commits of settled partitions go past them. To the
//! protocol that is only a slow network.

use std::collections::VecDeque;

use edgeward_paxos::{Message, PartitionId};
use edgeward_schema::{Header, PeerMessage};

use crate::scheduler::STEP;

/// Beyond this the oldest are taken at once, which slows their senders down too.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Backlog {
    waiting: VecDeque<(Header, PeerMessage)>,
    bytes: usize,
}

/// Messages that have waited, and the header of the frame that each came in.
pub(crate) type Released = (Vec<Header>, Vec<PeerMessage>);

impl Backlog {
    pub(crate) fn check_invariants(&self) {
        assert_eq!(self.bytes, self.waiting.iter().map(|(_, it)| it.size()).sum::<usize>());
        assert!(!self.is_overfull());
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.bytes > MAX_BYTES
    }

    /// Takes out of a frame the messages that can wait. If none is waiting yet, one step's worth
    /// stays in the frame, so that a calm node reorders nothing.
    pub(crate) fn defer(
        &mut self,
        header: &Header,
        messages: &mut Vec<PeerMessage>,
        is_unsettled: impl Fn(PartitionId) -> bool,
    ) {
        let (room, mut seen) = (if self.is_empty() { STEP } else { 0 }, 0);
        let must_wait = |message: &mut PeerMessage| {
            may_wait(message, &is_unsettled) && {
                seen += 1;
                seen > room
            }
        };
        for message in messages.extract_if(.., must_wait) {
            self.bytes += message.size();
            self.waiting.push_back((*header, message));
        }
    }

    /// One step's worth of the oldest messages.
    pub(crate) fn take(&mut self) -> Released {
        let released: Released = self.waiting.drain(..STEP.min(self.waiting.len())).unzip();
        self.bytes -= released.1.iter().map(PeerMessage::size).sum::<usize>();
        if self.is_empty() {
            self.waiting.shrink_to(STEP);
        }
        released
    }
}

fn may_wait(message: &PeerMessage, is_unsettled: impl Fn(PartitionId) -> bool) -> bool {
    match message {
        PeerMessage::Paxos(_, Message::Accept(accept)) if accept.introduction.is_some() => true,
        // The first commit after an election has the partition's state to load.
        PeerMessage::Paxos(id, Message::Accept(_) | Message::Accepted { .. }) => is_unsettled(*id),
        PeerMessage::Paxos(_, Message::Confirm { .. } | Message::Confirmed { .. }) => false,
        PeerMessage::Paxos(..)
        | PeerMessage::Failover(..)
        | PeerMessage::SnapshotStep(..)
        | PeerMessage::TransferReason(..) => true,
        _ => false,
    }
}
