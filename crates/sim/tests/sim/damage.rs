//! Damage costs the replica that has it, and a disk is kept while a group needs it.

use std::time::Duration;

use edgeward_node::{Member, Operation, Status};
use edgeward_sim::{Cluster, Harm, Plan, Rare, Violation, run};
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance};

const PARTITIONS: usize = 4;
pub(crate) const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// Partitions of many pages, which node 0 leads and no node has in memory.
pub(crate) fn saved() -> Result<Cluster, Violation> {
    saved_with_cache(0)
}

fn saved_with_cache(bytes: usize) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; PARTITIONS]);
    (plan.settings.cache_bytes, plan.settings.placement.follow) = (bytes, false);
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
    let mut cluster = Cluster::start(plan)?;
    (0..PARTITIONS).try_for_each(|it| cluster.fill(it, cluster.site_of(NODES[0])))?;
    cluster.settle()?;
    cluster.wait(8000)?;
    Ok(cluster)
}

fn status(cluster: &Cluster, node: NodeId) -> Option<Status> {
    cluster.node(node).map(|node| node.status())
}

fn is_founding(cluster: &Cluster, node: NodeId) -> bool {
    status(cluster, node).is_some_and(|it| it.member == Member::founding(node))
}

fn damaged(cluster: &Cluster, node: NodeId) -> u64 {
    status(cluster, node).map_or(0, |it| it.stats.at_risk.damaged)
}

pub(crate) fn scan(
    cluster: &mut Cluster,
    node: NodeId,
    partition: usize,
) -> Result<bool, Violation> {
    let scan = Operation::Read(Read::Scan { start: "k00".into(), end: None, limit: 0 });
    Ok(cluster.ask(node, partition, scan)?.is_ok())
}

/// It would drop the handoff, and leave the partition with no leader to mend it.
#[test]
fn a_move_to_a_damaged_member_waits_for_its_repair() -> Result<(), Violation> {
    let (mut cluster, member) = (saved()?, NODES[1]);
    let elections = cluster.tally().get(Rare::Reelected);
    cluster.rot(member, 0, true);
    (0..2).try_for_each(|_| cluster.put(0))?;
    cluster.wait_until(|it| it.replica(member, 0).is_some_and(|it| !it.acceptor().has_state()))?;
    cluster.put(0)?;
    assert!(!cluster.replica(member, 0).expect("it is a member").acceptor().has_state());
    cluster.move_to(0, member)?;
    assert_eq!(cluster.tally().get(Rare::Reelected), elections);
    cluster.finish()
}

/// Has `node` lead the partition and read it, and then serve it from its own disk once it is repaired.
fn check_is_repaired(
    cluster: &mut Cluster,
    node: NodeId,
    partition: usize,
) -> Result<(), Violation> {
    for _ in 0..2 {
        cluster.start_move(partition, node);
        cluster.wait(1000)?;
        scan(cluster, node, partition)?;
        cluster.wait(8000)?;
    }
    assert!(scan(cluster, node, partition)?);
    assert_eq!((cluster.leader(partition), damaged(cluster, node)), (Some(node), 0));
    Ok(())
}

#[test]
fn a_leader_with_a_damaged_state_gives_way_and_is_sent_another() -> Result<(), Violation> {
    for is_head in [false, true] {
        let mut cluster = saved()?;
        cluster.rot(NODES[0], 0, is_head);
        assert!(scan(&mut cluster, NODES[0], 0)?, "the read goes on to the next leader");
        assert_eq!(cluster.leader(1), Some(NODES[0]));
        check_is_repaired(&mut cluster, NODES[0], 0)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn every_node_may_have_a_damaged_replica_of_another_partition() -> Result<(), Violation> {
    let mut cluster = saved()?;
    NODES.into_iter().for_each(|node| cluster.rot(node, node.index(), false));
    cluster.start_load();
    cluster.wait(3000)?;
    cluster.stop_load();
    NODES.into_iter().try_for_each(|node| check_is_repaired(&mut cluster, node, node.index()))?;
    cluster.finish()
}

#[test]
fn damage_that_the_repair_of_a_lost_disk_finds_costs_no_partition() -> Result<(), Violation> {
    let mut cluster = saved()?;
    cluster.rot(NODES[0], 0, false);
    cluster.wipe(NODES[1]);
    cluster.wait(5000)?;
    cluster.settle()?;
    assert!(is_founding(&cluster, NODES[0]));
    cluster.finish()
}

#[test]
fn a_candidate_that_fetches_from_a_damaged_replica_is_sent_a_sound_state() -> Result<(), Violation>
{
    let [damaged_node, first, second] = NODES;
    for (sound, behind) in [(first, second), (second, first)] {
        let mut cluster = saved()?;
        cluster.isolate(behind);
        cluster.enlarge(0, 5000)?;
        cluster.wait(8000)?;
        cluster.rot(damaged_node, 0, true);
        cluster.isolate(sound);
        scan(&mut cluster, damaged_node, 0)?;
        cluster.heal();
        cluster.isolate(sound);
        // It campaigns with the damaged replica's promise, and the sound one's always comes later.
        assert!(!scan(&mut cluster, behind, 0)?);
        cluster.heal();
        cluster.inflict(Harm::SlowDisk.on(sound));
        let since_ms = cluster.now_ms();
        cluster.await_leader(0, cluster.all())?;
        let took_ms = cluster.now_ms() - since_ms;
        assert!(took_ms < 5000, "it had no leader for {took_ms} ms");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn two_damaged_replicas_do_not_keep_a_candidate_from_a_sound_state() -> Result<(), Violation> {
    (0..12).try_for_each(elect_beside_two_damaged_replicas)
}

fn elect_beside_two_damaged_replicas(seed: u64) -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 5, 1], &[Tolerance { f_d: 2, f_z: 0 }]);
    plan.seed = seed;
    (plan.settings.cache_bytes, plan.settings.placement.follow) = (0, false);
    plan.partitions[0].is_large = true;
    let (mut cluster, [first, second, behind]) = (Cluster::start(plan)?, NODES);
    cluster.fill(0, cluster.site_of(first))?;
    cluster.settle()?;
    cluster.isolate(behind);
    cluster.enlarge(0, 5000)?;
    cluster.wait(8000)?;
    for node in [first, second] {
        cluster.rot(node, 0, true);
    }
    let sound = [NodeId(3), NodeId(4)];
    cluster.heal();
    sound.into_iter().for_each(|node| cluster.isolate(node));
    for node in NODES {
        assert!(!scan(&mut cluster, node, 0)?);
    }
    cluster.heal();
    sound.into_iter().for_each(|node| cluster.inflict(Harm::SlowDisk.on(node)));
    let (sink, lines) = std::sync::mpsc::channel();
    cluster.tell(Box::new(move |line| _ = sink.send(line.to_owned())));
    cluster.await_leader(0, cluster.all())?;
    let id = cluster.address(0).id();
    let passed =
        Vec::from_iter(lines.try_iter().filter(|it| it.contains(&format!("{id} FetchFor"))));
    let is_asked = |node| passed.iter().any(|it| it.contains(&format!("-> {node} ")));
    assert!(passed.is_empty() || sound.into_iter().all(is_asked), "seed {seed}: {passed:?}");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_damaged_replica_does_not_vote_as_if_it_were_empty() -> Result<(), Violation> {
    let ([damaged_node, sound, behind], mut cluster) = (NODES, saved()?);
    cluster.isolate(behind);
    cluster.enlarge(0, 5000)?;
    cluster.wait(8000)?;
    cluster.rot(damaged_node, 0, true);
    cluster.isolate(sound);
    scan(&mut cluster, damaged_node, 0)?;
    cluster.heal();
    cluster.isolate(sound);
    for _ in 0..10 {
        assert!(!scan(&mut cluster, behind, 0)?, "nobody who answers has the last writes");
        cluster.wait(1000)?;
    }
    assert_eq!(damaged(&cluster, damaged_node), 1);
    cluster.put(1)?;
    cluster.heal();
    cluster.inflict_for(Harm::PowerCut.on(damaged_node), 100);
    cluster.wait(3000)?;
    cluster.put(0)?;
    check_is_repaired(&mut cluster, damaged_node, 0)?;
    cluster.finish()
}

#[test]
fn a_snapshot_that_meets_a_damaged_head_replaces_it_and_its_pages() -> Result<(), Violation> {
    let (node, mut cluster) = (NODES[2], saved()?);
    cluster.isolate(node);
    cluster.enlarge(0, 5000)?;
    cluster.wait(8000)?;
    cluster.rot(node, 0, true);
    cluster.heal();
    cluster.settle()?;
    check_is_repaired(&mut cluster, node, 0)?;
    cluster.delete(0)?;
    cluster.wait(60_000)?;
    assert_eq!(cluster.disk(node).pages.entries, cluster.disk(NODES[1]).pages.entries);
    Ok(())
}

#[test]
fn a_partition_comes_back_when_damage_that_all_its_replicas_met_goes_away() -> Result<(), Violation>
{
    for is_changed in [false, true] {
        let mut cluster = saved_with_cache(if is_changed { 64 << 20 } else { 0 })?;
        cluster.inflict_for(Harm::Kill.on(cluster.all()), 100);
        cluster.wait(3000)?;
        cluster.put(0)?;
        cluster.set_pages_mislaid(true);
        for _ in 0..5 {
            assert!(!scan(&mut cluster, NODES[0], 0)?);
            cluster.wait(1000)?;
        }
        assert!(NODES.iter().all(|node| damaged(&cluster, *node) > 0));
        cluster.set_pages_mislaid(false);
        cluster.inflict_for(Harm::Kill.on(NODES[1]), 100);
        cluster.wait(45_000)?;
        assert!(scan(&mut cluster, NODES[0], 0)?, "nothing is damaged any more");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn damage_that_goes_away_ends_although_a_member_is_dead() -> Result<(), Violation> {
    let mut cluster = saved()?;
    cluster.inflict(Harm::Kill.on(NODES[2]));
    cluster.set_pages_mislaid(true);
    for _ in 0..5 {
        assert!(!scan(&mut cluster, NODES[0], 0)?);
        cluster.wait(1000)?;
    }
    assert!(NODES[..2].iter().all(|node| damaged(&cluster, *node) > 0));
    cluster.set_pages_mislaid(false);
    cluster.wait(45_000)?;
    assert!(scan(&mut cluster, NODES[0], 0)?, "a majority is sound again");
    cluster.heal();
    cluster.finish()
}

/// Nothing is cached, so every page that a node has lost is soon missed.
#[test]
fn seeds_without_a_cache_miss_no_page_of_a_sound_disk() {
    for seed in 40..70 {
        let mut plan = Plan::draw(seed);
        plan.settings.cache_bytes = 0;
        plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
        assert_eq!(run(plan, None).violation, None, "seed {seed}");
    }
}

#[test]
fn a_failing_disk_is_kept_while_a_group_needs_it() -> Result<(), Violation> {
    let mut cluster = saved()?;
    cluster.inflict(Harm::Pause.on(NODES[2]));
    cluster.condemn(NODES[0]);
    cluster.wait(30_000)?;
    cluster.put(0)?;
    assert!(is_founding(&cluster, NODES[0]));
    cluster.heal();
    cluster.wait_until(|cluster| !is_founding(cluster, NODES[0]))?;
    cluster.wait(1000)?;
    cluster.finish()
}

#[test]
fn a_failing_disk_with_the_last_sound_state_is_kept_after_a_long_absence() -> Result<(), Violation>
{
    let ([sound, others @ ..], mut cluster) = (NODES, saved()?);
    cluster.inflict(Harm::Pause.on(sound));
    others.into_iter().for_each(|node| cluster.rot(node, 0, false));
    for _ in 0..5 {
        assert!(!scan(&mut cluster, others[0], 0)?);
        cluster.wait(1000)?;
    }
    cluster.wait(45_000)?;
    cluster.heal();
    cluster.condemn(sound);
    cluster.wait_until(|it| status(it, sound).is_some() && !is_founding(it, sound))?;
    cluster.wait(5000)?;
    assert!(scan(&mut cluster, others[0], 0)?, "the last sound state was set aside");
    cluster.finish()
}

#[test]
fn failing_disks_are_given_up_one_at_a_time() -> Result<(), Violation> {
    let mut cluster = saved()?;
    NODES[..2].iter().for_each(|node| cluster.condemn(*node));
    cluster.start_load();
    for node in &NODES[..2] {
        cluster.wait_until(|cluster| !is_founding(cluster, *node))?;
    }
    cluster.wait(1000)?;
    cluster.finish()
}

/// The second disk is lost at the moment when the first is given up.
#[test]
fn a_failing_disk_is_replaced_before_it_is_given_up() -> Result<(), Violation> {
    const PARTITIONS: usize = 30;
    let mut cluster = Cluster::start(Plan::calm([1, 5, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    let failing = cluster.leader(0).expect("it has one");
    let mate = (cluster.members(0) - failing).iter().next().expect("it has followers");
    cluster.condemn(failing);
    let began_ms = cluster.now_ms();
    cluster.wait_until(|cluster| !is_founding(cluster, failing))?;
    assert!(cluster.now_ms() - began_ms < 30_000, "some replica did not leave");
    cluster.wipe(mate);
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.finish()
}

/// The spare node is dead, so the replicas have nowhere to go.
#[test]
fn a_failing_disk_is_given_up_once_no_replica_has_left_it_for_45_s() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 4, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.inflict(Harm::Kill.on(NodeId(3)));
    cluster.wait(40_000)?;
    cluster.condemn(NODES[0]);
    cluster.wait(45_000)?;
    assert!(is_founding(&cluster, NODES[0]));
    cluster.wait(10_000)?;
    assert!(!is_founding(&cluster, NODES[0]));
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.heal();
    cluster.finish()
}

/// The disks are needed for as long as the other nodes are down, so the refusal would last that long.
#[test]
fn partitions_are_created_on_failing_disks_if_no_other_is_up() -> Result<(), Violation> {
    for failing in [4, 2] {
        let mut cluster = Cluster::start(Plan::calm([1, 4, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        cluster.issue(Tolerance::LOCAL, NODES[0], 600_000)?;
        cluster.settle()?;
        (0..failing).for_each(|node| cluster.condemn(NodeId(node)));
        (failing..4).for_each(|node| cluster.inflict(Harm::Kill.on(NodeId(node))));
        cluster.wait(2000)?;
        let (it, call) = cluster.draw_issue(Tolerance::LOCAL, NODES[0], 600_000);
        cluster.ask(NODES[0], it, call)?.expect("the disks still work");
    }
    Ok(())
}

#[test]
fn seeds_with_worn_disks_keep_every_promise() {
    for seed in 0..40 {
        let mut plan = Plan::draw(seed);
        plan.has_worn_disks = true;
        plan.settings.cache_bytes *= seed as usize % 2;
        assert_eq!(run(plan, None).violation, None, "seed {seed}");
    }
}

/// Node 0 starts on a harmed disk while node 1 has lost its own, and node 2 cannot be reached.
fn start_while_needed(harm: impl FnOnce(&mut Cluster)) -> Result<Cluster, Violation> {
    let mut cluster = saved()?;
    cluster.inflict(Harm::Pause.on(NODES[2]));
    harm(&mut cluster);
    cluster.wipe(NODES[1]);
    cluster.inflict_for(Harm::Kill.on(NODES[0]), 100);
    cluster.wait(30_000)?;
    assert!(is_founding(&cluster, NODES[0]), "one bad byte cost a disk that was needed");
    Ok(cluster)
}

#[test]
fn a_row_that_a_start_finds_damaged_costs_no_partition() -> Result<(), Violation> {
    let mut cluster = start_while_needed(|cluster| cluster.rot_row(NODES[0], 0))?;
    cluster.heal();
    cluster.wait_until(|it| status(it, NODES[0]).is_some() && !is_founding(it, NODES[0]))?;
    (0..PARTITIONS).try_for_each(|it| cluster.put(it).map(drop))?;
    cluster.finish()
}

#[test]
fn a_log_that_a_start_finds_damaged_costs_no_partition() -> Result<(), Violation> {
    let mut cluster = start_while_needed(|cluster| cluster.rot_log(NODES[0]))?;
    cluster.heal();
    cluster.wait(5000)?;
    (0..PARTITIONS).try_for_each(|it| cluster.put(it).map(drop))?;
    cluster.finish()
}

#[test]
fn a_damaged_row_loses_no_write_that_only_its_node_still_has() -> Result<(), Violation> {
    for is_third_behind in [false, true] {
        let mut cluster = saved()?;
        if is_third_behind {
            cluster.isolate(NODES[2]);
        }
        cluster.enlarge(0, 5000)?;
        cluster.wait(8000)?;
        cluster.rot_row(NODES[0], 0);
        cluster.wipe(NODES[1]);
        cluster.inflict_for(Harm::Kill.on(NODES[0]), 100);
        cluster.wait(1000)?;
        cluster.heal();
        cluster.wait_until(|it| status(it, NODES[0]).is_some() && !is_founding(it, NODES[0]))?;
        cluster.wait(5000)?;
        assert!(scan(&mut cluster, NODES[2], 0)?);
        cluster.finish()?;
    }
    Ok(())
}

/// The witnesses were about to take a silent zone's place, and are data members that have nothing.
#[test]
fn a_fetch_is_not_passed_on_to_members_that_were_never_filled() -> Result<(), Violation> {
    let mut passed_on = 0;
    // Only about one seed in fifty has a fetch to pass on.
    for seed in 0..400 {
        if seed >= 24 && passed_on > 0 {
            break;
        }
        let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
        (plan.seed, plan.settings.cache_bytes, plan.settings.placement.follow) = (seed, 0, false);
        let mut cluster = Cluster::start(plan)?;
        cluster.put(0)?;
        cluster.settle()?;
        cluster.wait(8000)?;
        let leader = cluster.leader(0).expect("it has settled");
        cluster.await_checkpoint(leader)?;
        let home = cluster.zone(cluster.zone_of(leader));
        let (second, empty) = (cluster.holders(0) - home, cluster.all() - cluster.holders(0));
        cluster.isolate(second);
        cluster.inflict(Harm::StalledPageReads.on(home));
        let is_data_member = |cluster: &Cluster, node| {
            let newest = cluster.replica(node, 0).map(|it| it.acceptor().intents().newest().1);
            newest.is_some_and(|it| it.holds_data(Member::founding(node)))
        };
        cluster.start_asking(leader, 0, Operation::Locate);
        cluster.wait_until(|it| empty.iter().all(|node| is_data_member(it, node)))?;
        assert!((cluster.holders(0) & empty).is_empty());
        cluster.inflict(Harm::Kill.on(home));
        cluster.rot(leader, 0, true);
        cluster.heal();
        // The damaged replica's promise comes first, and the empty members campaign first.
        cluster.inflict(Harm::SlowDisk.on(cluster.all() - empty - leader));
        let (sink, lines) = std::sync::mpsc::channel();
        cluster.tell(Box::new(move |line| _ = sink.send(line.to_owned())));
        cluster.await_leader(0, cluster.all())?;
        let id = cluster.address(0).id();
        for line in lines.try_iter().filter(|it| it.contains(&format!("{id} FetchFor"))) {
            passed_on += 1;
            assert!(!empty.iter().any(|node| line.contains(&format!("-> {node} "))), "{line}");
        }
        cluster.heal();
        cluster.finish()?;
    }
    assert!(passed_on > 0, "no candidate fetched from the damaged replica");
    Ok(())
}

/// Until the next save, the disk still has the head that was damaged.
#[test]
fn the_scrubber_does_not_read_the_head_that_a_snapshot_has_replaced() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    let settings = &mut plan.settings;
    (settings.scrub_bytes_per_second, settings.scrub_every) = (64 << 20, Duration::ZERO);
    settings.placement.follow = false;
    let (mut cluster, node) = (Cluster::start(plan)?, NODES[1]);
    cluster.fill(0, cluster.site_of(NODES[0]))?;
    cluster.settle()?;
    cluster.wait(8000)?;
    cluster.rot(node, 0, true);
    cluster.wait(8000)?;
    assert_eq!((cluster.tally().get(Rare::ReplicaDamaged), damaged(&cluster, node)), (1, 0));
    cluster.finish()
}

/// The leader, a sound follower, and one that has given its state up. Any other node is down, and a snapshot
/// takes ten seconds.
fn with_a_damaged_follower(nodes: usize) -> Result<(Cluster, [NodeId; 3]), Violation> {
    let mut plan = Plan::calm([1, nodes, 1], &[Tolerance::LOCAL]);
    let settings = &mut plan.settings;
    (settings.cache_bytes, settings.placement.follow) = (0, false);
    settings.snapshot_bytes_per_second = 150_000;
    let (mut cluster, leader) = (Cluster::start(plan)?, NODES[0]);
    cluster.fill(0, cluster.site_of(leader))?;
    cluster.enlarge(0, 30_000)?;
    cluster.settle()?;
    let followers = Vec::from_iter((cluster.members(0) - leader).iter());
    let (sound, harmed) = (followers[0], followers[1]);
    cluster.inflict(Harm::Kill.on(cluster.all() - cluster.members(0)));
    cluster.wait(8000)?;
    cluster.rot(harmed, 0, false);
    cluster.rot(harmed, 0, true);
    (0..2).try_for_each(|_| cluster.put(0))?;
    cluster.wait_until(|it| damaged(it, harmed) == 1)?;
    Ok((cluster, [leader, sound, harmed]))
}

#[test]
fn a_drain_does_not_count_a_damaged_replica_as_a_copy() -> Result<(), Violation> {
    let (mut cluster, [drained, sound, _]) = with_a_damaged_follower(4)?;
    cluster.drain(drained)?;
    cluster.wait_until(|it| !it.holders(0).contains(drained))?;
    cluster.wipe(sound);
    cluster.heal();
    cluster.wait(20_000)?;
    cluster.put(0).expect("the drain left two copies");
    cluster.finish()
}

/// That empties no disk, and the new member's vote may be needed before any snapshot has arrived.
#[test]
fn a_lost_disk_is_replaced_without_waiting_for_a_damaged_replica() -> Result<(), Violation> {
    let (mut cluster, [leader, lost, harmed]) = with_a_damaged_follower(3)?;
    cluster.wipe(lost);
    cluster.wait_until(|cluster| {
        let floor = cluster.replica(leader, 0).map(|it| it.acceptor().intents().floor());
        floor.is_some_and(|it| !it.configuration.holds_data(Member::founding(lost)))
    })?;
    assert_eq!(damaged(&cluster, harmed), 1);
    cluster.finish()
}

fn has_state(cluster: &Cluster, node: NodeId) -> bool {
    cluster.replica(node, 0).is_some_and(|it| it.acceptor().has_state())
}

/// Whether the drain has been declared, and the drained node still has its copy for want of a floor.
fn awaits_floor(cluster: &Cluster, drained: NodeId) -> bool {
    let leader = cluster.leader(0).filter(|it| *it != drained);
    let replica = leader.and_then(|it| cluster.replica(it, 0));
    replica.and_then(|it| it.leader()).is_some_and(|it| it.is_current() && !it.has_collected())
}

#[test]
fn a_drain_that_waits_for_a_damaged_replica_ends_whatever_befalls_that() -> Result<(), Violation> {
    for fate in ["is wiped", "dies", "restarts", "loses frames"] {
        let (mut cluster, [drained, _, harmed]) = with_a_damaged_follower(4)?;
        cluster.drain(drained)?;
        cluster.wait_until(|it| awaits_floor(it, drained))?;
        match fate {
            "is wiped" => cluster.wipe(harmed),
            "dies" => {
                cluster.heal();
                cluster.wait(3000)?;
                assert!(awaits_floor(&cluster, drained));
                cluster.inflict(Harm::Kill.on(harmed));
            }
            "restarts" => cluster.inflict_for(Harm::PowerCut.on(harmed), 500),
            _ => cluster.inflict_for(Harm::Loss(30).on(harmed), 20_000),
        }
        if fate != "dies" && fate != "loses frames" {
            cluster.wait(2000)?;
            cluster.heal();
        }
        cluster.wait_until(|it| !it.holders(0).contains(drained)).expect(fate);
        let sound = cluster.holders(0).iter().filter(|it| has_state(&cluster, *it)).count();
        assert!(sound >= 2, "it {fate}, and {sound} states are left");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The floor waits for the third zone's snapshots, and a member meets damage after its last vote.
fn check_floor_after_late_damage(is_vote_held: bool) -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    let settings = &mut plan.settings;
    (settings.cache_bytes, settings.placement.follow) = (0, false);
    settings.snapshot_bytes_per_second = 300_000;
    let mut cluster = Cluster::start(plan)?;
    cluster.fill(0, cluster.site_of(NODES[0]))?;
    cluster.enlarge(0, 30_000)?;
    cluster.settle()?;
    cluster.wait(8000)?;
    let leader = cluster.leader(0).expect("it has settled");
    let mates = Vec::from_iter((cluster.zone(cluster.zone_of(leader)) - leader).iter());
    let (absent, harmed) = (mates[0], mates[1]);
    let second = cluster.holders(0) - cluster.zone(cluster.zone_of(leader));
    let floor =
        |it: &Cluster| it.replica(leader, 0).map(|it| it.acceptor().intents().floor().ballot);
    let before = floor(&cluster);
    cluster.inflict(Harm::Kill.on(second));
    cluster.inflict(Harm::Kill.on(absent));
    cluster.put(0)?;
    cluster.wait(8000)?;
    assert_eq!(floor(&cluster), before, "the story needs a floor that is yet to rise");

    cluster.rot(harmed, 0, false);
    cluster.rot(harmed, 0, true);
    if is_vote_held {
        cluster.inflict_for(Harm::StalledLog.on(harmed), 150);
        cluster.start_putting(leader, 0);
        cluster.wait(10)?;
    }
    cluster.start_asking(harmed, 0, Operation::Inspect);
    cluster.wait_until(|it| !has_state(it, harmed))?;
    cluster.wait(400)?;
    let replica = cluster.replica(leader, 0).expect("it runs");
    let awaited = Vec::from_iter(replica.leader().expect("it leads").awaited(replica.acceptor()));
    assert!(awaited.contains(&Member::founding(harmed)), "the leader counts it as a copy");
    cluster.wait_until(|it| floor(it) != before)?;
    assert!(has_state(&cluster, harmed), "the leader has the only state in its zone");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_floor_does_not_count_a_replica_that_has_met_damage_since_it_voted() -> Result<(), Violation> {
    check_floor_after_late_damage(false)
}

#[test]
fn a_floor_does_not_count_a_vote_that_arrives_after_its_senders_damage() -> Result<(), Violation> {
    check_floor_after_late_damage(true)
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "no node serves it")]
    fn a_partition_serves_whose_replicas_have_each_lost_another_page() {
        let mut cluster = saved().unwrap();
        assert!(scan(&mut cluster, NODES[0], 0).unwrap());
        for (place, node) in NODES.into_iter().enumerate() {
            assert!(cluster.rot_page(node, 0, place));
        }
        for _ in 0..10 {
            scan(&mut cluster, NODES[0], 0).unwrap();
            cluster.wait(5000).unwrap();
        }
        cluster.put(1).unwrap();
        let serves = NODES.into_iter().any(|node| scan(&mut cluster, node, 0).unwrap());
        assert!(serves || NODES.map(|node| damaged(&cluster, node)) == [1; 3]);
        assert!(serves, "no node serves it");
    }
}
