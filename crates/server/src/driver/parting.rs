//! Decides when the node and its connections part, so that each has a thread, and when they rejoin.
//!
//! Apart they take far more load, but every input then wakes another thread. So they part only
//! once inputs wait long for the one thread's work, and a core is free for a second. The share of
//! the time that the thread runs cannot tell, since larger batches keep it level as the load doubles.

use super::thread_load::{Period, ThreadTimes};
use crate::Threads;

const PERIOD_US: u64 = 100_000;
const RESTLESS_PERIOD_US: u64 = 20_000;
/// So many periods in a row must call for a change, or one slow turn could cause it.
const PERIODS_TO_PART: u8 = 2;
const PERIODS_TO_REJOIN: u8 = 30;
/// A write waits this long for a thread's work about four times on its way.
const MOST_BUSY_US: u64 = 600;
/// A thread that waits for a core for less of its time than the first has spare ones, and beyond the second none.
const SPARE_CORES_PERCENT: u64 = 10;
const NO_SPARE_CORES_PERCENT: u64 = 30;
/// A thread that is full at a lower rate of requests and messages is full of something else, such
/// as repairs or strangers' handshakes.
const LEAST_PER_SECOND: u64 = 15_000;

pub(super) struct Parting {
    setting: Threads,
    /// While they are apart, the rate at which they parted.
    parted_at_per_second: Option<u64>,
    /// How many periods in a row have called for a change.
    calls: u8,
    period: Period,
    inputs: u64,
}

/// How the node's thread has spent a period.
#[derive(Clone, Copy)]
struct Load {
    busy_us: u64,
    waiting_percent: u64,
}

impl Parting {
    pub(super) fn new(setting: Threads) -> Self {
        let parted_at_per_second = (setting == Threads::Apart).then_some(0);
        Self { setting, parted_at_per_second, calls: 0, period: Period::default(), inputs: 0 }
    }

    /// While they are, the node keeps one thread, and has cores to spare.
    pub(super) fn are_apart(&self) -> bool {
        self.parted_at_per_second.is_some()
    }

    /// Counts requests and peers' messages. Frames would not do, since there are more of them apart.
    pub(super) fn on_inputs(&mut self, count: usize) {
        self.inputs += count as u64;
    }

    pub(super) fn on_turn(&mut self, now_us: u64) {
        let elapsed_us = self.period.on_turn(now_us);
        let is_restless = self.setting == Threads::Restless;
        if elapsed_us < if is_restless { RESTLESS_PERIOD_US } else { PERIOD_US } {
            return;
        }
        let per_second = 1_000_000 * std::mem::take(&mut self.inputs) / elapsed_us;
        // A node with a light load does not even ask the kernel.
        let load = match per_second {
            LEAST_PER_SECOND.. => self.period.end(now_us, Load::between),
            _ => {
                self.period.skip(now_us);
                None
            }
        };
        if APART.swap(self.are_apart(), std::sync::atomic::Ordering::Relaxed) != self.are_apart() {
            use std::io::Write;
            let mut file = std::fs::OpenOptions::new().append(true).create(true).open("/dev/shm/plog").unwrap();
            file.write_all(format!("{} {}\n", std::process::id(), u8::from(self.are_apart())).as_bytes()).ok();
        }
        match self.setting {
            Threads::ByLoad => self.judge(per_second, load, has_spare_cores),
            Threads::Apart => {}
            Threads::Restless => self.parted_at_per_second = (!self.are_apart()).then_some(0),
        }
    }

    fn judge(&mut self, per_second: u64, load: Option<Load>, has_cores: fn() -> bool) {
        let (calls_for_change, periods) = match self.parted_at_per_second {
            Some(then) => {
                let is_crowded = load.is_some_and(|it| it.waiting_percent > NO_SPARE_CORES_PERCENT);
                (is_crowded || 3 * per_second < 2 * then, PERIODS_TO_REJOIN)
            }
            None => {
                let would_gain = |it: Load| {
                    it.busy_us > knob("BUSY", MOST_BUSY_US) && it.waiting_percent < SPARE_CORES_PERCENT
                };
                (load.is_some_and(would_gain) && has_cores(), PERIODS_TO_PART)
            }
        };
        self.calls = if calls_for_change { self.calls + 1 } else { 0 };
        if self.calls >= periods {
            self.calls = 0;
            self.parted_at_per_second = (!self.are_apart()).then_some(per_second);
        }
    }
}

pub(super) static APART: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
pub(super) fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

impl Load {
    fn between(end: ThreadTimes, start: ThreadTimes, elapsed_us: u64, turns: u64) -> Option<Self> {
        let busy_us = end.busy_us_since(start, elapsed_us, turns)?;
        Some(Self { busy_us, waiting_percent: 100 * end.waiting_us_since(start) / elapsed_us })
    }
}

/// This allows for a cgroup's quota, which can change, as can the affinity.
fn has_spare_cores() -> bool {
    std::thread::available_parallelism().is_ok_and(|cores| cores.get() > 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each stretch has a number of periods, thousands of inputs a second, and the thread's load.
    fn apart_after(stretches: &[[u64; 4]], has_cores: fn() -> bool) -> Vec<bool> {
        let mut parting = Parting::new(Threads::ByLoad);
        let play = |&[periods, thousands, busy_us, waiting_percent]: &[u64; 4]| {
            let load = Some(Load { busy_us, waiting_percent });
            (0..periods).for_each(|_| parting.judge(1000 * thousands, load, has_cores));
            parting.are_apart()
        };
        stretches.iter().map(play).collect()
    }

    #[test]
    fn they_part_only_if_inputs_keep_waiting_and_a_core_is_free() {
        let (napping, burst, crowded, full) =
            ([99, 60, 400, 1], [1, 60, 5000, 1], [99, 90, 1500, 20], [2, 90, 1500, 1]);
        assert_eq!(
            apart_after(&[napping, burst, crowded, full], || true),
            [false, false, false, true]
        );
        assert_eq!(apart_after(&[full], || false), [false]);
    }

    #[test]
    fn they_rejoin_when_the_load_falls_or_the_cores_are_taken_and_not_for_their_slack() {
        let (full, relieved, lull) = ([2, 90, 1500, 1], [99, 90, 100, 1], [10, 0, 0, 0]);
        for end in [[30, 50, 100, 1], [30, 90, 100, 45]] {
            let apart = apart_after(&[full, relieved, lull, relieved, end], || true);
            assert_eq!(apart, [true, true, true, true, false]);
        }
    }

    #[test]
    fn a_thread_that_is_full_of_other_work_keeps_its_connections() {
        let mut parting = Parting::new(Threads::ByLoad);
        for period in 1..5 {
            let start = std::time::Instant::now();
            while start.elapsed().as_millis() < 20 {}
            parting.on_inputs(100);
            parting.on_turn(period * PERIOD_US);
            assert!(!parting.are_apart());
        }
    }
}
