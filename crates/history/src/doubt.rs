//! What writes with unknown outcomes may have done.
//!
//! A version that no acknowledged write made needs one of them. If only one can be meant, it is
//! replayed like any other. If several can, trying each would take exponential time, so the keys
//! that they touch fall into doubt until an answer shows them again. That never blames a correct
//! history, and it still holds each write to one version and each value to a write that put it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::model::Items;
use crate::timeline::Step;
use crate::{Action, Item, Key, Value, Write};

/// The unknown writes of one partition, as its replay advances.
#[derive(Default)]
pub(crate) struct Doubt<'a> {
    /// Those not yet invoked.
    waiting: &'a [Step<'a>],
    /// Those invoked, and not known to have been applied.
    suspects: Vec<&'a Write>,
    /// How many of the suspects are in `reach`.
    indexed: usize,
    /// The versions that suspects made.
    versions: BTreeSet<u64>,
    /// What the suspects may do to each key.
    reach: BTreeMap<Key, Reach>,
    /// The ranges in which any key may have been deleted.
    deletable: Vec<Range<Key>>,
    /// The keys in doubt, each with the first version that may have changed it unseen.
    keys: BTreeMap<Key, u64>,
}

#[derive(Default)]
struct Reach {
    /// Each value that may be put, with the version at which it was seen.
    puts: Vec<(Value, Option<u64>)>,
    adds: bool,
    deletes: bool,
}

/// Who made a version that no acknowledged write made.
pub(crate) enum Maker<'a> {
    Nobody,
    Exactly(&'a Write),
    OneOfSeveral,
}

impl<'a> Doubt<'a> {
    pub(crate) fn new(unknown: &'a [Step<'a>]) -> Self {
        Self { waiting: unknown, ..Self::default() }
    }

    /// Accounts for `version`, which had been made by `deadline_us`.
    pub(crate) fn explain(&mut self, version: u64, deadline_us: u64, items: &Items) -> Maker<'a> {
        let invoked = self.waiting.partition_point(|step| step.invoked_us <= deadline_us);
        self.suspects.extend(self.waiting[..invoked].iter().filter_map(Step::write));
        self.waiting = &self.waiting[invoked..];
        if self.suspects.len() == self.versions.len() {
            return Maker::Nobody;
        }
        if let [only] = self.suspects[..] {
            self.suspects.clear();
            return Maker::Exactly(only);
        }
        self.index_suspects();
        self.versions.insert(version);
        let doomed = items.keys().filter(|key| self.deletable.iter().any(|it| it.contains(key)));
        for &key in self.reach.keys().chain(doomed) {
            self.keys.entry(key).or_insert(version);
        }
        Maker::OneOfSeveral
    }

    fn index_suspects(&mut self) {
        for write in &self.suspects[self.indexed..] {
            self.deletable.extend((**write == Write::DeletePartition).then_some(0..Key::MAX));
            for action in write.actions() {
                match *action {
                    Action::Put(key, value) => {
                        self.reach.entry(key).or_default().puts.push((value, None));
                    }
                    Action::Add(key, _) => self.reach.entry(key).or_default().adds = true,
                    Action::Delete(key) => self.reach.entry(key).or_default().deletes = true,
                    Action::Get(_) => {}
                    Action::Max(key, value) => {
                        self.reach.entry(key).or_default().puts.push((Value::Integer(value), None));
                    }
                    Action::DeleteRange { start, end, .. } => self.deletable.push(start..end),
                }
            }
        }
        self.indexed = self.suspects.len();
    }

    pub(crate) fn covers(&self, key: Key) -> bool {
        self.keys.contains_key(&key)
    }

    pub(crate) fn keys_in(&self, range: Range<Key>) -> Vec<Key> {
        self.keys.range(range.start..range.end.max(range.start)).map(|(&key, _)| key).collect()
    }

    /// Ends the doubt about a key that is being overwritten. Tells whether there was any.
    pub(crate) fn forget(&mut self, key: Key) -> bool {
        self.keys.remove(&key).is_some()
    }

    /// Puts a key in doubt that a range delete at `version` may or may not have reached.
    pub(crate) fn note_maybe_deleted(&mut self, key: Key, version: u64) {
        self.reach.entry(key).or_default().deletes = true;
        self.keys.entry(key).or_insert(version);
    }

    pub(crate) fn forget_all(&mut self) {
        self.keys.clear();
    }

    /// Takes an answer's word for a key in doubt, if a suspect can have left it so.
    pub(crate) fn settle(&mut self, key: Key, seen: Option<Item>, items: &mut Items) {
        let Some(since) = self.keys.remove(&key) else { return };
        let reach = self.reach.get_mut(&key);
        match (seen, reach) {
            (None, reach) => {
                if self.deletable.iter().any(|it| it.contains(&key))
                    || reach.is_some_and(|reach| reach.deletes)
                {
                    items.remove(&key);
                }
            }
            (Some(item), Some(reach)) => {
                let by_suspect = item.version >= since && self.versions.contains(&item.version);
                if by_suspect && reach.claim(item) {
                    items.insert(key, item);
                }
            }
            (Some(_), None) => {}
        }
    }

    pub(crate) fn version_count(&self) -> u64 {
        self.versions.len() as u64
    }
}

impl Reach {
    /// Finds a suspect's action that gives `item`. A put is good for one version only.
    fn claim(&mut self, item: Item) -> bool {
        if self.puts.contains(&(item.value, Some(item.version))) {
            return true;
        }
        if let Some(put) = self.puts.iter_mut().find(|put| **put == (item.value, None)) {
            put.1 = Some(item.version);
            return true;
        }
        self.adds && matches!(item.value, Value::Integer(_))
    }
}
