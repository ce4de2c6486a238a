//! Chooses what each partition has at a moment, from what trails tell. It does no I/O.
//!
//! **The rule: a partition has its records up to a limit. A trade that is within any limit is in all its partitions, each
//! with all that it had when its part took its keys.** Where records that would show this are lacking, there is a doubt.
//!
//! Each limit begins at the partition's first record from after the moment. A trade's parts apply at different times, but a
//! late one has held its keys since before any applied. So it is *grafted*: its edits are added, without the records between.
//! In a line, trades *ahead* of it share those keys. They held theirs even sooner, and are grafted too. Only if the leaders'
//! clocks differ can a part have taken its keys beyond its limit, and so have read what is undone. The trade's other partitions
//! are then *lowered* to before it. Limits only fall, so that ends. No clock decides whether a trade is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use edgeward_client::api::FeedRecord;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::{Event, Partner};

use crate::clock::timestamp;
use crate::cut::Name;
use crate::loader::hash;
use crate::replay::{begins_afresh, copy, share_in_sum};

/// A version and a step.
type Point = (u64, u64);

pub(super) struct Moment {
    time_ms: u64,
    numbers: BTreeMap<Name, usize>,
    courses: Vec<Course>,
    trades: BTreeMap<String, Trade>,
    /// No later file has a record that is within a limit, or is grafted.
    pub(super) last_file_ms: u64,
}

/// What is known of one partition. Its *late* records are those from after the moment.
pub(super) struct Course {
    pub(super) name: Name,
    /// The version in its backup.
    base: u64,
    /// Its version now, if it has been asked and has changed since its generation began.
    pub(super) live: Option<u64>,
    limit: Option<(Point, Edge)>,
    /// Whether a late record is of a restore.
    is_restored: bool,
    /// The highest version that is known to be from before the moment.
    early: Option<u64>,
    /// The highest that a gap has taken.
    lost: u64,
    /// The versions that records have made, as ranges from the first to the last.
    versions: BTreeMap<u64, u64>,
    /// The first late version that changes all keys.
    first_wipe: Option<u64>,
    /// The first version after its backup whose keys the feed gave in full, which stands for changes that it did not give.
    first_state: Option<u64>,
    /// The first after its backup whose change found it empty.
    first_birth: Option<u64>,
    /// The sums of its trades before and after its backup, and each later version that tells them.
    sums: BTreeMap<u64, (Option<u64>, u64)>,
    grafts: BTreeSet<u64>,
}

/// What the record at a limit says of the state before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Edge {
    /// That it has the version before, or for settings the same.
    Follows,
    /// That, or else that it has no keys.
    FollowsOrEmpty,
    /// Only that the feed had given it.
    Restored,
}

#[derive(Default)]
struct Trade {
    /// With those whose parts changed nothing, and so have no record.
    partitions: Vec<usize>,
    parts: Vec<Part>,
}

struct Part {
    partition: usize,
    version: u64,
    /// The version at which it took its keys.
    since: u64,
    time_ms: u64,
    file_ms: u64,
    /// The hashes of those that it changes.
    keys: Vec<u64>,
}

impl Moment {
    pub(super) fn new(time_ms: u64) -> Self {
        let (numbers, courses, trades, last_file_ms) = Default::default();
        Self { time_ms, numbers, courses, trades, last_file_ms }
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

    /// Records may repeat, and come in any order.
    pub(super) fn note(&mut self, keyspace: &Arc<str>, file_ms: u64, record: &FeedRecord) {
        let name = Name { keyspace: keyspace.clone(), partition: record.partition.clone() };
        let (partition, FeedRecord { version, time_ms, .. }) = (self.number(&name), record);
        let course = &mut self.courses[partition];
        let is_late = *time_ms > self.time_ms;
        match record.event() {
            Event::Gap => course.lost = course.lost.max(*version),
            Event::State if file_ms > self.time_ms => {}
            _ if is_late => course.note_late(record),
            _ => course.early = course.early.max(Some(*version)),
        }
        if matches!(record.event(), Event::Change | Event::Restored | Event::Replaced) {
            course.note_version(*version);
        }
        course.note_sum(record);
        if !is_late {
            self.last_file_ms = self.last_file_ms.max(file_ms);
        }
        if record.partners.is_empty() || record.event() != Event::Change {
            return;
        }
        let name = |it: &Partner| Name {
            keyspace: it.keyspace.as_str().into(),
            partition: it.partition.clone(),
        };
        let partners = Vec::from_iter(record.partners.iter().map(|it| self.number(&name(it))));
        let trade = self.trades.entry(record.trade_id.clone()).or_default();
        if trade.parts.iter().all(|it| it.partition != partition) {
            let keys = record.edits.iter().map(|it| hash(&it.key)).collect();
            trade.parts.push(Part {
                partition,
                version: *version,
                since: version.saturating_sub(record.held_for + 1),
                time_ms: *time_ms,
                file_ms,
                keys,
            });
            trade.partitions = [partners, vec![partition]].concat();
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
        courses.peek().is_some() && courses.all(|it| it.is_some_and(|it| it.limit.is_some()))
    }

    /// Lowers and grafts. Returns the trades that may still not be whole among the partitions that are `wanted`.
    pub(super) fn settle(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Vec<String> {
        let (kept, mut doubts) = (self.lower(), Vec::new());
        let unread = Vec::from_iter(self.courses.iter().map(Course::has_unread_trades));
        for ((id, Trade { partitions, parts }), is_kept) in self.trades.iter().zip(kept) {
            for number in partitions {
                let course = &mut self.courses[*number];
                let part = parts.iter().find(|it| it.partition == *number);
                if !is_kept {
                    let doubt = || format!("{} may keep its part of the trade {id}", course.name);
                    doubts.extend((part.is_none() && unread[*number]).then(doubt));
                    continue;
                }
                let is_whole = match part {
                    Some(part) if course.is_within(part.version) => true,
                    Some(part)
                        if course.reaches(part.version) && !course.stands_in_way_of(part) =>
                    {
                        self.last_file_ms = self.last_file_ms.max(part.file_ms);
                        course.grafts.insert(part.version)
                    }
                    Some(_) => false,
                    None => !is_wanted(&course.name) || course.is_known_until_now(),
                };
                let name = &course.name;
                doubts.extend(
                    (!is_whole).then(|| format!("{name} may lack its part of the trade {id}")),
                );
            }
        }
        // No record at all may be left of a trade.
        let unread = Vec::from_iter(self.courses.iter().zip(unread).filter(|it| it.1));
        for course in self.courses.iter().filter(|it| is_wanted(&it.name)) {
            let other = unread.iter().map(|it| &it.0.name).find(|it| **it != course.name);
            doubts.extend(other.filter(|_| !course.is_known_until_now()).map(|other| {
                format!("{} may lack its part of a trade that {other} has", course.name)
            }));
        }
        doubts
    }

    /// Returns, for each trade in order, whether it is within some limit or ahead of one that is.
    fn lower(&mut self) -> Vec<bool> {
        let (courses, trades) = (&mut self.courses, Vec::from_iter(self.trades.values()));
        let mut touches = Vec::new();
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
            let those = |has: fn(&Course, &Part) -> bool| {
                let any = |it: &&Trade| it.parts.iter().any(|it| has(&courses[it.partition], it));
                Vec::from_iter(trades.iter().map(any))
            };
            let kept = spread(those(|course, part| course.is_within(part.version)), &ahead);
            let (blocked, mut has_lowered) =
                (spread(those(Course::stands_in_way_of), &behind), false);
            let parts = trades.iter().zip(blocked).filter(|it| it.1).flat_map(|(it, _)| &it.parts);
            for Part { partition, version, .. } in parts {
                let course = &mut courses[*partition];
                if course.is_within(*version) && *version > course.base {
                    (course.limit, has_lowered) = (Some(((*version, 0), Edge::Follows)), true);
                }
            }
            if !has_lowered {
                return kept;
            }
        }
    }

    /// Each trade that is undone, as a line for each partition that it had changed.
    pub(super) fn undone_trades(
        &self,
    ) -> impl Iterator<Item = impl Iterator<Item = (&Name, String)>> {
        let is_undone = |part: &Part| {
            let course = &self.courses[part.partition];
            !course.is_within(part.version) && !course.grafts.contains(&part.version)
        };
        let undone = self.trades.iter().filter(move |(_, it)| it.parts.iter().all(is_undone));
        undone.map(move |(id, Trade { partitions, parts })| {
            parts.iter().map(move |part| {
                let others = partitions.iter().filter(|it| **it != part.partition);
                let others = Vec::from_iter(others.map(|it| self.courses[*it].name.to_string()));
                let (name, time) = (&self.courses[part.partition].name, timestamp(part.time_ms));
                (
                    name,
                    format!(
                        "{name} traded with {} at {time}, in the trade {id}",
                        others.join(" and ")
                    ),
                )
            })
        })
    }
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

impl Course {
    fn new(name: Name) -> Self {
        let (base, live, limit, is_restored, early, lost) = Default::default();
        let (versions, first_wipe, first_state, first_birth, sums, grafts) = Default::default();
        Self {
            name,
            base,
            live,
            limit,
            is_restored,
            early,
            lost,
            versions,
            first_wipe,
            first_state,
            first_birth,
            sums,
            grafts,
        }
    }

    /// What its backup has. Call it before any record is noted.
    pub(super) fn begin_at(&mut self, version: u64, sum: u64) {
        self.base = version;
        self.sums.insert(version, (None, sum));
    }

    fn note_sum(&mut self, record: &FeedRecord) {
        let Some(sum) = record.trades_sum.filter(|_| record.version > self.base) else { return };
        let lower = |it: &mut Option<u64>| *it = it.iter().copied().chain([record.version]).min();
        match record.event() {
            Event::State => lower(&mut self.first_state),
            Event::Change if record.was_empty => lower(&mut self.first_birth),
            _ => {}
        }
        if record.event() == Event::Change {
            // An old transfer's share is not known.
            let is_known = begins_afresh(record) || !record.partners.is_empty();
            let before = is_known.then(|| sum.wrapping_sub(share_in_sum(record)));
            self.sums.insert(record.version, (before, sum));
        } else {
            self.sums.entry(record.version).or_insert((Some(sum), sum));
        }
    }

    /// Whether it has, within its limit, some trade that is neither in its backup nor among its records.
    fn has_unread_trades(&self) -> bool {
        // A name that its backup lacks may have the sum of a life that ended before that. But a gap may have taken
        // trades, and a state brings their effects, unless the first sum is from the start of a life.
        let has_state = self.first_state.is_some_and(|it| self.is_within(it));
        let has_birth = self.first_birth == self.sums.keys().next().copied();
        let mut last = (self.lost > 0 || has_state && !has_birth).then_some((0, 0));
        self.sums.iter().take_while(|it| self.is_within(*it.0)).any(
            |(&version, &(before, after))| {
                let differs = |(at, sum)| before != Some(sum) && !self.has_read(at + 1, version);
                last.replace((version, after)).is_some_and(differs) && before.is_some()
            },
        )
    }

    fn note_late(&mut self, record: &FeedRecord) {
        let (version, event) = (record.version, record.event());
        let edge = match event {
            Event::Restored => Edge::Restored,
            _ if record.was_empty || event == Event::Replaced => Edge::FollowsOrEmpty,
            _ => Edge::Follows,
        };
        self.limit = self.limit.into_iter().chain([((version, record.step), edge)]).min();
        if event == Event::Settings {
            return;
        }
        self.is_restored |= event == Event::Restored;
        if event != Event::Change
            || record.edits.iter().any(|it| it.kind() == Kind::PartitionDeleted)
        {
            self.first_wipe = self.first_wipe.into_iter().chain([version]).min();
        }
    }

    fn is_within(&self, version: u64) -> bool {
        version <= self.base || self.limit.is_none_or(|(limit, _)| (version, 0) < limit)
    }

    fn note_version(&mut self, version: u64) {
        let before =
            self.versions.range(..=version).next_back().filter(|(_, last)| **last + 1 >= version);
        let (first, last) =
            before.map_or((version, version), |(first, last)| (*first, version.max(*last)));
        let last = self.versions.remove(&(last + 1)).unwrap_or(last);
        self.versions.insert(first, last);
    }

    /// The first version that is beyond its limit.
    fn first_undone(&self) -> u64 {
        self.limit.map_or(u64::MAX, |((version, step), _)| version + u64::from(step > 0))
    }

    /// Whether the trail has every change from the limit up to this one.
    fn reaches(&self, version: u64) -> bool {
        version < self.first_undone() || self.has_read(self.first_undone(), version)
    }

    fn has_read(&self, first: u64, last: u64) -> bool {
        self.versions.range(..=first).next_back().is_some_and(|(_, end)| *end >= last)
    }

    /// Whether the part may have read a change that is beyond the limit.
    fn stands_in_way_of(&self, part: &Part) -> bool {
        !self.is_within(part.since)
    }

    /// Whether a part that was under way at the moment would be among its records. No hold outlasts a wipe.
    fn is_known_until_now(&self) -> bool {
        let end = self.first_wipe.map(|it| it - 1).or(self.live).unwrap_or(0);
        // A restore skips versions.
        self.reaches(end) || self.is_restored && self.lost == 0
    }

    /// Whether its backup may not be what it has at the moment.
    pub(super) fn has_changed(&self) -> bool {
        self.early >= Some(self.base) || !self.grafts.is_empty()
    }

    /// Whether the record is within its limit. A state has no time, so another record must show that it is early.
    pub(super) fn takes(&self, record: &FeedRecord) -> bool {
        self.limit.is_none_or(|(limit, _)| (record.version, record.step) < limit)
            && Some(record.version) <= self.early
    }

    pub(super) fn grafts(&self, version: u64) -> bool {
        self.grafts.contains(&version)
    }

    /// Whether the records that it takes are known to be all, if they lead to this version.
    pub(super) fn is_complete(&self, version: u64, is_empty: bool) -> bool {
        let Some(((next, step), edge)) = self.limit else {
            let has_all = Some(version) >= self.early && version >= self.lost;
            return has_all && self.live.map_or(is_empty, |it| version >= it);
        };
        let has_all = Some(version) >= self.early && (version >= self.lost || self.lost >= next);
        version + u64::from(step == 0) >= next
            || has_all && (edge == Edge::Restored || edge == Edge::FollowsOrEmpty && is_empty)
    }

    /// How many of its changes are known to be undone.
    pub(super) fn undone(&self) -> u64 {
        let first = self.first_undone();
        let undone =
            self.versions.iter().map(|(start, last)| (last + 1).saturating_sub(first.max(*start)));
        undone.sum::<u64>() - self.grafts.len() as u64
    }
}
