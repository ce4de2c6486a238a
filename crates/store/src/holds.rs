//! The keys that trades hold in a partition, and the decisions that it keeps for other partitions' holds.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::body::{ActionView, EMPTY_TRANSACTION, PutView, TestView, WriteView, own_part};
use crate::counters::Counter;
use crate::endings::Endings;
use crate::key_range::{KeyRange, past_prefix};
use crate::limits::{MAX_STRANDED_BYTES, MAX_UNSETTLED_BYTES};
use crate::{Body, Level, Party, Read, RequestId};

/// Attempts whose IDs are no further apart than this share [`MAX_UNSETTLED_BYTES`].
const ONE_TIME_MS: u64 = 1000;

/// Few partitions have any at one time, so it is boxed, and dropped once it is empty.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Holds {
    holds: Vec<Hold>,
    /// The attempts that have committed here, each with the partitions that may yet have to hear of it.
    decisions: Vec<(RequestId, Vec<Party>)>,
    /// It is encoded after the rest, and only if it has anything.
    #[serde(skip)]
    pub(crate) endings: Endings,
}

/// A part that is certain to succeed, as long as its keys stay as they are.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hold {
    attempt: RequestId,
    /// The trade's other partitions, its decider first.
    pub(crate) others: Vec<Party>,
    pub(crate) part: Bytes,
    /// The room that is reserved for it.
    growth: u64,
    claims: Vec<Claim>,
    /// The keys that it shares, if it is in a line. The attempts of such holds are encoded last, if there are any.
    #[serde(skip)]
    counters: Option<Vec<Counter>>,
}

/// Keys that a request reads or writes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    is_write: bool,
}

/// All the keys that one request reads or writes.
pub struct Claims(pub(crate) Vec<Claim>);

/// What a partition must ask of others, if an attempt's coordinator has not done so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unsettled<'a> {
    /// It holds keys. These are the trade's other partitions, and the first knows what became of the attempt.
    Hold(&'a [Party]),
    /// Likewise, but only the other holders' word counts now.
    Polled(&'a [Party]),
    /// Its part has applied, and theirs may still be held.
    Commit(&'a [Party]),
    /// The attempt has committed, and these partitions may still hold keys.
    Decision(&'a [Party]),
}

impl Holds {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let in_line = Vec::from_iter(self.in_line());
        match (self.endings.is_empty(), in_line.is_empty()) {
            (true, true) => postcard::to_stdvec(self),
            (false, true) => postcard::to_stdvec(&(self, &self.endings)),
            (_, false) => postcard::to_stdvec(&(self, &self.endings, in_line)),
        }
        .expect("writing to memory cannot fail")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut this, mut rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        if !rest.is_empty() {
            (this.endings, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            let in_line: BTreeSet<RequestId> = postcard::from_bytes(rest).ok()?;
            for hold in this.holds.iter_mut().filter(|it| in_line.contains(&it.attempt)) {
                hold.counters = Some(counters_of(&hold.part));
            }
        }
        Some(this)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.has_only_records() && self.endings.is_empty()
    }

    pub(crate) fn has_only_records(&self) -> bool {
        self.holds.is_empty() && self.decisions.is_empty()
    }

    pub(crate) fn holds_any(&self) -> bool {
        !self.holds.is_empty()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = (RequestId, bool)> {
        self.holds.iter().map(|it| (it.attempt, it.may_write()))
    }

    /// The oldest attempt whose hold is in the way of these claims.
    pub(crate) fn oldest_against(&self, claims: &[Claim]) -> Option<RequestId> {
        self.against(claims).min()
    }

    pub(crate) fn against(&self, claims: &[Claim]) -> impl Iterator<Item = RequestId> {
        let is_against =
            |hold: &&Hold| hold.claims.iter().any(|held| claims.iter().any(|it| it.meets(held)));
        self.holds.iter().filter(is_against).map(|hold| hold.attempt)
    }

    /// The same for a part that would join a line.
    pub(crate) fn oldest_against_line(&self, part: &[u8]) -> Option<RequestId> {
        let (claims, counters) = (Claim::of_write(part), counters_of(part));
        let claims = Vec::from_iter(claims.iter().map(|it| (it, it.is_among(&counters))));
        let is_against = |hold: &&Hold| {
            claims.iter().any(|&(own, is_counter)| {
                !(is_counter && hold.counters.as_ref().is_some_and(|it| own.is_among(it)))
                    && hold.claims.iter().any(|held| own.meets(held))
            })
        };
        self.holds.iter().filter(is_against).map(|hold| hold.attempt).min()
    }

    pub(crate) fn in_line(&self) -> impl Iterator<Item = RequestId> {
        self.holds.iter().filter(|it| it.is_in_line()).map(|it| it.attempt)
    }

    pub(crate) fn is_in_line(&self, attempt: RequestId) -> bool {
        self.held(attempt).is_some_and(Hold::is_in_line)
    }

    /// The earlier holds that share a key with this one, nearest first. Only a line has any.
    pub(crate) fn ahead_of(&self, attempt: RequestId) -> impl Iterator<Item = RequestId> {
        let place = self.holds.iter().position(|it| it.attempt == attempt && it.is_in_line());
        let (ahead, own) = self.holds.split_at(place.unwrap_or(0));
        let meets = move |it: &&Hold| {
            it.is_in_line()
                && it.claims.iter().any(|held| own[0].claims.iter().any(|it| it.meets(held)))
        };
        ahead.iter().rev().filter(meets).map(|it| it.attempt)
    }

    /// What each hold in a line would add to the key.
    pub(crate) fn adds_in_line(&self, key: &[u8]) -> impl Iterator<Item = i128> {
        let counters = self.holds.iter().flat_map(|it| it.counters.iter().flatten());
        counters.filter(move |it| it.key == key).map(Counter::net)
    }

    pub(crate) fn oldest(&self) -> Option<RequestId> {
        self.holds.iter().map(|hold| hold.attempt).min()
    }

    /// The ranges in which no hold keeps reads out, in order and apart.
    pub(crate) fn readable_ranges(&self) -> Vec<KeyRange<'_>> {
        let claims = self.holds.iter().flat_map(|hold| &hold.claims);
        let mut shut = Vec::from_iter(claims.filter(|it| it.is_write && !it.is_empty()));
        shut.sort_by_key(|it| &it.start);
        let (mut ranges, mut start) = (Vec::new(), &[][..]);
        for claim in shut {
            let gap = KeyRange { start, end: Some(&claim.start) };
            ranges.extend((*start < *claim.start).then_some(gap));
            let Some(end) = &claim.end else { return ranges };
            start = start.max(end);
        }
        ranges.push(KeyRange { start, end: None });
        ranges
    }

    /// Keeps everybody else from a key that is due. Its expiry is a write that follows its holds.
    pub(crate) fn shut(&mut self, key: &[u8]) {
        let expiry = Claim::key(key, true);
        let claims = self.holds.iter_mut().flat_map(|hold| &mut hold.claims);
        claims.for_each(|it| it.is_write |= it.meets(&expiry));
    }

    /// A trade's outcome is not told until every part has its version. A decision from below level 3 names
    /// only its attempt, which has the time of the client's ID. A holder looks up the attempt's own ID, to hear that it is undecided.
    pub(crate) fn hold_up(&self, read: &Read) -> bool {
        let Some(id) = read.request_id() else {
            return self.oldest_against(Claim::of_read(read).as_slice()).is_some();
        };
        let other_id = read.sender().map_or(id, |it| it.other_id);
        let mut decisions = self.decisions.iter().filter(|it| it.0.issued_ms() == id.issued_ms());
        decisions.any(|(attempt, _)| {
            let ids = self.endings.requests_of(*attempt);
            *attempt == id || ids.is_empty() || ids.contains(&id) || ids.contains(&other_id)
        })
    }

    pub(crate) fn hold(
        &mut self,
        attempt: RequestId,
        others: Vec<Party>,
        part: Bytes,
        growth: u64,
    ) {
        let claims = Claim::of_write(&part);
        self.holds.push(Hold { attempt, others, claims, part, growth, counters: None });
    }

    pub(crate) fn hold_in_line(
        &mut self,
        attempt: RequestId,
        others: Vec<Party>,
        part: Bytes,
        growth: u64,
    ) {
        let (claims, counters) = (Claim::of_write(&part), Some(counters_of(&part)));
        self.holds.push(Hold { attempt, others, claims, part, growth, counters });
    }

    /// Holds the keys of a part that cannot be done, so that this is still so at the decision.
    pub(crate) fn hold_stopped(
        &mut self,
        attempt: RequestId,
        others: Vec<Party>,
        part: &[u8],
        more: Option<Claim>,
    ) {
        let claims = Claim::of_write(part).into_iter().chain(more).collect();
        let part = Bytes::from_static(&EMPTY_TRANSACTION);
        self.holds.push(Hold { attempt, others, claims, part, growth: 0, counters: None });
    }

    pub(crate) fn have_deciders(&self) -> bool {
        self.holds.iter().all(|it| !it.others.is_empty())
    }

    pub(crate) fn held(&self, attempt: RequestId) -> Option<&Hold> {
        #[cfg(test)]
        tests::SEARCHES.set(tests::SEARCHES.get() + 1);
        self.holds.iter().find(|it| it.attempt == attempt)
    }

    pub(crate) fn release(&mut self, attempt: RequestId) -> Option<Hold> {
        self.endings.forget_poll(attempt);
        Some(self.holds.remove(self.holds.iter().position(|it| it.attempt == attempt)?))
    }

    pub(crate) fn reserved(&self) -> u64 {
        self.holds.iter().map(|it| it.growth).sum()
    }

    pub(crate) fn decide(&mut self, attempt: RequestId, holders: Vec<Party>) {
        self.decisions.push((attempt, holders));
    }

    pub(crate) fn has_decided(&self, attempt: RequestId) -> bool {
        self.decisions.iter().any(|(it, _)| *it == attempt)
    }

    /// Returns the holders of the decision, if it had one.
    pub(crate) fn clear(&mut self, attempt: RequestId) -> Vec<Party> {
        self.endings.clear(attempt);
        self.decisions.extract_if(.., |it| it.0 == attempt).flat_map(|(_, all)| all).collect()
    }

    pub(crate) fn unsettled(&self) -> impl Iterator<Item = (RequestId, Unsettled<'_>)> {
        let holds = self.holds.iter().map(|it| match self.endings.is_polled(it.attempt) {
            true => (it.attempt, Unsettled::Polled(&it.others)),
            false => (it.attempt, Unsettled::Hold(&it.others)),
        });
        let commits = self.endings.commits().map(|(it, others, _)| (it, Unsettled::Commit(others)));
        let decisions = self.decisions.iter().map(|(it, all)| (*it, Unsettled::Decision(all)));
        holds.chain(commits).chain(decisions)
    }

    /// Whether `attempt` must be kept out. An outage strands the attempts of one time, so those may take only
    /// a share of the room.
    pub(crate) fn is_full(&self, attempt: RequestId, level: Level) -> bool {
        let is_near = |it: RequestId| it.issued_ms().abs_diff(attempt.issued_ms()) <= ONE_TIME_MS;
        match self.memory() {
            ..MAX_UNSETTLED_BYTES => false,
            MAX_STRANDED_BYTES.. => true,
            _ => level < Level::THIRD || self.memory_of(is_near) >= MAX_UNSETTLED_BYTES,
        }
    }

    /// Replicas must agree on it, so it goes by no type's size.
    pub(crate) fn memory(&self) -> usize {
        self.memory_of(|_| true) + self.endings.memory()
    }

    fn memory_of(&self, counts: impl Fn(RequestId) -> bool) -> usize {
        let claim = |it: &Claim| 56 + it.start.len() + it.end.as_ref().map_or(0, Vec::len);
        let hold = |it: &Hold| {
            80 + it.others.iter().map(Party::size).sum::<usize>()
                + it.part.len()
                + it.claims.iter().map(claim).sum::<usize>()
        };
        let decisions = self.decisions.iter().filter(|it| counts(it.0));
        let decisions = decisions.map(|(_, all)| 48 + all.iter().map(Party::size).sum::<usize>());
        self.holds.iter().filter(|it| counts(it.attempt)).map(hold).chain(decisions).sum()
    }
}

/// The keys that a part only counts with.
pub(crate) fn counters_of(part: &[u8]) -> Vec<Counter> {
    Counter::all_of(part, Claim::of_write(part).iter().map(Claim::keys))
}

impl Claims {
    /// Of a write, or of the part in a step of a trade.
    pub fn of_write(body: &Body) -> Self {
        Self(Claim::of_write(own_part(&body.0)))
    }

    /// The lookup of an outcome has none.
    pub fn of_read(read: &Read) -> Self {
        Self(Vec::from_iter(Claim::of_read(read)))
    }

    /// It reads every key.
    pub fn of_export() -> Self {
        Self(vec![Claim::everything(false)])
    }

    /// Whether either writes a key that the other names.
    pub fn meet(&self, other: &Self) -> bool {
        self.0.iter().any(|own| other.0.iter().any(|it| it.meets(own)))
    }
}

impl Hold {
    pub(crate) fn is_in_line(&self) -> bool {
        self.counters.is_some()
    }

    pub(crate) fn may_write(&self) -> bool {
        self.claims.iter().any(|it| it.is_write)
    }
}

impl Claim {
    pub(crate) fn key(key: &[u8], is_write: bool) -> Self {
        Self { start: key.into(), end: Some([key, &[0]].concat()), is_write }
    }

    pub(crate) fn everything(is_write: bool) -> Self {
        Self { start: Vec::new(), end: None, is_write }
    }

    pub(crate) fn keys(&self) -> KeyRange<'_> {
        KeyRange { start: &self.start, end: self.end.as_deref() }
    }

    /// Whether it is the claim to one of its part's counters. No other of that part has such a key.
    pub(crate) fn is_among(&self, counters: &[Counter]) -> bool {
        counters.iter().any(|it| it.key == self.start)
    }

    /// The same keys, shared with nobody.
    pub(crate) fn alone(self) -> Self {
        Self { is_write: true, ..self }
    }

    fn of_read(read: &Read) -> Option<Self> {
        match read {
            Read::Get { key } => Some(Self::key(key, false)),
            Read::GetBoth { .. } => Some(Self::range(&[], None, false)),
            Read::Scan { start, end, .. }
            | Read::ReverseScan { start, end, .. }
            | Read::Count { start, end } => Some(Self::range(start, end.as_deref(), false)),
            Read::Outcome(_) | Read::OutcomeFor(..) => None,
        }
    }

    pub(crate) fn of_write(body: &[u8]) -> Vec<Self> {
        let of_condition = |(key, test): (&[u8], TestView)| match test {
            TestView::FewerKeys(_) | TestView::RoomOrFewerKeys(..) => {
                Self::range(key, past_prefix(key).as_deref(), false)
            }
            _ => Self::key(key, false),
        };
        let of_action = |action| match action {
            ActionView::Get { key } => Self::key(key, false),
            ActionView::DeleteRange { range, .. } => Self::range(range.start, range.end, true),
            ActionView::Put(PutView { key, .. })
            | ActionView::Delete { key }
            | ActionView::Add { key, .. }
            | ActionView::Max { key, .. } => Self::key(key, true),
        };
        match WriteView::parse(body) {
            Ok(WriteView::Put(put)) => vec![Self::key(put.key, true)],
            Ok(WriteView::Transaction { conditions, actions }) => {
                let conditions = conditions.into_iter().map(of_condition);
                conditions.chain(actions.into_iter().map(of_action)).collect()
            }
            Ok(
                WriteView::DeletePartition
                | WriteView::Restore(_)
                | WriteView::Seal
                | WriteView::Drop
                | WriteView::Erase { .. },
            ) => vec![Self::everything(true)],
            Ok(WriteView::ExpirePartition(_) | WriteView::Trade { .. }) | Err(_) => Vec::new(),
        }
    }

    fn range(start: &[u8], end: Option<&[u8]>, is_write: bool) -> Self {
        Self { start: start.into(), end: end.map(Vec::from), is_write }
    }

    fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }

    fn meets(&self, other: &Self) -> bool {
        let reaches = |one: &Self, to: &Self| one.end.as_ref().is_none_or(|end| to.start < *end);
        (self.is_write || other.is_write) && reaches(self, other) && reaches(other, self)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::feed::{Terms, Update};
    use crate::{
        Action, Clock, Command, MemoryPages, Retention, State, TradeStep, Transaction, Version,
        Write,
    };

    thread_local! {
        pub(super) static SEARCHES: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn a_write_beside_a_feed_searches_the_holds_no_more_often_when_they_are_many() {
        let (mut state, pages) =
            (State::new(Version(0), Retention::default()), &mut MemoryPages::default());
        let terms = Terms { revision: 1, groups: vec![1], has_old_values: false };
        let feed = Command::Feed(Update { terms, ..Update::default() });
        state.apply(&feed.encode(), pages).unwrap();
        let searches = Vec::from_iter((1..=100).map(|number| {
            let actions = vec![Action::Delete { key: number.to_string().into() }];
            let part =
                Body::encode(&Write::Transaction(Transaction { conditions: vec![], actions }))
                    .unwrap();
            let decider = Party { keyspace: "local".into(), name: "shop".into() };
            let step = TradeStep::Prepare { decider, others: Vec::new(), request: None };
            let (id, body) = (RequestId::new(1000, number), Body::of_trade(Some(&part), step));
            let prepare = Command::Write { id, body, clock: Clock::agreed(1000, 0) };
            assert!(matches!(state.apply(&prepare.encode(), pages), Ok(Some(Ok(_)))));
            SEARCHES.take()
        }));
        assert_eq!((state.unsettled().count(), searches[99]), (100, searches[1]));
    }

    #[test]
    fn a_range_that_ends_before_it_starts_makes_no_key_readable_twice() {
        let (others, part, growth) = Default::default();
        let claims = vec![Claim::range(b"z", Some(b"a"), true)];
        let hold = Hold { attempt: RequestId(1), others, part, growth, claims, counters: None };
        let holds = Holds { holds: vec![hold], ..Holds::default() };
        assert!(matches!(holds.readable_ranges()[..], [KeyRange { start: [], end: None }]));
    }
}
