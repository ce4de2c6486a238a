//! What a salvage keeps besides keys: trades under way, expiries, pins and deletions.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use edgeward_client::{Partition, Transaction};
use edgeward_link::{NodeFaults, Rules};
use futures_util::future::join_all;
use tokio::task::JoinSet;

use super::backup::make_large;
use super::issued::HOUR;
use super::premises::until_whole;
use super::{names, sorted, text};
use crate::support::{TestCluster, until};

pub(super) async fn place(cluster: &TestCluster, name: &'static str, zone: &str) -> Partition {
    let (partition, site) = (cluster.client().await.partition("local", name), format!("{zone}-s0"));
    partition.create(&site).await.unwrap();
    partition.pin(&site).await.unwrap();
    partition.put("gold", "100").await.unwrap();
    until_whole(cluster, &[&partition]).await;
    partition
}

/// Gives all but the zone's first node new disks.
pub(super) fn lose_disks(cluster: &TestCluster, zone: &str) {
    let lost = &cluster.zone(zone)[1..];
    lost.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.set_rules(&Rules::harmless()).unwrap();
    for node in lost {
        fs::remove_dir_all(cluster.data_folder(*node)).unwrap();
        cluster.start(*node).unwrap();
    }
    until("the new disks", || lost.iter().all(|node| cluster.is_ready(*node)));
}

pub(super) fn until_lost(cluster: &TestCluster, zone: &str, partitions: &[&Partition]) {
    until("the leaders resign", || {
        names(&cluster.run(&format!("lost list {zone}"))["lost"])
            == sorted(partitions.iter().copied())
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trade_that_a_salvaged_partition_had_prepared_ends_whole() {
    let cluster = TestCluster::running(3, &[]);
    let (ada, bob) = (place(&cluster, "ada", "z1").await, place(&cluster, "bob", "z2").await);
    let backup = cluster.back_up("local", "");
    // Ada's partition decides, and takes long enough over it for Bob's hold to be seen.
    let slow = |node| (node, NodeFaults { disk_delay_us: 600_000, ..NodeFaults::default() });
    let nodes = cluster.zone("z1").into_iter().map(slow).collect();
    cluster.set_rules(&Rules { nodes, ..Rules::harmless() }).unwrap();
    let pay = |delta| Transaction::new().add("gold", delta);
    let trade = ada.client().trade([(&ada, pay(-30)), (&bob, pay(30))]);
    let trade = tokio::spawn(trade.into_future());
    while !trade.is_finished() && bob.get("gold").timeout(Duration::from_millis(200)).await.is_ok()
    {
    }
    lose_disks(&cluster, "z2");
    until_lost(&cluster, "z2", &[&bob]);
    cluster.run("lost salvage z2 --to backups");
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    let is_applied = trade.await.unwrap().is_ok();
    let gold = [text(&bob, "gold").await.unwrap(), text(&ada, "gold").await.unwrap()];
    assert!(gold == ["130", "70"] || gold == ["100", "100"] && !is_applied, "{gold:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_brings_back_what_made_no_version_and_what_was_deleted() {
    let cluster = TestCluster::running(3, &[]);
    let (guest, gone) = (place(&cluster, "guest", "z2").await, place(&cluster, "gone", "z2").await);
    guest.expire(Some(HOUR)).await.unwrap();
    let restore = format!("lost restore z2 --from {} --confirm z2", cluster.back_up("local", ""));
    guest.expire(None).await.unwrap();
    gone.delete_partition().await.unwrap();
    lose_disks(&cluster, "z2");
    until_lost(&cluster, "z2", &[&guest, &gone]);
    let salvage = cluster.run("lost salvage z2 --to backups");
    cluster.run(&restore);
    cluster.run("export local --to lines");
    let lines = fs::read_to_string(cluster.folder().join("lines")).unwrap();
    assert!(lines.contains("guest") && !lines.contains("expires_at_ms"), "{lines}");

    gone.put("sword", "revived").await.unwrap();
    cluster.run(&format!("restore {} --overwrite", salvage["backup"].as_str().unwrap()));
    assert_eq!(text(&gone, "sword").await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_that_replaces_live_partitions_ends_its_trades_as_it_did_before() {
    let cluster = TestCluster::running(3, &[]);
    let (client, last) = (cluster.client_at("z2-s0").await, cluster.zone("z2")[0]);
    let pair = |it| ["a", "z"].map(|end| client.partition("local", format!("{end}-{it}")));
    let (pairs, between) = (Vec::from_iter((0..24).map(pair)), client.partition("local", "m"));
    make_large(&between).await;
    for partition in pairs.as_flattened() {
        partition.put("gold", "0").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let slow = |node| (node, NodeFaults { disk_delay_us: 30_000, ..NodeFaults::default() });
    let nodes = cluster.zone("z2").into_iter().filter(|it| *it != last).map(slow).collect();
    cluster.set_rules(&Rules { nodes, ..Rules::harmless() }).unwrap();
    let (mut traders, trades) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    for [payer, payee] in pairs.clone() {
        let (before, done) = (trades.load(Relaxed), trades.clone());
        traders.spawn(async move {
            let pay = |delta| Transaction::new().add("gold", delta);
            while payer.client().trade([(&payer, pay(-1)), (&payee, pay(1))]).await.is_ok() {
                done.fetch_add(1, Relaxed);
            }
        });
        until("a trade", || trades.load(Relaxed) > before);
        // A commit between their starts keeps the traders at different steps.
        between.put("gold", "0").await.unwrap();
    }
    lose_disks(&cluster, "z2");
    traders.shutdown().await;
    until_lost(&cluster, "z2", &Vec::from_iter(pairs.iter().flatten().chain([&between])));
    let salvage = cluster.run("lost salvage z2 --to backups");
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    let gold = async |it| text(it, "gold").await.unwrap().parse::<i64>().unwrap();
    let sums = async || {
        let all = join_all(pairs.iter().flatten().map(&gold)).await;
        Vec::from_iter(all.chunks(2).map(|it| it[0] + it[1]))
    };
    let before = sums().await;

    let restore = format!("restore {} --overwrite", salvage["backup"].as_str().unwrap());
    cluster.run(&format!("{restore} --accept-loss --parallel 1 --rate 1"));
    assert_eq!(sums().await, before);
    cluster.refused(&format!("{restore} --label again"), "had trades under way");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_of_a_replaced_edition_is_passed_over() {
    let cluster = TestCluster::running(3, &[]);
    let (ada, backup) = (place(&cluster, "ada", "z2").await, cluster.back_up("local", ""));
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run("lost salvage z2 --keyspace local@0 --to backups");
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    assert_eq!(text(&ada, "gold").await.unwrap(), "100");
}
