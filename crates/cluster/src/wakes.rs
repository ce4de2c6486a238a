//! Grades a node's machine by how late it wakes the node's thread.
//!
//! **The grade does not depend on the node's work,** so one that has given its leaders away does not seem cured.
//! A hypervisor's steal is mostly such lateness. See `journal/one-rule-for-slowness.md`.

use std::time::Duration;

use edgeward_schema::Hindrance;

/// A mean of this much has the first grade.
const FIRST_GRADE_US: f32 = 16.0;
/// From this grade on, late wakes set the p99 of a node's writes. It takes about a third stolen.
pub(crate) const STARVED_GRADE: u8 = 4;
/// A second counts for no more, so that it takes several pauses to earn that.
const MOST: Duration = Duration::from_micros(640);
const FADING_SECONDS: f32 = 12.0;

#[derive(Default)]
pub(crate) struct Wakes {
    mean_us: f32,
}

impl Wakes {
    pub(crate) fn on_second(&mut self, late: Duration) {
        self.mean_us += (late.min(MOST).as_micros() as f32 - self.mean_us) / FADING_SECONDS;
    }

    /// A starved machine makes the same work into more, so its thread does not count as full.
    pub(crate) fn hindrance(&self, is_full: bool) -> Hindrance {
        let grade = (2.0 * self.mean_us / FIRST_GRADE_US).log2() as u8;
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
        assert_eq!(after(2, 4_000_000, false), Hindrance::LateWakes(STARVED_GRADE - 1));
        let if_full = [40, 200].map(|late_us| after(100, late_us, true));
        assert_eq!(if_full, [Hindrance::OwnWork, Hindrance::LateWakes(4)]);
    }
}
