//! What is recorded about each operation.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A key's number. Numbers must sort as the keys do, and `Key::MAX` stands for "the end".
pub type Key = u32;

/// One operation on one partition, as its client saw it.
///
/// A read that failed says nothing, and needs no record. An expiry is recorded as a delete whose
/// outcome is unknown, invoked no later than the moment it may happen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The recorder's own number for the partition.
    pub partition: u32,
    /// Which clock gave the times. Times from one clock are compared exactly.
    pub clock: u16,
    /// No later than the first byte was sent.
    pub invoked_us: u64,
    /// No earlier than the answer arrived.
    pub returned_us: u64,
    /// What was asked and answered.
    pub operation: Operation,
}

/// A request with its answer. Each `version` is the partition's, as the answer gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Operation {
    /// Records that share an `id` are attempts at one write, or lookups that found its outcome.
    Write { id: u64, write: Write, outcome: Outcome },
    /// A read of one key.
    Get { key: Key, version: u64, item: Option<Item> },
    /// One page of a scan.
    Scan(Scan),
    /// The number of keys in a range.
    Count { keys: Range<Key>, version: u64, count: u64 },
    /// Something that a watcher was told.
    Delivery(Delivery),
    /// A request to which nothing came back. A write also needs a record with an unknown outcome.
    Silence,
}

/// A value, cut down to what the checks need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// Decimal text.
    Integer(i64),
    /// The hash of anything else.
    Hash(#[serde(with = "postcard::fixint::le")] u64),
}

impl Value {
    /// Cuts down a stored value.
    pub fn of(bytes: &[u8]) -> Self {
        const LONGEST_INTEGER: usize = 20;
        let text = (bytes.len() <= LONGEST_INTEGER).then(|| str::from_utf8(bytes).ok()).flatten();
        match text.and_then(|text| text.parse().ok()) {
            Some(integer) => Self::Integer(integer),
            None => Self::Hash(xxhash_rust::xxh3::xxh3_64(bytes)),
        }
    }
}

/// What a key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Item {
    /// Its value.
    pub value: Value,
    /// The partition's version when the key was last written.
    pub version: u64,
}

/// A change to a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Write {
    /// If every condition holds, the actions happen in order, all or none.
    Transaction { conditions: Vec<Condition>, actions: Vec<Action> },
    /// Removes every key.
    DeletePartition,
}

impl Write {
    /// A transaction of one action and no conditions.
    pub fn single(action: Action) -> Self {
        Self::Transaction { conditions: Vec::new(), actions: vec![action] }
    }

    pub(crate) fn actions(&self) -> &[Action] {
        match self {
            Self::Transaction { actions, .. } => actions,
            Self::DeletePartition => &[],
        }
    }
}

/// Something that must be true of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Condition {
    pub key: Key,
    pub test: Test,
}

/// What a condition asks of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Test {
    /// The key is there.
    Exists,
    /// The key is not there.
    Absent,
    /// Compares the version that last wrote the key, or zero if it is absent.
    Version(Compare, u64),
    /// The key is there, with this value.
    Equals(Value),
    /// Compares the value as an integer, or zero if the key is absent. Fails for other values.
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Action {
    Put(Key, Value),
    Delete(Key),
    Add(Key, i64),
    Get(Key),
    Max(Key, i64),
    /// Removes the lowest `limit` keys from `start` to just before `end`.
    DeleteRange {
        start: Key,
        end: Key,
        limit: u32,
    },
}

impl Action {
    /// The key that it reads or writes, or the first of its range.
    pub fn key(self) -> Key {
        match self {
            Self::Put(key, _)
            | Self::Delete(key)
            | Self::Add(key, _)
            | Self::Get(key)
            | Self::Max(key, _)
            | Self::DeleteRange { start: key, .. } => key,
        }
    }
}

/// What the client learned about an attempt at a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was acknowledged.
    Written(Written),
    /// It was not applied and never will be.
    Refused,
    /// It may be applied, at any time after it was invoked, or never.
    Unknown,
}

/// What an acknowledged write did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// The partition's version just afterwards.
    pub version: u64,
    /// The first condition that did not hold.
    pub failed_condition: Option<u32>,
    /// One for each action, or none if a condition failed.
    pub effects: Vec<Effect>,
}

/// What one action gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "one for each kind of action")]
pub enum Effect {
    Put,
    Deleted { existed: bool },
    Added { sum: i64 },
    Got(Option<Item>),
    Max { value: i64, raised: bool },
    DeletedRange { count: u32, more: bool },
}

impl Effect {
    /// Even deleting a single key that is not there makes a version.
    pub(crate) fn is_change(self) -> bool {
        !matches!(
            self,
            Self::Got(_) | Self::Max { raised: false, .. } | Self::DeletedRange { count: 0, .. }
        )
    }
}

/// One page of a scan. A page of a reverse scan is recorded backwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// The keys that the page covers: it ends where the next would begin, or else as was asked.
    pub keys: Range<Key>,
    /// The partition's version.
    pub version: u64,
    /// In the order given.
    pub items: Vec<(Key, Item)>,
}

/// A stretch of a watch, which claims to be every change to `keys` after one version and up to
/// another. Its `invoked_us` is ignored, since a watch may lag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// What is watched.
    pub keys: Range<Key>,
    /// The watcher's previous `through`, or the version that it asked to begin after.
    pub after: u64,
    /// How far the watcher now believes it has seen.
    pub through: u64,
    /// In the order given.
    pub changes: Vec<Change>,
}

/// Everything that one version changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Change {
    /// Each key's new value, or `None` if it was deleted, in the order of the actions.
    Edits { version: u64, edits: Vec<(Key, Option<Value>)> },
    /// The partition was deleted.
    PartitionDeleted { version: u64 },
}

impl Change {
    /// The version that it made.
    pub fn version(&self) -> u64 {
        match self {
            Self::Edits { version, .. } | Self::PartitionDeleted { version } => *version,
        }
    }
}
