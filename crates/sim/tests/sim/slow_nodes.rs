//! Leaders follow health: they leave a node that is much slower than its zone, and come back gradually.

use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Players, Rare, Step, Violation};
use edgeward_topology::{NodeId, SiteId, Tolerance};

const COUNT: usize = 60;
const HOME: SiteId = SiteId(0);
const FIRST: NodeId = NodeId(0);

/// One zone, with every partition led by its first node.
fn zone(sites: usize, nodes_per_site: usize) -> Result<Cluster, Violation> {
    let plan = Plan::calm([1, sites, nodes_per_site], &[Tolerance::LOCAL; COUNT]);
    let mut cluster = Cluster::start(plan)?;
    // Once every node is known to be up, all the partitions get the same followers.
    cluster.wait(5000)?;
    (0..COUNT).try_for_each(|partition| cluster.fill(partition, HOME))?;
    cluster.settle()?;
    play(&mut cluster, COUNT, 5000)?;
    assert_eq!(led_by_first(&cluster), COUNT);
    Ok(cluster)
}

/// Sends the first `count` partitions five requests a second. Returns how often each moved.
fn play(cluster: &mut Cluster, count: usize, ms: u64) -> Result<[usize; COUNT], Violation> {
    let players = (0..count).map(|partition| Players { partition, site: HOME, per_minute: 300 });
    let mut moves = [0; COUNT];
    cluster
        .play(&Vec::from_iter(players), ms)?
        .moves
        .iter()
        .for_each(|it| moves[it.partition] += 1);
    Ok(moves)
}

fn led_by_first(cluster: &Cluster) -> usize {
    (0..COUNT).filter(|partition| cluster.leader(*partition) == Some(FIRST)).count()
}

fn held_by_first(cluster: &Cluster) -> usize {
    (0..COUNT).filter(|partition| cluster.members(*partition).contains(FIRST)).count()
}

#[test]
fn a_slow_node_loses_its_leaders_and_then_its_replicas_and_gets_them_back_gradually()
-> Result<(), Violation> {
    for harm in [Harm::Lag(30), Harm::SlowDisk] {
        let mut cluster = zone(4, 1)?;
        cluster.inflict(harm.on(FIRST));
        play(&mut cluster, COUNT, 3000)?;
        assert_eq!((led_by_first(&cluster), held_by_first(&cluster)), (0, COUNT), "{harm:?}");
        let elections = cluster.tally().get(Rare::Reelected);
        cluster.start_move(0, FIRST);
        assert_eq!(play(&mut cluster, COUNT, 22_000)?, [0; COUNT], "they are not drawn back");
        assert_eq!(held_by_first(&cluster), 0, "{harm:?}");
        assert_eq!(cluster.tally().get(Rare::Reelected), elections);

        cluster.heal();
        assert_eq!(play(&mut cluster, COUNT, 4000)?, [0; COUNT], "{harm:?}");
        play(&mut cluster, COUNT, 15_000)?;
        let some = led_by_first(&cluster);
        assert!((COUNT / 10..COUNT * 9 / 10).contains(&some), "{some} after {harm:?}");
        play(&mut cluster, COUNT, 25_000)?;
        assert_eq!(led_by_first(&cluster), COUNT, "{harm:?}");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn nothing_moves_if_all_the_nodes_that_have_work_are_slow() -> Result<(), Violation> {
    let mut cluster = zone(3, 3)?;
    let packed: Nodes = cluster.members(0);
    assert!((0..COUNT).all(|partition| cluster.members(partition) == packed));
    cluster.inflict(Harm::SlowDisk.on(packed));
    assert_eq!(play(&mut cluster, COUNT, 20_000)?, [0; COUNT]);
    cluster.heal();
    cluster.finish()
}

#[test]
fn leaders_stay_off_a_starved_site_with_no_election_or_copy_until_it_is_well()
-> Result<(), Violation> {
    let mut cluster = zone(3, 3)?;
    let (members, elections) = (cluster.members(0), cluster.tally().get(Rare::Reelected));
    cluster.inflict(Harm::LateWakes.on((0..3).map(NodeId).collect::<Nodes>()));
    play(&mut cluster, COUNT, 25_000)?;
    assert_eq!(led_by_first(&cluster), 0);
    assert_eq!(play(&mut cluster, COUNT, 60_000)?, [0; COUNT]);
    assert!((0..COUNT).all(|partition| cluster.members(partition) == members));
    assert_eq!(cluster.tally().get(Rare::Reelected), elections);
    cluster.heal();
    play(&mut cluster, COUNT, 40_000)?;
    assert_eq!(led_by_first(&cluster), COUNT);
    cluster.finish()
}

/// The idle nodes of a crowded machine are woken on time.
#[test]
fn nothing_moves_if_all_the_nodes_that_have_work_are_starved() -> Result<(), Violation> {
    let mut cluster = zone(3, 3)?;
    cluster.inflict(Harm::LateWakes.on(cluster.members(0)));
    assert_eq!(play(&mut cluster, COUNT, 40_000)?, [0; COUNT]);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_slow_follower_does_not_shut_its_leaders_window() -> Result<(), Violation> {
    let mut cluster = zone(3, 1)?;
    cluster.inflict(Harm::Lag(40).on(NodeId(2)));
    play(&mut cluster, COUNT, 5000)?;
    let (window, _) = cluster.node(FIRST).expect("it runs").window();
    assert!(window > 2000, "{window}");
    Ok(())
}

#[test]
fn a_short_pause_moves_only_partitions_in_use_and_those_at_most_twice() -> Result<(), Violation> {
    let mut cluster = zone(3, 3)?;
    cluster.inflict_for(Harm::Pause.on(FIRST), 300);
    let moves = play(&mut cluster, COUNT / 2, 45_000)?;
    assert!(moves.iter().all(|moves| *moves <= 2), "{moves:?}");
    assert_eq!(moves[COUNT / 2..], [0; COUNT / 2]);
    assert_eq!(led_by_first(&cluster), COUNT);
    cluster.finish()
}

#[test]
fn followers_elect_if_a_slow_node_cannot_hand_off() -> Result<(), Violation> {
    let mut cluster = zone(3, 1)?;
    (0..20_000).for_each(|_| cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Lose }));
    cluster.inflict(Harm::Lag(30).on(FIRST));
    play(&mut cluster, COUNT, 3000)?;
    assert!((0..COUNT).all(|partition| cluster.leader(partition).is_some_and(|it| it != FIRST)));
    Ok(())
}

/// Slows a node that leads many partitions, while their requests come by a follower. Returns how many it
/// still leads after `ms`, and how many elections there were.
fn slow_a_crowded_leader(harms: &[Harm], ms: u64) -> Result<(usize, u64), Violation> {
    const MANY: usize = 600;
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; MANY]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.wait(5000)?;
    (0..MANY).try_for_each(|partition| cluster.fill(partition, HOME))?;
    let led = |it: &Cluster| (0..MANY).filter(|at| it.leader(*at) == Some(FIRST)).count();
    assert_eq!(led(&cluster), MANY);
    let before = cluster.tally().get(Rare::Reelected);
    harms.iter().for_each(|harm| cluster.inflict(harm.on(FIRST)));
    for turn in 0..ms as usize / 2 {
        cluster.start_putting(NodeId(1), turn % MANY);
        cluster.wait(2)?;
    }
    Ok((led(&cluster), cluster.tally().get(Rare::Reelected) - before))
}

#[test]
fn a_slow_node_that_is_handing_off_is_not_deposed() -> Result<(), Violation> {
    let harms = [Harm::Starve(60), Harm::DiskTime(100)];
    assert_eq!(slow_a_crowded_leader(&harms, 4000)?, (0, 0));
    Ok(())
}

#[test]
fn one_that_would_take_too_long_over_it_is() -> Result<(), Violation> {
    let (led, elections) = slow_a_crowded_leader(&[Harm::Starve(400)], 5000)?;
    assert!(led == 0 && elections > 300, "{led} are left after {elections} elections");
    Ok(())
}

#[test]
fn a_distant_leader_hands_nothing_to_a_node_that_turns_out_to_be_slow() -> Result<(), Violation> {
    let mut plan = Plan::calm([6, 3, 1], &[Tolerance::LOCAL; COUNT]);
    plan.settings.mesh_limit = 0;
    let mut cluster = Cluster::start(plan)?;
    cluster.wait(5000)?;
    let home = |partition: usize| {
        SiteId(if partition < COUNT / 2 { 0 } else { 3 + partition as u16 % 15 })
    };
    (0..COUNT).try_for_each(|partition| cluster.fill(partition, home(partition)))?;
    cluster.settle()?;
    cluster.wait(30_000)?;
    cluster.inflict(Harm::Lag(30).on(FIRST));
    play(&mut cluster, COUNT / 2, 5000)?;
    let before = cluster.tally().get(Rare::Reelected);
    (COUNT / 2..COUNT).for_each(|partition| cluster.start_move(partition, FIRST));
    play(&mut cluster, COUNT / 2, 8000)?;
    let stayed = |it: &usize| cluster.leader(*it).is_some_and(|node| node.0 >= 3);
    let moved = COUNT / 2 - (COUNT / 2..COUNT).filter(stayed).count();
    assert_eq!((moved, cluster.tally().get(Rare::Reelected) - before), (0, 0));
    Ok(())
}

/// The leader's disk takes over twice as long as the best, but not twice as long as the middle one. So
/// one follower finds it slow, and the other does not.
fn with_graded_disks() -> Result<(Cluster, NodeId), Violation> {
    let (mut cluster, judge) = (zone(3, 1)?, NodeId(1));
    for (node, ms) in [(FIRST, 100), (judge, 60), (NodeId(2), 20)] {
        cluster.inflict(Harm::DiskTime(ms).on(node));
    }
    Ok((cluster, judge))
}

#[test]
fn a_leader_that_only_one_follower_finds_slow_is_not_missed() -> Result<(), Violation> {
    let (mut cluster, judge) = with_graded_disks()?;
    play(&mut cluster, COUNT, 20_000)?;
    assert_eq!(led_by_first(&cluster), COUNT);
    assert_eq!(cluster.node(judge).expect("it runs").status().stats.at_risk.leaderless, 0);
    Ok(())
}

#[test]
fn a_follower_that_alone_finds_its_leader_slow_still_passes_requests_on() -> Result<(), Violation> {
    let (mut cluster, judge) = with_graded_disks()?;
    play(&mut cluster, COUNT, 1500)?;
    for partition in 0..COUNT {
        assert_eq!(cluster.try_put(judge, partition)?.err(), None);
    }
    Ok(())
}

#[test]
fn a_move_off_a_slow_node_is_not_reported_as_a_drain() -> Result<(), Violation> {
    let mut cluster = zone(4, 1)?;
    cluster.inflict(Harm::Lag(30).on(FIRST));
    play(&mut cluster, COUNT, 3000)?;
    assert_eq!((led_by_first(&cluster), cluster.tally().get(Rare::Drained)), (0, 0));
    assert!(cluster.tally().get(Rare::Reelected) < COUNT as u64 / 2, "most were handed off");
    cluster.finish().map(drop)
}
