//! Measures how late the machine wakes the node's thread.
//!
//! **Only a timer that falls due between two turns counts,** so the node's own turns add nothing.

use std::time::Duration;

/// A nap, the timer's slack and the connections' tasks may take this long on any machine.
const USUAL_US: u64 = 1000;

#[derive(Default)]
pub(super) struct Wakes {
    /// When the last turn ended, until the next timer falls due.
    idle_from_us: Option<u64>,
    count: u64,
    late_us: u64,
}

impl Wakes {
    pub(super) fn on_turn(&mut self, due_us: u64, start_us: u64) {
        if self.idle_from_us.take_if(|_| due_us <= start_us).is_some_and(|at| at <= due_us) {
            self.count += 1;
            self.late_us += (start_us - due_us).saturating_sub(USUAL_US);
        }
    }

    pub(super) fn on_turn_ended(&mut self, end_us: u64) {
        self.idle_from_us = Some(end_us);
    }

    /// The mean since the last call, if there was a timer to tell by.
    pub(super) fn take_mean(&mut self) -> Option<Duration> {
        let (late_us, count) = (std::mem::take(&mut self.late_us), std::mem::take(&mut self.count));
        late_us.checked_div(count).map(Duration::from_micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_counts_unless_a_turn_has_made_it_late() {
        let mean = |turns: &[[u64; 3]]| {
            let mut wakes = Wakes::default();
            for [ended_ms, due_ms, start_ms] in turns {
                wakes.on_turn_ended(1000 * ended_ms);
                wakes.on_turn(1000 * due_ms, 1000 * start_ms);
            }
            wakes.take_mean().map(|it| it.as_millis())
        };
        assert_eq!(mean(&[[0, 20, 29], [30, 50, 40], [41, 50, 50]]), Some(4));
        assert_eq!(mean(&[[29, 20, 30]]), None);
    }
}
