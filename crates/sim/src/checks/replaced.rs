//! A node that knows of a fence never answers from a generation that has been replaced.

use std::collections::BTreeMap;

use edgeward_node::{Answer, Catalog, Operation, Ticket};
use edgeward_store::{Read, Version};

use super::Violation;

#[derive(Default)]
pub(crate) struct Replaced {
    /// The version at which each replaced partition began again.
    pub(crate) versions: BTreeMap<usize, Version>,
    /// The attempts that began at such a node after their partition was written off, each with
    /// the version that its answer must be above.
    strict: BTreeMap<Ticket, Version>,
}

impl Replaced {
    pub(crate) fn asked(
        &mut self,
        ticket: Ticket,
        partition: Option<usize>,
        operation: &Operation,
        catalog: &Catalog,
    ) {
        let first = partition.and_then(|partition| self.versions.get(&partition));
        let Some(&first) = first.filter(|_| !catalog.fences.is_empty()) else { return };
        let is_old = matches!(
            operation,
            Operation::Write { id, .. } | Operation::Read(Read::Outcome(id))
                if id.issued_ms() < first.0 / 1000
        );
        // A request from before the write-off has an unknown outcome, so no version will do.
        self.strict.insert(ticket, if is_old { Version(u64::MAX) } else { first });
    }

    /// Where the partition began again, if this attempt began at a node that did not know.
    pub(crate) fn unknown_to(&self, ticket: Ticket, partition: usize) -> Option<Version> {
        self.versions.get(&partition).copied().filter(|_| !self.strict.contains_key(&ticket))
    }

    pub(crate) fn answered(&mut self, ticket: Ticket, answer: &Answer) -> Result<(), Violation> {
        let version = match answer {
            Answer::Written(written) => written.version,
            Answer::Found(found) => found.version,
            Answer::Recent(found, _) => found.version,
            _ => return Ok(()),
        };
        // The first version is the empty partition's, which awaits its restore.
        match self.strict.remove(&ticket).filter(|first| version <= *first) {
            Some(_) => Err(Violation::WrongAnswer(format!("a replaced partition gave {answer:?}"))),
            None => Ok(()),
        }
    }
}
