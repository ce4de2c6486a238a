//! Notices that a node has had nothing to do for a while, which is when it gives memory back.

use std::time::Duration;

use edgeward_cluster::{Instant, Totals, ms};
use edgeward_storage::Lsn;

use crate::disk::Disk;

/// A little longer than a still log waits to be saved, so that the saving has begun.
const IDLE_AFTER: Duration = ms(6000);
/// Once this much more has been saved, there is enough to let go for another pass to be worth it.
const SAVED_SINCE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct Idleness {
    /// The log's position and the reads served, and since when they have stood there.
    activity: (Lsn, u64),
    since: Instant,
    /// How much had been saved when it was last taken.
    taken_at: Option<u64>,
}

impl Idleness {
    pub(crate) fn observe(&mut self, disk: &Disk, totals: &Totals, now: Instant) {
        let activity = (disk.position().synced, totals.reads);
        if activity != self.activity {
            *self = Self { activity, since: now, taken_at: None };
        }
    }

    /// True once each time that the node falls idle, and again if much was saved late. Leaders
    /// announce their last commits as they clear out, which brings those states back into their
    /// followers' memory.
    pub(crate) fn take(&mut self, disk: &Disk, now: Instant) -> bool {
        let saved = disk.engine().bytes_written();
        let is_due = now - self.since >= IDLE_AFTER
            && self.taken_at.is_none_or(|before| saved - before > SAVED_SINCE_BYTES);
        if is_due {
            self.taken_at = Some(saved);
        }
        is_due
    }
}
