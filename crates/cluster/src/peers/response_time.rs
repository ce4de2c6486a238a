//! How long one peer takes to answer.
//!
//! Each frame carries its sender's clock, and echoes that of the oldest frame which it is the first to
//! answer, as TCP's timestamps do. A sample is therefore the round trip, plus the time that the two
//! frames waited to be read. A lost frame gives no sample, so a real failure lengthens no timeout.

use std::time::Duration;

use crate::time::{Instant, ms};
use crate::timeouts::{DETECTION, HEARTBEAT};

/// The averages below cover about this long.
pub(super) const WINDOW: Duration = ms(2000);
/// A peer is an outlier once it has been late for this share of the window, and until that has fallen
/// to a fifth of it. One pause stays under it, however long it is.
const OUTLIER_SHARE: f32 = 0.25;
const LONGEST_MARGIN: Duration = ms(2000);
/// A margin runs out in this many times its own length: 4 s after one pause, and a minute at worst.
const MARGIN_LASTS: u32 = 32;
/// A node that has stood still takes at most about this long to answer the frames that have waited for it.
const CATCHING_UP: Duration = ms(500);
/// It is well again once it has been on time for this long.
const CALM: Duration = ms(1000);

/// What the samples of one peer add up to.
#[derive(Default)]
pub(super) struct ResponseTime {
    /// The mean over time, and not over samples, of which a starved peer gives few while it waits.
    mean: Duration,
    /// The share of the time for which it took longer than its zone usually does.
    late_share: f32,
    is_outlier: bool,
    margin: Margin,
    /// When a delay last called for a margin.
    delayed_at: Instant,
    /// While one pause could explain all recent delays: when the first was seen, and the margin after that.
    pause: Option<(Instant, Margin)>,
    sampled_at: Instant,
}

/// How much longer than usual to wait for a node that has lately been slow rather than dead.
///
/// With fixed timeouts a starved machine holds elections, which starve it further. The margin is kept
/// as the time at which none will be left, so that it fades with no work.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Margin(Instant);

impl ResponseTime {
    pub(super) fn mean(&self) -> Duration {
        self.mean
    }

    pub(super) fn margin(&self) -> Margin {
        self.margin
    }

    pub(super) fn raise_margin(&mut self, least: Margin) {
        self.margin = self.margin.max(least);
    }

    pub(super) fn delayed_at(&self) -> Instant {
        self.delayed_at
    }

    pub(super) fn is_outlier(&self) -> bool {
        self.is_outlier
    }

    /// Adds a sample of the time that a vote would take, with whether it `is_late`, if that is known.
    pub(super) fn record(&mut self, sample: Duration, is_late: Option<bool>, now: Instant) {
        let sample = sample.min(WINDOW);
        let gap = now - std::mem::replace(&mut self.sampled_at, now);
        let weight = gap.min(sample + HEARTBEAT).min(WINDOW / 8).div_duration_f32(WINDOW);
        // The mean rises faster than it falls. When all peers slow down at once, the standard that they
        // are held to must rise before any of them has become an outlier.
        let step = if sample > self.mean { (8.0 * weight).min(1.0) } else { weight };
        self.mean = self.mean.mul_f32(1.0 - step) + sample.mul_f32(step);
        let Some(is_late) = is_late else { return };
        self.late_share += (f32::from(is_late) - self.late_share) * weight;
        self.is_outlier = self.late_share > OUTLIER_SHARE / if self.is_outlier { 5.0 } else { 1.0 };
    }

    /// An answer came `delay` later than the network explains. One pause makes many answers late, and at
    /// first looks like the onset of starvation. If calm follows, only its first delay goes on counting.
    pub(super) fn note_delay(&mut self, delay: Duration, now: Instant) {
        self.margin.note_delay(delay, now);
        let was_calm = now - self.delayed_at >= CALM;
        if delay * 3 > DETECTION {
            let ongoing = self.pause.filter(|(since, _)| now - *since <= CATCHING_UP);
            self.pause = if was_calm { Some((now, self.margin)) } else { ongoing };
            self.delayed_at = now;
        } else if let Some((_, margin)) = self.pause.take_if(|_| was_calm) {
            self.margin = margin;
        }
    }
}

impl Margin {
    /// One of which `left` remains at `at`.
    pub(super) fn of(left: Duration, at: Instant) -> Self {
        Self(at + left * MARGIN_LASTS)
    }

    pub(super) fn left(self, now: Instant) -> Duration {
        (self.0 - now) / MARGIN_LASTS
    }

    /// Whether it has been late again and again, since one delay cannot earn this much.
    pub(crate) fn shows_cpu_shortage(self, now: Instant) -> bool {
        self.left(now) > DETECTION + HEARTBEAT
    }

    /// A delay calls for timeouts three times as long as itself, whether or not it caused an alarm: if
    /// only false alarms kept the margin up, they could never stop. But it can do little more than
    /// double the margin, so that one long pause does not slow down the next failover for long.
    pub(super) fn note_delay(&mut self, delay: Duration, now: Instant) {
        let wanted = (delay * 3).saturating_sub(DETECTION);
        if !wanted.is_zero() {
            let granted = wanted.min(self.left(now) * 2 + DETECTION).min(LONGEST_MARGIN);
            self.0 = self.0.max(now + granted * MARGIN_LASTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_pause_is_no_overload_and_is_soon_forgotten() {
        let (mut margin, now) = (Margin::default(), Instant(0));
        margin.note_delay(ms(40), now);
        assert_eq!(margin.left(now), Duration::ZERO);
        margin.note_delay(ms(60_000), now);
        assert_eq!((margin.left(now), margin.shows_cpu_shortage(now)), (DETECTION, false));
        assert_eq!(margin.left(now + ms(4000)), Duration::ZERO);
    }

    #[test]
    fn delays_that_go_on_are_allowed_for_up_to_a_limit() {
        for (delay, expected) in [(ms(400), ms(1080)), (ms(5000), LONGEST_MARGIN)] {
            let (mut margin, mut now) = (Margin::default(), Instant(0));
            for _ in 0..10 {
                now = now + ms(1000);
                margin.note_delay(delay, now);
            }
            assert_eq!((margin.left(now), margin.shows_cpu_shortage(now)), (expected, true));
        }
    }

    #[test]
    fn a_peer_is_an_outlier_for_the_time_that_it_is_late_and_not_for_the_samples() {
        let (mut peer, mut now) = (ResponseTime::default(), Instant(0));
        let mut answer = |peer: &mut ResponseTime, after_ms, times| {
            for _ in 0..times {
                now = now + ms(after_ms);
                peer.record(ms(after_ms), Some(after_ms > 10), now);
            }
        };
        answer(&mut peer, 4000, 1);
        answer(&mut peer, 20, 1);
        assert!(!peer.is_outlier(), "one pause");
        for _ in 0..10 {
            answer(&mut peer, 1, 10);
            answer(&mut peer, 90, 1);
        }
        assert!(peer.is_outlier());
        answer(&mut peer, 2, 1000);
        assert!(peer.is_outlier(), "it must be quick for a while");
        answer(&mut peer, 2, 2000);
        assert!(!peer.is_outlier());
    }
}
