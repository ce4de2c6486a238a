//! Keeps the result of a trade that only reads, if it came with a request ID.
//!
//! **The rule: such a trade is answered with the result that its decider keeps, which is the first to get there.**
//! A decider that has no partition is given none, and the first in rank of the parts that have one takes its place.
//! A trade is never refused for that result's sake. If there is no partition or no room for it, each attempt gives what it has read.

use edgeward_schema::trade;
use edgeward_schema::{Answer, Failure, Fate, Operation, Trade, TradePart};
use edgeward_store::limits::{MAX_HELD_READ_BYTES, MAX_REMEMBERED_READ_BYTES, MAX_TRADE_PARTS};
use edgeward_store::{Body, Decision, Prepared, Rejection, TradeStep, Verdict, Written};
use edgeward_topology::NodeId;

use super::errand::{Errand, NO_PART, Progress};

const NO_ROOM: Verdict =
    Verdict::Refused(Rejection::ResultsFull { limit: MAX_REMEMBERED_READ_BYTES });

/// Added to a part's number in the label of a `Locate`, which is then told from a late read's.
const LOCATING: usize = MAX_TRADE_PARTS;

pub(super) struct Keeping {
    keeper: usize,
    /// What this attempt has read.
    own: Written,
    /// Once the decider has proved absent, the parts that could take its place, and what each has said. The best is last.
    spares: Option<Vec<(usize, Option<Result<(), Failure>>)>>,
}

impl Keeping {
    /// Gives the result back if it is not to be kept.
    pub(super) fn begin(trade: &Trade, own: Written, errand: &mut Errand) -> Result<Self, Written> {
        let catalog = errand.view().catalog();
        let (keeper, objection) = trade::keeper(trade, catalog);
        if !trade.has_own_id || objection.is_some() || !catalog.level.keeps_views() {
            return Err(own);
        }
        let this = Self { keeper, own, spares: None };
        this.ask(trade, this.verdict(trade, errand), errand);
        Ok(this)
    }

    pub(super) fn on_answer(
        &mut self,
        (trade, label): (&Trade, Option<u8>),
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        match label.map(usize::from) {
            Some(NO_PART) => self.on_kept(trade, result, errand),
            Some(label @ LOCATING..) => {
                let Some(spare) =
                    self.spares.iter_mut().flatten().find(|it| it.0 == label - LOCATING)
                else {
                    return Progress::Waiting;
                };
                spare.1 = Some(result.map(drop));
                self.ask_best_spare(trade, errand)
            }
            _ => Progress::Waiting,
        }
    }

    fn on_kept(
        &mut self,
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
            Err(Failure::NoSuchPartition) if self.spares.is_none() && errand.is_awaited() => {
                let spares = trade::spare_keepers(trade, self.keeper, errand.view().catalog());
                for &number in &spares {
                    errand.ask(Some(LOCATING + number), &visit(trade, number), Operation::Locate);
                }
                self.spares = Some(spares.into_iter().map(|it| (it, None)).collect());
                return self.ask_best_spare(trade, errand);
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

    fn ask_best_spare(&mut self, trade: &Trade, errand: &mut Errand) -> Progress {
        let spares = self.spares.get_or_insert_default();
        while let Some((number, Some(located))) = spares.pop_if(|it| it.1.is_some()) {
            match located {
                _ if !errand.is_awaited() => return Progress::Again,
                Err(failure) if failure.fate() == Fate::Refused => {}
                Err(failure) => return Progress::Done(Err(failure)),
                Ok(()) => {
                    (self.keeper, *spares) = (number, Vec::new());
                    self.ask(trade, self.verdict(trade, errand), errand);
                    return Progress::Waiting;
                }
            }
        }
        if spares.is_empty() { Progress::Done(Ok(self.own.clone())) } else { Progress::Waiting }
    }

    fn verdict(&self, trade: &Trade, errand: &Errand) -> Verdict {
        let Self { keeper, ref own, .. } = *self;
        match own.failed_condition {
            Some(number) => trade::failed(trade, keeper, number, errand.view().catalog().level),
            None if own.read_bytes() > MAX_HELD_READ_BYTES => NO_ROOM,
            None => {
                let has_gets = |it: usize| trade.parts[it].body.shows_values();
                let results_after = Vec::from_iter(trade::keyspaces_shown(trade, keeper, has_gets));
                let results_before = own.results.clone();
                Verdict::Prepared(Prepared { results_before, results_after, ..Prepared::default() })
            }
        }
    }

    fn ask(&self, trade: &Trade, verdict: Verdict, errand: &mut Errand) {
        let (attempt, fingerprint) =
            (errand.draw_id(trade.id.issued_ms()), trade::fingerprint(trade));
        let decision = Decision { attempt, fingerprint, holders: Vec::new(), verdict };
        let mut body = Body::of_trade(None, TradeStep::Decide(decision));
        body.set_sender(trade.sender);
        errand.set_in_doubt(true);
        errand.ask(
            Some(NO_PART),
            &visit(trade, self.keeper),
            Operation::Write { id: trade.id, body },
        );
    }
}

/// A part as it is asked when that must neither create nor draw its partition.
fn visit(trade: &Trade, number: usize) -> TradePart {
    TradePart { origin: NodeId::NOBODY, ..trade.parts[number].clone() }
}
