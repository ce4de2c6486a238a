//! An operator has vouched for a zone of old disks, and the replicas that know better are forked.

use edgeward_node::{Answer, Operation};
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation};
use edgeward_store::{Level, Read};
use edgeward_topology::{NodeId, Tolerance};

fn forked(cluster: &Cluster) -> Nodes {
    let is_forked = |node| cluster.replica(node, 0).is_some_and(|it| it.acceptor().is_forked());
    cluster.all().iter().filter(|it| is_forked(*it)).collect()
}

/// The second data zone is cut off `after_ms` the old one has started, while that elects with the witnesses.
/// Returns its nodes, if they are then forked data members.
fn fork_a_zone(after_ms: u64) -> Result<Option<(Cluster, Nodes)>, Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    let old = cluster.zone(cluster.zone_of(NodeId(0)));
    let second = cluster.holders(0) - old;
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    (0..5).try_for_each(|_| cluster.put(0))?;

    cluster.excuse_forks();
    cluster.inflict(Harm::Pause.on(cluster.all() - old));
    cluster.inflict(Harm::Kill.on(old));
    cluster.wait(500)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.adopt(old);
    cluster.heal();
    cluster.wait(after_ms)?;
    cluster.isolate(second);
    old.iter().for_each(|node| cluster.start_putting(node, 0));
    let node = cluster.await_leader(0, cluster.all())?;
    let leader = cluster.replica(node, 0).and_then(|it| it.leader()).expect("it leads");
    let data = Nodes::from_iter(leader.configuration().data_members().iter().map(|it| it.node));
    cluster.heal();
    cluster.wait(1000)?;
    Ok((data == old | second && forked(&cluster) == second).then_some((cluster, second)))
}

#[test]
fn a_partition_moves_off_a_forked_zone_which_keeps_its_copies() -> Result<(), Violation> {
    let found = (0..300).step_by(10).find_map(|after_ms| fork_a_zone(after_ms).transpose());
    let (mut cluster, second) = found.expect("some timing forks the zone")?;
    let old = cluster.zone(cluster.zone_of(NodeId(0)));
    cluster.wait(2000)?;
    assert!(cluster.try_put(NodeId(0), 0)?.is_ok());
    cluster.wait(60_000)?;
    assert!(cluster.try_put(NodeId(0), 0)?.is_ok());
    assert_eq!((forked(&cluster), cluster.holders(0)), (second, cluster.all()));

    let address = cluster.address(0).clone();
    for node in second.iter() {
        let release = Operation::ReleaseFork;
        assert!(cluster.ask_as(None, node, &address, release)?.is_ok());
    }
    cluster.wait(30_000)?;
    cluster.put(0)?;
    assert_eq!((forked(&cluster), cluster.holders(0)), (Nodes::default(), old | second));
    Ok(())
}

#[test]
fn a_forked_copy_outlasts_the_end_of_the_other_history() -> Result<(), Violation> {
    let found = (0..300).step_by(10).find_map(|after_ms| fork_a_zone(after_ms).transpose());
    let (mut cluster, second) = found.expect("some timing forks the zone")?;
    cluster.wait(2000)?;
    cluster.delete(0)?;
    cluster.wait(300_000)?;
    assert!(cluster.try_put(NodeId(0), 0).is_ok(), "using the name again breaks no promise");
    cluster.inflict_for(Harm::PowerCut.on(second), 100);
    cluster.wait(30_000)?;
    assert_eq!(forked(&cluster), second);

    let address = cluster.address(0).clone();
    for node in second.iter() {
        let floor = cluster.replica(node, 0).expect("it is kept").acceptor().intents().floor();
        assert!(floor.ballot.generation > 0);
        let seen = cluster.ask_as(None, node, &address, Operation::Inspect)?;
        let Ok(Answer::Inspected(Some(seen))) = seen else { panic!("{seen:?}") };
        assert!(seen.remnant.is_some_and(|it| it.version.0 >= 6), "{seen:?}");
        assert!(cluster.ask_as(None, node, &address, Operation::ReleaseFork)?.is_ok());
    }
    cluster.wait(30_000)?;
    cluster.put(0)?;
    assert_eq!(forked(&cluster), Nodes::default());
    Ok(())
}

/// Nothing is written afterwards, so only a read can show the leader that its followers have forgotten it.
#[test]
fn a_read_is_served_with_a_vouched_zone_that_has_forgotten_its_part() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    let home = cluster.zone(cluster.zone_of(NodeId(0)));
    let (second, old) = (cluster.holders(0) - home, cluster.all() - cluster.holders(0));
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    cluster.inflict(Harm::Pause.on(second));
    cluster.put(0)?;
    cluster.wait(1000)?;
    assert_eq!(cluster.holders(0), cluster.all(), "the witnesses must have taken the data");

    cluster.excuse_forks();
    cluster.inflict(Harm::Pause.on(home));
    cluster.inflict(Harm::Kill.on(old));
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    // The keepers' marks cannot tell its later runs from those that it has lost.
    for _ in 0..3 {
        cluster.inflict(Harm::Kill.on(old));
        cluster.wait(100)?;
        cluster.adopt(old);
        cluster.heal();
        cluster.inflict(Harm::Pause.on(home | second));
        cluster.wait(2000)?;
    }
    cluster.heal();
    cluster.inflict(Harm::Pause.on(second));
    cluster.wait(2000)?;
    let read = Operation::Read(Read::Get { key: "k00".into() });
    assert_eq!(cluster.ask(NodeId(0), 0, read)?.err(), None);
    Ok(())
}

/// It hears of the end before it has the catalog, and so cannot tell at once whether it was given up.
#[test]
fn a_kill_leaves_no_fork_of_a_partition_that_was_only_deleted() -> Result<(), Violation> {
    let mut kills = 0;
    for seed in 0..20 {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
        (plan.seed, plan.result_ttl_ms) = (seed, 2000);
        let (mut cluster, away) = (Cluster::start(plan)?, NodeId(2));
        cluster.put(0)?;
        cluster.settle()?;
        cluster.inflict(Harm::Kill.on(away));
        cluster.wait(2000)?;
        cluster.delete(0)?;
        cluster.wait(15_000)?;
        cluster.put(0)?;
        cluster.add_keyspace(Tolerance { f_d: 0, f_z: 0 })?;
        cluster.heal();
        for _ in 0..3000 {
            cluster.wait(1)?;
            if forked(&cluster) == away.into() {
                cluster.wait(5)?;
                kills += forked(&cluster).len();
                cluster.inflict_for(Harm::Kill.on(away), 100);
                break;
            }
        }
        cluster.wait(10_000)?;
        assert_eq!(forked(&cluster), Nodes::default(), "{seed}");
        cluster.finish()?;
    }
    assert!(kills > 0);
    Ok(())
}

/// Versions leap after a whole restore, as they do after a loss.
#[test]
fn a_name_that_was_deleted_twice_after_a_restore_leaves_no_fork() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 5, 1], &[Tolerance::LOCAL]);
    (plan.result_ttl_ms, plan.settings.placement.follow) = (2000, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has settled");
    let away = (cluster.members(0) - leader).iter().next().expect("there are three");
    cluster.raise_first_version(0)?;
    // It retires before the node is missed, and no later generation has that as a member.
    cluster.delete(0)?;
    cluster.inflict(Harm::Kill.on(away));
    cluster.wait(15_000)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(15_000)?;
    cluster.heal();
    cluster.wait(30_000)?;
    let floor = cluster.replica(away, 0).expect("it runs").acceptor().intents().floor();
    assert_eq!(floor.ballot.generation, 3);
    assert_eq!(forked(&cluster), Nodes::default());
    Ok(())
}

#[test]
fn a_true_copy_is_kept_however_many_elections_follow_an_operators_word() -> Result<(), Violation> {
    keeps_the_true_copy_although((3, Level::FIFTH), |cluster| {
        for _ in 0..10 {
            assert!(cluster.try_put(NodeId(0), 0)?.is_ok());
            let leader = cluster.leader(0).expect("it has just committed");
            cluster.inflict_for(Harm::Kill.on(leader), 100);
            cluster.wait(5000)?;
        }
        Ok(())
    })
}

#[test]
fn it_is_kept_if_the_other_history_has_ended_and_its_name_been_used_again() -> Result<(), Violation>
{
    for (is_used_again, has_new_catalog) in [(false, false), (true, false), (true, true)] {
        keeps_the_true_copy_although((5, Level::FIFTH), |cluster| {
            cluster.delete(0)?;
            cluster.wait(300_000)?;
            assert!(cluster.leader(0).is_none());
            assert!(!is_used_again || cluster.try_put(NodeId(0), 0)?.is_ok());
            if has_new_catalog {
                cluster.add_keyspace(Tolerance { f_d: 0, f_z: 0 })
            } else {
                Ok(())
            }
        })?;
    }
    Ok(())
}

/// One node has the only true copy, and is down while `then` is done. Among over three, the others forget that they had moved it there.
fn keeps_the_true_copy_although(
    (nodes, level): (usize, Level),
    then: impl FnOnce(&mut Cluster) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let mut plan = Plan::calm([1, nodes, 1], &[Tolerance::LOCAL]);
    (plan.settings.placement.follow, plan.settings.limits.level) = (false, level);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    let outsider = (cluster.all() - cluster.members(0)).iter().next();
    let last = outsider.unwrap_or(NodeId(2));
    let old = cluster.all() - last;
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    outsider.into_iter().try_for_each(|node| cluster.move_to(0, node))?;
    (0..3).try_for_each(|_| cluster.put(0))?;
    cluster.wait(2000)?;
    cluster.excuse_forks();
    cluster.inflict(Harm::Kill.on(last));
    cluster.inflict_for(Harm::PowerCut.on(old), 500);
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.adopt(old);
    cluster.wait(5000)?;
    then(&mut cluster)?;
    cluster.heal();
    cluster.wait(10_000)?;
    assert_eq!(forked(&cluster), last.into(), "the true copy was not kept");
    Ok(())
}

/// No disk goes back. An operator vouches so many times before the third node dies, and then while it is dead.
fn forks_after_true_words(before: usize, meanwhile: usize) -> Result<Nodes, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.excuse_forks();
    for turn in 0..before + meanwhile {
        if turn == before {
            cluster.inflict(Harm::Kill.on(NodeId(2)));
        }
        let node = NodeId(turn as u16 % 2);
        cluster.move_to(0, node)?;
        cluster.inflict_for(Harm::PowerCut.on(node), 100);
        cluster.adopt(node);
        cluster.wait(5000)?;
        cluster.put(0)?;
    }
    cluster.heal();
    cluster.wait(10_000)?;
    Ok(forked(&cluster))
}

#[test]
fn no_number_of_true_words_forks_a_copy_from_before_the_first() -> Result<(), Violation> {
    for words in [5, 9] {
        assert_eq!(forks_after_true_words(0, words)?, Nodes::default(), "{words}");
    }
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the true copy was not kept")]
    fn a_true_copy_outlasts_the_end_of_the_other_history_before_finalize() {
        let end = |cluster: &mut Cluster| cluster.delete(0).and_then(|()| cluster.wait(300_000));
        keeps_the_true_copy_although((5, Level::FOURTH), end).unwrap();
    }

    #[test]
    #[should_panic(expected = "it was forked in doubt")]
    fn nor_a_copy_from_after_the_first() {
        assert!(forks_after_true_words(2, 5).unwrap().is_empty(), "it was forked in doubt");
    }
}
