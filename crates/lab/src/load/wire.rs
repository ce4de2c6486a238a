//! Translates between the API's messages and the history's records.

use bytes::Bytes;
use edgeward_api::{self as api, RequestId, action, action_result, call::Request, condition};
use edgeward_history::{
    Action, Change, Compare, Condition, Effect, Item, Key, Scan, Test, Value, Write, Written,
};

use super::workload::{Draft, Query, key_bytes, key_number};
use crate::plan::Plan;

/// A partition's keyspace and name.
pub(super) fn address(plan: &Plan, number: u32) -> (String, Bytes) {
    (plan.partition(number).class.keyspace().into(), format!("area-{number}").into())
}

/// The reverse of [`address`].
pub(super) fn number(name: &[u8]) -> Option<u32> {
    str::from_utf8(name.strip_prefix(b"area-")?).ok()?.parse().ok()
}

/// Whether a write of the workload has made a version.
pub(super) fn has_changed(written: &api::WriteResponse) -> bool {
    written.results.iter().any(|it| it.kind != Some(action_result::Kind::Existed(false)))
}

impl Draft {
    /// The simplest request that does it.
    pub(super) fn request(&self, address: (String, Bytes), id: RequestId) -> Request {
        let ((keyspace, partition), request_id) = (address, id.to_bytes());
        match (&self.conditions[..], &self.actions[..]) {
            ([], [(Action::Put(key, _), value)]) => {
                let (key, value, ttl_ms) = (key_bytes(*key), value.clone(), None);
                Request::Put(api::PutRequest {
                    keyspace,
                    partition,
                    request_id,
                    key,
                    value,
                    ttl_ms,
                })
            }
            ([], [(Action::Delete(key), _)]) => {
                let key = key_bytes(*key);
                Request::Delete(api::DeleteRequest { keyspace, partition, request_id, key })
            }
            _ => Request::Transact(api::TransactRequest {
                request_id,
                ..self.transaction((keyspace, partition))
            }),
        }
    }

    /// With no request ID.
    pub(super) fn transaction(
        &self,
        (keyspace, partition): (String, Bytes),
    ) -> api::TransactRequest {
        let conditions = self.conditions.iter().map(api_condition).collect();
        let actions = self.actions.iter().map(api_action).collect();
        api::TransactRequest { keyspace, partition, request_id: Bytes::new(), conditions, actions }
    }

    pub(super) fn recorded(&self) -> Write {
        let actions = self.actions.iter().map(|(action, _)| *action).collect();
        Write::Transaction { conditions: self.conditions.clone(), actions }
    }
}

impl Query {
    pub(super) fn request(&self, (keyspace, partition): (String, Bytes)) -> Request {
        match self {
            Self::Get(key) => Request::Get(api::GetRequest {
                keyspace,
                partition,
                key: key_bytes(*key),
                ..Default::default()
            }),
            Self::Scan { keys, limit } => Request::Scan(api::ScanRequest {
                reverse: false,
                keyspace,
                partition,
                start: key_bytes(keys.start),
                end: (keys.end != Key::MAX).then(|| key_bytes(keys.end)),
                prefix: Bytes::new(),
                limit: *limit,
                ..Default::default()
            }),
        }
    }
}

fn api_condition(&Condition { key, test }: &Condition) -> api::Condition {
    let Test::Integer(Compare::GreaterOrEqual, least) = test else {
        unreachable!("the workload has only one kind of condition");
    };
    let (compare, test) = (api::Compare::GreaterOrEqual.into(), condition::Test::Integer(least));
    api::Condition { key: key_bytes(key), compare, test: Some(test) }
}

fn api_action((action, value): &(Action, Bytes)) -> api::Action {
    let key = key_bytes(action.key());
    let kind = match *action {
        Action::Put(..) => {
            action::Kind::Put(action::Put { key, value: value.clone(), ttl_ms: None })
        }
        Action::Delete(_) => action::Kind::Delete(action::Delete { key }),
        Action::Add(_, delta) => action::Kind::Add(action::Add { key, delta }),
        Action::Get(_) => action::Kind::Get(action::Get { key }),
        Action::Max(..) | Action::DeleteRange { .. } => unreachable!("the workload has neither"),
    };
    api::Action { kind: Some(kind) }
}

/// What a history records of a write's response.
pub fn written(response: &api::WriteResponse) -> Written {
    let effect = |result: &api::ActionResult| match &result.kind {
        None => Effect::Put,
        Some(action_result::Kind::Existed(existed)) => Effect::Deleted { existed: *existed },
        Some(action_result::Kind::Sum(sum)) => Effect::Added { sum: *sum },
        Some(action_result::Kind::Got(got)) => Effect::Got(got.item.as_ref().map(item)),
        Some(action_result::Kind::Max(max)) => Effect::Max { value: max.value, raised: max.raised },
        Some(action_result::Kind::DeletedRange(it)) => {
            Effect::DeletedRange { count: it.count, more: it.more }
        }
    };
    let effects = response.results.iter().map(effect).collect();
    Written { version: response.version, failed_condition: response.failed_condition, effects }
}

/// What a history records of an item.
pub fn item(item: &api::Item) -> Item {
    Item { value: Value::of(&item.value), version: item.version }
}

pub(super) fn scan(asked: &std::ops::Range<Key>, page: &api::ScanResponse) -> Scan {
    let end = page.next.as_deref().map_or(asked.end, key_number);
    let items = page.items.iter().map(|entry| (key_number(&entry.key), item(entry))).collect();
    Scan { keys: asked.start..end, version: page.version, items }
}

pub(super) fn change(change: &api::Change) -> Change {
    let version = change.version;
    let edit = |edit: &api::Edit| match edit.kind() {
        api::edit::Kind::Put => Some((key_number(&edit.key), Some(Value::of(&edit.value)))),
        api::edit::Kind::Deleted => Some((key_number(&edit.key), None)),
        api::edit::Kind::PartitionDeleted => None,
    };
    match change.edits.iter().map(edit).collect() {
        Some(edits) => Change::Edits { version, edits },
        None => Change::PartitionDeleted { version },
    }
}
