//! One attempt at a trade: the other partitions prepare, and then its decider is asked.
//!
//! **The rule: once a decider may have been asked to commit, only its word releases a hold.**
//!
//! Even a failure goes through the decider, since another attempt may have succeeded, or may yet.
//!
//! **A client hears that its trade applied only once every part has its version.** Holds let writes to other
//! keys by, so the client's next write could otherwise get an earlier one.

use edgeward_schema::trade::{self, Leftover, ends_ms};
use edgeward_schema::{Address, Answer, Failure, Fate, Operation, Trade};
use edgeward_store::limits::MAX_TRANSACTION_READ_BYTES;
use edgeward_store::{
    ActionResult, Body, Decision, Party, Prepared, Read, Rejection, RequestId, TradeStep, Verdict,
    Written,
};
use edgeward_topology::NodeId;

use super::errand::{Errand, Progress};
use super::settlements::shows_nothing_is_left;

pub(super) struct Attempt {
    trade: Trade,
    id: RequestId,
    decider: usize,
    /// Of each part that has prepared.
    results: Vec<Option<Vec<ActionResult>>>,
    read_bytes: usize,
    /// The partitions that may hold keys, and that have not been told to release them.
    holders: Vec<Address>,
    has_asked_decider: bool,
    /// What another attempt gave, while the decider is asked whether all its parts have applied.
    earlier_result: Option<Written>,
}

impl Attempt {
    pub(super) fn begin(trade: Trade, errand: &mut Errand) -> Self {
        let (id, decider) =
            (errand.draw_id(trade.id.issued_ms()), trade::decider(&trade, errand.view().catalog()));
        let (results, holders) = (vec![None; trade.parts.len()], Vec::new());
        let mut this = Self {
            trade,
            id,
            decider,
            results,
            read_bytes: 0,
            holders,
            has_asked_decider: false,
            earlier_result: None,
        };
        let part = &this.trade.parts[decider];
        // No hold may come before such a decider is known to exist. An inquirer takes `finished` for final, which it
        // is not for a name that is yet to be issued. And it would create a partition that this caller may not.
        if ends_ms(part).is_some() || part.origin == NodeId::NOBODY {
            errand.ask(Some(decider), part, Operation::Locate);
        } else {
            this.prepare(errand);
        }
        this
    }

    fn prepare(&mut self, errand: &mut Errand) {
        let (id, decider, parts) = (self.id, self.decider, &self.trade.parts);
        let party = |number: usize| Party::from(&parts[number].address);
        for (number, part) in parts.iter().enumerate().filter(|it| it.0 != decider) {
            let others = (0..parts.len()).filter(|it| ![number, decider].contains(it));
            let (decider, others) = (party(decider), others.map(party).collect());
            let body = Body::of_trade(Some(&part.body), TradeStep::Prepare { decider, others });
            errand.ask(Some(number), part, Operation::Write { id, body });
            self.holders.push(part.address.clone());
        }
        self.results[decider] = Some(Vec::new());
        self.decide_if_prepared(errand);
    }

    /// The decider's answer has the results of all parts.
    pub(super) fn read_bytes_beside(&self, part: Option<u8>) -> usize {
        part.map_or(0, |_| self.read_bytes)
    }

    /// With no `part`, the answer is the decider's.
    pub(super) fn on_answer(
        &mut self,
        part: Option<u8>,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        let Some(number) = part.map(usize::from) else { return self.on_decided(result, errand) };
        if self.has_asked_decider {
            return Progress::Waiting;
        }
        let (conditions, actions) = self.trade.steps_before(number);
        let verdict = match result {
            _ if !errand.is_awaited() => return self.give_up(Progress::Again, errand),
            Ok(Answer::Written(it)) if let Some(failed) = it.failed_condition => {
                Verdict::Failed(conditions + failed)
            }
            Ok(Answer::Written(it)) => {
                self.read_bytes += it.read_bytes();
                self.results[number] = Some(it.results);
                self.decide_if_prepared(errand);
                return Progress::Waiting;
            }
            Ok(_located) => {
                self.prepare(errand);
                return Progress::Waiting;
            }
            Err(Failure::Rejected(Rejection::Abandoned)) => {
                return self.give_up(Progress::Again, errand);
            }
            Err(Failure::Rejected(rejection)) => Verdict::Refused(rejection.after_actions(actions)),
            Err(Failure::Finished) => Verdict::Refused(Rejection::Finished),
            // A hold whose fate is unknown still changes nothing.
            Err(failure) if failure.fate() == Fate::Unknown => {
                let why = "a partition of the trade did not answer in time".into();
                return self.give_up(Progress::Done(Err(Failure::Unavailable(why))), errand);
            }
            Err(failure) => return self.give_up(Progress::Done(Err(failure)), errand),
        };
        self.ask_decider(verdict, errand);
        Progress::Waiting
    }

    fn decide_if_prepared(&mut self, errand: &mut Errand) {
        if self.results.contains(&None) {
            return;
        }
        if self.read_bytes > MAX_TRANSACTION_READ_BYTES {
            let (size, limit) = (self.read_bytes as u64, MAX_TRANSACTION_READ_BYTES as u64);
            return self.ask_decider(
                Verdict::Refused(Rejection::TransactionTooLarge { size, limit }),
                errand,
            );
        }
        let mut results = std::mem::take(&mut self.results).into_iter().flatten();
        let prepared = Prepared {
            conditions_before: self.trade.steps_before(self.decider).0,
            results_before: results.by_ref().take(self.decider).flatten().collect(),
            results_after: results.flatten().collect(),
            ends_ms: self.trade.parts.iter().filter_map(ends_ms).min(),
        };
        self.ask_decider(Verdict::Prepared(prepared), errand);
    }

    fn ask_decider(&mut self, verdict: Verdict, errand: &mut Errand) {
        let may_commit = matches!(verdict, Verdict::Prepared(_));
        if !may_commit {
            errand.release(self.id, std::mem::take(&mut self.holders));
        }
        let (part, holders) =
            (&self.trade.parts[self.decider], self.holders.iter().map(Party::from).collect());
        let decision = Decision {
            attempt: self.id,
            fingerprint: trade::fingerprint(&self.trade),
            holders,
            verdict,
        };
        let mut body =
            Body::of_trade(may_commit.then_some(&part.body), TradeStep::Decide(decision));
        body.set_sender(self.trade.sender);
        self.has_asked_decider = true;
        errand.set_in_doubt(true);
        errand.ask(None, part, Operation::Write { id: self.trade.id, body });
    }

    fn on_decided(&mut self, result: Result<Answer, Failure>, errand: &mut Errand) -> Progress {
        if let Some(written) = self.earlier_result.take() {
            let is_settled = result.err().is_none_or(|it| shows_nothing_is_left(&it));
            return Progress::Done(if is_settled { Ok(written) } else { Err(Failure::TimedOut) });
        }
        match result {
            Ok(Answer::Written(written)) => self.on_result(written, errand),
            Ok(other) => unreachable!("a write was answered with {other:?}"),
            Err(Failure::Rejected(Rejection::Abandoned)) => {
                errand.set_in_doubt(false);
                self.give_up(Progress::Again, errand)
            }
            Err(failure)
                if failure.fate() == Fate::Unknown || matches!(failure, Failure::Rejected(_)) =>
            {
                if !self.holders.is_empty() {
                    errand.settle(self.leftover(false), None);
                }
                Progress::Done(Err(failure))
            }
            // No copy of that write can apply, so the holds need not wait for a decider that may be dark.
            Err(failure) => {
                errand.set_in_doubt(false);
                self.give_up(Progress::Done(Err(failure)), errand)
            }
        }
    }

    fn on_result(&mut self, mut written: Written, errand: &mut Errand) -> Progress {
        // Without the mark it is another attempt's result, or all have committed already.
        let is_own = written.results.pop_if(|it| *it == ActionResult::Committed).is_some();
        let mut held = self.trade.parts.iter().enumerate().filter(|it| it.0 != self.decider);
        let must_wait = written.failed_condition.is_none()
            && errand.is_awaited()
            && held.any(|(_, part)| !part.body.only_reads());
        match (is_own, must_wait) {
            (true, true) => {
                errand.settle(self.leftover(true), Some(written));
                Progress::Settling
            }
            (true, false) => {
                errand.settle(self.leftover(true), None);
                Progress::Done(Ok(written))
            }
            (false, true) => {
                let Trade { id, sender, ref parts } = self.trade;
                let read = sender.map_or(Read::Outcome(id), |it| Read::OutcomeFor(id, it));
                errand.ask(None, &parts[self.decider], Operation::Read(read));
                self.earlier_result = Some(written);
                self.give_up(Progress::Waiting, errand)
            }
            (false, false) => self.give_up(Progress::Done(Ok(written)), errand),
        }
    }

    fn leftover(&mut self, is_committed: bool) -> Leftover {
        let (decider, holders) =
            (self.trade.parts[self.decider].address.clone(), std::mem::take(&mut self.holders));
        Leftover { attempt: self.id, decider, holders, are_all: true, is_committed }
    }

    /// Releases the holds that no settlement has taken on.
    fn give_up(&mut self, progress: Progress, errand: &mut Errand) -> Progress {
        errand.release(self.id, std::mem::take(&mut self.holders));
        progress
    }
}
