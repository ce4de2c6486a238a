//! Notices that a wait makes no progress, although no loss was reported.

/// The longest gap between two resends, in checks.
const LONGEST_GAP: u8 = 16;

/// How many checks in a row have found the same wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Stall(u8);

impl Stall {
    pub(super) fn on_progress(&mut self) {
        self.0 = 0;
    }

    /// Returns whether to resend. That is at the second check, so after one whole period with no
    /// progress, and then ever more rarely: a slow link or disk must not be given more to do.
    pub(super) fn check(&mut self, is_waiting: bool) -> bool {
        self.0 = match self.0 + 1 {
            _ if !is_waiting => 0,
            checks if checks == 2 * LONGEST_GAP => LONGEST_GAP,
            checks => checks,
        };
        self.0 > 1 && self.0.is_power_of_two()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resends_grow_rarer_and_never_end() {
        let mut stall = Stall::default();
        let due = Vec::from_iter((1..70).filter(|_| stall.check(true)));
        assert_eq!(due, [2, 4, 8, 16, 32, 48, 64]);
    }
}
