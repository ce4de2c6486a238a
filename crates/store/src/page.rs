//! Pages, as the world outside a state sees them.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Names a page by the hash of its bytes.
///
/// A state never holds one page twice, but two partitions may hold the same page, so whoever
/// stores pages must keep each partition's apart.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId(#[serde(with = "postcard::fixint::le")] pub u128);

impl PageId {
    /// The name of the page that holds `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        // Players choose most of these bytes. With a hash that they could make collide, they could
        // give two pages one name, and so damage the partition on every replica at once.
        let hash = blake3::hash(bytes);
        Self(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

impl fmt::Debug for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Why a stored state cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    /// Stored bytes are missing or wrong.
    #[error("a partition's stored state is damaged: {0}")]
    Bytes(String),
    /// They pass their checksum, and make no sense to this release. Another replica's would not either.
    #[error("{0} cannot be decoded")]
    Undecodable(String),
}

/// Where one partition's sealed pages are kept.
pub trait Pages {
    /// The bytes saved under `id`. The state checks their hash.
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage>;

    /// Whether `id` can be read now. It is asked of pages that will soon be read, so one that is
    /// not at hand is worth reading in the background.
    fn is_at_hand(&mut self, _id: PageId) -> bool {
        true
    }
}

/// What must be saved, all or none, to bring the stored state up to date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealed {
    /// Replaces the previous head.
    pub head: Bytes,
    /// Pages that the previous head did not name.
    pub added: Vec<(PageId, Bytes)>,
    /// Pages that the previous head named, and this one does not.
    pub removed: Vec<PageId>,
}

/// Pages kept in memory.
#[derive(Clone, Debug, Default)]
pub struct MemoryPages(pub BTreeMap<PageId, Bytes>);

impl MemoryPages {
    /// Adds and removes the pages that a seal asks for.
    pub fn save(&mut self, sealed: &Sealed) {
        self.0.extend(sealed.added.iter().cloned());
        for id in &sealed.removed {
            self.0.remove(id);
        }
    }
}

impl Pages for MemoryPages {
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage> {
        self.0.get(&id).cloned().ok_or_else(|| Damage::Bytes(format!("page {id:?} is missing")))
    }
}
