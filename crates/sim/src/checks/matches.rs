//! An issued name finishes only after its log has ended it, and nothing is served for it afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use edgeward_node::{Address, Answer, Entry, Failure, IssuedName, Operation};
use edgeward_paxos::{Member, PartitionId};
use edgeward_store::{Action, Clock, Command, Read, Rejection, Write};

use super::Violation;
use super::history::History;
use crate::agenda::Micros;

#[derive(Default)]
pub(crate) struct Matches {
    all: BTreeMap<PartitionId, Match>,
    registries: BTreeSet<PartitionId>,
    /// The keys that registries have removed.
    unlisted: BTreeSet<Bytes>,
    /// The members of the first floor that a registry was given for each key.
    first_members: BTreeMap<Bytes, Vec<Member>>,
    /// Apart from the others', since a match cannot be read back at the end.
    pub(super) history: History,
}

#[derive(Default)]
struct Match {
    ends_ms: u64,
    /// When the call that asked for it was first acknowledged.
    issued_at: Option<Micros>,
    /// When a command that deletes it was first committed.
    ended_at: Option<Micros>,
    /// When a caller was first told that it has finished.
    finished_at: Option<Micros>,
}

impl Matches {
    pub(crate) fn add(&mut self, address: &Address) {
        let name = IssuedName::parse(address.name()).expect("it is an issued name");
        self.registries.insert(name.registry(address).id());
        self.all.insert(address.id(), Match { ends_ms: name.ends_ms(), ..Match::default() });
    }

    pub(crate) fn is_registry(&self, id: PartitionId) -> bool {
        self.registries.contains(&id)
    }

    /// Whether its name has been given to a caller.
    pub(crate) fn is_issued(&self, id: PartitionId) -> bool {
        self.all.get(&id).is_some_and(|it| it.issued_at.is_some())
    }

    /// Whether its entry has been removed. Until then it is owed a leader and all its replicas.
    pub(crate) fn is_unlisted(&self, id: PartitionId) -> bool {
        self.unlisted.contains(&id.to_bytes()[..])
    }

    /// The names that are listed and have been given to no caller, with the members of their first floors.
    pub(crate) fn births(&self) -> impl Iterator<Item = (PartitionId, &[Member])> {
        let unborn = self.all.keys().filter(|id| !self.is_issued(**id) && !self.is_unlisted(**id));
        unborn.filter_map(|id| Some((*id, &self.first_members.get(&id.to_bytes()[..])?[..])))
    }

    /// The time by which every lifetime is over.
    pub(crate) fn last_end_ms(&self) -> u64 {
        self.all.values().map(|it| it.ends_ms).max().unwrap_or(0)
    }

    pub(super) fn committed(&mut self, id: PartitionId, command: &Command, now: Micros) {
        if let Command::Write { body, .. } = command
            && self.is_registry(id)
            && let Ok(Write::Transaction(update)) = body.decode()
        {
            match &update.actions[..] {
                [Action::Delete { key }] => drop(self.unlisted.insert(key.clone())),
                [Action::Put { key, value, .. }, ..] => {
                    if let Some(entry) = Entry::decode(value) {
                        let members = || entry.floor().configuration.members().to_vec();
                        self.first_members.entry(key.clone()).or_insert_with(members);
                    }
                }
                _ => {}
            }
        }
        let Some(it) = self.all.get_mut(&id) else { return };
        let (clock, is_deletion) = match command {
            Command::Write { body, clock, .. } => {
                (clock, matches!(body.decode(), Ok(Write::DeletePartition | Write::Erase { .. })))
            }
            Command::Tick(clock) | Command::Retire(clock) => (clock, false),
            Command::Lapse(clock) => (&Clock { is_agreed: true, ..*clock }, false),
            Command::Annotate { .. }
            | Command::KeepChanges { .. }
            | Command::Establish(_)
            | Command::Feed(_) => {
                return;
            }
        };
        if is_deletion || clock.is_agreed && clock.now_ms >= it.ends_ms {
            it.ended_at.get_or_insert(now);
        }
    }

    /// Takes one attempt at an operation on the match that has this number and address.
    pub(crate) fn note(
        &mut self,
        (number, address): (usize, &Address),
        span: Range<Micros>,
        operation: &Operation,
        result: &Result<Answer, Failure>,
    ) -> Result<(), Violation> {
        let (id, name) = (address.id(), IssuedName::parse(address.name()).expect("it was issued"));
        let it = self.all.get_mut(&id).expect("it was added");
        let began_after = |at: Option<Micros>| at.is_some_and(|at| at < span.start);
        let wrong = |what| Err(Violation::WrongAnswer(format!("{id} {what}: {operation:?}")));
        match (operation, result) {
            (_, Err(Failure::Finished | Failure::Rejected(Rejection::Finished)))
                if began_after(it.issued_at) =>
            {
                if it.ended_at.is_none() {
                    return wrong("was called finished while it lived");
                }
                it.finished_at.get_or_insert(span.end);
            }
            (Operation::Read(Read::Get { .. } | Read::Scan { .. }), Ok(_))
                if began_after(it.finished_at) =>
            {
                return wrong("was read after it had finished");
            }
            (Operation::Write { id, .. }, Ok(_))
                if it
                    .finished_at
                    .is_some_and(|at| at / 1000 + crate::machine::EPOCH_MS < id.issued_ms()) =>
            {
                return wrong("was written after it had finished");
            }
            (_, Ok(_)) if name.is_asked_for_by(operation) => {
                it.issued_at.get_or_insert(span.end);
            }
            _ => {}
        }
        // Expiry raises the version with no write to show for it, and only a lookup can see that.
        let is_lookup = matches!(operation, Operation::Read(Read::Outcome(_)));
        if is_lookup && it.ended_at.is_some() {
            return Ok(());
        }
        self.history.note(number, span, operation, result)
    }

    /// Returns the number of operations that the history has.
    pub(crate) fn finish(&mut self) -> Result<u64, Violation> {
        self.history.finish(false)
    }
}
