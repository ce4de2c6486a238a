//! Bounds the memory in replies that are ready, but that clients have not read.
//!
//! A pool that refuses would not do here. The reply exists already, a refusal would take its place
//! in the queue, and clients that never read would keep the pool full for everybody else. So a
//! reply is always queued, and when all together are too many, the connection with the most is
//! closed, as a switch drops from its longest queue.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use slab::Slab;
use tokio::sync::Notify;

/// The backlogs of all of a node's connections.
pub(super) struct Backlogs {
    /// More than large replies can take of their pool.
    capacity_bytes: usize,
    bytes: AtomicUsize,
    each: Mutex<Slab<Weak<Backlog>>>,
}

/// What one connection's client has yet to read.
pub(super) struct Backlog {
    all: Arc<Backlogs>,
    place: usize,
    bytes: AtomicUsize,
    is_evicted: AtomicBool,
    eviction: Notify,
}

/// Part of a backlog, until it is dropped. A change touches shared counters, so make one a batch.
pub(super) struct Charge {
    backlog: Arc<Backlog>,
    bytes: usize,
}

impl Backlogs {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, bytes: AtomicUsize::new(0), each: Mutex::default() }
    }

    fn each(&self) -> MutexGuard<'_, Slab<Weak<Backlog>>> {
        self.each.lock().expect("nothing panics while it is held")
    }

    #[cold]
    fn make_room(&self) {
        // Collected first, because a backlog takes the lock as it is dropped.
        let all: Vec<_> = self.each().iter().filter_map(|(_, it)| it.upgrade()).collect();
        // What the evicted hold is about to be freed, and nobody else must pay for it.
        let staying = all.iter().filter(|it| !it.is_evicted());
        let mut staying: Vec<_> = staying.map(|it| (it.bytes.load(Relaxed), it)).collect();
        staying.sort_unstable_by_key(|(bytes, _)| *bytes);
        let mut kept_bytes = 0;
        for (bytes, backlog) in staying {
            kept_bytes += bytes;
            if kept_bytes > self.capacity_bytes {
                backlog.is_evicted.store(true, Relaxed);
                backlog.eviction.notify_one();
            }
        }
    }
}

impl Backlog {
    pub(super) fn new(all: &Arc<Backlogs>) -> Arc<Self> {
        Arc::new_cyclic(|this| {
            let place = all.each().insert(this.clone());
            let (bytes, is_evicted, eviction) = Default::default();
            Self { all: all.clone(), place, bytes, is_evicted, eviction }
        })
    }

    pub(super) fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { backlog: self.clone(), bytes: 0 };
        charge.add(bytes);
        charge
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    /// Resolves when the connection must be closed.
    pub(super) async fn evicted(&self) {
        self.eviction.notified().await;
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.all.each().remove(self.place);
    }
}

impl Charge {
    pub(super) fn add(&mut self, bytes: usize) {
        if bytes == 0 {
            return;
        }
        let Backlog { all, bytes: own, .. } = &*self.backlog;
        self.bytes += bytes;
        own.fetch_add(bytes, Relaxed);
        if all.bytes.fetch_add(bytes, Relaxed) + bytes > all.capacity_bytes {
            all.make_room();
        }
    }

    /// Moves some of it to a charge of its own.
    pub(super) fn split_off(&mut self, bytes: usize) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("they were added");
        Self { backlog: self.backlog.clone(), bytes }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.backlog.bytes.fetch_sub(self.bytes, Relaxed);
        self.backlog.all.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_backlog_is_evicted_whoever_adds_the_last_byte() {
        let all = Arc::new(Backlogs::new(256 << 20));
        let backlogs = [(); 3].map(|()| Backlog::new(&all));
        let evicted = || backlogs.each_ref().map(|backlog| backlog.is_evicted());
        let quarter = all.capacity_bytes / 4;
        let held = (backlogs[0].charge(quarter), backlogs[1].charge(3 * quarter));
        assert_eq!(evicted(), [false; 3]);
        let mut modest = backlogs[2].charge(1);
        assert_eq!(evicted(), [false, true, false]);
        modest.add(quarter);
        assert_eq!(evicted(), [false, true, false], "although its bytes are not free yet");

        drop((held, modest.split_off(5), modest, backlogs));
        assert_eq!((all.bytes.load(Relaxed), all.each().len()), (0, 0));
    }
}
