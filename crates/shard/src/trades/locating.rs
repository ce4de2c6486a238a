//! What an attempt asks before it holds anything.
//!
//! **Nothing is held until the decider has been found.** It may be dark. An inquirer takes `finished` for final,
//! which it is not for a name that is yet to be issued. And an inquiry would create a name that a player may not.
//!
//! A leader answers a `Locate`, or a preparation that is the only one, after the trades that were under way there. So this
//! one gets later versions than any that its client has seen, and holds nothing while it waits for those.
//!
//! What may be a retry also asks the decider for its result, and then needs no other part.

use edgeward_schema::{Answer, Failure, Fate, Operation, Trade};
use edgeward_store::{Body, Finding, Found, Read, Rejection, TradeStep};
use edgeward_topology::NodeId;

use super::errand::{Errand, NO_PART};

/// An ID whose time is this far from the cluster's may have been sent before.
const FRESH_FOR_MS: u64 = 250;

pub(super) struct Locating {
    decider: usize,
    unanswered: usize,
    has_found_decider: bool,
    /// Whether a player's decider is being created, within its share of names.
    is_creating: bool,
    /// Another part that is out of reach, which matters only if the decider has no result.
    unreached: Option<(usize, Failure)>,
}

pub(super) enum Located {
    NotYet,
    All,
    /// The decider has a result under the trade's ID.
    Before,
    /// It has a decision whose parts have yet to get their versions, or has fallen silent.
    InDoubt,
    /// The part with this number was not.
    Not(usize, Failure),
}

impl Locating {
    pub(super) fn begin(trade: &Trade, decider: usize, errand: &mut Errand) -> Self {
        let (writes, count) = (!trade.only_reads(), trade.parts.len());
        let is_old = errand.view().agreed_ms().abs_diff(trade.id.issued_ms()) > FRESH_FOR_MS;
        let asked = (0..count).filter(|it| *it == decider || writes && count > 2);
        let mut asked = Vec::from_iter(asked.map(|it| (it, it, Operation::Locate)));
        if writes && (count > 2 || count == 2 && is_old) {
            asked.push((NO_PART, decider, lookup(trade)));
        }
        let unanswered = asked.len();
        for (label, number, operation) in asked {
            errand.ask(Some(label), &trade.parts[number], operation);
        }
        Self { decider, unanswered, has_found_decider: false, is_creating: false, unreached: None }
    }

    pub(super) fn on_answer(
        &mut self,
        (label, result): (usize, Result<Answer, Failure>),
        trade: &Trade,
        errand: &mut Errand,
    ) -> Located {
        let decider = &trade.parts[self.decider];
        match result {
            Ok(Answer::Found(Found { finding: Finding::Outcome(Some(_)), .. })) => {
                return Located::Before;
            }
            Err(Failure::Unavailable(_) | Failure::Contended | Failure::TimedOut)
                if label == NO_PART && self.has_found_decider =>
            {
                return Located::InDoubt;
            }
            Ok(_) => {}
            Err(_) if label == NO_PART => {}
            // Its preparation will create it, or meet the same refusal.
            Err(failure) if label != self.decider && failure.fate() == Fate::Refused => {}
            Err(failure) if label != self.decider => self.unreached = Some((label, failure)),
            Err(Failure::NoSuchPartition)
                if !self.is_creating && decider.origin != NodeId::NOBODY =>
            {
                if errand.is_players() {
                    // It changes nothing, but its result keeps the partition for as long as the trade's would.
                    let id = errand.draw_id(trade.id.issued_ms());
                    let body = Body::of_trade(None, TradeStep::Release);
                    errand.ask(Some(label), decider, Operation::Write { id, body });
                    self.is_creating = true;
                    return Located::NotYet;
                }
            }
            Err(Failure::Rejected(Rejection::Abandoned)) if self.is_creating => {}
            Err(failure) => return Located::Not(label, failure),
        }
        self.has_found_decider |= label == self.decider;
        self.unanswered -= 1;
        match self.unreached.take_if(|_| self.unanswered == 0) {
            Some((number, failure)) => Located::Not(number, failure),
            None if self.unanswered == 0 => Located::All,
            None => Located::NotYet,
        }
    }
}

/// What asks a partition for the trade's result.
pub(super) fn lookup(&Trade { id, sender, .. }: &Trade) -> Operation {
    Operation::Read(sender.map_or(Read::Outcome(id), |it| Read::OutcomeFor(id, it)))
}
