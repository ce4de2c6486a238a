//! Notices that this node itself has stood still, so that it does not blame its peers for that.

use std::time::Duration;

use super::response_time::Margin;
use crate::time::{Instant, TICK};
use crate::timeouts::{DETECTION, HEARTBEAT, SLOW_HEARTBEAT};

/// After this long between two turns, silence from peers is more likely this node's own deafness.
const PAUSE: Duration = HEARTBEAT.saturating_mul(2);
/// The timeout margin of a node that gets only a few turns a second.
const STARVED: Duration = DETECTION.saturating_mul(6);

/// How late this node's own turns have been.
pub struct OwnPauses {
    turn_at: Instant,
    /// No peer is judged before this, so that its frames can first be read.
    judge_from: Instant,
    /// A node that has stood still expects the same of its peers.
    margin: Margin,
}

impl OwnPauses {
    /// Whether the node gets only a few turns a second.
    pub fn is_starved(&self, now: Instant) -> bool {
        // The margin outlasts the starving by up to a minute, so the last pause must be recent too.
        now < self.judge_from + SLOW_HEARTBEAT && self.margin.left(now) > STARVED
    }

    pub(super) fn new(now: Instant) -> Self {
        Self { turn_at: now, judge_from: now, margin: Margin::default() }
    }

    pub(crate) fn margin(&self) -> Margin {
        self.margin
    }

    pub(super) fn judge_from(&self) -> Instant {
        self.judge_from
    }

    pub(crate) fn may_judge(&self, now: Instant) -> bool {
        now >= self.judge_from
    }

    /// Returns how long ago the last turn began.
    pub(super) fn on_turn(&mut self, now: Instant) -> Duration {
        let gap = now - std::mem::replace(&mut self.turn_at, now);
        if gap > PAUSE {
            self.judge_from = now + PAUSE;
            self.margin.note_delay(gap - TICK, now);
        }
        gap
    }
}
