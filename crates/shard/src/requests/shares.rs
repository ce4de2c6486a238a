//! How much of the table of requests each partition holds.
//!
//! **A partition is let in only while it holds less than is left free.** So one that is flooded gets
//! half of the table, and however many are, the others find room. That cannot refuse anything until
//! half is in use, so nothing is counted while the table is nearly empty.

use edgeward_paxos::PartitionId;
use edgeward_schema::{Operation, Request};
use rustc_hash::FxHashMap;

/// A number of requests, and their size.
pub(super) type Amount = (usize, usize);

/// Only reads and writes count, so a flooded partition can still be moved, and its trades can end.
#[derive(Default)]
pub(super) struct Shares(FxHashMap<PartitionId, Amount>);

impl Shares {
    pub(super) fn of<'a>(requests: impl Iterator<Item = &'a Request>) -> Self {
        let mut shares = Self::default();
        requests.for_each(|request| shares.add(request));
        shares
    }

    pub(super) fn add(&mut self, request: &Request) {
        if counts(request) {
            let (count, bytes) = self.0.entry(request.address.id()).or_default();
            (*count, *bytes) = (*count + 1, *bytes + request.size());
        }
    }

    pub(super) fn remove(&mut self, request: &Request) {
        if counts(request) {
            let id = request.address.id();
            let (count, bytes) = self.0.get_mut(&id).expect("it was added");
            (*count, *bytes) = (*count - 1, *bytes - request.size());
            if *count == 0 {
                self.0.remove(&id);
            }
        }
    }

    pub(super) fn admits(&self, request: &Request, free: Amount) -> bool {
        let held = self.0.get(&request.address.id()).filter(|_| counts(request));
        held.is_none_or(|(count, bytes)| *count < free.0 && *bytes < free.1)
    }
}

fn counts(request: &Request) -> bool {
    matches!(request.operation, Operation::Write { .. } | Operation::Read(_))
}
