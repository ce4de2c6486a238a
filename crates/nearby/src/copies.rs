//! Keeps copies of large answers from taking up the node.
//!
//! Readers share an answer here, but each is sent its own reply. A leader has spent its time for large answers on
//! the first alone. So the others together may take the time of one thread, and the excess is refused.

use std::sync::Arc;

use edgeward_store::Found;

/// About what a reply costs to make and to send.
const NANOS_PER_ITEM: u64 = 200;
const BYTES_PER_NANO: u64 = 2;
/// Copies that cost less are bounded well enough by the number of requests.
const LARGE_US: u64 = 30;
const BURST_US: u64 = 100_000;

/// An answer, as its readers share it.
#[derive(Clone)]
pub(crate) struct Shared {
    pub(crate) found: Arc<Found>,
    /// What one reader's reply costs.
    cost_us: u64,
}

impl Shared {
    pub(crate) fn new(found: Found) -> Self {
        let (items, bytes) = (found.finding.items().len(), found.finding.item_bytes());
        let nanos = items as u64 * NANOS_PER_ITEM + bytes as u64 / BYTES_PER_NANO;
        Self { found: Arc::new(found), cost_us: nanos / 1000 }
    }
}

/// Invariant: it is booked no further ahead than the burst and one copy.
#[derive(Default)]
pub(crate) struct CopyTime {
    booked_until_us: u64,
}

impl CopyTime {
    /// Whether one more reader may have the answer.
    pub(crate) fn take(&mut self, answer: &Shared, now_us: u64) -> bool {
        if answer.cost_us < LARGE_US {
            return true;
        }
        let has_time = self.booked_until_us <= now_us + BURST_US;
        if has_time {
            self.booked_until_us = self.booked_until_us.max(now_us) + answer.cost_us;
        }
        has_time
    }
}
