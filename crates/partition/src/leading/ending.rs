//! How near a leader's partition is to its end, and whether the directory has heard of that.
//!
//! An issued name may retire long after it has finished, since results, watches and backups all put that
//! off. So its epitaph is due as soon as it finishes. A restore may still revive it, and then takes the
//! epitaph back. It is due once more at retirement, because a directory that is rebuilt keeps no epitaphs.

use edgeward_cluster::View;
use edgeward_store::{Stage, State, Version};

use crate::core::Core;

/// As of the last slot that was applied. Every leader has one, so it takes only four bytes.
#[derive(Default)]
pub(super) struct Ending {
    stage: Stage,
    epitaph: Epitaph,
    /// The low bits of the version at which it last finished. They tell that end from a revival soon after.
    end: u16,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Epitaph {
    #[default]
    None,
    ToPut,
    Put,
    ToDelete,
}

impl Ending {
    #[inline]
    pub(super) fn stage(&self) -> Stage {
        self.stage
    }

    /// Returns whether the name has just finished, retired after that, or been revived.
    #[inline]
    pub(super) fn observe(&mut self, state: &State) -> bool {
        let was_finished = matches!(self.epitaph, Epitaph::ToPut | Epitaph::Put);
        let before = (std::mem::replace(&mut self.stage, state.stage()), self.end);
        let version = state.version().0 as u16;
        match (was_finished, state.is_finished()) {
            (false, false) => return false,
            (true, true) if before == (self.stage, version) => return false,
            (_, true) => (self.epitaph, self.end) = (Epitaph::ToPut, version),
            (true, false) => self.epitaph = Epitaph::ToDelete,
        }
        true
    }

    /// The directory's epitaphs agree with the state at `version`. Returns whether that was awaited.
    pub(super) fn on_recorded(&mut self, version: Version) -> bool {
        self.epitaph = match (self.epitaph, version.0 as u16 == self.end) {
            (Epitaph::ToPut, true) => Epitaph::Put,
            (Epitaph::ToDelete, false) => Epitaph::None,
            _ => return false,
        };
        true
    }

    /// Whether the directory must be told, lest a backup bring the name back when its birth zone is lost.
    #[inline]
    pub(super) fn is_epitaph_due(&self, core: &Core, view: View) -> bool {
        matches!(self.epitaph, Epitaph::ToPut | Epitaph::ToDelete)
            && is_away_within_lifetime(core, view)
    }
}

fn is_away_within_lifetime(core: &Core, view: View) -> bool {
    let Some(name) = core.descriptor().issued_name() else { return false };
    let birth_zone = view.topology().zone_named(name.zone).map(|zone| zone.id);
    let mut members = core.leader().configuration().members().iter();
    name.ends_ms() > view.surely_past_ms()
        && members.all(|member| view.zone_of(member.node) != birth_zone)
}
