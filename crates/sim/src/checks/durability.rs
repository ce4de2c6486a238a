//! From its commit on, a value is synced on f_d+1 nodes in each of f_z+1 zones.
//!
//! This keeps its own account of each disk, from the records that the disk has synced, and knows
//! nothing of quorums. A disk that a fault destroyed still counts: that is what the spares are for.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use edgeward_paxos::{Member, PartitionId, Record, Slot};
use edgeward_storage::Lsn;
use edgeward_topology::{Tolerance, Topology};

use super::{LogId, Violation};
use crate::{Nodes, Plan};

pub(crate) struct Durability {
    zones: Vec<Nodes>,
    /// What clients were promised. The system's partitions are held to their first floor.
    tolerances: BTreeMap<PartitionId, Tolerance>,
    disks: BTreeMap<Member, Disk>,
    logs: BTreeMap<LogId, Log>,
}

#[derive(Default)]
struct Disk {
    unsynced: VecDeque<(Lsn, PartitionId, Record)>,
    /// The last of the protocol's records that is synced.
    synced: Lsn,
}

#[derive(Default)]
struct Log {
    committed: BTreeMap<Slot, Bytes>,
    holdings: BTreeMap<Member, Holding>,
}

/// What one disk has of one log.
#[derive(Default)]
struct Holding {
    /// A snapshot stands for the slots up to here.
    snapshot: Slot,
    values: BTreeMap<Slot, Bytes>,
}

impl Durability {
    pub(super) fn new(plan: &Plan, topology: &Topology) -> Self {
        let zones = topology.zones().iter().map(|it| it.nodes.iter().copied().collect()).collect();
        let promised = plan.addresses().into_iter().zip(&plan.partitions);
        let tolerances = promised.map(|(address, it)| (address.id(), it.tolerance)).collect();
        Self { zones, tolerances, disks: BTreeMap::new(), logs: BTreeMap::new() }
    }

    pub(crate) fn wrote(&mut self, by: Member, lsn: Lsn, partition: PartitionId, record: Record) {
        if let Record::Learned(intents) = &record {
            self.tolerances.entry(partition).or_insert(intents.floor().configuration.tolerance());
        }
        self.disks.entry(by).or_default().unsynced.push_back((lsn, partition, record));
    }

    pub(crate) fn synced(&mut self, member: Member, through: Lsn) -> Result<(), Violation> {
        loop {
            let disk = self.disks.entry(member).or_default();
            let Some((lsn, partition, record)) = disk.unsynced.pop_front_if(|it| it.0 <= through)
            else {
                return Ok(());
            };
            disk.synced = disk.synced.max(lsn);
            self.apply(member, partition, record)?;
        }
    }

    /// After a crash, the records up to `last` turn out to have survived, and no others.
    pub(crate) fn reopened(&mut self, member: Member, last: Lsn) -> Result<(), Violation> {
        self.synced(member, last)?;
        self.disks.entry(member).or_default().unsynced.clear();
        Ok(())
    }

    pub(crate) fn last_synced(&self, member: Member) -> Lsn {
        self.disks.get(&member).map(|disk| disk.synced).unwrap_or_default()
    }

    pub(crate) fn last_written(&self, member: Member) -> Lsn {
        let unsynced = self.disks.get(&member).and_then(|disk| disk.unsynced.back());
        unsynced.map_or(self.last_synced(member), |record| record.0)
    }

    pub(super) fn committed(
        &mut self,
        log: LogId,
        slot: Slot,
        value: &Bytes,
    ) -> Result<(), Violation> {
        self.logs.entry(log).or_default().committed.insert(slot, value.clone());
        self.check(log, slot, "at its commit")
    }

    /// For a cluster that has shrunk, so that no partition can be expected to survive more.
    pub(crate) fn lower_to(&mut self, most: Tolerance) {
        for it in self.tolerances.values_mut() {
            *it = Tolerance { f_d: it.f_d.min(most.f_d), f_z: it.f_z.min(most.f_z) };
        }
    }

    fn apply(
        &mut self,
        by: Member,
        partition: PartitionId,
        record: Record,
    ) -> Result<(), Violation> {
        match record {
            Record::Accepted { ballot, first, values, .. } => {
                let log = (partition, ballot.generation);
                for (offset, value) in
                    values.iter().map(|value| Bytes::copy_from_slice(value)).enumerate()
                {
                    let slot = first.plus(offset);
                    let old = self.holding(log, by).values.insert(slot, value.clone());
                    if old.is_some_and(|old| old != value) {
                        self.check(log, slot, &format!("once {by} overwrote it"))?;
                    }
                }
            }
            Record::Installed { ballot, chosen, .. } => {
                self.holding((partition, ballot.generation), by).snapshot = chosen.through;
            }
            Record::Learned(intents) => {
                self.logs.entry((partition, intents.floor().ballot.generation)).or_default();
            }
            Record::GaveUp(_)
            | Record::Parted(_)
            | Record::Reported { .. }
            | Record::Promised(_) => {}
            Record::Dropped => {
                // Only the latest generation is owed anything.
                let mut logs = self.logs.range_mut((partition, 0)..=(partition, u32::MAX));
                let Some((&id, log)) = logs.next_back() else { return Ok(()) };
                log.holdings.remove(&by);
                let when = format!("once {by} dropped it");
                self.logs[&id]
                    .committed
                    .keys()
                    .try_for_each(|slot| self.check(id, *slot, &when))?;
            }
        }
        Ok(())
    }

    fn holding(&mut self, log: LogId, member: Member) -> &mut Holding {
        self.logs.entry(log).or_default().holdings.entry(member).or_default()
    }

    fn check(&self, id: LogId, slot: Slot, when: &str) -> Result<(), Violation> {
        let (log, tolerance) = (&self.logs[&id], self.tolerances[&id.0]);
        let Some(value) = log.committed.get(&slot) else { return Ok(()) };
        let holds = |it: &Holding| it.snapshot >= slot || it.values.get(&slot) == Some(value);
        let holders = log.holdings.iter().filter(|(_, holding)| holds(holding));
        let holders: Nodes = holders.map(|(member, _)| member.node).collect();
        let is_safe = |zone: &&Nodes| (holders & **zone).len() > tolerance.f_d.into();
        if self.zones.iter().filter(is_safe).count() > tolerance.f_z.into() {
            return Ok(());
        }
        Err(Violation::NotDurable(format!(
            "{when}, slot {} of {} ({tolerance}) was synced only on {holders:?}",
            slot.0, id.0
        )))
    }
}
