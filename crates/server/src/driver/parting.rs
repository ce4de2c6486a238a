//! Decides when the node and its connections part, so that each has a thread, and when they rejoin.
//!
//! Apart they take nearly twice the load, but every input then wakes another thread. So they part
//! only when naps can no longer leave the one thread any slack, and a core is free for a second.

use super::thread_load::{Shares, ThreadTimes};
use crate::ConnectionThreads;

const PERIOD_US: u64 = 250_000;
const RESTLESS_PERIOD_US: u64 = 20_000;
/// So many periods in a row must call for a change, or one checkpoint could cause it.
const PERIODS_TO_PART: u8 = 2;
const PERIODS_TO_REJOIN: u8 = 12;
/// Naps aim well below this.
const FULL_PERCENT: u64 = 70;
/// A thread that waits for a core for less of its time than the first has spare ones, and beyond the second none.
const SPARE_CORES_PERCENT: u64 = 10;
const NO_SPARE_CORES_PERCENT: u64 = 30;
/// A thread that is full at a lower rate of requests and messages is full of something else, such
/// as repairs or strangers' handshakes.
const LEAST_PER_SECOND: u64 = 15_000;

pub(super) struct Parting {
    setting: ConnectionThreads,
    /// While they are apart, the rate at which they parted.
    parted_at_per_second: Option<u64>,
    /// How many periods in a row have called for a change.
    calls: u8,
    start_us: u64,
    times_at_start: Option<ThreadTimes>,
    inputs: u64,
}

impl Parting {
    pub(super) fn new(setting: ConnectionThreads) -> Self {
        let parted_at_per_second = matches!(setting, ConnectionThreads::Always(_)).then_some(0);
        Self {
            setting,
            parted_at_per_second,
            calls: 0,
            start_us: 0,
            times_at_start: None,
            inputs: 0,
        }
    }

    pub(super) fn are_apart(&self) -> bool {
        self.parted_at_per_second.is_some()
    }

    pub(super) fn rejoin(&mut self) {
        self.parted_at_per_second = None;
    }

    /// Counts requests and peers' messages. Frames would not do, since there are more of them apart.
    pub(super) fn on_inputs(&mut self, count: usize) {
        self.inputs += count as u64;
    }

    pub(super) fn on_turn(&mut self, now_us: u64) {
        let is_restless = self.setting == ConnectionThreads::Restless;
        let elapsed_us = now_us - self.start_us;
        if elapsed_us < if is_restless { RESTLESS_PERIOD_US } else { PERIOD_US } {
            return;
        }
        let per_second = 1_000_000 * std::mem::take(&mut self.inputs) / elapsed_us;
        self.start_us = now_us;
        match self.setting {
            ConnectionThreads::Restless if self.are_apart() => self.rejoin(),
            ConnectionThreads::Restless | ConnectionThreads::Always(_) => {
                self.parted_at_per_second = Some(0);
            }
            ConnectionThreads::ByLoad => {
                // A node with a light load does not even ask the kernel.
                let times =
                    (per_second >= LEAST_PER_SECOND).then(ThreadTimes::of_this_thread).flatten();
                let both = times.zip(std::mem::replace(&mut self.times_at_start, times));
                let shares = both.and_then(|(end, start)| end.shares_since(start, elapsed_us));
                self.judge(per_second, shares, has_several_cores);
            }
        }
    }

    fn judge(&mut self, per_second: u64, shares: Option<Shares>, has_cores: fn() -> bool) {
        let (calls_for_change, periods) = match self.parted_at_per_second {
            Some(then) => {
                let is_crowded =
                    shares.is_some_and(|it| it.waiting_percent > NO_SPARE_CORES_PERCENT);
                (is_crowded || 3 * per_second < 2 * then, PERIODS_TO_REJOIN)
            }
            None => {
                let would_gain = |it: Shares| {
                    it.running_percent > FULL_PERCENT && it.waiting_percent < SPARE_CORES_PERCENT
                };
                (shares.is_some_and(would_gain) && has_cores(), PERIODS_TO_PART)
            }
        };
        self.calls = if calls_for_change { self.calls + 1 } else { 0 };
        if self.calls >= periods {
            self.calls = 0;
            self.parted_at_per_second = (!self.are_apart()).then_some(per_second);
        }
    }
}

/// This allows for a cgroup's quota, which can change, as can the affinity.
fn has_several_cores() -> bool {
    std::env::var("X_NOPART").is_err() && std::thread::available_parallelism().is_ok_and(|cores| cores.get() > 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each stretch has a number of periods, thousands of inputs a second, and the thread's two shares.
    fn apart_after(stretches: &[[u64; 4]], has_cores: fn() -> bool) -> Vec<bool> {
        let mut parting = Parting::new(ConnectionThreads::ByLoad);
        let play = |&[periods, thousands, running_percent, waiting_percent]: &[u64; 4]| {
            let shares = Some(Shares { running_percent, waiting_percent });
            (0..periods).for_each(|_| parting.judge(1000 * thousands, shares, has_cores));
            parting.are_apart()
        };
        stretches.iter().map(play).collect()
    }

    #[test]
    fn they_part_only_if_the_thread_stays_full_and_a_core_is_free() {
        let (napping, burst, crowded, full) =
            ([99, 60, 62, 1], [1, 60, 95, 1], [99, 90, 75, 20], [2, 90, 80, 1]);
        assert_eq!(
            apart_after(&[napping, burst, crowded, full], || true),
            [false, false, false, true]
        );
        assert_eq!(apart_after(&[full], || false), [false]);
    }

    #[test]
    fn they_rejoin_once_the_load_has_fallen_or_the_cores_are_taken_but_not_for_the_slack_they_gained()
     {
        let (full, relieved, lull) = ([2, 90, 80, 1], [99, 90, 40, 1], [4, 0, 0, 0]);
        for end in [[12, 50, 30, 1], [12, 90, 40, 45]] {
            let apart = apart_after(&[full, relieved, lull, relieved, end], || true);
            assert_eq!(apart, [true, true, true, true, false]);
        }
    }

    #[test]
    fn a_thread_that_is_full_of_other_work_keeps_its_connections() {
        let mut parting = Parting::new(ConnectionThreads::ByLoad);
        for period in 1..9 {
            parting.on_inputs(100);
            parting.on_turn(period * PERIOD_US);
            assert!(!parting.are_apart() && parting.times_at_start.is_none());
        }
    }
}
