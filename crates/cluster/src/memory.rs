//! A node's one memory budget, and the share of it that each use gets.
//!
//! The shares add up to 52 of 64 parts. The rest is for the table of partitions, the state engine,
//! each connection's buffers, the copies that are made on the way to the disk, and what the allocator has yet to give back.

/// How much memory a node may use. Every limit on bytes in memory is derived from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    total: usize,
}

impl MemoryBudget {
    /// The budget of a node that has been given no limit. A larger one enlarges only the cache,
    /// because longer queues would add delay and no throughput.
    pub const USUAL: Self = Self::new(4 << 30);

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
        self.parts(16) + self.total.saturating_sub(Self::USUAL.total) / 2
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

    /// How many replicas a node may be given. Each has a fixed record of about 1.3 KB.
    pub fn replicas(self) -> u32 {
        (self.total >> 11).try_into().unwrap_or(u32::MAX)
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

    fn parts(self, count: usize) -> usize {
        self.total.min(Self::USUAL.total) / 64 * count
    }
}
