//! Nodes that are low on room refuse only the writes that grow the state.

use edgeward_node::{Failure, Operation};
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_store::{Action, Read, Transaction, Write};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

use crate::damage::scan;

fn written(shape: [usize; 3], tolerance: Tolerance) -> Result<(Cluster, NodeId), Violation> {
    let mut cluster = Cluster::start(Plan::calm(shape, &[tolerance]))?;
    cluster.fill(0, cluster.site_of(NodeId(0)))?;
    cluster.settle()?;
    Ok((cluster, NodeId(0)))
}

fn check_takes_only_reads_and_deletes(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.wait(5000)?;
    let node = NodeId(1);
    assert_eq!(cluster.try_put(node, 0)?, Err(Failure::NoRoom));
    let actions = vec![Action::Delete { key: "k01".into() }];
    let delete =
        cluster.identify(&Write::Transaction(Transaction { conditions: Vec::new(), actions }));
    for operation in [delete, Operation::Read(Read::Get { key: "k02".into() })] {
        assert!(cluster.ask(node, 0, operation)?.is_ok());
    }
    Ok(())
}

#[test]
fn a_zone_that_is_low_on_room_goes_on_with_reads_and_deletes() -> Result<(), Violation> {
    for harm in [Harm::InReserve, Harm::HalfReserve] {
        let (mut cluster, _) = written([1, 3, 1], Tolerance::LOCAL)?;
        cluster.inflict(harm.on(cluster.all()));
        check_takes_only_reads_and_deletes(&mut cluster)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn one_node_that_is_low_on_room_stops_no_write() -> Result<(), Violation> {
    let (mut cluster, leader) = written([1, 3, 1], Tolerance::LOCAL)?;
    cluster.inflict(Harm::InReserve.on(leader));
    cluster.wait(3000)?;
    assert!(cluster.try_put(leader, 0)?.is_ok());
    cluster.inflict(Harm::HalfReserve.on(leader));
    cluster.await_leader(0, cluster.all() - leader)?;
    cluster.put(0)?;
    // It has kept half of its reserve, and comes back now that the zone needs it.
    cluster.inflict(Harm::FullDisk.on(NodeId(2)));
    check_takes_only_reads_and_deletes(&mut cluster)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_node_that_was_replaced_for_want_of_room_comes_back_to_drop_its_replicas()
-> Result<(), Violation> {
    let (mut cluster, leader) = written([1, 4, 1], Tolerance::LOCAL)?;
    cluster.inflict(Harm::HalfReserve.on(leader));
    cluster.wait(90_000)?;
    assert!(!cluster.holders(0).contains(leader));
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_partition_that_survives_a_zone_takes_writes_while_one_is_low() -> Result<(), Violation> {
    for zone in (0..3).map(ZoneId) {
        let (mut cluster, _) = written([3, 3, 1], Tolerance::REGIONAL)?;
        cluster.inflict(Harm::InReserve.on(cluster.zone(zone)));
        cluster.wait(3000)?;
        cluster.put(0)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

const LOW: NodeId = NodeId(2);

/// One node is low on room, and has missed writes to every page of a large partition, which node 0 leads.
fn missed_every_page() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    plan.settings.limits.log.retained_bytes = 10_000;
    let mut cluster = Cluster::start(plan)?;
    cluster.fill(0, cluster.site_of(NodeId(0)))?;
    cluster.enlarge(0, 30_000)?;
    cluster.settle()?;
    cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(LOW));
    cluster.enlarge(0, 30_000)?;
    cluster.heal();
    cluster.inflict(Harm::InReserve.on(LOW));
    Ok(cluster)
}

fn has_no_state(cluster: &Cluster, node: NodeId) -> bool {
    cluster.node(node).is_some_and(|it| it.status().stats.at_risk.damaged > 0)
}

fn applied(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.replica(node, 0).map_or(0, |it| it.acceptor().log().applied().0)
}

#[test]
fn a_low_node_that_drops_its_old_state_for_a_snapshot_outlives_a_failure_at_any_step()
-> Result<(), Violation> {
    for (delay, victim) in [0, 5, 20, 80].into_iter().flat_map(|it| [(it, LOW), (it, NodeId(0))]) {
        let mut cluster = missed_every_page()?;
        cluster.wait_until(|it| has_no_state(it, LOW))?;
        cluster.wait(delay)?;
        match victim == LOW {
            true => cluster.inflict_for(Harm::PowerCut.on(LOW), 100),
            false => cluster.wipe(victim),
        }
        cluster.wait(10_000)?;
        cluster.heal();
        cluster.move_to(0, LOW)?;
        assert!(scan(&mut cluster, LOW, 0)? && !has_no_state(&cluster, LOW));
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_low_node_keeps_its_old_state_while_only_the_leader_has_the_new() -> Result<(), Violation> {
    for is_wiped in [false, true] {
        let (mut cluster, mate) = (missed_every_page()?, NodeId(1));
        let through = applied(&cluster, NodeId(0));
        if is_wiped {
            cluster.wipe(mate);
        } else {
            cluster.inflict(Harm::Kill.on(mate));
        }
        // The leader is given the time to see that.
        cluster.inflict_for(Harm::Cut(cluster.all(), Way::Both).on(LOW), 300);
        cluster.wait_until(|it| has_no_state(it, LOW) || applied(it, LOW) >= through)?;
        assert!(!has_no_state(&cluster, LOW) || is_wiped && applied(&cluster, mate) >= through);
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}
