//! The order in which handoffs and snapshots take their turns.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_partition::Priority;

use super::index::Index;

/// How long a storm can hold back the filling of a member. Most storms are over sooner.
const FILLING_YIELDS: Duration = ms(2000);

const MOST_FIRST: [Priority; 4] =
    [Priority::Critical, Priority::DiskLost, Priority::Unfilled, Priority::Routine];

/// Partitions that wait for a turn, in one line for each [`Priority`].
#[derive(Default)]
pub(super) struct Lines([VecDeque<(Instant, Index)>; 4]);

/// The lines that one partition stands in, so that it is in each at most once.
#[derive(Clone, Copy, Default)]
pub(super) struct InLines(u8);

impl InLines {
    pub(super) fn is_waiting(self) -> bool {
        self.0 != 0
    }

    pub(super) fn leave(&mut self, line: Priority) {
        self.0 &= !(1 << line as u8);
    }
}

impl Lines {
    /// A partition whose need has grown keeps its old place too, and has a spare turn there.
    pub(super) fn join(&mut self, line: Priority, index: Index, lines: &mut InLines, now: Instant) {
        if lines.0 >> line as u8 == 0 {
            lines.0 |= 1 << line as u8;
            self.0[line as usize].push_back((now, index));
        }
    }

    /// Whose turn it is, among those that have at least this priority.
    pub(super) fn next(
        &mut self,
        least: Priority,
        is_in_storm: bool,
        now: Instant,
    ) -> Option<(Priority, Index)> {
        MOST_FIRST.into_iter().filter(|line| *line >= least).find_map(|line| {
            let may_go = |(since, _): &mut (Instant, Index)| {
                !is_in_storm || may_go_in_storm(line, now - *since)
            };
            self.0[line as usize].pop_front_if(may_go).map(|(_, index)| (line, index))
        })
    }
}

fn may_go_in_storm(priority: Priority, waited: Duration) -> bool {
    priority >= Priority::DiskLost || priority == Priority::Unfilled && waited >= FILLING_YIELDS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_urgent_go_first_and_a_storm_holds_back_only_routine_for_good() {
        let (mut lines, now) = (Lines::default(), Instant(0));
        for (index, line) in (0..).zip(MOST_FIRST.into_iter().rev()) {
            let mut joined = InLines::default();
            lines.join(line, Index(index), &mut joined, now);
            lines.join(line, Index(index), &mut joined, now);
        }
        let mut next = |storm, now| lines.next(Priority::Routine, storm, now).map(|it| it.1.0);
        assert_eq!([now; 3].map(|now| next(true, now)), [Some(3), Some(2), None]);
        assert_eq!([now + FILLING_YIELDS; 2].map(|now| next(true, now)), [Some(1), None]);
        assert_eq!([now; 2].map(|now| next(false, now)), [Some(0), None]);
    }
}
