//! Makes the work that can wait give way to clients.
//!
//! Handoffs add to the delay that sets the clients' window. If only the clients were held back by
//! that delay, a wave of handoffs would keep its pace and the clients would fail. So the number
//! that may be under way falls with the window, and faster than it does. The rest of the work that a
//! failure leaves behind follows the same limit.

use std::ops::RangeInclusive;
use std::time::Duration;

use edgeward_cluster::ms;

/// Some always go on, or a pin would stay undone for as long as the load lasts.
const LIMITS: RangeInclusive<f32> = 2.0..=64.0;
/// The limit is at its most from this window on, which is a delay of 10 ms.
const WIDE_WINDOW: f32 = 4000.0;
/// The window reopens within a few ticks. A limit that did so too would start the next wave at once.
const GROWTH_PER_TICK: f32 = 0.25;
/// A node that serves fewer requests a second than this delays only the clients of the nodes that it
/// follows, if there are any. So its limit falls less far.
const FEW_REQUESTS: f32 = 100.0;
const LEAST_WITH_FEW_REQUESTS: f32 = 16.0;
/// A drain ends only when the busiest leader has done its part, and may be racing a node that is failing.
/// At the least limit a leader of a thousand partitions would take minutes over that.
const LEAST_FOR_DRAINS: u32 = 16;
/// At the most limit, this allows as many as if their disks were lost.
const REPAIRS_PER_ROUTINE: u32 = 4;
/// At the least limit. At the most, 1,600 partitions have a turn each second.
const LONGEST_NEWS_SPACING: Duration = ms(20);

/// At the most limit, and from an eighth of it down.
const PIECE_SPACINGS: RangeInclusive<Duration> = ms(1)..=ms(8);

/// Routine handoffs start while fewer than this many are under way.
#[derive(Clone, Copy)]
pub(super) struct RoutineLimit(f32);

impl Default for RoutineLimit {
    fn default() -> Self {
        Self(*LIMITS.end())
    }
}

impl RoutineLimit {
    pub(super) fn get(&self) -> u32 {
        self.0 as u32
    }

    /// Whether the node has many requests, and its delay has lately been over 20 ms.
    pub(super) fn is_low(&self) -> bool {
        self.0 < LEAST_WITH_FEW_REQUESTS
    }

    /// The limit for replacing members that are draining.
    pub(super) fn for_drains(&self) -> u32 {
        self.get().max(LEAST_FOR_DRAINS)
    }

    /// The limit for replacing members that are only silent.
    pub(super) fn for_silent_members(&self) -> u32 {
        REPAIRS_PER_ROUTINE * self.get()
    }

    /// The time between two partitions' routine turns.
    pub(super) fn news_spacing(&self) -> Duration {
        LONGEST_NEWS_SPACING.mul_f32(LIMITS.start() / self.0)
    }

    /// The time between two pieces of an outage's refills.
    pub(super) fn piece_spacing(&self) -> Duration {
        let (least, most) = PIECE_SPACINGS.into_inner();
        most.min(least * *LIMITS.end() as u32 / self.get())
    }

    /// `rate` is the requests a second that the node has lately served.
    pub(super) fn on_tick(&mut self, window: u32, rate: f32) {
        let (least, most) = LIMITS.into_inner();
        let share = window as f32 / WIDE_WINDOW;
        let limit = (most * share * share).min(self.0 + GROWTH_PER_TICK);
        let least = if rate < FEW_REQUESTS { LEAST_WITH_FEW_REQUESTS } else { least };
        self.0 = limit.clamp(least, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_falls_with_the_window_at_once_and_recovers_slowly() {
        let mut limit = RoutineLimit::default();
        let mut after = |ticks, window, rate| {
            (0..ticks).for_each(|_| limit.on_tick(window, rate));
            limit.get()
        };
        assert_eq!([4000, 2000, 128].map(|window| after(1, window, 5000.0)), [64, 16, 2]);
        assert_eq!([8, 500].map(|ticks| after(ticks, 16_384, 5000.0)), [4, 64]);
        assert_eq!([5000.0, 10.0].map(|rate| after(1, 128, rate)), [2, 16]);
    }
}
