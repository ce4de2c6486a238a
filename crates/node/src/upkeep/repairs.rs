//! Decides how many of the repairs that wait may start.

use std::time::Duration;

use crate::context::{Context, Urgency};
use crate::partition::Partitions;
use crate::time::ms;
use crate::{Instant, Phase};

const REPAIRS_PER_FLUSH: usize = 32;
/// Routine repairs start while fewer plans than this are under way. Those that replace a lost disk
/// have room beyond that, which the others cannot take.
const MAX_ROUTINE_PLANS: u32 = 64;
const MAX_DISK_LOST_PLANS: u32 = 192;
const MAX_BACKGROUND_PLANS: u32 = 256;
/// A strained node starts routine repairs this far apart. Each is a copy, and the next false alarm
/// may undo it. None at all would leave a pin or a drain undone for as long as the strain lasts.
const STRAINED_SPACING: Duration = ms(500);

#[derive(Default)]
pub(crate) struct Repairs {
    /// When a strained node may next start a routine one.
    routine_at: Instant,
}

impl Repairs {
    pub(crate) fn start(&mut self, partitions: &mut Partitions, cx: &mut Context) {
        let is_staying = cx.phase != Phase::Leaving && cx.catalog.topology.is_active(cx.me.node);
        let (now, is_sparing) = (cx.now(), is_staying && cx.is_strained());
        for _ in 0..REPAIRS_PER_FLUSH {
            let least = match cx.background_plans {
                ..MAX_ROUTINE_PLANS if !is_sparing || now >= self.routine_at => Urgency::Routine,
                ..MAX_DISK_LOST_PLANS => Urgency::DiskLost,
                MAX_DISK_LOST_PLANS..MAX_BACKGROUND_PLANS => Urgency::Critical,
                MAX_BACKGROUND_PLANS.. => return,
            };
            let Some((line, index)) = cx.to_repair.next(least, cx.is_in_storm(), now) else {
                return;
            };
            let plans = cx.background_plans;
            partitions[index].start_repair(line, cx);
            if line == Urgency::Routine && cx.background_plans > plans {
                self.routine_at = now + STRAINED_SPACING;
            }
        }
    }
}
