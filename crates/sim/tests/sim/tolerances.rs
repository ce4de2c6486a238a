//! Each tolerance survives exactly what it promises: with one more failure it refuses, and it
//! loses nothing.

use edgeward_sim::{Ambush, Blow, Cluster, End, Harm, Nodes, Plan, Step, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

/// Cuts the power of f_z zones and of f_d nodes in each other zone, the leader's first.
fn survives_exactly(tolerance: Tolerance) -> Result<(), Violation> {
    let shape = [tolerance.groups(), tolerance.group_size(), 1];
    let mut cluster = Cluster::start(Plan::calm(shape, &[tolerance]))?;
    cluster.put(0)?;
    cluster.start_load();
    cluster.wait(1000)?;

    // The load moves the partition, and it has no leader while a handoff is on its way.
    let leader = cluster.await_leader(0, cluster.all())?;
    let mut zones: Vec<_> = (0..shape[0] as u16).map(|zone| cluster.zone(ZoneId(zone))).collect();
    let holders = cluster.holders(0);
    zones.sort_by_key(|zone| (!zone.contains(leader), (*zone & holders).is_empty()));
    let (dark, lit) = zones.split_at(tolerance.f_z.into());
    let some_of = |zone: &Nodes| {
        let mut nodes: Vec<NodeId> = zone.iter().collect();
        nodes.sort_by_key(|node| *node != leader);
        nodes.into_iter().take(tolerance.f_d.into())
    };
    let dead: Nodes =
        dark.iter().flat_map(|it| it.iter()).chain(lit.iter().flat_map(some_of)).collect();
    cluster.inflict(Harm::PowerCut.on(dead));
    cluster.put(0)?;

    let last_straw = (lit[0] - dead).iter().next().expect("a majority is left");
    cluster.inflict(Harm::PowerCut.on(last_straw));
    for node in (cluster.all() - dead - last_straw).iter() {
        assert!(cluster.try_put(node, 0)?.is_err(), "{node} wrote with no quorum");
    }

    cluster.heal();
    cluster.finish()
}

#[test]
fn one_node() -> Result<(), Violation> {
    survives_exactly(Tolerance::LOCAL)
}

#[test]
fn two_nodes() -> Result<(), Violation> {
    survives_exactly(Tolerance { f_d: 2, f_z: 0 })
}

#[test]
fn a_zone_and_a_node_in_each_other() -> Result<(), Violation> {
    survives_exactly(Tolerance::REGIONAL)
}

#[test]
fn two_zones_and_a_node_in_each_other() -> Result<(), Violation> {
    survives_exactly(Tolerance { f_d: 1, f_z: 2 })
}

#[test]
fn a_zone_cut_off_from_the_world_still_elects_for_its_own() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([4, 3, 1], &[Tolerance::LOCAL]))?;
    cluster.put(0)?;
    cluster.settle()?;
    let leader = cluster.leader(0).expect("it has settled");
    cluster.isolate(cluster.all() - cluster.zone(cluster.zone_of(leader)));
    cluster.inflict(Harm::PowerCut.on(leader));
    cluster.put(0)?;
    cluster.heal();
    cluster.finish()
}

#[test]
fn every_node_may_lose_power_at_once() -> Result<(), Violation> {
    let plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]);
    let mut cluster = Cluster::start(plan)?;
    cluster.start_load();
    for _ in 0..5 {
        cluster.wait(1500)?;
        cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 300);
    }
    cluster.heal();
    cluster.finish()
}

#[test]
fn the_directory_survives_as_much_as_any_keyspace() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([7, 3, 1], &[Tolerance { f_d: 1, f_z: 2 }]))?;
    cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(0)) | cluster.zone(ZoneId(1))));
    cluster.finish()
}

/// Until the directory has grown, it is owed only what it survived before: a zone, and a node in
/// each other. It must get there all the same, and lose nothing on the way.
#[test]
fn the_directory_grows_through_faults() -> Result<(), Violation> {
    let grown = Tolerance { f_d: 2, f_z: 2 };
    for (seed, step) in (0..).zip(Step::OF_A_MOVE.repeat(3)) {
        let (end, harm) = [
            (End::Sender, Harm::PowerCut),
            (End::Receiver, Harm::PowerCut),
            (End::Sender, Harm::Pause),
        ][seed as usize / Step::OF_A_MOVE.len()];
        let mut plan = Plan::calm([6, 5, 1], &[Tolerance::LOCAL, Tolerance::REGIONAL]);
        plan.seed = seed;
        let mut cluster = Cluster::start(plan)?;
        (0..2).try_for_each(|partition| cluster.put(partition))?;
        cluster.settle()?;

        cluster.start_load();
        let dark = cluster.zone(ZoneId(seed as u16 % 6));
        cluster.inflict_for(Harm::PowerCut.on(dark), 4000);
        cluster.wait(1500)?;
        cluster.lay(Ambush { step, blow: Blow::Strike(end, harm, 2000) });
        cluster.add_keyspace(grown)?;
        if step == Step::Handoff {
            // The directory grows by handoffs to its own leaders, which send no such message, and
            // the load may happen to move nothing that is reachable.
            let leader = cluster.leader(1);
            let target = (cluster.all() - dark).iter().find(|node| Some(*node) != leader);
            cluster.start_move(1, target.expect("most nodes are up"));
        }
        cluster.wait(5000)?;
        assert!(!cluster.is_ambush_waiting(), "{step:?} was never taken");
        cluster.stop_load();
        cluster.await_directory(grown)?;

        cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(0)) | cluster.zone(ZoneId(1))));
        cluster.add_keyspace(Tolerance { f_d: 2, f_z: 0 })?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}
