//! Partitions that are not in memory wait for the disk, and their nodes do not.

use edgeward_node::{Failure, Operation, Totals};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::Read;
use edgeward_topology::Tolerance;

/// Two partitions on nodes that cache nothing. One has large values, and so many pages.
fn uncached(change: impl FnOnce(&mut Plan)) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 2]);
    (plan.settings.cache_bytes, plan.settings.follow) = (0, false);
    plan.partitions[1].is_large = true;
    change(&mut plan);
    let mut cluster = Cluster::start(plan)?;
    (0..20).try_for_each(|round| cluster.put(round % 2))?;
    cluster.settle()?;
    cluster.wait(1000)?;
    Ok(cluster)
}

fn total(cluster: &Cluster, count: impl Fn(&Totals) -> u64) -> u64 {
    cluster.all().iter().map(|id| count(&cluster.node(id).expect("it runs").status().totals)).sum()
}

fn scan() -> Operation {
    Operation::Read(Read::Scan { start: "k00".into(), end: None, limit: 0 })
}

#[test]
fn writes_reads_and_elections_never_hold_the_node_up() -> Result<(), Violation> {
    let mut cluster = uncached(|_| {})?;
    let before = total(&cluster, |it| it.blocking_reads);
    for partition in [0, 1, 0, 1, 0, 1] {
        let leader = cluster.leader(partition).expect("nothing has failed");
        cluster.put(partition)?;
        for operation in [scan(), Operation::Locate] {
            cluster.wait(200)?;
            assert!(cluster.ask(leader, partition, operation)?.is_ok());
        }
    }
    let leader = cluster.leader(1).expect("nothing has failed");
    cluster.isolate(leader);
    cluster.put(1)?;
    assert_eq!(total(&cluster, |it| it.blocking_reads), before);
    assert!(total(&cluster, |it| it.page_reads) > 50);
    cluster.heal();
    cluster.finish()
}

#[test]
fn nor_does_scrubbing() -> Result<(), Violation> {
    let mut cluster = uncached(|plan| plan.settings.scrub_every = Default::default())?;
    let before = [total(&cluster, |it| it.blocking_reads), total(&cluster, |it| it.comparisons)];
    cluster.wait(20_000)?;
    assert_eq!(total(&cluster, |it| it.blocking_reads), before[0]);
    assert!(total(&cluster, |it| it.comparisons) > before[1] + 10);
    cluster.finish()
}

#[test]
fn a_node_whose_reads_stall_steps_aside() -> Result<(), Violation> {
    let mut cluster = uncached(|_| {})?;
    cluster.wait(40_000)?;
    let leader = cluster.leader(1).expect("nothing has failed");
    cluster.inflict(Harm::StalledDisk.on(leader));
    assert_eq!(cluster.ask(leader, 1, scan())?, Err(Failure::NotServing));
    assert!(cluster.node(leader).expect("it runs").status().disk_stalled);
    cluster.put(1)?;
    cluster.heal();
    cluster.finish()
}

/// Nobody asks for it, so nothing but the timer has its head read.
#[test]
fn a_deleted_partition_retires_although_it_is_not_in_memory() -> Result<(), Violation> {
    let mut cluster = uncached(|plan| plan.result_ttl_ms = 3000)?;
    cluster.delete(0)?;
    cluster.wait(10_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

#[test]
fn it_retires_although_its_head_came_while_the_node_stood_aside() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 1, 1], &[Tolerance { f_d: 0, f_z: 0 }]);
    (plan.settings.cache_bytes, plan.result_ttl_ms) = (0, 3000);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(2700)?;
    cluster.inflict_for(Harm::StalledDisk.on(cluster.all()), 800);
    cluster.wait(600)?;
    cluster.inflict_for(Harm::LowDisk.on(cluster.all()), 1000);
    cluster.wait(10_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}
