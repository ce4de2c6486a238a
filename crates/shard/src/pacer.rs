//! Spreads background work over time.

use std::time::Duration;

use edgeward_cluster::Instant;

/// Hands out turns, one after another, allowing a short burst.
#[derive(Clone, Debug)]
pub(crate) struct Pacer {
    burst: Duration,
    busy_until: Instant,
}

impl Pacer {
    pub(crate) fn new(burst: Duration) -> Self {
        Self { burst, busy_until: Instant(0) }
    }

    /// Whether it still owes time for the turns that it has given.
    pub(crate) fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    /// When the next turn may begin.
    pub(crate) fn next_turn(&self) -> Instant {
        Instant(self.busy_until.0.saturating_sub(self.burst.as_micros() as u64))
    }

    /// Lets go of what it owes beyond `most`.
    pub(crate) fn forgive(&mut self, now: Instant, most: Duration) {
        self.busy_until = self.busy_until.min(now + most);
    }

    /// Books a turn of this length, and says when it may begin.
    pub(crate) fn book(&mut self, now: Instant, cost: Duration) -> Instant {
        let turn = self.next_turn().max(now);
        self.busy_until = self.busy_until.max(now) + cost;
        turn
    }
}
