//! The log sequence number, by which the log and the engine name a place in the log.

use serde::{Deserialize, Serialize};

/// A record's number. It counts the records ever appended to a disk; the first is 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Lsn(pub u64);
