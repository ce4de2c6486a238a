//! When a zone goes dark or comes back, nothing is done at once for a partition that nobody uses.

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

/// Four zones, of which the first leads every partition and the second has its other copies. All are idle.
fn cluster(partitions: usize) -> Result<(Cluster, [Nodes; 2]), Violation> {
    let mut cluster =
        Cluster::start(Plan::calm([4, 3, 1], &vec![Tolerance::REGIONAL; partitions]))?;
    for partition in 0..partitions {
        cluster.put(partition)?;
        cluster.move_to(partition, NodeId(0))?;
    }
    cluster.settle()?;
    cluster.wait(60_000)?;
    let zones = [0, 1].map(|zone| cluster.zone(ZoneId(zone)));
    assert!((0..partitions).all(|it| cluster.holders(it) == zones[0] | zones[1]));
    Ok((cluster, zones))
}

/// The most that `count` grows in 100 ms, until it is `total`. That must take under `within_ms`.
fn steepest(
    cluster: &mut Cluster,
    (total, within_ms): (usize, u64),
    count: impl Fn(&Cluster) -> usize,
) -> Result<usize, Violation> {
    let (mut counts, began_ms) = (vec![count(cluster)], cluster.now_ms());
    while counts.last() < Some(&total) {
        assert!(cluster.now_ms() - began_ms < within_ms, "{counts:?}");
        cluster.wait(100)?;
        counts.push(count(cluster));
    }
    Ok(counts.windows(2).map(|it| it[1].saturating_sub(it[0])).max().unwrap_or(total))
}

#[test]
fn a_dark_zones_partitions_elect_one_after_another_unless_a_request_waits() -> Result<(), Violation>
{
    const PARTITIONS: usize = 1500;
    let (mut cluster, [doomed, refuge]) = cluster(PARTITIONS)?;
    let is_led = |cluster: &Cluster, it| cluster.leader(it).is_some_and(|it| refuge.contains(it));
    cluster.inflict(Harm::PowerCut.on(doomed));
    (0..30).for_each(|it| cluster.start_asking(NodeId(3), it, Operation::Locate));
    steepest(&mut cluster, (30, 400), |cluster| (0..30).filter(|it| is_led(cluster, *it)).count())?;
    let led = |cluster: &Cluster| (0..PARTITIONS).filter(|it| is_led(cluster, *it)).count();
    assert!(led(&cluster) < PARTITIONS / 3, "{} have been elected", led(&cluster));
    let most = steepest(&mut cluster, (PARTITIONS, 9400), led)?;
    assert!(most < PARTITIONS / 8, "{most} were elected together");
    Ok(())
}

#[test]
fn a_dark_zone_stays_a_witness_until_it_is_lost_and_is_then_replaced_at_an_even_pace()
-> Result<(), Violation> {
    const PARTITIONS: usize = 300;
    let (mut cluster, [_, dark]) = cluster(PARTITIONS)?;
    let replaced = |cluster: &Cluster| {
        (0..PARTITIONS).filter(|it| (cluster.members(*it) & dark).is_empty()).count()
    };
    cluster.inflict(Harm::PowerCut.on(dark));
    cluster.wait(19_000)?;
    assert!((0..PARTITIONS).all(|it| (cluster.holders(it) & dark).is_empty()));
    assert_eq!(replaced(&cluster), 0);
    let most = steepest(&mut cluster, (PARTITIONS, 6000), replaced)?;
    assert!(most < PARTITIONS / 6, "{most} were repaired together");
    cluster.heal();
    cluster.finish()
}

#[test]
fn only_a_partition_in_use_is_copied_back_to_a_zone_that_returns() -> Result<(), Violation> {
    for outage_ms in [5000, 40_000] {
        let (mut cluster, [_, dark]) = cluster(8)?;
        let back = |cluster: &Cluster| {
            Vec::from_iter((0..8).filter(|it| !(cluster.holders(*it) & dark).is_empty()))
        };
        cluster.inflict_for(Harm::PowerCut.on(dark), outage_ms);
        cluster.wait(outage_ms + 30_000)?;
        assert_eq!(back(&cluster), [0; 0]);
        cluster.try_put(NodeId(0), 5)?.expect("all are well");
        cluster.wait(5000)?;
        assert_eq!(back(&cluster), [5]);
        cluster.finish()?;
    }
    Ok(())
}

/// The leader is found to be down before its neighbours are, and their turn to campaign would come first.
#[test]
fn a_request_goes_to_the_next_zone_while_the_rest_of_its_leaders_is_suspect()
-> Result<(), Violation> {
    const PARTITIONS: usize = 30;
    let (mut cluster, [doomed, refuge]) = cluster(PARTITIONS)?;
    cluster.inflict(Harm::PowerCut.on(NodeId(0)));
    (0..PARTITIONS).for_each(|it| cluster.start_asking(NodeId(3), it, Operation::Locate));
    cluster.wait(45)?;
    cluster.inflict(Harm::PowerCut.on(doomed - NodeId(0)));
    let led = |cluster: &Cluster| {
        (0..PARTITIONS)
            .filter(|it| cluster.leader(*it).is_some_and(|it| refuge.contains(it)))
            .count()
    };
    steepest(&mut cluster, (PARTITIONS, 500), led)?;
    cluster.heal();
    cluster.finish()
}
