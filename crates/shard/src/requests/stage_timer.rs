//! Divides a request's time on this node among the stages that it passes through.
//!
//! It reads no clock of its own. It uses the time of the turn, so that it costs a few additions.

use std::time::Duration;

use edgeward_cluster::Instant;
use edgeward_schema::{Stage, SyncWait, Timing};

/// Invariant: `ended` adds up to the time from the request's arrival until `since`.
pub(crate) struct StageTimer {
    ended: Timing,
    stage: Stage,
    since: Instant,
    /// Whether the request has made its partition be created, or has waited for that.
    is_creating: bool,
}

/// What is known of the delays of a replica's vote.
#[derive(Clone, Copy, Default)]
pub(crate) struct Vote {
    sync_wait: SyncWait,
    round_trip: Duration,
}

impl Vote {
    #[inline]
    pub(crate) fn new(sync_wait: SyncWait, round_trip: Duration) -> Self {
        Self { sync_wait, round_trip }
    }

    /// How much of a commit's time was the wait for this replica's sync. The mean is the best guess
    /// while syncs are regular. After a stall the oldest records have waited twice as long, so what
    /// the link cannot explain, with as much again for the nodes' turns, goes to the sync too.
    #[inline]
    fn sync_us(self, commit_us: u32) -> u32 {
        let unexplained_us = commit_us.saturating_sub(2 * self.round_trip.as_micros() as u32);
        let SyncWait { mean_us, longest_us } = self.sync_wait;
        unexplained_us.min(longest_us).max(mean_us).min(commit_us)
    }
}

impl StageTimer {
    pub(super) fn start(now: Instant) -> Self {
        Self { ended: Timing::default(), stage: Stage::Admission, since: now, is_creating: false }
    }

    /// Ends the present stage, and begins another.
    #[inline]
    pub(crate) fn enter(&mut self, stage: Stage, now: Instant) {
        let elapsed_us = self.lap_us(now);
        self.add(self.stage, elapsed_us);
        self.stage = stage;
    }

    /// The request is routed, for the first time or again. If a forward or a leader still had it,
    /// that wait led nowhere, and gets the name of its cause.
    #[inline]
    pub(crate) fn on_routed(&mut self, now: Instant) {
        self.stage = match self.stage {
            Stage::Forward => Stage::Redirect,
            Stage::Replication => Stage::Handoff,
            other => other,
        };
        self.enter(Stage::Lookup, now);
    }

    pub(crate) fn on_creating(&mut self) {
        self.is_creating = true;
    }

    /// The put that was made for this very request has taken effect.
    pub(crate) fn on_created(&mut self) {
        self.ended.is_creator = true;
    }

    /// A node that the request was forwarded to has replied, after spending `theirs` on it. The
    /// rest of the wait was the way there and back. A reply to an earlier forward can claim more
    /// time than the present stage has had, and is cut to that.
    pub(crate) fn on_reply(&mut self, theirs: &Timing, is_answer: bool, now: Instant) {
        let way = match is_answer {
            // The request waited here for a handoff, and has now followed it.
            _ if self.ended[Stage::Handoff] > 0 => Stage::Handoff,
            true => Stage::Forward,
            false => Stage::Redirect,
        };
        let mut left_us = self.lap_us(now);
        for stage in Stage::ALL {
            let spent_us = theirs[stage].min(left_us);
            self.add(stage, spent_us);
            left_us -= spent_us;
        }
        self.add(way, left_us);
        self.ended.is_creator |= theirs.is_creator;
        self.stage = Stage::Lookup;
    }

    /// `vote` is the one that committed the request, if that is a write.
    #[inline]
    pub(super) fn stop(mut self, vote: Option<Vote>, now: Instant) -> Timing {
        let elapsed_us = self.lap_us(now);
        let vote = vote.filter(|_| self.stage == Stage::Replication);
        let sync_us = vote.map_or(0, |vote| vote.sync_us(elapsed_us));
        self.add(Stage::Sync, sync_us);
        self.add(self.stage, elapsed_us - sync_us);
        if self.is_creating {
            for step in [Stage::Lookup, Stage::Redirect, Stage::Handoff, Stage::Election] {
                let spent_us = std::mem::take(&mut self.ended[step]);
                self.add(Stage::Creation, spent_us);
            }
        }
        self.ended
    }

    #[inline]
    fn lap_us(&mut self, now: Instant) -> u32 {
        let elapsed_us = now.0.saturating_sub(std::mem::replace(&mut self.since, now).0);
        elapsed_us.try_into().unwrap_or(u32::MAX)
    }

    #[inline]
    fn add(&mut self, stage: Stage, spent_us: u32) {
        self.ended[stage] = self.ended[stage].saturating_add(spent_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(timing: Timing) -> Vec<(Stage, u32)> {
        Stage::ALL.into_iter().map(|it| (it, timing[it])).filter(|it| it.1 > 0).collect()
    }

    fn vote(mean_us: u32, longest_us: u32) -> Vote {
        Vote::new(SyncWait { mean_us, longest_us }, Duration::from_millis(2))
    }

    #[test]
    fn a_stall_is_the_disks_and_a_slow_link_is_not() {
        assert_eq!(vote(1400, 2500).sync_us(5000), 1400);
        assert_eq!(vote(150_000, 300_000).sync_us(298_000), 294_000);
        assert_eq!(vote(1400, 2500).sync_us(298_000), 2500);
    }

    #[test]
    fn a_write_that_follows_a_moved_leader_accounts_for_all_of_its_time() {
        let mut leader = StageTimer::start(Instant(7000));
        leader.enter(Stage::Handoff, Instant(7000));
        leader.on_routed(Instant(7020));
        leader.enter(Stage::Replication, Instant(7020));
        let theirs = leader.stop(Some(vote(6, 6)), Instant(7030));

        let mut first = StageTimer::start(Instant(0));
        first.enter(Stage::Forward, Instant(1));
        first.on_reply(&Timing::default(), false, Instant(41));
        first.enter(Stage::Forward, Instant(41));
        first.on_reply(&theirs, true, Instant(121));
        let expected = [
            (Stage::Admission, 1),
            (Stage::Redirect, 40),
            (Stage::Forward, 50),
            (Stage::Handoff, 20),
            (Stage::Sync, 6),
            (Stage::Replication, 4),
        ];
        assert_eq!(spans(first.stop(Some(vote(1000, 1000)), Instant(121))), expected);
    }

    #[test]
    fn the_answer_to_an_earlier_forward_claims_no_time_twice() {
        let (mut timer, mut theirs) = (StageTimer::start(Instant(0)), Timing::default());
        theirs[Stage::Sync] = 290;
        timer.enter(Stage::Forward, Instant(0));
        timer.on_routed(Instant(250));
        timer.on_reply(&theirs, true, Instant(300));
        assert_eq!(timer.stop(None, Instant(300)).total_us(), 300);
    }
}
