//! The steps of which stories are made, whether a seed tells them or a test.

use edgeward_node::shares::Player;
use edgeward_node::{
    Address, Answer, Catalog, Failure, Fate, Keyspace, Node, Operation, Trade, TradePart,
};
use edgeward_paxos::Replica;
use edgeward_storage::Summary;
use edgeward_store::{Finding, Found, Read, RequestId, Transaction, Write};
use edgeward_topology::{NodeId, NodeState, Tolerance, Topology, ZoneId};

use crate::agenda::{MS, Micros, SECOND};
use crate::checks::{Excuse, USUAL_BANDWIDTH};
use crate::clients::Call;
use crate::keys::key;
use crate::plan::keyspace;
use crate::rare::Rare;
use crate::transcript::say;
use crate::{Cluster, Nodes, Plan, Sink, Violation, writes};

/// How long a partition may refuse once its faults are within the tolerance.
const COMMIT_WITHIN: Micros = 20 * SECOND;
/// How long tidying up may take, beyond the wait before a repair.
const SETTLE_WITHIN: Micros = 90 * SECOND;
/// A low bandwidth excuses a cluster that is late only for this long after a snapshot was last under way.
const SETTLE_AFTER_SNAPSHOTS: Micros = 10 * SECOND;

/// No attempt has a longer timeout.
const LONGEST_CALL: Micros = 6 * SECOND;

impl Cluster {
    /// Starts a cluster, and creates its keyspaces.
    pub fn start(plan: Plan) -> Result<Self, Violation> {
        let mut cluster = Self::new(plan, None);
        cluster.create_keyspaces()?;
        Ok(cluster)
    }

    /// Tells `sink` all that happens from now on.
    pub fn tell(&mut self, sink: Sink) {
        self.transcript.sink = Some(sink);
    }

    /// Lets time pass.
    pub fn wait(&mut self, milliseconds: u64) -> Result<(), Violation> {
        self.advance(milliseconds * MS, |_| false).map(drop)
    }

    /// Lets time pass until the very moment that something has happened, which must be before long.
    pub fn wait_until(&mut self, has_happened: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        self.demand(COMMIT_WITHIN, has_happened, "what the story waits for did not happen")
    }

    /// Lets time pass until the very moment at which no node counts as failed for having restarted.
    /// Every node must be running, or about to start.
    pub fn await_catching_up(&mut self) -> Result<(), Violation> {
        let has_caught_up = |it: &Self, node| it.node(node).is_some_and(Node::has_caught_up);
        let all_have = |it: &Self| {
            it.all().iter().all(|node| has_caught_up(it, node)) && it.old_nodes().is_empty()
        };
        let behind =
            |it: &Self| Nodes::from_iter(it.all().iter().filter(|node| !has_caught_up(it, *node)));
        let chunks = |it: &Self| it.tally.get(Rare::ChunkedSnapshot);
        let (mut seen, mut last_at) = (chunks(self), 0);
        let (mut limit, mut latest) = (self.agenda.now() + COMMIT_WITHIN, None);
        while self.agenda.now() < limit {
            self.vouch_for_stranded_disks()?;
            self.advance(SECOND.min(limit - self.agenda.now()), |it| {
                all_have(it) || chunks(it) > seen
            })?;
            if all_have(self) {
                return Ok(());
            }
            let now = self.agenda.now();
            if chunks(self) > seen {
                (seen, last_at) = (chunks(self), now);
            }
            // Only a snapshot may pay a debt, so a low bandwidth excuses it as it does in settling.
            if now >= limit {
                let latest = *latest.get_or_insert_with(|| now + self.time_lost_to_bandwidth());
                limit = latest.min(last_at + SETTLE_AFTER_SNAPSHOTS);
            }
        }
        let (behind, old) = (behind(self), self.old_nodes());
        Err(Violation::Stuck(format!(
            "a node that had restarted never caught up: {behind:?} are behind, and {old:?} old"
        )))
    }

    /// The running node that leads the highest ballot of a partition.
    pub fn leader(&self, partition: usize) -> Option<NodeId> {
        self.leading(partition).map(|(node, _)| node)
    }

    /// Waits until one of `nodes` is that leader, which must be before long.
    pub fn await_leader(&mut self, partition: usize, nodes: Nodes) -> Result<NodeId, Violation> {
        let leader = |it: &Self| it.leader(partition).filter(|node| nodes.contains(*node));
        self.advance(COMMIT_WITHIN, |cluster| leader(cluster).is_some())?;
        leader(self).ok_or_else(|| Violation::Stuck(format!("none of {nodes:?} came to lead")))
    }

    /// The nodes of that leader's configuration, witnesses included.
    pub fn members(&self, partition: usize) -> Nodes {
        let leader = self.leading(partition).and_then(|(_, replica)| replica.leader());
        leader.iter().flat_map(|it| it.configuration().members()).map(|it| it.node).collect()
    }

    /// A running node's record of a partition.
    pub fn replica(&self, node: NodeId, partition: usize) -> Option<&Replica> {
        self.node(node)?.replica(self.addresses[partition].id())
    }

    /// The running nodes that hold any of a partition's data.
    pub fn holders(&self, partition: usize) -> Nodes {
        let replicas = self.replicas(self.addresses[partition].id(), self.all());
        replicas.filter(|(_, it)| !it.acceptor().log().is_empty()).map(|it| it.0.node).collect()
    }

    /// What a node's disk holds at this moment, which may be less than the node has in memory.
    pub fn disk(&self, node: NodeId) -> Summary {
        self.machines[node.index()].drive.inspect().expect("the disk is undamaged")
    }

    /// Waits until a checkpoint covers every record that the node's log now has.
    pub fn await_checkpoint(&mut self, node: NodeId) -> Result<(), Violation> {
        let (last, limit) = (self.disk(node).last, self.agenda.now() + SETTLE_WITHIN);
        // Reading a whole disk is too slow to be done after every event.
        while self.disk(node).checkpoint < last {
            if self.agenda.now() > limit {
                return Err(Violation::Stuck(format!("{node} made no checkpoint")));
            }
            self.wait(20)?;
        }
        Ok(())
    }

    /// Whether every request that clients have made has ended.
    pub fn are_clients_idle(&self) -> bool {
        self.clients.is_idle()
    }

    /// Asks one node, once.
    pub fn ask(
        &mut self,
        node: NodeId,
        partition: usize,
        operation: Operation,
    ) -> Result<Result<Answer, Failure>, Violation> {
        self.call(node, Some(partition), operation)
    }

    /// Likewise for a player or a server, about any name. It is left out of the history.
    pub fn ask_as(
        &mut self,
        player: Option<Player>,
        node: NodeId,
        address: &Address,
        operation: Operation,
    ) -> Result<Result<Answer, Failure>, Violation> {
        let number = self.begin_asking(player, node, address, operation);
        self.wait_until(|cluster| cluster.clients.calls[number].result.is_some())?;
        Ok(self.clients.calls[number].result.clone().expect("it has just come"))
    }

    /// Like [`Self::ask_as`], but returns the call's number at once.
    pub fn begin_asking(
        &mut self,
        player: Option<Player>,
        node: NodeId,
        address: &Address,
        operation: Operation,
    ) -> usize {
        let call = Call::new(None, operation, self.site_of(node));
        self.begin_call(Call { player, via: Some(node), address: Some(address.clone()), ..call }, 0)
    }

    /// Sends a write from no site, as a drop does. It is left out of the history.
    pub fn write_for_drop(
        &mut self,
        node: NodeId,
        address: &Address,
        write: &Write,
    ) -> Result<Result<Answer, Failure>, Violation> {
        let call = Call::new(None, self.identify(write), self.site_of(node));
        let (via, address) = (Some(node), Some(address.clone()));
        let number = self.begin_call(Call { hides_site: true, via, address, ..call }, 0);
        self.wait_until(|cluster| cluster.answer_to(number).is_some())?;
        Ok(self.answer_to(number).expect("it has just come").clone())
    }

    /// What a call has given, if it has ended.
    pub fn answer_to(&self, call: usize) -> Option<&Result<Answer, Failure>> {
        self.clients.calls[call].result.as_ref()
    }

    /// A trade with a new request ID, from a client near `origin`.
    pub fn draw_trade(&mut self, origin: NodeId, parts: &[(&Address, Transaction)]) -> Operation {
        let mut trade = Trade {
            id: RequestId::REPEATABLE,
            sender: None,
            parts: Vec::new(),
            decider: None,
            has_own_id: true,
        };
        for (address, steps) in parts {
            if let Operation::Write { id, body } = self.identify(&Write::Transaction(steps.clone()))
            {
                trade.id = id;
                trade.parts.push(TradePart { address: (*address).clone(), origin, body });
            }
        }
        Operation::Trade(Box::new(trade))
    }

    /// The full name of a partition.
    pub fn address(&self, partition: usize) -> &Address {
        &self.addresses[partition]
    }

    /// Asks one node, once, to put a new value.
    pub fn try_put(
        &mut self,
        node: NodeId,
        partition: usize,
    ) -> Result<Result<Answer, Failure>, Violation> {
        let put = self.draw_put(partition);
        self.ask(node, partition, put)
    }

    /// Like [`Self::ask`], with a timeout of its own.
    pub fn ask_within(
        &mut self,
        timeout_ms: u32,
        node: NodeId,
        partition: usize,
        operation: Operation,
    ) -> Result<Result<Answer, Failure>, Violation> {
        let call = Call::new(Some(partition), operation, self.site_of(node));
        self.await_call(Call { via: Some(node), timeout_ms, ..call })
    }

    /// Puts a new value, which must succeed before long.
    pub fn put(&mut self, partition: usize) -> Result<(), Violation> {
        self.insist(Some(partition), |cluster| cluster.draw_put(partition)).map(drop)
    }

    /// Asks one node, once, and does not wait for the answer.
    pub fn start_asking(&mut self, node: NodeId, partition: usize, operation: Operation) {
        let call = Call::new(Some(partition), operation, self.site_of(node));
        self.begin_call(Call { via: Some(node), ..call }, 0);
    }

    /// Likewise, to put a new value.
    pub fn start_putting(&mut self, node: NodeId, partition: usize) {
        let put = self.draw_put(partition);
        self.start_asking(node, partition, put);
    }

    /// Deletes a partition, which must succeed before long.
    pub fn delete(&mut self, partition: usize) -> Result<(), Violation> {
        self.insist(Some(partition), |cluster| cluster.identify(&Write::DeletePartition)).map(drop)
    }

    /// Moves a partition to the site of `node`, which must succeed before long.
    pub fn move_to(&mut self, partition: usize, node: NodeId) -> Result<(), Violation> {
        let site = self.topology.site(self.site_of(node)).name.clone();
        self.insist(Some(partition), |_| Operation::Move { site: site.clone(), id: None }).map(drop)
    }

    /// Asks the leader for that move, and does not wait for the answer.
    pub fn start_move(&mut self, partition: usize, node: NodeId) {
        let site = self.topology.site(self.site_of(node)).name.clone();
        let call =
            Call::new(Some(partition), Operation::Move { site, id: None }, self.site_of(node));
        self.begin_call(Call { via: self.leader(partition), ..call }, 0);
    }

    /// Asks that a node's partitions go elsewhere, and does not wait for that.
    pub fn drain(&mut self, node: NodeId) -> Result<(), Violation> {
        let mut file = self.catalog.topology.file().clone();
        let sites = file.zones.iter_mut().flat_map(|zone| &mut zone.sites);
        for entry in sites.flat_map(|site| &mut site.nodes).filter(|entry| entry.id == node) {
            entry.state = NodeState::Draining;
        }
        let topology = Topology::new(file).expect("only a state has changed");
        self.publish(Catalog { topology, ..self.catalog.clone() })
    }

    /// Gives these nodes a state in one step, and does not wait for what follows.
    pub fn set_state(&mut self, nodes: Nodes, state: NodeState) -> Result<(), Violation> {
        let topology = self.catalog.topology.with_state(&Vec::from_iter(nodes.iter()), state);
        let topology = topology.expect("only states have changed");
        let mut catalog = Catalog { topology, ..self.catalog.clone() };
        catalog.succeed(&self.catalog, 1);
        self.publish(catalog)
    }

    /// Tells the cluster which nodes share a machine, and does not wait for its groups to be mended.
    pub fn name_hosts(&mut self) -> Result<(), Violation> {
        self.name_hosts_of(self.all())
    }

    /// The same, and leaves any other node with no name.
    pub fn name_hosts_of(&mut self, nodes: Nodes) -> Result<(), Violation> {
        let mut file = self.catalog.topology.file().clone();
        self.plan.name_hosts(&mut file);
        file.nodes_mut().filter(|it| !nodes.contains(it.id)).for_each(|it| it.host = None);
        let topology = Topology::new(file).expect("no host spans zones");
        self.publish(Catalog { topology, ..self.catalog.clone() })
    }

    /// Says in the catalog that each site is one host.
    pub fn name_hosts_by_site(&mut self) -> Result<(), Violation> {
        let name = |it: Topology, node| {
            it.with_host(node, &format!("site-{}", self.site_of(node).0))
                .expect("it is in one zone")
        };
        let topology = self.all().iter().fold(self.catalog.topology.clone(), name);
        self.publish(Catalog { topology, ..self.catalog.clone() })
    }

    /// Says in the catalog that these nodes have one host.
    pub fn join_hosts(&mut self, nodes: Nodes) -> Result<(), Violation> {
        let join = |it: Topology, node| {
            let host = format!("shared-{}", it.node(node).expect("it exists").zone.0);
            it.with_host(node, &host).expect("it is in one zone")
        };
        let topology = nodes.iter().fold(self.catalog.topology.clone(), join);
        self.publish(Catalog { topology, ..self.catalog.clone() })
    }

    /// Confines every keyspace to `zones`, and does not wait for partitions to leave the others.
    pub fn confine(&mut self, zones: &[ZoneId]) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        for keyspace in catalog.keyspaces.values_mut() {
            keyspace.zones = zones.iter().map(|id| self.topology.zone(*id).name.clone()).collect();
        }
        self.publish(catalog)
    }

    /// Puts up a settled fence around a zone that has nothing to write off.
    pub fn give_up(&mut self, zone: ZoneId) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        catalog.fence(&self.topology.zone(zone).name, "local", true);
        self.publish(catalog)
    }

    /// Does what the zone's servers do once they know of that.
    pub fn note_return(&mut self, zone: ZoneId) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        catalog.note_return(&self.topology.zone(zone).name, 0);
        self.publish(catalog)
    }

    /// Adds a keyspace, and does not wait for the directory to grow to match.
    pub fn add_keyspace(&mut self, tolerance: Tolerance) -> Result<(), Violation> {
        self.set_keyspace(&keyspace(tolerance), Some(tolerance))
    }

    /// With no tolerance it takes the last step of a drop, so the keyspace's partitions must have retired.
    pub fn set_keyspace(
        &mut self,
        name: &str,
        tolerance: Option<Tolerance>,
    ) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        match tolerance {
            Some(it) => _ = catalog.keyspaces.insert(name.into(), Keyspace::new(it)),
            None => catalog.finish_drop(name),
        }
        self.publish(catalog)
    }

    /// Gives every keyspace the plan's result time, so that none keeps results for the sake of another's trades.
    pub fn share_result_time(&mut self) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        catalog.keyspaces.values_mut().for_each(|it| it.result_ttl_ms = self.plan.result_ttl_ms);
        self.publish(catalog)
    }

    /// Takes a keyspace out of the catalog for good, as the last step of a drop does.
    pub fn end_edition(&mut self, name: &str) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        catalog.bequeath(name, 1, self.unix_ms());
        catalog.finish_drop(name);
        self.publish(catalog)
    }

    /// Creates a keyspace like `local`, in one zone.
    pub fn add_confined_keyspace(&mut self, name: &str, zone: ZoneId) -> Result<(), Violation> {
        let (mut catalog, zones) =
            (self.catalog.clone(), vec![self.topology.zone(zone).name.clone()]);
        catalog
            .keyspaces
            .insert(name.into(), Keyspace { zones, ..Keyspace::new(Tolerance::LOCAL) });
        self.publish(catalog)
    }

    /// Gives a keyspace a feed with so many groups, and no consumers.
    pub fn add_feed(&mut self, keyspace: &str, groups: usize) -> Result<(), Violation> {
        let (mut catalog, revision) = (self.catalog.clone(), self.catalog.version + 1);
        let mut feed = edgeward_schema::feed::Feed { revision, ..Default::default() };
        (0..groups).for_each(|it| feed.add_group(&format!("g{it}"), revision));
        catalog.feeds.insert(keyspace.into(), feed);
        self.publish(catalog)
    }

    /// Has the free names in a partition's keyspace begin at the time, as a whole restore does.
    pub fn raise_first_version(&mut self, partition: usize) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        catalog.raise_first_version(self.address(partition).keyspace(), self.unix_ms() * 1000);
        self.publish(catalog)
    }

    /// Upgrades every node, and raises the level.
    pub fn finalize(&mut self, level: edgeward_store::Level) -> Result<(), Violation> {
        self.upgrade_nodes()?;
        self.publish(Catalog { level, ..self.catalog.clone() })
    }

    /// Takes the first step of a drop.
    pub fn close_keyspace(&mut self, name: &str) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        catalog.begin_drop(name);
        self.publish(catalog)
    }

    /// Waits until the floors of the root and the whole directory have this tolerance.
    pub fn await_directory(&mut self, tolerance: Tolerance) -> Result<(), Violation> {
        let ids: Vec<_> = self.plan.system_partitions().collect();
        let has_it = |cluster: &Self, id| {
            let mut leaders = cluster.replicas(id, cluster.all()).filter_map(|it| it.1.leader());
            leaders.any(|it| it.has_collected() && it.configuration().tolerance() == tolerance)
        };
        let all_have_it = |cluster: &Self| ids.iter().all(|id| has_it(cluster, *id));
        self.demand(SETTLE_WITHIN, all_have_it, &format!("the directory never came to {tolerance}"))
    }

    /// Waits until every partition has one leader and one live intent, is as whole as it can be,
    /// and has left no replica behind.
    pub fn settle(&mut self) -> Result<(), Violation> {
        self.settle_by(Self::unsettled)
    }

    /// Like [`Self::settle`], which does not see a home that has listed no name yet.
    pub(crate) fn settle_with_homes(&mut self) -> Result<(), Violation> {
        self.settle_by(|it| it.unsettled().or_else(|| it.unsettled_home()))
    }

    /// Like [`Self::recover`], and within the same limits, until further disks may be lost.
    pub(crate) fn recover_from_losses(&mut self) -> Result<(), Violation> {
        (0..self.plan.partitions.len()).try_for_each(|partition| self.put(partition))?;
        self.settle_by(|it| it.unsettled().or_else(|| it.unrepaired_birth()))
    }

    fn settle_by(&mut self, find_amiss: fn(&Self) -> Option<String>) -> Result<(), Violation> {
        let repair_after = self.plan.settings.placement.repair_after.as_micros() as Micros;
        let (limit, mut extra) = (self.agenda.now() + repair_after + SETTLE_WITHIN, None);
        let mut excused_until = 0;
        while let Some(amiss) = find_amiss(self) {
            let (now, chunks) = (self.agenda.now(), self.tally.get(Rare::ChunkedSnapshot));
            if now > limit {
                let extra = *extra.get_or_insert_with(|| self.time_lost_to_bandwidth());
                if now > excused_until.min(limit + extra) {
                    return Err(Violation::Stuck(amiss));
                }
            }
            self.vouch_for_stranded_disks()?;
            self.release_given_up();
            self.wait(100)?;
            if self.tally.get(Rare::ChunkedSnapshot) > chunks {
                excused_until = self.agenda.now() + SETTLE_AFTER_SNAPSHOTS;
            }
        }
        say!(self, "SETTLED");
        Ok(())
    }

    /// Only checks all that clients have seen, for a story that leaves some partition without a quorum.
    pub fn finish_unrecovered(mut self) -> Result<(), Violation> {
        self.judge(false).map(drop)
    }

    /// Demands that every partition commits and settles under the faults that are still at work,
    /// reads it back, and checks all that clients have seen.
    pub fn finish(mut self) -> Result<(), Violation> {
        self.stop_load();
        self.recover()?;
        self.read_back()?;
        self.await_forgetting()?;
        self.judge(true).map(drop)
    }

    /// How much longer than at the usual bandwidth the fullest node takes to send what it holds, once,
    /// to each other member. No snapshot may be sent faster than the plan allows.
    pub(crate) fn time_lost_to_bandwidth(&self) -> Micros {
        let disks = self.machines.iter().filter_map(|machine| machine.drive.inspect().ok());
        let held = disks.map(|disk| disk.pages.bytes).max().unwrap_or(0);
        let tolerance = self.plan.tolerance();
        let copies = (tolerance.data_groups() * tolerance.group_size() - 1) as u64;
        let time = |rate| held * copies * SECOND / rate;
        time(self.plan.settings.snapshot_bytes_per_second).saturating_sub(time(USUAL_BANDWIDTH))
    }

    pub(crate) fn create_keyspaces(&mut self) -> Result<(), Violation> {
        let mut catalog = self.catalog.clone();
        for (at, partition) in self.plan.partitions.clone().into_iter().enumerate() {
            let result_ttl_ms = self.plan.result_ttl_ms;
            let settings = Keyspace { result_ttl_ms, ..Keyspace::new(partition.tolerance) };
            if self.plan.homed == Some(at) {
                self.add_homed_keyspace(&mut catalog, settings.clone());
            }
            catalog.keyspaces.insert(self.plan.keyspace_of(at), settings.clone());
            catalog.keyspaces.insert(keyspace(partition.tolerance), settings);
        }
        if catalog == self.catalog {
            return Ok(());
        }
        self.publish(catalog)?;
        let has_it =
            |cluster: &Self, id| cluster.node(id).is_some_and(|it| it.catalog().version == 1);
        let all_have_it = |cluster: &Self| cluster.all().iter().all(|node| has_it(cluster, node));
        self.demand(COMMIT_WITHIN, all_have_it, "the catalog did not reach every node")?;
        // The directory must grow to match before it can be asked to survive as much.
        self.settle()
    }

    pub(crate) fn recover(&mut self) -> Result<(), Violation> {
        (0..self.plan.partitions.len()).try_for_each(|partition| self.put(partition))?;
        self.settle()
    }

    /// Looks up the writes whose outcome is unknown, and scans every partition.
    pub(crate) fn read_back(&mut self) -> Result<(), Violation> {
        let well = self.well();
        for (partition, id) in self.clients.writes.clone() {
            if partition < self.plan.partitions.len() && !self.checks.history.is_acknowledged(id) {
                let node = self.leader(partition).filter(|leader| well.contains(*leader));
                let lookup = Operation::Read(Read::Outcome(id));
                let call =
                    Call::new(Some(partition), lookup, self.site_of(node.unwrap_or_default()));
                self.begin_call(Call { via: node, ..call }, 0);
            }
        }
        // A write that is acknowledged after the scans would not have been read back.
        self.wait(1)?;
        self.advance(LONGEST_CALL, |cluster| cluster.clients.is_idle())?;
        for partition in 0..self.plan.partitions.len() {
            let mut unread = Some(key(0));
            while let Some(start) = unread.take() {
                let scan = Read::Scan { start, end: None, limit: 0 };
                let answer = self.insist(Some(partition), |_| Operation::Read(scan.clone()))?;
                if let Answer::Found(Found { finding: Finding::Items { next, .. }, .. }) = answer {
                    unread = next;
                }
            }
        }
        Ok(())
    }

    /// Unasked, every hold must end before long.
    pub(crate) fn await_trades(&mut self) -> Result<(), Violation> {
        self.advance(SETTLE_WITHIN, |it| it.checks.trades.unsettled().is_none())?;
        let stuck = |id| Err(Violation::Stuck(format!("{id} never settled a trade")));
        self.checks.trades.unsettled().map_or(Ok(()), stuck)
    }

    /// So must what is due, if no fault keeps the time from being agreed.
    pub(crate) fn await_trades_and_expiry(&mut self) -> Result<(), Violation> {
        self.await_trades()?;
        let (now_ms, chosen) = (self.unix_ms(), self.plan.partitions.len());
        let has_expired = |it: &Self| {
            it.well() != it.all()
                || !it.addresses[..chosen]
                    .iter()
                    .any(|at| it.checks.trades.is_overdue(at.id(), now_ms))
        };
        self.demand(COMMIT_WITHIN, has_expired, "something that was due never expired")
    }

    /// Returns the number of operations that the history has.
    pub(crate) fn judge(&mut self, was_read_back: bool) -> Result<u64, Violation> {
        self.checks.answers.finish(self.agenda.now())?;
        if was_read_back {
            self.check_forks()?;
        }
        self.abandon_all_attempts();
        self.checks.record_trades(&self.addresses, self.plan.partitions.len());
        Ok(self.checks.history.finish(was_read_back)? + self.checks.matches.finish()?)
    }

    /// Writes the next version of the catalog.
    fn publish(&mut self, catalog: Catalog) -> Result<(), Violation> {
        let catalog = Catalog { version: self.catalog.version + 1, ..catalog };
        self.insist(None, |cluster| cluster.identify(&writes::put_catalog(&catalog)))?;
        self.catalog = catalog;
        Ok(())
    }

    /// Tries at nodes that no fault strikes, until the operation succeeds.
    pub(crate) fn insist(
        &mut self,
        partition: Option<usize>,
        operation: impl Fn(&mut Self) -> Operation,
    ) -> Result<Answer, Violation> {
        self.insist_at(Nodes::default(), partition, operation)
    }

    /// The same at `nodes`, whatever strikes them, unless there are none.
    pub(crate) fn insist_at(
        &mut self,
        nodes: Nodes,
        partition: Option<usize>,
        operation: impl Fn(&mut Self) -> Operation,
    ) -> Result<Answer, Violation> {
        let (limit, mut excuse) = (self.agenda.now() + COMMIT_WITHIN, Excuse::default());
        loop {
            let nodes = if nodes.is_empty() { self.well() } else { nodes };
            let node = self.dice.pick_from(nodes.iter()).expect("some node is well");
            let operation = operation(self);
            let written = partition.filter(|_| matches!(operation, Operation::Write { .. }));
            let (result, now) = (self.call(node, partition, operation)?, self.agenda.now());
            if let (Err(_), Some(partition)) = (&result, written) {
                excuse.look(self, partition);
            }
            match result {
                Ok(answer) => return Ok(answer),
                Err(it)
                    if it.fate() != Fate::Refused
                        && (now < limit || now < limit + excuse.time(self)) =>
                {
                    self.release_given_up();
                    self.wait(100)?;
                }
                Err(failure) => {
                    let id = partition.map(|partition| self.addresses[partition].id());
                    let name = id.map_or("the root".into(), |id| id.to_string());
                    return Err(Violation::Stuck(format!(
                        "{name} still fails at {node}: {failure}"
                    )));
                }
            }
        }
    }

    pub(crate) fn call(
        &mut self,
        node: NodeId,
        partition: Option<usize>,
        operation: Operation,
    ) -> Result<Result<Answer, Failure>, Violation> {
        let call = Call { via: Some(node), ..Call::new(partition, operation, self.site_of(node)) };
        self.await_call(call)
    }

    fn await_call(&mut self, call: Call) -> Result<Result<Answer, Failure>, Violation> {
        let patience = 2 * Micros::from(call.timeout_ms) * MS;
        // A moment later, or the history would take it to overlap the call before.
        let number = self.begin_call(call, 1);
        self.advance(patience, |cluster| cluster.clients.calls[number].result.is_some())?;
        Ok(self.clients.calls[number].result.clone().unwrap_or(Err(Failure::TimedOut)))
    }

    fn leading(&self, partition: usize) -> Option<(NodeId, &Replica)> {
        let replicas = self.replicas(self.addresses[partition].id(), self.all());
        let leaders = replicas.filter_map(|(by, it)| Some((it.leader()?.ballot(), by.node, it)));
        leaders.max_by_key(|leader| leader.0).map(|(_, node, replica)| (node, replica))
    }
}
