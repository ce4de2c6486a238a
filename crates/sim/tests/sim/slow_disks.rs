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
