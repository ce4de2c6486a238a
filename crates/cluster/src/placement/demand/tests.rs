//! Drawn patterns of traffic, each served by [`Demand`] and by two yardsticks: a leader that never
//! moves, and one that is at the best place from the start.

use std::sync::LazyLock;

use edgeward_paxos::Member;
use edgeward_schema::{Catalog, Gain, Gains, Reason};
use edgeward_topology::{NodeId, SiteId, Topology, TopologyFile};
use rand::prelude::*;

use super::Demand;
use crate::marks::Marks;
use crate::settings::Settings;
use crate::time::{Instant, Now};
use crate::view::Knowledge;

/// Site `n` is in zone `n / SITES`, and has node `n`.
const ZONES: u16 = 8;
const SITES: u16 = 10;
const SMALL: u64 = 10_000;
const LARGE: u64 = 50 << 20;

fn round_trip_ms(a: usize, b: usize) -> u32 {
    if a == b { 2 } else { 30 + 10 * a.abs_diff(b) as u32 }
}

fn distance_ms(a: u16, b: u16) -> f64 {
    if a == b { 0.0 } else { round_trip_ms((a / SITES).into(), (b / SITES).into()).into() }
}

fn knowledge(site: u16) -> Knowledge {
    static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        let file = TopologyFile::grid([ZONES.into(), SITES.into(), 1], round_trip_ms, addresses);
        Catalog::founding(Topology::new(file).unwrap())
    });
    let me = (Member::founding(NodeId(site)), 1);
    let (position, watermarks, now): (_, _, Now) = Default::default();
    let marks = (watermarks, Marks::new(me, &[], Default::default(), false));
    Knowledge::new(Settings::new(me.0.node), me, position, CATALOG.clone(), marks, now)
}

#[derive(Clone, Copy)]
struct Request {
    at_s: f64,
    site: u16,
    is_write: bool,
}

/// Requests at random moments, each from the site that `origin` gives for its time.
fn draw(
    (rate, seconds, write_share): (f64, f64, f64),
    rng: &mut SmallRng,
    mut origin: impl FnMut(f64, &mut SmallRng) -> u16,
) -> Vec<Request> {
    let mut at_s = 0.0;
    let next = || {
        at_s -= (1.0 - rng.random::<f64>()).ln() / rate;
        let (site, is_write) = (origin(at_s, rng), rng.random_bool(write_share));
        (at_s < seconds).then_some(Request { at_s, site, is_write })
    };
    std::iter::from_fn(next).collect()
}

/// All the time that requests spent on their way or moves took, and when and where each move ended.
struct Outcome {
    cost_ms: f64,
    moves: Vec<(f64, u16)>,
}

struct Model(Vec<Knowledge>);

impl Model {
    fn new() -> Self {
        Self((0..ZONES * SITES).map(knowledge).collect())
    }

    /// A move takes two round trips, during which the old leader serves. It is charged those, and one
    /// for each megabyte.
    fn follow(&self, requests: &[Request], mut leader: u16, bytes: u64) -> Outcome {
        let mut outcome = Outcome { cost_ms: 0.0, moves: Vec::new() };
        let (mut demand, mut moving) = (Demand::new(Instant(0)), None);
        for request in requests {
            let now = Instant((request.at_s * 1e6) as u64);
            let view = |site: u16| self.0[usize::from(site)].view(now);
            if let Some((at_s, to)) = moving.take_if(|(at_s, _)| *at_s <= request.at_s) {
                let gains = std::mem::replace(&mut demand, Demand::new(now)).gains(now);
                demand.inherit(gains, SiteId(leader), Reason::Followed, bytes, view(to));
                outcome.moves.push((at_s, to));
                leader = to;
            }
            outcome.cost_ms += distance_ms(request.site, leader);
            let named = demand.record(
                SiteId(request.site),
                request.is_write,
                (|| bytes, || false),
                view(leader),
            );
            if let Some(SiteId(to)) = named.filter(|_| moving.is_none()) {
                let takes_ms = distance_ms(leader, to) * (2 + (bytes >> 20)) as f64;
                outcome.cost_ms += takes_ms;
                moving = Some((request.at_s + takes_ms / 1000.0, to));
            }
        }
        outcome
    }
}

fn stay(requests: &[Request], leader: u16) -> f64 {
    requests.iter().map(|it| distance_ms(it.site, leader)).sum()
}

fn best_fixed(requests: &[Request]) -> f64 {
    let mut counts = [0.0; (ZONES * SITES) as usize];
    requests.iter().for_each(|it| counts[usize::from(it.site)] += 1.0);
    let cost = |leader| (0..).zip(counts).map(|(site, n)| n * distance_ms(site, leader)).sum();
    (0..ZONES * SITES).map(cost).min_by(f64::total_cmp).unwrap()
}

/// Players at the first so many sites of a zone.
#[derive(Clone, Copy, Debug)]
struct Team {
    zone: u16,
    sites: u16,
    weight: f64,
}

impl Team {
    fn site(self, rng: &mut SmallRng) -> u16 {
        self.zone * SITES + rng.random_range(0..self.sites)
    }
}

#[derive(Clone, Copy, Debug)]
enum Order {
    /// All the teams play at once, each by its weight.
    Mixed,
    /// They take turns of this many seconds.
    Turns(f64),
    /// The turns have random lengths with this mean.
    UnevenTurns(f64),
    /// The first plays alone, but for this many seconds of each minute.
    Bursts(f64),
}

#[derive(Debug)]
struct Pattern {
    teams: Vec<Team>,
    order: Order,
    rate: f64,
    write_share: f64,
    bytes: u64,
}

impl Pattern {
    fn draw(rng: &mut SmallRng) -> Self {
        let team = |rng: &mut SmallRng| Team {
            zone: rng.random_range(0..ZONES),
            sites: *[1, 1, 3, SITES].choose(rng).unwrap(),
            weight: rng.random_range(0.1..1.0),
        };
        let teams = (0..*[2, 2, 3, 7].choose(rng).unwrap()).map(|_| team(rng)).collect();
        let turn_s = 0.5 * 120f64.powf(rng.random());
        let burst_s = rng.random_range(0.5..10.0);
        let orders = [
            Order::Mixed,
            Order::Turns(turn_s),
            Order::UnevenTurns(turn_s),
            Order::Bursts(burst_s),
        ];
        Self {
            teams,
            order: *orders.choose(rng).unwrap(),
            rate: 50f64.powf(rng.random()),
            write_share: *[0.5, 1.0].choose(rng).unwrap(),
            bytes: *[SMALL, SMALL, 5 << 20, LARGE].choose(rng).unwrap(),
        }
    }

    fn requests(&self, seconds: f64, rng: &mut SmallRng) -> Vec<Request> {
        let (mut turn, mut ends_s) = (0, 0.0);
        draw((self.rate, seconds, self.write_share), rng, |at_s, rng| {
            let number = match self.order {
                Order::Mixed => {
                    return self.teams.choose_weighted(rng, |it| it.weight).unwrap().site(rng);
                }
                Order::Turns(turn_s) => (at_s / turn_s) as usize,
                Order::UnevenTurns(mean_s) => {
                    while ends_s <= at_s {
                        (turn, ends_s) =
                            (turn + 1, ends_s - (1.0 - rng.random::<f64>()).ln() * mean_s);
                    }
                    turn
                }
                Order::Bursts(burst_s) => usize::from(at_s % 60.0 > 60.0 - burst_s),
            };
            self.teams[number % self.teams.len()].site(rng)
        })
    }
}

#[test]
fn following_is_never_much_worse_than_staying_or_than_the_best_fixed_place() {
    let model = Model::new();
    let mut sums = [0.0; 2];
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let pattern = Pattern::draw(rng);
        let requests = pattern.requests(1200.0, rng);
        let first = pattern.teams.choose(rng).unwrap().site(rng);
        let cost_ms = model.follow(&requests, first, pattern.bytes).cost_ms;
        // Nobody can find the best place for nothing. This is about three moves, with their evidence.
        let learning_ms = 3.0 * 100.0 * (10 + (pattern.bytes >> 20)) as f64;
        let yardsticks = [stay(&requests, first), best_fixed(&requests)];
        let ratios = yardsticks.map(|it| cost_ms / (it + learning_ms));
        assert!(ratios.iter().all(|it| *it < 1.75), "{ratios:?} for seed {seed}: {pattern:?}");
        sums = [sums[0] + ratios[0], sums[1] + ratios[1]];
    }
    assert!(sums[0] < 700.0 && sums[1] < 900.0, "on average it must beat both: {sums:?}");
}

/// The zones that a partition at site 0 goes to in a minute of ten writes a second. A `share` of them
/// come from all the sites of zone `many`, and the rest from one site of the other zone.
fn zones_visited(model: &Model, many: u16, share: f64, seed: u64) -> Vec<u16> {
    let requests = draw((10.0, 60.0, 1.0), &mut SmallRng::seed_from_u64(seed), |_, rng| {
        let is_many = rng.random_bool(share);
        if is_many { many * SITES + rng.random_range(0..SITES) } else { (1 - many) * SITES }
    });
    let moves = model.follow(&requests, 0, SMALL).moves;
    let mut zones: Vec<_> = [0].into_iter().chain(moves.iter().map(|it| it.1 / SITES)).collect();
    zones.dedup();
    zones
}

#[test]
fn a_majority_at_many_sites_keeps_a_partition_and_draws_one() {
    let model = Model::new();
    let count = |many, share, zones: &[u16]| {
        (0..500).filter(|seed| zones_visited(&model, many, share, *seed) == zones).count()
    };
    assert_eq!([count(0, 0.65, &[0]), count(1, 0.7, &[0, 1])], [500; 2]);
}

/// Two players in two zones write ten times a second for ten minutes. Gives the share of the cost of
/// staying that following has, and the moves.
fn take_turns(turn_s: f64, bytes: u64) -> (f64, usize) {
    let write = |number| {
        let at_s = f64::from(number) / 10.0;
        Request { at_s, site: (at_s / turn_s) as u16 % 2 * SITES, is_write: true }
    };
    let requests: Vec<_> = (0..6000).map(write).collect();
    let outcome = Model::new().follow(&requests, 0, bytes);
    (outcome.cost_ms / stay(&requests, 0), outcome.moves.len())
}

#[test]
fn turns_are_followed_only_if_they_are_long_for_the_partitions_size() {
    for (turn_s, bytes) in [(2.0, SMALL), (3.1, SMALL), (5.0, LARGE), (10.0, LARGE)] {
        let (cost, moves) = take_turns(turn_s, bytes);
        assert!(cost < 1.1 && moves <= 8, "{cost} and {moves} moves, with turns of {turn_s} s");
    }
    for (turn_s, bytes) in [(5.0, SMALL), (60.0, LARGE)] {
        let (cost, _) = take_turns(turn_s, bytes);
        assert!(cost < 0.8, "{cost}, with turns of {turn_s} s");
    }
}

/// The p99 of the seconds that it takes to follow a commuter, who stays 15 to 60 s at each site. One move
/// in ten is to another zone, and one request in fifty is a visitor's.
fn seconds_to_follow(rate: f64) -> f64 {
    let (model, mut waits) = (Model::new(), Vec::new());
    for seed in 0..1000 {
        let (mut stays, mut ends_s) = (vec![(0.0, 0)], 30.0);
        let requests = draw((rate, 600.0, 0.5), &mut SmallRng::seed_from_u64(seed), |at_s, rng| {
            let here = stays[stays.len() - 1].1;
            let far = (here + rng.random_range(1..ZONES) * SITES) % (ZONES * SITES);
            if at_s >= ends_s {
                let near = here - here % SITES + (here % SITES + rng.random_range(1..3)) % 3;
                stays.push((ends_s, if rng.random_bool(0.1) { far } else { near }));
                ends_s += rng.random_range(15.0..60.0);
            }
            if rng.random_bool(0.02) { far } else { stays[stays.len() - 1].1 }
        });
        let moves = model.follow(&requests, 0, SMALL).moves;
        waits.extend(stays[1..stays.len() - 1].iter().map(|(from_s, site)| {
            let arrival = moves.iter().find(|it| it.0 > *from_s && it.1 == *site);
            arrival.map_or(f64::INFINITY, |it| it.0 - from_s)
        }));
    }
    waits.sort_by(f64::total_cmp);
    waits[waits.len() * 99 / 100]
}

/// At one a second, the p99 of the wait for three random requests is itself 8.4 s.
#[test]
fn a_commuter_is_followed_after_about_three_requests() {
    let [slow, quick] = [1.0, 2.0].map(seconds_to_follow);
    assert!(slow < 11.0 && quick < 6.0, "{slow} and {quick} s");
}

/// The players stay at site 0, and two other zones each send one request in a hundred.
#[test]
fn visitors_keep_a_partition_abroad_for_next_to_no_time() {
    let (model, mut abroad_s) = (Model::new(), 0.0);
    for seed in 0..2000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let visitor = |rng: &mut SmallRng| rng.random_range(1..3) * SITES;
        let origin = |_, rng: &mut SmallRng| if rng.random_bool(0.02) { visitor(rng) } else { 0 };
        let mut moves = model.follow(&draw((1.0, 3600.0, 0.5), rng, origin), 0, SMALL).moves;
        moves.push((3600.0, 0));
        abroad_s +=
            moves.windows(2).filter(|it| it[0].1 != 0).map(|it| it[1].0 - it[0].0).sum::<f64>();
    }
    assert!(abroad_s < 10.0, "{abroad_s} s in 2,000 hours");
}

#[test]
fn a_partition_whose_visitor_has_gone_comes_back_as_quickly_as_it_left() {
    let write = |(at_s, site): (u8, u16)| Request { at_s: at_s.into(), site, is_write: true };
    let requests = Vec::from_iter((0..).zip([SITES, SITES, SITES, 0, 0, 0, 0]).map(write));
    let moves = Model::new().follow(&requests, 0, SMALL).moves;
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.1)), [SITES, 0]);
}

#[test]
fn an_even_split_seldom_moves_a_partition_more_than_twice_in_ten_minutes() {
    let model = Model::new();
    let moves = |seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let requests = draw((1.0, 600.0, 0.5), rng, |_, rng| rng.random_range(0..2) * SITES);
        model.follow(&requests, 0, SMALL).moves.len()
    };
    let restless = (0..2000).filter(|seed| moves(*seed) > 2).count();
    assert!(restless <= 10, "{restless} of 2,000");
}

/// A player at site 1 writes every 2 s, and the leader at site 0 cannot go there. Whenever that ends, or
/// the player moves on to site 2, the leader must not be slower to follow for having waited.
#[test]
fn a_move_that_was_refused_delays_no_other() {
    let known = knowledge(0);
    for (refused, then) in (3..40).flat_map(|it| [(it, SiteId(1)), (it, SiteId(2))]) {
        let mut demand = Demand::new(Instant(0));
        let mut write = |number: u64, site| {
            demand.record(site, true, (|| SMALL, || false), known.view(Instant(number * 2_000_000)))
        };
        assert!((0..refused).filter_map(|it| write(it, SiteId(1))).count() > 0);
        let has_followed = (refused..refused + 3).any(|it| write(it, then) == Some(then));
        assert!(has_followed, "to {then:?}, after {refused} writes");
    }
}

/// The player at site 1 gives up waiting, spends a while at the leader's site, and comes back.
#[test]
fn a_move_that_was_refused_delays_no_later_one_to_the_same_site() {
    let (known, mut demand) = (knowledge(0), Demand::new(Instant(0)));
    let mut write = |number: u64, site| {
        demand.record(
            SiteId(site),
            true,
            (|| SMALL, || false),
            known.view(Instant(number * 1_000_000)),
        )
    };
    assert!((0..25).filter_map(|it| write(it, 1)).count() > 0);
    assert!((25..45).all(|it| write(it, 0).is_none()));
    assert!((45..53).any(|it| write(it, 1) == Some(SiteId(1))));
}

/// It followed a player to site 1, whose node then became slow and passed it to site 0.
#[test]
fn a_partition_that_was_driven_from_its_players_is_not_blamed_for_that() {
    let (known, mut demand) = (knowledge(0), Demand::new(Instant(0)));
    let site = Gain { has_followed: true, balance: 3, ..Gain::default() };
    let gains = Gains { site, ..Gains::default() };
    demand.inherit(gains, SiteId(1), Reason::Relieved, SMALL, known.view(Instant(0)));
    let write = |at_s: u64| {
        demand.record(SiteId(1), true, (|| SMALL, || false), known.view(Instant(at_s << 20)))
    };
    assert_eq!([0, 1, 2].map(write), [None, None, Some(SiteId(1))]);
}

/// A leader has just arrived at site 0. It gets one write from there and one from where the players go next.
#[test]
fn one_stray_write_does_not_keep_a_new_leader_from_following() {
    let known = knowledge(0);
    for next in [1, SITES].map(SiteId) {
        let mut demand = Demand::new(Instant(0));
        let mut write = |at_s: u64, site| {
            demand.record(site, true, (|| SMALL, || false), known.view(Instant(at_s << 20)))
        };
        assert_eq!([write(0, next), write(1, SiteId(0))], [None; 2]);
        assert_eq!([3, 5, 7].map(|at_s| write(at_s, next)), [None, None, Some(next)]);
    }
}

#[test]
fn a_large_partition_follows_as_soon_as_a_small_one_to_a_neighbour_that_has_a_copy() {
    let known = knowledge(0);
    let writes_to_follow = |(site, has_copy)| {
        let mut demand = Demand::new(Instant(0));
        (1..).find(|at_s: &u64| {
            let view = known.view(Instant(at_s << 20));
            demand.record(SiteId(site), true, (|| LARGE, || has_copy), view).is_some()
        })
    };
    assert_eq!([(1, true), (1, false), (SITES, true)].map(writes_to_follow), [3, 53, 53].map(Some));
}

#[test]
fn an_idle_leaders_demand_is_small() {
    assert!(size_of::<Demand>() <= 80, "{}", size_of::<Demand>());
}
