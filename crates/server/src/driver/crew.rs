//! The threads that help a busy node's own with its waves.
//!
//! The node's thread belongs to their pool. It does whatever no helper has taken, so it never waits for one to wake.

use std::sync::Arc;

use edgeward_node::{Crew, Job};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Threads;

/// Fewer calls are over before a helper has woken.
const LEAST_CALLS: usize = 100;
/// Beyond this, the part of a turn that the node's thread does alone is most of it.
const MOST_THREADS: usize = 6;

thread_local! {
    /// A thread stays in a pool for life, and the node may come to run on another.
    static POOL: Option<ThreadPool> = {
        let pool = ThreadPoolBuilder::new().num_threads(knob("WT", size().max(2))).use_current_thread();
        let pool = pool.thread_name(|_| "wave".into()).build();
        pool.inspect_err(|error| tracing::warn!(%error, "no thread can help the node's")).ok()
    };
}

struct Helpers {
    least_calls: usize,
}

/// For a node whose connections have a thread of their own. `None` if that leaves no core for a helper.
pub(super) fn helpers(setting: Threads) -> Option<Arc<dyn Crew>> {
    let least_calls = match setting {
        Threads::ByLoad => (size() > 1).then_some(LEAST_CALLS)?,
        Threads::Apart | Threads::Restless => 1,
    };
    let least_calls = knob("WL", least_calls);
    if least_calls == 0 {
        return None;
    }
    Some(Arc::new(Helpers { least_calls }))
}

fn knob(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |it| it.parse().expect("number"))
}

impl Crew for Helpers {
    fn least_calls(&self) -> usize {
        self.least_calls
    }

    fn run(&self, jobs: Vec<Job>) {
        POOL.with(|pool| match pool {
            Some(pool) => pool.install(|| jobs.into_par_iter().with_max_len(1).for_each(|it| it())),
            None => jobs.into_iter().for_each(|it| it()),
        });
    }
}

/// How many threads share a wave, the node's included. One core is left to the connections.
fn size() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    MOST_THREADS.min(cores - 1)
}
