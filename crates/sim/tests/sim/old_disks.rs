//! A volume that is put back looks like an honest restart, so every start is treated as if it were one.

use edgeward_node::{Failure, Operation, Phase};
use edgeward_paxos::Mistake;
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation, Way};
use edgeward_store::{Level, Read};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);

/// Partition 0 is led by `A`, and nothing follows its requests.
fn led_by_a(mut plan: Plan) -> Result<Cluster, Violation> {
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    cluster.wait(2000)?;
    Ok(cluster)
}

fn three() -> Result<Cluster, Violation> {
    led_by_a(Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 2]))
}

/// Only `A` and `B` get a write to `partition`. Then `B` forgets it, and `C` starts while `A` is paused.
fn forget_a_write(cluster: &mut Cluster, partition: usize) -> Result<(), Violation> {
    cluster.inflict_for(Harm::Kill.on(C), 4000);
    cluster.back_up(B);
    cluster.wait(500)?;
    cluster.put(partition)?;
    cluster.wait_until(|it| it.node(C).is_some())?;
    cluster.inflict(Harm::Pause.on(A));
    cluster.put_back();
    Ok(())
}

/// Whatever is answered is judged when the story ends.
fn read_and_write(cluster: &mut Cluster, via: NodeId, it: usize) -> Result<bool, Violation> {
    let read = cluster.ask(
        via,
        it,
        Operation::Read(Read::Scan { start: "k00".into(), end: None, limit: 0 }),
    )?;
    Ok(read.is_ok() | cluster.try_put(via, it)?.is_ok())
}

fn awaited(cluster: &Cluster, node: NodeId) -> Vec<NodeId> {
    Vec::from_iter(cluster.node(node).expect("it runs").status().stats.at_risk.awaited)
}

fn is_serving(cluster: &Cluster, node: NodeId) -> bool {
    cluster.node(node).is_some_and(|it| *it.phase() == Phase::Serving)
}

#[test]
fn an_old_volume_does_not_vote_while_the_peer_that_saw_more_is_paused() -> Result<(), Violation> {
    // The second partition is one that the old disk has never heard of.
    for partition in [0, 1] {
        let mut cluster = three()?;
        forget_a_write(&mut cluster, partition)?;
        cluster.wait(10_000)?;
        assert!(!read_and_write(&mut cluster, C, partition)?);
        assert_eq!(awaited(&cluster, B), [A]);
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_second_restart_does_not_hide_an_old_volume() -> Result<(), Violation> {
    let mut cluster = three()?;
    forget_a_write(&mut cluster, 0)?;
    for _ in 0..2 {
        cluster.wait(5000)?;
        assert!(!read_and_write(&mut cluster, C, 0)?);
        cluster.inflict_for(Harm::Kill.on(B), 100);
    }
    cluster.wait(5000)?;
    cluster.heal();
    cluster.finish()
}

/// No watermark shows the last second, so the disk is not found to be old. It serves, and must not be believed.
#[test]
fn a_volume_that_lost_its_last_write_in_a_power_cut_does_not_outvote_it() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        assert!(lose_the_last_write(level, Some(Mistake::IgnoringDebts)).is_err());
        lose_the_last_write(level, None)?;
    }
    Ok(())
}

fn lose_the_last_write(level: Level, mistake: Option<Mistake>) -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    (plan.mistake, plan.settings.limits.level) = (mistake, level);
    let mut cluster = led_by_a(plan)?;
    cluster.isolate(cluster.zone(ZoneId(0)));
    cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(C));
    cluster.back_up(B);
    assert!(cluster.try_put(A, 0)?.is_ok());
    cluster.inflict(Harm::PowerCut.on(cluster.all()));
    cluster.put_back();
    cluster.heal();
    let both_serve =
        |it: &Cluster| [B, C].iter().all(|node| it.node(*node).is_some() && is_serving(it, *node));
    // From level 4 it needs a sync to report.
    if level >= Level::FOURTH {
        cluster.wait_until(both_serve)?;
    }
    // The only node that has the write says so, but cannot pass it on.
    cluster.inflict(Harm::StalledLog.on(A));
    cluster.wait_until(both_serve)?;
    cluster.wait(5000)?;
    assert_eq!(cluster.tally().get(Rare::RollbackUnseen), 1);
    read_and_write(&mut cluster, C, 0)?;
    cluster.heal();
    cluster.finish()
}

/// With one zone, its mates may well find the disk to be old.
#[test]
fn nor_does_one_in_a_cluster_of_one_zone() -> Result<(), Violation> {
    let mut cluster = three()?;
    cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(C));
    cluster.back_up(B);
    assert!(cluster.try_put(A, 0)?.is_ok());
    cluster.inflict(Harm::PowerCut.on(cluster.all()));
    cluster.put_back();
    cluster.heal();
    cluster.inflict(Harm::StalledLog.on(A));
    cluster.wait(10_000)?;
    read_and_write(&mut cluster, C, 0)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn the_wait_ends_when_the_silent_member_has_a_new_disk() -> Result<(), Violation> {
    let mut cluster = three()?;
    cluster.inflict(Harm::Kill.on(A));
    cluster.inflict_for(Harm::PowerCut.on(B), 100);
    cluster.wait(10_000)?;
    assert_eq!(cluster.try_put(B, 0)?.err(), Some(Failure::NotServing));
    cluster.wipe(A);
    cluster.heal();
    cluster.finish()
}

/// With some seeds the leader has declared a repair with that disk, which must not hold the node up.
#[test]
fn the_wait_ends_even_if_that_new_disk_is_silent_too() -> Result<(), Violation> {
    for seed in 0..8 {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
        plan.seed = seed;
        let mut cluster = led_by_a(plan)?;
        cluster.inflict(Harm::Kill.on(B));
        cluster.wipe(C);
        cluster.wait(3000)?;
        cluster.heal();
        cluster.inflict(Harm::Kill.on(C));
        cluster.wait(30_000)?;
        cluster.put(0)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_disk_that_has_just_been_made_waits_for_nobody() -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
    cluster.inflict(Harm::Kill.on(C));
    cluster.wipe(B);
    cluster.wait(3000)?;
    assert_eq!(awaited(&cluster, B), []);
    cluster.finish()
}

#[test]
fn the_wait_ends_on_an_operators_word() -> Result<(), Violation> {
    let mut cluster = three()?;
    cluster.inflict(Harm::Kill.on(A));
    cluster.inflict_for(Harm::PowerCut.on(B), 100);
    cluster.wait(10_000)?;
    assert!(!read_and_write(&mut cluster, C, 0)?);
    cluster.inflict_for(Harm::Kill.on(B), 100);
    cluster.adopt(B);
    cluster.finish()
}

#[test]
fn a_dead_node_holds_up_only_the_groups_that_it_is_in() -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([1, 5, 1], &[Tolerance::LOCAL]))?;
    let members = cluster.members(0);
    let (dead, restarted) = (first(cluster.all() - members), first(members - A));
    cluster.inflict(Harm::Kill.on(dead));
    cluster.inflict_for(Harm::PowerCut.on(restarted), 100);
    cluster.wait(3000)?;
    assert_eq!(awaited(&cluster, restarted), [dead]);
    cluster.inflict(Harm::Kill.on(A));
    cluster.put(0)?;
    cluster.heal();
    cluster.finish()
}

/// Two members are replaced in turn. One returns with its disk and the other with an empty one, just as
/// the third goes back to before all that.
#[test]
fn an_old_disk_does_not_revive_a_former_group_with_a_lost_disk() -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([1, 5, 1], &[Tolerance::LOCAL]))?;
    let former = cluster.members(0);
    let away = first(former - A);
    let lost = first(former - A - away);
    cluster.back_up(A);
    for node in [away, lost] {
        cluster.inflict(Harm::Kill.on(node));
        cluster.wait(40_000)?;
    }
    assert_eq!(cluster.members(0) & former, A.into());
    cluster.put(0)?;
    cluster.wipe(lost);
    cluster.put_back();
    cluster.heal();
    cluster.inflict(Harm::Pause.on(cluster.all() - former));
    cluster.wait(10_000)?;
    assert!(!read_and_write(&mut cluster, away, 0)?);
    let keepers = cluster.node(A).expect("it runs").status().awaited_keepers;
    assert_eq!(Nodes::from_iter(keepers), cluster.all() - former);
    cluster.heal();
    cluster.finish()
}

/// Two of its three nodes count as failed, so the zone does, and the other zones must do without it.
#[test]
fn a_regional_partition_leaves_a_zone_whose_restarted_node_must_wait() -> Result<(), Violation> {
    // In a zone of five the restarted node serves, since it can vote in other groups.
    for (sites, data_group) in [(3, 0), (3, 1), (5, 0), (5, 1)] {
        let mut cluster = led_by_a(Plan::calm([3, sites, 1], &[Tolerance::REGIONAL]))?;
        let leader = cluster.replica(A, 0).and_then(|it| it.leader()).expect("it was moved there");
        let group = leader.configuration().groups().nth(data_group).expect("there are three");
        let (dead, restarted) = (group[2].node, group[1].node);
        cluster.inflict(Harm::Kill.on(dead));
        cluster.inflict_for(Harm::Kill.on(restarted), 100);
        for _ in 0..5 {
            cluster.wait(3000)?;
            cluster.try_put(A, 0)?.expect("only one zone has failed");
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_group_of_five_restarts_one_by_one_while_a_member_is_dead() -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([1, 5, 1], &[Tolerance { f_d: 2, f_z: 0 }]))?;
    cluster.inflict(Harm::Kill.on(NodeId(4)));
    for node in (0..4).map(NodeId) {
        cluster.inflict_for(Harm::Kill.on(node), 100);
        cluster.put(0)?;
        cluster.wait(5000)?;
    }
    cluster.put(0)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_moved_disk_does_not_wait_for_a_match_that_the_others_have_forgotten() -> Result<(), Violation>
{
    let mut plan = Plan::calm([1, 4, 1], &[Tolerance::LOCAL]);
    (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 8000);
    let mut cluster = Cluster::start(plan)?;
    let it = cluster.issue(Tolerance::LOCAL, A, 5000)?;
    cluster.wait(1000)?;
    let [moved, wiped] = Vec::from_iter((cluster.members(it) - A).iter())[..] else {
        panic!("it has two followers")
    };
    cluster.inflict(Harm::Kill.on(moved));
    cluster.wait(45_000)?;
    assert!(cluster.replica(A, it).is_none());
    // By its old record, the match now has no majority without it.
    cluster.wipe(wiped);
    cluster.wait(10_000)?;
    cluster.back_up(moved);
    cluster.put_back();
    cluster.heal();
    cluster.wait(1000)?;
    cluster.finish()
}

/// The leader is in another zone, so only the neighbour that votes next can tell it of the restart.
#[test]
fn a_vote_that_its_voter_has_forgotten_does_not_complete_a_quorum() -> Result<(), Violation> {
    let commits = |mistake| {
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
        plan.mistake = mistake;
        let mut cluster = led_by_a(plan)?;
        let leader = cluster.replica(A, 0).and_then(|it| it.leader()).expect("it was moved there");
        let group = leader.configuration().groups().nth(1).expect("there are three");
        let [old, late, dead] = [0, 1, 2].map(|at| group[at].node);
        let (home, away) = (cluster.zone(ZoneId(0)), cluster.zone(cluster.zone_of(old)));
        let commit = |it: &Cluster| it.replica(A, 0).map(|it| it.acceptor().log().commit());
        let (before, put) = (commit(&cluster), cluster.draw_put(0));

        cluster.inflict(Harm::Kill.on((cluster.all() - home - away) | dead));
        cluster.inflict_for(Harm::Cut(home, Way::Both).on(late), 400);
        cluster.back_up(old);
        cluster.start_asking(A, 0, put);
        cluster.wait(70)?;
        cluster.inflict(Harm::Cut(home, Way::Both).on(old));
        cluster.put_back();
        cluster.wait(300)?;
        cluster.inflict(Harm::Kill.on(old));
        cluster.wait(600)?;
        let holds = |node| cluster.replica(node, 0).map(|it| it.acceptor().log().last());
        assert_eq!(holds(late), holds(A), "the neighbour has voted");
        let has_committed = commit(&cluster) > before;
        cluster.heal();
        cluster.finish().map(|()| has_committed)
    };
    assert!(!commits(None)?);
    assert_ne!(commits(Some(Mistake::CountingEarlierRuns)), Ok(false));
    Ok(())
}

/// The nodes of the zones of partition 0's groups: the leader's, the other that holds data, and the witnesses'.
fn zones_of_groups(cluster: &Cluster) -> [Nodes; 3] {
    let leader = cluster.replica(A, 0).and_then(|it| it.leader()).expect("it was moved there");
    let zones = leader.configuration().groups().map(|it| cluster.zone(cluster.zone_of(it[0].node)));
    Vec::from_iter(zones).try_into().expect("there are three")
}

fn first(nodes: Nodes) -> NodeId {
    nodes.iter().next().expect("there are enough")
}

/// The second data zone goes back by one write while the first is paused and the witnesses are away.
fn put_back_a_data_zone(sites: usize, tolerance: Tolerance) -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([3, sites as _, 1], &[tolerance]))?;
    let leader = cluster.replica(A, 0).and_then(|it| it.leader()).expect("it was moved there");
    let second = leader.configuration().groups().nth(1).expect("there are three")[0].node;
    let (home, old) = (cluster.zone(ZoneId(0)), cluster.zone(cluster.zone_of(second)));
    let witnesses = cluster.all() - home - old;
    cluster.inflict_for(Harm::Cut(home | old, Way::Both).on(witnesses), 3000);
    let backups: Vec<_> = old.iter().map(|node| cluster.take_backup(node)).collect();
    assert!(cluster.try_put(A, 0)?.is_ok());
    cluster.inflict(Harm::Pause.on(home));
    backups.into_iter().for_each(|it| cluster.put_back_from(it));
    cluster.wait(15_000)?;
    read_and_write(&mut cluster, second, 0)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn an_old_volume_that_is_alone_in_its_zone_does_not_outvote_another_zone() -> Result<(), Violation>
{
    put_back_a_data_zone(1, Tolerance { f_d: 0, f_z: 1 })
}

#[test]
fn a_zone_of_old_volumes_does_not_outvote_another_zone() -> Result<(), Violation> {
    put_back_a_data_zone(3, Tolerance::REGIONAL)
}

/// One old disk and one lost disk are all that had the write in their zone.
#[test]
fn an_old_volume_beside_a_lost_disk_does_not_outvote_another_zone() -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
    let [home, second, witnesses] = zones_of_groups(&cluster);
    let [old, lost, absent] = Vec::from_iter(second.iter())[..] else { panic!("it has three") };
    cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(witnesses), 1000);
    cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(absent), 1000);
    cluster.back_up(old);
    assert!(cluster.try_put(A, 0)?.is_ok());
    cluster.inflict(Harm::Pause.on(home));
    cluster.put_back();
    cluster.wipe(lost);
    cluster.wait(15_000)?;
    assert!(!read_and_write(&mut cluster, absent, 0)?);
    cluster.heal();
    cluster.finish()
}

/// The record of its end names no zones. A zone that has forgotten the end must be told all the same.
#[test]
fn a_zone_that_restarts_is_told_of_a_regional_partition_that_has_retired() -> Result<(), Violation>
{
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    plan.result_ttl_ms = 2000;
    let mut cluster = led_by_a(plan)?;
    let [home, second, witnesses] = zones_of_groups(&cluster);
    cluster.inflict(Harm::Kill.on(witnesses));
    cluster.delete(0)?;
    cluster.wait(15_000)?;
    assert!(cluster.holders(0).is_empty(), "it has retired");
    // They then owe the witnesses no notice of it.
    for node in (home | second).iter() {
        cluster.inflict_for(Harm::Kill.on(node), 100);
        cluster.wait(3000)?;
    }
    cluster.heal();
    cluster.await_catching_up()?;
    for node in witnesses.iter() {
        let floor = cluster.replica(node, 0).expect("it had one").acceptor().intents().floor();
        assert!(
            floor.configuration.members().iter().all(|it| it.node != node),
            "{node} would vote again"
        );
    }
    cluster.finish()
}

/// A zone restarts while another is dead. Nothing tells that from a zone that has gone back.
fn restart_beside_a_dead_zone() -> Result<(Cluster, [Nodes; 2]), Violation> {
    let mut cluster = led_by_a(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL, Tolerance::LOCAL]))?;
    cluster.put(1)?;
    let [restarted, dead, _] = zones_of_groups(&cluster);
    cluster.move_to(1, A)?;
    cluster.settle()?;
    cluster.inflict(Harm::Kill.on(dead));
    cluster.inflict_for(Harm::PowerCut.on(restarted), 100);
    cluster.wait(10_000)?;
    assert!(!read_and_write(&mut cluster, A, 0)?);
    assert!(!read_and_write(&mut cluster, A, 1)?, "the dead zone has half of their keepers");
    for node in restarted.iter() {
        assert_eq!(awaited(&cluster, node), Vec::from_iter(dead.iter()));
    }
    Ok((cluster, [restarted, dead]))
}

#[test]
fn of_four_zones_one_restarts_and_serves_its_local_partitions_while_any_other_is_dead()
-> Result<(), Violation> {
    for dead in (1..4).map(ZoneId) {
        let mut cluster = led_by_a(Plan::calm([4, 3, 1], &[Tolerance::LOCAL]))?;
        cluster.inflict(Harm::Kill.on(cluster.zone(dead)));
        cluster.inflict_for(Harm::PowerCut.on(cluster.zone(ZoneId(0))), 100);
        cluster.wait(5000)?;
        cluster.try_put(A, 0)?.expect("most keepers are up");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_zones_wait_ends_when_the_silent_zone_has_new_disks() -> Result<(), Violation> {
    let (mut cluster, [_, dead]) = restart_beside_a_dead_zone()?;
    dead.iter().for_each(|node| cluster.wipe(node));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_zones_wait_ends_on_an_operators_word_for_most_of_its_disks() -> Result<(), Violation> {
    let (mut cluster, [restarted, _]) = restart_beside_a_dead_zone()?;
    cluster.inflict_for(Harm::Kill.on(restarted - A), 100);
    cluster.adopt(restarted - A);
    cluster.put(0)?;
    cluster.wait(35_000)?;
    assert_eq!(awaited(&cluster, A), []);
    cluster.heal();
    cluster.finish()
}

/// Each node is sound before the next restarts, even if the zone had restarted as a whole before.
#[test]
fn a_zone_restarts_one_by_one_while_another_is_dead() -> Result<(), Violation> {
    for sites in [3, 5] {
        let mut cluster = led_by_a(Plan::calm([3, sites, 1], &[Tolerance::REGIONAL]))?;
        let [home, dead, _] = zones_of_groups(&cluster);
        cluster.inflict_for(Harm::PowerCut.on(home), 100);
        cluster.wait(5000)?;
        cluster.inflict(Harm::Kill.on(dead));
        for node in home.iter().chain(home.iter()) {
            cluster.inflict_for(Harm::Kill.on(node), 100);
            cluster.put(0)?;
            cluster.wait(3000)?;
            assert_eq!(awaited(&cluster, node), []);
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The rest of the dead node's group has not restarted, so it speaks for that group.
#[test]
fn a_zone_that_restarts_does_without_one_dead_node_in_each_other_zone() -> Result<(), Violation> {
    let mut cluster = led_by_a(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]))?;
    let [home, second, witnesses] = zones_of_groups(&cluster);
    cluster.inflict(Harm::Kill.on(Nodes::from(first(second)) | first(witnesses)));
    cluster.inflict_for(Harm::PowerCut.on(home), 100);
    cluster.wait(5000)?;
    assert_eq!(awaited(&cluster, A), []);
    cluster.inflict(Harm::Kill.on(witnesses));
    cluster.put(0)?;
    cluster.heal();
    cluster.finish()
}
