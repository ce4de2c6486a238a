//! What nodes report about the cluster's health, which `edgeward status --check` adds up.

use edgeward_node::Status;
use edgeward_sim::{Cluster, Harm, Plan, Violation, Way};
use edgeward_topology::{NodeId, Tolerance, ZoneId};

fn statuses(cluster: &Cluster) -> impl Iterator<Item = Status> {
    cluster.all().iter().filter_map(|node| cluster.node(node)).map(|node| node.status())
}

fn troubles(cluster: &Cluster) -> u64 {
    statuses(cluster)
        .map(|it| it.stats.at_risk.leaderless + it.stats.at_risk.short_of_replicas)
        .sum()
}

/// Three nodes, and a partition of about 1 MB that takes seconds to copy.
pub(crate) fn with_a_large_partition(snapshot_bytes_per_second: u64) -> Result<Cluster, Violation> {
    let mut plan = Plan::calm([1, 3, 1], &[Tolerance::LOCAL]);
    plan.partitions[0].is_large = true;
    (plan.settings.snapshot_bytes_per_second, plan.settings.placement.follow) =
        (snapshot_bytes_per_second, false);
    plan.settings.cache_bytes = 0;
    let mut cluster = Cluster::start(plan)?;
    cluster.put(0)?;
    cluster.move_to(0, NodeId(0))?;
    cluster.fill(0, cluster.site_of(NodeId(0)))?;
    cluster.settle()?;
    cluster.wait(1000).map(|()| cluster)
}

#[test]
fn moves_and_creations_are_no_trouble() -> Result<(), Violation> {
    let tolerances = [Tolerance::LOCAL, Tolerance::REGIONAL].repeat(20);
    let mut plan = Plan::calm([3, 4, 1], &tolerances);
    plan.settings.placement.follow = false;
    let mut cluster = Cluster::start(plan)?;
    cluster.settle()?;
    cluster.wait(1000)?;
    for step in 0..1000 {
        let (partition, node) = (step % tolerances.len(), NodeId((step * 7 % 12) as u16));
        if step < tolerances.len() {
            let put = cluster.draw_put(partition);
            cluster.start_asking(node, partition, put);
        } else {
            cluster.start_move(partition, node);
        }
        cluster.wait(15)?;
        assert_eq!(troubles(&cluster), 0, "at step {step}");
    }
    cluster.finish()
}

#[test]
fn a_lost_replica_is_trouble_until_its_replacement_is_filled() -> Result<(), Violation> {
    let mut cluster = with_a_large_partition(300_000)?;
    let lost = NodeId(2);
    cluster.wipe(lost);
    cluster.wait(500)?;
    let mut checks = 0;
    while cluster.replica(lost, 0).is_none_or(|it| it.acceptor().log().commit().0 == 0) {
        assert!(troubles(&cluster) > 0, "at check {checks}");
        cluster.wait(50)?;
        checks += 1;
    }
    assert!(checks > 40, "the replica was filled too soon to tell");
    cluster.settle()?;
    cluster.wait(1000)?;
    assert_eq!(troubles(&cluster), 0);
    cluster.finish()
}

#[test]
fn a_change_of_leader_does_not_hide_a_replacement_that_is_being_filled() -> Result<(), Violation> {
    let mut cluster = with_a_large_partition(50_000)?;
    let lost = NodeId(2);
    cluster.wipe(lost);
    cluster.wait(6000)?;
    for leader in [NodeId(1), NodeId(0)] {
        cluster.move_to(0, leader)?;
        for check in 0..10 {
            cluster.wait(300)?;
            assert!(troubles(&cluster) > 0, "at check {check}");
        }
    }
    assert!(cluster.replica(lost, 0).is_none_or(|it| it.acceptor().log().commit().0 == 0));
    cluster.finish()
}

#[test]
fn a_member_that_a_move_leaves_behind_is_trouble_at_once() -> Result<(), Violation> {
    let mut cluster = with_a_large_partition(150_000)?;
    cluster.inflict(Harm::PowerCut.on(NodeId(2)));
    cluster.enlarge(0, 100_000)?;
    cluster.wait(1000)?;
    cluster.heal();
    cluster.wait(500)?;
    cluster.move_to(0, NodeId(1))?;
    cluster.wait(1000)?;
    // The first node leads a part of the directory, whose snapshot waits behind that one.
    let at_the_others = |cluster: &Cluster| {
        let counts = statuses(cluster).skip(1).map(|it| it.stats.at_risk);
        counts.map(|it| it.leaderless + it.short_of_replicas).sum::<u64>()
    };
    assert_eq!((at_the_others(&cluster), troubles(&cluster)), (1, 2));
    cluster.wait(5000)?;
    assert_eq!(at_the_others(&cluster), 1);
    cluster.settle()?;
    cluster.wait(1000)?;
    assert_eq!(troubles(&cluster), 0);
    cluster.finish()
}

#[test]
fn a_cluster_without_founding_disks_says_so() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([3, 4, 1], &[Tolerance::LOCAL]))?;
    cluster.all().iter().for_each(|node| cluster.wipe(node));
    cluster.wait(10_000)?;
    assert_eq!(statuses(&cluster).filter(|status| status.is_unfounded).count(), 12);
    Ok(())
}

#[test]
fn a_cluster_that_has_replaced_every_founding_disk_is_founded() -> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    let watch = |cluster: &mut Cluster| {
        (0..300).try_for_each(|_| {
            let is_serving = |status: &Status| status.phase == edgeward_node::Phase::Serving;
            assert!(!statuses(cluster).any(|status| is_serving(&status) && status.is_unfounded));
            cluster.wait(10)
        })
    };
    for node in cluster.all().iter() {
        cluster.settle()?;
        cluster.wipe(node);
        watch(&mut cluster)?;
    }
    cluster.settle()?;
    cluster.inflict_for(Harm::PowerCut.on(cluster.all()), 100);
    watch(&mut cluster)?;
    cluster.finish()
}

#[test]
fn a_short_stall_of_all_disks_causes_no_election_and_a_stall_of_one_does() -> Result<(), Violation>
{
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    let leader = NodeId(0);
    cluster.put(0)?;
    cluster.move_to(0, leader)?;
    cluster.settle()?;
    let ballot = |cluster: &Cluster| {
        let nodes = cluster.all();
        let replicas = nodes.iter().filter_map(|node| cluster.replica(node, 0));
        replicas.map(|replica| replica.acceptor().promised()).max()
    };
    let write_for_a_while = |cluster: &mut Cluster| {
        (0..40).try_for_each(|step| {
            let put = cluster.draw_put(0);
            cluster.start_asking(NodeId(step % 3), 0, put);
            cluster.wait(100)
        })
    };
    let before = ballot(&cluster);
    // The leader's disk comes back last.
    for (node, stall_ms) in [(0, 3300), (1, 3000), (2, 3000)] {
        cluster.inflict_for(Harm::StalledDisk.on(NodeId(node)), stall_ms);
    }
    write_for_a_while(&mut cluster)?;
    assert_eq!(ballot(&cluster), before);

    cluster.inflict_for(Harm::StalledDisk.on(leader), 3000);
    write_for_a_while(&mut cluster)?;
    assert!(ballot(&cluster) > before);
    cluster.finish()
}

#[test]
fn a_node_whose_disk_stops_steps_aside_later_while_its_neighbours_disks_stall_often()
-> Result<(), Violation> {
    for (calm_ms, expected_ms) in [(0, 5000..6000), (30_000, 1000..1500)] {
        let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
        let leader = NodeId(0);
        cluster.put(0)?;
        cluster.move_to(0, leader)?;
        cluster.settle()?;
        for follower in [1, 2, 1, 2] {
            cluster.inflict_for(Harm::StalledDisk.on(NodeId(follower)), 800);
            cluster.put(0)?;
            cluster.wait(1000)?;
            cluster.put(0)?;
            cluster.wait(100)?;
            cluster.put(0)?;
        }
        cluster.wait(calm_ms)?;
        cluster.inflict(Harm::StalledDisk.on(leader));
        let mut waited_ms = 0;
        while !cluster.node(leader).expect("it runs").status().disk_stalled && waited_ms < 9000 {
            let put = cluster.draw_put(0);
            cluster.start_asking(leader, 0, put);
            cluster.wait(100)?;
            waited_ms += 100;
        }
        assert!(expected_ms.contains(&waited_ms), "it stepped aside after {waited_ms} ms");
        cluster.heal();
        cluster.finish()?;
    }
    Ok(())
}

/// The other neighbour has nothing to write meanwhile, so it finishes no sync that would speak for it.
#[test]
fn one_neighbour_whose_disk_stalls_often_does_not_keep_a_node_from_stepping_aside()
-> Result<(), Violation> {
    let mut cluster = Cluster::start(Plan::calm([1, 3, 1], &[Tolerance::LOCAL]))?;
    let leader = NodeId(0);
    cluster.put(0)?;
    cluster.move_to(0, leader)?;
    cluster.settle()?;
    for _ in 0..3 {
        cluster.inflict_for(Harm::StalledDisk.on(NodeId(1)), 800);
        cluster.put(0)?;
        cluster.wait(1000)?;
        cluster.put(0)?;
        cluster.wait(100)?;
    }
    cluster.inflict(Harm::StalledDisk.on(leader));
    let put = cluster.draw_put(0);
    cluster.start_asking(leader, 0, put);
    cluster.wait(1500)?;
    assert!(cluster.node(leader).expect("it runs").status().disk_stalled);
    cluster.heal();
    cluster.finish()
}

/// The node is away for long enough to be replaced, as one is on an overloaded host when
/// `--repair-after-s` is 2. Nothing else goes wrong afterwards. The repairs are only slow,
/// so they must end while the nodes are still short of CPU.
fn troubles_a_minute_after_a_stall() -> Result<u64, Violation> {
    const PARTITIONS: usize = 6000;
    let mut cluster = Cluster::start(Plan::calm([1, 4, 1], &[Tolerance::LOCAL; PARTITIONS]))?;
    (0..PARTITIONS).try_for_each(|partition| cluster.put(partition))?;
    cluster.settle()?;
    for node in cluster.all().iter() {
        cluster.inflict(Harm::Starve(400).on(node));
        cluster.wait(37)?;
    }
    cluster.wait(10_000)?;
    cluster.inflict_for(Harm::Pause.on(NodeId(0)), 30_000);
    cluster.wait(30_000 + 60_000)?;
    let after_a_minute = troubles(&cluster);
    cluster.wait(180_000)?;
    assert_eq!(troubles(&cluster), 0, "the repairs are stuck");
    Ok(after_a_minute)
}

#[test]
fn a_zone_that_is_short_of_cpu_is_whole_a_minute_after_a_stall() {
    let troubles = troubles_a_minute_after_a_stall().unwrap();
    assert!(troubles == 0, "{troubles} partitions are not whole after a minute");
}

/// A zone can hear but not send, from so long after the nodes first start.
fn founded_with_a_mute_zone(after_ms: u64) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(Plan::calm([3, 3, 1], &[Tolerance::LOCAL]), None);
    cluster.wait(after_ms)?;
    let zone = cluster.zone(ZoneId(0));
    cluster.inflict(Harm::Cut(cluster.all() - zone, Way::Out).on(zone));
    cluster.wait(2000).map(|()| cluster)
}

#[test]
fn the_root_serves_if_a_zone_falls_mute_just_after_the_founding_or_returns() -> Result<(), Violation>
{
    founded_with_a_mute_zone(200)?.set_keyspace("new", Some(Tolerance::LOCAL))?;
    let mut cluster = founded_with_a_mute_zone(50)?;
    cluster.heal();
    cluster.set_keyspace("new", Some(Tolerance::LOCAL))
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the root still fails")]
    fn the_root_serves_if_a_zone_falls_mute_during_the_founding() {
        founded_with_a_mute_zone(50).unwrap().set_keyspace("new", Some(Tolerance::LOCAL)).unwrap();
    }
}
