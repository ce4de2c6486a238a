//! At most one value is ever committed in a slot.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_paxos::{Digest, Member, PartitionId, Slot};

use super::{LogId, Violation};

#[derive(Default)]
pub(crate) struct Agreement {
    /// Each slot's value, and who applied it first.
    logs: BTreeMap<LogId, BTreeMap<Slot, (Bytes, Member)>>,
    /// The digest after each slot.
    digests: BTreeMap<(LogId, Slot), Digest>,
}

impl Agreement {
    /// Says whether the slot is new.
    pub(super) fn committed(
        &mut self,
        by: Member,
        log: LogId,
        slot: Slot,
        value: &Bytes,
    ) -> Result<bool, Violation> {
        let slots = self.logs.entry(log).or_default();
        match slots.get(&slot) {
            None => Ok(slots.insert(slot, (value.clone(), by)).is_none()),
            Some((first, _)) if first == value => Ok(false),
            Some((_, first)) => Err(Violation::TwoValues(format!(
                "{by} and {first} differ on slot {} of {}",
                slot.0, log.0
            ))),
        }
    }

    /// A candidate trusts a digest, so all that have applied a slot must have the same one.
    pub(crate) fn check_digest(
        &mut self,
        by: Member,
        log: LogId,
        slot: Slot,
        digest: Digest,
    ) -> Result<(), Violation> {
        if *self.digests.entry((log, slot)).or_insert(digest) == digest {
            return Ok(());
        }
        Err(Violation::Diverged(format!("{by} has another digest at slot {} of {}", slot.0, log.0)))
    }

    pub(crate) fn has_begun(&self, log: LogId) -> bool {
        self.logs.contains_key(&log)
    }

    /// Whether an earlier generation of the partition committed anything.
    pub(super) fn has_earlier(&self, log: LogId) -> bool {
        self.logs.range((log.0, 0)..log).next().is_some()
    }

    /// The partition's last generation that has committed anything.
    pub(crate) fn newest(&self, partition: PartitionId) -> Option<u32> {
        self.logs.range((partition, 0)..=(partition, u32::MAX)).next_back().map(|(log, _)| log.1)
    }

    /// The partitions that have committed anything, the system's included.
    pub(crate) fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.logs.keys().map(|log| log.0)
    }

    pub(crate) fn slots(&self) -> u64 {
        self.logs.values().map(|slots| slots.len() as u64).sum()
    }
}
