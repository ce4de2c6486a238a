//! What a node keeps of each node that it has asked, and of each run that has reported to it.

use super::Moment;
use crate::{Era, Testimony};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Heard {
    Nothing,
    /// Its whole report, or else it is not needed.
    Enough,
    /// It will never report or vote again.
    Removed,
}

/// What one run has said. That the run was sound says nothing of the next, whose disk may have gone back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Statement {
    pub(super) testimony: Testimony,
    pub(super) run: Option<u32>,
    /// When it first reported.
    pub(super) heard_at: Moment,
    /// When the last question was put that it has answered. Nobody need be left to tell of its end.
    pub(super) alive_at: Moment,
    /// When the run was first heard of. It has reported all that it held from then to `testimony.era`.
    pub(super) since: Era,
}

impl Statement {
    pub(super) fn is_alive_at(&self, moment: Moment) -> bool {
        (self.heard_at..=self.alive_at).contains(&moment)
    }
}
