//! Keeps a leader that has no agreed time from forgetting a result too early.
//!
//! Its own clock, the time that a disk has logged and the IDs of other writes may all be wrong. Only its
//! monotonic clock cannot be, so a result stays until that has counted a result time since its write came.

use std::collections::VecDeque;

use edgeward_cluster::{Instant, ms};
use edgeward_store::RequestId;

/// A result time is cut into this many periods, and a result may stay for one more.
const PERIODS: u64 = 8;

/// For each recent period, when it ends and the earliest time in an ID that came during it.
pub(super) struct RecentIds(VecDeque<(Instant, u64)>);

impl RecentIds {
    /// Any ID may have come just before `now`, here or at an earlier leader.
    pub(super) fn new(now: Instant) -> Self {
        Self([(now, 0)].into())
    }

    pub(super) fn note(&mut self, id: RequestId, ttl_ms: u64, now: Instant) {
        match self.0.back_mut() {
            _ if id == RequestId::REPEATABLE => {}
            Some((end, earliest_ms)) if now < *end => {
                *earliest_ms = id.issued_ms().min(*earliest_ms);
            }
            _ => self.0.push_back((now + ms(ttl_ms / PERIODS), id.issued_ms())),
        }
    }

    /// The latest horizon that forgets no ID which has come within the result time.
    pub(super) fn horizon_ms(&mut self, ttl_ms: u64, now: Instant) -> u64 {
        self.0.retain(|(end, _)| now <= *end + ms(ttl_ms));
        self.0.iter().map(|(_, earliest_ms)| *earliest_ms).min().unwrap_or(u64::MAX)
    }
}
