//! The steps that end a trade's holds and its decision.
//!
//! If the decider may have lost its decision, the holders poll each other. A hold that has been polled takes no
//! late commit. So once all have been asked, either one has a record, which the others follow, or none ever will.

use super::Contents;
use crate::body::WriteView;
use crate::limits::MAX_ID_LEAD_MS;
use crate::paged::Pager;
use crate::remembered::Remembered;
use crate::result_run::Outcome;
use crate::transaction::Plan;
use crate::{
    ActionResult, Clock, CommitRecord, Damage, Level, Party, Rejection, RequestId, TradeStep,
    Version, Written,
};

impl Contents {
    /// `None` if the step has nothing to end here, and is to be taken like any write.
    pub(super) fn settle(
        &mut self,
        attempt: RequestId,
        step: &TradeStep,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Option<Outcome>, Damage> {
        let is_held = self.holds.as_ref().is_some_and(|it| it.held(attempt).is_some());
        let is_polled = self.holds.as_ref().is_some_and(|it| it.endings.is_polled(attempt));
        let mut result = None;
        match step {
            TradeStep::Commit if is_polled => result = Some(ActionResult::Polled),
            TradeStep::Commit | TradeStep::Follow
                if self.holds.as_ref().is_some_and(|it| it.ahead_of(attempt).next().is_some()) =>
            {
                return Ok(Some(Err(Rejection::Held)));
            }
            TradeStep::Commit | TradeStep::Follow => self.commit(attempt, clock, pager)?,
            TradeStep::Clear => self.conclude(attempt, &[], pager)?,
            TradeStep::Conclude(records) => self.conclude(attempt, records, pager)?,
            TradeStep::Release if is_held => drop(self.change_holds(|it| it.release(attempt))),
            TradeStep::Inquire if self.has_decided(attempt) => {
                result = Some(ActionResult::Committed);
            }
            TradeStep::Inquire => {
                self.change_holds(|it| it.release(attempt));
                return Ok(Some(Err(self.deny(attempt, clock, pager)?)));
            }
            TradeStep::Poll if is_held => self.change_holds(|it| it.endings.set_polled(attempt)),
            TradeStep::Poll if self.record_of(attempt).is_some() => {}
            TradeStep::Poll => return Ok(Some(Err(self.fence(attempt, clock, pager)?))),
            TradeStep::Release | TradeStep::Prepare { .. } | TradeStep::Decide(_) => {
                return Ok(None);
            }
        }
        let result =
            result.or_else(|| self.record_of(attempt).cloned().map(ActionResult::Recorded));
        let results = Vec::from_iter(result);
        Ok(Some(Ok(Written { version: self.version, failed_condition: None, results })))
    }

    /// The IDs under which the result of the attempt's decision was remembered.
    pub(super) fn requests_of(&self, attempt: RequestId) -> Vec<RequestId> {
        self.holds.as_ref().map(|it| it.endings.requests_of(attempt)).unwrap_or_default()
    }

    fn record_of(&self, attempt: RequestId) -> Option<&CommitRecord> {
        self.holds.as_ref()?.endings.commits().find(|it| it.0 == attempt).map(|(.., record)| record)
    }

    /// A decider that has no decision says `Abandoned` only if it cannot have lost one. A write-off sets the
    /// version to the time in microseconds, so the version says how late that can have been.
    fn deny(
        &mut self,
        attempt: RequestId,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<Rejection, Damage> {
        let may_be_lost = attempt.issued_ms() <= self.version.0 / 1000 + MAX_ID_LEAD_MS;
        Ok(match self.fence(attempt, clock, pager)? {
            rejection if self.level < Level::THIRD => rejection,
            _ if may_be_lost => Rejection::RequestIdExpired,
            _ => Rejection::Abandoned,
        })
    }

    fn commit(
        &mut self,
        attempt: RequestId,
        clock: Clock,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let Some(hold) = self.change_holds(|it| it.release(attempt)) else { return Ok(()) };
        let actions = WriteView::writing_actions(&hold.part);
        let plan = Plan::make(&actions, Version(0), clock, usize::MAX, &mut self.keys, pager)?;
        let Plan { effects, results, .. } = plan
            .expect("its keys are as it was sure that they would be, and its room was reserved");
        if !effects.is_empty() {
            self.carry_out(&effects, Some((attempt, &hold.others)), pager)?;
        } else if self.journal.as_ref().is_some_and(|it| it.has_holder(attempt)) {
            self.feed_reading((attempt, &hold.others), pager)?;
        }
        if self.level >= Level::THIRD && hold.may_write() {
            let mut written = Written { version: self.version, failed_condition: None, results };
            let mut late = Vec::from_iter(written.items_at(Version(0)).map(|it| it.expires_at_ms));
            late.extend(written.results.iter().filter_map(|it| match it {
                ActionResult::Added { sum } if hold.is_in_line() => Some(Some(sum.cast_unsigned())),
                _ => None,
            }));
            let record = CommitRecord { version: self.version, late };
            self.change_holds(|it| it.endings.add_commit(attempt, hold.others.clone(), record));
        }
        Ok(())
    }

    /// Nobody has been told the remembered result so far, since lookups wait for the decision's end.
    fn conclude(
        &mut self,
        attempt: RequestId,
        records: &[(Party, CommitRecord)],
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        let mut ids = self.requests_of(attempt);
        ids.retain(|id| !self.retention.has_forgotten(*id));
        let holders = self.change_holds(|it| it.clear(attempt));
        for id in ids {
            let Remembered::Result { outcome: Ok(mut written), .. } =
                self.results.find(id, None, pager)?
            else {
                continue;
            };
            let awaited = Vec::from_iter((0..holders.len()).filter(|it| written.awaits(*it)));
            let completed = awaited.iter().try_for_each(|&number| {
                let record = records.iter().find(|it| it.0 == holders[number]);
                record.map(|(_, record)| written.complete(number, record))
            });
            if !awaited.is_empty() {
                // A holder that was lost, or has retired, has taken its share of the result with it.
                let outcome = completed.map(|()| written).ok_or(Rejection::RequestIdExpired);
                self.results.replace(id, &outcome, pager)?;
            }
        }
        Ok(())
    }
}
