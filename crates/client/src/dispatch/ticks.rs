//! When the dispatcher wants its next tick, and what it makes of one that comes late.

use std::time::{Duration, Instant};

/// Ticks are frequent while calls are under way, so that no stream needs a timer of its own.
const BUSY_TICK: Duration = Duration::from_millis(2);
const IDLE_TICK: Duration = Duration::from_millis(50);
/// A tick later than this means that the client itself was held up.
const LATENESS: Duration = Duration::from_millis(2);
/// A client that was held up waits as long again, up to this, before its calls' timers run.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Ticks {
    next: Instant,
    busy_until: Instant,
    /// Until when the timers that are due have been put off. That is done only once.
    timers_delayed_until: Option<Instant>,
}

impl Ticks {
    pub(super) fn new(now: Instant) -> Self {
        Self { next: now, busy_until: now + IDLE_TICK, timers_delayed_until: None }
    }

    /// For how long before this tick the client itself was not running.
    pub(super) fn own_pause(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.next + LATENESS)
    }

    /// After a pause, answers may be waiting unread through no fault of any node.
    pub(super) fn may_run_timers(&mut self, now: Instant) -> bool {
        let until = now + self.own_pause(now).min(MAX_TIMER_DELAY);
        let until = *self.timers_delayed_until.get_or_insert(until);
        self.timers_delayed_until.take_if(|_| now >= until).is_some()
    }

    /// Calls are under way. Returns whether that makes the next tick due sooner than was said.
    pub(super) fn note_busy(&mut self, now: Instant) -> bool {
        self.busy_until = now + IDLE_TICK;
        let is_sooner = self.next > now + BUSY_TICK;
        if is_sooner {
            self.next = now;
        }
        is_sooner
    }

    /// Ends a tick, and returns when the next is due.
    pub(super) fn plan(&mut self, now: Instant, next_timer: Option<Instant>) -> Instant {
        let latest = now + if now < self.busy_until { BUSY_TICK } else { IDLE_TICK };
        self.next = next_timer.map_or(latest, |at| at.clamp(now + BUSY_TICK, latest));
        self.next
    }
}
