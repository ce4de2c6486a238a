//! Spreads out the elections of the idle followers that have lost their leader.
//!
//! **Nothing is done at once for a partition that nobody uses.** Each is only given a timer, and until that fires it
//! stays at rest in its cohort. A request does not wait for the timer: it begins the election itself.

use edgeward_cluster::{Instant, View, timeouts};

use crate::partitions::{Index, Partitions, set_timer};

/// A visit takes about as long as setting this many timers.
const TIMERS_PER_VISIT: usize = 16;

/// Those that one pass of the census has found.
#[derive(Default)]
pub(super) struct Orphans {
    without_timer: Vec<Index>,
    count: u32,
    found_at: Instant,
}

impl Orphans {
    pub(super) fn add(&mut self, cohort: &[Index], now: Instant) {
        self.without_timer.extend(cohort);
        (self.count, self.found_at) = (self.without_timer.len() as u32, now);
    }

    /// Sets one visit's worth of timers, once all have been added. Returns whether there were any to set.
    pub(super) fn set_timers(
        &mut self,
        lack_a_disk: bool,
        partitions: &mut Partitions,
        view: View,
    ) -> bool {
        let wave = timeouts::wave(self.count, lack_a_disk);
        let left = self.without_timer.len();
        for index in self.without_timer.drain(left.saturating_sub(TIMERS_PER_VISIT)..) {
            let place = partitions.table()[index].survey().place_in_wave();
            set_timer(partitions, index, self.found_at + wave.mul_f32(place), view);
        }
        left > 0
    }
}
