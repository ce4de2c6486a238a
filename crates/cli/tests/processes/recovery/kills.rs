//! The commands of a recovery are killed at drawn steps and run again, and then the items are counted.

use std::fs::{self, File};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use edgeward_client::Client;
use futures_util::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::Value as Json;

use super::cut::{KEYSPACES, SWORDS, pass_round, swords, trade_round};
use crate::support::{TestCluster, until};

/// Kills each run after a drawn number of writes to its sockets and files, until one ends first. Returns what that printed.
fn run_with_kills(cluster: &TestCluster, words: &str, rng: &mut SmallRng) -> Vec<Json> {
    try_with_kills(cluster, words, rng).unwrap_or_else(|said| panic!("{words}: {said}"))
}

/// The same, but a run that changes nothing may refuse, and gives what it said.
fn try_with_kills(
    cluster: &TestCluster,
    words: &str,
    rng: &mut SmallRng,
) -> Result<Vec<Json>, String> {
    let [out, errors] = ["out", "errors"].map(|it| cluster.folder().join(it));
    let mut most = 8;
    for kills in 0.. {
        let mut command = cluster.operator(words);
        command.stdout(File::create(&out).unwrap()).stderr(File::create(&errors).unwrap());
        let (mut run, last) = (command.spawn().unwrap(), rng.random_range(most / 2..most));
        while run.try_wait().unwrap().is_none() && writes(run.id()).is_none_or(|it| it < last) {
            std::thread::sleep(Duration::from_millis(1));
        }
        run.kill().unwrap();
        if let Some(code) = run.wait().unwrap().code() {
            let said = fs::read_to_string(errors).unwrap();
            if code == 1 {
                return Err(said);
            }
            assert!(code == 0 && kills > 0, "{words}: exit {code} after {kills} kills: {said}");
            break;
        }
        most += most / 2;
    }
    Ok(fs::read_to_string(out).unwrap().lines().map(|it| it.parse().unwrap()).collect())
}

fn writes(pid: u32) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|it| it.strip_prefix("syscw: "))?.parse().ok()
}

/// Every session expires, even one that a backup saves between its two steps.
async fn open_sessions(client: &Client, is_over: &AtomicBool) {
    for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
        let (session, life) =
            (client.partition("local", format!("session-{number}")), Duration::from_secs(2));
        session.put_for("player", "ada", life).await.unwrap();
        session.expire(Some(life / 2)).await.unwrap();
        tokio::time::sleep(life / 10).await;
    }
}

async fn recover_with_kills(seed: u64, loses_zone: bool) {
    // The operator's requests must not draw partitions out of the zone that is to be lost.
    let (cluster, rng) =
        (&TestCluster::running(3, &["--no-follow"]), &mut SmallRng::seed_from_u64(seed));
    cluster.run("keyspace create other");
    let (client, laps, is_over) =
        (&cluster.client_at("z2-s0").await, &AtomicUsize::new(0), &AtomicBool::new(false));
    let play = async |number| match number % 2 {
        0 => trade_round(client, number, laps, is_over).await,
        _ => pass_round(client, number, laps, is_over).await,
    };
    let load =
        async { tokio::join!(join_all((0..SWORDS).map(play)), open_sessions(client, is_over)) };
    let runtime = tokio::runtime::Handle::current();
    let cut = std::thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(load));
        scopeguard::defer!(is_over.store(true, Relaxed));
        until("the first laps", || laps.load(Relaxed) >= SWORDS);
        run_with_kills(cluster, "backup create local other --to backups", rng)
    });
    let backups = Vec::from_iter(cut.iter().map(|it| it["backup"].as_str().unwrap()));
    let count = async || {
        let all = Vec::from_iter((0..SWORDS).map(|number| format!("sword/{number:02}")));
        assert_eq!(swords(cluster).await, all);
        let export = "export local --prefix session- --to left";
        until("every session expires", || cluster.run(export)["keys"] == 0);
    };
    for backup in &backups {
        run_with_kills(cluster, &format!("restore {backup} --overwrite --delete-others"), rng);
    }
    if !loses_zone {
        return count().await;
    }
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    for (keyspace, backup) in KEYSPACES.into_iter().zip(backups) {
        let flags = format!("--keyspace {keyspace} --from {backup} --empty-if-missing");
        let restore = format!("lost restore z2 --confirm z2 {flags}");
        // The cut may have a ticket, which is refused unasked. The count shows that nothing is lost by it.
        if let Err(said) = try_with_kills(cluster, &restore, rng) {
            let doubts = Vec::from_iter(said.lines().filter(|it| it.starts_with("  ")));
            let is_ticket = |it: &&str| it.ends_with("a transfer that an older SDK began");
            assert!(!doubts.is_empty() && doubts.iter().all(is_ticket), "{restore}: {said}");
            run_with_kills(cluster, &format!("{restore} --accept-loss"), rng);
        }
    }
    count().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_item_exists_once_after_a_killed_backup_and_killed_restores() {
    recover_with_kills(1, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_item_exists_once_after_a_killed_recovery_of_a_zone_too() {
    recover_with_kills(2, true).await;
}
