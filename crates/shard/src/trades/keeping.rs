//! Keeps the result of a trade that only reads, if it came with a request ID.
//!
//! **The rule: such a trade is answered with the result that its decider keeps, which is the first to get there.**
//! It is never refused for that result's sake. If there is no partition or no room for it, each attempt gives what it has read.

use edgeward_schema::trade;
use edgeward_schema::{Answer, Failure, Fate, Operation, Trade, TradePart};
use edgeward_store::limits::{MAX_HELD_READ_BYTES, MAX_REMEMBERED_READ_BYTES};
use edgeward_store::{Body, Decision, Prepared, Rejection, TradeStep, Verdict, Written};
use edgeward_topology::NodeId;

use super::errand::{Errand, NO_PART, Progress};

const NO_ROOM: Verdict =
    Verdict::Refused(Rejection::ResultsFull { limit: MAX_REMEMBERED_READ_BYTES });

pub(super) struct Keeping {
    decider: usize,
    /// What this attempt has read.
    own: Written,
}

impl Keeping {
    /// Gives the result back if it is not to be kept.
    pub(super) fn begin(trade: &Trade, own: Written, errand: &mut Errand) -> Result<Self, Written> {
        let catalog = errand.view().catalog();
        let (decider, objection) = trade::keeper(trade, catalog);
        if !trade.has_own_id || objection.is_some() || !catalog.level.keeps_views() {
            return Err(own);
        }
        let verdict = match own.failed_condition {
            Some(number) => trade::failed(trade, decider, number, catalog.level),
            None if own.read_bytes() > MAX_HELD_READ_BYTES => NO_ROOM,
            None => {
                let has_gets = |it: usize| trade.parts[it].body.shows_values();
                let results_after =
                    Vec::from_iter(trade::keyspaces_shown(trade, decider, has_gets));
                let results_before = own.results.clone();
                Verdict::Prepared(Prepared { results_before, results_after, ..Prepared::default() })
            }
        };
        let this = Self { decider, own };
        this.ask(trade, verdict, errand);
        Ok(this)
    }

    pub(super) fn on_answer(
        &self,
        trade: &Trade,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        use Rejection::{MadeByAnother, RequestIdExpired, RequestIdReused, Sealed};
        if result.as_ref().is_err_and(|it| it.fate() != Fate::Unknown) {
            errand.set_in_doubt(false);
        }
        Progress::Done(match result {
            Ok(Answer::Written(first)) => Ok(first),
            Ok(other) => unreachable!("a write was answered with {other:?}"),
            // An earlier attempt may have found room.
            Err(Failure::NoRoom) if errand.is_awaited() => {
                self.ask(trade, NO_ROOM, errand);
                return Progress::Waiting;
            }
            Err(failure @ Failure::Rejected(RequestIdReused)) => Err(failure),
            Err(
                Failure::Rejected(MadeByAnother | RequestIdExpired | Sealed)
                | Failure::RequestIdFromFuture,
            ) => Ok(self.own.clone()),
            Err(failure) if failure.fate() == Fate::Refused => Ok(self.own.clone()),
            Err(failure) => Err(failure),
        })
    }

    fn ask(&self, trade: &Trade, verdict: Verdict, errand: &mut Errand) {
        let (attempt, fingerprint) =
            (errand.draw_id(trade.id.issued_ms()), trade::fingerprint(trade));
        let decision = Decision { attempt, fingerprint, holders: Vec::new(), verdict };
        let mut body = Body::of_trade(None, TradeStep::Decide(decision));
        body.set_sender(trade.sender);
        let part = TradePart { origin: NodeId::NOBODY, ..trade.parts[self.decider].clone() };
        errand.set_in_doubt(true);
        errand.ask(Some(NO_PART), &part, Operation::Write { id: trade.id, body });
    }
}
