//! A node that a partition has left keeps only a tombstone, on its disk as in its memory.

use edgeward_paxos::PartitionId;
use edgeward_storage::Table;
use edgeward_storage::simulated::{Drive, Restore};
use edgeward_topology::NodeId;

use crate::{Cluster, Violation};

/// Long enough for a copy that was cut short to be given up, and for a checkpoint after that.
const QUIET_MS: u64 = 40_000;

impl Cluster {
    /// Lets a settled cluster rest, and then looks on each disk for state that nothing needs.
    pub fn check_remains(&mut self) -> Result<(), Violation> {
        self.wait(QUIET_MS)?;
        self.well().iter().try_for_each(|node| self.check_disk(node))
    }

    fn check_disk(&self, id: NodeId) -> Result<(), Violation> {
        let copy = Drive::new(0);
        copy.restore(&self.machines[id.index()].drive.snapshot(), Restore::BlockRollback);
        // A disk that a fault has damaged may not open.
        let (Some(node), Ok(disk)) =
            (self.node(id), copy.open(self.topology.cluster_id(), id.0, 1))
        else {
            return Ok(());
        };
        let has_state = |partition: &PartitionId| {
            let keys = disk.recovered.reader.keys(Table::Pages, &partition.to_bytes());
            keys.is_ok_and(|keys| !keys.is_empty())
        };
        let empty = node.replicas().filter(|replica| replica.acceptor().log().is_empty());
        empty.map(|replica| replica.id()).find(has_state).map_or(Ok(()), |partition| {
            Err(Violation::Stuck(format!("{partition} has left pages on the disk of {id}")))
        })
    }
}
