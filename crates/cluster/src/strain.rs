//! The work that others' failures leave to a node, which makes it late although nothing is wrong with it.

/// What a shard tells its cluster of that work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Strain {
    /// It has lately had a storm of work, and another zone's loss or return explains that. It then finds
    /// no further neighbour slow.
    pub is_busy_with_outage: bool,
    /// It has lately taken over from a leader that had failed or was slow. If it is only busy with that,
    /// it does not step aside as slow itself.
    pub has_taken_over: bool,
}
