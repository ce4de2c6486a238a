//! What a node knows about the wave of elections that a failure has set off.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_partition::Need;
use edgeward_paxos::{Configuration, Member};

use super::index::Index;

/// What each replica that a failure hits adds to a storm.
const PER_REPLICA: Duration = Duration::from_micros(60);
const LONGEST_FORECAST: Duration = ms(2000);
/// A storm lasts this long after the node last had work left over, since its peers have too.
const TAIL: Duration = ms(100);
/// On a slow machine it lasts up to this many times longer. Then lost messages must be repeated,
/// however busy the node stays.
const MOST_OVERRUN: u32 = 40;
/// One storm can follow another without end, so none puts off a resend or an election for longer.
const LONGEST_HOLD: Duration = ms(4000);
/// How long a pre-vote that was won speaks for the other partitions with its leader and members.
const COHORT_PRE_VOTE_HOLDS: Duration = ms(500);
const INQUIRY_SPACING: Duration = ms(5);
const MAX_COHORT_PRE_VOTES: usize = 64;

/// While a storm lasts, an answer that is late is only queued. So nothing is resent, no second
/// successor campaigns, and whatever no request waits for is put off.
#[derive(Default)]
pub(crate) struct Storm {
    until: Instant,
    limit: Instant,
    /// Whether the last turn left some of the storm's work undone.
    is_behind: bool,
    cohort_pre_votes: Vec<CohortPreVote>,
    /// The partitions that wait to begin a pre-vote, by [`Need`].
    lines: [VecDeque<Index>; 3],
    /// When the next may begin that has only [`Need::News`].
    inquire_at: Instant,
}

/// A local pre-vote quorum's agreement that a leader is gone.
struct CohortPreVote {
    leader: Member,
    configuration: Configuration,
    until: Instant,
}

impl Storm {
    /// When the node expects to have worked through it.
    pub(crate) fn until(&self) -> Instant {
        self.until
    }

    pub(crate) fn is_on(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Until when it puts off something that has waited since `since`.
    pub(crate) fn holds_until(&self, since: Instant) -> Instant {
        self.until.min(since + LONGEST_HOLD)
    }

    /// Counts a replica that has lost its leader, or a leader that has lost a zone.
    pub(crate) fn add_replica(&mut self, now: Instant) {
        if now >= self.until {
            (self.until, self.limit) = (now, now);
        }
        self.until = self.until.max((self.until + PER_REPLICA).min(now + LONGEST_FORECAST));
        self.limit = self.until.max(self.limit + PER_REPLICA * MOST_OVERRUN);
    }

    /// Keeps a storm going for as long as the node is behind with it.
    pub(crate) fn note_turn(&mut self, now: Instant, has_work_left: bool) {
        self.is_behind = has_work_left && (self.is_behind || now < self.until);
        if self.is_behind {
            self.extend(now);
        }
    }

    /// Keeps it going too while another node is still campaigning for its share.
    pub(crate) fn note_candidate(&mut self, now: Instant) {
        if now < self.until {
            self.extend(now);
        }
    }

    pub(crate) fn join_line(&mut self, index: Index, need: Need) {
        self.lines[need as usize].push_back(index);
    }

    /// Whose turn it is, skipping those that no longer wait for one.
    pub(crate) fn next_in_line(
        &mut self,
        now: Instant,
        is_waiting: impl Fn(Index) -> bool,
    ) -> Option<Index> {
        let mut next = |need: Need| {
            let line = &mut self.lines[need as usize];
            std::iter::from_fn(|| line.pop_front()).find(|index| is_waiting(*index))
        };
        next(Need::LeaderNow).or_else(|| next(Need::Leader)).or_else(|| {
            let index = (now >= self.inquire_at).then(|| next(Need::News))??;
            self.inquire_at = now + INQUIRY_SPACING;
            Some(index)
        })
    }

    pub(crate) fn has_elections_waiting(&self) -> bool {
        self.lines[Need::Leader as usize..].iter().any(|line| !line.is_empty())
    }

    pub(crate) fn set_cohort_pre_vote(&mut self, leader: Member, of: &Configuration, now: Instant) {
        self.cohort_pre_votes.retain(|cohort_pre_vote| now < cohort_pre_vote.until);
        if self.cohort_pre_votes.len() < MAX_COHORT_PRE_VOTES
            && !self.has_cohort_pre_vote(leader, of, now)
        {
            let (configuration, until) = (of.clone(), now + COHORT_PRE_VOTE_HOLDS);
            self.cohort_pre_votes.push(CohortPreVote { leader, configuration, until });
        }
    }

    /// Whether the same local pre-vote quorum has just agreed that this leader is gone.
    pub(crate) fn has_cohort_pre_vote(
        &self,
        leader: Member,
        of: &Configuration,
        now: Instant,
    ) -> bool {
        let applies = |it: &CohortPreVote| it.leader == leader && it.configuration == *of;
        self.cohort_pre_votes.iter().any(|it| now < it.until && applies(it))
    }

    fn extend(&mut self, now: Instant) {
        self.until = self.until.max(self.limit.min(now + TAIL));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn awaited_elections_go_first_and_inquiries_are_spaced() {
        let (mut storm, now) = (Storm::default(), Instant(0));
        let needs = [Need::News, Need::News, Need::News, Need::Leader, Need::LeaderNow];
        (0..).zip(needs).for_each(|(index, need)| storm.join_line(Index(index), need));
        let mut next = |now| storm.next_in_line(now, |index| index.0 != 0).map(|index| index.0);
        assert_eq!([now; 4].map(&mut next), [Some(4), Some(3), Some(1), None]);
        assert_eq!(next(now + INQUIRY_SPACING), Some(2));
    }

    #[test]
    fn a_backlog_prolongs_a_storm_but_not_for_ever_and_starts_none() {
        let (mut storm, start) = (Storm::default(), Instant(1_000_000));
        storm.note_turn(start, true);
        assert!(storm.until() <= start);
        (0..1000).for_each(|_| storm.add_replica(start));
        assert_eq!(storm.until(), start + PER_REPLICA * 1000);
        storm.note_turn(start, true);
        (0..200).for_each(|turn| storm.note_turn(start + ms(150) * turn, true));
        assert_eq!(storm.until(), start + PER_REPLICA * 1000 * MOST_OVERRUN);
    }
}
