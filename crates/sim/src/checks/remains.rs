//! A node that a partition has left keeps only a tombstone, on its disk as in its memory.

use std::collections::BTreeMap;

use edgeward_paxos::PartitionId;
use edgeward_storage::Table;
use edgeward_storage::simulated::Drive;
use edgeward_topology::NodeId;

use crate::{Cluster, Violation};

/// Long enough for a snapshot that was cut short to be given up, and for a checkpoint after that.
const QUIET_MS: u64 = 40_000;
/// A node saves the drop of a replica once its log has been still for 5 s, so not at once.
const RECENT_MS: u64 = 10_000;
/// The balancer takes its time, but a cluster whose partitions still move after so many has not come to rest.
const MORE_RESTS: u32 = 3;

type Replicas = Vec<(NodeId, PartitionId)>;

impl Cluster {
    /// Lets a settled cluster rest, and then looks on each disk for state that nothing needs.
    pub fn check_remains(&mut self) -> Result<(), Violation> {
        self.wait(QUIET_MS - RECENT_MS)?;
        let (mut remains, mut recent) = self.rest()?;
        // The balancer may have moved a partition a moment ago. So may a match that never began have retired.
        // What they left gets more time, once, and no more than `QUIET_MS` in all.
        for _ in 0..MORE_RESTS {
            if remains.is_empty() || remains != recent {
                break;
            }
            self.wait(QUIET_MS - 2 * RECENT_MS)?;
            let excused = remains;
            (remains, recent) = self.rest()?;
            recent.retain(|it| !excused.contains(it));
        }
        let oldest = remains.iter().find(|it| !recent.contains(it)).or(remains.first());
        oldest.map_or(Ok(()), |(node, partition)| {
            Err(Violation::Stuck(format!("{partition} has left pages on the disk of {node}")))
        })
    }

    /// Waits for `RECENT_MS`. Returns the remains, and those of them whose replicas ended meanwhile.
    fn rest(&mut self) -> Result<(Replicas, Replicas), Violation> {
        let held = self.held();
        let (begun, floors) =
            (Vec::from_iter(self.checks.agreement.partitions()), self.generations());
        self.wait(RECENT_MS)?;
        let (remains, later) = (self.remains(), self.generations());
        let has_just_ended = |it: &(_, _)| floors.get(it).is_none_or(|then| later[it] > *then);
        let is_recent =
            |it: &(_, _)| held.contains(it) || !begun.contains(&it.1) && has_just_ended(it);
        let recent = remains.iter().copied().filter(is_recent).collect();
        Ok((remains, recent))
    }

    /// A fork needs a cause: an operator's word for old disks, or a partition that was given up.
    pub(crate) fn check_forks(&self) -> Result<(), Violation> {
        let given_up = self.checks.replaced.versions.keys().map(|it| self.addresses[*it].id());
        let given_up = Vec::from_iter(given_up);
        let nodes = self.all().iter().filter_map(|id| Some((id, self.node(id)?)));
        let mut forks = nodes
            .flat_map(|(id, node)| node.replicas().map(move |it| (id, it)))
            .filter(|(_, it)| it.acceptor().is_forked() && !given_up.contains(&it.id()));
        forks.next().filter(|_| !self.checks.may_fork).map_or(Ok(()), |(node, replica)| {
            Err(Violation::Stuck(format!("{node} is forked in {} with no cause", replica.id())))
        })
    }

    /// The replicas that hold data.
    fn held(&self) -> Replicas {
        let nodes = self.all().iter().filter_map(|id| Some((id, self.node(id)?)));
        let replicas = nodes.flat_map(|(id, node)| node.replicas().map(move |it| (id, it)));
        let holding = replicas.filter(|(_, replica)| !replica.acceptor().log().is_empty());
        holding.map(|(id, replica)| (id, replica.id())).collect()
    }

    fn generations(&self) -> BTreeMap<(NodeId, PartitionId), u32> {
        let nodes = self.all().iter().filter_map(|id| Some((id, self.node(id)?)));
        let replicas = nodes.flat_map(|(id, node)| node.replicas().map(move |it| (id, it)));
        replicas
            .map(|(id, it)| ((id, it.id()), it.acceptor().intents().floor().ballot.generation))
            .collect()
    }

    /// The replicas that hold no data, and yet have pages on disk.
    fn remains(&self) -> Replicas {
        self.well().iter().flat_map(|node| self.remains_on(node)).collect()
    }

    fn remains_on(&self, id: NodeId) -> Replicas {
        let copy = Drive::new(0);
        copy.restore(&self.machines[id.index()].drive.snapshot());
        // A disk that a fault has damaged may not open.
        let (Some(node), Ok(disk)) =
            (self.node(id), copy.open(self.topology.cluster_id(), id.0, 1))
        else {
            return Vec::new();
        };
        let has_state = |partition: &PartitionId| {
            let keys = disk.recovered.reader.keys(Table::Pages, &partition.to_bytes());
            keys.is_ok_and(|keys| !keys.is_empty())
        };
        let empty = node.replicas().filter(|replica| replica.acceptor().log().is_empty());
        empty.map(|replica| replica.id()).filter(has_state).map(|it| (id, it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::Operation;
    use edgeward_topology::Tolerance;

    use super::*;
    use crate::agenda::MS;
    use crate::clients::Call;
    use crate::{Harm, Plan};

    /// A cluster whose partition is on disk, and moves to the other zone after this long.
    fn moving_after(milliseconds: u64) -> Result<Cluster, Violation> {
        let mut cluster = Cluster::start(Plan::calm([2, 3, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        cluster.check_remains()?;
        move_after(&mut cluster, milliseconds, true);
        Ok(cluster)
    }

    fn move_after(cluster: &mut Cluster, milliseconds: u64, is_away: bool) {
        let zone = if is_away { cluster.all() - cluster.members(0) } else { cluster.members(0) };
        let site = cluster.site_of(zone.iter().next().expect("there are three"));
        let operation =
            Operation::Move { site: cluster.topology.site(site).name.clone(), id: None };
        cluster.begin_call(Call::new(Some(0), operation, site), milliseconds * MS);
    }

    /// The same, and it goes to and fro at the end of each of so many rests.
    fn moving_in(rests: u32) -> Result<Cluster, Violation> {
        let mut cluster = moving_after(QUIET_MS - 2000)?;
        for rest in 1..u64::from(rests) {
            let at = QUIET_MS - 2000 + rest * (QUIET_MS - RECENT_MS);
            move_after(&mut cluster, at, rest % 2 == 0);
        }
        Ok(cluster)
    }

    #[test]
    fn a_move_at_the_end_of_a_later_rest_gets_one_too() -> Result<(), Violation> {
        let mut cluster = moving_in(2)?;
        let began = cluster.agenda.now();
        cluster.check_remains()?;
        assert_eq!(cluster.agenda.now() - began, (3 * QUIET_MS - 2 * RECENT_MS) * MS);
        Ok(())
    }

    #[test]
    fn a_partition_that_never_rests_is_reported() {
        assert!(moving_in(MORE_RESTS + 1).unwrap().check_remains().is_err());
    }

    #[test]
    fn pages_that_stay_are_reported() {
        let mut cluster = moving_after(0).unwrap();
        cluster.inflict_for(Harm::StalledSaves.on(cluster.members(0)), QUIET_MS);
        let result = cluster.check_remains();
        assert!(matches!(&result, Err(Violation::Stuck(why)) if why.contains("left pages")));
    }

    #[test]
    fn a_move_at_the_end_of_the_rest_gets_a_rest_of_its_own() -> Result<(), Violation> {
        let mut cluster = moving_after(QUIET_MS - 2000)?;
        let began = cluster.agenda.now();
        cluster.check_remains()?;
        assert_eq!(cluster.agenda.now() - began, (2 * QUIET_MS - RECENT_MS) * MS);
        Ok(())
    }
}
