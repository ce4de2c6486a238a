//! An old disk is found out and kept. It votes only beside current mates, until it has healed.

use edgeward_node::Phase;
use edgeward_paxos::Mistake;
use edgeward_sim::{Backup, Cluster, Harm, Nodes, Plan, Rare, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const LOCAL: usize = 0;
const REGIONAL: usize = 1;

/// `A` leads both partitions, in the first of three zones.
fn nine() -> Result<(Cluster, Nodes), Violation> {
    nine_with(None)
}

fn nine_with(mistake: Option<Mistake>) -> Result<(Cluster, Nodes), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]);
    (plan.settings.placement.follow, plan.mistake) = (false, mistake);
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

/// How many are still old, and how many were found to be.
fn disks_found_old(cluster: &Cluster) -> (usize, usize) {
    (cluster.old_nodes().len(), cluster.old_disks_found())
}

fn put_back(cluster: &mut Cluster, nodes: Nodes, backups: Vec<Backup>) -> Result<(), Violation> {
    cluster.inflict(Harm::Kill.on(nodes));
    cluster.wait(200)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.heal();
    Ok(())
}

fn refuses_everywhere(cluster: &mut Cluster, partition: usize) -> Result<bool, Violation> {
    for node in cluster.all().iter() {
        if cluster.try_put(node, partition)?.is_ok() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The `old` disks go back by many writes to the regional partition, and `B` by some `restarts`. Only the other zones
/// have seen that, and they are cut off for `cut_ms`.
fn go_back(cluster: &mut Cluster, old: Nodes, restarts: u32, cut_ms: u64) -> Result<(), Violation> {
    let home = cluster.zone(ZoneId(0));
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    cluster.isolate(home - old);
    for _ in 0..restarts {
        cluster.inflict_for(Harm::Kill.on(old & B.into()), 100);
        cluster.wait(1500)?;
    }
    for _ in 0..200 {
        cluster.start_putting(A, REGIONAL);
        cluster.start_putting(NodeId(3), REGIONAL);
        cluster.wait(10)?;
    }
    put_back(cluster, old, backups)?;
    cluster.inflict_for(Harm::Cut(cluster.all() - home, Way::Both).on(home), cut_ms);
    Ok(())
}

/// No keeper hears of the last write, so only the seals have a record of it.
#[test]
fn a_zone_that_goes_back_under_its_seals_refuses_however_soon_it_restarts() -> Result<(), Violation>
{
    for first_run_ms in [0, 1, 20, 150, 3000] {
        let (mut cluster, home) = nine()?;
        cluster.isolate(home);
        cluster.wait(1000)?;
        let backups = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
        let before = Vec::from_iter(home.iter().map(|node| (node, cluster.disk(node).last)));
        assert!(cluster.try_put(A, LOCAL)?.is_ok());
        cluster.inflict(Harm::Kill.on(home));
        cluster.wait(200)?;
        // The write needs only two disks, and a third that has not taken it loses nothing.
        let losers = before.into_iter().filter(|(node, last)| cluster.disk(*node).last > *last);
        let losers: Nodes = losers.map(|(node, _)| node).collect();
        assert!(losers.len() >= 2);
        backups.into_iter().for_each(|it| cluster.put_back_under_seal(it));
        cluster.heal();
        cluster.wait(first_run_ms)?;
        cluster.inflict_for(Harm::Kill.on(home), 100);
        cluster.wait(5000)?;
        assert!(refuses_everywhere(&mut cluster, LOCAL)?);
        assert_eq!(cluster.old_nodes(), losers);
    }
    Ok(())
}

/// Neither the disk nor any report shows that it ever had the match, whose keyspace may be news to it too.
#[test]
fn an_old_disk_does_not_start_afresh_a_match_that_it_had_alone() -> Result<(), Violation> {
    const ALONE: Tolerance = Tolerance { f_d: 0, f_z: 0 };
    for knows_keyspace in [true, false] {
        let (mut cluster, _) = nine()?;
        cluster.back_up(A);
        cluster.add_keyspace(ALONE)?;
        cluster.wait(2000)?;
        cluster.issue(ALONE, B, 3_600_000)?;
        if knows_keyspace {
            cluster.back_up(A);
        }
        let (forgotten, birth) = cluster.draw_issue(ALONE, A, 3_600_000);
        assert!(cluster.ask(A, forgotten, birth)?.is_ok());
        assert_eq!(cluster.members(forgotten), A.into());
        cluster.wait(3000)?;
        cluster.put_back();
        cluster.wait(5000)?;
        assert!(refuses_everywhere(&mut cluster, forgotten)?);
        assert_eq!(disks_found_old(&cluster), (1, 1));
        cluster.put(LOCAL)?;
    }
    Ok(())
}

#[test]
fn a_disk_that_had_a_match_alone_heals_in_all_but_that() -> Result<(), Violation> {
    const ALONE: Tolerance = Tolerance { f_d: 0, f_z: 0 };
    let (mut cluster, home) = nine()?;
    cluster.add_keyspace(ALONE)?;
    cluster.wait(2000)?;
    cluster.issue(ALONE, C, 3_600_000)?;
    let mut forgotten = Vec::new();
    for node in [A, B] {
        let backup = cluster.take_backup(node);
        let (name, birth) = cluster.draw_issue(ALONE, node, 3_600_000);
        assert!(cluster.ask(node, name, birth)?.is_ok());
        assert_eq!(cluster.members(name), node.into());
        forgotten.push(name);
        cluster.wait(3000)?;
        put_back(&mut cluster, node.into(), vec![backup])?;
        cluster.wait(5000)?;
    }
    cluster.inflict_for(Harm::PowerCut.on(home), 100);
    cluster.wait(5000)?;
    assert!(cluster.try_put(C, LOCAL)?.is_ok());
    for name in forgotten {
        assert!(refuses_everywhere(&mut cluster, name)?);
    }
    assert_eq!(cluster.old_nodes(), home - C);
    Ok(())
}

#[test]
fn a_healed_disk_is_given_no_partition_that_it_would_hold_alone() -> Result<(), Violation> {
    const ALONE: Tolerance = Tolerance { f_d: 0, f_z: 0 };
    let (mut cluster, _) = nine()?;
    cluster.add_keyspace(ALONE)?;
    cluster.wait(2000)?;
    go_back(&mut cluster, A.into(), 0, 10_000)?;
    cluster.wait(15_000)?;
    assert_eq!(cluster.old_nodes(), A.into());
    let mut names = Vec::new();
    for node in [A, B].repeat(6) {
        let (name, birth) = cluster.draw_issue(ALONE, node, 3_600_000);
        cluster.ask(node, name, birth)?.expect("two nodes of the zone can hold it");
        names.push(name);
    }
    for name in names {
        cluster.start_move(name, A);
        cluster.wait(2000)?;
        assert!(!cluster.members(name).contains(A));
        assert!(cluster.try_put(A, name)?.is_ok());
    }
    Ok(())
}

/// `C` is the only failure, so the write is on the other two disks.
#[test]
fn a_disk_that_is_found_old_late_and_one_lost_disk_leave_a_group_its_majority()
-> Result<(), Violation> {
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

/// Nothing shows that the local partition had no write to forget.
#[test]
fn a_zone_that_has_gone_back_serves_local_partitions_only_on_an_operators_word()
-> Result<(), Violation> {
    for restarts in [0, 2] {
        let (mut cluster, home) = nine()?;
        go_back(&mut cluster, home, restarts, 20_000)?;
        cluster.wait(8000)?;
        assert!(cluster.try_put(A, LOCAL)?.is_err());
        cluster.wait(20_000)?;
        cluster.put(REGIONAL)?;
        cluster.inflict_for(Harm::PowerCut.on(home), 500);
        cluster.wait(10_000)?;
        assert_eq!(disks_found_old(&cluster), (3, 3));
        assert!(refuses_everywhere(&mut cluster, LOCAL)?);
        cluster.vouch(home)?;
        cluster.finish()?;
    }
    Ok(())
}

/// That is within the tolerance, so it must survive the loss of another zone afterwards.
#[test]
fn a_regional_partition_takes_back_a_zone_that_is_wholly_old() -> Result<(), Violation> {
    for lost in [1, 2] {
        let (mut cluster, home) = nine()?;
        go_back(&mut cluster, home, 0, 9000)?;
        cluster.wait(30_000)?;
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(lost))));
        cluster.put(REGIONAL)?;
        assert_eq!(cluster.old_nodes(), home);
        cluster.vouch(home)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_disk_heals_by_itself_each_time_that_it_goes_back() -> Result<(), Violation> {
    let (mut cluster, _) = nine()?;
    for count in 1..4 {
        cluster.back_up(B);
        cluster.put(LOCAL)?;
        cluster.wait(2000)?;
        cluster.put_back();
        cluster.wait(5000)?;
        assert_eq!(cluster.tally().get(Rare::RollbackCaught), count);
        assert!(cluster.old_nodes().is_empty());
    }
    cluster.finish()
}

/// The check of disks excuses any that was ever put back.
#[test]
fn a_disk_that_has_healed_is_not_taken_for_old_at_an_honest_restart() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    go_back(&mut cluster, B.into(), 2, 0)?;
    cluster.wait(20_000)?;
    assert_eq!(disks_found_old(&cluster), (0, 1));
    let caught = cluster.tally().get(Rare::RollbackCaught);
    for nodes in [B.into(), home, cluster.all()] {
        cluster.inflict_for(Harm::PowerCut.on(nodes), 100);
        cluster.wait(10_000)?;
        assert_eq!(cluster.tally().get(Rare::RollbackCaught), caught);
        assert!(cluster.old_nodes().is_empty());
    }
    cluster.finish()
}

/// Only `A` and `B` had the large partition's writes, and `A` is lost long before its snapshots arrive.
#[test]
fn an_unpaid_debt_costs_a_healed_disk_that_partition_and_no_other() -> Result<(), Violation> {
    for has_checkpoint in [false, true] {
        let (small, large) = (0, 1);
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]);
        (plan.settings.placement.follow, plan.partitions[large].is_large) = (false, true);
        (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (30_000, 0);
        let mut cluster = Cluster::start(plan)?;
        for partition in [small, large] {
            cluster.put(partition)?;
            cluster.move_to(partition, A)?;
        }
        cluster.settle()?;
        cluster.inflict(Harm::Pause.on(C));
        cluster.isolate(C);
        cluster.back_up(B);
        cluster.fill(large, cluster.site_of(A))?;
        cluster.wait(2000)?;
        cluster.put_back();
        cluster.heal();
        cluster.wait(4000)?;
        cluster.wipe(A);
        if has_checkpoint {
            cluster.await_checkpoint(B)?;
        }
        cluster.inflict_for(Harm::PowerCut.on(B), 100);
        cluster.wait(10_000)?;
        assert_eq!(disks_found_old(&cluster), (0, 1));
        assert!(cluster.try_put(B, small)?.is_ok());
        assert!(cluster.try_put(B, large)?.is_err());
    }
    Ok(())
}

#[test]
fn an_old_disk_does_not_heal_while_it_is_a_partitions_only_member() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance { f_d: 0, f_z: 0 }]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, B)?;
    cluster.settle()?;
    let backup = cluster.take_backup(B);
    cluster.put(0)?;
    cluster.wait(2000)?;
    put_back(&mut cluster, B.into(), vec![backup])?;
    cluster.wait(10_000)?;
    assert_eq!(disks_found_old(&cluster), (1, 1));
    assert!(cluster.try_put(B, 0)?.is_err());
    Ok(())
}

#[test]
fn an_old_disk_does_not_heal_before_every_neighbour_has_reported() -> Result<(), Violation> {
    let (mut cluster, _) = nine()?;
    go_back(&mut cluster, A.into(), 0, 0)?;
    cluster.inflict(Harm::Kill.on(C));
    cluster.wait(10_000)?;
    assert!(cluster.node(A).is_some_and(|it| it.status().stats.at_risk.awaited.contains(&C)));
    assert_eq!(disks_found_old(&cluster), (1, 1));
    cluster.heal();
    cluster.finish()
}

/// `B` has rebooted since a keeper died, so its word cannot clear `A`.
#[test]
fn an_old_disk_that_cannot_vote_is_given_nothing_to_lead() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL; 2]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, C)?;
    cluster.settle()?;
    cluster.inflict(Harm::Kill.on(NodeId(8)));
    cluster.inflict_for(Harm::PowerCut.on(B), 500);
    cluster.wait(5000)?;
    let backup = cluster.take_backup(A);
    cluster.put(0)?;
    cluster.wait(2000)?;
    cluster.inflict_for(Harm::PowerCut.on(A), 500);
    cluster.put_back_from(backup);
    cluster.wait(10_000)?;
    assert_eq!(cluster.old_nodes(), A.into());
    assert!(cluster.try_put(A, 1)?.is_ok(), "a new name was refused");
    cluster.heal();
    cluster.await_catching_up()?;
    cluster.move_to(1, A)?;
    cluster.finish()
}

/// Only `A` and `B` have the write. With the last partition, only they have ever heard of it.
#[test]
fn one_old_disk_beside_a_lost_one_refuses_in_every_run() -> Result<(), Violation> {
    for (zones, partition) in [(2, 0), (3, 0), (3, 1)] {
        let mut plan = Plan::calm([zones, 3, 1], &[Tolerance::LOCAL; 2]);
        plan.settings.placement.follow = false;
        let mut cluster = Cluster::start(plan)?;
        cluster.put(0)?;
        cluster.move_to(0, A)?;
        cluster.settle()?;
        cluster.inflict(Harm::Kill.on(C));
        cluster.wait(2000)?;
        cluster.back_up(B);
        assert!(cluster.try_put(A, partition)?.is_ok());
        cluster.wait(3000)?;
        cluster.wipe(A);
        cluster.put_back();
        cluster.heal();
        for _ in 0..2 {
            cluster.wait(12_000)?;
            assert!(refuses_everywhere(&mut cluster, partition)?);
            assert_eq!(cluster.old_nodes(), B.into());
            cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 300);
        }
    }
    Ok(())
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
    cluster.put_back();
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
        backups.into_iter().for_each(|it| cluster.put_back_from(it));
        cluster.heal();
        cluster.inflict_for(Harm::Kill.on(C), away_ms);
        cluster.wait(away_ms + 10_000)?;
        assert!(cluster.try_put(C, LOCAL)?.is_err());
        assert_eq!(disks_found_old(&cluster), (2, 2));
    }
    Ok(())
}

/// The other data zone has only lost power, or one node, or nothing.
#[test]
fn an_old_zone_catches_up_from_a_data_zone_that_has_not_gone_back() -> Result<(), Violation> {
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
        assert_eq!(disks_found_old(&cluster), (3, 3));
        for node in home.iter() {
            let behind = cluster.node(node).map(|it| it.status().stats.at_risk.behind);
            assert_eq!(behind, Some(1), "only the local partition is left");
        }
        assert!(cluster.try_put(A, REGIONAL)?.is_ok());
        cluster.vouch(home)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// Both data zones go back by 30 writes, and the witnesses return after a time.
#[test]
fn old_data_zones_refuse_before_and_after_a_restart() -> Result<(), Violation> {
    for cut_ms in [0, 7000, 14_000] {
        let (mut cluster, _) = nine()?;
        let old = cluster.holders(REGIONAL);
        let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
        (0..30).try_for_each(|_| cluster.put(REGIONAL))?;
        cluster.wait(2000)?;
        put_back(&mut cluster, old, backups)?;
        cluster.inflict_for(Harm::Cut(old, Way::Both).on(cluster.all() - old), cut_ms);
        for _ in 0..2 {
            cluster.wait(cut_ms + 20_000)?;
            assert!(refuses_everywhere(&mut cluster, REGIONAL)?);
            assert_eq!(cluster.old_nodes(), old);
            cluster.inflict_for(Harm::PowerCut.on(old), 500);
        }
    }
    Ok(())
}

/// The local partition leaves, and its former zone is put back while cut off. That `restarts` as its links return.
fn tempt_a_former_group(
    is_deleted: bool,
    restarts: bool,
    mistake: Option<Mistake>,
) -> Result<(), Violation> {
    let (mut cluster, home) = nine_with(mistake)?;
    let backups = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
    cluster.move_to(LOCAL, NodeId(8))?;
    cluster.put(LOCAL)?;
    if is_deleted {
        cluster.delete(LOCAL)?;
        cluster.wait(400_000)?;
    }
    cluster.wait(3000)?;
    put_back(&mut cluster, home, backups)?;
    cluster.isolate(home);
    for _ in 0..30 {
        cluster.start_putting(A, LOCAL);
        cluster.wait(1000)?;
    }
    cluster.heal();
    if restarts {
        cluster.inflict_for(Harm::PowerCut.on(home), 300);
    }
    cluster.wait(20_000)?;
    assert_eq!((cluster.old_nodes(), cluster.holders(LOCAL) & home), (home, Nodes::default()));
    cluster.inflict_for(Harm::PowerCut.on(cluster.zone(ZoneId(2))), 300);
    cluster.finish()
}

#[test]
fn a_former_group_that_has_gone_back_never_serves_and_learns_of_the_move() -> Result<(), Violation>
{
    assert!(tempt_a_former_group(false, true, Some(Mistake::TrustingRestartedMates)).is_err());
    tempt_a_former_group(false, false, None)?;
    tempt_a_former_group(false, true, None)?;
    tempt_a_former_group(true, false, None)
}

/// In zones of five, `A` goes back while the other data zone is down and `C`, which alone saw more, is paused.
/// If their mate restarts meanwhile, it waits for `A` to be sound and `A` waits for it to vote, until that zone is back.
#[test]
fn an_old_disk_beside_a_dark_zone_is_cleared_by_the_mates_or_with_that_zones_return()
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
        cluster.put_back();
        cluster.heal();
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(far.0 / 5))));
        cluster.inflict_for(Harm::Pause.on(C), 12_000);
        cluster.wait(10_000)?;
        if mate_restarts {
            cluster.inflict_for(Harm::Kill.on(mate), 100);
        }
        cluster.wait(60_000)?;
        assert_eq!(cluster.old_disks_found(), 1);
        assert!(mate_restarts || cluster.try_put(C, REGIONAL)?.is_ok());
        cluster.heal();
        cluster.put(REGIONAL)?;
        cluster.finish()?;
    }
    Ok(())
}

/// A zone is put back, is vouched for, and takes a write. It is then put back to a later copy, of the history that it had left.
#[test]
fn disks_that_go_back_to_a_history_which_they_had_left_are_old_again() -> Result<(), Violation> {
    for has_started_cut_off in [false, true] {
        let (mut cluster, home) = nine()?;
        cluster.move_to(LOCAL, NodeId(8))?;
        cluster.settle()?;
        let cut = Harm::Cut(cluster.all() - home, Way::Both);
        let first = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
        if has_started_cut_off {
            cluster.inflict_for(cut.on(home), 10_000);
        }
        cluster.inflict_for(Harm::Kill.on(home), 100);
        cluster.wait(15_000)?;
        let second = Vec::from_iter(home.iter().map(|node| cluster.take_backup(node)));
        put_back(&mut cluster, home, first)?;
        cluster.inflict_for(cut.on(home), 10_000);
        cluster.wait(15_000)?;
        assert_eq!(cluster.old_nodes(), home);
        cluster.vouch(home)?;
        cluster.move_to(LOCAL, A)?;
        cluster.put(LOCAL)?;
        cluster.wait(2000)?;
        put_back(&mut cluster, home, second)?;
        cluster.wait(10_000)?;
        assert_eq!(cluster.old_nodes(), home);
        assert!(refuses_everywhere(&mut cluster, LOCAL)?);
    }
    Ok(())
}

/// `B` catches up and votes in a zone that is cut off, and is found to be old only at its next start.
#[test]
fn a_disk_that_has_forgotten_five_restarts_under_a_wrong_clock_is_kept() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    cluster.inflict(Harm::ClockJump(86_400_000).on(B));
    cluster.inflict_for(Harm::Kill.on(B), 100);
    cluster.wait(3000)?;
    cluster.heal();
    cluster.wait(3000)?;
    let backups = vec![cluster.take_backup(B)];
    cluster.inflict(Harm::Kill.on(NodeId(4)));
    for _ in 0..5 {
        cluster.inflict_for(Harm::Kill.on(B), 100);
        cluster.wait(8000)?;
    }
    put_back(&mut cluster, B.into(), backups)?;
    cluster.isolate(home);
    cluster.wait(8000)?;
    cluster.inflict(Harm::Kill.on(C));
    assert!(cluster.try_put(A, LOCAL)?.is_ok());
    cluster.inflict(Harm::PowerCut.on(home));
    cluster.wait(500)?;
    cluster.heal();
    cluster.wait(10_000)?;
    assert_eq!(disks_found_old(&cluster), (0, 1));
    cluster.wipe(A);
    cluster.finish()
}
