//! What a match may answer once its player has left it.

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::plan::Class;

/// The agreed time may be this far ahead of the lab's clock.
pub(super) const CLOCK_ERROR_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Deletion {
    Unasked,
    InDoubt,
    Confirmed,
}

/// A match whose birth was confirmed, as its player left it.
#[derive(Debug)]
pub(super) struct Played {
    pub(super) class: Class,
    pub(super) name: Bytes,
    pub(super) turns: RangeInclusive<i64>,
    pub(super) deletion: Deletion,
    pub(super) ends_at_ms: u64,
}

impl Played {
    pub(super) fn may_count(&self, counter: &[u8]) -> bool {
        self.deletion != Deletion::Confirmed
            && String::from_utf8_lossy(counter).parse().is_ok_and(|it| self.turns.contains(&it))
    }

    pub(super) fn may_have_finished(&self, now_ms: u64) -> bool {
        self.deletion != Deletion::Unasked || now_ms + CLOCK_ERROR_MS >= self.ends_at_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_match_keeps_its_turns_until_it_is_deleted_or_its_time_is_over() {
        let played = |deletion| Played {
            class: Class::Local,
            name: Bytes::new(),
            turns: 3..=4,
            deletion,
            ends_at_ms: 60_000,
        };
        let (kept, deleted) = (played(Deletion::Unasked), played(Deletion::Confirmed));
        assert_eq!(
            [b"2", b"3", b"4", b"5"].map(|it| kept.may_count(it)),
            [false, true, true, false]
        );
        assert!(!kept.may_have_finished(50_000) && kept.may_have_finished(60_000));
        assert!(!deleted.may_count(b"3") && deleted.may_have_finished(50_000));
        let in_doubt = played(Deletion::InDoubt);
        assert!(in_doubt.may_count(b"3") && in_doubt.may_have_finished(50_000));
    }
}
