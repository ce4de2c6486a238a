//! One attempt at a trade: the other partitions prepare, and then its decider is asked.
//!
//! **The rule: once a decider may have been asked to commit, only its word releases a hold.**
//!
//! Even a failure goes through the decider, since another attempt may have succeeded, or may yet.
//!
//! A part that a crowd counts with is asked last, to join a line, while all the others hold their keys: the decider too.
//! So is one that has found its partition full. No hold keeps that so, but it is then true at one moment with all the conditions.
//!
//! **A client hears that its trade applied only once every part has its version.** A hold whose decider is out of reach
//! lets writes to other keys by, so the client's next write could otherwise get an earlier one.

use edgeward_schema::trade::{self, Leftover, Standing, ends_ms};
use edgeward_schema::{Address, Answer, Failure, Fate, Operation, Trade};
use edgeward_store::limits::{MAX_HELD_READ_BYTES, MAX_SMALL_TRADE_BYTES};
use edgeward_store::{
    ActionResult, Body, Decision, Finding, Found, Level, Manner, Party, Prepared, Rejection,
    RequestId, Stopped, TradeRequest, TradeStep, Verdict, Version, Written,
};

use super::errand::{Errand, Progress};
use super::locating::{Located, Locating, lookup};

pub(super) struct Attempt {
    trade: Trade,
    id: RequestId,
    decider: usize,
    /// Of each part that has prepared.
    results: Vec<Option<Vec<ActionResult>>>,
    read_bytes: usize,
    /// The partitions that may hold keys, and that have not been told to release them.
    holders: Vec<Address>,
    /// The parts that are yet to be asked to prepare.
    unasked: Vec<usize>,
    /// The first part so far whose conditions hold and whose actions cannot be done.
    stopped: Option<(usize, Rejection)>,
    stage: Stage,
    approach: Approach,
    /// Whether the decider may hold its own keys.
    has_own_hold: bool,
}

/// Each is given up for the next if a part finds it crowded.
#[derive(Clone, Copy, PartialEq)]
enum Approach {
    Usual,
    /// The part with this number joins a line.
    InLine(usize),
    Patient,
    /// The part with this number has found its partition full.
    Last(usize),
}

impl Approach {
    /// The part that prepares while all others hold their keys.
    fn last(self) -> Option<usize> {
        match self {
            Self::InLine(number) | Self::Last(number) => Some(number),
            Self::Usual | Self::Patient => None,
        }
    }
}

/// What it waits to hear.
enum Stage {
    Locating(Locating),
    Preparing,
    /// Nothing more, since the part with this number must be asked last.
    Full(usize),
    /// Whether an earlier call has made the trade, which is otherwise refused like this.
    Recalling(Failure),
    Deciding,
    /// Another attempt's result, which is whole once all its parts have applied.
    Confirming,
}

impl Attempt {
    pub(super) fn begin(trade: Trade, errand: &mut Errand) -> Self {
        Self::begin_unless(None, trade, errand)
    }

    pub(super) fn begin_unless(
        refusal: Option<Failure>,
        trade: Trade,
        errand: &mut Errand,
    ) -> Self {
        let id = errand.draw_id(trade.id.issued_ms());
        let (decider, objection) = trade::decider(&trade, errand.view().catalog());
        let mut this = Self::new(trade, (id, decider), Approach::Usual);
        match refusal.or(objection) {
            Some(failure) => this.look_up(Stage::Recalling(failure), errand),
            None => this.stage = Stage::Locating(Locating::begin(&this.trade, decider, errand)),
        }
        this
    }

    fn new(trade: Trade, (id, decider): (RequestId, usize), approach: Approach) -> Self {
        let (results, stage) = (vec![None; trade.parts.len()], Stage::Preparing);
        let (read_bytes, holders, unasked, stopped, has_own_hold) = Default::default();
        Self {
            trade,
            id,
            decider,
            results,
            read_bytes,
            holders,
            unasked,
            stopped,
            stage,
            approach,
            has_own_hold,
        }
    }

    /// The attempt that follows one which the part with this number found crowded, or full. Its decider has been found.
    pub(super) fn after_crowd(self, number: usize, errand: &mut Errand) -> Self {
        let approach = match self.approach {
            _ if matches!(self.stage, Stage::Full(_)) => Approach::Last(number),
            Approach::Usual => Approach::InLine(number),
            _ => Approach::Patient,
        };
        let id = errand.draw_id(self.id.issued_ms());
        let mut next = Self::new(self.trade, (id, self.decider), approach);
        next.prepare(errand);
        next
    }

    fn prepare(&mut self, errand: &mut Errand) {
        let usual = trade::usual_decider(&self.trade, errand.view().catalog());
        self.unasked = (0..self.trade.parts.len()).filter(|it| *it != self.decider).collect();
        self.holders =
            self.unasked.iter().map(|it| self.trade.parts[*it].address.clone()).collect();
        (self.results[self.decider], self.stage) = (Some(Vec::new()), Stage::Preparing);
        if let Some(last) = self.approach.last() {
            (self.results[self.decider], self.unasked, self.has_own_hold) =
                (None, vec![last], true);
            let first = Vec::from_iter((0..self.results.len()).filter(|it| *it != last));
            return self.ask_to_prepare(&first, errand);
        }
        if usual == self.decider {
            return self.decide_if_prepared(errand);
        }
        self.approach = Approach::Patient;
        self.unasked.retain(|it| *it != usual);
        self.ask_to_prepare(&[usual], errand);
    }

    fn ask_to_prepare(&self, numbers: &[usize], errand: &mut Errand) {
        let Trade { id, sender, ref parts, .. } = self.trade;
        let is_marked = !numbers.is_empty()
            && errand.view().catalog().level >= Level::FOURTH
            && !self.trade.only_reads();
        let request = is_marked.then(|| TradeRequest {
            id,
            sender,
            fingerprint: trade::fingerprint(&self.trade),
            manner: Manner::Alone,
        });
        let party = |number: usize| Party::from(&parts[number].address);
        for &number in numbers {
            let (manner, unnamed) = match self.approach {
                Approach::Usual => (Manner::AloneUnlessCrowded, number),
                // With no other that prepares beside it, it holds nothing yet, and may wait.
                Approach::InLine(last) if number == self.decider => (Manner::Deciding, last),
                Approach::InLine(last) if number == last => (Manner::InLine, number),
                Approach::Last(last) if number == self.decider => (Manner::Alone, last),
                Approach::Last(last) if number == last => (Manner::Last, number),
                _ => (Manner::Alone, number),
            };
            // A decider that holds alone must leave no mark where its result will be.
            let request = request.filter(|_| number != self.decider || manner == Manner::Deciding);
            let request = request.map(|it| TradeRequest { manner, ..it });
            let others =
                (0..parts.len()).filter(|it| ![number, self.decider, unnamed].contains(it));
            let (decider, others) = (party(self.decider), others.map(party).collect());
            let step = TradeStep::Prepare { decider, others, request };
            let body = Body::of_trade(Some(&parts[number].body), step);
            errand.ask(Some(number), &parts[number], Operation::Write { id: self.id, body });
        }
    }

    /// The decider's answer has the results of all parts, unless the trade only reads.
    pub(super) fn read_bytes_beside(&self, part: Option<u8>) -> usize {
        if part.is_some() || self.trade.only_reads() { self.read_bytes } else { 0 }
    }

    /// With no `part`, the answer is the decider's.
    pub(super) fn on_answer(
        &mut self,
        part: Option<u8>,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        let Some(number) = part.map(usize::from) else { return self.on_decided(result, errand) };
        match (self.on_part(number, result, errand), &self.stage) {
            (_, &Stage::Full(full)) => self.give_up(Progress::Crowded(full), errand),
            (progress, _) => progress,
        }
    }

    fn on_part(
        &mut self,
        number: usize,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        match (&mut self.stage, result) {
            (Stage::Recalling(_) | Stage::Deciding | Stage::Confirming, _) => {}
            _ if !errand.is_awaited() => return self.give_up(Progress::Again, errand),
            (Stage::Locating(it), result) => {
                match it.on_answer((number, result), &self.trade, errand) {
                    Located::NotYet => {}
                    Located::All => self.prepare(errand),
                    Located::Before => self.ask_if_repeat(errand),
                    Located::InDoubt => return Progress::Done(Err(Failure::TimedOut)),
                    Located::Not(number, it) => return self.on_failure(number, it, errand),
                }
            }
            (_, Ok(Answer::Written(it))) => self.on_prepared(number, it, errand),
            (_, Ok(other)) => unreachable!("a write was answered with {other:?}"),
            (_, Err(failure)) => return self.on_failure(number, failure, errand),
        }
        Progress::Waiting
    }

    /// Only a write can tell whether the result that the decider has is this trade's.
    fn ask_if_repeat(&mut self, errand: &mut Errand) {
        self.ask_decider(Verdict::Refused(Rejection::RequestIdReused), errand);
    }

    fn on_prepared(&mut self, number: usize, mut written: Written, errand: &mut Errand) {
        if let Some(failed) = written.failed_condition {
            let (failed, level) =
                (self.trade.steps_before(number).0 + failed, errand.view().catalog().level);
            return self
                .ask_decider(trade::failed(&self.trade, self.decider, failed, level), errand);
        }
        // The decision gives those again.
        if number == self.decider {
            written.results.clear();
        }
        written.await_commit(number - usize::from(number > self.decider));
        self.read_bytes += written.read_bytes();
        self.results[number] = Some(written.results);
        self.decide_if_prepared(errand);
    }

    fn on_failure(&mut self, number: usize, failure: Failure, errand: &mut Errand) -> Progress {
        let progress = match failure {
            Failure::Rejected(Rejection::Abandoned) => Progress::Again,
            Failure::Rejected(Rejection::Crowded) => Progress::Crowded(number),
            // Only its decision may find that, beside the other parts' conditions.
            Failure::Rejected(it)
                if number == self.decider && self.has_own_hold && it.is_of_action() =>
            {
                if matches!(self.approach, Approach::Last(_)) {
                    self.on_prepared(
                        number,
                        Written {
                            version: Version(0),
                            failed_condition: None,
                            results: Vec::new(),
                        },
                        errand,
                    );
                    return Progress::Waiting;
                }
                Progress::Crowded(number)
            }
            Failure::Rejected(Rejection::Sealed) => Progress::Done(Err(failure)),
            Failure::Rejected(Rejection::OtherDecider) => {
                self.decider = number;
                self.look_up(Stage::Recalling(failure), errand);
                Progress::Waiting
            }
            Failure::Rejected(rejection) => return self.on_rejected(number, rejection, errand),
            Failure::Finished => return self.on_rejected(number, Rejection::Finished, errand),
            // A hold whose fate is unknown still changes nothing.
            Failure::InDoubt(why) => Progress::Done(Err(*why)),
            _ if failure.fate() == Fate::Unknown => {
                let why = "a partition of the trade did not answer in time".into();
                Progress::Done(Err(Failure::Unavailable(why)))
            }
            _ if (failure.fate() == Fate::Refused || failure == Failure::NoRoom)
                && (number != self.decider || self.has_own_hold) =>
            {
                self.look_up(Stage::Recalling(failure), errand);
                Progress::Waiting
            }
            _ => Progress::Done(Err(failure)),
        };
        self.give_up(progress, errand)
    }

    /// One transaction tests every condition before any action, so an action's error waits for the other parts.
    fn on_rejected(
        &mut self,
        number: usize,
        rejection: Rejection,
        errand: &mut Errand,
    ) -> Progress {
        let rejection = rejection.after_actions(self.trade.steps_before(number).1);
        if rejection.is_of_action() && errand.view().catalog().level >= Level::THIRD {
            if self.stopped.as_ref().is_none_or(|(first, _)| number < *first) {
                self.stopped = Some((number, rejection));
            }
            self.results[number] = Some(Vec::new());
            self.decide_if_prepared(errand);
        } else {
            self.ask_decider(Verdict::Refused(self.placed(number, rejection, errand)), errand);
        }
        Progress::Waiting
    }

    fn placed(&self, number: usize, rejection: Rejection, errand: &Errand) -> Rejection {
        trade::rejected(
            &self.trade,
            self.decider,
            (number, rejection),
            errand.view().catalog().level,
        )
    }

    fn decide_if_prepared(&mut self, errand: &mut Errand) {
        let unprepared = self.results.iter().filter(|it| it.is_none()).count();
        if unprepared > self.unasked.len() {
            return;
        } else if unprepared > 0 {
            let rest = std::mem::take(&mut self.unasked);
            return self.ask_to_prepare(&rest, errand);
        }
        if let Some((number, rejection)) = self.stopped.take() {
            if matches!(rejection, Rejection::PartitionFull { .. })
                && self.approach != Approach::Last(number)
                && errand.view().catalog().level.asks_full_parts_last()
            {
                self.stage = Stage::Full(number);
                return;
            }
            let rejection = self.placed(number, rejection, errand);
            let (is_before, steps_before) =
                (number < self.decider, self.trade.steps_before(self.decider));
            return self.ask_decider(
                Verdict::Stopped(Stopped { rejection, is_before, steps_before }),
                errand,
            );
        }
        let bare = Prepared {
            conditions_before: self.trade.steps_before(self.decider).0,
            ends_ms: self.trade.parts.iter().filter_map(ends_ms).min(),
            ..Prepared::default()
        };
        // Nobody asks for a view's result again, so its decider need not have it.
        if self.trade.only_reads() {
            return self.ask_decider(Verdict::Prepared(bare), errand);
        }
        let own_bytes = self.trade.parts[self.decider].body.size();
        let limit = MAX_HELD_READ_BYTES - own_bytes.saturating_sub(MAX_SMALL_TRADE_BYTES);
        if self.read_bytes > limit {
            let (size, limit) = (self.read_bytes as u64, limit as u64);
            let too_large = Rejection::TransactionTooLarge { size, limit };
            return drop(self.on_rejected(self.results.len() - 1, too_large, errand));
        }
        let shows =
            |it: usize| self.results[it].iter().flatten().any(|it| *it != ActionResult::Put);
        let keyspaces = trade::keyspaces_shown(&self.trade, self.decider, shows)
            .filter(|_| errand.view().catalog().level >= Level::THIRD);
        let mut results = std::mem::take(&mut self.results).into_iter().flatten();
        let prepared = Prepared {
            results_before: results.by_ref().take(self.decider).flatten().collect(),
            results_after: results.flatten().chain(keyspaces).collect(),
            ..bare
        };
        self.ask_decider(Verdict::Prepared(prepared), errand);
    }

    fn ask_decider(&mut self, verdict: Verdict, errand: &mut Errand) {
        // The other parts must stay as they were found for as long as the decider may test its own.
        let needs_part = matches!(verdict, Verdict::Prepared(_) | Verdict::Stopped(_));
        if !needs_part {
            self.release(errand);
            // The decider's own preparation, or its release, has fenced that attempt.
            if self.approach.last().is_some() {
                self.id = errand.draw_id(self.id.issued_ms());
            }
        }
        let (part, holders) =
            (&self.trade.parts[self.decider], self.holders.iter().map(Party::from).collect());
        let decision = Decision {
            attempt: self.id,
            fingerprint: match self.trade.only_reads() {
                true => Decision::OF_VIEW,
                false => trade::fingerprint(&self.trade),
            },
            holders,
            verdict,
        };
        let mut body =
            Body::of_trade(needs_part.then_some(&part.body), TradeStep::Decide(decision));
        body.set_sender(self.trade.sender);
        self.stage = Stage::Deciding;
        errand.set_in_doubt(true);
        errand.ask(None, part, Operation::Write { id: self.trade.id, body });
    }

    fn look_up(&mut self, stage: Stage, errand: &mut Errand) {
        errand.ask(None, &self.trade.parts[self.decider], lookup(&self.trade));
        self.stage = stage;
    }

    fn on_looked_up(&mut self, result: Result<Answer, Failure>, errand: &mut Errand) -> Progress {
        let outcome = result.map(|answer| match answer {
            Answer::Found(Found { finding: Finding::Outcome(outcome), .. }) => outcome,
            other => unreachable!("a lookup was answered with {other:?}"),
        });
        Progress::Done(match (&self.stage, outcome) {
            (Stage::Recalling(_), Ok(Some(_))) if errand.is_awaited() => {
                self.ask_if_repeat(errand);
                return Progress::Waiting;
            }
            (Stage::Recalling(refusal), outcome) => outcome.and(Err(refusal.clone())),
            (_, Ok(Some(Ok(written)))) => Ok(written),
            (_, Err(failure @ Failure::Rejected(_))) if failure.fate() == Fate::Unknown => {
                Err(failure)
            }
            _ => Err(Failure::TimedOut),
        })
    }

    fn on_decided(&mut self, result: Result<Answer, Failure>, errand: &mut Errand) -> Progress {
        if !matches!(self.stage, Stage::Deciding) {
            return self.on_looked_up(result, errand);
        }
        match result {
            Ok(Answer::Written(written)) => self.on_result(written, errand),
            Ok(other) => unreachable!("a write was answered with {other:?}"),
            Err(Failure::Rejected(Rejection::Elsewhere(it))) => {
                self.on_decided(Err(Failure::Rejected(it.0)), errand)
            }
            Err(Failure::Rejected(Rejection::Abandoned)) => {
                errand.set_in_doubt(false);
                self.give_up(Progress::Again, errand)
            }
            Err(failure)
                if failure.fate() == Fate::Unknown || matches!(failure, Failure::Rejected(_)) =>
            {
                if !self.holders.is_empty() {
                    errand.settle(self.leftover(Standing::Undecided));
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
        self.has_own_hold = false;
        // Without the mark it is another attempt's result, or all have committed already.
        let is_own = written.results.pop_if(|it| *it == ActionResult::Committed).is_some();
        if self.trade.only_reads() && written.failed_condition.is_none() {
            self.results[self.decider] = Some(written.results);
            written.results = self.results.drain(..).flatten().flatten().collect();
        }
        let held = self.trade.parts.iter().enumerate().filter(|it| it.0 != self.decider);
        let writers = (0..).zip(held).filter(|(_, (_, part))| !part.body.only_reads());
        let writers = Vec::from_iter(writers.map(|(place, _)| place));
        let must_wait =
            written.failed_condition.is_none() && errand.is_awaited() && !writers.is_empty();
        match (is_own, must_wait) {
            (true, true) => {
                errand.settle_and_answer(self.leftover(Standing::Committed), written, writers);
                Progress::Settling
            }
            (true, false) => {
                errand.settle(self.leftover(Standing::Committed));
                Progress::Done(Ok(written))
            }
            (false, true) => {
                self.look_up(Stage::Confirming, errand);
                self.give_up(Progress::Waiting, errand)
            }
            (false, false) => self.give_up(Progress::Done(Ok(written)), errand),
        }
    }

    fn leftover(&mut self, standing: Standing) -> Leftover {
        let (decider, holders) =
            (self.trade.parts[self.decider].address.clone(), std::mem::take(&mut self.holders));
        Leftover { attempt: self.id, decider, holders, peers: Vec::new(), standing }
    }

    /// Releases the holds that no settlement has taken on.
    fn give_up(&mut self, progress: Progress, errand: &mut Errand) -> Progress {
        self.release(errand);
        progress
    }

    fn release(&mut self, errand: &mut Errand) {
        let mut holders = std::mem::take(&mut self.holders);
        if std::mem::take(&mut self.has_own_hold) {
            holders.push(self.trade.parts[self.decider].address.clone());
        }
        errand.release(self.id, holders);
    }
}
