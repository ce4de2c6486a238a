//! Keeps large answers from taking up the whole node.
//!
//! A read costs its sender a few bytes, and may cost the leader a megabyte and some milliseconds.
//! The limits on requests cannot see that. Unchecked, a few thousand scans would fill the memory,
//! and make one turn so long that the node is taken for dead.

use std::time::Duration;

use edgeward_cluster::Instant;
use edgeward_schema::{Answer, Failure};
use edgeward_store::{Body, Edit, Finding, Found, Item};

use crate::env::Env;

/// About what an answer costs the node's thread, until it has been encoded and sent.
const NANOS_PER_ITEM: usize = 400;
const NANOS_PER_BYTE: usize = 1;
/// A transaction's result is also copied, hashed and saved, by every replica.
const NANOS_PER_RESULT_BYTE: usize = 2;
/// Answers that cost less are bounded well enough by the number of requests.
const SMALL_NANOS: usize = 2_500;
/// A partition's other answers are large once those of one moment cost this much together. One
/// change answers all its watchers at once, and each gets a copy.
const LARGE_NANOS: usize = 30_000;

/// The size of an answer cannot be known beforehand, so the partition's last answer stands for it.
/// A partition with small answers is never refused.
#[derive(Default)]
pub(super) struct LargeAnswers {
    last_was_large: bool,
    /// The moment of the last answer that was not small, and what such answers had cost in it.
    moment: u16,
    nanos: u16,
}

impl LargeAnswers {
    pub(super) fn must_refuse(&self, env: &Env) -> bool {
        self.last_was_large && env.is_out_of_answer_time()
    }

    pub(super) fn note(&mut self, answer: &Answer, env: &mut Env) {
        self.spend(cost_nanos(answer), env);
    }

    pub(super) fn note_found(&mut self, found: &Found, env: &mut Env) {
        self.spend(found_nanos(found), env);
    }

    fn spend(&mut self, nanos: usize, env: &mut Env) {
        self.last_was_large = nanos >= SMALL_NANOS && self.add(nanos, env.now()) >= LARGE_NANOS;
        if self.last_was_large {
            env.spend_answer_time(Duration::from_micros(nanos as u64 / 1000));
        }
    }

    /// Every leader has this record, so it keeps only the time's lowest bits. Two moments that
    /// share those count as one.
    fn add(&mut self, nanos: usize, now: Instant) -> usize {
        let moment = now.0 as u16;
        let sum = nanos + if moment == self.moment { self.nanos.into() } else { 0 };
        (self.moment, self.nanos) = (moment, sum.min(LARGE_NANOS) as u16);
        sum
    }
}

/// Takes the time for a result of about `bytes` before its write is proposed, since nobody can refuse it afterwards.
/// A trade's parts may need more than a burst together, so its coordinator's room bounds those.
#[inline]
pub(super) fn admit_result(bytes: usize, body: &Body, env: &mut Env) -> Result<(), Failure> {
    let nanos = bytes * NANOS_PER_RESULT_BYTE;
    if nanos < LARGE_NANOS * NANOS_PER_RESULT_BYTE || body.is_trade() {
        return Ok(());
    } else if env.is_out_of_answer_time() {
        return Err(Failure::Overloaded);
    }
    env.spend_answer_time(Duration::from_nanos(nanos as u64));
    Ok(())
}

fn cost(bytes: usize) -> usize {
    NANOS_PER_ITEM + bytes * NANOS_PER_BYTE
}

fn item(item: &Item) -> usize {
    cost(item.key.len() + item.value.len())
}

fn found_nanos(found: &Found) -> usize {
    match &found.finding {
        Finding::Outcome(outcome) => {
            cost(postcard::experimental::serialized_size(outcome).unwrap_or_default())
        }
        finding => finding.items().iter().map(item).sum(),
    }
}

fn cost_nanos(answer: &Answer) -> usize {
    let edit = |edit: &Edit| match edit {
        Edit::Put { key, value, .. } => cost(key.len() + value.len()),
        Edit::Deleted { key, .. } => cost(key.len()),
        Edit::PartitionDeleted { .. }
        | Edit::Traded { .. }
        | Edit::ExpiryBefore { .. }
        | Edit::SumBefore(_)
        | Edit::ErasedAt(_)
        | Edit::Provisional { .. } => cost(0),
    };
    match answer {
        Answer::Found(found) => found_nanos(found),
        Answer::Exported(exported) => exported.page.items.iter().map(item).sum(),
        Answer::Changes(told) => told.changes.iter().flat_map(|it| &it.edits).map(edit).sum(),
        Answer::ExportedChanges(it) => {
            it.changes.changes.iter().flat_map(|it| &it.edits).map(edit).sum()
        }
        Answer::Written(_)
        | Answer::Located(_)
        | Answer::Inspected(_)
        | Answer::Fed(_)
        | Answer::Recent(..)
        | Answer::Records(..) => 0,
    }
}
