//! Keeps a state's [`TradeRecord`].
//!
//! A state counts trades from level 4 on, or sooner if it is given a sum. Until its sum is not zero it keeps no record.

use super::{Contents, State};
use crate::trade_record::{PackedRecord, uncounted_sum};
use crate::transaction::Effect;
use crate::{Clock, Level, Party, RequestId, TradeRecord};

impl State {
    /// The same state, in a name whose earlier generations have left this sum.
    pub fn having_traded(mut self, sum: Option<u64>) -> Self {
        self.contents.trades = sum.map(|it| PackedRecord::new(&TradeRecord::of_sum(it, 0)).into());
        self
    }

    /// `None` until it counts them.
    pub fn trades(&self) -> Option<TradeRecord> {
        self.contents.counted_trades()
    }
}

impl Contents {
    pub(super) fn counts_trades(&self) -> bool {
        self.level >= Level::FOURTH || self.trades.is_some()
    }

    pub(super) fn counted_trades(&self) -> Option<TradeRecord> {
        self.counts_trades().then(|| self.trade_record(self.now_ms))
    }

    pub(super) fn trade_record(&self, now_ms: u64) -> TradeRecord {
        // Only a command with a time changes a state.
        let is_new = self.now_ms == 0;
        match &self.trades {
            Some(it) if is_new => TradeRecord::of_sum(it.sum, now_ms),
            Some(it) => it.unpack(),
            None if is_new || self.level >= Level::FOURTH => TradeRecord::default(),
            None => TradeRecord::of_sum(uncounted_sum(self.version), now_ms),
        }
    }

    #[cold]
    pub(super) fn raise_level(&mut self, clock: Clock) {
        let (record, is_first) = (self.trade_record(clock.now_ms), self.level < Level::FOURTH);
        self.level = clock.level;
        if is_first && self.level >= Level::FOURTH {
            self.set_trades(&record);
        }
    }

    pub(super) fn set_trades(&mut self, record: &TradeRecord) {
        let is_implied = self.level >= Level::FOURTH && *record == TradeRecord::default();
        self.trades = (!is_implied).then(|| PackedRecord::new(record).into());
    }

    /// Counts the next change if it is half of something, and then returns the sum before it.
    pub(super) fn count(
        &mut self,
        effects: &[Effect],
        trade: Option<(RequestId, &[Party])>,
    ) -> Option<u64> {
        let (id, others) = match trade {
            _ if !self.counts_trades() => return None,
            Some((attempt, others @ [_, ..])) => (attempt.0, others),
            _ if effects.iter().any(|it| is_old_transfer(&it.key)) => {
                (u128::from(self.digest) << 64 | u128::from(self.version.0), &[][..])
            }
            _ => return None,
        };
        let record = self.trades.get_or_insert_default();
        let before = record.sum;
        record.add(&id.to_le_bytes(), others, self.now_ms);
        Some(before)
    }
}

/// Whether it is a ticket or a parcel, by which an item crossed partitions without a trade below level 4.
#[inline]
pub(super) fn is_old_transfer(key: &[u8]) -> bool {
    matches!(
        key.strip_prefix(b"~transfer/"),
        Some([b'i', b'n', b'/', ..] | [b'o', b'u', b't', b'/', ..])
    )
}
