//! Watches on a name that has no partition.

use edgeward_node::{Address, Answer, Failure, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::{Changes, Rejection, Version, Write};
use edgeward_topology::{NodeId, Tolerance};

const WATCHER: NodeId = NodeId(8);

fn three_zones(partitions: usize) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([3, 3, 1], &vec![Tolerance::LOCAL; partitions]);
    plan.result_ttl_ms = 1500;
    let mut cluster = Cluster::start(plan)?;
    cluster.settle().map(|()| cluster)
}

fn watch(after: Version) -> Operation {
    Operation::Changes { after, prefix: Default::default() }
}

fn step(cluster: &mut Cluster, partition: usize, after: Version) -> Result<Changes, Violation> {
    match cluster.ask(WATCHER, partition, watch(after))? {
        Ok(Answer::Changes(changes)) => Ok(changes),
        other => panic!("a watch after {after:?} gave {other:?}"),
    }
}

/// Makes three writes, and checks that a watch which had reached `after` is given each of them.
fn write_and_follow(cluster: &mut Cluster, after: Version) -> Result<(), Violation> {
    // The watcher's own node would remember its marker, even if the directory had none.
    cluster.try_put(NodeId(0), 0)?.expect("nothing is amiss");
    (0..2).try_for_each(|_| cluster.put(0))?;
    let versions: Vec<_> = step(cluster, 0, after)?.changes.iter().map(|it| it.version.0).collect();
    assert_eq!(versions, [after.0 + 1, after.0 + 2, after.0 + 3]);
    Ok(())
}

fn records(cluster: &Cluster) -> usize {
    cluster.all().iter().filter_map(|it| cluster.node(it)).map(|it| it.replicas().count()).sum()
}

fn directory_bytes(cluster: &mut Cluster) -> Result<u64, Violation> {
    let mut bytes = 0;
    for number in
        0..cluster.node(WATCHER).expect("it runs").catalog().topology.file().directory_partitions
    {
        match cluster.ask_system(&Address::directory(number), |_| Operation::Locate)? {
            Some(Answer::Located(location)) => bytes += location.bytes,
            other => panic!("the directory gave {other:?}"),
        }
    }
    Ok(bytes)
}

#[test]
fn watching_absent_names_leaves_nothing_behind() -> Result<(), Violation> {
    let mut cluster = three_zones(40)?;
    let before = records(&cluster);
    for partition in 0..40 {
        let through = step(&mut cluster, partition, Operation::FROM_NOW)?.through;
        assert_eq!(through, Version(0));
    }
    assert_eq!(step(&mut cluster, 0, Version(0))?.changes, []);
    assert_eq!(records(&cluster), before);
    assert!(directory_bytes(&mut cluster)? > 0);
    cluster.wait(375_000)?;
    assert_eq!(directory_bytes(&mut cluster)?, 0);
    cluster.finish()
}

#[test]
fn a_watch_is_given_the_first_writes_although_every_node_has_restarted() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    cluster.wait(5000)?;
    write_and_follow(&mut cluster, after)?;
    cluster.finish()
}

#[test]
fn a_watch_that_outlasts_its_first_marker_misses_nothing() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    for _ in 0..23 {
        cluster.wait(20_000)?;
        assert_eq!(step(&mut cluster, 0, after)?.through, after);
    }
    write_and_follow(&mut cluster, after)?;
    cluster.finish()
}

#[test]
fn a_watcher_that_is_away_for_almost_five_minutes_is_given_the_first_writes()
-> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    step(&mut cluster, 0, Operation::FROM_NOW)?;
    // It is last seen just before its marker would be renewed.
    cluster.wait(58_000)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    cluster.wait(298_000)?;
    write_and_follow(&mut cluster, after)?;
    cluster.finish()
}

#[test]
fn a_watcher_is_given_the_first_writes_although_a_jump_of_the_time_expired_its_marker()
-> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    cluster.jump_time(3_600_000)?;
    cluster.wait(70_000)?;
    cluster.try_put(NodeId(0), 0)?.expect("clocks that are ahead fail no write");
    assert_eq!(step(&mut cluster, 0, after)?.changes.len(), 1);
    Ok(())
}

/// Its node still relies on the expired marker when it last asks.
#[test]
fn a_watcher_that_leaves_after_a_jump_of_the_time_may_be_away_for_almost_five_minutes()
-> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    step(&mut cluster, 0, Operation::FROM_NOW)?;
    cluster.jump_time(3_600_000)?;
    cluster.wait(58_000)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    for wait_ms in [100_000, 198_000] {
        cluster.wait(wait_ms)?;
        cluster.try_put(NodeId(0), 0)?.expect("clocks that are ahead fail no write");
    }
    assert_eq!(step(&mut cluster, 0, after)?.changes.len(), 2);
    Ok(())
}

/// The nodes must assume that the time has jumped, and that the marker's end may only seem to come.
#[test]
fn a_partition_that_is_created_after_a_power_cut_waits_only_for_watchers_from_before()
-> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    cluster.wait(30_000)?;
    step(&mut cluster, 0, Operation::FROM_NOW)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    cluster.wait(115_000)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(200_000)?;
    assert!(!cluster.holders(0).is_empty(), "a watcher may still come back for its changes");
    cluster.wait(65_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

/// Only other names are watched, but one of them shares its marker.
#[test]
fn a_partition_that_shares_a_marker_retires_once_its_changes_are_no_longer_kept()
-> Result<(), Violation> {
    let mut cluster = three_zones(200)?;
    (1..200).try_for_each(|other| step(&mut cluster, other, Operation::FROM_NOW).map(drop))?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(300_000)?;
    assert!(!cluster.holders(0).is_empty(), "a watcher may still come back for its changes");
    cluster.wait(75_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

/// The creation begins before the watch, after it, or between its lookup and its marker.
#[test]
fn a_watch_that_races_a_creation_misses_nothing() -> Result<(), Violation> {
    for lead_ms in (0..400).step_by(10) {
        let mut cluster = three_zones(1)?;
        let put = cluster.draw_put(0);
        cluster.inflict_for(Harm::Pause.on(NodeId(0)), lead_ms);
        cluster.start_asking(NodeId(0), 0, put);
        let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
        cluster.wait(1000)?;
        cluster.put(0)?;
        assert_eq!(step(&mut cluster, 0, after)?.changes[0].version.0, after.0 + 1);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_waiting_step_ends_with_the_write_that_creates_the_partition() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    let put = cluster.draw_put(0);
    cluster.inflict_for(Harm::Pause.on(NodeId(0)), 200);
    cluster.start_asking(NodeId(0), 0, put);
    assert_eq!(step(&mut cluster, 0, after)?.changes.len(), 1);
    cluster.finish()
}

#[test]
fn a_watch_on_a_retired_name_goes_on_from_its_last_version() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(5000)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    assert_eq!(step(&mut cluster, 0, after)?.through, Version(2));
    let gone = Failure::Rejected(Rejection::ChangesGone { oldest: after });
    assert_eq!(cluster.ask(WATCHER, 0, watch(Version(1)))?, Err(gone));
    assert!(cluster.holders(0).is_empty());
    write_and_follow(&mut cluster, after)?;
    cluster.finish()
}

#[test]
fn a_partition_that_nobody_watched_keeps_no_changes() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    cluster.put(0)?;
    let gone = Failure::Rejected(Rejection::ChangesGone { oldest: Version(1) });
    assert_eq!(cluster.ask(WATCHER, 0, watch(Version(0)))?, Err(gone));
    cluster.finish()
}

/// The partition is created, written and deleted while its watcher is away, shortly before that may no longer be.
#[test]
fn a_watcher_that_is_away_across_a_jump_of_the_time_is_told_of_a_deletion() -> Result<(), Violation>
{
    for (created_ms, back_ms) in [(15_000, 280_000), (290_000, 5000), (290_000, 200_000)] {
        let mut cluster = three_zones(1)?;
        step(&mut cluster, 0, Operation::FROM_NOW)?;
        cluster.jump_time(3_600_000)?;
        cluster.wait(58_000)?;
        let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
        cluster.wait(created_ms)?;
        cluster.try_put(NodeId(0), 0)?.expect("clocks that are ahead fail no write");
        let delete = cluster.identify(&Write::DeletePartition);
        cluster.ask(NodeId(0), 0, delete)?.expect("nor a deletion");
        cluster.wait(back_ms)?;
        match cluster.ask(WATCHER, 0, watch(after))? {
            Ok(Answer::Changes(it)) => assert_eq!(it.changes.len(), 2),
            Err(Failure::Rejected(Rejection::ChangesGone { .. })) => {
                assert!(created_ms + back_ms > 300_000);
            }
            other => panic!("the watch gave {other:?}"),
        }
    }
    Ok(())
}

/// The jump alone would have it keep its changes for only a few seconds more.
#[test]
fn a_marker_counts_although_the_time_has_jumped_before_it() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    cluster.jump_time(3_600_000)?;
    cluster.wait(360_000)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    for wait_ms in [0, 290_000] {
        cluster.wait(wait_ms)?;
        cluster.try_put(NodeId(0), 0)?.expect("clocks that are ahead fail no write");
    }
    assert_eq!(step(&mut cluster, 0, after)?.changes.len(), 2);
    Ok(())
}

#[test]
fn a_deleted_partition_retires_once_its_only_watcher_has_been_gone_for_seven_minutes()
-> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    step(&mut cluster, 0, Operation::FROM_NOW)?;
    cluster.wait(300_000)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(120_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

/// Nobody ever watches it.
#[test]
fn a_second_power_cut_does_not_put_off_a_deleted_partitions_retirement() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    cluster.wait(30_000)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    cluster.wait(115_000)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(200_000)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    cluster.wait(200_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.finish()
}

#[test]
fn a_partition_that_nobody_watched_retires_at_once_after_a_power_cut_and_beside_watched_names()
-> Result<(), Violation> {
    let mut cluster = three_zones(100)?;
    (1..100).try_for_each(|other| step(&mut cluster, other, Operation::FROM_NOW).map(drop))?;
    cluster.wait(30_000)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    cluster.wait(5000)?;
    cluster.put(0)?;
    cluster.delete(0)?;
    cluster.wait(10_000)?;
    assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
    cluster.wait(740_000)?;
    // Only the tombstone is left.
    assert!(directory_bytes(&mut cluster)? < 200);
    cluster.finish()
}

#[test]
fn a_watcher_of_one_name_too_many_is_given_the_first_writes() -> Result<(), Violation> {
    let mut cluster = three_zones(200)?;
    (1..200).try_for_each(|other| step(&mut cluster, other, Operation::FROM_NOW).map(drop))?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    cluster.wait(290_000)?;
    write_and_follow(&mut cluster, after)?;
    cluster.finish()
}

/// The disks have the new time by the power cut, and the directory changes its leaders.
#[test]
fn a_marker_outlasts_a_jump_of_the_time_and_a_power_cut() -> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    cluster.jump_time(3_600_000)?;
    cluster.wait(30_000)?;
    cluster.all().iter().try_for_each(|node| cluster.await_checkpoint(node))?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
    for wait_ms in [100_000, 100_000] {
        cluster.wait(wait_ms)?;
        cluster.try_put(NodeId(0), 0)?.expect("clocks that are ahead fail no write");
    }
    assert_eq!(step(&mut cluster, 0, after)?.changes.len(), 2);
    Ok(())
}

/// The creation reads a marker that is about to end, while a new watcher renews it.
#[test]
fn a_watch_that_races_a_creations_look_at_its_marker_misses_nothing() -> Result<(), Violation> {
    let mut cluster = three_zones(20)?;
    (0..20).try_for_each(|it| step(&mut cluster, it, Operation::FROM_NOW).map(drop))?;
    cluster.wait(330_000)?;
    let mut marks = Vec::new();
    for partition in 0..20 {
        let put = cluster.draw_put(partition);
        cluster.start_asking(NodeId(0), partition, put);
        cluster.wait(30 * partition as u64)?;
        marks.push(step(&mut cluster, partition, Operation::FROM_NOW)?.through);
    }
    cluster.wait(250_000)?;
    for (partition, after) in marks.into_iter().enumerate() {
        cluster.put(partition)?;
        assert_eq!(step(&mut cluster, partition, after)?.changes[0].version.0, after.0 + 1);
    }
    cluster.finish()
}

/// The partition keeps its changes only until the marker's end, unless the watcher's return renews that.
#[test]
fn a_watcher_that_comes_back_may_leave_again_although_its_leader_is_lost_at_once()
-> Result<(), Violation> {
    let mut cluster = three_zones(1)?;
    let after = step(&mut cluster, 0, Operation::FROM_NOW)?.through;
    cluster.wait(280_000)?;
    cluster.try_put(NodeId(0), 0)?.expect("nothing is amiss");
    cluster.wait(5000)?;
    let leader = cluster.leader(0).expect("it has just been written");
    cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(leader), 100);
    let Ok(Answer::Changes(first)) = cluster.ask(leader, 0, watch(after))? else {
        panic!("it is back in time");
    };
    cluster.inflict_for(Harm::PowerCut.on(leader), 500);
    cluster.wait(120_000)?;
    write_and_follow(&mut cluster, first.through)?;
    cluster.finish()
}

/// No marker expires, since each jump comes before the last is 370 s old.
#[test]
fn watches_cannot_fill_the_directory_while_the_time_keeps_jumping() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.directory_partitions = 1;
    let mut cluster = Cluster::start(plan)?;
    cluster.settle()?;
    let (keyspace, mut sizes) = (cluster.address(0).keyspace().clone(), Vec::new());
    for round in 0..16 {
        cluster.inflict(Harm::ClockJump(5000).on(cluster.all()));
        cluster.wait(60_000)?;
        for number in 0..3 * 128 {
            let address = Address::new(keyspace.clone(), format!("{round}-{number}").into());
            let first_step = watch(Operation::FROM_NOW);
            cluster.ask_as(None, NodeId(number % 3), &address, first_step)?.expect("it is absent");
        }
        sizes.push(directory_bytes(&mut cluster)?);
    }
    assert!(sizes[9] > sizes[8] && sizes[15] == sizes[13], "the directory held {sizes:?}");
    cluster.wait(60_000)?;
    let first_step = cluster.ask(NodeId(1), 0, watch(Operation::FROM_NOW))?;
    assert!(first_step.is_ok(), "{first_step:?}");
    cluster.try_put(NodeId(0), 0)?.expect("clocks that are ahead fail no write");
    let second_step = cluster.ask(NodeId(1), 0, watch(Version(0)))?;
    assert!(matches!(&second_step, Ok(Answer::Changes(it)) if it.changes.len() == 1));
    Ok(())
}

mod known_issues {
    use super::*;

    /// No disk records a jump of the time, so each start of the whole cluster may hide one.
    #[test]
    #[should_panic(expected = "it is still on")]
    fn a_power_cut_does_not_put_off_the_retirement_of_a_partition_that_was_watched() {
        let story = || {
            let mut cluster = three_zones(1)?;
            cluster.put(0)?;
            step(&mut cluster, 0, Operation::FROM_NOW)?;
            cluster.delete(0)?;
            cluster.wait(300_000)?;
            cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 500);
            cluster.wait(150_000)?;
            assert!(cluster.holders(0).is_empty(), "it is still on {:?}", cluster.holders(0));
            cluster.finish()
        };
        story().expect("no other check fails");
    }
}
