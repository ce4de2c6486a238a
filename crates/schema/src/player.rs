//! Who a player is to the core, and why it may be refused a name.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// The subject of a player token, as a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Player(NonZeroU64);

/// Why a player is given no new name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Shortage {
    #[error(
        "this player has created its share of partitions under chosen names, deleted ones included: \
         use one of those, or an issued name"
    )]
    ChosenNames,
    #[error("this player has its share of issued names in that zone, until their lifetimes end")]
    IssuedNames,
    #[error("the room that is left for new names is kept for servers")]
    Room,
}

impl Player {
    pub fn named(subject: &str) -> Self {
        let hash = *blake3::hash(subject.as_bytes()).as_bytes();
        let bits = u64::from_le_bytes(*hash.first_chunk().expect("32 bytes hold 8"));
        Self(NonZeroU64::new(bits).unwrap_or(NonZeroU64::MIN))
    }

    pub(crate) fn to_bytes(self) -> [u8; 8] {
        self.0.get().to_be_bytes()
    }
}
