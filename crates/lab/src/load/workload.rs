//! What the requests ask for.
//!
//! Every partition has the same layout: an inventory, then counters, then the keys that puts,
//! deletes and most reads choose among.

use std::cell::Cell;
use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use edgeward_history::{Action, Compare, Condition, Inventory, Key, Test, Value};
use rand::prelude::*;
use rand_distr::{StandardNormal, Zipf};

use crate::plan::{HOT, Plan};
use crate::scenario::Mix;

pub(crate) const INVENTORY: Inventory = Inventory { keys: 0..4, total: 100 };
const COUNTERS: Range<Key> = 4..6;
/// The key that the lab's own probes count up.
const PROBE_KEY: Key = 6;
/// A swap adds one to this key on one side, and takes one on the other.
pub(super) const SWAP_KEY: Key = 7;
const FIRST_KEY: Key = 8;

const KEY_SKEW: f64 = 0.99;
/// The share of the hot partition's requests that go straight to its first key.
const HOT_KEY_SHARE: f64 = 0.8;
const MEDIAN_VALUE_BYTES: usize = 200;
/// Puts the 99th percentile of a log-normal size at 4 KB.
const VALUE_SIGMA: f64 = 1.298;
/// Long enough never to be mistaken for an integer, or for another value.
const SMALLEST_VALUE_BYTES: usize = 24;
const LARGEST_VALUE_BYTES: usize = 1 << 20;
/// That distribution would never reach the limit, so this share of values is drawn up to it.
const HUGE_VALUE_SHARE: f64 = 1e-5;
/// How many keys a partition may gain beyond those that it was filled with.
const NEW_KEYS: u32 = 256;
const SCAN_KEYS: u32 = 10;
const FILL_KEYS_PER_WRITE: usize = 128;

/// The first so many keys are spelled once, and not for each request.
const SPELLED_KEYS: Key = 1024;

/// Values are slices of this, which costs the lab nothing and cannot be compressed.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; 32 * LARGEST_VALUE_BYTES];
    SmallRng::from_os_rng().fill_bytes(&mut noise);
    noise
});

/// A transaction. Each put has its value beside it.
#[derive(Clone, Debug, Default)]
pub(super) struct Draft {
    pub(super) conditions: Vec<Condition>,
    pub(super) actions: Vec<(Action, Bytes)>,
}

#[derive(Clone, Debug)]
pub(super) enum Query {
    Get(Key),
    Scan { keys: Range<Key>, limit: u32 },
}

impl Draft {
    fn single(action: Action) -> Self {
        Self { conditions: Vec::new(), actions: vec![(action, Bytes::new())] }
    }

    /// The size of the keys and values that it puts.
    pub(super) fn put_bytes(&self) -> usize {
        let puts = self.actions.iter().filter(|(action, _)| matches!(action, Action::Put(..)));
        puts.map(|(action, value)| key_bytes(action.key()).len() + value.len()).sum()
    }

    pub(super) fn probe() -> Self {
        Self::single(Action::Add(PROBE_KEY, 1))
    }
}

pub(super) fn write(plan: &Plan, number: u32, rng: &mut SmallRng) -> Draft {
    let put_to = |key, value| Draft { conditions: Vec::new(), actions: vec![put(key, value)] };
    if plan.scenario.load.mix != Mix::Game {
        return put_to(put_key(plan, number, rng), even_value(rng));
    }
    if happens(plan.scenario.load.largest_value_share, rng) {
        return put_to(new_key(plan, number, rng), noise(LARGEST_VALUE_BYTES, rng));
    }
    if takes_hot_key(plan, number, rng) {
        return put_to(FIRST_KEY, game_value(rng));
    }
    match rng.random_range(0..100) {
        0..50 => put_to(popular_key(plan, number, rng), game_value(rng)),
        50..75 => transfer(slots_and_count(rng)),
        75..85 => Draft::single(count(rng)),
        85..90 => count_and_read(popular_key(plan, number, rng), rng),
        _ => Draft::single(Action::Delete(popular_key(plan, number, rng))),
    }
}

/// The key of a put, in a mix that has nothing else.
pub(crate) fn put_key(plan: &Plan, number: u32, rng: &mut SmallRng) -> Key {
    match plan.scenario.load.mix {
        Mix::Puts => FIRST_KEY + rng.random_range(0..plan.partition(number).keys),
        Mix::UnevenPuts | Mix::Game => popular_key(plan, number, rng),
    }
}

pub(super) fn flood(plan: &Plan, number: u32, value_bytes: u16, rng: &mut SmallRng) -> Draft {
    let key = FIRST_KEY + rng.random_range(0..plan.partition(number).keys);
    let value = noise(SMALLEST_VALUE_BYTES.max(value_bytes.into()), rng);
    Draft { conditions: Vec::new(), actions: vec![put(key, value)] }
}

pub(super) fn read(plan: &Plan, number: u32, rng: &mut SmallRng) -> Query {
    match rng.random_range(0..100) {
        0..3 => Query::Scan { keys: INVENTORY.keys, limit: SCAN_KEYS },
        3..10 => Query::Scan { keys: popular_key(plan, number, rng)..Key::MAX, limit: SCAN_KEYS },
        10..25 => Query::Get(rng.random_range(0..COUNTERS.end)),
        _ if takes_hot_key(plan, number, rng) => Query::Get(FIRST_KEY),
        _ => Query::Get(popular_key(plan, number, rng)),
    }
}

/// The writes that give a new partition its contents, in any order.
pub(super) fn fill(plan: &Plan, number: u32, rng: &mut SmallRng) -> Vec<Draft> {
    let partition = plan.partition(number);
    let is_game = plan.scenario.load.mix == Mix::Game;
    let share = INVENTORY.total / INVENTORY.keys.len() as i64;
    let stock = INVENTORY.keys.filter(|_| is_game).map(|key| put(key, share.to_string().into()));
    let mut value = || match partition.fill_bytes {
        Some(length) => noise(length as usize, rng),
        None if is_game => game_value(rng),
        None => even_value(rng),
    };
    let puts = (FIRST_KEY..FIRST_KEY + partition.keys).map(|key| put(key, value()));
    let actions: Vec<_> = stock.chain(puts).collect();
    let draft = |actions: &[_]| Draft { conditions: Vec::new(), actions: actions.to_vec() };
    actions.chunks(FILL_KEYS_PER_WRITE).map(draft).collect()
}

/// The two parts of a trade, in which each inventory gives items of one slot for as many of another.
pub(super) fn swap(rng: &mut SmallRng) -> [Draft; 2] {
    let (from, to, count) = slots_and_count(rng);
    [(from, to, 1), (to, from, -1)].map(|(from, to, side)| {
        let mut part = transfer((from, to, count));
        part.actions.push((Action::Add(SWAP_KEY, side), Bytes::new()));
        part
    })
}

fn slots_and_count(rng: &mut SmallRng) -> (Key, Key, i64) {
    let slots = INVENTORY.keys.end;
    let (from, count) = (rng.random_range(0..slots), rng.random_range(1..=5));
    (from, (from + rng.random_range(1..slots)) % slots, count)
}

/// Moves items from one slot of the inventory to another, if there are enough.
fn transfer((from, to, count): (Key, Key, i64)) -> Draft {
    let enough = Condition { key: from, test: Test::Integer(Compare::GreaterOrEqual, count) };
    let actions = [Action::Add(from, -count), Action::Add(to, count)];
    Draft { conditions: vec![enough], actions: actions.map(|add| (add, Bytes::new())).into() }
}

fn count(rng: &mut SmallRng) -> Action {
    Action::Add(rng.random_range(COUNTERS), rng.random_range(1..100))
}

/// Every replica must remember the value that this reads, as part of its result.
fn count_and_read(key: Key, rng: &mut SmallRng) -> Draft {
    let actions = [count(rng), Action::Get(key)].map(|action| (action, Bytes::new()));
    Draft { conditions: Vec::new(), actions: actions.into() }
}

fn put(key: Key, value: Bytes) -> (Action, Bytes) {
    (Action::Put(key, Value::of(&value)), value)
}

fn takes_hot_key(plan: &Plan, number: u32, rng: &mut SmallRng) -> bool {
    number == HOT && plan.scenario.load.hot_writes_per_s > 0.0 && rng.random_bool(HOT_KEY_SHARE)
}

/// Draws no number for a share of zero, so that a scenario which leaves it out keeps its requests.
pub(super) fn happens(share: f64, rng: &mut SmallRng) -> bool {
    share > 0.0 && rng.random_bool(share)
}

fn new_key(plan: &Plan, number: u32, rng: &mut SmallRng) -> Key {
    FIRST_KEY + plan.partition(number).keys + rng.random_range(0..NEW_KEYS)
}

fn popular_key(plan: &Plan, number: u32, rng: &mut SmallRng) -> Key {
    if happens(plan.scenario.load.new_key_share, rng) {
        return new_key(plan, number, rng);
    }
    let ranks =
        Zipf::new(f64::from(plan.partition(number).keys), KEY_SKEW).expect("there are keys");
    FIRST_KEY + ranks.sample(rng) as Key - 1
}

fn game_value(rng: &mut SmallRng) -> Bytes {
    let length = if rng.random_bool(HUGE_VALUE_SHARE) {
        rng.random_range(LARGEST_VALUE_BYTES / 16..=LARGEST_VALUE_BYTES)
    } else {
        let spread = VALUE_SIGMA * rng.sample::<f64, _>(StandardNormal);
        (MEDIAN_VALUE_BYTES as f64 * spread.exp()) as usize
    };
    noise(length.clamp(SMALLEST_VALUE_BYTES, LARGEST_VALUE_BYTES), rng)
}

pub(crate) fn even_value(rng: &mut SmallRng) -> Bytes {
    noise(MEDIAN_VALUE_BYTES, rng)
}

/// Each thread walks through the noise in order, so that a value is in the cache when it is hashed.
fn noise(length: usize, rng: &mut SmallRng) -> Bytes {
    thread_local!(static NEXT: Cell<usize> = Cell::new(rand::random_range(0..NOISE.len())));
    let drawn = rng.random_range(0..=NOISE.len() - length);
    let next = NEXT.get() + drawn % 256;
    let start = if next + length <= NOISE.len() { next } else { drawn % LARGEST_VALUE_BYTES };
    NEXT.set(start + length);
    Bytes::from_static(&NOISE[start..start + length])
}

pub(crate) fn key_bytes(key: Key) -> Bytes {
    static SPELLED: LazyLock<Vec<String>> =
        LazyLock::new(|| (0..SPELLED_KEYS).map(spell).collect());
    fn spell(key: Key) -> String {
        format!("key-{key:08x}")
    }
    SPELLED.get(key as usize).map_or_else(|| spell(key).into(), |it| it.as_bytes().into())
}

/// A key that the lab never wrote comes out as one that no check expects.
pub(super) fn key_number(bytes: &[u8]) -> Key {
    let digits = bytes.strip_prefix(b"key-").and_then(|digits| str::from_utf8(digits).ok());
    digits.and_then(|digits| Key::from_str_radix(digits, 16).ok()).unwrap_or(Key::MAX - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_have_a_median_of_200_bytes_and_a_p99_of_4_kb() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut lengths: Vec<_> = (0..200_000).map(|_| game_value(rng).len()).collect();
        lengths.sort_unstable();
        assert!((195..205).contains(&lengths[100_000]));
        assert!((3900..4300).contains(&lengths[198_000]));
    }

    #[test]
    fn keys_sort_as_their_numbers_do() {
        let keys = [0, 9, 10, 255, 256, Key::MAX];
        assert!(keys.map(key_bytes).is_sorted());
        assert_eq!(keys.map(|key| key_number(&key_bytes(key))), keys);
    }
}
