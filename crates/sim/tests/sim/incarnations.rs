//! A new group names the disk that a silent node really has, so the node is a member when it returns.

use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const HOME: ZoneId = ZoneId(0);
const FAR: ZoneId = ZoneId(1);

/// Partition 0 is led at home, and partition 1 has yet to be created. Also gives the far zone's nodes.
fn start(zones: usize, tolerance: Tolerance) -> Result<(Cluster, [NodeId; 3]), Violation> {
    let mut plan = Plan::calm([zones, 3, 1], &[tolerance; 2]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, cluster.zone(HOME).iter().next().expect("it has nodes"))?;
    let far = Vec::from_iter(cluster.zone(FAR).iter());
    Ok((cluster, far.try_into().expect("three nodes")))
}

/// Gives a node a new disk, lets all repairs end, and kills it.
fn replace_and_kill(cluster: &mut Cluster, node: NodeId) -> Result<(), Violation> {
    cluster.wipe(node);
    cluster.wait(10_000)?;
    cluster.inflict(Harm::Kill.on(node));
    Ok(())
}

/// The dead node comes back just as `lost` loses its disk, so it is needed for a quorum.
fn swap_and_finish(mut cluster: Cluster, lost: NodeId) -> Result<(), Violation> {
    cluster.wait(2000)?;
    cluster.wipe(lost);
    cluster.heal();
    cluster.finish()
}

#[test]
fn a_move_does_not_guess_the_disk_of_a_silent_node() -> Result<(), Violation> {
    let (mut cluster, [transferee, _, silent]) = start(2, Tolerance::LOCAL)?;
    replace_and_kill(&mut cluster, silent)?;
    cluster.inflict_for(Harm::Kill.on(cluster.zone(HOME)), 100);
    cluster.wait(5000)?;
    cluster.move_to(0, transferee)?;
    swap_and_finish(cluster, transferee)
}

#[test]
fn a_leader_that_remembers_an_earlier_disk_learns_of_the_last() -> Result<(), Violation> {
    let (mut cluster, [transferee, _, silent]) = start(3, Tolerance::LOCAL)?;
    cluster.wipe(silent);
    cluster.wait(10_000)?;
    let others = cluster.all() - cluster.zone(HOME);
    cluster.inflict_for(Harm::Cut(others, Way::Both).on(cluster.zone(HOME)), 11_000);
    replace_and_kill(&mut cluster, silent)?;
    cluster.wait(6000)?;
    cluster.move_to(0, transferee)?;
    swap_and_finish(cluster, transferee)
}

#[test]
fn a_creation_names_the_right_disk_after_everybody_has_restarted() -> Result<(), Violation> {
    let (mut cluster, [first, _, silent]) = start(3, Tolerance::LOCAL)?;
    replace_and_kill(&mut cluster, silent)?;
    cluster.inflict_for(Harm::Kill.on(cluster.all() - silent), 100);
    cluster.adopt(cluster.zone(FAR) - silent);
    cluster.wait(8000)?;
    cluster.try_put(first, 1)?.expect("two of the zone's three nodes are up");
    swap_and_finish(cluster, first)
}

#[test]
fn a_partition_that_must_leave_its_zone_names_the_right_disk() -> Result<(), Violation> {
    let (mut cluster, [first, _, silent]) = start(3, Tolerance::LOCAL)?;
    replace_and_kill(&mut cluster, silent)?;
    cluster.inflict_for(Harm::Kill.on(cluster.zone(HOME)), 100);
    cluster.wait(5000)?;
    cluster.confine(&[FAR])?;
    cluster.await_leader(0, cluster.zone(FAR))?;
    swap_and_finish(cluster, first)
}

#[test]
fn witnesses_in_a_dark_zone_are_members_when_it_returns() -> Result<(), Violation> {
    let (mut cluster, far) = start(3, Tolerance::REGIONAL)?;
    for node in far {
        cluster.wipe(node);
        cluster.wait(10_000)?;
    }
    cluster.inflict(Harm::Kill.on(cluster.zone(FAR)));
    cluster.inflict_for(Harm::Kill.on(cluster.all() - cluster.zone(FAR)), 100);
    cluster.adopt(cluster.all() - cluster.zone(FAR));
    cluster.wait(8000)?;
    cluster.put(1)?;
    let leader = cluster.leader(1).expect("it has just committed");
    cluster.wait(2000)?;
    cluster.adopt(cluster.zone(FAR));
    cluster.heal();
    cluster.inflict(Harm::Kill.on(cluster.zone(cluster.zone_of(leader))));
    cluster.put(1)?;
    cluster.heal();
    cluster.finish()
}

/// One node is started on an empty folder again and again while its group has no quorum. The group
/// then has half a minute in which to take in its last disk, before another is lost.
#[test]
fn a_group_renews_a_member_however_many_disks_its_node_has_had_since() -> Result<(), Violation> {
    let [a, b, c] = [0, 1, 2].map(NodeId);
    for newer_disks in [3, 4, 70] {
        let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
        cluster.put(0)?;
        cluster.move_to(0, a)?;
        cluster.settle()?;
        cluster.wipe(c);
        cluster.wait(10_000)?;
        cluster.inflict(Harm::Kill.on(b));
        for _ in 0..newer_disks {
            cluster.wipe(c);
            cluster.wait(3000)?;
        }
        cluster.adopt(b);
        cluster.heal();
        cluster.inflict(Harm::Kill.on(c));
        cluster.wait(30_000)?;
        cluster.put(0)?;
        cluster.wipe(a);
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}
