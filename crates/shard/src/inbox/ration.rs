//! The share that clients keep of a node that puts repairs first.
//!
//! **No load can make it cost more than a few small requests a second, none of which starts an election,
//! a search or a move.** So a light load is still served, and a heavy one takes no time from the repairs.

use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_schema::{Operation, Request};

const SPACING: Duration = ms(500);
/// A starved node reads in one turn all that a second has brought.
const BURST: u32 = 2;
const MOST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Ration {
    /// When it will be whole again.
    whole_at: Instant,
}

impl Ration {
    /// Returns whether the request is within the share, and if so counts it.
    pub(super) fn take(
        &mut self,
        request: &Request,
        has_leader: impl FnOnce() -> bool,
        now: Instant,
    ) -> bool {
        let is_taken = !crate::sw("NORATION")
            && self.whole_at <= now + SPACING * (BURST - 1)
            && matches!(request.operation, Operation::Read(_) | Operation::Write { .. })
            && (request.size() <= MOST_BYTES && has_leader());
        if is_taken {
            self.whole_at = self.whole_at.max(now) + SPACING;
        }
        is_taken
    }
}
