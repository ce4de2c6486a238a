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

static JOIN: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
static ROUSE: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
fn x(name: &'static str, cell: &std::sync::OnceLock<u64>) -> u64 { *cell.get_or_init(|| std::env::var(name).map_or(0, |it| it.parse().unwrap())) }

pub(super) fn rouse(inputs: usize) {
    let us = x("X_ROUSE", &ROUSE);
    if us == 0 || inputs < LEAST_CALLS { return; }
    let until_us = edgeward_link::now_us() + us;
    POOL.with(|pool| pool.iter().for_each(|pool| (1..pool.current_num_threads()).for_each(|_| pool.spawn(move || {
        while edgeward_link::now_us() < until_us && rayon::yield_now() != Some(rayon::Yield::Executed) { std::hint::spin_loop(); }
    }))));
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

    fn run(&self, jobs: Vec<Job>) {
        // Each thread takes the next job from one line. If they were dealt out, a late helper's would wait for it.
        let (count, line) = (jobs.len(), Mutex::new(jobs.into_iter()));
        let next = || line.lock().expect("no job runs under the lock").next();
        let done = std::sync::atomic::AtomicUsize::new(0);
        let work = || std::iter::from_fn(next).for_each(|job| { job(); done.fetch_add(1, std::sync::atomic::Ordering::Relaxed); });
        POOL.with(|pool| match pool {
            Some(pool) => pool.in_place_scope(|scope| {
                (1..pool.current_num_threads().min(count)).for_each(|_| scope.spawn(|_| work()));
                work();
                let until_us = edgeward_link::now_us() + x("X_JOIN", &JOIN);
                while done.load(std::sync::atomic::Ordering::Relaxed) < count && edgeward_link::now_us() < until_us { std::hint::spin_loop(); }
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
