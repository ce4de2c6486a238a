//! No check or command calls it safe to stop a node, or to delete a disk, that a partition needs.

use edgeward_link::{Cut, NodeFaults, Rules};
use edgeward_local::loopback_addresses;
use edgeward_storage::folder;
use edgeward_topology::{NodeId, TopologyFile};

use crate::clients::{run, shell};
use crate::support::{TestCluster, until};

fn cut_off(cluster: &TestCluster, nodes: &[NodeId]) {
    let cuts = Cut::around_nodes(nodes, cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
}

fn until_it_says(cluster: &TestCluster, command: &str, code: i32, words: &str) {
    until(words, || {
        let output = shell(cluster, &format!("edgeward {command} 2>&1"));
        output.status.code() == Some(code)
            && String::from_utf8_lossy(&output.stdout).contains(words)
    });
}

#[test]
fn a_node_that_is_cut_off_from_all_others_is_not_ready() {
    let cluster = TestCluster::running(1, &[]);
    cut_off(&cluster, &[NodeId(0)]);
    until("it to say so", || !cluster.is_ready(NodeId(0)));
    until("the others to be ready", || cluster.is_ready(NodeId(1)) && cluster.is_ready(NodeId(2)));
    cluster.set_rules(&Rules::harmless()).unwrap();
    until("its return", || cluster.is_ready(NodeId(0)));
}

#[test]
fn a_site_that_is_cut_off_from_its_zone_is_not_ready() {
    let cluster =
        TestCluster::create(TopologyFile::grid([1, 3, 2], |_, _| 10, loopback_addresses()), &[]);
    cluster.start_and_wait();
    let ready = || Vec::from_iter((0..6).map(|node| cluster.is_ready(NodeId(node))));
    cut_off(&cluster, &[NodeId(0), NodeId(1)]);
    until("it alone to say so", || ready() == [false, false, true, true, true, true]);
    cluster.set_rules(&Rules::harmless()).unwrap();
    until("its return", || ready() == [true; 6]);
}

#[test]
fn nodes_of_two_zones_that_share_a_partition_with_groups_of_one_may_not_stop_together() {
    let file = TopologyFile::grid([3, 1, 1], |_, _| 10, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    cluster.start_and_wait();
    until_it_says(&cluster, "cluster can-stop n0 --alone", 0, "Yes");
    until_it_says(&cluster, "cluster can-stop n0", 3, "say so with --alone");
    until_it_says(&cluster, "cluster can-stop n0 n1 --alone", 3, "stop one of them at a time");
    cluster.kill(NodeId(1)).unwrap();
    until_it_says(&cluster, "cluster can-stop n0 --alone", 3, "n0: needed");
}

#[test]
fn the_check_fails_while_every_sync_of_a_zone_is_slow() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    run(&cluster, 0, "edgeward put local/ada gold 1 --site z2-s0");
    let slow = NodeFaults { disk_delay_us: 2_000_000, ..NodeFaults::default() };
    let nodes = cluster.zone("z2").into_iter().map(|node| (node, slow)).collect();
    cluster.set_rules(&Rules { nodes, ..Rules::harmless() }).unwrap();
    shell(&cluster, "edgeward put local/ada gold 2 --site z2-s0");
    until_it_says(&cluster, "status --check", 3, "Most disks of zone z2");
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_it_says(&cluster, "status --check", 0, "are serving");
}

/// The directory is in the other zones, and still names the former members, whose disks are all there.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn disks_that_a_partition_moved_onto_unseen_are_missed_and_not_pruned() {
    let file = TopologyFile::grid([3, 6, 1], |_, _| 10, loopback_addresses());
    let cluster =
        TestCluster::create(TopologyFile { directory_partitions: 1, ..file }, &["--no-follow"]);
    cluster.start_and_wait();
    let partition = cluster.client_at("z0-s0").await.partition("local", "precious");
    partition.put("key", "value").await.unwrap();
    cluster.until_settled();
    let members = async || {
        let intents = partition.locate().await.ok().filter(|it| it.whole)?.live_intents;
        let groups = intents.into_iter().flat_map(|it| it.data_groups);
        Some(Vec::from_iter(groups.flat_map(|it| it.nodes).map(|it| NodeId(it as u16))))
    };
    let first = loop {
        if let Some(first) = members().await {
            break first;
        }
    };
    let (zone, mut others) = (cluster.zone("z0"), cluster.zone("z0"));
    others.retain(|node| !first.contains(node));
    cut_off(&cluster, &zone);
    let began = std::time::Instant::now();
    // It takes its new leader's usual followers half a minute after the move.
    while !members().await.is_some_and(|all| all.iter().all(|it| others.contains(it))) {
        assert!(began.elapsed().as_secs() < 180, "it never left its first members");
        partition.move_to(format!("z0-s{}", others[0].0)).await.ok();
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    first.iter().for_each(|node| cluster.until_metric(*node, "tombstones", |it| it >= 1.0));
    others.iter().for_each(|node| cluster.kill(*node).unwrap());
    for node in &others {
        folder::set_aside(&cluster.data_folder(*node)).unwrap();
        cluster.start(*node).unwrap();
    }
    cluster.set_rules(&Rules::harmless()).unwrap();

    until_it_says(&cluster, "status --check", 3, "local/precious does not answer");
    let prune = format!("edgeward disk prune --id {0} --data $OUT/n{0}/data --yes", others[0].0);
    until("the reason", || run(&cluster, 1, &prune).contains("local/precious cannot be found"));
    assert!(cluster.data_folder(others[0]).join("remains-1").exists());
}
