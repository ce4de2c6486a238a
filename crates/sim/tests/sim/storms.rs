//! More elections at once than one turn of a node takes.

use edgeward_node::Operation;
use edgeward_sim::{Cluster, Harm, Nodes, Plan, Rare, Violation};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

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

#[test]
fn a_zone_that_takes_over_needs_no_directory_although_a_registrar_is_down() -> Result<(), Violation>
{
    const FEW: usize = 100;
    let mut plan = Plan::calm([3, 3, 2], &[Tolerance::REGIONAL; FEW]);
    plan.settings.placement.follow = false;
    let (mut cluster, leader) = (Cluster::start(plan)?, NodeId(0));
    cluster.settle()?;
    for partition in 0..FEW {
        cluster.try_put(leader, partition)?.expect("nothing has failed");
    }
    cluster.settle()?;
    let doomed = cluster.zone(cluster.zone_of(leader));
    let holders: Nodes = (0..FEW).flat_map(|it| cluster.holders(it).iter()).collect();
    let heir = (holders - doomed).iter().next().expect("another zone has copies");
    let spare = Vec::from_iter((cluster.zone(cluster.zone_of(heir)) - holders).iter());
    let [down, asked, ..] = spare[..] else { panic!("the copies are on one group of the zone") };
    let lookups =
        |it: &Cluster| it.node(asked).expect("it runs").status().totals.directory_requests;

    let before = lookups(&cluster);
    cluster.inflict(Harm::PowerCut.on(doomed));
    cluster.inflict(Harm::PowerCut.on(down));
    (0..FEW).for_each(|it| cluster.start_putting(asked, it));
    cluster.wait_until(|it| (0..FEW).all(|partition| it.leader(partition).is_some()))?;
    assert_eq!(lookups(&cluster), before);

    cluster.heal();
    cluster.finish()
}
