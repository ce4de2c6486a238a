//! `edgeward erase`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use edgeward_backup::unix_ms;
use edgeward_client::{Reason, RequestId, Transaction};
use edgeward_link::{Cut, Rules};
use rand::prelude::*;

use super::issued::{HOUR, issue};
use super::rewind::quiet_moment;
use super::text;
use crate::clients::run;
use crate::support::{PATIENCE, TestCluster, until};

/// Any sixteen bytes of it tell it from others, and no compression hides them.
fn secret(seed: u64, size: usize) -> String {
    let letters = StdRng::seed_from_u64(seed).sample_iter(rand::distr::Alphanumeric);
    letters.take(size).map(char::from).collect()
}

/// The files below a folder that have the beginning or the end of the secret.
fn holders(path: &Path, secret: &str) -> Vec<PathBuf> {
    let (head, tail) = (&secret.as_bytes()[..16], &secret.as_bytes()[secret.len() - 16..]);
    let has_it = |bytes: Vec<u8>| bytes.windows(16).any(|it| it == head || it == tail);
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|it| holders(&it.path(), secret)).collect(),
        Err(_) => Vec::from_iter(std::fs::read(path).is_ok_and(has_it).then(|| path.into())),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_disk_has_an_erased_value_after_the_deadline() {
    let cluster = TestCluster::running(2, &["--purge-every-s", "2"]);
    let (client, nodes) = (cluster.client().await, cluster.nodes().to_vec());
    cluster.run("keyspace alter local --feed analytics --old-values");
    let [ada, bob] = ["ada", "bob"].map(|it| client.partition("local", it));
    let (game, kept) = (issue(&client, "local", HOUR).await, secret(0, 3000));
    bob.put("home", kept.clone()).await.unwrap();
    let secrets = [secret(1, 40), secret(2, 3000), secret(3, 50_000), secret(4, 40)];
    let watched = ada.put("gold", "1").await.unwrap().version;
    ada.snapshot("").await.unwrap();
    let (id, mut write) = (RequestId::generate(), Transaction::new());
    for (key, value) in ["a", "b", "c"].into_iter().zip(&secrets) {
        write = write.put(key, value.clone()).get(key);
    }
    ada.transact(write.clone()).request_id(id).await.unwrap();
    game.put("chat", secrets[3].clone()).await.unwrap();
    game.delete_partition().await.unwrap();
    let on_disks = |secret: &str| {
        Vec::from_iter(nodes.iter().flat_map(|it| holders(&cluster.data_folder(*it), secret)))
    };
    let is_saved =
        |it: &String| on_disks(it).iter().any(|it| it.display().to_string().contains("engine"));
    until("the values are saved", || secrets.iter().all(is_saved));
    // The first zone is left with nothing of it but dead bytes.
    ada.move_to("z1-s0").await.unwrap();

    let name = str::from_utf8(game.name()).unwrap();
    assert_eq!(cluster.run(&format!("erase local/ada local/{name} --no-backups"))["erased"], 2);
    let erased_s = unix_ms() / 1000;
    let retry = ada.transact(write).request_id(id).await.unwrap_err();
    let watch = ada.changes("".into(), Some(watched)).await.unwrap_err();
    assert_eq!([retry.reason(), watch.reason()], [Reason::RequestIdExpired, Reason::ChangesGone]);
    cluster.kill(nodes[3]).unwrap();
    cluster.start(nodes[3]).unwrap();
    // The stated deadline is two minutes more than the period and a purge, so this gives up sooner.
    until("no file has the values", || secrets.iter().all(|it| on_disks(it).is_empty()));
    for node in &nodes {
        cluster.until_metric(*node, "purged_until_seconds", |it| it > erased_s as f64);
    }
    assert_eq!(secrets.each_ref().map(|it| on_disks(it)).concat(), Vec::<PathBuf>::new());
    // An idle node logs the time every 20 s, which changes no partition and must hold no purge up.
    let idle_s = unix_ms() / 1000;
    for node in &nodes {
        cluster.until_metric(*node, "purged_until_seconds", |it| it > (idle_s + 20) as f64);
    }
    assert!(!on_disks(&kept).is_empty() && text(&bob, "home").await == Some(kept.clone()));
    let fed = run(&cluster, 0, "edgeward feed local analytics --count 6 --until-idle 20s");
    assert!(fed.contains("gap") && secrets.iter().all(|it| !fed.contains(&it[..16])), "{fed}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_restore_or_rewind_brings_an_erased_partition_back() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, bob, eve] = ["ada", "bob", "eve"].map(|it| client.partition("local", it));
    for it in [&ada, &bob, &eve] {
        it.put("home", "first").await.unwrap();
    }
    let (_recorder, backup) = cluster.follow_all(&["local"]);
    ada.put("home", "second").await.unwrap();
    let moment = quiet_moment().await;
    until("the change is in the trail", || !cluster.history("local/ada").is_empty());
    cluster.refused("erase local/ada --backups backpus", "has no backup of local");
    assert!(text(&ada, "home").await.is_some());
    let erase = format!("erase local/ada --backups backups --request-id {}", RequestId::generate());
    cluster.run(&erase);
    assert!(!format!("{:?}", cluster.history("local/ada")).contains("second"));
    assert_eq!(cluster.run("backup list backups")["backups"].as_array().unwrap().len(), 2);
    cluster.refused(&format!("restore {backup} --partition ada"), "has been erased");

    // The name is free, and neither a repeat nor a restore touches what it is given next.
    ada.put("home", "third").await.unwrap();
    cluster.run(&erase);
    let restored = cluster.run(&format!("restore {backup} --overwrite"));
    assert_eq!([&restored["loaded"], &restored["erased"]], [2, 1]);
    assert_eq!(text(&ada, "home").await.unwrap(), "third");
    cluster.run(&format!("restore {} --into later", cluster.back_up("local", "")));
    assert_eq!(text(&client.partition("later", "ada"), "home").await.unwrap(), "third");
    let rewind =
        format!("restore backups --as-of {moment} --overwrite --delete-others --accept-loss");
    assert_eq!(cluster.run(&rewind)["erased"], 1);
    assert_eq!([text(&ada, "home").await, text(&bob, "home").await], [None, Some("first".into())]);

    // The edition that the rewind has replaced has Bob too, and has never had Zoe.
    let erased = cluster.run("erase local/bob local/zoe --backups backups");
    assert_eq!(erased["editions"].as_array().unwrap().len(), 2);
    let old = cluster.run("backup create local@0 --to elsewhere");
    cluster.run(&format!("restore {} --into old", old["backup"].as_str().unwrap()));
    let [bob, eve] = ["bob", "eve"].map(|it| client.partition("old", it));
    assert_eq!([text(&bob, "home").await, text(&eve, "home").await], [None, Some("first".into())]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_outlasts_the_zone_in_which_it_was_made() {
    let cluster = TestCluster::running(3, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    for name in ["ada", "bob"] {
        inside.partition("local", name).put("home", "first").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    cluster.run("erase local/ada --backups backups");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    let [ada, bob] = ["ada", "bob"].map(|it| outside.partition("local", it));
    assert_eq!([text(&ada, "home").await, text(&bob, "home").await], [None, Some("first".into())]);
}

#[test]
fn an_erasure_needs_admin_access_and_a_word_on_backups() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward put local/ada home first");
    let token = "EDGEWARD_TOKEN=$(edgeward token create shop --access write)";
    assert!(
        run(&cluster, 1, &format!("{token} edgeward erase local/ada --no-backups"))
            .contains("admin")
    );
    assert!(run(&cluster, 2, "edgeward erase local/ada").contains("--backups"));
    cluster.refused("erase nowhere/ada --no-backups", "no keyspace");
    cluster.refused(&format!("erase local/{} --no-backups", "x".repeat(257)), "256 bytes");
    assert!(run(&cluster, 0, "edgeward get local/ada home").contains("first"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_names_a_fork_that_it_cannot_reach_and_does_not_succeed() {
    let cluster = TestCluster::running(3, &[]);
    let ada = cluster.client_at("z2-s0").await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    ada.put("home", secret(1, 40)).await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    cluster.start_and_wait();
    until("the zone keeps its copy as a fork", || {
        let forks = cluster.operator("forks list").output().unwrap();
        String::from_utf8_lossy(&forks.stdout).contains("ada")
    });
    let erased = cluster.operator("erase local/ada --no-backups").output().unwrap();
    let said = String::from_utf8_lossy(&erased.stderr);
    assert!(!erased.status.success() && said.contains("the fork of local/ada on n"), "{erased:?}");
    assert_eq!(cluster.run("erase local/bob --no-backups")["erased"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_does_not_succeed_while_a_given_up_zone_that_is_cut_off_has_the_values() {
    let cluster = TestCluster::running(3, &[]);
    let (inside, zone) = (cluster.client_at("z2-s0").await, cluster.zone("z2"));
    inside.partition("local", "ada").put("home", secret(1, 40)).await.unwrap();
    let backup = cluster.back_up("local", "");
    let game = issue(&inside, "local", HOUR).await;
    let cuts = Cut::around_nodes(&zone, cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    zone.iter().for_each(|node| cluster.pause(*node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --empty-if-missing --confirm z2"));
    zone.iter().for_each(|node| cluster.resume(*node).unwrap());
    let names = ["ada", str::from_utf8(game.name()).unwrap()];
    let erase = |name| cluster.operator(&format!("erase local/{name} --no-backups")).output();
    for name in names {
        let erased = erase(name).unwrap();
        let said = String::from_utf8_lossy(&erased.stderr);
        let is_named = said.contains(&format!("the fork of local/{name} on n"));
        assert!(!erased.status.success() && is_named, "{erased:?}");
    }
    assert_eq!(cluster.run("erase local/bob --no-backups")["erased"], 1);

    // Nor does it beside a node that has only got as far as to answer.
    zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.start(zone[0]).unwrap();
    let client = cluster.client().await;
    let deadline = Instant::now() + PATIENCE;
    while client.status(zone[0].0.into()).await.is_err() {
        assert!(Instant::now() < deadline, "the node never answers");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(!erase("ada").unwrap().status.success(), "a node that is starting has the values");

    cluster.set_rules(&Rules::harmless()).unwrap();
    cluster.start_all().unwrap();
    assert!(!erase("ada").unwrap().status.success(), "the zone has only just returned");
    until("the erasure to succeed once the forks are released", || {
        cluster.operator("forks release --to forks --accept-loss").output().unwrap();
        names.iter().all(|name| erase(name).unwrap().status.success())
    });
}
