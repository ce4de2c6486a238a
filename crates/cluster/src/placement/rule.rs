//! The reasons for which a partition is placed differently.

use edgeward_schema::Reason;

/// Why a partition should be somewhere else, the most pressing reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A member's disk is gone or in doubt. It is replaced with no other change, because any other
    /// change would wait for more nodes, and the next disk could be lost meanwhile.
    ReplaceDisk,
    /// A client has asked for a move.
    Move,
    /// The partition's requests come from another site.
    Follow,
    /// The leader is stopping or draining.
    Drain,
    /// The leader is slow or its disk is failing, or its zone can no longer hold the partition.
    Relieve,
    /// The partition is pinned to another site.
    Pin,
    /// A member is lost or draining, members share a host or a site, or a nearer zone could hold a group.
    Repair,
    /// The leader's node is busy, crowded or starved, or often stands still, and another would do better.
    Shed,
    /// An earlier node of the leader's site has room for the partition.
    Pack,
    /// The partition has stayed where it was moved, so it takes its leader's copyset for followers.
    /// Otherwise every node would in time share partitions with every other, and frames would be thin.
    JoinCopyset,
    /// A node that was added to the cluster takes a follower's place.
    Fill,
}

impl Rule {
    /// What clients and operators are told.
    pub fn reason(self) -> Reason {
        match self {
            Self::ReplaceDisk | Self::Repair => Reason::Repaired,
            Self::Move | Self::Pin => Reason::Asked,
            Self::Follow => Reason::Followed,
            Self::Drain => Reason::Drained,
            Self::Relieve => Reason::Relieved,
            Self::Shed | Self::Pack | Self::JoinCopyset | Self::Fill => Reason::Balanced,
        }
    }
}
