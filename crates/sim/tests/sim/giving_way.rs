//! A delay that closes the clients' window also holds back routine handoffs, but no repair of a lost disk.

use std::time::Duration;

use edgeward_node::Address;
use edgeward_paxos::Member;
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::{Action, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const PARTITIONS: usize = 400;
const WAIT: Duration = Duration::from_secs(3);
const LEADER: NodeId = NodeId(0);

/// One node leads all partitions, under load. Gives the follower that has most of them.
fn led_by_one(adjust: impl FnOnce(&mut Plan)) -> Result<(Cluster, NodeId), Violation> {
    let mut plan = Plan::calm([1, 4, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = false;
    adjust(&mut plan);
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..PARTITIONS {
        cluster.put(partition)?;
        cluster.move_to(partition, LEADER)?;
    }
    cluster.settle()?;
    let held = |node: &NodeId| held_by(&cluster, *node);
    let follower =
        (cluster.zone(ZoneId(0)) - LEADER).iter().max_by_key(held).expect("there are three");
    cluster.start_load();
    Ok((cluster, follower))
}

/// Makes all frames late, and waits for the handoffs that had already begun.
fn close_the_window(cluster: &mut Cluster) -> Result<(), Violation> {
    for node in cluster.all().iter() {
        cluster.inflict(Harm::Lag(80).on(node));
    }
    cluster.wait(1500)
}

/// The most handoffs that are under way at once in the next three seconds.
fn most_at_once(cluster: &mut Cluster) -> Result<usize, Violation> {
    let mut most = 0;
    for _ in 0..60 {
        cluster.wait(50)?;
        let leaders = (0..PARTITIONS).filter_map(|it| cluster.replica(LEADER, it)?.leader());
        let handoffs = leaders.filter(|leader| {
            let is_learner = |it| leader.sends_to(it) && !leader.configuration().holds_data(it);
            leader.is_declaring() || cluster.all().iter().map(Member::founding).any(is_learner)
        });
        most = most.max(handoffs.count());
    }
    Ok(most)
}

#[test]
fn a_drain_gives_way_to_clients() -> Result<(), Violation> {
    let (mut cluster, follower) = led_by_one(|_| {})?;
    cluster.drain(follower)?;
    close_the_window(&mut cluster)?;
    let most = most_at_once(&mut cluster)?;
    assert!((2..56).contains(&most), "{most} handoffs were under way");
    Ok(())
}

#[test]
fn the_repair_of_a_lost_disk_does_not() -> Result<(), Violation> {
    let (mut cluster, follower) = led_by_one(|_| {})?;
    close_the_window(&mut cluster)?;
    cluster.wipe(follower);
    let most = most_at_once(&mut cluster)?;
    assert!(most > 128, "{most} handoffs were under way");
    Ok(())
}

#[test]
fn the_replacement_of_a_silent_node_gives_way_only_until_it_is_urgent() -> Result<(), Violation> {
    let (mut cluster, follower) = led_by_one(|plan| plan.settings.placement.repair_after = WAIT)?;
    close_the_window(&mut cluster)?;
    cluster.inflict(Harm::Kill.on(follower));
    cluster.wait(WAIT.as_millis() as u64)?;
    let [early, late] = [most_at_once(&mut cluster)?, most_at_once(&mut cluster)?];
    assert!((8..128).contains(&early) && late > 128, "{early}, and then {late}, were under way");
    Ok(())
}

/// The nearest zone has just come back when the repair of a dead follower becomes urgent.
#[test]
fn an_urgent_repair_takes_no_move_back_with_it() -> Result<(), Violation> {
    let (mut cluster, follower) = led_by_one(|plan| {
        plan.shape = [3, 4, 1];
        plan.partitions.iter_mut().for_each(|it| it.tolerance = Tolerance::REGIONAL);
        plan.settings.placement.repair_after = WAIT;
    })?;
    let near = cluster.zone(ZoneId(1));
    let with_data_near = |cluster: &Cluster| {
        let leaders = (0..PARTITIONS).filter_map(|it| cluster.replica(LEADER, it)?.leader());
        leaders
            .filter(|it| it.configuration().data_members().iter().any(|it| near.contains(it.node)))
            .count()
    };
    close_the_window(&mut cluster)?;
    let before = with_data_near(&cluster);
    assert!(before > PARTITIONS / 2 && held_by(&cluster, follower) > PARTITIONS / 2);
    cluster.inflict_for(Harm::Cut(cluster.all() - near, Way::Both).on(near), 2500);
    cluster.inflict(Harm::Kill.on(follower));
    cluster.wait(2 * WAIT.as_millis() as u64)?;
    cluster.wait_until(|cluster| held_by(cluster, follower) == 0)?;
    let moved = with_data_near(&cluster);
    assert!(moved < before / 2, "{moved} of {before} partitions had moved back with their repair");
    cluster.stop_load();
    cluster.heal();
    cluster.wait_until(|cluster| with_data_near(cluster) > before / 2)
}

/// How many partitions have `node` as a member.
fn held_by(cluster: &Cluster, node: NodeId) -> usize {
    (0..PARTITIONS).filter(|it| cluster.members(*it).contains(node)).count()
}

#[test]
fn a_drain_that_gives_way_still_ends_soon() -> Result<(), Violation> {
    let (mut cluster, follower) = led_by_one(|_| {})?;
    close_the_window(&mut cluster)?;
    // A story gives orders only through nodes that are well. The limit is slow to recover.
    cluster.heal();
    cluster.drain(follower)?;
    close_the_window(&mut cluster)?;
    assert!(held_by(&cluster, follower) > PARTITIONS / 4);
    cluster.wait(20_000)?;
    assert_eq!(held_by(&cluster, follower), 0);
    Ok(())
}

#[test]
fn a_drain_ends_within_a_minute_on_nodes_that_are_short_of_cpu() -> Result<(), Violation> {
    let (mut cluster, follower) = led_by_one(|_| {})?;
    // The clients' moves would do much of the work.
    cluster.stop_load();
    let limp = |cluster: &mut Cluster, seconds| {
        (0..2 * seconds).try_for_each(|_| {
            cluster.inflict_for(Harm::Pause.on(cluster.all()), 170);
            cluster.wait(500)
        })
    };
    limp(&mut cluster, 4)?;
    assert!(held_by(&cluster, follower) > PARTITIONS / 2);
    cluster.drain(follower)?;
    limp(&mut cluster, 60)?;
    assert_eq!(held_by(&cluster, follower), 0);
    Ok(())
}

/// All in one turn, their commits would hold up every client's write.
#[test]
fn matches_that_end_at_one_time_take_turns_to_expire() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let (end_ms, mut matches) = (cluster.now_ms() + 20_000, Vec::new());
    for _ in 0..PARTITIONS {
        matches.push(cluster.issue(Tolerance::LOCAL, LEADER, end_ms - cluster.now_ms())?);
    }
    let slots = |cluster: &Cluster| -> u64 {
        let replicas = matches.iter().filter_map(|it| cluster.replica(LEADER, *it));
        replicas.map(|it| it.acceptor().log().last().0).sum()
    };
    cluster.wait(end_ms - 50 - cluster.now_ms())?;
    let before = slots(&cluster);
    cluster.wait(80)?;
    assert!((1..150).contains(&(slots(&cluster) - before)));
    cluster.wait(400)?;
    assert_eq!(slots(&cluster) - before, PARTITIONS as u64);
    Ok(())
}

/// It looks at the log, since a read would itself set expiry off.
#[test]
fn expiry_does_not_wait_behind_the_news_of_a_failover() -> Result<(), Violation> {
    const CROWD: usize = 2000;
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL; CROWD]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    for partition in 0..CROWD {
        cluster.put(partition)?;
        cluster.move_to(partition, LEADER)?;
    }
    cluster.settle()?;
    let room = Address::new(cluster.address(0).keyspace().clone(), "room".into());
    let (survivor, start_ms) = (NodeId(1), cluster.now_ms());
    let ttls_ms = (2000..20_000).step_by(500);
    let lock =
        |it: u64| Action::Put { key: it.to_string().into(), value: "1".into(), ttl_ms: Some(it) };
    let locks =
        Transaction { conditions: Vec::new(), actions: ttls_ms.clone().map(lock).collect() };
    let write = cluster.identify(&Write::Transaction(locks));
    cluster.ask_as(None, survivor, &room, write)?.expect("it is calm");
    let logged =
        |it: &Cluster| Some(it.node(survivor)?.replica(room.id())?.acceptor().log().last());
    close_the_window(&mut cluster)?;
    cluster.inflict(Harm::Kill.on(LEADER));
    let mut late = Vec::new();
    for ttl_ms in ttls_ms {
        cluster.wait(start_ms + ttl_ms - 50 - cluster.now_ms())?;
        let before = logged(&cluster);
        cluster.wait(250)?;
        late.extend((logged(&cluster) == before).then_some(ttl_ms));
    }
    assert!(late.is_empty(), "the keys with these times to live were late: {late:?}");
    Ok(())
}
