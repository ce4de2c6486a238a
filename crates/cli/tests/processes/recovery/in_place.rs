//! Restores beside partitions that stay in use, and that may have traded since the backup.

use std::cell::Cell;
use std::process::Stdio;
use std::time::Duration;

use edgeward_client::api::ExportPartitionRequest;
use edgeward_client::{Partition, Reason, Transaction};
use futures_util::future::{join_all, try_join_all};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::backup::make_large;
use super::issued::{HOUR, issue, refusal};
use super::repeats::kill_half_way;
use super::{names, printed, text};
use crate::support::{TestCluster, until};

pub(super) async fn give(from: &Partition, to: &Partition) {
    let give = Transaction::new().if_exists("sword").delete("sword");
    let trade = from.client().trade([(from, give), (to, Transaction::new().put("sword", "rare"))]);
    assert!(trade.await.unwrap().applied);
}

/// Those of them that have a sword.
pub(super) async fn armed(partitions: &[&Partition]) -> Vec<String> {
    let mut names = Vec::new();
    for it in partitions {
        names.extend(text(it, "sword").await.map(|_| it.name().escape_ascii().to_string()));
    }
    names
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_has_traded_goes_back_only_if_asked_and_its_partners_are_named() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let client = cluster.client().await;
    let [ada, bob, eve] = ["ada", "bob", "eve"].map(|it| client.partition("local", it));
    eve.put("sword", "rare").await.unwrap();
    give(&eve, &ada).await;
    bob.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    let restore = |flags| format!("restore {backup} {flags}");
    give(&ada, &bob).await;
    eve.put("gold", "1").await.unwrap();
    let [of_ada, of_bob] = [("ada", "bob"), ("bob", "ada")].map(|(it, with)| {
        format!("local/{it} differs from its backup by trades with local/{with}")
    });
    assert_eq!(cluster.risks(&restore("--overwrite --partition ada")), [&*of_ada]);
    assert_eq!(cluster.risks(&restore("--overwrite")), [&*of_ada, &of_bob]);
    assert_eq!(cluster.risks(&restore("")), [&*of_ada], "only she is empty");
    ada.delete_partition().await.unwrap();
    assert_eq!(cluster.risks(&restore("")), [&*of_ada]);
    assert_eq!(text(&eve, "gold").await.unwrap(), "1");

    assert_eq!(cluster.run(&restore("--overwrite --partition eve"))["loaded"], 1);
    assert_eq!(text(&eve, "gold").await, None);
    let bank = client.partition("other", "bank");
    give(&bob, &bank).await;
    let accepted = restore("--overwrite --partition bob --accept-loss");
    let output = cluster.operator(&accepted).output().unwrap();
    assert_eq!(printed(&output, 0)["loaded"], 1);
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("local/ada, other/bank"),
        "{output:?}"
    );
    assert_eq!(armed(&[&ada, &bob, &eve, &bank]).await, ["bank"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_trades_with_a_new_name_while_the_restore_runs_is_left_alone() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let all = Vec::from_iter((0..300).map(|it| client.partition("local", format!("p{it}"))));
    let fill = |key| try_join_all(all.iter().map(move |it| it.put(key, "rare").into_future()));
    fill("sword").await.unwrap();
    let restore = format!("restore {} --overwrite", cluster.back_up("local", ""));
    fill("later").await.unwrap();
    let mut slowly = cluster.operator(&format!("{restore} --parallel 1 --rate 1"));
    let restoring = slowly.stdout(Stdio::piped()).spawn().unwrap();
    let (pid, later) =
        (Pid::from_child(&restoring), || join_all(all.iter().map(|it| text(it, "later"))));
    // It stands still while the partitions are read, so it cannot pass by unseen.
    let due = loop {
        kill_process(pid, Signal::STOP).unwrap();
        let due =
            Vec::from_iter(all.iter().zip(later().await).filter_map(|(it, key)| key.and(Some(it))));
        if due.len() < all.len() {
            break due;
        }
        kill_process(pid, Signal::CONT).unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    // One of them may have its part on the way.
    let newer = ["newer-0", "newer-1"].map(|it| client.partition("local", it));
    for (giver, taker) in due.iter().zip(&newer) {
        give(giver, taker).await;
    }
    kill_process(pid, Signal::CONT).unwrap();
    let traded = printed(&restoring.wait_with_output().unwrap(), 4)["traded"].take();
    assert_eq!(armed(&[due[0], due[1], &newer[0], &newer[1]]).await, ["newer-0", "newer-1"]);
    assert_eq!(printed(&cluster.operator(&restore).output().unwrap(), 3)["traded"], traded);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_giver_that_has_retired_does_not_return_unasked() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create copy --result-ttl 5s");
    let client = cluster.client().await;
    client.partition("local", "ada").put("sword", "rare").await.unwrap();
    let restore = format!("restore {} --into copy", cluster.back_up("local", ""));
    cluster.run(&restore);
    let [ada, zed] = ["ada", "zed"].map(|it| client.partition("copy", it));
    give(&ada, &zed).await;
    ada.delete_partition().await.unwrap();
    until("she retires", || names(&cluster.run("ls copy")["entries"]) == ["zed"]);
    let risk = "copy/ada may not have made the same trades as its backup";
    assert_eq!(cluster.risks(&format!("{restore} --label again")), [risk]);
    assert_eq!(armed(&[&ada, &zed]).await, ["zed"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_giver_that_a_whole_restore_has_left_out_does_not_return_unasked() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("sword", "rare").await.unwrap();
    let restore = format!("restore {} --overwrite", cluster.back_up("local", ""));
    give(&ada, &bob).await;
    ada.delete_partition().await.unwrap();
    cluster.run(&format!("restore {} --overwrite --delete-others", cluster.back_up("local", "")));

    assert_eq!(cluster.risks(&restore).len(), 1);
    ada.put("gold", "1").await.unwrap();
    assert_eq!(cluster.risks(&restore).len(), 1, "nor does she once her name is used again");
    assert_eq!(armed(&[&ada, &bob]).await, ["bob"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_finished_match_stays_finished_whatever_the_flags() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let [retired, ended, live] = [(); 3].map(|()| issue(&client, "game", HOUR));
    let (retired, ended, live) = tokio::join!(retired, ended, live);
    let restore = format!("restore {} --overwrite", cluster.back_up("game", ""));
    retired.delete_partition().await.unwrap();
    until("it retires", || names(&cluster.run("ls game")["entries"]).len() == 2);
    ended.delete_partition().await.unwrap();
    for flags in ["", "--accept-loss --label again"] {
        live.transact(Transaction::new().add("gold", 1)).await.unwrap();
        let restored = cluster.run(&format!("{restore} {flags}"));
        assert_eq!([&restored["loaded"], &restored["finished"]], [1, 2]);
        assert_eq!([refusal(&retired).await, refusal(&ended).await], [Reason::Finished; 2]);
        assert_eq!(text(&live, "gold").await.unwrap(), "1");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_run_opens_what_the_first_left_half_loaded_although_others_have_traded() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob, world] = ["ada", "bob", "world"].map(|it| client.partition("local", it));
    make_large(&world).await;
    ada.put("sword", "rare").await.unwrap();
    let restore = format!("restore {} --partition world --overwrite", cluster.back_up("local", ""));
    kill_half_way(&cluster, &restore, &world).await;
    give(&ada, &bob).await;
    let resumed =
        printed(&cluster.operator(&format!("{restore} --partition ada")).output().unwrap(), 4);
    assert_eq!([&resumed["loaded"], &resumed["traded"]], [&json!(1), &json!(["ada"])]);
    assert_eq!(armed(&[&ada, &bob, &world]).await, ["bob"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_trades_gives_each_partition_the_sum_that_it_had_with_those_keys() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let pair =
        |keyspace, it| ["a", "z"].map(|end| client.partition(keyspace, format!("{end}-{it}")));
    let state = async |it: &Partition| {
        let (keyspace, partition) = (it.keyspace().into(), it.name().clone());
        let request = ExportPartitionRequest { keyspace, partition, ..Default::default() };
        let page = client.ask(request, async |mut it, page| it.export_partition(page).await);
        let page = page.await.unwrap();
        (page.items[0].value.clone(), page.summary.unwrap().trades.unwrap().sum)
    };
    let (is_over, begun) = (Cell::new(false), Cell::new(0));
    let trade = async |number| {
        let ([payer, payee], mut states) = (pair("local", number), Vec::new());
        while !is_over.get() {
            let count = || Transaction::new().add("trades", 1);
            client.trade([(&payer, count()), (&payee, count())]).await.unwrap();
            begun.set(begun.get() + usize::from(states.is_empty()));
            states.push([state(&payer).await, state(&payee).await]);
        }
        states
    };
    let back_up = async {
        while begun.get() < 8 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let mut command = cluster.operator("backup create local --to backups --parallel 1");
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await;
        is_over.set(true);
        printed(&output.unwrap(), 0)
    };
    let (backup, states) = tokio::join!(back_up, join_all((0..8).map(&trade)));
    assert!(backup["manifest"]["amendments"].is_array(), "no image was rolled forward");
    cluster.run(&format!("restore {} --into copy", backup["backup"].as_str().unwrap()));
    for (number, states) in states.iter().enumerate() {
        let [payer, payee] = pair("copy", number);
        assert!(states.contains(&[state(&payer).await, state(&payee).await]), "pair {number}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_goes_back_without_a_later_pin_but_only_once() {
    let cluster = TestCluster::running(1, &[]);
    let ada = cluster.client().await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let restore = format!("restore {} --overwrite --partition ada", cluster.back_up("local", ""));
    for stays in [false, true] {
        ada.pin("z0-s0").await.unwrap();
        cluster.run(&restore);
        assert_eq!(ada.locate().await.unwrap().pinned.is_some(), stays);
    }
}
