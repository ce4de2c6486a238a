//! The plans of the real scenario files have the shape that the workload's description promises.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use edgeward_link::Place;

use super::*;
use crate::map;

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn plan_of(path: &Path, seed: u64) -> Plan {
    let scenario = Scenario::read(path, &[]).unwrap();
    let topology = map::topology_on(&scenario.cluster, &["localhost".parse().unwrap()]).unwrap();
    Plan::draw(scenario, seed, topology).unwrap()
}

fn plan(name: &str) -> Plan {
    plan_of(&folder().join(name).with_extension("toml"), 1)
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() <= tolerance, "{actual} is not near {expected}");
}

#[test]
fn every_scenario_gives_every_machine_the_same_plan() {
    for entry in folder().read_dir().unwrap() {
        let path = entry.unwrap().path();
        let (ours, theirs) = (plan_of(&path, 5), plan_of(&path, 5));
        assert_eq!(path.file_stem().unwrap(), ours.scenario.name.as_str());
        assert!(ours.partitions == theirs.partitions && ours.episodes == theirs.episodes);
        for episode in &ours.episodes {
            ours.rules_at(episode.during.start, |_| 0).check(&ours.topology).unwrap();
        }
    }
}

#[test]
fn only_a_site_that_would_fill_a_thread_gets_more_clients() {
    let clients = |writes_per_s: u32| {
        let overrides = [format!("load.writes_per_s={writes_per_s}")];
        let scenario = Scenario::read(&folder().join("peak.toml"), &overrides).unwrap();
        let topology = map::topology_on(&scenario.cluster, &["localhost".parse().unwrap()]);
        let plan = Plan::draw(scenario, 1, topology.unwrap()).unwrap();
        let mut used = BTreeSet::new();
        used.extend(plan.numbers().map(|number| plan.client_index_of(number, SiteId(0))));
        assert_eq!(used, (0..plan.clients_at(SiteId(0))).collect());
        [0, 1].map(|site| plan.clients_at(SiteId(site)))
    };
    assert_eq!([50_000, 220_000].map(clients), [[1, 1], [3, 1]]);
}

#[test]
fn the_city_keeps_its_skew_through_a_rush_hour() {
    let plan = plan("rush-hour");
    let mut rates: Vec<_> = plan.partitions.iter().map(|it| it.writes_per_s).collect();
    rates.sort_by(|a, b| b.total_cmp(a));
    assert_eq!(rates[0], 5000.0);
    assert_near(rates.iter().sum(), 50_000.0, 0.001);
    assert_near(rates[..225].iter().sum(), 12_500.0, 0.01);
    for at_us in [0, plan.measured.end] {
        let at_first_site = plan.partitions[1..].iter().filter(|it| it.home_at(at_us) == SiteId(0));
        let load = 5000.0 + at_first_site.map(|it| it.writes_per_s).sum::<f64>();
        assert_near(load, 3.0 * 50_000.0 / 18.0, 0.1);
    }
}

#[test]
fn a_stadium_fills_from_the_next_zone_and_its_players_stay_when_their_host_dies() {
    let plan = plan("stadium");
    for number in plan.numbers() {
        let [stay] = &plan.stays(number)[..] else { panic!("partition {number}") };
        assert_eq!(plan.zone_of(plan.partition(number).first_home), ZoneId(1));
        assert!(stay.site == SiteId(0) && stay.during.start <= 60 * SECOND_US);
        assert_eq!(stay.during.end, plan.measured.end);
    }
    assert_near(plan.partitions.iter().map(|it| it.writes_per_s).sum(), 100_000.0, 0.001);
    assert_eq!(plan.outages[0].zone(&plan), ZoneId(0));
}

#[test]
fn a_rush_hour_has_all_its_moves_in_their_shares() {
    let plan = plan("rush-hour");
    let moves: Vec<_> = plan.partitions.iter().flat_map(|it| &it.moves).collect();
    let share = |test: &dyn Fn(&Move) -> bool| {
        moves.iter().filter(|step| test(step)).count() as f64 / moves.len() as f64
    };
    assert_near(moves.len() as f64 / (plan.measured.end as f64 / 60e6), 30_000.0, 0.001);
    assert_near(share(&|step| plan.zone_of(step.from) != plan.zone_of(step.to)), 0.1, 0.1);
    assert_near(share(&|step| step.kind == MoveKind::Unasked), 0.2, 0.1);
    assert_near(share(&|step| matches!(step.kind, MoveKind::Racing { .. })), 0.05, 0.1);
}

#[test]
fn a_tour_takes_in_every_zone() {
    let plan = plan("creep");
    for partition in &plan.partitions {
        let zones: BTreeSet<_> = partition.moves.iter().map(|step| plan.zone_of(step.to)).collect();
        assert_eq!(zones.len(), 24);
        assert!(partition.moves.iter().all(|step| plan.measured.contains(&step.at_us)));
    }
}

#[test]
fn no_requests_come_from_a_dark_zone_and_regional_players_go_on() {
    let plan = plan("zone-loss");
    let at_us = plan.outages[0].during.start;
    for number in plan.numbers() {
        let stay = plan.stays(number).into_iter().find(|stay| stay.during.contains(&at_us));
        let partition = plan.partition(number);
        let waits =
            partition.class == Class::Local && plan.is_dark(partition.home_at(at_us), at_us);
        assert_eq!(stay.map(|stay| plan.is_dark(stay.site, at_us)), (!waits).then_some(false));
    }
}

#[test]
fn a_zone_that_is_cut_off_keeps_its_own_links_and_its_local_players() {
    let plan = plan("zone-cut");
    let at_us = plan.outages[0].during.start;
    for number in plan.numbers() {
        let (partition, stays) = (plan.partition(number), plan.stays(number));
        let site = stays.iter().find(|stay| stay.during.contains(&at_us)).unwrap().site;
        let stays_inside =
            partition.class == Class::Local && plan.is_dark(partition.home_at(at_us), at_us);
        assert_eq!(plan.is_dark(site, at_us), stays_inside);
    }
    let (rules, lost) = (plan.rules_at(at_us, |_| 0), plan.topology.zone(ZoneId(1)));
    let is_cut = |to| rules.path(&plan.topology, Place::Node(lost.nodes[0]), Place::Node(to)).cut;
    assert!(is_cut(NodeId(0)) && !is_cut(lost.nodes[8]));
}

#[test]
fn a_bad_link_fails_in_its_directions_and_spares_every_other() {
    let plan = plan("bad-link");
    let cut_pairs = |at_us| {
        let (rules, nodes) = (plan.rules_at(at_us, |_| 0), || plan.topology.nodes());
        let pairs = nodes().flat_map(|a| nodes().map(move |b| [a.id, b.id].map(Place::Node)));
        pairs.filter(|[a, b]| rules.path(&plan.topology, *a, *b).cut).count()
    };
    let starts = plan.scenario.faults.iter().map(|fault| fault.during(&plan.measured).start);
    assert_eq!(starts.clone().map(cut_pairs).collect::<Vec<_>>(), [9, 18, 18, 1, 2, 2]);
    let a_second_in = starts.map(|at_us| cut_pairs(at_us + SECOND_US));
    assert_eq!(a_second_in.collect::<Vec<_>>(), [9, 18, 0, 1, 2, 0]);
}

#[test]
fn a_fault_of_one_node_strikes_the_top_leader_as_it_begins() {
    let plan = plan("slow-node");
    let victims = &plan.episodes[0].victims;
    assert_eq!(victims.choose(|node| u64::from(node == NodeId(1))), [NodeId(1)]);
    assert_eq!(victims.choose(|node| u64::from(node == NodeId(2))), [NodeId(1)]);
}

#[test]
fn chaos_deals_every_kind_of_trouble() {
    let plan = plan("chaos");
    let kinds: BTreeSet<_> = plan.episodes.iter().map(|it| it.label.split(' ').next()).collect();
    assert_eq!(kinds.len(), 14);
}

#[test]
fn only_a_dark_zones_own_local_partitions_are_lost_with_it() {
    let plan = plan("zone-loss");
    let (outage, mut left_behind) = (&plan.outages[0], 0);
    let Range { start, end } = outage.during;
    for number in plan.numbers() {
        let partition = plan.partition(number);
        let is_lost = |from, to| plan.is_lost_with_its_zone(number, &(from..to));
        let was_there = |at_us| plan.zone_of(partition.home_at(at_us)) == outage.zone(&plan);
        assert!(!is_lost(0, start - 1) && !is_lost(end, end + 1));
        match partition.class {
            Class::Regional => assert!(!is_lost(start, end)),
            Class::Local if was_there(start) => assert!(is_lost(start - 1, start)),
            Class::Local if is_lost(start, end) => {
                let left = partition.moves.iter().filter(|it| was_there(it.at_us - 1));
                assert!(start - left.map(|it| it.at_us).max().unwrap() <= FOLLOW_LIMIT_US);
                left_behind += 1;
            }
            Class::Local => {}
        }
    }
    assert!((1..20).contains(&left_behind), "{left_behind}");
}
