//! Lays a trail's records over partitions' images.
//!
//! **The rule: an image is a state that its partition had: a backup's, an empty one or one that the feed gave in
//! full, with every later version up to its own.** Whatever the trail lacks, repeats or has out of order only
//! decides how late a state that is. Its expiry and its pin are the last that the trail or the backup has of that version.
//! It comes with the [`Break`]s that keep it from the state that is wanted.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use edgeward_client::RequestId;
use edgeward_client::api::FeedRecord;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::Event;
use xxhash_rust::xxh3::xxh3_64;

use crate::chain::{Break, End, Tip};
use crate::image::{Expiry, Held, Image, Moment, Partner, Trades};

/// As many as a partition takes.
const MAX_PARTNERS: usize = 16;
const MAX_ISSUE_TIMES: usize = 8;

/// One partition.
#[derive(Default)]
pub(crate) struct Track {
    /// Its backup, without the keys.
    base: Image,
    /// The latest state that is known in full.
    whole: State,
    /// A later one of which the feed has begun to give the keys, with the first that it lacks.
    partial: Option<(State, Bytes)>,
    /// The records that follow one which has yet to come. A version's change is before its settings and its keys.
    waiting: BTreeMap<(u64, u64, Option<Bytes>), FeedRecord>,
    /// The highest version of any record.
    last: u64,
    /// Later parts of trades, whose keys nothing has changed meanwhile.
    grafts: BTreeMap<u64, FeedRecord>,
    end: End,
}

/// The latest state to which an unbroken chain of records leads.
pub(crate) struct Replayed {
    pub(crate) image: Image,
    /// Why that may not be the one that is wanted.
    pub(crate) breaks: Vec<Break>,
}

#[derive(Default)]
struct State {
    version: u64,
    keys: BTreeMap<Bytes, Held>,
    /// Of its last change.
    time_ms: u64,
    /// `None` until a record has told of them.
    settings: Option<Settings>,
    is_deleted: bool,
    /// The seconds in which the IDs of its changes were issued.
    issue_times: Vec<std::ops::Range<u64>>,
    /// Of its trades, if a record has told that.
    sum: Option<u64>,
    /// Newest first, each with its trade.
    partners: Vec<(Partner, String)>,
}

/// What a partition has besides its keys.
#[derive(Clone, Debug, Default, PartialEq)]
struct Settings {
    step: u64,
    /// Of their record. A state's is zero.
    time_ms: u64,
    /// When the ID of the request that last changed the expiry was issued, or zero if the trail has no such change.
    issued_ms: Option<u64>,
    expiry: Option<Expiry>,
    pinned: Option<String>,
}

impl Settings {
    /// Whether a backup of their version has had them: they came with that version, or it has taken a later request.
    fn is_behind(&self, base: &Image) -> bool {
        let has_later = |ms| base.issue_times.last().is_some_and(|it| it.end > ms + 1);
        self.time_ms > 0 && (self.step == 0 || self.issued_ms.is_some_and(has_later))
    }
}

impl Track {
    pub(crate) fn new(mut base: Image) -> Self {
        let (version, keys) = (base.version, std::mem::take(&mut base.keys).into_iter().collect());
        let whole = State { version, keys, ..State::default() };
        Self { base, whole, last: version, ..Self::default() }
    }

    pub(crate) fn last(&self) -> u64 {
        self.last
    }

    /// Without this, the state that is wanted is that of its last record.
    pub(crate) fn ending(self, end: End) -> Self {
        Self { end, ..self }
    }

    /// Whether any record bears on the expiry or the pin of its image.
    pub(crate) fn has_settings(&self) -> bool {
        self.whole.settings.is_some()
            || self.last > self.whole.version && !self.base.name.is_empty()
    }

    /// Adds a later part of a trade, whose keys nothing has changed meanwhile. A name that has no image may have the `sum`
    /// of an earlier life's trades.
    pub(crate) fn graft(&mut self, part: FeedRecord, sum: Option<u64>) {
        if self.base.name.is_empty() {
            self.base.moment.trades = sum.map(|sum| Trades { sum, ..Trades::default() });
        }
        self.grafts.insert(part.version, part);
    }

    pub(crate) fn add(&mut self, record: FeedRecord) {
        let key = match record.event() {
            // That a trade has read a name does not bring it into being.
            Event::Settings if !record.partners.is_empty() && record.was_empty => return,
            Event::Change | Event::Settings => (record.version, record.step, None),
            Event::State => (record.version, record.step, Some(record.start.clone())),
            // The keys that follow say all that matters.
            Event::Gap | Event::Restored => return self.last = self.last.max(record.version),
            Event::Replaced => return,
        };
        self.last = self.last.max(record.version);
        if begins_afresh(&record) && record.version > self.latest().version {
            self.waiting = self.waiting.split_off(&key);
        }
        self.waiting.insert(key, record);
        while let Some((key, record)) = self.waiting.pop_first() {
            if !self.apply(&record) {
                self.waiting.insert(key, record);
                break;
            }
        }
    }

    fn latest(&mut self) -> &mut State {
        self.partial.as_mut().map_or(&mut self.whole, |(state, _)| state)
    }

    /// Returns whether it is done with.
    fn apply(&mut self, record: &FeedRecord) -> bool {
        let (version, is_change) = (self.latest().version, record.event() == Event::Change);
        if record.version > version && begins_afresh(record) {
            self.partial = None;
            let (version, sum) = (record.version, record.trades_sum);
            let state = State { version, sum, ..State::default() };
            match record.event() {
                Event::Change => self.whole.keys.clear(),
                Event::Settings => self.whole = state,
                _ => self.partial = Some((state, Bytes::new())),
            }
        } else if record.version > version + u64::from(is_change) {
            return false;
        }
        if is_change && record.version > version {
            self.latest().change(record);
        }
        self.latest().take_settings(record);
        if let Some((state, lacking)) = &mut self.partial
            && (state.version == record.version && record.event() == Event::State)
        {
            if record.start > *lacking {
                return false;
            }
            state.replace_range(record);
            match &record.end {
                Some(end) => *lacking = copy(end).max(lacking.clone()),
                None => self.whole = self.partial.take().expect("it was just seen").0,
            }
        }
        true
    }

    /// A partner gets the time that `trades` has for its trade, or else that of this partition's part.
    pub(crate) fn finish(
        mut self,
        name: Bytes,
        zone: &str,
        trades: &BTreeMap<String, u64>,
    ) -> Replayed {
        let (expiry, pinned) = self.settings();
        let (version, is_empty) = (self.whole.version, self.whole.keys.is_empty());
        let tip = Tip { version, is_empty, expires_at_ms: expiry.map(|it| it.at_ms) };
        let breaks = tip.breaks(End { least: self.end.least.max(self.last), ..self.end });
        self.add_grafts();
        let Self { base, whole, .. } = self;
        let is_new = base.name.is_empty();
        let mut issue_times = [base.issue_times, whole.issue_times].concat();
        merge(&mut issue_times);
        let earlier = base.moment.trades.or((is_new || whole.sum.is_some()).then(Trades::default));
        let trades = earlier.map(|mut it| {
            let timed = |(partner, trade): (Partner, String)| Partner {
                at_ms: *trades.get(&trade).unwrap_or(&partner.at_ms),
                ..partner
            };
            it.partners = whole.partners.into_iter().map(timed).chain(it.partners).collect();
            let forgotten = it.partners.split_off(it.partners.len().min(MAX_PARTNERS));
            let forgotten_until_ms =
                forgotten.iter().map(|it| it.at_ms).fold(it.forgotten_until_ms, u64::max);
            Trades { sum: whole.sum.unwrap_or(it.sum), forgotten_until_ms, ..it }
        });
        let image = Image {
            name,
            // Whatever was acknowledged before a change was made has an earlier version.
            read_at_ms: base.read_at_ms.max(whole.time_ms),
            version: whole.version,
            stamp: None,
            is_deleted: whole.is_deleted,
            expiry,
            pinned,
            issue_times,
            zone: if is_new { zone.into() } else { base.zone },
            keys: whole.keys.into_iter().collect(),
            moment: Moment { trades, ..Moment::default() },
            ..base
        };
        Replayed { image, breaks }
    }

    /// An erasure goes by the version, so the image has the lowest that any of its keys is from.
    fn add_grafts(&mut self) {
        let Self { base, whole, grafts, .. } = self;
        if let Some(first) = grafts.keys().next().filter(|_| whole.keys.is_empty()) {
            whole.version = *first;
        }
        for part in grafts.values() {
            let own = whole.sum.or(base.moment.trades.as_ref().map(|it| it.sum)).unwrap_or(0);
            whole.edit(part);
            whole.sum = Some(own.wrapping_add(share_in_sum(part)));
        }
    }

    /// At the backup's own version the trail may be behind it. If only clocks say so, [`crate::Saved`] chooses between the expiries.
    fn settings(&self) -> (Option<Expiry>, Option<String>) {
        let Self { base, whole, partial, waiting, .. } = self;
        let (own, pinned) = match &whole.settings {
            Some(it) if whole.version > base.version || it.time_ms >= base.read_at_ms => {
                (it.expiry, &it.pinned)
            }
            Some(it) if !it.is_behind(base) => (it.expiry, &base.pinned),
            _ => (base.expiry, &base.pinned),
        };
        // What lies beyond a missing record cannot be used, but may show that the partition was to live longer.
        let later = waiting.last_key_value().map(|(_, it)| expiry_of(it));
        let later =
            later.or(partial.as_ref().and_then(|(it, _)| Some(it.settings.as_ref()?.expiry)));
        let longest =
            later.into_iter().chain([own]).max_by_key(|it| it.map_or(u64::MAX, |it| it.at_ms));
        (longest.flatten(), pinned.clone())
    }
}

impl State {
    fn change(&mut self, record: &FeedRecord) {
        (self.version, self.time_ms) = (record.version, record.time_ms);
        (self.settings, self.sum) = (None, record.trades_sum.or(self.sum));
        self.edit(record);
    }

    fn edit(&mut self, record: &FeedRecord) {
        self.is_deleted = false;
        for edit in &record.edits {
            self.is_deleted = edit.kind() == Kind::PartitionDeleted;
            match edit.kind() {
                Kind::Put => self.put(record, (&edit.key, &edit.value), edit.expires_at_ms),
                Kind::Deleted => _ = self.keys.remove(&edit.key),
                Kind::PartitionDeleted => self.keys.clear(),
            }
        }
        for it in &record.partners {
            let (keyspace, partition) = (it.keyspace.clone(), copy(&it.partition));
            self.partners.retain(|(old, _)| old.keyspace != keyspace || old.partition != partition);
            let partner = Partner { keyspace, partition, at_ms: record.time_ms };
            self.partners.insert(0, (partner, record.trade_id.clone()));
        }
        self.partners.truncate(MAX_PARTNERS + 1);
    }

    fn take_settings(&mut self, record: &FeedRecord) {
        let FeedRecord { version, step, time_ms, .. } = *record;
        if version != self.version || self.settings.as_ref().is_some_and(|it| it.step >= step) {
            return;
        }
        let (expiry, pinned) = (expiry_of(record), record.pinned.clone());
        let id = RequestId::parse_text(record.request_id.as_bytes()).ok();
        let issued_ms = id.map(|it| (it.0 >> 80) as u64);
        // A pin, or a trade that only reads, has no ID and leaves the expiry alone.
        let earlier_ms = match &self.settings {
            Some(it) if it.expiry != expiry => None,
            Some(it) if it.step > 0 => it.issued_ms,
            _ => Some(0),
        };
        self.settings =
            Some(Settings { step, time_ms, issued_ms: issued_ms.or(earlier_ms), expiry, pinned });
        if let Some(issued_ms) = issued_ms {
            self.issue_times.push(issued_ms..issued_ms + 1);
            merge(&mut self.issue_times);
        }
    }

    fn replace_range(&mut self, page: &FeedRecord) {
        let range = (Included(page.start.clone()), page.end.clone().map_or(Unbounded, Excluded));
        self.keys.extract_if(range, |_, _| true).for_each(drop);
        page.items.iter().for_each(|it| self.put(page, (&it.key, &it.value), it.expires_at_ms));
    }

    fn put(&mut self, record: &FeedRecord, (key, value): (&[u8], &[u8]), at_ms: Option<u64>) {
        let ttl_ms = record.provisional_keys.iter().rfind(|it| it.key == key).map(|it| it.ttl_ms);
        self.keys
            .insert(copy(key), Held { value: copy(value), expiry: Expiry::new(at_ms, ttl_ms) });
    }
}

fn expiry_of(record: &FeedRecord) -> Option<Expiry> {
    Expiry::new(record.expires_at_ms, record.provisional_ttl_ms)
}

/// What a change adds to the sum of its partition's trades, as a node counts it.
pub(crate) fn share_in_sum(record: &FeedRecord) -> u64 {
    // Unlike a request's ID, it is no UUID of any version.
    let id = u128::from_str_radix(&record.trade_id.replace('-', ""), 16).ok();
    id.filter(|_| !record.partners.is_empty()).map_or(0, |it| xxh3_64(&it.to_le_bytes()))
}

/// Whether it needs no earlier state.
pub(crate) fn begins_afresh(record: &FeedRecord) -> bool {
    record.was_empty
        || record.event() == Event::State && record.start.is_empty()
        || record.edits.iter().any(|it| it.kind() == Kind::PartitionDeleted)
}

/// Or each key would keep the whole file that it came in.
pub(crate) fn copy(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}

/// Joins the nearest ranges until they are apart and few. So an ID from a clock that is ahead has a range of its own.
fn merge(ranges: &mut Vec<std::ops::Range<u64>>) {
    ranges.sort_by_key(|it| it.start);
    let distance = |ranges: &[std::ops::Range<u64>], at: usize| {
        ranges[at].start.saturating_sub(ranges[at - 1].end)
    };
    while let Some(at) = (1..ranges.len()).min_by_key(|at| distance(ranges, *at))
        && (ranges.len() > MAX_ISSUE_TIMES || distance(ranges, at) == 0)
    {
        let end = ranges.remove(at).end;
        ranges[at - 1].end = ranges[at - 1].end.max(end);
    }
}

#[cfg(test)]
mod tests {
    use edgeward_client::api::feed_record::Provisional;
    use edgeward_client::api::{Edit, Item};
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    type Keys = BTreeMap<Bytes, Held>;

    /// The keys at each version, and records that tell of every change, and now and then of the keys.
    fn history(random: &mut SmallRng) -> (Vec<Keys>, Vec<FeedRecord>) {
        let (mut states, mut records, mut next) = (vec![Keys::new()], Vec::new(), None);
        for version in 1..40 {
            let mut keys = states[version as usize - 1].clone();
            let (key, value) = (copy(&[random.random_range(1..7)]), copy(&[version as u8]));
            let (was_empty, kind) = (
                keys.is_empty(),
                match random.random_range(0..12) {
                    0 => Kind::PartitionDeleted,
                    1..4 => Kind::Deleted,
                    _ => Kind::Put,
                },
            );
            match kind {
                Kind::Put => {
                    _ = keys.insert(key.clone(), Held { value: value.clone(), expiry: None });
                }
                Kind::Deleted => _ = keys.remove(&key),
                Kind::PartitionDeleted => keys.clear(),
            }
            let edits = vec![Edit { kind: kind.into(), key, value, ..Edit::default() }];
            records.push(FeedRecord { version, was_empty, edits, ..FeedRecord::default() });
            if let Some(start) = next.take().or(random.random_ratio(1, 8).then(Bytes::new)) {
                let end = Some(start.first().unwrap_or(&0) + 3)
                    .filter(|it| *it < 7)
                    .map(|it| copy(&[it]));
                let own = keys
                    .iter()
                    .filter(|(key, _)| **key >= start && end.as_ref().is_none_or(|end| *key < end));
                let items = own.map(|(key, it)| Item {
                    key: key.clone(),
                    value: it.value.clone(),
                    ..Item::default()
                });
                let (event, items) = (Event::State.into(), items.collect());
                next.clone_from(&end);
                records.push(FeedRecord {
                    event,
                    version,
                    start,
                    end,
                    items,
                    ..FeedRecord::default()
                });
            }
            states.push(keys);
        }
        (states, records)
    }

    fn rolled(base: (usize, &Keys), records: impl IntoIterator<Item = FeedRecord>) -> State {
        let whole = State { version: base.0 as u64, keys: base.1.clone(), ..State::default() };
        let mut track = Track { whole, ..Track::default() };
        records.into_iter().for_each(|it| track.add(it));
        track.whole
    }

    #[test]
    fn whatever_a_trail_lacks_repeats_or_reorders_it_gives_a_state_that_once_was() {
        let mut healed = 0;
        for seed in 0..3000 {
            let random = &mut SmallRng::seed_from_u64(seed);
            let (states, all) = history(random);
            let at = random.random_range(0..20);
            let base = (at, &states[at]);
            let repeats = (0..all.len()).flat_map(|end| &all[end.saturating_sub(3)..=end]).cloned();
            assert_eq!(rolled(base, repeats).version, 39, "seed {seed}");

            let mut some =
                Vec::from_iter(all.iter().filter(|_| random.random_ratio(9, 10)).cloned());
            let first_hole = (at as u64 + 1..).find(|version| {
                !some.iter().any(|it| it.version == *version && it.event() == Event::Change)
            });
            if seed % 2 == 0 {
                some.extend_from_within(..some.len() / 2);
                some.chunks_mut(6).for_each(|it| it.shuffle(random));
            }
            let state = rolled(base, some);
            assert_eq!(state.keys, states[state.version as usize], "seed {seed}");
            assert!(seed % 2 == 0 || Some(state.version + 1) >= first_hole, "seed {seed}");
            healed += u32::from(Some(state.version) > first_hole);
        }
        assert!(healed > 1000, "{healed}");
    }

    #[test]
    fn an_image_has_the_last_settings_of_its_version_and_its_keys_guessed_deadlines() {
        let record = |(version, step), time_ms, expires_at_ms, site: &str| FeedRecord {
            event: if step == 0 { Event::Change } else { Event::Settings }.into(),
            version,
            step,
            time_ms,
            expires_at_ms,
            pinned: Some(site.into()),
            edits: vec![Edit { key: "k".into(), expires_at_ms: Some(1), ..Edit::default() }],
            provisional_keys: vec![Provisional { key: "k".into(), ttl_ms: 60 }],
            ..FeedRecord::default()
        };
        let roll = |records: &[FeedRecord]| {
            let (expiry, pinned) = (Expiry::new(Some(500), None), Some("saved".into()));
            let base = Image { version: 1, read_at_ms: 100, expiry, pinned, ..Image::default() };
            let mut track = Track::new(base);
            records.iter().for_each(|it| track.add(it.clone()));
            track.finish(Bytes::new(), "zone", &BTreeMap::new()).image
        };
        let settings = |records: &[FeedRecord]| {
            let Image { version, expiry, pinned, .. } = roll(records);
            (version, expiry.map(|it| it.at_ms), pinned.expect("all have a pin"))
        };
        let (old, put_off) = (record((1, 1), 90, Some(500), "old"), record((1, 2), 110, None, "a"));
        let (change, last) = (record((2, 0), 120, None, "a"), record((2, 1), 130, Some(200), "b"));
        assert_eq!(settings(std::slice::from_ref(&old)), (1, Some(500), "saved".into()));
        assert_eq!(settings(&[put_off.clone(), old]), (1, None, "a".into()));
        assert_eq!(
            settings(&[last, change.clone(), put_off, change.clone()]),
            (2, Some(200), "b".into())
        );
        assert_eq!(
            settings(&[record((3, 0), 140, Some(900), "c")]),
            (1, Some(900), "saved".into())
        );
        assert_eq!(roll(&[change]).keys[0].1.expiry, Expiry::new(Some(1), Some(60)));
    }

    /// What is left of a backup's expiry, beside a record of its version that has none and is dated before it.
    fn expiry_beside(step: u64, issued_ms: Option<u64>, issue_times_ms: [u64; 2]) -> Option<u64> {
        let (expiry, issue_times) =
            (Expiry::new(Some(500), None), issue_times_ms.map(|it| it..it + 1).into());
        let base = Image { version: 1, read_at_ms: 100, expiry, issue_times, ..Image::default() };
        let (mut track, id) =
            (Track::new(base), |ms| format!("00000000-{ms:04x}-7000-8000-000000000000"));
        track.add(FeedRecord {
            event: if step == 0 { Event::Change } else { Event::Settings }.into(),
            version: 1,
            step,
            time_ms: 10,
            request_id: issued_ms.map(id).unwrap_or_default(),
            ..FeedRecord::default()
        });
        track.finish(Bytes::new(), "zone", &BTreeMap::new()).image.expiry.map(|it| it.at_ms)
    }

    #[test]
    fn a_trail_that_is_behind_the_backup_does_not_undo_its_expiry() {
        for (step, issued_ms) in [(0, Some(10)), (1, Some(10)), (1, None)] {
            assert_eq!(expiry_beside(step, issued_ms, [10, 50]), Some(500));
        }
        // The backup's machine has a fast clock, and it lacks this request.
        assert_eq!(expiry_beside(1, Some(60), [10, 50]), None);
    }

    mod known_issues {
        #[test]
        #[should_panic(expected = "the earlier request wins")]
        fn a_request_from_a_fast_clock_does_not_outlast_the_backups() {
            let expiry = super::expiry_beside(1, Some(60), [50, 60]);
            assert!(expiry.is_some(), "the earlier request wins");
        }
    }

    #[test]
    fn an_id_from_a_clock_that_is_ahead_does_not_shut_out_the_present() {
        let mut ranges = Vec::from_iter((0..100).chain([60_000]).map(|it| it * 10..it * 10 + 1));
        merge(&mut ranges);
        assert_eq!((ranges.len(), ranges[0].start, ranges[6].end), (MAX_ISSUE_TIMES, 0, 991));
    }
}
