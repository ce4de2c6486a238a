//! Turns the API's requests into the node's operations, and refuses those that are ill-formed.

use std::num::NonZeroU64;

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::{self as api, Error, Reason};
use edgeward_node::{Catalog, Operation, Recent, Trade, edition};
use edgeward_store::{
    Action, Body, Compare, Condition, Read, RequestId, Test, Transaction, Version, Write, limits,
};

use super::answers::rejection;

const MAX_KEYSPACE_NAME_BYTES: usize = 64;
const MAX_PARTITION_NAME_BYTES: usize = 256;
const MAX_SITE_NAME_BYTES: usize = 256;
const DEFAULT_SCAN_KEYS: u32 = 100;

/// The system keyspace begins with an underscore, so no client can name it.
pub(super) fn check_keyspace_name(name: &str) -> Result<(), Error> {
    let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    if name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.len() <= MAX_KEYSPACE_NAME_BYTES
        && name.bytes().all(is_plain)
    {
        return Ok(());
    }
    let message = format!(
        "a keyspace's name, such as \"local\", is a lower-case letter and then up to {} more, \
         digits, dashes or underscores",
        MAX_KEYSPACE_NAME_BYTES - 1
    );
    Err(Error::new(Reason::BadName, message))
}

/// A keyspace's name, or that of one of its editions.
pub(super) fn check_edition_name(given: &str) -> Result<(), Error> {
    let name = edition::public_name(given);
    check_keyspace_name(name)?;
    if name != given && edition::full_name(given) != given {
        let message = "an edition is named like \"local@17\": see `edgeward keyspace list`";
        return Err(Error::new(Reason::BadName, message));
    }
    Ok(())
}

/// To clients, a keyspace is gone as soon as its drop has begun.
pub(super) fn check_not_dropping(edition: &str, catalog: &Catalog) -> Result<(), Error> {
    if catalog.is_closed(edition) {
        let message = format!("keyspace {} is being dropped", catalog.label(edition));
        return Err(Error::new(Reason::NoSuchKeyspace, message));
    }
    Ok(())
}

/// A copy, because the node may keep it, and a slice would keep its whole batch in memory.
pub(super) fn partition_name(name: &[u8]) -> Result<Bytes, Error> {
    if !(1..=MAX_PARTITION_NAME_BYTES).contains(&name.len()) {
        let message = format!("a partition's name has 1 to {MAX_PARTITION_NAME_BYTES} bytes");
        return Err(Error::new(Reason::BadName, message));
    }
    Ok(Bytes::copy_from_slice(name))
}

/// `now_ms` dates the ID of a write that came without one.
pub(super) fn operation(
    request: Request,
    now_ms: impl FnOnce() -> u64,
) -> Result<Operation, Error> {
    let one =
        |action| Write::Transaction(Transaction { conditions: vec![], actions: vec![action] });
    let (id, write) = match request {
        Request::Get(it) => {
            return recent(Read::Get { key: copy_key(&it.key)? }, it.max_age_ms, it.at_least);
        }
        Request::Scan(it) => return recent(scan(&it)?, it.max_age_ms, it.at_least),
        Request::Count(it) => {
            let (start, end) = range(&it.start, it.end.as_deref(), &it.prefix)?;
            return recent(Read::Count { start, end }, it.max_age_ms, it.at_least);
        }
        Request::Outcome(it) => return read(Read::Outcome(request_id(&it.request_id)?)),
        Request::Watch(watch) => {
            let after = watch.after.map_or(Operation::FROM_NOW, Version);
            return Ok(Operation::Changes { after, prefix: copy_key(&watch.prefix)? });
        }
        Request::Feed(_) => unreachable!("it names no partition"),
        Request::Locate(_) => return Ok(Operation::Locate),
        Request::CreatePartition(it) => return Ok(Operation::Create { site: site(it.site)? }),
        Request::Move(it) => {
            return Ok(Operation::Move { site: site(it.site)?, id: move_id(it.move_id) });
        }
        Request::Pin(it) => {
            return Ok(Operation::Pin {
                site: it.site.map(site).transpose()?,
                id: move_id(it.move_id),
            });
        }
        Request::Put(api::PutRequest { request_id, key, value, ttl_ms, .. }) => {
            (request_id, one(Action::Put { key, value, ttl_ms }))
        }
        Request::Delete(it) => (it.request_id, one(Action::Delete { key: it.key })),
        Request::Transact(it) => {
            let conditions = it.conditions.into_iter().map(condition).collect::<Result<_, _>>()?;
            let actions = it.actions.into_iter().map(action).collect::<Result<_, _>>()?;
            (it.request_id, Write::Transaction(Transaction { conditions, actions }))
        }
        Request::IssuePartition(it) => {
            let actions = it.actions.into_iter().map(action).collect::<Result<_, _>>()?;
            (it.request_id, Write::Transaction(Transaction { conditions: Vec::new(), actions }))
        }
        Request::DeletePartition(it) => (it.request_id, Write::DeletePartition),
        Request::ExpirePartition(it) => (it.request_id, Write::ExpirePartition(it.ttl_ms)),
        // Its parts are added as they are checked.
        Request::Trade(it) => {
            let id = write_id(&it.request_id, now_ms)?;
            return Ok(Operation::Trade(Box::new(Trade {
                id,
                sender: None,
                parts: Vec::new(),
                decider: it.decider,
                has_own_id: !it.request_id.is_empty(),
            })));
        }
    };
    let id = write_id(&id, now_ms)?;
    Ok(Operation::Write { id, body: Body::encode(&write).map_err(|it| rejection(&it))? })
}

pub(super) fn write_id(given: &[u8], now_ms: impl FnOnce() -> u64) -> Result<RequestId, Error> {
    match given.is_empty() {
        true => Ok(RequestId(api::RequestId::at(now_ms(), rand::random()).0)),
        false => request_id(given),
    }
}

/// A call that has none is given one, or a late copy of an earlier call could undo it.
fn move_id(given: u64) -> Option<NonZeroU64> {
    NonZeroU64::new(given).or_else(|| Some(rand::random()))
}

fn request_id(bytes: &[u8]) -> Result<RequestId, Error> {
    let id = Some(RequestId(api::RequestId::parse(bytes)?.0));
    let reserved = || Error::new(Reason::Malformed, "this request ID is reserved");
    id.filter(|id| *id != RequestId::REPEATABLE).ok_or_else(reserved)
}

fn read(read: Read) -> Result<Operation, Error> {
    read.check().map_err(|it| rejection(&it))?;
    Ok(Operation::Read(read))
}

/// With neither bound it is linearizable.
fn recent(it: Read, max_age_ms: Option<u32>, at_least: Option<u64>) -> Result<Operation, Error> {
    if max_age_ms.is_none() && at_least.is_none() {
        return read(it);
    }
    it.check().map_err(|it| rejection(&it))?;
    let at_least = Version(at_least.unwrap_or(0));
    Ok(Operation::Recent(Box::new(Recent { read: it, max_age_ms, at_least })))
}

/// Copies a key or a prefix, for the same reason as a partition's name.
pub(super) fn copy_key(key: &Bytes) -> Result<Bytes, Error> {
    if key.len() > limits::MAX_KEY_BYTES {
        read(Read::Get { key: key.clone() })?;
    }
    Ok(Bytes::copy_from_slice(key))
}

pub(super) fn site(name: String) -> Result<String, Error> {
    if !(1..=MAX_SITE_NAME_BYTES).contains(&name.len()) {
        return Err(Error::new(Reason::NoSuchSite, "give the name of one of the topology's sites"));
    }
    Ok(name)
}

fn scan(scan: &api::ScanRequest) -> Result<Read, Error> {
    let (start, end) = range(&scan.start, scan.end.as_deref(), &scan.prefix)?;
    let limit = if scan.limit == 0 { DEFAULT_SCAN_KEYS } else { scan.limit };
    Ok(match scan.reverse {
        true => Read::ReverseScan { start, end, limit },
        false => Read::Scan { start, end, limit },
    })
}

/// The start and end of the part of a range that has the prefix.
fn range(
    start: &[u8],
    end: Option<&[u8]>,
    prefix: &Bytes,
) -> Result<(Bytes, Option<Bytes>), Error> {
    let prefix = copy_key(prefix)?;
    let past_prefix = prefix.iter().rposition(|byte| *byte != u8::MAX).map(|last| {
        let mut bound = prefix[..=last].to_vec();
        bound[last] += 1;
        Bytes::from(bound)
    });
    let end = end.map(Bytes::copy_from_slice).into_iter().chain(past_prefix).min();
    Ok((Bytes::copy_from_slice(start).max(prefix), end))
}

fn condition(condition: api::Condition) -> Result<Condition, Error> {
    use api::condition::Test as Given;
    let malformed = |message| Error::new(Reason::Malformed, message);
    // Taking an unknown comparison for the default would quietly test something else.
    let compare = match condition.compare.try_into().map_err(|_| malformed("unknown comparison"))? {
        api::Compare::Equal => Compare::Equal,
        api::Compare::NotEqual => Compare::NotEqual,
        api::Compare::Less => Compare::Less,
        api::Compare::LessOrEqual => Compare::LessOrEqual,
        api::Compare::Greater => Compare::Greater,
        api::Compare::GreaterOrEqual => Compare::GreaterOrEqual,
    };
    let test = match condition.test {
        Some(Given::Exists(_)) if compare != Compare::Equal => {
            return Err(malformed("`exists` takes no comparison"));
        }
        Some(Given::Exists(true)) => Test::Exists,
        Some(Given::Exists(false)) => Test::Absent,
        Some(Given::Version(version)) => Test::Version(compare, Version(version)),
        Some(Given::Value(value)) => Test::Value(compare, value),
        Some(Given::Integer(integer)) => Test::Integer(compare, integer),
        None => {
            return Err(malformed("a condition needs one of exists, version, value or integer"));
        }
    };
    Ok(Condition { key: condition.key, test })
}

fn action(action: api::Action) -> Result<Action, Error> {
    use api::action::Kind;
    let needs = "an action needs one of put, delete, add, get, max, delete_range or enqueue";
    Ok(match action.kind.ok_or_else(|| Error::new(Reason::Malformed, needs))? {
        Kind::Put(put) => Action::Put { key: put.key, value: put.value, ttl_ms: put.ttl_ms },
        Kind::Delete(delete) => Action::Delete { key: delete.key },
        Kind::Add(add) => Action::Add { key: add.key, delta: add.delta },
        Kind::Get(get) => Action::Get { key: get.key },
        Kind::Enqueue(_) => {
            return Err(Error::new(Reason::Malformed, "this call cannot set a timer"));
        }
        Kind::Max(max) => Action::Max { key: max.key, value: max.value },
        Kind::DeleteRange(it) => {
            let (start, end) = range(&it.start, it.end.as_deref(), &it.prefix)?;
            Action::DeleteRange { start, end, limit: it.limit }
        }
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use prost::Message;

    use super::*;

    fn key() -> impl Strategy<Value = Bytes> {
        vec(prop_oneof![Just(0), Just(1), Just(254), Just(255)], 0..3).prop_map(Bytes::from)
    }

    #[test]
    fn the_system_keyspace_cannot_be_named() {
        assert!(check_keyspace_name(edgeward_node::SYSTEM_KEYSPACE).is_err());
    }

    proptest! {
        #[test]
        fn a_range_holds_just_the_keys_asked_for(
            (start, prefix, key) in (key(), key(), key()), end in prop::option::of(key()),
        ) {
            let wanted = key >= start && end.iter().all(|end| key < end) && key.starts_with(&prefix);
            let (start, end) = range(&start, end.as_deref(), &prefix).unwrap();
            prop_assert_eq!(key >= start && end.iter().all(|end| key < end), wanted);
        }

        #[test]
        fn a_mangled_call_is_refused_or_well_formed(edits in vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
            let json = serde_json::json!({ "transact": {
                "request_id": "1798773589000-a",
                "conditions": [{ "key": "k", "compare": "less", "integer": 3 }],
                "actions": [{ "put": { "key": "k", "value": "v", "ttl_ms": 1 } }, { "get": { "key": "k" } }],
            }});
            let mut bytes = api::json::from_json::<api::Call>(&json).unwrap().encode_to_vec();
            edits.into_iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = byte);
            let request = api::Call::decode(&bytes[..]).ok().and_then(|call| call.request);
            match request.map(|request| operation(request, || 0)) {
                Some(Ok(Operation::Write { body, .. })) => prop_assert!(body.decode().is_ok()),
                Some(Err(error)) => prop_assert_eq!(error.fate(), api::Fate::Refused),
                _ => {}
            }
        }
    }
}
