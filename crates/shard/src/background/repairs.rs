//! Decides how many of the repairs that wait may start.

use std::time::Duration;

use edgeward_cluster::{Instant, Phase, View, ms};
use edgeward_partition::Priority;

use crate::partitions::Partitions;
use crate::traffic::Traffic;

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
    /// Gives one partition its turn, and says whether any could have one.
    pub(crate) fn step(
        &mut self,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> bool {
        let is_staying =
            *view.phase() != Phase::Leaving && view.topology().is_active(view.me().node);
        let (now, is_sparing) = (view.now(), is_staying && view.is_overloaded(view.me().node));
        let least = match partitions.usage().background_moves() {
            ..MAX_ROUTINE_RECONFIGURATIONS if !is_sparing || now >= self.routine_at => {
                Priority::Routine
            }
            ..MAX_DISK_LOST_RECONFIGURATIONS => Priority::DiskLost,
            MAX_DISK_LOST_RECONFIGURATIONS..MAX_BACKGROUND_RECONFIGURATIONS => Priority::Critical,
            MAX_BACKGROUND_RECONFIGURATIONS.. => return false,
        };
        let reconfigurations = partitions.usage().background_moves();
        let Some(line) = partitions.give_repair_turn(least, traffic, view) else { return false };
        if line == Priority::Routine && partitions.usage().background_moves() > reconfigurations {
            self.routine_at = now + OVERLOADED_SPACING;
        }
        true
    }
}
