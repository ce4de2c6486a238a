//! Tells a node that is late with its own work from one that is given too little CPU.
//!
//! Both take few turns. But the first has a core, so its work would be no quicker on any other node, and it is
//! never *slow*. The scheduler's shares of that core are enough for its repairs. If it put those first its turns
//! would grow longer, and it would stay late to their end.

use std::time::Duration;

use edgeward_schema::Hindrance;

use crate::time::{Instant, TICK, ms};
use crate::wakes::Wakes;

/// An input that waits this long for a node's thread shows that batching no longer absorbs the load.
pub(crate) const BUSY_US: u16 = 700;
/// A stretch of time counts for half as much after each of these.
const HALF_LIFE: Duration = ms(1000);
/// A shorter stretch cannot hold a late turn, and says nothing of why the node is late.
const SHORTEST: Duration = ms(100);
/// A thread that runs for this share of the time has a core of its own, as near as matters.
const OWN_CORE: f32 = 0.5;

/// What the driver has measured of the node's thread.
#[derive(Clone, Copy, Debug)]
pub enum ThreadUse {
    /// How long inputs have had to wait for it to finish other work, in the last second.
    Busy(Duration),
    /// How much later than a nap explains it was woken for its timers in the last second, on average.
    Woken(Duration),
    /// For how long it ran in a stretch of time that has just ended with a turn.
    Ran {
        /// Its CPU time.
        running: Duration,
        /// The length of the stretch.
        elapsed: Duration,
    },
}

/// What those measurements add up to.
#[derive(Default)]
pub(crate) struct ThreadRecord {
    late_turns: LateTurns,
    wait: ThreadWait,
    wakes: Wakes,
}

impl ThreadRecord {
    pub(crate) fn record(&mut self, thread: ThreadUse, now: Instant) {
        match thread {
            ThreadUse::Ran { running, elapsed } => {
                self.late_turns.record(running, elapsed, now);
                self.wait.record(running, elapsed, now);
            }
            ThreadUse::Woken(late) => self.wakes.on_second(late),
            ThreadUse::Busy(_) => {}
        }
    }

    /// A turn begins, and a tick has been due for `late`.
    pub(crate) fn on_turn(&mut self, late: Duration) {
        self.wait.on_turn(late);
    }

    pub(crate) fn were_own_work(&self) -> bool {
        self.late_turns.were_own_work()
    }

    pub(crate) fn hindrance(&self, now: Instant) -> Hindrance {
        self.wakes.hindrance(self.wait.is_full(now))
    }
}

/// How the thread spent the recent stretches in which it may have been late.
#[derive(Default)]
struct LateTurns {
    running_s: f32,
    elapsed_s: f32,
    at: Instant,
}

impl LateTurns {
    fn record(&mut self, running: Duration, elapsed: Duration, now: Instant) {
        if elapsed >= SHORTEST {
            let age = now - std::mem::replace(&mut self.at, now);
            let kept = (-age.div_duration_f32(HALF_LIFE)).exp2();
            self.running_s = self.running_s * kept + running.as_secs_f32();
            self.elapsed_s = self.elapsed_s * kept + elapsed.as_secs_f32();
        }
    }

    fn were_own_work(&self) -> bool {
        self.running_s > OWN_CORE * self.elapsed_s
    }
}

/// How long an input has lately had to wait for the thread, and how much of that was for its other work.
#[derive(Default)]
struct ThreadWait {
    /// Since the last stretch ended.
    turns: u32,
    /// Each of the two waits is summed over the time, in square seconds.
    for_work: f32,
    in_all: f32,
    elapsed_s: f32,
    at: Instant,
}

impl ThreadWait {
    /// Each tick stands for the inputs of its period.
    fn on_turn(&mut self, late: Duration) {
        self.turns = self.turns.saturating_add(1);
        self.in_all += late.as_secs_f32() * (TICK + late / 2).as_secs_f32();
    }

    /// An input finds the thread running for that share of the time, and then waits for half a turn.
    fn record(&mut self, running: Duration, elapsed: Duration, now: Instant) {
        let age = now - std::mem::replace(&mut self.at, now);
        let kept = (-age.div_duration_f32(HALF_LIFE)).exp2();
        let turns = std::mem::take(&mut self.turns).max(1) as f32;
        self.for_work = (self.for_work + running.as_secs_f32().powi(2) / turns / 2.0) * kept;
        self.elapsed_s = (self.elapsed_s + elapsed.as_secs_f32()) * kept;
        self.in_all *= kept;
    }

    /// Whether the thread is busy, and has a core of its own while its inputs wait.
    fn is_full(&self, now: Instant) -> bool {
        let busy_s = f32::from(BUSY_US) / 1e6;
        (now - self.at < HALF_LIFE && 2.0 * self.for_work > busy_s * self.elapsed_s)
            && self.for_work > OWN_CORE * OWN_CORE * self.in_all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_full_if_its_turns_are_long_and_it_runs_for_most_of_them() {
        let (mut wait, mut now, mut tick_at) = (ThreadWait::default(), Instant(0), Instant(0));
        let mut is_full_after = |seconds: u64, turn_us: u64, percent: u32| {
            let (turn, end) = (Duration::from_micros(turn_us), now + ms(1000 * seconds));
            while now < end {
                let start = now;
                while now - start < ms(50) {
                    wait.on_turn(now - tick_at);
                    tick_at = if now >= tick_at { now + TICK } else { tick_at };
                    now = now + turn;
                }
                wait.record((now - start) * percent / 100, now - start, now);
            }
            wait.is_full(now)
        };
        assert!(!is_full_after(5, 650, 70), "the usual load");
        assert!(is_full_after(1, 30_000, 90), "a storm");
        assert!(is_full_after(3, 650, 70), "its neighbours still remember that");
        assert!(!is_full_after(3, 650, 70));
        assert!(is_full_after(5, 3000, 90), "too many calls");
        assert!(!is_full_after(1, 90_000, 36), "a hypervisor");
        assert!(!is_full_after(5, 9000, 36));
    }

    #[test]
    fn only_the_late_stretches_count_and_the_last_of_them_most() {
        let (mut turns, mut now) = (LateTurns::default(), Instant(0));
        let mut after = |count, running, elapsed| {
            for _ in 0..count {
                now = now + ms(elapsed);
                turns.record(ms(running), ms(elapsed), now);
            }
            turns.were_own_work()
        };
        assert!(!after(100, 50, 50));
        assert!(!after(10, 30, 600));
        assert!(!after(1, 100, 100), "one turn among many that waited");
        assert!(!after(200, 5, 50));
        assert!(after(1, 90, 120), "at once, if it has long been on time");
        assert!(after(100, 90, 120));
        assert!(!after(2, 30, 600));
    }
}
