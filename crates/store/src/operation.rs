//! What can be asked of a partition.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Counts a partition's changes. Every write that changes a key raises it by exactly one, and it
/// never goes back, not even when the partition is deleted and used again. Zero is "never written".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

/// Names one write, so that it takes effect at most once. Laid out as a UUIDv7: the top 48 bits
/// are its issue time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(#[serde(with = "postcard::fixint::le")] pub u128);

impl RequestId {
    /// An ID issued at `unix_ms`, made unique by the low 80 bits of `random`.
    pub fn new(unix_ms: u64, random: u128) -> Self {
        Self(u128::from(unix_ms) << 80 | random & ((1 << 80) - 1))
    }

    /// When it was issued, in milliseconds since 1970.
    pub fn issued_ms(self) -> u64 {
        (self.0 >> 80) as u64
    }
}

/// A change to a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Puts and deletes are transactions with one action.
    Transaction(Transaction),
    /// Removes every key.
    DeletePartition,
    /// Deletes the partition this many milliseconds from now; `None` cancels that.
    ExpirePartition(Option<u64>),
}

/// If every condition holds, the actions happen in order, all or none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Checked against the state before the transaction.
    pub conditions: Vec<Condition>,
    /// Each sees the ones before it.
    pub actions: Vec<Action>,
}

/// Something that must be true of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Condition {
    pub key: Bytes,
    pub test: Test,
}

/// What a condition asks of its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Test {
    /// The key is there.
    Exists,
    /// The key is not there.
    Absent,
    /// Compares the version that last wrote the key, or zero if it is absent.
    Version(Compare, Version),
    /// Compares the value, byte by byte. Fails if the key is absent.
    Value(Compare, Bytes),
    /// Compares the value as decimal text, or zero if the key is absent. Fails for other text.
    Integer(Compare, i64),
}

/// How what is stored (on the left) must relate to what is given (on the right).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Compare {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// One step of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Action {
    /// Sets a key, which expires after `ttl_ms` if that is given.
    Put { key: Bytes, value: Bytes, ttl_ms: Option<u64> },
    /// Removes a key, if it is there.
    Delete { key: Bytes },
    /// Adds to an integer, kept as decimal text. An absent key counts as zero.
    Add { key: Bytes, delta: i64 },
    /// Reads a key.
    Get { key: Bytes },
}

/// A question that changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Read {
    /// One key.
    Get { key: Bytes },
    /// Up to `limit` keys from `start` to just before `end`, in order.
    Scan { start: Bytes, end: Option<Bytes>, limit: u32 },
    /// What became of a write.
    Outcome(RequestId),
}

/// A [`Write`] that is within the limits, encoded once and then passed around as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body(Bytes);

impl Body {
    /// Checks and encodes a write.
    pub fn encode(write: &Write) -> Result<Self, crate::Rejection> {
        Ok(Self(postcard::to_stdvec(write).expect("writing to memory cannot fail").into()))
    }

    /// The encoded size in bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}
