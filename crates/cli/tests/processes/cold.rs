//! Reads of the disk that never finish leave no request unanswered.

use std::time::{Duration, Instant};

use edgeward_client::api::InspectPartitionsRequest;
use edgeward_client::{Client, went_unanswered};
use edgeward_link::{NodeFaults, Rules};
use edgeward_topology::NodeId;

use crate::support::{PATIENCE, TestCluster, until};

/// One partition that will soon be only on the disks, none of which will finish another read.
async fn stalled() -> (TestCluster, Client) {
    let cluster = TestCluster::running(1, &["--cache-mb", "0", "--scrub-kb-per-s", "0"]);
    let client = cluster.client().await;
    client.partition("local", "cold").put("key", vec![7; 64 << 10]).await.unwrap();
    let faults = NodeFaults { read_delay_us: 3_600_000_000, ..NodeFaults::default() };
    let nodes = cluster.nodes().iter().map(|node| (*node, faults)).collect();
    cluster.set_rules(&Rules { nodes, ..Rules::harmless() }).unwrap();
    cluster.nodes().iter().for_each(|node| cluster.until_logged(*node, "read_delay_us: 36"));
    (cluster, client)
}

/// The value is served from memory until it has been saved.
async fn check_is_refused(client: &Client) {
    let (partition, began) = (client.partition("local", "cold"), Instant::now());
    loop {
        if let Err(error) = partition.get("key").timeout(Duration::from_secs(10)).await {
            return assert!(!went_unanswered(&error), "{error}");
        }
        assert!(began.elapsed() < PATIENCE, "it is never read from the disk");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_that_waits_for_a_page_refuses_its_clients_and_steps_aside() {
    let (cluster, client) = stalled().await;
    check_is_refused(&client).await;
    let is_unready =
        |node: &NodeId| cluster.metric(*node, "edgeward_ready").is_ok_and(|it| it == 0.0);
    until("a node to step aside", || cluster.nodes().iter().any(is_unready));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn streams_are_served_while_an_inspection_waits_for_the_disk() {
    let (cluster, client) = stalled().await;
    // Each node ends up with a page read that never finishes.
    let request = InspectPartitionsRequest {
        keyspace: "local".into(),
        partitions: vec!["cold".into()],
        ..Default::default()
    };
    for node in cluster.nodes() {
        let mut admin = client.cluster(Some(node.0.into())).await.unwrap();
        let held_up = async { while admin.inspect_partitions(request.clone()).await.is_ok() {} };
        tokio::time::timeout(PATIENCE, held_up).await.expect("the call is ended");
    }
    check_is_refused(&client).await;
}
