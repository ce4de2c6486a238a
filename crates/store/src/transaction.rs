//! Works out what a transaction would do, without changing anything. Only a transaction that is
//! certain to succeed is then carried out, so there is never anything to undo.

use std::borrow::Cow;

use bytes::Bytes;

use crate::body::{ActionView, TestView};
use crate::deadline::Deadline;
use crate::key_range::{KeyRange, past_prefix};
use crate::keys::{Keys, weight};
use crate::leaf::Value;
use crate::limits::{
    MAX_PARTITION_BYTES, MAX_RANGE_DELETE_KEYS, MAX_REMEMBERED_READ_BYTES,
    MAX_TRANSACTION_LOAD_BYTES, MAX_TRANSACTION_READ_BYTES, at_most,
};
use crate::paged::Pager;
use crate::{ActionResult, Clock, Compare, Damage, Item, Level, Rejection, Version};

/// The keys in which SDKs keep transfers. Removing one destroys the item, and no error would say so.
const TRANSFERS: KeyRange = KeyRange { start: b"~transfer/", end: Some(b"~transfer0") };
/// Those of them that only say how a transfer ended.
const RECEIPTS: &[u8] = b"~transfer/done/";

/// The longest text that counts as an integer: that of `i64::MIN`.
pub(crate) const MAX_INTEGER_BYTES: usize = 20;

/// A change to one key that is yet to be carried out.
pub(crate) struct Effect<'a> {
    pub(crate) key: Cow<'a, [u8]>,
    /// `None` deletes.
    pub(crate) value: Option<Cow<'a, [u8]>>,
    pub(crate) deadline: Option<Deadline>,
}

/// What a transaction's actions come to.
#[derive(Default)]
pub(crate) struct Plan<'a> {
    pub(crate) effects: Vec<Effect<'a>>,
    pub(crate) results: Vec<ActionResult>,
    /// The change in the partition's weight.
    pub(crate) growth: i64,
    read_bytes: usize,
    /// The most that the budget for results lets it read.
    read_room: usize,
}

/// Whether a comparison needs more of a stored value than its size.
pub(crate) fn needs_value(compare: Compare, given: &[u8], stored_size: usize) -> bool {
    is_ordered(compare) || given.len() == stored_size
}

fn is_ordered(compare: Compare) -> bool {
    !matches!(compare, Compare::Equal | Compare::NotEqual)
}

/// Refuses a transaction that names more stored bytes than may be loaded for one, and reads only
/// leaves to find that out. A test for equality does not count, since it loads no more than it brings.
pub(crate) fn check_load(
    conditions: &[(&[u8], TestView)],
    actions: &[ActionView],
    keys: &mut Keys,
    pager: &mut Pager,
) -> Result<Result<(), Rejection>, Damage> {
    let compared = conditions.iter().filter_map(|(key, test)| match test {
        TestView::Value(compare, _) if is_ordered(*compare) => Some(*key),
        _ => None,
    });
    let got = actions.iter().filter_map(|action| match action {
        ActionView::Get { key } => Some(*key),
        _ => None,
    });
    let (mut size, limit) = (0, MAX_TRANSACTION_LOAD_BYTES as u64);
    for key in compared.chain(got) {
        size += keys.record(key, pager)?.map_or(0, |record| record.value.size() as u64);
    }
    Ok(if size > limit { Err(Rejection::TransactionTooLarge { size, limit }) } else { Ok(()) })
}

/// The index of the first condition that does not hold.
pub(crate) fn failed_condition(
    conditions: &[(&[u8], TestView)],
    keys: &mut Keys,
    pager: &mut Pager,
) -> Result<Option<u32>, Damage> {
    for (index, (key, test)) in (0..).zip(conditions) {
        let room = keys.room();
        let record = keys.record(key, pager)?;
        let holds = match *test {
            TestView::Exists => record.is_some(),
            TestView::Absent => record.is_none(),
            TestView::Version(compare, given) => {
                compare.holds(&record.map_or(Version(0), |record| record.version), &given)
            }
            TestView::Integer(compare, given) => record
                .map_or(Some(0), |record| integer(record.value))
                .is_some_and(|stored| compare.holds(&stored, &given)),
            TestView::RoomOrFewerKeys(bytes, _) if room >= bytes => true,
            TestView::FewerKeys(limit) | TestView::RoomOrFewerKeys(_, limit) => {
                let end = past_prefix(key);
                keys.count(KeyRange { start: key, end: end.as_deref() }, pager)? < limit
            }
            TestView::Room(bytes) => room >= bytes,
            TestView::Value(compare, given) => match record.map(|record| record.value) {
                Some(Value::Small(stored)) => compare.holds(stored, given),
                Some(Value::Large { size, .. }) if !needs_value(compare, given, size as usize) => {
                    compare == Compare::NotEqual
                }
                Some(Value::Large { .. }) => {
                    keys.get(key, pager)?.is_some_and(|item| compare.holds(&item.value[..], given))
                }
                None => false,
            },
        };
        if !holds {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

impl<'a> Plan<'a> {
    /// Plans `actions` as the change that would make `version`.
    pub(crate) fn make(
        actions: &[ActionView<'a>],
        version: Version,
        clock: Clock,
        read_room: usize,
        keys: &mut Keys,
        pager: &mut Pager,
    ) -> Result<Result<Self, Rejection>, Damage> {
        let mut plan = Self { read_room, ..Self::default() };
        plan.results.reserve_exact(actions.len());
        for (index, action) in (0..).zip(actions) {
            let result = match *action {
                ActionView::Put(put) => {
                    let (value, deadline) =
                        (Some(put.value.into()), Deadline::after(put.ttl_ms, clock));
                    plan.stage(Effect { key: put.key.into(), value, deadline }, keys, pager)?;
                    Ok(ActionResult::Put)
                }
                ActionView::Delete { key } => {
                    let effect = Effect { key: key.into(), value: None, deadline: None };
                    Ok(ActionResult::Deleted { existed: plan.stage(effect, keys, pager)? })
                }
                ActionView::Add { key, delta } => plan.add(index, key, delta, keys, pager)?,
                ActionView::Get { key } => plan.get(key, version, keys, pager)?,
                ActionView::Max { key, value } => plan.max(index, key, value, keys, pager)?,
                ActionView::DeleteRange { range, limit } => plan.delete_range(
                    index,
                    range,
                    at_most(limit, MAX_RANGE_DELETE_KEYS),
                    clock.level,
                    keys,
                    pager,
                )?,
            };
            match result {
                Ok(result) => plan.results.push(result),
                Err(rejection) => return Ok(Err(rejection)),
            }
        }
        if plan.growth > keys.room() as i64 {
            return Ok(Err(Rejection::PartitionFull { limit: MAX_PARTITION_BYTES }));
        }
        Ok(Ok(plan))
    }

    fn staged(&self, key: &[u8]) -> Option<&Effect<'a>> {
        self.effects.iter().rfind(|effect| *effect.key == *key)
    }

    /// A key's value and deadline after the actions so far.
    fn current<'b>(
        &'b self,
        key: &[u8],
        keys: &'b mut Keys,
        pager: &mut Pager,
    ) -> Result<Option<(Value<'b>, Option<Deadline>)>, Damage> {
        Ok(match self.staged(key) {
            Some(effect) => {
                effect.value.as_deref().map(|value| (Value::Small(value), effect.deadline))
            }
            None => keys.record(key, pager)?.map(|record| (record.value, record.deadline)),
        })
    }

    /// Returns whether the key was there.
    fn stage(
        &mut self,
        effect: Effect<'a>,
        keys: &mut Keys,
        pager: &mut Pager,
    ) -> Result<bool, Damage> {
        let old = self.current(&effect.key, keys, pager)?.map(|(value, _)| value.size());
        let new = effect.value.as_ref().map(|value| value.len());
        let weigh = |size: Option<usize>| size.map_or(0, |size| weight(&effect.key, size) as i64);
        self.growth += weigh(new) - weigh(old);
        self.effects.push(effect);
        Ok(old.is_some())
    }

    fn add(
        &mut self,
        action: u32,
        key: &'a [u8],
        delta: i64,
        keys: &mut Keys,
        pager: &mut Pager,
    ) -> Result<Result<ActionResult, Rejection>, Damage> {
        let (old, deadline) = self
            .current(key, keys, pager)?
            .map_or((Some(0), None), |(value, deadline)| (integer(value), deadline));
        let Some(old) = old else { return Ok(Err(Rejection::NotAnInteger { action })) };
        let Some(sum) = old.checked_add(delta) else {
            return Ok(Err(Rejection::Overflow { action }));
        };
        let value = Some(sum.to_string().into_bytes().into());
        self.stage(Effect { key: key.into(), value, deadline }, keys, pager)?;
        Ok(Ok(ActionResult::Added { sum }))
    }

    fn max(
        &mut self,
        action: u32,
        key: &'a [u8],
        given: i64,
        keys: &mut Keys,
        pager: &mut Pager,
    ) -> Result<Result<ActionResult, Rejection>, Damage> {
        let current = self.current(key, keys, pager)?;
        let deadline = match current.map(|(value, deadline)| (integer(value), deadline)) {
            Some((None, _)) => return Ok(Err(Rejection::NotAnInteger { action })),
            Some((Some(value), _)) if value >= given => {
                return Ok(Ok(ActionResult::Max { value, raised: false }));
            }
            Some((_, deadline)) => deadline,
            None => None,
        };
        let value = Some(given.to_string().into_bytes().into());
        self.stage(Effect { key: key.into(), value, deadline }, keys, pager)?;
        Ok(Ok(ActionResult::Max { value: given, raised: true }))
    }

    fn delete_range(
        &mut self,
        action: u32,
        range: KeyRange,
        limit: usize,
        level: Level,
        keys: &mut Keys,
        pager: &mut Pager,
    ) -> Result<Result<ActionResult, Rejection>, Damage> {
        // Each earlier effect hides at most one stored key, and one key more shows if any remain.
        let mut lowest = keys.lowest(range, limit + self.effects.len() + 1, pager)?;
        for effect in self.effects.iter().filter(|effect| range.contains(&effect.key)) {
            match &effect.value {
                Some(value) => lowest.insert(effect.key.to_vec(), value.len()),
                None => lowest.remove(&*effect.key),
            };
        }
        let is_record = |key: &Vec<u8>| {
            key.starts_with(TRANSFERS.start)
                && (level < Level::FOURTH || !key.starts_with(RECEIPTS))
        };
        if !range.is_within(TRANSFERS) && lowest.keys().take(limit).any(is_record) {
            return Ok(Err(Rejection::TransferInRange { action }));
        }
        let (count, more) = (lowest.len().min(limit) as u32, lowest.len() > limit);
        for (key, size) in lowest.into_iter().take(limit) {
            self.growth -= weight(&key, size) as i64;
            self.effects.push(Effect { key: key.into(), value: None, deadline: None });
        }
        Ok(Ok(ActionResult::DeletedRange { count, more }))
    }

    fn get(
        &mut self,
        key: &[u8],
        version: Version,
        keys: &mut Keys,
        pager: &mut Pager,
    ) -> Result<Result<ActionResult, Rejection>, Damage> {
        // The size is checked first, so that a refusal does not load a large value.
        let size = self.current(key, keys, pager)?.map_or(0, |(value, _)| key.len() + value.size());
        self.read_bytes += size;
        if self.read_bytes > MAX_TRANSACTION_READ_BYTES {
            let (size, limit) = (self.read_bytes as u64, MAX_TRANSACTION_READ_BYTES as u64);
            return Ok(Err(Rejection::TransactionTooLarge { size, limit }));
        }
        if self.read_bytes > self.read_room {
            return Ok(Err(Rejection::ResultsFull { limit: MAX_REMEMBERED_READ_BYTES }));
        }
        let item = match self.staged(key) {
            Some(effect) => effect.value.as_deref().map(|value| Item {
                key: Bytes::copy_from_slice(key),
                value: Bytes::copy_from_slice(value),
                version,
                expires_at_ms: effect.deadline.map(Deadline::at_ms),
            }),
            None => keys.get(key, pager)?,
        };
        Ok(Ok(ActionResult::Got(item)))
    }
}

pub(crate) fn integer(value: Value) -> Option<i64> {
    match value {
        Value::Small(text) if text.len() <= MAX_INTEGER_BYTES => {
            str::from_utf8(text).ok()?.parse().ok()
        }
        Value::Small(_) | Value::Large { .. } => None,
    }
}
