//! What a node and its keepers say to each other about how far its disk has come.

use edgeward_paxos::Member;
use edgeward_storage::Lsn;
use serde::{Deserialize, Serialize};

/// One run of a node had synced its log this far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub run_id: u32,
    pub through: Lsn,
    /// Higher than that of any other run's mark that this one has replaced.
    pub era: u32,
    /// Whether its keeper has been relieved since it took the mark, and so may have been left out of listings.
    pub has_lapsed: bool,
}

impl Mark {
    /// The most keepers that a mark has.
    pub const KEEPERS: usize = 6;
    /// The most runs in a disk's history. Marks of earlier ones are told by their era.
    pub const RUNS: usize = 32;

    /// What a run lists once it knows that its disk has gone back. No disk contains it.
    pub fn void(run_id: u32) -> Self {
        Self { run_id, through: Lsn(u64::MAX), era: 0, has_lapsed: false }
    }

    pub fn is_void(self) -> bool {
        self.through == Lsn(u64::MAX)
    }

    /// Whether a disk that has come this far holds all that `other` stands for.
    pub fn covers(self, other: Self) -> bool {
        self.run_id == other.run_id && self.through >= other.through
    }
}

/// A message about the mark of one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keeping {
    /// Asks a keeper for the sender's mark.
    Read,
    /// Asks it to hold `new`, if it holds `expected` or an earlier mark of the same run.
    Swap { expected: Option<Mark>, new: Mark },
    /// Answers the run `run_id` with what the keeper has synced.
    Held { run_id: u32, mark: Option<Mark> },
    /// Tells a fellow keeper, which may be new, what the sender holds for a disk that has fallen silent.
    Offer { disk: Member, mark: Mark },
    /// Asks a keeper that has not answered to hold `new`, unless its mark is of none of the `runs` in the sender's history.
    Succeed { runs: [u32; Mark::RUNS], new: Mark },
    /// As `Held`, from a keeper whose present run was given a mark by the disk itself. It needs level 3.
    HeldFirsthand { run_id: u32, mark: Option<Mark> },
}
