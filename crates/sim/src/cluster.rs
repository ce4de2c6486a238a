//! The simulated world, and the loop that moves it on.

use edgeward_node::{Address, Catalog, Node};
use edgeward_topology::{NodeId, SiteId, Topology, ZoneId};

use crate::agenda::{Agenda, Event, MS, Micros};
use crate::checks::Checks;
use crate::clients::{Clients, Consumers};
use crate::dice::Dice;
use crate::faults::{Faults, Nemesis};
use crate::machine::{EPOCH_MS, Machine};
use crate::network::Queues;
use crate::transcript::Transcript;
use crate::{Meter, Nodes, Plan, Sink, Tally, Violation};

/// Real nodes with their clients, on a simulated network, disks and clock.
///
/// Every method that lets time pass stops at the first [`Violation`].
pub struct Cluster {
    pub(crate) plan: Plan,
    pub(crate) topology: Topology,
    /// The last that was written.
    pub(crate) catalog: Catalog,
    pub(crate) addresses: Vec<Address>,
    pub(crate) agenda: Agenda,
    pub(crate) dice: Dice,
    pub(crate) machines: Vec<Machine>,
    pub(crate) queues: Queues,
    pub(crate) faults: Faults,
    pub(crate) nemesis: Nemesis,
    pub(crate) clients: Clients,
    pub(crate) consumers: Consumers,
    pub(crate) checks: Checks,
    pub(crate) tally: Tally,
    /// Apart from the rest, so that what players do stays the same when the nodes change.
    pub(crate) players_dice: Dice,
    /// Only while players play.
    pub(crate) meter: Option<Meter>,
    pub(crate) transcript: Transcript,
}

impl Cluster {
    /// Founds the disks. The nodes start once time passes.
    pub fn new(plan: Plan, sink: Option<Sink>) -> Self {
        let (topology, addresses) = (plan.topology(), plan.addresses());
        let (mut dice, mut agenda) = (Dice::new(plan.seed), Agenda::default());
        let mut machines = Vec::new();
        for node in topology.nodes() {
            machines.push(Machine::found(node.id, &topology, &plan, &mut dice));
            agenda.after(dice.within(0..=20_000), Event::Boot(node.id));
        }
        Self {
            nemesis: Nemesis::new(&mut dice),
            clients: Clients::new(&plan, &topology, &mut dice),
            consumers: Consumers::default(),
            checks: Checks::new(&plan, &topology),
            catalog: Catalog {
                level: plan.settings.limits.level,
                ..Catalog::founding(topology.clone())
            },
            queues: Queues::new(),
            faults: Faults::default(),
            tally: Tally::default(),
            players_dice: Dice::new(plan.seed.reverse_bits() ^ 1),
            meter: None,
            transcript: Transcript::new(sink),
            plan,
            topology,
            addresses,
            agenda,
            dice,
            machines,
        }
    }

    /// Every node.
    pub fn all(&self) -> Nodes {
        self.topology.nodes().map(|node| node.id).collect()
    }

    /// The nodes of one zone.
    pub fn zone(&self, zone: ZoneId) -> Nodes {
        self.topology.zone(zone).nodes.iter().copied().collect()
    }

    /// The nodes that run on the same machine as `node`, itself included.
    pub fn host(&self, node: NodeId) -> Nodes {
        let host = |node: NodeId| node.index() / self.plan.nodes_per_host;
        self.all().iter().filter(|other| host(*other) == host(node)).collect()
    }

    /// How many machines these nodes run on.
    pub(crate) fn count_hosts(&self, nodes: Nodes) -> usize {
        nodes.count_hosts(self.plan.nodes_per_host)
    }

    /// The zone that a node is in.
    pub fn zone_of(&self, node: NodeId) -> ZoneId {
        self.topology.node(node).expect("a node of this cluster").zone
    }

    /// The site that a node is at.
    pub fn site_of(&self, node: NodeId) -> SiteId {
        self.topology.node(node).expect("a node of this cluster").site
    }

    /// A node, if its process is running.
    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.machines[node.index()].process.as_ref().map(|process| &process.node)
    }

    /// The simulated time, in milliseconds.
    pub fn now_ms(&self) -> u64 {
        self.agenda.now() / 1000
    }

    /// How often each rare state has been reached.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// The nodes that no fault strikes.
    pub(crate) fn well(&self) -> Nodes {
        self.all() - self.faults.struck()
    }

    /// The true time, in milliseconds since 1970.
    pub(crate) fn unix_ms(&self) -> u64 {
        EPOCH_MS + self.agenda.now() / MS
    }

    /// Lets time pass until `is_done` comes true. If that takes over `span`, the cluster is stuck.
    pub(crate) fn demand(
        &mut self,
        span: Micros,
        is_done: impl Fn(&Self) -> bool,
        complaint: &str,
    ) -> Result<(), Violation> {
        let is_in_time = self.advance(span, is_done)?;
        if is_in_time { Ok(()) } else { Err(Violation::Stuck(complaint.into())) }
    }

    /// Lets `span` pass, or less if `is_done` comes true, and says whether it did.
    pub(crate) fn advance(
        &mut self,
        span: Micros,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let limit = self.agenda.now() + span;
        while !is_done(self) {
            let Some(event) = self.agenda.next(limit) else { return Ok(false) };
            self.transcript.fold(self.agenda.now());
            self.checks.floods.on_event(self.agenda.now())?;
            self.handle(event)?;
        }
        Ok(true)
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Boot(node) => self.boot(node),
            Event::Flush(node) => self.flush_if_due(node),
            Event::Arrive(packet) => self.arrive(*packet),
            Event::PartArrives(from, to) => self.arrive_in_part(from, to),
            Event::Append(node, run_id) => self.append(node, run_id),
            Event::Save(node, run_id) => self.save(node, run_id),
            Event::PageRead(node, run_id) => self.read_page(node, run_id),
            Event::NextFault => {
                self.next_fault();
                Ok(())
            }
            Event::FaultEnds(number) => {
                self.end_fault(number);
                Ok(())
            }
            Event::NextCall => {
                self.next_call();
                Ok(())
            }
            Event::Attempt(call) => self.attempt(call),
            Event::Push(watcher) => self.push(watcher),
            Event::Poll(lane) => self.poll(lane),
            Event::GiveUpPoll(ticket) => self.give_up_poll(ticket),
        }
    }
}
