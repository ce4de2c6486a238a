//! Finds, by a partition's sum of trades, whether it has made any that the trail does not tell of.

use std::collections::BTreeMap;

use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;

use crate::replay::{begins_afresh, share_in_sum};

#[derive(Default)]
pub(super) struct Sums {
    /// Before and after its backup, and each later version that tells them.
    all: BTreeMap<u64, (Option<u64>, u64)>,
    /// The first version whose keys the feed gave in full, which stands for changes that it did not give.
    first_state: Option<u64>,
    /// The first whose change found it empty.
    first_birth: Option<u64>,
}

impl Sums {
    pub(super) fn begin_at(&mut self, version: u64, sum: u64) {
        self.all.insert(version, (None, sum));
    }

    /// For a record from after the backup.
    pub(super) fn note(&mut self, record: &FeedRecord) {
        let Some(sum) = record.trades_sum else { return };
        let lower = |it: &mut Option<u64>| *it = it.iter().copied().chain([record.version]).min();
        match record.event() {
            Event::State => lower(&mut self.first_state),
            Event::Change if record.was_empty => lower(&mut self.first_birth),
            _ => {}
        }
        if record.event() == Event::Change {
            // An old transfer's share is not known.
            let is_known = begins_afresh(record) || !record.partners.is_empty();
            let before = is_known.then(|| sum.wrapping_sub(share_in_sum(record)));
            self.all.insert(record.version, (before, sum));
        } else {
            self.all.entry(record.version).or_insert((Some(sum), sum));
        }
    }

    /// Just before the first version from this one on that tells it.
    pub(super) fn before(&self, version: u64) -> Option<u64> {
        self.all.range(version..).next()?.1.0
    }

    /// Whether the sum changes, below the version `end`, across versions that have not been read.
    pub(super) fn has_unread(
        &self,
        end: u64,
        has_gaps: bool,
        has_read: impl Fn(u64, u64) -> bool,
    ) -> bool {
        // A name that its backup lacks may have the sum of a life that ended before that. But a gap may have taken
        // trades, and a state brings their effects, unless the first sum is from the start of a life.
        let has_state = self.first_state.is_some_and(|it| it < end);
        let has_birth = self.first_birth == self.all.keys().next().copied();
        let mut last = (has_gaps || has_state && !has_birth).then_some((0, 0));
        self.all.range(..end).any(|(&version, &(before, after))| {
            let differs = |(at, sum)| before != Some(sum) && !has_read(at + 1, version);
            last.replace((version, after)).is_some_and(differs) && before.is_some()
        })
    }
}
