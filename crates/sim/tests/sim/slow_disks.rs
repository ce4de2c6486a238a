//! Disks that take seconds for every sync, in one zone or in all.

use edgeward_node::{Address, Fate};
use edgeward_sim::{Cluster, Harm, Plan, Rare, Violation};
use edgeward_store::{Action, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const SLOW: ZoneId = ZoneId(0);

fn start(zones: usize, tolerances: &[Tolerance]) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([zones, 3, 1], tolerances);
    plan.directory_partitions = 8;
    Cluster::start(plan)
}

fn data_zones(cluster: &Cluster, partition: usize) -> Vec<ZoneId> {
    let leader = cluster.leader(partition).and_then(|it| cluster.replica(it, partition)?.leader());
    let groups = leader.expect("it has a leader").configuration().data_groups();
    groups.map(|group| cluster.zone_of(group[0].node)).collect()
}

/// Each node writes to the partition of its own number, twice a second.
fn write_for(cluster: &mut Cluster, seconds: u64) -> Result<(), Violation> {
    (0..2 * seconds).try_for_each(|_| {
        cluster.all().iter().for_each(|node| cluster.start_putting(node, node.index()));
        cluster.wait(500)
    })
}

#[test]
fn other_zones_do_without_a_slow_one_until_it_is_well() -> Result<(), Violation> {
    for (zones, sync_ms) in [(4, 4000), (3, 2000)] {
        let nodes = 3 * zones;
        let tolerances = [Tolerance::REGIONAL, Tolerance::LOCAL].map(|it| vec![it; nodes]).concat();
        let mut cluster = start(zones, &tolerances)?;
        write_for(&mut cluster, 2)?;
        assert!(data_zones(&cluster, 3).contains(&SLOW));
        cluster.inflict(Harm::DiskTime(sync_ms).on(cluster.zone(SLOW)));
        write_for(&mut cluster, 30)?;
        for node in (cluster.all() - cluster.zone(SLOW)).iter() {
            for partition in [0, node.index(), nodes + node.index()] {
                let answer = cluster.try_put(node, partition)?;
                assert!(answer.is_ok(), "{partition} at {node} of {zones} zones: {answer:?}");
            }
            cluster.wait(7000)?;
        }
        cluster.heal();
        cluster.wait(25_000)?;
        write_for(&mut cluster, 20)?;
        assert_eq!(data_zones(&cluster, 0)[0], SLOW);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn one_stall_of_a_zone_moves_nothing() -> Result<(), Violation> {
    let mut cluster = start(3, &[Tolerance::REGIONAL; 9])?;
    write_for(&mut cluster, 2)?;
    cluster.inflict_for(Harm::StalledDisk.on(cluster.zone(SLOW)), 4000);
    write_for(&mut cluster, 1)?;
    for _ in 0..60 {
        cluster.wait(500)?;
        assert!(data_zones(&cluster, 3).contains(&SLOW));
    }
    cluster.finish()
}

#[test]
fn when_all_disks_are_slow_nothing_moves_and_partitions_are_created() -> Result<(), Violation> {
    let tolerances = [vec![Tolerance::REGIONAL; 10], vec![Tolerance::LOCAL; 2]].concat();
    let mut cluster = start(3, &tolerances)?;
    write_for(&mut cluster, 2)?;
    let places =
        |it: &Cluster| Vec::from_iter((0..9).map(|at| (it.leader(at), data_zones(it, at))));
    let before = places(&cluster);
    cluster.inflict(Harm::DiskTime(3000).on(cluster.all()));
    for second in 0..60 {
        if second >= 10 {
            (9..12).for_each(|new| cluster.start_putting(NodeId(0), new));
        }
        write_for(&mut cluster, 1)?;
        let is_slow = |node| cluster.node(node).is_some_and(|it| it.status().outliers.is_slow);
        assert!(!cluster.all().iter().any(is_slow), "a node is slow after {second} s");
    }
    assert_eq!(places(&cluster), before);
    assert_eq!(cluster.tally().get(Rare::CreationCancelled), 0);
    assert!((9..12).all(|new| !cluster.holders(new).is_empty()));
    cluster.heal();
    cluster.finish()
}

/// Three zones of this size, in which every node has replicas and nothing is written.
fn idle_zones(nodes: usize) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, nodes, 1], &[Tolerance::LOCAL; 24]))?;
    (0..21).try_for_each(|partition| cluster.put(partition).map(drop))?;
    cluster.settle()?;
    cluster.wait(5000).map(|()| cluster)
}

fn slow_nodes(cluster: &Cluster) -> Vec<NodeId> {
    let is_slow = |node: &NodeId| cluster.node(*node).is_some_and(|it| it.view().is_slow(*node));
    cluster.all().iter().filter(is_slow).collect()
}

/// Takes a step every 100 ms.
fn check_equals(nodes: usize, sync_ms: u64, work: fn(&mut Cluster, u16)) -> Result<(), Violation> {
    let mut cluster = idle_zones(nodes)?;
    cluster.inflict(Harm::DiskTime(sync_ms).on(cluster.all()));
    for step in 0..300 {
        work(&mut cluster, step);
        cluster.wait(100)?;
        assert_eq!(slow_nodes(&cluster), [], "in step {step}, with syncs of {sync_ms} ms");
    }
    Ok(())
}

#[test]
fn a_node_that_syncs_alone_is_no_slower_than_its_idle_equals() -> Result<(), Violation> {
    check_equals(3, 3000, |cluster, step| {
        if step % 50 == 0 {
            cluster.log_time_at(NodeId(step / 50));
        }
    })
}

#[test]
fn nor_are_the_members_of_one_busy_partition() -> Result<(), Violation> {
    [100, 1500].into_iter().try_for_each(|sync_ms| {
        check_equals(7, sync_ms, |cluster, _| cluster.start_putting(NodeId(0), 0))
    })
}

#[test]
fn nor_are_those_that_create_partitions() -> Result<(), Violation> {
    check_equals(7, 3000, |cluster, step| {
        if step % 30 == 0 {
            (21..24).for_each(|new| cluster.start_putting(NodeId(0), new));
        }
    })
}

#[test]
fn one_slow_disk_among_idle_nodes_is_found_and_gives_up_its_leader() -> Result<(), Violation> {
    for (nodes, sync_ms) in [(3, 100), (7, 100), (7, 700)] {
        let mut cluster = idle_zones(nodes)?;
        let leader = cluster.leader(0).expect("it has settled");
        cluster.inflict(Harm::DiskTime(sync_ms).on(leader));
        for _ in 0..50 {
            cluster.start_putting(NodeId(0), 0);
            cluster.wait(100)?;
        }
        assert_eq!(slow_nodes(&cluster), [leader], "of {nodes}, with syncs of {sync_ms} ms");
        assert!(cluster.leader(0).is_some_and(|it| it != leader));
    }
    Ok(())
}

/// One caller with 90 s, who retries as an SDK does.
#[test]
fn a_large_first_write_is_answered_when_all_disks_are_slow() -> Result<(), Violation> {
    for sync_ms in [2500, 3000, 4000] {
        let mut cluster = start(3, &[Tolerance::LOCAL])?;
        cluster.settle()?;
        cluster.inflict(Harm::DiskTime(sync_ms).on(cluster.all()));
        let name = Address::new(cluster.address(0).keyspace().clone(), "large".into());
        let put = Action::Put { key: "k".into(), value: vec![0; 1 << 20].into(), ttl_ms: None };
        let put = Write::Transaction(Transaction { conditions: Vec::new(), actions: vec![put] });
        let (put, deadline_ms) = (cluster.identify(&put), cluster.now_ms() + 90_000);
        while let Err(failure) = cluster.ask_as(None, NodeId(0), &name, put.clone())? {
            let may_retry = failure.fate() != Fate::Refused && cluster.now_ms() < deadline_ms;
            assert!(may_retry, "with syncs of {sync_ms} ms: {failure}");
            cluster.wait(100)?;
        }
    }
    Ok(())
}

#[test]
fn a_retry_gets_the_answer_of_the_attempt_that_timed_out() -> Result<(), Violation> {
    let mut cluster = start(1, &[Tolerance::LOCAL])?;
    cluster.put(0)?;
    cluster.inflict(Harm::DiskTime(3000).on(cluster.all()));
    cluster.start_putting(NodeId(0), 0);
    cluster.wait(10_000)?;
    // The first attempt is still being synced, or has been applied.
    for pause_ms in [100, 7000] {
        let (put, mut attempts) = (cluster.draw_put(0), 0);
        while cluster.ask_within(1400, NodeId(0), 0, put.clone())?.is_err() {
            attempts += 1;
            assert!(attempts < 6, "each attempt begins again, {pause_ms} ms after the last");
            cluster.wait(pause_ms)?;
        }
    }
    cluster.heal();
    cluster.finish()
}

/// How long a match takes to be issued after one to six others, in a zone whose syncs take 3 s.
fn issue_times_ms() -> Result<Vec<u64>, Violation> {
    let time = |number: u16| {
        let mut cluster = start(3, &[Tolerance::LOCAL])?;
        cluster.put(0)?;
        cluster.issue(Tolerance::LOCAL, NodeId(0), 600_000)?;
        cluster.inflict(Harm::DiskTime(3000).on(cluster.zone(SLOW)));
        cluster.wait(3000)?;
        for other in 0..=number {
            let (it, call) = cluster.draw_issue(Tolerance::LOCAL, NodeId(other % 3), 600_000);
            cluster.start_asking(NodeId(other % 3), it, call);
            cluster.wait(2000)?;
        }
        let (node, began_ms) = (NodeId((number + 1) % 3), cluster.now_ms());
        let (it, call) = cluster.draw_issue(Tolerance::LOCAL, node, 600_000);
        for _ in 0..10 {
            if cluster.ask_within(5000, node, it, call.clone())?.is_ok() {
                break;
            }
        }
        Ok(cluster.now_ms() - began_ms)
    };
    (0..6).map(time).collect()
}

#[test]
#[should_panic(expected = "they took")]
fn open_bug_a_match_is_issued_within_four_syncs() {
    let times_ms = issue_times_ms().unwrap();
    assert!(times_ms.iter().all(|it| *it < 12_000), "they took {times_ms:?} ms");
}
