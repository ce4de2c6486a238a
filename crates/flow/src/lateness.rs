//! Allows for a node whose thread is starved, so that its answers are in time.

/// A node counts as starved from a turn that is this late, until its turns have been timely for a while.
const STARVED_US: u64 = 50_000;
const TIMELY_US: u64 = 15_000;
const RECOVERY_US: u64 = 200_000;
/// It may have recovered only because its clients held their calls back. This long will show that.
const PROBATION_US: u64 = 1_000_000;
/// A call waits for a turn at each step: to be read, to be refused or timed out, and to be answered.
/// The next of those may also be far later than any so far.
const WAITS_PER_CALL: u64 = 8;
/// The calls that came while a node stood still are read within this time.
const BACKLOG_US: u64 = 300_000;
/// Such a call may be overdue, or may only just have come. It gets this long.
const LAST_CHANCE_MS: u32 = 250;

/// How late a node's turns have lately been. It fades by half of the time that passes, and no longer
/// counts once the node has shown that it is not starved.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    late_us: u64,
    /// When a turn was last as late as that.
    peaked_us: u64,
    updated_us: u64,
    starved_until_us: u64,
}

impl Lateness {
    /// A turn that was due at `due_us` begins.
    pub fn on_turn(&mut self, due_us: u64, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        let late_us = now_us.saturating_sub(due_us);
        self.late_us = self.late_us.saturating_sub(elapsed_us / 2).max(late_us);
        if late_us == self.late_us {
            self.peaked_us = now_us;
        }
        if late_us >= if due_us < self.starved_until_us { TIMELY_US } else { STARVED_US } {
            self.starved_until_us = now_us + RECOVERY_US;
        } else if !self.may_be_starved() {
            self.late_us = self.late_us.min(STARVED_US);
        }
    }

    /// What remains of the timeout of a request that has just been read. It has waited in its
    /// socket, and so will its answer. A quarter remains, unless the wait alone may have used that up.
    pub fn time_left_ms(&self, timeout_ms: u32) -> u32 {
        let late_ms = u32::try_from(self.late_us / 1000).unwrap_or(u32::MAX);
        let left_ms = timeout_ms - late_ms.saturating_mul(2).min(timeout_ms / 4 * 3);
        let is_reading_backlog = self.updated_us.abs_diff(self.peaked_us) < BACKLOG_US;
        let waited_ms = if is_reading_backlog { late_ms } else { 0 };
        left_ms.min(timeout_ms.saturating_sub(waited_ms).max(LAST_CHANCE_MS))
    }

    /// The time that a call needs at this lateness. It is zero only if the node is not starved.
    pub(crate) fn min_time_ms(&self) -> u32 {
        let is_starved = self.updated_us < self.starved_until_us;
        let needed_ms = (WAITS_PER_CALL * self.late_us / 1000).try_into().unwrap_or(u32::MAX);
        if is_starved { needed_ms.max(1) } else { 0 }
    }

    /// Whether the node is starved, or has been so lately that it may still be.
    pub(crate) fn may_be_starved(&self) -> bool {
        self.starved_until_us > 0 && self.updated_us < self.starved_until_us + PROBATION_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_counts_twice_and_fades() {
        let mut lateness = Lateness::default();
        lateness.on_turn(0, 200_000);
        assert_eq!([1000, 400].map(|it| lateness.time_left_ms(it)), [600, 100]);
        lateness.on_turn(600_000, 600_000);
        assert_eq!(lateness.time_left_ms(1000), 1000);
    }

    #[test]
    fn an_hours_freeze_is_forgotten_after_two_timely_seconds() {
        let (mut lateness, thawed_us) = (Lateness::default(), 3_600_000_000);
        lateness.on_turn(0, thawed_us);
        assert_eq!(lateness.time_left_ms(1000), 250);
        (thawed_us..thawed_us + 2_000_000).step_by(10_000).for_each(|it| lateness.on_turn(it, it));
        assert_eq!(lateness.time_left_ms(1000), 1000);
    }

    #[test]
    fn a_call_that_may_have_waited_through_a_freeze_gets_no_quarter_on_top() {
        let mut lateness = Lateness::default();
        lateness.on_turn(0, 7_900_000);
        assert_eq!([4000, 8000, 9000].map(|it| lateness.time_left_ms(it)), [250, 250, 1100]);
        lateness.on_turn(8_400_000, 8_400_000);
        assert_eq!(lateness.time_left_ms(8000), 2000);
    }

    #[test]
    fn a_node_asks_for_more_time_only_while_it_is_starved() {
        let mut lateness = Lateness::default();
        lateness.on_turn(0, STARVED_US - 1);
        assert_eq!(lateness.min_time_ms(), 0);
        lateness.on_turn(STARVED_US, 3_000_000);
        assert!(lateness.min_time_ms() > 3000);
        lateness.on_turn(3_000_000 + RECOVERY_US, 3_000_000 + RECOVERY_US);
        assert_eq!(lateness.min_time_ms(), 0);
    }
}
