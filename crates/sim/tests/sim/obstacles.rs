//! A request that fails in one of the waits that safety needs is told what is awaited.

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation};
use edgeward_store::Read;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const LAST: NodeId = NodeId(8);

/// Partition 0 is on `A`, `B` and `C`, and is led by `A`.
fn start() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.await_catching_up()?;
    cluster.try_put(A, 0)?.expect("it is calm");
    cluster.settle()?;
    cluster.wait(5000)?;
    Ok(cluster)
}

fn assert_says(cluster: &mut Cluster, operation: Operation, words: &str) -> Result<(), Violation> {
    cluster.wait(8000)?;
    let said = cluster.ask(A, 0, operation)?.expect_err("it waits").to_string();
    assert!(said.contains(words), "{said}");
    Ok(())
}

fn get() -> Operation {
    Operation::Read(Read::Get { key: "k00".into() })
}

#[test]
fn a_host_that_rebooted_beside_a_dead_mate_is_named_with_that_mate() -> Result<(), Violation> {
    let mut cluster = start()?;
    cluster.inflict(Harm::PowerCut.on(C));
    cluster.inflict_for(Harm::PowerCut.on(B), 500);
    assert_says(&mut cluster, get(), "n1 has started, and awaits a report from n2. Start")
}

#[test]
fn a_keeper_that_did_not_survive_a_power_cut_is_named() -> Result<(), Violation> {
    let mut cluster = start()?;
    cluster.inflict(Harm::PowerCut.on(LAST));
    cluster.inflict_for(Harm::PowerCut.on(cluster.all() - LAST), 500);
    assert_says(&mut cluster, get(), "n0 has started, and awaits word from its keepers n8. Start")
}

#[test]
fn so_are_the_keepers_of_members_that_restarted_together() -> Result<(), Violation> {
    let mut cluster = start()?;
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(2))));
    cluster.inflict_for(Harm::Kill.on(Nodes::from_iter([A, B])), 500);
    assert_says(&mut cluster, get(), "awaits word from its keepers n6, n7, n8")
}

#[test]
fn so_are_the_keepers_that_hold_up_a_move() -> Result<(), Violation> {
    let mut cluster = start()?;
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(1)) | LAST));
    let site = "z2-s0".into();
    let words = "cannot leave its zone while its members' keepers n3, n4, n5, n8 are down";
    assert_says(&mut cluster, Operation::Move { site, id: None }, words)?;
    assert!(cluster.node(A).expect("it runs").status().outliers.lacks_keepers);
    Ok(())
}
