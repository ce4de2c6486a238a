//! Turns a consumer's call into a poll, and a node's batch into records.

use bytes::Bytes;
use edgeward_api::feed_record::{Event as Kind, Partner, Provisional};
use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::edition::{number, public_name};
use edgeward_node::feed::{Batch, Poll, Receipt};
use edgeward_node::{Address, Catalog, Failure, Operation, Request};
use edgeward_store::feed::{Event, GroupId, OldValue, Point, Record, Settings};
use edgeward_store::{Change, Edit, Party};
use edgeward_topology::NodeId;

use super::token::Token;
use super::{answers, requests, timers};

const DEFAULT_LEASE_MS: u32 = 10_000;
const MAX_LEASE_MS: u32 = 3_600_000;

/// Acknowledging a change takes it from the group's other consumers, so reading the keyspace is not enough.
pub(super) fn check_access(call: &api::FeedRequest, token: Option<&Token>) -> Result<(), Error> {
    let Some(claims) = token.filter(|it| it.rate().is_none()).map(Token::claims) else {
        let message =
            "a feed or a queue needs a token that covers whole keyspaces, and has no rate";
        return Err(Error::new(Reason::Forbidden, message));
    };
    let has = |access| claims.scope().check_keyspace(access, Some(&call.keyspace));
    if !call.queue.is_empty() {
        return has(Access::Write);
    }
    has(Access::Read)?;
    if has(Access::Admin).is_err() && !claims.grant().feed_groups.contains(&call.group) {
        let message = format!("the token does not name the feed group {:.64}", call.group);
        return Err(Error::new(Reason::Forbidden, message));
    }
    Ok(())
}

/// Also returns the group that it is for.
pub(super) fn request(
    call: &api::FeedRequest,
    timeout_ms: u32,
    catalog: &Catalog,
) -> Result<(GroupId, Request), Error> {
    let api::FeedRequest { keyspace, group: name, consumer, .. } = call;
    requests::check_keyspace_name(keyspace)?;
    let edition = catalog.resolve(keyspace);
    if !catalog.keyspaces.contains_key(&edition) {
        return Err(answers::failure(&Failure::NoSuchKeyspace(keyspace.clone())));
    }
    let take = (!call.queue.is_empty()).then(|| timers::take(call, catalog)).transpose()?;
    let group = catalog.feeds.get(keyspace).and_then(|feed| feed.groups.get(name).copied());
    let Some(group) = group.or(take.as_ref().map(|_| 0)) else {
        let message = format!(
            "keyspace {keyspace} has no feed group {name:.64?}: add it with `edgeward keyspace alter`"
        );
        return Err(Error::new(Reason::NoSuchGroup, message));
    };
    let malformed = |message| Error::new(Reason::Malformed, message);
    let node = u16::try_from(call.node).ok().filter(|it| NodeId(*it) != NodeId::NOBODY);
    let node = node.ok_or_else(|| malformed("no node has that number"))?;
    let receipt = receipt(if take.is_some() { &[] } else { &call.receipt[..] }, group)
        .ok_or_else(|| malformed("that is no feed's receipt"))?;
    let lease_ms = match call.lease_ms.unwrap_or(DEFAULT_LEASE_MS) {
        lease_ms @ ..=MAX_LEASE_MS => lease_ms,
        _ => return Err(malformed("a lease lasts an hour at most")),
    };
    let poll = Poll { node: NodeId(node), group, consumer: *consumer, receipt, lease_ms, take };
    let (address, operation) =
        (Address::new(edition.into(), Bytes::new()), Operation::Feed(poll.into()));
    Ok((group, Request { address, origin: NodeId::NOBODY, player: None, timeout_ms, operation }))
}

/// That of another group, or of an earlier one of this name, acknowledges nothing.
fn receipt(bytes: &[u8], group: GroupId) -> Option<Receipt> {
    if bytes.is_empty() {
        return Some(Receipt::default());
    }
    let (its_group, receipt) = Receipt::decode(bytes)?;
    Some(if its_group == group { receipt } else { Receipt::default() })
}

/// A trade's partner has no name unless the caller `may_read` its keyspace.
pub(super) fn response(
    (group, mut batch): (GroupId, Batch),
    leader: Option<NodeId>,
    may_read: impl Fn(&str) -> bool,
) -> Result<api::FeedResponse, Error> {
    let (loan, timers) = timers::given(std::mem::take(&mut batch.taken))?;
    let receipt = match (batch.stretches.is_empty(), timers.is_empty()) {
        (false, _) => batch.receipt().encode(group),
        (_, false) => loan,
        _ => Bytes::new(),
    };
    let mut records = Vec::new();
    for (_, party, stretch) in batch.stretches.drain(..) {
        let own = stretch.records().expect("a leader has read them from checked pages");
        records.extend(own.into_iter().map(|it| record(it, &party, &may_read)));
    }
    let covers = batch.covers.iter().copied().map(answers::number).collect();
    let (leader, Batch { waiting: waiting_partitions, kept_bytes, lag_ms, waiting_editions, .. }) =
        (leader.map(answers::number), batch);
    Ok(api::FeedResponse {
        records,
        leader,
        receipt,
        waiting_partitions,
        kept_bytes,
        lag_ms,
        waiting_editions,
        covers,
        timers,
    })
}

fn record(record: Record, party: &Party, may_read: impl Fn(&str) -> bool) -> api::FeedRecord {
    let Record { point: Point { version, step }, time_ms, author, was_empty, event, .. } = record;
    let Settings { expires_at_ms, provisional_ttl_ms, pinned, trades_sum } = record.settings;
    let provisional = |(key, ttl_ms)| Provisional { key, ttl_ms };
    let mut it = api::FeedRecord {
        partition: party.name.clone(),
        edition: number(&party.keyspace),
        version: version.0,
        time_ms,
        was_empty,
        held_for: record.held_for,
        after: record.replaces.map_or(0, |it| it.0),
        step,
        expires_at_ms,
        provisional_ttl_ms,
        pinned,
        trades_sum: (was_empty || matches!(event, Event::Page(_))).then_some(trades_sum),
        provisional_keys: record.provisional.into_iter().map(provisional).collect(),
        ..Default::default()
    };
    if let Some(author) = author {
        (it.subject, it.request_id) = (author.subject, api::RequestId(author.id.0).to_string());
    }
    let first = match &event {
        Event::Change(edits, _) => edits.first(),
        _ => record.read_by.as_ref(),
    };
    if let Some(Edit::Traded { attempt, others }) = first {
        it.trade_id = api::RequestId(u128::from_be_bytes(*attempt)).to_string();
        it.partners = others.iter().map(|it| partner(it, &may_read)).collect();
    }
    match event {
        Event::Change(mut edits, old_values) => {
            edits.retain(|edit| match edit {
                Edit::SumBefore(_) => {
                    it.trades_sum = Some(trades_sum);
                    false
                }
                Edit::Traded { .. } | Edit::ExpiryBefore { .. } | Edit::ErasedAt(_) => false,
                Edit::PartitionDeleted { .. } => {
                    it.trades_sum = Some(trades_sum);
                    true
                }
                Edit::Put { .. } | Edit::Deleted { .. } | Edit::Provisional { .. } => true,
            });
            it.edits = answers::change(Change { version, edits }).edits;
            for (edit, old) in it.edits.iter_mut().zip(old_values) {
                match old {
                    OldValue::Absent => {}
                    OldValue::Value(value) => edit.old_value = Some(value),
                    OldValue::Omitted => edit.old_value_omitted = Some(true),
                }
            }
        }
        Event::Gap(after) => (it.event, it.after) = (Kind::Gap.into(), after.0),
        Event::Settings => it.set_event(Kind::Settings),
        Event::Restored => it.set_event(Kind::Restored),
        Event::Replaced => it.set_event(Kind::Replaced),
        Event::Page(page) => {
            (it.event, it.start, it.end) = (Kind::State.into(), page.start, page.end);
            it.items = page.items.into_iter().map(answers::item).collect();
        }
    }
    it
}

fn partner(party: &Party, may_read: impl Fn(&str) -> bool) -> Partner {
    match may_read(&party.keyspace) {
        true => {
            Partner { keyspace: public_name(&party.keyspace).into(), partition: party.name.clone() }
        }
        false => Partner::default(),
    }
}
