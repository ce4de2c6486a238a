//! A trace puts each injected delay into the stage that caused it.
//!
//! The stages add up to the request's time, so a delay that shows in the right one shows in no
//! other. Only lower bounds are asserted, which a slow machine cannot break.

use std::collections::BTreeMap;

use edgeward_link::{NodeFaults, Rules};
use edgeward_local::loopback_addresses;
use edgeward_topology::{NodeId, TopologyFile};
use serde_json::Value;

use crate::clients::shell;
use crate::support::TestCluster;

const FAR_MS: u32 = 120;
const DISK_MS: u32 = 150;
/// Injected delays are rounded to ticks, and nodes time a request by the starts of their turns.
const LEAST_SHARE: f64 = 0.9;

/// Runs a command with `--trace`, and gives the milliseconds of each stage.
fn trace(cluster: &TestCluster, command: &str) -> BTreeMap<String, f64> {
    let output = shell(cluster, &format!("edgeward {command} --trace"));
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && text.contains("the longest stage was"), "{text}");
    println!("{command}\n{text}");
    let stage = |line: &str| {
        let mut words = line.strip_prefix("  ")?.split_whitespace();
        Some((words.next()?.to_owned(), words.next()?.parse().ok()?))
    };
    text.lines().filter_map(stage).collect()
}

/// Gives the headers, and then the body.
fn curl(cluster: &TestCluster, url: &str) -> String {
    let options = r#"-sSi --cacert "$EDGEWARD_CA" -H "authorization: Bearer $EDGEWARD_TOKEN""#;
    String::from_utf8(shell(cluster, &format!(r#"curl {options} "https://{url}""#)).stdout).unwrap()
}

/// On a busy machine the SDK can give an attempt up, and then knows only that it had to retry.
#[track_caller]
fn expect(stages: &BTreeMap<String, f64>, cause: &str, injected_ms: u32) {
    let spent_ms: f64 = [cause, "retry"].iter().filter_map(|name| stages.get(*name)).sum();
    assert!(spent_ms >= LEAST_SHARE * f64::from(injected_ms), "{cause} is too short: {stages:?}");
}

#[test]
fn a_creation_a_slow_disk_a_far_leader_and_a_move_are_each_named() {
    let file = TopologyFile::grid([3, 3, 1], |_, _| FAR_MS, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 1, ..file }, &[]);
    let far = Rules { delay_scale: 1.0, ..Rules::harmless() };
    cluster.set_rules(&far).unwrap();
    cluster.start_and_wait();

    // This one also waits for the directory's first election.
    trace(&cluster, "put local/bob gold 1 --site z0-s0");
    // The directory survives a zone, so its entry takes a round trip to another.
    expect(&trace(&cluster, "put local/ada gold 1 --site z0-s0"), "creation", FAR_MS);

    let slow = NodeFaults { disk_delay_us: 1000 * u64::from(DISK_MS), ..NodeFaults::default() };
    for slow_nodes in [&[0, 1, 2][..], &[1, 2]] {
        let nodes = slow_nodes.iter().map(|&node| (NodeId(node), slow)).collect();
        cluster.set_rules(&Rules { nodes, ..far.clone() }).unwrap();
        expect(&trace(&cluster, "put local/ada gold 2 --site z0-s0"), "sync", DISK_MS);
    }
    cluster.set_rules(&far).unwrap();
    let overview = curl(&cluster, "${EDGEWARD_ADDRESS%%,*}/v1/get-overview?scope=zone");
    let overview: Value = serde_json::from_str(overview.lines().last().unwrap()).unwrap();
    let slow = overview["slowest"].as_array().unwrap().iter().filter(|it| it["partition"] == "ada");
    let mut spans = slow.flat_map(|request| request["trace"].as_array().unwrap());
    let is_long = |span: &Value| span["micros"].as_u64() >= Some(900 * u64::from(DISK_MS));
    assert!(spans.any(is_long), "the console does not list the slow writes: {overview}");

    expect(&trace(&cluster, "pin local/ada z1-s0 --site z0-s0"), "handoff", FAR_MS);
    expect(&trace(&cluster, "put local/ada gold 3 --site z0-s0"), "forward", FAR_MS);

    let head = curl(&cluster, "${EDGEWARD_ADDRESS##*,}/v1/kv/local/ada/gold");
    let header = head.lines().find_map(|line| line.strip_prefix("server-timing: ")).expect(&head);
    println!("{header}");
    let stages = header.split(", ").filter_map(|stage| stage.split_once(";dur="));
    let stages = stages.map(|(name, ms)| (name.to_owned(), ms.parse().unwrap())).collect();
    expect(&stages, "forward", FAR_MS);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn metrics_keep_keyspaces_and_visitors_apart() {
    let cluster = TestCluster::running(3, &[]);
    let client = cluster.client_of(&[NodeId(0)], "z0-s0").await;
    for (keyspace, site) in [("local", "z1-s0"), ("regional", "z0-s1")] {
        let partition = client.partition(keyspace, "ada");
        partition.create(site).await.unwrap();
        partition.pin(site).await.unwrap();
        // One request in eight is timed.
        let puts = (0..100).map(|_| partition.put("gold", "1").into_future());
        futures_util::future::try_join_all(puts).await.unwrap();
    }
    let metrics = cluster.metrics(NodeId(0)).unwrap();
    let is_counted = |keyspace, visitor| {
        let series =
            format!(r#"commit_seconds_count{{keyspace="{keyspace}",visitor="{visitor}"}} "#);
        !metrics.split_once(&series).expect(&metrics).1.starts_with("0\n")
    };
    assert!(is_counted("local", true) && !is_counted("local", false), "{metrics}");
    assert!(is_counted("regional", false), "{metrics}");
}
