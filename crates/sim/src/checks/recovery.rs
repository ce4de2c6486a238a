//! Once faults are within the tolerance, each partition has one leader and one live intent, is
//! whole again, and has left no replica behind.

use std::collections::BTreeSet;

use edgeward_node::{Address, Phase, Standing, homes};
use edgeward_paxos::{Member, PartitionId, Replica};
use edgeward_topology::{NodeId, Tolerance};

use crate::{Cluster, Nodes};

impl Cluster {
    /// What is still amiss, if anything. Nodes that a fault strikes are not looked at.
    pub(crate) fn unsettled(&self) -> Option<String> {
        let well = self.well();
        let is_serving =
            |id: &NodeId| self.node(*id).is_some_and(|it| *it.phase() == Phase::Serving);
        if let Some(node) = well.iter().find(|node| !is_serving(node)) {
            return Some(format!("{node} is not serving"));
        }
        let is_behind = |id: &NodeId| {
            self.node(*id)
                .is_some_and(|it| !it.has_caught_up() || it.status().standing == Standing::Old)
        };
        if let Some(node) = well.iter().find(is_behind).filter(|_| well == self.all()) {
            return Some(format!("{node} has not caught up"));
        }
        let system = self.plan.system_partitions();
        let partitions: BTreeSet<_> = self.checks.agreement.partitions().chain(system).collect();
        partitions
            .into_iter()
            .filter(|id| !self.checks.matches.is_unlisted(*id))
            .find_map(|id| self.check_settled(id, well).err().map(|amiss| format!("{id} {amiss}")))
    }

    /// A home that is not whole. It counts only while `status` warns, since an operator sees no more.
    pub(crate) fn unsettled_home(&self) -> Option<String> {
        let nodes = self.well().iter().filter_map(|it| self.node(it));
        let mut risks = nodes.map(|it| it.status().stats.at_risk);
        let numbers = self.plan.directory_partitions..homes::count(&self.catalog);
        let amiss = numbers.map(|it| Address::directory(it).id()).find_map(|id| {
            self.check_settled(id, self.well()).err().map(|amiss| format!("{id} {amiss}"))
        })?;
        risks.any(|it| it.short_of_replicas + it.leaderless > 0).then_some(amiss)
    }

    /// A birth with no slot, which [`Self::unsettled`] does not see, whose first floor has a disk that is gone.
    /// It counts only while `status` warns of it, since more disks may be lost as soon as that passes.
    pub(crate) fn unrepaired_birth(&self) -> Option<String> {
        let is_gone = |it: &Member| self.machines[it.node.index()].member != *it;
        let has_slots = |id| self.checks.agreement.partitions().any(|it| it == id);
        let mut births = self.checks.matches.births();
        let (id, _) =
            births.find(|(id, members)| members.iter().any(is_gone) && !has_slots(*id))?;
        let warns = |node: &NodeId| {
            self.node(*node).is_some_and(|it| it.status().stats.at_risk.short_of_replicas > 0)
        };
        let node = self.well().iter().find(warns)?;
        Some(format!("{id} was born with a lost disk, and {node} is still short of replicas"))
    }

    /// The replicas of a partition on those of `nodes` that are running.
    pub(crate) fn replicas(
        &self,
        id: PartitionId,
        nodes: Nodes,
    ) -> impl Iterator<Item = (Member, &Replica)> {
        nodes.iter().filter_map(move |node| {
            Some((self.machines[node.index()].member, self.node(node)?.replica(id)?))
        })
    }

    fn check_settled(&self, id: PartitionId, well: Nodes) -> Result<(), String> {
        let leading = |(member, replica): (Member, &'_ Replica)| replica.leader().map(|_| member);
        let leaders: Vec<_> = self.replicas(id, well).filter_map(leading).collect();
        let floors = self.replicas(id, well).map(|(_, it)| it.acceptor().intents().floor());
        let newest = floors.map(|floor| floor.ballot).max().unwrap_or_default();
        // It has retired. If its name has been taken again, the members hear so with the first request.
        if newest.generation > 0 && newest.round == 0 && leaders.is_empty() {
            let holder = self.replicas(id, well).find(|(_, it)| !it.acceptor().log().is_empty());
            return holder.map_or(Ok(()), |(by, _)| Err(format!("retired, but not on {by}")));
        }
        let [by] = leaders[..] else { return Err(format!("is led by {leaders:?}")) };
        let (_, replica) = self.replicas(id, by.node.into()).next().expect("it leads");
        let (leader, acceptor) = (replica.leader().expect("it leads"), replica.acceptor());
        // Above this it may hold an earlier ballot's slots, which nobody will ever propose.
        let (configuration, last) = (leader.configuration(), acceptor.log().matched());
        if !leader.has_collected() || !acceptor.intents().above().is_empty() {
            return Err(format!("has not collected: {by} has {:?}", acceptor.intents()));
        }
        let (has, needs) = (configuration.tolerance(), self.plan.tolerance());
        if has.f_d < needs.f_d || has.f_z < needs.f_z {
            return Err(format!("survives less than every keyspace: {by} leads {configuration:?}"));
        }
        let are_apart =
            |group: &[Member]| self.catalog.topology.are_apart(group.iter().map(|it| it.node));
        if !configuration.groups().all(are_apart) && well == self.all() {
            return Err(format!("still shares a host: {by} leads {configuration:?}"));
        }
        for member in configuration.members() {
            let is_there =
                well.contains(member.node) && self.machines[member.node.index()].member == *member;
            let is_welcome = is_there && self.catalog.topology.is_active(member.node);
            if !is_welcome && self.can_replace(member.node, has, well) {
                return Err(format!("still counts on {member}: {by} leads {configuration:?}"));
            }
            let held = self.replicas(id, member.node.into()).next().map(|it| it.1.acceptor());
            let has_floor = held.is_some_and(|it| it.intents().floor().ballot == leader.ballot());
            let has_data = held.is_some_and(|it| it.log().matched() >= last);
            if is_there && !(has_floor && (has_data || !configuration.holds_data(*member))) {
                return Err(format!("is not whole: {member} lags behind {by}"));
            }
        }
        let is_left_behind = |(member, replica): &(Member, &Replica)| {
            !configuration.holds_data(*member) && !replica.acceptor().log().is_empty()
        };
        if let Some((member, _)) = self.replicas(id, well).find(is_left_behind) {
            return Err(format!("has left a replica on {member}: {by} leads {configuration:?}"));
        }
        let is_there =
            |it: &Member| well.contains(it.node) && self.machines[it.node.index()].member == *it;
        let awaited = leader.awaited(acceptor).find(is_there);
        awaited.map_or(Ok(()), |member| Err(format!("is not whole: {by} still awaits {member}")))
    }

    /// Whether its zone has a spare host, or else is lost and there is a spare zone.
    fn can_replace(&self, node: NodeId, tolerance: Tolerance, well: Nodes) -> bool {
        let is_active = |node: &NodeId| self.catalog.topology.is_active(*node);
        let left = |zone| {
            let nodes = (self.zone(zone) & well).iter().filter(is_active);
            self.catalog.topology.most_members_among(nodes, tolerance)
        };
        let whole = self.topology.zones().iter().filter(|it| left(it.id) >= tolerance.group_size());
        match left(self.zone_of(node)) {
            0 => whole.count() >= tolerance.groups(),
            left => left >= tolerance.group_size(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use edgeward_node::Operation;

    use super::*;
    use crate::{Ambush, Blow, End, Harm, Plan, Step, Violation};

    fn settled(plan: Plan) -> (Cluster, NodeId) {
        let mut cluster = Cluster::start(plan).unwrap();
        cluster.put(0).unwrap();
        cluster.settle().unwrap();
        let leader = cluster.leader(0).expect("it has settled");
        (cluster, leader)
    }

    fn local(shape: [usize; 3]) -> Plan {
        Plan::calm(shape, &[Tolerance::LOCAL])
    }

    /// It is as if the nodes never sent this message. No node is struck, so none is excused.
    fn always_lose(cluster: &mut Cluster, step: Step) {
        (0..20_000).for_each(|_| cluster.lay(Ambush { step, blow: Blow::Lose }));
    }

    fn assert_stuck(result: &Result<(), Violation>, words: &str) {
        let is_expected = matches!(result, Err(Violation::Stuck(why)) if why.contains(words));
        assert!(is_expected, "{result:?}");
    }

    /// For a state that soon passes: the check must name it while it lasts, and not afterwards.
    fn await_complaint(cluster: &mut Cluster, words: &str) {
        cluster.wait_until(|it| it.unsettled().is_some_and(|why| why.contains(words))).unwrap();
        cluster.settle().unwrap();
    }

    #[test]
    fn a_partition_that_elects_nobody_is_reported() {
        let (mut cluster, leader) = settled(local([1, 3, 1]));
        always_lose(&mut cluster, Step::Prepare);
        cluster.inflict(Harm::Kill.on(leader));
        assert_stuck(&cluster.put(0), "still fails");
        assert_stuck(&cluster.settle(), "is led by []");
    }

    #[test]
    fn an_intent_that_is_never_collected_is_reported() {
        let (mut cluster, leader) = settled(local([1, 3, 1]));
        always_lose(&mut cluster, Step::Collect);
        let transferee = (cluster.all() - leader).iter().next().expect("there are two");
        cluster.move_to(0, transferee).unwrap();
        assert_stuck(&cluster.settle(), "has not collected");
    }

    #[test]
    fn a_member_that_is_never_replaced_is_reported() {
        let mut plan = local([1, 4, 1]);
        plan.settings.placement.repair_after = Duration::from_secs(3600);
        let (mut cluster, leader) = settled(plan);
        // The running nodes keep the long wait, and the check expects none.
        cluster.plan.settings.placement.repair_after = Duration::ZERO;
        let follower = (cluster.members(0) - leader).iter().next().expect("there are two");
        cluster.inflict(Harm::Kill.on(follower));
        assert_stuck(&cluster.settle(), "still counts on");
    }

    #[test]
    fn a_node_that_never_serves_is_reported() {
        let (mut cluster, leader) = settled(local([1, 3, 1]));
        let follower = (cluster.all() - leader).iter().next().expect("there are two");
        // It cannot do without the leader's report.
        cluster.inflict(Harm::Kill.on(leader));
        cluster.crash(follower, true);
        assert_stuck(&cluster.settle(), "is not serving");
    }

    #[test]
    fn a_replica_that_a_move_has_yet_to_drop_is_reported() {
        let (mut cluster, leader) = settled(local([2, 3, 1]));
        let far = cluster.all() - cluster.zone(cluster.zone_of(leader));
        cluster.start_move(0, far.iter().next().expect("there is another zone"));
        await_complaint(&mut cluster, "has left a replica");
    }

    /// Only the registry knows of the match, and its first floor has lost a disk since it was last read.
    fn with_an_unrepaired_birth() -> (Cluster, usize, Operation) {
        let (mut cluster, _) = settled(local([1, 3, 1]));
        cluster.wait(3000).unwrap();
        cluster.issue(Tolerance::LOCAL, NodeId(1), 600_000).unwrap();
        cluster.settle().unwrap();
        let (it, call) = cluster.draw_issue(Tolerance::LOCAL, NodeId(0), 600_000);
        let blow = Blow::Strike(End::Sender, Harm::Kill, 100);
        cluster.lay(Ambush { step: Step::Forward, blow });
        assert!(cluster.ask(NodeId(0), it, call.clone()).unwrap().is_err());
        cluster.settle().unwrap();
        cluster.wipe(NodeId(2));
        cluster.recover().unwrap();
        assert!(cluster.recorders(it).is_empty() && cluster.unrepaired_birth().is_some());
        (cluster, it, call)
    }

    #[test]
    fn no_more_disks_are_lost_until_an_abandoned_birth_is_repaired() {
        let (mut cluster, it, call) = with_an_unrepaired_birth();
        cluster.recover_from_losses().unwrap();
        cluster.wipe(NodeId(0));
        cluster.wait(10_000).unwrap();
        cluster.ask(NodeId(0), it, call).unwrap().expect("the birth has kept its quorum");
    }

    #[test]
    fn a_birth_that_is_never_repaired_is_reported() {
        let (mut cluster, ..) = with_an_unrepaired_birth();
        // No read of the registry is answered.
        always_lose(&mut cluster, Step::Confirmed);
        assert_stuck(&cluster.recover_from_losses(), "was born with a lost disk");
    }

    #[test]
    fn a_member_that_has_yet_to_get_a_write_is_reported() {
        let (mut cluster, leader) = settled(local([1, 3, 1]));
        let put = cluster.draw_put(0);
        cluster.start_asking(leader, 0, put);
        await_complaint(&mut cluster, "is not whole");
    }
}
