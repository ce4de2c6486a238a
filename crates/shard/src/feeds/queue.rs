//! Lends one queue's due timers to its workers.
//!
//! A lease only spares them repeats. A timer is lent again for as long as its key is there, so a new leader needs none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, SETTLING_GRACE, View, ms};
use edgeward_partition::{Claim, NotNow, RequestKey, WATCH_WAIT, feeder};
use edgeward_paxos::PartitionId;
use edgeward_schema::feed::{Batch, MAX_TIMERS_LENT, Take, Taken};
use edgeward_schema::{Answer, Response};
use edgeward_store::timers::{Search, Sight};

use super::claims::Claims;
use super::effort::Effort;
use super::leases::{LEASE_BYTES, Leases};
use super::memory::{map_bytes, set_bytes};
use super::unread::{Holders, MOST_LISTED, Unread};
use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// At one tick it looks at so many partitions, or until so many have had to wait.
const LOOKS_AT_ONCE: usize = 512;
const WAITS_AT_ONCE: usize = 32;
/// And it passes over so many that have no news.
const SKIPS_AT_ONCE: usize = 4096;
/// An answer takes no further partition once its payloads are this large.
const ANSWER_BYTES: usize = 256 << 10;
/// For a partition that could not be read, or has more due than it may lend.
const PAUSE: Duration = ms(100);
/// A new queue must look at every holder, so one outlasts its workers' restart.
const KEPT_UNUSED: Duration = ms(3_600_000);

/// Invariant: `by_time` has each entry's `next_ms`, `by_pause` its `pause_ends`, and `ready` each that `is_ready`.
/// `leases` counts those of all entries.
#[derive(Default)]
pub(super) struct Queue {
    name: String,
    entries: BTreeMap<PartitionId, Entry>,
    ready: VecDeque<PartitionId>,
    leases: usize,
    /// They take turns with those that are ready.
    unread: Unread,
    is_unreads_turn: bool,
    by_time: BTreeSet<(u64, PartitionId)>,
    by_pause: BTreeSet<(Instant, PartitionId)>,
    polls: VecDeque<Waiter>,
    /// The polls that take no more timers, and only wait for their claims.
    answers: Vec<Waiter>,
    /// Each worker's last, until it has said that it got it.
    loans: BTreeMap<u64, Loan>,
    polled_at: Instant,
}

#[derive(Default)]
struct Entry {
    is_ready: bool,
    /// Why the last look failed.
    obstacle: Option<NotNow>,
    next_ms: Option<u64>,
    pause_ends: Option<Instant>,
    leases: Leases,
}

#[derive(Default)]
struct Loan {
    number: u64,
    until: Instant,
    keys: Vec<(PartitionId, Bytes)>,
}

struct Waiter {
    key: RequestKey,
    worker: u64,
    lease: Duration,
    /// When it is answered even if there is nothing.
    until: Instant,
    /// How many more timers and bytes its answer may take.
    room: (usize, usize),
    /// In the order of the loan's keys.
    taken: Taken,
    loan: Loan,
    claims: Claims,
}

impl Queue {
    pub(super) fn new(name: &str, misses_until: Instant) -> Self {
        Self { name: name.into(), unread: Unread::all(misses_until), ..Self::default() }
    }

    /// `None` while a worker waits.
    pub(super) fn unused_since(&self) -> Option<Instant> {
        (self.polls.is_empty() && self.answers.is_empty()).then_some(self.polled_at)
    }

    /// Zero unless a timer may be due that no worker has been given. It falls as the queue looks at its partitions.
    pub(super) fn waiting(&self, holders: &Holders, view: View) -> u32 {
        match !holders.is_empty() && self.may_have_due(view) {
            true => (self.ready.len() + self.unread.count(holders)).max(1) as u32,
            false => 0,
        }
    }

    fn may_have_due(&self, view: View) -> bool {
        let mut paused = self.by_pause.iter().take_while(|it| it.0 <= view.now() + PAUSE);
        !(self.ready.is_empty() && self.unread.is_empty())
            || self.by_time.first().is_some_and(|it| it.0 <= reached_ms(view))
            || paused.any(|(at, id)| *at <= view.now() || self.entries[id].obstacle.is_some())
            || self.polls.iter().chain(&self.answers).any(|it| !it.loan.keys.is_empty())
    }

    /// A holder is led here no more.
    pub(super) fn on_left(&mut self, id: PartitionId, view: View) {
        let soon_ms = reached_ms(view) + SETTLING_GRACE.as_millis() as u64;
        let is_due = |it: &Entry| {
            it.is_ready || it.pause_ends.is_some() || it.next_ms.is_some_and(|it| it <= soon_ms)
        };
        if !self.unread.is_empty() || self.entries.get(&id).is_some_and(is_due) {
            self.unread.miss_until(view.now() + SETTLING_GRACE);
        }
    }

    pub(super) fn misses_any(&self, now: Instant) -> bool {
        self.unread.misses_any(now)
    }

    pub(super) fn memory(&self) -> usize {
        map_bytes(&self.entries)
            + self.ready.capacity() * size_of::<PartitionId>()
            + self.leases * LEASE_BYTES
            + self.unread.memory()
            + set_bytes(&self.by_time)
            + set_bytes(&self.by_pause)
    }

    /// The partition has set a timer of some queue, or may have some if that is not sure.
    pub(super) fn on_news(&mut self, (id, stamp): (PartitionId, u64), is_sure: bool) {
        self.entries.get_mut(&id).into_iter().for_each(|it| it.leases.on_new_timer());
        if is_sure && (self.ready.len() < MOST_LISTED || self.entries.contains_key(&id)) {
            self.offer(id);
        } else {
            self.unread.add(id, stamp);
        }
    }

    /// The partition is to be looked at.
    fn offer(&mut self, id: PartitionId) {
        // With no workers nothing takes the places of forgotten partitions out of `ready`.
        if self.ready.len() > 2 * self.entries.len() + LOOKS_AT_ONCE {
            let mut kept = BTreeSet::new();
            self.ready.retain(|it| self.entries.contains_key(it) && kept.insert(*it));
        }
        if !std::mem::replace(&mut self.entries.entry(id).or_default().is_ready, true) {
            self.ready.push_back(id);
        }
    }

    pub(super) fn forget(&mut self, id: PartitionId) {
        self.unread.forget(id);
        if self.entries.contains_key(&id) {
            self.schedule(id, None, None);
            self.leases -= self.entries.remove(&id).map_or(0, |it| it.leases.len());
        }
    }

    /// The worker has no use any more for its earlier polls, or for a loan that it does not name.
    /// A poll with no lease is left for the caller to answer.
    pub(super) fn on_poll(
        &mut self,
        (key, worker, lease_ms): (RequestKey, u64, u32),
        take: &Take,
        traffic: &mut Traffic,
        view: View,
    ) {
        self.polled_at = view.now();
        let lost = self.loans.remove(&worker).filter(|it| it.number != take.loan);
        lost.into_iter().for_each(|it| self.take_back(it));
        for earlier in self.drop_polls(|it| it.worker == worker) {
            answer(earlier, Taken::default(), traffic, view);
        }
        if let Some(pending) = traffic.requests().get(key).filter(|_| lease_ms > 0) {
            let until = view.now() + WATCH_WAIT.min((pending.deadline() - view.now()) * 3 / 4);
            let room = ((take.limit as usize).clamp(1, MAX_TIMERS_LENT), ANSWER_BYTES);
            let (lease, (taken, loan, claims)) = (ms(lease_ms.into()), Default::default());
            self.polls.push_back(Waiter { key, worker, lease, until, room, taken, loan, claims });
        }
    }

    pub(super) fn on_pages_read(
        &mut self,
        id: PartitionId,
        (holders, effort): (&mut Holders, &mut Effort),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let is_awaited =
            self.entries.get(&id).is_some_and(|it| it.obstacle == Some(NotNow::Reading));
        if is_awaited && !self.polls.is_empty() && effort.may_use_pages(view.now()) {
            self.look_at(id, (holders, effort), partitions, traffic, view).ok();
        }
    }

    /// Returns whether it is still of use.
    pub(super) fn on_tick(
        &mut self,
        (holders, effort): (&mut Holders, &mut Effort),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let (now, now_ms) = (view.now(), reached_ms(view));
        self.loans.retain(|_, it| it.until > now);
        self.drop_polls(|it| traffic.requests().get(it.key).is_none());
        let (mut waits, mut skips) = (0, SKIPS_AT_ONCE);
        for _ in 0..LOOKS_AT_ONCE {
            if self.polls.is_empty() || waits == WAITS_AT_ONCE || !effort.may_look(now) {
                break;
            }
            let Some(id) = self.pop((now, now_ms), holders, &mut skips) else { break };
            waits += usize::from(
                self.look_at(id, (holders, effort), partitions, traffic, view).is_err(),
            );
        }
        while let Some(at) =
            self.polls.iter().position(|it| it.until <= now || !it.loan.keys.is_empty())
        {
            self.answers.extend(self.polls.remove(at));
        }
        self.hand_out(None, partitions, traffic, view);
        self.unused_since().is_none_or(|it| now < it + KEPT_UNUSED)
    }

    /// Reviews one partition's claims, or all, and gives the answers that have none left.
    pub(super) fn hand_out(
        &mut self,
        only: Option<PartitionId>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        for mut poll in std::mem::take(&mut self.answers) {
            let mut lost = poll.claims.review(only, partitions, traffic, view);
            if poll.until <= view.now() {
                lost.extend(poll.claims.give_up());
            }
            if !lost.is_empty() {
                let (mut ids, until) = (poll.loan.keys.iter(), poll.loan.until);
                poll.taken.timers.retain(|_| ids.next().is_some_and(|it| !lost.contains(&it.0)));
                let keys = poll.loan.keys.extract_if(.., |it| lost.contains(&it.0)).collect();
                self.take_back(Loan { keys, until, number: 0 });
            }
            match poll.claims.are_upheld() {
                true => self.finish(poll, traffic, view),
                false => self.answers.push(poll),
            }
        }
    }

    /// Takes back what these were to be given, and returns their keys.
    fn drop_polls(&mut self, is_dropped: impl Fn(&Waiter) -> bool) -> Vec<RequestKey> {
        let mut dropped = Vec::from_iter(self.answers.extract_if(.., |it| is_dropped(it)));
        while let Some(at) = self.polls.iter().position(&is_dropped) {
            dropped.extend(self.polls.remove(at));
        }
        let keys = dropped.iter().map(|it| it.key).collect();
        dropped.into_iter().for_each(|it| self.take_back(it.loan));
        keys
    }

    /// The next partition to look at.
    fn pop(
        &mut self,
        (now, now_ms): (Instant, u64),
        holders: &Holders,
        skips: &mut usize,
    ) -> Option<PartitionId> {
        let due = self.by_time.first().filter(|it| it.0 <= now_ms).map(|it| it.1);
        let rested = self.by_pause.first().filter(|it| it.0 <= now).map(|it| it.1);
        for id in due.into_iter().chain(rested) {
            self.schedule(id, None, None);
            self.offer(id);
        }
        self.is_unreads_turn ^= true;
        if self.is_unreads_turn
            && let Some(id) = self.unread.pop(holders, skips)
        {
            return Some(id);
        }
        while let Some(id) = self.ready.pop_front() {
            if self.entries.get_mut(&id).is_some_and(|it| std::mem::take(&mut it.is_ready)) {
                return Some(id);
            }
        }
        self.unread.pop(holders, skips)
    }

    /// Lends what a partition has to the first worker, and says when to look at it again.
    fn look_at(
        &mut self,
        id: PartitionId,
        (holders, effort): (&mut Holders, &mut Effort),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Result<(), NotNow> {
        let entry = self.entries.entry(id).or_default();
        let (after, limit) = entry.leases.next_look(self.polls[0].room.0);
        let (now_ms, vouched_ms) = (reached_ms(view), view.time().vouched_ms(view.now()));
        let search = Search { queue: &self.name, now_ms, vouched_ms, after, limit };
        let found = partitions.table().find(id).and_then(|index| {
            partitions.run(index, traffic, view, |it, env| {
                let mut leader = feeder(it, env)?;
                Some(leader.timers(search, env).map(|read| (leader.party().name, read)))
            })
        });
        entry.obstacle = found.as_ref().and_then(|it| it.as_ref().err().copied());
        match found {
            Some(Ok((name, read))) if read.0.has_any => {
                let seen = read.0.due.len();
                // By the vouched time, timers fall due among those that a sweep has passed.
                vouched_ms.inspect(|_| entry.leases.on_new_timer());
                let lent = self.lend((id, &name), read, view.now());
                effort.on_timers_passed(seen - lent, view.now());
            }
            Some(Err(why)) => {
                self.schedule(id, None, Some(view.now() + PAUSE));
                return Err(why);
            }
            Some(Ok(_)) | None => {
                holders.remove(id);
                self.forget(id);
            }
        }
        if self.polls[0].room.0 == 0 || self.polls[0].room.1 == 0 {
            self.answers.extend(self.polls.pop_front());
        }
        Ok(())
    }

    /// Returns how many it has lent.
    fn lend(
        &mut self,
        (id, name): (PartitionId, &Bytes),
        (sight, claim): (Sight, Claim),
        now: Instant,
    ) -> usize {
        let (poll, entry) = (&mut self.polls[0], self.entries.entry(id).or_default());
        let (was_sweep, before) = (entry.leases.sweeps(), entry.leases.len());
        let lent = entry.leases.lend(&sight, poll.room.0, (now, now + poll.lease));
        self.leases = self.leases + entry.leases.len() - before;
        let (count, has_lent) = (lent.len(), !lent.is_empty());
        if has_lent {
            poll.loan.until = now + poll.lease;
            poll.claims.add(id, claim);
        }
        for (item, count) in lent {
            poll.room = (poll.room.0 - 1, poll.room.1.saturating_sub(item.value.len()));
            poll.loan.keys.push((id, item.key.clone()));
            poll.taken.timers.push((name.clone(), item, count));
        }
        let is_cut = has_lent && (poll.room.0 == 0 || sight.has_more) || entry.leases.sweeps();
        let may_have_more = sight.has_more || was_sweep && entry.leases.must_sweep_again();
        let may_have_more = may_have_more.then_some(now);
        let ends_at = entry.leases.first_end().into_iter().chain(may_have_more).min();
        match (sight.next_ms, ends_at.map(|it| it.max(now + PAUSE))) {
            (None, None) => self.forget(id),
            (next_ms, pause_ends) => self.schedule(id, next_ms, pause_ends),
        }
        is_cut.then(|| self.offer(id));
        count
    }

    fn schedule(&mut self, id: PartitionId, next_ms: Option<u64>, pause_ends: Option<Instant>) {
        let entry = self.entries.entry(id).or_default();
        std::mem::replace(&mut entry.next_ms, next_ms)
            .inspect(|it| _ = self.by_time.remove(&(*it, id)));
        std::mem::replace(&mut entry.pause_ends, pause_ends)
            .inspect(|it| _ = self.by_pause.remove(&(*it, id)));
        self.by_time.extend(next_ms.map(|it| (it, id)));
        self.by_pause.extend(pause_ends.map(|it| (it, id)));
    }

    /// The leases begin now, however long the claims have taken.
    fn finish(&mut self, poll: Waiter, traffic: &mut Traffic, view: View) {
        let Waiter { key, worker, lease, taken, loan, .. } = poll;
        let (number, until) = (view.now().0, view.now() + lease);
        for (id, key) in &loan.keys {
            let entry = self.entries.get_mut(id);
            entry.into_iter().for_each(|it| it.leases.change(key, loan.until, Some(until)));
        }
        if !loan.keys.is_empty() {
            self.loans.insert(worker, Loan { number, until, ..loan });
        }
        answer(key, Taken { loan: number, ..taken }, traffic, view);
    }

    fn take_back(&mut self, loan: Loan) {
        for (id, key) in loan.keys {
            if let Some(entry) = self.entries.get_mut(&id) {
                entry.leases.change(&key, loan.until, None);
                self.offer(id);
            }
        }
    }
}

/// The agreed time, or else one that has surely come.
fn reached_ms(view: View) -> u64 {
    if view.is_time_agreed() {
        view.agreed_ms()
    } else {
        view.time().lapsed_ms(view.now()).unwrap_or(0)
    }
}

pub(super) fn answer(key: RequestKey, taken: Taken, traffic: &mut Traffic, view: View) {
    reply(key, Batch { waiting: Some(0), taken, ..Batch::default() }, traffic, view);
}

pub(super) fn reply(key: RequestKey, batch: Batch, traffic: &mut Traffic, view: View) {
    let batch = Answer::Fed(Box::new(batch));
    traffic.finish(key, Response { leader: Some(view.me().node), ..Response::of(Ok(batch)) }, view);
}
