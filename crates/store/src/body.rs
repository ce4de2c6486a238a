//! A write as bytes, and a view of those bytes that borrows its keys and values.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::feed_terms::Author;
use crate::key_range::KeyRange;
use crate::limits::{
    MAX_RANGE_DELETES, MAX_STEPS, MAX_TRANSACTION_BYTES, check_key, check_range, check_value,
};
use crate::retention::MAX_RANGES;
use crate::{
    Compare, Decision, Level, Rejection, RequestId, Restore, Sender, TradeStep, Verdict, Version,
    Write,
};

/// A [`Write`], encoded once and then passed around as it is, and who sent it if a client did.
///
/// One that was deserialised may be over the limits, so replicas check it again as they apply it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "(Bytes, Source<Author>)")]
pub struct Body(pub(crate) Bytes, pub(crate) Option<Sender>, pub(crate) Option<Arc<Author>>);

/// How a body's sender and author are sent. Without an author it is encoded like an `Option`.
#[derive(Serialize, Deserialize)]
enum Source<A> {
    Cluster,
    Client(Sender),
    Named(Option<Sender>, A),
}

impl Serialize for Body {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.author() {
            Some(author) => (&self.0, Source::Named(self.1, author)).serialize(serializer),
            None => (&self.0, self.1).serialize(serializer),
        }
    }
}

/// A peer's bytes that are no write must not reach a log, where they would stop every replica.
impl TryFrom<Bytes> for Body {
    type Error = Rejection;

    fn try_from(bytes: Bytes) -> Result<Self, Rejection> {
        is_write(&bytes).then_some(Self(bytes, None, None)).ok_or(Rejection::Malformed)
    }
}

impl TryFrom<(Bytes, Source<Author>)> for Body {
    type Error = Rejection;

    fn try_from((bytes, source): (Bytes, Source<Author>)) -> Result<Self, Rejection> {
        let (sender, author) = match source {
            Source::Cluster => (None, None),
            Source::Client(sender) => (Some(sender), None),
            Source::Named(sender, author) => (sender, Some(Arc::new(author))),
        };
        Ok(Self(Self::try_from(bytes)?.0, sender, author))
    }
}

impl Body {
    /// Checks and encodes a write.
    pub fn encode(write: &Write) -> Result<Self, Rejection> {
        let size = postcard::experimental::serialized_size(write).expect("a write has a size");
        let mut bytes = vec![0; size];
        postcard::to_slice(write, &mut bytes).expect("a write fits its own size");
        let body = Self(bytes.into(), None, None);
        body.check()?;
        Ok(body)
    }

    /// A step of a trade, with this partition's `part` if it needs that.
    pub fn of_trade(part: Option<&Self>, step: TradeStep) -> Self {
        let (part, author) = part.map(|it| (it.0.clone(), it.2.clone())).unwrap_or_default();
        let write = Write::Trade { part, step: Box::new(step) };
        Self(
            postcard::to_stdvec(&write).expect("writing to memory cannot fail").into(),
            None,
            author,
        )
    }

    /// Whether it holds a [`Write::Trade`], which needs [`crate::Level::TRADES`].
    #[inline]
    pub fn is_trade(&self) -> bool {
        is_trade(&self.0)
    }

    /// The lowest level at which a step of a trade is known, and gives a right answer.
    #[cold]
    pub fn trade_level(&self) -> Level {
        match self.trade_step() {
            Some(step) if step.manner() == crate::Manner::Last => Level::FIFTH,
            Some(TradeStep::Decide(it)) if it.verdict.names_keyspaces() => Level::FIFTH,
            Some(TradeStep::Prepare { request: Some(_), .. }) => Level::FOURTH,
            Some(
                TradeStep::Conclude(_)
                | TradeStep::Poll
                | TradeStep::Follow
                | TradeStep::Decide(Decision { verdict: Verdict::Stopped(_), .. }),
            ) => Level::THIRD,
            Some(TradeStep::Decide(Decision { verdict: Verdict::Prepared(it), .. }))
                if it.results_before.iter().chain(&it.results_after).any(|it| {
                    it.awaits_commit() || matches!(it, crate::ActionResult::Keyspaces(_))
                }) =>
            {
                Level::THIRD
            }
            _ if self.gets_own_write() => Level::THIRD,
            _ => Level::TRADES,
        }
    }

    /// Whether it gets a key that an earlier action of its own may have set.
    pub fn gets_own_write(&self) -> bool {
        WriteView::writing_actions(own_part(&self.0))
            .iter()
            .any(|it| matches!(it, ActionView::Get { .. }))
    }

    /// Whether it is a [`TradeStep::Release`].
    pub fn is_release(&self) -> bool {
        matches!(self.trade_step(), Some(TradeStep::Release))
    }

    /// Whether it is a [`TradeStep::Prepare`].
    pub fn prepares_trade(&self) -> bool {
        matches!(self.trade_step(), Some(TradeStep::Prepare { .. }))
    }

    /// Whether it prepares a trade of which no other part is asked to hold keys meanwhile.
    pub fn prepares_first(&self) -> bool {
        matches!(self.trade_step(), Some(TradeStep::Prepare { others, .. }) if others.is_empty())
    }

    /// How it prepares a trade.
    pub fn manner(&self) -> crate::Manner {
        self.trade_step().map(|it| it.manner()).unwrap_or_default()
    }

    /// If it is a step that ends a hold, whether it commits that.
    pub fn ends_hold(&self) -> Option<bool> {
        match self.trade_step()? {
            TradeStep::Commit | TradeStep::Follow => Some(true),
            TradeStep::Release => Some(false),
            _ => None,
        }
    }

    /// Whether it is a [`TradeStep::Inquire`].
    pub fn is_inquiry(&self) -> bool {
        matches!(self.trade_step(), Some(TradeStep::Inquire))
    }

    /// Whether it is a step that only ends holds and decisions.
    pub fn settles_trade(&self) -> bool {
        !matches!(self.trade_step(), None | Some(TradeStep::Prepare { .. } | TradeStep::Decide(_)))
    }

    fn trade_step(&self) -> Option<TradeStep> {
        match self.is_trade().then(|| whole(&self.0)) {
            Some(Ok(WriteView::Trade { step, .. })) => Some(*step),
            _ => None,
        }
    }

    /// Whether it holds a [`Write::Transaction`].
    pub fn is_transaction(&self) -> bool {
        is_transaction(&self.0)
    }

    /// How many conditions and actions it has.
    pub fn step_counts(&self) -> (u32, u32) {
        let (conditions, actions) = WriteView::steps(&self.0);
        (conditions.len() as u32, actions.len() as u32)
    }

    /// Says who sent it. That is no part of what makes two writes the same.
    pub fn set_sender(&mut self, sender: Option<Sender>) {
        self.1 = sender;
    }

    /// Names its author, for a feed. That is no part of what makes two writes the same either.
    pub fn set_author(&mut self, author: Option<Arc<Author>>) {
        self.2 = author;
    }

    /// `None` unless a client made it. A log has it only for a feed.
    pub fn author(&self) -> Option<&Author> {
        self.2.as_deref()
    }

    /// `None` for the cluster's own writes.
    pub fn sender(&self) -> Option<Sender> {
        self.1
    }

    /// The same for every attempt at one write, whoever sends it.
    pub fn fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }

    /// What all attempts at it are compared as, if it sets a [timer](crate::timers) that is late or named after a private ID.
    pub fn as_shared(&self, id: RequestId, sender: Option<Sender>) -> Option<Self> {
        match crate::timers::as_shared(&self.0, id, sender) {
            std::borrow::Cow::Borrowed(_) => None,
            std::borrow::Cow::Owned(bytes) => Some(Self(bytes.into(), self.1, self.2.clone())),
        }
    }

    /// Checks that it is a write within the limits, as it is if it came from [`Body::encode`].
    pub fn check(&self) -> Result<(), Rejection> {
        WriteView::parse(&self.0).map(drop)
    }

    /// The write that it holds.
    pub fn decode(&self) -> Result<Write, Rejection> {
        self.check()?;
        whole(&self.0)
    }

    /// Whether it holds a [`Write::DeletePartition`] or a [`Write::Drop`].
    pub fn deletes_partition(&self) -> bool {
        matches!(*self.0, [DELETE_PARTITION | DROP])
    }

    /// Whether it holds a [`Write::Erase`] that a sealed partition takes.
    pub fn erases_sealed(&self) -> bool {
        *self.0 == [ERASE, 1]
    }

    /// Whether it holds a [`Write::Erase`].
    pub fn is_erasure(&self) -> bool {
        is_erasure(&self.0)
    }

    /// Whether it holds a [`Write::Seal`].
    pub fn is_seal(&self) -> bool {
        self.0.first() == Some(&SEAL)
    }

    /// Whether a partition that is being restored takes it, whatever it knows of trades.
    pub fn is_taken_closed(&self) -> bool {
        is_taken_closed(&self.0)
    }

    /// The time to live that it gives its whole partition.
    pub fn partition_ttl_ms(&self) -> Option<u64> {
        match WriteView::parse(&self.0) {
            Ok(WriteView::ExpirePartition(ttl_ms)) => ttl_ms,
            _ => None,
        }
    }

    /// Whether it holds a [`Write::Restore`].
    pub fn is_restore(&self) -> bool {
        is_restore(&self.0)
    }

    /// The part of a restore that it holds, if it does.
    pub fn restore(&self) -> Option<Restore> {
        whole(self.0.strip_prefix(&[RESTORE])?).ok()
    }

    /// Whether it can store a key or a value.
    pub fn may_add_data(&self) -> bool {
        let stores = |it: &ActionView| {
            !matches!(
                it,
                ActionView::Delete { .. } | ActionView::DeleteRange { .. } | ActionView::Get { .. }
            )
        };
        match WriteView::parse(own_part(&self.0)) {
            Ok(WriteView::Trade { .. }) => false,
            Ok(WriteView::Transaction { actions, .. }) => actions.iter().any(stores),
            Ok(WriteView::Put(_) | WriteView::Restore(_)) => true,
            Ok(
                WriteView::DeletePartition
                | WriteView::ExpirePartition(_)
                | WriteView::Seal
                | WriteView::Drop
                | WriteView::Erase { .. },
            )
            | Err(_) => false,
        }
    }

    /// Whether it is a transaction that can change nothing.
    pub fn only_reads(&self) -> bool {
        let reads = |it: &ActionView| matches!(it, ActionView::Get { .. });
        matches!(WriteView::decode(&self.0), Ok(WriteView::Transaction { actions, .. }) if actions.iter().all(reads))
    }

    /// Whether its results can show a value, or one that was worked out from it.
    pub fn shows_values(&self) -> bool {
        let shows = |it: &ActionView| {
            matches!(it, ActionView::Get { .. } | ActionView::Add { .. } | ActionView::Max { .. })
        };
        WriteView::steps(&self.0).1.iter().any(shows)
    }

    /// Whether it stands for a read: it is a step of a trade, or leaves no result, and has no action but gets.
    pub fn is_look(&self, id: RequestId) -> bool {
        let reads = |it: &ActionView| matches!(it, ActionView::Get { .. });
        match self.is_trade() {
            true => WriteView::steps(own_part(&self.0)).1.iter().all(reads),
            false => id == RequestId::REPEATABLE && self.only_reads(),
        }
    }

    /// Whether it is a step of a trade that only reads, from level 4 on, and so leaves no values among the results.
    pub fn holds_for_view(&self, id: RequestId) -> bool {
        match self.trade_step() {
            Some(TradeStep::Prepare { request: None, .. }) => self.is_look(id),
            Some(TradeStep::Decide(it)) => it.fingerprint == Decision::OF_VIEW,
            _ => false,
        }
    }

    /// The size of the keys and values that it would keep as the result of such a trade.
    #[inline]
    pub fn kept_view_bytes(&self) -> usize {
        match self.is_trade().then(|| own_part(&self.0).is_empty().then(|| self.trade_step())?) {
            Some(Some(TradeStep::Decide(Decision { verdict: Verdict::Prepared(it), .. }))) => {
                it.results_before.iter().map(crate::ActionResult::read_bytes).sum()
            }
            _ => 0,
        }
    }

    /// The keys of its gets, in order.
    pub fn keys_read(&self) -> Vec<&[u8]> {
        let is_plain = self.0.starts_with(&PLAIN_PUT) || self.is_restore();
        let Some(Ok(WriteView::Transaction { actions, .. })) =
            (!is_plain).then(|| whole(own_part(&self.0)))
        else {
            return Vec::new();
        };
        let key = |action| if let ActionView::Get { key } = action { Some(key) } else { None };
        actions.into_iter().filter_map(key).collect()
    }

    /// Asks the processor for its bytes.
    pub fn prefetch(&self) {
        edgeward_prefetch::slice(&self.0);
    }

    /// The encoded size in bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

/// A [`Write`]. These views mirror the public types variant for variant, and so share their format.
#[derive(Deserialize)]
pub(crate) enum WriteView<'a> {
    Transaction {
        #[serde(borrow)]
        conditions: Vec<(&'a [u8], TestView<'a>)>,
        actions: Vec<ActionView<'a>>,
    },
    DeletePartition,
    ExpirePartition(Option<u64>),
    Restore(Box<Restore>),
    Trade {
        part: &'a [u8],
        step: Box<TradeStep>,
    },
    Seal,
    Drop,
    Erase {
        even_if_sealed: bool,
    },
    /// A transaction that is one put and nothing else. Most are, and these need no lists.
    #[serde(skip)]
    Put(PutView<'a>),
}

#[derive(Deserialize)]
pub(crate) enum TestView<'a> {
    Exists,
    Absent,
    Version(Compare, Version),
    Value(Compare, &'a [u8]),
    Integer(Compare, i64),
    FewerKeys(u64),
    Room(u64),
    RoomOrFewerKeys(u64, u64),
}

#[derive(Deserialize)]
pub(crate) enum ActionView<'a> {
    Put(PutView<'a>),
    Delete { key: &'a [u8] },
    Add { key: &'a [u8], delta: i64 },
    Get { key: &'a [u8] },
    Max { key: &'a [u8], value: i64 },
    DeleteRange { range: KeyRange<'a>, limit: u32 },
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct PutView<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) value: &'a [u8],
    pub(crate) ttl_ms: Option<u64>,
}

/// A transaction, of no conditions, and of one action, which is a put.
const PLAIN_PUT: [u8; 4] = [0, 0, 1, 0];

/// A transaction, of no conditions and no actions.
pub(crate) const EMPTY_TRANSACTION: [u8; 3] = [0, 0, 0];

/// How a [`Write::Restore`] begins.
const RESTORE: u8 = 3;
const TRANSACTION: u8 = 0;
const DELETE_PARTITION: u8 = 1;
const TRADE: u8 = 4;
const SEAL: u8 = 5;
const DROP: u8 = 6;
const ERASE: u8 = 7;
/// Leaves room for all the changes that could ever follow.
const MAX_RESTORED_VERSION: Version = Version(1 << 62);

pub(crate) fn is_restore(body: &[u8]) -> bool {
    body.first() == Some(&RESTORE)
}

pub(crate) fn is_erasure(body: &[u8]) -> bool {
    body.first() == Some(&ERASE)
}

pub(crate) fn is_taken_closed(body: &[u8]) -> bool {
    matches!(body.first(), Some(&(RESTORE | SEAL | DROP)))
}

#[inline]
pub(crate) fn is_trade(body: &[u8]) -> bool {
    body.first() == Some(&TRADE)
}

pub(crate) fn is_transaction(body: &[u8]) -> bool {
    body.first() == Some(&TRANSACTION)
}

/// The part that a step of a trade carries, or else the write itself.
#[inline]
pub(crate) fn own_part(body: &[u8]) -> &[u8] {
    body.strip_prefix(&[TRADE]).map_or(body, |rest| postcard::from_bytes(rest).unwrap_or_default())
}

/// Whether it has the form of a write, be it within the limits or not.
pub(crate) fn is_write(body: &[u8]) -> bool {
    WriteView::decode(body).is_ok()
}

/// Visits the keys of a transaction's first few actions, unless it has many conditions. It makes no list.
#[inline]
pub(crate) fn visit_first_keys(body: &[u8], visit: impl Fn(&[u8])) -> Option<()> {
    const FEW: u8 = 4;
    let [TRANSACTION, conditions @ ..=FEW, rest @ ..] = body else { return None };
    let mut rest = rest;
    for _ in 0..*conditions {
        (_, rest) = postcard::take_from_bytes::<(&[u8], TestView)>(rest).ok()?;
    }
    let (actions, mut rest) = postcard::take_from_bytes::<usize>(rest).ok()?;
    for _ in 0..actions.min(FEW.into()) {
        let action;
        (action, rest) = postcard::take_from_bytes(rest).ok()?;
        match action {
            ActionView::Put(PutView { key, .. })
            | ActionView::Delete { key }
            | ActionView::Add { key, .. }
            | ActionView::Get { key }
            | ActionView::Max { key, .. } => visit(key),
            ActionView::DeleteRange { .. } => {}
        }
    }
    Some(())
}

/// Visits the keys that a transaction puts, as far as it is well formed. It makes no list.
#[inline]
pub(crate) fn visit_keys_put(body: &[u8], mut visit: impl FnMut(&[u8])) -> Option<()> {
    let (conditions, mut rest) =
        postcard::take_from_bytes::<usize>(body.strip_prefix(&[TRANSACTION])?).ok()?;
    for _ in 0..conditions {
        (_, rest) = postcard::take_from_bytes::<(&[u8], TestView)>(rest).ok()?;
    }
    let (actions, mut rest) = postcard::take_from_bytes::<usize>(rest).ok()?;
    for _ in 0..actions {
        let action;
        (action, rest) = postcard::take_from_bytes(rest).ok()?;
        if let ActionView::Put(PutView { key, .. }) = action {
            visit(key);
        }
    }
    Some(())
}

impl<'a> WriteView<'a> {
    #[inline]
    fn decode(bytes: &'a [u8]) -> Result<Self, Rejection> {
        match bytes.strip_prefix(&PLAIN_PUT) {
            Some(put) => whole(put).map(Self::Put),
            None => whole(bytes),
        }
    }

    /// The conditions and actions of a transaction. Any other write has none.
    pub(crate) fn steps(bytes: &'a [u8]) -> (Vec<(&'a [u8], TestView<'a>)>, Vec<ActionView<'a>>) {
        match whole(bytes) {
            Ok(Self::Transaction { conditions, actions }) => (conditions, actions),
            _ => Default::default(),
        }
    }

    /// A transaction's actions, without the gets of keys that it has not set. They need no large value.
    pub(crate) fn writing_actions(bytes: &'a [u8]) -> Vec<ActionView<'a>> {
        let ((_, mut actions), mut set) = (Self::steps(bytes), Vec::new());
        actions.retain(|action| {
            match *action {
                ActionView::Get { key } => return set.contains(&key),
                ActionView::Put(PutView { key, .. })
                | ActionView::Add { key, .. }
                | ActionView::Max { key, .. } => set.push(key),
                ActionView::Delete { .. } | ActionView::DeleteRange { .. } => {}
            }
            true
        });
        actions
    }

    /// Accepts only a write that is within the limits.
    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, Rejection> {
        let view = Self::decode(bytes)?;
        match &view {
            Self::Put(put) => put.check()?,
            Self::Transaction { conditions, actions } => check_steps(conditions, actions)?,
            Self::Restore(part) => check_restore(part)?,
            Self::Trade { part: part @ [TRANSACTION, ..], .. } => _ = Self::parse(part)?,
            Self::Trade { part: [_, ..], .. } => return Err(Rejection::Malformed),
            Self::DeletePartition | Self::ExpirePartition(_) | Self::Trade { .. } => {}
            Self::Seal | Self::Drop | Self::Erase { .. } => {}
        }
        if bytes.len() > MAX_TRANSACTION_BYTES {
            let (size, limit) = (bytes.len() as u64, MAX_TRANSACTION_BYTES as u64);
            return Err(Rejection::TransactionTooLarge { size, limit });
        }
        Ok(view)
    }
}

impl PutView<'_> {
    fn check(&self) -> Result<(), Rejection> {
        check_key(self.key)?;
        check_value(self.value)
    }
}

fn check_steps(conditions: &[(&[u8], TestView)], actions: &[ActionView]) -> Result<(), Rejection> {
    let steps = conditions.len() + actions.len();
    if steps > MAX_STEPS {
        return Err(Rejection::TooManySteps { steps: steps as u64, limit: MAX_STEPS as u64 });
    }
    for (key, test) in conditions {
        check_key(key)?;
        if let TestView::Value(_, value) = test {
            check_value(value)?;
        }
    }
    let ranges = actions.iter().filter(|action| matches!(action, ActionView::DeleteRange { .. }));
    if ranges.count() > MAX_RANGE_DELETES {
        return Err(Rejection::TooManyRangeDeletes { limit: MAX_RANGE_DELETES as u64 });
    }
    actions.iter().try_for_each(|action| match action {
        ActionView::Put(put) => put.check(),
        ActionView::Delete { key }
        | ActionView::Add { key, .. }
        | ActionView::Get { key }
        | ActionView::Max { key, .. } => check_key(key),
        ActionView::DeleteRange { range, .. } => check_range(range.start, range.end),
    })
}

fn check_restore(part: &Restore) -> Result<(), Rejection> {
    if part.source.version > MAX_RESTORED_VERSION || part.source.issue_times.len() > MAX_RANGES {
        return Err(Rejection::Malformed);
    }
    if !part.trades(0).is_within_limits() {
        return Err(Rejection::Malformed);
    }
    part.parties().ok_or(Rejection::Malformed)?;
    part.items.iter().try_for_each(|item| check_key(&item.key).and(check_value(&item.value)))
}

fn whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Rejection> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) | Err(_) => Err(Rejection::Malformed),
    }
}
