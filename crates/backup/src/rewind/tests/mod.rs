//! Random histories of trades that hold keys and apply late, by leaders whose clocks differ. `model` has all else that can happen.

mod model;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use edgeward_client::RequestId;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::{Event, Partner};
use edgeward_client::api::{Edit, FeedRecord, Item};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::course::Now;
use super::images::{Images, Outcome};
use super::moment::Moment;
use super::past::await_lag;
use super::succession::{Service, Side, Succession, Successor, side_of};
use crate::chain::Break;
use crate::cut::Name;
use crate::image::{Expiry, Held, Image};
use crate::replay::share_in_sum;

const PARTITIONS: usize = 4;
const KEYS: usize = 3;
const TICKS: u64 = 300;

/// A key's value lists the operations that have changed it, so that one cannot be had without those before.
type Keys = [Vec<u16>; KEYS];

#[derive(Default)]
struct World {
    keys: [Keys; PARTITIONS],
    held: [[bool; KEYS]; PARTITIONS],
    /// Each with its sum of trades.
    versions: [(u64, u64); PARTITIONS],
    skews: [u64; PARTITIONS],
    /// The parts that have yet to apply: their trade, their place, and their partner.
    parts: Vec<(u16, (usize, usize), usize)>,
    /// When each operation first applied, and how many keys it changes.
    operations: BTreeMap<u16, (u64, usize)>,
    /// The version at which each trade took its keys in a partition.
    holds: BTreeMap<(u16, usize), u64>,
    /// Each trade with an operation that one of its conditions has read.
    reads: Vec<(u16, u16)>,
    records: Vec<FeedRecord>,
}

fn trade_id(id: u16) -> String {
    RequestId(id.into()).to_string()
}

fn trade_of(record: &FeedRecord) -> Option<u16> {
    u16::from_str_radix(&record.trade_id.replace('-', ""), 16).ok()
}

fn name(partition: usize) -> Name {
    Name { keyspace: "local".into(), partition: vec![b'a' + partition as u8].into() }
}

impl World {
    fn draw(random: &mut SmallRng, most_skew: u64) -> Self {
        let skews = [(); PARTITIONS].map(|()| random.random_range(0..=most_skew));
        let mut it = Self { skews, ..Self::default() };
        for now in 1..TICKS {
            let places =
                [(); 2].map(|()| (random.random_range(..PARTITIONS), random.random_range(..KEYS)));
            let ([one, other], id) = (places, now as u16);
            let are_free = places.iter().all(|(partition, key)| !it.held[*partition][*key]);
            match random.random_range(0..3) {
                0 if are_free => it.apply((id, one, None), now, 1),
                1 if are_free && one.0 != other.0 => {
                    let changes_both = random.random_ratio(4, 5);
                    let changed = &places[..=usize::from(changes_both)];
                    changed.iter().for_each(|place| it.hold(id, *place));
                    it.apply((id, one, Some(other.0)), now, 1 + usize::from(changes_both));
                    it.held[other.0][other.1] = changes_both;
                    it.parts.extend(changes_both.then_some((id, other, one.0)));
                }
                _ if !it.parts.is_empty() && random.random_ratio(1, 2) => {
                    let (id, place, partner) =
                        it.parts.swap_remove(random.random_range(..it.parts.len()));
                    it.apply((id, place, Some(partner)), now, 2);
                }
                _ => {}
            }
        }
        for (id, place, partner) in std::mem::take(&mut it.parts) {
            it.apply((id, place, Some(partner)), TICKS, 2);
        }
        it
    }

    /// Its condition reads the next key.
    fn hold(&mut self, id: u16, (partition, key): (usize, usize)) {
        self.holds.insert((id, partition), self.versions[partition].0);
        let read = self.keys[partition][(key + 1) % KEYS].last();
        self.reads.extend(read.map(|it| (id, *it)));
    }

    fn apply(
        &mut self,
        (id, (partition, key), partner): (u16, (usize, usize), Option<usize>),
        now: u64,
        keys: usize,
    ) {
        self.operations.entry(id).or_insert((now, keys));
        self.held[partition][key] = false;
        self.keys[partition][key].push(id);
        let (version, sum) = &mut self.versions[partition];
        let held_for = self.holds.get(&(id, partition)).map_or(0, |since| *version - since);
        *version += 1;
        let value = self.keys[partition][key].iter().flat_map(|it| it.to_be_bytes()).collect();
        let partner =
            partner.map(|it| Partner { keyspace: "local".into(), partition: name(it).partition });
        let mut record = FeedRecord {
            held_for,
            partition: name(partition).partition,
            version: *version,
            time_ms: now + self.skews[partition],
            was_empty: *version == 1,
            trade_id: partner.as_ref().map_or(String::new(), |_| trade_id(id)),
            partners: partner.into_iter().collect(),
            edits: vec![Edit { key: vec![key as u8].into(), value, ..Edit::default() }],
            ..FeedRecord::default()
        };
        *sum = sum.wrapping_add(share_in_sum(&record));
        record.trades_sum = (!record.partners.is_empty() || *version == 1).then_some(*sum);
        self.records.push(record);
    }

    /// How many keys have each operation at that time, unless it has doubts.
    fn rewind(&self, records: &[FeedRecord], time_ms: u64) -> Option<BTreeMap<u16, usize>> {
        let (mut moment, mut images) = (Moment::new(time_ms), Images::default());
        for (at, &(version, _)) in self.versions.iter().enumerate() {
            moment.course_mut(&name(at)).now =
                Now::Is { version, first_version: 0, is_deleted: false, expires_at_ms: None };
        }
        records.iter().for_each(|it| moment.note(&"local".into(), 2 * TICKS, it));
        moment.close("local", <_>::default(), |_, _| false);
        let (mut is_sure, mut counts) = (moment.settle(|_| true).is_empty(), BTreeMap::new());
        let trades = BTreeMap::from_iter(
            self.records.iter().filter_map(|it| Some((trade_of(it)?, share_in_sum(it)))),
        );
        for course in moment.courses() {
            let own = records.iter().filter(|it| it.partition == course.name.partition);
            own.for_each(|it| images.add(course, it.clone()));
            let Outcome { image, breaks, .. } = images.finish(course, time_ms);
            let image = image.unwrap_or_default();
            is_sure &= breaks.is_empty();
            let ids = image.keys.iter().flat_map(|(_, held)| held.value.chunks(2));
            let ids = Vec::from_iter(ids.map(|it| u16::from_be_bytes([it[0], it[1]])));
            let sum =
                ids.iter().filter_map(|it| trades.get(it).copied()).fold(0, u64::wrapping_add);
            assert!(!is_sure || image.moment.trades.unwrap_or_default().sum == sum);
            ids.into_iter().for_each(|id| *counts.entry(id).or_default() += 1);
        }
        is_sure.then_some(counts)
    }

    fn until(&self, time_ms: u64) -> BTreeMap<u16, usize> {
        let early = self.operations.iter().filter(|(_, (at_ms, _))| *at_ms <= time_ms);
        early.map(|(id, (_, keys))| (*id, *keys)).collect()
    }
}

fn shuffled(world: &World, random: &mut SmallRng) -> Vec<FeedRecord> {
    let mut records = [&world.records[..], &world.records[world.records.len() / 2..]].concat();
    records.shuffle(random);
    records
}

#[test]
fn with_one_clock_it_has_exactly_what_was_decided_by_then() {
    for seed in 0..500 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (world, time_ms) = (World::draw(random, 0), random.random_range(..TICKS));
        assert_eq!(
            world.rewind(&shuffled(&world, random), time_ms),
            Some(world.until(time_ms)),
            "seed {seed}"
        );
    }
}

#[test]
fn whatever_the_clocks_every_trade_is_whole_and_has_what_it_read() {
    let mut lowered = 0;
    for seed in 0..1000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (world, time_ms) = (World::draw(random, 40), random.random_range(40..TICKS));
        let counts = world.rewind(&shuffled(&world, random), time_ms).expect("nothing is missing");
        for (id, count) in &counts {
            assert!(
                world.operations[id].1 == *count && world.operations[id].0 <= time_ms,
                "seed {seed}: {id}"
            );
        }
        for (trade, read) in &world.reads {
            let is_kept = |id| counts.contains_key(id);
            assert!(is_kept(read) || !is_kept(trade), "seed {seed}: {trade} has read {read}");
        }
        let early = world.records.iter().filter(|it| it.time_ms <= time_ms);
        lowered += usize::from(early.filter_map(trade_of).any(|id| !counts.contains_key(&id)));
    }
    assert!(lowered > 50, "{lowered}");
}

#[test]
fn whatever_a_trail_lacks_it_is_right_or_it_has_doubts() {
    let mut sure = 0;
    for seed in 0..2000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (world, time_ms) = (World::draw(random, 0), random.random_range(..TICKS));
        let mut records = world.records.clone();
        match seed % 2 {
            0 => records.truncate(random.random_range(..records.len())),
            _ => _ = records.remove(random.random_range(..records.len())),
        }
        if let Some(counts) = world.rewind(&records, time_ms) {
            assert_eq!(counts, world.until(time_ms), "seed {seed}");
            sure += 1;
        }
    }
    assert!((100..1500).contains(&sure), "{sure}");
}

#[test]
fn a_trade_in_a_line_brings_those_ahead_of_it_and_undoes_no_earlier_write() {
    let (mut world, shop) = (World::default(), (0, 0));
    (1..=3).for_each(|id| world.hold(id, shop));
    // The second in the line is decided first, and its buyer writes again. The third is decided too late.
    world.apply((2, (2, 0), Some(0)), 10, 2);
    world.apply((4, (2, 1), None), 11, 1);
    for (id, buyer, now) in [(1, 1, 21), (3, 3, 22)] {
        world.apply((id, (buyer, 0), Some(0)), now, 2);
    }
    (1..=3).for_each(|id| world.apply((id, shop, Some(id.into())), 30, 2));
    assert_eq!(world.rewind(&world.records, 20), Some([(1, 2), (2, 2), (4, 1)].into()));
}

#[test]
fn a_part_that_a_gap_has_swallowed_is_not_taken_for_one_that_changed_nothing() {
    let mut world = World::default();
    world.hold(1, (1, 0));
    world.apply((1, (0, 0), Some(1)), 10, 2);
    world.apply((2, (0, 1), None), 11, 1);
    world.apply((3, (1, 1), None), 25, 1);
    world.apply((1, (1, 0), Some(0)), 30, 2);
    assert_eq!(world.rewind(&world.records, 20), Some([(1, 2), (2, 1)].into()));
    let item = |it: &FeedRecord| Item {
        key: it.edits[0].key.clone(),
        value: it.edits[0].value.clone(),
        ..Item::default()
    };
    let state = FeedRecord {
        event: Event::State.into(),
        partition: name(0).partition,
        version: 2,
        items: world.records[..2].iter().map(item).collect(),
        trades_sum: Some(world.versions[0].1),
        ..FeedRecord::default()
    };
    let (event, partition) = (Event::Gap.into(), name(0).partition);
    let gap = FeedRecord { event, partition, version: 1, ..FeedRecord::default() };
    for first in [vec![state.clone()], vec![gap, state]] {
        let mut records = [&first, &world.records[1..]].concat();
        assert_eq!(world.rewind(&records, 20), None);
        records.pop();
        assert_eq!(world.rewind(&records, 20), None, "even if no part has a record");
    }
}

#[test]
fn a_state_needs_its_sum_explained_unless_the_trail_has_the_start_of_its_life() {
    for (is_missing, state_ms) in [(true, 15), (false, 15), (true, 25)] {
        let mut world = World::default();
        world.versions[0] = (5, 77);
        world.apply((1, (0, 0), Some(1)), 10, 1);
        world.apply((2, (0, 1), None), state_ms, 1);
        world.apply((3, (1, 0), Some(0)), 30, 1);
        world.records[0].was_empty = !is_missing;
        let (event, trades_sum) = (Event::State.into(), Some(world.versions[0].1));
        let state = FeedRecord { event, trades_sum, time_ms: 0, ..world.records[1].clone() };
        let mut moment = Moment::new(20);
        world.records.iter().chain([&state]).for_each(|it| moment.note(&"local".into(), 40, it));
        moment.close("local", <_>::default(), |_, _| false);
        let has_doubts = !moment.settle(|_| true).is_empty();
        assert_eq!(has_doubts, is_missing && state_ms < 20, "{is_missing} {state_ms}");
    }
}

#[test]
fn only_its_own_late_record_shows_that_the_recorder_has_passed_a_partition() {
    let (mut world, mut moment) = (World::default(), Moment::new(20));
    world.apply((1, (1, 0), None), 10, 1);
    world.apply((2, (0, 0), None), 30, 1);
    world.records.iter().for_each(|it| moment.note(&"local".into(), 40, it));
    moment.close("local", <_>::default(), |_, _| false);
    let is_passed = |named: &[usize]| {
        let named = Vec::from_iter(named.iter().map(|it| name(*it).partition));
        moment.is_passed_by(&"local".into(), &named)
    };
    assert_eq!([&[0][..], &[0, 1], &[0, 2], &[]].map(is_passed), [true, false, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_lag_that_nobody_can_tell_is_no_proof() {
    // In seconds: the moment's age, when nobody can tell, and for how long the recorder has been stopped.
    for (age, silence, stopped, is_past) in [
        (0, 0..0, None, true),
        (0, 0..15, None, true),
        (0, 0..15, Some(5), false),
        (0, 0..99, None, false),
        (0, 0..0, Some(5), false),
        (9, 0..15, Some(5), true),
        (9, 1..99, Some(5), true),
    ] {
        let began = Instant::now();
        let lag = async || {
            let lag =
                stopped.map_or(Duration::ZERO, |it| Duration::from_secs(it) + began.elapsed());
            (!silence.contains(&began.elapsed().as_secs())).then_some(lag)
        };
        let said = await_lag(Duration::from_secs(age), lag).await;
        assert_eq!(said, is_past, "{age} {silence:?} {stopped:?}");
    }
}

#[test]
fn a_partition_that_was_deleted_before_its_backup_could_have_it_is_no_doubt() {
    let mut world = World::default();
    (1..=3).for_each(|id| world.apply((id, (0, 0), None), u64::from(id) * 10, 1));
    world.records[1].edits = vec![Edit { kind: Kind::PartitionDeleted.into(), ..Edit::default() }];
    world.records[2].was_empty = true;
    assert_eq!(world.rewind(&world.records[1..], 25), Some([].into()));
}

#[test]
fn a_sum_from_before_the_trail_is_no_doubt_while_nothing_is_missing() {
    for saved in [None, Some(0)] {
        let mut world = World::default();
        world.versions[0].1 = 77;
        world.apply((1, (0, 0), None), 10, 1);
        world.apply((2, (0, 0), Some(1)), 11, 1);
        world.apply((3, (1, 0), Some(0)), 30, 1);
        let mut moment = Moment::new(20);
        saved.into_iter().for_each(|sum| moment.course_mut(&name(0)).begin_at(1, sum));
        world.records.iter().for_each(|it| moment.note(&"local".into(), 40, it));
        moment.close("local", <_>::default(), |_, _| false);
        assert_eq!(moment.settle(|_| true), [""; 0]);
    }
}

#[test]
fn a_lowering_that_the_clocks_cannot_explain_is_a_doubt() {
    for (decided_ms, is_sure) in [(4500, true), (10, false)] {
        let mut world = World::default();
        world.apply((1, (1, 0), None), 5001, 1);
        world.hold(2, (1, 1));
        world.apply((2, (0, 0), Some(1)), decided_ms, 2);
        world.apply((2, (1, 1), Some(0)), 5002, 2);
        assert_eq!(world.rewind(&world.records, 5000), is_sure.then(BTreeMap::new));
    }
}

#[test]
fn a_backup_that_has_a_late_change_is_found_out() {
    let mut world = World::default();
    (1..=2).for_each(|id| world.apply((id, (0, 0), None), u64::from(id) * 10, 1));
    for (saved, is_late) in [(1, false), (2, true)] {
        let mut moment = Moment::new(15);
        moment.course_mut(&name(0)).begin_at(saved, 0);
        world.records.iter().for_each(|it| moment.note(&"local".into(), 40, it));
        moment.close("local", <_>::default(), |_, _| false);
        assert_eq!(moment.courses()[0].is_saved_late(), is_late);
    }
}

#[test]
fn something_must_show_that_the_edition_of_a_backup_served_at_the_moment() {
    use Event::{Change, Replaced, Restored};
    for (records, is_serving, expected) in [
        (&[][..], Some(true), Service::Served),
        (&[], Some(false), Service::Unknown),
        (&[(5, Restored, 10), (0, Replaced, 15)], Some(false), Service::Sealed(15)),
        (&[(5, Restored, 10), (0, Replaced, 15), (0, Replaced, 25)], Some(false), Service::Open),
        (&[(0, Replaced, 15)], Some(true), Service::Served),
        (&[(5, Restored, 10), (5, Change, 12), (0, Replaced, 25)], Some(false), Service::Open),
        (&[(5, Change, 12)], Some(false), Service::Ended(12)),
        (&[(5, Change, 30)], Some(false), Service::Unknown),
        (&[(5, Restored, 10)], Some(false), Service::Unknown),
        (&[(5, Restored, 30), (5, Change, 31)], Some(false), Service::Served),
        (&[], None, Service::Served),
    ] {
        let mut succession = Succession::new(0, 20);
        for &(edition, event, time_ms) in records {
            let (event, request_id) = (event.into(), "a client's".into());
            succession
                .note(40, &FeedRecord { edition, event, time_ms, request_id, ..<_>::default() });
        }
        assert_eq!(succession.judge(is_serving, false, false), expected, "{records:?}");
    }
}

#[test]
fn a_keyspace_goes_with_any_other_that_its_restore_has_replaced() {
    for (successor, other, expected) in [
        (Some((5, false)), (5, true), Side::After(5)),
        (Some((5, true)), (0, false), Side::Before),
        (None, (5, true), Side::Before),
        (Some((9, true)), (5, true), Side::Before),
        (Some((9, false)), (5, false), Side::Before),
        (Some((9, false)), (5, true), Side::Unknown),
    ] {
        let successor = successor.map(|(number, is_sure)| Successor { number, is_sure });
        assert_eq!(side_of(0, successor, &[(0, false), other]), expected);
    }
}

#[test]
fn an_expiry_must_be_the_one_that_the_next_record_or_the_partition_tells_of() {
    for (has_next, expires_at_ms) in
        [(true, None), (false, None), (true, Some(9)), (false, Some(9))]
    {
        let (mut moment, mut images) = (Moment::new(20), Images::default());
        let course = moment.course_mut(&name(0));
        course.now = Now::Is { version: 1, first_version: 0, is_deleted: false, expires_at_ms };
        course.begin_at(1, 0);
        let (partition, held) = (name(0).partition, Held { value: "50".into(), expiry: None });
        let next =
            FeedRecord { partition, version: 2, time_ms: 30, expires_at_ms, ..<_>::default() };
        has_next.then(|| moment.note(&"local".into(), 40, &next));
        moment.close("local", <_>::default(), |_, _| false);
        let (expiry, keys) = (Expiry::new(Some(9), None), vec![("gold".into(), held)]);
        images.begin(&moment.courses()[0], &Image { version: 1, expiry, keys, ..Image::default() });
        let breaks = images.finish(&moment.courses()[0], 20).breaks;
        assert_eq!(breaks, Vec::from_iter(expires_at_ms.is_none().then_some(Break::Expiry)));
    }
}

#[test]
fn a_name_whose_last_change_is_its_erasure_needs_no_record_of_that() {
    for (version, is_deleted, is_sure) in [(2, true, true), (3, false, false), (4, true, false)] {
        let (mut moment, mut images) = (Moment::new(20), Images::default());
        let course = moment.course_mut(&name(0));
        course.now = Now::Is { version, first_version: 0, is_deleted, expires_at_ms: None };
        course.begin_at(1, 0);
        moment.close("local", <_>::default(), |_, version| version < 2);
        let keys = vec![("secret".into(), Held { value: "hunter2".into(), expiry: None })];
        images.begin(&moment.courses()[0], &Image { version: 1, keys, ..Image::default() });
        assert_eq!(images.finish(&moment.courses()[0], 20).breaks.is_empty(), is_sure);
    }
}

#[test]
fn a_change_that_a_fast_clock_has_dated_hides_no_later_ones() {
    // The times of three changes, how many the backup has, and the version that is given.
    for (times_ms, saved, expected) in [
        ([10, 9_000_000, 30], 0, Some(3)),
        ([10, 9_000_000, 30], 2, Some(3)),
        ([10, 5000, 30], 2, Some(3)),
        ([10, 60, 9_000_000], 0, Some(1)),
        ([10, 5000, 30], 0, None),
        ([10, 9_000_000, 60], 0, None),
    ] {
        let (mut world, mut images) = (World::default(), Images::default());
        (1..).zip(times_ms).for_each(|(id, at_ms)| world.apply((id, (0, 0), None), at_ms, 1));
        let mut moment = Moment::new(50);
        moment.present_ms = 100_000;
        (saved > 0).then(|| moment.course_mut(&name(0)).begin_at(saved, 0));
        world.records.iter().for_each(|it| moment.note(&"local".into(), it.time_ms, it));
        moment.close("local", <_>::default(), |_, _| false);
        let (is_sure, course) = (moment.settle(|_| true).is_empty(), &moment.courses()[0]);
        images.begin(course, &Image { version: saved, ..Image::default() });
        let read = world.records.iter().filter(|it| it.time_ms <= moment.last_file_ms);
        read.for_each(|it| images.add(course, it.clone()));
        assert_eq!(is_sure.then(|| images.finish(course, 50).version), expected, "{times_ms:?}");
    }
}
