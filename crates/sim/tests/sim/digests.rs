//! The only replica that had every write is damaged, and the others have at most a part each.

use edgeward_paxos::Slot;
use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Step, Violation};
use edgeward_topology::{NodeId, Tolerance};

use crate::damage::{NODES, saved, scan};

/// `early` have a slot from the first ballot, and `late` those of the next. `whole` have applied them all,
/// and can only say that the later ballot committed the last.
fn damage_the_only_whole_replicas(
    cluster: &mut Cluster,
    [early, whole, late]: [Nodes; 3],
) -> Result<(), Violation> {
    let leader = cluster.leader(0).expect("it has settled");
    assert!(early.contains(leader));
    cluster.isolate(late);
    cluster.inflict(Harm::StalledSaves.on(early));
    assert!(cluster.try_put(leader, 0)?.is_ok());
    cluster.wait(8000)?;
    cluster.inflict(Harm::PowerCut.on(early));
    cluster.heal();
    cluster.inflict(Harm::PowerCut.on(early));
    (0..1000).for_each(|_| cluster.lay(Ambush { step: Step::Snapshot, blow: Blow::Lose }));
    cluster.put(0)?;
    cluster.wait(8000)?;
    whole.iter().for_each(|node| cluster.rot(node, 0, true));
    for node in whole.iter() {
        assert!(!scan(cluster, node, 0)?);
    }
    let log = |node| cluster.replica(node, 0).expect("it runs").acceptor().log();
    assert!(late.iter().all(|it| log(it).get(log(it).commit().next()).is_none()));
    assert!(late.iter().all(|it| log(it).last() > log(it).commit()));
    cluster.heal();
    Ok(())
}

#[test]
fn two_replicas_that_are_each_behind_outlive_the_damage_of_the_third() -> Result<(), Violation> {
    let mut cluster = saved()?;
    damage_the_only_whole_replicas(&mut cluster, NODES.map(Nodes::from))?;
    cluster.await_leader(0, cluster.all())?;
    cluster.finish()
}

/// Each data group is split alike. The witnesses have nothing.
#[test]
fn so_do_those_of_larger_groups_and_of_several_zones() -> Result<(), Violation> {
    let cases = [([1, 5, 1], Tolerance { f_d: 2, f_z: 0 }), ([3, 3, 1], Tolerance::REGIONAL)];
    for ((shape, tolerance), seed) in cases.into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n))) {
        let mut plan = Plan::calm(shape, &[tolerance]);
        (plan.seed, plan.settings.cache_bytes, plan.settings.placement.follow) = (seed, 0, false);
        plan.partitions[0].is_large = true;
        let mut cluster = Cluster::start(plan)?;
        cluster.fill(0, cluster.site_of(NODES[0]))?;
        cluster.settle()?;
        cluster.wait(8000)?;
        let (leader, mut parts) =
            (cluster.leader(0).expect("it has settled"), [vec![], vec![], vec![]]);
        let floor = cluster.replica(leader, 0).expect("it leads").acceptor().intents().floor();
        for group in floor.configuration.data_groups() {
            let mut nodes: Vec<NodeId> = group.iter().map(|it| it.node).collect();
            nodes.sort_by_key(|it| *it != leader);
            let (early, rest) = nodes.split_at(tolerance.f_d.into());
            parts
                .iter_mut()
                .zip([early, &rest[..1], &rest[1..]])
                .for_each(|(all, it)| all.extend(it));
        }
        damage_the_only_whole_replicas(&mut cluster, parts.map(Nodes::from_iter))?;
        cluster.await_leader(0, cluster.all())?;
        cluster.finish()?;
    }
    Ok(())
}

/// Two failures in a group of three. The first node's slots reach far enough, but hold writes that failed.
#[test]
fn a_deposed_leaders_write_does_not_stand_in_for_one_that_is_lost() -> Result<(), Violation> {
    let (mut cluster, [deposed, damaged, wiped]) = (saved()?, NODES);
    cluster.isolate(deposed);
    (0..4).for_each(|_| cluster.start_putting(deposed, 0));
    cluster.wait(3000)?;
    cluster.put(0)?;
    cluster.wait(8000)?;
    cluster.rot(damaged, 0, true);
    cluster.inflict(Harm::Kill.on(wiped));
    cluster.inflict_for(Harm::Kill.on(damaged), 100);
    cluster.wipe(wiped);
    cluster.heal();
    cluster.wait(10_000)?;
    let log = |node| cluster.replica(node, 0).expect("it runs").acceptor().log();
    let mut missed = log(deposed).commit().0 + 1..=log(damaged).applied().0;
    assert!(!missed.is_empty() && missed.all(|it| log(deposed).get(Slot(it)).is_some()));

    let (sink, lines) = std::sync::mpsc::channel();
    cluster.tell(Box::new(move |line| _ = sink.send(line.to_owned())));
    cluster.wait(60_000)?;
    assert_eq!(cluster.leader(0), None);
    let answer = format!("{} Digest", cluster.address(0).id());
    let campaigns = lines.try_iter().filter(|it| it.contains(&answer)).count();
    assert!((1..=60).contains(&campaigns), "{campaigns} campaigns in a minute");
    let stats = cluster.node(deposed).expect("it runs").status().stats;
    assert_eq!(stats.at_risk.leaderless, 1);
    Ok(())
}
