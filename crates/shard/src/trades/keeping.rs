//! Keeps the result of a trade that only reads, if it came with a request ID.
//!
//! **The rule: such a trade is answered with the result that its decider keeps, which is the first to get there.**
//! A decider that has no partition is given none, and the first in rank of the parts that have one takes its place.
//! An attempt that a part refuses looks for that result in all of those, and leaves none.
//! A trade is never refused for that result's sake. If there is no partition or no room for it, each attempt gives what it has read.

use edgeward_schema::trade;
use edgeward_schema::{Answer, Failure, Fate, Operation, Trade, TradePart};
use edgeward_store::limits::{MAX_HELD_READ_BYTES, MAX_TRADE_PARTS};
use edgeward_store::{
    Body, Decision, Finding, Found, Prepared, Rejection, TradeStep, Verdict, Written,
};
use edgeward_topology::NodeId;

use super::errand::{Errand, NO_PART, Progress};
use super::locating::lookup;

/// It uses the ID up as a holder's mark does, so that a lookup finds no result and no rejection.
const UNKEPT: Verdict = Verdict::Refused(Rejection::OtherDecider);

/// Added to a part's number in the label of a search's question, which is then told from a late read's.
const SEARCHING: usize = MAX_TRADE_PARTS;

type Reply = Result<Written, Failure>;
/// A part's number, and once it has answered, whether it is the kind that is searched for.
type Candidate = (usize, Option<Result<bool, Failure>>);

pub(super) struct Keeping {
    keeper: usize,
    /// What this attempt has read, or why it never can.
    own: Reply,
    /// Once it searches for another keeper, the parts that it has asked. The best is last.
    search: Option<Vec<Candidate>>,
}

impl Keeping {
    /// Gives the reply back if no result is kept for such a trade.
    pub(super) fn begin(trade: &Trade, own: Reply, errand: &mut Errand) -> Result<Self, Reply> {
        let catalog = errand.view().catalog();
        let (keeper, objection) = trade::keeper(trade, catalog);
        if !trade.has_own_id || objection.is_some() || !catalog.level.keeps_views() {
            return Err(own);
        }
        let mut this = Self { keeper, own, search: None };
        match &this.own {
            Ok(_) => this.ask(trade, this.verdict(trade, errand), errand),
            Err(failure) if failure.fate() == Fate::Refused => {
                let all = [trade::spare_keepers(trade, keeper, catalog), vec![keeper]].concat();
                this.search(trade, (all, lookup(trade)), errand);
            }
            Err(_) => return Err(this.own),
        }
        Ok(this)
    }

    pub(super) fn on_answer(
        &mut self,
        (trade, label): (&Trade, Option<u8>),
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        let label = label.map(usize::from);
        if label == Some(NO_PART) {
            return self.on_kept(trade, result, errand);
        }
        let mut asked = self.search.iter_mut().flatten();
        let Some((_, said)) = asked.find(|it| Some(SEARCHING + it.0) == label) else {
            return Progress::Waiting;
        };
        *said = Some(match result {
            Ok(Answer::Found(Found { finding: Finding::Outcome(it), .. })) => Ok(it.is_some()),
            // A match that has finished still has its results.
            Ok(_) | Err(Failure::Rejected(Rejection::Finished)) => Ok(true),
            Err(failure @ Failure::Rejected(Rejection::Sealed)) => Err(failure),
            Err(failure)
                if matches!(failure, Failure::Rejected(_)) || failure.fate() == Fate::Refused =>
            {
                Ok(false)
            }
            Err(failure) => Err(failure),
        });
        self.ask_best(trade, errand)
    }

    fn on_kept(
        &mut self,
        trade: &Trade,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        use Rejection::{MadeByAnother, OtherDecider, RequestIdExpired, RequestIdReused, Sealed};
        if result.as_ref().is_err_and(|it| it.fate() != Fate::Unknown) {
            errand.set_in_doubt(false);
        }
        Progress::Done(match result {
            Ok(Answer::Written(first)) => Ok(first),
            Ok(other) => unreachable!("a write was answered with {other:?}"),
            // An earlier attempt may have found room.
            Err(Failure::NoRoom) if errand.is_awaited() => {
                self.ask(trade, UNKEPT, errand);
                return Progress::Waiting;
            }
            Err(Failure::NoSuchPartition) if self.search.is_none() && errand.is_awaited() => {
                let spares = trade::spare_keepers(trade, self.keeper, errand.view().catalog());
                self.search(trade, (spares, Operation::Locate), errand);
                return self.ask_best(trade, errand);
            }
            Err(Failure::Rejected(Rejection::Finished)) if let Some(asked) = &mut self.search => {
                asked.pop();
                return self.ask_best(trade, errand);
            }
            Err(failure @ Failure::Rejected(RequestIdReused)) => Err(failure),
            Err(
                Failure::Rejected(MadeByAnother | OtherDecider | RequestIdExpired | Sealed)
                | Failure::RequestIdFromFuture,
            ) => self.own.clone(),
            Err(failure) if failure.fate() == Fate::Refused => self.own.clone(),
            Err(failure) => Err(failure),
        })
    }

    fn search(
        &mut self,
        trade: &Trade,
        (parts, question): (Vec<usize>, Operation),
        errand: &mut Errand,
    ) {
        for &number in &parts {
            errand.ask(Some(SEARCHING + number), &visit(trade, number), question.clone());
        }
        self.search = Some(parts.into_iter().map(|it| (it, None)).collect());
    }

    fn ask_best(&mut self, trade: &Trade, errand: &mut Errand) -> Progress {
        let asked = self.search.get_or_insert_default();
        while let Some((number, Some(said))) = asked.pop_if(|it| it.1.is_some()) {
            match said {
                _ if !errand.is_awaited() => return Progress::Again,
                Err(failure) => return Progress::Done(Err(failure)),
                Ok(false) => {}
                Ok(true) => {
                    // The others' answers wait behind it until it has answered again.
                    asked.push((number, None));
                    self.keeper = number;
                    self.ask(trade, self.verdict(trade, errand), errand);
                    return Progress::Waiting;
                }
            }
        }
        if asked.is_empty() { Progress::Done(self.own.clone()) } else { Progress::Waiting }
    }

    fn verdict(&self, trade: &Trade, errand: &Errand) -> Verdict {
        // Only a write can tell whether the result that was found is this trade's.
        let Self { keeper, own: Ok(ref own), .. } = *self else { return UNKEPT };
        match own.failed_condition {
            Some(number) => trade::failed(trade, keeper, number, errand.view().catalog().level),
            None if own.read_bytes() > MAX_HELD_READ_BYTES => UNKEPT,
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
