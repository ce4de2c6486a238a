//! Keeps the cache to its size, with the clock algorithm: each visit takes a partition's mark of
//! recent use, or its state if it has no mark.

use edgeward_cluster::View;
use edgeward_partition::Partition;

use crate::partitions::{Index, Partitions, Work};
use crate::scheduler::STEP;
use crate::traffic::Traffic;

#[derive(Default)]
pub(super) struct Evictor {
    hand: u32,
    /// How many partitions it has visited since it last rested.
    visited: usize,
}

impl Evictor {
    /// Visits a few partitions, and returns whether it should go on. It rests after going round
    /// once, so that a state that is in use gets its mark back.
    pub(super) fn step(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let count = partitions.table().len();
        for _ in 0..STEP {
            if partitions.usage().cache_excess(view) == 0
                || !partitions.has_room_for(Work::Save, view)
                || self.visited >= count
            {
                self.visited = 0;
                return false;
            }
            (self.hand, self.visited) = ((self.hand + 1) % count as u32, self.visited + 1);
            if partitions.run(Index(self.hand), traffic, view, Partition::evict_if_unused) {
                break;
            }
        }
        true
    }
}
