//! Turns the action that sets a [timer](edgeward_store::timers) into a put, and a worker's call into a poll.

use bytes::Bytes;
use edgeward_api::action::{Enqueue, Kind, Put};
use edgeward_api::call::Request;
use edgeward_api::{self as api, Action, Error, Reason};
use edgeward_node::feed::{MAX_QUEUES, MAX_TIMERS_LENT, Take, Taken};
use edgeward_node::{Catalog, edition};
use edgeward_store::timers::{self, MAX_DELAY_MS, MAX_PAYLOAD_BYTES, SAME_CLOCK_MS};
use edgeward_store::{Level, Rejection, RequestId};

use super::request_ids::OwnId;
use super::token::Token;
use super::{answers, requests};
use crate::NodeHandle;

const DEFAULT_LIMIT: u32 = 64;

/// A timer's key comes from the request's ID, so that a retry through any node is the same write.
#[inline]
pub(super) fn lower(
    request: &mut Request,
    token: Option<&Token>,
    handle: &NodeHandle,
    catalog: &Catalog,
) -> Result<(), Error> {
    let is_issued = matches!(request, Request::IssuePartition(_));
    let sets = |all: &[Action]| all.iter().any(|it| matches!(it.kind, Some(Kind::Enqueue(_))));
    let (id, parts) = match request {
        Request::Transact(it) if sets(&it.actions) => {
            (&mut it.request_id, vec![(&it.keyspace, &mut it.actions)])
        }
        Request::IssuePartition(it) if sets(&it.actions) => {
            (&mut it.request_id, vec![(&it.keyspace, &mut it.actions)])
        }
        Request::Trade(it) if it.parts.iter().any(|it| sets(&it.actions)) => (
            &mut it.request_id,
            it.parts.iter_mut().map(|it| (&it.keyspace, &mut it.actions)).collect(),
        ),
        _ => return Ok(()),
    };
    if id.is_empty() {
        // The delay counts from the ID's time, and a guess may be far behind.
        if !handle.knows_time_of_day() {
            let message = "a timer with no request ID needs a time that most zones agree on, and \
                           there is none yet: give the request an ID";
            return Err(Error::new(Reason::Unavailable, message));
        }
        let published = parts.iter().map(|it| catalog.published_ms(&catalog.resolve(it.0)));
        let time_ms = edition::time_for_id(published.max().unwrap_or(0), handle.unix_ms());
        *id = api::RequestId::at(time_ms, rand::random()).to_bytes();
    }
    let id = match RequestId(api::RequestId::parse(id)?.0) {
        sent if is_issued => OwnId::in_new_partition(sent),
        sent => OwnId::of(sent, token, catalog.level),
    };
    let now_ms = if catalog.level.has_private_timers() { now_ms(id.get(), handle) } else { 0 };
    for (place, action) in parts.into_iter().flat_map(|it| it.1.iter_mut().enumerate()) {
        if let Some(Kind::Enqueue(it)) = &action.kind {
            action.kind = Some(Kind::Put(put(it, (id, place), now_ms, catalog)?));
        }
    }
    Ok(())
}

/// Clocks that are only vouched for may be far ahead, so they count only if the caller's is near them.
fn now_ms(id: RequestId, handle: &NodeHandle) -> u64 {
    let near_ms = Some(handle.unix_ms()).filter(|it| *it <= id.issued_ms() + SAME_CLOCK_MS);
    near_ms.filter(|_| handle.knows_time_of_day()).unwrap_or_else(|| handle.surely_past_ms())
}

fn put(
    it: &Enqueue,
    (id, place): (OwnId, usize),
    now_ms: u64,
    catalog: &Catalog,
) -> Result<Put, Error> {
    check_queue(&it.queue, catalog)?;
    if it.payload.len() > MAX_PAYLOAD_BYTES {
        let (size, limit) = (it.payload.len() as u64, MAX_PAYLOAD_BYTES as u64);
        return Err(answers::rejection(&Rejection::ValueTooLarge { size, limit }));
    }
    if it.delay_ms > MAX_DELAY_MS {
        return Err(Error::new(Reason::Malformed, "a timer's delay is ten years at most"));
    }
    Ok(Put {
        key: timers::key_from(now_ms, &it.queue, it.delay_ms, (id.get(), place)),
        value: it.payload.clone(),
        ttl_ms: None,
    })
}

fn check_queue(name: &str, catalog: &Catalog) -> Result<(), Error> {
    if catalog.level < Level::FOURTH {
        return Err(Error::new(
            Reason::UnsafeChange,
            "timers need level 4: see `edgeward cluster finalize`",
        ));
    }
    let message = "a queue's name, such as \"crafting\", is a lower-case letter and then up to 63 more, digits, dashes or underscores";
    requests::check_keyspace_name(name).map_err(|_| Error::new(Reason::BadName, message))
}

pub(super) fn take(call: &api::FeedRequest, catalog: &Catalog) -> Result<Take, Error> {
    check_queue(&call.queue, catalog)?;
    let malformed = |message: &str| Err(Error::new(Reason::Malformed, message));
    let loan = match (&call.receipt[..], call.receipt[..].try_into()) {
        _ if !call.group.is_empty() => return malformed("name a group or a queue, and not both"),
        _ if call.limit as usize > MAX_TIMERS_LENT => {
            return malformed(&format!("an answer has {MAX_TIMERS_LENT} timers at most"));
        }
        ([], _) => 0,
        (_, Ok(bytes)) => u64::from_le_bytes(bytes),
        (_, Err(_)) => return malformed("that is no queue's receipt"),
    };
    let limit = if call.limit == 0 { DEFAULT_LIMIT } else { call.limit };
    Ok(Take { queue: call.queue.clone(), limit, loan })
}

/// The receipt and the timers of a node's answer.
pub(super) fn given(taken: Taken) -> Result<(Bytes, Vec<api::Timer>), Error> {
    if taken.is_refused {
        let message = format!("at most {MAX_QUEUES} queues of a keyspace can have workers at once");
        return Err(Error::new(Reason::Malformed, message));
    }
    let timers = taken.timers.into_iter().map(|(partition, item, attempt)| {
        let due_ms = timers::due_ms(&item.key).unwrap_or(0);
        api::Timer { partition, key: item.key, payload: item.value, due_ms, attempt }
    });
    Ok((Bytes::copy_from_slice(&taken.loan.to_le_bytes()), timers.collect()))
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{NodeId, Topology, TopologyFile};

    use super::*;

    #[test]
    fn a_timer_with_no_request_id_needs_an_agreed_time() {
        let file = TopologyFile::grid([1, 1, 3], |_, _| 0, |_| Default::default());
        let catalog =
            Catalog { level: Level::NEWEST, ..Catalog::founding(Topology::new(file).unwrap()) };
        let (handle, _port) = NodeHandle::new(NodeId(0), catalog.clone().into());
        let set = |request_id| {
            let kind = Some(Kind::Enqueue(Enqueue { queue: "craft".into(), ..Default::default() }));
            let call = api::TransactRequest {
                actions: vec![Action { kind }],
                request_id,
                ..Default::default()
            };
            lower(&mut Request::Transact(call), None, &handle, &catalog).map_err(|it| it.fate())
        };
        assert_eq!(set(Bytes::new()), Err(api::Fate::Retry));
        assert_eq!(set(api::RequestId::at(1_800_000_000_000, 7).to_bytes()), Ok(()));
    }
}
