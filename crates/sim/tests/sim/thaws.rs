//! A node freezes, a copy of its volume runs on another host, and the node then thaws.

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation, Way};
use edgeward_store::{Level, Read};
use edgeward_topology::{NodeId, Tolerance};

const CLUSTERS: [([usize; 3], Tolerance); 3] = [
    ([1, 3, 1], Tolerance::LOCAL),
    ([3, 3, 1], Tolerance::LOCAL),
    ([3, 3, 1], Tolerance::REGIONAL),
];

/// Returns the leader and its mates.
fn settled(
    (shape, tolerance): ([usize; 3], Tolerance),
    level: Level,
) -> Result<(Cluster, Vec<NodeId>), Violation> {
    let mut plan = Plan::calm(shape, &[tolerance]);
    (plan.settings.placement.follow, plan.settings.limits.level) = (false, level);
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.settle()?;
    cluster.wait(2000)?;
    let leader = cluster.leader(0).expect("it has settled");
    let mates = (cluster.members(0) & cluster.zone(cluster.zone_of(leader))) - leader;
    Ok((cluster, [leader].into_iter().chain(mates.iter()).collect()))
}

fn catch_up(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster.wait(300)?;
    cluster.await_catching_up()?;
    cluster.settle()
}

fn write_through(cluster: &mut Cluster, node: NodeId) -> Result<(), Violation> {
    for _ in 0..5 {
        if cluster.try_put(node, 0)?.is_ok() {
            return Ok(());
        }
        cluster.wait(1000)?;
    }
    panic!("a majority is up, and {node} cannot write");
}

/// The cluster's own checks judge each answer, and whether a slot gets a second value.
fn use_through(cluster: &mut Cluster, nodes: Nodes) -> Result<(), Violation> {
    for node in nodes.iter().chain(nodes.iter()) {
        drop(cluster.ask(node, 0, Operation::Read(Read::Get { key: "k00".into() }))?);
        drop(cluster.try_put(node, 0)?);
        cluster.wait(2000)?;
    }
    Ok(())
}

/// The copy of `a` writes with `b` alone. `c` has suffered `harm` since it reported to the copy.
fn thaw_beside(
    mut cluster: Cluster,
    [a, b, c]: [NodeId; 3],
    harm: Option<Harm>,
) -> Result<(), Violation> {
    cluster.freeze_and_copy(a);
    catch_up(&mut cluster)?;
    if let Some(harm) = harm {
        cluster.inflict_for(harm.on(c), 100);
        catch_up(&mut cluster)?;
    }
    cluster.isolate(c);
    write_through(&mut cluster, b)?;
    cluster.heal();
    cluster.inflict(Harm::PowerCut.on(b));
    cluster.thaw(a);
    use_through(&mut cluster, Nodes::from(a) | c)?;
    assert_eq!(cluster.tally().get(Rare::Superseded), 1, "the thawed process must exit");
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_run_that_thaws_after_its_copy_has_written_never_counts_and_exits() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        for (kind, first) in CLUSTERS.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            let (cluster, nodes) = settled(kind, level)?;
            thaw_beside(cluster, [0, 1, 2].map(|it| nodes[(first + it) % 3]), None)?;
        }
    }
    Ok(())
}

#[test]
fn nor_does_it_count_with_a_mate_that_has_restarted_since() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        for (kind, harm) in CLUSTERS.into_iter().zip([Harm::PowerCut, Harm::Kill, Harm::PowerCut]) {
            let (cluster, nodes) = settled(kind, level)?;
            thaw_beside(cluster, [nodes[0], nodes[1], nodes[2]], Some(harm))?;
        }
    }
    Ok(())
}

/// No boot of its own disk is later, and no mate will read it again.
#[test]
fn a_run_that_thaws_after_an_empty_disk_took_its_place_exits() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        let (mut cluster, nodes) = settled(CLUSTERS[1], level)?;
        cluster.freeze_and_copy(nodes[1]);
        cluster.wipe(nodes[1]);
        catch_up(&mut cluster)?;
        write_through(&mut cluster, nodes[0])?;
        cluster.thaw(nodes[1]);
        cluster.wait(3000)?;
        assert_eq!(cluster.tally().get(Rare::Superseded), 1, "the thawed process must exit");
        cluster.finish()?;
    }
    Ok(())
}

/// `c` has never met the run that freezes.
#[test]
fn a_report_from_before_the_freeze_does_not_count_with_one_from_after() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        let (mut cluster, nodes) = settled(CLUSTERS[1], level)?;
        let [b, a, c] = [nodes[0], nodes[1], nodes[2]];
        cluster.inflict_for(Harm::Cut(c.into(), Way::Both).on(a), 3000);
        cluster.inflict_for(Harm::PowerCut.on(a), 100);
        cluster.wait(2990)?;
        cluster.freeze_and_copy(a);
        // So `c` reports first, and has yet to hear of the frozen run.
        cluster.inflict_for(Harm::Cut(Nodes::from(a) | c, Way::Both).on(b), 400);
        cluster.wait(390)?;
        cluster.inflict(Harm::Cut(cluster.all(), Way::Both).on(c));
        cluster.wait(3000)?;
        drop(cluster.try_put(b, 0)?);
        cluster.heal();
        cluster.inflict(Harm::PowerCut.on(b));
        cluster.thaw(a);
        use_through(&mut cluster, Nodes::from(a) | c)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// If it could write with one mate, the other would attest the copy's seal, and serve without that write.
#[test]
fn the_seal_of_the_copy_hides_no_write_of_the_run_that_thawed() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::FOURTH] {
        let (mut cluster, nodes) = settled(CLUSTERS[0], level)?;
        let [a, b, c] = [nodes[0], nodes[1], nodes[2]];
        cluster.freeze_and_copy(a);
        catch_up(&mut cluster)?;
        cluster.wait(2000)?;
        cluster.isolate(c);
        let copy = cluster.thaw(a);
        use_through(&mut cluster, Nodes::from(a) | b)?;
        cluster.heal();
        cluster.inflict(Harm::PowerCut.on(b));
        cluster.return_to(a, copy);
        use_through(&mut cluster, Nodes::from(a) | c)?;
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}
