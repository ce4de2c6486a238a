//! Notices that a follower in this zone is falling behind.
//!
//! A leader commits without its slowest follower, so nothing in the protocol keeps a flood of Accepts
//! from piling up at that follower, where they also delay the partitions that it leads itself. The
//! driver therefore holds heavy senders back while a follower is late.
//!
//! One Accept at a time is timed for each peer. A connection keeps its order, so the others wait as long.

use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_paxos::{PartitionId, Slot};
use edgeward_topology::NodeId;

/// More than a round trip and a sync usually take.
const LATE: Duration = ms(10);
/// By now the Accept was lost, or its follower is of no use, and nobody should wait for it.
const LOST: Duration = ms(100);

#[derive(Default)]
pub(crate) struct Lag {
    /// At most one for each peer, oldest first.
    timed: Vec<Timed>,
}

struct Timed {
    peer: NodeId,
    partition: PartitionId,
    first: Slot,
    sent_at: Instant,
}

impl Lag {
    pub(crate) fn is_timing(&self, peer: NodeId) -> bool {
        self.timed.iter().any(|timed| timed.peer == peer)
    }

    pub(crate) fn time(&mut self, peer: NodeId, partition: PartitionId, first: Slot, now: Instant) {
        self.timed.push(Timed { peer, partition, first, sent_at: now });
    }

    pub(crate) fn handle_accepted(&mut self, peer: NodeId, partition: PartitionId, end: Slot) {
        self.timed.retain(|it| (it.peer, it.partition) != (peer, partition) || end <= it.first);
    }

    pub(crate) fn forget_lost(&mut self, now: Instant) {
        self.timed.retain(|timed| now - timed.sent_at < LOST);
    }

    pub(crate) fn is_late(&self, now: Instant) -> bool {
        self.timed.first().is_some_and(|oldest| now - oldest.sent_at > LATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_late_until_it_answers_that_accept_or_is_given_up_on() {
        let (mut lag, id, start) = (Lag::default(), PartitionId(1, 2), Instant(0));
        lag.time(NodeId(1), id, Slot(5), start);
        assert!(!lag.is_late(start + ms(5)));
        lag.handle_accepted(NodeId(1), id, Slot(5));
        lag.handle_accepted(NodeId(2), id, Slot(6));
        assert!(lag.is_late(start + ms(20)));
        lag.handle_accepted(NodeId(1), id, Slot(6));
        assert!(!lag.is_late(start + ms(20)));

        lag.time(NodeId(1), id, Slot(6), start);
        lag.forget_lost(start + LOST);
        assert!(!lag.is_late(start + LOST));
    }
}
