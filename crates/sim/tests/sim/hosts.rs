//! Machines that run several nodes each. None may come to hold two members of a group.

use edgeward_sim::{Cluster, Harm, Nodes, Plan, Violation};
use edgeward_store::Level;
use edgeward_topology::{NodeId, Tolerance, ZoneId};

/// Nodes 0 to 2 share the first host, 3 to 5 the second, and so on.
fn started(shape: [usize; 3], names_hosts: bool) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm(shape, &[Tolerance::LOCAL]);
    (plan.nodes_per_host, plan.names_hosts) = (3, names_hosts);
    // Only there can a group come to lie on one machine.
    if !names_hosts && shape[1] < 3 {
        plan.settings.limits.level = Level::THIRD;
    }
    Cluster::start(plan)
}

fn settled(shape: [usize; 3], names_hosts: bool) -> Result<Cluster, Violation> {
    let mut cluster = started(shape, names_hosts)?;
    cluster.put(0)?;
    cluster.settle()?;
    Ok(cluster)
}

fn hosts_of_members(cluster: &Cluster) -> Vec<u16> {
    cluster.members(0).iter().map(|node| node.0 / 3).collect()
}

/// How many partitions are short of replicas, and how many of those share a host.
fn at_risk(cluster: &Cluster) -> (u64, u64) {
    let counts =
        cluster.all().iter().filter_map(|it| Some(cluster.node(it)?.status().stats.at_risk));
    counts.fold((0, 0), |sum, it| (sum.0 + it.short_of_replicas, sum.1 + it.sharing_hosts))
}

#[test]
fn with_no_third_host_a_group_stays_short_and_one_machine_commits_nothing() -> Result<(), Violation>
{
    for (shape, names_hosts) in [([1, 3, 3], false), ([1, 3, 3], true), ([1, 1, 9], true)] {
        let mut cluster = settled(shape, names_hosts)?;
        cluster.inflict(Harm::Kill.on(cluster.host(NodeId(6))));
        cluster.wait(45_000)?;
        cluster.put(0)?;
        assert_eq!((hosts_of_members(&cluster), at_risk(&cluster)), (vec![0, 1, 2], (4, 0)));
        cluster.inflict(Harm::Kill.on(cluster.host(NodeId(3))));
        assert!(cluster.try_put(NodeId(0), 0)?.is_err());
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_second_host_at_a_site_stands_in_for_a_dark_site() -> Result<(), Violation> {
    let mut cluster = settled([1, 3, 6], true)?;
    let dark: Nodes = (12..18).map(NodeId).collect();
    cluster.inflict(Harm::Kill.on(dark));
    cluster.settle()?;
    assert!((cluster.members(0) & dark).is_empty());
    cluster.finish()
}

#[test]
fn a_lost_disk_beside_a_dead_host_is_replaced_on_its_own_host() -> Result<(), Violation> {
    let mut cluster = settled([1, 1, 12], true)?;
    let members = cluster.members(0);
    let spare = cluster.all().iter().find(|it| (cluster.host(*it) & members).is_empty());
    cluster.inflict(Harm::Kill.on(cluster.host(spare.expect("there are four hosts"))));
    let before = hosts_of_members(&cluster);
    cluster.wipe(members.iter().next().expect("there are three"));
    cluster.put(0)?;
    cluster.settle()?;
    assert_eq!(hosts_of_members(&cluster), before);
    cluster.finish()
}

#[test]
fn groups_on_one_machine_are_mended_once_its_nodes_are_known_to_share_it() -> Result<(), Violation>
{
    for level in [Level::THIRD, Level::NEWEST] {
        let mut cluster = settled([1, 1, 9], false)?;
        assert_eq!(hosts_of_members(&cluster), [0, 0, 0]);
        cluster.finalize(level)?;
        cluster.name_hosts()?;
        cluster.settle()?;
        assert_eq!(hosts_of_members(&cluster), [0, 1, 2]);
        cluster.host(NodeId(0)).iter().for_each(|node| cluster.wipe(node));
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn groups_that_cannot_be_mended_keep_their_copies_and_say_so() -> Result<(), Violation> {
    for level in [Level::THIRD, Level::NEWEST] {
        let mut cluster = settled([1, 1, 6], false)?;
        cluster.finalize(level)?;
        cluster.name_hosts()?;
        cluster.wipe(NodeId(1));
        cluster.wait(10_000)?;
        cluster.put(0)?;
        assert_eq!((cluster.holders(0).len(), at_risk(&cluster)), (3, (4, 4)));
    }
    Ok(())
}

/// The founding groups are nodes 0 to 2. The check of durability fails if they commit by themselves.
#[test]
fn a_directory_that_is_founded_on_one_machine_leaves_it_before_its_first_write()
-> Result<(), Violation> {
    let mut cluster = started([1, 1, 9], true)?;
    cluster.inflict_for(Harm::Pause.on(cluster.all() - cluster.host(NodeId(0))), 4000);
    cluster.add_keyspace(Tolerance { f_d: 0, f_z: 0 })?;
    assert!(cluster.now_ms() > 4000);
    cluster.finish()
}

/// Three zones of four nodes. The last zone's come to be on two hosts.
fn with_a_zone_short_of_hosts() -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([3, 4, 1], &[Tolerance::REGIONAL]);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.settle()?;
    cluster.join_hosts((9..12).map(NodeId).collect())?;
    cluster.wait(30_000).map(|()| cluster)
}

#[test]
fn the_directory_gives_up_no_zone_because_one_has_come_to_lack_hosts() -> Result<(), Violation> {
    for dark in 0..3 {
        let mut cluster = with_a_zone_short_of_hosts()?;
        cluster.await_directory(Tolerance::REGIONAL)?;
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(dark))));
        cluster.add_keyspace(Tolerance { f_d: 0, f_z: 0 })?;
        cluster.put(0)?;
    }
    Ok(())
}

#[test]
fn the_directory_gives_up_no_zone_because_two_have_come_to_lack_hosts() -> Result<(), Violation> {
    for dark in 0..3 {
        let mut cluster = with_a_zone_short_of_hosts()?;
        cluster.join_hosts((5..8).map(NodeId).collect())?;
        cluster.wait(30_000)?;
        cluster.await_directory(Tolerance::REGIONAL)?;
        cluster.inflict(Harm::Kill.on(cluster.zone(ZoneId(dark))));
        cluster.add_keyspace(Tolerance { f_d: 0, f_z: 0 })?;
        cluster.put(0)?;
    }
    Ok(())
}

#[test]
fn a_zone_that_lacks_hosts_stops_no_repair_or_move_in_the_others() -> Result<(), Violation> {
    let mut cluster = with_a_zone_short_of_hosts()?;
    let dead = (cluster.members(0) & cluster.zone(ZoneId(1))).iter().next().expect("it has three");
    cluster.inflict(Harm::Kill.on(dead));
    cluster.wait(40_000)?;
    assert!(!cluster.members(0).contains(dead));
    cluster.move_to(0, NodeId(1))?;
    cluster.wait(45_000)?;
    let ballot = |it: &Cluster| it.replica(NodeId(1), 0).map(|it| it.acceptor().promised());
    let settled = ballot(&cluster);
    cluster.wait(45_000)?;
    assert_eq!(ballot(&cluster), settled, "it goes on changing its members");
    Ok(())
}

#[test]
fn failing_disks_wait_for_no_spare_if_every_other_host_has_a_member() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 3, 2], &[Tolerance::LOCAL; 12]);
    (plan.nodes_per_host, plan.names_hosts) = (2, true);
    let mut cluster = Cluster::start(plan)?;
    (0..12).try_for_each(|it| cluster.put(it))?;
    cluster.settle()?;
    let host = cluster.host(NodeId(0));
    let disk = |it: &Cluster| it.node(NodeId(0)).expect("it runs").status().member;
    let failing = disk(&cluster);
    host.iter().for_each(|node| cluster.condemn(node));
    cluster.wait(20_000)?;
    assert_ne!(disk(&cluster), failing);
    cluster.finish()
}

#[test]
fn a_site_of_three_machines_places_nothing_until_they_are_named() -> Result<(), Violation> {
    for seed in 0..10 {
        let mut plan = Plan::calm([1, 1, 9], &[Tolerance::LOCAL; 9]);
        (plan.seed, plan.nodes_per_host, plan.names_hosts) = (seed, 3, false);
        let mut cluster = Cluster::start(plan)?;
        cluster.wait(3000)?;
        let refusal =
            cluster.try_put(NodeId(0), 0)?.expect_err("one machine may have the whole group");
        assert_eq!(refusal.fate(), edgeward_node::Fate::Retry);
        assert!(refusal.to_string().contains("has yet to name its host"), "{refusal}");
        cluster.name_hosts()?;
        for partition in 0..9 {
            cluster.put(partition)?;
            let hosts = cluster.members(partition).iter().map(|node| node.0 / 3);
            assert_eq!(Vec::from_iter(hosts), [0, 1, 2]);
        }
    }
    Ok(())
}

/// Its founding groups are nodes 0 to 2, and the other machines are named first.
#[test]
fn a_directory_whose_hosts_have_no_names_takes_no_write() -> Result<(), Violation> {
    let mut plan = Plan::calm([1, 1, 12], &[Tolerance::LOCAL]);
    (plan.nodes_per_host, plan.names_hosts) = (3, false);
    let mut cluster = Cluster::start(plan)?;
    cluster.wait(3000)?;
    cluster.name_hosts_of(cluster.all() - cluster.host(NodeId(0)))?;
    assert!(cluster.try_put(NodeId(3), 0)?.is_err(), "one machine has its entry");
    cluster.name_hosts()?;
    cluster.put(0)?;
    cluster.finish()
}
