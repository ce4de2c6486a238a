//! Shares a shard's thread between its input and its background work, as Seastar's scheduler does.
//!
//! Each class of work offers one small step at a time. In each turn a class may take steps for its
//! share of a *quantum* of time, which is measured, so nothing here guesses how fast a machine is.
//! While work is left over, the quantum is the time that went on everything else since the last turn.
//! So each class keeps its share of the thread however heavy the load is, or however little CPU the
//! node gets.
//!
//! **Work says what it is, and never asks how the node is.** The [`Gauge`] measures the pressure, the
//! [`Allowance`] turns it into limits, and each class gives the [`Rank`] of what it has left.

mod allowance;
mod outages;
mod pressure;
mod routine_limit;

use std::time::Duration;

use edgeward_cluster::{Instant, Rank};

pub(crate) use allowance::Allowance;
pub(crate) use pressure::Gauge;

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
    Snapshots,
    Checkpoint,
    Eviction,
    Scrub,
    /// The start of elections.
    Elections,
}

/// What a class may have left to do after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Left {
    Nothing,
    /// Routine work that is due by some time, so that the smallest share will not do.
    Due,
    /// The highest rank of what is left.
    Work(Rank),
}

/// The classes in the order in which they run, each with its share. The shard's input has 100.
const SHARES: [(Class, u32); 9] = [
    (Class::Backlog, 50),
    (Class::Sweep, 20),
    (Class::Timers, 25),
    (Class::Placement, 10),
    (Class::Snapshots, 25),
    (Class::Checkpoint, 25),
    (Class::Eviction, 50),
    (Class::Scrub, 5),
    (Class::Elections, 50),
];

#[derive(Default)]
pub(crate) struct Scheduler {
    /// When the last turn's background work ended, if some class had run out of time.
    behind_since: Option<Instant>,
}

impl Scheduler {
    /// Whether work was left over, so that the next turn should come at once.
    pub(crate) fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    /// Gives each class its time, and at least one step. `step` does a little of a class's work.
    pub(crate) fn run(
        &mut self,
        allowance: &Allowance,
        stopwatch: Stopwatch,
        mut step: impl FnMut(Class) -> Left,
    ) {
        let mut now = stopwatch();
        let elsewhere = self.behind_since.map_or(Duration::ZERO, |since| now - since);
        let mut is_behind = false;
        for (class, share) in SHARES {
            let (share, began) = (allowance.share(class, share), now);
            loop {
                let quantum = match step(class) {
                    Left::Nothing => break,
                    left => allowance.quantum(class, left, elsewhere),
                };
                now = stopwatch();
                if now >= began + quantum * share / 100 {
                    is_behind = true;
                    break;
                }
            }
            now = if crate::probe::is_on() { stopwatch() } else { now };
            crate::probe::add(["bl", "sw", "ti", "pl", "sn", "cp", "ev", "sc", "el"][class as usize], (now - began).as_micros() as u64);
        }
        self.behind_since = is_behind.then_some(now);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const STEP_US: u64 = 10;

    /// Takes `turns` turns, each after `input_us` of input, with no end of work in the `busy` classes.
    /// Returns the time that each of those got.
    fn run<const N: usize>(busy: [Class; N], input_us: u64, turns: u64) -> [u64; N] {
        let (mut scheduler, clock, mut used) = (Scheduler::default(), Cell::new(0), [0; N]);
        for _ in 0..turns {
            clock.update(|now| now + input_us);
            scheduler.run(&Allowance::default(), &mut || Instant(clock.get()), |class| {
                let Some(at) = busy.iter().position(|it| *it == class) else {
                    return Left::Nothing;
                };
                clock.update(|now| now + STEP_US);
                used[at] += STEP_US;
                Left::Work(Rank::Awaited)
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
        assert_eq!(run([Class::Backlog, Class::Sweep], 50, 1), [500, 200]);
    }

    #[test]
    fn no_load_starves_a_class() {
        let used = run([Class::Backlog, Class::Checkpoint], 20_000, 101);
        assert_eq!(used.map(|it| it / 20_000), [50, 25]);
    }

    #[test]
    fn the_repair_of_a_lost_disk_does_not_lengthen_its_own_turns() {
        let (mut scheduler, clock, mut steps) = (Scheduler::default(), Cell::new(0), 0);
        for _ in 0..100 {
            // Each step sets off twice its own time of input.
            clock.update(|now| now + 100 + 2 * STEP_US * std::mem::take(&mut steps));
            scheduler.run(&Allowance::default(), &mut || Instant(clock.get()), |class| {
                if matches!(class, Class::Checkpoint | Class::Eviction) {
                    return Left::Nothing;
                }
                clock.update(|now| now + STEP_US);
                steps += 1;
                Left::Work(Rank::Endangered)
            });
        }
        assert!(steps * STEP_US < 1000, "{steps} steps in a turn");
    }

    #[test]
    fn a_long_pause_does_not_make_a_long_turn() {
        assert_eq!(run([Class::Backlog], 4_000_000, 2), [500 + 20_000]);
    }
}
