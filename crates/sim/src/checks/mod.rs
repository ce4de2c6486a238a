//! The promises, one to a file. None takes a node's word for what can be seen from outside.

mod agreement;
mod answers;
mod commits;
mod disks;
mod durability;
mod editions;
mod expiry;
mod feeds;
mod floods;
mod history;
mod hosts;
mod matches;
mod names;
mod recovery;
mod remains;
mod removals;
mod replaced;
mod shadow;
mod steps;
mod trades;
mod watches;

use bytes::Bytes;
use edgeward_node::{Address, Entry};
use edgeward_paxos::{Member, PartitionId, Slot};
use edgeward_store::{Action, Command, Write};
use edgeward_topology::Topology;

pub(crate) use self::commits::{Excuse, USUAL_BANDWIDTH};
pub(crate) use self::disks::heads_touched_by;
pub(crate) use self::durability::Unsynced;
use crate::agenda::Micros;
use crate::{Plan, Rare, Tally};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Violation {
    #[error("two values were committed in one slot: {0}")]
    TwoValues(String),
    #[error("replicas differ after the same slots: {0}")]
    Diverged(String),
    #[error("a committed value is on too few disks: {0}")]
    NotDurable(String),
    #[error("a group names a host twice: {0}")]
    SharedHost(String),
    #[error("a request was not answered once and in time: {0}")]
    Unanswered(String),
    #[error("a refused write was committed: {0}")]
    RefusedButCommitted(String),
    #[error("clients saw something impossible: {0}")]
    WrongAnswer(String),
    #[error("a disk was misjudged: {0}")]
    DiskMisjudged(String),
    #[error("a frame cannot be carried: {0}")]
    BadFrame(String),
    #[error("the cluster is stuck: {0}")]
    Stuck(String),
    #[error("the cluster did not cope with its load: {0}")]
    Collapsed(String),
    #[error("a node flooded the others with messages: {0}")]
    Flood(String),
    #[error("a panic: {0}")]
    Panic(String),
    #[error("a second run of the same seed went differently")]
    NotDeterministic,
}

/// One log: a partition and its generation.
pub(crate) type LogId = (PartitionId, u32);

pub(crate) struct Checks {
    pub(crate) agreement: agreement::Agreement,
    pub(crate) durability: durability::Durability,
    pub(crate) answers: answers::Answers,
    pub(crate) disks: disks::Disks,
    pub(crate) editions: editions::Editions,
    pub(crate) watches: watches::Watches,
    pub(crate) feeds: feeds::Feeds,
    pub(crate) floods: floods::Floods,
    pub(crate) history: history::History,
    pub(crate) hosts: hosts::Hosts,
    pub(crate) matches: matches::Matches,
    pub(crate) names: names::Names,
    pub(crate) removals: removals::Removals,
    pub(crate) replaced: replaced::Replaced,
    pub(crate) trades: trades::Trades,
    /// Whether a story has gone beyond the tolerance on purpose, so that a log may have two histories.
    pub(crate) may_fork: bool,
}

impl Checks {
    pub(crate) fn new(plan: &Plan, topology: &Topology) -> Self {
        Self {
            agreement: agreement::Agreement::default(),
            durability: durability::Durability::new(plan, topology),
            answers: answers::Answers::new(plan.flush_window),
            disks: disks::Disks::default(),
            editions: editions::Editions::default(),
            watches: watches::Watches::default(),
            feeds: feeds::Feeds::default(),
            floods: floods::Floods::default(),
            history: history::History::default(),
            hosts: hosts::Hosts::new(plan),
            matches: matches::Matches::default(),
            names: names::Names::default(),
            removals: removals::Removals::default(),
            replaced: replaced::Replaced::default(),
            trades: trades::Trades::default(),
            may_fork: false,
        }
    }

    /// Puts the parts of trades in the histories. The addresses after the first `chosen` are those of matches.
    pub(crate) fn record_trades(&mut self, addresses: &[Address], chosen: usize) {
        for part in self.trades.made() {
            let at =
                addresses.iter().position(|it| it.id() == part.partition).expect("clients use it");
            let history = if at < chosen { &mut self.history } else { &mut self.matches.history };
            history.note_part(at, part);
        }
    }

    /// Takes the news that `by` has applied a slot, and says whether it is the first to.
    pub(crate) fn committed(
        &mut self,
        by: Member,
        log: LogId,
        slot: Slot,
        value: &Bytes,
        now: Micros,
        tally: &mut Tally,
    ) -> Result<bool, Violation> {
        if !self.agreement.committed(by, log, slot, value)? {
            return Ok(false);
        }
        self.durability.committed(log, slot, value)?;
        if slot == Slot(1) && self.agreement.has_earlier(log) {
            tally.note(Rare::UsedAgain);
        }
        if let Some(terms) = Command::decode_terms(value) {
            self.feeds.committed(log.0, &terms);
            self.trades.committed(log.0, &terms, (now, tally))?;
        }
        let command = Command::decode(value);
        if let Some(command) = &command {
            self.matches.committed(log.0, command, now);
            self.feeds.committed(log.0, command);
            self.trades.committed(log.0, command, (now, tally))?;
        }
        if command.as_ref().is_some_and(is_epitaph) {
            tally.note(Rare::LeftEpitaph);
        }
        // A registry's write has the ID of the caller's, which it does not apply.
        if let Some(Command::Write { id, body, .. }) =
            command.filter(|_| !self.matches.is_registry(log.0))
            && !self.answers.committed((id, body.is_trade()), now)
        {
            tally.note(Rare::ProposedTwice);
        }
        Ok(true)
    }
}

fn is_epitaph(command: &Command) -> bool {
    let Command::Write { body, .. } = command else { return false };
    let Ok(Write::Transaction(it)) = body.decode() else { return false };
    matches!(&it.actions[..], [Action::Put { key, .. }] if Entry::is_epitaph_key(key))
}
