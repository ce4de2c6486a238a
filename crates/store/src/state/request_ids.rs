//! What a trade's holders remember of its request ID. It needs level 4.
//!
//! **The rule: a request ID changes a partition at most once.** A holder leaves a mark under the ID, where a
//! result would be. The mark refuses any other write or trade, and a result refuses any holder.

use super::Contents;
use crate::paged::Pager;
use crate::remembered::Remembered;
use crate::result_run::{Marks, Outcome};
use crate::{Damage, Rejection, RequestId, TradeRequest};

const MARK: Outcome = Err(Rejection::OtherDecider);

impl Contents {
    /// Whether this attempt at the request may hold keys here.
    pub(super) fn check_request(
        &mut self,
        attempt: RequestId,
        request: &TradeRequest,
        pager: &mut Pager,
    ) -> Result<Result<(), Rejection>, Damage> {
        if !request.is_made_by(attempt) {
            return Ok(Err(Rejection::Malformed));
        } else if self.has_forgotten(attempt) {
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
