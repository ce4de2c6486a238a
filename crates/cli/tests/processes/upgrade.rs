//! A cluster goes from one level to the next, with one binary that passes for both releases.

use edgeward_link::{Cut, Rules};
use edgeward_node::Level;
use edgeward_topology::{NodeId, TopologyFile};

use crate::clients::{check, shell, until_well};
use crate::load::Load;
use crate::support::{PATIENCE, TestCluster, until};

fn levels() -> (u32, u32) {
    (Level::NEWEST.number(), Level::NEWEST.number() + 1)
}

fn start(cluster: &TestCluster, node: NodeId, level: u32) {
    cluster.start_with(node, &["--pretend-level", &level.to_string()]).unwrap();
}

fn restart(cluster: &TestCluster, node: NodeId, level: u32) {
    until_it_passes(cluster, &format!("cluster can-stop {node}"));
    assert!(cluster.terminate(node).unwrap().success());
    start(cluster, node, level);
    cluster.wait_ready(PATIENCE).unwrap();
}

#[track_caller]
fn until_it_passes(cluster: &TestCluster, command: &str) {
    until(command, || shell(cluster, &format!("edgeward {command}")).status.success());
}

fn until_fenced(cluster: &TestCluster, node: NodeId, level: u32) {
    until("the old release to stop", || cluster.pid(node).is_none());
    assert!(cluster.exits().iter().all(|(_, status)| status.code() == Some(1)));
    let (tail, level) = (cluster.log_tail(node), format!("level {level}"));
    assert!(tail.lines().last().is_some_and(|it| it.starts_with("error") && it.contains(&level)));
    cluster.kill(node).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_go_back_and_forth_under_load_until_the_level_is_raised() {
    go_back_and_forth_from(1, (1, "cluster finalize"), "-7").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_go_back_and_forth_from_a_level_that_has_trades() {
    go_back_and_forth_from(2, (0, "-7"), "-14").await;
}

/// A trade ends as `mixed` says while releases are mixed, and leaves `last` once the level is raised.
async fn go_back_and_forth_from(old: u32, mixed: (i32, &str), last: &str) {
    let (cluster, new) =
        (TestCluster::create(crate::support::grid(1), &[]), Level::NEWEST.number());
    let trade = "trade 'local/ada: add gold 7' 'local/bob: add gold -7'";
    cluster.nodes().iter().for_each(|node| start(&cluster, *node, old));
    cluster.wait_ready(PATIENCE).unwrap();
    let load = Load::start(&cluster.client().await, "local");
    check(&cluster, &[("cluster finalize", 0, &format!("at level {old} already"))]);
    for (node, level) in [(0, new), (1, new), (0, old), (2, new)] {
        restart(&cluster, NodeId(node), level);
        load.advance(5);
        check(&cluster, &[("cluster finalize", 1, &format!("do not speak level {new} yet"))]);
    }
    let release = env!("RELEASE");
    check(
        &cluster,
        &[
            (trade, mixed.0, mixed.1),
            ("--version", 0, &format!("edgeward {release}, level {new}")),
            ("status", 0, &format!("at level {old}.\nn0: release {release}, up to level {old}.")),
            ("status", 0, &format!("n1, n2: release {release}, up to level {new}.")),
        ],
    );
    restart(&cluster, NodeId(0), new);
    check(
        &cluster,
        &[("cluster finalize", 0, &format!("is now at level {new}.\n")), (trade, 0, last)],
    );
    load.advance(5);

    cluster.terminate(NodeId(0)).unwrap();
    start(&cluster, NodeId(0), old);
    until_fenced(&cluster, NodeId(0), new);
    start(&cluster, NodeId(0), new);
    until_well(&cluster);
    assert_eq!(cluster.metric(NodeId(0), "edgeward_disks_set_aside_total").unwrap(), 0.0);
    load.advance(5);
    load.finish().await;
}

#[test]
fn a_node_that_missed_the_upgrade_is_fenced_until_it_has_had_it_and_keeps_its_disk() {
    let (cluster, (old, new), dead) = (TestCluster::running(1, &[]), levels(), NodeId(2));
    restart(&cluster, NodeId(0), new);
    restart(&cluster, NodeId(1), new);
    until_well(&cluster);
    cluster.kill(dead).unwrap();
    for node in [NodeId(0), NodeId(1)] {
        cluster.until_metric(node, "peers_down", |down| down > 0.0);
    }
    check(
        &cluster,
        &[("cluster finalize", 0, "n2 did not answer"), ("put local/ada gold 7", 0, "Saved")],
    );
    for _ in 0..2 {
        start(&cluster, dead, old);
        until_fenced(&cluster, dead, new);
    }
    start(&cluster, dead, new);
    until_well(&cluster);
    assert!(!cluster.data_folder(dead).join("remains-1").exists());
    cluster.kill(NodeId(0)).unwrap();
    check(&cluster, &[("get local/ada gold", 0, "7")]);
}

#[test]
fn a_zone_that_is_cut_off_holds_the_level_back_and_loses_nothing_if_that_is_forced() {
    let cluster = TestCluster::create(crate::support::grid(3), &[]);
    let ((old, new), (near, far)) = (levels(), cluster.nodes().split_at(6));
    near.iter().for_each(|node| start(&cluster, *node, new));
    far.iter().for_each(|node| start(&cluster, *node, old));
    until_well(&cluster);
    let at = |node| format!("--address {}", cluster.topology().node(node).unwrap().client_address);
    let (here, there) = (at(near[0]), at(far[0]));
    check(&cluster, &[(&format!("put local/ada gold 1 {there}"), 0, "Saved")]);

    let cuts = Cut::around_nodes(far, cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    check(&cluster, &[(&format!("put local/ada gold 2 {there}"), 0, "Saved")]);
    // A cut leaves the client ports open, through which nodes ask for each other's status.
    far.iter().for_each(|node| cluster.pause(*node).unwrap());
    until("the zone to be missed", || {
        let refusal =
            crate::clients::run(&cluster, 1, &format!("edgeward cluster finalize {here}"));
        refusal.contains("3 hosts of zone z2 are silent")
    });
    check(&cluster, &[(&format!("cluster finalize --force {here}"), 0, "n6, n7, n8 did not")]);
    far.iter().for_each(|node| cluster.resume(*node).unwrap());
    cluster.set_rules(&Rules::harmless()).unwrap();

    far.iter().for_each(|node| until_fenced(&cluster, *node, new));
    far.iter().for_each(|node| start(&cluster, *node, new));
    check(&cluster, &[("get local/ada gold", 0, "2")]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn zones_restart_side_by_side_while_a_node_is_dead_elsewhere() {
    let cluster = TestCluster::running(3, &[]);
    let client = cluster.client().await;
    let loads = ["local", "regional"].map(|keyspace| Load::start(&client, keyspace));
    loads.iter().for_each(|load| load.advance(5));
    check(&cluster, &[("put local/far gold 1 --site z2-s0", 0, "Saved")]);
    until_well(&cluster);
    cluster.kill(NodeId(8)).unwrap();
    until("its mates to be needed", || {
        let said = shell(&cluster, "edgeward cluster can-stop n0 n6");
        said.status.code() == Some(3)
            && String::from_utf8_lossy(&said.stdout).contains("n6: needed")
    });
    check(&cluster, &[("cluster can-stop n0 n1", 3, "only one of a zone's hosts")]);
    for pair in [[0, 3], [1, 4], [2, 5]].map(|pair| pair.map(NodeId)) {
        until_it_passes(&cluster, &format!("cluster can-stop {} {}", pair[0], pair[1]));
        pair.iter().for_each(|node| assert!(cluster.terminate(*node).unwrap().success()));
        pair.iter().for_each(|node| start(&cluster, *node, levels().1));
        cluster.wait_ready(PATIENCE).unwrap();
        loads.iter().for_each(|load| load.advance(5));
    }
    for load in loads {
        load.finish().await;
    }
}

#[test]
fn disks_with_no_note_of_their_founder_begin_at_the_last_releases_level() {
    let file = TopologyFile::grid([1, 3, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    assert!(shell(&cluster, "rm $OUT/n?/data/disk/founder").status.success());
    for (node, level) in [(0, 4), (1, Level::NEWEST.number()), (2, Level::NEWEST.number())] {
        start(&cluster, NodeId(node), level);
    }
    until_well(&cluster);
    check(&cluster, &[("status", 0, "at level 4.")]);
}

#[test]
fn a_founder_whose_first_run_is_of_a_later_release_raises_no_level() {
    let file = TopologyFile::grid([1, 4, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    // This leaves the disk and the secrets as the earlier release's `init` does.
    assert!(shell(&cluster, "rm $OUT/n3/data/disk/tie*").status.success());
    std::fs::remove_file(cluster.secrets().ca_path().with_file_name("founding")).unwrap();
    check(&cluster, &[("disk tie --data $OUT/n3/data", 0, "is tied")]);
    (0..3).for_each(|node| start(&cluster, NodeId(node), 2));
    (0..3).for_each(|node| cluster.until_logged(NodeId(node), "opened the disk"));
    start(&cluster, NodeId(3), Level::NEWEST.number());
    until_well(&cluster);
    check(&cluster, &[("status", 0, "at level 2.")]);
}
