//! One attempt at a trade: the other partitions prepare, and then its decider is asked.
//!
//! **The rule: once a decider may have been asked to commit, only its word releases a hold.**
//!
//! **Nothing is held until the decider has been found.** It may be dark. An inquirer takes `finished` for final,
//! which it is not for a name that is yet to be issued. And an inquiry would create a name that a player may not.
//!
//! Even a failure goes through the decider, since another attempt may have succeeded, or may yet.
//!
//! **A client hears that its trade applied only once every part has its version.** Holds let writes to other
//! keys by, so the client's next write could otherwise get an earlier one.

use edgeward_schema::trade::{self, Leftover, Standing, ends_ms};
use edgeward_schema::{Address, Answer, Failure, Fate, Operation, Trade};
use edgeward_store::limits::{MAX_HELD_READ_BYTES, MAX_SMALL_TRADE_BYTES};
use edgeward_store::{
    ActionResult, Body, Decision, Finding, Found, Level, Party, Prepared, Read, Rejection,
    RequestId, Stopped, TradeStep, Verdict, Written,
};
use edgeward_topology::NodeId;

use super::errand::{Errand, Progress};

pub(super) struct Attempt {
    trade: Trade,
    id: RequestId,
    decider: usize,
    /// Of each part that has prepared.
    results: Vec<Option<Vec<ActionResult>>>,
    read_bytes: usize,
    /// The partitions that may hold keys, and that have not been told to release them.
    holders: Vec<Address>,
    /// The first part so far whose conditions hold and whose actions cannot be done.
    stopped: Option<(usize, Rejection)>,
    stage: Stage,
}

/// What it waits to hear.
enum Stage {
    Locating,
    /// That a player's decider has been created, within its share of names.
    Creating,
    Preparing,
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
        let (id, decider) =
            (errand.draw_id(trade.id.issued_ms()), trade::decider(&trade, errand.view().catalog()));
        let (results, holders, stage) =
            (vec![None; trade.parts.len()], Vec::new(), Stage::Locating);
        let mut this =
            Self { trade, id, decider, results, read_bytes: 0, holders, stopped: None, stage };
        match refusal {
            Some(failure) => this.look_up(Stage::Recalling(failure), errand),
            None => errand.ask(Some(decider), &this.trade.parts[decider], Operation::Locate),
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
        (self.results[decider], self.stage) = (Some(Vec::new()), Stage::Preparing);
        self.decide_if_prepared(errand);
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
        let part = &self.trade.parts[number];
        match (&self.stage, result) {
            (Stage::Recalling(_) | Stage::Deciding | Stage::Confirming, _) => {}
            _ if !errand.is_awaited() => return self.give_up(Progress::Again, errand),
            (Stage::Locating, Err(Failure::NoSuchPartition)) if part.origin != NodeId::NOBODY => {
                if errand.is_players() {
                    // It changes nothing, but its result keeps the partition for as long as the trade's would.
                    let (id, body) = (
                        errand.draw_id(self.id.issued_ms()),
                        Body::of_trade(None, TradeStep::Release),
                    );
                    errand.ask(Some(number), part, Operation::Write { id, body });
                    self.stage = Stage::Creating;
                } else {
                    self.prepare(errand);
                }
            }
            (Stage::Preparing, Ok(Answer::Written(it))) => self.on_prepared(number, it, errand),
            (_, Ok(_)) | (Stage::Creating, Err(Failure::Rejected(Rejection::Abandoned))) => {
                self.prepare(errand);
            }
            (_, Err(failure)) => return self.on_failure(number, failure, errand),
        }
        Progress::Waiting
    }

    fn on_prepared(&mut self, number: usize, mut written: Written, errand: &mut Errand) {
        if let Some(failed) = written.failed_condition {
            return self
                .ask_decider(Verdict::Failed(self.trade.steps_before(number).0 + failed), errand);
        }
        written.await_commit(number - usize::from(number > self.decider));
        self.read_bytes += written.read_bytes();
        self.results[number] = Some(written.results);
        self.decide_if_prepared(errand);
    }

    fn on_failure(&mut self, number: usize, failure: Failure, errand: &mut Errand) -> Progress {
        let progress = match failure {
            Failure::Rejected(Rejection::Abandoned) => Progress::Again,
            Failure::Rejected(Rejection::Sealed) => Progress::Done(Err(failure)),
            Failure::Rejected(rejection) => return self.on_rejected(number, rejection, errand),
            Failure::Finished => return self.on_rejected(number, Rejection::Finished, errand),
            // A hold whose fate is unknown still changes nothing.
            _ if failure.fate() == Fate::Unknown => {
                let why = "a partition of the trade did not answer in time".into();
                Progress::Done(Err(Failure::Unavailable(why)))
            }
            _ if (failure.fate() == Fate::Refused || failure == Failure::NoRoom)
                && number != self.decider =>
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
            self.ask_decider(Verdict::Refused(rejection), errand);
        }
        Progress::Waiting
    }

    fn decide_if_prepared(&mut self, errand: &mut Errand) {
        if self.results.contains(&None) {
            return;
        }
        if let Some((number, rejection)) = self.stopped.take() {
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
        let keyspaces =
            self.keyspaces_shown().filter(|_| errand.view().catalog().level >= Level::THIRD);
        let mut results = std::mem::take(&mut self.results).into_iter().flatten();
        let prepared = Prepared {
            results_before: results.by_ref().take(self.decider).flatten().collect(),
            results_after: results.flatten().chain(keyspaces).collect(),
            ..bare
        };
        self.ask_decider(Verdict::Prepared(prepared), errand);
    }

    fn keyspaces_shown(&self) -> Option<ActionResult> {
        let deciders = self.trade.parts[self.decider].address.keyspace();
        let parts = self.trade.parts.iter().zip(&self.results).filter(|(part, results)| {
            part.address.keyspace() != deciders
                && results.iter().flatten().any(|it| *it != ActionResult::Put)
        });
        let mut names = Vec::from_iter(parts.map(|(part, _)| part.address.keyspace().to_string()));
        names.sort_unstable();
        names.dedup();
        (!names.is_empty()).then_some(ActionResult::Keyspaces(names))
    }

    fn ask_decider(&mut self, verdict: Verdict, errand: &mut Errand) {
        // The other parts must stay as they were found for as long as the decider may test its own.
        let needs_part = matches!(verdict, Verdict::Prepared(_) | Verdict::Stopped(_));
        if !needs_part {
            errand.release(self.id, std::mem::take(&mut self.holders));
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
        let Trade { id, sender, ref parts } = self.trade;
        let read = sender.map_or(Read::Outcome(id), |it| Read::OutcomeFor(id, it));
        errand.ask(None, &parts[self.decider], Operation::Read(read));
        self.stage = stage;
    }

    fn on_looked_up(&mut self, result: Result<Answer, Failure>, errand: &mut Errand) -> Progress {
        let outcome = result.map(|answer| match answer {
            Answer::Found(Found { finding: Finding::Outcome(outcome), .. }) => outcome,
            other => unreachable!("a lookup was answered with {other:?}"),
        });
        Progress::Done(match (&self.stage, outcome) {
            // Only a write can tell whether that result is this trade's.
            (Stage::Recalling(_), Ok(Some(_))) if errand.is_awaited() => {
                self.ask_decider(Verdict::Refused(Rejection::RequestIdReused), errand);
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
        errand.release(self.id, std::mem::take(&mut self.holders));
        progress
    }
}
