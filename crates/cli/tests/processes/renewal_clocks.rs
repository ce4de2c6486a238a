//! Certificates renew themselves by the cluster's time, and go back if that was only a guess.

use std::fs;

use edgeward_topology::NodeId;

use crate::clients::shell;
use crate::clocks::{jump_to, wrong_by};
use crate::support::{TestCluster, until};

/// Every node is due by then.
const AHEAD_MS: i64 = 300 * 86_400_000;

fn file(cluster: &TestCluster, node: NodeId) -> String {
    fs::read_to_string(cluster.ca_path().with_file_name(format!("{node}.pem"))).unwrap()
}

#[test]
fn certificates_are_due_by_the_agreed_time_and_not_by_the_hosts_clock() {
    let cluster = TestCluster::running(1, &[]);
    jump_to(&cluster, AHEAD_MS);
    for node in cluster.nodes() {
        cluster.until_logged(*node, "renewed the node's own certificate");
    }
}

#[test]
fn a_renewal_by_clocks_that_were_ahead_at_a_start_is_undone_when_they_are_mended() {
    let cluster = TestCluster::running(1, &[]);
    let files = || Vec::from_iter(cluster.nodes().iter().map(|it| file(&cluster, *it)));
    let before = files();
    cluster.kill_all().unwrap();
    cluster.set_rules(&wrong_by(AHEAD_MS, cluster.nodes())).unwrap();
    cluster.nodes().iter().for_each(|node| cluster.start(*node).unwrap());
    for node in cluster.nodes() {
        cluster.until_logged(*node, "renewed the node's own certificate");
    }
    cluster.set_rules(&wrong_by(0, cluster.nodes())).unwrap();
    until("the former certificates", || files() == before);
    until("a write", || shell(&cluster, "edgeward put local/ada gold 1").status.success());
}
