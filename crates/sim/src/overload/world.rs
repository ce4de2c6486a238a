//! A run: the zone is founded, its partitions are created, and steady load meets one trouble.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use edgeward_node::Settings;
use edgeward_topology::{NodeId, Topology, TopologyFile};

use super::client::{Client, Ended, TIMEOUT};
use super::hardware::Hardware;
use super::outcome::Outcome;
use super::server::Server;
use super::{Event, NEIGHBOUR, Trouble, ZONES, round_trip_ms};
use crate::agenda::{Agenda, MS, Micros, SECOND};
use crate::dice::Dice;
use crate::machine::Input;
use crate::{Violation, Waves};

/// By then every node knows that the others are up, so the partitions are placed as usual.
const CREATION_AT: Micros = 3 * SECOND;
/// The time between the creations of two regional partitions.
const CREATION_GAP: Micros = 2 * MS;
const LOAD_AT: Micros = 4 * SECOND;
/// Streams need some seconds of load to learn their usual rate.
const TROUBLE_AT: Micros = 10 * SECOND;
/// A quarter of the usual time, so that an outage need not be long to make repairs urgent.
const REPAIR_AFTER: Duration = Duration::from_secs(5);

/// One zone under open-loop load, half puts and half gets, which one [`Trouble`] strikes.
#[derive(Clone, Debug)]
pub struct Overload {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// Sites, and nodes in each. Each site has one client.
    pub shape: [usize; 2],
    /// Each client uses its own, and at most 1,000.
    pub partitions_per_site: usize,
    /// Work takes this many times as long as usual. A zone is then filled by less load, which is quicker to simulate.
    pub slowness: u64,
    /// The usual load of all clients together.
    pub requests_per_s: u64,
    /// What happens once that load is steady.
    pub trouble: Trouble,
    /// A node that also shares its core with so many busy loops, from so many ms into the trouble to its end.
    pub also_starved: Option<(NodeId, u64, u64)>,
    /// How long the trouble lasts.
    pub trouble_ms: u64,
    /// What is added to the load for a second when it ends, as by players who have waited for that.
    pub surge_per_s: u64,
    /// Whether the clients write to each partition of a silent neighbour as it goes. Those writes are timed apart.
    pub visits: bool,
    /// How long the load goes on afterwards.
    pub after_ms: u64,
    /// How long each call has, once the trouble has begun.
    pub timeout: Duration,
    /// Whether and when the nodes make waves.
    pub waves: Option<Waves>,
    /// A mistake for every node to make.
    #[cfg(feature = "mistakes")]
    pub node_mistake: Option<edgeward_paxos::Mistake>,
    /// The mistakes for every client to make.
    #[cfg(feature = "mistakes")]
    pub client_mistakes: Vec<edgeward_client::dispatch::Mistake>,
}

struct World<'a> {
    plan: &'a Overload,
    agenda: Agenda<Event>,
    dice: Dice,
    servers: Vec<Server>,
    clients: Vec<Client>,
    ended: Receiver<Ended>,
    calls_under_way: u64,
    outcome: Outcome,
}

impl Overload {
    /// Three sites of three nodes, at about a third of the load that they can serve.
    pub fn new(trouble: Trouble, trouble_ms: u64) -> Self {
        Self {
            seed: 0,
            shape: [3, 3],
            partitions_per_site: 100,
            slowness: 1,
            requests_per_s: 10_000,
            trouble,
            also_starved: None,
            trouble_ms,
            surge_per_s: 0,
            visits: false,
            after_ms: 4000,
            timeout: TIMEOUT,
            waves: None,
            #[cfg(feature = "mistakes")]
            node_mistake: None,
            #[cfg(feature = "mistakes")]
            client_mistakes: Vec::new(),
        }
    }

    /// Runs until every call has ended. It fails only if a request fails before the trouble.
    pub fn run(&self) -> Result<Outcome, Violation> {
        let mut world = World::new(self);
        world.advance_to(self.trouble_at())?;
        let before: Vec<_> = world.servers.iter().map(Server::counts).collect();
        world.clients.iter_mut().for_each(|client| client.set_timeout(self.timeout));
        world.advance_to(self.load_span().end)?;
        let limit = self.load_span().end + TIMEOUT.as_micros() as Micros + SECOND;
        while world.calls_under_way > 0 && world.agenda.now() < limit {
            world.advance_to(world.agenda.now() + 100 * MS)?;
        }
        let mut outcome = world.outcome;
        outcome.unanswered += world.calls_under_way;
        for (before, after) in before.iter().zip(world.servers.iter().map(Server::counts)) {
            outcome.attempts += after.attempts - before.attempts;
            outcome.elections += after.elections - before.elections;
            outcome.silences += after.silences - before.silences;
            outcome.latest_answer_ms = outcome.latest_answer_ms.max(after.latest_answer / MS);
        }
        Ok(outcome)
    }

    /// The load waits until the neighbour has created its partitions.
    fn creation_time(&self) -> Micros {
        let Trouble::SilentNeighbour(regional) = self.trouble else { return 0 };
        regional as u64 * CREATION_GAP
    }

    fn trouble_at(&self) -> Micros {
        TROUBLE_AT + self.creation_time()
    }

    fn trouble_span(&self) -> Range<Micros> {
        self.trouble_at()..self.trouble_at() + self.trouble_ms * MS
    }

    fn load_span(&self) -> Range<Micros> {
        LOAD_AT + self.creation_time()..self.trouble_span().end + self.after_ms * MS
    }

    fn rate_at(&self, now: Micros) -> u64 {
        let end = self.trouble_span().end;
        match self.trouble {
            Trouble::Spike(rate) if self.trouble_span().contains(&now) => rate,
            _ if (end..self.load_span().end.min(end + SECOND)).contains(&now) => {
                self.requests_per_s + self.surge_per_s
            }
            _ if self.load_span().contains(&now) => self.requests_per_s,
            _ => 0,
        }
    }

    /// Whether a frame that is due now never arrives.
    fn is_cut(&self, from: NodeId, to: NodeId, now: Micros) -> bool {
        let Trouble::SilentNeighbour(_) = self.trouble else { return false };
        let is_neighbour =
            |node: NodeId| node.index() / (self.shape[0] * self.shape[1]) == NEIGHBOUR;
        self.trouble_span().contains(&now) && is_neighbour(from) != is_neighbour(to)
    }

    fn hardware(&self, node: NodeId, seed: u64) -> Hardware {
        let mut hardware = Hardware::new(seed, self.slowness);
        match self.trouble {
            Trouble::Starved(nodes, busy_loops) if nodes.contains(node) => {
                hardware.share_core(self.trouble_span(), busy_loops);
            }
            Trouble::StalledDisks(nodes) if nodes.contains(node) => {
                hardware.stall_disk(self.trouble_span());
            }
            Trouble::BusyHost(nodes, busy_loops) if nodes.contains(node) => {
                hardware.share_core(self.trouble_span(), busy_loops);
                hardware.share_disk(self.trouble_span());
            }
            _ => {}
        }
        if let Some((_, busy_loops, from_ms)) = self.also_starved.filter(|it| it.0 == node) {
            let Range { start, end } = self.trouble_span();
            hardware.share_core(start + from_ms * MS..end, busy_loops);
        }
        hardware
    }
}

impl<'a> World<'a> {
    fn new(plan: &'a Overload) -> Self {
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        let has_neighbour = matches!(plan.trouble, Trouble::SilentNeighbour(_));
        let shape = [if has_neighbour { ZONES } else { 1 }, plan.shape[0], plan.shape[1]];
        let grid = TopologyFile::grid(shape, round_trip_ms, addresses);
        let topology = Topology::new(grid).expect("a grid is a valid topology");
        let (mut dice, mut agenda) = (Dice::new(plan.seed), Agenda::default());
        let (mut servers, mut clients, (sender, ended)) = (Vec::new(), Vec::new(), mpsc::channel());
        for id in topology.nodes().map(|node| node.id) {
            let mut settings = Settings::new(id);
            if has_neighbour {
                settings.placement.repair_after = REPAIR_AFTER;
            }
            let mut server =
                Server::start(settings, &topology, plan.hardware(id, dice.any()), plan.seed);
            plan.waves.inspect(|it| server.make_waves(*it));
            server.wake_by(dice.within(0..=20 * MS), &mut agenda);
            servers.push(server);
        }
        for site in topology.sites().iter().take((NEIGHBOUR + 1) * plan.shape[0]) {
            clients.push(Client::new(site.id, &topology, dice.any(), sender.clone()));
        }
        #[cfg(feature = "mistakes")]
        if let Some(mistake) = plan.node_mistake {
            servers.iter_mut().for_each(|server| server.plant(mistake));
        }
        #[cfg(feature = "mistakes")]
        for mistake in &plan.client_mistakes {
            clients.iter_mut().for_each(|client| client.plant(*mistake));
        }
        agenda.after(0, Event::Load);
        let outcome = Outcome::default();
        Self { plan, agenda, dice, servers, clients, ended, calls_under_way: 0, outcome }
    }

    fn advance_to(&mut self, limit: Micros) -> Result<(), Violation> {
        while let Some(event) = self.agenda.next(limit) {
            let Self { plan, agenda, servers, clients, .. } = self;
            match event {
                Event::Arrive(to, Input::Frame(frame))
                    if plan.is_cut(frame.from(), to, agenda.now()) => {}
                Event::Wake(node) => servers[node.index()].wake(agenda),
                Event::Arrive(node, input) => servers[node.index()].receive(input, agenda),
                Event::Replies(site, link, batch) => {
                    clients[site.index()].hear(link, batch, agenda.now());
                }
                Event::Load => {
                    self.start_calls();
                    self.clients
                        .iter_mut()
                        .for_each(|it| it.run(&mut self.servers, &mut self.agenda));
                    self.measure()?;
                    self.agenda.after(MS, Event::Load);
                }
            }
        }
        Ok(())
    }

    fn start_calls(&mut self) {
        let (now, partitions) = (self.agenda.now(), self.plan.partitions_per_site);
        let (clients, neighbours) = self.clients.split_at_mut(self.plan.shape[0]);
        // A client's first put to a partition creates it at the client's site.
        if let Some(partition) = now.checked_sub(CREATION_AT).map(|it| (it / MS) as usize)
            && partition < partitions
        {
            clients.iter_mut().for_each(|client| client.put(partition, now));
            self.calls_under_way += clients.len() as u64;
        }
        if (CREATION_AT..CREATION_AT + self.plan.creation_time()).contains(&now)
            && now.is_multiple_of(CREATION_GAP)
        {
            let partition = ((now - CREATION_AT) / CREATION_GAP) as usize;
            neighbours[partition % neighbours.len()].put(partition, now);
            self.calls_under_way += 1;
        }
        if let Trouble::SilentNeighbour(regional) = self.plan.trouble
            && (self.plan.visits && now == self.plan.trouble_at())
        {
            for partition in 0..regional {
                let site = partition % clients.len();
                clients[site].visit(&neighbours[site], partition, now);
            }
            self.calls_under_way += regional as u64;
        }
        let rate = self.plan.rate_at(now);
        for _ in rate * now / SECOND..rate * (now + MS) / SECOND {
            let (site, partition) = (self.dice.index(clients.len()), self.dice.index(partitions));
            if self.dice.percent(50) {
                clients[site].put(partition, now);
            } else {
                clients[site].get(partition, now);
            }
            self.calls_under_way += 1;
        }
    }

    fn measure(&mut self) -> Result<(), Violation> {
        let (now, trouble_at) = (self.agenda.now(), self.plan.trouble_at());
        for (started, result) in self.ended.try_iter() {
            self.calls_under_way -= 1;
            match (now.checked_sub(trouble_at), result) {
                (Some(ended), result) => {
                    let started = started.map(|it| it.saturating_sub(trouble_at));
                    self.outcome.record(started, ended, &result);
                }
                (None, Ok(())) => {}
                (None, Err(error)) => {
                    return Err(Violation::Collapsed(format!(
                        "a request failed before any trouble: {error}"
                    )));
                }
            }
        }
        let held = self.servers.iter().map(Server::bytes_held);
        self.outcome.bytes_held = held.fold(self.outcome.bytes_held, usize::max);
        Ok(())
    }
}
