//! Keeps a storm's messages from holding up everything else.
//!
//! A turn takes only so many of the messages that belong to elections and handoffs. The rest wait
//! here, in order, while heartbeats, requests and the commits of settled partitions go past them.
//! To the protocol that is only a slow network.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_paxos::{Message, PartitionId};

use super::Node;
use crate::Instant;
use crate::frame::{Header, Health, PeerMessage};
use crate::peers::Arrival;
use crate::time::ms;

/// About half a millisecond of work.
const SLICE: usize = 64;
/// A node that gets few turns would otherwise fall further and further behind with elections and
/// repairs, while it looks well to its peers. So a turn also takes this many that are overdue.
const MOST_OVERDUE: usize = 2048;
const LONGEST_WAIT: Duration = ms(500);
const PRE_VOTES_PER_TURN: usize = 16;
/// Beyond this the oldest are taken at once, which slows their senders down too.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Backlog {
    waiting: VecDeque<(Instant, Header, PeerMessage)>,
    bytes: usize,
    /// How many messages this turn has taken that could have waited, and how many others.
    taken: usize,
    ordinary: usize,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn pop(&mut self) -> Option<(Header, PeerMessage)> {
        let (_, header, message) = self.waiting.pop_front()?;
        self.bytes -= message.size();
        Some((header, message))
    }

    fn overdue(&self, now: Instant) -> usize {
        self.waiting.partition_point(|(since, ..)| now - *since >= LONGEST_WAIT)
    }
}

impl Node {
    /// Takes out of a frame the messages that must wait for a later turn.
    pub(super) fn put_off_surplus(&mut self, header: &Header, messages: &mut Vec<PeerMessage>) {
        let Self { backlog, partitions, cx, .. } = self;
        let is_busy = cx.is_in_storm() || !backlog.is_empty();
        let is_unsettled = |id| is_busy && partitions.get(id).is_some_and(|it| !it.is_settled());
        let mut room = if backlog.is_empty() { SLICE.saturating_sub(backlog.taken) } else { 0 };
        let must_wait = |message: &mut PeerMessage| {
            if !may_wait(message, is_unsettled) {
                backlog.ordinary += 1;
            } else if room > 0 {
                (room, backlog.taken) = (room - 1, backlog.taken + 1);
            } else {
                return true;
            }
            false
        };
        for message in messages.extract_if(.., must_wait) {
            backlog.bytes += message.size();
            backlog.waiting.push_back((cx.now(), *header, message));
        }
        while self.backlog.bytes > MAX_BYTES {
            self.take_from_backlog(SLICE);
        }
    }

    /// Ends a turn. A long one gives the backlog more, so that no load can starve it.
    pub(super) fn work_off_backlog(&mut self) {
        let share = SLICE.max(std::mem::take(&mut self.backlog.ordinary) / 4);
        let left = share.saturating_sub(std::mem::take(&mut self.backlog.taken));
        let left = left.max(self.backlog.overdue(self.cx.now()).min(MOST_OVERDUE));
        let requests = &mut self.cx.requests;
        requests.unrouted.extend(requests.stranded.drain(..share.min(requests.stranded.len())));
        self.cx.storm.note_turn(self.cx.now(), self.has_work_left());
        if !self.backlog.is_empty() {
            self.take_from_backlog(left);
            if self.backlog.is_empty() {
                self.backlog.waiting.shrink_to(SLICE);
            }
        }
    }

    /// Elections that are under way are finished before many more begin, so that each is quick,
    /// and finds its partition still in the processor's cache.
    pub(super) fn start_pre_votes(&mut self) {
        let most = if self.backlog.is_empty() { PRE_VOTES_PER_TURN } else { 1 };
        for _ in 0..if self.upkeep.health() == Health::Unwell { 0 } else { most } {
            let (now, is_waiting) = (self.cx.now(), |index| self.partitions[index].is_in_line());
            let Some(index) = self.cx.storm.next_in_line(now, is_waiting) else { return };
            self.partitions[index].take_turn(&mut self.cx);
        }
    }

    pub(super) fn has_work_left(&self) -> bool {
        !self.backlog.is_empty()
            || !self.cx.requests.stranded.is_empty()
            || self.cx.storm.has_elections_waiting() && self.upkeep.health() != Health::Unwell
    }

    fn take_from_backlog(&mut self, most: usize) {
        let (headers, messages): (Vec<_>, _) =
            std::iter::from_fn(|| self.backlog.pop()).take(most).unzip();
        let mut headers = headers.iter();
        self.take_each(messages, |node, message| {
            let header = headers.next().expect("there is a header for each");
            // Only requests and their answers mind being repeated, and those never wait.
            node.handle_peer_message(header, Arrival::Repeated, message);
        });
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
    use edgeward_paxos::{Ballot, Member};
    use edgeward_storage::simulated::Drive;
    use edgeward_topology::{NodeId, Topology, TopologyFile};

    use super::*;
    use crate::frame::PreVote;
    use crate::{Frame, Now, Settings};

    fn at(since_start: Duration) -> Now {
        Now { instant: Instant(0) + since_start, unix_ms: since_start.as_millis() as u64 }
    }

    /// A node that has just been sent `count` messages of the kind that may wait.
    fn flooded(count: usize) -> Node {
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        let topology = Topology::new(TopologyFile::grid([1, 3, 1], |_, _| 0, addresses)).unwrap();
        let (drive, cluster) = (Drive::new(0), topology.cluster_id());
        drive.found(cluster, 0).unwrap();
        let (recovered, start) = (drive.open(cluster, 0, 1).unwrap().recovered, at(ms(0)));
        let mut node =
            Node::start(Settings::new(NodeId(0)), topology, recovered, |_| Ok(()), 0, start)
                .unwrap();
        let header = Header { from: Member::founding(NodeId(1)), ..node.header() };
        let pre_vote =
            PeerMessage::Failover(PartitionId(0, 0), Box::new(PreVote::Check(Ballot::default())));
        node.handle_frame(start, Frame { header, messages: vec![pre_vote; count] });
        node
    }

    #[test]
    fn a_node_that_gets_few_turns_keeps_no_message_waiting_for_long() {
        let mut node = flooded(1000);
        node.flush(at(ms(0)));
        node.flush(at(ms(100)));
        assert!(!node.backlog.is_empty(), "while turns come often, each takes only a slice");
        node.flush(at(ms(1000)));
        assert!(node.backlog.is_empty());
    }

    #[test]
    fn a_turn_stays_short_however_much_is_overdue() {
        let mut node = flooded(10 * MOST_OVERDUE);
        let before = node.backlog.waiting.len();
        node.flush(at(LONGEST_WAIT));
        assert_eq!(before - node.backlog.waiting.len(), MOST_OVERDUE);
    }
}
