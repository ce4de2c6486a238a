//! Whether a backup's edition was the one that served at a moment. It does no I/O.
//!
//! **The rule: the catalog or a record must show that it served until then.** A backup can be taken of an edition
//! long after it was replaced, so that the trail tells of no replacement shows nothing.
//!
//! A whole restore seals partitions one after another, while the others take writes. **It takes effect for all its keyspaces
//! at the last seal of any.** Its editions have one number. So a keyspace that is all sealed waits for any other that is
//! [open](Service::Open), and [`side_of`] has one follow any other that has begun from such an edition.
//!
//! An empty edition has nothing to seal. But if it served when it was backed up, the trail has all that came after. With
//! no seal and no record of a later edition by then, the keyspace was the same whichever served.

use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;

pub(super) struct Succession {
    edition: u64,
    time_ms: u64,
    /// Of its last seal.
    sealed_ms: Option<u64>,
    /// When the first record of any later edition was filed. That had been published by then.
    published_ms: u64,
    has_late_record: bool,
    /// Of the first record of any later edition. That is loaded before it serves.
    loaded_ms: u64,
    /// Of the first change there. A key can expire in a hidden edition.
    changed_ms: u64,
    is_first_a_restore: bool,
    has_later_gap: bool,
    /// The first later edition that has a record, and so had been published.
    next_seen: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Service {
    /// No other edition's keys were ever seen by then.
    Served,
    /// Some partition of it had yet to be sealed.
    Open,
    /// All were, by this time.
    Sealed(u64),
    /// Another had been published by this time.
    Ended(u64),
    Unknown,
}

/// The restore that has replaced an edition.
#[derive(Clone, Copy)]
pub(super) struct Successor {
    pub(super) number: u64,
    /// Whether the catalog says so. Otherwise an earlier restore may have, and left the keyspace empty.
    pub(super) is_sure: bool,
}

/// Where a moment is, compared with the restore that has replaced an edition.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Side {
    Before,
    /// That of the edition with this number.
    After(u64),
    Unknown,
}

/// `others` are the editions that the other keyspaces begin from, each with whether only its seals show that it served.
pub(super) fn side_of(edition: u64, successor: Option<Successor>, others: &[(u64, bool)]) -> Side {
    let Some(Successor { number, is_sure }) = successor else { return Side::Before };
    let may_be_its = |(it, is_new): &(u64, bool)| *is_new && (edition + 1..number).contains(it);
    match others.iter().any(|it| it.0 == number) {
        true => Side::After(number),
        false if !is_sure && others.iter().any(may_be_its) => Side::Unknown,
        false => Side::Before,
    }
}

impl Succession {
    pub(super) fn new(edition: u64, time_ms: u64) -> Self {
        let [published_ms, loaded_ms, changed_ms] = [u64::MAX; 3];
        let (has_late_record, is_first_a_restore, has_later_gap, next_seen) = Default::default();
        Self {
            edition,
            time_ms,
            sealed_ms: None,
            published_ms,
            has_late_record,
            loaded_ms,
            changed_ms,
            is_first_a_restore,
            has_later_gap,
            next_seen,
        }
    }

    pub(super) fn note(&mut self, filed_ms: u64, record: &FeedRecord) {
        let (event, time_ms) = (record.event(), record.time_ms);
        if record.edition > self.edition {
            self.published_ms = self.published_ms.min(filed_ms);
            self.has_later_gap |= event == Event::Gap;
            self.next_seen = self.next_seen.into_iter().chain([record.edition]).min();
        }
        if record.edition == self.edition {
            self.has_late_record |= time_ms > self.time_ms;
            if event == Event::Replaced {
                self.sealed_ms = self.sealed_ms.max(Some(time_ms));
            }
        } else if record.edition > self.edition && !matches!(event, Event::Gap | Event::State) {
            if time_ms < self.loaded_ms {
                (self.loaded_ms, self.is_first_a_restore) = (time_ms, event == Event::Restored);
            }
            if event == Event::Change && !record.request_id.is_empty() {
                self.changed_ms = self.changed_ms.min(time_ms);
            }
        }
    }

    /// The edition that served next, given the one that serves now. It passes over any that never had a partition.
    pub(super) fn successor(&self, serving: Option<u64>) -> Option<u64> {
        self.next_seen.or(serving.filter(|it| *it > self.edition))
    }

    /// `is_serving` is the catalog's word on the present. Another cluster has none. `had_served` is the backup's.
    /// It `lacks_seal` if it has a partition whose seal the recorder has yet to get.
    pub(super) fn judge(
        &self,
        is_serving: Option<bool>,
        had_served: bool,
        lacks_seal: bool,
    ) -> Service {
        let is_replaced = is_serving.is_some() || self.next_seen.is_some();
        match is_serving {
            Some(true) => Service::Served,
            _ if self.published_ms <= self.time_ms => Service::Ended(self.published_ms),
            _ if self.has_late_record => Service::Open,
            _ if self.changed_ms <= self.time_ms => Service::Ended(self.changed_ms),
            _ if self.sealed_ms.is_some() && lacks_seal => Service::Open,
            _ if let Some(at_ms) = self.sealed_ms.filter(|_| is_replaced) => Service::Sealed(at_ms),
            _ if self.loaded_ms > self.time_ms && self.is_first_a_restore => Service::Served,
            _ if self.loaded_ms > self.time_ms && had_served && !self.has_later_gap => {
                Service::Served
            }
            None if self.loaded_ms == u64::MAX => Service::Served,
            _ => Service::Unknown,
        }
    }
}
