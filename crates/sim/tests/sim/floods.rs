//! What a node sends stays in proportion to what it has to do, however long it gets no answer.

use edgeward_node::Totals;
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Step, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const LOCAL: Tolerance = Tolerance::LOCAL;

fn totals(cluster: &Cluster, node: NodeId) -> Totals {
    cluster.node(node).expect("it is running").status().totals
}

#[test]
fn a_node_that_sends_too_much_fails_the_run_with_the_kinds_of_message() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[LOCAL]))?;
    cluster.put(0)?;
    let leader = cluster.leader(0).expect("it has just committed");
    cluster.limit_messages(100);
    (0..2000).for_each(|_| cluster.start_putting(NodeId((leader.0 + 1) % 3), 0));
    let verdict = cluster.wait(1000);
    assert!(matches!(&verdict, Err(Violation::Flood(it)) if it.contains("Forward")), "{verdict:?}");
    Ok(())
}

/// Each peer that comes or goes sets off a sweep, which finds every one of those replicas waiting.
#[test]
fn replicas_that_wait_for_a_registry_ask_it_once_at_a_time() -> Result<(), Violation> {
    let mut plan = Plan::calm([4, 3, 1], &[LOCAL]);
    (plan.settings.placement.follow, plan.result_ttl_ms) = (false, 8000);
    let mut cluster = Cluster::start(plan)?;
    let (home, away, absent) = (NodeId(0), NodeId(3), NodeId(4));
    let mut matches = Vec::new();
    for _ in 0..20 {
        let it = cluster.issue(LOCAL, home, 20_000)?;
        cluster.move_to(it, away)?;
        matches.push(it);
    }
    cluster.settle()?;
    cluster.inflict(Harm::Kill.on(absent));
    cluster.wait(60_000)?;
    assert!(matches.iter().all(|it| cluster.recorders(*it).is_empty()));

    cluster.heal();
    cluster.inflict(Harm::StalledDisk.on(cluster.zone(ZoneId(0))));
    cluster.inflict(Harm::Kill.on(Nodes::from_iter([NodeId(1), NodeId(2)])));
    cluster.inflict(Harm::Loss(20).on(home));
    for (node, period_ms) in (6..12).zip((300..).step_by(37)) {
        cluster.inflict(Harm::Flap(period_ms).on(NodeId(node)));
    }
    cluster.wait(8000)?;
    // It takes a second to find that the registry has no quorum.
    let asked = totals(&cluster, absent).directory_requests;
    assert!((20..=20 * 8 * 2).contains(&asked), "it asked {asked} times");
    assert!(matches.iter().all(|it| cluster.recorders(*it).contains(absent)), "they still wait");
    cluster.heal();
    cluster.await_forgetting()?;
    cluster.finish()
}

#[test]
fn a_request_does_not_bounce_between_the_ends_of_a_handoff_that_is_late() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has just committed");
    let transferee = NodeId((leader.0 + 1) % 3);
    cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Swallow });
    cluster.start_move(0, transferee);
    cluster.wait_until(|it| it.replica(leader, 0).is_some_and(|it| it.has_handed_off()))?;
    let before = totals(&cluster, transferee).forwards;
    cluster.start_putting(transferee, 0);
    cluster.wait(1000)?;
    // A second has 50 ticks.
    let forwards = totals(&cluster, transferee).forwards - before;
    assert!((10..=60).contains(&forwards), "it was forwarded {forwards} times");
    cluster.finish()
}
