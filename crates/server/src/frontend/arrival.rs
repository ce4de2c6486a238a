//! When a watcher came, which decides whether it may see what a deleted partition held.
//!
//! **The rule: a date is compared only with one from the same clock, and never with a guess.**

use edgeward_store::Date;

use crate::NodeHandle;

/// A watcher came no later than either of these. The default is one that has always been there.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrival {
    at_ms: u64,
    counted_ms: u64,
}

impl Arrival {
    pub(super) fn now(handle: &NodeHandle) -> Self {
        Self::at(date_now(handle))
    }

    fn at(date: Date) -> Self {
        match date {
            Date::At(at_ms) => Self { at_ms, counted_ms: at_ms },
            // That is from a node which knows of no time at all.
            Date::Counted(0) => Self { at_ms: u64::MAX, counted_ms: u64::MAX },
            Date::Counted(counted_ms) => Self { at_ms: u64::MAX, counted_ms },
        }
    }

    /// It came when its token was made, or by the time that it called, whatever the token says.
    pub(super) fn with_token(self, issued_ms: u64) -> Self {
        Self { at_ms: self.at_ms.min(issued_ms), counted_ms: self.counted_ms.min(issued_ms) }
    }

    pub(super) fn is_after(self, date: Date) -> bool {
        match date {
            Date::At(at_ms) => at_ms < self.at_ms,
            Date::Counted(counted_ms) => counted_ms < self.counted_ms,
        }
    }
}

pub(super) fn date_now(handle: &NodeHandle) -> Date {
    match handle.has_agreed_time() {
        true => Date::At(handle.unix_ms()),
        false => Date::Counted(handle.reached_ms().unwrap_or(0)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_whose_time_lags_takes_no_new_token_for_an_old_one() {
        let arrival = Arrival::at(Date::Counted(1000)).with_token(9000);
        assert!(arrival.is_after(Date::At(5000)));
        assert!(!arrival.is_after(Date::At(9000)));
    }

    #[test]
    fn nor_one_that_called_before_a_deletion_for_a_later_one() {
        let arrival = Arrival::at(Date::Counted(1000)).with_token(9000);
        assert!(!arrival.is_after(Date::Counted(1500)));
        assert!(arrival.is_after(Date::Counted(500)));
    }

    #[test]
    fn a_token_from_the_future_counts_from_its_call() {
        assert!(!Arrival::at(Date::At(1000)).with_token(9000).is_after(Date::At(5000)));
    }
}
