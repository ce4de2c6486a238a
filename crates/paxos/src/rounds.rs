//! Many partitions' Confirms, or their answers, as one message.
//!
//! **It stands for exactly the messages that were put into it, in their order.** Each is made by its replica and given
//! to its replica as if it had travelled alone, so no rule is repeated here. Only the way between them is shared.

use serde::{Deserialize, Serialize};

use crate::{Ballot, Message, PartitionId, ReadRound, Slot};

/// That is about 40 KB.
const MOST_ENTRIES: usize = 1024;
/// A stripe of a wave has about so many for each peer.
const FIRST_ENTRIES: usize = 16;

/// One partition's [`Message::Confirm`] or [`Message::Confirmed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Round {
    partition: PartitionId,
    ballot: Ballot,
    round: ReadRound,
    /// `None` in an answer.
    commit: Option<Slot>,
}

impl Round {
    /// `None` for any other message.
    #[inline]
    pub(crate) fn of(partition: PartitionId, message: &Message) -> Option<Self> {
        let (ballot, round, commit) = match *message {
            Message::Confirm { ballot, round, commit } => (ballot, round, Some(commit)),
            Message::Confirmed { ballot, round } => (ballot, round, None),
            _ => return None,
        };
        Some(Self { partition, ballot, round, commit })
    }

    /// Whose it is.
    #[inline]
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// What it stands for.
    #[inline]
    pub fn message(&self) -> Message {
        match *self {
            Self { ballot, round, commit: Some(commit), .. } => {
                Message::Confirm { ballot, round, commit }
            }
            Self { ballot, round, commit: None, .. } => Message::Confirmed { ballot, round },
        }
    }
}

/// Those for one member. Questions and answers are kept apart, since only answers need their sender's run to count.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rounds(Vec<Round>);

impl Rounds {
    pub(crate) fn new() -> Self {
        Self(Vec::with_capacity(FIRST_ENTRIES))
    }

    /// Whether both hold questions, or both answers.
    #[inline]
    pub(crate) fn is_like(&self, more: &[Round]) -> bool {
        let kind = |all: &[Round]| all.first().map(|it| it.commit.is_some());
        kind(&self.0) == kind(more)
    }

    #[inline]
    pub(crate) fn has_room_for(&self, more: &[Round]) -> bool {
        self.0.len() + more.len() <= MOST_ENTRIES
    }

    #[inline]
    pub(crate) fn extend(&mut self, more: &[Round]) {
        self.0.extend_from_slice(more);
    }

    /// In order.
    #[inline]
    pub fn entries(&self) -> &[Round] {
        &self.0
    }

    /// Whether any of them counts towards a quorum.
    pub fn has_vote(&self) -> bool {
        self.0.iter().any(|it| it.message().is_vote())
    }
}
