//! What a group remembers for the receipts that come after their leases have ended.
//!
//! **The rule: a late receipt cancels no keys that a later batch still owed.** Its consumer skips a `state` that is older
//! than what another has stored meanwhile, so it does not have those keys.

use std::collections::BTreeMap;

use edgeward_paxos::PartitionId;
use edgeward_store::feed::{Owed, Point, Position, Stretch};

use super::memory::map_bytes;

/// Invariant: it has only partitions that this node leads, and that have a backlog.
#[derive(Default)]
pub(super) struct Latecomers {
    /// The last consumer that was lent records while keys were owed, how far those went, and from which key.
    owing: BTreeMap<PartitionId, (u64, Point, Owed)>,
    /// The earliest loan that came back unacknowledged: when it was read, and the partition's last point then.
    unacknowledged: BTreeMap<PartitionId, (u64, Point)>,
}

impl Latecomers {
    pub(super) fn on_lent(&mut self, consumer: u64, stretches: &super::draft::Stretches) {
        let mut lent = BTreeMap::new();
        for (id, _, stretch) in stretches {
            let owed = Stretch::owed_before_page(stretch);
            let (_, point, least) =
                lent.entry(*id).or_insert((consumer, Point::default(), Owed::Nothing));
            (*point, *least) = (stretch.through.point, owed.min(least.clone()));
        }
        self.owing.extend(lent.into_iter().filter(|(_, it)| it.2 != Owed::Nothing));
    }

    /// How far this consumer's receipt brings the group.
    pub(super) fn judge(&self, (consumer, id): (u64, PartitionId), position: Position) -> Position {
        match self.owing.get(&id) {
            Some((other, point, owed)) if *other != consumer && *point > position.point => {
                Position { owed: position.owed.min(owed.clone()), ..position }
            }
            _ => position,
        }
    }

    pub(super) fn on_unacknowledged(&mut self, id: PartitionId, read: (u64, Point)) {
        self.unacknowledged.entry(id).or_insert(read);
    }

    /// A time before which the group now lacks nothing of the partition, if this is news.
    pub(super) fn on_acknowledged(&mut self, id: PartitionId, position: &Position) -> Option<u64> {
        if self.owing.get(&id).is_some_and(|it| Position::at(it.1) <= *position) {
            self.owing.remove(&id);
        }
        let (read_ms, _) =
            *self.unacknowledged.get(&id).filter(|it| Position::at(it.1) <= *position)?;
        self.unacknowledged.remove(&id);
        Some(read_ms)
    }

    pub(super) fn memory(&self) -> usize {
        map_bytes(&self.owing) + map_bytes(&self.unacknowledged)
    }

    pub(super) fn forget(&mut self, id: PartitionId) {
        self.owing.remove(&id);
        self.unacknowledged.remove(&id);
    }
}
