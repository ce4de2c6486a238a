//! A node that was away when a feed's group began commits no later write without it, however it comes to lead.

use edgeward_node::feed::Poll;
use edgeward_node::{Answer, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const LOCAL: Tolerance = Tolerance::LOCAL;
const AWAY: NodeId = NodeId(2);
const HOME: ZoneId = ZoneId(0);

/// The first zone has a registry, and partition 0.
fn start() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.await_catching_up()?;
    cluster.try_put(NodeId(0), 0)?.expect("it is calm");
    for node in [NodeId(0), AWAY] {
        cluster.issue(LOCAL, node, 600_000)?;
    }
    cluster.settle().map(|()| cluster)
}

fn add_group(cluster: &mut Cluster) -> Result<(), Violation> {
    let keyspace = cluster.address(0).keyspace().clone();
    cluster.add_feed(&keyspace, 1)?;
    cluster.wait(12_000)
}

/// The far links return first, so that it asks a far node for the catalog.
fn mend_links(cluster: &mut Cluster, lag_ms: u64) {
    cluster.heal();
    cluster.inflict_for(Harm::Cut(cluster.zone(HOME), Way::Both).on(AWAY), lag_ms);
}

/// How many partitions have something for the group.
fn fed(cluster: &mut Cluster) -> Result<usize, Violation> {
    cluster.wait(5000)?;
    let (keyspace, mut count) = (cluster.address(0).keyspace().clone(), 0);
    for node in cluster.zone(HOME).iter() {
        let group = cluster.node(node).expect("it runs").catalog().feeds[&*keyspace].groups["g0"];
        let receipt = Default::default();
        let poll = Poll { node, group, consumer: 1, receipt, lease_ms: 1000, take: None };
        match cluster.ask(node, 0, Operation::Feed(poll.into()))? {
            Ok(Answer::Fed(batch)) => count += batch.stretches.len(),
            other => panic!("{other:?}"),
        }
    }
    Ok(count)
}

#[test]
fn matches_that_it_issues_as_it_returns_reach_the_group() -> Result<(), Violation> {
    for lag_ms in [1, 20, 40, 60, 80, 100, 130, 160] {
        let mut cluster = start()?;
        cluster.isolate(AWAY);
        add_group(&mut cluster)?;
        mend_links(&mut cluster, lag_ms);
        let mut calls = Vec::new();
        for _ in 0..40 {
            let (partition, issue) = cluster.draw_issue(LOCAL, AWAY, 600_000);
            let address = cluster.address(partition).clone();
            calls.push(cluster.begin_asking(None, AWAY, &address, issue));
            cluster.wait(5)?;
        }
        let fed = fed(&mut cluster)?;
        let issued = calls.iter().filter(|it| matches!(cluster.answer_to(**it), Some(Ok(_))));
        let issued = issued.count();
        assert!(issued > 0 && fed >= issued, "{fed} of {issued}, with a lag of {lag_ms} ms");
    }
    Ok(())
}

/// No other node knows of the match, so nothing holds the group up.
#[test]
fn so_does_the_second_write_of_one_whose_first_ballot_it_had_begun() -> Result<(), Violation> {
    for lag_ms in [1, 40, 100] {
        let mut cluster = start()?;
        let (partition, issue) = cluster.draw_issue(LOCAL, AWAY, 600_000);
        cluster.start_asking(AWAY, partition, issue);
        cluster.wait_until(|it| it.leader(partition).is_some())?;
        cluster.inflict(Harm::Pause.on(AWAY));
        cluster.isolate(AWAY);
        add_group(&mut cluster)?;
        assert_eq!(cluster.recorders(partition) - AWAY, Default::default());
        mend_links(&mut cluster, lag_ms);
        cluster.try_put(AWAY, partition)?.expect("its links are back");
        assert_eq!(fed(&mut cluster)?, 1, "with a lag of {lag_ms} ms");
    }
    Ok(())
}
