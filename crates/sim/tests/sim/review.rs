//! Bugs that were found by reading the code, each as the story that showed it.

use edgeward_node::{Answer, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_storage::simulated::Restore;
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance};

#[test]
fn a_deposed_leader_does_not_say_that_a_pin_holds() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let old = cluster.leader(0).expect("it has settled");
    let pin = |node: NodeId| Operation::Pin { site: Some(format!("z0-s{}", node.0)) };
    let unpin = Operation::Pin { site: None };
    assert!(cluster.ask(old, 0, unpin.clone())?.is_ok());

    cluster.isolate(old);
    cluster.inflict_for(Harm::Pause.on(old), 2000);
    let new = cluster.await_leader(0, cluster.all() - old)?;
    let answer = cluster.ask(new, 0, pin(new))?;
    assert!(matches!(answer, Ok(Answer::Located(at)) if at.pinned.is_some()));

    // It waits for the old leader, which wakes up believing that it leads and has no pin.
    let answer = cluster.ask(old, 0, unpin)?;
    assert!(answer.is_err(), "the pin is still there, yet: {answer:?}");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_does_not_expire_request_ids() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance { f_d: 0, f_z: 0 }]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has settled");
    // The others are heard, but do not serve: as after a power cut, when one node is back first.
    cluster.inflict(Harm::LowDisk.on(cluster.all() - leader));
    cluster.inflict(Harm::ClockJump(3_600_000).on(leader));
    cluster.inflict_for(Harm::Kill.on(leader), 100);
    cluster.wait(4000)?;
    let answer = cluster.try_put(leader, 0)?;
    assert!(answer.is_ok(), "{answer:?}");
    cluster.heal();
    cluster.finish()
}

/// Servers refuse such a keyspace. But the directory asks for the highest f_d and the highest f_z of
/// all keyspaces, which can be too large together, so the nodes must cope as well.
#[test]
fn no_keyspace_makes_a_configuration_too_large() -> Result<(), Violation> {
    let too_large = Tolerance { f_d: 32, f_z: 0 };
    let mut cluster = Cluster::start(Plan::calm([1, 65, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    let topology = &cluster.node(NodeId(0)).expect("it runs").catalog().topology;
    assert!(topology.check_holds(too_large, |_| true).is_err());
    cluster.add_keyspace(too_large)?;
    cluster.await_directory(Tolerance { f_d: 31, f_z: 0 })?;
    cluster.finish()
}

#[test]
fn a_flood_of_large_scans_is_refused_and_other_partitions_are_read() -> Result<(), Violation> {
    const SCANS: u64 = 1000;
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 2]);
    plan.partitions[0].is_large = true;
    let mut cluster = Cluster::start(plan)?;
    (0..30).try_for_each(|_| cluster.put(0))?;
    cluster.put(1)?;
    let leader = cluster.await_leader(0, cluster.all())?;
    cluster.move_to(1, leader)?;
    cluster.settle()?;

    let scan = Operation::Read(Read::Scan { start: "k00".into(), end: None, limit: 0 });
    (0..SCANS).for_each(|_| cluster.start_asking(leader, 0, scan.clone()));
    assert!(cluster.ask(leader, 1, scan.clone())?.is_ok());
    cluster.wait(100)?;
    let refused = cluster.node(leader).expect("it runs").status().totals.overloads;
    assert!((SCANS / 2..SCANS).contains(&refused), "{refused} were refused");
    assert!(cluster.ask(leader, 0, scan)?.is_ok());
    cluster.finish()
}

/// Three nodes, and one of them that does not lead.
fn with_a_follower() -> Result<(Cluster, NodeId), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.wait(2000)?;
    let followers = cluster.all() - cluster.leader(0).expect("it has settled");
    Ok((cluster, followers.iter().next().expect("there are two")))
}

#[test]
fn a_copy_does_not_vote_when_its_witnesses_forgot_its_last_second() -> Result<(), Violation> {
    let (mut cluster, follower) = with_a_follower()?;
    cluster.back_up(follower);
    cluster.put(0)?;
    cluster.wait(5)?;
    assert!(cluster.restore(Restore::CopiedFolder));
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
    cluster.wait(5000)?;
    cluster.finish()
}
