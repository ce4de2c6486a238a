//! For how long a new ballot's members may lack data before that counts as trouble.
//!
//! **The grace is for a small partition's new members, and for the others' first answers.** A member that was
//! being filled before the ballot began gets none, or every move and election would hide its lack again.

use edgeward_cluster::{LARGE_BYTES, SETTLING_GRACE, View};

use crate::core::Core;

/// Its end in milliseconds, above a bit for each data member that the ballot has added. Every leader has one.
pub(super) struct Grace(u64);

impl Grace {
    pub(super) const NONE: Self = Self(0);

    /// For the ballot that has just begun.
    pub(super) fn new(core: &Core, view: View) -> Self {
        let (intents, members) = (core.intents(), core.leader().configuration().data_members());
        if !intents.live().flat_map(|it| it.members()).all(|it| view.is_up(*it)) {
            return Self::NONE;
        }
        let added =
            (0..).zip(members).filter(|it| !intents.floor().configuration.holds_data(*it.1));
        let added = added.fold(0, |bits, (at, _)| bits | 1_u16.unbounded_shl(at));
        Self(((view.now() + SETTLING_GRACE).0 / 1000) << u16::BITS | u64::from(added))
    }

    pub(super) fn has_run_out(&self, view: View) -> bool {
        view.now().0 / 1000 >= self.0 >> u16::BITS
    }

    /// Whether the members that lack data will have it in a moment.
    pub(super) fn holds(&self, core: &Core, view: View) -> bool {
        let size = core.content().size();
        // It may be large, if it has not been in memory since the node started.
        let is_unread = core.content().has_head() && size.snapshot_bytes() <= 1;
        let members = (0..).zip(core.leader().configuration().data_members());
        let mut earlier = members.filter(|(at, _)| (self.0 as u16).unbounded_shr(*at) & 1 == 0);
        !self.has_run_out(view)
            && (size.weight() < LARGE_BYTES && !is_unread)
            && !earlier.any(|(_, it)| core.snapshots().is_filling(*it, core.replica()))
    }
}
