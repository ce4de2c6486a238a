//! Measures how long input waits for the connections' threads, while the node has parted from them.
//!
//! They can be full while the node's own is not. Their tasks share no queue that could be timed, so a
//! task that does nothing is sent to each now and then, and reports when it has had its turn.

use std::sync::{Arc, Mutex};

use edgeward_link::now_us;
use tokio::runtime::Handle;

const PERIOD_US: u64 = 10_000;

pub(super) struct Soundings {
    runtimes: Vec<(Handle, Arc<Mutex<Waits>>)>,
    due_us: u64,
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
        Self { runtimes: runtimes.into_iter().map(|it| (it, Arc::default())).collect(), due_us: 0 }
    }

    pub(super) fn on_turn(&mut self, start_us: u64) {
        if start_us < self.due_us {
            return;
        }
        self.due_us = start_us + PERIOD_US;
        for (runtime, waits) in &self.runtimes {
            if *lock(waits).sent_us.get_or_insert(start_us) == start_us {
                let waits = waits.clone();
                runtime.spawn(async move {
                    // Tasks from other threads go ahead of the thread's own.
                    tokio::task::yield_now().await;
                    let (mut waits, wait_us) = (lock(&waits), now_us() - start_us);
                    waits.weighted_sum += wait_us * wait_us.max(PERIOD_US);
                    (waits.weight_us, waits.sent_us) = (waits.weight_us + wait_us.max(PERIOD_US), None);
                });
            }
        }
    }

    /// The mean wait for the busiest thread since the last call.
    pub(super) fn take_wait_us(&mut self) -> u64 {
        let mean = |(_, waits): &(Handle, Arc<Mutex<Waits>>)| {
            let waits = &mut *lock(waits);
            let Waits { weighted_sum, weight_us, .. } =
                std::mem::replace(waits, Waits { sent_us: waits.sent_us, ..Waits::default() });
            weighted_sum / weight_us.max(1)
        };
        self.runtimes.iter().map(mean).max().unwrap_or(0)
    }
}

fn lock(waits: &Mutex<Waits>) -> std::sync::MutexGuard<'_, Waits> {
    waits.lock().expect("no holder panics")
}
