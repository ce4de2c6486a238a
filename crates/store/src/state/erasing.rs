//! What an erasure takes from a state, besides its keys. It needs level 4.
//!
//! **The rule: after an erasure no part of the state has a key or a value from before it.** What each reader has
//! lost is told in the usual way: to a watcher as `ChangesGone`, to a group as a gap, and to a retry as an expired ID.

use super::Contents;
use crate::paged::Ledger;

impl Contents {
    /// It loads no page, however much there is.
    #[cold]
    pub(super) fn forget_past(&mut self, ledger: &mut Ledger) {
        if let Some(history) = &mut self.history {
            history.forget_through(self.version, ledger);
        }
        if let Some(journal) = &mut self.journal {
            let last = journal.last();
            journal.records.forget_through(last, ledger);
        }
        // A write whose result is dropped must be refused from now on, or its retry would put its values back.
        self.retention.forget_before(u64::MAX);
        self.read_budget.forget_before(u64::MAX);
        self.results.forget_before(u64::MAX, ledger);
    }
}
