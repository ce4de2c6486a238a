//! Bounds the memory that a leader's proposed transactions will take once they are applied.
//!
//! A get costs its sender a few bytes, and may add a megabyte to its transaction's result on every
//! replica. The store's budget bounds that for one partition. The node's other limits see a result
//! only after it is applied, when it is too late to refuse it, so a burst over many partitions would
//! exhaust the memory. A leader therefore reserves room for a result before it proposes the write.

use edgeward_paxos::Slot;

/// Results up to this size are bounded well enough by the number of requests.
const SMALL_RESULT_BYTES: usize = 4 << 10;

/// Consecutive proposals, whose reservations are released together.
#[derive(Default)]
struct Batch {
    last: Slot,
    reserved: u32,
    largest_body: u32,
}

/// One partition's writes that are proposed and not yet applied. Two batches stand for a queue of
/// them, so that a write allocates nothing here: `newer` fills until all of `older` is applied.
#[derive(Default)]
pub(super) struct PendingResults {
    older: Batch,
    newer: Batch,
}

impl PendingResults {
    /// Whether a result of `bytes` may be reserved, on a node that has `free` bytes left. A
    /// partition may hold only as much as it leaves free, so a greedy one is refused first.
    pub(super) fn has_room(&self, bytes: usize, free: usize) -> bool {
        bytes <= SMALL_RESULT_BYTES || self.reserved() + bytes <= free
    }

    /// Records a proposal, and returns how much it has reserved.
    pub(super) fn push(&mut self, slot: Slot, body_bytes: usize, result_bytes: usize) -> usize {
        let reserved = if result_bytes > SMALL_RESULT_BYTES { result_bytes } else { 0 };
        self.newer.last = slot;
        self.newer.reserved += reserved as u32;
        self.newer.largest_body = self.newer.largest_body.max(body_bytes as u32);
        reserved
    }

    /// Returns how much is released now that the slots up to `applied` are applied.
    pub(super) fn release_through(&mut self, applied: Slot) -> usize {
        let before = self.reserved();
        for _ in 0..2 {
            if self.older.last <= applied {
                self.older = std::mem::take(&mut self.newer);
            }
        }
        before - self.reserved()
    }

    pub(super) fn reserved(&self) -> usize {
        (self.older.reserved + self.newer.reserved) as usize
    }

    /// No pending write stores a value that is larger than this.
    pub(super) fn largest_body(&self) -> usize {
        self.older.largest_body.max(self.newer.largest_body) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const SHARE: usize = 128 * MIB;

    #[test]
    fn a_greedy_partition_leaves_room_for_others() {
        let (mut greedy, mut total, mut slot) = (PendingResults::default(), 0, Slot(0));
        while greedy.has_room(MIB, SHARE - total) {
            slot = slot.next();
            total += greedy.push(slot, 20, MIB);
        }
        assert_eq!(total, SHARE / 2);
        assert!(PendingResults::default().has_room(MIB, SHARE - total));
        assert!(greedy.has_room(SMALL_RESULT_BYTES, 0));
    }

    #[test]
    fn nothing_is_released_early_and_everything_is_in_the_end() {
        let mut pending = PendingResults::default();
        pending.push(Slot(1), 20, MIB);
        pending.push(Slot(2), 9000, MIB);
        assert_eq!((pending.release_through(Slot(1)), pending.largest_body()), (0, 9000));
        pending.push(Slot(3), 30, MIB);
        assert_eq!((pending.release_through(Slot(2)), pending.largest_body()), (2 * MIB, 30));
        pending.push(Slot(4), 20, MIB);
        assert_eq!((pending.release_through(Slot(4)), pending.largest_body()), (2 * MIB, 0));
    }
}
