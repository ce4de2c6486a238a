//! A seal's version is its partition's last, and an edition that has been replaced answers no client.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_node::{Address, Answer, Failure, Operation};
use edgeward_paxos::PartitionId;
use edgeward_store::{Rejection, RequestId, Version};

use super::Violation;
use crate::agenda::Micros;

#[derive(Default)]
pub(crate) struct Editions {
    /// The highest version that anybody has seen of each partition.
    seen: BTreeMap<PartitionId, Version>,
    sealed: BTreeMap<PartitionId, Version>,
    /// When each edition was known to be replaced.
    replaced: BTreeMap<String, Micros>,
    /// The requests that were first sent before then. A retry may get the result of one.
    earlier: BTreeSet<RequestId>,
}

impl Editions {
    pub(crate) fn sealed(&mut self, id: PartitionId, version: Version) -> Result<(), Violation> {
        self.sealed.insert(id, version);
        self.check_version(id)
    }

    pub(crate) fn published(&mut self, replaced: &[&str], now: Micros) {
        self.replaced.extend(replaced.iter().map(|it| ((*it).to_owned(), now)));
    }

    pub(crate) fn asked(&mut self, operation: &Operation) {
        self.earlier.extend(request_id(operation).filter(|_| self.replaced.is_empty()));
    }

    pub(crate) fn answered(&mut self, id: PartitionId, answer: &Answer) -> Result<(), Violation> {
        let version = match answer {
            Answer::Written(written) => written.version,
            Answer::Found(found) => found.version,
            Answer::Changes(told) => told.through,
            _ => return Ok(()),
        };
        let seen = self.seen.entry(id).or_default();
        *seen = version.max(*seen);
        self.check_version(id)
    }

    /// Takes the end of a client's attempt, which `began` then.
    pub(crate) fn ended(
        &mut self,
        (address, operation): (&Address, &Operation),
        began: Micros,
        result: &Result<Answer, Failure>,
    ) -> Result<(), Violation> {
        let is_replaced =
            |it: &Address| self.replaced.get(&**it.keyspace()).is_some_and(|at| *at < began);
        let must_fail = match operation {
            _ if request_id(operation).is_some_and(|id| self.earlier.contains(&id)) => false,
            Operation::Trade(trade) => trade.parts.iter().any(|it| is_replaced(&it.address)),
            // A watcher may lag, and be told of changes from before the seal.
            Operation::Changes { after, .. } => {
                *after == Operation::FROM_NOW && is_replaced(address)
            }
            Operation::Write { .. } | Operation::Read(_) => is_replaced(address),
            _ => false,
        };
        let shows_something = match result {
            Ok(_) => true,
            // Another part may have finished in an edition that still serves.
            Err(_) if matches!(operation, Operation::Trade(_)) => false,
            Err(it) => matches!(it, Failure::Finished | Failure::Rejected(Rejection::Finished)),
        };
        if must_fail && shows_something {
            let why = format!("a replaced edition gave {result:?} for {operation:?}");
            return Err(Violation::WrongAnswer(why));
        }
        result.as_ref().map_or(Ok(()), |answer| self.answered(address.id(), answer))
    }

    fn check_version(&self, id: PartitionId) -> Result<(), Violation> {
        match self.seen.get(&id).zip(self.sealed.get(&id)) {
            // A match that has retired leaves no version, and its name never begins again.
            Some((seen, sealed)) if seen > sealed && *sealed > Version(0) => {
                Err(Violation::WrongAnswer(format!(
                    "{id} was sealed at {sealed:?}, and seen at {seen:?}"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Of a request that leaves a result.
fn request_id(operation: &Operation) -> Option<RequestId> {
    match operation {
        Operation::Write { id, .. } => Some(*id),
        Operation::Trade(trade) => Some(trade.id).filter(|_| !trade.only_reads()),
        _ => None,
    }
}
