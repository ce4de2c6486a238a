//! A continuous backup, and a lost zone that comes back from it.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use edgeward_client::{Partition, Reason, RequestId, Transaction};
use futures_util::future::join_all;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::in_place::give;
use super::issued::{HOUR, issue, refusal, seen_by};
use super::schedule::scrape;
use super::{printed, text};
use crate::deploy::words_starting;
use crate::support::{TestCluster, until};

/// It is killed when it is dropped.
pub(super) struct Recorder(Child, String);

impl Drop for Recorder {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

impl TestCluster {
    /// Returns once it follows `local`, and has a backup to go on from.
    pub(super) fn follow(&self) -> (Recorder, String) {
        self.follow_all(&["local"])
    }

    pub(super) fn follow_all(&self, keyspaces: &[&str]) -> (Recorder, String) {
        self.follow_with(keyspaces, "")
    }

    pub(super) fn follow_with(&self, keyspaces: &[&str], flags: &str) -> (Recorder, String) {
        let names = keyspaces.join(" ");
        let mut command = self
            .operator(&format!("backup follow {names} --to backups --metrics 127.0.0.1:0 {flags}"));
        let mut recorder = Recorder(command.stderr(Stdio::piped()).spawn().unwrap(), String::new());
        let mut log =
            BufReader::new(recorder.0.stderr.take().unwrap()).lines().map_while(Result::ok);
        recorder.1 = log.next().unwrap().split('/').nth(2).unwrap().to_owned();
        assert!(log.by_ref().take(20).any(|it| it.starts_with("Following")));
        std::thread::spawn(move || log.for_each(|line| eprintln!("{line}")));
        until("a backup is taken", || self.backups("complete").len() >= keyspaces.len());
        (recorder, self.backups("complete").remove(0))
    }

    pub(super) fn backups(&self, state: &str) -> Vec<String> {
        let listed = self.run("backup list backups");
        let all = listed["backups"].as_array().unwrap().iter().filter(|it| it["state"] == state);
        all.map(|it| it["backup"].as_str().unwrap().to_owned()).collect()
    }

    fn group(&self) -> String {
        let keyspaces = self.run("keyspace list");
        let groups = &keyspaces["keyspaces"][0]["feed"]["groups"];
        assert_eq!(groups.as_array().unwrap().len(), 1, "{keyspaces}");
        groups[0].as_str().unwrap().to_owned()
    }

    pub(super) fn until_followed(&self) {
        let backlog = format!("feed local {} --backlog", self.group());
        until("the recorder has everything", || {
            self.run(&backlog)["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .all(|it| it["waiting_partitions"] == 0)
        });
    }

    /// Returns its warnings.
    pub(super) fn restore_z2(&self, backup: &str) -> String {
        let output = self
            .operator(&format!("lost restore z2 --from {backup} --confirm z2"))
            .output()
            .unwrap();
        printed(&output, 0);
        String::from_utf8_lossy(&output.stderr).into()
    }
}

/// Counts up until a write goes unanswered. Returns when each was acknowledged.
async fn count(partition: Partition) -> Vec<Instant> {
    let mut times = Vec::new();
    loop {
        let write = partition.put("count", (times.len() + 1).to_string()).into_future();
        let Ok(Ok(_)) = timeout(Duration::from_secs(5), write).await else { return times };
        times.push(Instant::now());
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_zone_that_is_destroyed_under_load_loses_only_its_last_moments() {
    let cluster = TestCluster::running(3, &[]);
    let (doomed, survivor) = (cluster.client_at("z2-s0").await, cluster.client_at("z0-s0").await);
    let [ada, gone, new] = ["ada", "gone", "new"].map(|it| doomed.partition("local", it));
    ada.transact(Transaction::new().put("sword", "rare").put("old", "1")).await.unwrap();
    gone.put("gold", "1").await.unwrap();
    let ended = issue(&doomed, "local", HOUR).await;
    let (recorder, backup) = cluster.follow();

    let (game, id) = (issue(&doomed, "local", HOUR).await, RequestId::generate());
    ada.delete("old").await.unwrap();
    drop(recorder);
    new.put("gold", "7").request_id(id).await.unwrap();
    give(&ada, &new).await;
    for it in [&gone, &ended] {
        it.delete_partition().await.unwrap();
    }
    let (recorder, same) = cluster.follow();
    assert_eq!(same, backup);
    let counters =
        Vec::from_iter((0..8).map(|it| doomed.partition("local", format!("counter-{it}"))));
    for it in &counters {
        it.put("count", "0").await.unwrap();
    }
    cluster.until_followed();
    let metrics = scrape(&recorder.1);
    for name in words_starting(include_str!("../../../../../deploy/alerts.yml"), "edgeward_trail_")
    {
        assert!(metrics.contains(&format!("{name}{{keyspace=\"local\"}}")), "{name}");
    }
    assert!(cluster.run("status")["notes"].to_string().contains("continuous backup of local"));
    let counting = join_all(counters.iter().cloned().map(|it| tokio::spawn(count(it))));
    sleep(Duration::from_secs(4)).await;
    let lost_at = Instant::now();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let counts = counting.await;

    let warnings = cluster.restore_z2(&backup);
    assert!(!warnings.contains("may go back") && !warnings.contains("lacks"), "{warnings}");
    for (counter, times) in counters.iter().zip(counts) {
        let kept: usize =
            text(&seen_by(&survivor, counter), "count").await.unwrap().parse().unwrap();
        let first_lost = times.unwrap().get(kept).copied().unwrap_or(lost_at);
        assert!(
            kept > 0 && lost_at - first_lost < Duration::from_secs(2),
            "{:?}",
            lost_at - first_lost
        );
    }
    let [ada, gone, new, game, ended] =
        [ada, gone, new, game, ended].map(|it| seen_by(&survivor, &it));
    for (partition, key, value) in [
        (&ada, "old", None),
        (&ada, "sword", None),
        (&gone, "gold", None),
        (&new, "sword", Some("rare")),
        (&game, "gold", Some("1")),
    ] {
        assert_eq!(text(partition, key).await.as_deref(), value, "{:?} {key}", partition.name());
    }
    assert_eq!(refusal(&ended).await, Reason::Finished);
    let repeat = new.put("gold", "7").request_id(id).await;
    assert_eq!(repeat.unwrap_err().reason(), Reason::RequestIdExpired);
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    assert_eq!(cluster.backups("complete").len(), 2, "it has the backup, and one salvage");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_the_trail_lacks_is_named_and_never_skipped() {
    let cluster = TestCluster::running(3, &[]);
    let (doomed, survivor) = (cluster.client_at("z2-s0").await, cluster.client_at("z0-s0").await);
    let [ada, eve] = ["ada", "eve"].map(|it| doomed.partition("local", it));
    let bob = survivor.partition("local", "bob");
    for it in [&ada, &eve, &bob] {
        it.put("gold", "1").await.unwrap();
    }
    let (recorder, backup) = cluster.follow();
    ada.put("sword", "rare").await.unwrap();
    eve.put("gold", "2").await.unwrap();
    cluster.until_followed();
    drop(recorder);
    // Somebody takes a change from the recorder's group.
    eve.put("gold", "3").await.unwrap();
    cluster.run_to_last(&format!("feed local {} --count 1", cluster.group()));
    cluster.until_followed();
    let (recorder, _) = cluster.follow();
    eve.put("late", "4").await.unwrap();
    cluster.until_followed();
    drop(recorder);
    give(&ada, &seen_by(&doomed, &bob)).await;

    let trail = &cluster.backups("followed")[0];
    cluster.run(&format!("backup verify {trail}"));
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let warnings = cluster.restore_z2(&backup);
    assert!(
        warnings.contains("local/ada may go back to before its last trade with local/bob"),
        "{warnings}"
    );
    assert!(warnings.contains("lacks some changes of local/eve"), "{warnings}");
    let eve = seen_by(&survivor, &eve);
    assert_eq!((text(&eve, "gold").await.as_deref(), text(&eve, "late").await), (Some("2"), None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_partition_comes_back_with_its_last_expiry() {
    let cluster = TestCluster::running(3, &[]);
    let (doomed, survivor) = (cluster.client_at("z2-s0").await, cluster.client_at("z0-s0").await);
    let names = ["put-off", "called-off", "then-written", "hastened", "new", "unpinned"];
    let all = names.map(|it| doomed.partition("local", it));
    let [put_off, called_off, then_written, hastened, new, unpinned] = &all;
    for it in [put_off, called_off, then_written, hastened, unpinned] {
        it.put("gold", "1").await.unwrap();
        it.expire(Some(2 * HOUR)).await.unwrap();
    }
    unpinned.pin("z2-s0").await.unwrap();
    let (_recorder, backup) = cluster.follow();
    new.put("gold", "1").await.unwrap();
    for (it, hours) in [(put_off, 3), (put_off, 9), (then_written, 7), (hastened, 1), (new, 5)] {
        it.expire(Some(hours * HOUR)).await.unwrap();
    }
    called_off.expire(None).await.unwrap();
    then_written.put("gold", "2").await.unwrap();
    unpinned.unpin().await.unwrap();
    new.pin("z2-s0").await.unwrap();
    let expiries = || {
        let lines = cluster.operator("export local").output().unwrap().stdout;
        let lines = String::from_utf8(lines).unwrap();
        let lines = lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
        let own = lines.filter(|it| it["site"].is_string());
        BTreeMap::from_iter(
            own.map(|it| (it["partition"].to_string(), it["expires_at_ms"].as_u64())),
        )
    };
    let before = expiries();
    assert_eq!(before.values().flatten().count(), 5, "{before:?}");
    cluster.until_followed();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());

    cluster.restore_z2(&backup);
    assert_eq!(expiries(), before);
    assert_eq!(text(&seen_by(&survivor, put_off), "gold").await.as_deref(), Some("1"));
}
