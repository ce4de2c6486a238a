//! The names of a trace's stages, and what they mean to people.

use crate::Span;
use crate::span::Stage;

impl Span {
    /// A time that is too long for the field, which holds over an hour, is cut to fit.
    pub fn new(stage: Stage, micros: u64) -> Self {
        Self { stage: stage.into(), micros: micros.try_into().unwrap_or(u32::MAX) }
    }
}

impl Stage {
    /// As the `Server-Timing` header, the command line and the lab's reports have it.
    pub fn name(self) -> &'static str {
        self.words().0
    }

    /// What a request in this stage waits for.
    pub fn meaning(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Unspecified => ("unknown", "the node did not say"),
            Self::Retry => ("retry", "pauses between attempts, and attempts with no answer"),
            Self::Link => ("link", "the way to the node and back"),
            Self::Admission => ("admission", "the node's checks and its admission queue"),
            Self::Turn => ("turn", "waiting for the node's next turn"),
            Self::Lookup => ("lookup", "searching for the partition's leader"),
            Self::Creation => ("creation", "creating the partition"),
            Self::Redirect => ("redirect", "asking a node that no longer leads, or did not answer"),
            Self::Forward => ("forward", "the way to the leader on another node, and back"),
            Self::Handoff => ("handoff", "waiting for the partition to move"),
            Self::Election => ("election", "waiting for a leader to be elected"),
            Self::Sync => ("sync", "writing the log to a replica's disk"),
            Self::Replication => ("replication", "the way to the other replicas and back"),
            Self::Reply => ("reply", "the way from the node's turn to the connection"),
        }
    }
}
