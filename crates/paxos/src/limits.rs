//! How much a replica keeps, and has in flight.

/// Only tests use any but [`Self::USUAL`], so that they reach each limit with little data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LogLimits {
    /// How many slots may be proposed and not yet committed.
    pub window_slots: usize,
    /// The same in bytes.
    pub window_bytes: usize,
    /// How much is resent to one member at a time, at least.
    pub resend_bytes: usize,
    /// A member with a hole stops taking later slots at this size, which keeps its memory and its
    /// promises bounded. Commits that need it then wait for its snapshot.
    pub above_hole_bytes: usize,
    /// How many applied slots are kept for members that lag. A dead member claims this in every
    /// partition at once, so the owner calls `shrink` wherever a snapshot would be cheap.
    pub retained_slots: usize,
    /// The same in bytes.
    pub retained_bytes: usize,
}

impl LogLimits {
    /// What a node uses.
    pub const USUAL: Self = Self {
        window_slots: 16_384,
        window_bytes: 8 << 20,
        resend_bytes: 1 << 20,
        above_hole_bytes: 24 << 20,
        retained_slots: 4096,
        retained_bytes: 4 << 20,
    };

    /// How much to resend at a time while `open_bytes` are uncommitted. Each piece costs those commits
    /// a round trip, so pieces must not be small beside the window.
    pub(crate) fn piece_bytes(&self, open_bytes: usize) -> usize {
        self.resend_bytes.max(open_bytes.min(self.window_bytes) / 8)
    }
}
