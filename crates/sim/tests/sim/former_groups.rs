//! An old disk may believe in a group that its partition has left, and a lost one cannot say otherwise.

use edgeward_node::Operation;
use edgeward_sim::{Ambush, Backup, Blow, Cluster, Harm, Nodes, Plan, Step, Violation, Way};
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
/// In the second zone, which has the whole directory if there are only two.
const D: NodeId = NodeId(3);
const F: NodeId = NodeId(5);

/// Partition 0 is led by `node`, and nothing follows its requests. The directory is in the first four zones.
fn led_by(node: NodeId, zones: usize, sites: usize, it: Tolerance) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([zones, sites, 1], &[it]);
    (plan.settings.placement.follow, plan.directory_partitions) = (false, 1);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, node)?;
    cluster.settle()?;
    cluster.wait(2000)?;
    Ok(cluster)
}

/// Whatever is answered is judged when the story ends.
fn read_and_write(cluster: &mut Cluster, via: NodeId) -> Result<bool, Violation> {
    let scan = Read::Scan { start: "k00".into(), end: None, limit: 0 };
    let read = cluster.ask(via, 0, Operation::Read(scan))?;
    Ok(read.is_ok() | cluster.try_put(via, 0)?.is_ok())
}

fn awaited(cluster: &Cluster, node: NodeId) -> Nodes {
    Nodes::from_iter(cluster.node(node).expect("it runs").status().stats.at_risk.awaited)
}

fn awaited_keepers(cluster: &Cluster, node: NodeId) -> Nodes {
    Nodes::from_iter(cluster.node(node).expect("it runs").status().awaited_keepers)
}

/// The partition leaves for other nodes while those that are `away` are down. They come back just as
/// the `old` disks go back to before that, and the rest of its former members lose theirs.
fn leave_and_forget(cluster: &mut Cluster, away: Nodes, old: Nodes) -> Result<(), Violation> {
    let former = cluster.members(0);
    cluster.inflict(Harm::Kill.on(away));
    cluster.wait(500)?;
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    let last = cluster.all().iter().last().expect("there are nodes");
    cluster.move_to(0, if former.contains(A) { last } else { A })?;
    cluster.put(0)?;
    cluster.wait(3000)?;
    assert!((cluster.members(0) & former).is_empty());
    cluster.put(0)?;
    // A heartbeat that was still on its way to one that is away would show the disk to be old.
    cluster.inflict(Harm::Kill.on(old));
    cluster.wait(200)?;
    (former - away - old).iter().for_each(|node| cluster.wipe(node));
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.heal();
    Ok(())
}

/// The `former` nodes refuse while they are cut off, say why, and then find the partition.
fn is_not_revived(mut cluster: Cluster, former: Nodes, old: NodeId) -> Result<(), Violation> {
    cluster.isolate(former);
    cluster.wait(10_000)?;
    let mut has_served = false;
    for node in former.iter() {
        has_served |= read_and_write(&mut cluster, node)?;
    }
    let has_said_why =
        cluster.old_nodes().contains(old) || !awaited_keepers(&cluster, old).is_empty();
    cluster.heal();
    cluster.finish()?;
    assert_eq!((has_served, has_said_why), (false, true));
    Ok(())
}

#[test]
fn an_old_disk_does_not_revive_a_group_whose_partition_has_left_the_zone() -> Result<(), Violation>
{
    let mut cluster = led_by(A, 3, 3, Tolerance::LOCAL)?;
    let former = cluster.members(0);
    leave_and_forget(&mut cluster, C.into(), B.into())?;
    is_not_revived(cluster, former, B)
}

#[test]
fn a_former_group_finds_its_partition_as_soon_as_the_other_nodes_answer() -> Result<(), Violation> {
    for zones in [2, 3] {
        let mut cluster = led_by(A, zones, 3, Tolerance::LOCAL)?;
        leave_and_forget(&mut cluster, C.into(), B.into())?;
        cluster.wait(5000)?;
        assert_eq!(cluster.holders(0), cluster.members(0));
        assert!(cluster.try_put(C, 0)?.is_ok());
        finish_on_an_operators_word(cluster)?;
    }
    Ok(())
}

#[test]
fn old_disks_do_not_revive_a_former_group_of_five() -> Result<(), Violation> {
    for old in [Nodes::from(B), Nodes::from(B) | C] {
        let mut cluster = led_by(A, 3, 5, Tolerance { f_d: 2, f_z: 0 })?;
        let former = cluster.members(0);
        leave_and_forget(&mut cluster, former - A - B - C, old)?;
        is_not_revived(cluster, former, B)?;
    }
    Ok(())
}

#[test]
fn an_old_disk_does_not_revive_former_groups_of_one() -> Result<(), Violation> {
    let lost = NodeId(7);
    let mut cluster = led_by(lost, 8, 1, Tolerance { f_d: 0, f_z: 1 })?;
    let former = cluster.members(0);
    let [away, old] = Vec::from_iter((former - lost).iter())[..] else { panic!("it has three") };
    leave_and_forget(&mut cluster, away.into(), old.into())?;
    is_not_revived(cluster, former, old)
}

/// Each data zone has one old disk and one lost, and the witnesses were away.
#[test]
fn old_disks_do_not_revive_the_former_zones_of_a_regional_partition() -> Result<(), Violation> {
    let mut cluster = led_by(NodeId(21), 8, 3, Tolerance::REGIONAL)?;
    let former = cluster.members(0);
    let leader = cluster.replica(NodeId(21), 0).and_then(|it| it.leader()).expect("it is there");
    let groups = Vec::from_iter(leader.configuration().data_groups());
    let [lost, old] = [0, 1].map(|at| Nodes::from_iter(groups.iter().map(|it| it[at].node)));
    let asked = groups[0][1].node;
    leave_and_forget(&mut cluster, former - old - lost, old)?;
    is_not_revived(cluster, former, asked)
}

/// The second disk may be named, and be lost, before its mates have its report. They never stopped running.
#[test]
fn a_node_that_is_wiped_twice_makes_its_mates_wait_for_no_other_zone() -> Result<(), Violation> {
    let mut cluster = led_by(B, 2, 3, Tolerance::LOCAL)?;
    let disks = |cluster: &Cluster| {
        let leader = cluster.replica(B, 0).and_then(|it| it.leader()).expect("it leads");
        leader.configuration().members().to_vec()
    };
    let first = disks(&cluster);
    cluster.inflict(Harm::Kill.on(NodeId(5)));
    cluster.wipe(A);
    let deadline_ms = cluster.now_ms() + 10_000;
    while disks(&cluster) == first {
        assert!(cluster.now_ms() < deadline_ms, "the second disk was never named");
        cluster.wait(1)?;
    }
    cluster.wipe(A);
    cluster.wait(5000)?;
    assert!(cluster.try_put(B, 0)?.is_ok());
    cluster.heal();
    cluster.finish().map(drop)
}

/// `C` sleeps through the move, and still leads. The first that `B` hears of the lost disk may be the new
/// one's report, and a proposal may follow before its next tick.
#[test]
fn a_new_disks_report_does_not_stand_for_the_lost_one() -> Result<(), Violation> {
    for silence_ms in (1700..2700).step_by(20) {
        let mut cluster = led_by(C, 3, 3, Tolerance::LOCAL)?;
        let former = cluster.members(0);
        cluster.isolate(C);
        cluster.inflict(Harm::Pause.on(C));
        let backup = cluster.take_backup(B);
        cluster.move_to(0, NodeId(8))?;
        cluster.put(0)?;
        cluster.wait(3000)?;
        cluster.wipe(A);
        cluster.put_back_from(backup);
        cluster.heal();
        cluster.inflict_for(Harm::Pause.on(C), silence_ms - 300);
        cluster.isolate(former);
        cluster.inflict(Harm::Cut(C.into(), Way::Both).on(A));
        cluster.inflict_for(Harm::Cut(B.into(), Way::Out).on(A), silence_ms);
        cluster.wait(silence_ms)?;
        assert!(cluster.replica(C, 0).is_some_and(|it| it.leader().is_some()));
        for _ in 0..40 {
            cluster.start_putting(C, 0);
            cluster.wait(5)?;
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_restart_beside_a_lost_disk_waits_for_no_dead_node_of_another_zone() -> Result<(), Violation> {
    for dead in (3..9).map(NodeId) {
        let mut cluster = led_by(A, 3, 3, Tolerance::LOCAL)?;
        cluster.inflict(Harm::Kill.on(dead));
        cluster.wipe(A);
        cluster.inflict_for(Harm::PowerCut.on(B), 100);
        cluster.wait(5000)?;
        assert!(cluster.try_put(C, 0)?.is_ok());
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// All have restarted before, and heard from the disk that is then lost.
#[test]
fn a_zone_that_is_cut_off_replaces_a_lost_disk() -> Result<(), Violation> {
    let mut cluster = led_by(A, 3, 3, Tolerance::LOCAL)?;
    let home = cluster.zone(ZoneId(0));
    cluster.inflict_for(Harm::PowerCut.on(home), 100);
    cluster.wait(5000)?;
    cluster.isolate(home);
    cluster.wipe(A);
    cluster.wait(5000)?;
    assert_eq!(cluster.holders(0), home);
    assert!(cluster.try_put(B, 0)?.is_ok());
    cluster.heal();
    cluster.finish()
}

fn write_through(mut cluster: Cluster, former: Nodes) -> Result<(), Violation> {
    cluster.wait(3000)?;
    for node in former.iter() {
        read_and_write(&mut cluster, node)?;
    }
    finish_on_an_operators_word(cluster)
}

/// Groups in which most disks are old wait for it, even if those have forgotten nothing there.
fn finish_on_an_operators_word(mut cluster: Cluster) -> Result<(), Violation> {
    cluster.heal();
    cluster.wait(20_000)?;
    cluster.vouch(cluster.old_nodes())?;
    cluster.finish()
}

/// Each data zone has two old disks, and the other members were away.
#[test]
fn old_disks_alone_do_not_revive_the_former_zones_of_a_regional_partition() {
    let mut cluster = led_by(NodeId(21), 8, 3, Tolerance::REGIONAL).unwrap();
    let former = cluster.members(0);
    let leader = cluster.replica(NodeId(21), 0).and_then(|it| it.leader()).unwrap();
    let groups = leader.configuration().data_groups();
    let old = Nodes::from_iter(groups.flat_map(|it| [it[0].node, it[1].node]));
    leave_and_forget(&mut cluster, former - old, old).unwrap();
    cluster.isolate(former);
    write_through(cluster, former).unwrap();
}

/// The two members that `leader` names first in each of its data groups.
fn data_pairs(cluster: &Cluster, leader: NodeId) -> Vec<[NodeId; 2]> {
    let leader = cluster.replica(leader, 0).and_then(|it| it.leader()).expect("it is there");
    leader.configuration().data_groups().map(|it| [it[0].node, it[1].node]).collect()
}

#[test]
fn two_old_disks_do_not_revive_a_regional_partition_with_a_zone_that_has_lost_disks()
-> Result<(), Violation> {
    for (zone, count) in [(0, 1), (0, 2), (1, 1), (1, 2)] {
        let mut cluster = led_by(NodeId(21), 8, 3, Tolerance::REGIONAL)?;
        let (former, pairs) = (cluster.members(0), data_pairs(&cluster, NodeId(21)));
        let knew = Nodes::from_iter(pairs.concat());
        let lost = Nodes::from_iter(pairs[zone][..count].iter().copied());
        leave_and_forget(&mut cluster, former - knew, knew - lost)?;
        cluster.isolate(former);
        cluster.wait(7000)?;
        write_through(cluster, former)?;
    }
    Ok(())
}

/// The partition keeps one of the two zones whose disks go back, and takes in the last zone. All
/// there go back too, except those that `know`. Returns the former members.
fn keep_a_zone(know: Nodes) -> Result<(Cluster, Nodes), Violation> {
    let mut cluster = led_by(NodeId(15), 8, 3, Tolerance::REGIONAL)?;
    let (former, knew) = (cluster.members(0), data_pairs(&cluster, NodeId(15)).concat());
    let old = Nodes::from_iter(knew) | (cluster.zone(ZoneId(7)) - know);
    cluster.inflict(Harm::Kill.on(former - old));
    cluster.wait(500)?;
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    cluster.move_to(0, NodeId(21))?;
    cluster.put(0)?;
    cluster.wait(3000)?;
    cluster.put(0)?;
    assert_eq!(cluster.members(0) - former, cluster.zone(ZoneId(7)));
    cluster.inflict(Harm::Kill.on(old));
    cluster.wait(200)?;
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.heal();
    Ok((cluster, former))
}

/// Those that know are then cut off.
fn keep_a_zone_and_forget(silent: Nodes) -> Result<(), Violation> {
    let (mut cluster, former) = keep_a_zone(silent)?;
    cluster.isolate(silent);
    write_through(cluster, former)
}

#[test]
fn old_disks_do_not_revive_a_regional_partition_that_silent_nodes_have() -> Result<(), Violation> {
    let pair = Nodes::from(NodeId(21)) | NodeId(22);
    keep_a_zone_and_forget(NodeId(21).into())?;
    keep_a_zone_and_forget(pair)?;
    keep_a_zone_and_forget(pair | NodeId(23))
}

#[test]
fn after_a_power_cut_nothing_waits_for_a_zone_that_has_been_given_up() -> Result<(), Violation> {
    let leader = NodeId(15);
    let mut cluster = led_by(leader, 8, 3, Tolerance::REGIONAL)?;
    let lost = cluster.zone(ZoneId(0));
    assert!((cluster.members(0) & lost).is_empty());
    cluster.inflict(Harm::Kill.on(lost));
    cluster.wait(30_000)?;
    cluster.fence_first_zone(true, false)?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all() - lost), 100);
    cluster.wait(10_000)?;
    assert!(cluster.try_put(leader, 0)?.is_ok());
    cluster.heal();
    cluster.finish()
}

#[test]
fn old_disks_alone_do_not_revive_a_group_whether_or_not_it_is_cut_off() -> Result<(), Violation> {
    for (leader, away, is_cut_off) in [(D, F, false), (D, F, true), (A, C, false), (A, C, true)] {
        let mut cluster = led_by(leader, 2, 3, Tolerance::LOCAL)?;
        let former = cluster.members(0);
        leave_and_forget(&mut cluster, away.into(), former - away)?;
        if is_cut_off {
            cluster.isolate(former);
        }
        cluster.wait(5000)?;
        if leader == A {
            write_through(cluster, former)?;
            continue;
        }
        // The directory has gone back too, so it refuses, and cannot tell them of the move.
        for node in former.iter() {
            assert!(!(read_and_write(&mut cluster, node)? && is_cut_off), "{node} served");
        }
        cluster.heal();
        cluster.wait(20_000)?;
        assert!(
            former.iter().all(|it| cluster.replica(it, 0).is_none_or(|it| it.leader().is_none()))
        );
        assert!(cluster.try_put(C, 0)?.is_ok());
        assert_eq!(cluster.old_nodes(), former - away);
        read_and_write(&mut cluster, C)?;
        cluster.finish_unrecovered()?;
    }
    Ok(())
}

/// All the other nodes stand still for the first two seconds.
fn is_found_although_slow(mut cluster: Cluster, former: Nodes) -> Result<(), Violation> {
    cluster.inflict_for(Harm::Pause.on(cluster.all() - former), 2000);
    for _ in 0..40 {
        former.iter().for_each(|node| cluster.start_putting(node, 0));
        cluster.wait(100)?;
    }
    write_through(cluster, former)
}

#[test]
fn old_disks_do_not_revive_a_group_whose_partition_is_on_slow_nodes() -> Result<(), Violation> {
    let five = Tolerance { f_d: 2, f_z: 0 };
    for (zones, sites, it) in [(2, 3, Tolerance::LOCAL), (4, 3, Tolerance::LOCAL), (3, 5, five)] {
        for away in [Nodes::default(), C.into()] {
            let mut cluster = led_by(A, zones, sites, it)?;
            let former = cluster.members(0);
            leave_and_forget(&mut cluster, away, former - away)?;
            is_found_although_slow(cluster, former)?;
        }
    }
    Ok(())
}

#[test]
fn old_disks_alone_do_not_revive_groups_of_one() -> Result<(), Violation> {
    for f_z in [0, 1] {
        let mut cluster = led_by(NodeId(7), 8, 1, Tolerance { f_d: 0, f_z })?;
        let former = cluster.members(0);
        leave_and_forget(&mut cluster, Nodes::default(), former)?;
        is_found_although_slow(cluster, former)?;
    }
    Ok(())
}

#[test]
fn old_disks_do_not_revive_a_regional_partition_that_one_slow_node_has() -> Result<(), Violation> {
    let (mut cluster, former) = keep_a_zone(NodeId(21).into())?;
    cluster.inflict_for(Harm::Pause.on(NodeId(21)), 2500);
    for _ in 0..40 {
        former.iter().for_each(|node| cluster.start_putting(node, 0));
        cluster.wait(100)?;
    }
    write_through(cluster, former)
}

/// The partition is asked to keep one data zone, and to take in the last zone, which was given up and is back.
/// If it does, the other members that know go back to before that return. The zone is then cut off.
fn offer_to_a_zone_that_was_given_up(is_return_recorded: bool) -> Result<bool, Violation> {
    let (mut cluster, zone) = (led_by(NodeId(15), 8, 3, Tolerance::REGIONAL)?, ZoneId(7));
    let (former, returned) = (cluster.members(0), cluster.zone(zone));
    let old = Nodes::from_iter(data_pairs(&cluster, NodeId(15)).concat());
    cluster.give_up(zone)?;
    cluster.wait(3000)?;
    cluster.inflict(Harm::Kill.on(former - old));
    cluster.wait(500)?;
    let backups = Vec::from_iter(old.iter().map(|node| cluster.take_backup(node)));
    if is_return_recorded {
        cluster.note_return(zone)?;
    }
    cluster.wait(5000)?;
    cluster.start_move(0, NodeId(21));
    cluster.wait(3000)?;
    cluster.put(0)?;
    let has_moved = cluster.members(0) - former == returned;
    if has_moved {
        cluster.inflict(Harm::Kill.on(old));
        cluster.wait(200)?;
        backups.into_iter().for_each(|it| cluster.put_back_from(it));
    }
    cluster.heal();
    cluster.isolate(returned);
    cluster.wait(7000)?;
    write_through(cluster, former).map(|()| has_moved)
}

#[test]
fn a_zone_that_is_given_up_takes_no_regional_partition() {
    assert_eq!(offer_to_a_zone_that_was_given_up(false), Ok(false));
}

#[test]
fn disks_from_before_a_zones_return_wait_for_that_zone() {
    assert_eq!(offer_to_a_zone_that_was_given_up(true), Ok(true));
}

/// Nobody asks again, so the record itself must set them off.
#[test]
fn a_pin_and_a_repair_wait_for_a_zones_return_and_no_longer() -> Result<(), Violation> {
    for is_pinned in [true, false] {
        let (mut cluster, zone) = (led_by(NodeId(15), 8, 3, Tolerance::REGIONAL)?, ZoneId(7));
        let (first, returned) = (NodeId(21), cluster.zone(zone));
        cluster.move_to(0, if is_pinned { first } else { NodeId(18) })?;
        if is_pinned {
            let pin = Operation::Pin { site: Some("z7-s0".into()), id: None };
            cluster.ask(first, 0, pin)?.expect("it leads there");
        }
        cluster.wait(3000)?;
        let before = (cluster.members(0), cluster.leader(0) == Some(first));
        assert_eq!(before.0 & returned, returned);
        cluster.inflict(Harm::Kill.on(returned));
        cluster.wait(60_000)?;
        cluster.give_up(zone)?;
        cluster.heal();
        cluster.wait(20_000)?;
        cluster.put(0)?;
        assert!((cluster.members(0) & returned).is_empty());
        cluster.note_return(zone)?;
        cluster.wait(3000)?;
        assert_eq!((cluster.members(0), cluster.leader(0) == Some(first)), before);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zone_that_restarts_cut_off_refuses_until_a_link_returns_or_an_operator_vouches()
-> Result<(), Violation> {
    for is_vouched_for in [false, true] {
        let mut cluster = led_by(A, 3, 3, Tolerance::LOCAL)?;
        let home = cluster.zone(ZoneId(0));
        cluster.isolate(home);
        cluster.wait(10_000)?;
        assert!(cluster.try_put(A, 0)?.is_ok(), "it serves for as long as it runs");
        cluster.inflict_for(Harm::PowerCut.on(home), 100);
        cluster.wait(120_000)?;
        assert!(!read_and_write(&mut cluster, A)?);
        assert_eq!(awaited_keepers(&cluster, A), cluster.all() - home);
        if is_vouched_for {
            cluster.vouch(home)?;
        } else {
            cluster.heal();
        }
        serves_within(&mut cluster, 6000)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

fn serves_within(cluster: &mut Cluster, milliseconds: u64) -> Result<(), Violation> {
    let began_ms = cluster.now_ms();
    while cluster.try_put(A, 0)?.is_err() {
        cluster.wait(50)?;
        assert!(cluster.now_ms() - began_ms < milliseconds);
    }
    Ok(())
}

#[test]
fn a_zone_that_restarts_behind_bad_links_serves_while_they_are_bad() -> Result<(), Violation> {
    let start = || led_by(A, 3, 3, Tolerance::LOCAL);
    let home = start()?.zone(ZoneId(0));
    let others = [Harm::Loss(40), Harm::Lag(6000), Harm::Starve(2500)];
    for harm in [100, 1000, 2000, 4000].map(Harm::Flap).into_iter().chain(others) {
        let mut cluster = start()?;
        cluster.inflict(harm.on(cluster.all() - home));
        cluster.inflict_for(Harm::PowerCut.on(home), 100);
        let began_ms = cluster.now_ms();
        cluster.wait(2500)?;
        while cluster.try_put(A, 0)?.is_err() {
            cluster.wait(50)?;
            assert!(cluster.now_ms() - began_ms < 40_000, "{harm:?}");
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zone_that_restarts_behind_links_that_are_all_but_cut_serves_once_they_heal()
-> Result<(), Violation> {
    let start = || led_by(A, 3, 3, Tolerance::LOCAL);
    let home = start()?.zone(ZoneId(0));
    for harm in [Harm::Cut(home, Way::In), Harm::Cut(home, Way::Out), Harm::Loss(80)] {
        let mut cluster = start()?;
        cluster.inflict(harm.on(cluster.all() - home));
        cluster.inflict_for(Harm::PowerCut.on(home), 100);
        cluster.wait(40_000)?;
        let has_served = read_and_write(&mut cluster, A)?;
        assert!(!has_served || matches!(harm, Harm::Loss(_)), "no keeper answered: {harm:?}");
        cluster.heal();
        serves_within(&mut cluster, 6000)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zone_that_restarted_cut_off_and_was_vouched_for_replaces_a_lost_disk() -> Result<(), Violation>
{
    let mut cluster = led_by(A, 3, 3, Tolerance::LOCAL)?;
    let home = cluster.zone(ZoneId(0));
    cluster.isolate(home);
    cluster.inflict_for(Harm::PowerCut.on(home), 100);
    cluster.wait(2500)?;
    cluster.vouch(home)?;
    cluster.wait(2500)?;
    cluster.wipe(A);
    cluster.wait(5000)?;
    assert_eq!(cluster.holders(0), home);
    assert!(cluster.try_put(B, 0)?.is_ok());
    cluster.heal();
    cluster.finish()
}

#[test]
fn nodes_that_restart_in_turn_wait_for_no_other_zone() -> Result<(), Violation> {
    let mut cluster = led_by(A, 3, 3, Tolerance::LOCAL)?;
    let home = cluster.zone(ZoneId(0));
    cluster.isolate(home);
    for node in home.iter().chain(home.iter()) {
        cluster.inflict_for(Harm::Kill.on(node), 100);
        cluster.wait(2000)?;
        assert_eq!(awaited(&cluster, node), Nodes::default());
        assert!(cluster.try_put(node, 0)?.is_ok());
    }
    cluster.heal();
    cluster.finish()
}

/// Only the last zone holds the partition's last write, but for the disks that go back. That zone is then cut
/// off with the other `silent` nodes, and the `former` members that were away come back.
fn forget_the_last_zone(
    mut cluster: Cluster,
    (former, silent): (Nodes, Nodes),
    backups: Vec<(NodeId, Backup)>,
) -> Result<(), Violation> {
    let (leader, last) = (cluster.leader(0).expect("it is led"), cluster.zone(ZoneId(7)));
    assert!(cluster.try_put(leader, 0)?.is_ok());
    cluster.wait(1000)?;
    assert_eq!((cluster.holders(0) & last, former & last), (last, Nodes::default()));
    cluster.inflict(Harm::Kill.on(Nodes::from_iter(backups.iter().map(|(node, _)| *node))));
    cluster.wait(200)?;
    backups.into_iter().for_each(|(_, it)| cluster.put_back_from(it));
    cluster.heal();
    cluster.isolate(last | silent);
    cluster.wait(7000)?;
    write_through(cluster, former - silent)
}

fn back_up(cluster: &mut Cluster, nodes: Nodes) -> Vec<(NodeId, Backup)> {
    nodes.iter().map(|node| (node, cluster.take_backup(node))).collect()
}

/// Also gives the partition's members, and the two of each data group that are not away.
fn with_members_away() -> Result<(Cluster, Nodes, Nodes), Violation> {
    let mut cluster = led_by(NodeId(15), 8, 3, Tolerance::REGIONAL)?;
    let (former, pairs) = (cluster.members(0), data_pairs(&cluster, NodeId(15)));
    let old = Nodes::from_iter(pairs.concat());
    cluster.inflict(Harm::Kill.on(former - old));
    cluster.wait(500)?;
    Ok((cluster, former, old))
}

/// The zone is made the witness, and a data zone then fails.
#[test]
fn a_zone_that_is_given_up_rescues_no_partition() -> Result<(), Violation> {
    let (mut cluster, former, old) = with_members_away()?;
    let (backups, last) = (back_up(&mut cluster, old), cluster.zone(ZoneId(7)));
    let zones = data_pairs(&cluster, NodeId(15)).into_iter().map(|it| cluster.zone_of(it[0]));
    let zones = Vec::from_iter(zones.chain([ZoneId(7)]));
    cluster.give_up(ZoneId(7))?;
    cluster.confine(&zones)?;
    cluster.wait(5000)?;
    assert_eq!(cluster.members(0) & last, last);
    cluster.inflict(Harm::Kill.on(cluster.zone(zones[1])));
    cluster.wait(3000)?;
    if cluster.try_put(NodeId(15), 0)?.is_ok() {
        forget_the_last_zone(cluster, (former, Nodes::default()), backups)?;
        panic!("it was rescued");
    }
    assert!((cluster.holders(0) & last).is_empty());
    cluster.note_return(ZoneId(7))?;
    cluster.put(0)?;
    cluster.heal();
    cluster.finish()
}

/// The root may need that very zone to record its return.
#[test]
fn a_rescue_waits_for_a_zones_return_and_no_longer() -> Result<(), Violation> {
    for (returned, dead) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut cluster = led_by(A, 3, 3, Tolerance::REGIONAL)?;
        cluster.give_up(ZoneId(returned))?;
        cluster.wait(3000)?;
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(dead))));
        let began_ms = cluster.now_ms();
        cluster.note_return(ZoneId(returned))?;
        cluster.put(0)?;
        assert!(cluster.now_ms() - began_ms < 5000, "{returned} and {dead}");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The power fails as the handoff is sent, so only the old members know of the new group. The transferee's
/// disk is lost.
#[test]
fn the_mates_of_a_lost_transferee_need_no_other_node_once_they_have_caught_up()
-> Result<(), Violation> {
    let (leader, follower) = (NodeId(3), NodeId(5));
    let mut cluster = led_by(leader, 2, 3, Tolerance::LOCAL)?;
    cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Lose });
    cluster.start_move(0, A);
    cluster.wait_until(|it| !it.is_ambush_waiting())?;
    cluster.inflict(Harm::PowerCut.on(cluster.all()));
    cluster.wipe(A);
    cluster.wait(500)?;
    cluster.heal();
    cluster.await_catching_up()?;
    cluster.inflict(Harm::Kill.on(follower));
    cluster.put(0)?;
    cluster.finish()
}

const MATE: NodeId = NodeId(16);

/// The transferee's disk is lost before the handoff comes. One of its mates restarts, and catches up while no
/// old member can tell it of the move.
fn with_a_mate_unaware_of_the_move() -> Result<Cluster, Violation> {
    let (leader, transferee) = (NodeId(12), NodeId(15));
    let mut cluster = led_by(leader, 6, 3, Tolerance::LOCAL)?;
    cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Lose });
    cluster.start_move(0, transferee);
    cluster.wait_until(|it| !it.is_ambush_waiting())?;
    cluster.isolate(cluster.zone(cluster.zone_of(leader)));
    cluster.inflict_for(Harm::Kill.on(Nodes::from(transferee) | MATE), 200);
    cluster.wipe(transferee);
    cluster.wait(1000)?;
    cluster.await_catching_up()?;
    cluster.heal();
    Ok(cluster)
}

/// The dead node is in a third zone, and is no member.
#[test]
fn a_mate_that_hears_of_a_move_after_it_has_caught_up_needs_no_unrelated_node() {
    let mut cluster = with_a_mate_unaware_of_the_move().unwrap();
    cluster.inflict(Harm::Kill.on(NodeId(8)));
    cluster.wait(40_000).unwrap();
    assert!(cluster.put(0).is_ok(), "it waits for {:?}", awaited(&cluster, MATE));
}

/// The members cannot reach their keepers, so they could all forget the move.
#[test]
fn a_leader_that_is_unaware_of_a_zones_fence_moves_no_partition_there() -> Result<(), Violation> {
    let (mut cluster, former, old) = with_members_away()?;
    let backups = back_up(&mut cluster, old);
    cluster.isolate(former | cluster.zone(ZoneId(7)));
    cluster.give_up(ZoneId(7))?;
    cluster.start_move(0, NodeId(21));
    cluster.wait(3000)?;
    assert_eq!(cluster.members(0), former);
    backups.into_iter().for_each(|(_, it)| cluster.put_back_from(it));
    cluster.heal();
    cluster.isolate(cluster.zone(ZoneId(7)));
    cluster.wait(7000)?;
    write_through(cluster, former)
}

/// Each other zone has two old disks, and one node that knows of the return and is silent. So most keepers have gone back too.
#[test]
fn old_disks_wait_for_a_zone_whose_return_only_silent_nodes_know_of() {
    let mut cluster = led_by(NodeId(15), 8, 3, Tolerance::REGIONAL).unwrap();
    let (former, last) = (cluster.members(0), cluster.zone(ZoneId(7)));
    let pairs = Nodes::from_iter(data_pairs(&cluster, NodeId(15)).concat());
    let others = cluster.all() - former - last;
    let silent = Nodes::from_iter(others.iter().step_by(3));
    cluster.give_up(ZoneId(7)).unwrap();
    cluster.wait(3000).unwrap();
    cluster.inflict(Harm::Kill.on(former - pairs));
    cluster.wait(500).unwrap();
    let backups = back_up(&mut cluster, pairs | (others - silent));
    cluster.note_return(ZoneId(7)).unwrap();
    cluster.wait(5000).unwrap();
    cluster.move_to(0, NodeId(21)).unwrap();
    forget_the_last_zone(cluster, (former, silent), backups).unwrap();
}

#[test]
fn after_a_power_cut_the_wait_for_a_dead_keeper_ends_with_its_return_or_a_word()
-> Result<(), Violation> {
    for (count, returns) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut cluster = led_by(A, 4, 3, Tolerance::REGIONAL)?;
        let dead = Nodes::from_iter((cluster.all() - cluster.members(0)).iter().skip(3 - count));
        cluster.inflict(Harm::Kill.on(dead));
        cluster.inflict_for(Harm::PowerCut.on(cluster.all() - dead), 100);
        cluster.wait(5000)?;
        if returns {
            cluster.heal();
        } else {
            cluster.vouch(crate::beyond::unwitnessed(&cluster, dead, cluster.all()))?;
        }
        cluster.wait(5000)?;
        assert!(cluster.try_put(A, 0)?.is_ok());
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// Each looks like a story in which all the live disks were put back, and only the dead keepers know.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "try_put")]
    fn a_power_cut_holds_up_no_regional_partition_for_a_dead_node_outside_it() {
        let mut cluster = led_by(A, 4, 3, Tolerance::REGIONAL).unwrap();
        let dead = (cluster.all() - cluster.members(0)).iter().last().expect("a zone is left");
        cluster.inflict(Harm::Kill.on(dead));
        cluster.inflict_for(Harm::PowerCut.on(cluster.all() - dead), 100);
        cluster.wait(10_000).unwrap();
        assert!(cluster.try_put(A, 0).unwrap().is_ok());
        cluster.heal();
        cluster.finish().unwrap();
    }

    #[test]
    #[should_panic(expected = "try_put")]
    fn after_a_power_cut_a_regional_partition_waits_for_no_zone_outside_it() {
        let mut cluster = led_by(A, 4, 3, Tolerance::REGIONAL).unwrap();
        let dark = cluster.all() - cluster.members(0);
        cluster.inflict(Harm::Kill.on(dark));
        cluster.inflict_for(Harm::PowerCut.on(cluster.all() - dark), 100);
        cluster.wait(10_000).unwrap();
        assert!(cluster.try_put(A, 0).unwrap().is_ok());
        cluster.heal();
        cluster.finish().unwrap();
    }
}
