//! A partition whose keyspace has been replaced by a later edition. It needs level 4.
//!
//! **The rule: after its seal, a partition holds no keys for any trade, takes no new version until it is dropped or erased,
//! and tells no client anything new.** The seal is in its log, so even a leader that has heard of nothing obeys it.

use super::{Contents, Stage, State};
use crate::body::WriteView;
use crate::paged::Pager;
use crate::{Damage, TradeStep};

impl State {
    /// Whether a [`crate::Write::Seal`] has applied.
    pub fn is_sealed(&self) -> bool {
        self.contents.is_sealed
    }
}

impl Contents {
    pub(super) fn drop_partition(&mut self, pager: &mut Pager) -> Result<(), Damage> {
        // A match that has finished must keep the version of its epitaph.
        if std::mem::take(&mut self.stage) == Stage::Open && self.is_finished() {
            return Ok(());
        }
        self.delete_partition(false, pager)
    }
}

/// For a write that has not applied before, and that ends no hold or decision.
#[cold]
pub(super) fn is_taken_sealed(body: &[u8]) -> bool {
    match WriteView::parse(body) {
        Ok(WriteView::Trade { step, .. }) => *step == TradeStep::Release,
        Ok(WriteView::Erase { even_if_sealed }) => even_if_sealed,
        write => matches!(write, Ok(WriteView::Seal | WriteView::Drop)),
    }
}
