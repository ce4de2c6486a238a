//! Measures how long the followers in this zone take to answer an Accept.
//!
//! That time includes this node's turn, and the follower's socket, turn and sync, so it grows with
//! the queue wherever the queue is. It is taken even for a follower that commits do without, or Accepts would pile up
//! there. **But no client is held back for a slow or starved node,** whose delay is not its work's.
//!
//! One Accept at a time is timed for each peer. A connection keeps its order, so the others wait as long.
//! Those of elections and handoffs are not timed. They wait in the follower's backlog, which others pass.

use std::time::Duration;

use edgeward_cluster::{Instant, View, ms, wakes_far_later};
use edgeward_paxos::{Member, PartitionId, Slot};
use edgeward_topology::NodeId;

/// By now the Accept was lost, or its follower is of no use, and another is timed.
const LOST: Duration = ms(1000);

#[derive(Default)]
pub(crate) struct Lag {
    /// At most one for each peer.
    timed: Vec<Timed>,
    longest: Duration,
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

    pub(crate) fn on_accepted(&mut self, peer: NodeId, id: PartitionId, end: Slot, now: Instant) {
        let is_answered = |it: &Timed| (it.peer, it.partition) == (peer, id) && it.first < end;
        if let Some(at) = self.timed.iter().position(is_answered) {
            self.longest = self.longest.max(now - self.timed.swap_remove(at).sent_at);
        }
    }

    /// The longest time that has been measured since the last call.
    pub(crate) fn take_longest(&mut self, now: Instant) -> Duration {
        self.timed.retain(|timed| now - timed.sent_at < LOST);
        std::mem::take(&mut self.longest)
    }
}

/// Whether the follower's answers are timed.
pub(crate) fn sets_pace(follower: Member, view: View) -> bool {
    let is_excused = |node| view.is_slow(node) || wakes_far_later(node, view.me().node, view);
    view.is_near(follower.node) && view.is_up(follower) && !is_excused(follower.node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_answer_to_the_timed_accept_counts() {
        let (mut lag, id, start) = (Lag::default(), PartitionId(1, 2), Instant(0));
        lag.time(NodeId(1), id, Slot(5), start);
        lag.on_accepted(NodeId(1), id, Slot(5), start + ms(5));
        lag.on_accepted(NodeId(2), id, Slot(6), start + ms(5));
        assert_eq!(lag.take_longest(start + ms(20)), ms(0));
        lag.on_accepted(NodeId(1), id, Slot(6), start + ms(30));
        assert_eq!([40, 60].map(|at| lag.take_longest(start + ms(at))), [ms(30), ms(0)]);

        lag.time(NodeId(1), id, Slot(6), start);
        assert_eq!(lag.take_longest(start + LOST), ms(0));
        assert!(!lag.is_timing(NodeId(1)));
    }
}
