//! What clients ask of a node, and what they get back.

use std::num::NonZeroU64;
use std::sync::Arc;

use bytes::Bytes;
use edgeward_paxos::{Ballot, Digest, Floor, Member, PartitionId, Slot};
use edgeward_prefetch::Step;
use edgeward_store::feed::Author;
use edgeward_store::{
    Body, Changes, Export, Found, Gap, Read, Rejection, RequestId, Sender, TradeRecord, Version,
    Written,
};
use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::feed::{Batch, Poll};
use crate::player::{Player, Shortage};
use crate::{Catalog, SYSTEM_KEYSPACE};

/// How the names of the directory's partitions begin.
pub(crate) const DIRECTORY_PREFIX: &str = "directory-";

/// A partition's full name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    keyspace: Arc<str>,
    name: Bytes,
    id: PartitionId,
}

impl Address {
    /// Hashes the names, which is worth keeping off the node's own thread.
    pub fn new(keyspace: Arc<str>, name: Bytes) -> Self {
        // The hash is the partition's identity, so clients must not be able to make two collide.
        let mut hasher = blake3::Hasher::new();
        hasher.update(&(keyspace.len() as u32).to_le_bytes());
        hasher.update(keyspace.as_bytes()).update(&name);
        let hash = hasher.finalize();
        let (words, _) = hash.as_bytes().as_chunks();
        let id = PartitionId(u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]));
        Self { keyspace, name, id }
    }

    /// The partition that holds the catalog.
    pub fn root() -> Self {
        Self::new(SYSTEM_KEYSPACE.into(), Bytes::from_static(b"root"))
    }

    /// One of the directory's partitions.
    pub fn directory(index: u16) -> Self {
        Self::new(SYSTEM_KEYSPACE.into(), format!("{DIRECTORY_PREFIX}{index}").into())
    }

    /// The keyspace's name.
    pub fn keyspace(&self) -> &Arc<str> {
        &self.keyspace
    }

    /// The partition's name inside its keyspace.
    pub fn name(&self) -> &Bytes {
        &self.name
    }

    /// What nodes call it among themselves.
    pub fn id(&self) -> PartitionId {
        self.id
    }
}

/// The driver's own number for a request, which comes back with the response. Below 2^63.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// Who sent a request, as far as taking turns goes. The driver chooses any number from 2^16 up,
/// and a peer that forwards has its own number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client(pub u64);

impl Client {
    /// The node's own process, and a driver that does not tell its clients apart.
    pub const LOCAL: Self = Self(u64::MAX);
}

/// One operation on one partition. Any node takes it, and answers exactly once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Which partition.
    pub address: Address,
    /// Any node at the client's site, or the node that was asked if the client did not say.
    /// Partitions are created near it and follow it. [`NodeId::NOBODY`] neither creates nor draws one.
    pub origin: NodeId,
    /// Who sent it, if a player did. Players get only a [share](crate::shares) of names and of disks.
    pub player: Option<Player>,
    /// How long the node may keep trying before it answers with a failure.
    pub timeout_ms: u32,
    /// What to do.
    pub operation: Operation,
}

/// What a request asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it")]
pub enum Operation {
    /// Creates the partition if need be. The server gives an ID to a write that came without.
    Write { id: RequestId, body: Body },
    /// Linearizable. A partition that does not exist reads as empty, at version zero.
    Read(Read),
    /// The changes after a version to keys with a prefix. If there are none yet, the answer waits
    /// for some, for a few seconds at most, and may then be empty. A watch is a series of these.
    Changes { after: Version, prefix: Bytes },
    /// Creates the partition, led at the named site, unless it exists.
    Create { site: String },
    /// Where the partition is.
    Locate,
    /// Moves the leader to the named site, and answers once it has committed there.
    /// Every attempt has the same `id`, if any: see [`crate::Note::is_overtaken`].
    Move { site: String, id: Option<NonZeroU64> },
    /// Moves the leader to the named site and keeps it there. `None` lets it follow again.
    Pin { site: Option<String>, id: Option<NonZeroU64> },
    /// One page for a backup. It is linearizable, and does not draw the partition towards it.
    /// With `own_copy` the node that is asked reads what it holds, however old that is. If its state
    /// is damaged, that is only a [`Exported::fragment`].
    Export { start: Bytes, own_copy: bool },
    /// All that the node that is asked has stored of a damaged state, byte for byte: a page of items,
    /// whose keys name the pieces.
    ExportPieces { start: Bytes },
    /// What the node that is asked knows of the partition. It is never passed on.
    Inspect,
    /// Like `Inspect`, and the node then asks the directory whether its record is out of date.
    Inquire,
    /// Like `Inspect`, after a replica that is damaged has given its state up for good. A sound one takes its copy for saved.
    StopRetrying,
    /// Like `Inspect`, after a replica that is forked has dropped its copy.
    ReleaseFork,
    /// Like `Inspect`, with [`Inspection::hashes`].
    InspectLog,
    /// The names in the keyspace that the node has records of, from this place in its table on. If the
    /// address is a registry's, only those that it should list. It is never passed on.
    Records { start: u32, only_forked: bool },
    /// Has the node that is asked take up a newer catalog, and spread it, when the root partition is
    /// lost. The answer is that of `Inspect`.
    Adopt(Box<Catalog>),
    /// Like `Inspect`, after the node has taken this directory tombstone from a directory that is lost.
    LearnEnd(Box<Floor>),
    /// Like `Changes`, for a backup: it is linearizable, waits for no change, and begins later than
    /// `after` if it must. Later changes are kept for `keep_ms`.
    ExportChanges { after: Version, prefix: Bytes, keep_ms: u32 },
    /// The node that is asked coordinates it. The request's address is that of any part.
    /// Its answer is that of one transaction with all the parts' conditions and actions, at version zero.
    Trade(Box<Trade>),
    /// Asks one node for the changes of all that it leads in the keyspace. The address names no partition.
    Feed(Box<Poll>),
    /// A driver gives it to `edgeward_nearby`, which answers with [`Answer::Recent`]. A node never passes it on,
    /// and heeds no age: if it leads and has the version, it answers like a `Read` but asks no quorum.
    Recent(Box<Recent>),
    /// Like `Records`, for the replicas that could yet commit what a `silent` or a deposed leader has proposed.
    Unsettled { start: u32, silent: Box<[NodeId]> },
}

/// A read whose answer may be old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recent {
    pub read: Read,
    /// It must have every write that was acknowledged this long before it came, or earlier.
    pub max_age_ms: Option<u32>,
    pub at_least: Version,
}

impl Recent {
    /// The age of an answer of which only the version is known.
    pub const UNKNOWN_AGE: u32 = u32::MAX;
}

/// One transaction across partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trade {
    pub id: RequestId,
    pub sender: Option<Sender>,
    pub parts: Vec<TradePart>,
    /// The number of the part that its caller has chosen to decide it. No trade is sent to a peer.
    #[serde(skip)]
    pub decider: Option<u32>,
    /// Whether its caller gave the ID, and so may send it again.
    #[serde(skip)]
    pub has_own_id: bool,
}

/// What a trade does in one partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TradePart {
    pub address: Address,
    /// As in a [`Request`].
    pub origin: NodeId,
    /// A transaction, with no sender.
    pub body: Body,
}

impl TradePart {
    /// The sender is the whole trade's, and no part of its fingerprint.
    pub fn new(address: Address, origin: NodeId, mut body: Body) -> Self {
        body.set_sender(None);
        Self { address, origin, body }
    }
}

impl Trade {
    /// Whether it can change nothing.
    pub fn only_reads(&self) -> bool {
        self.parts.iter().all(|it| it.body.only_reads())
    }

    /// The bytes of its parts.
    pub fn size(&self) -> usize {
        self.parts.iter().map(|it| it.body.size()).sum()
    }

    /// How many conditions and actions the parts before this one have.
    pub fn steps_before(&self, part: usize) -> (u32, u32) {
        let counts = self.parts[..part].iter().map(|it| it.body.step_counts());
        counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
    }
}

impl Operation {
    /// As the `after` of `Changes`: answers with no changes and a recent version, as soon as the
    /// changes after that version are being kept.
    pub const FROM_NOW: Version = Version(u64::MAX);

    /// Whether it waits for news by design, and so is no sign of load.
    #[inline]
    pub fn is_long_poll(&self) -> bool {
        matches!(self, Self::Changes { .. } | Self::Feed(_))
    }

    /// Whether it creates, moves or pins a partition.
    pub fn is_placement(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::Move { .. } | Self::Pin { .. })
    }

    /// Whether it changes anything, so that its failure must say if it may have.
    pub fn is_change(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Trade(_)) || self.is_placement()
    }
}

/// The one answer to a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    /// Who leads the partition, if known, for the client's cache.
    pub leader: Option<NodeId>,
    /// Who would take over from that leader.
    pub successor: Option<NodeId>,
    /// What came of it.
    pub result: Result<Answer, Failure>,
}

/// What a request that succeeded gives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// To `Write`.
    Written(Written),
    /// To `Read`.
    Found(Found),
    /// To `Changes`.
    Changes(Changes),
    /// To `Create`, `Locate`, `Move` and `Pin`.
    Located(Box<Location>),
    /// To `Export`.
    Exported(Box<Exported>),
    /// To `Inspect`. `None` if the node has no record.
    Inspected(Option<Box<Inspection>>),
    /// To `Records`, with the next `start` if there may be more.
    Records(Vec<Bytes>, Option<u32>),
    /// To `ExportChanges`.
    ExportedChanges(Box<ExportedChanges>),
    /// To `Feed`.
    Fed(Box<Batch>),
    /// To `Recent`, with its age in milliseconds. Its readers share it, and it is never sent to a peer.
    Recent(Arc<Found>, u32),
}

/// A stretch of changes for a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportedChanges {
    /// The version after which it begins.
    pub after: Version,
    /// As many as fit one answer.
    pub changes: Changes,
    /// The partition's version.
    pub version: Version,
    /// Which generation of its name the partition is.
    pub generation: u32,
    /// The version at which that generation began, empty.
    pub first_version: Version,
    /// Whether it has an issued name, and has ended.
    pub is_finished: bool,
}

/// One page for a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exported {
    /// What the state holds.
    pub page: Export,
    /// The site that the partition is pinned to.
    pub pinned: Option<String>,
    /// If the node has no agreed time, the time by which it would set a deadline.
    pub guessed_ms: Option<u64>,
    /// Which generation of its name the partition is.
    pub generation: u32,
    /// The last ballot in which the node accepted slots.
    pub stamp: Ballot,
    /// What it was read from.
    pub basis: Basis,
}

/// The state that a page is of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Basis {
    /// A sound one.
    Sound,
    /// A damaged one. Such pages make no state that the partition had.
    Damaged(Fragment),
    /// The sound one after this slot. It is sent only from level 3 on.
    Through(Slot),
    /// Likewise, of a state that counts its trades.
    Counted(Slot, TradeRecord),
}

impl Exported {
    /// If it is of a damaged state, what the page lacks.
    pub fn fragment(&self) -> Option<&Fragment> {
        if let Basis::Damaged(fragment) = &self.basis { Some(fragment) } else { None }
    }
}

/// What a page of a damaged state lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    /// The ranges whose keys may be missing or out of date.
    pub gaps: Vec<Gap>,
    /// How many of the slots in the replica's log could not be applied to it.
    pub unapplied: u64,
}

/// What a replica knows of the state that it has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Soundness {
    /// It has met no damage, or has a sound state again.
    Sound,
    /// It is damaged, and may be tried again.
    Damaged,
    /// It is damaged, and the disk has the record that it is never to be tried again.
    GivenUp,
}

/// One node's record of a partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inspection {
    /// Oldest first, so the first is the floor. Empty if the directory has a tombstone
    /// for the name.
    pub live_intents: Vec<IntentView>,
    /// Whether the node leads it.
    pub is_leading: bool,
    /// The version that the node has applied, if its state takes requests.
    pub copy: Option<Version>,
    /// What an export of its own copy would give.
    pub remnant: Option<Remnant>,
    /// The members of each of `live_intents`.
    pub members: Vec<Vec<Member>>,
    /// Its floor, even if that is a directory tombstone.
    pub floor: Floor,
    /// Of its state.
    pub soundness: Soundness,
    /// The last slot that it has applied.
    pub applied: Slot,
    /// The first and the last slot of which its log has the value, if it has any.
    pub logged: Option<(Slot, Slot)>,
    /// The digest of the applied slots, and what its log holds. Only if they were asked
    /// for, can be read and are not too many.
    pub hashes: Option<(Digest, Vec<HashedEntry>)>,
}

/// A slot of a log, with the ballot in which it was accepted and the hash of its value.
pub type HashedEntry = (Slot, Ballot, u64);

/// All that one replica holds of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remnant {
    /// The last version that it knows to be committed.
    pub committed: Version,
    /// If it has no leader, this includes the slots that it has only accepted.
    pub version: Version,
    /// The ballot in which it accepted those.
    pub stamp: Ballot,
}

/// Where a partition is, as its leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Location {
    /// The partition's version.
    pub version: Version,
    /// The size of its keys and values.
    pub bytes: u64,
    /// About how much its remembered results take besides.
    pub result_bytes: u64,
    /// Who leads it.
    pub leader: NodeId,
    /// Oldest first. The last is the leader's own, or a handoff that it has declared.
    pub live_intents: Vec<IntentView>,
    /// The leader's ballot.
    pub ballot: Ballot,
    /// The zones that an election would need now, if it took the nearest.
    pub election_zones: Vec<String>,
    /// Whether the members are all up, and all have everything.
    pub whole: bool,
    /// The site that it is pinned to.
    pub pinned: Option<String>,
    /// The last few changes of leader, oldest first.
    pub moves: Vec<MoveRecord>,
}

/// One live intent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct IntentView {
    pub ballot: Ballot,
    pub data_groups: Vec<Vec<NodeId>>,
    pub witness_groups: Vec<Vec<NodeId>>,
}

/// One change of leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct MoveRecord {
    pub unix_ms: u64,
    pub from: NodeId,
    pub to: NodeId,
    pub reason: Reason,
}

/// Why leadership or membership changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A client asked for it.
    Asked,
    /// It followed its requests.
    Followed,
    /// Its node was crowded.
    Balanced,
    /// A node is being drained or stopped.
    Drained,
    /// Members had to be replaced.
    Repaired,
    /// The leader was lost.
    Elected,
    /// Its node was slow or had a failing disk, or its zone could no longer hold it.
    Relieved,
}

/// What a failed request's caller may conclude.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// This attempt was not applied and never will be. Trying again may work.
    Retry,
    /// This attempt was not applied, and trying again will not help.
    Refused,
    /// It may have been applied, or may yet be, but at most once.
    Unknown,
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Failure {
    #[error("the node is overloaded: try again shortly")]
    Overloaded,
    #[error("the node is starting, stopping, or has a stalled disk: try another")]
    NotServing,
    #[error("the partition is unavailable: {0}")]
    Unavailable(String),
    #[error("no answer came in time, so the write may or may not apply: retry with the same ID")]
    TimedOut,
    /// It is not final: the same ID is accepted once its time has come.
    #[error("this request ID was issued in the future: check the client's clock")]
    RequestIdFromFuture,
    #[error("there is no keyspace named {0:?}")]
    NoSuchKeyspace(String),
    #[error("the partition does not exist: write to it, or create it")]
    NoSuchPartition,
    /// Unlike [`Rejection::Finished`], it says nothing of earlier attempts at a write.
    #[error("the partition has finished, or its name was never issued")]
    Finished,
    #[error("there is no site named {0:?}")]
    NoSuchSite(String),
    #[error("the partition cannot be placed there: {0}")]
    CannotPlace(String),
    #[error("the partition cannot be placed there just now, since {0}: try again")]
    NotPlaced(String),
    #[error("a later move or pin overtook this one")]
    Overtaken,
    #[error("the partition is pinned to {0}: unpin it first")]
    Pinned(String),
    #[error(transparent)]
    Rejected(Rejection),
    /// Why a creation, a move, a pin or a contended write was given up, after it had been set going.
    #[error("{0}; but it had begun, and may have taken effect or may yet")]
    InDoubt(Box<Failure>),
    #[error("the partition's nodes are low on disk space, and take only reads and deletes")]
    NoRoom,
    #[error(transparent)]
    NoName(Shortage),
    #[error("trades need level 2: upgrade every node, and run `edgeward cluster finalize`")]
    NoTradesYet,
    #[error(
        "a trade that gets a key which it has written needs level 3: upgrade every node, and run \
         `edgeward cluster finalize`"
    )]
    NoVersionsYet,
    #[error(
        "the trade's result would be stored outside the zones of keyspace {0}: make the gets, adds and \
         maxes there conditions and puts"
    )]
    ResultsAbroad(String),
    /// It is never sent to a peer.
    #[error("at_least is above the partition's version, which is {}: is it another partition's?", .0.version)]
    NoSuchVersion(Reached),
    /// It is sent to a peer only from level 4 on.
    #[error("other trades held its keys for as long as it could wait")]
    Contended,
    /// It is never sent to a peer.
    #[error(
        "a trade's decider must be one of its parts, and no other part's name may outlast its own"
    )]
    BadDecider,
    /// It is never sent to a peer.
    #[error("this needs level 4: upgrade every node, and run `edgeward cluster finalize`")]
    NeedsLevelFour,
}

/// The version that a read has found, which is below the one that it asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Reached {
    /// The partition's.
    pub version: u64,
    /// What was read to learn it.
    #[serde(skip)]
    pub read_bytes: u32,
}

impl Failure {
    /// For a read from nearby that asked for a later version, and read so much.
    pub fn no_such_version(version: u64, read_bytes: u32) -> Self {
        Self::NoSuchVersion(Reached { version, read_bytes })
    }

    /// For a step that cannot be undone, and so must not rest on one zone's clocks.
    pub fn no_agreed_time() -> Self {
        Self::Unavailable(
            "this needs an agreed time, and there is none yet: see `edgeward status`".into(),
        )
    }

    /// What the caller may conclude.
    pub fn fate(&self) -> Fate {
        match self {
            Self::Overloaded
            | Self::NotServing
            | Self::Unavailable(_)
            | Self::NotPlaced(_)
            | Self::NoRoom
            | Self::Contended
            | Self::RequestIdFromFuture
            | Self::Rejected(Rejection::Sealed) => Fate::Retry,
            Self::TimedOut
            | Self::InDoubt(_)
            | Self::Rejected(
                Rejection::RequestIdExpired | Rejection::MadeByAnother | Rejection::OtherDecider,
            ) => Fate::Unknown,
            Self::NoSuchKeyspace(_)
            | Self::NoSuchPartition
            | Self::Finished
            | Self::NoSuchSite(_)
            | Self::CannotPlace(_)
            | Self::Overtaken
            | Self::Pinned(_)
            | Self::NoName(_)
            | Self::NoTradesYet
            | Self::NoVersionsYet
            | Self::ResultsAbroad(_)
            | Self::NoSuchVersion(..)
            | Self::BadDecider
            | Self::NeedsLevelFour
            | Self::Rejected(_) => Fate::Refused,
        }
    }
}

impl Request {
    /// Names the author of a write or a trade, for a feed. It must still have its client's ID.
    /// Only the leader's catalog is sure to have that feed, so it is the leader that leaves the name out.
    #[inline]
    pub fn name_author(&mut self, subject: &str, catalog: &Catalog) {
        let author = |id| Some(Arc::new(Author { id, subject: subject.into() }));
        match &mut self.operation {
            _ if catalog.level < crate::Level::FOURTH => {}
            Operation::Write { id, body } => body.set_author(author(*id)),
            Operation::Trade(trade) => {
                let author = author(trade.id);
                trade.parts.iter_mut().for_each(|it| it.body.set_author(author.clone()));
            }
            _ => {}
        }
    }

    /// It was made on another thread, and so is in another core's cache.
    pub fn prefetch(&self, step: Step) {
        if let (Step::Lists, Operation::Write { body, .. }) = (step, &self.operation) {
            body.prefetch();
        }
    }

    /// Roughly its size in memory or on the wire.
    pub fn size(&self) -> usize {
        200 + match &self.operation {
            Operation::Write { body, .. } => body.size(),
            Operation::Trade(trade) => trade.size() + 200 * trade.parts.len(),
            Operation::Feed(poll) => poll.receipt.size(),
            _ => 0,
        }
    }
}

impl Response {
    /// One that names no leader.
    pub fn of(result: Result<Answer, Failure>) -> Self {
        Self { leader: None, successor: None, result }
    }

    /// Roughly its size on the wire.
    pub fn size(&self) -> usize {
        postcard::experimental::serialized_size(&self.result).unwrap_or_default()
    }
}
