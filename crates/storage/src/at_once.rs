//! How the independent parts of a start are run: on every core, or in turn on a small or simulated disk.

use std::sync::Mutex;
use std::thread;

/// A start gains little from more, and each has a stack that counts against the node's memory.
const MOST_THREADS: usize = 8;

/// One part of a start. It leaves its result in something that it has borrowed.
pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Does all the jobs, and begins them in order.
pub(crate) type AtOnce = fn(Vec<Job<'_>>);

pub(crate) fn in_turn(jobs: Vec<Job<'_>>) {
    jobs.into_iter().for_each(|job| job());
}

/// The threads end with the jobs, so a node that has started keeps none.
pub(crate) fn on_threads(jobs: Vec<Job<'_>>) {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let (threads, jobs) = (cores.min(MOST_THREADS).min(jobs.len()), Mutex::new(jobs.into_iter()));
    let next = || jobs.lock().expect("no job runs under the lock").next();
    let work = || std::iter::from_fn(next).for_each(|job| job());
    thread::scope(|scope| {
        for _ in 1..threads {
            // If the system refuses a thread, the others do its share.
            thread::Builder::new().name("start".into()).spawn_scoped(scope, work).ok();
        }
        work();
    });
}

/// Runs two jobs, and gives their results.
pub(crate) fn both<A: Send, B: Send>(
    at_once: AtOnce,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    let (mut a, mut b) = (None, None);
    at_once(vec![Box::new(|| a = Some(first())), Box::new(|| b = Some(second()))]);
    a.zip(b).expect("every job is done")
}
