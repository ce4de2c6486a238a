//! Large snapshots on a slow budget: what is sent, and in which order.

use std::time::Duration;

use edgeward_node::{Operation, Phase};
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Plan, Step, Violation, Way};
use edgeward_topology::{NodeId, Tolerance};

/// A little less than a filled partition holds.
const SIZE: u64 = 1_100_000;
const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// At this rate a piece takes longer than a receiver waits before it asks again.
const SLOW: u64 = 300_000;

fn three_nodes(partitions: usize, bytes_per_second: u64) -> Result<Cluster, Violation> {
    Cluster::start(plan(partitions, bytes_per_second))
}

fn plan(partitions: usize, bytes_per_second: u64) -> Plan {
    let mut plan = Plan::calm([1, 3, 1], &vec![Tolerance::LOCAL; partitions]);
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
    (plan.settings.snapshot_bytes_per_second, plan.settings.placement.follow) =
        (bytes_per_second, false);
    // Slots are dropped with the state, so a member that misses any needs a snapshot.
    plan.settings.cache_bytes = 0;
    plan
}

fn fill(cluster: &mut Cluster, partition: usize, leader: NodeId) -> Result<(), Violation> {
    cluster.fill(partition, cluster.site_of(leader))
}

fn snapshot_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.all().iter().filter_map(|node| cluster.node(node));
    nodes.map(|node| node.status().totals.sent.snapshot_bytes).sum()
}

/// How much is sent to refill a wiped disk.
fn cost_of_a_refill(meddle: impl Fn(&mut Cluster)) -> Result<u64, Violation> {
    let mut cluster = three_nodes(1, SLOW)?;
    fill(&mut cluster, 0, NODES[0])?;
    cluster.settle()?;
    let before = snapshot_bytes(&cluster);
    meddle(&mut cluster);
    cluster.wipe(NODES[2]);
    cluster.wait(15_000)?;
    assert!(!cluster.is_ambush_waiting());
    cluster.heal();
    cluster.settle()?;
    let cost = snapshot_bytes(&cluster) - before;
    cluster.finish().map(|()| cost)
}

#[test]
fn a_refill_soon_goes_fast_if_its_path_has_room() -> Result<(), Violation> {
    const PARTITIONS: usize = 24;
    let mut cluster = three_nodes(PARTITIONS, u64::MAX)?;
    (0..PARTITIONS).try_for_each(|partition| fill(&mut cluster, partition, NODES[0]))?;
    cluster.settle()?;
    let (before, all) = (snapshot_bytes(&cluster), PARTITIONS as u64 * SIZE);
    cluster.wipe(NODES[2]);
    cluster.wait_until(|it| snapshot_bytes(it) > before)?;
    let began = cluster.now_ms();
    cluster.wait_until(|it| snapshot_bytes(it) > before + all)?;
    let took_ms = cluster.now_ms() - began;
    assert!(took_ms < 1000 * all / (48 << 20), "it took {took_ms} ms");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_question_that_crosses_a_piece_does_not_have_it_sent_again() -> Result<(), Violation> {
    for lag_ms in [60, 90, 120, 150] {
        let cost = cost_of_a_refill(|cluster| cluster.inflict(Harm::Lag(lag_ms).on(NODES[2])))?;
        assert!((SIZE..SIZE * 11 / 10).contains(&cost), "{cost} bytes with {lag_ms} ms of lag");
    }
    Ok(())
}

#[test]
fn a_question_that_comes_again_has_nothing_sent_again() -> Result<(), Violation> {
    for late_ms in [1500, 1800, 2100, 2400] {
        let repeat = Ambush { step: Step::Want, blow: Blow::Repeat(late_ms) };
        let cost = cost_of_a_refill(|cluster| cluster.lay(repeat))?;
        assert!((SIZE..SIZE * 11 / 10).contains(&cost), "{cost} bytes, {late_ms} ms late");
    }
    Ok(())
}

#[test]
fn a_member_that_fell_behind_is_sent_only_the_pages_that_changed() -> Result<(), Violation> {
    let mut cluster = three_nodes(1, SLOW)?;
    fill(&mut cluster, 0, NODES[0])?;
    cluster.wait(1000)?;
    // Until a checkpoint, the power cut may or may not take the pages that are to be reused.
    cluster.await_checkpoint(NODES[2])?;
    cluster.inflict(Harm::PowerCut.on(NODES[2]));
    cluster.put(0)?;
    cluster.wait(1000)?;
    let before = snapshot_bytes(&cluster);
    cluster.heal();
    cluster.settle()?;
    let cost = snapshot_bytes(&cluster) - before;
    assert!((1..SIZE / 10).contains(&cost), "{cost} bytes");

    // What it took from its own disk survives a power cut, and serves.
    cluster.inflict_for(Harm::PowerCut.on(NODES[2]), 100);
    cluster.wait(1000)?;
    cluster.move_to(0, NODES[2])?;
    cluster.finish()
}

/// Without a checkpoint, the seed decides which pages a power cut spares, and so which are reused.
#[test]
fn reused_pages_that_no_checkpoint_covered_survive_a_power_cut() -> Result<(), Violation> {
    for seed in 0..30 {
        let mut plan = plan(1, SLOW);
        plan.seed = seed;
        let mut cluster = Cluster::start(plan)?;
        fill(&mut cluster, 0, NODES[0])?;
        cluster.wait(1000)?;
        cluster.inflict(Harm::PowerCut.on(NODES[2]));
        cluster.put(0)?;
        cluster.wait(1000)?;
        cluster.heal();
        cluster.settle()?;
        cluster.inflict_for(Harm::PowerCut.on(NODES[2]), 100);
        cluster.wait(1000)?;
        cluster.move_to(0, NODES[2])?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_candidates_fetch_goes_before_other_snapshots() -> Result<(), Violation> {
    let mut has_fetched = false;
    // One of the two followers ranks first, and campaigns although it has missed everything.
    // Whether it does so before the other depends on when it finds the leader to be down.
    let roles = [(NODES[1], NODES[2]), (NODES[2], NODES[1])];
    for ((absent, source), cut_ms) in
        [100, 300, 500, 700].into_iter().flat_map(|it| roles.map(|roles| (roles, it)))
    {
        let mut cluster = three_nodes(5, 1 << 20)?;
        (0..5).try_for_each(|partition| cluster.put(partition))?;
        cluster.move_to(0, NODES[0])?;
        cluster.settle()?;
        cluster.inflict(Harm::PowerCut.on(absent));
        for partition in 0..5 {
            fill(&mut cluster, partition, if partition == 0 { NODES[0] } else { source })?;
        }
        cluster.wait(1000)?;
        // The other partitions' snapshots get under way, but nothing comes from the
        // first one's leader.
        cluster.heal();
        cluster.wait_until(|it| it.node(absent).is_some_and(|it| *it.phase() == Phase::Serving))?;
        cluster.inflict(Harm::Cut(cluster.all(), Way::Out).on(NODES[0]));
        let at_return = snapshot_bytes(&cluster);
        (1..5).try_for_each(|partition| cluster.put(partition))?;
        cluster.wait_until(|it| snapshot_bytes(it) > at_return + SIZE / 5)?;
        // Their first pieces had their turns together, and leave together.
        cluster.wait(cut_ms)?;
        cluster.inflict(Harm::PowerCut.on(NODES[0]));
        cluster.start_asking(source, 0, Operation::Locate);
        let campaigns = |it: &Cluster| it.replica(absent, 0).is_some_and(|it| it.is_candidate());
        cluster.wait_until(|it| campaigns(it) || it.leader(0).is_some())?;
        let before = snapshot_bytes(&cluster);
        let leader = cluster.await_leader(0, cluster.all())?;
        let cost = snapshot_bytes(&cluster) - before;
        assert!(cost < 5 * SIZE / 4, "{cost} bytes were copied before {leader} could lead");
        has_fetched |= leader == absent;
        cluster.heal();
        cluster.finish()?;
    }
    assert!(has_fetched, "no candidate had to fetch");
    Ok(())
}

/// The fetch alone would take 24 s, which is more than a partition may refuse for.
#[test]
fn a_member_that_has_the_data_does_not_wait_out_a_long_fetch() -> Result<(), Violation> {
    let mut has_fetched = false;
    // One of the two followers ranks first, and campaigns although it has missed everything.
    for absent in [NODES[1], NODES[2]] {
        let mut cluster = three_nodes(1, 1 << 20)?;
        cluster.put(0)?;
        cluster.move_to(0, NODES[0])?;
        cluster.settle()?;
        cluster.inflict(Harm::PowerCut.on(absent));
        cluster.enlarge(0, 500_000)?;
        cluster.wait(1000)?;
        cluster.adopt(absent);
        cluster.heal();
        cluster.inflict(Harm::Cut(cluster.all(), Way::Out).on(NODES[0]));
        cluster.wait(300)?;
        cluster.inflict(Harm::PowerCut.on(NODES[0]));
        let before = snapshot_bytes(&cluster);
        // It is the member with a request waiting that campaigns.
        cluster.wait_until(|it| it.node(absent).is_some_and(|it| *it.phase() == Phase::Serving))?;
        cluster.start_asking(absent, 0, Operation::Locate);
        cluster.put(0)?;
        let cost = snapshot_bytes(&cluster) - before;
        assert!(cost < 4 << 20, "{cost} bytes were copied before a write could commit");
        has_fetched |= cost > SIZE;
        cluster.heal();
        cluster.finish()?;
    }
    assert!(has_fetched, "no candidate had to fetch");
    Ok(())
}

#[test]
fn a_member_is_filled_before_the_learners_of_a_move() -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    (plan.settings.snapshot_bytes_per_second, plan.settings.placement.follow) = (1 << 20, false);
    plan.settings.cache_bytes = 0;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NODES[0])?;
    cluster.settle()?;
    cluster.inflict(Harm::PowerCut.on(NODES[2]));
    cluster.enlarge(0, 60_000)?;
    cluster.wait(1000)?;
    let before = snapshot_bytes(&cluster);
    cluster.heal();
    cluster.start_move(0, NodeId(3));
    let has_moved = |cluster: &Cluster| cluster.leader(0) == Some(NodeId(3));
    cluster.wait_until(|cluster| {
        let member = cluster.replica(NODES[2], 0);
        has_moved(cluster) || member.is_some_and(|it| it.acceptor().log().commit().0 > 50)
    })?;
    let cost = snapshot_bytes(&cluster) - before;
    assert!(cost < 2 * 3_000_000, "{cost} bytes were copied before a member of 3 MB was whole");
    cluster.wait_until(has_moved)?;
    cluster.finish()
}

/// How many MiB a member that has missed 25 MB is sent in the three seconds after its return.
fn sent_on_return(meddle: impl Fn(&mut Cluster)) -> Result<u64, Violation> {
    let mut cluster = three_nodes(1, 24 << 20)?;
    cluster.put(0)?;
    cluster.move_to(0, NODES[0])?;
    cluster.wait(10_000)?;
    cluster.isolate(NODES[2]);
    cluster.enlarge(0, 500_000)?;
    cluster.wait(1000)?;
    cluster.heal();
    meddle(&mut cluster);
    let before = snapshot_bytes(&cluster);
    cluster.wait_until(|it| snapshot_bytes(it) > before + 100_000)?;
    cluster.wait(3000)?;
    let sent = snapshot_bytes(&cluster) - before;
    cluster.heal();
    cluster.finish().map(|()| sent >> 20)
}

#[test]
fn a_receiver_whose_syncs_grow_long_slows_its_sender_but_does_not_stop_it() -> Result<(), Violation>
{
    let slowed = sent_on_return(|cluster| cluster.inflict(Harm::SlowDisk.on(NODES[2])))?;
    let calm = sent_on_return(|_| {})?;
    assert!((4..=8).contains(&slowed) && calm >= 2 * slowed, "{slowed} MiB, and {calm} if calm");
    Ok(())
}

#[test]
fn a_slow_receiver_does_not_pace_a_snapshot_that_its_quorum_waits_for() -> Result<(), Violation> {
    let sent = sent_on_return(|cluster| {
        cluster.inflict(Harm::SlowDisk.on(NODES[2]));
        cluster.inflict(Harm::PowerCut.on(NODES[1]));
    })?;
    assert!(sent >= 16, "{sent} MiB");
    Ok(())
}

#[test]
fn a_move_to_a_member_that_is_catching_up_does_not_wait_for_its_other_snapshots()
-> Result<(), Violation> {
    const PARTITIONS: usize = 64;
    let mut plan = plan(PARTITIONS, 50_000);
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = false);
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..PARTITIONS {
        cluster.put(partition)?;
        cluster.move_to(partition, NODES[0])?;
    }
    cluster.settle()?;
    cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(NODES[2]));
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.wait(100)?;
    cluster.heal();
    cluster.wait(2000)?;
    let matched = |cluster: &Cluster, node, partition| {
        cluster.replica(node, partition).expect("it is a member").acceptor().log().matched()
    };
    let is_behind =
        |cluster: &Cluster, it| matched(cluster, NODES[2], it) < matched(cluster, NODES[0], it);
    cluster.move_to(PARTITIONS - 1, NODES[2])?;
    let behind = (0..PARTITIONS).filter(|it| is_behind(&cluster, *it)).count();
    assert!(behind > PARTITIONS / 2, "it waited until only {behind} were behind");
    cluster.finish()
}

#[test]
fn a_slow_receiver_paces_the_repair_of_a_silent_member_only_for_a_while() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 4, 1], &[Tolerance::LOCAL]);
    (plan.settings.cache_bytes, plan.settings.placement.follow) = (0, false);
    plan.settings.placement.repair_after = Duration::from_secs(3);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NODES[0])?;
    cluster.enlarge(0, 400_000)?;
    cluster.settle()?;
    let silent = (cluster.members(0) - NODES[0]).iter().next().expect("there are two");
    cluster.inflict(Harm::PowerCut.on(silent));
    cluster.wait(3000)?;
    cluster.inflict(Harm::SlowDisk.on(cluster.all() - cluster.members(0)));
    let before = snapshot_bytes(&cluster);
    let sent_mb = |cluster: &Cluster| (snapshot_bytes(cluster) - before) / 1_000_000;
    cluster.wait(2900)?;
    assert!((2..=7).contains(&sent_mb(&cluster)), "{} MB", sent_mb(&cluster));
    cluster.wait(2100)?;
    assert!(sent_mb(&cluster) >= 19, "{} of 20 MB", sent_mb(&cluster));
    cluster.heal();
    cluster.finish()
}

/// A repair that takes long replaces the lost disk with an empty member, and the snapshot follows.
#[test]
fn a_slow_receiver_does_not_pace_a_refill_that_outlasts_its_handoff() -> Result<(), Violation> {
    let mut cluster = three_nodes(1, 5 << 20)?;
    cluster.put(0)?;
    cluster.move_to(0, NODES[0])?;
    cluster.enlarge(0, 500_000)?;
    cluster.settle()?;
    let floor = |cluster: &Cluster| {
        let leader = cluster.replica(NODES[0], 0).expect("it is a member");
        leader.acceptor().intents().floor().configuration.clone()
    };
    let with_lost_disk = floor(&cluster);
    cluster.wipe(NODES[2]);
    cluster.wait_until(|it| floor(it) != with_lost_disk)?;
    cluster.inflict(Harm::SlowDisk.on(NODES[2]));
    let before = snapshot_bytes(&cluster);
    cluster.wait(3000)?;
    let sent = (snapshot_bytes(&cluster) - before) >> 20;
    assert!(sent >= 11, "{sent} MiB of the 15 that the sender's bandwidth allows");
    cluster.heal();
    cluster.finish()
}

/// While a paced snapshot of the busy partition is on its way, it takes more writes than a member can
/// hold above a hole. So one such snapshot after another would never do.
#[test]
fn a_busy_partition_catches_up_and_keeps_no_other_from_it() -> Result<(), Violation> {
    const PARTITIONS: usize = 4;
    let mut cluster = three_nodes(PARTITIONS, 24 << 20)?;
    for partition in 0..PARTITIONS {
        fill(&mut cluster, partition, NODES[0])?;
    }
    cluster.settle()?;
    cluster.isolate(NODES[2]);
    (1..PARTITIONS).try_for_each(|partition| cluster.enlarge(partition, 20_000))?;
    cluster.enlarge(0, 200_000)?;
    cluster.wait(1000)?;
    cluster.heal();
    cluster.inflict(Harm::SlowDisk.on(NODES[2]));
    let commit = |cluster: &Cluster, node, partition| {
        cluster.replica(node, partition).map_or(0, |it| it.acceptor().log().commit().0)
    };
    let (began, mut behind) = (cluster.now_ms(), Vec::from_iter(0..PARTITIONS));
    while !behind.is_empty() {
        assert!(cluster.now_ms() - began < 30_000, "partitions {behind:?} never caught up");
        let before = Vec::from_iter((0..PARTITIONS).map(|it| commit(&cluster, NODES[0], it)));
        cluster.enlarge(0, 200_000)?;
        behind.retain(|it| commit(&cluster, NODES[2], *it) < before[*it]);
        cluster.wait(400)?;
    }
    cluster.heal();
    cluster.finish()
}

/// A node with little room saves often, and used to keep the old pages of every save until the snapshot was sent.
#[test]
fn a_sender_keeps_no_old_page_that_it_has_not_offered() -> Result<(), Violation> {
    let mut cluster = three_nodes(1, SLOW)?;
    fill(&mut cluster, 0, NODES[0])?;
    cluster.settle()?;
    let before = snapshot_bytes(&cluster);
    cluster.wipe(NODES[2]);
    cluster.wait_until(|cluster| snapshot_bytes(cluster) > before + SIZE / 10)?;
    for _ in 0..5 {
        fill(&mut cluster, 0, NODES[0])?;
        cluster.wait(200)?;
    }
    let held = cluster.disk(NODES[0]).pages.bytes;
    assert!(held > SIZE * 3 / 2, "it has {held} bytes of pages, so its offer has ended");
    assert!(held < 3 * SIZE, "it has {held} bytes of pages");
    cluster.finish()
}
