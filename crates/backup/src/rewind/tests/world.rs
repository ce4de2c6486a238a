//! A model of two keyspaces and their recorder, in which all happens that can break a chain. A tick is a millisecond.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_client::RequestId;
use edgeward_client::api::edit::Kind;
use edgeward_client::api::feed_record::{Event, Partner};
use edgeward_client::api::{Edit, FeedRecord, Item};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::cut::Name;
use crate::replay::share_in_sum;

pub(super) const BACKUP_MS: u64 = 40;
pub(super) const END_MS: u64 = 250;
const PLAYERS: usize = 5;
const KEYS: u8 = 3;

/// What a world may draw.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rules {
    pub(super) is_level_4: bool,
    /// Each keyspace's recorder may read only that.
    pub(super) is_narrow: bool,
    pub(super) has_losses: bool,
    pub(super) has_gaps: bool,
    pub(super) most_skew_ms: u64,
}

/// A value lists the operations that have changed it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct State {
    pub(super) keys: BTreeMap<u8, Vec<u8>>,
    pub(super) expires_at_ms: Option<u64>,
    pub(super) version: u64,
    pub(super) sum: u64,
    pub(super) exists: bool,
}

pub(super) struct Partition {
    pub(super) name: Name,
    pub(super) now: State,
    /// After each tick.
    pub(super) past: Vec<State>,
    pub(super) first_version: u64,
    pub(super) erased_at: u64,
    step: u64,
    skew_ms: u64,
    /// While it is lost, until when, and what it will then have.
    outage: Option<(u64, State)>,
    /// A copy that was given up.
    fork: Option<State>,
    /// The recorder is given nothing until then, and then a gap.
    behind_until_ms: Option<u64>,
}

/// The part of a trade that its decider does not have.
#[derive(Clone)]
pub(super) struct Hold {
    pub(super) id: u64,
    pub(super) place: (usize, u8),
    pub(super) is_write: bool,
    pub(super) decider: usize,
    since: Option<u64>,
    /// From its decision until it applied, or was lost.
    pub(super) until_ms: u64,
}

#[derive(Default)]
pub(super) struct World {
    pub(super) rules: Rules,
    pub(super) partitions: Vec<Partition>,
    /// Each with its partition and the true time.
    pub(super) trail: Vec<(usize, u64, FeedRecord)>,
    pub(super) holds: Vec<Hold>,
    /// Each trade with an operation that it has read.
    pub(super) reads: BTreeSet<(u8, u8)>,
    /// From when the recorder lacks its records, when it was lost, and when it was restored.
    pub(super) losses: Vec<(usize, [u64; 3])>,
    /// Whether the trail lacks something for any other reason.
    pub(super) has_holes: bool,
    pub(super) is_pruned: bool,
    now_ms: u64,
}

impl World {
    pub(super) fn draw(rules: Rules, random: &mut SmallRng) -> Self {
        let mut it = Self { rules, ..Self::default() };
        for number in 0..PLAYERS {
            it.add(vec![b'a' + number as u8].into(), random);
        }
        while it.now_ms < END_MS || it.is_busy() {
            it.go_on(random);
            if it.now_ms < END_MS && it.now_ms.abs_diff(BACKUP_MS - 4) > 4 {
                it.draw_step(random);
            }
            it.partitions.iter_mut().for_each(|it| it.past.push(it.now.clone()));
            it.now_ms += 1;
        }
        it
    }

    fn add(&mut self, partition: Bytes, random: &mut SmallRng) -> usize {
        let keyspace = ["local", "regional"][self.partitions.len() % 2].into();
        let (now, first_version, erased_at, step, outage, fork, behind_until_ms) = <_>::default();
        self.partitions.push(Partition {
            name: Name { keyspace, partition },
            past: vec![State::default(); self.now_ms as usize],
            skew_ms: random.random_range(0..=self.rules.most_skew_ms),
            now,
            first_version,
            erased_at,
            step,
            outage,
            fork,
            behind_until_ms,
        });
        self.partitions.len() - 1
    }

    fn is_busy(&self) -> bool {
        self.holds.iter().any(|it| it.until_ms == u64::MAX)
            || self.partitions.iter().any(|it| it.outage.is_some() || it.behind_until_ms.is_some())
    }

    fn is_free(&self, at: usize, key: Option<u8>) -> bool {
        let is_held = |it: &Hold| {
            it.until_ms == u64::MAX && it.place.0 == at && key.is_none_or(|key| key == it.place.1)
        };
        let it = &self.partitions[at];
        it.outage.is_none() && (at < PLAYERS || it.now.exists) && !self.holds.iter().any(is_held)
    }

    /// Ends holds, outages and gaps. No trade is under way when the backup is taken.
    fn go_on(&mut self, random: &mut SmallRng) {
        for number in 0..self.holds.len() {
            let hold = self.holds[number].clone();
            let is_due = self.now_ms == BACKUP_MS - 4 || random.random_ratio(1, 6);
            if hold.until_ms == u64::MAX && is_due && self.partitions[hold.place.0].outage.is_none()
            {
                self.holds[number].until_ms = self.now_ms;
                self.apply_part(&hold, hold.place, hold.decider);
            }
        }
        for at in 0..self.partitions.len() {
            let (now_ms, it) = (self.now_ms, &mut self.partitions[at]);
            if let Some((_, state)) = it.outage.take_if(|it| it.0 <= now_ms) {
                it.first_version = now_ms * 1000;
                self.restore(at, state, false);
                let since = (!self.rules.is_level_4).then_some(self.partitions[at].now.version);
                self.holds.iter_mut().filter(|it| it.place.0 == at).for_each(|it| it.since = since);
            } else if it.behind_until_ms.take_if(|it| *it <= now_ms).is_some() {
                self.feed(at, FeedRecord { event: Event::Gap.into(), ..FeedRecord::default() });
                self.feed_state(at);
            }
        }
    }

    fn draw_step(&mut self, random: &mut SmallRng) {
        let [one, other] = [(); 2]
            .map(|()| (random.random_range(..self.partitions.len()), random.random_range(..KEYS)));
        let (at, now_ms, rules) = (one.0, self.now_ms, self.rules);
        let (is_free, is_idle) = (self.is_free(at, Some(one.1)), self.is_free(at, None));
        let it = &self.partitions[at];
        let is_sound = now_ms > BACKUP_MS && it.outage.is_none() && it.behind_until_ms.is_none();
        let is_player = at < PLAYERS;
        match random.random_range(0..100) {
            0..30 if is_free => self.write(one, FeedRecord::default()),
            30..70 if is_free && at != other.0 && self.is_free(other.0, Some(other.1)) => {
                let since = Some(self.partitions[other.0].now.version);
                let (id, is_write) = (now_ms, random.random_ratio(3, 4));
                let hold =
                    Hold { id, place: other, is_write, decider: at, since, until_ms: u64::MAX };
                let read = self.partitions[other.0].now.keys.get(&other.1).and_then(|it| it.last());
                self.reads.extend(read.map(|it| (id as u8, *it)));
                self.apply_part(
                    &Hold { is_write: true, since: None, ..hold.clone() },
                    one,
                    other.0,
                );
                self.holds.push(hold);
            }
            70..78 if is_idle && !it.now.keys.is_empty() => {
                let it = &mut self.partitions[at];
                it.now.expires_at_ms = it.now.expires_at_ms.is_none().then_some(now_ms + 9000);
                self.feed_settings(at, FeedRecord::default());
            }
            78..82 if is_idle && it.now.exists => self.delete(at),
            82..83 if is_idle && is_sound => self.erase(at, random.random()),
            97..100 if is_idle && now_ms < BACKUP_MS => self.erase(at, false),
            83..86 => self.issue(random),
            86..88 if is_idle && is_sound && is_player && rules.most_skew_ms == 0 => {
                let state = it.past[random.random_range(..now_ms) as usize].clone();
                (state.version >= it.erased_at).then(|| self.restore(at, state, true));
            }
            88..90 if is_sound && is_player && rules.has_losses => self.lose(at, random),
            90..96 if is_sound && it.fork.is_some() => self.write_to_fork(at),
            96..97 if is_sound && rules.has_gaps => {
                let until_ms = now_ms + random.random_range(1..20);
                self.partitions[at].behind_until_ms = Some(until_ms);
                self.has_holes = true;
            }
            _ => {}
        }
    }

    fn feed(&mut self, at: usize, record: FeedRecord) {
        let it = &self.partitions[at];
        let is_timed = !matches!(record.event(), Event::Gap | Event::State);
        let record = FeedRecord {
            partition: it.name.partition.clone(),
            version: it.now.version + u64::from(record.event() == Event::Replaced),
            step: it.step,
            time_ms: if is_timed { self.now_ms + it.skew_ms } else { 0 },
            expires_at_ms: it.now.expires_at_ms,
            ..record
        };
        self.trail.extend(it.behind_until_ms.is_none().then_some((at, self.now_ms, record)));
    }

    fn feed_settings(&mut self, at: usize, record: FeedRecord) {
        let it = &mut self.partitions[at];
        it.step += 1;
        let was_empty = it.now.keys.is_empty();
        let (event, trades_sum) = (Event::Settings.into(), was_empty.then_some(it.now.sum));
        self.feed(at, FeedRecord { event, was_empty, trades_sum, ..record });
    }

    fn feed_state(&mut self, at: usize) {
        let State { keys, sum, .. } = self.partitions[at].now.clone();
        let item = |(key, value): (u8, Vec<u8>)| Item {
            key: vec![key].into(),
            value: value.into(),
            ..Item::default()
        };
        let (event, items) = (Event::State.into(), keys.into_iter().map(item).collect());
        self.feed(at, FeedRecord { event, items, trades_sum: Some(sum), ..FeedRecord::default() });
    }

    fn change(&mut self, at: usize, was_empty: bool, record: FeedRecord) {
        let it = &mut self.partitions[at];
        (it.now.version, it.step) = (it.now.version + 1, 0);
        it.now.sum = it.now.sum.wrapping_add(share_in_sum(&record));
        let trades_sum =
            (was_empty || !it.now.exists || !record.partners.is_empty()).then_some(it.now.sum);
        self.feed(at, FeedRecord { was_empty, trades_sum, ..record });
    }

    fn write(&mut self, (at, key): (usize, u8), record: FeedRecord) {
        let id = trade_of(&record).unwrap_or(self.now_ms);
        let state = &mut self.partitions[at].now;
        let was_empty = state.keys.is_empty();
        let value = state.keys.entry(key).or_default();
        value.push(id as u8);
        let edit = Edit { key: vec![key].into(), value: value.clone().into(), ..Edit::default() };
        state.exists = true;
        self.change(at, was_empty, FeedRecord { edits: vec![edit], ..record });
    }

    fn apply_part(&mut self, hold: &Hold, place: (usize, u8), partner: usize) {
        let (own, other) = (&self.partitions[place.0], &self.partitions[partner].name);
        let partner = match self.rules.is_narrow && other.keyspace != own.name.keyspace {
            true => Partner::default(),
            false => {
                Partner { keyspace: (*other.keyspace).into(), partition: other.partition.clone() }
            }
        };
        let record = FeedRecord {
            trade_id: RequestId(hold.id.into()).to_string(),
            partners: vec![partner],
            held_for: hold.since.map_or(0, |it| own.now.version - it),
            ..FeedRecord::default()
        };
        if hold.is_write {
            self.write(place, record);
        } else if !self.rules.is_level_4 && hold.since.is_some() {
            self.feed_settings(place.0, record);
        }
    }

    fn delete(&mut self, at: usize) {
        let state = &mut self.partitions[at].now;
        let was_empty = std::mem::take(&mut state.keys).is_empty();
        (state.exists, state.expires_at_ms) = (false, None);
        let edits = vec![Edit { kind: Kind::PartitionDeleted.into(), ..Edit::default() }];
        self.change(at, was_empty, FeedRecord { edits, ..FeedRecord::default() });
    }

    /// It takes what the recorder has yet to get.
    fn erase(&mut self, at: usize, is_behind: bool) {
        if is_behind && self.forget(at, self.now_ms - 3) {
            self.feed(at, FeedRecord { event: Event::Gap.into(), ..FeedRecord::default() });
            self.has_holes = true;
        }
        self.delete(at);
        self.partitions[at].erased_at = self.partitions[at].now.version;
    }

    /// Returns whether there were any records from then on.
    fn forget(&mut self, at: usize, since_ms: u64) -> bool {
        self.trail.extract_if(.., |it| it.0 == at && it.1 >= since_ms).count() > 0
    }

    fn issue(&mut self, random: &mut SmallRng) {
        let id = RequestId(u128::from(self.now_ms) << 80 | 7 << 76 | 2 << 62);
        let at = self.add(format!("m~z~9000000~{:032x}", id.0).into(), random);
        let record = FeedRecord { request_id: id.to_string(), ..FeedRecord::default() };
        self.partitions[at].now.exists = true;
        if random.random() {
            self.write((at, 0), record);
        } else if !self.rules.is_level_4 {
            self.feed_settings(at, record);
        }
    }

    fn restore(&mut self, at: usize, state: State, is_in_place: bool) {
        let it = &mut self.partitions[at];
        let is_linked = is_in_place && !self.rules.is_level_4;
        let (after, was_empty) =
            (it.now.version * u64::from(is_linked), is_linked && it.now.keys.is_empty());
        (it.now, it.step) = (
            State { version: it.now.version.max(self.now_ms * 1000) + 1, exists: true, ..state },
            0,
        );
        let trades_sum = was_empty.then_some(it.now.sum);
        let event = Event::Restored.into();
        self.feed(at, FeedRecord { event, after, was_empty, trades_sum, ..FeedRecord::default() });
        self.feed_state(at);
    }

    /// A salvage has all, and its holds. Otherwise it goes back to what the trail has, or further.
    fn lose(&mut self, at: usize, random: &mut SmallRng) {
        let (now_ms, is_salvaged) = (self.now_ms, random.random());
        let own = self.trail.iter().filter(|it| it.0 == at && it.2.event() != Event::Change);
        let last_ms = own.filter(|it| it.2.event() != Event::Settings).map(|it| it.1).max();
        let unheard_ms =
            (now_ms - random.random_range(0..12)).max(last_ms.unwrap_or(BACKUP_MS) + 1);
        // A copy that came back would first give what the recorder lacks.
        let is_heard = !self.forget(at, unheard_ms);
        let it = &mut self.partitions[at];
        it.fork = is_heard.then(|| it.now.clone());
        let saved = &it.past[(unheard_ms - 1).min(now_ms - 1) as usize];
        let state = if is_salvaged || saved.version < it.erased_at { &it.now } else { saved };
        let until_ms = now_ms + random.random_range(2..15);
        it.outage = Some((until_ms, state.clone()));
        for hold in self.holds.iter_mut().filter(|it| it.place.0 == at && it.until_ms == u64::MAX) {
            (hold.since, hold.until_ms) = (None, if is_salvaged { u64::MAX } else { until_ms });
        }
        self.losses.push((at, [unheard_ms, now_ms, until_ms]));
    }

    fn write_to_fork(&mut self, at: usize) {
        let it = &mut self.partitions[at];
        let fork = it.fork.take().expect("it has one");
        let own = (std::mem::replace(&mut it.now, fork), it.step);
        self.write((at, KEYS), FeedRecord::default());
        (self.partitions[at].now, self.partitions[at].step) = own;
    }

    /// A whole restore has replaced all of it.
    pub(super) fn seal(&mut self) {
        for at in 0..self.partitions.len() {
            self.partitions[at].step = 0;
            self.feed(at, FeedRecord { event: Event::Replaced.into(), ..FeedRecord::default() });
        }
    }

    /// What a reader would have found at that time: it would have waited for the parts of the trades that were decided.
    pub(super) fn state_at(&self, at: usize, time_ms: u64) -> State {
        let mut state = self.partitions[at].past[time_ms as usize].clone();
        let is_awaited = |it: &&Hold| it.is_write && (it.id..it.until_ms).contains(&time_ms);
        for hold in self.holds.iter().filter(is_awaited).filter(|it| it.place.0 == at) {
            state.keys.entry(hold.place.1).or_default().push(hold.id as u8);
            let (trade_id, partners) =
                (RequestId(hold.id.into()).to_string(), vec![Partner::default()]);
            let share = share_in_sum(&FeedRecord { trade_id, partners, ..FeedRecord::default() });
            (state.exists, state.sum) = (true, state.sum.wrapping_add(share));
        }
        state
    }

    /// The trades that were under way at that time, and whose deciders' records are lost.
    pub(super) fn unrecorded_decisions(&self, time_ms: u64) -> impl Iterator<Item = &Hold> {
        self.holds.iter().filter(move |hold| {
            let mut own = self.trail.iter().filter(|it| (it.0, it.1) == (hold.decider, hold.id));
            (hold.id..hold.until_ms).contains(&time_ms)
                && !own.any(|it| trade_of(&it.2) == Some(hold.id))
        })
    }

    /// When the cluster first said that the recorder had all up to that time. It cannot during an outage.
    pub(super) fn passed_ms(&self, time_ms: u64) -> u64 {
        let is_silent = |now_ms: &u64| {
            self.losses.iter().any(|(_, [unheard_ms, lost_ms, restored_ms])| {
                *now_ms <= *restored_ms && (*now_ms >= *lost_ms || *unheard_ms <= time_ms)
            })
        };
        (time_ms..).find(|it| !is_silent(it)).expect("every outage ends")
    }
}

fn trade_of(record: &FeedRecord) -> Option<u64> {
    u64::from_str_radix(&record.trade_id.replace('-', ""), 16).ok()
}
