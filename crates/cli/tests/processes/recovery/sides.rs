//! Restores beside partitions that have traded since the backup, or that go on trading.

use std::cell::Cell;
use std::time::Duration;

use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{RestorePartitionRequest, TransferRecord};
use edgeward_client::{Partition, Transaction, TransferKey};
use futures_util::future::join_all;
use serde_json::Value as Json;

use super::backup::make_large;
use super::issued::{HOUR, issue};
use super::{printed, text};
use crate::support::{TestCluster, until};

pub(super) async fn give(from: &Partition, to: &Partition) {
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_ends_while_its_partitions_trade() {
    let cluster = TestCluster::running(2, &[]);
    let clients = [cluster.client_at("z0-s0").await, cluster.client_at("z1-s0").await];
    let player =
        |number: usize| clients[number % 2].partition("local", format!("p{}", number % 12));
    for number in 0..12 {
        player(number).put("hat", "").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let (is_over, traded) = (Cell::new(false), Cell::new(0));
    let trade = async |number: usize| {
        let all = [0, 1, 5].map(|it| player(number + it));
        let add = |delta| Transaction::new().add(format!("gold{number}"), delta);
        while !is_over.get() {
            let parts = [(&all[0], add(-3)), (&all[1], add(1)), (&all[2], add(2))];
            match all[0].client().trade(parts).timeout(Duration::from_secs(2)).await {
                Ok(_) => traded.set(traded.get() + 1),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let restore = async {
        for label in 0..3 {
            traded.set(0);
            while traded.get() < 50 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let command = format!("restore {backup} --overwrite --label {label}");
            let mut restoring = cluster.operator(&command).spawn().unwrap();
            while restoring.try_wait().unwrap().is_none() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            assert!(restoring.wait().unwrap().success());
        }
        is_over.set(true);
    };
    tokio::join!(join_all((0..12).map(&trade)), restore);
    for key in (0..12).map(|it| format!("gold{it}")) {
        let mut sum = 0;
        for number in 0..12 {
            let item = player(number).get(key.clone()).await.unwrap().item;
            sum += item.map_or(0, |it| String::from_utf8_lossy(&it.value).parse::<i64>().unwrap());
        }
        assert_eq!(sum, 0, "{key}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_in_a_dark_zone_stops_a_restore_before_it_closes_anything() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let ada = cluster.client_at("z0-s0").await.partition("local", "ada");
    ada.put("gold", "old").await.unwrap();
    let (far, first) = (cluster.client_at("z2-s0").await, Transaction::new().put("map", ""));
    far.issue("local", Duration::from_secs(3600), first).birth_zone("z2").await.unwrap();
    let backup = cluster.back_up("local", "");
    ada.put("gold", "new").await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("restore {backup} --overwrite --accept-loss");
    // Until the directory has new leaders, it cannot even list the partitions.
    until("the restore fails on the match", || {
        let output = cluster.operator_for(&restore, Duration::from_secs(3)).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("~z2~3600000~")
    });
    assert_eq!(text(&ada, "gold").await, Some("new".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newer_partition_that_may_have_traded_is_not_deleted_unasked() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let client = cluster.client().await;
    let (shop, carl) = (client.partition("other", "shop"), client.partition("local", "carl"));
    client.partition("local", "ada").put("hat", "").await.unwrap();
    shop.put("sword", "rare").await.unwrap();
    let restore = format!("restore {} --overwrite --delete-others", cluster.back_up("local", ""));
    give(&shop, &carl).await;
    cluster.refused(&restore, "would go back: local/carl");
    assert_eq!(text(&carl, "sword").await, Some("rare".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_giver_that_another_restore_closed_or_that_a_copy_deleted_does_not_return_unasked() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    client.partition("local", "ada").put("sword", "rare").await.unwrap();
    let backup = cluster.back_up("local", "");
    cluster.run(&format!("restore {backup} --into copy --partition ada"));
    for keyspace in ["local", "copy"] {
        give(&client.partition(keyspace, "ada"), &client.partition(keyspace, "zed")).await;
    }
    client.partition("copy", "ada").delete_partition().await.unwrap();
    cluster.refused(&format!("restore {backup} --into copy"), "would go back: copy/ada");

    let closing = RestorePartitionRequest {
        keyspace: "local".into(),
        partition: "ada".into(),
        site: "z0-s0".into(),
        replaces: Replaces::Anything.into(),
        guard: edgeward_client::api::restore_partition_request::Guard::None.into(),
        ..Default::default()
    };
    client.cluster(None).await.unwrap().restore_partition(closing).await.unwrap();
    let restore = format!("restore {backup} --overwrite --partition ada");
    cluster.refused(&restore, "would go back: local/ada");
}

/// Both have a hat, and Bob has the sword.
async fn ada_and_bob(cluster: &TestCluster, keyspaces: [&str; 2]) -> [Partition; 2] {
    let client = cluster.client().await;
    let (ada, bob) = (client.partition(keyspaces[0], "ada"), client.partition(keyspaces[1], "bob"));
    for (partition, key) in [(&ada, "hat"), (&bob, "hat"), (&bob, "sword")] {
        partition.put(key, "rare").await.unwrap();
    }
    [ada, bob]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_an_earlier_run_loaded_stays() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, bob] = ada_and_bob(&cluster, ["local"; 2]).await;
    let first = format!("restore {} --overwrite --partition ada", cluster.back_up("local", ""));
    cluster.run(&first);
    give(&bob, &ada).await;
    let both = format!("{first} --partition bob");
    cluster.refused(&both, "would not: local/ada");
    assert_eq!(text(&bob, "sword").await, None);
    ada.delete_partition().await.unwrap();
    cluster.refused(&both, "would not: local/ada");
    assert_eq!(cluster.run(&format!("{both} --label again"))["loaded"], 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_run_overwrites_the_rest_only_if_what_the_first_loaded_is_unchanged() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, bob] = ada_and_bob(&cluster, ["local"; 2]).await;
    let restore = format!("restore {}", cluster.back_up("local", ""));
    ada.delete_partition().await.unwrap();
    assert_eq!(printed(&cluster.operator(&restore).output().unwrap(), 4)["loaded"], 1);
    give(&bob, &ada).await;
    cluster.refused(&format!("{restore} --overwrite"), "would not: local/ada");
    give(&ada, &bob).await;
    assert_eq!(cluster.run(&format!("{restore} --overwrite"))["loaded"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_may_have_traded_with_another_keyspace_is_not_replaced_unasked() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, _] = ada_and_bob(&cluster, ["local"; 2]).await;
    let restore = format!("restore {} --overwrite --into live", cluster.back_up("local", ""));
    cluster.run(&restore);
    give(&ada.client().partition("live", "bob"), &ada).await;
    assert_eq!(cluster.run(&restore)["done_before"], 2);
    cluster.refused(&format!("{restore} --label again"), "would not: all of local");
}

/// Returns the commands that restore `guilds` and `local`.
fn take_cut(cluster: &TestCluster) -> [String; 2] {
    let output = cluster.operator("backup create guilds local --to backups").output().unwrap();
    let mut cut = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>();
    let restore =
        |()| format!("restore {}", cut.next().unwrap().unwrap()["backup"].as_str().unwrap());
    [(); 2].map(restore)
}

/// Bob gives his sword to a newer name in Ada's keyspace. Returns the commands that restore her keyspace and his.
async fn trade_after_a_cut(cluster: &TestCluster) -> ([String; 2], [Partition; 2]) {
    cluster.run("keyspace create guilds");
    let [ada, bob] = ada_and_bob(cluster, ["guilds", "local"]).await;
    let restores = take_cut(cluster);
    let newer = ada.client().partition("guilds", "newer");
    give(&bob, &ada).await;
    give(&ada, &newer).await;
    ada.put("fee", "1").await.unwrap();
    (restores, [bob, newer])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_the_same_command_leaves_alone_in_the_rest_of_a_cut_stays() {
    let cluster = TestCluster::running(1, &[]);
    let ([guilds, local], [bob, newer]) = trade_after_a_cut(&cluster).await;
    cluster.refused(&format!("{local} --overwrite"), "would not: guilds/newer");
    bob.delete_partition().await.unwrap();
    cluster.refused(&local, "would not: guilds/newer, guilds/ada");
    for restore in [&local, &guilds] {
        cluster.run(&format!("{restore} --overwrite --delete-others"));
    }
    assert_eq!(
        [text(&bob, "sword").await, text(&newer, "sword").await],
        [Some("rare".into()), None]
    );
    for restore in [&local, &guilds] {
        assert_eq!(cluster.run(&format!("{restore} --overwrite"))["loaded"], 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_an_earlier_run_loaded_in_the_rest_of_a_cut_stays() {
    for first in ["", "--overwrite --delete-others"] {
        let cluster = TestCluster::running(1, &[]);
        cluster.run("keyspace create guilds");
        let [ada, bob] = ada_and_bob(&cluster, ["guilds", "local"]).await;
        let [guilds, local] = take_cut(&cluster);
        ada.delete_partition().await.unwrap();
        cluster.run(&format!("{guilds} {first}"));
        give(&bob, &ada).await;
        let second = format!("{local} {}", if first.is_empty() { "--overwrite" } else { first });
        cluster.refused(&second, "would not: guilds/ada");
        ada.delete_partition().await.unwrap();
        cluster.refused(&second, "would not: guilds/ada");
        assert_eq!(text(&bob, "sword").await, None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_item_that_one_run_delivers_does_not_stop_the_rest_of_its_cut() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create guilds");
    let [ada, bob] = ada_and_bob(&cluster, ["guilds", "local"]).await;
    for (holder, is_parcel, keyspace, partition) in
        [(&ada, false, "local", "bob"), (&bob, true, "guilds", "ada")]
    {
        let (keyspace, partition, key) = (keyspace.into(), partition.into(), "ring".into());
        let record = TransferRecord { keyspace, partition, key, ..Default::default() };
        let item = TransferKey { id: "the-id".into(), is_parcel }.item(&record);
        holder.put(item.key, item.value).await.unwrap();
    }
    let cut = take_cut(&cluster);
    for flags in ["--overwrite", "--overwrite --delete-others"] {
        give(&bob, &ada).await;
        for restore in &cut {
            cluster.run(&format!("{restore} {flags}"));
            assert!(text(&ada, "ring").await.is_some());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeat_needs_no_flag_whatever_clients_have_done_to_what_was_loaded() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    ada_and_bob(&cluster, ["game"; 2]).await;
    let game = issue(&client, "game", HOUR).await;
    issue(&client, "game", Duration::from_secs(10)).await;
    let restore = format!("restore {} --overwrite --into", cluster.back_up("game", ""));
    for keyspace in ["game", "copy"] {
        cluster.run(&format!("{restore} {keyspace}"));
        let [ada, bob] = ["ada", "bob"].map(|it| client.partition(keyspace, it));
        give(&bob, &ada).await;
        for partition in [bob, client.partition(keyspace, game.name().clone())] {
            partition.delete_partition().await.unwrap();
        }
        let list = format!("ls {keyspace}");
        until("they retire", || super::names(&cluster.run(&list)["entries"]) == ["ada"]);
        assert_eq!(cluster.run(&format!("{restore} {keyspace}"))["loaded"], 0);
    }
}

mod known_issues {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_cut_whose_keyspaces_are_restored_with_different_flags_doubles_an_item() {
        let cluster = TestCluster::running(1, &[]);
        let ([guilds, local], owners) = trade_after_a_cut(&cluster).await;
        cluster.run(&format!("{local} --overwrite --delete-others"));
        cluster.operator(&format!("{guilds} --overwrite")).output().unwrap();
        for owner in owners {
            assert!(text(&owner, "sword").await.is_some(), "it exists once: the bug is fixed");
        }
    }
}
