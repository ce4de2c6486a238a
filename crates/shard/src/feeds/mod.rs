//! Gives consumers the changes of all the partitions that this node leads, in batches, and workers their due [`timers`].
//!
//! **Nothing here must last.** Each partition has its own changes and its groups' positions
//! ([`edgeward_store::feed`]). This is an index of those with a backlog, and the acknowledgements that are yet to be
//! put in their logs. Losing it makes a group see some changes again.

mod backlogs;
mod bundles;
mod claims;
mod cover;
mod draft;
mod effort;
pub(crate) mod gate;
mod group;
mod latecomers;
mod leases;
mod memory;
mod predecessors;
mod queue;
mod timers;
mod unread;

use std::collections::BTreeMap;

use edgeward_cluster::{Instant, View, ms};
use edgeward_partition::{NotNow, RequestKey, feeder};
use edgeward_paxos::PartitionId;
use edgeward_schema::edition::public_name;
use edgeward_schema::feed::{Batch, Poll};
use edgeward_schema::{Answer, Descriptor, Failure, Health, Response};
use edgeward_store::feed::{Backlog, GroupId, Update};

use backlogs::Backlogs;
use cover::Cover;
pub(crate) use cover::Unled;
use effort::Effort;
use group::Group;
use timers::Timers;

use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// How many partitions put their positions in their logs at each tick.
const RECORDS_AT_ONCE: usize = 128;
/// A feed takes no more than this part of the disk's free room, since a node also keeps what its neighbours lead.
const FREE_BYTES_PER_BUDGET: u64 = 16;
/// Shedding below this would free too little to be worth a gap.
const LEAST_ROOM_BYTES: u64 = 4 << 20;

/// Invariant: it has a group for each of the catalog's, as of `catalog_version`.
#[derive(Default)]
pub(crate) struct Feeds {
    backlogs: Backlogs,
    /// By their keyspaces' public names.
    groups: BTreeMap<String, BTreeMap<GroupId, Group>>,
    cover: Cover,
    effort: Effort,
    timers: Timers,
    catalog_version: u64,
    sheds_at: Instant,
}

impl Feeds {
    pub(crate) fn timers(&mut self) -> &mut Timers {
        &mut self.timers
    }

    /// What all of its tables take that grow with the partitions.
    pub(crate) fn memory(&self) -> usize {
        let groups = self.groups.values().flat_map(BTreeMap::values);
        self.backlogs.memory() + self.timers.memory() + groups.map(Group::memory).sum::<usize>()
    }

    /// A partition has said what it keeps.
    pub(crate) fn on_backlog(
        &mut self,
        id: PartitionId,
        backlog: Option<Backlog>,
        partitions: &Partitions,
        view: View,
    ) {
        self.follow_catalog(view);
        self.cover.on_seen(id);
        let is_new = self.backlogs.last(id).is_none();
        let edition = || {
            let partition = partitions.table().get(id)?;
            Some(Descriptor::of(partition.replica().acceptor().intents().floor()).keyspace)
        };
        let Some(backlog) = backlog else {
            let is_led = partitions.table().get(id).is_some_and(|it| it.is_leading());
            return self.forget(id, is_led, view.now());
        };
        if let Some((feed, last)) = self.backlogs.update(id, backlog, edition, view) {
            let groups = self.groups.get_mut(feed).into_iter().flat_map(BTreeMap::values_mut);
            let state = is_new.then(|| partitions.table().get(id)?.survey().state()).flatten();
            for group in groups {
                let since_ms = match state {
                    Some(state) => state.feed_behind_since_ms(group.id()),
                    None => is_new.then_some(backlog.since_ms),
                };
                group.offer(id, last, since_ms.unwrap_or(view.agreed_ms()));
            }
        }
    }

    /// This node has taken a partition's lead, and [`Self::on_backlog`] is to follow.
    pub(crate) fn on_unseen(&mut self, id: PartitionId, is_handed_over: bool, view: View) {
        self.cover.on_unseen(id, is_handed_over, view.now());
    }

    /// A consumer's request has reached the node that it is for.
    pub(crate) fn on_poll(
        &mut self,
        key: RequestKey,
        (feed, poll): (&str, Poll),
        traffic: &mut Traffic,
        view: View,
    ) {
        self.follow_catalog(view);
        let Some(group) = self.groups.get_mut(feed).and_then(|it| it.get_mut(&poll.group)) else {
            return answer_for_absent(key, traffic, view);
        };
        for (id, position) in poll.receipt.0 {
            if self.backlogs.on_acknowledged((feed, id), position.point, view) {
                group.on_receipt(id, position);
            }
        }
        let lease = ms(poll.lease_ms.into());
        let covers = if lease.is_zero() { self.cover.for_feed(feed, view) } else { Vec::new() };
        group.on_poll((key, poll.consumer, lease), (feed, &self.backlogs), covers, traffic, view);
    }

    /// The same for a worker's.
    pub(crate) fn on_workers_poll(
        &mut self,
        key: RequestKey,
        (edition, poll): (&str, Poll),
        traffic: &mut Traffic,
        view: View,
    ) {
        let covers = (poll.lease_ms == 0).then(|| self.cover.nodes(public_name(edition), view));
        self.timers.on_poll(key, (edition, poll), covers, traffic, view);
    }

    /// The partition of the same name in an earlier edition has said whether it has anything left for a group.
    pub(crate) fn on_predecessor(
        &mut self,
        (group, id): (GroupId, PartitionId),
        answer: &Result<Answer, Failure>,
        view: View,
    ) {
        for group in self.groups.values_mut().filter_map(|it| it.get_mut(&group)) {
            group.predecessors().on_answer(id, answer, view.now());
            self.backlogs.last(id).is_none().then(|| group.forget(id));
        }
    }

    /// Some pages are at hand only now.
    pub(crate) fn on_pages_read(
        &mut self,
        id: PartitionId,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        for group in self.groups.values_mut().flat_map(BTreeMap::values_mut) {
            group.on_pages_read(
                id,
                (&mut self.backlogs, &mut self.effort),
                partitions,
                traffic,
                view,
            );
        }
        self.timers.on_pages_read(id, partitions, traffic, view);
    }

    /// A quorum has confirmed the lead of a partition that was read.
    pub(crate) fn on_confirmed(
        &mut self,
        id: PartitionId,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        for (feed, groups) in &mut self.groups {
            for group in groups.values_mut() {
                group.on_confirmed(id, (feed, &self.backlogs), partitions, traffic, view);
            }
        }
        self.timers.on_confirmed(id, partitions, traffic, view);
    }

    pub(crate) fn on_tick(
        &mut self,
        unled: Option<Unled>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        self.follow_catalog(view);
        let is_sound = view.health() != Health::Unwell && !partitions.disk().is_untrusted();
        self.cover.on_tick(unled.filter(|_| is_sound), view);
        if !is_sound {
            return;
        }
        self.timers.on_tick(partitions, traffic, view);
        let groups = self.groups.iter_mut();
        let groups = groups.flat_map(|(feed, all)| all.values_mut().map(move |it| (feed, it)));
        for (feed, group) in self.effort.in_turn(groups) {
            group.on_tick((feed, &mut self.backlogs), &mut self.effort, partitions, traffic, view);
        }
        if view.now() >= self.sheds_at {
            self.sheds_at = view.now() + ms(1000);
            let room = partitions.disk().free_bytes().unwrap_or(u64::MAX) / FREE_BYTES_PER_BUDGET;
            for (name, feed) in &view.catalog().feeds {
                let budget = feed.budget_bytes.min(room.max(LEAST_ROOM_BYTES));
                self.keep_within(name, budget, view.now());
            }
        }
        for _ in 0..RECORDS_AT_ONCE {
            let Some((id, sheds)) = self.backlogs.pop_due(view.now()) else { break };
            self.record(id, sheds, partitions, traffic, view);
        }
    }

    /// The hindmost group loses first: a backlog ranks with the most prompt group that its shedding would cost.
    fn keep_within(&mut self, feed: &str, budget: u64, now: Instant) {
        if self.backlogs.bytes(feed) <= budget {
            return;
        }
        let groups = self.groups.get(feed).into_iter().flat_map(BTreeMap::values);
        let groups = Vec::from_iter(groups.map(|it| (it, it.behind_since_ms())));
        let rank = |id, backlog: &Backlog| {
            groups.iter().filter(|it| it.0.lacks_all_after(id, backlog.oldest)).map(|it| it.1).max()
        };
        self.backlogs.shed((feed, budget), rank, now);
    }

    fn record(
        &mut self,
        id: PartitionId,
        sheds: bool,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let groups = || self.groups.values().flat_map(BTreeMap::values);
        let positions = groups().filter_map(|group| group.position_in(id)).collect();
        let read_until_ms = groups().filter_map(|group| group.read_until_ms(id, view)).collect();
        let update = Update { positions, sheds, read_until_ms, ..Update::default() };
        let recorded = partitions.table().find(id).and_then(|index| {
            partitions
                .run(index, traffic, view, |it, env| Some(feeder(it, env)?.record(update, env)))
        });
        match recorded {
            // With its journal gone, it will say nothing more.
            Some(Ok(())) if !self.backlogs.has_feed(id) => self.forget(id, true, view.now()),
            Some(Ok(())) => {}
            Some(Err(NotNow::Busy | NotNow::Reading)) => {
                self.backlogs.record_by(id, sheds, view.now() + ms(1000));
            }
            None => self.forget(id, false, view.now()),
        }
    }

    /// If it `is_led` here still, it has no backlog any more.
    fn forget(&mut self, id: PartitionId, is_led: bool, now: Instant) {
        if self.backlogs.remove(id) {
            for group in self.groups.values_mut().flat_map(BTreeMap::values_mut) {
                (!is_led).then(|| group.on_departed(id, now));
                group.forget(id);
            }
        }
    }

    /// The polls of a group that is gone time out, and are then refused.
    #[inline]
    fn follow_catalog(&mut self, view: View) {
        let catalog = view.catalog();
        if std::mem::replace(&mut self.catalog_version, catalog.version) == catalog.version {
            return;
        }
        let newly_delivered = self.backlogs.follow_catalog(view);
        let mut before = std::mem::take(&mut self.groups);
        for (name, feed) in &catalog.feeds {
            let mut before = before.remove(name).unwrap_or_default();
            let groups = feed.groups.values().map(|&id| {
                let Some(mut group) = before.remove(&id) else {
                    return (id, Group::new(id, self.backlogs.delivered(name), view.agreed_ms()));
                };
                for &(id, last) in newly_delivered.get(&**name).into_iter().flatten() {
                    group.offer(id, last, view.agreed_ms());
                }
                (id, group)
            });
            self.groups.insert(name.clone(), groups.collect());
        }
    }
}

/// For a poll whose node is down, or has yet to hear of the group. Either has nothing to give, and the pause keeps
/// the consumer from asking without end.
pub(crate) fn answer_for_absent(key: RequestKey, traffic: &mut Traffic, view: View) {
    let pending = &mut traffic.requests_mut()[key];
    let until = pending.arrived_at() + ms(250).min(pending.timeout() / 2);
    if view.now() < until {
        return pending.set_place(crate::requests::Place::Resting { until });
    }
    traffic.finish(key, Response::of(Ok(Answer::Fed(Box::<Batch>::default()))), view);
}

#[cfg(test)]
mod tests {
    use edgeward_cluster::{Cluster, Now, Past, Settings};
    use edgeward_paxos::Member;
    use edgeward_schema::Catalog;
    use edgeward_schema::feed::Feed;
    use edgeward_storage::Lsn;
    use edgeward_store::Version;
    use edgeward_topology::{NodeId, Topology, TopologyFile};

    use super::*;

    #[test]
    fn a_new_catalog_offers_the_backlogs_only_to_a_new_group() {
        let file = TopologyFile::grid([1, 3, 1], |_, _| 0, |_| Default::default());
        let (topology, me) = (Topology::new(file).expect("a grid is valid"), NodeId(0));
        let (settings, disk) = (Settings::new(me), (Past::default(), Lsn(0)));
        let mut cluster =
            Cluster::new(settings, Member::founding(me), topology, disk, 1, Now::default());
        let (mut feeds, id) = (Feeds::default(), PartitionId(1, 1));
        // The backlog is offered to no group, so one that waits for it has been through all backlogs.
        let waiting = [Some("first"), None, Some("second")].map(|group| {
            let mut catalog = Catalog::clone(cluster.view().catalog());
            catalog.version += 1;
            let feed: &mut Feed = catalog.feeds.entry("game".into()).or_default();
            if let Some(name) = group {
                feed.add_group(name, catalog.version);
                feed.revision = catalog.version;
            }
            cluster.adopt_catalog(catalog);
            feeds.follow_catalog(cluster.view());
            let backlog = Backlog {
                last: Version(1).into(),
                oldest: Version(0).into(),
                bytes: 9,
                since_ms: 0,
            };
            feeds.backlogs.update(id, backlog, || Some("game"), cluster.view());
            Vec::from_iter(feeds.groups["game"].values().map(|it| it.behind_since_ms().is_some()))
        });
        assert_eq!(waiting, [vec![false], vec![false], vec![false, true]]);
    }
}
