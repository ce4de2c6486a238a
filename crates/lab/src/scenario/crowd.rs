//! The crowd that a scenario can ask for.

use serde::{Deserialize, Serialize};

/// Players on WebSockets at the first node, each with a token and a quiet watch of its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Crowd {
    /// Fewer come if that is over nine tenths of the limit on open files.
    pub(crate) players: u32,
    /// So many of them also watch one partition, which takes that many writes.
    pub(crate) raiders: u32,
    pub(crate) raid_writes_per_s: u32,
}
