//! Holds each stream's credit for bytes, until the node and its followers have dealt with them.
//! A stream that sends much then waits in its own admission queue, not in those that all share.

use tokio::sync::OwnedSemaphorePermit;

use crate::handle::Credit;

/// The longest that a late follower holds anything up. However slow it is, a stream may still send
/// ten megabytes a second.
const LONGEST_HOLD_US: u64 = 40_000;

/// The credit of the requests at each stage. The streams' own limits bound it.
#[derive(Default)]
pub(super) struct HeldCredit {
    unwritten: Vec<OwnedSemaphorePermit>,
    unsynced: Vec<OwnedSemaphorePermit>,
    synced: Vec<OwnedSemaphorePermit>,
    released_at_us: u64,
}

impl HeldCredit {
    pub(super) fn take(&mut self, credit: Credit) {
        self.unwritten.push(credit.bytes);
    }

    pub(super) fn handle_batch(&mut self) {
        self.unsynced.append(&mut self.unwritten);
    }

    pub(super) fn handle_synced(&mut self) {
        self.synced.append(&mut self.unsynced);
    }

    /// Called at the end of each turn.
    pub(super) fn release(&mut self, may_be_unwritten: bool, follower_is_late: bool, now_us: u64) {
        // They were reads, or were forwarded or refused.
        if !may_be_unwritten {
            self.unwritten.clear();
        }
        if !follower_is_late || now_us - self.released_at_us > LONGEST_HOLD_US {
            self.synced.clear();
            self.released_at_us = now_us;
        }
    }
}
