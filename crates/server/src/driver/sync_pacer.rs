//! Rests the log between syncs when they are slow.
//!
//! Logs that share a disk and sync back to back keep it saturated, however little they write. With
//! rests the disk has time to spare, and a commit waits less in all. A quick disk earns no rest.

/// Syncs start this many times their own length apart.
const LENGTHS_APART: u64 = 4;
/// But never more than 3.4 flush windows apart, so that a batch gathers three turns at most.
const MOST_TENTHS_OF_WINDOW: u64 = 34;

pub(super) struct SyncPacer {
    longest_period_us: u64,
    mean_sync_us: u64,
    began_us: u64,
    is_holding_back: bool,
}

impl SyncPacer {
    pub(super) fn new(window_us: u64) -> Self {
        let longest_period_us = window_us * MOST_TENTHS_OF_WINDOW / 10;
        Self { longest_period_us, mean_sync_us: 0, began_us: 0, is_holding_back: false }
    }

    /// Whether an idle log may take a batch now. If not, [`Self::due_us`] says when to ask again.
    pub(super) fn allows_batch(&mut self, now_us: u64) -> bool {
        self.is_holding_back = now_us < self.end_us();
        !self.is_holding_back
    }

    pub(super) fn is_holding_back(&self) -> bool {
        self.is_holding_back
    }

    pub(super) fn due_us(&self) -> u64 {
        if self.is_holding_back { self.end_us() } else { u64::MAX }
    }

    pub(super) fn note_batch(&mut self, now_us: u64) {
        self.began_us = now_us;
    }

    pub(super) fn note_sync(&mut self, took_us: u64) {
        self.mean_sync_us = (15 * self.mean_sync_us + took_us) / 16;
    }

    fn end_us(&self) -> u64 {
        self.began_us + (LENGTHS_APART * self.mean_sync_us).min(self.longest_period_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pacer_after_syncs(window_us: u64, took_us: u64) -> SyncPacer {
        let mut pacer = SyncPacer::new(window_us);
        (0..200).for_each(|_| pacer.note_sync(took_us));
        pacer.note_batch(1_000_000);
        pacer
    }

    #[test]
    fn a_slow_disk_rests_for_a_bounded_time_and_asks_for_a_turn_then() {
        let mut pacer = pacer_after_syncs(1000, 50_000);
        assert!(!pacer.allows_batch(1_002_000));
        assert_eq!(pacer.due_us(), 1_003_400);
        assert!(pacer.allows_batch(1_003_400));
        assert_eq!(pacer.due_us(), u64::MAX);
    }

    #[test]
    fn a_quick_disk_or_a_node_without_a_window_does_not() {
        assert!(pacer_after_syncs(1000, 150).allows_batch(1_001_000));
        assert!(pacer_after_syncs(0, 50_000).allows_batch(1_000_000));
    }
}
