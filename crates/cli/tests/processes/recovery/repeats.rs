//! Restores that come after another run, another keyspace of the same name, or another cluster.

use std::fs;
use std::time::Duration;

use edgeward_client::api::RestorePartitionRequest;
use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::{Partition, Reason};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};

use super::backup::make_large;
use super::issued::{HOUR, issue};
use super::{printed, sorted, text};
use crate::support::{TestCluster, until};
use crate::tickets::Ticketed;

/// Runs a restore slowly, and kills it while `large` is half loaded.
async fn kill_half_way(cluster: &TestCluster, restore: &str, large: &Partition) {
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
async fn a_restore_deletes_others_once_though_nothing_that_it_loaded_is_left() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let (game, zoe) = (issue(&client, "game", HOUR).await, client.partition("game", "zoe"));
    make_large(&game).await;
    let restore = format!("restore {} --overwrite --delete-others", cluster.back_up("game", ""));
    zoe.put("gold", "1").await.unwrap();
    kill_half_way(&cluster, &restore, &game).await;
    assert_eq!(text(&zoe, "gold").await, None);
    zoe.put("gold", "1").await.unwrap();
    let between = issue(&client, "game", HOUR).await;
    assert_eq!(cluster.run(&restore)["deleted"], 0);

    game.delete_partition().await.unwrap();
    until("it retires", || cluster.run("ls game")["entries"].as_array().unwrap().len() == 2);
    assert_eq!(cluster.run(&restore)["deleted"], 0);
    for partition in [zoe, between] {
        assert_eq!(text(&partition, "gold").await.unwrap(), "1");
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
    assert_eq!(cluster.run(&right)["deleted"], 1);
    until("it retires", || super::names(&cluster.run("ls game")["entries"]) == ["ada"]);

    cluster.run("keyspace drop game --confirm game");
    assert_eq!(cluster.run(&right)["loaded"], 1);
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
    assert_eq!(cluster.run(&right)["done_before"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_resumes_whole_if_only_one_run_has_the_rest_of_its_cut() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create shops");
    let client = cluster.client().await;
    let (world, ada) = (client.partition("local", "world"), client.partition("shops", "ada"));
    make_large(&world).await;
    ada.put("a-sword", vec![1; 200 << 10]).await.unwrap();
    let sword = ada.get("a-sword").await.unwrap().item.unwrap();
    ada.begin_with_ticket(sword, &world, "a-sword").await;
    let keys = world.count("").await.unwrap().count;
    let output = cluster.operator("backup create local shops --to backups").output().unwrap();
    let printed = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>();
    let path = |it: Json| cluster.folder().join(it["backup"].as_str().unwrap());
    let backups: Vec<_> = printed.map(|it| path(it.unwrap())).collect();
    let away = cluster.folder().join("away");
    for (label, from, to) in [("first", &backups[1], &away), ("second", &away, &backups[1])] {
        let restore = format!("restore {} --overwrite --label {label}", backups[0].display());
        let first_run = match *from == away {
            true => {
                cluster.refused(&restore, "all of shops (its backup is not beside this one)");
                format!("{restore} --accept-loss")
            }
            false => restore.clone(),
        };
        kill_half_way(&cluster, &first_run, &world).await;
        fs::rename(from, to).unwrap();
        cluster.run(&restore);
        assert_eq!(world.count("").await.unwrap().count, keys, "{label}");
        assert!(world.get("a-sword").await.unwrap().item.is_some(), "{label}");
    }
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
    assert_eq!(occupied(), all);
    assert_eq!(cluster.run(&format!("{restore} --overwrite"))["loaded"], 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_an_earlier_release_began_is_finished_whole() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("sword", "rare").await.unwrap();
    bob.put("map", vec![1; 300 << 10]).await.unwrap();
    ada.begin_with_ticket(ada.get("sword").await.unwrap().item.unwrap(), &bob, "sword").await;
    let backup = cluster.back_up("local", "");
    // What 559070fa sends first. It gives a ticket no part of its own.
    let hash = blake3::hash(format!("{}/", backup.rsplit('/').next().unwrap()).as_bytes());
    let first = RestorePartitionRequest {
        keyspace: "local".into(),
        partition: "bob".into(),
        site: "z0-s0".into(),
        mark: u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap()),
        replaces: Replaces::Anything.into(),
        guard: edgeward_client::api::restore_partition_request::Guard::None.into(),
        items: vec![bob.get("map").await.unwrap().item.unwrap()],
        ..Default::default()
    };
    client.ask(first, async |mut it, part| it.restore_partition(part).await).await.unwrap();
    let restore = format!("restore {backup} --overwrite");
    assert_eq!(cluster.run(&restore)["loaded"], 2);
    assert_eq!(text(&bob, "sword").await.as_deref(), Some("rare"));
    assert_eq!(cluster.run(&restore)["done_before"], 2);
    assert_eq!(bob.count("").await.unwrap().count, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_run_revives_no_partition_that_had_a_ticket() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let [ada, guest] = ["ada", "guest"].map(|it| client.partition("game", it));
    let game = issue(&client, "game", HOUR).await;
    for to in [&game, &guest] {
        ada.put("sword", "rare").await.unwrap();
        let sword = ada.get("sword").await.unwrap().item.unwrap();
        ada.begin_with_ticket(sword, to, "sword").await;
    }
    let restore = format!("restore {} --overwrite", cluster.back_up("game", ""));
    assert_eq!(cluster.run(&restore)["loaded"], 3);
    for partition in [&game, &guest] {
        partition.delete_partition().await.unwrap();
    }
    let have_retired = || super::names(&cluster.run("ls game")["entries"]) == ["ada"];
    until("they retire", have_retired);
    assert_eq!(cluster.run(&restore)["done_before"], 3);
    assert!(have_retired());
    assert_eq!(game.get("sword").await.unwrap_err().reason(), Reason::Finished);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_killed_amid_its_deletions_deletes_no_newer_name() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let some = |kind| {
        Vec::from_iter((0..200).map(|it| client.partition("local", format!("{kind}{it:03}"))))
    };
    let fill = async |all: &[Partition]| {
        try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap()
    };
    client.partition("local", "ada").put("gold", "1").await.unwrap();
    let restore = format!("restore {} --overwrite --delete-others", cluster.back_up("local", ""));
    let (older, mut newer) = (some("older"), some("newer"));
    fill(&older).await;
    let mut restoring =
        cluster.operator(&format!("{restore} --rate 1 --parallel 1")).spawn().unwrap();
    while text(&older[0], "gold").await.is_some() {
        assert_eq!(restoring.try_wait().unwrap(), None);
    }
    restoring.kill().unwrap();
    restoring.wait().unwrap();
    newer.push(issue(&client, "local", HOUR).await);
    fill(&newer).await;
    assert_ne!(cluster.run(&restore)["deleted"], 0);
    for (partitions, gold) in [(older, None), (newer, Some("1"))] {
        for partition in partitions {
            assert_eq!(text(&partition, "gold").await.as_deref(), gold, "{partition:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_stalls_across_a_drop_leaves_the_later_keyspace_alone() {
    let cluster = TestCluster::running(1, &[]);
    let create = "keyspace create game --result-ttl 5s";
    cluster.run(create);
    let client = cluster.client().await;
    let all = Vec::from_iter((0..300).map(|it| client.partition("game", format!("p{it}"))));
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    let restore =
        format!("restore {} --overwrite --accept-loss --rate 1", cluster.back_up("game", ""));
    let mut restoring = cluster.operator(&restore).spawn().unwrap();
    let log = |node: &_| fs::read_to_string(cluster.log_path(*node)).unwrap();
    let has_begun = |node| log(node).contains("restore partition");
    until("its first part", || cluster.nodes().iter().any(has_begun));
    kill_process(Pid::from_child(&restoring), Signal::STOP).unwrap();
    cluster.run("keyspace drop game --confirm game");
    cluster.run(create);
    try_join_all(all.iter().map(|it| it.put("gold", "2").into_future())).await.unwrap();
    kill_process(Pid::from_child(&restoring), Signal::CONT).unwrap();
    assert!(!restoring.wait().unwrap().success());
    for partition in &all {
        assert_eq!(text(partition, "gold").await.unwrap(), "2");
    }
}
