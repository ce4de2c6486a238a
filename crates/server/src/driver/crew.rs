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
        Threads::ByLoad => (size() > 1).then_some(super::probe::knob!("WL", LEAST_CALLS as u64) as usize).filter(|it| *it > 0)?,
        // Only tests choose these.
        Threads::Apart | Threads::Restless => 1,
    };
    Some(Arc::new(Helpers { least_calls }))
}

impl Crew for Helpers {
    fn least_calls(&self) -> usize {
        self.least_calls
    }

    fn run(&self, jobs: Vec<Job>) {
        // Each thread takes the next job from one line. If they were dealt out, a late helper's would wait for it.
        use super::probe::W; use std::sync::atomic::Ordering::Relaxed; use edgeward_link::now_us;
        let (me, t0) = (std::thread::current().id(), now_us());
        let go = |it: Job| { let t = now_us(); it(); let d = now_us() - t; W[3].fetch_add(d, Relaxed); if std::thread::current().id() == me { W[2].fetch_add(d, Relaxed); } };
        let (count, line) = (jobs.len(), Mutex::new(jobs.into_iter()));
        let next = || line.lock().expect("no job runs under the lock").next();
        let work = || std::iter::from_fn(next).for_each(go);
        POOL.with(|pool| match pool {
            Some(pool) => pool.in_place_scope(|scope| {
                (1..pool.current_num_threads().min(count)).for_each(|_| scope.spawn(|_| work()));
                work();
            }),
            None => work(),
        });
        W[0].fetch_add(1, Relaxed); W[1].fetch_add(now_us() - t0, Relaxed);
    }
}

/// How many threads share a wave, the node's included. One core is left to the connections.
fn size() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    super::probe::env("WT", MOST_THREADS.min(cores - 1) as u64) as usize
}
