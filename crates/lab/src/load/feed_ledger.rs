//! Compares what a feed's consumers get with the writes that were acknowledged.

use std::sync::{Mutex, MutexGuard};

use edgeward_api::feed_record::Event;
use edgeward_api::{self as api, RequestId};

use super::wire;
use crate::plan::Plan;
use crate::tally::{Count, Measure, Tally};

/// For each partition, if the scenario has a feed. All threads share it.
pub(crate) struct Ledger(Vec<Mutex<Account>>);

#[derive(Default)]
struct Account {
    /// Each by the time of its call.
    written: Vec<Entry>,
    /// Each by the time of its first delivery, in order of their versions.
    delivered: Vec<Entry>,
}

struct Entry {
    version: u64,
    /// The low bits of its request ID.
    id: u64,
    at_us: u64,
}

impl Ledger {
    pub(crate) fn new(plan: &Plan) -> Self {
        Self(plan.numbers().filter(|_| plan.scenario.load.feed).map(|_| Mutex::default()).collect())
    }

    fn account(&self, number: u32) -> Option<MutexGuard<'_, Account>> {
        Some(self.0.get(number as usize)?.lock().expect("no holder panics"))
    }

    /// Takes an acknowledged write, and when it was called.
    pub(super) fn expect(
        &self,
        number: u32,
        (id, at_us): (u64, u64),
        written: &api::WriteResponse,
    ) {
        if let Some(mut account) = self.account(number).filter(|_| wire::has_changed(written)) {
            account.written.push(Entry { version: written.version, id, at_us });
        }
    }

    /// Returns whether it was given before.
    pub(super) fn deliver(&self, record: &api::FeedRecord, at_us: u64) -> Result<bool, String> {
        let number = wire::number(&record.partition);
        let Some(mut account) = number.and_then(|it| self.account(it)) else { return Ok(false) };
        let (version, last) = (record.version, account.delivered.last().map(|it| it.version));
        if record.event() == Event::Settings {
            return Ok(false);
        }
        if last >= Some(version) && record.event() == Event::Change {
            return Ok(true);
        }
        let id = RequestId::parse(record.request_id.as_bytes()).map_or(0, |it| it.0 as u64);
        if record.event() == Event::Change {
            account.delivered.push(Entry { version, id, at_us });
        }
        let is_next = record.event() == Event::Change && last.is_none_or(|it| it + 1 == version);
        let name = record.partition.escape_ascii();
        is_next
            .then_some(false)
            .ok_or(format!("{name}'s feed had {:?} {version} after {last:?}", record.event()))
    }

    pub(super) fn clear(&self) {
        (0..).map_while(|number| self.account(number)).for_each(|mut it| *it = Account::default());
    }

    /// Times each write's first delivery, and counts those that have had none.
    pub(super) fn judge(&self, tally: &mut Tally) {
        for account in (0..).map_while(|number| self.account(number)) {
            for written in &account.written {
                let at = account.delivered.binary_search_by_key(&written.version, |it| it.version);
                let delivered =
                    at.ok().map(|at| &account.delivered[at]).filter(|it| it.id == written.id);
                tally.time(
                    Measure::FeedLag,
                    delivered.map(|it| it.at_us.saturating_sub(written.at_us)),
                );
                tally.count(Count::FeedMisses, 0, delivered.is_none().into());
            }
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        (0..).map_while(|number| self.account(number)).all(|it| {
            it.written.iter().map(|it| it.version).max() <= it.delivered.last().map(|it| it.version)
        })
    }
}
