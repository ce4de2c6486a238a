//! Brings an off-copyset partition back into a copyset, once it has stayed put.
//!
//! A move snapshots as little as it can, so the transferee inherits strangers for followers. If it
//! kept them, every node would in time share partitions with every other, and frames would be thin.

use edgeward_cluster::View;
use edgeward_partition::{Input, Rebalance};

use crate::partitions::Partitions;
use crate::traffic::Traffic;

const REJOINS_PER_SECOND: u32 = 32;

/// Called once a second. Each arrival is looked at once, so this can never fight another rule.
pub(super) fn gather(partitions: &mut Partitions, traffic: &mut Traffic, view: View) {
    if partitions.storm().is_on(view.now()) {
        return;
    }
    for _ in partitions.usage().background_moves()..REJOINS_PER_SECOND {
        let (now, stay) = (view.now(), view.settings().copyset_after);
        let Some((since, index)) = partitions.queues_mut().pop_arrival(stay, now) else {
            return;
        };
        partitions.handle(index, Input::Rebalance(Rebalance::Copyset(since)), traffic, view);
    }
}
