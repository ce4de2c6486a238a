//! Nodes that are short of CPU must still replace a silent leader in time, and find the new one.

use edgeward_node::{Answer, Failure, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance};

use crate::starvation::{PARTITIONS, limp, one_zone, put_past_ration, starve_for_good};

/// Two steps of a watch, which may be refused. The puts within the ration are still under way, so it may be given those.
fn try_watching(cluster: &mut Cluster, node: NodeId, partition: usize) -> Result<(), Violation> {
    let mut after = Operation::FROM_NOW;
    for _ in 0..2 {
        let step = Operation::Changes { after, prefix: Default::default() };
        match cluster.ask(node, partition, step)? {
            Ok(Answer::Changes(it)) if it.changes.iter().all(|it| it.version > after) => {
                after = it.through;
            }
            Ok(other) => panic!("{other:?} does not follow {after:?}"),
            Err(_) => break,
        }
    }
    Ok(())
}

/// Only the members and the registrars hear of an election.
#[test]
fn a_watch_finds_a_new_leader_while_repairs_come_first() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 8, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let with_other_mate = |it| {
        let (away, group) = (cluster.leader(it)?, cluster.members(it));
        let groups = (0..PARTITIONS).map(|it| cluster.members(it)).filter(|it| it.contains(away));
        groups.flat_map(|it| (it - group).iter()).next().map(|wiped| (it, away, wiped))
    };
    let (it, away, wiped) = (0..PARTITIONS).find_map(with_other_mate).expect("the groups differ");
    let (all, group) = (cluster.all(), cluster.members(it));
    for node in all.iter() {
        cluster.try_put(node, it)?.expect("all is well");
    }
    limp(&mut cluster, all, 4)?;
    cluster.inflict(Harm::Kill.on(away));
    let mate = (group - away).iter().next().expect("there are two");
    cluster.try_put(mate, it)?.expect("two members are well");
    cluster.wipe(wiped);
    starve_for_good(&mut cluster)?;
    cluster.wait(5000)?;
    for watcher in (all - group - wiped).iter() {
        assert_eq!(put_past_ration(&mut cluster, watcher, it)?, Err(Failure::Overloaded));
        try_watching(&mut cluster, watcher, it)?;
        cluster.wait(500)?;
        let step = Operation::Changes { after: Operation::FROM_NOW, prefix: Default::default() };
        cluster.ask(watcher, it, step)?.expect("it has asked a member");
    }
    cluster.heal();
    cluster.finish()
}

/// Whether all of a zone's idle partitions have a leader 10 s after one of its three nodes has lost power.
fn elect_in_time(turn_gap_ms: u64) -> Result<bool, Violation> {
    let (mut cluster, _) = one_zone(false)?;
    for node in cluster.all().iter() {
        cluster.inflict(Harm::Starve(turn_gap_ms).on(node));
        cluster.wait(37)?;
    }
    cluster.wait(10_000)?;
    cluster.inflict(Harm::PowerCut.on(cluster.leader(0).expect("it has one")));
    cluster.wait(10_000)?;
    Ok((0..PARTITIONS).all(|partition| cluster.leader(partition).is_some()))
}

#[test]
fn an_idle_partition_elects_within_ten_seconds_although_its_leader_is_found_down_late() {
    [100, 300, 600].into_iter().for_each(|gap| assert!(elect_in_time(gap).unwrap(), "{gap} ms"));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it has had no leader for 10 s")]
    fn an_idle_partition_elects_within_ten_seconds_on_nodes_with_one_turn_a_second() {
        assert!(elect_in_time(1000).unwrap(), "it has had no leader for 10 s");
    }
}
