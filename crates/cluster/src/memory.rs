//! A node's one memory budget, and the share of it that each use gets.
//!
//! The shares add up to 52 of 64 parts. The rest is for the table of partitions, the state engine,
//! each connection's buffers, the copies that are made on the way to the disk, and what the allocator has yet to give back.
//! Much of that does not shrink with the budget, so in a small one the cache makes up for it.
//!
//! **The rule: whatever grows with the partitions is in the cache or among the [tables](MemoryBudget::tables).** As those grow the
//! cache gives way, and once they are full the node is given no new partition.

/// What no share counts and a heavy load takes, however small the budget: peers' queues, the engine's saves and files, and threads' stacks.
const FIXED_BYTES: usize = 176 << 20;

/// How much memory a node may use. Every limit on bytes in memory is derived from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    total: usize,
}

impl MemoryBudget {
    /// The budget of a node that has been given no limit. A larger one enlarges only the cache,
    /// because longer queues would add delay and no throughput.
    pub const USUAL: Self = Self::new(4 << 30);

    /// About what a replica's fixed record takes, with its part in the records of leaders.
    pub const REPLICA_BYTES: usize = 1024;

    /// A budget of `total` bytes.
    pub const fn new(total: usize) -> Self {
        Self { total }
    }

    /// The whole budget.
    pub fn total(self) -> usize {
        self.total
    }

    /// For the state of partitions.
    pub fn cache(self) -> usize {
        self.parts(16) - self.shortfall() + self.total.saturating_sub(Self::USUAL.total) / 2
    }

    /// For what cannot be evicted: the replicas' records, and what feeds and queues keep for each partition.
    pub fn tables(self) -> usize {
        self.total / 2
    }

    /// What is left for the cache beside so many bytes of tables, unless that is all of it.
    pub fn cache_beside(self, table_bytes: usize) -> Option<usize> {
        let left = (self.total / 8 * 5)
            .saturating_sub(self.shortfall() + table_bytes)
            .max(self.total / 16);
        (left < self.cache()).then_some(left)
    }

    /// For everything that waits for the disk: log records that are not synced, saves that are not
    /// written, the pages of arriving snapshots, and changed state that no longer fits in the cache.
    pub fn write_backlog(self) -> usize {
        self.parts(8)
    }

    /// For the slots that a follower cannot apply yet, because it lacks an earlier one.
    pub fn unapplied_slots(self) -> usize {
        self.parts(2)
    }

    /// For the requests that the node has yet to answer.
    pub fn requests(self) -> usize {
        self.parts(2)
    }

    /// For the answers that are kept for reads that may be old.
    pub fn kept_answers(self) -> usize {
        self.parts(1)
    }

    /// For what the gets of proposed transactions may add to the remembered results.
    pub fn pending_results(self) -> usize {
        self.parts(2)
    }

    /// For the results of trades' parts, which their coordinator keeps until it answers.
    pub fn trade_results(self) -> usize {
        self.parts(2)
    }

    /// For the bodies of unary and HTTP requests. Large unread replies have a pool of the same
    /// size, which is part of [`Self::unread_replies`].
    pub fn uploads(self) -> usize {
        self.parts(3)
    }

    /// For what every gRPC and HTTP request holds besides its body.
    pub fn request_heads(self) -> usize {
        self.parts(3)
    }

    /// For input that no handler has read, and for streams' messages that have not arrived whole.
    pub fn unread_input(self) -> usize {
        self.parts(3)
    }

    /// For the requests that have shown no valid token, and their responses.
    pub fn tokenless(self) -> usize {
        self.parts(2)
    }

    /// How many connections may have shown a token. Each has buffers of up to about 100 KB.
    pub fn connections(self) -> u32 {
        (self.total / (400 << 10)).try_into().unwrap_or(u32::MAX)
    }

    /// How many replicas a node may be given.
    pub fn replicas(self) -> u32 {
        (self.tables() / Self::REPLICA_BYTES).try_into().unwrap_or(u32::MAX)
    }

    /// How many connections each port may have that have not authenticated.
    pub fn unauthenticated_connections(self) -> usize {
        self.total.min(Self::USUAL.total) >> 21
    }

    /// For all the replies that clients have not read.
    pub fn unread_replies(self) -> usize {
        self.parts(4)
    }

    /// For the changes that the node keeps for its clients' watches.
    pub fn recent_changes(self) -> usize {
        self.parts(1)
    }

    /// For each of the three queues in which peers' messages wait: for the node's turn, for the
    /// scheduler, and for a partition's pages.
    pub fn peer_queue(self) -> usize {
        self.parts(1)
    }

    /// By how much the parts that no share has fall short of the fixed uses.
    fn shortfall(self) -> usize {
        FIXED_BYTES.saturating_sub(self.parts(12)).min(self.parts(10))
    }

    fn parts(self, count: usize) -> usize {
        self.total.min(Self::USUAL.total) / 64 * count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_way_to_the_fixed_uses_and_to_the_tables() {
        let of = |mebibytes: usize| MemoryBudget::new(mebibytes << 20);
        assert_eq!([512, 1024, 4096].map(|it| of(it).cache() >> 20), [48, 256, 1024]);
        let beside = |mebibytes: usize| of(4096).cache_beside(mebibytes << 20).map(|it| it >> 20);
        assert_eq!([1536, 2048, 4096].map(beside), [None, Some(512), Some(256)]);
    }
}
