//! Gives a node that was added its share of its zone's replicas.
//!
//! Nothing else would: a leader keeps its members for as long as they work. Only added nodes are
//! filled like this, because founding ones are in copysets, which an even count would break up.

use crate::context::{Context, Index};
use crate::partition::Partitions;
use crate::placement::{Swap, choose_newcomer};

const SWAPS_PER_SECOND: u32 = 64;
const LOOKS_PER_SECOND: usize = 4096;

#[derive(Default)]
pub(crate) struct Spreader {
    /// Where the search for partitions goes on.
    hand: u32,
}

impl Spreader {
    /// Called once a second. Each call closes only part of the gap, because counts are known late,
    /// and every leader of the zone is doing the same.
    pub(crate) fn spread(&mut self, partitions: &mut Partitions, cx: &mut Context) {
        let Some((newcomer, gap)) = choose_newcomer(cx) else { return };
        let nodes = cx.catalog.topology.zone(cx.zone).nodes.len() as u32;
        let most = SWAPS_PER_SECOND.saturating_sub(cx.background_reconfigurations);
        let mut swaps = gap.div_ceil(4 * nodes).min(most);
        for _ in 0..partitions.len().min(LOOKS_PER_SECOND) {
            if swaps == 0 {
                return;
            }
            self.hand = (self.hand + 1) % partitions.len() as u32;
            let partition = &mut partitions[Index(self.hand)];
            let current = partition.configuration_if_movable(cx);
            if let Some(swap) = current.and_then(|current| Swap::choose(current, newcomer, cx)) {
                partition.start_swap(swap, cx);
                swaps -= 1;
            }
        }
    }
}
