//! Backups, restores and imports beside a dead site or a node that is cut off.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use edgeward_link::{Cut, Rules};
use edgeward_topology::{NodeId, TopologyFile};
use serde_json::json;

use super::backup::make_large;
use super::{printed, text};
use crate::support::TestCluster;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Saves a pinned partition, and loads it into the keyspace `copy` while its site is dead.
async fn load_beside_a_dead_site(save: impl FnOnce(&TestCluster) -> String) {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create copy");
    let client = cluster.client().await;
    let [ada, copy] = ["local", "copy"].map(|it| client.partition(it, "ada"));
    ada.put("gold", "1").await.unwrap();
    ada.pin("z0-s2").await.unwrap();
    let load = save(&cluster);
    cluster.kill(NodeId(2)).unwrap();
    let output = cluster.operator_for(&load, TIMEOUT).output().unwrap();
    assert_eq!(printed(&output, 4)["unpinned"], json!({ "ada": "z0-s2" }));
    assert_eq!(text(&copy, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_was_pinned_to_a_dead_site_is_restored_and_named() {
    load_beside_a_dead_site(|it| format!("restore {} --into copy", it.back_up("local", ""))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_was_pinned_to_a_dead_site_is_imported_and_named() {
    let export = |cluster: &TestCluster| {
        cluster.run("export local --to lines");
        "import copy lines".into()
    };
    load_beside_a_dead_site(export).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_leaves_a_node_that_is_cut_off() {
    let cluster = TestCluster::running(1, &[]);
    cluster.client().await.partition("local", "ada").put("gold", "1").await.unwrap();
    let cuts = Cut::around_nodes(&[NodeId(0)], cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    let mut backup = cluster.operator_for("backup create local --to backups --site z0-s0", TIMEOUT);
    assert_eq!(printed(&backup.output().unwrap(), 0)["manifest"]["keys"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_killed_has_named_the_pins_that_it_dropped() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create copy");
    let ada = cluster.client().await.partition("local", "ada");
    make_large(&ada).await;
    ada.pin("z0-s2").await.unwrap();
    let restore = format!("restore {} --into copy", cluster.back_up("local", ""));
    cluster.kill(NodeId(2)).unwrap();
    let mut slowly = cluster.operator_for(&format!("{restore} --rate 1"), TIMEOUT);
    let mut restoring = slowly.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(restoring.stderr.take().unwrap()).lines();
    let is_named = said.any(|it| it.unwrap().contains("ada is loaded without its pin"));
    restoring.kill().unwrap();
    restoring.wait().unwrap();
    assert!(is_named);
    let copy = ada.client().partition("copy", "ada");
    assert_eq!(copy.count("").await.unwrap().count, 0, "it was named only once it was published");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_to_a_drained_site_is_named_too() {
    let file = TopologyFile::grid([1, 4, 1], |_, _| 0, edgeward_local::loopback_addresses());
    let cluster = TestCluster::create(file, &[]);
    cluster.start_and_wait();
    let ada = cluster.client().await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    ada.pin("z0-s3").await.unwrap();
    let restore = format!("restore {} --into restored", cluster.back_up("local", ""));
    for words in ["export local --to lines", "keyspace create imported", "cluster drain n3"] {
        cluster.run_to_last(words);
    }
    for words in [&*restore, "import imported lines"] {
        let output = cluster.operator(words).output().unwrap();
        assert_eq!(printed(&output, 4)["unpinned"], json!({ "ada": "z0-s3" }), "{words}");
    }
}
