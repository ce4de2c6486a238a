//! Gives a node that was added its share of its zone's replicas.
//!
//! Nothing else would: a leader keeps its members for as long as they work. Only added nodes are
//! filled like this, because founding ones are in copysets, which an even count would break up.

use edgeward_cluster::{Swap, View, choose_newcomer};
use edgeward_partition::{Input, Partition, Rebalance};
use edgeward_topology::NodeId;

use crate::partitions::{Index, Partitions};
use crate::traffic::Traffic;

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
    pub(crate) fn spread(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) {
        let Some((newcomer, gap)) = choose_newcomer(traffic.rng(), view) else { return };
        let nodes = view.topology().zone(view.zone()).nodes.len() as u32;
        let most = SWAPS_PER_SECOND.saturating_sub(partitions.usage().background_moves());
        let mut swaps = gap.div_ceil(4 * nodes).min(most);
        for _ in 0..partitions.table().len().min(LOOKS_PER_SECOND) {
            if swaps == 0 {
                return;
            }
            self.hand = (self.hand + 1) % partitions.table().len() as u32;
            if let Some(swap) = choose_swap(&partitions.table()[Index(self.hand)], newcomer, view) {
                partitions.handle(
                    Index(self.hand),
                    Input::Rebalance(Rebalance::Follower(swap)),
                    traffic,
                    view,
                );
                swaps -= 1;
            }
        }
    }
}

fn choose_swap(partition: &Partition, newcomer: NodeId, view: View) -> Option<Swap> {
    let is_free = !partition.leader_summary(view.now())?.is_reconfiguring;
    let leader =
        partition.replica().leader().filter(|_| is_free && partition.is_fully_replicated(view))?;
    Swap::choose(leader.configuration(), newcomer, view)
}
