//! Decides which work a shard has the memory for.
//!
//! Whatever a shard writes stays in memory until the disk has it, so a slow disk would fill any
//! amount. All of it counts against one share of the budget, the *write backlog*. As that fills, the
//! shard puts off one kind of work after another. The disk empties it with no help from any peer.

use edgeward_cluster::MemoryBudget;

use crate::disk::{Disk, Readers};

/// Work that adds to the write backlog, in the order in which it is put off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// Saving a partition, for a checkpoint or to evict it.
    Save,
    /// Reading a replica's offloaded values back. They are soon logged or saved again.
    Reload,
    /// Reading a partition into the cache for a request.
    Load,
    /// Storing the pages of a snapshot. A repair goes on while requests hold the cache over its size.
    Snapshot,
    /// Taking a request, from a client or a peer.
    Request,
    /// Accepting another leader's values. That leader does not feel this node's backlog, so a
    /// follower can bound it only by dropping Accepts.
    Accept,
}

/// The write backlog, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteBacklog {
    /// What has been given to the log or the engine.
    queued: usize,
    /// The part of that which is in the log's next batch.
    next_batch: usize,
    /// Cached state beyond the cache's size, which must be saved before it can be evicted.
    cache_excess: usize,
}

impl WriteBacklog {
    #[inline]
    pub(super) fn new(disk: &Disk, cache_excess: usize) -> Self {
        let queued = disk.wal().unsynced_bytes() + disk.engine().unsaved_bytes();
        Self { queued, next_batch: disk.wal().next_batch_bytes(), cache_excess }
    }

    pub(crate) fn bytes(self) -> usize {
        self.queued + self.cache_excess
    }

    /// Whether the cache is further over its size than eviction, while it keeps up, would let it be.
    #[inline]
    pub(super) fn is_cache_crowded(self, budget: MemoryBudget) -> bool {
        self.cache_excess > budget.write_backlog() / 4
    }

    /// A committed slot cannot be refused, so its pages are what must wait. They stop only for
    /// saves, which end with no page's help.
    pub(crate) fn readers(self, budget: MemoryBudget) -> Readers {
        if !self.is_cache_crowded(budget) {
            Readers::All
        } else if self.has_room_for(Work::Save, budget) {
            Readers::InTurn
        } else {
            Readers::Nobody
        }
    }

    #[inline]
    pub(super) fn has_room_for(self, work: Work, budget: MemoryBudget) -> bool {
        self.room_for(work, budget).is_some()
    }

    /// By how much the backlog may surely grow before this work is put off. `None` if it is already.
    #[inline]
    pub(super) fn room_for(self, work: Work, budget: MemoryBudget) -> Option<usize> {
        let quarter = budget.write_backlog() / 4;
        let under = |quarters: usize, bytes| (quarters * quarter).checked_sub(bytes);
        let room = match work {
            // A save only moves bytes from the cache to the queue, and it is what makes room.
            Work::Save => return under(1, self.queued),
            Work::Reload => under(1, self.bytes()),
            Work::Load => under(2, self.bytes()),
            Work::Snapshot => under(2, self.queued).min(under(4, self.bytes())),
            Work::Request => under(3, self.bytes()),
            Work::Accept => under(4, self.bytes()),
        };
        // A batch is one buffer, which for a moment takes three times its size as it grows.
        room.min((quarter / 2).checked_sub(self.next_batch))
    }
}
