//! Which partitions may have timers, and which of those a queue has yet to look at.
//!
//! **The rule: a queue lists a bounded number of them, however long its workers are away.** Of the rest it remembers
//! only from which stamp on it has missed news, and later sweeps the holders for those, which all queues share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use edgeward_cluster::Instant;
use edgeward_paxos::PartitionId;

use super::memory::{map_bytes, set_bytes};

/// The most partitions that a queue lists by name because of their news.
pub(super) const MOST_LISTED: usize = 1024;

/// The partitions that may have timers, each with the stamp of its last news.
#[derive(Default)]
pub(super) struct Holders {
    stamps: BTreeMap<PartitionId, u64>,
    last_stamp: u64,
}

impl Holders {
    /// Returns the stamp, which is higher than any before.
    pub(super) fn on_news(&mut self, id: PartitionId) -> u64 {
        self.last_stamp += 1;
        self.stamps.insert(id, self.last_stamp);
        self.last_stamp
    }

    /// Returns whether it was one.
    pub(super) fn remove(&mut self, id: PartitionId) -> bool {
        self.stamps.remove(&id).is_some()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.stamps.is_empty()
    }

    pub(super) fn memory(&self) -> usize {
        map_bytes(&self.stamps)
    }
}

/// The holders of which one queue knows nothing.
#[derive(Default)]
pub(super) struct Unread {
    listed: BTreeSet<PartitionId>,
    /// The last of those that was given, so that all get their turn.
    hand: Option<PartitionId>,
    /// It gives those with this stamp or a later one, after that partition.
    sweep: Option<(u64, Option<PartitionId>)>,
    /// How many holders it has passed.
    passed: usize,
    /// The stamp from which the next sweep must give them.
    missed_from: Option<u64>,
    is_sweeps_turn: bool,
    /// Until then one that has left with a timer due may have no leader, and no census say so.
    misses_until: Instant,
}

impl Unread {
    pub(super) fn all(misses_until: Instant) -> Self {
        Self { missed_from: Some(0), misses_until, ..Self::default() }
    }

    pub(super) fn miss_until(&mut self, until: Instant) {
        self.misses_until = until;
    }

    pub(super) fn misses_any(&self, now: Instant) -> bool {
        now < self.misses_until
    }

    pub(super) fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.sweep.is_none() && self.missed_from.is_none()
    }

    /// About how many it has yet to give.
    pub(super) fn count(&self, holders: &Holders) -> usize {
        let all = holders.stamps.len();
        let unswept = self.sweep.map_or(0, |_| all.saturating_sub(self.passed));
        self.listed.len() + unswept + self.missed_from.map_or(0, |_| all)
    }

    pub(super) fn add(&mut self, id: PartitionId, stamp: u64) {
        if self.listed.len() < MOST_LISTED {
            self.listed.insert(id);
        } else {
            self.missed_from.get_or_insert(stamp);
        }
    }

    pub(super) fn forget(&mut self, id: PartitionId) {
        self.listed.remove(&id);
    }

    /// Each holder that it passes over takes one of `skips`.
    pub(super) fn pop(&mut self, holders: &Holders, skips: &mut usize) -> Option<PartitionId> {
        self.is_sweeps_turn ^= true;
        let swept = if self.is_sweeps_turn { self.swept(holders, skips) } else { None };
        swept.or_else(|| self.pop_listed()).or_else(|| self.swept(holders, skips))
    }

    fn pop_listed(&mut self) -> Option<PartitionId> {
        let next = self.listed.range((self.hand.map_or(Unbounded, Excluded), Unbounded)).next();
        self.hand = next.or(self.listed.first()).copied();
        self.listed.take(&self.hand?)
    }

    fn swept(&mut self, holders: &Holders, skips: &mut usize) -> Option<PartitionId> {
        if self.sweep.is_none() {
            self.sweep = self.missed_from.take().map(|from| (from, None));
            self.passed = 0;
        }
        let (from, after) = self.sweep.as_mut()?;
        for (id, stamp) in holders.stamps.range((after.map_or(Unbounded, Excluded), Unbounded)) {
            if stamp < from {
                *skips = skips.checked_sub(1)?;
            }
            (*after, self.passed) = (Some(*id), self.passed + 1);
            if stamp >= from {
                return Some(*id);
            }
        }
        self.sweep = None;
        None
    }

    pub(super) fn memory(&self) -> usize {
        set_bytes(&self.listed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_news_is_given_though_little_is_listed_and_old_holders_are_not_given_again() {
        let (mut holders, mut unread) = (Holders::default(), Unread::default());
        let id = |it: u64| PartitionId(it.wrapping_mul(0x9e37_79b9_7f4a_7c15), it);
        (0..5000).for_each(|it| _ = holders.on_news(id(it)));
        (5000..9000).for_each(|it| unread.add(id(it), holders.on_news(id(it))));
        let (mut given, mut news) = (Vec::new(), 9000..12_000);
        for _ in 0..20_000 {
            assert!(unread.listed.len() <= MOST_LISTED);
            given.extend(unread.pop(&holders, &mut 2).map(|it| it.1));
            // These come behind the sweep as well as ahead of it.
            news.next().inspect(|it| unread.add(id(*it), holders.on_news(id(*it))));
        }
        assert_eq!(BTreeSet::from_iter(given), BTreeSet::from_iter(5000..12_000));
    }
}
