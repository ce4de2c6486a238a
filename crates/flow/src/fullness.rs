//! Tells a node whose thread is full of work from one that is only delayed.
//!
//! Delays cannot tell, since a pause of the machine or of a follower looks like a queue. The thread's CPU time can:
//! a full node has long turns that follow one another, and a delayed one has short turns with gaps between them.

use std::time::Duration;

/// A node is full from when an input waits this long for its thread's work, until that is less than the second.
/// Its streams' windows hold it between the two for as long as they offer too much.
const FULL: Duration = Duration::from_micros(3000);
const RELIEVED: Duration = Duration::from_micros(900);

/// Whether fewer calls would shorten a node's delay. Until that has been measured, it is taken that they would.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fullness {
    has_spare_time: bool,
}

impl Fullness {
    /// How often to measure. One pause, and the long turn after it, must not fill a period.
    pub const PERIOD_US: u64 = 200_000;

    /// `busy` is the share of the period for which the thread ran, times the CPU time of a mean turn.
    pub fn on_period(&mut self, busy: Duration) {
        self.has_spare_time = busy < if self.has_spare_time { FULL } else { RELIEVED };
    }

    /// Whether the node could serve more than it does.
    pub fn has_spare_time(self) -> bool {
        self.has_spare_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_been_full_counts_as_that_until_its_turns_are_short_again() {
        let mut fullness = Fullness::default();
        let spare = [2000, 500, 2000, 4000, 2000, 500].map(|busy_us| {
            fullness.on_period(Duration::from_micros(busy_us));
            fullness.has_spare_time()
        });
        assert_eq!(spare, [false, true, true, false, false, true]);
    }
}
