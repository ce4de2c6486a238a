//! A node that was away when a feed's group began commits no later write without it, however it comes to lead.

use edgeward_node::feed::Poll;
use edgeward_node::{Address, Answer, Operation};
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Step, Violation, Way};
use edgeward_store::{Read, Version};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const LOCAL: Tolerance = Tolerance::LOCAL;
const AWAY: NodeId = NodeId(2);
const HOME: ZoneId = ZoneId(0);

/// The first zone has a registry, and partition 0.
fn start() -> Result<Cluster, Violation> {
    start_in([3, 3, 1])
}

fn start_in(shape: [usize; 3]) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm(shape, &[LOCAL]);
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

/// The asked node shares its site with the creator. It reaches the registry only through a third node, which has just
/// thawed. Its question for that one's catalog is lost.
#[test]
fn so_does_a_match_whose_creator_and_relay_were_away_too() -> Result<(), Violation> {
    for (issue_ms, mended_ms) in [(25, 50), (25, 140), (65, 180)] {
        let (asked, creator, relay) = (NodeId(7), NodeId(6), AWAY);
        let mut cluster = start_in([3, 4, 2])?;
        cluster.issue(LOCAL, asked, 600_000)?;
        let site = Nodes::from(asked) | creator;
        let rest = cluster.all() - site - relay;
        cluster.inflict(Harm::Pause.on(relay));
        cluster.isolate(relay);
        cluster.inflict(Harm::Cut(rest, Way::Both).on(site));
        add_group(&mut cluster)?;
        cluster.heal();
        cluster.inflict_for(Harm::Cut(rest, Way::Both).on(site), 1500);
        cluster.inflict_for(Harm::Cut(rest, Way::Both).on(relay), mended_ms);
        cluster.inflict_for(Harm::Cut(relay.into(), Way::Both).on(creator), 1500);
        cluster.wait(issue_ms)?;
        let calls = [(); 10].map(|()| {
            let (partition, issue) = cluster.draw_issue(LOCAL, asked, 600_000);
            let address = cluster.address(partition).clone();
            cluster.begin_asking(None, asked, &address, issue)
        });
        cluster.wait(15)?;
        cluster.inflict_for(Harm::Cut(relay.into(), Way::Out).on(asked), 300);
        assert_eq!(fed(&mut cluster)?, calls.len(), "with links mended after {mended_ms} ms");
        assert!(calls.iter().all(|it| matches!(cluster.answer_to(*it), Some(Ok(_)))));
    }
    Ok(())
}

/// What `keyspace alter` asks each node that answers.
fn is_unsettled(cluster: &mut Cluster, node: NodeId) -> Result<bool, Violation> {
    let (edition, silent) = (cluster.address(0).keyspace().clone(), [AWAY].into());
    let (address, ask) =
        (Address::new(edition, Default::default()), Operation::Unsettled { start: 0, silent });
    let call = cluster.begin_asking(None, node, &address, ask);
    cluster.wait_until(|it| it.answer_to(call).is_some())?;
    Ok(!matches!(cluster.answer_to(call), Some(Ok(Answer::Records(it, None))) if it.is_empty()))
}

fn version(cluster: &mut Cluster, node: NodeId) -> Result<Version, Violation> {
    match cluster.ask(node, 0, Operation::Read(Read::Get { key: "k00".into() }))? {
        Ok(Answer::Found(found)) => Ok(found.version),
        other => panic!("{other:?}"),
    }
}

#[test]
fn its_old_writes_stay_out_although_its_successor_dies_as_the_group_begins() -> Result<(), Violation>
{
    let mut cluster = start()?;
    cluster.move_to(0, AWAY)?;
    cluster.settle()?;
    let (before, others) = (version(&mut cluster, AWAY)?, cluster.zone(HOME) - AWAY);
    cluster.isolate(AWAY);
    for _ in 0..4 {
        cluster.start_putting(AWAY, 0);
        cluster.wait(20)?;
    }
    cluster.inflict(Harm::Pause.on(AWAY));
    let keyspace = cluster.address(0).keyspace().clone();
    cluster.add_feed(&keyspace, 1)?;
    for _ in 0..40 {
        cluster.lay(Ambush { step: Step::Collect, blow: Blow::Delay(300) });
    }
    let second = cluster.await_leader(0, others)?;
    let third = (others - second).iter().next().expect("there are three");
    while is_unsettled(&mut cluster, second)? || is_unsettled(&mut cluster, third)? {
        cluster.wait(1)?;
    }
    cluster.heal();
    cluster.isolate(second);
    let node = cluster.await_leader(0, cluster.zone(HOME) - second)?;
    cluster.wait(10_000)?;
    assert_eq!(version(&mut cluster, node)?, before);
    Ok(())
}
