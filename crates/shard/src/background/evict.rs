//! Keeps the cache to its size, with the clock algorithm: each visit takes a partition's mark of
//! recent use, or its state if it has no mark. It also keeps unapplied slots to their share, by
//! having them offloaded.

use edgeward_cluster::View;
use edgeward_partition::{Input, Partition};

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
            let usage = partitions.usage();
            let (must_evict, must_offload) =
                (usage.cache_excess(view) > 0, usage.must_offload(view));
            if !(must_evict || must_offload)
                || !partitions.has_room_for(Work::Save, view)
                || self.visited >= count
            {
                self.visited = 0;
                return false;
            }
            (self.hand, self.visited) = ((self.hand + 1) % count as u32, self.visited + 1);
            let index = Index(self.hand);
            if must_offload && partitions.table()[index].unapplied_bytes() > 0 {
                partitions.handle(index, Input::Offload, traffic, view);
            }
            if must_evict && partitions.run(index, traffic, view, Partition::evict_if_unused) {
                break;
            }
        }
        true
    }
}
