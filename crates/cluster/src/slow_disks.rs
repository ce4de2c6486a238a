//! What the sync times in headers say of whole zones.
//!
//! A slow node is found by its neighbours, but a zone whose disks are all slow has no outlier. **Such a zone is
//! left out of the partitions that can do without it, and whatever must still wait for it is given the time.**

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_topology::ZoneId;

use crate::time::{Instant, ms};
use crate::timeouts::{NOTABLE_DISK_WAIT, STALL};

const REVIEW_EVERY: Duration = ms(250);
/// A disk that is slower has stalled, and its node steps aside.
const LONGEST_SYNC_WAIT: Duration = ms(12_000);

/// A zone that others should do without. No single stall lasts long enough for that.
const SLOW: Standard = Standard { wait: STALL, after: ms(10_000), most: ms(15_000) };
/// A zone that would be no better. It begins sooner and ends later, so that equal zones trade nothing.
const NOT_QUICK: Standard = Standard { wait: NOTABLE_DISK_WAIT, after: ms(4000), most: ms(25_000) };

/// What one node makes of the disks of the zones that it hears.
#[derive(Clone, Default)]
pub struct SlowDisks {
    /// Only those that have lately been late.
    zones: BTreeMap<ZoneId, Record>,
    sync_wait: Duration,
    reviewed_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct Record {
    slow: Arrears,
    not_quick: Arrears,
}

/// A zone fails it once its waits have been over `wait` for `after` longer than they have not.
struct Standard {
    wait: Duration,
    after: Duration,
    /// How much of that time it may have to make up for, before it passes again.
    most: Duration,
}

#[derive(Clone, Copy, Default)]
struct Arrears {
    time: Duration,
    has_failed: bool,
}

impl SlowDisks {
    /// Whether most of the zone's disks have for a while taken over a second.
    #[inline]
    pub fn is_slow(&self, zone: ZoneId) -> bool {
        self.zones.get(&zone).is_some_and(|it| it.slow.has_failed)
    }

    /// Whether the zone is worth going to from a slow one.
    pub(crate) fn is_quick(&self, zone: ZoneId) -> bool {
        self.zones.get(&zone).is_none_or(|it| !it.not_quick.has_failed)
    }

    /// The zones for which [`Self::is_slow`] holds.
    pub fn slow_zones(&self) -> impl Iterator<Item = ZoneId> {
        self.zones.keys().copied().filter(|zone| self.is_slow(*zone))
    }

    /// What to add to a timeout for each sync that it covers. It is zero unless some zone's disks are late.
    pub fn sync_wait(&self) -> Duration {
        self.sync_wait
    }

    /// Takes in the latest headers, if that is due.
    pub(crate) fn reviewed(
        &self,
        now: Instant,
        late_zones: impl FnOnce() -> BTreeMap<ZoneId, Duration>,
    ) -> Option<Self> {
        let elapsed = Some(now - self.reviewed_at).filter(|it| *it >= REVIEW_EVERY)?;
        // A node that stood still has seen nothing of that time.
        let (elapsed, waits) = (elapsed.min(STALL), late_zones());
        let mut zones = self.zones.clone();
        waits.keys().for_each(|zone| _ = zones.entry(*zone).or_default());
        zones.retain(|zone, record| {
            let wait = waits.get(zone).copied().unwrap_or_default();
            record.slow.note(&SLOW, wait, elapsed);
            record.not_quick.note(&NOT_QUICK, wait, elapsed);
            !record.not_quick.time.is_zero()
        });
        // A wait is of one sync or of two, so the longest fades slowly.
        let sync_wait =
            waits.into_values().fold(self.sync_wait.saturating_sub(elapsed / 4), Ord::max);
        Some(Self { zones, sync_wait: sync_wait.min(LONGEST_SYNC_WAIT), reviewed_at: now })
    }
}

impl Arrears {
    fn note(&mut self, standard: &Standard, wait: Duration, elapsed: Duration) {
        self.time = match wait > standard.wait {
            true => (self.time + elapsed).min(standard.most),
            false => self.time.saturating_sub(elapsed),
        };
        self.has_failed = self.time >= standard.after || self.has_failed && !self.time.is_zero();
    }
}
