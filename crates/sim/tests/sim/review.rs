//! Bugs that were found by reading the code, each as the story that showed it.

use edgeward_node::{Answer, Failure, Operation, Phase};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_store::{Level, Read};
use edgeward_topology::{NodeId, Tolerance};

#[test]
fn a_deposed_leader_does_not_say_that_a_pin_holds() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let old = cluster.leader(0).expect("it has settled");
    let pin = |node: NodeId| Operation::Pin { site: Some(format!("z0-s{}", node.0)), id: None };
    let unpin = Operation::Pin { site: None, id: None };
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
    with_a_follower_at(Level::NEWEST)
}

fn with_a_follower_at(level: Level) -> Result<(Cluster, NodeId), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.limits.level = level;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.wait(2000)?;
    let followers = cluster.all() - cluster.leader(0).expect("it has settled");
    Ok((cluster, followers.iter().next().expect("there are two")))
}

#[test]
fn a_dead_nodes_wrong_clock_does_not_second_the_leaders() -> Result<(), Violation> {
    let (mut cluster, follower) = with_a_follower()?;
    let leader = cluster.leader(0).expect("it has settled");
    cluster.inflict_for(Harm::ClockJump(3_600_000).on(follower), 2000);
    cluster.wait(1999)?;
    cluster.inflict(Harm::Kill.on(follower));
    cluster.wait(2)?;
    cluster.inflict(Harm::ClockJump(3_600_000).on(leader));
    cluster.wait(25)?;
    let answer = cluster.try_put(leader, 0)?;
    assert!(answer.is_ok(), "{answer:?}");
    cluster.heal();
    cluster.finish()
}

#[test]
fn an_old_disk_loses_no_write_when_its_peers_forgot_its_last_second() -> Result<(), Violation> {
    let (mut cluster, follower) = with_a_follower()?;
    cluster.back_up(follower);
    cluster.put(0)?;
    cluster.wait(5)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
    assert!(cluster.restore());
    cluster.wait(5000)?;
    cluster.settle()?;
    cluster.finish()
}

/// By its own records its group has lost a member or two, and so cannot do without it.
#[test]
fn a_disk_catches_up_although_it_names_disks_that_were_replaced_since() -> Result<(), Violation> {
    for replaced in 1..=2 {
        let mut cluster = Cluster::start(Plan::calm([1, 5, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        cluster.settle()?;
        let members = Vec::from_iter(cluster.members(0).iter());
        cluster.inflict(Harm::Kill.on(members[0]));
        cluster.wait(25_000)?;
        for other in &members[1..=replaced] {
            cluster.wipe(*other);
            cluster.wait(10_000)?;
        }
        cluster.back_up(members[0]);
        cluster.put_back();
        cluster.heal();
        cluster.wait(5000)?;
        cluster.wait(25_000)?;
        cluster.finish()?;
    }
    Ok(())
}

/// Its last frames left before its own sync, so no peer saw it come further than the copy.
#[test]
fn a_copy_of_a_leader_does_not_vote_without_its_last_write() -> Result<(), Violation> {
    let (mut cluster, _) = with_a_follower()?;
    let leader = cluster.leader(0).expect("it has settled");
    cluster.back_up(leader);
    assert!(cluster.try_put(leader, 0)?.is_ok());
    assert!(cluster.restore());
    cluster.finish()
}

#[test]
fn a_stopped_nodes_copy_loses_no_write_if_its_next_boot_was_forgotten() -> Result<(), Violation> {
    forget_a_boot(Level::THIRD, &Phase::Serving)?;
    // A mate then reports only once it has synced that the node has restarted.
    forget_a_boot(Level::FOURTH, &Phase::Checking)
}

fn forget_a_boot(level: Level, phase: &Phase) -> Result<(), Violation> {
    let (mut cluster, follower) = with_a_follower_at(level)?;
    cluster.inflict_for(Harm::Leave.on(follower), 1000);
    cluster.wait(990)?;
    cluster.back_up(follower);
    cluster.wait(5)?;
    let others = cluster.all() - follower;
    cluster.inflict_for(Harm::StalledDisk.on(others), 500);
    // An append that is under way may outlive a crash, so the peer watermarks must
    // queue behind one.
    let leader = cluster.leader(0).expect("it has a quorum");
    let site = Some(format!("z0-s{}", leader.0));
    cluster.start_asking(leader, 0, Operation::Pin { site, id: None });
    cluster.wait(300)?;
    assert_eq!(cluster.node(follower).expect("it runs").phase(), phase);
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
    cluster.put_back();
    cluster.wait(5000)?;
    cluster.finish()
}

#[test]
fn a_crowd_of_watchers_does_not_keep_writes_out() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has settled");
    let Ok(Answer::Written(put)) = cluster.try_put(leader, 0)? else { panic!("nothing is amiss") };
    let watch = Operation::Changes { after: put.version, prefix: Default::default() };
    (0..17_000).for_each(|_| cluster.start_asking(leader, 0, watch.clone()));
    cluster.wait(50)?;

    assert_eq!(cluster.ask(leader, 0, watch)?, Err(Failure::Overloaded));
    let answer = cluster.try_put(leader, 0)?;
    assert!(answer.is_ok(), "{answer:?}");
    cluster.finish()
}
