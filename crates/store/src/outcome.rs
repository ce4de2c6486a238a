//! What a partition answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Version;

/// A key as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Item {
    pub key: Bytes,
    pub value: Bytes,
    /// The partition's version when the key was last written.
    pub version: Version,
    /// In milliseconds since 1970.
    pub expires_at_ms: Option<u64>,
}

/// What a write did. A retry with the same request ID gets the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// The partition's version just afterwards.
    pub version: Version,
    /// The first condition that did not hold. If there is one, nothing was changed.
    pub failed_condition: Option<u32>,
    /// One for each action, or none if a condition failed.
    pub results: Vec<ActionResult>,
}

impl Written {
    /// What a lone put gives.
    pub(crate) fn put(version: Version) -> Self {
        Self { version, failed_condition: None, results: vec![ActionResult::Put] }
    }

    /// What a write with no actions gives.
    pub fn nothing(version: Version) -> Self {
        Self { version, failed_condition: None, results: Vec::new() }
    }

    /// What a trade gives if a condition does not hold. No one version belongs to a trade.
    pub(crate) fn failed(condition: u32) -> Self {
        Self { version: Version(0), failed_condition: Some(condition), results: Vec::new() }
    }

    /// A part's failure as that of its trade, whose earlier parts have so many conditions.
    pub fn after_conditions(self, count: u32) -> Self {
        self.failed_condition.map_or(self, |condition| Self::failed(count + condition))
    }

    /// Marks the items that a prepared part wrote itself, and its sums in a line, as those of the trade's holder with this number.
    pub fn await_commit(&mut self, holder: usize) {
        self.sums_of(0).for_each(|it| *it = ActionResult::Adding { holder: holder as u8 });
        self.items_at(Version(0)).for_each(|item| item.version = pending_version(holder));
    }

    /// Whether it has such items.
    pub(crate) fn awaits(&mut self, holder: usize) -> bool {
        self.items_at(pending_version(holder)).next().is_some()
            || self.sums_of(holder).next().is_some()
    }

    /// Gives those items what the holder's commit gave them.
    pub fn complete(&mut self, holder: usize, record: &CommitRecord) {
        let mut late = record.late.iter().copied();
        for item in self.items_at(pending_version(holder)) {
            item.version = record.version;
            item.expires_at_ms = late.next().unwrap_or(item.expires_at_ms);
        }
        for (result, sum) in self.sums_of(holder).zip(late.flatten()) {
            *result = ActionResult::Added { sum: sum.cast_signed() };
        }
    }

    fn sums_of(&mut self, holder: usize) -> impl Iterator<Item = &mut ActionResult> {
        let awaited = ActionResult::Adding { holder: holder as u8 };
        self.results.iter_mut().filter(move |it| **it == awaited)
    }

    pub(crate) fn items_at(&mut self, version: Version) -> impl Iterator<Item = &mut Item> {
        self.results.iter_mut().filter_map(move |it| match it {
            ActionResult::Got(Some(item)) if item.version == version => Some(item),
            _ => None,
        })
    }

    /// The bytes of the keys and values that its gets returned.
    #[inline]
    pub fn read_bytes(&self) -> usize {
        self.results.iter().map(ActionResult::read_bytes).sum()
    }
}

impl ActionResult {
    /// Whether it is an item whose version only its holder's commit will tell.
    pub(crate) fn awaits_commit(&self) -> bool {
        matches!(self, Self::Got(Some(it)) if it.version >= pending_version(crate::limits::MAX_TRADE_PARTS))
    }

    /// The size of the key and the value, if it is that of a get which found them.
    pub fn read_bytes(&self) -> usize {
        match self {
            Self::Got(Some(item)) => item.key.len() + item.value.len(),
            _ => 0,
        }
    }
}

/// No partition gets near these versions, and no client is shown one.
fn pending_version(holder: usize) -> Version {
    Version(u64::MAX - holder as u64)
}

/// What a holder of a trade could not tell before its commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    /// The partition's version just afterwards.
    pub version: Version,
    /// The expiry of each item that the part wrote and then got, in order. After a line, the sum of each add follows.
    #[serde(rename = "expiries_ms")]
    pub late: Vec<Option<u64>>,
}

/// What one action of a transaction gave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "one for each kind of action")]
pub enum ActionResult {
    Put,
    Deleted {
        existed: bool,
    },
    Added {
        sum: i64,
    },
    Got(Option<Item>),
    Max {
        value: i64,
        raised: bool,
    },
    DeletedRange {
        count: u32,
        more: bool,
    },
    /// A decider adds this to its answer while it has the attempt's decision. No client sees it.
    Committed,
    /// A holder's answer while it has the record of the attempt's commit. No client sees it.
    Recorded(CommitRecord),
    /// A holder's answer to a commit that came after a poll, and did nothing. No client sees it.
    Polled,
    /// Follows a trade's results, and names the keyspaces of which they tell something, other than the
    /// decider's. A lookup needs access to those too. No client sees it.
    Keyspaces(Vec<String>),
    /// An add in a line, whose sum only the commit of the trade's holder with this number will tell. No client sees it.
    Adding {
        holder: u8,
    },
}

/// The answer to a [`crate::Read`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The partition's version when it was read.
    pub version: Version,
    /// What was there.
    pub finding: Finding,
}

/// One for each kind of [`crate::Read`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Finding {
    /// The key, if it is there.
    Item(Option<Item>),
    /// One page of a scan. If there is more, `next` is the following page's `start`, or its `end`
    /// in a reverse scan.
    Items { items: Vec<Item>, next: Option<Bytes> },
    /// The write's result. `None` if it has not been applied so far, though it still may be.
    Outcome(Option<Result<Written, Rejection>>),
    /// The number of keys in a range.
    Count(u64),
}

impl Finding {
    /// The keys that it shows.
    pub fn items(&self) -> &[Item] {
        match self {
            Self::Item(item) => item.as_slice(),
            Self::Items { items, .. } => items,
            Self::Outcome(_) | Self::Count(_) => &[],
        }
    }

    /// About what those take in a reply.
    pub fn item_bytes(&self) -> usize {
        self.items().iter().map(|it| it.key.len() + it.value.len() + 12).sum()
    }
}

/// Everything that one version changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The version that the change made.
    pub version: Version,
    /// In the order they happened. An add or a max shows as a put, and a range delete as a deletion
    /// of each key. Deleting an absent key does not show.
    pub edits: Vec<Edit>,
}

/// One part of a [`Change`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Edit {
    Put {
        key: Bytes,
        value: Bytes,
        expires_at_ms: Option<u64>,
    },
    Deleted {
        key: Bytes,
        expired: bool,
    },
    PartitionDeleted {
        expired: bool,
    },
    /// The change is one part of a trade. Only backups are shown this.
    Traded {
        attempt: [u8; 16],
        others: Vec<Party>,
    },
    /// The whole partition's expiry just before the change. Only backups are shown this.
    ExpiryBefore {
        expires_at_ms: Option<u64>,
        provisional_ttl_ms: Option<u64>,
    },
    /// The change altered the sum of the partition's trades, which was this. Only backups are shown it.
    SumBefore(u64),
    /// The partition was deleted at this [`crate::Date`], after the change. Only the node that serves a watch is shown it.
    ErasedAt(u64),
    /// From level 5: the deadline of the put before this one was set with no agreed time.
    Provisional {
        ttl_ms: u64,
    },
}

impl Changes {
    /// Takes out the date of [`Edit::ErasedAt`]. Who has come since must not be given these changes.
    pub fn take_erasure(&mut self) -> Option<crate::Date> {
        let edits = &mut self.changes.first_mut()?.edits;
        let &Edit::ErasedAt(at_ms) = edits.last()? else { return None };
        edits.pop();
        Some(crate::Date::from_number(at_ms))
    }
}

/// Another partition of a trade. The store only keeps its names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Party {
    pub keyspace: String,
    pub name: Bytes,
}

impl Party {
    pub(crate) fn size(&self) -> usize {
        56 + self.keyspace.len() + self.name.len()
    }
}

/// The trades that have changed a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeRecord {
    /// Of the hashes of their attempts.
    pub sum: u64,
    /// The last few, newest first.
    pub partners: Vec<Partner>,
    /// Those of the trades up to this time may be missing.
    pub forgotten_until_ms: u64,
}

/// Another partition, and the time of the last trade with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Partner {
    pub party: Party,
    pub at_ms: u64,
}

/// A stretch of a partition's changes, for a watcher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// Those that touch the watched keys, in order, each cut down to those keys.
    pub changes: Vec<Change>,
    /// The watcher has now seen everything up to this version.
    pub through: Version,
}

/// Why a partition would not do what was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Rejection {
    #[error("a key must not be empty")]
    EmptyKey,
    #[error("a key of {size} bytes is over the limit of {limit}")]
    KeyTooLarge { size: u64, limit: u64 },
    #[error("a value of {size} bytes is over the limit of {limit}")]
    ValueTooLarge { size: u64, limit: u64 },
    #[error("a transaction of {steps} conditions and actions is over the limit of {limit}")]
    TooManySteps { steps: u64, limit: u64 },
    #[error("a transaction, or what it reads, of {size} bytes is over the limit of {limit}")]
    TransactionTooLarge { size: u64, limit: u64 },
    #[error("the partition would grow past its limit of {limit} bytes: delete keys or split it")]
    PartitionFull { limit: u64 },
    #[error("the key of action {action} holds a value that is not a decimal integer")]
    NotAnInteger { action: u32 },
    #[error("action {action} overflows a 64-bit integer")]
    Overflow { action: u32 },
    #[error("the request is malformed")]
    Malformed,
    #[error("this request ID was already used for a different write")]
    RequestIdReused,
    /// Its outcome is unknown: an earlier attempt may have been applied.
    #[error(
        "a partition has no results from this request ID's time, for their age, a restore or an erasure, so its outcome is unknown"
    )]
    RequestIdExpired,
    #[error("that version is not in this history, where changes before version {} are no longer kept: scan, then watch again", oldest.0)]
    ChangesGone { oldest: Version },
    /// It is not final: see [`crate::Stage`].
    #[error("the partition is being restored, or is retired")]
    Closed,
    #[error(transparent)]
    NotRestored(Obstacle),
    #[error(
        "what transactions read is stored with their results, and the partition's {limit} bytes \
         for that are used up: read large values with a plain get, or try later with a new request ID"
    )]
    ResultsFull { limit: u64 },
    #[error("a transaction may have at most {limit} range deletes")]
    TooManyRangeDeletes { limit: u64 },
    #[error("the partition has finished: it was deleted, or its lifetime is over")]
    Finished,
    #[error(
        "the range of action {action} holds the record of a transfer, whose item would be lost: \
         end the range before ~transfer/, or finish the transfers and sweep the tickets first"
    )]
    TransferInRange { action: u32 },
    /// Its outcome is unknown to its sender, whose own attempt that write may have been.
    #[error(
        "another subject has made this write under this request ID, so it is not made again: \
         its first sender gets the result, and so does a server if a server began it"
    )]
    MadeByAnother,
    /// It is not remembered, and its leader tries the request again. No client sees it.
    #[error("a trade holds one of the keys")]
    Held,
    /// It is final for one attempt, whose coordinator makes another. No client sees it.
    #[error("this attempt at a trade was given up")]
    Abandoned,
    #[error("a trade must have from 1 to {limit} parts, each in another partition")]
    BadParts { limit: u64 },
    /// A decider says so if it has been a holder of the same request, and a holder if it has decided it.
    #[error("another partition has the result of this trade: repeat it under the same request ID")]
    OtherDecider,
    /// It is not remembered. The same request may succeed in the keyspace's next edition.
    #[error("the keyspace is being replaced by a restore: try again shortly")]
    Sealed,
    /// It is final for one attempt, whose coordinator makes another in another [`crate::Manner`]. No client sees it.
    #[error("other trades want the same keys")]
    Crowded,
    /// A trade's rejection, and the keyspaces of which it tells something, other than its decider's. A lookup needs
    /// access to those too. It needs level 5. No client sees it.
    #[error("{}", .0.0)]
    Elsewhere(Box<(Rejection, Vec<String>)>),
}

impl Rejection {
    /// Whether a transaction meets it in its actions, once its conditions have held.
    pub fn is_of_action(&self) -> bool {
        matches!(
            self,
            Self::NotAnInteger { .. }
                | Self::Overflow { .. }
                | Self::TransferInRange { .. }
                | Self::TransactionTooLarge { .. }
                | Self::PartitionFull { .. }
                | Self::ResultsFull { .. }
        )
    }

    /// A part's rejection as that of its trade, whose earlier parts have so many actions.
    pub fn after_actions(mut self, count: u32) -> Self {
        if let Self::NotAnInteger { action }
        | Self::Overflow { action }
        | Self::TransferInRange { action } = &mut self
        {
            *action += count;
        }
        self
    }
}

/// Why a part of a restore changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Obstacle {
    #[error("this restore has finished already")]
    Done,
    #[error("the partition is in use")]
    Occupied,
    #[error("another restore of the partition has begun since")]
    Overtaken,
    /// With the partition's own.
    #[error("the partition has not made the same trades as its backup")]
    Traded(Box<TradeRecord>),
    #[error("the match has finished, and does not come back in place")]
    Finished,
    /// From level 5 on, a probe is told this in place of [`Self::Done`].
    #[error("this restore has finished already, and a later one has undone it")]
    Undone,
}
