//! Restores beside partitions that have traded since the backup, or that go on trading.

use std::time::Duration;

use edgeward_client::api::TransferRecord;
use edgeward_client::{Partition, Transaction, TransferKey};

use super::backup::make_large;
use super::text;
use crate::support::TestCluster;

async fn give(from: &Partition, to: &Partition) {
    let give = Transaction::new().if_exists("sword").delete("sword");
    let trade = from.client().trade([(from, give), (to, Transaction::new().put("sword", "rare"))]);
    assert!(trade.await.unwrap().applied);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn half_of_a_finished_trade_is_not_taken_back_unasked() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let client = cluster.client().await;
    let [ada, bob, eve] = ["ada", "bob", "eve"].map(|it| client.partition("local", it));
    for (partition, key) in [(&ada, "sword"), (&bob, "gold"), (&eve, "gold")] {
        partition.put(key, "rare").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let restore = |flags| format!("restore {backup} {flags}");
    give(&ada, &bob).await;
    cluster.refused(&restore("--overwrite --partition ada"), "would not: local/bob");
    cluster.refused(&restore("--overwrite --partition bob"), "would not: local/ada");
    cluster.refused(&restore(""), "would go back: local/ada");
    ada.delete_partition().await.unwrap();
    cluster.refused(&restore(""), "would go back: local/ada");
    cluster.refused(&restore("--overwrite --partition bob"), "would not: local/ada");
    assert_eq!([text(&ada, "sword").await, text(&bob, "sword").await], [None, Some("rare".into())]);

    let both = restore("--overwrite --partition ada --partition bob");
    assert_eq!(cluster.run(&both)["loaded"], 2);
    give(&ada, &client.partition("other", "bank")).await;
    assert_eq!(cluster.run(&both)["done_before"], 2);
    cluster.refused(&restore("--overwrite --delete-others"), "would not: all of other");

    cluster.run(&restore("--into copy"));
    give(&client.partition("copy", "ada"), &client.partition("copy", "bob")).await;
    cluster.refused(&restore("--into copy --overwrite --partition ada"), "would not: copy/bob");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_partition_that_has_gone_back_is_open_beside_one_that_has_yet_to() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let all = ["ada", "bob", "eve"].map(|it| client.partition("local", it));
    for partition in &all {
        make_large(partition).await;
    }
    let restore = format!("restore {} --overwrite --parallel 1", cluster.back_up("local", ""));
    for partition in &all {
        partition.put("later", "").await.unwrap();
    }
    let mut restoring = cluster.operator(&format!("{restore} --rate 1")).spawn().unwrap();
    let mut has_one_opened = false;
    while restoring.try_wait().unwrap().is_none() {
        for partition in &all {
            if let Ok(found) = partition.get("later").timeout(Duration::from_millis(200)).await {
                assert!(!(has_one_opened && found.item.is_some()), "{partition:?}");
                has_one_opened |= found.item.is_none();
            }
        }
    }
    assert!(restoring.wait().unwrap().success() && has_one_opened);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_names_the_transfers_in_doubt_before_it_is_confirmed() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    cluster.run("keyspace create other");
    let ada = cluster.client_at("z2-s0").await.partition("local", "ada");
    let bob = cluster.client_at("z0-s0").await.partition("other", "bob");
    let version = bob.put("sword", "rare").await.unwrap().version;
    let (keyspace, partition, key) = ("other".into(), "bob".into(), "sword".into());
    let record = TransferRecord { keyspace, partition, key, version, ..Default::default() };
    let ticket = TransferKey { id: "the-id".into(), is_parcel: false }.item(&record);
    ada.put(ticket.key, ticket.value).await.unwrap();
    let backup = cluster.back_up("local", "");
    bob.delete("sword").await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.refused(&format!("lost restore z2 --from {backup}"), "transfer the-id came");
}
