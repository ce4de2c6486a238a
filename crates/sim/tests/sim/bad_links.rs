//! A link that fails between two zones or two sites is routed round, and deposes nobody.

use std::time::Duration;

use edgeward_node::{Answer, Failure, Operation};
use edgeward_sim::{BadLink, Cluster, Harm, Nodes, Plan, Rare, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const PARTITIONS: usize = 12;
const FAILURES: [(Way, (usize, u64, u64)); 4] = [
    (Way::Out, (1, 25_000, 0)),
    (Way::In, (1, 25_000, 0)),
    (Way::Both, (1, 25_000, 0)),
    (Way::Both, (8, 800, 1700)),
];

/// Half of the partitions are `regional`, and the nodes of two zones lead them in turn.
fn cluster(mesh_limit: usize) -> Result<Cluster, Violation> {
    let tolerances = [Tolerance::REGIONAL, Tolerance::LOCAL].repeat(PARTITIONS / 2);
    let mut plan = Plan::calm([6, 3, 1], &tolerances);
    (plan.settings.placement.follow, plan.settings.mesh_limit) = (false, mesh_limit);
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..PARTITIONS {
        cluster.put(partition)?;
        cluster.move_to(partition, NodeId(partition as u16 / 2))?;
    }
    cluster.settle()?;
    cluster.wait(5000)?;
    Ok(cluster)
}

fn changes(cluster: &Cluster) -> [u64; 2] {
    [Rare::Reelected, Rare::Repaired].map(|it| cluster.tally().get(it))
}

fn survive(mesh_limit: usize, ends: fn(&Cluster) -> (Nodes, Nodes)) -> Result<(), Violation> {
    for (way, outages) in FAILURES {
        let mut cluster = cluster(mesh_limit)?;
        let (link, before) = (BadLink { ends: ends(&cluster), way, outages }, changes(&cluster));
        let slowest_ms = cluster.write_across(link)?;
        assert!(slowest_ms < 650, "a write took {slowest_ms} ms across {link:?}");
        assert_eq!(changes(&cluster), before, "{link:?}");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

fn zones(cluster: &Cluster) -> (Nodes, Nodes) {
    (cluster.zone(ZoneId(0)), cluster.zone(ZoneId(1)))
}

#[test]
fn a_bad_link_between_zones_costs_a_detour() -> Result<(), Violation> {
    survive(96, zones)
}

#[test]
fn a_bad_link_between_zones_costs_a_detour_when_strangers_use_gateways() -> Result<(), Violation> {
    survive(0, zones)
}

#[test]
fn a_zone_that_hears_of_a_catalog_and_cannot_ask_for_it_admits_clients() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let mute = cluster.zone(ZoneId(2));
    cluster.inflict(Harm::Cut(cluster.all() - mute, Way::Out).on(mute));
    cluster.wait(3000)?;
    cluster.add_keyspace(Tolerance::LOCAL)?;
    cluster.wait(30_000)?;
    assert!(mute.iter().all(|it| !cluster.node(it).expect("it runs").status().lacks_catalog));
    Ok(())
}

/// No sentry guards the way between distant zones, and its heartbeats are seconds apart.
#[test]
fn a_visitors_write_finds_out_that_a_resting_exit_or_gateway_has_died() -> Result<(), Violation> {
    let (leader, visitor) = (NodeId(0), NodeId(15));
    for victim in [1, 2, 16, 17].map(NodeId) {
        let mut plan = Plan::calm([6, 3, 1], &[Tolerance::LOCAL]);
        (plan.settings.placement.follow, plan.settings.mesh_limit) = (false, 0);
        let mut cluster = Cluster::start(plan)?;
        cluster.put(0)?;
        cluster.move_to(0, leader)?;
        cluster.try_put(visitor, 0)?.expect("all are well");
        cluster.wait(40_000)?;
        cluster.inflict(Harm::Pause.on(victim));
        let began_ms = cluster.now_ms();
        let answer = cluster.try_put(visitor, 0)?;
        let took_ms = cluster.now_ms() - began_ms;
        assert!(answer.is_ok() && took_ms < 900, "without {victim}: {answer:?} in {took_ms} ms");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// With three nodes at each site, two are spare. They have no sentry, so no frame may depend on them.
#[test]
fn a_visitors_write_does_not_wait_for_spare_nodes_that_have_just_died() -> Result<(), Violation> {
    let (leader, visitor) = (NodeId(0), NodeId(46));
    let mut plan = Plan::calm([6, 3, 3], &[Tolerance::LOCAL]);
    (plan.settings.placement.follow, plan.settings.mesh_limit) = (false, 0);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, leader)?;
    cluster.try_put(visitor, 0)?.expect("all are well");
    cluster.wait(40_000)?;
    for spare in [2, 4, 5, 7, 8, 47, 49, 50, 52, 53] {
        cluster.inflict(Harm::Pause.on(NodeId(spare)));
    }
    let began_ms = cluster.now_ms();
    let answer = cluster.try_put(visitor, 0)?;
    let took_ms = cluster.now_ms() - began_ms;
    assert!(answer.is_ok() && took_ms < 400, "{answer:?} in {took_ms} ms");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_bad_link_between_sites_costs_a_detour() -> Result<(), Violation> {
    survive(96, |_| (NodeId(0).into(), NodeId(1).into()))
}

#[test]
fn a_partition_moves_across_a_bad_link() -> Result<(), Violation> {
    let mut cluster = cluster(96)?;
    let ((near, far), before) = (zones(&cluster), cluster.tally().get(Rare::Reelected));
    cluster.inflict(Harm::Cut(far, Way::Both).on(near));
    for partition in 0..6 {
        cluster.start_move(partition, NodeId(3));
    }
    cluster.wait(3000)?;
    assert!((0..6).all(|partition| cluster.leader(partition) == Some(NodeId(3))));
    assert_eq!(cluster.tally().get(Rare::Reelected), before);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_second_zone_is_given_up_only_if_its_detour_lasts_and_is_taken_back_afterwards()
-> Result<(), Violation> {
    let mut cluster = cluster(96)?;
    let (near, far) = zones(&cluster);
    let is_second = |cluster: &Cluster| !(cluster.holders(0) & far).is_empty();
    cluster.inflict(Harm::Cut(far, Way::Both).on(near));
    cluster.wait(55_000)?;
    assert!(is_second(&cluster));
    cluster.wait(15_000)?;
    assert!(!is_second(&cluster));
    cluster.heal();
    cluster.wait(20_000)?;
    assert!(is_second(&cluster));
    cluster.finish()
}

/// A detour that is found a moment too late looks like this, and so does a pause of the leader.
#[test]
fn a_false_alarm_does_not_make_a_move_fail() -> Result<(), Violation> {
    let mut cluster = cluster(96)?;
    let (_, far) = zones(&cluster);
    cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(far), 400);
    cluster.wait(700)?;
    let moved = cluster.ask(NodeId(0), 1, Operation::Move { site: "z1-s0".into(), id: None })?;
    assert!(moved.is_ok(), "{moved:?}");
    cluster.finish()
}

/// The leader takes the transferee for down until the detour works, which on a busy machine may be late.
#[test]
fn a_detour_that_is_found_late_fails_no_move_and_no_creation() -> Result<(), Violation> {
    let moving = |site: &str| Operation::Move { site: site.into(), id: None };
    let creating = Operation::Create { site: "z0-s1".into() };
    let mut failures = Vec::new();
    for (partition, operation, to, late_ms) in
        [(0, moving("z0-s1"), 1, 250), (1, creating, 1, 250), (0, moving("z1-s0"), 3, 300)]
    {
        for asked_after_ms in [0, 100, 200] {
            let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]);
            plan.settings.placement.follow = false;
            let mut cluster = Cluster::start(plan)?;
            cluster.put(0)?;
            cluster.move_to(0, NodeId(0))?;
            cluster.settle()?;
            cluster.wait(5000)?;
            cluster.inflict(Harm::Cut(NodeId(0).into(), Way::Both).on(NodeId(to)));
            cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(NodeId(to)), late_ms);
            cluster.wait(asked_after_ms)?;
            if let Err(failure) = cluster.ask(NodeId(0), partition, operation.clone())? {
                failures.push((partition, to, asked_after_ms, failure));
            }
            cluster.heal();
            cluster.finish()?;
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
    Ok(())
}

#[test]
fn a_detour_goes_by_a_far_zone_if_the_near_ones_are_dark() -> Result<(), Violation> {
    let mut plan = Plan::calm([6, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(3))?;
    assert!(cluster.try_put(NodeId(0), 0)?.is_ok());
    for zone in 2..5 {
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(zone))));
    }
    cluster.wait(5000)?;
    let (home, far) = zones(&cluster);
    cluster.inflict(Harm::Cut(far, Way::Both).on(home));
    for _ in 0..10 {
        let answer = cluster.try_put(NodeId(0), 0)?;
        assert!(answer.is_ok(), "{answer:?}");
        cluster.wait(1000)?;
    }
    cluster.heal();
    cluster.finish()
}

/// While there is no way round, each end comes to probe once a second. A pause sets the two apart.
#[test]
fn a_detour_is_agreed_however_far_apart_its_ends_probe() -> Result<(), Violation> {
    let (leader, mut failures) = (NodeId(0), Vec::new());
    for (zones, far) in [(1, NodeId(2)), (3, NodeId(3))] {
        for apart_ms in [0, 250, 500, 750] {
            let mut plan = Plan::calm([zones, 3, 1], &[Tolerance { f_d: 0, f_z: 0 }]);
            plan.settings.placement.follow = false;
            plan.settings.placement.repair_after = Duration::from_secs(3600);
            let mut cluster = Cluster::start(plan)?;
            cluster.put(0)?;
            cluster.move_to(0, leader)?;
            cluster.settle()?;
            let near = if zones == 1 { leader.into() } else { cluster.zone(ZoneId(0)) };
            cluster.inflict(Harm::Cut(near, Way::Both).on(far));
            cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(far), 80_000);
            cluster.wait(6000 + apart_ms)?;
            cluster.inflict_for(Harm::Pause.on(far), 2000);
            cluster.wait(78_000)?;
            if let Err(failure) = cluster.try_put(far, 0)? {
                failures.push((far, apart_ms, failure));
            }
            cluster.heal();
            cluster.finish()?;
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
    Ok(())
}

/// Writes from the next zone. The only way round is by a third, whose nodes get one turn a second.
fn write_beside_a_starved_zone(
    cut_after_ms: Option<u64>,
    timeout_ms: u32,
) -> Result<Result<Answer, Failure>, Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    for node in cluster.zone(ZoneId(2)).iter() {
        cluster.inflict(Harm::Starve(1000).on(node));
        cluster.wait(37)?;
    }
    cluster.wait(10_000)?;
    if let Some(after_ms) = cut_after_ms {
        cluster.wait(after_ms)?;
        let (near, far) = zones(&cluster);
        cluster.inflict(Harm::Cut(far, Way::Both).on(near));
    }
    let put = cluster.draw_put(0);
    let answer = cluster.ask_within(timeout_ms, NodeId(3), 0, put)?;
    cluster.heal();
    cluster.finish().map(|()| answer)
}

#[test]
fn a_starved_zone_fails_no_write_between_two_others() -> Result<(), Violation> {
    write_beside_a_starved_zone(None, 2000)?.expect("it needs no detour");
    Ok(())
}

#[test]
fn a_write_that_has_the_time_waits_for_a_way_round_that_is_short_of_cpu() -> Result<(), Violation> {
    for phase_ms in (0..1000).step_by(100) {
        let answer = write_beside_a_starved_zone(Some(phase_ms), 20_000)?;
        assert!(answer.is_ok(), "{answer:?} with a cut after {phase_ms} ms");
    }
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the detour came too late")]
    fn a_cut_link_fails_no_write_although_the_way_round_is_short_of_cpu() {
        for phase_ms in (0..1000).step_by(100) {
            write_beside_a_starved_zone(Some(phase_ms), 2000)
                .unwrap()
                .expect("the detour came too late");
        }
    }
}

#[test]
fn any_zone_that_both_ends_reach_serves_as_a_detour() -> Result<(), Violation> {
    for (far, spared) in [(0, 6), (3, 0), (3, 6), (6, 0), (0, 3), (1, 5)] {
        let mut cluster = Cluster::start(Plan::calm([7, 3, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        let (far, spared) = (cluster.zone(ZoneId(far)), cluster.zone(ZoneId(spared)));
        cluster.inflict(Harm::Cut(cluster.all() - far - spared, Way::Both).on(far));
        cluster.wait(30_000)?;
        for node in far.iter() {
            let peers = cluster.node(node).expect("it runs").status().peers;
            assert!(peers.iter().all(|it| it.is_up), "{node}, by {spared:?}: {peers:?}");
        }
    }
    Ok(())
}
