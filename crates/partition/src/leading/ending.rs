//! How near a leader's partition is to its end, and whether the directory has heard of that.
//!
//! An issued name may retire long after it has finished, since results, watches and backups all put that
//! off. So its epitaph is due as soon as it finishes. Below level 4 a restore may still revive it, and
//! then takes the epitaph back. It is due once more at retirement, because a rebuilt directory keeps none.
//!
//! A name that ends in its birth zone leaves one only if a backup has it, since nothing else could bring it back.
//! That zone must go on answering while it is cut off, so there the epitaph comes before the retirement alone.

use edgeward_cluster::View;
use edgeward_schema::Note;
use edgeward_store::{Command, Level, NoteHash, Stage, State, Version};

use crate::core::Core;

/// As of the last slot that was applied. Every leader has one, so it takes only six bytes.
#[derive(Default)]
pub(super) struct Ending {
    stage: Stage,
    epitaph: Epitaph,
    /// The low bits of the version at which it last finished. They tell that end from a revival soon after.
    end: u16,
    /// Whether a backup had it by then.
    is_backed_up: bool,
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
            (_, true) => {
                (self.epitaph, self.end) = (Epitaph::ToPut, version);
                self.is_backed_up = is_backed_up(state);
            }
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
            && (is_away(core, view) == Some(true) || self.is_epitaph_due_from_home(core, view))
    }

    /// The same, for a name that has a member in its birth zone.
    pub(super) fn is_epitaph_due_from_home(&self, core: &Core, view: View) -> bool {
        (self.is_backed_up && matches!(self.epitaph, Epitaph::ToPut | Epitaph::ToDelete))
            && (self.stage != Stage::Retired && view.catalog().level >= Level::FOURTH)
            && !view.catalog().is_closed(core.descriptor().keyspace)
            && is_away(core, view) == Some(false)
    }
}

/// What must be committed before a backup may read the partition. Its head must be loaded.
pub(super) fn before_backup(core: &Core, view: View) -> Option<Command> {
    core.descriptor().issued_name().filter(|_| view.catalog().level >= Level::FOURTH)?;
    let state = core.content().cached().filter(|it| !it.is_finished() && !is_backed_up(it))?;
    let note = Note { is_backed_up: true, ..Note::decode(state.note()).ok()? };
    Some(Command::Annotate { replaces: NoteHash::of(state.note()), note: note.encode() })
}

#[cold]
fn is_backed_up(state: &State) -> bool {
    !state.restore_marks().is_empty() || Note::decode(state.note()).is_ok_and(|it| it.is_backed_up)
}

/// `None` unless it is an issued name within its lifetime.
fn is_away(core: &Core, view: View) -> Option<bool> {
    let name = core.descriptor().issued_name()?;
    let birth_zone = view.topology().zone_named(name.zone).map(|zone| zone.id);
    let mut members = core.leader().configuration().members().iter();
    (name.ends_ms() > view.surely_past_ms())
        .then(|| members.all(|member| view.zone_of(member.node) != birth_zone))
}
