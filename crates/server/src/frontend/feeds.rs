//! Turns a consumer's call into a poll, and a node's batch into records.
//!
//! **The rule: a reply is cut by its size on the wire, and its receipt acknowledges only what it has.** It stays within
//! [its group's size](edgeward_node::feed::reply_bytes), unless it is one record. The rest comes with a later poll.

use std::collections::VecDeque;

use bytes::Bytes;
use edgeward_api::feed_record::{Event as Kind, Partner, Provisional};
use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::edition::{number, public_name};
use edgeward_node::feed::{Batch, Poll, Receipt};
use edgeward_node::{Address, Catalog, Failure, Operation, Request};
use edgeward_store::feed::{Event, GroupId, OldValue, Point, Record, Settings, position_before};
use edgeward_store::{Change, Edit, Party};
use edgeward_topology::NodeId;
use prost::Message;

use super::token::Token;
use super::{answers, requests, timers};

const DEFAULT_LEASE_MS: u32 = 10_000;
const MAX_LEASE_MS: u32 = 3_600_000;
/// The most that a record's tag and length take.
const FIELD_BYTES: usize = 6;

/// Acknowledging a change takes it from the group's other consumers, so reading the keyspace is not enough,
/// for the token or for the key that signed it.
pub(super) fn check_access(call: &api::FeedRequest, token: Option<&Token>) -> Result<(), Error> {
    let Some(token) = token.filter(|it| it.rate().is_none()) else {
        let message =
            "a feed or a queue needs a token that covers whole keyspaces, and has no rate";
        return Err(Error::new(Reason::Forbidden, message));
    };
    let claims = token.claims();
    let has = |access| claims.scope().check_keyspace(access, Some(&call.keyspace));
    if !call.queue.is_empty() {
        return has(Access::Write);
    }
    has(Access::Read)?;
    if has(Access::Admin).is_err() && !claims.grant().feed_groups.contains(&call.group) {
        let message = format!("the token does not name the feed group {:.64}", call.group);
        return Err(Error::new(Reason::Forbidden, message));
    }
    if !token.is_signed_by_admin_of(Some(&call.keyspace)) {
        let message = format!(
            "key {} may not grant a feed's groups: sign the token with one that has admin access to the keyspace",
            token.key().id
        );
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
    (leader, most_bytes): (Option<NodeId>, usize),
    may_read: impl Fn(&str) -> bool,
) -> Result<api::FeedResponse, Error> {
    let (loan, timers) = timers::given(std::mem::take(&mut batch.taken))?;
    let (records, receipt) = cut(&mut batch, most_bytes, may_read);
    let receipt = match (records.is_empty(), timers.is_empty()) {
        (false, _) => receipt.encode(group),
        (_, false) => loan,
        _ => Bytes::new(),
    };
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

/// As many of the batch's records as a reply takes, and where they bring the group.
fn cut(
    batch: &mut Batch,
    most_bytes: usize,
    may_read: impl Fn(&str) -> bool,
) -> (Vec<api::FeedRecord>, Receipt) {
    let (mut records, mut receipt, mut bytes) = (Vec::new(), Receipt::default(), 0);
    for (id, party, stretch) in std::mem::take(&mut batch.stretches) {
        let (through, mut given) = (stretch.through.clone(), None);
        let own = stretch.records().expect("a leader has read them from checked pages");
        let mut own = VecDeque::from(own);
        bytes += Receipt::entry_bytes(&through);
        while let Some(next) = own.front() {
            let shown = record(next.clone(), &party, &may_read);
            bytes += shown.encoded_len() + FIELD_BYTES;
            if bytes > most_bytes && !records.is_empty() {
                let rest = own.make_contiguous();
                receipt.0.extend(given.map(|point| (id, position_before(rest, point, &through))));
                return (records, receipt);
            }
            given = own.pop_front().map(|it| it.point);
            records.push(shown);
        }
        receipt.0.push((id, through));
    }
    (records, receipt)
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

#[cfg(test)]
mod tests {
    use edgeward_node::PartitionId;
    use edgeward_store::feed::{Position, Terms, Update};
    use edgeward_store::{
        Action, Body, Clock, Command, MemoryPages, RequestId, Retention, State, Transaction,
        Version, Write,
    };

    use super::*;

    /// Each record of a few stored bytes repeats a long name. The first of them is a gap, so keys are owed throughout.
    #[test]
    fn replies_are_cut_on_the_wire_and_their_receipts_skip_nothing() {
        const CHANGES: u64 = 30_000;
        let (mut state, pages) =
            (State::new(Version(0), Retention::default()), &mut MemoryPages::default());
        let terms = Terms { revision: 1, groups: vec![1], has_old_values: false };
        let feed =
            |sheds| Command::Feed(Update { terms: terms.clone(), sheds, ..Update::default() });
        let actions = vec![Action::Put { key: "k".into(), value: "v".into(), ttl_ms: None }];
        let body =
            Body::encode(&Write::Transaction(Transaction { conditions: vec![], actions })).unwrap();
        let put = Command::Write { id: RequestId::REPEATABLE, body, clock: Clock::default() };
        let first = [feed(false), put.clone(), feed(true)];
        for command in first.into_iter().chain((1..CHANGES).map(|_| put.clone())) {
            state.apply(&command.encode(), pages).unwrap();
        }
        let party = Party { keyspace: "local".into(), name: vec![b'n'; 256].into() };
        let (mut told, mut acknowledged) = (Vec::new(), None::<Position>);
        while acknowledged != Some(Position::at(Version(CHANGES).into())) {
            let (mut batch, mut from) = (Batch::default(), acknowledged);
            for _ in 0..3 {
                let stretch = state.stretch((1, from.as_ref()), pages).unwrap().unwrap();
                from = Some(stretch.through.clone());
                batch.stretches.push((PartitionId(1, 1), party.clone(), stretch));
            }
            let reply =
                response((1, batch), (None, edgeward_node::feed::MAX_REPLY_BYTES), |_| true)
                    .unwrap();
            assert!(reply.encoded_len() < 4 << 20, "{} bytes", reply.encoded_len());
            told.extend(reply.records.iter().map(|it| (it.event(), it.version)));
            acknowledged = receipt(&reply.receipt, 1).unwrap().0.pop().map(|it| it.1);
        }
        let changes = (2..=CHANGES).map(|it| (Kind::Change, it));
        let expected = [(Kind::Gap, 1)].into_iter().chain(changes).chain([(Kind::State, CHANGES)]);
        assert!(told.into_iter().eq(expected));
    }
}
