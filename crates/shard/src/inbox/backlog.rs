//! Keeps a storm's messages from holding up everything else.
//!
//! A turn takes only so many of the messages that belong to elections and handoffs. The rest wait
//! here, in order, while heartbeats, requests and the commits of settled partitions go past them. To
//! the protocol that is only a slow network.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_paxos::{Message, PartitionId};
use edgeward_schema::{Header, PeerMessage};

/// About half a millisecond of work.
const SLICE: usize = 64;
/// A node that gets few turns would otherwise fall further and further behind with elections and
/// repairs, while it looks well to its peers. So a turn also takes this many that are overdue.
const MOST_OVERDUE: usize = 2048;
const LONGEST_WAIT: Duration = ms(500);
/// Beyond this the oldest are taken at once, which slows their senders down too.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Backlog {
    waiting: VecDeque<(Instant, Header, PeerMessage)>,
    bytes: usize,
    /// How many messages this turn has taken that could have waited, and how many others.
    taken: usize,
    ordinary: usize,
}

/// Messages that have waited, and the header of the frame that each came in.
pub(crate) type Released = (Vec<Header>, Vec<PeerMessage>);

impl Backlog {
    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes out of a frame the messages that must wait for a later turn.
    pub(crate) fn defer_surplus(
        &mut self,
        header: &Header,
        messages: &mut Vec<PeerMessage>,
        is_unsettled: impl Fn(PartitionId) -> bool,
        now: Instant,
    ) {
        let mut room = if self.is_empty() { SLICE.saturating_sub(self.taken) } else { 0 };
        let must_wait = |message: &mut PeerMessage| {
            if !may_wait(message, &is_unsettled) {
                self.ordinary += 1;
            } else if room > 0 {
                (room, self.taken) = (room - 1, self.taken + 1);
            } else {
                return true;
            }
            false
        };
        for message in messages.extract_if(.., must_wait) {
            self.bytes += message.size();
            self.waiting.push_back((now, *header, message));
        }
    }

    /// Some of the oldest messages, if the backlog is over its size.
    pub(crate) fn take_overflow(&mut self) -> Option<Released> {
        (self.bytes > MAX_BYTES).then(|| self.take(SLICE))
    }

    /// How much deferred work this turn may do. A long turn gets more, so that no load can starve it.
    pub(crate) fn share(&self) -> usize {
        SLICE.max(self.ordinary / 4)
    }

    /// Ends a turn, and gives the messages for the rest of its share.
    pub(crate) fn take_share(&mut self, now: Instant) -> Released {
        let left = self.share().saturating_sub(self.taken);
        (self.taken, self.ordinary) = (0, 0);
        let overdue = self.waiting.partition_point(|(since, ..)| now - *since >= LONGEST_WAIT);
        self.take(left.max(overdue.min(MOST_OVERDUE)))
    }

    fn take(&mut self, most: usize) -> Released {
        let taken = self.waiting.drain(..most.min(self.waiting.len()));
        let released: Released = taken.map(|(_, header, message)| (header, message)).unzip();
        self.bytes -= released.1.iter().map(PeerMessage::size).sum::<usize>();
        if self.is_empty() {
            self.waiting.shrink_to(SLICE);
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

#[cfg(test)]
mod tests {
    use edgeward_paxos::Ballot;
    use edgeward_schema::PreVote;

    use super::*;

    /// A backlog that has just been sent `count` messages of the kind that may wait.
    fn flooded(count: usize) -> Backlog {
        let check =
            PeerMessage::Failover(PartitionId(0, 0), Box::new(PreVote::Check(Ballot::default())));
        let mut backlog = Backlog::default();
        backlog.defer_surplus(&Header::default(), &mut vec![check; count], |_| false, Instant(0));
        backlog
    }

    #[test]
    fn a_node_that_gets_few_turns_keeps_no_message_waiting_for_long() {
        let mut backlog = flooded(1000);
        backlog.take_share(Instant(0));
        backlog.take_share(Instant(0) + ms(100));
        assert!(!backlog.is_empty(), "while turns come often, each takes only a slice");
        backlog.take_share(Instant(0) + ms(1000));
        assert!(backlog.is_empty());
    }

    #[test]
    fn a_turn_stays_short_however_much_is_overdue() {
        let (_, taken) = flooded(10 * MOST_OVERDUE).take_share(Instant(0) + LONGEST_WAIT);
        assert_eq!(taken.len(), MOST_OVERDUE);
    }
}
