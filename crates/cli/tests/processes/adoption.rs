//! Whose disk a node takes for its own, and what the word of an operator on its host changes.

use std::fs;

use edgeward_topology::NodeId;

use crate::clients::{check, run, shell, until_well};
use crate::faults::{put_back_under_seal, put_back_volume, snapshot_volume};
use crate::support::{TestCluster, until};

const FIRST: NodeId = NodeId(0);
const ADOPT: &str = "disk adopt --data $OUT/n0/data";
const UNTIE_ALL: &str = "rm $OUT/n*/data/disk/tie*";
const REMEMBERED_RUNS: usize = 32;
const AWAITING: &str = "waiting for keepers";
const REFUSAL: &str = "perhaps for an earlier cluster";

/// Leaves the disk and the secrets as a release from before there were ties would have.
fn untie(cluster: &TestCluster) {
    cluster.power_off(FIRST).unwrap();
    run(cluster, 0, "rm $OUT/n0/data/disk/tie*");
    fs::remove_file(cluster.secrets().ca_path().with_file_name("founding")).unwrap();
}

fn with_gold(gold: &str) -> TestCluster {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, &format!("edgeward put local/ada gold {gold}"));
    until_well(&cluster);
    cluster
}

#[test]
fn an_untied_disk_is_taken_by_its_own_cluster_and_by_no_other() {
    let [first, second] = ["first", "second"].map(with_gold);
    [&first, &second].into_iter().for_each(untie);
    fs::remove_dir_all(second.data_folder(FIRST)).unwrap();
    std::os::unix::fs::symlink(first.data_folder(FIRST), second.data_folder(FIRST)).unwrap();
    second.start(FIRST).unwrap();
    second.until_logged(FIRST, "perhaps for an earlier cluster");
    second.kill(FIRST).unwrap();
    check(&second, &[("get local/ada gold", 0, "second")]);

    first.start_and_wait();
    until("a tie", || first.data_folder(FIRST).join("disk/tie").exists());
    until_well(&first);
    check(&first, &[("get local/ada gold", 0, "first")]);
}

/// A cluster as an earlier release founds it.
fn before_finalize(zones: usize, gold: &str, node_args: &[&str]) -> TestCluster {
    let cluster = TestCluster::create(crate::support::grid(zones), node_args);
    run(&cluster, 0, UNTIE_ALL);
    fs::remove_file(cluster.secrets().ca_path().with_file_name("founding")).unwrap();
    cluster.start_and_wait();
    until_well(&cluster);
    check(&cluster, &[("status", 0, "at level 1")]);
    run(&cluster, 0, &format!("edgeward put local/ada gold {gold}"));
    until_tied(&cluster, cluster.nodes());
    cluster
}

fn until_tied(cluster: &TestCluster, nodes: &[NodeId]) {
    let is_tied = |node: &NodeId| cluster.data_folder(*node).join("disk/tie.copy").exists();
    until("ties", || nodes.iter().all(is_tied));
}

/// Starts `nodes` on the disks of `earlier`, untied, and with their seals.
fn start_on_disks_of(earlier: &TestCluster, cluster: &TestCluster, nodes: &[NodeId]) {
    earlier.kill_all().unwrap();
    run(earlier, 0, UNTIE_ALL);
    nodes.iter().for_each(|node| cluster.kill(*node).unwrap());
    for &node in nodes {
        fs::remove_dir_all(cluster.data_folder(node)).unwrap();
        std::os::unix::fs::symlink(earlier.data_folder(node), cluster.data_folder(node)).unwrap();
        cluster.start(node).unwrap();
    }
}

#[test]
fn an_untied_disk_of_another_cluster_is_refused_before_finalize() {
    let [first, second] = ["first", "second"].map(|gold| before_finalize(1, gold, &[]));
    start_on_disks_of(&first, &second, &[NodeId(2)]);
    second.until_logged(NodeId(2), REFUSAL);
    second.kill(NodeId(2)).unwrap();
    check(&second, &[("get local/ada gold", 0, "second")]);
}

#[test]
fn two_untied_disks_of_another_cluster_are_no_witnesses_for_each_other() {
    let [first, second] = ["first", "second"].map(|gold| before_finalize(1, gold, &[]));
    let foreign = [NodeId(1), NodeId(2)];
    second.kill(FIRST).unwrap();
    start_on_disks_of(&first, &second, &foreign);
    foreign.iter().for_each(|node| second.until_logged(*node, AWAITING));
    assert!(foreign.iter().all(|node| !second.is_ready(*node)));
    second.start(FIRST).unwrap();
    foreign.iter().for_each(|node| second.until_logged(*node, REFUSAL));
    second.kill_all().unwrap();
}

#[test]
fn a_refused_disk_is_refused_again_with_no_peer_to_ask() {
    let [first, second] = ["first", "second"].map(|gold| before_finalize(1, gold, &[]));
    start_on_disks_of(&first, &second, &[FIRST]);
    until("a refusal", || second.data_folder(FIRST).join("disk/refusal").exists());
    second.kill_all().unwrap();
    let refusals = || second.log(FIRST).matches(REFUSAL).count();
    let before = refusals();
    second.start(FIRST).unwrap();
    until("another refusal", || refusals() > before);
    second.kill_all().unwrap();
}

fn fill_histories(cluster: &TestCluster, nodes: &[NodeId]) {
    for _ in 0..REMEMBERED_RUNS + 2 {
        nodes.iter().for_each(|node| cluster.kill(*node).unwrap());
        nodes.iter().for_each(|node| cluster.start(*node).unwrap());
        until("a restart", || nodes.iter().all(|node| cluster.is_ready(*node)));
        until("a write", || shell(cluster, "edgeward put local/ada gold late").status.success());
    }
}

#[test]
fn a_full_history_hides_no_disk_of_another_cluster() {
    let [first, second] = ["first", "second"].map(|gold| before_finalize(1, gold, &[]));
    fill_histories(&first, &[FIRST, NodeId(1)]);
    start_on_disks_of(&first, &second, &[FIRST]);
    second.until_logged(FIRST, REFUSAL);
    second.kill(FIRST).unwrap();
    check(&second, &[("get local/ada gold", 0, "second")]);
}

#[test]
fn sound_untied_disks_wait_beside_a_keeper_that_has_only_runs_they_have_forgotten() {
    let cluster = before_finalize(1, "early", &[]);
    let sound = [FIRST, NodeId(1)];
    cluster.kill(NodeId(2)).unwrap();
    fill_histories(&cluster, &sound);
    cluster.kill_all().unwrap();
    run(&cluster, 0, UNTIE_ALL);
    let waits = |node| cluster.log(node).matches(AWAITING).count();
    let before = sound.map(|node| (node, waits(node)));
    cluster.nodes().iter().for_each(|node| cluster.start(*node).unwrap());
    until("a wait", || before.iter().all(|(node, count)| waits(*node) > *count));
    run(&cluster, 0, &format!("edgeward {ADOPT}"));
    until_tied(&cluster, cluster.nodes());
    until_well(&cluster);
    check(&cluster, &[("get local/ada gold", 0, "late")]);
}

#[test]
fn untied_disks_that_all_start_at_once_need_no_operator_even_beside_a_dead_node() {
    let cluster = before_finalize(3, "1", &["--mesh-limit", "3"]);
    cluster.kill_all().unwrap();
    run(&cluster, 0, UNTIE_ALL);
    let live = &cluster.nodes()[..8];
    live.iter().for_each(|node| cluster.start(*node).unwrap());
    until_tied(&cluster, live);
    until("a read", || shell(&cluster, "edgeward get local/ada gold").status.success());
}

#[test]
fn untied_disks_that_have_never_run_found_a_cluster() {
    let cluster = TestCluster::create(crate::support::grid(1), &[]);
    run(&cluster, 0, "rm $OUT/n*/data/disk/tie*");
    fs::remove_file(cluster.secrets().ca_path().with_file_name("founding")).unwrap();
    cluster.start_and_wait();
    until_well(&cluster);
}

#[test]
fn remains_are_not_pruned_on_the_word_of_another_founding() {
    let [own, other] = ["own", "other"].map(with_gold);
    fs::create_dir(own.data_folder(FIRST).join("remains-1")).unwrap();
    let prune = format!("disk prune --yes --data {}", own.data_folder(FIRST).display());
    check(&other, &[(&prune, 1, "belongs to another cluster")]);
    until("its own to agree", || shell(&own, &format!("edgeward {prune}")).status.success());
}

#[test]
fn a_disk_that_is_known_to_be_old_is_adopted_only_with_its_loss_accepted() {
    let cluster = with_gold("1");
    cluster.nodes().iter().for_each(|node| snapshot_volume(&cluster, *node));
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| put_back_under_seal(&cluster, *node));
    let is_refused = || check(&cluster, &[(ADOPT, 1, "--accept-loss")]);

    // The seal knows, then the run, and then only the disk itself.
    is_refused();
    cluster.start_all().unwrap();
    cluster.until_metric(FIRST, "disk_old", |it| it == 1.0);
    is_refused();
    cluster.power_off(FIRST).unwrap();
    is_refused();

    run(
        &cluster,
        0,
        "for n in 0 1 2; do edgeward disk adopt --accept-loss --data $OUT/n$n/data; done",
    );
    cluster.start(FIRST).unwrap();
    until_well(&cluster);
}

#[test]
fn an_adoption_is_void_if_the_peers_then_show_the_disk_to_be_old() {
    let (cluster, old) = (with_gold("1"), [FIRST, NodeId(1)]);
    old.iter().for_each(|node| snapshot_volume(&cluster, *node));
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    until_well(&cluster);
    old.iter().for_each(|node| put_back_volume(&cluster, *node));
    run(&cluster, 0, &format!("edgeward {ADOPT}"));
    cluster.start(FIRST).unwrap();
    cluster.until_logged(FIRST, "which needs --accept-loss");
    cluster.until_metric(FIRST, "disk_old", |it| it == 1.0);
}

#[test]
fn the_wait_of_a_node_that_hears_no_peer_is_ended_on_its_host_with_no_restart() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward keyspace create solo --f-d 0");
    run(&cluster, 0, "edgeward put solo/ada gold 7");
    until_well(&cluster);
    let home = NodeId(cluster.run("where solo/ada")["leader"].as_u64().unwrap_or(0) as u16);
    cluster.kill_all().unwrap();
    cluster.power_off(home).unwrap();
    cluster.start(home).unwrap();
    cluster.until_metric(home, "awaiting_keepers", |it| it == 1.0);

    let address = &cluster.topology().node(home).unwrap().client_address;
    check(&cluster, &[(&format!("cluster vouch {home} --address {address}"), 1, "disk adopt")]);
    run(&cluster, 0, &format!("edgeward disk adopt --data $OUT/{home}/data"));
    let get = format!("edgeward get solo/ada gold --address {address}");
    until("a read", || shell(&cluster, &get).stdout.starts_with(b"7"));
}
