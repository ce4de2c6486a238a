//! Followers put off applying what is committed, and nobody can tell.

use edgeward_node::{Answer, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance};

/// How many committed slots `node` has yet to apply.
fn put_off(cluster: &Cluster, node: NodeId) -> usize {
    let log = cluster.replica(node, 0).expect("it is a member").acceptor().log();
    log.commit().since(log.applied())
}

/// A cluster with a follower that has put something off, and that follower.
fn behind() -> Result<(Cluster, NodeId), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let follower = NodeId((cluster.leader(0).expect("it has settled").0 + 1) % 3);
    for _ in 0..40 {
        cluster.put(0)?;
        assert!(put_off(&cluster, follower) <= 14);
    }
    for _ in 0..20 {
        if (3..12).contains(&put_off(&cluster, follower)) {
            cluster.wait(20)?;
            return Ok((cluster, follower));
        }
        cluster.put(0)?;
    }
    panic!("the follower puts nothing off");
}

fn version_of_copy(cluster: &mut Cluster, node: NodeId) -> Result<u64, Violation> {
    match cluster.ask(node, 0, Operation::Inspect)? {
        Ok(Answer::Inspected(Some(inspection))) => Ok(inspection.copy.expect("it has one").0),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_followers_own_copy_has_all_that_it_knows_to_be_committed() -> Result<(), Violation> {
    let (mut cluster, follower) = behind()?;
    let leader = cluster.leader(0).expect("nothing has failed");
    // Only the news of the last commit is missing.
    assert!(version_of_copy(&mut cluster, follower)? + 1 >= version_of_copy(&mut cluster, leader)?);
    cluster.finish()
}

#[test]
fn what_was_put_off_is_applied_once_the_partition_is_quiet() -> Result<(), Violation> {
    let (mut cluster, follower) = behind()?;
    cluster.wait(10_000)?;
    assert_eq!(put_off(&cluster, follower), 0);
    cluster.finish()
}

#[test]
fn a_follower_that_takes_over_has_every_write() -> Result<(), Violation> {
    let (mut cluster, follower) = behind()?;
    cluster.move_to(0, follower)?;
    assert_eq!(put_off(&cluster, follower), 0);
    cluster.finish()
}

#[test]
fn a_last_replicas_copy_has_every_write_that_it_holds() -> Result<(), Violation> {
    let (mut cluster, _) = behind()?;
    let leader = cluster.leader(0).unwrap();
    let version = version_of_copy(&mut cluster, leader)? + 1;
    cluster.put(0)?;
    let end = |node| cluster.replica(node, 0).unwrap().acceptor().log().matched();
    let last =
        (0..3).map(NodeId).find(|node| *node != leader && end(*node) == end(leader)).unwrap();
    (0..3).map(NodeId).filter(|it| *it != last).for_each(|it| cluster.inflict(Harm::Kill.on(it)));
    cluster.wait(2_000)?;
    let export = Operation::Export { start: "".into(), own_copy: true };
    let Ok(Answer::Exported(salvaged)) = cluster.ask(last, 0, export)? else { panic!("no copy") };
    assert_eq!(salvaged.page.summary.version.0, version, "an acknowledged write is left out");
    assert_eq!(version_of_copy(&mut cluster, last)?, version - 1, "a salvage commits nothing");
    Ok(())
}

/// Each of these shows a bug in `docs/known-issues.md`, and fails once that is fixed.
mod known_issues {
    use super::*;

    /// How many slots a follower holds without knowing them to be committed, long after a quiet partition's last write.
    fn left_in_doubt(was_away: bool) -> Result<usize, Violation> {
        let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        let follower = NodeId(2);
        cluster.move_to(0, NodeId(0))?;
        cluster.wait(5000)?;
        cluster.put(0)?;
        if was_away {
            cluster.isolate(follower);
        }
        cluster.wait(65_000)?;
        cluster.heal();
        cluster.wait(60_000)?;
        let log = cluster.replica(follower, 0).expect("it is a member").acceptor().log();
        Ok(log.matched().since(log.commit()))
    }

    #[test]
    #[should_panic(expected = "it keeps what that write may have erased")]
    fn a_follower_that_was_away_learns_of_a_quiet_partitions_last_commit() {
        assert_eq!(left_in_doubt(false).unwrap(), 0, "nothing was wrong");
        assert_eq!(left_in_doubt(true).unwrap(), 0, "it keeps what that write may have erased");
    }
}
