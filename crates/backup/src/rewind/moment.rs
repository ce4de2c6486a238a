//! Chooses what each partition has at a moment, so that no trade is cut. It does no I/O.
//!
//! **The rule: a trade that is within any partition's limit is in all its partitions, each with all that it had when its
//! part took its keys.** Where records that would show this are lacking, there is a doubt.
//!
//! A trade's parts apply at different times, but a late one has held its keys since before any applied. So it is *grafted*:
//! its edits are added, without the records between. In a line, trades *ahead* of it share those keys. They held theirs even
//! sooner, and are grafted too. Only if the leaders' clocks differ can a part have taken its keys beyond its limit, and so have
//! read what is undone. The trade's other partitions are then *lowered* to before it. Limits only fall, so that ends.
//! No clock decides whether a trade is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use edgeward_client::api::FeedRecord;
use edgeward_client::api::feed_record::Event;

use super::course::{Course, Coverage, SKEW_MS, When};
use crate::clock::timestamp;
use crate::cut::Name;
use crate::loader::hash;
use crate::replay::copy;
use crate::trail::Filed;

pub(super) struct Moment {
    pub(super) time_ms: u64,
    /// No record can truly be later.
    pub(super) present_ms: u64,
    numbers: BTreeMap<Name, usize>,
    courses: Vec<Course>,
    trades: BTreeMap<String, Trade>,
    /// No later file has a record that is within a limit, or is grafted.
    pub(super) last_file_ms: u64,
}

#[derive(Default)]
struct Trade {
    /// How many partitions it has.
    size: usize,
    /// Those that any part names. A recorder is not told of one in a keyspace that it may not read.
    partitions: Vec<usize>,
    /// Those that change something.
    parts: Vec<Part>,
    /// The others. Below level 5 they have no records.
    readings: Vec<Part>,
}

struct Part {
    partition: usize,
    version: u64,
    /// The version at which it took its keys.
    since: u64,
    was_empty: bool,
    time_ms: u64,
    file_ms: u64,
    /// The hashes of those that it changes.
    keys: Vec<u64>,
}

impl Moment {
    pub(super) fn new(time_ms: u64) -> Self {
        let (numbers, courses, trades, last_file_ms) = Default::default();
        Self { time_ms, present_ms: u64::MAX, numbers, courses, trades, last_file_ms }
    }

    pub(super) fn course(&self, name: &Name) -> Option<&Course> {
        self.numbers.get(name).map(|it| &self.courses[*it])
    }

    pub(super) fn courses(&self) -> &[Course] {
        &self.courses
    }

    pub(super) fn course_mut(&mut self, name: &Name) -> &mut Course {
        let number = self.number(name);
        &mut self.courses[number]
    }

    fn number(&mut self, name: &Name) -> usize {
        if let Some(number) = self.numbers.get(name) {
            return *number;
        }
        let name = Name { keyspace: name.keyspace.clone(), partition: copy(&name.partition) };
        self.numbers.insert(name.clone(), self.courses.len());
        self.courses.push(Course::new(name));
        self.courses.len() - 1
    }

    /// A record that is dated after its file was written has a wrong time. It is early if the file is, and late if the
    /// recorder had all up to the moment before that, by `passed_ms`.
    pub(super) fn note_filed(
        &mut self,
        keyspace: &Arc<str>,
        (Filed { file_ms, written_ms }, passed_ms): (Filed, Option<u64>),
        mut record: FeedRecord,
    ) {
        if record.time_ms > written_ms + SKEW_MS {
            let is_known =
                written_ms <= self.time_ms || passed_ms.is_some_and(|it| it < written_ms);
            record.time_ms = if is_known { written_ms } else { u64::MAX };
        }
        self.note(keyspace, file_ms, &record);
    }

    /// Records may repeat, and come in any order.
    pub(super) fn note(&mut self, keyspace: &Arc<str>, file_ms: u64, record: &FeedRecord) {
        let name = Name { keyspace: keyspace.clone(), partition: record.partition.clone() };
        let (partition, &FeedRecord { version, time_ms, was_empty, .. }) =
            (self.number(&name), record);
        let when = match if record.event() == Event::State { file_ms } else { time_ms } {
            // A rewind that begins from this edition comes before its end, even if this partition was sealed.
            at_ms if at_ms <= self.time_ms && record.event() == Event::Replaced => When::Late,
            at_ms if at_ms <= self.time_ms => When::Early,
            at_ms if at_ms <= self.present_ms => When::Late,
            _ => When::Unknown,
        };
        self.courses[partition].note(record, when);
        if time_ms <= self.time_ms || when == When::Unknown {
            self.last_file_ms = self.last_file_ms.max(file_ms);
        }
        if record.partners.is_empty() {
            return;
        }
        let named = record.partners.iter().filter(|it| !it.keyspace.is_empty());
        let named = Vec::from_iter(named.map(|it| {
            self.number(&Name { keyspace: (*it.keyspace).into(), partition: it.partition.clone() })
        }));
        let trade = self.trades.entry(record.trade_id.clone()).or_default();
        if trade.has_record_of(partition) {
            return;
        }
        trade.size = trade.size.max(record.partners.len() + 1);
        for number in named.into_iter().chain([partition]) {
            trade.partitions.extend((!trade.partitions.contains(&number)).then_some(number));
        }
        let is_change = record.event() == Event::Change;
        let since = version.saturating_sub(record.held_for + u64::from(is_change));
        let keys = record.edits.iter().map(|it| hash(&it.key)).collect();
        let parts = if is_change { &mut trade.parts } else { &mut trade.readings };
        parts.push(Part { partition, version, since, was_empty, time_ms, file_ms, keys });
    }

    /// Call it once a keyspace's records are all noted. See [`Course::close`].
    pub(super) fn close(
        &mut self,
        keyspace: &str,
        trail: Coverage,
        is_erased: impl Fn(&[u8], u64) -> bool,
    ) {
        for course in self.courses.iter_mut().filter(|it| *it.name.keyspace == *keyspace) {
            let name = course.name.partition.clone();
            course.close(trail, |version| is_erased(&name, version));
        }
    }

    /// Whether some partitions are named, and each has a late record, which the feed gave after all its earlier ones.
    /// No record speaks for a whole keyspace, which may have had a partition of which nothing else is left.
    pub(super) fn is_passed_by<'a>(
        &self,
        keyspace: &Arc<str>,
        partitions: impl IntoIterator<Item = &'a Bytes>,
    ) -> bool {
        let name = |it: &Bytes| Name { keyspace: keyspace.clone(), partition: it.clone() };
        let mut courses = partitions.into_iter().map(|it| self.course(&name(it))).peekable();
        courses.peek().is_some() && courses.all(|it| it.is_some_and(Course::has_late_record))
    }

    /// Lowers and grafts. Returns the trades that may still not be whole among the partitions that are `wanted`.
    pub(super) fn settle(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Vec<String> {
        let (courses, time_ms) = (&self.courses, self.time_ms);
        let stands = |it: &Part| {
            it.time_ms <= time_ms || it.version >= courses[it.partition].first_standing()
        };
        self.trades.retain(|_, trade| {
            trade.parts.retain(stands);
            !trade.parts.is_empty()
        });
        let (kept, mut doubts) = self.lower();
        let misdated = self.courses.iter().filter(|it| it.is_misdated() && is_wanted(&it.name));
        doubts.extend(misdated.map(|Course { name, .. }| {
            format!("a wrong clock has dated changes of {name}, which may be from before that time")
        }));
        for (trade, _) in self.trades.values().zip(&kept).filter(|it| *it.1) {
            for part in &trade.parts {
                let course = &mut self.courses[part.partition];
                if !course.is_within(part.version) && !stands_in_way(course, part) {
                    course.graft(part.version);
                    self.last_file_ms = self.last_file_ms.max(part.file_ms);
                }
            }
        }
        let those = |is_meant: &dyn Fn(&Course) -> bool| {
            BTreeSet::from_iter((0..self.courses.len()).filter(|it| is_meant(&self.courses[*it])))
        };
        let unread = those(&|it| it.has_unread_trades() && !it.is_erased());
        let unknown = those(&|it| is_wanted(&it.name) && !it.is_known_until_now());
        for ((id, trade), is_kept) in self.trades.iter().zip(kept) {
            let name = |number: usize| &self.courses[number].name;
            if is_kept {
                let lacking = self.lacking(trade, &unknown).into_iter().map(name);
                doubts
                    .extend(lacking.map(|it| format!("{it} may lack its part of the trade {id}")));
            } else {
                let keeping = self.unrecorded(trade, &unread).into_iter().map(name);
                doubts
                    .extend(keeping.map(|it| format!("{it} may keep its part of the trade {id}")));
            }
        }
        // No record at all may be left of a trade.
        for number in unknown {
            let (name, other) =
                (&self.courses[number].name, unread.iter().find(|it| **it != number));
            doubts.extend(
                other
                    .map(|it| &self.courses[*it].name)
                    .map(|other| format!("{name} may lack its part of a trade that {other} has")),
            );
        }
        doubts
    }

    /// The partitions that may lack their parts of a trade that is kept, or what those have read.
    fn lacking(&self, trade: &Trade, unknown: &BTreeSet<usize>) -> Vec<usize> {
        let course = |part: &Part| &self.courses[part.partition];
        let is_whole = |it: &Part| {
            course(it).is_within(it.version)
                || course(it).grafts(it.version) && course(it).reaches(it.version)
        };
        let parts = trade.parts.iter().filter(|it| !is_whole(it) && !course(it).is_erased());
        // The backups are one cut.
        let is_saved = trade.parts.iter().any(|it| course(it).is_saved(it.version));
        let others = if is_saved { Vec::new() } else { self.unrecorded(trade, unknown) };
        parts.map(|it| it.partition).chain(others).collect()
    }

    /// Those of `suspects` that have no record of a trade, and may be in it.
    fn unrecorded(&self, trade: &Trade, suspects: &BTreeSet<usize>) -> Vec<usize> {
        let named = trade.partitions.iter().copied();
        let named = named.filter(|it| suspects.contains(it) && !trade.has_record_of(*it));
        let keyspace = |number: usize| &self.courses[number].name.keyspace;
        let is_hidden = |number: &usize| {
            trade.parts.iter().all(|it| keyspace(it.partition) != keyspace(*number))
        };
        let has_nameless = trade.partitions.len() < trade.size;
        let nameless = suspects.iter().copied().take_while(|_| has_nameless).find(is_hidden);
        named.chain(nameless).collect()
    }

    /// Returns, for each trade in order, whether it is within some limit or ahead of one that is, and any doubts.
    fn lower(&mut self) -> (Vec<bool>, Vec<String>) {
        let (courses, trades) = (&mut self.courses, Vec::from_iter(self.trades.values()));
        let (mut touches, mut doubts) = (Vec::new(), Vec::new());
        for (number, Trade { parts, .. }) in trades.iter().enumerate() {
            for it in parts {
                let touch = |key: &u64| ((it.partition, *key), it.version, number, it.since);
                touches.extend(it.keys.iter().map(touch));
            }
        }
        touches.sort_unstable();
        let pairs = touches.windows(2).filter(|it| it[0].0 == it[1].0 && it[0].1 > it[1].3);
        let behind = BTreeSet::from_iter(pairs.map(|it| (it[0].2, it[1].2)));
        let ahead = behind.iter().map(|(first, second)| (*second, *first)).collect();
        loop {
            let is_within =
                |it: &&Trade| it.parts.iter().any(|it| courses[it.partition].is_within(it.version));
            let is_blocked = |it: &&Trade| {
                it.parts
                    .iter()
                    .chain(&it.readings)
                    .any(|it| stands_in_way(&courses[it.partition], it))
            };
            let kept = spread(trades.iter().map(is_within).collect(), &ahead);
            let (blocked, mut has_lowered) =
                (spread(trades.iter().map(is_blocked).collect(), &behind), false);
            for (Trade { parts, .. }, _) in trades.iter().zip(blocked).filter(|it| it.1) {
                // Below level 5, a hold that came back from a salvage seems to be as new as its commit.
                let may_be_older = parts.iter().any(|it| courses[it.partition].was_ever_lost());
                for part in parts {
                    let course = &mut courses[part.partition];
                    let is_lowered = course.lower(part.version, part.was_empty);
                    if is_lowered && (may_be_older || part.time_ms + SKEW_MS < self.time_ms) {
                        let (name, time) = (&course.name, timestamp(part.time_ms));
                        doubts
                            .push(format!("{name} would go back to {time}, to keep a trade whole"));
                    }
                    has_lowered |= is_lowered;
                }
            }
            if !has_lowered {
                return (kept, doubts);
            }
        }
    }

    fn undone(&self) -> impl Iterator<Item = (&String, &Trade)> {
        let is_undone = |part: &Part| {
            let course = &self.courses[part.partition];
            !course.is_within(part.version) && !course.grafts(part.version)
        };
        self.trades.iter().filter(move |(_, it)| it.parts.iter().all(is_undone))
    }

    /// The keyspaces that have a part in a trade that is undone, and do not go back.
    pub(super) fn undone_outside(&self, goes_back: impl Fn(&str) -> bool) -> BTreeSet<Arc<str>> {
        let partitions = self.undone().flat_map(|(_, it)| &it.partitions);
        let keyspaces = partitions.map(|it| &self.courses[*it].name.keyspace);
        keyspaces.filter(|it| !goes_back(it)).cloned().collect()
    }

    /// Each trade that is undone, as a line for each partition that it had changed.
    pub(super) fn undone_trades(
        &self,
    ) -> impl Iterator<Item = impl Iterator<Item = (&Name, String)>> {
        self.undone().map(move |(id, Trade { size, partitions, parts, .. })| {
            parts.iter().map(move |part| {
                let others = partitions.iter().filter(|it| **it != part.partition);
                let mut others =
                    Vec::from_iter(others.map(|it| self.courses[*it].name.to_string()));
                others.resize(size - 1, "a partition that the recorder may not read".into());
                let (name, time) = (&self.courses[part.partition].name, timestamp(part.time_ms));
                let others = others.join(" and ");
                (name, format!("{name} traded with {others} at {time}, in the trade {id}"))
            })
        })
    }
}

impl Trade {
    fn has_record_of(&self, partition: usize) -> bool {
        self.parts.iter().chain(&self.readings).any(|it| it.partition == partition)
    }
}

/// Whether the part may have read a change that is beyond the limit. A hold that came back from a salvage is
/// older than it seems.
fn stands_in_way(course: &Course, part: &Part) -> bool {
    !course.is_within(part.since) && !course.was_lost_before(part.version)
}

/// Marks all that the marked ones lead to.
fn spread(mut marks: Vec<bool>, edges: &BTreeSet<(usize, usize)>) -> Vec<bool> {
    let mut unvisited = Vec::from_iter((0..marks.len()).filter(|it| marks[*it]));
    while let Some(from) = unvisited.pop() {
        let next = edges.range((from, 0)..(from + 1, 0)).map(|(_, to)| *to);
        unvisited.extend(next.filter(|to| !std::mem::replace(&mut marks[*to], true)));
    }
    marks
}
