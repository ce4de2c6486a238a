//! Restores that come after another run, another keyspace of the same name, or another cluster.

use std::time::Duration;

use edgeward_client::{Partition, Reason};
use futures_util::future::try_join_all;
use serde_json::json;

use super::backup::make_large;
use super::issued::{HOUR, issue};
use super::whole::{pause_in_load, resume};
use super::{printed, sorted, text};
use crate::support::{TestCluster, until};

/// Runs a restore slowly, and kills it while `large` is half loaded.
pub(super) async fn kill_half_way(cluster: &TestCluster, restore: &str, large: &Partition) {
    let mut restoring = cluster.operator(&format!("{restore} --rate 1")).spawn().unwrap();
    let read = || large.get("absent").timeout(Duration::from_millis(500));
    while !read().await.is_err_and(|error| error.message.contains("being restored")) {
        assert_eq!(restoring.try_wait().unwrap(), None, "it was never seen to be closed");
    }
    restoring.kill().unwrap();
    restoring.wait().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_into_a_new_cluster_uses_no_version_again() {
    let [old, new] = [(); 2].map(|()| TestCluster::running(1, &[]));
    let ada = old.client().await.partition("local", "ada");
    ada.put("gold", "100").await.unwrap();
    let backup = old.back_up("local", "");
    let seen = ada.put("gold", "900").await.unwrap().version;

    new.run(&format!("restore {backup}"));
    let client = new.client().await;
    let [ada, unsaved, absent] =
        ["ada", "unsaved", "absent"].map(|it| client.partition("local", it));
    assert!(ada.get("gold").await.unwrap().item.unwrap().version > seen);
    let start = unsaved.count("").await.unwrap().version;
    assert!(start > seen);
    assert_eq!(unsaved.put("gold", "1").await.unwrap().version, start + 1);
    for partition in [ada, unsaved, absent] {
        let ahead = partition.count("").await.unwrap().version.max(start) + 1;
        for after in [seen, ahead] {
            let step = partition.watch("").after(after).next().await;
            assert_eq!(step.unwrap_err().reason(), Reason::ChangesGone, "{partition:?} {after}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_right_backup_replaces_half_of_a_wrong_one_and_is_restored_again_after_a_drop() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let [ada, junk] = ["ada", "junk"].map(|it| client.partition("game", it));
    ada.put("gold", "1").await.unwrap();
    let right = format!("restore {} --overwrite --delete-others", cluster.back_up("game", ""));
    make_large(&junk).await;
    let wrong = format!("restore {} --overwrite", cluster.back_up("game", ""));
    kill_half_way(&cluster, &wrong, &junk).await;
    assert_eq!(cluster.run(&right)["loaded"], 1);
    assert_eq!(super::names(&cluster.run("ls game")["entries"]), ["ada"]);

    cluster.run("keyspace drop game --confirm game");
    assert_eq!(cluster.run(&right)["loaded"], 1);
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
    assert_eq!(cluster.run(&right)["done_before"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_run_does_not_load_what_the_first_left_alone_and_clients_have_deleted() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let [ada, guest] = ["ada", "guest"].map(|it| client.partition("game", it));
    let game = issue(&client, "game", HOUR).await;
    for partition in [&ada, &guest] {
        partition.put("gold", "1").await.unwrap();
    }
    let restore = format!("restore {}", cluster.back_up("game", ""));
    let occupied = || printed(&cluster.operator(&restore).output().unwrap(), 3)["occupied"].take();
    let all = json!(sorted([&ada, &guest, &game]));
    assert_eq!(occupied(), all);
    ada.delete("gold").await.unwrap();
    for partition in [&guest, &game] {
        partition.delete_partition().await.unwrap();
    }
    until("they retire", || super::names(&cluster.run("ls game")["entries"]) == ["ada"]);
    assert!(occupied().as_array().unwrap().starts_with(&[json!("ada"), json!("guest")]));
    assert_eq!(cluster.run(&format!("{restore} --overwrite"))["loaded"], 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_stalls_across_a_drop_leaves_the_later_keyspace_alone() {
    let cluster = TestCluster::running(1, &[]);
    let create = "keyspace create game --result-ttl 5s";
    cluster.run(create);
    let client = cluster.client().await;
    let all = Vec::from_iter((0..300).map(|it| client.partition("game", format!("p{it}"))));
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    let restore = format!("restore {} --overwrite --accept-loss", cluster.back_up("game", ""));
    let stalled =
        ["", "--delete-others"].map(|it| pause_in_load(&cluster, &format!("{restore} {it}")));
    cluster.run("keyspace drop game --confirm game");
    cluster.run(create);
    try_join_all(all.iter().map(|it| it.put("gold", "2").into_future())).await.unwrap();
    assert_eq!(stalled.map(|it| resume(it).0), [4, 4]);
    for partition in &all {
        assert_eq!(text(partition, "gold").await.unwrap(), "2");
    }
}
