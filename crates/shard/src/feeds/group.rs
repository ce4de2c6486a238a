//! Shares this node's partitions among one group's consumers.
//!
//! A partition is lent to one consumer at a time, from the batch that tells of it until that consumer's next poll
//! or the end of its lease. That only spares the group repeats: every stretch begins where the group has
//! acknowledged, whoever else may still be working on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::{NotNow, RequestKey, WATCH_WAIT, feeder};
use edgeward_paxos::PartitionId;
use edgeward_schema::feed::{Batch, MAX_BATCH_PARTITIONS};
use edgeward_schema::{Answer, Response};
use edgeward_store::Party;
use edgeward_store::feed::{GroupId, Point, Position, Stretch};
use edgeward_topology::NodeId;

use super::backlogs::Backlogs;
use super::cover::LINGER;
use super::predecessors::Predecessors;
use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// A group that keeps up is sent one batch in this time. A batch costs a node as much as a few writes do.
const PACE: Duration = ms(100);
/// A consumer may have a batch from every node. Those are about this large together, and each within the bounds.
const ALL_BATCHES_BYTES: usize = 64 << 20;
const BATCH_BYTES: (usize, usize) = (256 << 10, 2 << 20);
/// At one tick it looks at so many partitions, or until so many have had to wait.
const LOOKS_AT_ONCE: usize = 512;
const WAITS_AT_ONCE: usize = 32;

/// Invariant: `lent` has the partitions of the loans and of the draft, and none of them is `ready`.
pub(super) struct Group {
    id: GroupId,
    acknowledged: BTreeMap<PartitionId, Position>,
    /// The partitions that may have something to tell, and since when by the agreed time.
    ready: BTreeMap<PartitionId, u64>,
    /// The same for those that it led until lately, in order, each with when it stops counting that.
    departed: VecDeque<(Instant, u64)>,
    /// The last that was looked at, so that all get their turn.
    hand: PartitionId,
    lent: BTreeMap<PartitionId, Lent>,
    /// By consumer, each with its end.
    loans: BTreeMap<u64, (Instant, Vec<PartitionId>)>,
    polls: VecDeque<Waiter>,
    predecessors: Predecessors,
    /// The next batch.
    draft: Vec<(PartitionId, Party, Stretch)>,
    /// Its size, and when it was begun.
    drafted: (usize, Instant),
    rests_until: Instant,
}

struct Lent {
    /// When it became ready.
    since: u64,
    /// When its stretch was read, and its last point then.
    read: (u64, Point),
}

struct Waiter {
    key: RequestKey,
    consumer: u64,
    lease: Duration,
    /// When it is answered even if there is nothing.
    until: Instant,
}

impl Group {
    pub(super) fn new(id: GroupId) -> Self {
        let (acknowledged, ready, lent, loans, polls, draft) = Default::default();
        let (hand, (departed, drafted, rests_until)) = (PartitionId(0, 0), Default::default());
        Self {
            id,
            acknowledged,
            ready,
            departed,
            hand,
            lent,
            loans,
            polls,
            predecessors: Predecessors::default(),
            draft,
            drafted,
            rests_until,
        }
    }

    pub(super) fn id(&self) -> GroupId {
        self.id
    }

    /// The partition has records up to `last`.
    pub(super) fn offer(&mut self, id: PartitionId, last: Point, since: u64) {
        if !self.lent.contains_key(&id) && !self.has_acknowledged(id, last) {
            self.ready.entry(id).or_insert(since);
        }
    }

    fn has_acknowledged(&self, id: PartitionId, point: Point) -> bool {
        self.acknowledged.get(&id) >= Some(&Position::at(point))
    }

    pub(super) fn forget(&mut self, id: PartitionId) {
        self.ready.remove(&id);
        self.acknowledged.remove(&id);
        self.predecessors.forget(id);
    }

    /// The partition is led here no more.
    pub(super) fn on_departed(&mut self, id: PartitionId, now: Instant) {
        let Some(since) = self.waits_since(id) else { return };
        // Only the oldest counts, so one that is newer and also ends sooner never will.
        while self.departed.pop_back_if(|it| it.1 >= since).is_some() {}
        self.departed.push_back((now + LINGER, since));
    }

    fn waits_since(&self, id: PartitionId) -> Option<u64> {
        self.ready.get(&id).or_else(|| Some(&self.lent.get(&id)?.since)).copied()
    }

    /// A time before which it has acknowledged all of the partition, if it has acknowledged anything here.
    pub(super) fn read_until_ms(&self, id: PartitionId, view: View) -> Option<(GroupId, u64)> {
        let until_ms = self.waits_since(id).unwrap_or(view.agreed_ms());
        self.acknowledged.contains_key(&id).then_some((self.id, until_ms))
    }

    pub(super) fn predecessors(&mut self) -> &mut Predecessors {
        &mut self.predecessors
    }

    pub(super) fn acknowledge(&mut self, id: PartitionId, position: Position) {
        if self.acknowledged.get(&id) < Some(&position) {
            self.acknowledged.insert(id, position);
        }
    }

    pub(super) fn position_in(&self, id: PartitionId) -> Option<(GroupId, Position)> {
        Some((self.id, self.acknowledged.get(&id)?.clone()))
    }

    /// The consumer has no use any more for its earlier polls, or for what they were given.
    pub(super) fn on_poll(
        &mut self,
        (key, consumer, lease): (RequestKey, u64, Duration),
        (feed, backlogs): (&str, &Backlogs),
        covers: Vec<NodeId>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (_, ids) = self.loans.remove(&consumer).unwrap_or_default();
        self.take_back(ids, backlogs);
        let earlier = self.polls.iter().position(|it| it.consumer == consumer);
        let earlier = earlier.and_then(|at| self.polls.remove(at)).map(|it| it.key);
        if let Some(key) = earlier {
            self.answer(key, Batch::default(), backlogs.bytes(feed), traffic, view);
        }
        if lease.is_zero() {
            let waiting = self.ready.keys().chain(self.lent.keys());
            let editions = BTreeSet::from_iter(waiting.filter_map(|id| backlogs.edition(*id)));
            let batch =
                Batch { waiting_editions: Vec::from_iter(editions), covers, ..Batch::default() };
            self.answer(key, batch, backlogs.bytes(feed), traffic, view);
        }
        if let Some(pending) = traffic.requests().get(key) {
            let until = view.now() + WATCH_WAIT.min((pending.deadline() - view.now()) * 3 / 4);
            self.polls.push_back(Waiter { key, consumer, lease, until });
        }
    }

    pub(super) fn on_pages_read(
        &mut self,
        id: PartitionId,
        backlogs: &mut Backlogs,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if !self.polls.is_empty() && self.ready.contains_key(&id) && !self.is_full(view) {
            self.look_at(id, backlogs, partitions, traffic, view).ok();
        }
    }

    pub(super) fn on_tick(
        &mut self,
        (feed, backlogs): (&str, &mut Backlogs),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let now = view.now();
        while self.departed.pop_front_if(|it| it.0 <= now).is_some() {}
        let ended = Vec::from_iter(self.loans.extract_if(.., |_, (until, _)| *until <= now));
        ended.into_iter().for_each(|(_, (_, ids))| self.take_back(ids, backlogs));
        self.polls.retain(|it| traffic.requests().get(it.key).is_some());
        if self.polls.is_empty() {
            let ids = self.take_draft().into_iter().map(|(id, ..)| id).collect();
            return self.take_back(ids, backlogs);
        }
        if now >= self.rests_until {
            self.fill(backlogs, partitions, traffic, view);
        }
        let is_complete =
            self.ready.is_empty() || self.is_full(view) || now >= self.drafted.1 + PACE;
        if let Some(poll) = self.polls.pop_front_if(|_| is_complete && !self.draft.is_empty()) {
            self.rests_until = if self.ready.is_empty() { now + PACE } else { now };
            let stretches = self.take_draft();
            let ids = stretches.iter().map(|(id, ..)| *id).collect();
            self.loans.insert(poll.consumer, (now + poll.lease, ids));
            self.answer(
                poll.key,
                Batch { stretches, ..Batch::default() },
                backlogs.bytes(feed),
                traffic,
                view,
            );
        }
        while let Some(at) = self.polls.iter().position(|it| it.until <= now) {
            let poll = self.polls.remove(at).expect("it was just found");
            self.answer(poll.key, Batch::default(), backlogs.bytes(feed), traffic, view);
        }
    }

    fn fill(
        &mut self,
        backlogs: &mut Backlogs,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let mut waits = 0;
        for _ in 0..self.ready.len().min(LOOKS_AT_ONCE) {
            let next = self.ready.range((Excluded(self.hand), Unbounded)).next();
            let Some((&id, _)) = next.or(self.ready.first_key_value()) else { break };
            if waits == WAITS_AT_ONCE || self.is_full(view) {
                break;
            }
            self.hand = id;
            waits += usize::from(self.look_at(id, backlogs, partitions, traffic, view).is_err());
        }
    }

    /// Adds what a ready partition has to the draft.
    fn look_at(
        &mut self,
        id: PartitionId,
        backlogs: &mut Backlogs,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Result<(), NotNow> {
        if self.predecessors.hold_up(id, view.now()) {
            return Ok(());
        }
        let reader = (self.id, self.acknowledged.get(&id));
        let found = partitions.table().find(id).and_then(|index| {
            partitions.run(index, traffic, view, |it, env| {
                let mut leader = feeder(it, view)?;
                let stretch = leader.stretch(reader, env).transpose()?;
                Some(stretch.map(|it| (leader.party(), it, leader.is_new_to(reader))))
            })
        });
        let found = found.transpose()?;
        if let Some((party, _, true)) = &found
            && !self.predecessors.are_read((self.id, id), party, traffic, view)
        {
            return Ok(());
        }
        let since = self.ready.remove(&id).unwrap_or(view.agreed_ms());
        match found {
            Some((_, stretch, _)) if stretch.is_empty() => self.acknowledge(id, stretch.through),
            Some((party, stretch, _)) => {
                if self.draft.is_empty() {
                    self.drafted.1 = view.now();
                }
                backlogs.on_lent(id, stretch.size());
                self.drafted.0 += stretch.size() + party.name.len();
                let last = backlogs.last(id).unwrap_or(stretch.through.point);
                self.lent.insert(id, Lent { since, read: (view.agreed_ms(), last) });
                self.draft.push((id, party, stretch));
            }
            None => {}
        }
        Ok(())
    }

    fn is_full(&self, view: View) -> bool {
        let share = ALL_BATCHES_BYTES
            / view.topology().zones().iter().map(|it| it.nodes.len()).sum::<usize>().max(1);
        self.drafted.0 >= share.clamp(BATCH_BYTES.0, BATCH_BYTES.1)
            || self.draft.len() == MAX_BATCH_PARTITIONS
    }

    fn take_draft(&mut self) -> Vec<(PartitionId, Party, Stretch)> {
        self.drafted.0 = 0;
        std::mem::take(&mut self.draft)
    }

    fn take_back(&mut self, ids: Vec<PartitionId>, backlogs: &Backlogs) {
        for id in ids {
            let Some(Lent { since, read: (at, read) }) = self.lent.remove(&id) else { continue };
            let since = if self.has_acknowledged(id, read) { at } else { since };
            backlogs.last(id).into_iter().for_each(|last| self.offer(id, last, since));
        }
    }

    fn answer(
        &self,
        key: RequestKey,
        batch: Batch,
        kept_bytes: u64,
        traffic: &mut Traffic,
        view: View,
    ) {
        let waiting = Some((self.ready.len() + self.lent.len()) as u32);
        let oldest = self.ready.values().chain(self.lent.values().map(|it| &it.since));
        let oldest = oldest.chain(self.departed.front().map(|it| &it.1)).min();
        let lag_ms = oldest.map_or(0, |since| view.agreed_ms().saturating_sub(*since));
        let batch = Answer::Fed(Box::new(Batch { waiting, kept_bytes, lag_ms, ..batch }));
        traffic.finish(
            key,
            Response { leader: Some(view.me().node), ..Response::of(Ok(batch)) },
            view,
        );
    }
}
