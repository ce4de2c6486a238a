//! Replays a timeline against the model, and compares every answer.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use crate::doubt::{Doubt, Maker};
use crate::model::{Items, fails_first, keys_in};
use crate::timeline::{Step, Timeline};
use crate::verdict::Breach;
use crate::{
    Action, Change, Condition, Effect, Item, Key, Kind, Operation, Outcome, Record, Scan, Value,
    Write, Written,
};

/// What a replay leaves for the other checks.
pub(crate) struct Replayed {
    /// If asked for, what each version after the first changed. `None` where that is in doubt.
    pub(crate) changes: Vec<Option<Change>>,
    pub(crate) doubtful_versions: u64,
}

struct Replay<'a> {
    timeline: &'a Timeline<'a>,
    items: Items,
    version: u64,
    doubt: Doubt<'a>,
    changes: Option<Vec<Option<Change>>>,
    /// What the present version's actions have changed so far. `None` if that is in doubt.
    edits: Option<Vec<(Key, Option<Value>)>>,
}

pub(crate) fn replay(
    timeline: &Timeline,
    first: u64,
    keep_changes: bool,
) -> Result<Replayed, Breach> {
    let mut replay = Replay {
        timeline,
        items: Items::new(),
        version: first,
        doubt: Doubt::new(&timeline.unknown),
        changes: keep_changes.then(Vec::new),
        edits: Some(Vec::new()),
    };
    let groups: Vec<_> = timeline.answered.chunk_by(|a, b| a.version == b.version).collect();
    // A version had been made by the time that anything which saw it, or a later one, returned.
    let mut deadlines = vec![u64::MAX; groups.len() + 1];
    for (index, group) in groups.iter().enumerate().rev() {
        let returns = group.iter().map(|step| step.record.returned_us);
        deadlines[index] = returns.fold(deadlines[index + 1], u64::min);
    }
    for (group, deadline_us) in groups.into_iter().zip(deadlines) {
        replay.advance(group, deadline_us.saturating_add(timeline.clock_uncertainty_us))?;
    }
    let doubtful_versions = replay.doubt.version_count();
    Ok(Replayed { changes: replay.changes.unwrap_or_default(), doubtful_versions })
}

impl Replay<'_> {
    /// Replays the steps that name one version.
    fn advance(&mut self, group: &[Step], deadline_us: u64) -> Result<(), Breach> {
        let version = group[0].version;
        if let [first, second, ..] = group
            && second.makes
        {
            let evidence = format!("one version was made by {first} and by {second}");
            return Err(Breach(Kind::LostWrite, evidence));
        }
        while self.version + 1 < version {
            self.fill_gap(deadline_us)?;
        }
        let readers = match group {
            [step, ..] if version < self.version + u64::from(step.makes) => {
                let evidence = format!("it began at version {}, but {step}", self.version);
                return Err(Breach(Kind::WrongAnswer, evidence));
            }
            [maker, readers @ ..] if maker.makes => {
                if maker.write() == Some(&Write::DeletePartition) {
                    self.delete_partition();
                } else {
                    self.version = version;
                    self.compare(maker)?;
                    self.note_edits();
                }
                readers
            }
            readers => readers,
        };
        if self.version < version {
            self.fill_gap(deadline_us)?;
        }
        readers.iter().try_for_each(|step| self.compare(step))
    }

    /// Accounts for the next version, which no acknowledged write made.
    fn fill_gap(&mut self, deadline_us: u64) -> Result<(), Breach> {
        let version = self.version + 1;
        match self.doubt.explain(version, deadline_us, &self.items) {
            Maker::Nobody => return Err(self.unexplained(version)),
            Maker::OneOfSeveral => {
                self.version = version;
                self.note(|| None);
            }
            Maker::Exactly(Write::DeletePartition) => self.delete_partition(),
            Maker::Exactly(Write::Transaction { conditions, actions }) => {
                let holds = conditions.iter().all(|condition| condition.holds(&self.items));
                self.version = version;
                let effects = actions.iter().map(|&action| self.perform(action));
                let effects = effects.collect::<Option<Vec<_>>>().unwrap_or_default();
                if !holds || !effects.iter().any(|effect| effect.is_change()) {
                    return Err(self.unexplained(version));
                }
                self.note_edits();
            }
        }
        Ok(())
    }

    fn delete_partition(&mut self) {
        self.version += 1;
        self.items.clear();
        self.doubt.forget_all();
        let version = self.version;
        self.note(|| Some(Change::PartitionDeleted { version }));
    }

    /// Notes the edits that the present version's actions have made.
    fn note_edits(&mut self) {
        let (version, edits) = (self.version, self.edits.replace(Vec::new()));
        self.note(|| edits.map(|edits| Change::Edits { version, edits }));
    }

    fn note(&mut self, change: impl FnOnce() -> Option<Change>) {
        if let Some(changes) = &mut self.changes {
            changes.push(change());
        }
    }

    fn compare(&mut self, step: &Step) -> Result<(), Breach> {
        let result = match &step.record.operation {
            Operation::Get { key, item, .. } => self.compare_item(*key, *item),
            Operation::Scan(scan) => self.compare_scan(scan),
            Operation::Count { keys, count, .. } => {
                self.compare_count(keys.clone(), *count..=*count)
            }
            Operation::Write {
                write: Write::Transaction { conditions, actions },
                outcome: Outcome::Written(written),
                ..
            } => self.compare_transaction(conditions, actions, written),
            Operation::Write { .. } | Operation::Delivery(_) | Operation::Silence => Ok(()),
        };
        result.map_err(|expected| Breach(Kind::WrongAnswer, format!("{expected}, but {step}")))
    }

    fn compare_item(&mut self, key: Key, seen: Option<Item>) -> Result<(), String> {
        self.doubt.settle(key, seen, &mut self.items);
        let held = self.items.get(&key).copied();
        if held == seen { Ok(()) } else { Err(format!("key {key} holds {held:?}, not {seen:?}")) }
    }

    fn compare_scan(&mut self, scan: &Scan) -> Result<(), String> {
        if scan.keys.start > scan.keys.end {
            return Err("a page must not end before it begins".into());
        }
        for key in self.doubt.keys_in(scan.keys.clone()) {
            let seen = scan.items.iter().find(|entry| entry.0 == key).map(|entry| entry.1);
            self.doubt.settle(key, seen, &mut self.items);
        }
        let mut held = self.items.range(scan.keys.clone()).map(|(&key, &item)| (key, item));
        let mut seen = scan.items.iter().copied();
        loop {
            match (held.next(), seen.next()) {
                (None, None) => return Ok(()),
                (held, seen) if held == seen => {}
                (held, seen) => return Err(format!("the scan must give {held:?}, not {seen:?}")),
            }
        }
    }

    fn compare_transaction(
        &mut self,
        conditions: &[Condition],
        actions: &[Action],
        written: &Written,
    ) -> Result<(), String> {
        let judge = |condition: Condition| {
            (!self.doubt.covers(condition.key)).then(|| condition.holds(&self.items))
        };
        if !fails_first(conditions, written.failed_condition, judge) {
            let held: Vec<_> = conditions.iter().map(|test| self.items.get(&test.key)).collect();
            return Err(format!("the conditions' keys hold {held:?}"));
        }
        let actions = if written.failed_condition.is_some() { &[] } else { actions };
        if actions.len() != written.effects.len() {
            return Err(format!("there must be {} results", actions.len()));
        }
        let mut steps = actions.iter().zip(&written.effects);
        steps.try_for_each(|(&action, &effect)| self.compare_action(action, effect))
    }

    fn compare_action(&mut self, action: Action, claimed: Effect) -> Result<(), String> {
        let (key, version) = (action.key(), self.version);
        let is_in_doubt = self.doubt.covers(key);
        // If what the key held is not known, the result shows what it holds now.
        let held = match (action, claimed) {
            (Action::Get(_), Effect::Got(seen)) => return self.compare_item(key, seen),
            (Action::DeleteRange { start, end, limit }, Effect::DeletedRange { count, more })
                if !self.doubt.keys_in(start..end).is_empty() =>
            {
                return self.delete_range_in_doubt(start..end, limit, count, more);
            }
            (Action::Max(_, given), Effect::Max { value, raised: false })
                if is_in_doubt && value >= given =>
            {
                return Ok(());
            }
            (Action::Max(_, given), Effect::Max { value, raised: true })
                if is_in_doubt && value == given =>
            {
                Some(Value::Integer(value))
            }
            (Action::Add(..), Effect::Added { sum }) if is_in_doubt => Some(Value::Integer(sum)),
            (Action::Delete(_), Effect::Deleted { .. }) if is_in_doubt => None,
            (Action::Put(_, value), Effect::Put) => Some(value),
            _ => {
                return match self.perform(action) {
                    Some(effect) if effect == claimed => Ok(()),
                    effect => Err(format!("{action:?} must give {effect:?}")),
                };
            }
        };
        self.doubt.forget(key);
        match held {
            Some(value) => self.items.insert(key, Item { value, version }),
            None => self.items.remove(&key),
        };
        self.edits.iter_mut().for_each(|edits| edits.extend(action.edit(claimed)));
        Ok(())
    }

    /// Does an action as part of the present version.
    fn perform(&mut self, action: Action) -> Option<Effect> {
        let doomed = action.doomed(&self.items);
        let effect = action.apply(&mut self.items, self.version)?;
        if let Some(edits) = &mut self.edits {
            edits.extend(doomed.into_iter().map(|key| (key, None)).chain(action.edit(effect)));
        }
        Some(effect)
    }

    /// The keys that a range may hold, in order, each with whether it is certain to be there.
    fn candidates(&self, keys: Range<Key>) -> BTreeMap<Key, bool> {
        let in_doubt = self.doubt.keys_in(keys.clone()).into_iter().map(|key| (key, false));
        keys_in(&self.items, keys).map(|key| (key, true)).chain(in_doubt).collect()
    }

    /// Checks that a range can hold a number of keys that lies within `claimed`.
    fn compare_count(&self, keys: Range<Key>, claimed: RangeInclusive<u64>) -> Result<(), String> {
        let candidates = self.candidates(keys);
        let fewest = candidates.values().filter(|is_certain| **is_certain).count() as u64;
        let most = candidates.len() as u64;
        let fits = fewest <= *claimed.end() && *claimed.start() <= most;
        fits.then_some(()).ok_or_else(|| format!("the range holds from {fewest} to {most} keys"))
    }

    /// A key is gone for certain if fewer than `count` keys can lie below it, and stays for certain
    /// if `count` keys must. Any other falls into doubt.
    fn delete_range_in_doubt(
        &mut self,
        keys: Range<Key>,
        limit: u32,
        count: u32,
        more: bool,
    ) -> Result<(), String> {
        if count > limit || more && count < limit {
            return Err(format!("a range delete must stop at {limit} keys, and only there"));
        }
        let held = u64::from(count);
        self.compare_count(keys.clone(), if more { held + 1..=u64::MAX } else { held..=held })?;
        let mut certain_below = 0;
        for (possible_below, (key, is_certain)) in (0..).zip(self.candidates(keys)) {
            if !more || possible_below < count {
                self.doubt.forget(key);
                self.items.remove(&key);
            } else if certain_below < count {
                self.doubt.note_maybe_deleted(key, self.version);
            }
            certain_below += u32::from(is_certain);
        }
        self.edits.take_if(|_| count > 0);
        Ok(())
    }

    /// Names the culprit if some read shows a value that was written at `version`.
    fn unexplained(&self, version: u64) -> Breach {
        let answered = || self.timeline.answered.iter().map(|step| step.record);
        let sighting = answered().find_map(|record| match &record.operation {
            Operation::Get { key, item: Some(item), .. } if item.version == version => {
                Some(Action::Put(*key, item.value))
            }
            Operation::Scan(scan) => (scan.items.iter().find(|entry| entry.1.version == version))
                .map(|(key, item)| Action::Put(*key, item.value)),
            _ => None,
        });
        let puts_it = |record: &&Record| match (&record.operation, sighting) {
            (Operation::Write { write, .. }, Some(put)) => write.actions().contains(&put),
            _ => false,
        };
        let earlier = self.timeline.answered.iter().filter(|step| step.version < version);
        if let Some(record) = self.timeline.refused.iter().copied().find(puts_it) {
            Breach(Kind::RefusedButApplied, format!("version {version} came from {record:?}"))
        } else if let Some(record) = earlier.map(|step| step.record).find(puts_it) {
            Breach(Kind::AppliedTwice, format!("version {version} came again from {record:?}"))
        } else {
            Breach(Kind::UnexplainedVersion, format!("version {version}, with {sighting:?}"))
        }
    }
}
