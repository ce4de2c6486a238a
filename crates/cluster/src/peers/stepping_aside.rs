//! How long a slow peer is left to hand off its leaders.
//!
//! **A slow node is deposed only once it has fallen behind with its handoffs.** It has [`STEP_ASIDE`] in hand, and
//! earns time by each leader that it gives up. So one that leads thousands is not overtaken by elections halfway,
//! and one that is too starved to act holds its clients up for hardly longer than that.

use std::time::Duration;

use crate::time::Instant;
use crate::timeouts::STEP_ASIDE;

/// All its leaders together earn this.
const FOR_ALL: Duration = STEP_ASIDE.saturating_mul(8);
/// The most that it can have in hand. The last few may be in the middle of other moves.
const MOST_IN_HAND: Duration = STEP_ASIDE.saturating_mul(3);

#[derive(Clone, Copy, Default)]
pub(super) struct SteppingAside {
    /// How many it led when it began, and the fewest since.
    led: u32,
    left: u32,
    due: Instant,
}

impl SteppingAside {
    /// It leads so many, and nothing is expected of it yet.
    pub(super) fn begin(led: u32, now: Instant) -> Self {
        Self { led, left: led, due: now + STEP_ASIDE }
    }

    /// It now leads so many. Once it is overdue, it is elections that lower the count.
    pub(super) fn note(&mut self, left: u32, now: Instant) {
        if left < self.left && !self.is_overdue(now) {
            let earned = FOR_ALL * (self.left - left) / self.led;
            (self.left, self.due) = (left, (self.due + earned).min(now + MOST_IN_HAND));
        }
    }

    pub(super) fn is_overdue(self, now: Instant) -> bool {
        now >= self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    /// When a node that leads 1,000, and gives up so many in each 100 ms until `stuck` are left, is first overdue.
    fn overdue_at_ms(each: u32, stuck: u32) -> u64 {
        let mut node = SteppingAside::begin(1000, Instant(0));
        let is_overdue_after = |tenths: &u32| {
            let now = Instant(0) + ms(100) * *tenths;
            node.note(1000u32.saturating_sub(each * tenths).max(stuck), now);
            node.is_overdue(now)
        };
        100 * u64::from((1..).find(is_overdue_after).expect("it stops in the end"))
    }

    #[test]
    fn time_is_earned_by_handoffs_and_little_can_be_saved() {
        assert_eq!([0, 5, 40].map(|each| overdue_at_ms(each, 0)), [500, 600, 4000]);
        assert_eq!(overdue_at_ms(900, 100), 1600);
    }

    #[test]
    fn elections_earn_nothing() {
        let (mut node, late) = (SteppingAside::begin(1000, Instant(0)), Instant(0) + STEP_ASIDE);
        node.note(500, late);
        assert!(node.is_overdue(late));
    }
}
