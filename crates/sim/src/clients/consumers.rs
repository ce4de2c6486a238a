//! Consumers of feeds. Each keeps a poll under way for every node, by way of any, and some forget to acknowledge.
//!
//! A feed has two groups: one with two consumers, and one whose consumer may sleep until the faults end.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_node::feed::{Feed, Poll, Receipt, Take};
use edgeward_node::{Address, Answer, Operation, Request, Response, Ticket};
use edgeward_paxos::PartitionId;
use edgeward_store::feed::{GroupId, Record};
use edgeward_topology::NodeId;

use super::timers::{QUEUES, Timers};
use crate::agenda::{Event, MS, SECOND};
use crate::machine::Input;
use crate::plan::DROPPED_KEYSPACE;
use crate::transcript::say;
use crate::{Cluster, Violation};

const FIRST_TICKET: u64 = 1 << 60;
const FED_WITHIN: u64 = 60 * SECOND;

#[derive(Default)]
pub(crate) struct Consumers {
    lanes: Vec<Lane>,
    /// The lane of each poll that is under way, until its consumer gives up on it.
    polls: BTreeMap<Ticket, Option<usize>>,
    tickets: u64,
    pub(crate) are_all_awake: bool,
    pub(super) timers: Timers,
}

/// One consumer's dealings with one node.
struct Lane {
    keyspace: String,
    group: GroupId,
    consumer: u64,
    node: NodeId,
    sleeps: bool,
    /// If it is a worker's.
    take: Option<Take>,
    /// What its next poll acknowledges.
    done: (Receipt, BTreeMap<PartitionId, Vec<Record>>),
}

impl Cluster {
    /// Gives a feed to each keyspace that stays, unless they have one or the level is too low. Every node must be well.
    pub(crate) fn begin_feeds(&mut self) -> Result<(), Violation> {
        if !self.plan.has_feeds
            || !self.catalog.feeds.is_empty()
            || self.catalog.level < edgeward_node::Level::FOURTH
        {
            return Ok(());
        }
        let (mut catalog, revision) = (self.catalog.clone(), self.catalog.version + 1);
        let (has_old_values, is_tight) = (self.dice.percent(50), self.dice.percent(40));
        let mut feed = Feed { revision, has_old_values, ..Feed::default() };
        if is_tight {
            feed.budget_bytes = self.dice.scale(200..=20_000);
        }
        ["shared", "sleepy"].iter().for_each(|name| feed.add_group(name, revision));
        let names = self.catalog.keyspaces.keys().filter(|it| {
            self.plan.partitions.iter().any(|of| crate::plan::keyspace(of.tolerance) == **it)
                && *it != DROPPED_KEYSPACE
        });
        let names = BTreeSet::from_iter(names.cloned());
        catalog.feeds.extend(names.iter().map(|name| (name.clone(), feed.clone())));
        // Large values can reach the budget that a full disk leaves.
        self.checks.feeds.may_have_gaps =
            is_tight || self.plan.partitions.iter().any(|it| it.is_large);
        self.checks.feeds.has_old_values = has_old_values;
        self.replace_catalog(catalog)?;
        // What was proposed before is then committed.
        self.settle()?;
        say!(self, "FEEDING {feed:?}");
        let (shared, sleepy) = (feed.groups["shared"], feed.groups["sleepy"]);
        let mut consumers = vec![
            (shared, false, None),
            (shared, false, None),
            (sleepy, self.dice.percent(60), None),
        ];
        if self.plan.has_timers {
            let take = |queue: &str, limit| Some(Take { queue: queue.into(), limit, loan: 0 });
            consumers.extend([(0, false, take(QUEUES[0], 1)), (0, false, take(QUEUES[0], 64))]);
            consumers.push((0, self.dice.percent(50), take(QUEUES[1], 3)));
            names.iter().for_each(|it| self.add_players_with_timers(it));
        }
        for keyspace in names {
            for (node, (consumer, (group, sleeps, take))) in self
                .all()
                .iter()
                .flat_map(|it| (0..).zip(consumers.clone()).map(move |of| (it, of)))
            {
                let (lanes, done) = (&mut self.consumers.lanes, Default::default());
                self.agenda.after(0, Event::Poll(lanes.len()));
                lanes.push(Lane {
                    keyspace: keyspace.clone(),
                    group,
                    consumer,
                    node,
                    sleeps,
                    take,
                    done,
                });
            }
            self.checks.feeds.owed.insert(keyspace, vec![shared, sleepy]);
        }
        Ok(())
    }

    /// Every group must soon have acknowledged everything.
    pub(crate) fn await_feeds(&mut self) -> Result<(), Violation> {
        let limit = self.agenda.now() + FED_WITHIN + self.time_lost_to_bandwidth();
        while let Some(id) = self.checks.feeds.unfed() {
            if self.agenda.now() > limit {
                return Err(Violation::Stuck(format!("a group never got all the changes of {id}")));
            }
            self.wait(200)?;
        }
        Ok(())
    }

    pub(crate) fn poll(&mut self, number: usize) -> Result<(), Violation> {
        let (lane, anywhere) =
            (&self.consumers.lanes[number], self.dice.index(self.machines.len()));
        let via = if self.dice.percent(50) { lane.node } else { NodeId(anywhere as u16) };
        if self.node(via).is_none() || lane.sleeps && !self.consumers.are_all_awake {
            self.agenda.after(self.dice.within(50 * MS..=500 * MS), Event::Poll(number));
            return Ok(());
        }
        let Lane { ref keyspace, group, consumer, node, done: (ref receipt, ref done), .. } = *lane;
        done.iter().for_each(|(id, records)| self.checks.feeds.acknowledged((group, *id), records));
        let lease_ms = self.dice.scale(50..=2000) as u32;
        let poll = Poll {
            node,
            group,
            consumer,
            receipt: receipt.clone(),
            lease_ms,
            take: lane.take.clone(),
        };
        let request = Request {
            address: Address::new(keyspace.as_str().into(), Bytes::new()),
            origin: NodeId::NOBODY,
            player: None,
            timeout_ms: self.dice.within(500..=8000) as u32,
            operation: Operation::Feed(Box::new(poll)),
        };
        self.consumers.tickets += 1;
        let ticket = Ticket(FIRST_TICKET + self.consumers.tickets);
        say!(self, "request {} to {via}: {:?}", ticket.0, request.operation);
        self.consumers.polls.insert(ticket, Some(number));
        self.agenda.after(u64::from(request.timeout_ms) * MS + SECOND, Event::GiveUpPoll(ticket));
        self.checks.removals.asked(ticket, &request, self.agenda.now());
        self.checks.answers.asked(via, ticket, &request, self.agenda.now());
        self.input(via, Input::Request(ticket, request))
    }

    /// As an SDK does when the node that it has asked is silent.
    pub(crate) fn give_up_poll(&mut self, ticket: Ticket) -> Result<(), Violation> {
        let number = self.consumers.polls.get_mut(&ticket).and_then(Option::take);
        number.map_or(Ok(()), |number| self.poll(number))
    }

    /// Returns whether the request was a poll. It has no `response` if its node has died.
    pub(super) fn end_poll(
        &mut self,
        ticket: Ticket,
        response: Option<&Response>,
    ) -> Result<bool, Violation> {
        let Some(number) = self.consumers.polls.remove(&ticket) else { return Ok(false) };
        let Some(number) = number else { return Ok(true) };
        let (lane, mut pause) = (&mut self.consumers.lanes[number], self.dice.scale(MS..=200 * MS));
        if let Some(Response { result: Ok(Answer::Fed(batch)), .. }) = response {
            let mut given = BTreeMap::<_, Vec<_>>::new();
            // The checks of feeds know only keys that have numbers.
            let players = &self.consumers.timers.players;
            for (id, _, stretch) in
                batch.stretches.iter().filter(|it| players.iter().all(|of| of.id() != it.0))
            {
                let records = stretch.clone().records().expect("a node has made them");
                given.entry(*id).or_default().extend(records);
            }
            for (id, records) in &given {
                self.checks.feeds.delivered((lane.group, *id), records, &mut self.tally)?;
            }
            lane.done =
                if self.dice.percent(90) { (batch.receipt(), given) } else { Default::default() };
            pause *= self.dice.weighted(&[(1, 9), (15, 1)]);
            if let Some(take) = &mut lane.take {
                take.loan = if self.dice.percent(90) { batch.taken.loan } else { 0 };
                let queue = take.queue.clone();
                self.on_timers(&queue, &batch.taken)?;
            }
        }
        self.agenda.after(pause, Event::Poll(number));
        Ok(true)
    }
}
