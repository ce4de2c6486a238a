//! Disks that go back together agree with each other, so only their keepers can tell.

use edgeward_node::{Operation, Phase, Standing, keepers};
use edgeward_paxos::Mistake;
use edgeward_sim::{Backup, Cluster, Harm, Nodes, Plan, Violation, Way};
use edgeward_topology::{NodeId, NodeState, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const HOME: ZoneId = ZoneId(0);

/// Partition 0 is `local`, and is led by `A`. Zones have three nodes.
fn start(zones: usize, mistake: Option<Mistake>) -> Result<(Cluster, Nodes), Violation> {
    start_as([zones, 3, 1], mistake)
}

fn start_as(shape: [usize; 3], mistake: Option<Mistake>) -> Result<(Cluster, Nodes), Violation> {
    let mut plan = Plan::calm(shape, &[Tolerance::LOCAL]);
    (plan.settings.placement.follow, plan.mistake) = (false, mistake);
    let mut cluster = Cluster::start(plan)?;
    cluster.await_catching_up()?;
    // It is created there, since with one of the mistakes no partition can leave a zone.
    assert!(cluster.try_put(A, 0)?.is_ok());
    cluster.move_to(0, A)?;
    cluster.settle()?;
    cluster.wait(5000)?;
    let home = cluster.zone(HOME);
    Ok((cluster, home))
}

pub(crate) fn that_are(standing: Standing, cluster: &Cluster) -> Nodes {
    let is = |node: &NodeId| cluster.node(*node).is_some_and(|it| it.status().standing == standing);
    cluster.all().iter().filter(is).collect()
}

pub(crate) fn keepers_of(node: NodeId, cluster: &Cluster) -> Nodes {
    Nodes::from_iter(keepers(cluster.node(node).expect("it runs").catalog(), node))
}

pub(crate) fn back_up(nodes: Nodes, cluster: &mut Cluster) -> Vec<Backup> {
    nodes.iter().map(|node| cluster.take_backup(node)).collect()
}

/// No frame of theirs is still on its way when they start, so no neighbour has a watermark.
fn put_back(backups: Vec<Backup>, cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.inflict_for(Harm::PowerCut.on(cluster.zone(HOME)), 1000);
    cluster.wait(500)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.wait(5000)
}

/// The home zone takes a write, which is listed, and goes back to before it.
fn forget_a_write(cluster: &mut Cluster) -> Result<(), Violation> {
    let backups = back_up(cluster.zone(HOME), cluster);
    cluster.put(0)?;
    cluster.wait(1500)?;
    put_back(backups, cluster)
}

#[test]
fn a_power_cut_of_the_whole_cluster_leaves_every_disk_current() -> Result<(), Violation> {
    for zones in 1..=4 {
        let (mut cluster, _) = start(zones, None)?;
        // The second time, the marks and the disks' histories come from checkpoints.
        for _ in 0..2 {
            cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
            cluster.wait(3000)?;
            assert_eq!(that_are(Standing::Current, &cluster), cluster.all());
            cluster.put(0)?;
            cluster.wait(20_000)?;
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zone_that_has_forgotten_a_listed_write_refuses_at_every_start() -> Result<(), Violation> {
    for zones in 2..=4 {
        let (mut cluster, home) = start(zones, None)?;
        forget_a_write(&mut cluster)?;
        for _ in 0..2 {
            assert_eq!(that_are(Standing::Old, &cluster), home);
            assert!(cluster.try_put(A, 0)?.is_err());
            cluster.wait(20_000)?;
            cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
            cluster.wait(5000)?;
        }
    }
    Ok(())
}

#[test]
fn a_mark_that_does_not_follow_the_log_lets_that_write_be_lost() -> Result<(), Violation> {
    let (mut cluster, _) = start(3, Some(Mistake::ListingNoProgress))?;
    let outcome = forget_a_write(&mut cluster).and_then(|()| cluster.finish());
    assert!(outcome.as_ref().is_err_and(|it| !matches!(it, Violation::Stuck(_))), "{outcome:?}");
    Ok(())
}

#[test]
fn a_zone_that_starts_cut_off_waits_for_its_keepers_with_no_timeout() -> Result<(), Violation> {
    for goes_back in [false, true] {
        let (mut cluster, home) = start(3, None)?;
        let mut backups = back_up(home, &mut cluster);
        backups.retain(|_| goes_back);
        cluster.put(0)?;
        cluster.wait(1500)?;
        cluster.isolate(home);
        put_back(backups, &mut cluster)?;
        // These runs make each log longer than it ever was, and outnumber those that a disk remembers.
        for _ in 0..40 {
            cluster.inflict_for(Harm::PowerCut.on(home), 10);
            cluster.wait(500)?;
        }
        cluster.wait(60_000)?;
        assert_eq!(that_are(Standing::Unknown, &cluster), home);
        assert!(cluster.try_put(A, 0)?.is_err());
        let awaited = cluster.node(A).expect("it runs").status().awaited_keepers;
        assert_eq!(Nodes::from_iter(awaited), keepers_of(A, &cluster));
        cluster.heal();
        cluster.wait(3000)?;
        assert_eq!(cluster.try_put(A, 0)?.is_err(), goes_back);
        assert!(that_are(Standing::Unknown, &cluster).is_empty());
    }
    Ok(())
}

#[test]
fn a_start_does_without_a_dead_keeper_and_with_four_zones_a_dark_one() -> Result<(), Violation> {
    for zones in 2..=4 {
        let (mut cluster, home) = start(zones, None)?;
        let dead = cluster.zone(ZoneId(1)).iter().take(zones - 1);
        cluster.inflict(Harm::Kill.on(Nodes::from_iter(dead)));
        put_back(Vec::new(), &mut cluster)?;
        assert_eq!(that_are(Standing::Current, &cluster) & home, home);
        assert!(cluster.try_put(A, 0)?.is_ok());
    }
    Ok(())
}

#[test]
fn keepers_are_reached_round_a_bad_link() -> Result<(), Violation> {
    let (mut cluster, home) = start(3, None)?;
    cluster.inflict(Harm::Cut(cluster.zone(ZoneId(1)), Way::Both).on(home));
    put_back(Vec::new(), &mut cluster)?;
    cluster.wait_until(|it| that_are(Standing::Current, it) == it.all())
}

#[test]
fn the_history_that_an_old_disk_has_left_does_not_pass_either() -> Result<(), Violation> {
    for mistake in [None, Some(Mistake::IgnoringVoidMarks)] {
        let (mut cluster, home) = start(3, mistake)?;
        let earlier = back_up(home, &mut cluster);
        cluster.put(0)?;
        cluster.wait(1500)?;
        let later = back_up(home, &mut cluster);
        put_back(earlier, &mut cluster)?;
        put_back(later, &mut cluster)?;
        assert_eq!(that_are(Standing::Old, &cluster) == home, mistake.is_none());
    }
    Ok(())
}

#[test]
fn a_move_to_another_zone_is_listed_before_its_handoff() -> Result<(), Violation> {
    let revives = |mistake| {
        let (mut cluster, home) = start(3, mistake)?;
        let away = cluster.zone(ZoneId(1));
        // It is listed at once, so the next routine listing is a second away.
        cluster.put(0)?;
        cluster.wait(100)?;
        let backups = back_up(home, &mut cluster);
        cluster.start_move(0, away.iter().next().expect("it has nodes"));
        cluster.await_leader(0, away)?;
        let outcome = put_back(backups, &mut cluster);
        Ok::<_, Violation>(outcome.is_err() || that_are(Standing::Old, &cluster).len() < 2)
    };
    assert!(revives(Some(Mistake::DepartingUnlisted))?);
    assert!(!revives(None)?);
    Ok(())
}

#[test]
fn a_move_that_cannot_be_listed_is_abandoned_while_writes_go_on() -> Result<(), Violation> {
    let (mut cluster, home) = start(8, None)?;
    let keepers = home.iter().fold(Nodes::default(), |all, it| all | keepers_of(it, &cluster));
    let keeps_none = |node: &NodeId| (cluster.zone(cluster.zone_of(*node)) & keepers).is_empty();
    let far = (cluster.all() - home).iter().find(keeps_none).expect("six zones keep them");
    cluster.inflict(Harm::Pause.on(keepers));
    cluster.start_move(0, far);
    for _ in 0..20 {
        cluster.wait(500)?;
        assert_eq!(cluster.leader(0), Some(A));
        assert!(cluster.try_put(A, 0)?.is_ok());
    }
    cluster.heal();
    cluster.move_to(0, far)?;
    cluster.finish()
}

#[test]
fn an_idle_zone_lists_again_with_keepers_that_are_wiped_or_put_back() -> Result<(), Violation> {
    for is_wiped in [true, false] {
        let (mut cluster, home) = start(2, None)?;
        let (backups, keepers) = (back_up(home, &mut cluster), cluster.all() - home);
        let theirs = back_up(keepers, &mut cluster);
        cluster.put(0)?;
        cluster.wait(1500)?;
        for (keeper, backup) in keepers.iter().zip(theirs) {
            if is_wiped {
                cluster.wipe(keeper);
            } else {
                cluster.put_back_from(backup);
            }
            cluster.wait(35_000)?;
        }
        put_back(backups, &mut cluster)?;
        assert_eq!(that_are(Standing::Old, &cluster), home);
    }
    Ok(())
}

#[test]
fn marks_move_to_other_keepers_when_a_zone_is_drained_or_given_up() -> Result<(), Violation> {
    let (mut cluster, home) = start(6, None)?;
    let (backups, before) = (back_up(home, &mut cluster), keepers_of(A, &cluster));
    cluster.put(0)?;
    let mut zones = Vec::from_iter(before.iter().map(|it| cluster.zone_of(it)));
    zones.dedup();
    let gone = cluster.zone(zones[0]) | cluster.zone(zones[1]);
    cluster.zone(zones[0]).iter().try_for_each(|node| cluster.drain(node))?;
    cluster.give_up(zones[1])?;
    cluster.wait(10_000)?;
    assert!((keepers_of(A, &cluster) & gone).is_empty());
    cluster.inflict(Harm::Kill.on(gone));
    // These disks know only the former keepers.
    put_back(backups, &mut cluster)?;
    assert_eq!(that_are(Standing::Old, &cluster), home);
    Ok(())
}

#[test]
fn an_idle_cluster_logs_nothing_and_a_busy_node_costs_a_keeper_a_record_a_second()
-> Result<(), Violation> {
    let (mut cluster, home) = start(3, None)?;
    let logged = |it: &Cluster, nodes: Nodes| nodes.iter().map(|n| it.disk(n).last.0).sum::<u64>();
    let (all, keepers) = (cluster.all(), cluster.all() - home);
    let before = logged(&cluster, all);
    cluster.wait(70_000)?;
    assert_eq!(logged(&cluster, all), before);
    let (before, end_ms) = (logged(&cluster, keepers), cluster.now_ms() + 10_000);
    while cluster.now_ms() < end_ms {
        cluster.start_putting(A, 0);
        cluster.wait(20)?;
    }
    let each = (logged(&cluster, keepers) - before) / (keepers.len() * home.len()) as u64;
    assert!((9..=11).contains(&each), "{each}");
    Ok(())
}

/// The home zone takes a listed write and loses power. If it `goes_back`, it returns without the write.
/// `meanwhile` is given the keepers of `A`, and says which nodes have gone for good.
fn return_after(
    shape: [usize; 3],
    goes_back: bool,
    meanwhile: impl FnOnce(&mut Cluster, Nodes) -> Result<Nodes, Violation>,
) -> Result<Cluster, Violation> {
    let (mut cluster, home) = start_as(shape, None)?;
    let (backups, keepers) = (back_up(home, &mut cluster), keepers_of(A, &cluster));
    cluster.put(0)?;
    cluster.wait(1500)?;
    cluster.inflict(Harm::PowerCut.on(home));
    cluster.wait(60_000)?;
    let gone = meanwhile(&mut cluster, keepers)?;
    backups.into_iter().filter(|_| goes_back).for_each(|it| cluster.put_back_from(it));
    cluster.heal();
    cluster.inflict(Harm::Kill.on(gone));
    cluster.wait(10_000)?;
    Ok(cluster)
}

#[test]
fn marks_outlast_every_keepers_disk_while_their_nodes_are_down() -> Result<(), Violation> {
    for goes_back in [false, true] {
        let mut cluster = return_after([4, 3, 1], goes_back, |cluster, _| {
            for keeper in (cluster.all() - cluster.zone(HOME)).iter() {
                cluster.wipe(keeper);
                cluster.wait(30_000)?;
            }
            Ok(Nodes::default())
        })?;
        assert_eq!(cluster.try_put(A, 0)?.is_err(), goes_back);
        let (home, standing) =
            (cluster.zone(HOME), if goes_back { Standing::Old } else { Standing::Current });
        assert_eq!(that_are(standing, &cluster) & home, home);
    }
    Ok(())
}

fn return_after_its_keepers_leave(goes_back: bool, gap_ms: u64) -> Result<Cluster, Violation> {
    return_after([4, 5, 1], goes_back, |cluster, keepers| {
        for keeper in keepers.iter() {
            cluster.drain(keeper)?;
            cluster.wait(gap_ms)?;
        }
        cluster.wait(20_000)?;
        Ok(keepers)
    })
}

#[test]
fn a_mark_passes_to_new_keepers_while_its_node_is_down() -> Result<(), Violation> {
    assert!(that_are(Standing::Old, &return_after_its_keepers_leave(true, 20_000)?).contains(A));
    assert_eq!(return_after_its_keepers_leave(false, 20_000)?.old_disks_found(), 0);
    Ok(())
}

#[test]
fn keepers_that_were_never_handed_the_mark_let_no_old_disk_pass() -> Result<(), Violation> {
    let wiped = return_after([4, 5, 1], true, |cluster, keepers| {
        keepers.iter().for_each(|keeper| cluster.wipe(keeper));
        Ok(Nodes::default())
    })?;
    for mut cluster in [return_after_its_keepers_leave(true, 0)?, wiped] {
        // The first start must leave nothing with them that would let the second pass.
        for _ in 0..2 {
            assert!(that_are(Standing::Old, &cluster).contains(A));
            assert!(cluster.try_put(A, 0)?.is_err());
            put_back(Vec::new(), &mut cluster)?;
        }
    }
    Ok(())
}

#[test]
fn a_node_whose_keepers_all_left_while_it_was_down_is_cleared_by_its_zone() -> Result<(), Violation>
{
    let (mut cluster, _) = start_as([4, 5, 1], None)?;
    let keepers = keepers_of(A, &cluster);
    cluster.inflict(Harm::PowerCut.on(Nodes::from_iter([A])));
    keepers.iter().try_for_each(|keeper| cluster.drain(keeper))?;
    cluster.heal();
    cluster.wait_until(|it| that_are(Standing::Current, it).contains(A))?;
    cluster.finish()
}

/// `A` has the partition alone, and is down while the zone of all its keepers is drained and undrained so many `times`.
fn return_after_drains_are_called_off(times: usize, goes_back: bool) -> Result<Cluster, Violation> {
    return_after_drains_amid((Harm::Kill, |_| Ok(())), times, goes_back)
}

type Change = fn(&mut Cluster) -> Result<(), Violation>;

fn return_after_drains_amid(
    (harm, change): (Harm, Change),
    times: usize,
    goes_back: bool,
) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance { f_d: 0, f_z: 0 }]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    let backup = cluster.take_backup(A);
    cluster.put(0)?;
    cluster.wait(3000)?;
    cluster.inflict(harm.on(A));
    for state in [NodeState::Draining, NodeState::Active].repeat(times) {
        change(&mut cluster)?;
        cluster.set_state(cluster.zone(ZoneId(1)), state)?;
        cluster.wait(2000)?;
    }
    if goes_back {
        cluster.put_back_from(backup);
    }
    cluster.heal();
    cluster.wait(10_000)?;
    Ok(cluster)
}

#[test]
fn a_drain_that_is_called_off_makes_no_sealed_disk_old() -> Result<(), Violation> {
    let mut cluster = return_after_drains_are_called_off(1, false)?;
    assert_eq!(cluster.old_disks_found(), 0);
    assert!(cluster.try_put(A, 0)?.is_ok());
    cluster.finish()
}

#[test]
fn changes_of_the_catalog_that_keep_its_layout_make_no_difference_to_that() -> Result<(), Violation>
{
    let change = |it: &mut Cluster| it.add_keyspace(Tolerance::LOCAL);
    for (times, goes_back, serves) in [(1, false, true), (1, true, false), (2, false, false)] {
        let answer =
            return_after_drains_amid((Harm::Kill, change), times, goes_back)?.try_put(A, 0)?;
        assert_eq!(answer.is_ok(), serves, "{times} drains: {answer:?}");
    }
    Ok(())
}

#[test]
fn lapsed_marks_pass_no_disk_that_went_back_nor_any_after_further_changes() -> Result<(), Violation>
{
    for (times, goes_back) in [(1, true), (2, false)] {
        assert!(return_after_drains_are_called_off(times, goes_back)?.try_put(A, 0)?.is_err());
    }
    Ok(())
}

#[test]
#[should_panic(expected = "it took its disk for old")]
fn open_bug_a_drain_that_is_called_off_makes_no_disk_old_after_a_reboot() {
    let cluster = return_after_drains_amid((Harm::PowerCut, |_| Ok(())), 1, false).unwrap();
    assert_eq!(cluster.old_disks_found(), 0, "it took its disk for old");
}

/// Its neighbours keep its mark during the drain, and go back with it. No node then has a mark that the disk lacks.
#[test]
fn lapsed_marks_pass_no_rebooted_disk_although_no_node_speaks_against_it() -> Result<(), Violation>
{
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance { f_d: 0, f_z: 0 }]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    let (home, other) = (cluster.zone(HOME), cluster.zone(ZoneId(1)));
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    cluster.wait(3000)?;
    // The other zone hears nothing from it after the snapshot.
    cluster.inflict_for(Harm::Cut(cluster.all() - A, Way::Both).on(A), 5000);
    let backups = back_up(home, &mut cluster);
    cluster.set_state(other, NodeState::Draining)?;
    cluster.inflict_for(Harm::Cut(other, Way::Both).on(home), 12_000);
    cluster.wait(8000)?;
    cluster.try_put(A, 0)?.expect("it needs no other node");
    cluster.wait(2000)?;
    cluster.inflict(Harm::PowerCut.on(A));
    cluster.wait(10_000)?;
    cluster.set_state(other, NodeState::Active)?;
    cluster.wait(20_000)?;
    cluster.inflict(Harm::PowerCut.on(cluster.all() - A));
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.excuse_forks();
    cluster.heal();
    cluster.wait(10_000)?;
    assert!(that_are(Standing::Old, &cluster).contains(A), "the disk passed");
    assert!(cluster.try_put(A, 0)?.is_err());
    Ok(())
}

/// `A` has so many `runs` that it then forgets, and its keeper goes back to the first of them.
fn heal_and_then_put_a_keeper_back(runs: usize) -> Result<Cluster, Violation> {
    let (mut cluster, _) = start(1, None)?;
    let (early, mut keeper) = (cluster.take_backup(A), None);
    for run in 0..runs.max(1) {
        if run < runs {
            put_back(Vec::new(), &mut cluster)?;
        }
        cluster.put(0)?;
        cluster.wait(3000)?;
        keeper.get_or_insert_with(|| cluster.take_backup(NodeId(1)));
    }
    put_back(vec![early], &mut cluster)?;
    cluster.await_catching_up()?;
    cluster.put(0)?;
    cluster.wait(3000)?;
    put_back(Vec::from_iter(keeper), &mut cluster)?;
    cluster.wait(10_000)?;
    Ok(cluster)
}

#[test]
fn a_keeper_that_goes_back_does_not_condemn_a_disk_that_has_healed() -> Result<(), Violation> {
    for runs in [0, 2] {
        let cluster = heal_and_then_put_a_keeper_back(runs)?;
        assert!(!cluster.old_nodes().contains(A), "a sound disk was taken for old");
        cluster.finish()?;
    }
    Ok(())
}

/// Its zone is cut off from the start. Also gives the zone's disks as they were then.
fn found_a_large_cluster() -> Result<(Cluster, Vec<Backup>), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    (plan.settings.placement.follow, plan.settings.mesh_limit) = (false, 0);
    let mut cluster = Cluster::start(plan)?;
    cluster.isolate(cluster.zone(HOME));
    let unused = back_up(cluster.zone(HOME), &mut cluster);
    cluster.wait(10_000)?;
    Ok((cluster, unused))
}

#[test]
fn in_a_large_cluster_a_first_run_does_not_vote_before_its_keepers_have_its_mark()
-> Result<(), Violation> {
    let (mut cluster, _) = found_a_large_cluster()?;
    assert_eq!(*cluster.node(A).expect("it runs").phase(), Phase::Checking);
    // A founder that has joined starts like this.
    cluster.inflict_for(Harm::Kill.on(A), 1000);
    cluster.adopt(A);
    cluster.wait(6000)?;
    let status = cluster.node(A).expect("it runs").status();
    assert_eq!((status.standing, status.phase), (Standing::Current, Phase::Checking));
    cluster.heal();
    cluster.finish()
}

#[test]
fn so_no_later_run_on_an_unused_disk_takes_itself_for_the_first() -> Result<(), Violation> {
    let (mut cluster, unused) = found_a_large_cluster()?;
    cluster.heal();
    cluster.await_catching_up()?;
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.put(0)?;
    put_back(unused, &mut cluster)?;
    assert_eq!(cluster.old_disks_found(), 3);
    assert!(!cluster.node(A).expect("it runs").view().marks().is_first_run());
    assert!(cluster.try_put(NodeId(3), 0)?.is_ok());
    Ok(())
}

/// The disks go back to before a write, or to before they ever ran.
#[test]
fn a_cluster_that_goes_back_on_rebooted_hosts_waits_for_the_one_node_that_knows()
-> Result<(), Violation> {
    for (has_run, mesh_limit) in [(true, 96), (false, 96), (false, 0)] {
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
        (plan.settings.placement.follow, plan.settings.mesh_limit) = (false, mesh_limit);
        let (mut cluster, last) = (Cluster::start(plan)?, NodeId(8));
        let (old, home) = (cluster.all() - last, cluster.zone(HOME));
        let mut backups = back_up(old, &mut cluster);
        cluster.put(0)?;
        cluster.move_to(0, A)?;
        cluster.settle()?;
        if has_run {
            backups = back_up(old, &mut cluster);
        }
        cluster.inflict_for(Harm::Kill.on(home), 100);
        cluster.wait(3000)?;
        cluster.put(0)?;
        cluster.wait(3000)?;
        cluster.inflict_for(Harm::Kill.on(last), 60_000);
        cluster.inflict_for(Harm::PowerCut.on(old), 500);
        backups.into_iter().for_each(|it| cluster.put_back_from(it));
        // The second start has a seal, of a run that proved nothing.
        for _ in 0..2 {
            cluster.wait(5000)?;
            assert_eq!(cluster.awaiting(last.into()) & home, home);
            assert!(cluster.try_put(A, 0)?.is_err());
            cluster.inflict_for(Harm::Kill.on(home), 100);
        }
        cluster.heal();
        cluster.wait_until(|it| it.old_nodes() & home == home)?;
    }
    Ok(())
}

/// A node of the last zone has been dead for a minute, and the partition is at home.
fn with_a_keeper_long_dead(shape: [usize; 3]) -> Result<(Cluster, NodeId), Violation> {
    let mut plan = Plan::calm(shape, &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    let dead = cluster.all().iter().last().expect("there are nodes");
    cluster.inflict(Harm::Kill.on(dead));
    cluster.wait(60_000)?;
    Ok((cluster, dead))
}

#[test]
fn after_a_power_cut_a_long_dead_keeper_is_waited_for_until_it_starts_or_an_operator_vouches()
-> Result<(), Violation> {
    for is_vouched in [false, true] {
        let (mut cluster, dead) = with_a_keeper_long_dead([3, 3, 1])?;
        let home = cluster.zone(HOME);
        cluster.inflict_for(Harm::PowerCut.on(cluster.all() - dead), 500);
        cluster.wait(60_000)?;
        assert_eq!(cluster.awaiting(dead.into()) & home, home);
        assert!(cluster.try_put(A, 0)?.is_err());
        if is_vouched {
            cluster.vouch(cluster.all() - dead)?;
        } else {
            cluster.heal();
        }
        cluster.wait(10_000)?;
        assert!(cluster.try_put(A, 0)?.is_ok());
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn after_a_power_cut_nobody_waits_for_a_keeper_that_was_removed() -> Result<(), Violation> {
    let (mut cluster, dead) = with_a_keeper_long_dead([3, 4, 1])?;
    cluster.set_state(dead.into(), NodeState::Draining)?;
    cluster.wait(30_000)?;
    cluster.set_state(dead.into(), NodeState::Removed)?;
    cluster.wait(5000)?;
    for _ in 0..2 {
        cluster.inflict_for(Harm::PowerCut.on(cluster.all() - dead), 500);
        cluster.wait(10_000)?;
        assert!(cluster.try_put(A, 0)?.is_ok());
    }
    cluster.finish()
}

#[test]
fn a_keeper_that_has_come_back_is_waited_for_again() -> Result<(), Violation> {
    let (mut cluster, dead) = with_a_keeper_long_dead([3, 3, 1])?;
    cluster.heal();
    cluster.wait(5000)?;
    cluster.inflict(Harm::Kill.on(dead));
    cluster.inflict_for(Harm::PowerCut.on(cluster.all() - dead), 500);
    cluster.wait(30_000)?;
    let home = cluster.zone(HOME);
    assert_eq!(cluster.awaiting(dead.into()) & home, home);
    assert!(cluster.try_put(A, 0)?.is_err());
    cluster.heal();
    cluster.finish()
}

/// It was dead when the disks were copied. It came back, and alone knows of a later run. Its links mend after the others'.
#[test]
fn a_keeper_that_was_long_dead_and_answers_last_is_not_outvoted() -> Result<(), Violation> {
    for later_ms in [50, 200, 1000, 12_000] {
        let (mut cluster, dead) = with_a_keeper_long_dead([3, 3, 1])?;
        let (old, home) = (cluster.all() - dead, cluster.zone(HOME));
        let backups = back_up(old, &mut cluster);
        cluster.heal();
        cluster.wait(5000)?;
        cluster.inflict_for(Harm::Kill.on(home), 100);
        cluster.wait(3000)?;
        cluster.put(0)?;
        cluster.wait(3000)?;
        cluster.inflict_for(Harm::Cut(old, Way::Both).on(dead), 15_000 + later_ms);
        cluster.inflict_for(Harm::PowerCut.on(home), 500);
        cluster.inflict_for(Harm::PowerCut.on(old - home), 15_000);
        backups.into_iter().for_each(|it| cluster.put_back_from(it));
        cluster.wait(30_000)?;
        assert_eq!(that_are(Standing::Current, &cluster) & home, Nodes::default(), "{later_ms}");
    }
    Ok(())
}

#[test]
fn disks_that_go_back_to_before_their_keeper_died_still_wait_for_it() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let (mut cluster, dead) = (Cluster::start(plan)?, NodeId(8));
    let (old, home) = (cluster.all() - dead, cluster.zone(HOME));
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    let backups = back_up(old, &mut cluster);
    cluster.wait(3000)?;
    cluster.put(0)?;
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(dead));
    cluster.wait(60_000)?;
    cluster.inflict_for(Harm::PowerCut.on(old), 500);
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.wait(30_000)?;
    assert!(cluster.try_put(A, 0)?.is_err());
    cluster.heal();
    cluster.wait_until(|it| it.old_nodes() & home == home)
}

#[test]
fn a_pin_whose_move_cannot_be_listed_holds_up_no_repair() -> Result<(), Violation> {
    let mut plan = Plan::calm([8, 4, 1], &[Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    let home = cluster.zone(HOME);
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster
        .ask(A, 0, Operation::Pin { site: Some("z0-s0".into()), id: None })?
        .expect("it leads there");
    cluster.settle()?;
    let members = cluster.members(0);
    let zones = members.iter().fold(home, |all, it| all | cluster.zone(cluster.zone_of(it)));
    cluster.inflict(Harm::Pause.on(cluster.all() - zones));
    cluster.inflict_for(Harm::Pause.on(home), 5000);
    let leader = cluster.await_leader(0, members - home)?;
    let mates = (members & cluster.zone(cluster.zone_of(leader))) - leader;
    let dead = mates.iter().next().expect("it has followers");
    cluster.inflict(Harm::Kill.on(dead));
    cluster.wait(45_000)?;
    let members = cluster.replica(leader, 0).expect("it leads").acceptor().intents().floor();
    assert!(members.configuration.members().iter().all(|it| it.node != dead));
    cluster.heal();
    cluster.await_leader(0, home).map(drop)
}

/// With three zones of three, the move only puts the groups in another order.
#[test]
fn a_pin_whose_move_cannot_be_listed_is_not_tried_for_ever() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    let home = cluster.zone(HOME);
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster
        .ask(A, 0, Operation::Pin { site: Some("z0-s0".into()), id: None })?
        .expect("it leads there");
    cluster.settle()?;
    cluster.inflict_for(Harm::Pause.on(home), 12_000);
    let leader = cluster.await_leader(0, cluster.all() - home)?;
    cluster.put(0)?;
    cluster.wait(1000)?;
    let third = cluster.all() - home - cluster.zone(cluster.zone_of(leader));
    cluster.inflict(Harm::PowerCut.on(third | NodeId(1)));
    cluster.wait(30_000)?;
    cluster.put(0)?;
    let promised = |it: &Cluster| it.replica(leader, 0).map(|it| it.acceptor().promised());
    let before = promised(&cluster);
    cluster.wait(10_000)?;
    assert_eq!(promised(&cluster), before);
    assert!(cluster.leader(0).is_some_and(|it| !home.contains(it)), "it has yet to move");
    cluster.heal();
    cluster.await_leader(0, home).map(drop)
}

#[test]
fn a_sound_disk_stays_current_while_its_keepers_lose_theirs_in_quick_succession()
-> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([7, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.wait(5000)?;
    let keepers = keepers_of(A, &cluster);
    cluster.inflict(Harm::Kill.on(A));
    for keeper in keepers.iter().take(5) {
        cluster.wipe(keeper);
        cluster.wait(2000)?;
    }
    cluster.heal();
    cluster
        .wait_until(|it| it.node(A).is_some_and(|it| it.view().standing() != Standing::Unknown))?;
    assert!(cluster.old_nodes().is_empty());
    cluster.finish()
}

mod known_issues {
    use super::*;

    /// One zone loses three disks, and the others two each, which the partition is to survive.
    #[test]
    #[should_panic(expected = "it refused until an operator vouched")]
    fn a_sound_disk_votes_after_five_keepers_and_two_mates_have_lost_theirs() {
        let plan = Plan::calm([3, 5, 1], &[Tolerance { f_d: 2, f_z: 1 }]);
        let mut cluster = Cluster::start(plan).unwrap();
        cluster.put(0).unwrap();
        cluster.settle().unwrap();
        cluster.wait(5000).unwrap();
        let keepers = keepers_of(A, &cluster);
        cluster.inflict_for(Harm::Kill.on(A), 1000);
        keepers.iter().take(5).chain([NodeId(1), NodeId(2)]).for_each(|it| cluster.wipe(it));
        cluster.wait(20_000).unwrap();
        let serves = cluster.try_put(A, 0).unwrap().is_ok();
        cluster.vouch(A).unwrap();
        cluster.put(0).unwrap();
        assert!(serves, "it refused until an operator vouched");
    }
}
