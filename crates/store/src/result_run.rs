//! One page of request results, in the order of their IDs.

use std::ops::RangeInclusive;

use crate::codec::{Cursor, Encode};
use crate::paged::{Content, Kind};
use crate::{ActionResult, Damage, Rejection, RequestId, Version, Written};

/// A run that grows past either of these is split.
const MAX_RECEIPTS: usize = 1536;
const MAX_DETAIL_BYTES: usize = 32 << 10;
/// The bytes of an ID that follow its time.
const RANDOM_BYTES: usize = 10;
/// About what a receipt takes in a page, besides its detail.
const ENCODED_RECEIPT_BYTES: usize = 21;

/// A write's result, as a retry must get it again.
pub(crate) type Outcome = Result<Written, Rejection>;

/// What tells a retry from another write under the same ID.
#[derive(Clone, Copy)]
pub(crate) struct Marks {
    /// A hash of the body.
    pub(crate) fingerprint: u64,
    /// See [`crate::Sender`]. It is zero if the write had none.
    pub(crate) subject: u64,
}

/// What is remembered of one write.
#[derive(Clone, Copy)]
#[repr(C, packed(8))]
struct Receipt {
    id: RequestId,
    marks: Marks,
    /// The version that a lone put made. Or [`DETAILED`], with the offset (upper half) and length
    /// (lower half) of any other outcome in the run's details.
    outcome: u64,
}

impl Receipt {
    fn id(&self) -> RequestId {
        self.id
    }
}

const DETAILED: u64 = 1 << 63;

#[derive(Default)]
pub(crate) struct Run {
    receipts: Vec<Receipt>,
    details: Vec<u8>,
}

impl Run {
    /// Where `id` is or belongs. That is nearly always close to the end, so it looks there first,
    /// and then twice as far back each time.
    #[inline]
    fn position(&self, id: RequestId) -> usize {
        let (mut end, mut stride) = (self.receipts.len(), 1);
        while end >= stride && self.receipts[end - stride].id() >= id {
            end -= stride;
            stride *= 2;
        }
        let start = (end + 1).saturating_sub(stride);
        start + self.receipts[start..end].partition_point(|receipt| receipt.id() < id)
    }

    /// The marks and outcome recorded for `id`.
    pub(crate) fn get(&self, id: RequestId) -> Result<Option<(Marks, Outcome)>, Damage> {
        let Some(receipt) = self.receipts.get(self.position(id)).filter(|found| found.id() == id)
        else {
            return Ok(None);
        };
        let outcome = match self.detail(receipt) {
            None => Ok(Written::put(Version(receipt.outcome))),
            Some(detail) => postcard::from_bytes(detail)
                .map_err(|_| Damage::Undecodable(format!("the result of {id:?}")))?,
        };
        Ok(Some((receipt.marks, outcome)))
    }

    #[inline]
    pub(crate) fn has_any_in(&self, ids: &RangeInclusive<RequestId>) -> bool {
        self.receipts.get(self.position(*ids.start())).is_some_and(|it| it.id() <= *ids.end())
    }

    /// The size of the outcome recorded for `id`. It is zero for a lone put, and if there is none.
    pub(crate) fn detail_size(&self, id: RequestId) -> usize {
        let receipt = self.receipts.get(self.position(id)).filter(|found| found.id() == id);
        receipt.and_then(|receipt| self.detail(receipt)).map_or(0, <[u8]>::len)
    }

    /// About the size of its page.
    pub(crate) fn encoded_size(&self) -> usize {
        self.receipts.len() * ENCODED_RECEIPT_BYTES + self.details.len()
    }

    /// The caller has checked that `id` is new.
    #[inline]
    pub(crate) fn insert(&mut self, id: RequestId, marks: Marks, outcome: &Outcome) {
        let outcome = match outcome {
            Ok(Written { version, failed_condition: None, results })
                if matches!(results[..], [ActionResult::Put]) && version.0 < DETAILED =>
            {
                version.0
            }
            _ => self.add_detail(|details| {
                postcard::to_io(outcome, details).expect("writing to memory cannot fail");
            }),
        };
        self.receipts.insert(self.position(id), Receipt { id, marks, outcome });
    }

    /// The caller has checked that `id` is there.
    pub(crate) fn replace(&mut self, id: RequestId, outcome: &Outcome) {
        let marks = self.receipts.remove(self.position(id)).marks;
        *self = self.copy(&self.receipts);
        self.insert(id, marks, outcome);
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        edgeward_prefetch::tail(&self.receipts);
    }

    fn add_detail(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> u64 {
        let offset = self.details.len();
        write(&mut self.details);
        DETAILED | (offset as u64) << 32 | (self.details.len() - offset) as u64
    }

    fn detail(&self, receipt: &Receipt) -> Option<&[u8]> {
        let place = receipt.outcome.checked_sub(DETAILED)?;
        Some(&self.details[(place >> 32) as usize..][..place as u32 as usize])
    }

    fn copy(&self, receipts: &[Receipt]) -> Self {
        let mut copy = Self { receipts: receipts.to_vec(), details: Vec::new() };
        for (index, receipt) in receipts.iter().enumerate() {
            if let Some(detail) = self.detail(receipt) {
                copy.receipts[index].outcome = copy.add_detail(|details| details.extend(detail));
            }
        }
        copy
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.receipts.len() > MAX_RECEIPTS
            || (self.details.len() > MAX_DETAIL_BYTES && self.receipts.len() > 1)
    }

    /// Gives up the newest third, where IDs are still arriving. Returns the last ID that it keeps
    /// and the first that it does not.
    pub(crate) fn split(&mut self) -> (RequestId, RequestId, Self) {
        let (lower, upper) = self.receipts.split_at(self.receipts.len() * 2 / 3);
        let divided = (lower[lower.len() - 1].id(), upper[0].id(), self.copy(upper));
        *self = self.copy(lower);
        divided
    }

    /// Keeps only the IDs from that time on, and of their outcomes only the refusals.
    pub(crate) fn refuse_from(&mut self, from_ms: u64) -> Result<(), Damage> {
        let old = std::mem::take(self);
        for id in old.receipts.iter().map(Receipt::id).filter(|it| it.issued_ms() >= from_ms) {
            let (marks, outcome) = old.get(id)?.expect("it has that receipt");
            self.insert(id, marks, &outcome.and(Err(Rejection::RequestIdExpired)));
        }
        Ok(())
    }

    pub(crate) fn forget_before(&mut self, horizon_ms: u64) {
        let old = self.receipts.partition_point(|receipt| receipt.id().issued_ms() < horizon_ms);
        if old > 0 {
            *self = self.copy(&self.receipts[old..]);
        }
    }
}

/// A receipt is its ID's time, as a step from the one before, with a bit that says whether its subject
/// differs too; the rest of its ID; its fingerprint; that other subject; and then either the length of
/// its detail and that detail, or zero and a step in version.
impl Content for Run {
    const KIND: Kind = Kind::Run;

    fn encode(&mut self, out: &mut Vec<u8>) {
        let (mut time_ms, mut version, mut subject) = (0, 0, 0);
        for receipt in &self.receipts {
            let is_new_subject = receipt.marks.subject != subject;
            out.number((receipt.id().issued_ms() - time_ms) << 1 | u64::from(is_new_subject));
            time_ms = receipt.id().issued_ms();
            out.extend_from_slice(&receipt.id().0.to_le_bytes()[..RANDOM_BYTES]);
            out.extend_from_slice(&receipt.marks.fingerprint.to_le_bytes());
            if is_new_subject {
                subject = receipt.marks.subject;
                out.extend_from_slice(&subject.to_le_bytes());
            }
            if let Some(detail) = self.detail(receipt) {
                out.string(detail);
            } else {
                // Versions step back as well as forth, so the sign goes in the lowest bit.
                let step = receipt.outcome as i64 - version;
                version += step;
                out.string(&[]);
                out.number((step << 1 ^ step >> 63) as u64);
            }
        }
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut cursor, mut run) = (Cursor(bytes), Self::default());
        let (mut time_ms, mut version, mut subject) = (0_u64, 0_u64, 0);
        while !cursor.is_empty() {
            let time_step = cursor.number()?;
            time_ms = time_ms.checked_add(time_step >> 1)?;
            let mut random = [0; 16];
            random[..RANDOM_BYTES].copy_from_slice(cursor.take(RANDOM_BYTES)?);
            let id = RequestId::new(time_ms, u128::from_le_bytes(random));
            let fingerprint = cursor.u64()?;
            if time_step & 1 == 1 {
                subject = cursor.u64()?;
            }
            let outcome = match cursor.string()? {
                [] => {
                    let step = cursor.number()?;
                    version = version.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
                    (version < DETAILED).then_some(version)?
                }
                detail => run.add_detail(|details| details.extend(detail)),
            };
            run.receipts.push(Receipt { id, marks: Marks { fingerprint, subject }, outcome });
        }
        run.receipts.shrink_to_fit();
        Some(run)
    }

    fn memory(&self) -> usize {
        self.receipts.capacity() * size_of::<Receipt>() + self.details.capacity()
    }
}
