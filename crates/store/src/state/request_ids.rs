//! What a partition remembers of a request ID besides its result: a player's [receipt](crate::deeds), and from level 4 a holder's mark.
//!
//! **The rule: a request ID changes a partition at most once.** A holder leaves a mark under the ID, where a
//! result would be. The mark refuses any other write or trade, and a result refuses any holder.

use super::Contents;
use crate::body::{WriteView, is_trade};
use crate::deeds::{Deed, Kind};
use crate::paged::Pager;
use crate::remembered::Remembered;
use crate::result_run::{Marks, Outcome};
use crate::{
    Damage, Decision, Level, Rejection, RequestId, Sender, TradeRequest, TradeStep, Version,
};

const MARK: Outcome = Err(Rejection::OtherDecider);

/// What a command does for its client, if it may change something.
#[inline]
pub(super) fn deed(
    (id, sender): (RequestId, Option<Sender>),
    body: &[u8],
    level: Level,
) -> Option<Deed<'_>> {
    let sender = sender.filter(|_| level.keeps_deeds())?;
    if !is_trade(body) {
        return Some(Deed::new(id, sender, Kind::Write(body)));
    }
    let Ok(WriteView::Trade { step, .. }) = WriteView::parse(body) else { return None };
    match *step {
        TradeStep::Decide(Decision { fingerprint, .. }) if fingerprint != Decision::OF_VIEW => {
            Some(Deed::new(id, sender, Kind::Trade(fingerprint)))
        }
        _ => None,
    }
}

impl Contents {
    /// For a player's request that has just had this outcome, at version `before`.
    pub(super) fn leave_receipt(
        &mut self,
        (deed, body): (Deed, &[u8]),
        (marks, outcome): (Marks, &Outcome),
        before: Version,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        // A decider's own part may only read, and a partition's expiry makes no version.
        let has_changed = self.version != before
            || outcome.as_ref().is_ok_and(|it| it.failed_condition.is_none())
                && !crate::body::is_transaction(body);
        if !has_changed {
            return Ok(());
        }
        self.results.insert(deed.receipt_id(), marks, &deed.receipt(), pager)
    }

    /// For a request whose receipt was found. A server that then asked for the outcome must not hear that nothing has applied.
    #[cold]
    pub(super) fn refuse_as_done(
        &mut self,
        id: RequestId,
        fingerprint: u64,
        pager: &mut Pager,
    ) -> Result<Outcome, Damage> {
        let refusal = Err(Rejection::MadeByAnother);
        if !id.is_private() {
            self.results.insert(id, Marks { fingerprint, subject: 0 }, &refusal, pager)?;
        }
        Ok(refusal)
    }

    /// Whether this attempt at the request may hold keys here.
    pub(super) fn check_request(
        &mut self,
        attempt: RequestId,
        request: &TradeRequest,
        pager: &mut Pager,
    ) -> Result<Result<(), Rejection>, Damage> {
        if !request.is_made_by(attempt) {
            return Ok(Err(Rejection::Malformed));
        } else if self.has_lost_track_of(attempt) {
            return Ok(Err(Rejection::RequestIdExpired));
        }
        Ok(match self.results.find(request.id, request.sender, pager)? {
            Remembered::Result { fingerprint, .. } if fingerprint != request.fingerprint => {
                Err(Rejection::RequestIdReused)
            }
            Remembered::Result { outcome, .. } if outcome != MARK => Err(Rejection::OtherDecider),
            Remembered::Foreign { fingerprint } if fingerprint == request.fingerprint => {
                Err(Rejection::MadeByAnother)
            }
            _ => Ok(()),
        })
    }

    /// For a request that has passed the check. Its mark lasts as long as its attempt's result, which has its time.
    pub(super) fn mark_request(
        &mut self,
        attempt: RequestId,
        &TradeRequest { id, sender, fingerprint, .. }: &TradeRequest,
        pager: &mut Pager,
    ) -> Result<(), Damage> {
        if matches!(self.results.find(attempt, None, pager)?, Remembered::Nothing) {
            return Ok(());
        }
        let vacant = match self.results.find(id, sender, pager)? {
            Remembered::Result { vacant, .. } => vacant,
            Remembered::Nothing | Remembered::Foreign { .. } => Some(id),
        };
        let marks = Marks { fingerprint, subject: sender.map_or(0, |it| it.subject) };
        vacant.map_or(Ok(()), |id| self.results.insert(id, marks, &MARK, pager))
    }
}
