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
use edgeward_schema::feed::Batch;
use edgeward_schema::{Answer, Response};
use edgeward_store::feed::{GroupId, Point, Position};
use edgeward_topology::NodeId;

use super::backlogs::Backlogs;
use super::cover::LINGER;
use super::draft::Draft;
use super::effort::Effort;
use super::latecomers::Latecomers;
use super::memory::map_bytes;
use super::predecessors::Predecessors;
use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// A group that keeps up is sent one batch in this time. A batch costs a node as much as a few writes do.
const PACE: Duration = ms(100);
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
    latecomers: Latecomers,
    draft: Draft,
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
    came_at: Instant,
    /// When it is answered even if there is nothing.
    until: Instant,
}

impl Group {
    /// These partitions may have something for it, since then.
    pub(super) fn new(id: GroupId, ready: impl Iterator<Item = PartitionId>, since: u64) -> Self {
        let ready = ready.map(|id| (id, since)).collect();
        let (acknowledged, lent, loans, polls, draft) = Default::default();
        let (hand, (departed, rests_until)) = (PartitionId(0, 0), Default::default());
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
            latecomers: Latecomers::default(),
            draft,
            rests_until,
        }
    }

    pub(super) fn id(&self) -> GroupId {
        self.id
    }

    /// What its tables take that grow with the partitions.
    pub(super) fn memory(&self) -> usize {
        map_bytes(&self.acknowledged)
            + map_bytes(&self.ready)
            + map_bytes(&self.lent)
            + self.predecessors.memory()
            + self.latecomers.memory()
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
        self.latecomers.forget(id);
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

    /// Whether it may have acknowledged nothing of the partition past that point.
    pub(super) fn lacks_all_after(&self, id: PartitionId, point: Point) -> bool {
        self.waits_since(id).is_some()
            && self.acknowledged.get(&id).is_none_or(|it| it.point <= point)
    }

    /// The time of the oldest change that it lacks, of what this node leads or has lately led.
    pub(super) fn behind_since_ms(&self) -> Option<u64> {
        let all = self.ready.values().chain(self.lent.values().map(|it| &it.since));
        all.chain(self.departed.front().map(|it| &it.1)).min().copied()
    }

    /// A time before which it has acknowledged all of the partition, if it has acknowledged anything here.
    pub(super) fn read_until_ms(&self, id: PartitionId, view: View) -> Option<(GroupId, u64)> {
        let until_ms = self.waits_since(id).unwrap_or(view.agreed_ms());
        self.acknowledged.contains_key(&id).then_some((self.id, until_ms))
    }

    pub(super) fn predecessors(&mut self) -> &mut Predecessors {
        &mut self.predecessors
    }

    pub(super) fn on_receipt(&mut self, id: PartitionId, position: Position) {
        if let Some(position) = self.latecomers.judge(id, position) {
            self.acknowledge(id, position);
        }
    }

    fn acknowledge(&mut self, id: PartitionId, position: Position) {
        if let Some(read_ms) = self.latecomers.on_acknowledged(id, &position) {
            let lent = self.lent.get_mut(&id).map(|it| &mut it.since);
            self.ready.get_mut(&id).or(lent).into_iter().for_each(|it| *it = read_ms.max(*it));
        }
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
        self.drop_stale_draft(backlogs);
        if lease.is_zero() {
            let waiting = self.ready.keys().chain(self.lent.keys());
            let editions = BTreeSet::from_iter(waiting.filter_map(|id| backlogs.edition(*id)));
            let batch =
                Batch { waiting_editions: Vec::from_iter(editions), covers, ..Batch::default() };
            self.answer(key, batch, backlogs.bytes(feed), traffic, view);
        }
        if let Some(pending) = traffic.requests().get(key) {
            let until = view.now() + WATCH_WAIT.min((pending.deadline() - view.now()) * 3 / 4);
            self.polls.push_back(Waiter { key, consumer, lease, came_at: view.now(), until });
        }
    }

    pub(super) fn on_pages_read(
        &mut self,
        id: PartitionId,
        (backlogs, effort): (&mut Backlogs, &mut Effort),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if self.polls.is_empty() || self.draft.is_closed() || !effort.may_use_pages(view.now()) {
            return;
        }
        let after = self.draft.short(id);
        if after.is_some() || self.ready.contains_key(&id) {
            self.look_at((id, after), (backlogs, effort), partitions, traffic, view).ok();
        }
    }

    pub(super) fn on_confirmed(
        &mut self,
        id: PartitionId,
        (feed, backlogs): (&str, &Backlogs),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        if self.draft.claims().is_pending(id) {
            let lost = self.draft.claims().review(Some(id), partitions, traffic, view);
            self.hand_out(lost, (feed, backlogs), traffic, view);
        }
    }

    pub(super) fn on_tick(
        &mut self,
        (feed, backlogs): (&str, &mut Backlogs),
        effort: &mut Effort,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let now = view.now();
        while self.departed.pop_front_if(|it| it.0 <= now).is_some() {}
        let ended = Vec::from_iter(self.loans.extract_if(.., |_, (until, _)| *until <= now));
        ended.into_iter().for_each(|(_, (_, ids))| self.take_back(ids, backlogs));
        self.polls.retain(|it| traffic.requests().get(it.key).is_some());
        self.drop_stale_draft(backlogs);
        let Some(is_late) = self.polls.front().map(|it| it.until <= now) else { return };
        if now >= self.rests_until {
            self.fill((backlogs, effort), partitions, traffic, view);
        }
        if !self.has_more() || is_late || now >= self.draft.begun_at() + PACE {
            self.draft.close();
        }
        let mut lost = self.draft.claims().review(None, partitions, traffic, view);
        if is_late {
            lost.extend(self.draft.claims().give_up());
        }
        self.hand_out(lost, (feed, backlogs), traffic, view);
        while let Some(at) = self.polls.iter().position(|it| it.until <= now) {
            let poll = self.polls.remove(at).expect("it was just found");
            self.answer(poll.key, Batch::default(), backlogs.bytes(feed), traffic, view);
        }
    }

    /// Whether any partition may have something that is neither in the draft nor lent.
    fn has_more(&self) -> bool {
        !self.ready.is_empty() || self.draft.short_count() > 0
    }

    /// Answers the first poll if its draft is done, without the partitions whose leads are `lost`.
    fn hand_out(
        &mut self,
        mut lost: Vec<PartitionId>,
        (feed, backlogs): (&str, &Backlogs),
        traffic: &mut Traffic,
        view: View,
    ) {
        if !lost.is_empty() {
            lost.sort_unstable();
            self.draft.leave_out(&lost);
            self.take_back(lost, backlogs);
        }
        let (now, has_more) = (view.now(), self.has_more());
        let begun_at = self.draft.begun_at();
        let Some(stretches) = self.draft.take() else { return };
        let poll = self.polls.pop_front().expect("a draft is for the first poll");
        self.rests_until = if has_more { now } else { begun_at + PACE };
        let ids = stretches.iter().map(|(id, ..)| *id).collect();
        self.loans.insert(poll.consumer, (now + poll.lease, ids));
        let batch = Batch { stretches, ..Batch::default() };
        self.answer(poll.key, batch, backlogs.bytes(feed), traffic, view);
    }

    fn drop_stale_draft(&mut self, backlogs: &Backlogs) {
        if self.draft.is_for_other_than(self.polls.front().map(|it| it.key)) {
            let ids = std::mem::take(&mut self.draft).partitions();
            self.take_back(ids, backlogs);
        }
    }

    /// Each ready partition gets a stretch before any gets a second.
    fn fill(
        &mut self,
        (backlogs, effort): (&mut Backlogs, &mut Effort),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (mut waits, firsts) = (0, self.ready.len());
        for look in 0..LOOKS_AT_ONCE {
            if waits == WAITS_AT_ONCE || self.draft.is_closed() || !effort.may_look(view.now()) {
                break;
            }
            let first = self.ready.range((Excluded(self.hand), Unbounded)).next();
            let first = first.or(self.ready.first_key_value()).filter(|_| look < firsts);
            let first = first.map(|it| *it.0);
            let later = || self.draft.next_short().map(|(id, after)| (id, Some(after)));
            let Some(next) = first.map(|id| (id, None)).or_else(later) else { break };
            waits += usize::from(
                self.look_at(next, (backlogs, effort), partitions, traffic, view).is_err(),
            );
            // One for which there was no room begins the next batch.
            if let Some(id) =
                first.filter(|it| !self.draft.is_closed() || self.lent.contains_key(it))
            {
                self.hand = id;
            }
        }
    }

    /// Adds to the draft what a ready partition has, or what one of its own has `after` its last stretch.
    fn look_at(
        &mut self,
        (id, after): (PartitionId, Option<Position>),
        (backlogs, effort): (&mut Backlogs, &mut Effort),
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Result<(), NotNow> {
        if self.predecessors.hold_up(id, view.now()) {
            return Ok(());
        }
        let Waiter { key, came_at, .. } = self.polls[0];
        let reader = (self.id, after.as_ref().or(self.acknowledged.get(&id)));
        let follows_loss = self.predecessors.was_any_lost(id);
        let found = partitions.table().find(id).and_then(|index| {
            partitions.run(index, traffic, view, |it, env| {
                let mut leader = feeder(it, env)?;
                let read = leader.stretch(reader, (came_at, follows_loss), env).transpose()?;
                Some(read.map(|(it, claim)| {
                    (
                        (leader.party(), it, claim),
                        leader.is_new_to(reader).then(|| leader.was_lost()),
                    )
                }))
            })
        });
        let found = found.transpose()?;
        if let Some(((party, ..), Some(was_lost))) = &found
            && !self.predecessors.are_read((self.id, id), (party, *was_lost), traffic, view)
        {
            return Ok(());
        }
        match found {
            Some((read, _)) if after.is_some() && self.draft.has_page_before(id, &read.1) => {
                self.draft.end(id);
            }
            Some((read, _)) if !read.1.is_empty() => {
                let (reached, owed) = (read.1.through.point, read.1.owed_before_page());
                let (size, last) =
                    (read.1.size(), backlogs.last(id).unwrap_or(read.1.through.point));
                effort.on_edits(read.1.further_edits(), view.now());
                if self.draft.add((key, self.id), (id, last), read, view) {
                    backlogs.on_lent(id, size);
                    self.latecomers.on_read(id, [reached, last], owed);
                    if let Some(since) = self.ready.remove(&id) {
                        self.lent.insert(id, Lent { since, read: (view.agreed_ms(), last) });
                    }
                }
            }
            _ if after.is_some() => self.draft.end(id),
            nothing => {
                self.ready.remove(&id);
                nothing.into_iter().for_each(|((_, it, _), _)| self.acknowledge(id, it.through));
            }
        }
        Ok(())
    }

    fn take_back(&mut self, ids: Vec<PartitionId>, backlogs: &Backlogs) {
        for id in ids {
            let Some(Lent { since, read: (at, read) }) = self.lent.remove(&id) else { continue };
            let Some(last) = backlogs.last(id) else { continue };
            if self.has_acknowledged(id, read) {
                self.offer(id, last, at);
            } else {
                self.latecomers.on_unacknowledged(id, (at, read));
                self.offer(id, last, since);
            }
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
        let lag_ms = self.behind_since_ms().map_or(0, |it| view.agreed_ms().saturating_sub(it));
        let batch = Answer::Fed(Box::new(Batch { waiting, kept_bytes, lag_ms, ..batch }));
        traffic.finish(
            key,
            Response { leader: Some(view.me().node), ..Response::of(Ok(batch)) },
            view,
        );
    }
}
