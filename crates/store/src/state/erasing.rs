//! What an erasure takes from a state, besides its keys. It needs level 4.
//!
//! **The rule: after an erasure no part of the state has a key or a value from before it.** What each reader has
//! lost is told in the usual way: to a watcher as `ChangesGone`, to a group as a gap, and to a retry as an expired ID.
//!
//! From level 5 that refuses every ID from before the erasure, seen or not, and of the later ones only those that had
//! applied. Their clients' clocks are ahead, so each keeps a refusal in place of its result.

use std::ops::Range;

use super::Contents;
use crate::limits::{MAX_ID_LEAD_MS, MAX_TRANSACTION_LOAD_BYTES};
use crate::paged::{Ledger, Pager};
use crate::{Clock, Damage, RequestId};

/// If the cluster's time is further than this past the erasure's ID, either may be wrong, and a refusal is for good.
const MOST_LAG_MS: u64 = 5 * MAX_ID_LEAD_MS;

impl Contents {
    /// For the erasure with this ID, whose own result is yet to be kept.
    #[cold]
    pub(super) fn erase_past(
        &mut self,
        id: RequestId,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let Some(times) = erased_times(id, clock) else {
            self.forget_past(pager.ledger);
            return Ok(());
        };
        if self.can_rewrite_results(times.start, clock) {
            self.forget_changes(pager.ledger);
            self.read_budget.forget_before(u64::MAX);
            self.results.refuse_from(times.start, pager)?;
        } else {
            self.forget_past(pager.ledger);
        }
        self.retention.refuse_all_but(id, times.end);
        Ok(())
    }

    /// Gets ready for [`Self::erase_past`].
    #[cold]
    pub(super) fn preload_for_erasure(
        &mut self,
        id: RequestId,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let clock = Clock { level: clock.level.max(self.level), ..clock };
        let times = erased_times(id, clock).filter(|it| self.can_rewrite_results(it.start, clock));
        times.map_or(Ok(()), |it| self.results.preload_from(it.start, pager))
    }

    /// Every replica must have them in memory at once.
    fn can_rewrite_results(&self, from_ms: u64, clock: Clock) -> bool {
        self.read_budget.used(from_ms.max(clock.horizon_ms)) <= MAX_TRANSACTION_LOAD_BYTES as u64
    }

    /// Forgets every result, and so refuses all of the times that it has seen. It loads no page, however much there is.
    #[cold]
    pub(super) fn forget_past(&mut self, ledger: &mut Ledger) {
        self.forget_changes(ledger);
        // A write whose result is dropped must be refused from now on, or its retry would put its values back.
        self.retention.forget_before(u64::MAX);
        self.read_budget.forget_before(u64::MAX);
        self.results.forget_before(u64::MAX, ledger);
    }

    fn forget_changes(&mut self, ledger: &mut Ledger) {
        if let Some(history) = &mut self.history {
            history.forget_through(self.version, ledger);
        }
        if let Some(journal) = &mut self.journal {
            let last = journal.last();
            journal.records.forget_through(last, ledger);
        }
    }
}

/// From the earliest ID whose result may still be looked up, which is the erasure's own, to the first that is not refused.
fn erased_times(id: RequestId, clock: Clock) -> Option<Range<u64>> {
    let end_ms = clock.now_ms.min(id.issued_ms().saturating_add(MOST_LAG_MS));
    (clock.level.dates_erasures() && clock.is_agreed).then(|| id.issued_ms().min(end_ms)..end_ms)
}
