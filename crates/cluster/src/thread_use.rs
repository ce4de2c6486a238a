//! Tells a node that is late with its own work from one that is given too little CPU.
//!
//! Both take few turns. But the first has a core, and the scheduler's shares of that are enough for
//! its repairs. If it put those first its turns would grow longer, and it would stay late to their end.

use std::time::Duration;

use crate::time::{Instant, ms};

/// A stretch of time counts for half as much after each of these.
const HALF_LIFE: Duration = ms(1000);
/// A shorter stretch cannot hold a late turn, and says nothing of why the node is late.
const SHORTEST: Duration = ms(100);
/// A thread that runs for this share of the time has a core of its own, as near as matters.
const OWN_CORE: f32 = 0.5;
/// One that runs for more of it may be late with the work between its turns too.
const MOST_WITH_SLACK: f32 = 0.6;

/// What the driver has measured of the node's thread.
#[derive(Clone, Copy, Debug)]
pub enum ThreadUse {
    /// How long inputs have had to wait for it to finish other work, in the last second.
    Busy(Duration),
    /// For how long it ran in a stretch of time that has just ended with a turn.
    Ran {
        /// Its CPU time.
        running: Duration,
        /// The length of the stretch.
        elapsed: Duration,
    },
    /// The longest turn of such a stretch, by the clock, if the thread ran for well under all of it.
    Slack(Option<Duration>),
}

impl ThreadUse {
    /// For a stretch in which the thread ran for so long.
    pub fn slack(running: Duration, elapsed: Duration, longest_turn: Duration) -> Self {
        Self::Slack((running < elapsed.mul_f32(MOST_WITH_SLACK)).then_some(longest_turn))
    }
}

/// How the thread spent the recent stretches in which it may have been late.
#[derive(Default)]
pub(crate) struct LateTurns {
    running_s: f32,
    elapsed_s: f32,
    at: Instant,
    longest_with_slack: Option<Duration>,
}

impl LateTurns {
    pub(crate) fn record(&mut self, running: Duration, elapsed: Duration, now: Instant) {
        if elapsed >= SHORTEST {
            let age = now - std::mem::replace(&mut self.at, now);
            let kept = (-age.div_duration_f32(HALF_LIFE)).exp2();
            self.running_s = self.running_s * kept + running.as_secs_f32();
            self.elapsed_s = self.elapsed_s * kept + elapsed.as_secs_f32();
        }
    }

    pub(crate) fn record_slack(&mut self, longest_turn: Option<Duration>) {
        self.longest_with_slack = longest_turn;
    }

    pub(crate) fn longest_with_slack(&self) -> Option<Duration> {
        self.longest_with_slack
    }

    pub(crate) fn were_own_work(&self) -> bool {
        self.running_s > OWN_CORE * self.elapsed_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
