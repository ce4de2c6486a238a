//! The writes that a crash leaves unapplied do not pile up in memory.

use edgeward_node::{Level, Member, MemoryBudget};
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Plan, Step, Violation};
use edgeward_topology::{NodeId, Tolerance};

const PARTITIONS: usize = 24;
const BUDGET: MemoryBudget = MemoryBudget::new(96 << 20);
/// A partition is filled by one write of about this size.
const WRITE_BYTES: usize = 1 << 20;
const LEADER: NodeId = NodeId(0);
const FOLLOWER: NodeId = NodeId(2);

fn unapplied(cluster: &Cluster, node: NodeId) -> usize {
    cluster.node(node).map_or(0, |node| node.status().stats.memory.unapplied_bytes as usize)
}

fn uncommitted(cluster: &Cluster, node: NodeId) -> usize {
    let logs =
        (0..PARTITIONS).filter_map(|it| cluster.replica(node, it).map(|it| it.acceptor().log()));
    logs.filter(|log| log.last() > log.commit()).count()
}

/// Gives each partition one large write, which is in the followers' logs and not in their engines.
fn written() -> Result<Cluster, Violation> {
    written_at(Level::NEWEST)
}

fn written_at(level: Level) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.limits.level = level;
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
    (plan.settings.memory, plan.settings.placement.follow) = (BUDGET, false);
    (plan.settings.cache_bytes, plan.settings.checkpoint_bytes) = (64 << 20, 128 << 20);
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..PARTITIONS {
        cluster.put(partition)?;
        cluster.move_to(partition, LEADER)?;
    }
    cluster.settle()?;
    cluster.wait(40_000)?;
    (0..PARTITIONS).try_for_each(|it| cluster.fill(it, cluster.site_of(LEADER)))?;
    cluster.wait(200)?;
    Ok(cluster)
}

/// Lets time pass, and checks all the while what the nodes hold.
fn watch(cluster: &mut Cluster, milliseconds: u64) -> Result<(), Violation> {
    for _ in 0..milliseconds / 10 {
        cluster.wait(10)?;
        for node in cluster.all().iter() {
            let held = unapplied(cluster, node);
            assert!(
                held <= BUDGET.unapplied_slots() * 3 / 2 + 2 * WRITE_BYTES,
                "{node} holds {held}"
            );
        }
    }
    Ok(())
}

#[test]
fn a_follower_that_restarts_asks_what_became_of_its_last_writes() -> Result<(), Violation> {
    let mut cluster = written()?;
    cluster.inflict_for(Harm::PowerCut.on(FOLLOWER), 10);
    watch(&mut cluster, 20_000)?;
    assert_eq!(uncommitted(&cluster, FOLLOWER), 0);
    cluster.finish()
}

#[test]
fn a_start_fits_the_budget_though_nobody_can_say_what_was_committed() -> Result<(), Violation> {
    let mut cluster = written()?;
    cluster.isolate(FOLLOWER);
    for _ in 0..3 {
        cluster.inflict_for(Harm::PowerCut.on(FOLLOWER), 10);
        watch(&mut cluster, 2000)?;
        assert!(uncommitted(&cluster, FOLLOWER) * WRITE_BYTES > 4 * BUDGET.unapplied_slots());
    }
    cluster.heal();
    cluster.finish()
}

#[test]
fn elections_find_the_writes_that_every_replica_has_offloaded() -> Result<(), Violation> {
    let mut cluster = written()?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 10);
    watch(&mut cluster, 30_000)?;
    assert!((0..PARTITIONS).all(|partition| cluster.leader(partition).is_some()));
    cluster.finish()
}

/// The follower has offloaded values that it cannot read, and has yet to find that out.
fn with_rotten_votes() -> Result<Cluster, Violation> {
    let mut cluster = written()?;
    cluster.isolate(FOLLOWER);
    cluster.inflict_for(Harm::PowerCut.on(FOLLOWER), 10);
    cluster.wait(3000)?;
    cluster.rot_offloaded(FOLLOWER);
    cluster.heal();
    Ok(cluster)
}

fn is_founding(cluster: &Cluster, node: NodeId) -> bool {
    cluster.node(node).is_some_and(|it| it.status().member == Member::founding(node))
}

#[test]
fn a_disk_that_has_lost_offloaded_values_is_replaced() -> Result<(), Violation> {
    let mut cluster = with_rotten_votes()?;
    cluster.wait_until(|cluster| !is_founding(cluster, FOLLOWER))?;
    cluster.wait(1000)?;
    cluster.finish()
}

#[test]
fn a_failing_disk_does_not_count_on_one_that_has_lost_offloaded_values() -> Result<(), Violation> {
    let mut cluster = with_rotten_votes()?;
    cluster.condemn(LEADER);
    cluster.wait(30_000)?;
    assert!(is_founding(&cluster, LEADER), "it gave up a disk that was needed");
    (0..PARTITIONS).try_for_each(|it| cluster.put(it).map(drop))?;
    cluster.wipe(FOLLOWER);
    cluster.wait_until(|cluster| !is_founding(cluster, LEADER))?;
    cluster.wait(1000)?;
    cluster.finish()
}

/// It takes no promise, so it could never win. But the others would wait for it, and be outbid by it.
#[test]
fn a_replica_that_has_lost_offloaded_values_does_not_campaign() -> Result<(), Violation> {
    let mut cluster = with_rotten_votes()?;
    // Beside another failing disk, it keeps its own.
    cluster.condemn(LEADER);
    cluster.wait(3000)?;
    cluster.isolate(LEADER);
    let mut campaigned_ms = [0; PARTITIONS];
    for _ in 0..1500 {
        cluster.wait(10)?;
        for (partition, total) in campaigned_ms.iter_mut().enumerate() {
            let replica = cluster.replica(FOLLOWER, partition);
            *total += if replica.is_some_and(|it| it.is_candidate()) { 10 } else { 0 };
        }
    }
    assert!(is_founding(&cluster, FOLLOWER), "its disk is needed");
    assert!(campaigned_ms.iter().all(|it| *it <= 500), "{campaigned_ms:?}");
    cluster.heal();
    (0..PARTITIONS).try_for_each(|it| cluster.put(it))?;
    cluster.wipe(FOLLOWER);
    cluster.wait_until(|cluster| !is_founding(cluster, LEADER))?;
    cluster.wait(1000)?;
    cluster.finish()
}

/// Reading the values back for the offer takes more than a snapshot's share of the write backlog.
#[test]
fn a_follower_takes_a_snapshot_although_its_offloaded_values_use_up_the_room()
-> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.partitions[0].is_large = true;
    (plan.settings.memory, plan.settings.cache_bytes) = (MemoryBudget::new(8 << 20), 0);
    (plan.settings.limits.costly_snapshot_bytes, plan.settings.placement.follow) =
        (usize::MAX, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, LEADER)?;
    cluster.settle()?;
    cluster.isolate(FOLLOWER);
    cluster.put(0)?;
    cluster.wait(1000)?;
    cluster.heal();
    (0..1000).for_each(|_| cluster.lay(Ambush { step: Step::Snapshot, blow: Blow::Lose }));
    cluster.wait(2000)?;
    cluster.fill(0, cluster.site_of(LEADER))?;
    let offloaded =
        |it: &Cluster| it.replica(FOLLOWER, 0).map(|it| it.acceptor().log().offloaded_bytes());
    cluster.wait_until(|it| offloaded(it) > Some(0))?;
    cluster.heal();
    cluster.wait(3000)?;
    let matched = |node| cluster.replica(node, 0).map(|it| it.acceptor().log().matched());
    assert_eq!(matched(FOLLOWER), matched(LEADER));
    cluster.finish()
}

#[test]
fn mates_that_have_restarted_do_without_values_that_only_a_failing_disk_had() {
    lose_values_that_nobody_else_has(Level::NEWEST).unwrap();
}

#[test]
#[should_panic(expected = "partitions wait for the lost values")]
fn open_bug_so_they_do_before_finalize() {
    lose_values_that_nobody_else_has(Level::FOURTH).unwrap();
}

fn lose_values_that_nobody_else_has(level: Level) -> Result<(), Violation> {
    let mut cluster = written_at(level)?;
    for follower in [NodeId(1), FOLLOWER] {
        cluster.inflict_for(Harm::StalledDisk.on(follower), 800);
    }
    for partition in 0..PARTITIONS {
        let write = cluster.draw_filling(partition);
        cluster.start_asking(LEADER, partition, write);
        cluster.wait(30)?;
    }
    cluster.isolate(LEADER);
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 10);
    cluster.wait(3000)?;
    cluster.rot_offloaded(LEADER);
    cluster.heal();
    cluster.wait(20_000)?;
    let leaderless = (0..PARTITIONS).filter(|it| cluster.leader(*it).is_none()).count();
    cluster.wipe(LEADER);
    cluster.finish()?;
    assert!(leaderless == 0, "{leaderless} partitions wait for the lost values");
    Ok(())
}
