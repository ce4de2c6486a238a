//! Notices that a node has had nothing to do for a while, which is when it gives memory back.

use std::time::Duration;

use edgeward_storage::Lsn;

use crate::Instant;
use crate::context::Context;
use crate::time::ms;

/// A little longer than a still log waits to be saved, so that the saving has begun.
const LULL: Duration = ms(6000);

#[derive(Default)]
pub(crate) struct Lull {
    /// The log's position and the reads served, and since when they have stood there.
    activity: (Lsn, u64),
    since: Instant,
    was_taken: bool,
}

impl Lull {
    pub(crate) fn observe(&mut self, cx: &Context) {
        let activity = (cx.journal.position().synced, cx.totals.reads);
        if activity != self.activity {
            *self = Self { activity, since: cx.now(), was_taken: false };
        }
    }

    /// True once in each lull.
    pub(crate) fn take(&mut self, now: Instant) -> bool {
        now - self.since >= LULL && !std::mem::replace(&mut self.was_taken, true)
    }
}
