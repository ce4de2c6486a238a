//! Bounds the results that a coordinator gathers.
//!
//! **The rule: a call is given no answer for which it has not been given room.** A get costs its sender a few
//! bytes, and its result may be kept for as long as the slowest part takes.

use edgeward_cluster::View;
use edgeward_partition::RequestKey;
use edgeward_schema::Failure;
use edgeward_store::limits::MAX_TRADE_READ_BYTES;
use edgeward_store::{ActionResult, Rejection};

use super::errand::NO_PART;
use crate::requests::Requests;

/// The keys and values in `results`.
pub(super) fn read_bytes(results: &[ActionResult]) -> usize {
    results.iter().map(ActionResult::read_bytes).sum()
}

/// Takes room for the `bytes` that a call would have with the answer of `part`, or of its decider.
/// Otherwise the call is given the failure in place of that answer.
pub(super) fn take(
    key: RequestKey,
    part: Option<u8>,
    bytes: usize,
    requests: &mut Requests,
    view: View,
) -> Result<(), Failure> {
    if bytes > MAX_TRADE_READ_BYTES {
        let (size, limit) = (bytes as u64, MAX_TRADE_READ_BYTES as u64);
        return Err(Failure::Rejected(Rejection::TransactionTooLarge { size, limit }));
    }
    match requests.gather(key, bytes, view.settings().memory.trade_results()) {
        true => Ok(()),
        false if part.is_some_and(|it| usize::from(it) != NO_PART) => Err(Failure::Overloaded),
        // It may have committed, so it is as if the answer were lost.
        false => Err(Failure::TimedOut),
    }
}
