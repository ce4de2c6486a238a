//! How much longer than usual to wait for a node that has lately been slow rather than dead.
//!
//! With fixed timeouts a starved machine holds elections, which starve it further. So the wait
//! follows the delays that are seen, and near misses keep it up: if only false alarms did, they
//! could never stop.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// A delay calls for this many times as much slack, beyond what every timeout already allows.
const MARGIN: u32 = 3;
const ALREADY_ALLOWED: Duration = ms(125);
/// One delay adds at most this and as much again as there was, so that a single long pause does not
/// slow down the next failover for long.
const STEP: Duration = ms(125);
const MOST: Duration = ms(2000);
/// Slack runs out in this many times its own length: 4 s after one pause, and a minute at worst.
const LASTS: u32 = 32;
/// More than one delay can cause.
const STRAINED: Duration = ms(150);

/// Kept as the time at which none will be left, so that it fades with no work.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slack(Instant);

impl Slack {
    pub(super) fn left(self, now: Instant) -> Duration {
        (self.0 - now) / LASTS
    }

    /// Whether it has been late again and again.
    pub(super) fn shows_strain(self, now: Instant) -> bool {
        self.left(now) > STRAINED
    }

    pub(super) fn note_delay(&mut self, delay: Duration, now: Instant) {
        let wanted = (delay * MARGIN).saturating_sub(ALREADY_ALLOWED);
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
    fn one_long_pause_is_no_strain_and_is_soon_forgotten() {
        let (mut slack, now) = (Slack::default(), Instant(0));
        slack.note_delay(ms(40), now);
        assert_eq!(slack.left(now), Duration::ZERO);
        slack.note_delay(ms(60_000), now);
        assert_eq!((slack.left(now), slack.shows_strain(now)), (STEP, false));
        assert_eq!(slack.left(now + ms(4000)), Duration::ZERO);
    }

    #[test]
    fn delays_that_go_on_are_allowed_for_up_to_a_limit() {
        for (delay, expected) in [(ms(400), ms(1075)), (ms(5000), MOST)] {
            let (mut slack, mut now) = (Slack::default(), Instant(0));
            for _ in 0..10 {
                now = now + ms(1000);
                slack.note_delay(delay, now);
            }
            assert_eq!((slack.left(now), slack.shows_strain(now)), (expected, true));
        }
    }
}
