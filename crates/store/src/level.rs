//! The level: which stored and sent forms may be written, and by which rules commands are applied.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A release speaks every level up to its own, and writes only what the cluster's level allows.
///
/// The default is level 1, which is that of everything stored before there were levels.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level {
    pub(crate) above_first: u8,
}

impl Level {
    /// This release's own.
    pub const NEWEST: Self = Self::FIFTH;
    /// The first at which a transaction may span partitions.
    pub const TRADES: Self = Self { above_first: 1 };
    /// The first whose rules and forms `559070fa` does not know. The changelog lists them.
    pub const THIRD: Self = Self { above_first: 2 };
    /// The first whose rules and forms `871cc16f` does not know. The changelog lists them.
    pub const FOURTH: Self = Self { above_first: 3 };
    /// The first whose rules and forms `bf22d2d2` does not know. The changelog lists them.
    pub const FIFTH: Self = Self { above_first: 4 };
    /// A command has six bits for it.
    const COUNT: u8 = 64;

    /// The level that users know by this number.
    pub fn new(number: u32) -> Option<Self> {
        let above_first = u8::try_from(number.checked_sub(1)?).ok()?;
        (above_first < Self::COUNT).then_some(Self { above_first })
    }

    /// Whether a feed has what links a partition's past: the birth of a match, a part of a trade that changes nothing,
    /// and the version before a restore.
    pub fn feeds_links(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether what is dated without an agreed time is marked so, and is dated again at the next one.
    #[inline]
    pub fn distrusts_guesses(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a player's write keeps other subjects from making the very same one under its request ID.
    #[inline]
    pub fn keeps_deeds(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a partition takes part in a trade whose ID is past its own result time, but not past the decider's.
    #[inline]
    pub fn graces_results(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a part of a trade that finds its partition full holds only its own keys, and is tried again as the last.
    pub fn asks_full_parts_last(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a trade's result names the keyspace of a condition that failed or a part that was rejected, if that is not its decider's.
    pub fn places_failed_conditions(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a trade that only reads has its result kept. An earlier leader would let those fill the budget for results.
    pub fn keeps_views(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a snapshot's head may be sent in slices.
    pub fn slices_heads(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether backups are of format 7, which `bf22d2d2` cannot read.
    pub fn dates_backups(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether the catalog says which whole restores are loaded, so that nodes can finish them, and which were published.
    pub fn finishes_restores(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether the catalog says which recorders lack a backup.
    pub fn marks_recorders(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a player's [timers](crate::timers) are named after its private request ID, and anybody's may be late.
    pub fn has_private_timers(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a partition tells a restore that is repeated that a later one has undone it.
    pub fn tells_of_undone_restores(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether an erasure refuses the request IDs up to its own time, in place of those in the spans that it has seen.
    pub fn dates_erasures(self) -> bool {
        self >= Self::FIFTH
    }

    /// Whether a replica saves that it has seen a timer, so that after a restart it waits for no silent leader.
    pub fn saves_timer_marks(self) -> bool {
        self >= Self::FIFTH
    }

    /// The reverse of [`Level::new`].
    pub fn number(self) -> u32 {
        u32::from(self.above_first) + 1
    }
}

impl fmt::Debug for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "level {}", self.number())
    }
}
