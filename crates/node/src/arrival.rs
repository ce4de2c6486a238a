//! When an operator's word for a volume that has come from another host may take effect.
//!
//! The former host may have a seal, and a copy of the volume that matches it. A run that does without a mate's report is
//! unseen by that mate, which would go on attesting the seal. **So no run does without one until the volume has *settled*:
//! every seal elsewhere has lapsed, and keepers in other zones, if it has such, hold a mark that the copy lacks.**
//! A start under a lapsed seal needs either its mates or those keepers.

use std::time::Duration;

use edgeward_cluster::{Instant, View, has_far_keepers};
use edgeward_paxos::{SEAL_LAPSES_AFTER, Standing};
use edgeward_storage::Lsn;

/// The two hosts' clocks may run at different rates.
const MARGIN: Duration = Duration::from_secs(1);

pub(crate) struct Arrival {
    /// The earliest time at which it settles, unless it has.
    settles_at: Option<Instant>,
    holds_word: bool,
}

impl Arrival {
    pub(crate) fn new(may_have_moved: bool, now: Instant) -> Self {
        let settles_at = may_have_moved.then(|| now + SEAL_LAPSES_AFTER + MARGIN);
        Self { settles_at, holds_word: false }
    }

    pub(crate) fn has_settled(&self) -> bool {
        self.settles_at.is_none()
    }

    pub(crate) fn holds_word(&self) -> bool {
        self.holds_word
    }

    pub(crate) fn hold_word(&mut self) {
        self.holds_word = true;
    }

    /// Whether a word takes effect now.
    pub(crate) fn take_word(&mut self, view: View) -> bool {
        let is_listed = || view.standing() == Standing::Current && view.marks().listed() > Lsn(0);
        self.settles_at.take_if(|at| *at <= view.now() && (!has_far_keepers(view) || is_listed()));
        self.has_settled() && std::mem::take(&mut self.holds_word)
    }
}
