//! A group is told of every change, truly and in order, or else exactly what it has lost and then the partition's keys.
//!
//! The truth is what a shadow held at each version. Of the store's own record of changes it uses nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_history::{Items, Key, Value};
use edgeward_paxos::PartitionId;
use edgeward_schema::Note;
use edgeward_store::feed::{Author, Event, GroupId, OldValue, Point, Record};
use edgeward_store::{Command, Edit, RequestId, State, TradeStep, Write};

use super::Violation;
use super::history::item;
use super::shadow::Shadow;
use crate::keys::number;
use crate::{Rare, Tally};

#[derive(Default)]
pub(crate) struct Feeds {
    partitions: BTreeMap<PartitionId, Past>,
    readers: BTreeMap<(GroupId, PartitionId), Reader>,
    /// The groups that are owed whatever is committed from now on, by keyspace.
    pub(crate) owed: BTreeMap<String, Vec<GroupId>>,
    /// The partitions of new editions, each with that of its name in the old one.
    pub(crate) successors: BTreeMap<PartitionId, PartitionId>,
    pub(crate) has_old_values: bool,
    /// Whether a budget can be reached.
    pub(crate) may_have_gaps: bool,
}

struct Past {
    keyspace: String,
    shadow: Shadow,
    versions: BTreeMap<u64, Made>,
    /// Of each attempt at a trade that has been prepared here.
    authors: BTreeMap<RequestId, Option<Author>>,
    /// The versions that erasures have found. The changes up to each may be lost.
    erased: BTreeSet<u64>,
}

/// One version.
#[derive(Default)]
struct Made {
    items: Items,
    author: Option<Author>,
    is_trade: bool,
    is_seal: bool,
    is_owed: bool,
    /// Each expiry and pin that it has had, in order.
    settings: Vec<Settings>,
    /// Whether groups are owed the last of those, which came after the version was made.
    owes_settings: bool,
}

type Settings = (Option<u64>, Option<String>);

/// What a group has acknowledged of a partition.
#[derive(Default)]
struct Reader {
    version: u64,
    /// It has lost changes up to this version, and has yet to get the last of the keys.
    lacks_state: Option<u64>,
    page_ends: BTreeSet<Bytes>,
    /// The latest that it has been told of.
    settings: (Point, Settings),
}

impl Feeds {
    /// A generation of a partition begins with this state.
    pub(crate) fn begin(&mut self, id: PartitionId, keyspace: &str, state: State) {
        let (mut versions, erased) =
            self.partitions.remove(&id).map(|it| (it.versions, it.erased)).unwrap_or_default();
        versions.entry(state.version().0).or_default().settings.push(Settings::default());
        let (keyspace, shadow) = (keyspace.into(), Shadow::new(state, None));
        let authors = BTreeMap::new();
        self.partitions.insert(id, Past { keyspace, shadow, versions, authors, erased });
    }

    pub(super) fn committed(&mut self, id: PartitionId, command: &Command) {
        let Some(past) = self.partitions.get_mut(&id) else { return };
        let is_owed = self.owed.contains_key(&past.keyspace);
        let mut made = Made { is_owed, ..Made::default() };
        let mut erased = None;
        // The expiry with which a write begins is a version of its own.
        if let Command::Write { id, body, clock } = command {
            past.apply(&Command::Tick(*clock), Made { is_owed, ..Made::default() });
            made.author = body.author().cloned();
            erased = matches!(body.decode(), Ok(Write::Erase { .. }))
                .then_some(past.shadow.sight.version);
            if let Ok(Write::Trade { step, .. }) = body.decode() {
                made.is_trade = true;
                match *step {
                    TradeStep::Prepare { .. } => {
                        _ = past.authors.entry(*id).or_insert(made.author.clone());
                    }
                    TradeStep::Decide(_) => {}
                    _ => made.author = past.authors.get(id).cloned().flatten(),
                }
            }
        }
        past.apply(command, made);
        // One that has taken effect has made a version, unless it found a match that had finished.
        let (version, is_finished) = (past.shadow.sight.version, past.shadow.state().is_finished());
        past.erased.extend(erased.filter(|it| version > *it || is_finished));
    }

    /// A consumer has been given these records of one partition.
    pub(crate) fn delivered(
        &self,
        (group, id): (GroupId, PartitionId),
        records: &[Record],
        tally: &mut Tally,
    ) -> Result<(), Violation> {
        let wrong = |why| Violation::WrongAnswer(format!("the feed of {id} {why}: {records:?}"));
        if let Some(old) = self.successors.get(&id) {
            tally.note(Rare::FedAfterRestore);
            let is_early =
                self.partitions.get(old).is_some_and(|it| self.is_owed((group, *old), it));
            return if is_early { Err(wrong("has come before the old edition's")) } else { Ok(()) };
        }
        let past =
            self.partitions.get(&id).ok_or_else(|| wrong("tells of no client's partition"))?;
        let (nothing, mut through) = (Reader::default(), None);
        let reader = self.readers.get(&(group, id)).unwrap_or(&nothing);
        let mut page_ends = reader.page_ends.clone();
        for record in records {
            let made = past
                .versions
                .get(&record.point.version.0)
                .ok_or_else(|| wrong("has a false version"))?;
            let before = past.versions.range(..record.point.version.0).next_back();
            let after = match (&record.event, before) {
                (Event::Gap(after), _) => after.0,
                (Event::Page(_) | Event::Settings, _) => record.point.version.0,
                (_, before) => *before.ok_or_else(|| wrong("has a change from nothing"))?.0,
            };
            match through.replace(record.point.version.0) {
                Some(through) if through != after => return Err(wrong("is out of order")),
                None if past.owes((reader.version, after)) => {
                    return Err(wrong("has skipped a change"));
                }
                _ => {}
            }
            if matches!(record.event, Event::Gap(_))
                && past.erased.contains(&record.point.version.0)
            {
                tally.note(Rare::FeedErased);
                continue;
            }
            let before = before.map(|it| &it.1.items);
            self.check(record, (before, made), &page_ends, tally).map_err(wrong)?;
            if let Event::Page(page) = &record.event {
                page_ends.extend(page.end.clone());
            }
        }
        Ok(())
    }

    fn check(
        &self,
        record: &Record,
        (before, made): (Option<&Items>, &Made),
        page_ends: &BTreeSet<Bytes>,
        tally: &mut Tally,
    ) -> Result<(), &'static str> {
        let tells_settings =
            matches!(record.event, Event::Change(..) | Event::Settings | Event::Page(_));
        if tells_settings && !made.is_seal && !made.settings.contains(&settings(record)) {
            return Err("has an expiry or a pin that the version never had");
        }
        let is_right = match &record.event {
            Event::Settings => {
                tally.note(Rare::FedSettings);
                record.was_empty == made.items.is_empty()
            }
            Event::Change(edits, old_values) => {
                let is_trade = matches!(edits.first(), Some(Edit::Traded { .. }));
                if is_trade != made.is_trade || record.author != made.author {
                    return Err("has the wrong author or trade");
                }
                tally.note(if is_trade { Rare::FedTrade } else { Rare::Fed });
                let mut values = values(before.expect("a change has been seen to have one"));
                if record.was_empty != values.is_empty()
                    && (record.was_empty || made.author.is_some())
                {
                    return Err("is wrong about whether there were keys");
                }
                let replaced = Vec::from_iter(edits.iter().filter_map(|it| apply(it, &mut values)));
                if self.has_old_values && !are_same(old_values, &replaced) {
                    return Err("has the wrong old values");
                }
                !made.is_seal && values == self::values(&made.items)
            }
            Event::Gap(_) => {
                tally.note(Rare::FeedHadGap);
                self.may_have_gaps
            }
            Event::Restored => false,
            Event::Replaced => made.is_seal,
            Event::Page(page) => {
                let start = if page.start.is_empty() { 0 } else { number(&page.start) };
                let range = made.items.range(start..page.end.as_ref().map_or(Key::MAX, number));
                let given = page.items.iter().map(|it| (number(&it.key), item(it)));
                (page.start.is_empty() || page_ends.contains(&page.start))
                    && given.eq(range.map(|(key, it)| (*key, *it)))
            }
        };
        is_right.then_some(()).ok_or("tells of something that never was")
    }

    /// The consumer is about to say that it has done with them.
    pub(crate) fn acknowledged(&mut self, (group, id): (GroupId, PartitionId), records: &[Record]) {
        let reader = self.readers.entry((group, id)).or_default();
        for record @ Record { point: point @ Point { version, .. }, event, .. } in records {
            if *point >= reader.settings.0 && !matches!(event, Event::Gap(_)) {
                reader.settings = (*point, settings(record));
            }
            match event {
                Event::Gap(_) if version.0 > reader.version => reader.lacks_state = Some(version.0),
                Event::Page(page) if let Some(end) = &page.end => {
                    _ = reader.page_ends.insert(end.clone());
                }
                Event::Page(_) | Event::Replaced => {
                    _ = reader.lacks_state.take_if(|it| *it <= version.0);
                }
                Event::Gap(_) | Event::Change(..) | Event::Settings | Event::Restored => {}
            }
            reader.version = reader.version.max(version.0);
        }
    }

    /// A partition of which some group has yet to acknowledge something.
    pub(crate) fn unfed(&self) -> Option<PartitionId> {
        let groups = |past: &Past| self.owed.get(&past.keyspace).into_iter().flatten();
        let mut all = self.partitions.iter();
        let own = all.find(|(id, past)| groups(past).any(|it| self.is_owed((*it, **id), past)));
        let mut successors = self.successors.iter();
        let successor = successors.find(|(id, old)| {
            let mut groups = self.partitions.get(old).into_iter().flat_map(groups);
            groups.any(|it| !self.readers.contains_key(&(*it, **id)))
        });
        own.map(|it| *it.0).or(successor.map(|it| *it.0))
    }

    fn is_owed(&self, reader: (GroupId, PartitionId), past: &Past) -> bool {
        let reader = self.readers.get(&reader);
        let last = past.versions.values().next_back().filter(|it| it.owes_settings);
        past.owes((reader.map_or(0, |it| it.version), u64::MAX))
            || last.is_some_and(|it| it.settings.last() != reader.map(|it| &it.settings.1))
            || reader.is_some_and(|it| it.lacks_state.is_some())
    }
}

impl Past {
    fn apply(&mut self, command: &Command, made: Made) {
        let ((before, _), after) = (self.shadow.apply(command), &self.shadow.sight);
        let pinned = Note::decode(self.shadow.state().note()).expect("a node has made it").pinned;
        let (settings, is_owed) = ((after.end_ms, pinned), made.is_owed);
        if after.is_sealed && !before.is_sealed {
            self.versions.insert(after.version + 1, Made { is_seal: true, ..made });
        } else if after.version > before.version && !after.is_sealed {
            self.versions.insert(after.version, Made { items: after.items.clone(), ..made });
        }
        if let Some(it) = self.versions.get_mut(&after.version).filter(|_| !after.is_sealed)
            && it.settings.last() != Some(&settings)
        {
            // A match's end is its last record, whatever pin comes late.
            it.owes_settings =
                is_owed && !it.settings.is_empty() && !self.shadow.state().is_finished();
            it.settings.push(settings);
        }
    }

    /// Whether groups are owed a version above the first, up to the second.
    fn owes(&self, (after, through): (u64, u64)) -> bool {
        after < through && self.versions.range(after + 1..=through).any(|(_, it)| it.is_owed)
    }
}

fn settings(Record { settings, .. }: &Record) -> Settings {
    (settings.expires_at_ms, settings.pinned.clone())
}

fn values(items: &Items) -> BTreeMap<Key, Value> {
    items.iter().map(|(key, it)| (*key, it.value)).collect()
}

/// Gives what a key held, if the edit is of one.
fn apply(edit: &Edit, values: &mut BTreeMap<Key, Value>) -> Option<Option<Value>> {
    match edit {
        Edit::Put { key, value, .. } => return Some(values.insert(number(key), Value::of(value))),
        Edit::Deleted { key, .. } => return Some(values.remove(&number(key))),
        Edit::PartitionDeleted { .. } => values.clear(),
        Edit::Traded { .. }
        | Edit::ExpiryBefore { .. }
        | Edit::SumBefore(_)
        | Edit::ErasedAt(_)
        | Edit::Provisional { .. } => {}
    }
    None
}

fn are_same(given: &[OldValue], replaced: &[Option<Value>]) -> bool {
    let is_same = |(given, replaced): (&OldValue, &Option<Value>)| match given {
        OldValue::Absent => replaced.is_none(),
        OldValue::Value(value) => *replaced == Some(Value::of(value)),
        OldValue::Omitted => replaced.is_some(),
    };
    given.len() == replaced.len() && given.iter().zip(replaced).all(is_same)
}

#[cfg(test)]
mod tests {
    use edgeward_store::feed::{Terms, Update};
    use edgeward_store::{Action, Body, Clock, MemoryPages, Retention, Version};

    use super::*;
    use crate::keys::key;
    use crate::writes;

    const READER: (GroupId, PartitionId) = (1, PartitionId(1, 1));

    /// Three puts, and the records that a store makes of them.
    fn written() -> (Feeds, Vec<Record>) {
        let new = || State::new(Version(0), Retention::default());
        let (mut feeds, mut state) = (Feeds { has_old_values: true, ..Feeds::default() }, new());
        feeds.owed.insert("local".into(), vec![READER.0]);
        feeds.begin(READER.1, "local", new());
        let terms = Terms { revision: 1, groups: vec![READER.0], has_old_values: true };
        let put = |value: &'static str| {
            let put = Action::Put { key: key(0), value: value.into(), ttl_ms: None };
            let body = Body::encode(&writes::unconditional(vec![put])).unwrap();
            Command::Write { id: RequestId::REPEATABLE, body, clock: Clock::default() }
        };
        let pages = &mut MemoryPages::default();
        for command in
            [Command::Feed(Update { terms, ..Update::default() }), put("a"), put("b"), put("c")]
        {
            feeds.committed(READER.1, &command);
            state.apply(&command.encode(), pages).unwrap();
        }
        (feeds, state.stretch((READER.0, None), pages).unwrap().unwrap().records().unwrap())
    }

    #[test]
    fn only_the_truth_passes_and_only_after_what_was_acknowledged() {
        let (mut feeds, records) = written();
        let passes = |feeds: &Feeds, it: &[Record]| {
            feeds.delivered(READER, it, &mut Tally::default()).is_ok()
        };
        assert!(passes(&feeds, &records) && !passes(&feeds, &records[1..]));
        assert!(!passes(&feeds, &[records[0].clone(), records[2].clone()]));
        let false_change = Record { point: Version(1).into(), ..records[1].clone() };
        assert!(!passes(&feeds, &[false_change]));
        let gap = [Record { event: Event::Gap(Version(0)), ..records[2].clone() }];
        assert!(!passes(&feeds, &gap), "no budget was reached");
        feeds.acknowledged(READER, &records[..1]);
        assert!(passes(&feeds, &records[1..]) && feeds.unfed().is_some());
        feeds.acknowledged(READER, &gap);
        assert!(feeds.unfed().is_some(), "it is owed the keys");
    }
}
