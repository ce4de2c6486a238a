//! What each operation does to a partition, written apart from the store.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{Action, Compare, Condition, Effect, Item, Key, Test, Value};

/// A partition's keys.
pub type Items = BTreeMap<Key, Item>;

impl Condition {
    /// Whether it holds in a partition that has these keys.
    pub fn holds(self, items: &Items) -> bool {
        let item = items.get(&self.key);
        match self.test {
            Test::Exists => item.is_some(),
            Test::Absent => item.is_none(),
            Test::Version(compare, given) => {
                compare.holds(&item.map_or(0, |item| item.version), &given)
            }
            Test::Equals(value) => item.is_some_and(|item| item.value == value),
            Test::Integer(compare, given) => {
                integer(item).is_some_and(|stored| compare.holds(&stored, &given))
            }
        }
    }
}

impl Compare {
    fn holds<T: Ord>(self, stored: &T, given: &T) -> bool {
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

impl Action {
    /// Does the action as part of `version`. `None` if the store must refuse it.
    pub fn apply(self, items: &mut Items, version: u64) -> Option<Effect> {
        Some(match self {
            Self::Put(key, value) => {
                items.insert(key, Item { value, version });
                Effect::Put
            }
            Self::Delete(key) => Effect::Deleted { existed: items.remove(&key).is_some() },
            Self::Add(key, delta) => {
                let sum = integer(items.get(&key))?.checked_add(delta)?;
                items.insert(key, Item { value: Value::Integer(sum), version });
                Effect::Added { sum }
            }
            Self::Get(key) => Effect::Got(items.get(&key).copied()),
            Self::Max(key, given) => match (items.contains_key(&key), integer(items.get(&key))?) {
                (true, value) if value >= given => Effect::Max { value, raised: false },
                _ => {
                    items.insert(key, Item { value: Value::Integer(given), version });
                    Effect::Max { value: given, raised: true }
                }
            },
            Self::DeleteRange { start, end, .. } => {
                let doomed = self.doomed(items);
                items.retain(|key, _| doomed.binary_search(key).is_err());
                let more = keys_in(items, start..end).next().is_some();
                Effect::DeletedRange { count: doomed.len() as u32, more }
            }
        })
    }

    /// The keys that a range delete would remove, in order. None for any other action.
    pub(crate) fn doomed(self, items: &Items) -> Vec<Key> {
        let Self::DeleteRange { start, end, limit } = self else { return Vec::new() };
        keys_in(items, start..end).take(limit as usize).collect()
    }

    /// What a watcher is told of an action on one key, if anything.
    pub(crate) fn edit(self, effect: Effect) -> Option<(Key, Option<Value>)> {
        match (self, effect) {
            (Self::Put(key, value), _) => Some((key, Some(value))),
            (Self::Add(key, _), Effect::Added { sum }) => Some((key, Some(Value::Integer(sum)))),
            (Self::Max(key, _), Effect::Max { value, raised: true }) => {
                Some((key, Some(Value::Integer(value))))
            }
            (Self::Delete(key), Effect::Deleted { existed: true }) => Some((key, None)),
            _ => None,
        }
    }
}

/// A range that ends before it begins is empty.
pub(crate) fn keys_in(items: &Items, range: Range<Key>) -> impl Iterator<Item = Key> {
    items.range(range.start..range.end.max(range.start)).map(|(&key, _)| key)
}

/// Whether `failed` can be the first of the conditions to fail. `judge` may not know about some.
pub(crate) fn fails_first(
    conditions: &[Condition],
    failed: Option<u32>,
    judge: impl Fn(Condition) -> Option<bool>,
) -> bool {
    let held = failed.map_or(conditions.len(), |failed| failed as usize);
    let fails = |&condition: &Condition| judge(condition) != Some(true);
    conditions.iter().take(held).all(|&condition| judge(condition) != Some(false))
        && (failed.is_none() || conditions.get(held).is_some_and(fails))
}

fn integer(item: Option<&Item>) -> Option<i64> {
    match item.map(|item| item.value) {
        None => Some(0),
        Some(Value::Integer(integer)) => Some(integer),
        Some(Value::Hash(_)) => None,
    }
}
