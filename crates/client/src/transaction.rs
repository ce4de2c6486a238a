//! Builds transactions.

use std::time::Duration;

use bytes::Bytes;
use edgeward_api::condition::Test;
use edgeward_api::{Action, Compare, Condition, action};

/// If every condition holds, the actions happen in order, all or none.
///
/// A condition that fails is not an error: the response's `applied` is false, and its
/// `failed_condition` gives the index.
#[derive(Clone, Debug, Default, PartialEq)]
#[must_use]
pub struct Transaction {
    /// Checked against the state before the transaction.
    pub conditions: Vec<Condition>,
    /// Each sees the ones before it, and gives one of the response's `results`.
    pub actions: Vec<Action>,
}

impl Transaction {
    /// With no conditions and no actions.
    pub fn new() -> Self {
        Self::default()
    }

    /// Only if the key is there.
    pub fn if_exists(self, key: impl Into<Bytes>) -> Self {
        self.condition(key, Compare::Equal, Test::Exists(true))
    }

    /// Only if the key is not there.
    pub fn if_absent(self, key: impl Into<Bytes>) -> Self {
        self.condition(key, Compare::Equal, Test::Exists(false))
    }

    /// Compares the version that last wrote the key, which is zero if it is absent.
    pub fn if_version(self, key: impl Into<Bytes>, compare: Compare, version: u64) -> Self {
        self.condition(key, compare, Test::Version(version))
    }

    /// Compares the value, byte by byte. Fails if the key is absent.
    pub fn if_value(
        self,
        key: impl Into<Bytes>,
        compare: Compare,
        value: impl Into<Bytes>,
    ) -> Self {
        self.condition(key, compare, Test::Value(value.into()))
    }

    /// Compares the value as decimal text, which is zero if the key is absent.
    pub fn if_integer(self, key: impl Into<Bytes>, compare: Compare, integer: i64) -> Self {
        self.condition(key, compare, Test::Integer(integer))
    }

    /// Sets a key.
    pub fn put(self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        let put = action::Put { key: key.into(), value: value.into(), ttl_ms: None };
        self.action(action::Kind::Put(put))
    }

    /// Sets a key, which is removed after `ttl`.
    pub fn put_for(self, key: impl Into<Bytes>, value: impl Into<Bytes>, ttl: Duration) -> Self {
        let put = action::Put { key: key.into(), value: value.into(), ttl_ms: Some(millis(ttl)) };
        self.action(action::Kind::Put(put))
    }

    /// Removes a key, if it is there.
    pub fn delete(self, key: impl Into<Bytes>) -> Self {
        self.action(action::Kind::Delete(action::Delete { key: key.into() }))
    }

    /// Adds to an integer, kept as decimal text. An absent key counts as zero.
    pub fn add(self, key: impl Into<Bytes>, delta: i64) -> Self {
        self.action(action::Kind::Add(action::Add { key: key.into(), delta }))
    }

    /// Raises an integer to `value`, or sets an absent key to it. A key that holds as much or more
    /// is left alone.
    pub fn max(self, key: impl Into<Bytes>, value: i64) -> Self {
        self.action(action::Kind::Max(action::Max { key: key.into(), value }))
    }

    /// Removes the lowest keys of a range, 1,000 at most. The result says whether more remain.
    pub fn delete_range(self, range: action::DeleteRange) -> Self {
        self.action(action::Kind::DeleteRange(range))
    }

    /// Like [`Self::delete_range`], for the keys that begin with `prefix`.
    pub fn delete_prefix(self, prefix: impl Into<Bytes>) -> Self {
        self.delete_range(action::DeleteRange { prefix: prefix.into(), ..Default::default() })
    }

    /// Reads a key. The value is stored with the transaction's result, and a partition that holds
    /// too many such values refuses with [`crate::Reason::ResultsFull`]. Read large values with
    /// [`crate::Partition::get`].
    pub fn get(self, key: impl Into<Bytes>) -> Self {
        self.action(action::Kind::Get(action::Get { key: key.into() }))
    }

    /// Sets a timer in the partition. Workers get it from [`crate::Client::timers`] once the `delay` has passed
    /// since the time in the request's ID.
    pub fn enqueue(
        self,
        queue: impl Into<String>,
        payload: impl Into<Bytes>,
        delay: Duration,
    ) -> Self {
        let (queue, payload, delay_ms) = (queue.into(), payload.into(), millis(delay));
        self.action(action::Kind::Enqueue(action::Enqueue { queue, payload, delay_ms }))
    }

    /// Only if the timer with this key is still there, and removes it. So the rest of the transaction happens once.
    pub fn acknowledge(self, key: impl Into<Bytes>) -> Self {
        let key = key.into();
        self.if_exists(key.clone()).delete(key)
    }

    fn condition(mut self, key: impl Into<Bytes>, compare: Compare, test: Test) -> Self {
        let (key, compare) = (key.into(), compare.into());
        self.conditions.push(Condition { key, compare, test: Some(test) });
        self
    }

    fn action(mut self, kind: action::Kind) -> Self {
        self.actions.push(Action { kind: Some(kind) });
        self
    }
}

pub(crate) fn millis(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_to_live_is_rounded_up() {
        assert_eq!([0, 1, 1000, 1001].map(|it| millis(Duration::from_micros(it))), [0, 1, 1, 2]);
    }
}
