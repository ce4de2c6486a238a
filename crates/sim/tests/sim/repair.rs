//! A lost disk is replaced soon, however slow or busy the cluster is.

use edgeward_paxos::Member;
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Plan, Step, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

/// Whether no configuration that its leader still needs counts on the first disk of `node`.
fn has_replaced(cluster: &Cluster, partition: usize, node: NodeId) -> bool {
    let replica = cluster.leader(partition).and_then(|it| cluster.replica(it, partition));
    replica.is_some_and(|replica| {
        let mut live = replica.acceptor().intents().live();
        live.all(|it| !it.members().contains(&Member::founding(node)))
    })
}

/// A zone with one node to a site, whose first node leads every partition.
fn led_by_one(plan: Plan) -> Result<(Cluster, [NodeId; 3]), Violation> {
    let partitions = plan.partitions.len();
    let mut cluster = Cluster::start(plan)?;
    let nodes = Vec::from_iter(cluster.zone(ZoneId(0)).iter());
    for partition in 0..partitions {
        cluster.put(partition)?;
        cluster.move_to(partition, nodes[0])?;
    }
    cluster.settle()?;
    Ok((cluster, nodes.try_into().expect("three nodes")))
}

#[test]
fn a_repair_whose_votes_come_late_is_not_undone() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 20]);
    plan.settings.placement.follow = false;
    let (mut cluster, [_, slow, wiped]) = led_by_one(plan)?;
    cluster.inflict(Harm::Lag(1500).on(slow));
    cluster.wait(5000)?;
    cluster.wipe(wiped);
    cluster.wait(20_000)?;
    assert!((0..20).all(|partition| has_replaced(&cluster, partition, wiped)));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_second_disk_may_go_while_the_snapshot_for_the_first_is_under_way() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 4]);
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
    // The snapshots take a quarter of a minute. Slots are dropped with the state, so
    // they are needed.
    (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (300_000, 0);
    plan.settings.placement.follow = false;
    let (mut cluster, [leader, second, first]) = led_by_one(plan)?;
    (0..4).try_for_each(|partition| cluster.fill(partition, cluster.site_of(leader)))?;
    cluster.settle()?;
    cluster.wipe(first);
    cluster.wait(5000)?;
    assert!((0..4).all(|partition| has_replaced(&cluster, partition, first)));
    cluster.wipe(second);
    cluster.wait(30_000)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_second_disk_may_go_a_few_round_trips_after_the_first() -> Result<(), Violation> {
    for is_leaders in [false, true] {
        let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; 4]);
        plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
        (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (300_000, 0);
        plan.settings.placement.follow = false;
        let (mut cluster, [leader, follower, first]) = led_by_one(plan)?;
        (0..4).try_for_each(|partition| cluster.fill(partition, cluster.site_of(leader)))?;
        cluster.settle()?;
        cluster.wipe(first);
        cluster.wait_until(|it| it.replica(first, 0).is_some())?;
        cluster.wait(100)?;
        assert!((0..4).all(|partition| has_replaced(&cluster, partition, first)));
        cluster.wipe(if is_leaders { leader } else { follower });
        cluster.wait(30_000)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_lost_disk_is_replaced_while_storms_follow_one_another() -> Result<(), Violation> {
    const PARTITIONS: usize = 200;
    let mut plan = Plan::calm([4, 3, 1], &[Tolerance::REGIONAL; PARTITIONS]);
    plan.settings.placement.follow = false;
    let (mut cluster, [_, _, wiped]) = led_by_one(plan)?;
    // Each zone's turn to go silent comes before the partitions have found their way back.
    for (round, zone) in (1..4).cycle().take(20).enumerate() {
        let nodes = cluster.zone(ZoneId(zone));
        cluster.inflict_for(Harm::Pause.on(nodes), 600);
        if round == 4 {
            cluster.wipe(wiped);
        }
        cluster.wait(700)?;
    }
    assert!((0..PARTITIONS).all(|partition| has_replaced(&cluster, partition, wiped)));
    cluster.heal();
    cluster.finish()
}

/// Its pre-votes are lost again and again, and the usual timeouts would double.
#[test]
fn a_partition_that_has_lost_a_disk_does_not_back_off_from_its_election() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let (mut cluster, [leader, other, wiped]) = led_by_one(plan)?;
    // With no quorum meanwhile, the leader steps down and the repair cannot come first.
    cluster.inflict(Harm::Pause.on(other));
    cluster.wipe(wiped);
    cluster.wait_until(|it| it.replica(leader, 0).is_some_and(|it| it.leader().is_none()))?;
    cluster.wait(3000)?;
    cluster.heal();
    let began = cluster.now_ms();
    (0..40).for_each(|_| cluster.lay(Ambush { step: Step::PreVote, blow: Blow::Lose }));
    cluster.wait_until(|it| has_replaced(it, 0, wiped))?;
    assert!(cluster.now_ms() - began < 5000, "it took {} ms", cluster.now_ms() - began);
    cluster.finish()
}

#[test]
fn a_slow_move_does_not_hold_up_a_repair() -> Result<(), Violation> {
    let mut plan = Plan::calm([2, 3, 1], &[Tolerance::LOCAL]);
    plan.partitions[0].is_large = true;
    // The move's snapshots take several seconds.
    (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (300_000, 0);
    plan.settings.placement.follow = false;
    let (mut cluster, [leader, _, wiped]) = led_by_one(plan)?;
    cluster.fill(0, cluster.site_of(leader))?;
    cluster.settle()?;
    let far = Vec::from_iter(cluster.zone(ZoneId(1)).iter());
    cluster.start_move(0, far[0]);
    cluster.wait(200)?;
    cluster.wipe(wiped);
    for transferee in far.iter().cycle().take(15) {
        cluster.wait(300)?;
        cluster.start_move(0, *transferee);
    }
    assert!(has_replaced(&cluster, 0, wiped));
    cluster.move_to(0, far[0])?;
    cluster.finish()
}

#[test]
fn the_later_move_wins_although_the_earlier_waited_for_a_repair() -> Result<(), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let (mut cluster, [leader, later, _]) = led_by_one(plan)?;
    let (earlier, wiped) = (NodeId(3), NodeId(5));
    cluster.wipe(wiped);
    cluster.wait_until(|it| {
        let new = it.node(wiped).map(|node| node.status().member);
        let new = new.filter(|new| *new != Member::founding(wiped));
        let leader = it.replica(leader, 0).and_then(|it| it.leader());
        leader.zip(new).is_some_and(|(leader, new)| leader.sends_to(new))
    })?;
    cluster.start_move(0, earlier);
    cluster.wait_until(|it| {
        it.replica(leader, 0).and_then(|it| it.leader()).is_some_and(|it| it.is_declaring())
    })?;
    cluster.wait(5)?;
    cluster.start_move(0, later);
    cluster.wait(5000)?;
    assert_eq!(cluster.leader(0), Some(later));
    cluster.finish()
}

/// The first node leads four partitions, whose snapshots take a quarter of a minute.
fn with_slow_snapshots(shape: [usize; 3]) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm(shape, &[Tolerance::LOCAL; 4]);
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
    (plan.settings.snapshot_bytes_per_second, plan.settings.cache_bytes) = (300_000, 0);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..4 {
        cluster.put(partition)?;
        cluster.move_to(partition, NodeId(0))?;
        cluster.fill(partition, cluster.site_of(NodeId(0)))?;
    }
    cluster.settle()?;
    Ok(cluster)
}

#[test]
fn a_slow_drain_does_not_hold_up_a_repair() -> Result<(), Violation> {
    let mut cluster = with_slow_snapshots([1, 4, 1])?;
    let followers = Vec::from_iter((cluster.members(0) - NodeId(0)).iter());
    cluster.drain(NodeId(0))?;
    cluster.wait(200)?;
    cluster.wipe(followers[1]);
    cluster.wait(5000)?;
    cluster.wipe(followers[0]);
    cluster.wait(60_000)?;
    cluster.finish()
}

#[test]
fn a_slow_departure_from_a_zone_does_not_hold_up_a_repair() -> Result<(), Violation> {
    let mut cluster = with_slow_snapshots([2, 3, 1])?;
    cluster.confine(&[ZoneId(1)])?;
    cluster.wait(200)?;
    cluster.wipe(NodeId(2));
    cluster.wait(5000)?;
    cluster.wipe(NodeId(1));
    cluster.wait(60_000)?;
    cluster.finish()
}

#[test]
fn a_zone_with_too_few_nodes_left_in_service_is_repaired_until_it_is_left() -> Result<(), Violation>
{
    for drained in [&[1][..], &[0, 1, 2]] {
        let mut cluster = with_slow_snapshots([2, 3, 1])?;
        drained.iter().try_for_each(|node| cluster.drain(NodeId(*node)))?;
        cluster.wait(200)?;
        cluster.wipe(NodeId(2));
        cluster.wait(5000)?;
        cluster.wipe(NodeId(1));
        cluster.wait(60_000)?;
        cluster.finish()?;
    }
    Ok(())
}

/// A member restarts as its mate's disk is lost, and so needs its keepers. In the other zone some node is always
/// paused, and another is dead whenever a pause ends. All runs are alive for under a second at a time.
#[test]
fn a_disk_is_replaced_although_other_nodes_keep_restarting_and_pausing() -> Result<(), Violation> {
    let mut plan = Plan::calm([4, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    let members = cluster.members(0);
    let [_, restarted, wiped] = Vec::from_iter(members.iter()).try_into().expect("three members");
    let others = Vec::from_iter((cluster.all() - members).iter());
    cluster.inflict_for(Harm::Kill.on(restarted), 700);
    cluster.wait(100)?;
    cluster.wipe(wiped);
    for paused in [others[3], others[6]].repeat(3) {
        cluster.inflict_for(Harm::Pause.on(paused), 4000);
        cluster.inflict_for(Harm::Kill.on(others[0]), 2700);
        cluster.wait(3500)?;
    }
    assert!(has_replaced(&cluster, 0, wiped));
    cluster.finish()
}

#[test]
fn a_lost_disk_is_replaced_by_its_nodes_next_and_never_by_a_dead_node() -> Result<(), Violation> {
    for (dead, wiped) in [(0, 2), (1, 3), (3, 0)].map(|(a, b)| (NodeId(a), NodeId(b))) {
        let mut cluster = Cluster::start(Plan::calm([1, 4, 1], &[Tolerance::LOCAL; 12]))?;
        (0..12).try_for_each(|partition| cluster.put(partition))?;
        cluster.inflict(Harm::PowerCut.on(dead));
        cluster.wait(60_000)?;
        cluster.wipe(wiped);
        for _ in 0..100 {
            cluster.wait(50)?;
            let mut led = (0..12).filter(|it| cluster.leader(*it).is_some());
            assert!(led.all(|it| !cluster.members(it).contains(dead)), "{dead} was recruited");
        }
        assert!((0..12).all(|partition| has_replaced(&cluster, partition, wiped)));
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}
