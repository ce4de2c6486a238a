//! The sizes of a node's windows, pieces and batches, and the level that it goes up to.

use edgeward_paxos::LogLimits;
use edgeward_schema::Level;

/// No operator chooses these. The simulator shrinks them, so that it reaches each with little data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Those of each partition's log.
    pub log: LogLimits,
    /// A state of up to this many pages goes with its offer, in one message.
    pub inline_pages: usize,
    /// A snapshot's pages are sent in pieces of about this size.
    pub piece_bytes: usize,
    /// How many pages its receiver asks for at once.
    pub window_pages: usize,
    /// The pages of a larger state go to its receiver's engine alone, even if a handoff waits for them.
    pub unlogged_bytes: usize,
    /// A state of this size keeps its recent slots through a save, for members that are a little behind.
    pub costly_snapshot_bytes: usize,
    /// Sealing is done in one go, so a partition that is being filled is saved ahead of its turn once
    /// this much has changed.
    pub unsealed_bytes: usize,
    /// Requests for partitions that are not in memory are refused while this many page reads wait.
    pub page_reads: usize,
    /// Requests wait in the admission queue while this much waits for the log's next sync, snapshots aside.
    pub log_batch_bytes: usize,
    /// Frames are cut at about this size.
    pub frame_bytes: usize,
    /// About so many trades may be in a partition's lines, or on their way there.
    pub trades_in_line: usize,
    /// The highest level that the node speaks.
    pub level: Level,
}

impl Limits {
    /// What a node uses.
    pub const USUAL: Self = Self {
        log: LogLimits::USUAL,
        inline_pages: 16,
        piece_bytes: 256 << 10,
        window_pages: 64,
        unlogged_bytes: 16 << 20,
        costly_snapshot_bytes: 1 << 20,
        unsealed_bytes: 8 << 20,
        page_reads: 4096,
        log_batch_bytes: 2 << 20,
        frame_bytes: 1 << 20,
        trades_in_line: 1024,
        level: Level::NEWEST,
    };
}
