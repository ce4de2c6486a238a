//! The steps by which one transaction spans partitions. `journal/trades.md` has the protocol.
//!
//! A decision is a write under the client's request ID. Every other step is one under its attempt's, which
//! has the same time. So a partition forgets the two together, and then refuses both for good.

use serde::{Deserialize, Serialize};

use crate::outcome::{ActionResult, Rejection};

/// What the other partitions of a trade have said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// All hold their keys, so the decider's own part decides.
    Prepared(Prepared),
    /// The condition with this number in the whole trade did not hold.
    Failed(u32),
    /// One could not do its part.
    Refused(Rejection),
    /// All their conditions hold, but an action cannot be done. It needs level 3.
    Stopped(Stopped),
    /// Like `Failed`, for a condition in this other keyspace than the decider's. It needs level 5.
    FailedIn(u32, String),
}

impl Verdict {
    /// Whether it is a failure that names the keyspaces in which it arose.
    pub(crate) fn names_keyspaces(&self) -> bool {
        match self {
            Self::Refused(rejection) | Self::Stopped(Stopped { rejection, .. }) => {
                matches!(rejection, Rejection::Elsewhere(_))
            }
            Self::FailedIn(..) => true,
            Self::Prepared(_) | Self::Failed(_) => false,
        }
    }
}

/// What a decider needs to tell whether its own part would have stopped one transaction sooner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopped {
    /// The first of the other parts' errors.
    pub rejection: Rejection,
    /// Whether that part comes before the decider's.
    pub is_before: bool,
    /// How many conditions and actions the parts before the decider's have.
    pub steps_before: (u32, u32),
}

/// What a decider needs to make the result of a whole trade from that of its own part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    /// How many conditions the parts before its own have.
    pub conditions_before: u32,
    /// What their actions will give.
    pub results_before: Vec<ActionResult>,
    /// The same for the parts after it.
    pub results_after: Vec<ActionResult>,
    /// When the first lifetime of an issued name among them is over.
    pub ends_ms: Option<u64>,
}
