//! The threads that help a busy node's own with its waves.
//!
//! The node's thread belongs to their pool. It does whatever no helper has taken, so it never waits for one to wake.

use std::sync::{Arc, Mutex};

use edgeward_node::{Crew, Job};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Threads;

/// Fewer calls are over before a helper has woken.
const LEAST_CALLS: usize = 100;
/// Beyond this, the part of a turn that the node's thread does alone is most of it.
const MOST_THREADS: usize = 6;

thread_local! {
    /// A thread stays in a pool for life, and the node may come to run on another.
    static POOL: Option<ThreadPool> = {
        let pool = ThreadPoolBuilder::new().num_threads(size().max(2)).use_current_thread();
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
        // Only tests choose these.
        Threads::Apart | Threads::Restless => 1,
    };
    Some(Arc::new(Helpers { least_calls }))
}

impl Crew for Helpers {
    fn least_calls(&self) -> usize {
        self.least_calls
    }

    fn calls_per_stripe(&self) -> usize {
        self.least_calls
    }

    fn run(&self, jobs: Vec<Job>) {
        // Each thread takes the next job from one line. If they were dealt out, a late helper's would wait for it.
        let (count, line) = (jobs.len(), Mutex::new(jobs.into_iter()));
        let next = || line.lock().expect("no job runs under the lock").next();
        let work = || std::iter::from_fn(next).for_each(|job| job());
        POOL.with(|pool| match pool {
            Some(pool) => pool.in_place_scope(|scope| {
                (1..pool.current_num_threads().min(count)).for_each(|_| scope.spawn(|_| work()));
                work();
            }),
            None => work(),
        });
    }
}

/// How many threads share a wave, the node's included. One core is left to the connections.
fn size() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    MOST_THREADS.min(cores - 1)
}
