//! What clients saw is linearizable, applies each request at most once, and shows watchers every
//! change. This file only writes the record: `edgeward_history` judges it.

use std::collections::BTreeMap;
use std::ops::Range;

use edgeward_history as history;
use edgeward_history::{Key, Outcome, Record, Rules, Value};
use edgeward_node::{Answer, Failure, Fate, Operation};
use edgeward_paxos::PartitionId;
use edgeward_store::{
    Action, ActionResult, Body, Change, Compare, Condition, Edit, Finding, Found, Item, Read,
    Rejection, RequestId, Test, Write, Written,
};

use super::Violation;
use crate::agenda::Micros;
use crate::keys::number;

#[derive(Default)]
pub(crate) struct History {
    records: Vec<Record>,
    writes: BTreeMap<RequestId, Known>,
    /// The partitions that were given up, each with the version of its empty restore.
    first_versions: BTreeMap<u32, u64>,
}

struct Known {
    partition: usize,
    /// `None` for a write that only sets the partition's expiry.
    write: Option<history::Write>,
    /// What may follow from it later. It counts as a write of unknown outcome.
    expiry: Option<history::Write>,
    acknowledged_at: Option<Micros>,
}

/// A part that has made a version, as a write of its own.
pub(super) struct Made<'a> {
    pub(super) partition: PartitionId,
    pub(super) id: RequestId,
    pub(super) body: &'a Body,
    pub(super) span: Range<Micros>,
    pub(super) written: history::Written,
}

impl History {
    /// Takes one attempt at an operation, with its answer if there was one.
    pub(crate) fn note(
        &mut self,
        partition: usize,
        span: Range<Micros>,
        operation: &Operation,
        result: &Result<Answer, Failure>,
    ) -> Result<(), Violation> {
        if result.as_ref().is_ok_and(|answer| self.is_from_replaced(partition, answer)) {
            return Ok(());
        }
        let seen = match (operation, result) {
            (Operation::Write { id, body }, _) => {
                let outcome = match result {
                    Ok(Answer::Written(result)) => Outcome::Written(written(result)),
                    Err(failure) if failure.fate() != Fate::Unknown => Outcome::Refused,
                    _ => Outcome::Unknown,
                };
                self.write(partition, &span, (*id, body), outcome)
            }
            (Operation::Read(read), Ok(Answer::Found(found))) => self.read(read, found, &span)?,
            (Operation::Changes { after, prefix }, Ok(Answer::Changes(told))) => {
                let keys = prefix.get(1).map_or(0..Key::MAX, |tens| {
                    let first = Key::from(tens - b'0') * 10;
                    first..first + 10
                });
                let (through, changes) =
                    (told.through.0, told.changes.iter().map(change).collect());
                let after = if *after == Operation::FROM_NOW { through } else { after.0 };
                Some(history::Operation::Delivery(history::Delivery {
                    keys,
                    after,
                    through,
                    changes,
                }))
            }
            _ => None,
        };
        self.records.extend(seen.map(|seen| record(partition, span, seen)));
        Ok(())
    }

    /// Takes a part of a trade, as a write that was answered at the moment when it made its version.
    pub(super) fn note_part(&mut self, partition: usize, part: Made) {
        let Made { id, body, span, written, .. } = part;
        let seen = self.write(partition, &span, (id, body), Outcome::Written(written));
        self.records.extend(seen.map(|seen| record(partition, span, seen)));
    }

    fn write(
        &mut self,
        partition: usize,
        span: &Range<Micros>,
        (id, body): (RequestId, &Body),
        outcome: Outcome,
    ) -> Option<history::Operation> {
        self.introduce(partition, id, body);
        // With each attempt, since the first to be answered need not be the first sent.
        if let Some(write) = self.writes[&id].expiry.clone()
            && outcome != Outcome::Refused
        {
            let (id, outcome) = (!(id.0 as u64), Outcome::Unknown);
            let expiry = history::Operation::Write { id, write, outcome };
            self.records.push(record(partition, span.start..span.start, expiry));
        }
        self.attempt(id, outcome, span.end)
    }

    /// Judges a partition's history so far, and starts another: the operator has given it up.
    pub(crate) fn begin_again(&mut self, partition: usize, first: u64) -> Result<(), Violation> {
        let so_far = self.records.extract_if(.., |it| it.partition == partition as u32);
        let verdict = history::check(so_far, &Rules::default());
        self.writes.retain(|_, known| known.partition != partition);
        self.first_versions.insert(partition as u32, first);
        judge(&verdict).map(drop)
    }

    pub(crate) fn is_acknowledged(&self, id: RequestId) -> bool {
        self.writes.get(&id).is_some_and(|known| known.acknowledged_at.is_some())
    }

    /// Returns the number of records. With `read_back`, scans must have followed the last writes.
    pub(crate) fn finish(&mut self, read_back: bool) -> Result<u64, Violation> {
        let first_versions = self.first_versions.clone();
        let rules = Rules { read_back, first_versions, ..Rules::default() };
        judge(&history::check(std::mem::take(&mut self.records), &rules))
    }

    /// A zone that has not heard of its fence may give such answers. `replaced` checks who else does.
    fn is_from_replaced(&self, partition: usize, answer: &Answer) -> bool {
        let version = match answer {
            Answer::Written(written) => written.version,
            Answer::Found(found) => found.version,
            Answer::Changes(told) => told.through,
            _ => return false,
        };
        self.first_versions.get(&(partition as u32)).is_some_and(|first| version.0 < *first)
    }

    /// Learns what a write is.
    fn introduce(&mut self, partition: usize, id: RequestId, body: &Body) {
        if self.writes.contains_key(&id) {
            return;
        }
        let (write, expiry) = match body.decode().expect("clients send valid writes") {
            Write::Trade { .. } | Write::Seal => unreachable!("no client sends one"),
            Write::DeletePartition | Write::Drop | Write::Erase { .. } => {
                (Some(history::Write::DeletePartition), None)
            }
            Write::Restore(_) => unreachable!("clients do not restore"),
            Write::ExpirePartition(_) => (None, Some(history::Write::DeletePartition)),
            Write::Transaction(it) => {
                let expiring = it.actions.iter().find_map(|action| match action {
                    Action::Put { key, ttl_ms: Some(_), .. } => Some(number(key)),
                    _ => None,
                });
                let conditions = it.conditions.iter().map(condition).collect();
                let actions = it.actions.iter().map(action).collect();
                let expiry =
                    expiring.map(|key| history::Write::single(history::Action::Delete(key)));
                (Some(history::Write::Transaction { conditions, actions }), expiry)
            }
        };
        self.writes.insert(id, Known { partition, write, expiry, acknowledged_at: None });
    }

    fn attempt(
        &mut self,
        id: RequestId,
        outcome: Outcome,
        now: Micros,
    ) -> Option<history::Operation> {
        let known = self.writes.get_mut(&id)?;
        if matches!(outcome, Outcome::Written(_)) {
            known.acknowledged_at.get_or_insert(now);
        }
        Some(history::Operation::Write { id: id.0 as u64, write: known.write.clone()?, outcome })
    }

    fn read(
        &mut self,
        read: &Read,
        found: &Found,
        span: &Range<Micros>,
    ) -> Result<Option<history::Operation>, Violation> {
        let version = found.version.0;
        let was_acknowledged = |id| {
            self.writes.get(id).and_then(|it| it.acknowledged_at).is_some_and(|at| at < span.start)
        };
        Ok(match (read, &found.finding) {
            (Read::Get { key }, Finding::Item(found)) => {
                let item = found.as_ref().map(item);
                Some(history::Operation::Get { key: number(key), version, item })
            }
            (Read::Scan { start, end, .. }, Finding::Items { items, next }) => {
                let keys = number(start)..next.as_ref().or(end.as_ref()).map_or(Key::MAX, number);
                let items = items.iter().map(|found| (number(&found.key), item(found))).collect();
                Some(history::Operation::Scan(history::Scan { keys, version, items }))
            }
            (Read::ReverseScan { start, end, .. }, Finding::Items { items, next }) => {
                let keys = number(next.as_ref().unwrap_or(start))..bound(end);
                let items = items.iter().rev().map(|it| (number(&it.key), item(it))).collect();
                Some(history::Operation::Scan(history::Scan { keys, version, items }))
            }
            (Read::Count { start, end }, &Finding::Count(count)) => {
                Some(history::Operation::Count { keys: number(start)..bound(end), version, count })
            }
            (Read::Outcome(id), Finding::Outcome(Some(Ok(result)))) => {
                self.attempt(*id, Outcome::Written(written(result)), span.end)
            }
            (_, Finding::Outcome(Some(Err(Rejection::RequestIdExpired)))) => None,
            (Read::Outcome(id), Finding::Outcome(_)) if !was_acknowledged(id) => None,
            _ => return Err(Violation::WrongAnswer(format!("{read:?} gave {found:?}"))),
        })
    }
}

fn judge(verdict: &history::Verdict) -> Result<u64, Violation> {
    match verdict.examples.first() {
        None => Ok(verdict.operations),
        Some(first) => Err(Violation::WrongAnswer(first.to_string())),
    }
}

fn record(partition: usize, span: Range<Micros>, operation: history::Operation) -> Record {
    let partition = partition as u32;
    Record { partition, clock: 0, invoked_us: span.start, returned_us: span.end, operation }
}

fn bound(end: &Option<bytes::Bytes>) -> Key {
    end.as_ref().map_or(Key::MAX, number)
}

pub(super) fn item(item: &Item) -> history::Item {
    history::Item { value: Value::of(&item.value), version: item.version.0 }
}

pub(super) fn condition(condition: &Condition) -> history::Condition {
    let compare = |compare: &Compare| match compare {
        Compare::Equal => history::Compare::Equal,
        Compare::NotEqual => history::Compare::NotEqual,
        Compare::Less => history::Compare::Less,
        Compare::LessOrEqual => history::Compare::LessOrEqual,
        Compare::Greater => history::Compare::Greater,
        Compare::GreaterOrEqual => history::Compare::GreaterOrEqual,
    };
    let test = match &condition.test {
        Test::Exists => history::Test::Exists,
        Test::Absent => history::Test::Absent,
        Test::Version(how, version) => history::Test::Version(compare(how), version.0),
        Test::Integer(how, integer) => history::Test::Integer(compare(how), *integer),
        Test::Value(..) => unreachable!("clients do not compare values"),
        Test::FewerKeys(_) | Test::Room(_) | Test::RoomOrFewerKeys(..) => {
            unreachable!("only the directory is asked this")
        }
    };
    history::Condition { key: number(&condition.key), test }
}

pub(super) fn action(action: &Action) -> history::Action {
    match action {
        Action::Put { key, value, .. } => history::Action::Put(number(key), Value::of(value)),
        Action::Delete { key } => history::Action::Delete(number(key)),
        Action::Add { key, delta } => history::Action::Add(number(key), *delta),
        Action::Get { key } => history::Action::Get(number(key)),
        Action::Max { key, value } => history::Action::Max(number(key), *value),
        Action::DeleteRange { start, end, limit } => {
            history::Action::DeleteRange { start: number(start), end: bound(end), limit: *limit }
        }
    }
}

pub(super) fn written(written: &Written) -> history::Written {
    let effect = |result: &ActionResult| match result {
        ActionResult::Committed
        | ActionResult::Recorded(_)
        | ActionResult::Polled
        | ActionResult::Adding { .. }
        | ActionResult::Keyspaces(_) => {
            unreachable!("no client sees it")
        }
        ActionResult::Put => history::Effect::Put,
        ActionResult::Deleted { existed } => history::Effect::Deleted { existed: *existed },
        ActionResult::Added { sum } => history::Effect::Added { sum: *sum },
        ActionResult::Got(found) => history::Effect::Got(found.as_ref().map(item)),
        &ActionResult::Max { value, raised } => history::Effect::Max { value, raised },
        &ActionResult::DeletedRange { count, more } => {
            history::Effect::DeletedRange { count, more }
        }
    };
    let effects = written
        .results
        .iter()
        .filter(|it| !matches!(it, ActionResult::Keyspaces(_)))
        .map(effect)
        .collect();
    history::Written {
        version: written.version.0,
        failed_condition: written.failed_condition,
        effects,
    }
}

fn change(change: &Change) -> history::Change {
    let version = change.version.0;
    let edit = |edit: &Edit| match edit {
        Edit::Put { key, value, .. } => Some((number(key), Some(Value::of(value)))),
        Edit::Deleted { key, .. } => Some((number(key), None)),
        Edit::PartitionDeleted { .. } => None,
        Edit::Traded { .. }
        | Edit::ExpiryBefore { .. }
        | Edit::SumBefore(_)
        | Edit::ErasedAt(_)
        | Edit::Provisional { .. } => {
            unreachable!("no watcher sees it")
        }
    };
    let edits = change.edits.iter().filter(|it| !matches!(it, Edit::Provisional { .. }));
    match edits.map(edit).collect() {
        Some(edits) => history::Change::Edits { version, edits },
        None => history::Change::PartitionDeleted { version },
    }
}

#[cfg(test)]
mod tests {
    use edgeward_store::{Transaction, Version};

    use super::*;
    use crate::keys::key;

    /// A retry of a put is answered first, and was sent after the key was seen to have expired.
    fn judge_expiry(first: Range<Micros>, failure: Failure) -> Result<u64, Violation> {
        let actions = vec![Action::Put { key: key(0), value: "v".into(), ttl_ms: Some(1) }];
        let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
        let put = Operation::Write { id: RequestId(1), body: Body::encode(&write).unwrap() };
        let (version, results) = (Version(1), vec![ActionResult::Put]);
        let written = Answer::Written(Written { version, failed_condition: None, results });
        let expired = Answer::Found(Found { version: Version(2), finding: Finding::Item(None) });

        let mut history = History::default();
        history.note(0, 20..30, &Operation::Read(Read::Get { key: key(0) }), &Ok(expired))?;
        history.note(0, 40..50, &put, &Ok(written))?;
        history.note(0, first, &put, &Err(failure))?;
        history.finish(false)
    }

    #[test]
    fn an_expiry_may_follow_any_attempt_that_can_have_been_applied() {
        assert!(judge_expiry(10..60, Failure::TimedOut).is_ok());
        assert!(judge_expiry(35..60, Failure::TimedOut).is_err());
        assert!(judge_expiry(10..60, Failure::Overloaded).is_err());
    }
}
