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

/// Beyond this those that have ended are forgotten, and a sweep waits for more to end.
const MOST_LEASES: usize = 16 * MAX_TIMERS_LENT;

/// What one takes, with its key.
pub(super) const LEASE_BYTES: usize = super::memory::entry_bytes::<(Bytes, Instant, u32)>() + 96;

#[derive(Default)]
pub(super) struct Leases {
    /// By key: when its lease ends, and how many it has had.
    by_key: BTreeMap<Bytes, (Instant, u32)>,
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
        (after, MAX_TIMERS_LENT.min(self.by_key.len() + room))
    }

    pub(super) fn len(&self) -> usize {
        self.by_key.len()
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
        self.forget_acknowledged(sight);
        let (mut lent, mut passed) = (Vec::new(), 0);
        for item in &sight.due {
            let (ends_at, count) = self.by_key.get(&item.key).copied().unwrap_or_default();
            if ends_at <= now {
                if lent.len() == room {
                    break;
                }
                self.by_key.insert(item.key.clone(), (until, count.saturating_add(1)));
                lent.push((item.clone(), count.saturating_add(1)));
            }
            passed += 1;
        }
        let has_more = sight.has_more || passed < sight.due.len();
        let last = sight.due[..passed].last().map(|it| it.key.clone());
        if std::mem::take(&mut self.sweeps) {
            self.swept = last.filter(|_| has_more);
        } else if has_more && lent.iter().all(|it| it.1 > 1) {
            self.swept = self.swept.take().max(last);
            self.sweeps = self.has_room(now);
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

    fn has_room(&mut self, now: Instant) -> bool {
        if self.by_key.len() >= MOST_LEASES {
            self.by_key.retain(|_, (ends_at, _)| *ends_at > now);
            self.has_holes = true;
        }
        self.by_key.len() < MOST_LEASES
    }

    pub(super) fn first_end(&self) -> Option<Instant> {
        self.by_key.values().map(|it| it.0).min()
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
    use std::collections::BTreeSet;

    use edgeward_store::Version;

    use super::*;

    /// A worker takes `room` at each step, and acknowledges those from number `stuck` on. Returns the first loans.
    fn work(count: usize, stuck: usize, room: usize, lease_steps: u64) -> Vec<usize> {
        let key = |it: usize| Bytes::from(format!("{it:06}"));
        let (mut keys, mut leases) = (BTreeSet::from_iter((0..count).map(key)), Leases::default());
        let (mut firsts, mut seen) = (Vec::new(), BTreeSet::new());
        for now in 1..=1000 {
            let (after, limit) = leases.next_look(room);
            let mut rest = keys.iter().filter(|it| Some(&it[..]) > after);
            let item = |key: &Bytes| Item {
                key: key.clone(),
                value: Bytes::new(),
                version: Version(1),
                expires_at_ms: None,
            };
            let due = rest.by_ref().take(limit).map(item).collect();
            let sight = Sight { due, has_more: rest.next().is_some(), ..Sight::default() };
            for (item, _) in leases.lend(&sight, room, (Instant(now), Instant(now + lease_steps))) {
                let number: usize = str::from_utf8(&item.key).unwrap().parse().unwrap();
                firsts.extend(seen.insert(number).then_some(number));
                (number >= stuck).then(|| keys.remove(&item.key));
            }
            assert!(leases.by_key.len() <= MOST_LEASES + 2 * MAX_TIMERS_LENT);
        }
        firsts
    }

    #[test]
    fn every_timer_is_lent_in_order_however_many_are_never_acknowledged() {
        for (count, stuck, room, lease_steps) in [
            (3000, 0, 64, 10),
            (3000, 2000, 64, 9999),
            (3000, 900, 64, 2),
            (20_000, 19_000, 1024, 99),
        ] {
            let firsts = work(count, stuck, room, lease_steps);
            assert!(
                firsts.iter().copied().eq(0..count),
                "{stuck} held up all but {}",
                firsts.len()
            );
        }
    }
}
