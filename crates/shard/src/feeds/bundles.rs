//! Leases that are too many to keep one by one.
//!
//! **The rule: a bundle covers only timers that one look has seen out on lease.** It names them by their keys and versions,
//! and a timer that is set later has a later version. It ends with the last of their leases.

use std::ops::RangeInclusive;

use bytes::Bytes;
use edgeward_cluster::Instant;
use edgeward_store::{Item, Version};

/// Each has up to a look's timers, so these can hold all that fit a partition.
const MOST_BUNDLES: usize = 4096;

/// Fewer timers in a row are not worth one.
const SHORTEST_RUN: usize = 16;

/// When it ends, and how many the timer has had.
pub(super) type Lease = (Instant, u32);

#[derive(Default)]
pub(super) struct Bundles(Vec<Bundle>);

struct Bundle {
    keys: RangeInclusive<Bytes>,
    versions: RangeInclusive<Version>,
    lease: Lease,
}

impl Bundles {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn has_room(&self) -> bool {
        self.0.len() < MOST_BUNDLES
    }

    /// Where the newest bundle ends.
    pub(super) fn latest_key(&self) -> Option<&Bytes> {
        self.0.last().map(|it| it.keys.end())
    }

    /// Gives the lease of any of these timers, which are in order.
    pub(super) fn among<'a>(&'a self, due: &[Item]) -> impl Fn(&Item) -> Option<Lease> + use<'a> {
        let ends = due.first().zip(due.last());
        let meets = |it: &&Bundle| {
            ends.is_some_and(|(first, last)| {
                first.key <= it.keys.end() && it.keys.start() <= &last.key
            })
        };
        let near = Vec::from_iter(self.0.iter().filter(meets));
        move |item| {
            let covers =
                |it: &&&Bundle| it.keys.contains(&item.key) && it.versions.contains(&item.version);
            near.iter().filter(covers).map(|it| it.lease).max()
        }
    }

    /// Takes on leases of the timers that a look has passed, and returns those timers. `None` is one that is bundled already.
    /// A bundle across such a one may make it late, so that is the last resort.
    pub(super) fn add<'a>(&mut self, passed: &[Option<(&'a Item, Lease)>]) -> Vec<&'a Item> {
        let mut runs =
            Vec::from_iter(passed.split(Option::is_none).filter(|it| it.len() >= SHORTEST_RUN));
        runs.extend(runs.is_empty().then_some(passed));
        runs.iter().for_each(|it| self.add_one(&Vec::from_iter(it.iter().flatten().copied())));
        runs.into_iter().flatten().flatten().map(|it| it.0).collect()
    }

    fn add_one(&mut self, leased: &[(&Item, Lease)]) {
        let Some(((first, lease), (last, _))) = leased.first().zip(leased.last()) else { return };
        let (mut versions, mut lease) = (first.version..=first.version, *lease);
        for (item, (ends_at, count)) in leased {
            versions = item.version.min(*versions.start())..=item.version.max(*versions.end());
            lease = (lease.0.max(*ends_at), lease.1.min(*count));
        }
        let keys = Bytes::copy_from_slice(&first.key)..=Bytes::copy_from_slice(&last.key);
        self.0.push(Bundle { keys, versions, lease });
    }

    /// Every timer `after` one key and `through` another has a lease that has not ended, so ended bundles need not cover them.
    pub(super) fn on_passed(
        &mut self,
        after: Option<&Bytes>,
        through: Option<&Bytes>,
        now: Instant,
    ) {
        self.0.retain_mut(|it| {
            let (start, end) = (it.keys.start(), it.keys.end());
            let is_reached = it.lease.0 <= now && after.is_none_or(|key| key <= start);
            match through.filter(|key| *key < end) {
                Some(key) if is_reached && start < key => it.keys = key.clone()..=end.clone(),
                Some(_) => {}
                None => return !is_reached,
            }
            true
        });
    }

    pub(super) fn first_end(&self) -> Option<Instant> {
        self.0.iter().map(|it| it.lease.0).min()
    }
}
