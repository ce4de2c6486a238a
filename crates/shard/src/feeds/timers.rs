//! Knows which of the partitions that this node leads have [timers](edgeward_store::timers), and which queues have workers.
//!
//! **The rule: a led partition that has a timer is among the holders, and each queue that has workers looks at a holder
//! again by the time that any of its timers can be lent.** With no workers nothing is looked at. Nothing here must last.

use std::collections::BTreeMap;

use edgeward_cluster::{Instant, SETTLING_GRACE, View};
use edgeward_partition::RequestKey;
use edgeward_paxos::PartitionId;
use edgeward_schema::Descriptor;
use edgeward_schema::feed::{Batch, MAX_QUEUES, Poll, Taken};
use edgeward_topology::NodeId;

use super::effort::Effort;
use super::queue::{Queue, answer, reply};
use super::unread::Holders;
use crate::partitions::Partitions;
use crate::traffic::Traffic;

#[derive(Default)]
pub(crate) struct Timers {
    editions: BTreeMap<Box<str>, Edition>,
    effort: Effort,
}

#[derive(Default)]
struct Edition {
    holders: Holders,
    queues: BTreeMap<String, Queue>,
    /// Until then a holder that has left may have no leader. A new queue cannot know what it held.
    misses_until: Instant,
}

impl Timers {
    /// See [`edgeward_partition::Effect::Timers`].
    pub(crate) fn on_news(
        &mut self,
        id: PartitionId,
        has_any: Option<bool>,
        partitions: &Partitions,
        view: View,
    ) {
        let found = partitions.table().get(id);
        let Some(partition) = found.filter(|_| has_any != Some(false)) else {
            let has_left = !found.is_some_and(|it| it.is_leading());
            for Edition { holders, queues, misses_until } in self.editions.values_mut() {
                if holders.remove(id) && has_left {
                    *misses_until = view.now() + SETTLING_GRACE;
                    queues.values_mut().for_each(|it| it.on_left(id, view));
                }
                queues.values_mut().for_each(|it| it.forget(id));
            }
            return;
        };
        let name = Descriptor::of(partition.replica().acceptor().intents().floor()).keyspace;
        let edition = self.edition(name);
        let stamp = edition.holders.on_news(id);
        edition.queues.values_mut().for_each(|it| it.on_news((id, stamp), has_any.is_some()));
    }

    /// A worker's request has reached the node that it is for. One with no lease comes with whom that `covers`.
    pub(super) fn on_poll(
        &mut self,
        key: RequestKey,
        (edition, poll): (&str, Poll),
        covers: Option<Vec<NodeId>>,
        traffic: &mut Traffic,
        view: View,
    ) {
        let (Edition { holders, queues, misses_until }, take) =
            (self.edition(edition), poll.take.expect("it is a worker's"));
        if queues.len() == MAX_QUEUES && !queues.contains_key(&take.queue) {
            let unused =
                queues.iter().filter_map(|(name, it)| Some((it.unused_since()?, name))).min();
            let Some(name) = unused.map(|it| it.1.clone()) else {
                return answer(key, Taken { is_refused: true, ..Taken::default() }, traffic, view);
            };
            queues.remove(&name);
        }
        let queue = queues
            .entry(take.queue.clone())
            .or_insert_with(|| Queue::new(&take.queue, *misses_until));
        queue.on_poll((key, poll.consumer, poll.lease_ms), &take, traffic, view);
        if let Some(mut covers) = covers {
            covers.retain(|_| !queue.misses_any(view.now()));
            let waiting = Some(queue.waiting(holders, view));
            reply(key, Batch { waiting, covers, ..Batch::default() }, traffic, view);
        }
    }

    /// Some pages are at hand only now.
    pub(super) fn on_pages_read(
        &mut self,
        id: PartitionId,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        for Edition { holders, queues, .. } in self.editions.values_mut() {
            queues.values_mut().for_each(|it| {
                it.on_pages_read(id, (holders, &mut self.effort), partitions, traffic, view);
            });
        }
    }

    pub(super) fn on_confirmed(
        &mut self,
        id: PartitionId,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let queues = self.editions.values_mut().flat_map(|it| it.queues.values_mut());
        queues.for_each(|it| it.hand_out(Some(id), partitions, traffic, view));
    }

    pub(super) fn on_tick(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let names = self.editions.iter().flat_map(|(edition, it)| {
            it.queues.keys().map(|queue| (edition.clone(), queue.clone()))
        });
        for (edition, name) in self.effort.in_turn(names) {
            let Edition { holders, queues, .. } =
                self.editions.get_mut(&edition).expect("none has gone");
            let queue = queues.get_mut(&name).expect("none has gone");
            if !queue.on_tick((holders, &mut self.effort), partitions, traffic, view) {
                queues.remove(&name);
            }
        }
        self.editions.retain(|_, it| {
            !it.holders.is_empty() || !it.queues.is_empty() || view.now() < it.misses_until
        });
    }

    pub(super) fn memory(&self) -> usize {
        let of = |it: &Edition| {
            it.holders.memory() + it.queues.values().map(Queue::memory).sum::<usize>()
        };
        self.editions.values().map(of).sum()
    }

    fn edition(&mut self, name: &str) -> &mut Edition {
        if !self.editions.contains_key(name) {
            self.editions.insert(name.into(), Edition::default());
        }
        self.editions.get_mut(name).expect("it was just added")
    }
}
