//! What the checks found.

use serde::{Deserialize, Serialize};

/// A verdict keeps this many violations of each kind in full, and only counts the rest. A limit on
/// all kinds together would let a flood of unanswered requests hide one lost write.
const EXAMPLES_PER_KIND_MAX: usize = 4;

/// The result of checking some partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Partitions checked.
    pub partitions: u64,
    /// Records checked.
    pub operations: u64,
    /// Writes whose outcome was never learned.
    pub unknown_writes: u64,
    /// Versions that one of several such writes must have made. The keys that those touch are held
    /// to weaker checks until they are next seen.
    pub doubtful_versions: u64,
    /// Partitions that Porcupine judged too.
    pub porcupine_partitions: u64,
    /// Operations in those.
    pub porcupine_operations: u64,
    /// Partitions on which Porcupine ran out of time.
    pub porcupine_undecided: u64,
    /// Violations found. Each check stops at a partition's first, since the rest follow from it.
    pub violations: u64,
    /// The first few of each kind.
    pub examples: Vec<Violation>,
}

impl Verdict {
    /// Whether every check passed.
    pub fn passed(&self) -> bool {
        self.violations == 0
    }

    /// Counts a violation.
    pub fn add(&mut self, violation: Violation) {
        self.violations += 1;
        self.keep(violation);
    }

    /// Joins the verdicts on two sets of partitions.
    pub fn merge(mut self, other: Self) -> Self {
        self.partitions += other.partitions;
        self.operations += other.operations;
        self.unknown_writes += other.unknown_writes;
        self.doubtful_versions += other.doubtful_versions;
        self.porcupine_partitions += other.porcupine_partitions;
        self.porcupine_operations += other.porcupine_operations;
        self.porcupine_undecided += other.porcupine_undecided;
        self.violations += other.violations;
        other.examples.into_iter().for_each(|violation| self.keep(violation));
        self
    }

    fn keep(&mut self, violation: Violation) {
        let alike = self.examples.iter().filter(|example| example.kind == violation.kind);
        if alike.count() < EXAMPLES_PER_KIND_MAX {
            self.examples.push(violation);
        }
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("partition {partition}: {kind}: {evidence}")]
pub struct Violation {
    /// Where.
    pub partition: u32,
    /// The likeliest name for it. That something is wrong is certain.
    pub kind: Kind,
    /// The operations that show it.
    pub evidence: String,
}

/// The ways in which a history can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Kind {
    #[error("a read missed something that was answered before it began")]
    StaleRead,
    #[error("an acknowledged write was lost")]
    LostWrite,
    #[error("a write was ordered before something that was answered before it began")]
    OutOfOrder,
    #[error("a request was applied twice")]
    AppliedTwice,
    #[error("a refused write was applied")]
    RefusedButApplied,
    #[error("no write can have made a version that was seen")]
    UnexplainedVersion,
    #[error("an answer does not fit the writes before it")]
    WrongAnswer,
    #[error("items were created or destroyed")]
    NotConserved,
    #[error("a watch missed, repeated, reordered or invented a change")]
    BrokenWatch,
    #[error("a request went unanswered while everything was reachable")]
    Unanswered,
    #[error("the partition was not read back in full after its last write")]
    NotReadBack,
    #[error("Porcupine finds no linearization")]
    NotLinearizable,
}

/// A violation in the partition at hand.
pub(crate) struct Breach(pub(crate) Kind, pub(crate) String);
