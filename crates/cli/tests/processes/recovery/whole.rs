//! Restores that take a whole cut back at one moment, while its clients go on.

use std::cell::Cell;
use std::fs;
use std::process::{Child, Stdio};
use std::time::Duration;

use edgeward_client::{Partition, Transaction};
use edgeward_topology::NodeId;
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};

use super::backup::make_large;
use super::in_place::{armed, give};
use super::issued::{HOUR, issue};
use super::{printed, text};
use crate::support::{TestCluster, until};
use crate::tickets::Ticketed;

pub(super) const WHOLE: &str = "--overwrite --delete-others";

/// Ada is in `guilds` and Bob in `local`. Both have a hat, and he has the sword.
async fn ada_and_bob(cluster: &TestCluster) -> [Partition; 2] {
    cluster.run("keyspace create guilds");
    let client = cluster.client().await;
    let (ada, bob) = (client.partition("guilds", "ada"), client.partition("local", "bob"));
    for (partition, key) in [(&ada, "hat"), (&bob, "hat"), (&bob, "sword")] {
        partition.put(key, "rare").await.unwrap();
    }
    [ada, bob]
}

/// The paths of the backups of `guilds` and of `local`.
fn take_cut(cluster: &TestCluster) -> [String; 2] {
    let words = format!("backup create guilds local --to {}/backups", cluster.folder().display());
    let output = cluster.operator(&words).output().unwrap();
    let mut cut = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>();
    [(); 2].map(|()| cut.next().unwrap().unwrap()["backup"].as_str().unwrap().into())
}

/// Starts a slow restore, and pauses it as soon as a node has logged one more of its parts.
pub(super) fn pause_in_load(cluster: &TestCluster, restore: &str) -> Child {
    let log = |node: &NodeId| fs::read_to_string(cluster.log_path(*node)).unwrap();
    let parts =
        || cluster.nodes().iter().map(|it| log(it).matches("restore partition").count()).sum();
    let (before, mut slowly): (usize, _) =
        (parts(), cluster.operator(&format!("{restore} --rate 1")));
    let restoring = slowly.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    until("its first part", || parts() > before);
    kill_process(Pid::from_child(&restoring), Signal::STOP).unwrap();
    restoring
}

/// Returns its exit code, and what it has said on standard error.
pub(super) fn resume(restoring: Child) -> (i32, String) {
    kill_process(Pid::from_child(&restoring), Signal::CONT).unwrap();
    let output = restoring.wait_with_output().unwrap();
    (output.status.code().unwrap(), String::from_utf8_lossy(&output.stderr).into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_goes_back_while_clients_trade_across_its_keyspaces_and_with_new_names() {
    let cluster = TestCluster::running(2, &[]);
    ada_and_bob(&cluster).await;
    let clients = [cluster.client_at("z0-s0").await, cluster.client_at("z1-s0").await];
    let player = |number: usize| {
        clients[number % 2].partition(["guilds", "local"][number / 2 % 2], format!("p{number}"))
    };
    let (is_over, traded) = (Cell::new(false), Cell::new(0));
    let trade = async |number: usize| {
        let add = |delta| Transaction::new().add(format!("gold{number}"), delta);
        while !is_over.get() {
            let all = [number, (number + 5) % 12, 12 + traded.get() / 8].map(player);
            let parts = [(&all[0], add(-3)), (&all[1], add(1)), (&all[2], add(2))];
            match all[0].client().trade(parts).timeout(Duration::from_secs(2)).await {
                Ok(_) => traded.set(traded.get() + 1),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let more_trades = async || {
        let goal = traded.get() + 50;
        while traded.get() < goal {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let run = async |words: String| {
        let mut command = cluster.operator(&words);
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await;
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        Vec::from_iter(
            output
                .unwrap()
                .stdout
                .split(|it| *it == b'\n')
                .flat_map(serde_json::from_slice::<Json>),
        )
    };
    let restore = async {
        more_trades().await;
        let cut = run("backup create guilds local --to backups".into()).await;
        for label in 0..3 {
            more_trades().await;
            let restore = |it: &Json| {
                format!("restore {} {WHOLE} --label {label}", it["backup"].as_str().unwrap())
            };
            let first = run(restore(&cut[label % 2])).await.remove(0);
            let second = run(restore(&cut[1 - label % 2])).await.remove(0);
            assert_eq!(first["published"].as_array().unwrap().len(), 2);
            assert_eq!(
                [&second["published"], &second["done_before"]],
                [&first["published"], &first["loaded"]]
            );
        }
        more_trades().await;
        is_over.set(true);
    };
    tokio::join!(join_all((0..12).map(&trade)), restore);
    let mut sums = [0; 12];
    for number in 0..=12 + traded.get() / 8 {
        for item in player(number).scan("gold").await.unwrap().items {
            let parse = |bytes: &[u8]| str::from_utf8(bytes).unwrap().parse::<i64>().unwrap();
            sums[parse(&item.key[4..]) as usize] += parse(&item.value);
        }
    }
    assert_eq!(sums, [0; 12]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_part_of_a_cut_goes_back_alone_unasked_and_the_old_editions_can_be_had_back() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, bob] = ada_and_bob(&cluster).await;
    let [guilds, local] = take_cut(&cluster);
    let newer = ada.client().partition("guilds", "newer");
    give(&bob, &ada).await;
    give(&ada, &newer).await;
    let outside = "the keyspace guilds does not go back, and may have traded since the backup";
    assert_eq!(cluster.risks(&format!("restore {local} {WHOLE} --into local")), [outside]);
    cluster.refused(&format!("restore {local} --overwrite"), "trades with guilds/ada");
    let away = cluster.folder().join("away");
    fs::rename(&guilds, &away).unwrap();
    cluster.refused(&format!("restore {local} {WHOLE}"), "part of the cut cannot be had");
    fs::rename(&away, &guilds).unwrap();

    let restored = cluster.run(&format!("restore {local} {WHOLE}"));
    assert_eq!(restored["replaced"], json!(["guilds@0", "local@0"]));
    assert_eq!(cluster.run(&format!("restore {guilds} --overwrite"))["loaded"], 1);
    assert_eq!(armed(&[&ada, &bob, &newer]).await, ["bob"]);

    let old = cluster.run_to_last("backup create guilds@0 local@0 --to old");
    assert_eq!(old["manifest"]["edition"], "local@0");
    cluster.run(&format!("restore {} {WHOLE}", old["backup"].as_str().unwrap()));
    assert_eq!(armed(&[&ada, &bob, &newer]).await, ["newer"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyspace_outside_the_cut_stops_it_even_if_it_is_first_used_during_the_load() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, bob] = ada_and_bob(&cluster).await;
    make_large(&ada).await;
    let [guilds, local] = take_cut(&cluster);
    let restoring = pause_in_load(&cluster, &format!("restore {local} {WHOLE}"));
    cluster.run("keyspace create shops");
    let shop = ada.client().partition("shops", "shop");
    give(&bob, &shop).await;
    let (code, said) = resume(restoring);
    assert!(code == 4 && said.contains("the keyspace shops does not go back"), "{said}");
    assert_eq!(armed(&[&bob, &shop]).await, ["shop"]);

    let token = "token create narrow --access admin --keyspace local --keyspace guilds";
    let token = cluster.run(token)["secret"].as_str().unwrap().to_owned();
    let narrow = format!("restore {guilds} {WHOLE} --token {token}");
    cluster.refused(&narrow, "that your token may not read");
    cluster.run(&format!("{narrow} --accept-loss"));
    assert_eq!(armed(&[&bob, &shop]).await, ["bob", "shop"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_may_have_traded_with_another_keyspace_is_not_replaced_unasked() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, _] = ada_and_bob(&cluster).await;
    let restore = format!("restore {} --overwrite --into live", cluster.back_up("local", ""));
    cluster.run(&restore);
    give(&ada.client().partition("live", "bob"), &ada).await;
    assert_eq!(cluster.run(&restore)["done_before"], 1);
    cluster.refused(&format!("{restore} --label again"), "trades with guilds/ada");
    cluster.refused(&format!("{restore} --delete-others"), "the keyspace guilds does not go back");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_item_that_a_restore_has_delivered_is_not_taken_back_by_another() {
    let cluster = TestCluster::running(1, &[]);
    let [ada, bob] = ada_and_bob(&cluster).await;
    bob.begin_with_ticket(bob.get("sword").await.unwrap().item.unwrap(), &ada, "sword").await;
    let cut = take_cut(&cluster);
    for label in ["first", "second"] {
        cluster.run(&format!("restore {} {WHOLE} --label {label}", cut[0]));
        assert_eq!(armed(&[&ada, &bob]).await, ["ada"]);
        assert!(bob.unfinished_transfers().await.unwrap().is_empty());
        for (backup, half) in cut.iter().zip(["ticket", "parcel"]) {
            cluster
                .refused(&format!("restore {backup} --overwrite"), &format!("has the {half} of"));
        }
        give(&ada, &bob).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_see_nothing_of_a_load_and_no_later_run_undoes_their_writes() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let (game, zoe) = (issue(&client, "game", HOUR).await, client.partition("game", "zoe"));
    make_large(&game).await;
    let restore = format!("restore {} {WHOLE}", cluster.back_up("game", ""));
    let mut killed = pause_in_load(&cluster, &restore);
    killed.kill().unwrap();
    killed.wait().unwrap();
    let stalled = pause_in_load(&cluster, &restore);
    for partition in [&game, &zoe] {
        partition.put("gold", "2").await.unwrap();
    }
    assert_eq!(cluster.run(&restore)["loaded"], 1);
    assert_eq!([text(&game, "gold").await, text(&zoe, "gold").await], [Some("1".into()), None]);

    zoe.put("gold", "3").await.unwrap();
    game.delete_partition().await.unwrap();
    let has_retired = || super::names(&cluster.run("ls game")["entries"]) == ["zoe"];
    until("it retires", has_retired);
    assert_eq!(resume(stalled), (0, String::new()));
    assert_eq!(cluster.run(&restore)["done_before"], 1);
    assert!(has_retired());
    assert_eq!(text(&zoe, "gold").await.unwrap(), "3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_takes_a_whole_cut_unless_a_client_writes_to_it_first() {
    let [old, new] = [(); 2].map(|()| TestCluster::running(1, &[]));
    let [ada, bob] = ada_and_bob(&old).await;
    make_large(&ada).await;
    let [_, local] = take_cut(&old);
    let seen = bob.client().partition("local", "early").put("gold", "1").await.unwrap().version;

    let (client, restore) = (new.client().await, format!("restore {local}"));
    let restoring = pause_in_load(&new, &restore);
    let [ada, bob, early] = [("guilds", "ada"), ("local", "bob"), ("local", "early")]
        .map(|it| client.partition(it.0, it.1));
    early.put("gold", "2").await.unwrap();
    let (code, said) = resume(restoring);
    assert!(code == 4 && said.contains("have begun to use"), "{said}");
    assert_eq!([text(&early, "gold").await, text(&bob, "hat").await], [Some("2".into()), None]);

    assert_eq!(new.run(&format!("{restore} {WHOLE}"))["loaded"], 2);
    assert!(text(&ada, "hat").await.is_some());
    let version = early.put("gold", "3").await.unwrap().version;
    assert!(version > seen + 1, "version {version} is used again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_needs_no_dead_node_and_seals_nothing_until_a_dark_zone_is_given_up() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let (near, far) = (cluster.client_at("z0-s0").await, cluster.client_at("z2-s0").await);
    let (ada, zed) = (near.partition("local", "ada"), far.partition("local", "zed"));
    ada.put("gold", "old").await.unwrap();
    let backup = cluster.back_up("local", "");
    let restore = format!("restore {backup} {WHOLE}");
    let dead = ["z0", "z1", "z2"].map(|zone| cluster.zone(zone)[1]);
    zed.put("gold", "1").await.unwrap();
    dead.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.run(&format!("{restore} --label first"));
    assert_eq!(text(&zed, "gold").await, None);

    cluster.start_and_wait();
    zed.put("gold", "1").await.unwrap();
    issue(&far, "local", HOUR).await;
    ada.put("gold", "new").await.unwrap();
    crate::clients::until_well(&cluster);
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    // Until the directory has new leaders, it cannot even load.
    until("the restore fails on the dark zone", || {
        let output = cluster.operator_for(&restore, Duration::from_secs(3)).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("not every partition answers")
    });
    assert_eq!(text(&ada, "gold").await.unwrap(), "new");
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2 --empty-if-missing"));
    cluster.run(&restore);
    assert_eq!(text(&ada, "gold").await.unwrap(), "old");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn below_level_4_a_backup_has_the_older_format_and_its_restore_waits_for_finalize() {
    let cluster = TestCluster::running(1, &["--pretend-level", "3"]);
    cluster.run("put local/ada gold 1");
    let backup =
        printed(&cluster.operator("backup create local --to backups").output().unwrap(), 0);
    assert_eq!(backup["manifest"]["format"], 5);
    for flags in ["--overwrite", WHOLE, "--into copy"] {
        cluster.refused(
            &format!("restore {} {flags}", backup["backup"].as_str().unwrap()),
            "finalize",
        );
    }
}
