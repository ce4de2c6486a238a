//! Which nodes a partition cannot spare, as `edgeward cluster can-stop` and a failing disk must know.

use std::collections::BTreeSet;

use edgeward_node::{Member, Status};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

use crate::damage::NODES;
use crate::health::with_a_large_partition;

fn status(cluster: &Cluster, node: NodeId) -> Status {
    cluster.node(node).expect("it runs").status()
}

fn needed(cluster: &Cluster) -> BTreeSet<NodeId> {
    cluster.all().iter().flat_map(|node| status(cluster, node).stats.at_risk.slack.needed).collect()
}

fn lags(cluster: &Cluster) -> bool {
    let log = |node| cluster.replica(node, 0).expect("it is a member").acceptor().log();
    log(NODES[2]).matched() < log(NODES[0]).commit()
}

/// The third node was cut off, so it has no debts. Its snapshot takes long.
fn with_a_laggard() -> Result<Cluster, Violation> {
    let mut cluster = with_a_large_partition(100_000)?;
    cluster.wait(6000)?;
    cluster.isolate(NODES[2]);
    (0..6).try_for_each(|_| cluster.enlarge(0, 100_000))?;
    cluster.wait(3000)?;
    cluster.heal();
    Ok(cluster)
}

#[test]
fn the_mates_of_a_member_that_was_cut_off_are_needed_until_it_has_caught_up()
-> Result<(), Violation> {
    let (mut cluster, mut checks) = (with_a_laggard()?, 0);
    while lags(&cluster) {
        assert!(needed(&cluster).contains(&NODES[1]), "at check {checks}");
        assert!(
            status(&cluster, NODES[0]).stats.at_risk.short_of_replicas > 0,
            "at check {checks}"
        );
        cluster.wait(50)?;
        checks += 1;
    }
    assert!(checks > 200, "it caught up too soon to tell, after {checks} checks");
    cluster.wait_until(|it| needed(it).is_empty())?;
    cluster.finish()
}

#[test]
fn a_failing_disk_is_kept_until_a_mate_that_lags_has_caught_up() -> Result<(), Violation> {
    let mut cluster = with_a_laggard()?;
    cluster.condemn(NODES[1]);
    let is_replaced = |it: Status| it.member != Member::founding(NODES[1]);
    while lags(&cluster) {
        let is_kept = cluster.node(NODES[1]).is_some_and(|node| !is_replaced(node.status()));
        assert!(is_kept, "the leader was left with the only copy");
        cluster.wait(200)?;
    }
    cluster.wait_until(|it| it.node(NODES[1]).is_some_and(|node| is_replaced(node.status())))?;
    cluster.finish()
}

#[test]
fn a_failing_disk_in_a_group_of_five_is_kept_while_two_mates_lag() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 5, 1], &[Tolerance { f_d: 2, f_z: 0 }]);
    plan.partitions[0].is_large = true;
    (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (100_000, 0);
    plan.settings.placement.follow = false;
    let (mut cluster, failing, laggards) = (Cluster::start(plan)?, NodeId(1), [3, 4].map(NodeId));
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.fill(0, cluster.site_of(NodeId(0)))?;
    cluster.settle()?;
    cluster.wait(7000)?;
    laggards.into_iter().for_each(|node| cluster.isolate(node));
    (0..6).try_for_each(|_| cluster.enlarge(0, 100_000))?;
    cluster.wait(3000)?;
    cluster.heal();
    cluster.condemn(failing);
    let both_lag = |it: &Cluster| {
        let log = |node| it.replica(node, 0).expect("it is a member").acceptor().log();
        laggards.iter().all(|node| log(*node).matched() < log(NodeId(0)).commit())
    };
    let disk = |it: &Cluster| it.node(failing).map(|node| node.status().member);
    let mut checks = 0;
    while both_lag(&cluster) {
        assert_eq!(disk(&cluster), Some(Member::founding(failing)), "two copies of five were left");
        cluster.wait(200)?;
        checks += 1;
    }
    assert!(checks > 40, "they caught up too soon to tell, after {checks} checks");
    // The snapshots are slow, and take longer than `wait_until` allows.
    for _ in 0..120 {
        if disk(&cluster) == Some(Member::founding(failing)) {
            cluster.wait(1000)?;
        }
    }
    cluster.wait_until(|it| disk(it).is_some_and(|it| it != Member::founding(failing)))?;
    cluster.finish()
}

#[test]
fn the_mates_of_a_member_that_is_low_on_room_are_needed() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.inflict(Harm::InReserve.on(NODES[1]));
    cluster.wait(2000)?;
    assert_eq!(needed(&cluster), [NODES[0], NODES[2]].into());
    cluster.heal();
    cluster.wait(2000)?;
    assert_eq!(needed(&cluster), BTreeSet::new());
    cluster.finish()
}

#[test]
fn a_member_that_is_low_on_room_is_needed_for_its_vote() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.inflict(Harm::InReserve.on(NODES[1]));
    cluster.inflict(Harm::Pause.on(NODES[2]));
    cluster.wait(3000)?;
    assert_eq!(needed(&cluster), [NODES[0], NODES[1]].into());
    Ok(())
}

#[test]
fn a_node_is_isolated_only_if_it_hears_nobody_and_can_serve_nothing() -> Result<(), Violation> {
    let tolerances = [Tolerance::LOCAL, Tolerance { f_d: 0, f_z: 0 }];
    let mut plan = Plan::calm([3, 3, 1], &tolerances);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    (0..2).try_for_each(|partition| cluster.put(partition))?;
    cluster.move_to(1, NODES[1])?;
    cluster.settle()?;
    let cases = [
        (cluster.zone(ZoneId(0)), (false, false)),
        (NODES[0].into(), (true, true)),
        (NODES[1].into(), (false, true)),
    ];
    for (nodes, expected) in cases {
        cluster.isolate(nodes);
        cluster.wait(3000)?;
        for node in cluster.all().iter() {
            let status = status(&cluster, node);
            let expected = if nodes.contains(node) { expected } else { (false, false) };
            assert_eq!((status.is_isolated(), status.is_cut_off()), expected, "{node}");
        }
        cluster.heal();
        cluster.settle()?;
    }
    cluster.finish()
}

#[test]
fn the_nodes_of_a_site_that_has_lost_its_uplink_say_so() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([2, 3, 3], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let site = edgeward_sim::Nodes::from_iter(NODES[..3].iter().copied());
    for (is_cut, wait_ms) in [(true, 1000), (false, 3000)] {
        if is_cut {
            cluster.isolate(site);
        } else {
            cluster.heal();
        }
        cluster.wait(wait_ms)?;
        for node in cluster.all().iter() {
            let status = status(&cluster, node);
            let expected = (false, is_cut && site.contains(node));
            assert_eq!((status.is_isolated(), status.is_cut_off()), expected, "{node}");
        }
    }
    cluster.finish()
}

fn with_a_failing_disk() -> Result<Cluster, Violation> {
    let mut cluster = with_a_large_partition(100_000)?;
    cluster.wait(6000)?;
    cluster.condemn(NODES[1]);
    Ok(cluster)
}

fn is_kept(cluster: &Cluster) -> bool {
    cluster.node(NODES[1]).is_some_and(|it| it.status().member == Member::founding(NODES[1]))
}

/// First runs show when the disk stops voting, and when it is given up. In the others, the third node misses a write just before.
#[test]
fn a_failing_disk_is_kept_if_a_mate_has_only_just_begun_to_lag() -> Result<(), Violation> {
    let mut first = with_a_failing_disk()?;
    first.wait_until(|it| it.node(NODES[1]).is_none_or(|it| !it.takes_requests()))?;
    let stops_ms = first.now_ms();
    first.wait_until(|it| !is_kept(it))?;
    for end_ms in [stops_ms, first.now_ms()] {
        for before_ms in [20, 50, 200] {
            let mut cluster = with_a_failing_disk()?;
            cluster.wait(end_ms - before_ms - cluster.now_ms())?;
            cluster.isolate(NODES[2]);
            let has_write = cluster.try_put(NODES[0], 0)?.is_ok() && is_kept(&cluster);
            cluster.wait(5000)?;
            assert!(!has_write || is_kept(&cluster), "the leader was left with the only copy");
            assert!(end_ms > stops_ms || has_write && cluster.try_put(NODES[0], 0)?.is_ok());
        }
    }
    Ok(())
}
