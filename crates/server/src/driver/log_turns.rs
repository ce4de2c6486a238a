//! When the log is given its next batch.
//!
//! Starting a sync the moment that the last one ends is best on a disk of one's own. On a shared
//! one it keeps the device's queue full, so that every node's syncs wait behind everybody else's.
//! So after slow syncs the log rests a little, and after fast ones too little to notice.

const LONGEST_PERIOD_US: u64 = 2700;

#[derive(Default)]
pub(super) struct LogTurns {
    is_busy: bool,
    began_us: u64,
    mean_sync_us: u64,
    rest_ends_us: Option<u64>,
}

impl LogTurns {
    pub(super) fn may_begin(&mut self, now_us: u64) -> bool {
        self.rest_ends_us.take_if(|end_us| *end_us <= now_us);
        !self.is_busy && self.rest_ends_us.is_none()
    }

    pub(super) fn begin(&mut self, now_us: u64) {
        (self.is_busy, self.began_us) = (true, now_us);
    }

    pub(super) fn end(&mut self, took_us: u64) {
        self.mean_sync_us = (15 * self.mean_sync_us + took_us) / 16;
        let period_us = (self.mean_sync_us * 3).min(LONGEST_PERIOD_US);
        (self.is_busy, self.rest_ends_us) = (false, Some(self.began_us + period_us));
    }

    pub(super) fn rest_ends_us(&self) -> u64 {
        self.rest_ends_us.unwrap_or(u64::MAX)
    }
}
