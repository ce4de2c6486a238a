//! A partition commits before long, unless its quorum waits for a snapshot that the plan slows down.
//!
//! A member with a hole takes only so much above it, and no snapshot may be sent faster than the plan allows.

use edgeward_paxos::Member;
use edgeward_topology::NodeId;

use crate::Cluster;
use crate::agenda::{Micros, SECOND};

/// The bytes a second for which the checks' time limits allow.
pub(crate) const USUAL_BANDWIDTH: u64 = 24 << 20;

/// The time that a low bandwidth has cost one write.
#[derive(Default)]
pub(crate) struct Excuse {
    /// If commits waited for a snapshot at the last look: the leader, and all the pages that it had sent.
    last: Option<(NodeId, u64)>,
    /// The pages that were sent between two such looks.
    bytes: u64,
    most: Option<Micros>,
}

impl Excuse {
    /// Looks at a partition whose write has just failed.
    pub(crate) fn look(&mut self, cluster: &Cluster, partition: usize) {
        let sent = |leader: NodeId| (leader, cluster.machines[leader.index()].pages_sent_bytes);
        let now = cluster.leader_that_awaits_a_snapshot(partition).map(sent);
        if let (Some((before, from)), Some((leader, to))) = (self.last, now)
            && before == leader
        {
            self.bytes += to - from;
        }
        self.last = now;
    }

    /// How much longer those pages took than at the usual bandwidth. It is never more than settling is
    /// excused, so a leader that sends for ever is caught.
    pub(crate) fn time(&mut self, cluster: &Cluster) -> Micros {
        let time = |rate| self.bytes * SECOND / rate;
        let lost = time(cluster.plan.settings.snapshot_bytes_per_second)
            .saturating_sub(time(USUAL_BANDWIDTH));
        lost.min(*self.most.get_or_insert_with(|| cluster.time_lost_to_bandwidth()))
    }
}

impl Cluster {
    /// The leader, if every quorum of its well members has one that may take no more above its hole.
    fn leader_that_awaits_a_snapshot(&self, partition: usize) -> Option<NodeId> {
        let node = self.leader(partition)?;
        let configuration = self.replica(node, partition)?.leader()?.configuration();
        let well = self.well();
        let is_there =
            |it: Member| well.contains(it.node) && self.machines[it.node.index()].member == it;
        let is_full = |it: Member| {
            let log = self.replica(it.node, partition).map(|replica| replica.acceptor().log());
            let most = self.plan.settings.limits.log.above_hole_bytes;
            log.is_some_and(|log| log.matched() < log.last() && log.bytes() > most)
        };
        let is_held_up = configuration.is_replication_quorum(is_there)
            && !configuration.is_replication_quorum(|it| is_there(it) && !is_full(it));
        is_held_up.then_some(node)
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::Tolerance;

    use super::*;
    use crate::{Ambush, Blow, Harm, Plan, Step, Violation};

    const SLOW: u64 = 80_000;

    /// The only follower that is up lacks 3 MB, and has taken all that it may above that hole.
    fn held_up() -> Cluster {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
        (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (SLOW, 0);
        (plan.settings.limits.log.above_hole_bytes, plan.settings.placement.follow) = (0, false);
        let mut cluster = Cluster::start(plan).unwrap();
        cluster.put(0).unwrap();
        cluster.move_to(0, NodeId(0)).unwrap();
        cluster.settle().unwrap();
        cluster.isolate(NodeId(2));
        cluster.enlarge(0, 60_000).unwrap();
        cluster.wait(1000).unwrap();
        cluster.heal();
        cluster.wait(1000).unwrap();
        cluster.put(0).unwrap();
        cluster.wait(100).unwrap();
        cluster.inflict(Harm::Kill.on(NodeId(1)));
        assert_eq!(cluster.leader_that_awaits_a_snapshot(0), Some(NodeId(0)));
        cluster
    }

    /// An attempt takes 2 s, so this is the first to end after the limit and a little.
    fn assert_stuck_by(mut cluster: Cluster, milliseconds: u64) {
        let (began, result) = (cluster.now_ms(), cluster.put(0));
        assert!(matches!(&result, Err(Violation::Stuck(why)) if why.contains("still fails")));
        assert!(cluster.now_ms() - began <= milliseconds, "after {}", cluster.now_ms() - began);
    }

    #[test]
    fn a_write_may_wait_for_a_snapshot_that_the_plan_slows_down() {
        let mut cluster = held_up();
        let began = cluster.now_ms();
        cluster.put(0).unwrap();
        assert!(cluster.now_ms() - began > 25_000, "it needed no excuse");
        cluster.finish().unwrap();
    }

    #[test]
    fn a_snapshot_that_stands_still_excuses_nothing() {
        let mut cluster = held_up();
        (0..20_000).for_each(|_| cluster.lay(Ambush { step: Step::Snapshot, blow: Blow::Lose }));
        assert_stuck_by(cluster, 22_100);
    }

    #[test]
    fn a_snapshot_that_is_slower_than_the_plan_allows_is_reported() {
        let mut cluster = held_up();
        // The running nodes keep their low bandwidth.
        cluster.plan.settings.snapshot_bytes_per_second = 1 << 20;
        assert_stuck_by(cluster, 24_100);
    }

    #[test]
    fn a_write_that_waits_for_a_member_with_room_is_reported() {
        let mut cluster = held_up();
        // The running nodes keep their low limit.
        cluster.plan.settings.limits.log.above_hole_bytes = 1 << 20;
        assert_stuck_by(cluster, 22_100);
    }

    #[test]
    fn pages_that_are_sent_for_ever_excuse_only_what_the_disks_hold() {
        let cluster = held_up();
        let mut excuse = Excuse { bytes: 1 << 40, ..Excuse::default() };
        assert_eq!(excuse.time(&cluster), cluster.time_lost_to_bandwidth());
    }
}
