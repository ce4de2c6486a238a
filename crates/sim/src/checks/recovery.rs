//! Once faults are within the tolerance, each partition has one leader and one live intent, is
//! whole again, and has left no replica behind.

use std::collections::BTreeSet;

use edgeward_node::Phase;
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
        let system = self.plan.system_partitions();
        let partitions: BTreeSet<_> = self.checks.agreement.partitions().chain(system).collect();
        partitions
            .into_iter()
            .find_map(|id| self.check_settled(id, well).err().map(|amiss| format!("{id} {amiss}")))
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
        let (configuration, last) = (leader.configuration(), acceptor.log().whole());
        if !leader.has_collected() || !acceptor.intents().above().is_empty() {
            return Err(format!("has not collected: {by} has {:?}", acceptor.intents()));
        }
        let (has, needs) = (configuration.tolerance(), self.plan.tolerance());
        if has.f_d < needs.f_d || has.f_z < needs.f_z {
            return Err(format!("survives less than every keyspace: {by} leads {configuration:?}"));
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
            let has_data = held.is_some_and(|it| it.log().whole() >= last);
            if is_there && !(has_floor && (has_data || !configuration.holds_data(*member))) {
                return Err(format!("is not whole: {member} lags behind {by}"));
            }
        }
        let is_left_behind = |(member, replica): &(Member, &Replica)| {
            !configuration.holds_data(*member) && !replica.acceptor().log().is_empty()
        };
        self.replicas(id, well).find(is_left_behind).map_or(Ok(()), |(member, _)| {
            Err(format!("has left a replica on {member}: {by} leads {configuration:?}"))
        })
    }

    /// Whether its zone has a spare node, or else is lost and there is a spare zone.
    fn can_replace(&self, node: NodeId, tolerance: Tolerance, well: Nodes) -> bool {
        let is_active = |node: &NodeId| self.catalog.topology.is_active(*node);
        let left = |zone| (self.zone(zone) & well).iter().filter(is_active).count();
        let whole = self.topology.zones().iter().filter(|it| left(it.id) >= tolerance.group_size());
        match left(self.zone_of(node)) {
            0 => whole.count() >= tolerance.groups(),
            left => left >= tolerance.group_size(),
        }
    }
}
