//! Grades a node's machine by how late it wakes the node's thread.
//!
//! **The grade does not depend on the node's work,** so one that has given its leaders away does not seem cured.
//! It is a mean over a minute, since a machine's last few seconds say little of its next, and leaders that went by
//! those would never rest. A hypervisor's steal is mostly such lateness. See `journal/one-rule-for-slowness.md`.

use std::time::Duration;

use edgeward_schema::Hindrance;

/// A mean of this much has the first grade.
const FIRST_GRADE_US: f32 = 16.0;
/// From this grade on, late wakes set the p99 of a node's writes. It takes about a third stolen.
pub(crate) const STARVED_GRADE: u8 = 4;
/// A second counts for no more, so that it takes several pauses to earn that.
const MOST: Duration = Duration::from_micros(1920);
const FADING_SECONDS: f32 = 60.0;
/// After so many seconds in a row under the first grade, the cause is gone.
const WELL_SECONDS: u8 = 20;

#[derive(Default)]
pub(crate) struct Wakes {
    mean_us: f32,
    well_seconds: u8,
}

impl Wakes {
    pub(crate) fn on_second(&mut self, late: Duration) {
        let late_us = late.min(MOST).as_micros() as f32;
        self.mean_us += (late_us - self.mean_us) / FADING_SECONDS;
        self.well_seconds =
            if late_us < FIRST_GRADE_US { self.well_seconds.saturating_add(1) } else { 0 };
        if self.well_seconds >= WELL_SECONDS {
            self.mean_us = late_us;
        }
    }

    /// A starved machine makes the same work into more, so its thread does not count as full.
    pub(crate) fn hindrance(&self, is_full: bool) -> Hindrance {
        let grade =
            ((2.0 * self.mean_us / FIRST_GRADE_US).log2() as u8).min(Hindrance::WORST_GRADE);
        if is_full && grade < STARVED_GRADE {
            Hindrance::OwnWork
        } else {
            Hindrance::LateWakes(grade)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_lateness_is_graded_and_one_long_pause_is_no_starvation() {
        let after = |seconds, late_us, is_full| {
            let mut wakes = Wakes::default();
            (0..seconds).for_each(|_| wakes.on_second(Duration::from_micros(late_us)));
            wakes.hindrance(is_full)
        };
        let grades = [0, 10, 40, 200, 9000].map(|late_us| after(100, late_us, false));
        assert_eq!(grades, [0, 0, 2, 4, Hindrance::WORST_GRADE].map(Hindrance::LateWakes));
        assert_eq!(after(2, 4_000_000, false), Hindrance::LateWakes(STARVED_GRADE - 2));
        let if_full = [40, 200].map(|late_us| after(100, late_us, true));
        assert_eq!(if_full, [Hindrance::OwnWork, Hindrance::LateWakes(4)]);
    }

    #[test]
    fn a_machine_that_is_starved_by_turns_keeps_its_grade_until_it_is_well() {
        let mut wakes = Wakes::default();
        let mut after = |seconds, late_us| {
            (0..seconds).for_each(|_| wakes.on_second(Duration::from_micros(late_us)));
            wakes.hindrance(false)
        };
        after(60, 300);
        for _ in 0..10 {
            assert_eq!([after(30, 40), after(30, 300)], [Hindrance::LateWakes(STARVED_GRADE); 2]);
        }
        assert_eq!(after(WELL_SECONDS, 5), Hindrance::LateWakes(0));
    }
}
