//! Tells whether the node's thread is busy, from the kernel's account of its time.
//!
//! The rate of requests cannot tell. The same rate is light work for a machine with cores to spare,
//! and too much for one that dozens of nodes share.

use std::thread::{self, ThreadId};
use std::time::Duration;

use edgeward_node::ThreadUse;

/// A thread that runs for more of the time than this has too little slack for a burst.
const MOST_RUNNING_PERCENT: u64 = 60;
/// A thread that waits longer than this for a core in each turn is on a machine that is short of
/// cores. Waking an idle core of a virtual machine takes up to 60 µs by itself.
const MOST_WAIT_PER_TURN_US: u64 = 100;
/// A thread that waits less than this in each turn has a core that nobody else wants.
const LEAST_WAIT_PER_TURN_US: u64 = 10;
/// Turns that are further apart than this have no input to share, however crowded the machine is.
const MOST_TURN_GAP_US: u64 = 3000;

/// How one thread has spent its time since it started.
#[derive(Clone, Copy)]
pub(super) struct ThreadTimes {
    thread: ThreadId,
    running_us: u64,
    /// Ready to run, but without a core.
    waiting_us: u64,
}

/// A stretch of the thread's time.
#[derive(Default)]
pub(super) struct Period {
    start_us: u64,
    times_at_start: Option<ThreadTimes>,
    turns: u64,
}

impl Period {
    /// Counts a turn, and says how long the period has lasted.
    pub(super) fn on_turn(&mut self, now_us: u64) -> u64 {
        self.turns += 1;
        now_us.saturating_sub(self.start_us)
    }

    /// Begins the next period, and gives the one that has ended to `judge`.
    pub(super) fn end<T>(
        &mut self,
        now_us: u64,
        judge: impl FnOnce(ThreadTimes, ThreadTimes, u64, u64) -> Option<T>,
    ) -> Option<T> {
        let times = ThreadTimes::of_this_thread();
        let next = Self { start_us: now_us, times_at_start: times, turns: 0 };
        let Self { start_us, times_at_start, turns } = std::mem::replace(self, next);
        judge(times?, times_at_start?, now_us - start_us, turns)
    }

    /// Begins the next period without asking the kernel, so that neither is judged.
    pub(super) fn skip(&mut self, now_us: u64) {
        *self = Self { start_us: now_us, ..Self::default() };
    }
}

impl ThreadTimes {
    /// `None` if the kernel keeps no such account.
    pub(super) fn of_this_thread() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times_us = text.split(' ').map(|ns| Some(ns.parse::<u64>().ok()? / 1000));
        let (running_us, waiting_us) = (times_us.next()??, times_us.next()??);
        Some(Self { thread: thread::current().id(), running_us, waiting_us })
    }

    /// Whether the thread was busy during the `turns` that it has made in the `elapsed_us` since
    /// `earlier`, or would have been if naps had not saved some of that time for other threads. `None` if the
    /// node has moved to another thread, as it does when a read blocks.
    pub(super) fn was_busy_since(
        self,
        earlier: Self,
        elapsed_us: u64,
        turns: u64,
        saved_percent: u64,
    ) -> Option<bool> {
        (self.thread == earlier.thread).then(|| {
            let running_us = self.running_us.saturating_sub(earlier.running_us);
            let waiting_us = self.waiting_us.saturating_sub(earlier.waiting_us);
            let is_wanted = waiting_us > LEAST_WAIT_PER_TURN_US * turns;
            let saved_percent = if is_wanted { saved_percent } else { 0 };
            let lacks_slack =
                100 * running_us > (MOST_RUNNING_PERCENT - saved_percent) * elapsed_us;
            let lacks_cores = waiting_us > MOST_WAIT_PER_TURN_US * turns;
            elapsed_us < MOST_TURN_GAP_US * turns && (lacks_slack || lacks_cores)
        })
    }

    /// For how long it has waited for a core since `earlier`.
    pub(super) fn waiting_us_since(self, earlier: Self) -> u64 {
        self.waiting_us.saturating_sub(earlier.waiting_us)
    }

    /// For how long it ran in that time.
    pub(super) fn ran_since(
        self,
        earlier: Self,
        elapsed_us: u64,
        longest_turn: Duration,
    ) -> Option<[ThreadUse; 2]> {
        let running = Duration::from_micros(self.running_us.saturating_sub(earlier.running_us));
        let elapsed = Duration::from_micros(elapsed_us);
        let slack = ThreadUse::slack(running, elapsed, longest_turn);
        (self.thread == earlier.thread).then_some([ThreadUse::Ran { running, elapsed }, slack])
    }

    /// How long an input waited for the thread's work in that time: the chance that it found the
    /// thread running, times the CPU time of a turn. The running share alone says little, since naps
    /// and larger batches hold it level over a wide range of loads.
    pub(super) fn busy_us_since(self, earlier: Self, elapsed_us: u64, turns: u64) -> Option<u64> {
        let running_us = self.running_us.saturating_sub(earlier.running_us);
        let per_turn_us = running_us.checked_div(turns)?;
        (per_turn_us * running_us).checked_div(elapsed_us).filter(|_| self.thread == earlier.thread)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges one second.
    fn is_busy(turns: u64, running_us: u64, waiting_us: u64) -> bool {
        let start = ThreadTimes { thread: thread::current().id(), running_us: 0, waiting_us: 0 };
        let end = ThreadTimes { running_us, waiting_us, ..start };
        end.was_busy_since(start, 1_000_000, turns, 0).unwrap()
    }

    #[test]
    fn a_thread_is_busy_if_it_lacks_slack_or_cores_and_has_turns_to_merge() {
        assert!(!is_busy(5000, 450_000, 100_000));
        assert!(is_busy(5000, 720_000, 25_000));
        assert!(is_busy(2250, 360_000, 420_000));
        assert!(!is_busy(50, 10_000, 100_000));
    }

    #[test]
    fn what_naps_have_saved_counts_as_work_only_if_others_want_the_core() {
        let start = ThreadTimes { thread: thread::current().id(), running_us: 0, waiting_us: 0 };
        let was_busy = |(saved, waiting_us)| {
            let end = ThreadTimes { running_us: 450_000, waiting_us, ..start };
            end.was_busy_since(start, 1_000_000, 1500, saved).unwrap()
        };
        assert_eq!([(10, 45_000), (20, 45_000), (20, 1500)].map(was_busy), [false, true, false]);
    }

    #[test]
    fn longer_turns_show_more_load_at_the_same_running_share() {
        let start = ThreadTimes { thread: thread::current().id(), running_us: 0, waiting_us: 0 };
        let busy_us = |turns, running_us| {
            ThreadTimes { running_us, ..start }.busy_us_since(start, 1_000_000, turns)
        };
        assert_eq!([busy_us(6000, 600_000), busy_us(500, 600_000)], [Some(60), Some(720)]);
        assert_eq!([busy_us(10, 10_000), busy_us(0, 10_000)], [Some(10), None]);
    }

    #[test]
    fn the_kernel_accounts_for_each_thread_apart() {
        let start = ThreadTimes::of_this_thread().unwrap();
        while ThreadTimes::of_this_thread().unwrap().running_us < start.running_us + 5000 {}
        let other = thread::spawn(ThreadTimes::of_this_thread).join().unwrap().unwrap();
        assert_eq!(other.was_busy_since(start, 1, 1, 0), None);
    }
}
