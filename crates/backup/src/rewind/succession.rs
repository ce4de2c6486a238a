//! Whether a backup's edition was the one that served at a moment. It does no I/O.
//!
//! **The rule: the catalog or a record must show that it served until then.** A backup can be taken of an edition
//! long after it was replaced, so that the trail tells of no replacement shows nothing.

use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;

pub(super) struct Succession {
    edition: u64,
    time_ms: u64,
    /// Of its first seal.
    sealed_ms: u64,
    has_late_record: bool,
    /// Of the first record of any later edition. That is loaded before it serves.
    loaded_ms: u64,
    /// Of the first change there. A key can expire in a hidden edition.
    changed_ms: u64,
    is_first_a_restore: bool,
    /// The first later edition that has been sealed, and so had been published.
    next_sealed: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Service {
    Served,
    /// By this time.
    Ended(u64),
    Unknown,
}

impl Succession {
    pub(super) fn new(edition: u64, time_ms: u64) -> Self {
        let [sealed_ms, loaded_ms, changed_ms] = [u64::MAX; 3];
        let (has_late_record, is_first_a_restore, next_sealed) = Default::default();
        Self {
            edition,
            time_ms,
            sealed_ms,
            has_late_record,
            loaded_ms,
            changed_ms,
            is_first_a_restore,
            next_sealed,
        }
    }

    pub(super) fn note(&mut self, record: &FeedRecord) {
        let (event, time_ms) = (record.event(), record.time_ms);
        if record.edition == self.edition {
            self.has_late_record |= time_ms > self.time_ms;
            if event == Event::Replaced {
                self.sealed_ms = self.sealed_ms.min(time_ms);
            }
        } else if record.edition > self.edition && !matches!(event, Event::Gap | Event::State) {
            if time_ms < self.loaded_ms {
                (self.loaded_ms, self.is_first_a_restore) = (time_ms, event == Event::Restored);
            }
            if event == Event::Replaced {
                self.next_sealed = self.next_sealed.into_iter().chain([record.edition]).min();
            }
            if event == Event::Change && !record.request_id.is_empty() {
                self.changed_ms = self.changed_ms.min(time_ms);
            }
        }
    }

    /// The edition that served next, given the one that serves now.
    pub(super) fn successor(&self, serving: Option<u64>) -> Option<u64> {
        self.next_sealed.or(serving.filter(|it| *it > self.edition))
    }

    /// `is_serving` is the catalog's word on the present. Another cluster has none.
    pub(super) fn judge(&self, is_serving: Option<bool>) -> Service {
        match is_serving {
            _ if self.sealed_ms <= self.time_ms => Service::Ended(self.sealed_ms),
            Some(true) => Service::Served,
            _ if self.has_late_record => Service::Served,
            _ if self.changed_ms <= self.time_ms => Service::Ended(self.changed_ms),
            _ if self.loaded_ms > self.time_ms && self.is_first_a_restore => Service::Served,
            None if self.loaded_ms == u64::MAX => Service::Served,
            _ => Service::Unknown,
        }
    }
}
