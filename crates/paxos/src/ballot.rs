//! The protocol's small values: who, which attempt, which slot, which partition.

use std::fmt;

use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

/// Names a partition for the life of the cluster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId(
    #[serde(with = "postcard::fixint::le")] pub u64,
    #[serde(with = "postcard::fixint::le")] pub u64,
);

impl PartitionId {
    /// As a key.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.0) << 64 | u128::from(self.1)).to_be_bytes()
    }

    /// Reads what [`Self::to_bytes`] gave.
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let number = u128::from_be_bytes(bytes);
        Self((number >> 64) as u64, number as u64)
    }
}

/// Names one of the disks that a node has had. A disk that may have forgotten something
/// gets a new one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u32);

impl Incarnation {
    /// That of every disk with which the cluster was founded.
    pub const FOUNDING: Self = Self(0);
}

/// A voter. Naming the disk as well as the node keeps a node that lost its promises from voting
/// in the name of the one that made them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Member {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl Member {
    /// The node, with the disk that it had when the cluster was founded.
    pub const fn founding(node: NodeId) -> Self {
        Self { node, incarnation: Incarnation::FOUNDING }
    }
}

/// The leadership of one node with one configuration. The fields are compared in order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Ballot {
    /// Raised only by the directory, when a name starts again with none of its past. Coming
    /// first, it makes the new generation's floor fence every ballot of the old.
    pub generation: u32,
    /// Raised by an election. Nobody leads round zero.
    pub round: u32,
    /// Who campaigned in that election.
    pub candidate: Member,
    /// The run of the candidate's process. An old disk may have forgotten that it used this round.
    pub run: u32,
    /// Raised by a handoff.
    pub hop: u32,
}

/// The run shares a number with the hop, because backups hold ballots that were made without one.
type Encoded = (u32, u32, Member, u64);

impl From<Ballot> for Encoded {
    fn from(Ballot { generation, round, candidate, run, hop }: Ballot) -> Self {
        (generation, round, candidate, u64::from(run) << 32 | u64::from(hop))
    }
}

impl From<Encoded> for Ballot {
    fn from((generation, round, candidate, both): Encoded) -> Self {
        Self { generation, round, candidate, run: (both >> 32) as u32, hop: both as u32 }
    }
}

impl Ballot {
    /// The ballot of a generation's first floor.
    pub const fn origin(generation: u32) -> Self {
        Self { generation, round: 0, candidate: Member::founding(NodeId(0)), run: 0, hop: 0 }
    }

    /// The ballot with which that run of `candidate` outbids this one.
    pub(crate) fn next_round(self, candidate: Member, run: u32) -> Self {
        Self { generation: self.generation, round: self.round + 1, candidate, run, hop: 0 }
    }

    /// The ballot of the next handoff.
    pub fn next_hop(self) -> Self {
        Self { hop: self.hop + 1, ..self }
    }

    /// Whether both descend from one election.
    pub fn same_round(self, other: Self) -> bool {
        Self { hop: 0, ..self } == Self { hop: 0, ..other }
    }
}

/// A place in a partition's log. The first is 1, so zero means "none".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Slot(pub u64);

impl Slot {
    /// The slot after this one.
    pub fn next(self) -> Self {
        self.plus(1)
    }

    /// The slot before this one.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// The slot `count` after this one.
    pub fn plus(self, count: usize) -> Self {
        Self(self.0.saturating_add(count as u64))
    }

    /// How many slots this is after `earlier`, or zero if it is not after it.
    pub fn since(self, earlier: Self) -> usize {
        self.0.saturating_sub(earlier.0) as usize
    }
}

/// Numbers a leader's rounds of confirmation. All reads that arrive between two flushes share one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ReadRound(pub u64);

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{:08x}", self.0 >> 32)
    }
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.incarnation {
            Incarnation::FOUNDING => write!(f, "{}", self.node),
            Incarnation(number) => write!(f, "{}#{number:x}", self.node),
        }
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.generation > 0 {
            write!(f, "g{}/", self.generation)?;
        }
        match self.round {
            0 => write!(f, "0"),
            round => write!(f, "{round}.{}.{}", self.candidate, self.hop),
        }
    }
}

macro_rules! debug_as_display {
    ($($name:ty),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}

debug_as_display!(PartitionId, Member, Ballot);
