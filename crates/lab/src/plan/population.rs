//! The partitions: how busy and how big each is, and where its players begin.

use edgeward_topology::{SiteId, Topology, ZoneId};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::StandardNormal;

use super::{HOT, Move};
use crate::scenario::{Mix, Scenario};

const BUSIEST_HUNDREDTH_SHARE: f64 = 0.25;
const BUSIEST_SITE_OVER_MEAN: f64 = 3.0;
/// The spread of the logarithm of a partition's key count.
const KEYS_SIGMA: f64 = 0.8;
/// A big partition is filled with values of this size.
const BIG_VALUE_BYTES: u32 = 4096;
/// With the game's mean value, this many keys come to 100 KB.
const SMALL_KEYS_MAX: u32 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Local,
    Regional,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Partition {
    pub(crate) class: Class,
    pub(crate) writes_per_s: f64,
    /// How many keys its puts choose from.
    pub(crate) keys: u32,
    /// The size of the values that it is filled with, if not the workload's usual ones.
    pub(crate) fill_bytes: Option<u32>,
    pub(crate) first_home: SiteId,
    /// In order of time.
    pub(crate) moves: Vec<Move>,
}

impl Class {
    pub(crate) fn keyspace(self) -> &'static str {
        match self {
            Self::Local => "local",
            Self::Regional => "regional",
        }
    }
}

impl Partition {
    pub(crate) fn last_move(&self, at_us: u64) -> Option<&Move> {
        self.moves[..self.moves.partition_point(|step| step.at_us <= at_us)].last()
    }

    /// Where the workload has put its players.
    pub(crate) fn home_at(&self, at_us: u64) -> SiteId {
        self.last_move(at_us).map_or(self.first_home, |step| step.to)
    }

    /// Whether the targets for moves apply to it.
    pub(crate) fn is_small_and_local(&self) -> bool {
        self.class == Class::Local && self.is_small()
    }

    pub(crate) fn is_small(&self) -> bool {
        self.keys <= SMALL_KEYS_MAX
    }
}

/// Also gives each site's pull: its share of the players, those of the hot partition aside.
pub(super) fn draw(
    scenario: &Scenario,
    topology: &Topology,
    rng: &mut StdRng,
) -> (Vec<Partition>, Vec<f64>) {
    let settings = &scenario.partitions;
    let is_game = scenario.load.mix == Mix::Game;
    let pull = pull(scenario, topology.sites().len());
    let homes = WeightedIndex::new(&pull).expect("some site has a pull");
    let doomed_sites = &topology.zone(doomed_zone(topology)).sites;
    let rates = rates(scenario, rng);
    let partitions = (0..settings.count + settings.doomed).map(|number| {
        let is_doomed = number >= settings.count;
        let is_big = !is_doomed && number >= settings.count - settings.big;
        let is_hot = number == HOT as usize && scenario.load.hot_writes_per_s > 0.0;
        let is_regional = is_doomed || (!is_hot && rng.random_bool(settings.regional_share));
        let spread = if is_game { KEYS_SIGMA * rng.sample::<f64, _>(StandardNormal) } else { 0.0 };
        let keys = (f64::from(settings.median_keys) * spread.exp()).round().max(1.0) as u32;
        Partition {
            class: if is_regional { Class::Regional } else { Class::Local },
            writes_per_s: rates.get(number).copied().unwrap_or(0.0),
            keys: if is_big {
                (settings.big_mb * (1_000_000 / BIG_VALUE_BYTES)).max(1)
            } else {
                keys
            },
            fill_bytes: is_big.then_some(BIG_VALUE_BYTES),
            first_home: match number {
                _ if is_hot => SiteId(0),
                _ if is_doomed => doomed_sites[number % doomed_sites.len()],
                _ if is_game => SiteId(homes.sample(rng) as u16),
                _ => SiteId((number % pull.len()) as u16),
            },
            moves: Vec::new(),
        }
    });
    (partitions.collect(), pull)
}

fn hot_share(scenario: &Scenario) -> f64 {
    scenario.load.hot_writes_per_s / scenario.load.writes_per_s.max(f64::MIN_POSITIVE)
}

fn pull(scenario: &Scenario, sites: usize) -> Vec<f64> {
    if scenario.load.mix != Mix::Game || sites == 1 {
        return vec![1.0; sites];
    }
    let busiest = (BUSIEST_SITE_OVER_MEAN / sites as f64).min(0.6);
    let mut pull = vec![(1.0 - busiest) / (sites - 1) as f64; sites];
    pull[0] = (busiest - hot_share(scenario)).max(pull[0] / 10.0);
    pull
}

/// Writes a second for each partition in use: log-normal, with the spread at which the busiest hundredth,
/// the hot partition included, takes its share.
fn rates(scenario: &Scenario, rng: &mut StdRng) -> Vec<f64> {
    let load = &scenario.load;
    let count = ((scenario.partitions.count as f64 * load.used_share).ceil() as usize).max(1);
    let hot = usize::from(load.hot_writes_per_s > 0.0);
    let mut draws: Vec<f64> = (hot..count).map(|_| rng.sample(StandardNormal)).collect();
    draws.sort_by(|a, b| b.total_cmp(a));
    let weight = |draws: &[f64], sigma: f64| draws.iter().map(|z| (sigma * z).exp()).sum::<f64>();
    let mut sigma = 0.0..if load.mix == Mix::Puts { 0.0 } else { 2.0 };
    while sigma.end - sigma.start > 0.002 {
        let middle = f64::midpoint(sigma.start, sigma.end);
        let busiest = &draws[..(count / 100).saturating_sub(hot)];
        let rest_share = weight(busiest, middle) / weight(&draws, middle);
        let share = hot_share(scenario) + (1.0 - hot_share(scenario)) * rest_share;
        sigma =
            if share < BUSIEST_HUNDREDTH_SHARE { middle..sigma.end } else { sigma.start..middle };
    }
    let scale = (load.writes_per_s - load.hot_writes_per_s) / weight(&draws, sigma.start);
    draws.shuffle(rng);
    let rest = draws.iter().map(|z| scale * (sigma.start * z).exp());
    std::iter::repeat_n(load.hot_writes_per_s, hot).chain(rest).collect()
}

/// Not the busiest site's, so that the hot partition is among the bystanders.
pub(super) fn doomed_zone(topology: &Topology) -> ZoneId {
    ZoneId(u16::from(topology.zones().len() > 1))
}
