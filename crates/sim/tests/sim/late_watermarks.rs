//! An old disk that has voted is as good as any, and a watermark that comes afterwards must not take it away.

use edgeward_node::Phase;
use edgeward_sim::{Ambush, Blow, Cluster, End, Harm, Nodes, Plan, Rare, Step, Violation, Way};
use edgeward_storage::simulated::Restore;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const LOCAL: usize = 0;
const REGIONAL: usize = 1;

/// `A` leads both partitions, in the first of three zones.
fn nine() -> Result<(Cluster, Nodes), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for partition in [LOCAL, REGIONAL] {
        cluster.put(partition)?;
        cluster.move_to(partition, A)?;
    }
    cluster.settle()?;
    cluster.wait(2000)?;
    let home = cluster.zone(ZoneId(0));
    Ok((cluster, home))
}

/// How many were set aside, and how many were kept at first.
fn disks_found_old(cluster: &Cluster) -> (u64, usize) {
    (cluster.tally().get(Rare::RollbackCaught), cluster.old_disks_kept())
}

/// The `old` disks go back by many writes to the regional partition, and `B` by some `restarts`. Only the other zones
/// have seen that, and they are cut off for `cut_ms`.
fn go_back(cluster: &mut Cluster, old: Nodes, restarts: u32, cut_ms: u64) -> Result<(), Violation> {
    let home = cluster.zone(ZoneId(0));
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    cluster.inflict(Harm::Kill.on(home - old));
    for _ in 0..restarts {
        cluster.inflict_for(Harm::Kill.on(old & B.into()), 100);
        cluster.wait(1500)?;
    }
    for _ in 0..200 {
        cluster.start_putting(A, REGIONAL);
        cluster.start_putting(NodeId(3), REGIONAL);
        cluster.wait(10)?;
    }
    cluster.inflict(Harm::Kill.on(old));
    cluster.wait(200)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
    cluster.heal();
    cluster.inflict_for(Harm::Cut(cluster.all() - home, Way::Both).on(home), cut_ms);
    Ok(())
}

/// `C` is the only failure, so the write is on the other two disks.
#[test]
fn a_late_watermark_and_one_lost_disk_leave_a_group_its_majority() -> Result<(), Violation> {
    let (mut cluster, _) = nine()?;
    go_back(&mut cluster, A.into(), 0, 10_000)?;
    cluster.wait(8000)?;
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    cluster.inflict(Harm::Kill.on(C));
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    cluster.wait(20_000)?;
    cluster.wipe(C);
    cluster.heal();
    cluster.put(LOCAL)?;
    assert_eq!(disks_found_old(&cluster), (0, 1));
    cluster.finish()
}

/// The local partition had no write to forget, and has taken some since.
#[test]
fn a_zone_that_has_gone_back_keeps_what_it_took_while_it_was_cut_off() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    go_back(&mut cluster, home, 0, 10_000)?;
    cluster.wait(8000)?;
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    cluster.wait(20_000)?;
    cluster.put(LOCAL)?;
    assert_eq!(disks_found_old(&cluster), (0, 3));
    cluster.finish()
}

/// The watermarks then come before the node has voted in that run.
#[test]
fn a_restart_does_not_make_a_late_watermark_early() -> Result<(), Violation> {
    for (restarts, has_checkpoint) in [(0, false), (0, true), (2, false)] {
        let (mut cluster, home) = nine()?;
        go_back(&mut cluster, home, restarts, 3_600_000)?;
        cluster.wait(8000)?;
        assert!(cluster.try_put(A, LOCAL)?.is_ok());
        for node in home.iter().filter(|_| has_checkpoint) {
            cluster.await_checkpoint(node)?;
        }
        cluster.inflict(Harm::PowerCut.on(home));
        cluster.wait(500)?;
        cluster.heal();
        cluster.wait(10_000)?;
        cluster.put(LOCAL)?;
        assert_eq!(disks_found_old(&cluster), (0, 3));
        cluster.finish()?;
    }
    Ok(())
}

/// That it has voted once does not excuse its going back again.
#[test]
fn a_disk_that_was_kept_is_set_aside_if_it_goes_back_again() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    go_back(&mut cluster, home, 2, 8000)?;
    cluster.wait(15_000)?;
    cluster.back_up(B);
    cluster.put(LOCAL)?;
    cluster.wait(2000)?;
    cluster.put_back(Restore::BlockRollback);
    cluster.wait(5000)?;
    assert_eq!(disks_found_old(&cluster), (1, 3));
    cluster.finish()
}

/// They serve by then, but their surveys have not ended. Nothing is lost with them, and a write may be without.
#[test]
fn old_disks_that_have_yet_to_vote_are_set_aside() -> Result<(), Violation> {
    let (mut cluster, _) = nine()?;
    go_back(&mut cluster, A.into(), 0, 0)?;
    cluster.inflict(Harm::Kill.on(C));
    cluster.inflict_for(Harm::Pause.on(cluster.all() - A - B - C), 5000);
    cluster.wait(4000)?;
    assert!(cluster.node(A).is_some_and(|it| it.status().stats.at_risk.awaited.contains(&C)));
    cluster.wait(6000)?;
    assert_eq!(disks_found_old(&cluster), (1, 0));
    cluster.heal();
    cluster.finish()
}

/// It votes in the groups that have reported, and has forgotten a write that only the silent node has.
#[test]
fn an_old_disk_that_votes_in_some_groups_catches_up_in_the_rest() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 5, 1], &[Tolerance::LOCAL; 5]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for (partition, node) in cluster.all().iter().enumerate() {
        cluster.put(partition)?;
        cluster.move_to(partition, node)?;
    }
    cluster.settle()?;
    cluster.wait(2000)?;
    let mut pairs = (0..5).flat_map(|it| (0..5).map(move |other| (it, other)));
    let (behind, other, silent, old) = pairs
        .find_map(|(it, other)| {
            let leader = cluster.leader(it).filter(|it| !cluster.members(other).contains(*it))?;
            Some((it, other, leader, (cluster.members(it) & cluster.members(other)).iter().next()?))
        })
        .expect("some groups overlap");
    cluster.isolate(Nodes::from(silent) | old);
    cluster.back_up(old);
    assert!(cluster.try_put(silent, behind)?.is_ok());
    cluster.inflict(Harm::Kill.on(old));
    cluster.wait(50)?;
    cluster.put_back(Restore::BlockRollback);
    cluster.heal();
    cluster.inflict_for(Harm::Pause.on(silent), 6000);
    cluster.wait(4000)?;
    assert!(cluster.node(old).is_some_and(|it| *it.phase() == Phase::Serving));
    cluster.put(other)?;
    cluster.wait(8000)?;
    cluster.await_catching_up()?;
    assert_eq!(disks_found_old(&cluster), (0, 1));
    cluster.finish()
}

/// Its votes rest on that word, which the watermark shows to be wrong.
#[test]
fn an_old_disk_that_was_adopted_is_set_aside_however_late() -> Result<(), Violation> {
    let (mut cluster, _) = nine()?;
    go_back(&mut cluster, A.into(), 0, 10_000)?;
    cluster.adopt(A);
    cluster.wait(8000)?;
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    cluster.wait(10_000)?;
    assert_eq!(disks_found_old(&cluster), (1, 0));
    cluster.finish()
}

/// The revival itself is a known issue. The checks report it, and the story goes on.
#[test]
fn old_disks_that_have_revived_a_former_group_are_set_aside() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    let backups = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
    cluster.move_to(LOCAL, NodeId(8))?;
    cluster.put(LOCAL)?;
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(home));
    cluster.wait(200)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
    cluster.heal();
    cluster.inflict_for(Harm::Cut(cluster.all() - home, Way::Both).on(home), 10_000);
    let (end_ms, mut was_revived) = (cluster.now_ms() + 25_000, false);
    while cluster.now_ms() < end_ms && disks_found_old(&cluster).0 < 3 {
        cluster.start_putting(A, LOCAL);
        was_revived |= cluster.wait(500).is_err();
    }
    assert!(was_revived);
    assert_eq!(disks_found_old(&cluster), (3, 3));
    Ok(())
}

/// It takes the new group for another history, and nobody is up who would tell it of the move.
#[test]
fn a_disk_that_was_kept_is_not_given_up_for_a_move_that_it_has_missed() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    go_back(&mut cluster, A.into(), 0, 3_600_000)?;
    cluster.wait(8000)?;
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    cluster.heal();
    cluster.isolate(A);
    cluster.wait(3000)?;
    cluster.move_to(LOCAL, NodeId(8))?;
    cluster.wait(20_000)?;
    cluster.heal();
    cluster.inflict(Harm::Kill.on((home - A) | NodeId(8)));
    cluster.wait(30_000)?;
    cluster.heal();
    cluster.wait(15_000)?;
    assert_eq!(disks_found_old(&cluster), (0, 1));
    cluster.finish()
}

/// Its boots are then counted on from that time, and those that it forgets have the higher numbers.
#[test]
fn a_clock_that_was_once_ahead_does_not_cost_a_kept_disk_at_its_next_start() -> Result<(), Violation>
{
    let (mut cluster, home) = nine()?;
    cluster.inflict(Harm::ClockJump(86_400_000).on(B));
    cluster.inflict_for(Harm::Kill.on(B), 100);
    cluster.wait(3000)?;
    cluster.heal();
    cluster.wait(3000)?;
    go_back(&mut cluster, home, 2, 8000)?;
    cluster.wait(20_000)?;
    cluster.put(LOCAL)?;
    cluster.inflict_for(Harm::PowerCut.on(home), 500);
    cluster.wait(10_000)?;
    assert_eq!(disks_found_old(&cluster), (0, 3));
    cluster.back_up(B);
    cluster.put(LOCAL)?;
    cluster.wait(2000)?;
    cluster.put_back(Restore::BlockRollback);
    cluster.wait(5000)?;
    assert_eq!(disks_found_old(&cluster), (1, 3));
    cluster.finish()
}

/// Both disks that had the last write go back. The third can show that, but its report would let them vote.
#[test]
fn a_peer_that_returns_is_asked_for_its_watermark_before_its_report_counts() -> Result<(), Violation>
{
    for away_ms in [2000, 2500, 3000, 3500, 9000] {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
        plan.settings.placement.follow = false;
        let mut cluster = Cluster::start(plan)?;
        cluster.put(LOCAL)?;
        cluster.move_to(LOCAL, A)?;
        cluster.settle()?;
        let backups = [A, B].map(|node| cluster.take_backup(node));
        (0..30).try_for_each(|_| cluster.put(LOCAL))?;
        cluster.wait(2000)?;
        cluster.inflict(Harm::Kill.on(C));
        assert!(cluster.try_put(A, LOCAL)?.is_ok());
        cluster.inflict(Harm::Kill.on(cluster.all()));
        cluster.wait(200)?;
        backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
        cluster.heal();
        cluster.inflict_for(Harm::Kill.on(C), away_ms);
        cluster.wait(away_ms + 10_000)?;
        assert!(cluster.try_put(C, LOCAL)?.is_err());
        assert_eq!(disks_found_old(&cluster), (2, 0));
    }
    Ok(())
}

/// It has been elected, and no sweep and tick need have followed.
#[test]
fn a_power_cut_just_after_its_first_vote_does_not_cost_a_disk() -> Result<(), Violation> {
    for turn_ms in 2..8 {
        let (mut cluster, home) = nine()?;
        go_back(&mut cluster, home, 0, 3_600_000)?;
        cluster.inflict(Harm::Starve(turn_ms).on(home));
        cluster.wait(4000)?;
        let blow = Blow::Strike(End::Sender, Harm::PowerCut, 1000);
        cluster.lay(Ambush { step: Step::Introduce, blow });
        while cluster.is_ambush_waiting() {
            assert!(cluster.now_ms() < 60_000, "nobody was elected");
            if cluster.now_ms() % 100 < 10 {
                cluster.start_putting(A, LOCAL);
            }
            cluster.wait(10)?;
        }
        cluster.wait(500)?;
        cluster.heal();
        cluster.wait(10_000)?;
        assert_eq!(disks_found_old(&cluster), (0, 3));
        cluster.finish()?;
    }
    Ok(())
}

/// The watermark is from a forgotten boot whose number is higher than that of the boot which voted.
#[test]
fn a_clock_that_was_once_ahead_and_a_restart_do_not_make_a_late_watermark_early() {
    let story = || {
        let (mut cluster, home) = nine()?;
        cluster.inflict(Harm::ClockJump(86_400_000).on(B));
        cluster.inflict_for(Harm::Kill.on(B), 100);
        cluster.wait(3000)?;
        cluster.heal();
        cluster.wait(3000)?;
        go_back(&mut cluster, home, 2, 3_600_000)?;
        cluster.wait(8000)?;
        assert!(cluster.try_put(A, LOCAL)?.is_ok());
        cluster.inflict(Harm::PowerCut.on(home));
        cluster.wait(500)?;
        cluster.heal();
        cluster.wait(10_000)?;
        Ok::<_, Violation>(disks_found_old(&cluster).0)
    };
    assert_eq!(story().unwrap(), 0, "a disk that had voted was set aside");
}

/// The first zone is kept, since its local partition has voted. The regional one has yet to.
#[test]
fn a_partition_whose_data_zones_have_both_gone_back_refuses_once_that_is_known() {
    let story = || {
        let (mut cluster, _) = nine()?;
        let old = cluster.holders(REGIONAL);
        let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
        (0..30).try_for_each(|_| cluster.put(REGIONAL))?;
        cluster.wait(2000)?;
        cluster.inflict(Harm::Kill.on(old));
        cluster.wait(200)?;
        backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
        cluster.heal();
        cluster.inflict_for(Harm::Cut(old, Way::Both).on(cluster.all() - old), 9000);
        cluster.wait(20_000)?;
        cluster.try_put(A, REGIONAL)
    };
    assert!(story().unwrap().is_err());
}

/// The same order of events, but within the tolerance: the other data zone has only lost power, or one node, or nothing.
#[test]
fn a_kept_zone_catches_up_from_a_data_zone_that_has_not_gone_back() -> Result<(), Violation> {
    for (restarts, loses_node) in [(true, false), (false, true), (false, false)] {
        let (mut cluster, home) = nine()?;
        let other = cluster.holders(REGIONAL) - home;
        go_back(&mut cluster, home, 0, 9000)?;
        if restarts {
            cluster.inflict_for(Harm::PowerCut.on(other), 8000);
        }
        if loses_node {
            cluster.inflict(Harm::Kill.on(other.iter().next().expect("it has three")));
        }
        cluster.wait(20_000)?;
        assert_eq!(disks_found_old(&cluster), (0, 3));
        for node in home.iter() {
            assert_eq!(cluster.node(node).map(|it| it.status().stats.at_risk.behind), Some(0));
        }
        assert!(cluster.try_put(A, REGIONAL)?.is_ok());
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// Both data zones of the regional partition go back by 30 writes, and the witnesses return after `cut_ms`.
/// The first zone has a local partition to vote in meanwhile, and so has the second if it `is_kept`.
fn two_zones_go_back(cut_ms: u64, is_kept: bool) -> Result<(Cluster, Nodes), Violation> {
    let mut plan =
        Plan::calm([3, 3, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL, Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..3 {
        cluster.put(partition)?;
        cluster.move_to(partition, A)?;
    }
    cluster.settle()?;
    let old = cluster.holders(REGIONAL);
    if is_kept {
        let second = old - cluster.zone(ZoneId(0));
        cluster.move_to(2, second.iter().next().expect("it has three"))?;
        cluster.settle()?;
    }
    cluster.wait(2000)?;
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    (0..30).try_for_each(|_| cluster.put(REGIONAL))?;
    cluster.wait(2000)?;
    cluster.inflict(Harm::Kill.on(old));
    cluster.wait(200)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
    cluster.heal();
    cluster.inflict_for(Harm::Cut(old, Way::Both).on(cluster.all() - old), cut_ms);
    cluster.wait(cut_ms + 20_000)?;
    Ok((cluster, old))
}

#[test]
fn old_data_zones_do_not_catch_up_from_each_other() -> Result<(), Violation> {
    for cut_ms in (7000..14_000).step_by(1100) {
        for (is_kept, found) in [(false, (3, 3)), (true, (0, 6))] {
            let (mut cluster, _) = two_zones_go_back(cut_ms, is_kept)?;
            assert!(cluster.try_put(A, REGIONAL)?.is_err());
            assert!(cluster.try_put(A, LOCAL)?.is_ok());
            assert_eq!(disks_found_old(&cluster), found);
        }
    }
    Ok(())
}

/// A former group has been revived, and the nodes that know better have long since returned.
fn after_revival(is_deleted: bool, restarts: bool) -> Result<Cluster, Violation> {
    let (mut cluster, home) = nine()?;
    let backups = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
    cluster.move_to(LOCAL, NodeId(8))?;
    (0..100).try_for_each(|_| cluster.put(REGIONAL))?;
    if is_deleted {
        cluster.delete(LOCAL)?;
        cluster.wait(400_000)?;
    }
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(home));
    cluster.wait(200)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
    cluster.heal();
    cluster.inflict_for(Harm::Cut(cluster.all() - home, Way::Both).on(home), 30_000);
    for second in 0..60 {
        if second < 10 {
            cluster.start_putting(A, LOCAL);
        } else if second == 12 && restarts {
            cluster.inflict_for(Harm::PowerCut.on(home), 300);
        }
        // The checks report the revival, and the story goes on.
        let end_ms = cluster.now_ms() + 1000;
        while cluster.now_ms() < end_ms {
            _ = cluster.wait(end_ms - cluster.now_ms());
        }
    }
    Ok(cluster)
}

/// No disk is given up for it, and the next write starts the name again.
#[test]
fn a_revived_group_ends_although_its_partition_has_retired() -> Result<(), Violation> {
    let mut cluster = after_revival(true, false)?;
    for replica in [A, B, C].iter().filter_map(|it| cluster.replica(*it, LOCAL)) {
        let generation = replica.acceptor().intents().floor().ballot.generation;
        assert!(generation > 0 && replica.leader().is_none(), "the former group goes on");
    }
    assert_eq!(disks_found_old(&cluster), (0, 3));
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    Ok(())
}

/// In zones of five, `A` goes back while the other data zone is down and `C`, which alone saw more, is paused.
/// If their mate restarts meanwhile, it waits for `A` to be sound and `A` waits for it to vote, until that zone is back.
#[test]
fn a_probation_beside_a_dark_zone_ends_by_the_mates_or_with_that_zones_return()
-> Result<(), Violation> {
    for mate_restarts in [false, true] {
        let mut plan = Plan::calm([4, 5, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]);
        plan.settings.placement.follow = false;
        let mut cluster = Cluster::start(plan)?;
        for (partition, node) in [(LOCAL, NodeId(3)), (REGIONAL, C)] {
            cluster.put(partition)?;
            cluster.move_to(partition, node)?;
        }
        cluster.settle()?;
        cluster.wait(2000)?;
        let home = cluster.zone(ZoneId(0));
        let mate = (cluster.members(REGIONAL) & home) - A - C;
        let far = (cluster.holders(REGIONAL) - home).iter().next().expect("it has two data zones");
        cluster.isolate(Nodes::from(A) | C);
        cluster.back_up(A);
        cluster.start_putting(C, REGIONAL);
        cluster.wait(100)?;
        cluster.inflict(Harm::Kill.on(A));
        cluster.wait(50)?;
        cluster.put_back(Restore::BlockRollback);
        cluster.heal();
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(far.0 / 5))));
        cluster.inflict_for(Harm::Pause.on(C), 12_000);
        cluster.wait(10_000)?;
        if mate_restarts {
            cluster.inflict_for(Harm::Kill.on(mate), 100);
        }
        cluster.wait(60_000)?;
        assert_eq!(disks_found_old(&cluster), (0, 1));
        assert!(mate_restarts || cluster.try_put(C, REGIONAL)?.is_ok());
        cluster.heal();
        cluster.put(REGIONAL)?;
        cluster.finish()?;
    }
    Ok(())
}

/// A zone is put back while it is cut off, and is kept. It restarts and takes a write. Then, with every peer in reach, it is
/// put back to a later copy, of the history that it had left. Returns how many disks are set aside.
fn put_back_to_a_forgotten_history(has_started_cut_off: bool) -> Result<u64, Violation> {
    let (mut cluster, home) = nine()?;
    let cut = Harm::Cut(cluster.all() - home, Way::Both);
    // The checks report what is lost, and the story goes on.
    let wait = |cluster: &mut Cluster, ms| {
        let end_ms = cluster.now_ms() + ms;
        while cluster.now_ms() < end_ms {
            _ = cluster.wait(end_ms - cluster.now_ms());
        }
    };
    let put_back = |cluster: &mut Cluster, backups: Vec<_>| {
        cluster.inflict(Harm::Kill.on(home));
        wait(cluster, 200);
        backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
        cluster.heal();
    };
    let first = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
    if has_started_cut_off {
        cluster.inflict_for(cut.on(home), 10_000);
    }
    cluster.inflict_for(Harm::Kill.on(home), 100);
    cluster.wait(15_000)?;
    let second = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
    put_back(&mut cluster, first);
    cluster.inflict_for(cut.on(home), 10_000);
    wait(&mut cluster, 15_000);
    cluster.inflict_for(Harm::Kill.on(home), 100);
    wait(&mut cluster, 5000);
    cluster.start_putting(A, LOCAL);
    wait(&mut cluster, 2000);
    assert_eq!(disks_found_old(&cluster), (0, 3));
    put_back(&mut cluster, second);
    wait(&mut cluster, 10_000);
    Ok(disks_found_old(&cluster).0)
}

#[test]
fn disks_that_go_back_to_a_history_which_they_had_left_are_set_aside() {
    assert_eq!(put_back_to_a_forgotten_history(false).unwrap(), 3);
}

mod known_issues {
    use super::*;

    /// The copy's lineage has a run that the newer history lacks, so the newer one seems to be the forgotten one.
    #[test]
    #[should_panic(expected = "the old disks were kept")]
    fn disks_that_go_back_to_a_history_with_a_lineage_of_its_own_are_set_aside() {
        assert_eq!(put_back_to_a_forgotten_history(true).unwrap(), 3, "the old disks were kept");
    }

    /// A probation is not logged.
    #[test]
    #[should_panic(expected = "NotDurable")]
    fn a_partition_whose_data_zones_have_both_gone_back_still_refuses_after_a_restart() {
        let story = || {
            let (mut cluster, old) = two_zones_go_back(9000, true)
                .unwrap_or_else(|_| panic!("it did not refuse at first"));
            cluster.inflict_for(Harm::PowerCut.on(old), 500);
            cluster.wait(20_000)?;
            cluster.try_put(A, REGIONAL)
        };
        assert!(story().unwrap().is_err());
    }

    #[test]
    #[should_panic(expected = "it still takes writes")]
    fn a_revived_group_ends_although_its_members_have_restarted() {
        let mut cluster = after_revival(false, true).unwrap();
        let is_kept = disks_found_old(&cluster) == (0, 3);
        assert!(!(is_kept && cluster.try_put(A, LOCAL).unwrap().is_ok()), "it still takes writes");
    }

    /// Each boot that is forgotten has voted beside a silent peer, so the lineage no longer reaches the fork.
    #[test]
    #[should_panic(expected = "a disk that had voted was set aside")]
    fn a_disk_that_has_forgotten_five_restarts_beside_a_dead_node_is_kept() {
        let story = || {
            let (mut cluster, home) = nine()?;
            cluster.inflict(Harm::ClockJump(86_400_000).on(B));
            cluster.inflict_for(Harm::Kill.on(B), 100);
            cluster.wait(3000)?;
            cluster.heal();
            cluster.wait(3000)?;
            let backups = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
            cluster.inflict(Harm::Kill.on(NodeId(4)));
            for _ in 0..5 {
                cluster.inflict_for(Harm::Kill.on(B), 100);
                cluster.wait(8000)?;
            }
            cluster.inflict(Harm::Kill.on(home));
            cluster.wait(200)?;
            backups.into_iter().for_each(|it| cluster.put_back_from(it, Restore::BlockRollback));
            cluster.heal();
            cluster.inflict(Harm::Cut(cluster.all() - home, Way::Both).on(home));
            cluster.wait(8000)?;
            assert!(cluster.try_put(A, LOCAL)?.is_ok());
            cluster.inflict(Harm::PowerCut.on(home));
            cluster.wait(500)?;
            cluster.heal();
            cluster.wait(10_000)?;
            Ok::<_, Violation>(disks_found_old(&cluster).0)
        };
        assert_eq!(story().unwrap(), 0, "a disk that had voted was set aside");
    }
}
