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
    // For idle ones no zone would be better anyway.
    (0..PARTITIONS).for_each(|it| cluster.start_putting(NodeId(0), it));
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

#[test]
fn a_zone_that_only_pauses_has_no_idle_partition_copied() -> Result<(), Violation> {
    for paused in [0, 1] {
        let (mut cluster, zones) = cluster(8)?;
        let copied = |cluster: &Cluster| {
            Vec::from_iter((0..8).filter(|it| cluster.holders(*it) != zones[0] | zones[1]))
        };
        cluster.inflict_for(Harm::Pause.on(zones[paused]), 450);
        cluster.wait(300)?;
        let began_ms = cluster.now_ms();
        let asked = NodeId(if paused == 0 { 3 } else { 0 });
        cluster.try_put(asked, 5)?.expect("two zones are left");
        assert!(cluster.now_ms() - began_ms < 150, "a request waited for the alarm to last");
        cluster.wait(1500)?;
        assert_eq!(copied(&cluster), [5], "zone {paused}");
        cluster.finish()?;
    }
    Ok(())
}

/// Each member finds the zone's nodes to be down in some order, and meanwhile has some idea of who will take over.
#[test]
fn a_request_finds_the_successor_whichever_node_of_a_dark_zone_is_missed_first()
-> Result<(), Violation> {
    let mut times_ms = Vec::new();
    for (first, gap_ms) in [0, 1].into_iter().flat_map(|it| [10, 30, 60, 100].map(|gap| (it, gap)))
    {
        for partition in 0..4 {
            let (mut cluster, [doomed, _]) = cluster(4)?;
            cluster.inflict(Harm::PowerCut.on(NodeId(first)));
            cluster.wait(gap_ms)?;
            cluster.inflict(Harm::PowerCut.on(doomed - NodeId(first)));
            let began_ms = cluster.now_ms();
            cluster.try_put(NodeId(3), partition)?.expect("two zones are left");
            times_ms.push(cluster.now_ms() - began_ms);
        }
    }
    assert!(times_ms.iter().all(|it| *it < 400), "{times_ms:?}");
    Ok(())
}
