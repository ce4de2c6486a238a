//! The order in which repairs and snapshots take their turns.
//!
//! Failures are survived only if each is mended before the next. So what restores a partition's
//! safety goes first, and nothing can put it off for long, however busy the node stays.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_paxos::{Configuration, Member};

use super::index::Index;
use crate::Instant;
use crate::time::ms;

/// How long a storm can hold back the filling of a member. Most storms are over sooner.
const FILLING_YIELDS: Duration = ms(2000);

/// How much a partition's safety depends on a repair or a snapshot, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// It would only be better placed.
    Routine,
    /// A member that should hold the data lacks it.
    Unfilled,
    /// A member's disk is lost.
    DiskLost,
    /// It is at least halfway to losing its election quorum. With f_z = 0 and f_d = 1, one more
    /// disk would do that.
    Critical,
}

impl Priority {
    const MOST_FIRST: [Self; 4] = [Self::Critical, Self::DiskLost, Self::Unfilled, Self::Routine];

    /// What it comes to that these members of a configuration are lost.
    pub(crate) fn of_losses(of: &Configuration, is_lost: impl Fn(Member) -> bool) -> Self {
        if !of.members().iter().any(|member| is_lost(*member)) {
            return Self::Routine;
        }
        let (majority, groups) = (of.tolerance().group_size() / 2 + 1, of.data_groups().len());
        let lost = |group: &[Member]| group.iter().filter(|it| is_lost(**it)).count().min(majority);
        let mut losses: Vec<_> = of.groups().map(lost).collect();
        losses.sort_unstable();
        let worst: usize = losses.iter().rev().take(groups).sum();
        if worst * 2 >= majority * groups { Self::Critical } else { Self::DiskLost }
    }

    fn may_go_in_storm(self, waited: Duration) -> bool {
        self >= Self::DiskLost || self == Self::Unfilled && waited >= FILLING_YIELDS
    }
}

/// Partitions that wait for a turn, in one line for each [`Priority`].
#[derive(Default)]
pub(crate) struct Lines([VecDeque<(Instant, Index)>; 4]);

/// The lines that one partition stands in, so that it is in each at most once.
#[derive(Clone, Copy, Default)]
pub(crate) struct Places(u8);

impl Places {
    pub(crate) fn is_waiting(self) -> bool {
        self.0 != 0
    }

    pub(crate) fn leave(&mut self, line: Priority) {
        self.0 &= !(1 << line as u8);
    }
}

impl Lines {
    /// A partition whose need has grown keeps its old place too, and has a spare turn there.
    pub(crate) fn join(&mut self, line: Priority, index: Index, places: &mut Places, now: Instant) {
        if places.0 >> line as u8 == 0 {
            places.0 |= 1 << line as u8;
            self.0[line as usize].push_back((now, index));
        }
    }

    /// Whose turn it is, among those that are at least this urgent.
    pub(crate) fn next(
        &mut self,
        least: Priority,
        is_in_storm: bool,
        now: Instant,
    ) -> Option<(Priority, Index)> {
        Priority::MOST_FIRST.into_iter().filter(|line| *line >= least).find_map(|line| {
            let waiting = &mut self.0[line as usize];
            let (since, index) = *waiting.front()?;
            let may_go = !is_in_storm || line.may_go_in_storm(now - since);
            may_go.then(|| waiting.pop_front()).map(|_| (line, index))
        })
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::NodeId;

    use super::*;

    #[test]
    fn the_most_urgent_go_first_and_a_storm_holds_back_only_routine_for_good() {
        let (mut lines, now) = (Lines::default(), Instant(0));
        for (index, line) in (0..).zip(Priority::MOST_FIRST.into_iter().rev()) {
            let mut places = Places::default();
            lines.join(line, Index(index), &mut places, now);
            lines.join(line, Index(index), &mut places, now);
        }
        let mut next = |storm, now| lines.next(Priority::Routine, storm, now).map(|it| it.1.0);
        assert_eq!([now; 3].map(|now| next(true, now)), [Some(3), Some(2), None]);
        assert_eq!([now + FILLING_YIELDS; 2].map(|now| next(true, now)), [Some(1), None]);
        assert_eq!([now; 2].map(|now| next(false, now)), [Some(0), None]);
    }

    #[test]
    fn losses_are_critical_halfway_to_the_loss_of_an_election_quorum() {
        let priority = |zones: u16, lost: &[u16]| {
            let group = |zone| (0..3).map(|at| Member::founding(NodeId(zone * 3 + at))).collect();
            let configuration = Configuration::new((0..zones).map(group).collect());
            Priority::of_losses(&configuration, |member| lost.contains(&member.node.0))
        };
        assert_eq!(priority(1, &[]), Priority::Routine);
        assert_eq!(priority(1, &[2]), Priority::Critical);
        assert_eq!(priority(3, &[2]), Priority::DiskLost);
        assert_eq!(priority(3, &[2, 7]), Priority::Critical);
    }
}
