//! Bugs that seeds found, each as a story, since a seed changes its meaning with the code.

use edgeward_node::{Answer, Ballot, Fate, Operation};
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Rare, Step, Violation};
use edgeward_storage::simulated::Restore;
use edgeward_topology::{NodeId, Tolerance};

fn first(nodes: Nodes) -> NodeId {
    nodes.iter().next().expect("there is such a node")
}

/// A settled cluster with one partition, and that partition's leader.
fn settled(plan: Plan) -> Result<(Cluster, NodeId), Violation> {
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has settled");
    Ok((cluster, leader))
}

fn ballot(cluster: &mut Cluster, leader: NodeId) -> Result<Ballot, Violation> {
    let Ok(Answer::Located(at)) = cluster.ask(leader, 0, Operation::Locate)? else {
        panic!("{leader} cannot say where the partition is");
    };
    Ok(at.ballot)
}

#[test]
fn a_refused_write_is_not_applied_when_its_frame_comes_again() -> Result<(), Violation> {
    let (mut cluster, leader) = settled(Plan::calm([1, 4, 1], &[Tolerance::LOCAL]))?;
    let asked = first(cluster.all() - cluster.members(0));
    assert!(cluster.try_put(asked, 0)?.is_ok());
    cluster.inflict(Harm::LowDisk.on(cluster.members(0) - leader));
    cluster.wait(100)?;
    cluster.lay(Ambush { step: Step::Forward, blow: Blow::Repeat(1500) });
    assert_eq!(cluster.try_put(asked, 0)?.map_err(|it| it.fate()).err(), Some(Fate::Retry));
    assert!(!cluster.is_ambush_waiting());

    cluster.inflict(Harm::Kill.on(leader));
    cluster.heal();
    cluster.move_to(0, leader)?;
    cluster.wait(1500)?;
    cluster.finish()
}

#[test]
fn a_node_with_a_blank_disk_does_not_deny_a_keyspace() -> Result<(), Violation> {
    let (mut cluster, leader) = settled(Plan::calm([1, 5, 1], &[Tolerance { f_d: 2, f_z: 0 }]))?;
    cluster.isolate(leader);
    cluster.wipe(leader);
    cluster.wait(500)?;
    assert_eq!(cluster.try_put(leader, 0)?.map_err(|it| it.fate()).err(), Some(Fate::Retry));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_member_that_missed_a_retirement_drops_its_data() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.result_ttl_ms = 1500;
    let (mut cluster, leader) = settled(plan)?;
    let absent = first(cluster.all() - leader);
    cluster.inflict(Harm::Kill.on(absent));
    cluster.delete(0)?;
    cluster.wait(5000)?;
    assert!(cluster.holders(0).is_empty(), "it has retired");
    cluster.heal();
    cluster.settle()?;
    assert!(cluster.holders(0).is_empty());
    cluster.finish()
}

#[test]
fn a_dark_witness_zone_with_no_spare_sets_off_no_endless_repairs() -> Result<(), Violation> {
    let (mut cluster, leader) = settled(Plan::calm([3, 6, 1], &[Tolerance::REGIONAL]))?;
    let witness = first(cluster.members(0) - cluster.holders(0));
    cluster.inflict(Harm::PowerCut.on(cluster.zone(cluster.zone_of(witness))));
    cluster.wait(60_000)?;
    let before = ballot(&mut cluster, leader)?;
    cluster.wait(120_000)?;
    assert_eq!(ballot(&mut cluster, leader)?, before);
    cluster.finish()
}

#[test]
fn a_rollback_to_a_replaced_disks_first_moment_is_found() -> Result<(), Violation> {
    let (mut cluster, node) = settled(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.inflict_for(Harm::StalledDisk.on(node), 1000);
    cluster.wipe(node);
    cluster.wait(500)?;
    cluster.back_up(node);
    cluster.wait(1000)?;
    cluster.settle()?;
    assert!(cluster.restore(Restore::BlockRollback));
    cluster.wait(1000)?;
    assert_eq!(cluster.tally().get(Rare::RollbackCaught), 1);
    cluster.finish()
}
