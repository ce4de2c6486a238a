//! Lends one queue's due timers to its workers.
//!
//! A lease only spares them repeats. A timer is lent again for as long as its key is there, so a new leader needs none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::{NotNow, RequestKey, WATCH_WAIT, feeder};
use edgeward_paxos::PartitionId;
use edgeward_schema::feed::{Batch, MAX_TIMERS_LENT, Take, Taken};
use edgeward_schema::{Answer, Response};
use edgeward_store::timers::Sight;

use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// At one tick it looks at so many partitions, or until so many have had to wait.
const LOOKS_AT_ONCE: usize = 512;
const WAITS_AT_ONCE: usize = 32;
/// An answer takes no further partition once its payloads are this large.
const ANSWER_BYTES: usize = 256 << 10;
/// For a partition that could not be read, or has more due than it may lend.
const PAUSE: Duration = ms(100);
/// A new queue must look at every holder, so one outlasts its workers' restart.
const KEPT_UNUSED: Duration = ms(3_600_000);

/// The partitions that may have timers.
pub(super) type Holders = BTreeSet<PartitionId>;

/// Invariant: `by_time` has each entry's `next_ms`, `by_pause` its `pause_ends`, and `ready` each that `is_ready`.
#[derive(Default)]
pub(super) struct Queue {
    name: String,
    entries: BTreeMap<PartitionId, Entry>,
    ready: VecDeque<PartitionId>,
    /// Holders of which it knows nothing. They give way to those that are ready.
    unread: Holders,
    by_time: BTreeSet<(u64, PartitionId)>,
    by_pause: BTreeSet<(Instant, PartitionId)>,
    polls: VecDeque<Waiter>,
    /// Each worker's last, until it has said that it got it.
    loans: BTreeMap<u64, Loan>,
    polled_at: Instant,
}

#[derive(Default)]
struct Entry {
    is_ready: bool,
    is_reading: bool,
    next_ms: Option<u64>,
    pause_ends: Option<Instant>,
    /// By key: when its lease ends, and how many it has had.
    leases: BTreeMap<Bytes, (Instant, u32)>,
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
    taken: Taken,
    loan: Loan,
}

impl Queue {
    pub(super) fn new(name: &str, holders: &Holders) -> Self {
        Self { name: name.into(), unread: holders.clone(), ..Self::default() }
    }

    /// `None` while a worker waits.
    pub(super) fn unused_since(&self) -> Option<Instant> {
        self.polls.is_empty().then_some(self.polled_at)
    }

    /// The partition is to be looked at.
    pub(super) fn offer(&mut self, id: PartitionId, is_sure: bool) {
        // With no workers nothing takes the places of forgotten partitions out of `ready`.
        if self.ready.len() > 2 * self.entries.len() + LOOKS_AT_ONCE {
            let mut kept = BTreeSet::new();
            self.ready.retain(|it| self.entries.contains_key(it) && kept.insert(*it));
        }
        if !is_sure {
            self.unread.insert(id);
        } else if !std::mem::replace(&mut self.entries.entry(id).or_default().is_ready, true) {
            self.ready.push_back(id);
        }
    }

    pub(super) fn forget(&mut self, id: PartitionId) {
        self.unread.remove(&id);
        if self.entries.contains_key(&id) {
            self.schedule(id, None, None);
            self.entries.remove(&id);
        }
    }

    /// The worker has no use any more for its earlier polls, or for a loan that it does not name.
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
        let earlier = self.polls.iter().position(|it| it.worker == worker);
        if let Some(poll) = earlier.and_then(|at| self.polls.remove(at)) {
            self.take_back(poll.loan);
            answer(poll.key, Taken::default(), traffic, view);
        }
        if lease_ms == 0 {
            answer(key, Taken::default(), traffic, view);
        } else if let Some(pending) = traffic.requests().get(key) {
            let until = view.now() + WATCH_WAIT.min((pending.deadline() - view.now()) * 3 / 4);
            let room = ((take.limit as usize).clamp(1, MAX_TIMERS_LENT), ANSWER_BYTES);
            let (lease, (taken, loan)) = (ms(lease_ms.into()), Default::default());
            self.polls.push_back(Waiter { key, worker, lease, until, room, taken, loan });
        }
    }

    pub(super) fn on_pages_read(
        &mut self,
        id: PartitionId,
        holders: &mut Holders,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if !self.polls.is_empty() && self.entries.get(&id).is_some_and(|it| it.is_reading) {
            self.look_at(id, holders, partitions, traffic, view).ok();
        }
    }

    /// Returns whether it is still of use.
    pub(super) fn on_tick(
        &mut self,
        holders: &mut Holders,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let (now, now_ms) = (view.now(), reached_ms(view));
        self.loans.retain(|_, it| it.until > now);
        while let Some(at) =
            self.polls.iter().position(|it| traffic.requests().get(it.key).is_none())
        {
            let poll = self.polls.remove(at).expect("it was just found");
            self.take_back(poll.loan);
        }
        let mut waits = 0;
        for _ in 0..LOOKS_AT_ONCE {
            if self.polls.is_empty() || waits == WAITS_AT_ONCE {
                break;
            }
            let Some(id) = self.pop(now, now_ms) else { break };
            waits += usize::from(self.look_at(id, holders, partitions, traffic, view).is_err());
        }
        while let Some(at) =
            self.polls.iter().position(|it| it.until <= now || !it.loan.keys.is_empty())
        {
            self.finish(at, traffic, view);
        }
        !self.polls.is_empty() || now < self.polled_at + KEPT_UNUSED
    }

    /// The next partition to look at.
    fn pop(&mut self, now: Instant, now_ms: u64) -> Option<PartitionId> {
        let due = self.by_time.first().filter(|it| it.0 <= now_ms).map(|it| it.1);
        let rested = self.by_pause.first().filter(|it| it.0 <= now).map(|it| it.1);
        for id in due.into_iter().chain(rested) {
            self.schedule(id, None, None);
            self.offer(id, true);
        }
        while let Some(id) = self.ready.pop_front() {
            if self.entries.get_mut(&id).is_some_and(|it| std::mem::take(&mut it.is_ready)) {
                return Some(id);
            }
        }
        self.unread.pop_first()
    }

    /// Lends what a partition has to the first worker, and says when to look at it again.
    fn look_at(
        &mut self,
        id: PartitionId,
        holders: &mut Holders,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Result<(), NotNow> {
        let entry = self.entries.entry(id).or_default();
        let limit = MAX_TIMERS_LENT.min(entry.leases.len() + self.polls[0].room.0);
        let search = (&*self.name, reached_ms(view), limit);
        let found = partitions.table().find(id).and_then(|index| {
            partitions.run(index, traffic, view, |it, env| {
                let mut leader = feeder(it, view)?;
                Some(leader.timers(search, env).map(|sight| (leader.party().name, sight)))
            })
        });
        entry.is_reading = matches!(found, Some(Err(NotNow::Reading)));
        match found {
            Some(Ok((name, sight))) if sight.has_any => self.lend(id, (&name, sight), view.now()),
            Some(Err(why)) => {
                self.schedule(id, None, Some(view.now() + PAUSE));
                return Err(why);
            }
            Some(Ok(_)) | None => {
                holders.remove(&id);
                self.forget(id);
            }
        }
        if self.polls[0].room.0 == 0 || self.polls[0].room.1 == 0 {
            self.finish(0, traffic, view);
        }
        Ok(())
    }

    fn lend(&mut self, id: PartitionId, (name, sight): (&Bytes, Sight), now: Instant) {
        let (poll, entry) = (&mut self.polls[0], self.entries.entry(id).or_default());
        // Those that have been acknowledged are gone.
        let last = sight.due.last().filter(|_| sight.has_more).map(|it| &it.key);
        let is_there = |key: &Bytes| sight.due.binary_search_by(|it| it.key.cmp(key)).is_ok();
        entry.leases.retain(|key, _| last.is_some_and(|last| key > last) || is_there(key));
        let lent_before = poll.loan.keys.len();
        for item in sight.due {
            let (until, count) = entry.leases.get(&item.key).copied().unwrap_or_default();
            if until <= now && poll.room.0 > 0 {
                poll.room = (poll.room.0 - 1, poll.room.1.saturating_sub(item.value.len()));
                poll.loan.until = now + poll.lease;
                entry.leases.insert(item.key.clone(), (poll.loan.until, count.saturating_add(1)));
                poll.loan.keys.push((id, item.key.clone()));
                poll.taken.timers.push((name.clone(), item, count.saturating_add(1)));
            }
        }
        let is_cut = poll.loan.keys.len() > lent_before && (poll.room.0 == 0 || sight.has_more);
        let lease_ends = entry.leases.values().map(|it| it.0.max(now + PAUSE));
        let pause_ends = lease_ends.chain(sight.has_more.then_some(now + PAUSE)).min();
        match (sight.next_ms, pause_ends) {
            (None, None) => self.forget(id),
            (next_ms, _) => self.schedule(id, next_ms, pause_ends),
        }
        is_cut.then(|| self.offer(id, true));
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

    fn finish(&mut self, at: usize, traffic: &mut Traffic, view: View) {
        let Waiter { key, worker, taken, loan, .. } = self.polls.remove(at).expect("it waits");
        let number = view.now().0;
        if !loan.keys.is_empty() {
            self.loans.insert(worker, Loan { number, ..loan });
        }
        answer(key, Taken { loan: number, ..taken }, traffic, view);
    }

    /// A lease that ends later than the loan is another worker's.
    fn take_back(&mut self, loan: Loan) {
        for (id, key) in loan.keys {
            let lease = self.entries.get_mut(&id).and_then(|it| it.leases.get_mut(&key));
            if let Some(lease) = lease.filter(|it| it.0 <= loan.until) {
                *lease = (Instant::default(), lease.1.saturating_sub(1));
                self.offer(id, true);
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
    let batch = Answer::Fed(Box::new(Batch { waiting: Some(0), taken, ..Batch::default() }));
    traffic.finish(key, Response { leader: Some(view.me().node), ..Response::of(Ok(batch)) }, view);
}
