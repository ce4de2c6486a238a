//! How much longer than usual to wait for a node that has lately been slow rather than dead.
//!
//! With fixed timeouts a starved machine holds elections, which starve it further. So the wait
//! follows the delays that are seen, and near misses keep it up: if only false alarms did, they
//! could never stop.

use std::time::Duration;

use crate::time::{Instant, ms};

/// A delay calls for a margin this many times as long, beyond what every timeout already allows.
const PER_DELAY: u32 = 3;
const ALREADY_ALLOWED: Duration = ms(125);
/// One delay adds at most this and as much again as there was, so that a single long pause does not
/// slow down the next failover for long.
const STEP: Duration = ms(125);
const MOST: Duration = ms(2000);
/// A margin runs out in this many times its own length: 4 s after one pause, and a minute at worst.
const LASTS: u32 = 32;
/// More than one delay can cause.
const SHORT_OF_CPU: Duration = ms(150);

/// Kept as the time at which none will be left, so that it fades with no work.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimeoutMargin(Instant);

impl TimeoutMargin {
    pub(super) fn left(self, now: Instant) -> Duration {
        (self.0 - now) / LASTS
    }

    /// Whether it has been late again and again.
    pub(crate) fn shows_cpu_shortage(self, now: Instant) -> bool {
        self.left(now) > SHORT_OF_CPU
    }

    pub(super) fn note_delay(&mut self, delay: Duration, now: Instant) {
        let wanted = (delay * PER_DELAY).saturating_sub(ALREADY_ALLOWED);
        if !wanted.is_zero() {
            let granted = wanted.min(self.left(now) * 2 + STEP).min(MOST);
            self.0 = self.0.max(now + granted * LASTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_pause_is_no_overload_and_is_soon_forgotten() {
        let (mut margin, now) = (TimeoutMargin::default(), Instant(0));
        margin.note_delay(ms(40), now);
        assert_eq!(margin.left(now), Duration::ZERO);
        margin.note_delay(ms(60_000), now);
        assert_eq!((margin.left(now), margin.shows_cpu_shortage(now)), (STEP, false));
        assert_eq!(margin.left(now + ms(4000)), Duration::ZERO);
    }

    #[test]
    fn delays_that_go_on_are_allowed_for_up_to_a_limit() {
        for (delay, expected) in [(ms(400), ms(1075)), (ms(5000), MOST)] {
            let (mut margin, mut now) = (TimeoutMargin::default(), Instant(0));
            for _ in 0..10 {
                now = now + ms(1000);
                margin.note_delay(delay, now);
            }
            assert_eq!((margin.left(now), margin.shows_cpu_shortage(now)), (expected, true));
        }
    }
}
