//! Decides how many of the repairs that wait may start.

use std::time::Duration;

use crate::context::{Context, Priority};
use crate::partition::Partitions;
use crate::time::ms;
use crate::{Instant, Phase};

const REPAIRS_PER_FLUSH: usize = 32;
/// Routine repairs start while fewer reconfigurations than this are under way. Those that replace a
/// lost disk have room beyond that, which the others cannot take.
const MAX_ROUTINE_RECONFIGURATIONS: u32 = 64;
const MAX_DISK_LOST_RECONFIGURATIONS: u32 = 192;
const MAX_BACKGROUND_RECONFIGURATIONS: u32 = 256;
/// An overloaded node starts routine repairs this far apart. Each needs a snapshot, and the next
/// false alarm may undo it. None at all would leave a pin or a drain undone for as long as the
/// overload lasts.
const OVERLOADED_SPACING: Duration = ms(500);

#[derive(Default)]
pub(crate) struct Repairs {
    /// When an overloaded node may next start a routine one.
    routine_at: Instant,
}

impl Repairs {
    pub(crate) fn start(&mut self, partitions: &mut Partitions, cx: &mut Context) {
        let is_staying = cx.phase != Phase::Leaving && cx.catalog.topology.is_active(cx.me.node);
        let (now, is_sparing) = (cx.now(), is_staying && cx.is_overloaded());
        for _ in 0..REPAIRS_PER_FLUSH {
            let least = match cx.background_reconfigurations {
                ..MAX_ROUTINE_RECONFIGURATIONS if !is_sparing || now >= self.routine_at => {
                    Priority::Routine
                }
                ..MAX_DISK_LOST_RECONFIGURATIONS => Priority::DiskLost,
                MAX_DISK_LOST_RECONFIGURATIONS..MAX_BACKGROUND_RECONFIGURATIONS => {
                    Priority::Critical
                }
                MAX_BACKGROUND_RECONFIGURATIONS.. => return,
            };
            let Some((line, index)) = cx.to_repair.next(least, cx.is_in_storm(), now) else {
                return;
            };
            let reconfigurations = cx.background_reconfigurations;
            partitions[index].start_repair(line, cx);
            if line == Priority::Routine && cx.background_reconfigurations > reconfigurations {
                self.routine_at = now + OVERLOADED_SPACING;
            }
        }
    }
}
