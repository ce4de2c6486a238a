//! Brings an off-copyset partition back into a copyset, once it has stayed put.
//!
//! A move snapshots as little as it can, so the transferee inherits strangers for followers. If it
//! kept them, every node would in time share partitions with every other, and frames would be thin.

use crate::context::Context;
use crate::partition::Partitions;

const REJOINS_PER_SECOND: u32 = 32;

/// Called once a second. Each arrival is looked at once, so this can never fight another rule.
pub(super) fn gather(partitions: &mut Partitions, cx: &mut Context) {
    if cx.is_in_storm() {
        return;
    }
    for _ in cx.background_reconfigurations..REJOINS_PER_SECOND {
        let (now, stay) = (cx.now(), cx.settings.copyset_after);
        let Some((since, index)) = cx.off_copyset.pop_front_if(|(since, _)| now - *since >= stay)
        else {
            return;
        };
        partitions[index].join_copyset(since, cx);
    }
}
