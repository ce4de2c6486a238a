//! The budget for what transactions have read.
//!
//! A retry must get the first result, so the values that a transaction read are stored with its
//! request ID. They are the only part of a result that can be far larger than its request. Replicas
//! drop old results at different times, so the budget does not measure what a replica stores. It is
//! replicated state that only `apply` changes, and every replica refuses the same transactions.

use crate::codec::{Cursor, Encode};
use crate::limits::{FREE_READ_BYTES, MAX_REMEMBERED_READ_BYTES};
use crate::{RequestId, Written};

/// Charges are added together until they reach this size, which bounds their number.
const BATCH_BYTES: u64 = MAX_REMEMBERED_READ_BYTES / 64;

/// Consecutive charges. They are refunded together, once the horizon has passed all their IDs.
#[derive(Clone)]
struct Batch {
    newest_ms: u64,
    bytes: u64,
}

/// Invariant: the batches add up to at most [`MAX_REMEMBERED_READ_BYTES`].
#[derive(Default)]
pub(crate) struct ReadBudget {
    /// Few partitions have any, so the rest keep one word for them.
    charged: Option<Box<Batches>>,
}

struct Batches(Box<[Batch]>);

impl ReadBudget {
    fn of(batches: Vec<Batch>) -> Self {
        Self { charged: (!batches.is_empty()).then(|| Box::new(Batches(batches.into()))) }
    }

    #[inline]
    fn batches(&self) -> &[Batch] {
        self.charged.as_ref().map_or(&[], |it| &it.0)
    }

    /// The most keys and values that the next transaction's gets may return.
    pub(crate) fn room(&self) -> usize {
        self.room_after(0)
    }

    /// What [`Self::room`] will be after [`Self::forget_before`].
    pub(crate) fn room_after(&self, horizon_ms: u64) -> usize {
        (MAX_REMEMBERED_READ_BYTES - self.used(horizon_ms)) as usize + FREE_READ_BYTES
    }

    /// Charges for a result that is being remembered. The caller has checked that it fits.
    #[inline]
    pub(crate) fn charge(&mut self, id: RequestId, written: &Written) {
        let bytes = written.read_bytes().saturating_sub(FREE_READ_BYTES) as u64;
        if bytes == 0 {
            return;
        }
        let last = self.charged.as_mut().and_then(|it| it.0.last_mut());
        match last.filter(|last| last.bytes < BATCH_BYTES) {
            Some(last) => {
                last.newest_ms = last.newest_ms.max(id.issued_ms());
                last.bytes += bytes;
            }
            None => {
                let batch = Batch { newest_ms: id.issued_ms(), bytes };
                *self = Self::of([self.batches(), &[batch]].concat());
            }
        }
        assert!(self.used(0) <= MAX_REMEMBERED_READ_BYTES, "a result overran the budget");
    }

    /// Drops the batches that the horizon has passed.
    #[inline]
    pub(crate) fn forget_before(&mut self, horizon_ms: u64) {
        if self.batches().iter().any(|batch| batch.newest_ms < horizon_ms) {
            let live = self.batches().iter().filter(|it| it.newest_ms >= horizon_ms);
            *self = Self::of(live.cloned().collect());
        }
    }

    /// When the newest charged ID was issued, if at least one batch's worth is charged.
    pub(crate) fn newest_ms_if_large(&self) -> Option<u64> {
        let times = self.batches().iter().map(|batch| batch.newest_ms);
        if self.used(0) >= BATCH_BYTES { times.max() } else { None }
    }

    /// What is charged for the IDs from that time on, or a little more.
    pub(crate) fn used(&self, horizon_ms: u64) -> u64 {
        let live = self.batches().iter().filter(|batch| batch.newest_ms >= horizon_ms);
        live.map(|batch| batch.bytes).sum()
    }

    pub(crate) fn memory(&self) -> usize {
        size_of_val(self.batches())
    }

    pub(crate) fn seal(&self, head: &mut Vec<u8>) {
        head.number(self.batches().len() as u64);
        for batch in self.batches() {
            head.number(batch.newest_ms);
            head.number(batch.bytes);
        }
    }

    pub(crate) fn open(head: &mut Cursor) -> Option<Self> {
        let batch =
            |head: &mut Cursor| Some(Batch { newest_ms: head.number()?, bytes: head.number()? });
        Some(Self::of(head.list(batch)?))
    }
}
