//! A zone is given up while partitions move in and out of it, and then it comes back after all.
//!
//! The steps are the operator's: fence the zone, write off what it held, settle the fence, restore.

use std::collections::BTreeSet;

use edgeward_node::{Address, Answer, Catalog, Failure, Fate, Listing, Operation, WriteOff};
use edgeward_store::{
    Finding, Obstacle, Read, Rejection, Replaces, Restore, Summary, Version, Write,
};
use edgeward_topology::{NodeId, NodeState, Tolerance, Topology, ZoneId};

use crate::agenda::SECOND;
use crate::transcript::say;
use crate::{Cluster, Harm, Nodes, Plan, Sink, Violation, Way, writes};

const PARTITIONS: usize = 5;
const GONE: ZoneId = ZoneId(0);

/// Runs the story that `seed` stands for, and returns how many partitions were replaced.
pub fn lose_zone(seed: u64, sink: Option<Sink>) -> Result<usize, Violation> {
    let (drawn, shape) =
        (Plan::draw(seed).with_players(false, false), [3 + seed as usize % 2, 3, 1]);
    let Plan { partitions, result_ttl_ms, .. } = Plan::calm(shape, &[Tolerance::LOCAL; PARTITIONS]);
    let plan = Plan { shape, partitions, result_ttl_ms, has_feeds: false, ..drawn };
    let mut cluster = Cluster::new(plan, sink);
    cluster.lose_zone()?;
    Ok(cluster.checks.replaced.versions.len())
}

impl Cluster {
    /// Takes the operator's steps, removes the zone's nodes too if asked to, and returns how many
    /// partitions were replaced. `meanwhile` happens between judging them and writing them off.
    pub fn give_up_first_zone(
        &mut self,
        remove: bool,
        meanwhile: impl FnOnce(&mut Self) -> Result<(), Violation>,
    ) -> Result<usize, Violation> {
        self.give_up_first_zone_for(self.survivors(), remove, meanwhile)
    }

    /// The same, with each new generation begun at one of the `heirs`.
    pub fn give_up_first_zone_for(
        &mut self,
        heirs: Nodes,
        remove: bool,
        meanwhile: impl FnOnce(&mut Self) -> Result<(), Violation>,
    ) -> Result<usize, Violation> {
        let outside = self.survivors();
        self.fence_first_zone(false, remove)?;
        let mut lost = self.judge_lost(outside, 0..self.addresses.len())?;
        say!(self, "LOST {:?}", lost.iter().map(|it| it.1.address.id()).collect::<Vec<_>>());
        meanwhile(self)?;
        while !lost.is_empty() {
            // The operator has salvaged the survivors' copies, and tells them so.
            for (partition, _) in &lost {
                for node in (outside & self.well()).iter() {
                    self.ask(node, *partition, Operation::StopRetrying).map(drop)?;
                }
            }
            lost.iter().try_for_each(|(partition, listing)| self.write_off(*partition, listing))?;
            lost.retain(|(partition, _)| !self.checks.replaced.versions.contains_key(partition));
            lost = self.judge_lost(outside, lost.iter().map(|(partition, _)| *partition))?;
        }
        self.fence_first_zone(true, remove)?;
        let replaced: Vec<_> = self.checks.replaced.versions.keys().copied().collect();
        replaced.iter().try_for_each(|partition| self.restore_empty(*partition, heirs))?;
        Ok(replaced.len())
    }

    /// Takes the operator's last step, for the copies that nodes have kept of partitions that were replaced.
    pub(crate) fn release_given_up(&mut self) {
        for partition in Vec::from_iter(self.checks.replaced.versions.keys().copied()) {
            for node in self.well().iter() {
                let replica =
                    self.node(node).and_then(|it| it.replica(self.addresses[partition].id()));
                if replica.is_some_and(|it| it.acceptor().has_outlived_its_generation()) {
                    self.start_asking(node, partition, Operation::ReleaseFork);
                }
            }
        }
    }

    fn lose_zone(&mut self) -> Result<(), Violation> {
        let (inside, outside) = (self.zone(GONE), self.survivors());
        self.create_keyspaces()?;
        self.recover()?;
        self.start_load();
        self.wait(1000)?;
        for partition in 0..PARTITIONS {
            let is_inside = self.leader(partition).is_some_and(|node| inside.contains(node));
            let to = if is_inside && self.dice.percent(70) { outside } else { inside };
            let to = self.dice.pick_from(to.iter()).expect("no zone is empty");
            self.start_move(partition, to);
            let pause = self.dice.within(0..=100);
            self.wait(pause)?;
        }
        let harm = self.dice.pick(&[Harm::Cut(outside, Way::Both), Harm::PowerCut]);
        self.inflict(harm.on(inside));
        self.wait(3000)?;

        let is_removed = self.dice.percent(30);
        if is_removed && self.topology.zones().len() == Tolerance::REGIONAL.groups() {
            // Two zones cannot hold partitions that survive the loss of one.
            self.checks.durability.lower_to(Tolerance::LOCAL);
        }
        self.give_up_first_zone(is_removed, |cluster| {
            if cluster.dice.percent(25) {
                cluster.heal();
                cluster.wait(1000)?;
            }
            Ok(())
        })?;
        // Those that were not judged lost must be able to do without the zone.
        (0..PARTITIONS).try_for_each(|partition| self.put(partition))?;

        self.heal();
        self.await_catalog_version(inside, self.catalog_version(outside))?;
        self.wait(2000)?;
        self.stop_load();
        if is_removed {
            self.inflict(Harm::Kill.on(inside));
        }
        self.recover()?;
        self.read_back()?;
        self.judge(true).map(drop)
    }

    /// Lost are those that no survivor leads, and that have a live intent in the zone, as far as those that answer know.
    fn judge_lost(
        &mut self,
        outside: Nodes,
        partitions: impl Iterator<Item = usize>,
    ) -> Result<Vec<(usize, Listing)>, Violation> {
        let mut lost = Vec::new();
        for partition in partitions {
            let listing = self.listing(partition)?;
            let answering = outside & self.well();
            let replicas = || self.replicas(listing.address.id(), answering).map(|(_, it)| it);
            let intents = || replicas().map(|replica| replica.acceptor().intents());
            let floors = intents().map(|it| it.floor());
            let floors = floors.map(|it| (it.ballot, it.configuration.members()[0].node));
            let (floor, home) =
                floors.chain([(listing.floor, listing.members[0].node)]).max().expect("one");
            let above = intents().flat_map(|it| it.above()).filter(|it| it.highest > floor);
            let live: BTreeSet<_> = above.map(|it| it.configuration.members()[0].node).collect();
            let is_led = replicas().any(|replica| replica.leader().is_some());
            if !is_led && live.into_iter().chain([home]).any(|node| !outside.contains(node)) {
                lost.push((partition, listing));
            }
        }
        Ok(lost)
    }

    fn write_off(&mut self, partition: usize, listing: &Listing) -> Result<(), Violation> {
        let (home, _) = Listing::place(&listing.address, &self.catalog).expect("it has an entry");
        let (zone, now_ms) = (&self.topology.zone(GONE).name, self.unix_ms());
        let write = listing
            .write_off(WriteOff::new(zone, false, now_ms))
            .decode()
            .expect("it was just encoded");
        self.ask_system(&home, |cluster| cluster.identify(&write))?;
        if self.listing(partition)?.members.is_empty() {
            self.checks.replaced.versions.insert(partition, Version(now_ms * 1000));
            self.note_attempts_under_way(partition)?;
            // A restore makes one version.
            self.checks.history.begin_again(partition, now_ms * 1000 + 1)?;
        }
        Ok(())
    }

    fn restore_empty(&mut self, partition: usize, heirs: Nodes) -> Result<(), Violation> {
        let address = self.addresses[partition].clone();
        for (number, is_last) in [(0, false), (1, true)] {
            let (replaces, source, items) = (Replaces::Unfinished, Summary::default(), Vec::new());
            let part = Restore {
                mark: 1,
                number,
                is_last,
                replaces,
                source,
                items,
                provisional_ttls_ms: [].into(),
                unsettled: Default::default(),
                terms: None,
            };
            let write = Write::Restore(Box::new(part));
            self.ask_one_of(heirs, &address, |cluster| cluster.identify(&write))?;
            self.wait(200)?;
        }
        Ok(())
    }

    /// Puts up the fence, or settles it, and waits until the survivors that no fault strikes know.
    pub fn fence_first_zone(&mut self, is_settled: bool, remove: bool) -> Result<(), Violation> {
        let outside = self.survivors();
        let mut catalogs = outside.iter().filter_map(|node| Some(self.node(node)?.catalog()));
        let mut catalog = Catalog::clone(catalogs.next().expect("the survivors run"));
        catalog.fence(&self.topology.zone(GONE).name, "local", is_settled);
        catalog.version += 1;
        let mut file = catalog.topology.file().clone();
        let nodes = file.zones[GONE.index()].sites.iter_mut().flat_map(|site| &mut site.nodes);
        nodes.filter(|_| remove).for_each(|node| node.state = NodeState::Removed);
        catalog.topology = Topology::new(file).expect("removed nodes keep their entries");
        let write = writes::put_catalog(&catalog);
        self.ask_system(&Address::root(), |cluster| cluster.identify(&write))?;
        self.await_catalog_version(outside & self.well(), catalog.version)
    }

    fn listing(&mut self, partition: usize) -> Result<Listing, Violation> {
        let place = Listing::place(&self.addresses[partition], &self.catalog);
        let (home, key) = place.expect("it has an entry");
        let answer = self.ask_system(&home, |_| Operation::Read(Read::Get { key: key.clone() }))?;
        let listing = match &answer {
            Some(Answer::Found(found)) if let Finding::Item(Some(item)) = &found.finding => {
                Listing::decode(item)
            }
            _ => None,
        };
        listing.ok_or_else(|| Violation::WrongAnswer("the directory has lost an entry".into()))
    }

    /// Tries at the survivors until it succeeds, and keeps no history. `None` means that an earlier
    /// attempt has finished the restore.
    pub fn ask_system(
        &mut self,
        address: &Address,
        operation: impl Fn(&mut Self) -> Operation,
    ) -> Result<Option<Answer>, Violation> {
        self.ask_one_of(self.survivors(), address, operation)
    }

    fn ask_one_of(
        &mut self,
        nodes: Nodes,
        address: &Address,
        operation: impl Fn(&mut Self) -> Operation,
    ) -> Result<Option<Answer>, Violation> {
        let limit = self.agenda.now() + 20 * SECOND;
        self.clients.unrecorded = address.clone();
        loop {
            let node = self.dice.pick_from(nodes.iter()).expect("there are survivors");
            let operation = operation(self);
            match self.call(node, None, operation)? {
                Ok(answer) => return Ok(Some(answer)),
                Err(Failure::Rejected(Rejection::NotRestored(Obstacle::Done))) => return Ok(None),
                Err(it) if it.fate() != Fate::Refused && self.agenda.now() < limit => {
                    self.release_given_up();
                    self.wait(100)?;
                }
                Err(it) => return Err(Violation::Stuck(format!("{}: {it}", address.id()))),
            }
        }
    }

    fn survivors(&self) -> Nodes {
        self.all() - self.zone(GONE)
    }

    fn catalog_version(&self, nodes: Nodes) -> u64 {
        let catalog_version =
            |node: NodeId| self.node(node).map_or(0, |node| node.catalog().version);
        nodes.iter().map(catalog_version).min().unwrap_or(0)
    }

    fn await_catalog_version(
        &mut self,
        nodes: Nodes,
        catalog_version: u64,
    ) -> Result<(), Violation> {
        let complaint = format!("the fence did not reach all of {nodes:?}");
        self.demand(
            10 * SECOND,
            |cluster| cluster.catalog_version(nodes) >= catalog_version,
            &complaint,
        )
    }
}
