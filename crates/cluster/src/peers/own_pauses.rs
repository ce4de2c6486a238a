//! Notices that this node itself has stood still, or that its link is full, so that it does not blame its peers for that.

use std::time::Duration;

use super::response_time::Margin;
use crate::time::{Instant, TICK};
use crate::timeouts::{HEARTBEAT, SLOW_HEARTBEAT, STALL};

/// After this long between two turns, silence from peers is more likely this node's own deafness.
const PAUSE: Duration = HEARTBEAT.saturating_mul(2);
/// A node that is late for every turn would never judge. So it does all the same, for one turn, once it
/// has listened between this many pauses, over at least this long.
const MOST_UNJUDGED: (u32, Duration) = (4, SLOW_HEARTBEAT.saturating_mul(2));

/// How late this node's own turns have been.
pub struct OwnPauses {
    turn_at: Instant,
    /// No peer is judged before this, so that its frames can first be read.
    judge_from: Instant,
    /// The pauses since the last turn in which it could judge, and when that turn was.
    unjudged: (u32, Instant),
    /// Set for a turn in which it judges although it has just stood still, to the time since it last could.
    overdue: Option<Duration>,
    /// A node that has stood still expects the same of its peers.
    margin: Margin,
    /// Set while long frames are arriving, and for a moment after.
    congested_until: Option<Instant>,
}

impl OwnPauses {
    /// For how long it has taken all its turns on time.
    pub fn on_time_for(&self, now: Instant) -> Duration {
        now - self.judge_from
    }

    /// Whether a frame is taking long to arrive, so that any peer's answer may be queued behind it.
    pub fn is_congested(&self) -> bool {
        self.congested_until.is_some()
    }

    pub(super) fn new(now: Instant) -> Self {
        let (overdue, margin, congested_until) = Default::default();
        Self { turn_at: now, judge_from: now, unjudged: (0, now), overdue, margin, congested_until }
    }

    pub(crate) fn margin(&self) -> Margin {
        // A full link drops packets, and TCP then delivers nothing for a while.
        let congestion = self.congested_until.map(|until| Margin::of(STALL, until));
        self.margin.max(congestion.unwrap_or_default())
    }

    pub(super) fn on_part_of_frame(&mut self, now: Instant) {
        self.congested_until = Some(now + STALL * 2);
    }

    pub(super) fn judge_from(&self) -> Instant {
        self.judge_from
    }

    pub(crate) fn may_judge(&self, now: Instant) -> bool {
        now >= self.judge_from || self.overdue.is_some()
    }

    /// How much of a wait that is judged in this turn may have been the node's own standing still.
    pub(crate) fn unjudged_for(&self) -> Duration {
        self.overdue.unwrap_or_default()
    }

    /// Returns how long ago the last turn began.
    pub(super) fn on_turn(&mut self, now: Instant) -> Duration {
        if self.may_judge(self.turn_at) {
            (self.unjudged, self.overdue) = ((0, self.turn_at), None);
        }
        let gap = now - std::mem::replace(&mut self.turn_at, now);
        self.congested_until.take_if(|until| *until <= now);
        if gap > PAUSE {
            self.judge_from = now + PAUSE;
            self.margin.note_delay(gap - TICK, now);
            let (pauses, span) = (self.unjudged.0 + 1, now - self.unjudged.1);
            self.unjudged.0 = pauses;
            self.overdue = (pauses >= MOST_UNJUDGED.0 && span >= MOST_UNJUDGED.1).then_some(span);
        }
        gap
    }
}
