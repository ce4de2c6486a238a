//! Bounds memory that exists before it could be refused, such as replies that clients have not read.
//!
//! A pool that refuses would not do here. The reply exists already, a refusal would take its place
//! in the queue, and clients that never read would keep the pool full for everybody else. So a
//! reply is always queued, and when all together are too many, the connection with the most is
//! closed, as a switch drops from its longest queue.
//!
//! **The fullest class pays.** Players' connections and the others are classes, and so are those of each
//! whose bytes have waited long. So many small backlogs that nobody reads cannot single out a burst.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use edgeward_link::now_us;
use slab::Slab;
use tokio::sync::Notify;

/// A client that reads has taken its bytes by this age.
const UNREAD_AFTER_MS: u64 = 1000;

/// One kind of backlog, of all of a node's connections.
pub(super) struct Backlogs {
    capacity_bytes: usize,
    /// Up to this age, older bytes weigh more in choosing whom to close.
    oldest_ms: u64,
    /// Of the connections that are open, evicted or not.
    bytes: AtomicUsize,
    /// Of those that are not evicted.
    staying_bytes: AtomicUsize,
    each: Mutex<Slab<Weak<Backlog>>>,
}

/// What one connection holds.
pub(super) struct Backlog {
    all: Arc<Backlogs>,
    place: usize,
    held: Mutex<Held>,
    /// It changes only while `held` is locked.
    is_evicted: AtomicBool,
    eviction: Notify,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    /// The sum over all bytes of when their charge began.
    since_ms: u128,
    is_closed: bool,
    is_players: bool,
}

/// Part of a backlog, until it is dropped. A change touches shared counters, so make one a batch.
pub(super) struct Charge {
    backlog: Arc<Backlog>,
    bytes: usize,
    since_ms: u64,
}

impl Backlogs {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        Self::weighing_age(capacity_bytes, 0)
    }

    pub(super) fn weighing_age(capacity_bytes: usize, oldest_ms: u64) -> Self {
        let (bytes, staying_bytes, each) = Default::default();
        Self { capacity_bytes, oldest_ms, bytes, staying_bytes, each }
    }

    fn each(&self) -> MutexGuard<'_, Slab<Weak<Backlog>>> {
        self.each.lock().expect("nothing panics while it is held")
    }

    #[cold]
    fn make_room(&self) {
        // Collected first, because a backlog takes the lock as it is dropped.
        let all: Vec<_> = self.each().iter().filter_map(|(_, it)| it.upgrade()).collect();
        let now_ms = now_us() / 1000;
        let weigh = |backlog: &Backlog| {
            let Held { bytes, since_ms, is_players, .. } = *backlog.held();
            let age_ms = now_ms.saturating_sub(since_ms.checked_div(bytes as u128)? as u64);
            let is_unread = self.oldest_ms == 0 && age_ms >= UNREAD_AFTER_MS;
            let class = 2 * usize::from(is_players) + usize::from(is_unread);
            Some((bytes as u64 * (1 + age_ms.min(self.oldest_ms)), bytes, class))
        };
        // What the evicted hold is about to be freed, and nobody else must pay for it.
        let staying = all.iter().filter(|it| !it.is_evicted());
        let mut staying: Vec<_> = staying.filter_map(|it| Some((weigh(it)?, it))).collect();
        staying.sort_unstable_by_key(|(weight, _)| *weight);
        let mut classes: [(usize, Vec<_>); 4] = Default::default();
        for ((_, bytes, class), backlog) in staying {
            classes[class].0 += bytes;
            classes[class].1.push((bytes, backlog));
        }
        while classes.iter().map(|it| it.0).sum::<usize>() > self.capacity_bytes {
            let fullest = classes.iter_mut().max_by_key(|it| it.0).expect("there are four");
            let (bytes, backlog) = fullest.1.pop().expect("it has bytes");
            fullest.0 -= bytes;
            backlog.evict(&backlog.held());
            backlog.eviction.notify_one();
        }
    }
}

impl Backlog {
    pub(super) fn new(all: &Arc<Backlogs>) -> Arc<Self> {
        Arc::new_cyclic(|this| {
            let place = all.each().insert(this.clone());
            let (held, is_evicted, eviction) = Default::default();
            Self { all: all.clone(), place, held, is_evicted, eviction }
        })
    }

    pub(super) fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        self.charge_since(bytes, now_us() / 1000)
    }

    fn charge_since(self: &Arc<Self>, bytes: usize, since_ms: u64) -> Charge {
        let mut charge = Charge { backlog: self.clone(), bytes: 0, since_ms };
        charge.add(bytes);
        charge
    }

    pub(super) fn set_players(&self, is_players: bool) {
        self.held().is_players = is_players;
    }

    pub(super) fn bytes(&self) -> usize {
        self.held().bytes
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    /// Resolves when the connection must be closed.
    pub(super) async fn evicted(&self) {
        self.eviction.notified().await;
    }

    /// Whether so much waits for evicted connections to close that no more should be taken in.
    pub(super) fn is_pool_overfull(&self) -> bool {
        self.all.bytes.load(Relaxed) / 5 > self.all.capacity_bytes / 4
    }

    /// Stops counting a connection that has closed, so that nobody ever waits for its tasks.
    pub(super) fn close(&self) {
        let mut held = self.held();
        self.evict(&held);
        if !std::mem::replace(&mut held.is_closed, true) {
            self.all.bytes.fetch_sub(held.bytes, Relaxed);
        }
    }

    fn evict(&self, held: &Held) {
        if !self.is_evicted.swap(true, Relaxed) {
            self.all.staying_bytes.fetch_sub(held.bytes, Relaxed);
        }
    }

    /// The node's totals of which this backlog is a part.
    fn totals(&self, held: &Held) -> impl Iterator<Item = &AtomicUsize> {
        let open = (!held.is_closed).then_some(&self.all.bytes);
        open.into_iter().chain((!self.is_evicted()).then_some(&self.all.staying_bytes))
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("nothing panics while it is held")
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
        let (all, mut held) = (&self.backlog.all, self.backlog.held());
        self.bytes += bytes;
        held.bytes += bytes;
        held.since_ms += bytes as u128 * u128::from(self.since_ms);
        self.backlog.totals(&held).for_each(|total| _ = total.fetch_add(bytes, Relaxed));
        drop(held);
        if all.staying_bytes.load(Relaxed) > all.capacity_bytes {
            all.make_room();
        }
    }

    /// Like [`Self::add`] for a charge that is used again and again. It is as old as it has been above zero.
    pub(super) fn refill(&mut self, bytes: usize) {
        if self.bytes == 0 && bytes > 0 {
            self.since_ms = now_us() / 1000;
        }
        self.add(bytes);
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives back this many bytes, or all.
    pub(super) fn subtract(&mut self, bytes: usize) {
        let (bytes, mut held) = (bytes.min(self.bytes), self.backlog.held());
        self.bytes -= bytes;
        held.bytes -= bytes;
        held.since_ms -= bytes as u128 * u128::from(self.since_ms);
        self.backlog.totals(&held).for_each(|total| _ = total.fetch_sub(bytes, Relaxed));
    }

    /// Moves some of it to a charge of its own.
    pub(super) fn split_off(&mut self, bytes: usize) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("they were added");
        Self { backlog: self.backlog.clone(), bytes, since_ms: self.since_ms }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.subtract(self.bytes);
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

    #[test]
    fn a_thousand_small_backlogs_cost_neither_a_burst_nor_a_slow_server_its_connection() {
        // So that there is a moment before the clock began.
        std::thread::sleep(std::time::Duration::from_micros(
            (1000 * UNREAD_AFTER_MS).saturating_sub(now_us()),
        ));
        for (is_players, since_ms) in [(true, u64::MAX), (false, 0)] {
            let all = Arc::new(Backlogs::new(256 << 20));
            let charge = |is_players, bytes, since_ms| {
                let backlog = Backlog::new(&all);
                backlog.set_players(is_players);
                backlog.charge_since(bytes, since_ms)
            };
            let crowd = Vec::from_iter((0..1024).map(|_| charge(true, 256 << 10, 0)));
            assert!(!charge(is_players, 8 << 20, since_ms).backlog.is_evicted());
            assert_eq!(crowd.iter().filter(|it| it.backlog.is_evicted()).count(), 32);
        }
    }
}
