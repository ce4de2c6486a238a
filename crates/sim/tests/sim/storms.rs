//! More elections at once than one turn of a node takes.

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Plan, Rare, Violation};
use edgeward_topology::{Tolerance, ZoneId};

const PARTITIONS: usize = 400;

#[test]
fn each_partition_of_a_lost_zone_holds_one_election() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 3, 1], &[Tolerance::REGIONAL; PARTITIONS]))?;
    let (doomed, refuge) = (cluster.zone(ZoneId(0)), cluster.zone(ZoneId(1)));
    for (partition, node) in (0..PARTITIONS).zip(Vec::from_iter(doomed.iter()).iter().cycle()) {
        cluster.put(partition)?;
        cluster.move_to(partition, *node)?;
    }
    cluster.settle()?;
    let already_down = refuge.iter().next().expect("a zone has nodes");
    cluster.inflict(Harm::PowerCut.on(already_down));
    cluster.wait(2000)?;

    let before = cluster.tally().get(Rare::Reelected);
    cluster.inflict(Harm::PowerCut.on(doomed));
    let asked = Vec::from_iter((refuge - already_down).iter());
    for partition in (0..PARTITIONS).step_by(3) {
        cluster.start_asking(asked[partition % asked.len()], partition, Operation::Locate);
    }
    cluster.wait(3000)?;
    let is_led =
        |partition| cluster.leader(partition).is_some_and(|leader| refuge.contains(leader));
    assert!((0..PARTITIONS).all(is_led));
    // The root and the two partitions of the directory may have been led there too.
    let elections = (cluster.tally().get(Rare::Reelected) - before) as usize;
    assert!((PARTITIONS..=PARTITIONS + 3).contains(&elections), "{elections} elections");

    cluster.heal();
    cluster.finish()
}
