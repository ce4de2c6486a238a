//! A trade that only reads.
//!
//! It reads every partition twice. Those whose versions have not changed were as it saw them all the time in
//! between, since a read waits for any hold on its keys. The others are busy, and are read again under holds,
//! before the quiet ones are checked once more. So a name that has no partition is never given one.
//!
//! Busy parts show only a few at a time. So once holds have been taken in vain, every part that has shown an item counts as busy.

use edgeward_schema::{Answer, Failure, Operation, Trade};
use edgeward_store::{ActionResult, RequestId, Version, Written};

use super::attempt::Attempt;
use super::errand::{Errand, Progress};
use super::keeping::Keeping;
use super::room::read_bytes;

pub(super) struct Reading {
    trade: Trade,
    parts: Vec<Seen>,
    unanswered: usize,
    /// The read of the busy parts, while it is under way.
    attempt: Option<Attempt>,
    /// What it gave, unless more parts have been found busy since.
    held_results: Option<Vec<ActionResult>>,
    /// Whether this call has asked for holds before.
    has_held: bool,
    /// The last step, once all is read.
    keeping: Option<Keeping>,
}

#[derive(Clone, PartialEq)]
enum Seen {
    Nothing,
    Once(Written),
    Quiet(Written),
    Busy,
}

impl Seen {
    fn has_item(&self) -> bool {
        let is_item = |it: &ActionResult| matches!(it, ActionResult::Got(Some(_)));
        matches!(self, Self::Once(it) | Self::Quiet(it) if it.results.iter().any(is_item))
    }
}

impl Reading {
    pub(super) fn begin(trade: Trade, errand: &mut Errand) -> Self {
        let parts = vec![Seen::Nothing; trade.parts.len()];
        let (held_results, (unanswered, attempt, keeping)) = (Some(Vec::new()), Default::default());
        let has_held = errand.is_repeated();
        let mut this = Self { trade, parts, unanswered, attempt, held_results, has_held, keeping };
        this.read_quiet_parts(errand);
        this
    }

    /// A part's second answer takes the place of its first.
    pub(super) fn read_bytes_beside(&self, part: Option<u8>) -> usize {
        let replaced = part.filter(|_| self.attempt.is_none()).map(usize::from);
        let kept = self.parts.iter().enumerate().map(|(number, seen)| match seen {
            Seen::Once(it) | Seen::Quiet(it) if Some(number) != replaced => it.read_bytes(),
            _ => 0,
        });
        kept.sum::<usize>()
            + self.held_results.as_deref().map_or(0, read_bytes)
            + self.attempt.as_ref().map_or(0, |it| it.read_bytes_beside(part))
    }

    pub(super) fn on_answer(
        &mut self,
        part: Option<u8>,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        match &mut self.keeping {
            Some(it) => it.on_answer((&self.trade, part), result, errand),
            None => match self.on_read(part, result, errand) {
                Progress::Done(read) if errand.is_awaited() => {
                    (self.attempt, self.held_results, self.parts) = Default::default();
                    match Keeping::begin(&self.trade, read, errand) {
                        Ok(keeping) => self.keeping = Some(keeping),
                        Err(read) => return Progress::Done(read),
                    }
                    Progress::Waiting
                }
                progress => progress,
            },
        }
    }

    fn on_read(
        &mut self,
        part: Option<u8>,
        result: Result<Answer, Failure>,
        errand: &mut Errand,
    ) -> Progress {
        if let Some(attempt) = &mut self.attempt {
            return match attempt.on_answer(part, result, errand) {
                Progress::Done(Ok(held)) if errand.is_awaited() => self.on_held(held, errand),
                progress => progress,
            };
        }
        let number = part.map(usize::from).expect("only an attempt asks for a decision");
        let written = match result {
            _ if !errand.is_awaited() => return Progress::Again,
            Ok(Answer::Written(it)) if it.failed_condition.is_none() => it,
            Ok(Answer::Written(it)) => {
                return Progress::Done(Ok(it.after_conditions(self.trade.steps_before(number).0)));
            }
            Ok(other) => unreachable!("a write was answered with {other:?}"),
            Err(failure) => return Progress::Done(Err(failure)),
        };
        self.parts[number] = match &self.parts[number] {
            Seen::Nothing if self.parts.len() > 1 => Seen::Once(written),
            Seen::Once(it) | Seen::Quiet(it) if it.version != written.version => {
                self.held_results = None;
                Seen::Busy
            }
            _ => Seen::Quiet(written),
        };
        self.unanswered -= 1;
        self.go_on(errand)
    }

    fn on_held(&mut self, held: Written, errand: &mut Errand) -> Progress {
        if let Some(failed) = held.failed_condition {
            let conditions = |it| self.trade.steps_before(it).0..self.trade.steps_before(it + 1).0;
            let failed = self.busy().flat_map(conditions).nth(failed as usize);
            return Progress::Done(Ok(Written { failed_condition: failed, ..held }));
        }
        (self.attempt, self.held_results) = (None, Some(held.results));
        self.read_quiet_parts(errand);
        self.go_on(errand)
    }

    fn go_on(&mut self, errand: &mut Errand) -> Progress {
        if self.unanswered > 0 {
            return Progress::Waiting;
        }
        let is_first_look = self.parts.iter().any(|it| matches!(it, Seen::Once(_)));
        if self.has_held && (is_first_look || self.held_results.is_none()) {
            for part in self.parts.iter_mut().filter(|it| it.has_item()) {
                (*part, self.held_results) = (Seen::Busy, None);
            }
        }
        if self.parts.iter().any(|it| matches!(it, Seen::Once(_))) {
            self.read_quiet_parts(errand);
            return Progress::Waiting;
        }
        let Some(mut held) = self.held_results.take().map(Vec::into_iter) else {
            let parts = self.busy().map(|it| self.trade.parts[it].clone()).collect();
            let trade = Trade {
                id: errand.draw_id(self.issued_ms(errand)),
                sender: None,
                parts,
                decider: None,
                has_own_id: false,
            };
            (self.attempt, self.has_held) = (Some(Attempt::begin(trade, errand)), true);
            return Progress::Waiting;
        };
        let mut results = Vec::new();
        for (seen, part) in self.parts.drain(..).zip(&self.trade.parts) {
            match seen {
                Seen::Quiet(written) => results.extend(written.results),
                _ => results.extend(held.by_ref().take(part.body.step_counts().1 as usize)),
            }
        }
        Progress::Done(Ok(Written { version: Version(0), failed_condition: None, results }))
    }

    /// The oldest attempt gets through, so each has the age of its call, as far as its keyspaces take such an ID.
    fn issued_ms(&self, errand: &Errand) -> u64 {
        let (view, parts) = (errand.view(), self.trade.parts.iter());
        let limits_ms = parts.map(|it| view.catalog().result_ttl_ms(it.address.keyspace()) / 2);
        view.agreed_ms().saturating_sub(limits_ms.fold(errand.age_ms(), u64::min))
    }

    fn busy(&self) -> impl Iterator<Item = usize> {
        (0..self.parts.len()).filter(|it| self.parts[*it] == Seen::Busy)
    }

    fn read_quiet_parts(&mut self, errand: &mut Errand) {
        for (number, part) in self.trade.parts.iter().enumerate() {
            if self.parts[number] != Seen::Busy {
                let read = Operation::Write { id: RequestId::REPEATABLE, body: part.body.clone() };
                errand.ask(Some(number), part, read);
                self.unanswered += 1;
            }
        }
    }
}
