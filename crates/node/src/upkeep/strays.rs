//! Brings a partition that has moved back into a team, once it has stayed put.
//!
//! A move copies as little as it can, so the heir inherits strangers for followers. If it kept
//! them, every node would in time share partitions with every other, and frames would be thin.

use crate::context::Context;
use crate::partition::Partitions;

const STRAYS_PER_SECOND: u32 = 32;

/// Called once a second. Each arrival is looked at once, so this can never fight another rule.
pub(super) fn gather(partitions: &mut Partitions, cx: &mut Context) {
    if cx.is_in_storm() {
        return;
    }
    for _ in cx.background_plans..STRAYS_PER_SECOND {
        let (now, stay) = (cx.now(), cx.settings.team_after);
        let Some((since, index)) = cx.strays.pop_front_if(|(since, _)| now - *since >= stay) else {
            return;
        };
        partitions[index].join_team(since, cx);
    }
}
