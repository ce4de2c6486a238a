//! The messages that copy a partition's state, compare it, and say why it moves.

use bytes::Bytes;
use edgeward_paxos::{Floor, Member, Slot, Snapshot};
use edgeward_store::PageId;
use serde::{Deserialize, Serialize};

use crate::Reason;

/// The steps of a snapshot. The receiver pulls what it lacks, so a snapshot can resume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotStep {
    /// The head, with all the pages if they are few.
    Offer {
        snapshot: Box<Snapshot>,
        pages: Vec<Bytes>,
    },
    Want {
        pages: Vec<PageId>,
        /// By the receiver's clock. It only puts one receiver's questions in order.
        asked_us: u64,
    },
    Pages(Vec<Bytes>),
    /// An offer whose head is too large to go with it, and is left empty. Its slices are asked for like pages. It needs level 5.
    Outline {
        snapshot: Box<Snapshot>,
        slices: Vec<PageId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferReason {
    pub reason: Reason,
}

/// What a leader tells the next one, which would like to know it but can do without.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub reason: Reason,
    pub gains: Gains,
}

impl From<Reason> for Handover {
    fn from(reason: Reason) -> Self {
        Self { reason, gains: Gains::default() }
    }
}

/// What following its requests has lately gained a partition: between zones, and between the sites of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gains {
    pub zone: Gain,
    pub site: Gain,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gain {
    /// How often the evidence for a move has been doubled, because earlier ones did not pay.
    pub doublings: u8,
    /// Whether the move before the last one paid.
    pub paid_before: bool,
    /// Whether the partition came to this place by following its requests.
    pub has_followed: bool,
    /// If so, the requests from here since then, less all others.
    pub balance: i32,
}

/// What the members of a partition tell each other to compare their state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Scrub {
    Question(Stretch),
    Answer {
        number: u64,
        checksum: u64,
    },
    /// To a member that the majority contradicts. It is named, in case the disk is another by now.
    Outvoted {
        member: Member,
        slot: Slot,
    },
}

/// Some keys of a partition, as they are after one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// Drawn at random, and repeated by the answers.
    pub number: u64,
    pub generation: u32,
    pub slot: Slot,
    pub start: Bytes,
}

impl SnapshotStep {
    /// The floor with which a node that has no record of the partition can take part.
    pub fn floor(&self) -> Option<&Floor> {
        self.offered().map(|snapshot| snapshot.intents.floor())
    }

    /// The snapshot that it begins, if any.
    pub fn offered(&self) -> Option<&Snapshot> {
        match self {
            Self::Offer { snapshot, .. } | Self::Outline { snapshot, .. } => Some(snapshot),
            Self::Want { .. } | Self::Pages(_) => None,
        }
    }
}
