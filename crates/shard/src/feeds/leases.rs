//! Which of one partition's due timers a queue has lent, and which it looks at next.
//!
//! **The rule: timers that nobody acknowledges hold up no others.** A look begins at the earliest. If that finds none
//! to lend for the first time, the next goes on past them, from where the last such *sweep* stopped.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use edgeward_cluster::Instant;
use edgeward_schema::feed::MAX_TIMERS_LENT;
use edgeward_store::Item;
use edgeward_store::timers::Sight;

use super::bundles::{Bundles, Lease};

/// Beyond this those that have ended are forgotten, and a sweep bundles those that it passes.
const MOST_LEASES: usize = 16 * MAX_TIMERS_LENT;

/// What one takes, with its key.
pub(super) const LEASE_BYTES: usize = super::memory::entry_bytes::<(Bytes, Instant, u32)>() + 96;

#[derive(Default)]
pub(super) struct Leases {
    /// These go before any bundle.
    by_key: BTreeMap<Bytes, Lease>,
    bundles: Bundles,
    /// The last key that the present sweep has passed.
    swept: Option<Bytes>,
    /// Whether the next look goes on from there.
    sweeps: bool,
    /// Whether a timer with no lease may lie behind that key, since one has been set or its lease forgotten.
    has_holes: bool,
}

impl Leases {
    /// The key after which to look, and at how many timers, for a worker that has room for so many.
    pub(super) fn next_look(&self, room: usize) -> (Option<&[u8]>, usize) {
        let after = self.swept.as_deref().filter(|_| self.sweeps);
        (
            after,
            MAX_TIMERS_LENT.min(self.by_key.len() + self.bundles.len() * MAX_TIMERS_LENT + room),
        )
    }

    /// The memory that it takes, in leases.
    pub(super) fn len(&self) -> usize {
        self.by_key.len() + 2 * self.bundles.len()
    }

    pub(super) fn sweeps(&self) -> bool {
        self.sweeps
    }

    pub(super) fn on_new_timer(&mut self) {
        self.has_holes |= self.swept.is_some();
    }

    /// After a sweep's look: whether another sweep must follow, although no lease ends and no timer falls due.
    pub(super) fn must_sweep_again(&mut self) -> bool {
        self.swept.is_some() || std::mem::take(&mut self.has_holes)
    }

    /// Lends up to `room` of what that look has seen, `until` then. Each comes with how often it has been lent.
    pub(super) fn lend(
        &mut self,
        sight: &Sight,
        room: usize,
        (now, until): (Instant, Instant),
    ) -> Vec<(Item, u32)> {
        let must_bundle = self.sweeps && self.by_key.len() >= MOST_LEASES;
        self.forget_acknowledged(sight);
        let (mut lent, mut passed, mut out) = (Vec::new(), 0, Vec::new());
        let bundled = self.bundles.among(&sight.due);
        for item in &sight.due {
            let own = self.by_key.get(&item.key).copied();
            let (ends_at, count) = own.or_else(|| bundled(item)).unwrap_or_default();
            if ends_at > now {
                out.extend(must_bundle.then(|| own.map(|it| (item, it))));
            } else if lent.len() == room {
                break;
            } else {
                self.by_key.insert(item.key.clone(), (until, count.saturating_add(1)));
                lent.push((item.clone(), count.saturating_add(1)));
            }
            passed += 1;
        }
        drop(bundled);
        for item in self.bundles.add(&out) {
            self.by_key.remove(&item.key);
        }
        let has_more = sight.has_more || passed < sight.due.len();
        let last = sight.due[..passed].last().map(|it| it.key.clone());
        if last.is_some() || !has_more {
            let after = self.swept.as_ref().filter(|_| self.sweeps);
            self.bundles.on_passed(after, last.as_ref().filter(|_| has_more), now);
        }
        if std::mem::take(&mut self.sweeps) {
            self.swept = last.filter(|_| has_more);
        } else if has_more && lent.iter().all(|it| it.1 > 1) {
            self.swept = self.swept.take().max(last);
            self.sweeps = self.make_room(now);
        }
        lent
    }

    fn forget_acknowledged(&mut self, sight: &Sight) {
        let start = self.swept.clone().filter(|_| self.sweeps).map_or(Unbounded, Excluded);
        let last = sight.due.last().filter(|_| sight.has_more);
        let seen = (start, last.map_or(Unbounded, |it| Included(it.key.clone())));
        let is_gone =
            |key: &Bytes, _: &mut _| sight.due.binary_search_by(|it| it.key.cmp(key)).is_err();
        self.by_key.extract_if(seen, is_gone).for_each(drop);
    }

    /// Returns whether the sweep may go on. With no room it first turns to leases that it can bundle.
    fn make_room(&mut self, now: Instant) -> bool {
        if self.by_key.len() >= MOST_LEASES {
            self.by_key.retain(|_, (ends_at, _)| *ends_at > now);
            self.has_holes = true;
        }
        if self.by_key.len() < MOST_LEASES {
            return true;
        }
        let swept = self.swept.clone().unwrap_or_default();
        let behind = self.by_key.range(..=swept.clone()).map(|(key, _)| key);
        // It need not pass again what it has just bundled.
        let bundled = self.bundles.latest_key().filter(|it| behind.clone().next_back() > Some(it));
        let start = behind.rev().nth(MAX_TIMERS_LENT).map(|it| it.max(bundled.unwrap_or(it)));
        self.swept = start.or_else(|| self.by_key.range(swept..).next().map(|it| it.0)).cloned();
        self.bundles.has_room()
    }

    pub(super) fn first_end(&self) -> Option<Instant> {
        self.by_key.values().map(|it| it.0).chain(self.bundles.first_end()).min()
    }

    /// Changes the lease that a loan `until` then has of this timer. One that ends later is another worker's.
    /// With no new end, the worker never got it.
    pub(super) fn change(&mut self, key: &Bytes, until: Instant, new_end: Option<Instant>) {
        if let Some(lease) = self.by_key.get_mut(key).filter(|it| it.0 <= until) {
            *lease =
                (new_end.unwrap_or_default(), lease.1.saturating_sub(new_end.is_none().into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use edgeward_store::Version;

    use super::*;

    /// One partition's due timers, with their versions, and a worker that takes `room` of them at each step.
    #[derive(Default)]
    struct Worker {
        timers: BTreeMap<Bytes, Version>,
        leases: Leases,
        room: usize,
        lease_steps: u64,
        now: u64,
        /// When each was lent, by its number.
        loans: BTreeMap<usize, Vec<u64>>,
        firsts: Vec<usize>,
    }

    impl Worker {
        fn set(&mut self, numbers: impl IntoIterator<Item = usize>) {
            let version = Version(self.now + 1);
            self.timers.extend(numbers.into_iter().map(|it| (format!("{it:06}").into(), version)));
            self.leases.on_new_timer();
        }

        /// It acknowledges those from number `stuck` on.
        fn work(&mut self, steps: u64, stuck: usize) {
            for _ in 0..steps {
                self.now += 1;
                let (after, limit) = self.leases.next_look(self.room);
                let start = after.map_or(Unbounded, Excluded);
                let mut rest = self.timers.range::<[u8], _>((start, Unbounded));
                let item = |(key, &version): (&Bytes, &Version)| Item {
                    key: key.clone(),
                    value: Bytes::new(),
                    version,
                    expires_at_ms: None,
                };
                let due = rest.by_ref().take(limit).map(item).collect();
                let sight = Sight { due, has_more: rest.next().is_some(), ..Sight::default() };
                let times = (Instant(self.now), Instant(self.now + self.lease_steps));
                for (item, _) in self.leases.lend(&sight, self.room, times) {
                    let number: usize = str::from_utf8(&item.key).unwrap().parse().unwrap();
                    let loans = self.loans.entry(number).or_default();
                    assert!(loans.last().is_none_or(|at| at + self.lease_steps <= self.now));
                    self.firsts.extend(loans.is_empty().then_some(number));
                    loans.push(self.now);
                    (number >= stuck).then(|| self.timers.remove(&item.key));
                }
                assert!(self.leases.len() <= MOST_LEASES + 2 * MAX_TIMERS_LENT);
            }
        }
    }

    #[test]
    fn every_timer_is_lent_in_order_however_many_are_never_acknowledged() {
        for (count, stuck, room, lease_steps) in [
            (3000, 0, 64, 10),
            (3000, 2000, 64, 9999),
            (3000, 900, 64, 2),
            (20_000, 19_000, 1024, 99),
            (20_000, 19_000, 64, 9999),
            (100_000, 99_000, 1024, 9999),
        ] {
            let mut worker = Worker { room, lease_steps, ..Worker::default() };
            worker.set(0..count);
            worker.work(1000, stuck);
            let firsts = worker.firsts;
            assert!(
                firsts.iter().copied().eq(0..count),
                "{stuck} held up all but {}",
                firsts.len()
            );
        }
    }

    #[test]
    fn a_new_timer_comes_among_bundled_ones_and_those_come_again_and_leave_nothing() {
        let mut worker = Worker { room: 1024, lease_steps: 600, ..Worker::default() };
        worker.set((0..40_000).map(|it| 2 * it));
        worker.work(200, usize::MAX);
        worker.set((0..100).map(|it| 800 * it + 1));
        worker.work(200, usize::MAX);
        assert_eq!(worker.firsts.len(), 40_100);
        // One that is bundled with later leases waits for those, once.
        worker.work(1200, usize::MAX);
        assert!(worker.loans.values().all(|it| it.len() >= 2));
        worker.work(1500, 0);
        assert_eq!((worker.timers.len(), worker.leases.len()), (0, 0));
    }
}
