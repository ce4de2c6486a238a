//! What a group remembers for the receipts that come after their leases have ended.
//!
//! A consumer skips a `state` that is older than what another has stored meanwhile, and then lacks its keys.
//!
//! **The rule: a receipt cancels owed keys only if nobody can have been lent anything later.** A receipt's pages are
//! at its own point, since a draft takes no change after a page. An earlier leader may have lent all that the partition
//! had, so each reading here counts as a loan of all that it has. A receipt for what was not read here counts for nothing.

use std::collections::BTreeMap;

use edgeward_paxos::PartitionId;
use edgeward_store::feed::{Owed, Point, Position};

use super::memory::map_bytes;

/// Invariant: it has only partitions that this node leads, and that have a backlog.
#[derive(Default)]
pub(super) struct Latecomers {
    readings: BTreeMap<PartitionId, Readings>,
    /// The earliest loan that came back unacknowledged: when it was read, and the partition's last point then.
    unacknowledged: BTreeMap<PartitionId, (u64, Point)>,
}

/// Of one partition, since this node took its lead.
struct Readings {
    /// The furthest that one went.
    reached: Point,
    /// The partition's last point at the latest.
    last: Point,
    /// What a consumer lacks who has come that far, and has skipped the pages that are not acknowledged.
    owed: Owed,
}

impl Latecomers {
    /// A draft has a stretch that ends at `reached`, of a partition whose records end at `last`.
    pub(super) fn on_read(&mut self, id: PartitionId, [reached, last]: [Point; 2], owed: Owed) {
        let it = self.readings.entry(id).or_insert(Readings { reached, last, owed: Owed::Nothing });
        (it.reached, it.last) = (it.reached.max(reached), it.last.max(last).max(reached));
        it.owed = owed.min(it.owed.clone());
    }

    /// How far this receipt brings the group.
    pub(super) fn judge(&self, id: PartitionId, position: Position) -> Option<Position> {
        let it = self.readings.get(&id).filter(|it| position.point <= it.reached)?;
        let most = if position.point < it.last { it.owed.clone() } else { Owed::Nothing };
        Some(Position { owed: position.owed.min(most), ..position })
    }

    pub(super) fn on_unacknowledged(&mut self, id: PartitionId, read: (u64, Point)) {
        self.unacknowledged.entry(id).or_insert(read);
    }

    /// A time before which the group now lacks nothing of the partition, if this is news.
    pub(super) fn on_acknowledged(&mut self, id: PartitionId, position: &Position) -> Option<u64> {
        if let Some(it) = self.readings.get_mut(&id).filter(|it| it.last <= position.point) {
            it.owed = position.owed.clone().max(it.owed.clone());
        }
        let (read_ms, _) =
            *self.unacknowledged.get(&id).filter(|it| Position::at(it.1) <= *position)?;
        self.unacknowledged.remove(&id);
        Some(read_ms)
    }

    pub(super) fn memory(&self) -> usize {
        map_bytes(&self.readings) + map_bytes(&self.unacknowledged)
    }

    pub(super) fn forget(&mut self, id: PartitionId) {
        self.readings.remove(&id);
        self.unacknowledged.remove(&id);
    }
}
