//! Shares a shard's thread between its clients and its background work, as Seastar's scheduler does.
//!
//! Each class of work offers one small step at a time, and says how the rest of its work ranks. In each turn a
//! rank may take steps for its share of a *quantum* of time, which is measured, so nothing here guesses how
//! fast a machine is. While work is left over, the quantum is the time that went on the shard's input since
//! the last turn. So the clients and each rank keep their shares however heavy the load is, or however
//! little CPU the node gets.

use std::time::Duration;

use edgeward_cluster::{Instant, Pressure, ms};

/// What a rank takes in a turn that has had little input.
const SHORTEST: Duration = Duration::from_micros(500);
/// The most that a rank takes in one turn. All three together stay under a heartbeat's timeout.
const LONGEST: Duration = ms(40);
/// The most for endangered data on a node that rations. Its input alone takes so long that the usual limit
/// would leave next to nothing, and its peers' timeouts have grown with it.
const LONGEST_WHILE_RATIONING: Duration = ms(1200);
/// The most for each unit of a routine class's weight, while clients are held back. The messages that it sends cost this node
/// and its peers several times as much again.
const LONGEST_BEFORE_CLIENTS: Duration = Duration::from_micros(250);

/// A step takes this many messages or partitions at most. Their memory is fetched together, and the
/// clock is read once for all of them.
pub(crate) const STEP: usize = 16;

/// A monotonic clock that goes on during a turn. Only the driver has one.
pub type Stopwatch<'a> = &'a mut dyn FnMut() -> Instant;

/// A kind of background work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// The messages of elections, handoffs and snapshots, and the requests that lost their leader.
    Backlog,
    Sweep,
    Timers,
    /// The start of repairs, drains and the moves that even out load.
    Placement,
    /// The turns of partitions that have something to expire or to publish.
    Chores,
    Snapshots,
    Checkpoint,
    Eviction,
    Scrub,
    /// The start of elections.
    Elections,
}

impl Class {
    /// Its claim on its rank's time.
    fn weight(self, rank: Rank) -> u32 {
        match (self, rank) {
            // If these fell behind, they would all become awaited at once.
            (Self::Elections, Rank::Routine) => 16,
            // Every repair passes through these, and looking for work must not take the place of doing it.
            (Self::Backlog | Self::Placement | Self::Elections, Rank::Endangered) => 4,
            _ => 1,
        }
    }
}

/// In the order in which they run.
const CLASSES: [Class; 10] = [
    Class::Backlog,
    Class::Sweep,
    Class::Timers,
    Class::Placement,
    Class::Chores,
    Class::Snapshots,
    Class::Checkpoint,
    Class::Eviction,
    Class::Scrub,
    Class::Elections,
];

/// What depends on some work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    /// Data that the next lost disk could take.
    Endangered,
    /// Requests.
    Awaited,
    /// Nothing, for now.
    Routine,
}

impl Rank {
    /// Its time in a turn, after the shard's input has had `input`.
    fn time(self, input: Duration, pressure: Pressure) -> Duration {
        let longest = match self {
            Self::Endangered if pressure.ration().is_some() => LONGEST_WHILE_RATIONING,
            _ => LONGEST,
        };
        longest.min(match self {
            Self::Endangered => (input * 3).max(SHORTEST),
            Self::Awaited => input.max(SHORTEST),
            Self::Routine => (input / 2).max(SHORTEST / 5),
        })
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// When the last turn's background work ended, if some class had run out of time.
    behind_since: Option<Instant>,
    /// What each class had left then. Those of one rank divide its time.
    left: [Option<Rank>; CLASSES.len()],
}

impl Scheduler {
    /// Whether work was left over, so that the next turn should come at once.
    pub(crate) fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    /// Gives each class its time, and at least one step. `step` does a little of a class's work, and
    /// returns the rank of what may be left.
    pub(crate) fn run(
        &mut self,
        pressure: Pressure,
        stopwatch: Stopwatch,
        mut step: impl FnMut(Class) -> Option<Rank>,
    ) {
        let mut now = stopwatch();
        let input = self.behind_since.map_or(Duration::ZERO, |since| now - since);
        for (at, class) in CLASSES.into_iter().enumerate() {
            let began = now;
            loop {
                self.left[at] = step(class);
                let Some(rank) = self.left[at] else { break };
                let sharing = CLASSES.iter().zip(self.left).filter(|(_, it)| *it == Some(rank));
                let weights: u32 = sharing.map(|(it, _)| it.weight(rank)).sum();
                let mut time = rank.time(input, pressure) / weights;
                if rank == Rank::Routine && pressure.holds_clients_back() {
                    time = time.min(LONGEST_BEFORE_CLIENTS);
                }
                now = stopwatch();
                if now >= began + time * class.weight(rank) {
                    break;
                }
            }
        }
        self.behind_since = self.left.iter().any(Option::is_some).then_some(now);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const STEP_US: u64 = 10;

    /// Takes `turns` turns, each after `input_us` of input, with no end of work in one class of each of these
    /// `ranks`. Returns the time that each of those got.
    fn run<const N: usize>(ranks: [Rank; N], input_us: u64, turns: u64) -> [u64; N] {
        let (mut scheduler, clock, mut used) = (Scheduler::default(), Cell::new(0), [0; N]);
        for _ in 0..turns {
            clock.update(|now| now + input_us);
            scheduler.run(Pressure::default(), &mut || Instant(clock.get()), |class| {
                let rank = *ranks.get(class as usize)?;
                clock.update(|now| now + STEP_US);
                used[class as usize] += STEP_US;
                Some(rank)
            });
            assert_eq!(scheduler.is_behind(), N > 0);
        }
        used
    }

    #[test]
    fn a_shard_with_no_work_asks_for_no_turn() {
        run([], 100, 3);
    }

    #[test]
    fn a_turn_with_little_input_stays_short() {
        assert_eq!(run([Rank::Awaited, Rank::Routine], 50, 1), [500, 100]);
    }

    #[test]
    fn each_rank_keeps_its_share_however_many_classes_have_work() {
        let used =
            run([Rank::Endangered, Rank::Awaited, Rank::Routine, Rank::Routine], 10_000, 101);
        assert_eq!(used.map(|it| it / 10_000), [300, 100, 25, 25]);
    }

    #[test]
    fn a_long_pause_does_not_make_a_long_turn() {
        assert_eq!(run([Rank::Awaited], 4_000_000, 2), [500 + 40_000]);
    }
}
