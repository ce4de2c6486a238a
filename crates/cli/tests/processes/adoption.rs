//! Whose disk a node takes for its own, and what the word of an operator on its host changes.

use std::fs;

use edgeward_topology::NodeId;

use crate::clients::{check, run, shell, until_well};
use crate::faults::{adopt, put_back_under_seal, put_back_volume, snapshot_together};
use crate::support::{TestCluster, until};

const FIRST: NodeId = NodeId(0);
const ADOPT: &str = "disk adopt --data $OUT/n0/data";
const REFUSAL: &str = "run `edgeward disk tie`";

fn with_gold(gold: &str) -> TestCluster {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, &format!("edgeward put local/ada gold {gold}"));
    until_well(&cluster);
    cluster
}

/// Leaves the disks and the secrets as a release from before there were ties would have.
fn untie(cluster: &TestCluster) {
    cluster.kill_all().unwrap();
    run(cluster, 0, "rm $OUT/n*/data/disk/tie*");
    fs::remove_file(cluster.secrets().ca_path().with_file_name("founding")).unwrap();
}

/// However many start together, and whatever they have in common with each other.
#[test]
fn untied_disks_open_in_no_cluster_until_an_operator_ties_them() {
    let [first, second] = ["first", "second"].map(with_gold);
    [&first, &second].into_iter().for_each(untie);
    for &node in second.nodes() {
        fs::remove_dir_all(second.data_folder(node)).unwrap();
        std::os::unix::fs::symlink(first.data_folder(node), second.data_folder(node)).unwrap();
    }
    for cluster in [&second, &first] {
        cluster.start_all().unwrap();
        cluster.nodes().iter().for_each(|node| cluster.until_logged(*node, REFUSAL));
        cluster.kill_all().unwrap();
    }

    run(&first, 0, "for n in 0 1 2; do edgeward disk tie --data $OUT/n$n/data; done");
    first.start_and_wait();
    check(
        &first,
        &[("get local/ada gold", 0, "first"), ("disk tie --data $OUT/n0/data", 1, "in use")],
    );
    first.kill_all().unwrap();
    run(&second, 0, "edgeward disk tie --data $OUT/n0/data");
    second.start(FIRST).unwrap();
    second.until_logged(FIRST, "another cluster of this topology, with other secrets");
    second.kill_all().unwrap();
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
    snapshot_together(&cluster, cluster.nodes());
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| put_back_under_seal(&cluster, *node));
    let is_refused = || check(&cluster, &[(ADOPT, 1, "--accept-loss")]);

    // The seal knows, and then only the disk itself.
    cluster.start_all().unwrap();
    is_refused();
    cluster.power_off(FIRST).unwrap();
    cluster.start(FIRST).unwrap();
    is_refused();

    cluster.nodes().iter().for_each(|node| adopt(&cluster, *node, "--accept-loss"));
    until_well(&cluster);
}

#[test]
fn an_adoption_is_refused_if_the_peers_show_the_disk_to_be_old() {
    let (cluster, old) = (with_gold("1"), [FIRST, NodeId(1)]);
    snapshot_together(&cluster, &old);
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    until_well(&cluster);
    old.iter().for_each(|node| put_back_volume(&cluster, *node));
    cluster.start(FIRST).unwrap();
    cluster.until_metric(FIRST, "disk_old", |it| it == 1.0);
    check(&cluster, &[(ADOPT, 1, "--accept-loss")]);
}

#[test]
fn a_word_for_a_stopped_node_is_refused_and_holds_for_no_start() {
    let cluster = with_gold("1");
    cluster.kill_all().unwrap();
    cluster.power_off(FIRST).unwrap();
    check(&cluster, &[(&format!("{ADOPT} --accept-loss"), 1, "start the node first")]);
    cluster.start(FIRST).unwrap();
    cluster.until_logged(FIRST, "waiting for keepers");
    assert!(!cluster.log(FIRST).contains("vouched"));
}

#[test]
fn two_words_at_once_for_a_stopped_node_are_both_refused() {
    let cluster = TestCluster::running(1, &[]);
    cluster.kill_all().unwrap();
    let posted = "until compgen -G \"/dev/shm/edgeward-word-*-$lock\"; do sleep 0.05; done";
    let lock = "lock=$(printf %x $(stat -c %i $OUT/n0/data/lock))";
    let text = run(&cluster, 1, &format!("{lock}; edgeward {ADOPT} & {posted}; edgeward {ADOPT}"));
    assert_eq!(text.matches("start the node first").count(), 2, "{text}");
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
