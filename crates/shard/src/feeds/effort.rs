//! Bounds the work that all of a node's groups and queues cause at one tick, however far behind they are.
//!
//! **The rule: what a batch's bytes do not show is counted here.** Those are the edits of large transactions, which the
//! node that a consumer has asked must decode one by one, and the timers that a look reads and cannot lend.

use std::time::Duration;

use edgeward_cluster::{Instant, TICK};

use crate::pacer::Pacer;

/// Each is several times what it costs a thread, since one node may hand out what several have read.
const PER_EDIT: Duration = Duration::from_nanos(2500);
const PER_TIMER: Duration = Duration::from_nanos(2500);
/// Pages that have been read are at hand only for a moment, so their looks may go further ahead.
const LEAD_OF_PAGES: Duration = TICK.saturating_mul(4);

pub(super) struct Effort {
    pacer: Pacer,
    ticks: usize,
}

impl Default for Effort {
    fn default() -> Self {
        Self { pacer: Pacer::new(TICK), ticks: 0 }
    }
}

impl Effort {
    pub(super) fn may_look(&self, now: Instant) -> bool {
        !self.pacer.is_busy(now + TICK)
    }

    pub(super) fn may_use_pages(&self, now: Instant) -> bool {
        !self.pacer.is_busy(now + LEAD_OF_PAGES)
    }

    pub(super) fn on_edits(&mut self, count: usize, now: Instant) {
        self.pacer.book(now, PER_EDIT * count as u32);
    }

    pub(super) fn on_timers_passed(&mut self, count: usize, now: Instant) {
        self.pacer.book(now, PER_TIMER * count as u32);
    }

    /// Puts another of these first at each tick, so that those that are far behind keep no other waiting for long.
    pub(super) fn in_turn<T>(&mut self, all: impl Iterator<Item = T>) -> Vec<T> {
        let mut all = Vec::from_iter(all);
        self.ticks = self.ticks.wrapping_add(1);
        let first = self.ticks.checked_rem(all.len()).unwrap_or(0);
        all.rotate_left(first);
        all
    }
}
