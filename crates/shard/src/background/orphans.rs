//! Spreads out the elections of the idle followers that have lost their leader.
//!
//! **Nothing is done at once for a partition that nobody uses.** Each is only given a timer, and until that fires it
//! stays at rest in its cohort. A request does not wait for the timer: it begins the election itself.

use edgeward_cluster::{Instant, TICK, View, alarm_doubted_until, timeouts};
use edgeward_partition::{Lead, Partition, is_endangered};

use crate::partitions::{Cohort, Index, Partitions, set_timer};

/// A visit takes about as long as setting this many timers.
const TIMERS_PER_VISIT: usize = 16;

/// Those that one pass of the census has found.
#[derive(Default)]
pub(super) struct Orphans {
    without_timer: Vec<Index>,
    count: u32,
    found_at: Instant,
    /// When the alarms for their leaders have lasted.
    begins_at: Instant,
}

impl Orphans {
    pub(super) fn add(&mut self, cohort: &Cohort, view: View) {
        self.without_timer.extend(cohort.partitions());
        (self.count, self.found_at) = (self.without_timer.len() as u32, view.now());
        if let (_, Lead::By(leader, _), _) = cohort.likeness().parts() {
            self.begins_at =
                alarm_doubted_until(leader, view).unwrap_or_default().max(self.begins_at);
        }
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
            let may_wait = place > 0.0 && !lack_a_disk;
            let start = if may_wait { self.begins_at.max(self.found_at) } else { self.found_at };
            set_timer(partitions, index, start + wave.mul_f32(place), view);
        }
        left > 0
    }
}

/// Whether a partition that must act is such a follower. A timer may be a tick late, which one that has lost a disk
/// does not bear if its whole wave would be shorter.
pub(super) fn may_await_timer(partition: &Partition, view: View) -> bool {
    let is_wave_short = timeouts::wave(view.load(view.me().node).replicas, true) < TICK;
    let is_pressing =
        is_wave_short && is_endangered(partition.replica().acceptor().intents(), view);
    !partition.is_leading() && !is_pressing
}
