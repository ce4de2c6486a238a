//! A rolling restart fails no request and needs no election, on a clock that no busy machine slows.

use edgeward_node::{Failure, Level, Phase};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const PARTITIONS: usize = 24;

/// Takes each node as soon as the one before serves, and so before that one has caught up.
fn restart_every_node(seed: u64) -> Result<(), Violation> {
    let tolerances = [Tolerance::LOCAL, Tolerance::REGIONAL].repeat(PARTITIONS / 2);
    let shape = [3, 3, 1 + seed as usize % 2];
    let mut plan = Plan::calm(shape, &tolerances);
    plan.seed = seed;
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let mut turn = 0;
    for node in cluster.all().iter() {
        let others: Vec<_> = (cluster.all() - node).iter().collect();
        let mut write = |cluster: &mut Cluster| {
            turn += 1;
            let answer = cluster.try_put(others[turn % others.len()], turn * 7 % PARTITIONS)?;
            assert!(answer.is_ok(), "seed {seed}, while {node} restarts: {answer:?}");
            Ok::<_, Violation>(())
        };
        cluster.inflict(Harm::Leave.on(node));
        while cluster.node(node).is_some() {
            write(&mut cluster)?;
        }
        (0..PARTITIONS).try_for_each(|_| write(&mut cluster))?;
        cluster.heal();
        while cluster.node(node).is_none_or(|it| *it.phase() != Phase::Serving) {
            cluster.wait(1)?;
        }
    }
    assert_eq!(cluster.tally().get(Rare::Reelected), 0, "seed {seed}");
    cluster.finish()
}

/// In seed 125 a write once went from one restarted member to the next, until it met a dead one.
#[test]
fn a_rolling_restart_fails_no_request() -> Result<(), Violation> {
    (0..8).chain([125]).try_for_each(restart_every_node)
}

#[test]
fn a_leader_that_stops_as_its_successor_starts_hands_off_to_the_new_run() -> Result<(), Violation> {
    for seed in 0..16 {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
        plan.seed = seed;
        let mut cluster = Cluster::start(plan)?;
        cluster.put(0)?;
        cluster.settle()?;
        for node in cluster.all().iter() {
            cluster.inflict(Harm::Leave.on(node));
            cluster.wait(2000)?;
            cluster.heal();
            while cluster.node(node).is_none_or(|it| *it.phase() != Phase::Serving) {
                cluster.wait(1)?;
            }
        }
        assert_eq!(cluster.tally().get(Rare::Reelected), 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_member_that_stalls_while_another_restarts_fails_no_request() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has settled");
    let followers = Vec::from_iter((cluster.all() - leader).iter());
    cluster.inflict(Harm::Leave.on(followers[0]));
    cluster.wait(2000)?;
    cluster.inflict_for(Harm::Pause.on(followers[1]), 350);
    cluster.wait(200)?;
    cluster.try_put(leader, 0)?.expect("the stall ends in time");
    cluster.heal();
    cluster.finish()
}

/// Its clients come on streams that were idle, and would otherwise be refused as a spike.
#[test]
fn the_neighbours_of_a_stopping_node_expect_its_load() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.wait(5000)?;
    let leader = cluster.leader(0).expect("it has one");
    let recovering = |cluster: &Cluster| {
        let nodes = (cluster.all() - leader).iter().filter_map(|it| cluster.node(it));
        nodes.filter(|node| node.window().1).count()
    };
    assert_eq!(recovering(&cluster), 0);
    cluster.inflict(Harm::Leave.on(leader));
    cluster.wait(200)?;
    assert_eq!(recovering(&cluster), 2);
    cluster.wait(10_000)?;
    assert_eq!(recovering(&cluster), 0);
    cluster.heal();
    cluster.finish()
}

/// As on an overloaded host, a node of the last zone waits for its disk for a second and a half.
/// It may refuse only while it has stepped aside, and its neighbour must then serve.
/// The story is first run with no stall, and must then fail nothing.
fn write_while_a_bystander_stalls(
    story: fn() -> Result<Cluster, Violation>,
) -> Result<(), Violation> {
    let bystander = NodeId(7);
    for (does_stall, who) in [(false, "a sound node"), (true, "a bystander")] {
        let mut cluster = story()?;
        if does_stall {
            cluster.inflict_for(Harm::StalledDisk.on(bystander), 1500);
        }
        for _ in 0..20 {
            cluster.start_putting(bystander, 0);
            cluster.wait(100)?;
            let mut answer = cluster.try_put(bystander, 0)?;
            let is_aside = cluster.node(bystander).is_some_and(|it| it.status().disk_stalled);
            if does_stall && is_aside && matches!(answer, Err(Failure::NotServing)) {
                answer = cluster.try_put(NodeId(6), 0)?;
            }
            assert!(answer.is_ok(), "{who} refused: {answer:?}");
        }
    }
    Ok(())
}

fn three_zones() -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(8))?;
    cluster.settle().map(|()| cluster)
}

#[test]
fn a_rolling_restart_leaves_only_a_stalled_node_refusing() {
    let story = || {
        let mut cluster = three_zones()?;
        cluster.inflict_for(Harm::Leave.on(NodeId(2)), 5000);
        Ok(cluster)
    };
    write_while_a_bystander_stalls(story).unwrap();
}

#[test]
fn a_zones_return_leaves_only_a_stalled_node_refusing() {
    let story = || {
        let mut cluster = three_zones()?;
        let zone: edgeward_sim::Nodes = (0..3).map(NodeId).collect();
        cluster.inflict(Harm::PowerCut.on(zone));
        cluster.wait(25_000)?;
        cluster.heal();
        Ok(cluster)
    };
    write_while_a_bystander_stalls(story).unwrap();
}

#[test]
fn hosts_with_two_nodes_restart_in_turn_beside_a_dark_zone() -> Result<(), Violation> {
    roll_beside_a_dark_zone(Level::NEWEST)
}

#[test]
#[should_panic(expected = "is held up")]
fn open_bug_so_they_do_before_finalize() {
    roll_beside_a_dark_zone(Level::FOURTH).unwrap();
}

fn roll_beside_a_dark_zone(level: Level) -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 2], &[Tolerance::REGIONAL; 6]);
    plan.settings.limits.level = level;
    let mut cluster = Cluster::start(plan)?;
    let hosts = [0, 2, 4].map(|it| Nodes::from_iter([NodeId(it), NodeId(it + 1)]));
    cluster.name_hosts_by_site()?;
    (0..6).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(2))));
    cluster.wait(10_000)?;
    for host in hosts.repeat(2) {
        cluster.inflict_for(Harm::PowerCut.on(host), 1000);
        cluster.wait(10_000)?;
        for node in host.iter() {
            assert_eq!(
                cluster.node(node).expect("it runs").status().stats.at_risk.behind,
                0,
                "{node} is held up"
            );
        }
    }
    for partition in 0..6 {
        cluster.try_put(NodeId(0), partition)?.expect("two zones are whole");
    }
    cluster.heal();
    cluster.finish()
}
