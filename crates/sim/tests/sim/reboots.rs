//! Hosts reboot, so no seal says whether their disks have gone back. The nodes that are left must judge that.

use edgeward_node::{Answer, Operation};
use edgeward_sim::{Backup, Cluster, Harm, Nodes, Plan, Violation};
use edgeward_store::{Read, Version};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);

/// Three zones, and a `local` partition that `A` leads in the first. Returns that zone too.
fn nine() -> Result<(Cluster, Nodes), Violation> {
    let mut plan = Plan::calm([3, 3, 1], &[Tolerance::LOCAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, A)?;
    cluster.settle()?;
    cluster.wait(3000)?;
    let home = cluster.zone(ZoneId(0));
    Ok((cluster, home))
}

/// Copies the disks, and then makes a write that has time to be listed. Returns its version too.
fn copy_and_write(
    cluster: &mut Cluster,
    nodes: Nodes,
) -> Result<(Vec<Backup>, Version), Violation> {
    let copies = Vec::from_iter(nodes.iter().map(|it| cluster.take_backup(it)));
    let Ok(Answer::Written(written)) = cluster.try_put(A, 0)? else { panic!("its group is whole") };
    cluster.wait(3000)?;
    Ok((copies, written.version))
}

/// The version that a read finds, once the nodes have had a minute.
fn version_read(cluster: &mut Cluster) -> Result<Option<Version>, Violation> {
    cluster.wait(60_000)?;
    match cluster.ask(A, 0, Operation::Read(Read::Get { key: "k00".into() }))? {
        Ok(Answer::Found(found)) => Ok(Some(found.version)),
        Ok(other) => panic!("a read gave {other:?}"),
        Err(_) => Ok(None),
    }
}

/// Whether the partition answers without its last write, after the disks of `old` have gone back.
fn forgets(cluster: &mut Cluster, old: Nodes) -> Result<bool, Violation> {
    let (copies, confirmed) = copy_and_write(cluster, old)?;
    cluster.excuse_forks();
    cluster.inflict_for(Harm::PowerCut.on(old), 500);
    copies.into_iter().for_each(|it| cluster.put_back_from(it));
    Ok(version_read(cluster)?.is_some_and(|it| it < confirmed))
}

#[test]
fn a_zone_that_goes_back_in_sight_of_its_keepers_forgets_nothing() -> Result<(), Violation> {
    let (mut cluster, home) = nine()?;
    assert!(!forgets(&mut cluster, home)?);
    Ok(())
}

mod known_issues {
    use super::*;

    fn assert_serves(cluster: &mut Cluster) {
        let version = version_read(cluster).expect("no check fails");
        assert!(version.is_some(), "the partition still refuses");
    }

    #[test]
    #[should_panic(expected = "a confirmed write is gone")]
    fn a_group_that_goes_back_with_all_its_keepers_forgets_nothing() {
        let (mut cluster, _) = nine().unwrap();
        let all = cluster.all();
        assert!(!forgets(&mut cluster, all).unwrap(), "a confirmed write is gone");
    }

    #[test]
    #[should_panic(expected = "a confirmed write is gone")]
    fn a_zone_that_goes_back_while_it_is_cut_off_forgets_nothing() {
        let (mut cluster, home) = nine().unwrap();
        let outside = cluster.all() - home;
        cluster.inflict_for(Harm::Cut(outside, edgeward_sim::Way::Both).on(home), 10_000);
        cluster.wait(1000).unwrap();
        assert!(!forgets(&mut cluster, home).unwrap(), "a confirmed write is gone");
    }

    #[test]
    #[should_panic(expected = "the partition still refuses")]
    fn a_zone_that_restarts_while_another_of_three_is_dark_serves() {
        let (mut cluster, home) = nine().unwrap();
        cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(2))));
        cluster.inflict_for(Harm::PowerCut.on(home), 500);
        assert_serves(&mut cluster);
    }

    #[test]
    #[should_panic(expected = "the partition still refuses")]
    fn a_group_with_one_old_and_one_lost_disk_serves() {
        let (mut cluster, _) = nine().unwrap();
        let (copies, _) = copy_and_write(&mut cluster, A.into()).unwrap();
        copies.into_iter().for_each(|it| cluster.put_back_from(it));
        cluster.wipe(B);
        assert_serves(&mut cluster);
    }

    #[test]
    #[should_panic(expected = "the partition still refuses")]
    fn a_host_that_reboots_beside_a_silent_mate_serves() {
        let (mut cluster, _) = nine().unwrap();
        cluster.inflict(Harm::PowerCut.on(C));
        cluster.inflict_for(Harm::PowerCut.on(A), 500);
        assert_serves(&mut cluster);
    }

    #[test]
    #[should_panic(expected = "the partition still refuses")]
    fn a_zone_that_restarts_while_it_is_cut_off_serves() {
        let (mut cluster, home) = nine().unwrap();
        cluster.isolate(home);
        cluster.inflict_for(Harm::PowerCut.on(home), 500);
        assert_serves(&mut cluster);
    }

    #[test]
    #[should_panic(expected = "the disk is still old")]
    fn an_old_disk_heals_in_a_zone_that_is_cut_off() {
        let (mut cluster, home) = nine().unwrap();
        let (copies, _) = copy_and_write(&mut cluster, B.into()).unwrap();
        cluster.isolate(home);
        copies.into_iter().for_each(|it| cluster.put_back_from(it));
        cluster.wait_until(|it| it.old_disks_found() == 1).unwrap();
        assert_serves(&mut cluster);
        assert!(cluster.old_nodes().is_empty(), "the disk is still old");
    }
}
