//! What a node keeps in memory when its saves fall behind, and when it starts again afterwards.

use edgeward_node::{Address, Failure, MemoryBudget};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::{Action, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance};

const PARTITIONS: usize = 16;
/// How far the cache can outgrow its size before requests are refused, which is half of the write
/// backlog. A filled partition takes a little more than a sixth of this.
const SLACK: usize = 6 << 20;

fn three_nodes(cache_bytes: usize, checkpoint_bytes: usize) -> Result<Cluster, Violation> {
    three_nodes_with(PARTITIONS, cache_bytes, checkpoint_bytes)
}

fn three_nodes_with(
    partitions: usize,
    cache_bytes: usize,
    checkpoint_bytes: usize,
) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &vec![Tolerance::LOCAL; partitions]);
    plan.partitions.iter_mut().for_each(|partition| partition.is_large = true);
    let settings = &mut plan.settings;
    (settings.cache_bytes, settings.memory) = (cache_bytes, MemoryBudget::new(16 * SLACK));
    (settings.checkpoint_bytes, settings.placement.follow) = (checkpoint_bytes, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.settle().map(|()| cluster)
}

fn cached(cluster: &Cluster, node: NodeId) -> usize {
    cluster.node(node).expect("it runs").status().stats.memory.cached_bytes as usize
}

fn other_than(cluster: &Cluster, node: NodeId) -> NodeId {
    (cluster.all() - node).iter().next().expect("there are three")
}

/// Stalls the saves of `node`, and has it follow large writes until it caches more than `bytes`.
/// Returns how many partitions that took.
fn swell(cluster: &mut Cluster, node: NodeId, bytes: usize) -> Result<usize, Violation> {
    cluster.inflict(Harm::StalledSaves.on(node));
    let leader = other_than(cluster, node);
    let mut filled = 0;
    while cached(cluster, node) <= bytes {
        cluster.fill(filled, cluster.site_of(leader))?;
        cluster.wait(1000)?;
        filled += 1;
    }
    Ok(filled)
}

/// Returns what the node caches once it has replayed its log.
fn restart(cluster: &mut Cluster, node: NodeId) -> Result<usize, Violation> {
    let member = cluster.node(node).expect("it runs").status().member;
    cluster.inflict(Harm::PowerCut.on(node));
    cluster.heal();
    cluster.wait_until(|cluster| cluster.node(node).is_some())?;
    assert_eq!(cluster.node(node).expect("it runs").status().member, member, "it lost its disk");
    Ok(cached(cluster, node))
}

#[test]
fn a_follower_whose_disk_is_behind_keeps_to_its_budget_and_catches_up() -> Result<(), Violation> {
    let node = NodeId(2);
    let mut cluster = three_nodes_with(2 * PARTITIONS, 0, 128 << 20)?;
    cluster.inflict(Harm::StalledSaves.on(node));
    for partition in 0..2 * PARTITIONS {
        cluster.fill(partition, cluster.site_of(NodeId(0)))?;
        cluster.wait(300)?;
        let stats = cluster.node(node).expect("it runs").status().stats;
        // The last Accept that it took, and the last save that it began, may each go over.
        let held = (stats.memory.write_backlog_bytes + stats.memory.unapplied_bytes) as usize;
        assert!(held < 3 * SLACK, "it holds {held} bytes after {partition} partitions");
    }
    cluster.heal();
    cluster.wait(10_000)?;
    for partition in 0..2 * PARTITIONS {
        let [leader, follower] = [NodeId(0), node].map(|node| {
            let replica = cluster.replica(node, partition);
            replica.expect("it is a member").acceptor().log().matched()
        });
        assert_eq!(follower, leader, "partition {partition} has not caught up");
    }
    cluster.finish()
}

#[test]
fn a_replay_keeps_to_the_size_of_the_cache() -> Result<(), Violation> {
    let (node, cache_bytes) = (NodeId(2), 2 << 20);
    let mut cluster = three_nodes(cache_bytes, 128 << 20)?;
    let filled = swell(&mut cluster, node, cache_bytes + SLACK)?;
    // Each start finds whichever of the last one's saves the power cut has spared.
    for _ in 0..3 {
        let cached = restart(&mut cluster, node)?;
        assert!(cached <= cache_bytes, "the replay left {cached} bytes in memory");
    }
    (0..filled).try_for_each(|partition| cluster.move_to(partition, node))?;
    cluster.finish()
}

#[test]
fn a_replay_that_evicts_in_the_middle_of_a_snapshot_keeps_its_pages() -> Result<(), Violation> {
    let node = NodeId(2);
    // A window of the log then holds the first two writes, and a quarter of the snapshot.
    let mut cluster = three_nodes(0, 2 << 20)?;
    let site = cluster.site_of(NodeId(0));
    cluster.fill(0, site)?;
    cluster.wait(10_000)?;
    cluster.inflict(Harm::StalledSaves.on(node));
    (0..2).try_for_each(|_| cluster.put(0))?;
    cluster.wait(100)?;
    cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(node), 1000);
    cluster.fill(0, site)?;
    cluster.wait(3000)?;
    assert!(
        cluster.node(NodeId(0)).expect("it runs").status().totals.sent.snapshot_bytes > 1_000_000
    );
    restart(&mut cluster, node)?;
    cluster.move_to(0, node)?;
    cluster.finish()
}

#[test]
fn a_cache_far_over_its_size_refuses_only_partitions_that_it_lacks() -> Result<(), Violation> {
    let (node, cold) = (NodeId(2), PARTITIONS - 1);
    let mut cluster = three_nodes(0, 128 << 20)?;
    cluster.put(cold)?;
    cluster.move_to(cold, node)?;
    cluster.wait(1000)?;
    let resident = swell(&mut cluster, node, SLACK / 2)? - 1;
    cluster.move_to(resident, node)?;
    let before = cached(&cluster, node);
    assert_eq!(cluster.try_put(node, cold)?, Err(Failure::Overloaded));
    assert_eq!(cached(&cluster, node), before);
    assert!(cluster.try_put(node, resident)?.is_ok());
    cluster.heal();
    cluster.wait(1000)?;
    assert!(cluster.try_put(node, cold)?.is_ok());
    cluster.finish()
}

/// Each new partition needs its entry, so a refusal there would reach nodes that have memory to spare.
#[test]
fn it_never_refuses_the_directory() -> Result<(), Violation> {
    const NEW_PARTITIONS: usize = 8;
    for excess in [SLACK / 2, SLACK] {
        let mut cluster = three_nodes_with(PARTITIONS + NEW_PARTITIONS, 0, 128 << 20)?;
        let leads = |cluster: &Cluster, node: NodeId| {
            let replica = cluster.node(node).and_then(|it| it.replica(Address::directory(0).id()));
            replica.is_some_and(|it| it.leader().is_some())
        };
        let node = cluster.all().iter().find(|it| leads(&cluster, *it)).expect("it has settled");
        // Filling these then needs no directory, so its state is not in memory when it is asked.
        for partition in 0..PARTITIONS {
            cluster.put(partition)?;
            cluster.move_to(partition, other_than(&cluster, node))?;
        }
        cluster.settle()?;
        cluster.wait(10_000)?;
        swell(&mut cluster, node, excess)?;
        (PARTITIONS..).take(NEW_PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
        assert!(
            leads(&cluster, node) && cached(&cluster, node) > excess,
            "it had to recover first"
        );
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// Each transaction is about 1 KB, and changes every leaf of a partition of 1 MB.
#[test]
fn small_writes_all_over_cold_partitions_keep_to_the_budget() -> Result<(), Violation> {
    const COLD: usize = 2 * PARTITIONS;
    let write = |actions| Write::Transaction(Transaction { conditions: vec![], actions });
    let put = |key: String, bytes| Action::Put {
        key: key.into(),
        value: vec![1; bytes].into(),
        ttl_ms: None,
    };
    let mut cluster = three_nodes_with(1, 0, 128 << 20)?;
    let keyspace = cluster.address(0).keyspace().clone();
    let name = |number| Address::new(keyspace.clone(), format!("cold{number}").into());
    for (partition, part) in (0..COLD).flat_map(|it| (0..4).map(move |part| (it, part))) {
        let filling = write((0..250).map(|it| put(format!("{it:03}/{part}"), 1000)).collect());
        let filling = cluster.identify(&filling);
        cluster.ask_as(None, NodeId(0), &name(partition), filling)?.expect("it is calm");
    }
    cluster.wait(10_000)?;
    let calls = Vec::from_iter((0..2 * COLD).map(|number| {
        let spread = write((0..125).map(|it| put(format!("{:03}", 2 * it), 1)).collect());
        let spread = cluster.identify(&spread);
        cluster.begin_asking(None, NodeId(0), &name(number % COLD), spread)
    }));
    let most = std::cell::Cell::new(0);
    cluster.wait_until(|cluster| {
        let held =
            |it| cluster.node(it).expect("it runs").status().stats.memory.write_backlog_bytes;
        most.set(cluster.all().iter().map(held).fold(most.get(), u64::max));
        calls.iter().all(|call| cluster.answer_to(*call).is_some())
    })?;
    assert!(most.get() < 3 * SLACK as u64, "a node held {} bytes", most.get());
    assert!(calls.iter().all(|call| matches!(cluster.answer_to(*call), Some(Ok(_)))));
    Ok(())
}
