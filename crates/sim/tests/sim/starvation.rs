//! Nodes that get too little CPU are slow, and must not be taken for dead again and again.

use edgeward_node::{Answer, Failure, Operation};
use edgeward_paxos::Member;
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Rare, Step, Violation, Way};
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

pub(crate) const PARTITIONS: usize = 30;

/// Gives each of `nodes` a second, for half of which it stands still.
pub(crate) fn starve(cluster: &mut Cluster, nodes: Nodes) -> Result<(), Violation> {
    for node in nodes.iter() {
        cluster.inflict_for(Harm::Pause.on(node), 500);
        cluster.wait(1000)?;
    }
    Ok(())
}

pub(crate) fn one_zone(follow: bool) -> Result<(Cluster, [NodeId; 3]), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = follow;
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let nodes = Vec::from_iter(cluster.zone(ZoneId(0)).iter());
    Ok((cluster, nodes.try_into().expect("three nodes")))
}

/// A put that is served only if the node serves more than its ration.
pub(crate) fn put_past_ration(
    cluster: &mut Cluster,
    node: NodeId,
    partition: usize,
) -> Result<Result<Answer, Failure>, Violation> {
    (0..2).for_each(|_| cluster.start_putting(node, partition));
    cluster.wait(1)?;
    cluster.try_put(node, partition)
}

#[test]
fn a_starved_zone_stops_electing_and_is_quick_again_afterwards() -> Result<(), Violation> {
    let (mut cluster, _) = one_zone(false)?;
    let all = cluster.all();
    (0..5).try_for_each(|_| starve(&mut cluster, all))?;
    let before = cluster.tally().get(Rare::Reelected);
    (0..20).try_for_each(|_| starve(&mut cluster, all))?;
    assert_eq!(cluster.tally().get(Rare::Reelected), before);

    cluster.wait(60_000)?;
    let leader = cluster.leader(0).expect("it has one");
    cluster.inflict(Harm::PowerCut.on(leader));
    // Only a partition that is in use must have a leader so soon. `failover` tests the idle ones.
    let asked = (all - leader).iter().next().expect("there are two");
    (0..PARTITIONS).for_each(|it| cluster.start_asking(asked, it, Operation::Locate));
    cluster.wait(300)?;
    assert!((0..PARTITIONS).all(|partition| cluster.leader(partition).is_some()));
    cluster.heal();
    cluster.finish()
}

#[test]
fn partitions_follow_their_players_to_a_starved_node_only_once_it_is_well() -> Result<(), Violation>
{
    let (mut cluster, [starved, other, _]) = one_zone(true)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.move_to(partition, other))?;
    (0..3).try_for_each(|_| starve(&mut cluster, starved.into()))?;
    let play = |cluster: &mut Cluster| {
        let read = Operation::Read(Read::Get { key: "k00".into() });
        (0..PARTITIONS).for_each(|it| cluster.start_asking(starved, it, read.clone()));
        (0..PARTITIONS).for_each(|it| cluster.start_putting(starved, it));
    };
    let followed = |cluster: &Cluster| {
        (0..PARTITIONS).filter(|partition| cluster.leader(*partition) == Some(starved)).count()
    };
    for _ in 0..40 {
        play(&mut cluster);
        starve(&mut cluster, starved.into())?;
        assert_eq!(followed(&cluster), 0);
    }
    for _ in 0..60 {
        play(&mut cluster);
        cluster.wait(1000)?;
    }
    assert_eq!(followed(&cluster), PARTITIONS);
    cluster.finish()
}

#[test]
fn clients_are_turned_away_only_while_a_starved_node_has_a_disk_to_replace() -> Result<(), Violation>
{
    let (mut cluster, [starved, away, wiped]) = one_zone(false)?;
    let is_turned_away = |cluster: &mut Cluster| -> Result<bool, Violation> {
        (0..6).try_for_each(|_| starve(cluster, starved.into()))?;
        Ok(matches!(put_past_ration(cluster, starved, 0)?, Err(Failure::Overloaded)))
    };
    assert!(!is_turned_away(&mut cluster)?);
    // With no quorum, the repair cannot end before the test has looked.
    cluster.inflict(Harm::Kill.on(away));
    cluster.wipe(wiped);
    assert!(is_turned_away(&mut cluster)?);
    cluster.wait(1000)?;
    assert!(!matches!(put_past_ration(&mut cluster, starved, 0)?, Err(Failure::Overloaded)));
    cluster.heal();
    cluster.finish()
}

/// The node stands still for a third of the time. Its partitions' other disk is lost.
#[test]
fn a_node_that_is_short_of_cpu_puts_a_lost_disk_that_has_no_successor_before_its_clients()
-> Result<(), Violation> {
    let (mut cluster, [starved, _, wiped]) = one_zone(false)?;
    lose_disk_beyond_repair(&mut cluster, wiped);
    for _ in 0..12 {
        cluster.inflict_for(Harm::Pause.on(starved), 150);
        cluster.wait(450)?;
    }
    assert_eq!(put_past_ration(&mut cluster, starved, 0)?, Err(Failure::Overloaded));
    cluster.wait(1500)?;
    put_past_ration(&mut cluster, starved, 0)?.expect("it has caught up");
    cluster.heal();
    cluster.finish()
}

/// As on a node with a million replicas, whose repairs fill its turns.
#[test]
fn a_node_that_is_late_with_its_own_work_serves_its_clients_while_it_repairs()
-> Result<(), Violation> {
    for has_core in [false, true] {
        let (mut cluster, [late, _, wiped]) = one_zone(false)?;
        lose_disk_beyond_repair(&mut cluster, wiped);
        cluster.inflict(Harm::Starve(150).on(late));
        if has_core {
            cluster.inflict(Harm::Toil.on(late));
        }
        cluster.wait(5000)?;
        assert!(cluster.node(late).expect("it runs").status().stats.at_risk.endangered > 0);
        let refusal = (!has_core).then_some(Failure::Overloaded);
        assert_eq!(put_past_ration(&mut cluster, late, 0)?.err(), refusal);
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The other two go on committing, but each declaration of a repair is lost.
fn lose_disk_beyond_repair(cluster: &mut Cluster, node: NodeId) {
    let blow = Blow::SwallowOnly(Step::Declare);
    (0..20_000).for_each(|_| cluster.lay(Ambush { step: Step::Declare, blow }));
    cluster.wipe(node);
}

/// Each node gets a turn every 600 ms, as in `chaos` on one core. Disks are lost a minute apart.
#[test]
fn a_starved_zone_replaces_a_disk_before_it_loses_the_next() -> Result<(), Violation> {
    const MANY: usize = 1500;
    let mut cluster = Cluster::start(Plan::calm([1, 5, 1], &[Tolerance::LOCAL; MANY]))?;
    (0..MANY).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    for node in cluster.all().iter() {
        cluster.inflict(Harm::Starve(600).on(node));
        cluster.wait(37)?;
    }
    cluster.wait(20_000)?;
    let first = cluster.leader(0).expect("it has one");
    cluster.wipe(first);
    cluster.wait(60_000)?;

    // The second is the node that still shares the most floors with the first.
    let shared = |node: &NodeId| {
        let replicas = (0..MANY).filter_map(|partition| cluster.replica(*node, partition));
        let floors = replicas.map(|it| it.acceptor().intents().floor().configuration.members());
        let has = |members: &[_], node| members.contains(&Member::founding(node));
        floors.filter(|it| has(it, first) && has(it, *node)).count()
    };
    let second = (cluster.all() - first).iter().max_by_key(shared).expect("there are four");
    cluster.wipe(second);
    cluster.heal();
    (0..MANY).try_for_each(|partition| cluster.put(partition))
}

/// As in `chaos`, the first disk's two mates restart in the minute before one of them loses its own, and
/// each is away for 12 s. Returns how many partitions are then without a leader, once all is well again.
fn lose_two_disks_around_restarts(turn_gap_ms: u64) -> Result<usize, Violation> {
    const MANY: usize = 1500;
    let mut cluster = Cluster::start(Plan::calm([1, 5, 1], &[Tolerance::LOCAL; MANY]))?;
    (0..MANY).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    for node in cluster.all().iter() {
        cluster.inflict(Harm::Starve(turn_gap_ms).on(node));
        cluster.wait(37)?;
    }
    cluster.wait(20_000)?;
    let first = cluster.leader(0).expect("it has one");
    let mates = cluster.members(0) - first;
    cluster.wipe(first);
    for mate in mates.iter() {
        cluster.inflict_for(Harm::PowerCut.on(mate), 12_000);
        cluster.wait(30_000)?;
    }
    cluster.wipe(mates.iter().next().expect("there are two"));
    cluster.heal();
    cluster.wait(30_000)?;
    Ok((0..MANY).filter(|partition| cluster.leader(*partition).is_none()).count())
}

#[test]
fn a_starved_zone_replaces_a_disk_in_time_although_its_mates_restart() -> Result<(), Violation> {
    assert_eq!(lose_two_disks_around_restarts(600)?, 0);
    Ok(())
}

/// The mates share most of the partitions, and are up together for only about 30 turns.
#[test]
fn a_zone_that_is_slower_still_gives_its_turns_to_the_repair() -> Result<(), Violation> {
    assert_eq!(lose_two_disks_around_restarts(800)?, 0);
    Ok(())
}

/// Has `nodes` stand still for a third of the time, for so many seconds.
pub(crate) fn limp(cluster: &mut Cluster, nodes: Nodes, seconds: u64) -> Result<(), Violation> {
    (0..2 * seconds).try_for_each(|_| {
        cluster.inflict_for(Harm::Pause.on(nodes), 170);
        cluster.wait(500)
    })
}

fn zone_of_five() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 5, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle().map(|()| cluster)
}

/// A zone of five that has been short of CPU for 12 s, with one node down and another's disk lost. The
/// two share a group, whose repair cannot end.
pub(crate) struct Stalled {
    pub(crate) cluster: Cluster,
    pub(crate) wiped: NodeId,
    /// The partitions that the first led without the second.
    pub(crate) idle: Vec<usize>,
}

pub(crate) fn with_a_stalled_repair() -> Result<Stalled, Violation> {
    let mut cluster = zone_of_five()?;
    let all = cluster.all();
    limp(&mut cluster, all, 4)?;
    let idle = |away, wiped| {
        let led = (0..PARTITIONS).filter(|it| cluster.leader(*it) == Some(away));
        Vec::from_iter(led.filter(|it| !cluster.members(*it).contains(wiped)))
    };
    let groups = (0..PARTITIONS).map(|it| cluster.members(it));
    let pairs = groups.flat_map(|it| it.iter().flat_map(move |a| it.iter().map(move |b| (a, b))));
    let mut pairs = pairs.map(|(away, wiped)| (away, wiped, idle(away, wiped)));
    let (away, wiped, idle) = pairs.find(|it| !it.2.is_empty()).expect("the groups differ");
    cluster.inflict(Harm::Kill.on(away));
    cluster.wipe(wiped);
    limp(&mut cluster, all - away, 12)?;
    Ok(Stalled { cluster, wiped, idle })
}

#[test]
fn idle_partitions_that_have_their_disks_elect_only_after_the_repairs() -> Result<(), Violation> {
    let Stalled { mut cluster, idle, .. } = with_a_stalled_repair()?;
    assert!(idle.iter().all(|it| cluster.leader(*it).is_none()));
    // The nodes have time again, and the leader has not been away for long enough to be replaced.
    cluster.wait(4000)?;
    assert!(idle.iter().all(|it| cluster.leader(*it).is_some()));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_starved_node_gives_way_to_the_repairs_of_its_peers() -> Result<(), Violation> {
    let Stalled { mut cluster, wiped, .. } = with_a_stalled_repair()?;
    let status = |cluster: &Cluster| cluster.node(wiped).expect("it runs").status();
    assert_eq!(put_past_ration(&mut cluster, wiped, 0)?, Err(Failure::Overloaded));
    let before = status(&cluster);
    assert_eq!(before.stats.at_risk.endangered, 0);
    assert_eq!(cluster.try_put(wiped, 0)?, Err(Failure::Overloaded));
    assert_eq!(status(&cluster).totals.forwards, before.totals.forwards);
    cluster.heal();
    cluster.finish()
}

/// How many checkpoints a follower that has been late for `late_s` finishes during 800 writes.
fn checkpoints(checkpoint_mb: usize, is_disk_lost: bool, late_s: u64) -> Result<u64, Violation> {
    let mut plan = Plan::calm([1, 5, 1], &[Tolerance::LOCAL; PARTITIONS]);
    (plan.settings.placement.follow, plan.settings.checkpoint_bytes) = (false, checkpoint_mb << 20);
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    // With no quorum, the first partition's repair cannot end. The busy one needs none.
    let group = cluster.members(0);
    let starved_in = |it| {
        let shared = group.iter().filter(|node| cluster.members(it).contains(*node));
        let [node] = Vec::from_iter(shared).try_into().ok()?;
        cluster.leader(it).filter(|leader| *leader != node).map(|leader| (it, leader, node))
    };
    let (busy, leader, starved) = (0..PARTITIONS).find_map(starved_in).expect("groups differ");
    let [away, wiped] = Vec::from_iter((group - starved).iter()).try_into().expect("two");
    cluster.inflict(Harm::Kill.on(away));
    if is_disk_lost {
        cluster.wipe(wiped);
    }
    let count = |it: &Cluster| it.node(starved).expect("it runs").status().totals.checkpoints;
    limp(&mut cluster, starved.into(), late_s)?;
    let before = count(&cluster);
    for _ in 0..8 {
        cluster.inflict_for(Harm::Pause.on(starved), 170);
        for _ in 0..100 {
            let put = cluster.draw_put(busy);
            cluster.start_asking(leader, busy, put);
            cluster.wait(5)?;
        }
    }
    Ok(count(&cluster) - before)
}

/// Such a node may not live for the 30 s over which the window shortens otherwise.
#[test]
fn a_starved_node_keeps_its_log_short_from_the_moment_that_repairs_come_first()
-> Result<(), Violation> {
    let (gradual, at_once) = (checkpoints(8, false, 4)?, checkpoints(8, true, 4)?);
    assert!(at_once > 2 * gradual + 1, "{at_once} checkpoints, and {gradual} with no disk lost");
    Ok(())
}

/// The writes log about 2 MiB, and a window has eight checkpoints.
#[test]
fn only_repairs_shorten_the_window_to_a_thirty_second() -> Result<(), Violation> {
    let (with_repairs, without) = (checkpoints(32, true, 4)?, checkpoints(32, false, 40)?);
    assert!(with_repairs >= 12 && without <= 6, "{with_repairs} and {without} checkpoints");
    Ok(())
}

/// The silent node may have lost its disk. Its repair would need both zones if the move had begun.
#[test]
fn a_starved_leader_changes_zones_only_while_all_members_are_up() -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let (leader, home) = (cluster.leader(0).expect("it has one"), cluster.members(0));
    let silent = (home - leader).iter().next().expect("it has followers");
    let far = cluster.all().iter().find(|it| !home.contains(*it)).expect("there is another zone");
    limp(&mut cluster, home, 4)?;
    cluster.inflict_for(Harm::Pause.on(silent), 4000);
    limp(&mut cluster, home - silent, 2)?;
    cluster.start_move(0, far);
    limp(&mut cluster, home - silent, 2)?;
    assert_eq!(cluster.members(0), home);
    limp(&mut cluster, home, 2)?;
    assert_eq!(cluster.leader(0), Some(far));
    cluster.finish()
}

/// The zone has no spare node, so no amount of CPU could replace the disk.
#[test]
fn a_repair_that_cannot_end_does_not_turn_clients_away_for_ever() -> Result<(), Violation> {
    let (mut cluster, [starved, _, wiped]) = one_zone(false)?;
    lose_disk_beyond_repair(&mut cluster, wiped);
    limp(&mut cluster, starved.into(), 5)?;
    cluster.inflict(Harm::Kill.on(wiped));
    assert_eq!(put_past_ration(&mut cluster, starved, 0)?, Err(Failure::Overloaded));
    limp(&mut cluster, starved.into(), 55)?;
    put_past_ration(&mut cluster, starved, 0)?.expect("two of three nodes are up");
    cluster.heal();
    cluster.finish()
}

/// The nodes are enough to keep each other refusing. The repair waits for one that is down.
#[test]
fn a_stalled_repair_turns_no_client_away_for_long_once_the_nodes_have_time() -> Result<(), Violation>
{
    let mut cluster = Cluster::start(Plan::calm([1, 8, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let (all, group) = (cluster.all(), cluster.members(0));
    let [left, away, wiped] = Vec::from_iter(group.iter()).try_into().expect("three members");
    let is_sound = |it: &usize| (cluster.members(*it) & (group - left)).is_empty();
    let sound = (0..PARTITIONS).find(is_sound).expect("the groups differ");
    limp(&mut cluster, all, 4)?;
    cluster.inflict(Harm::Kill.on(away));
    cluster.wipe(wiped);
    limp(&mut cluster, all - away, 15)?;
    cluster.wait(5000)?;
    assert_eq!(put_past_ration(&mut cluster, left, sound)?, Err(Failure::Overloaded));
    cluster.wait(8000)?;
    put_past_ration(&mut cluster, left, sound)?.expect("nobody has stood still for 13 s");
    limp(&mut cluster, all - away, 4)?;
    assert_eq!(put_past_ration(&mut cluster, left, sound)?, Err(Failure::Overloaded));
    cluster.heal();
    cluster.finish()
}

/// As above, but one node still stands still now and then, as on any busy host.
#[test]
fn a_few_stalled_repairs_turn_no_client_away_for_long_after_the_shortage() -> Result<(), Violation>
{
    let mut cluster = Cluster::start(Plan::calm([1, 8, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let (all, group) = (cluster.all(), cluster.members(0));
    let [left, away, wiped] = Vec::from_iter(group.iter()).try_into().expect("three members");
    let is_sound = |it: &usize| (cluster.members(*it) & (group - left)).is_empty();
    let sound = (0..PARTITIONS).find(is_sound).expect("the groups differ");
    limp(&mut cluster, all, 4)?;
    cluster.inflict(Harm::Kill.on(away));
    cluster.wipe(wiped);
    limp(&mut cluster, all - away, 15)?;
    for _ in 0..3 {
        cluster.inflict_for(Harm::Pause.on(left), 100);
        cluster.wait(7500)?;
    }
    put_past_ration(&mut cluster, left, sound)?.expect("nobody has been short of CPU for 22 s");
    cluster.heal();
    cluster.finish()
}

/// The margins of nodes that were badly starved take a minute to fade, and there is always a recent repair.
#[test]
fn a_few_repairs_that_go_on_turn_no_client_away_while_the_margins_fade() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 12, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let groups = Vec::from_iter((0..PARTITIONS).map(|it| cluster.members(it)));
    let without = |nodes: Nodes| {
        groups.iter().position(|it| (*it & nodes).is_empty()).expect("the groups differ")
    };
    let (first, second) = (groups[0], groups[without(groups[0])]);
    let sound = without(first | second);
    let asked = cluster.leader(sound).expect("it has one");
    let stall_a_repair = |cluster: &mut Cluster, group: Nodes| {
        let [_, away, wiped] = Vec::from_iter(group.iter()).try_into().expect("three members");
        cluster.inflict(Harm::Kill.on(away));
        cluster.wipe(wiped);
    };
    cluster.inflict_for(Harm::Starve(600).on(cluster.all()), 20_000);
    cluster.wait(5000)?;
    stall_a_repair(&mut cluster, first);
    cluster.wait(21_000)?;
    assert_eq!(put_past_ration(&mut cluster, asked, sound)?, Err(Failure::Overloaded));
    stall_a_repair(&mut cluster, second);
    cluster.wait(7000)?;
    put_past_ration(&mut cluster, asked, sound)?.expect("nobody has stood still for 13 s");
    cluster.heal();
    cluster.finish()
}

/// Only a leader can send the damaged replica another state.
#[test]
fn an_idle_partition_with_a_damaged_replica_elects_while_repairs_come_first()
-> Result<(), Violation> {
    let mut cluster = zone_of_five()?;
    let (all, group) = (cluster.all(), cluster.members(0));
    let [_, away, wiped] = Vec::from_iter(group.iter()).try_into().expect("three members");
    let is_sound = |it: &usize| cluster.members(*it) == all - away - wiped;
    let sound = (0..PARTITIONS).find(is_sound).expect("the groups differ");
    let leader = cluster.leader(sound).expect("it has one");
    // Its state is saved, and leaves memory.
    cluster.wait(60_000)?;
    cluster.rot(leader, sound, true);
    limp(&mut cluster, all, 4)?;
    cluster.inflict(Harm::Kill.on(away));
    cluster.wipe(wiped);
    starve_for_good(&mut cluster)?;
    cluster.wait(5000)?;
    assert_eq!(cluster.leader(sound), Some(leader));
    assert_eq!(await_mark(&mut cluster, leader, sound), Err(Failure::Overloaded));
    cluster.wait(8000)?;
    assert!(cluster.leader(sound).is_some_and(|it| it != leader));
    assert_eq!(put_past_ration(&mut cluster, leader, sound)?, Err(Failure::Overloaded));
    cluster.heal();
    cluster.finish()
}

/// Each match names the lost disk until it expires, and one does so every 20 s.
#[test]
fn matches_that_expire_do_not_put_such_a_repair_first_again() -> Result<(), Violation> {
    let (mut cluster, [starved, _, wiped]) = one_zone(false)?;
    cluster.wait(3000)?;
    for number in 1..=8 {
        cluster.issue(Tolerance::LOCAL, starved, number * 20_000)?;
    }
    lose_disk_beyond_repair(&mut cluster, wiped);
    limp(&mut cluster, starved.into(), 5)?;
    cluster.inflict(Harm::Kill.on(wiped));
    assert_eq!(put_past_ration(&mut cluster, starved, 0)?, Err(Failure::Overloaded));
    let count = |it: &Cluster| it.node(starved).expect("it runs").status().stats.at_risk.endangered;
    limp(&mut cluster, starved.into(), 45)?;
    let before = count(&cluster);
    for _ in 0..8 {
        limp(&mut cluster, starved.into(), 10)?;
        put_past_ration(&mut cluster, starved, 0)?.expect("the repair is as stalled as it was");
    }
    assert!(count(&cluster) < before, "no match expired");
    cluster.heal();
    cluster.finish()
}

/// One partition has lost a disk, and another member stays away. Much later the first loses another.
#[test]
fn a_repair_that_cannot_end_does_not_prolong_the_refusals_for_another() -> Result<(), Violation> {
    let Stalled { mut cluster, wiped, .. } = with_a_stalled_repair()?;
    let running = starve_for_good(&mut cluster)?;
    cluster.wait(90_000)?;
    let is_stuck = |it: &Cluster, node| {
        it.node(node).is_some_and(|it| it.status().stats.at_risk.endangered > 0)
    };
    let stuck = running.iter().find(|it| is_stuck(&cluster, *it)).expect("a repair cannot end");
    let sound = (0..PARTITIONS).find(|it| cluster.leader(*it).is_some()).expect("groups differ");
    put_past_ration(&mut cluster, stuck, sound)?.expect("the repair has stalled");
    cluster.wipe(wiped);
    let mut refusals = Vec::new();
    for _ in 0..12 {
        cluster.wait(5000)?;
        refusals.push(put_past_ration(&mut cluster, stuck, sound)? == Err(Failure::Overloaded));
    }
    assert!(!refusals[5..].contains(&true), "{refusals:?}");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_node_that_puts_repairs_first_still_hands_off_when_it_stops() -> Result<(), Violation> {
    let Stalled { mut cluster, wiped, .. } = with_a_stalled_repair()?;
    let running = Nodes::from_iter(cluster.all().iter().filter(|it| cluster.node(*it).is_some()));
    let has_its_disks = |it: &usize| !cluster.members(*it).contains(wiped);
    let sound = (0..PARTITIONS).filter(has_its_disks).find(|it| cluster.leader(*it).is_some());
    let sound = sound.expect("the groups differ");
    let leader = cluster.leader(sound).expect("it has one");
    assert_eq!(put_past_ration(&mut cluster, leader, sound)?, Err(Failure::Overloaded));
    cluster.inflict(Harm::Leave.on(leader));
    limp(&mut cluster, running, 1)?;
    assert!(cluster.leader(sound).is_some_and(|it| it != leader));
    cluster.heal();
    cluster.finish()
}

/// The zone has no spare node, so the move is the only way to get a third replica.
#[test]
fn a_starved_leader_does_not_wait_for_ever_for_a_member_before_it_moves() -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let (leader, home) = (cluster.leader(0).expect("it has one"), cluster.members(0));
    let dead = (home - leader).iter().next().expect("it has followers");
    let far = cluster.all().iter().find(|it| !home.contains(*it)).expect("there is another zone");
    cluster.inflict(Harm::Kill.on(dead));
    limp(&mut cluster, home - dead, 25)?;
    cluster.start_move(0, far);
    limp(&mut cluster, home - dead, 4)?;
    assert_eq!(cluster.leader(0), Some(far));
    cluster.heal();
    cluster.finish()
}

/// Every turn of theirs follows a pause, after which a node would rather listen than judge.
#[test]
fn nodes_that_are_late_for_every_turn_still_find_out_a_dead_leader() -> Result<(), Violation> {
    let (mut cluster, _) = one_zone(false)?;
    for node in cluster.all().iter() {
        cluster.inflict(Harm::Starve(100).on(node));
        cluster.wait(37)?;
    }
    cluster.wait(10_000)?;
    let leader = cluster.leader(0).expect("it has one");
    cluster.inflict(Harm::PowerCut.on(leader));
    cluster.await_leader(0, cluster.all() - leader)?;
    cluster.heal();
    cluster.finish()
}

/// Keeps the nodes that run short of CPU while a story waits for an answer, and returns them.
pub(crate) fn starve_for_good(cluster: &mut Cluster) -> Result<Nodes, Violation> {
    let running = Nodes::from_iter(cluster.all().iter().filter(|it| cluster.node(*it).is_some()));
    cluster.inflict(Harm::Starve(150).on(running));
    cluster.wait(500).map(|()| running)
}

/// Two steps of a watch: the one that begins it, and one that has no changes to give.
pub(crate) fn await_mark(
    cluster: &mut Cluster,
    node: NodeId,
    partition: usize,
) -> Result<(), Failure> {
    let mut after = Operation::FROM_NOW;
    for _ in 0..2 {
        let step = Operation::Changes { after, prefix: Default::default() };
        match cluster.ask(node, partition, step).expect("no check fails")? {
            Answer::Changes(mark) if mark.changes.is_empty() => after = mark.through,
            other => panic!("{other:?} is no progress mark"),
        }
    }
    Ok(())
}

/// The late nodes judge their peers although they hear little. Two of them are most of some groups.
#[test]
fn nodes_that_are_late_for_every_turn_depose_and_replace_no_healthy_node() -> Result<(), Violation>
{
    for (gap_ms, count) in [(100, 1), (100, 2), (600, 2), (600, 3), (2500, 2)] {
        let mut cluster = zone_of_five()?;
        let late = Nodes::from_iter(cluster.all().iter().take(count));
        let healthy = |cluster: &Cluster, it| (cluster.leader(it), cluster.members(it) - late);
        let before = Vec::from_iter((0..PARTITIONS).map(|it| healthy(&cluster, it)));
        for node in late.iter() {
            cluster.inflict(Harm::Starve(gap_ms).on(node));
            cluster.wait(37)?;
        }
        cluster.wait(60_000)?;
        for (partition, (leader, members)) in before.into_iter().enumerate() {
            let (now_leader, now_members) = healthy(&cluster, partition);
            if leader.is_some_and(|it| !late.contains(it)) {
                assert!(now_leader == leader && (members - now_members).is_empty());
            }
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn late_nodes_leave_the_lead_to_the_healthy_member_of_their_group() {
    let mut cluster = zone_of_five().unwrap();
    let late = Nodes::from_iter(cluster.all().iter().take(2));
    let is_led_late =
        |cluster: &Cluster, it| cluster.leader(it).is_some_and(|it| late.contains(it));
    let others = Vec::from_iter((0..PARTITIONS).filter(|it| !is_led_late(&cluster, *it)));
    for node in late.iter() {
        cluster.inflict(Harm::Starve(2500).on(node));
        cluster.wait(37).unwrap();
    }
    for _ in 0..60 {
        cluster.wait(1000).unwrap();
        let is_taken = others.iter().any(|it| is_led_late(&cluster, *it));
        assert!(!is_taken, "a late node has taken over from a healthy one");
    }
}

#[test]
fn late_nodes_leave_the_lead_of_busy_partitions_too() -> Result<(), Violation> {
    for gap_ms in [1500, 2500, 5000] {
        let mut cluster = zone_of_five()?;
        let leader = cluster.leader(0).expect("it has one");
        for node in (cluster.members(0) - leader).iter() {
            cluster.inflict(Harm::Starve(gap_ms).on(node));
            cluster.wait(437)?;
        }
        for _ in 0..120 {
            cluster.start_putting(leader, 0);
            cluster.wait(250)?;
            assert_eq!(cluster.leader(0), Some(leader), "{gap_ms} ms between turns");
        }
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_hears_nobody_gives_up_its_requests_and_later_its_lead() -> Result<(), Violation> {
    let read = Operation::Read(Read::Get { key: "k00".into() });
    for is_write in [true, false] {
        let mut cluster = zone_of_five()?;
        let leader = cluster.leader(0).expect("it has one");
        let leads = |it: &Cluster| it.replica(leader, 0).is_some_and(|it| it.leader().is_some());
        cluster.inflict(Harm::Pause.on(cluster.members(0) - leader));
        let operation = if is_write { cluster.draw_put(0) } else { read.clone() };
        let began_ms = cluster.now_ms();
        assert!(cluster.ask(leader, 0, operation)?.is_err());
        assert!(cluster.now_ms() - began_ms < 1500 && leads(&cluster));
        cluster.wait(6000)?;
        assert!(!leads(&cluster));
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// It hears nobody, and so keeps its lead, but the others still hear it.
#[test]
fn a_leader_that_is_deaf_holds_up_no_election() -> Result<(), Violation> {
    let mut cluster = zone_of_five()?;
    let leader = cluster.leader(0).expect("it has one");
    let mate = (cluster.members(0) - leader).iter().next().expect("it has followers");
    cluster.inflict(Harm::Cut(cluster.all() - leader, Way::In).on(leader));
    let began_ms = cluster.now_ms();
    cluster.try_put(mate, 0)?.expect("two members are well");
    assert!(cluster.now_ms() - began_ms < 1000);
    cluster.heal();
    cluster.finish()
}

#[test]
fn an_idle_partition_elects_within_ten_seconds_on_nodes_that_are_late_for_every_turn() {
    let (mut cluster, _) = one_zone(false).unwrap();
    starve_for_good(&mut cluster).unwrap();
    cluster.wait(10_000).unwrap();
    cluster.inflict(Harm::PowerCut.on(cluster.leader(0).expect("it has one")));
    cluster.wait(10_000).unwrap();
    let is_led = |partition| cluster.leader(partition).is_some();
    assert!((0..PARTITIONS).all(is_led), "it has had no leader for 10 s");
}

#[test]
fn a_zone_with_one_turn_a_second_replaces_a_disk_in_time_although_its_mates_restart() {
    let lost = lose_two_disks_around_restarts(1000).unwrap();
    assert!(lost == 0, "{lost} partitions have lost two disks");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "partitions have lost two disks")]
    fn a_zone_with_one_turn_in_two_seconds_replaces_a_disk_in_time_although_its_mates_restart() {
        let lost = lose_two_disks_around_restarts(2000).unwrap();
        assert!(lost == 0, "{lost} partitions have lost two disks");
    }

    #[test]
    #[should_panic(expected = "it has had no leader for 12 s")]
    fn an_idle_partition_elects_within_ten_seconds_while_repairs_come_first() {
        let Stalled { cluster, idle, .. } = with_a_stalled_repair().unwrap();
        assert!(cluster.leader(idle[0]).is_some(), "it has had no leader for 12 s");
    }

    #[test]
    #[should_panic(expected = "it got no mark: Overloaded")]
    fn a_watch_gets_its_marks_while_repairs_come_first_and_its_leader_is_silent() {
        let Stalled { mut cluster, idle, .. } = with_a_stalled_repair().unwrap();
        starve_for_good(&mut cluster).unwrap();
        let watcher = cluster.holders(idle[0]).iter().next().expect("two are up");
        await_mark(&mut cluster, watcher, idle[0]).expect("it got no mark");
    }
}
