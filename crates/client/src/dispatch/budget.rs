//! The one budget that every retry and hedge is paid from.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// How long a call waits before it asks the budget again.
pub(super) const PAUSE: RangeInclusive<Duration> =
    Duration::from_millis(50)..=Duration::from_millis(100);

const FULL: f32 = 2000.0;
const PER_SUCCESS: f32 = 0.2;
const PER_SECOND: f32 = 100.0;

/// Allows extra attempts in proportion to successes, so that they cannot feed on themselves. It is
/// gRPC's retry throttling, with a trickle for a client that has no successes.
pub(super) struct Budget {
    tokens: f32,
    refilled_at: Instant,
}

/// How much an extra attempt is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// A call's first retry.
    High,
    /// A later retry, or a hedge for an attempt that is overdue.
    Medium,
    /// A hedge around a stream that has stalled, which only saves a few milliseconds.
    Low,
}

impl Budget {
    pub(super) fn full(now: Instant) -> Self {
        Self { tokens: FULL, refilled_at: now }
    }

    /// A retry that succeeds gives its token back. Otherwise the calls that have failed during an
    /// outage would be retried at little more than the trickle, long after the outage has ended.
    pub(super) fn on_success(&mut self, was_retried: bool) {
        self.tokens = (self.tokens + PER_SUCCESS + f32::from(was_retried)).min(FULL);
    }

    pub(super) fn on_tick(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.tokens = (self.tokens + elapsed.as_secs_f32() * PER_SECOND).min(FULL);
    }

    /// Takes a token, unless it must be left for attempts that are needed more.
    pub(super) fn spend(&mut self, need: Need) -> bool {
        let reserve = match need {
            Need::High => 0.0,
            Need::Medium => 0.5 * FULL,
            Need::Low => 0.9 * FULL,
        };
        let allowed = self.tokens >= reserve + 1.0;
        self.tokens -= f32::from(allowed);
        allowed
    }
}
