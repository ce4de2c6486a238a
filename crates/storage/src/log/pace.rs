//! Spreads the making of a segment over the time until it is needed.
//!
//! A sync waits for everything that the disk has been given before it. A segment that is written in
//! one burst would therefore be the tail of every commit on that disk.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Short, since a log that suddenly speeds up may have to wait this much longer.
const REST: Duration = Duration::from_millis(8);

/// The log's position, as the maker of segments sees it. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Pace(Arc<AtomicU64>);

impl Pace {
    pub(super) fn set(&self, position: u64) {
        self.0.store(position, Relaxed);
    }

    /// Ends all resting, until the next position is set.
    pub(super) fn hurry(&self) {
        self.set(u64::MAX);
    }

    /// `done` is the share of a job that must end before the log has passed through `during`.
    pub(super) fn rest_if_ahead(&self, done: f64, during: Range<u64>) {
        if self.is_ahead(done, during) {
            std::thread::sleep(REST);
        }
    }

    /// It aims to be done when the log is half way.
    fn is_ahead(&self, done: f64, during: Range<u64>) -> bool {
        let passed = self.0.load(Relaxed).saturating_sub(during.start);
        done > 2.0 * passed as f64 / (during.end - during.start) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_only_while_twice_as_far_as_the_log() {
        let pace = Pace::default();
        pace.set(1200);
        assert!(pace.is_ahead(0.5, 1000..2000) && !pace.is_ahead(0.3, 1000..2000));
        pace.hurry();
        assert!(!pace.is_ahead(0.99, 1000..2000));
    }
}
