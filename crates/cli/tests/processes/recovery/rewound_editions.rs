//! Which editions and keyspaces a rewind takes, and what it makes of names and clusters that are not there to ask.

use std::fs;

use edgeward_backup::timestamp;
use edgeward_client::Transaction;

use super::in_place::{armed, give};
use super::rewind::quiet_moment;
use super::rewind_breaks::rewind;
use super::text;
use crate::support::{TestCluster, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moment_between_the_seals_of_two_keyspaces_has_both_on_one_side() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create bank");
    let client = cluster.client().await;
    let (ada, vault) = (client.partition("local", "ada"), client.partition("bank", "vault"));
    ada.put("sword", "rare").await.unwrap();
    vault.put("gold", "1").await.unwrap();
    let (_recorder, backup) = cluster.follow_all(&["local", "bank"]);
    give(&ada, &vault).await;
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    let first_seal = |name: &str| {
        let has = |event: &str| cluster.history(name).into_iter().find(|it| it["event"] == event);
        until("the recorder has the new edition", || has("state").is_some());
        has("replaced").unwrap()["time_ms"].as_u64().unwrap()
    };
    let seals = ["local/ada", "bank/vault"].map(first_seal);
    cluster.run(&rewind(&timestamp(seals[0].min(seals[1]))));
    // The one that was not sealed could still have confirmed a write.
    assert_eq!(armed(&[&ada, &vault]).await, [if seals[0] == seals[1] { "ada" } else { "vault" }]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyspace_with_no_partitions_keeps_no_rewind_from_being_repeated() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create unused");
    let (client, mut times) = (cluster.client().await, Vec::new());
    let (ada, bob) = (client.partition("local", "ada"), client.partition("unused", "bob"));
    let (_recorder, _) = cluster.follow_all(&["local", "unused"]);
    for gold in ["1", "2"] {
        ada.put("gold", gold).await.unwrap();
        times.push(quiet_moment().await);
    }
    ada.put("gold", "3").await.unwrap();
    for (time, gold) in [(&times[1], "2"), (&times[1], "2"), (&times[0], "1")] {
        cluster.run(&rewind(time));
        assert_eq!(text(&ada, "gold").await.unwrap(), gold);
    }
    until("the recorder has her keys", || {
        cluster.history("local/ada").last().is_some_and(|it| it["items"][0]["value"] == "1")
    });
    bob.put("gold", "4").await.unwrap();
    let later = quiet_moment().await;
    for (time, gold) in [(&times[1], None), (&later, Some("4".into()))] {
        cluster.run(&format!("{} --label again", rewind(time)));
        assert_eq!(text(&bob, "gold").await, gold);
    }
}

fn drop_season(cluster: &TestCluster) {
    let listed = cluster.run("keyspace list");
    let season = listed["keyspaces"].as_array().unwrap().iter().find(|it| it["name"] == "season");
    if let Some(group) = season.unwrap()["feed"]["groups"][0].as_str() {
        cluster.run(&format!("keyspace alter season --no-feed {group}"));
    }
    cluster.run("keyspace drop season --confirm season");
}

/// The keyspace `season` gives its sword away after the moment, and is dropped. It is followed if it is among `followed`.
async fn drop_a_season(followed: &[&str]) -> (TestCluster, String, impl Sized + use<>) {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create season --result-ttl 5s");
    let client = cluster.client().await;
    let (ada, chest) = (client.partition("local", "ada"), client.partition("season", "chest"));
    ada.put("gold", "1").await.unwrap();
    chest.put("sword", "rare").await.unwrap();
    let (recorder, _) = cluster.follow_all(followed);
    let moment = quiet_moment().await;
    give(&chest, &ada).await;
    if followed.contains(&"season") {
        until("the recorder has the trade", || cluster.history("season/chest").len() == 1);
    }
    drop(recorder);
    let (recorder, _) = cluster.follow_all(&["local"]);
    drop_season(&cluster);
    (cluster, moment, recorder)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyspace_that_has_been_dropped_since_comes_back() {
    let (cluster, moment, _recorder) = drop_a_season(&["local", "season"]).await;
    // Its recorder may have been stopped before it noted how far it had come.
    cluster.run(&format!("{} --accept-loss", rewind(&moment)));
    let client = cluster.client().await;
    let (ada, chest) = (client.partition("local", "ada"), client.partition("season", "chest"));
    assert_eq!(armed(&[&ada, &chest]).await, ["chest"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_that_was_not_followed_and_has_traded_since_is_a_doubt() {
    let (cluster, moment, _recorder) = drop_a_season(&["local"]).await;
    let risks = cluster.risks(&rewind(&moment));
    assert!(risks.iter().any(|it| it.contains("keyspace season has traded since")), "{risks:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_that_was_dropped_unrecorded_is_a_doubt_even_if_its_name_is_used_again() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create season --result-ttl 3s");
    cluster.run("put local/ada gold 1");
    let (recorder, _) = cluster.follow_all(&["local", "season"]);
    drop(recorder);
    let (_recorder, _) = cluster.follow_all(&["local"]);
    cluster.run("put season/chest gold 100");
    let moment = quiet_moment().await;
    drop_season(&cluster);
    for _ in 0..2 {
        let risks = cluster.risks(&rewind(&moment));
        assert!(risks.iter().any(|it| it.contains("the recorder of season")), "{risks:?}");
        cluster.run("keyspace create season");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trade_that_has_tested_a_name_with_no_partition_is_no_doubt() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob, bans] = ["ada", "bob", "bans"].map(|it| client.partition("local", it));
    ada.put("sword", "rare").await.unwrap();
    // Its versions begin far above zero from then on.
    cluster.run(&format!("restore {} --overwrite --delete-others", cluster.back_up("local", "")));
    fs::remove_dir_all(cluster.folder().join("backups")).unwrap();
    let (_recorder, _) = cluster.follow_all(&["local"]);
    let parts = [
        (&ada, Transaction::new().delete("sword")),
        (&bob, Transaction::new().put("sword", "rare")),
        (&bans, Transaction::new().if_absent("ada")),
    ];
    assert!(client.trade(parts).await.unwrap().applied);
    let moment = quiet_moment().await;
    give(&bob, &ada).await;
    cluster.run(&rewind(&moment));
    assert_eq!(armed(&[&ada, &bob]).await, ["bob"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_is_filled_as_of_a_moment_that_the_recorder_had_passed() {
    let (old, new) = (TestCluster::running(1, &[]), TestCluster::running(1, &[]));
    let client = old.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    ada.put("sword", "rare").await.unwrap();
    let (recorder, _) = old.follow_all(&["local"]);
    give(&ada, &bob).await;
    let moment = quiet_moment().await;
    old.until_noted_as_passed(&moment);
    drop((recorder, client));
    fs::rename(old.folder().join("backups"), new.folder().join("backups")).unwrap();
    new.run(&format!("restore backups --as-of {moment}"));
    let client = new.client().await;
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    assert_eq!(armed(&[&ada, &bob]).await, ["bob"]);
}
