//! A thousand partitions on links with bounded queues: their snapshots are sent about once, whatever is lost.

use edgeward_node::Phase;
use edgeward_sim::{Cluster, Harm, Plan, Rare, Violation, Way};
use edgeward_store::{Action, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance};

const PARTITIONS: usize = 1000;
const VALUE_BYTES: usize = 60_000;
const STATE_BYTES: u64 = (PARTITIONS * VALUE_BYTES) as u64;
const LEADER: NodeId = NodeId(0);
const LINK_BYTES_PER_SECOND: u64 = 25_000_000;

/// One node leads all partitions, in a zone of so many `nodes`.
fn start(nodes: usize) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, nodes, 1], &[Tolerance::LOCAL; PARTITIONS]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, LEADER)?;
    cluster.settle()?;
    fill(&mut cluster, 1)?;
    cluster.settle()?;
    cluster.limit_links(LINK_BYTES_PER_SECOND);
    Ok(cluster)
}

fn fill(cluster: &mut Cluster, value_bytes: usize) -> Result<(), Violation> {
    for partition in 0..PARTITIONS {
        let value = vec![b'.'; value_bytes].into();
        let actions = vec![Action::Put { key: "k00".into(), value, ttl_ms: None }];
        let write =
            cluster.identify(&Write::Transaction(Transaction { conditions: vec![], actions }));
        cluster.start_asking(LEADER, partition, write);
        if (partition + 1) % 50 == 0 {
            cluster.wait_until(Cluster::are_clients_idle)?;
        }
    }
    Ok(())
}

fn snapshot_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.all().iter().filter_map(|node| cluster.node(node));
    nodes.map(|node| node.status().totals.sent.snapshot_bytes).sum()
}

/// Moves all partitions to `to` at once. Each snapshot is sent about once, and no leader is lost over it.
fn move_all(mut cluster: Cluster, to: NodeId, meddle: fn(&mut Cluster)) -> Result<(), Violation> {
    let (before, elections) = (snapshot_bytes(&cluster), cluster.tally().get(Rare::Reelected));
    (0..PARTITIONS).for_each(|partition| cluster.start_move(partition, to));
    for _ in 0..10 {
        meddle(&mut cluster);
        cluster.wait(500)?;
    }
    cluster.wait_until(|it| (0..PARTITIONS).all(|partition| it.leader(partition) == Some(to)))?;
    cluster.settle()?;
    let sent = snapshot_bytes(&cluster) - before;
    assert!((STATE_BYTES / 2..STATE_BYTES * 3 / 2).contains(&sent), "{sent} of {STATE_BYTES}");
    assert_eq!(cluster.tally().get(Rare::Reelected), elections);
    Ok(())
}

fn filled_beside_a_spare_node() -> Result<Cluster, Violation> {
    let mut cluster = start(4)?;
    fill(&mut cluster, VALUE_BYTES)?;
    cluster.await_checkpoint(LEADER)?;
    Ok(cluster)
}

#[test]
fn a_burst_of_moves_sends_each_snapshot_once() -> Result<(), Violation> {
    move_all(filled_beside_a_spare_node()?, NodeId(3), |_| {})
}

#[test]
fn short_cuts_during_moves_have_little_sent_again() -> Result<(), Violation> {
    move_all(filled_beside_a_spare_node()?, NodeId(3), |cluster| {
        cluster.inflict_for(Harm::Cut(NodeId(3).into(), Way::Both).on(LEADER), 20);
    })
}

#[test]
fn moves_to_a_member_that_is_catching_up_do_not_stop_its_snapshots() -> Result<(), Violation> {
    let (mut cluster, absent) = (start(3)?, NodeId(2));
    cluster.inflict(Harm::Kill.on(absent));
    fill(&mut cluster, VALUE_BYTES)?;
    cluster.await_checkpoint(LEADER)?;
    cluster.heal();
    let before = snapshot_bytes(&cluster);
    cluster.wait_until(|it| snapshot_bytes(it) > before)?;
    cluster.wait_until(|it| it.node(absent).is_some_and(|it| *it.phase() == Phase::Serving))?;
    move_all(cluster, absent, |_| {})
}
