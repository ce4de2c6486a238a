//! Spares a node the work of refusing a flood.
//!
//! To refuse a call, a node must still receive, decrypt and decode it. So once a call has failed for
//! overload with no retries left in the budget, its partition's new calls fail here for a moment.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// Less than a node lets calls wait before it refuses any, so that it does not run out of work.
const THROTTLE_FOR: Duration = Duration::from_millis(20);

/// Until when each partition is throttled.
#[derive(Default)]
pub(super) struct Throttled(HashMap<u64, Instant>);

impl Throttled {
    pub(super) fn add(&mut self, partition: u64, now: Instant) {
        self.0.entry(partition).or_insert(now + THROTTLE_FOR);
    }

    pub(super) fn contains(&self, partition: u64) -> bool {
        self.0.contains_key(&partition)
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, until| now < *until);
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }
}
