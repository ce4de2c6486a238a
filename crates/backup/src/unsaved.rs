//! A partition that a trail has and its backup lacks: had it ended by then, or was it born later?
//!
//! **The rule: it is left out only if all that the trail has of it was filed before the backup began.** A record's
//! own date may be a leader's guess, and a backup's that of its machine. Whatever rests on either is named.

/// A backup's machine was fast if the backup lacks a change from so long before its start.
const FAST_BY_MS: u64 = 60_000;

/// What dates such a partition's last life.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unsaved {
    /// When it last began afresh, if the trail has that.
    born_ms: Option<u64>,
    /// The date of the last file that has any record of it.
    filed_ms: u64,
}

/// When the backup began.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    /// By its own word.
    pub(crate) claimed_ms: u64,
    /// No later than that, nor than any change which it lacks.
    pub(crate) at_ms: u64,
    pub(crate) is_agreed: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Verdict {
    pub(crate) has_ended: bool,
    pub(crate) is_sure: bool,
}

impl Unsaved {
    /// Takes one of its records, with its date if it is a birth.
    pub(crate) fn note(&mut self, file_ms: u64, born_ms: Option<u64>) {
        (self.born_ms, self.filed_ms) = (self.born_ms.max(born_ms), self.filed_ms.max(file_ms));
    }

    pub(crate) fn judge(self, start: Start, now_ms: u64) -> Verdict {
        if self.born_ms.is_none_or(|it| it >= start.at_ms) {
            return Verdict { has_ended: false, is_sure: true };
        }
        let was_fast = start.claimed_ms > now_ms.min(start.at_ms + FAST_BY_MS);
        let has_ended = self.filed_ms < start.at_ms && !was_fast;
        Verdict { has_ended, is_sure: has_ended && start.is_agreed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it has ended, and whether that is sure. It is now 900, and the backup lacks a change from 850.
    fn judge(born_ms: u64, filed_ms: u64, (at_ms, is_agreed): (u64, bool)) -> (bool, bool) {
        let mut unsaved = Unsaved::default();
        unsaved.note(born_ms, Some(born_ms));
        unsaved.note(filed_ms, None);
        let Verdict { has_ended, is_sure } =
            unsaved.judge(Start { claimed_ms: at_ms, at_ms: at_ms.min(850), is_agreed }, 900);
        (has_ended, is_sure)
    }

    #[test]
    fn right_clocks_leave_no_doubt() {
        assert_eq!(judge(100, 200, (500, true)), (true, true));
        assert_eq!(judge(600, 700, (500, true)), (false, true));
    }

    #[test]
    fn a_birth_that_a_slow_leader_has_dated_is_kept() {
        assert_eq!(judge(100, 700, (500, true)), (false, false));
    }

    #[test]
    fn nothing_is_left_out_unnamed_by_a_machines_clock() {
        assert_eq!(judge(600, 700, (5000, false)), (false, false));
        assert_eq!(judge(600, 700, (800, false)), (true, false));
    }
}
