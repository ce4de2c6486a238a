//! Measures how long input waits for the connections' threads, while the node has parted from them.
//!
//! **A wait there counts as one for the node's own thread does:** in its load, its lateness and its streams' window.
//! Those threads can be full while the node's is not, and calls would then pile up unread. Their tasks share no
//! queue that could be timed, so a task that does nothing is sent to each runtime, and reports when it has had its turn.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use edgeward_flow::Window;
use edgeward_link::now_us;
use tokio::runtime::Handle;

const PERIOD_US: u64 = 10_000;
/// The task waits for the rest of one round of the runtime and for all of the next. An input waits about half as long.
const SOUNDING_PER_WAIT: u64 = 2;

pub(super) struct Soundings {
    runtimes: Vec<(Handle, Arc<Mutex<Waits>>)>,
    due_us: u64,
    /// When the oldest task that had not reported by the last turn was sent.
    oldest_us: Option<u64>,
    window: Window,
}

/// Each wait counts for as long as no other was measured, or a long one would count for too little.
#[derive(Default)]
struct Waits {
    weighted_sum: u64,
    weight_us: u64,
    /// When the task that has yet to report was sent.
    sent_us: Option<u64>,
}

impl Soundings {
    pub(super) fn new(runtimes: impl IntoIterator<Item = Handle>) -> Self {
        let runtimes = runtimes.into_iter().map(|it| (it, Arc::default())).collect();
        Self { runtimes, due_us: 0, oldest_us: None, window: Window::default() }
    }

    pub(super) fn on_turn(&mut self, start_us: u64) {
        self.oldest_us = self.runtimes.iter().filter_map(|(_, it)| lock(it).sent_us).min();
        let waited_us = start_us.saturating_sub(self.oldest_us());
        self.window.update(Duration::from_micros(waited_us / SOUNDING_PER_WAIT), start_us);
        if start_us < self.due_us {
            return;
        }
        self.due_us = start_us + PERIOD_US;
        for (runtime, waits) in &self.runtimes {
            if *lock(waits).sent_us.get_or_insert(start_us) == start_us {
                runtime.spawn(sound(waits.clone(), start_us));
            }
        }
    }

    /// The node has rejoined its connections, so that its own delays include theirs.
    pub(super) fn rest(&mut self) {
        (self.oldest_us, self.window) = Default::default();
    }

    /// Since when input has waited, or else never.
    pub(super) fn oldest_us(&self) -> u64 {
        self.oldest_us.unwrap_or(u64::MAX)
    }

    /// The largest window that the waits allow.
    pub(super) fn window(&self) -> u32 {
        self.window.size()
    }

    /// The mean wait for the busiest runtime since the last call.
    pub(super) fn take_wait_us(&mut self) -> u64 {
        let mean = |(_, waits): &(Handle, Arc<Mutex<Waits>>)| {
            let waits = &mut *lock(waits);
            std::mem::take(&mut waits.weighted_sum) / std::mem::take(&mut waits.weight_us).max(1)
        };
        self.runtimes.iter().map(mean).max().unwrap_or(0) / SOUNDING_PER_WAIT
    }
}

async fn sound(waits: Arc<Mutex<Waits>>, sent_us: u64) {
    // Tasks from other threads go ahead of the thread's own.
    tokio::task::yield_now().await;
    let (waits, wait_us) = (&mut *lock(&waits), now_us().saturating_sub(sent_us));
    let weight_us = wait_us.max(PERIOD_US);
    waits.weighted_sum = waits.weighted_sum.saturating_add(wait_us.saturating_mul(weight_us));
    (waits.weight_us, waits.sent_us) = (waits.weight_us + weight_us, None);
}

fn lock(waits: &Mutex<Waits>) -> MutexGuard<'_, Waits> {
    waits.lock().expect("no holder panics")
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_runtime_that_is_full_counts_as_late_and_busy_and_shuts_the_window_until_it_has_caught_up()
    {
        // It runs only inside `block_on`.
        let runtime = Builder::new_current_thread().build().unwrap();
        let (mut soundings, sent_us) = (Soundings::new([runtime.handle().clone()]), now_us());
        let open = soundings.window();
        soundings.on_turn(sent_us);
        assert_eq!((soundings.oldest_us(), soundings.window()), (u64::MAX, open));
        soundings.on_turn(sent_us + 125_000);
        assert_eq!((soundings.oldest_us(), soundings.window()), (sent_us, 640));

        std::thread::sleep(Duration::from_millis(4));
        while lock(&soundings.runtimes[0].1).sent_us.is_some() {
            runtime.block_on(tokio::task::yield_now());
        }
        assert!(soundings.take_wait_us() >= 2000 && soundings.take_wait_us() == 0);
        soundings.on_turn(sent_us + 1_000_000);
        assert_eq!((soundings.oldest_us(), soundings.window()), (u64::MAX, open));
    }
}
