//! Remembers a peer's stalls, since a disk that stalls again and again is no better between them.

use std::time::Duration;

use crate::time::Instant;
use crate::timeouts::{NOTABLE_DISK_WAIT, STALLS_RECUR};

/// When a peer last began to report a long wait for its disk.
#[derive(Clone, Copy, Default)]
pub(super) struct Stalls {
    is_waiting: bool,
    last: Option<Instant>,
    before_last: Option<Instant>,
}

impl Stalls {
    /// Takes the wait that the peer's newest frame reports.
    pub(super) fn note(&mut self, disk_wait: Duration, now: Instant) {
        let is_waiting = disk_wait > NOTABLE_DISK_WAIT;
        if is_waiting && !self.is_waiting {
            self.before_last = self.last.replace(now);
        }
        self.is_waiting = is_waiting;
    }

    pub(super) fn recur(self, now: Instant) -> bool {
        self.before_last.is_some_and(|began| now - began < STALLS_RECUR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    #[test]
    fn one_stall_does_not_recur_however_long_it_is_and_two_are_forgotten() {
        let (mut stalls, at) = (Stalls::default(), |seconds: u64| Instant(0) + ms(seconds * 1000));
        (1..9).for_each(|second| stalls.note(ms(second * 1000), at(second)));
        stalls.note(Duration::ZERO, at(9));
        assert!(!stalls.recur(at(9)));
        stalls.note(ms(600), at(10));
        assert!(stalls.recur(at(10)) && !stalls.recur(at(1) + STALLS_RECUR));
    }
}
