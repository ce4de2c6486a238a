//! `status --check`, `/readyz` and the metrics agree on whether a cluster works.

use std::fs;

use edgeward_topology::{NodeId, TopologyFile};

use crate::clients::{run, shell};
use crate::support::{TestCluster, grid, until};

/// Starts a cluster in which these nodes have no founding disk.
fn start_without_founding(file: TopologyFile, nodes: impl Iterator<Item = u16>) -> TestCluster {
    let cluster = TestCluster::create(file, &[]);
    nodes.for_each(|node| fs::remove_dir_all(cluster.data_folder(NodeId(node))).unwrap());
    cluster.start_all().unwrap();
    cluster
}

fn until_the_check_fails(cluster: &TestCluster, saying: &str) {
    until(saying, || {
        let output = shell(cluster, "edgeward status --check");
        output.status.code() == Some(3) && String::from_utf8_lossy(&output.stdout).contains(saying)
    });
}

#[test]
fn an_unfounded_cluster_fails_every_check_and_names_a_cure_that_works() {
    let cluster = start_without_founding(grid(1), 0..3);
    until_the_check_fails(&cluster, "n0, n1, n2: the cluster was never founded");
    assert!(run(&cluster, 3, "edgeward status --check").contains("`edgeward init`"));
    for node in cluster.nodes() {
        cluster.until_metric(*node, "unfounded", |it| it == 1.0);
        assert!(!cluster.is_ready(*node));
    }

    cluster.kill_all().unwrap();
    run(&cluster, 0, "rm -r $OUT/n*/data $OUT/secrets");
    run(
        &cluster,
        0,
        "cd $OUT; edgeward init --topology topology.toml --secrets secrets --here {node}/data",
    );
    cluster.start_and_wait();
    let log_in = "export EDGEWARD_TOKEN=$(edgeward token create admin --access admin); edgeward";
    until("a healthy status", || {
        shell(&cluster, &format!("{log_in} status --check")).status.success()
    });
    run(&cluster, 0, &format!("{log_in} put local/a k v"));
}

/// The root is founded on the first three nodes, and half of the directory on the other three.
#[test]
fn a_cluster_that_was_founded_only_in_part_fails_the_check() {
    let file = TopologyFile::grid([1, 6, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = start_without_founding(TopologyFile { directory_partitions: 4, ..file }, 3..6);
    until_the_check_fails(&cluster, "2 of the cluster's own 5 partitions have no leader");
}
