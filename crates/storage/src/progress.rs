//! What the log's thread and the saver's tell each other.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::Lsn;

/// How far the log and the engine have durably come. Each writes down the other's progress with
/// its own data, so neither can be swapped for an older self unnoticed.
#[derive(Default)]
pub(crate) struct Progress {
    synced: AtomicU64,
    checkpoints: AtomicU64,
}

impl Progress {
    pub(crate) fn synced(&self) -> Lsn {
        Lsn(self.synced.load(Ordering::Acquire))
    }

    pub(crate) fn set_synced(&self, last: Lsn) {
        self.synced.store(last.0, Ordering::Release);
    }

    pub(crate) fn checkpoints(&self) -> u64 {
        self.checkpoints.load(Ordering::Acquire)
    }

    pub(crate) fn set_checkpoints(&self, count: u64) {
        self.checkpoints.store(count, Ordering::Release);
    }
}
