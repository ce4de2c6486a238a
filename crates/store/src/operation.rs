//! What can be asked of a partition.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize};

use crate::{CommitRecord, Item, Party, Rejection, TradeRecord, Verdict, Version, limits};

/// Names one write, so that it takes effect at most once. Laid out as a UUIDv7: the top 48 bits
/// are its issue time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(#[serde(with = "postcard::fixint::le")] pub u128);

impl RequestId {
    /// For a write of the system's own that may safely apply twice. Its result is not remembered, so
    /// nothing that a partition has forgotten refuses it. Servers take it from no client.
    pub const REPEATABLE: Self = Self((1 << 80) - 1);
    /// Where a UUID has its version. An ID that is private to a [`Sender`] has all of these set, which no UUID has.
    pub const PRIVATE_BITS: u128 = 0xf << 76;

    /// An ID issued at `unix_ms`, made unique by the low 80 bits of `random`.
    pub fn new(unix_ms: u64, random: u128) -> Self {
        Self(u128::from(unix_ms) << 80 | random & ((1 << 80) - 1))
    }

    /// When it was issued, in milliseconds since 1970.
    pub fn issued_ms(self) -> u64 {
        (self.0 >> 80) as u64
    }

    /// Whether it has all the [`Self::PRIVATE_BITS`].
    #[inline]
    pub fn is_private(self) -> bool {
        self.0 & Self::PRIVATE_BITS == Self::PRIVATE_BITS
    }
}

/// Who sent a request, so that a retry finds its result whatever token it comes with.
///
/// Servers share their request IDs, and each player has its own, so one ID of a client's can be
/// remembered under either of two. The request bears the one that suits its present token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sender {
    /// A hash of the token's subject, and never zero. It is remembered with the result.
    #[serde(with = "postcard::fixint::le")]
    pub subject: u64,
    /// The ID that the request would bear with the other kind of token. It has the same time. A
    /// result under it is this request's only if it has the same subject.
    pub other_id: RequestId,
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
    /// Loads keys from a backup.
    Restore(Box<Restore>),
    /// A step of a transaction across partitions.
    Trade {
        /// This partition's [`Write::Transaction`], encoded, if the step may carry it out. Otherwise empty.
        part: Bytes,
        /// What to do.
        step: Box<TradeStep>,
    },
    /// Closes the partition to clients for good, once its holds have ended, and keeps its keys. It needs level 4.
    Seal,
    /// Like `DeletePartition`, even if it is sealed or half restored. It needs level 4.
    Drop,
    /// Like `DeletePartition`, and its earlier changes and results go too. It needs level 4.
    Erase {
        /// Whether a sealed partition takes it. A caller that wants the present edition must not say so.
        even_if_sealed: bool,
    },
}

/// What a trade asks of one of its partitions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TradeStep {
    /// Holds the part's keys if it would succeed, and says what it will give.
    Prepare {
        /// Whom to ask what became of the attempt.
        decider: Party,
        /// The rest of the trade's partitions, which prepare too.
        others: Vec<Party>,
        /// Unless the trade only reads. It needs level 4, and nothing follows it in a write.
        #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_ended")]
        request: Option<TradeRequest>,
    },
    /// Gives the request its result, unless it has one or the attempt is fenced.
    Decide(Decision),
    /// Carries out the held part, if it is still held.
    Commit,
    /// Drops the held part, or else keeps it from ever being held.
    Release,
    /// Asks a decider for the attempt's decision. If it has none, it fences the attempt.
    Inquire,
    /// Drops the decision, now that nothing is held for it. In a holder, it drops the record of the commit.
    Clear,
    /// Like `Clear` in a decider, which first completes the trade's result from its holders' records.
    Conclude(Vec<(Party, CommitRecord)>),
    /// Asks a holder whether it has committed. If not, it takes no `Commit` from then on.
    Poll,
    /// Like `Commit`, for a hold that was polled, since another holder has committed.
    Follow,
}

impl TradeStep {
    pub(crate) fn manner(&self) -> Manner {
        match self {
            Self::Prepare { request: Some(request), .. } => request.manner,
            _ => Manner::Alone,
        }
    }
}

/// The client's request, of which an attempt at a trade is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in its decision")]
pub struct TradeRequest {
    pub id: RequestId,
    pub sender: Option<Sender>,
    pub fingerprint: u64,
    pub manner: Manner,
}

/// How a part is to hold its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manner {
    /// It shares none that it writes.
    #[default]
    Alone,
    /// Likewise, but a leader may answer [`crate::Rejection::Crowded`], where a line would be quicker.
    AloneUnlessCrowded,
    /// It is the decider's own part, and holds them until the decision, since another part is to join a line.
    Deciding,
    /// It joins a line for those that it only counts with. All other parts must hold theirs by then.
    InLine,
    /// Like `Alone`, for a part that has found its partition full. All others hold their keys by then. It needs level 5.
    Last,
}

impl TradeRequest {
    /// The decider keeps the request's result, where any other part leaves a mark.
    pub(crate) fn is_marked(&self) -> bool {
        self.manner != Manner::Deciding
    }

    /// Whether a partition would forget its IDs together with this one, and tell them apart.
    pub(crate) fn is_made_by(&self, attempt: RequestId) -> bool {
        let other_id = self.sender.map(|it| it.other_id);
        let fits = |it: RequestId| {
            it.issued_ms() == attempt.issued_ms() && ![attempt, RequestId::REPEATABLE].contains(&it)
        };
        fits(self.id) && other_id.is_none_or(|it| fits(it) && it != self.id)
    }
}

/// What a coordinator asks of a decider.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// The ID under which the others have prepared.
    pub attempt: RequestId,
    /// The same in all attempts at one trade.
    pub fingerprint: u64,
    /// The partitions that hold keys for it.
    pub holders: Vec<Party>,
    /// What they have said.
    pub verdict: Verdict,
}

impl Decision {
    /// The fingerprint of a trade that only reads. Its ID is its coordinator's, and is used once.
    pub const OF_VIEW: u64 = 0;
}

/// One part of a restore. From the first part to the last, the partition answers nothing else.
///
/// A part that was applied before changes nothing, so a restore is resumed by repeating it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Restore {
    /// The same in all parts of one restore, and in no other's.
    pub mark: u64,
    /// Counts from zero.
    pub number: u32,
    /// Whether it ends the restore.
    pub is_last: bool,
    /// What the first part may discard.
    pub replaces: Replaces,
    /// The partition as it was backed up.
    pub source: Summary,
    /// Their versions are ignored.
    pub items: Vec<Item>,
    /// As in [`crate::Export`].
    pub provisional_ttls_ms: BTreeMap<u32, u64>,
    /// Likewise, in the last part. In an earlier one, it only says that they will come. It needs level 3.
    #[serde(deserialize_with = "unless_ended")]
    pub unsettled: Bytes,
    /// The same in all parts. It needs level 4.
    #[serde(deserialize_with = "unless_ended")]
    pub terms: Option<Terms>,
}

/// Nothing follows it in a write, so the fields that need a later level are left out while they are empty.
impl Serialize for Restore {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut it = serializer.serialize_struct("Restore", 9)?;
        it.serialize_field("mark", &self.mark)?;
        it.serialize_field("number", &self.number)?;
        it.serialize_field("is_last", &self.is_last)?;
        it.serialize_field("replaces", &self.replaces)?;
        it.serialize_field("source", &self.source)?;
        it.serialize_field("items", &self.items)?;
        it.serialize_field("provisional_ttls_ms", &self.provisional_ttls_ms)?;
        if !self.unsettled.is_empty() || self.terms.is_some() {
            it.serialize_field("unsettled", &self.unsettled)?;
        }
        if self.terms.is_some() {
            it.serialize_field("terms", &self.terms)?;
        }
        it.end()
    }
}

fn unless_ended<'de, T, D>(field: D) -> Result<T, D::Error>
where
    T: Default + Deserialize<'de>,
    D: serde::Deserializer<'de>,
{
    Ok(T::deserialize(field).unwrap_or_default())
}

/// What a restore knows of its backup's trades, and what it asks of the partition's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// What its first part checks.
    pub guard: Guard,
    /// `None` in a backup from below level 4.
    pub trades: Option<TradeRecord>,
}

/// What keeps a restore out, besides the keys that it would replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guard {
    /// Nothing. It is not in place.
    None,
    /// The end of a match, and any trade that the backup or the partition lacks.
    SameTrades,
    /// Only the end of a match.
    AcceptLoss,
}

/// What a restore may take the place of. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replaces {
    /// A partition that awaits a restore, or is in the middle of one.
    Unfinished,
    /// A partition with no keys.
    Empty,
    /// Live data too.
    Anything,
}

/// What a backup keeps of a partition besides its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The version of its last change.
    pub version: Version,
    /// When the whole partition expires, in milliseconds since 1970.
    pub expires_at_ms: Option<u64>,
    /// Its time to live, if that deadline is provisional.
    pub provisional_ttl_ms: Option<u64>,
    /// The ID of every request that it has applied has a time in one of these few ranges.
    pub issue_times: Vec<Range<u64>>,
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
    /// Fewer than this many keys begin with the key. Only the cluster's own writes ask this.
    FewerKeys(u64),
    /// The partition may grow by this many bytes yet, whatever the key. Likewise.
    Room(u64),
    /// [`Self::Room`] holds for the first number, or [`Self::FewerKeys`] for the second. Likewise.
    RoomOrFewerKeys(u64, u64),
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

impl Compare {
    pub(crate) fn holds<T: Ord + ?Sized>(self, stored: &T, given: &T) -> bool {
        match self {
            Self::Equal => stored == given,
            Self::NotEqual => stored != given,
            Self::Less => stored < given,
            Self::LessOrEqual => stored <= given,
            Self::Greater => stored > given,
            Self::GreaterOrEqual => stored >= given,
        }
    }
}

/// One step of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Action {
    /// Sets a key, which expires after `ttl_ms` if that is given.
    Put { key: Bytes, value: Bytes, ttl_ms: Option<u64> },
    /// Removes a key, if it is there.
    Delete { key: Bytes },
    /// Adds to an integer, kept as decimal text. An absent key counts as zero; a key that is there
    /// keeps its expiry.
    Add { key: Bytes, delta: i64 },
    /// Reads a key.
    Get { key: Bytes },
    /// Raises an integer to `value`, or sets an absent key to it. A key keeps its expiry, and is not
    /// written if it holds as much or more.
    Max { key: Bytes, value: i64 },
    /// Removes the lowest `limit` keys from `start` to just before `end`. It also stops at
    /// [`limits::MAX_RANGE_DELETE_KEYS`]; a `limit` of zero sets no other.
    DeleteRange { start: Bytes, end: Option<Bytes>, limit: u32 },
}

/// A question that changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Read {
    /// One key.
    Get { key: Bytes },
    /// Up to `limit` keys from `start` to just before `end`, in order. A page is also cut at
    /// [`limits::MAX_SCAN_ITEMS`] and [`limits::MAX_SCAN_BYTES`]; a `limit` of zero sets no other.
    Scan { start: Bytes, end: Option<Bytes>, limit: u32 },
    /// What became of a write.
    Outcome(RequestId),
    /// Like [`Self::Scan`], from the highest key of the range down.
    ReverseScan { start: Bytes, end: Option<Bytes>, limit: u32 },
    /// How many keys there are from `start` to just before `end`.
    Count { start: Bytes, end: Option<Bytes> },
    /// What became of a write of this sender's.
    OutcomeFor(RequestId, Sender),
    /// Those of two keys that are there, as items. Only lookups in the directory ask this, from level 4 on.
    GetBoth { key: Bytes, other: Bytes },
}

impl Read {
    /// The size of the keys that it names.
    pub fn key_bytes(&self) -> usize {
        match self {
            Self::Get { key } => key.len(),
            Self::GetBoth { key, other } => key.len() + other.len(),
            Self::Scan { start, end, .. }
            | Self::ReverseScan { start, end, .. }
            | Self::Count { start, end } => start.len() + end.as_ref().map_or(0, Bytes::len),
            Self::Outcome(_) | Self::OutcomeFor(..) => 0,
        }
    }

    /// The write that it asks about, if it asks about one.
    pub fn request_id(&self) -> Option<RequestId> {
        if let Self::Outcome(id) | Self::OutcomeFor(id, _) = self { Some(*id) } else { None }
    }

    pub(crate) fn sender(&self) -> Option<Sender> {
        if let Self::OutcomeFor(_, sender) = self { Some(*sender) } else { None }
    }

    /// Checks the limits, so that a read can be refused before it is routed.
    pub fn check(&self) -> Result<(), Rejection> {
        match self {
            Self::Get { key } => limits::check_key(key),
            Self::GetBoth { key, other } => limits::check_key(key).and(limits::check_key(other)),
            Self::Scan { start, end, .. }
            | Self::ReverseScan { start, end, .. }
            | Self::Count { start, end } => limits::check_range(start, end.as_deref()),
            Self::Outcome(_) | Self::OutcomeFor(..) => Ok(()),
        }
    }
}
