//! Says whether the making of a segment is in time, so that it may keep to the disk's pace.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The log's position, as the maker of segments sees it. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Deadline(Arc<AtomicU64>);

impl Deadline {
    pub(super) fn set(&self, position: u64) {
        self.0.store(position, Relaxed);
    }

    /// Makes every job late, until the next position is set.
    pub(super) fn hurry(&self) {
        self.set(u64::MAX);
    }

    /// `done` is the share of a job that must end before the log has passed through `during`.
    /// It aims to be done when the log is half way.
    pub(super) fn is_ahead(&self, done: f64, during: Range<u64>) -> bool {
        let passed = self.0.load(Relaxed).saturating_sub(during.start);
        done > 2.0 * passed as f64 / (during.end - during.start) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_ahead_only_while_twice_as_far_as_the_log() {
        let deadline = Deadline::default();
        deadline.set(1200);
        assert!(deadline.is_ahead(0.5, 1000..2000) && !deadline.is_ahead(0.3, 1000..2000));
        deadline.hurry();
        assert!(!deadline.is_ahead(0.99, 1000..2000));
    }
}
