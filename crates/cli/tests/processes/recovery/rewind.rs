//! `edgeward history`, and restores as of a moment.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use edgeward_backup::{timestamp, unix_ms};
use edgeward_client::api::FeedResponse;
use edgeward_client::{Partition, Transaction};
use futures_util::future::join_all;
use prost::Message;
use serde_json::Value as Json;
use tokio::time::sleep;

use super::in_place::give;
use super::issued::{HOUR, issue};
use super::text;
use crate::support::{TestCluster, until};

/// The nodes' agreed time is this near to the machine's.
const SKEW: Duration = Duration::from_millis(300);

/// A time after all that has been written so far, and before all that will be.
pub(super) async fn quiet_moment() -> String {
    sleep(SKEW).await;
    let time = timestamp(unix_ms());
    sleep(SKEW).await;
    time
}

async fn number(partition: &Partition, key: &'static str) -> i64 {
    text(partition, key).await.map_or(0, |it| it.parse().unwrap())
}

impl TestCluster {
    pub(super) fn history(&self, words: &str) -> Vec<Json> {
        let output = self.operator(&format!("history {words} --from backups")).output().unwrap();
        serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .map(Result::unwrap)
            .collect()
    }

    /// Makes the trades in the trail of `local` look as if their parts had applied only now.
    fn put_off_recorded_trades(&self) {
        const HEAD: usize = b"edgeward trail 1\n".len();
        let list = |it: PathBuf| it.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
        let is_trail = |it: &PathBuf| {
            let name = it.file_name().unwrap().to_string_lossy();
            name.starts_with("local-") && name.ends_with("-followed")
        };
        for file in
            list(self.folder().join("backups")).filter(is_trail).flat_map(list).flat_map(list)
        {
            let bytes = fs::read(&file).unwrap();
            let mut all = FeedResponse::decode(&bytes[HEAD + blake3::OUT_LEN..]).unwrap();
            let trades = all.records.iter_mut().filter(|it| !it.partners.is_empty());
            trades.for_each(|it| it.time_ms = unix_ms());
            let body = all.encode_to_vec();
            fs::write(file, [&bytes[..HEAD], blake3::hash(&body).as_bytes(), &body].concat())
                .unwrap();
        }
    }
}

/// Pays the other again and again, and counts that. Returns when each trade was sent, and when it was answered.
async fn pay(
    (from, to): (Partition, Partition),
    made: Arc<AtomicUsize>,
    stop: Arc<AtomicBool>,
) -> Vec<(u64, u64)> {
    let mut times = Vec::new();
    while !stop.load(Ordering::Relaxed) {
        let (sent_ms, add) = (unix_ms(), |delta| Transaction::new().add("gold", delta));
        let trade = from.client().trade([(&from, add(-3).add("paid", 1)), (&to, add(3))]);
        assert!(trade.await.unwrap().applied);
        times.push((sent_ms, unix_ms()));
        made.fetch_add(1, Ordering::Relaxed);
    }
    times
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keyspaces_go_back_to_any_moment_with_every_trade_whole() {
    let cluster = TestCluster::running(3, &[]);
    let client = cluster.client_at("z1-s0").await;
    let ring = (0..6).map(|it| client.partition(["local", "regional"][it % 2], format!("p{it}")));
    let ring = Vec::from_iter(ring);
    let [idle, gone, early, late] =
        ["idle", "gone", "early", "late"].map(|it| client.partition("local", it));
    for it in [&idle, &gone] {
        it.put("gold", "1").await.unwrap();
    }
    let (_recorder, _) = cluster.follow_all(&["local", "regional"]);
    early.put("gold", "2").await.unwrap();
    gone.delete_partition().await.unwrap();
    let game = issue(&client, "local", HOUR).await;
    let (made, stop) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let pairs = ring.iter().cloned().zip(ring.iter().cycle().skip(1).cloned());
    let paying = join_all(pairs.map(|it| tokio::spawn(pay(it, made.clone(), stop.clone()))));
    let mut moments_ms = Vec::new();
    for count in [40, 80, 120, 160] {
        sleep(SKEW).await;
        until("trades are made", || made.load(Ordering::Relaxed) >= count);
        moments_ms.push(unix_ms());
    }
    sleep(SKEW).await;
    stop.store(true, Ordering::Relaxed);
    let times = Vec::from_iter(paying.await.into_iter().map(Result::unwrap));
    late.put("gold", "3").await.unwrap();
    idle.expire(Some(Duration::from_millis(1))).await.unwrap();
    game.delete_partition().await.unwrap();

    let rewind =
        |at_ms| format!("restore backups --as-of {} --overwrite --delete-others", timestamp(at_ms));
    let rehearsal = cluster.run(&format!("{} --dry-run", rewind(moments_ms[0])));
    assert!(rehearsal["undone"]["trades"].as_u64() > Some(100), "{rehearsal}");
    assert_eq!(number(&late, "gold").await, 3);
    // Each but the first reads an edition that has been replaced.
    for at_ms in [moments_ms[1], moments_ms[0], moments_ms[2]] {
        assert_eq!(cluster.run(&rewind(at_ms))["loaded"], 9);
        let paid = join_all(ring.iter().map(|it| number(it, "paid"))).await;
        for (at, (player, times)) in ring.iter().zip(&times).enumerate() {
            assert_eq!(
                number(player, "gold").await,
                3 * (paid[(at + 5) % 6] - paid[at]),
                "{paid:?}"
            );
            let skew_ms = SKEW.as_millis() as u64;
            let answered = times.iter().filter(|it| it.1 + skew_ms < at_ms).count() as i64;
            let sent = times.iter().filter(|it| it.0 < at_ms + skew_ms).count() as i64;
            assert!((answered..=sent).contains(&paid[at]), "{answered} {sent} {paid:?}");
        }
        let gold =
            join_all([&idle, &gone, &early, &late, &game].map(|it| number(it, "gold"))).await;
        assert_eq!(gold, [1, 0, 2, 0, 1]);
    }
    late.put("gold", "4").await.unwrap();
    assert_eq!(cluster.run(&rewind(moments_ms[2]))["loaded"], 0, "a repeat undoes nothing");
    assert_eq!(number(&late, "gold").await, 4);
    assert_eq!(cluster.run("ls local --prefix early")["entries"][0]["zones"][0], "z1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_players_rewind_names_each_trade_that_it_would_cut() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace alter local --feed cheats --old-values");
    let client = cluster.client().await;
    let [eve, mal, bob] = ["eve", "mal", "bob"].map(|it| client.partition("local", it));
    let (_recorder, _) = cluster.follow_all(&["local"]);
    bob.put("sword", "rare").await.unwrap();
    give(&bob, &eve).await;
    eve.put("gold", "5").await.unwrap();
    let honest = quiet_moment().await;
    let rewind = format!("restore backups --as-of {honest} --partition eve --overwrite");
    eve.put("gold", "3000000").await.unwrap();
    assert_eq!(cluster.run(&rewind)["loaded"], 1, "her only trade was before that");
    assert_eq!((number(&eve, "gold").await, text(&eve, "sword").await.is_some()), (5, true));

    until("the recorder has her keys", || {
        cluster.history("local/eve").iter().any(|it| it["event"] == "state")
    });
    let restored = quiet_moment().await;
    eve.put("gold", "4000000").await.unwrap();
    let rewind = format!("restore backups --as-of {restored} --partition eve --overwrite");
    cluster.run(&format!("{rewind} --dry-run"));
    give(&eve, &mal).await;
    mal.put("seen", "1").await.unwrap();
    give(&mal, &eve).await;
    give(&eve, &bob).await;
    let risks = cluster.risks(&format!("{rewind} --dry-run"));
    let history = cluster.history(&format!("local/eve --since {restored}"));
    assert_eq!(
        [&history[0]["edits"][0]["old_value"], &history[0]["edits"][0]["value"]],
        ["5", "4000000"]
    );
    assert_eq!((history.len(), risks.len()), (4, 4), "{history:?} {risks:?}");
    for (record, partner) in history[1..].iter().zip(["mal", "mal", "bob"]) {
        let (id, with) =
            (record["trade_id"].as_str().unwrap(), format!("traded with local/{partner}"));
        assert!(risks.iter().any(|it| it.contains(id) && it.contains(&with)), "{record} {risks:?}");
        assert_eq!(record["partners"][0]["partition"], partner);
        assert_eq!(record["subject"], history[0]["subject"].as_str().unwrap());
    }
    assert_eq!(cluster.risks(&rewind), risks);
    assert_eq!(number(&eve, "gold").await, 4_000_000);
    cluster.run(&format!("{rewind} --accept-loss"));
    assert_eq!((number(&eve, "gold").await, number(&mal, "seen").await), (5, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind_takes_no_silence_for_proof_and_goes_on_after_a_whole_restore() {
    let cluster = TestCluster::running(1, &[]);
    let before = quiet_moment().await;
    let ada = cluster.client().await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    cluster.refused("restore backups --as-of 1s", "has no continuous backup");
    let (recorder, _) = cluster.follow_all(&["local"]);
    let rewind = |time: &str| format!("restore backups --as-of {time} --overwrite --delete-others");
    cluster.refused(&rewind(&before), "has no backup of local from before");
    cluster.refused(&rewind("2999-01-01T00:00:00+01:00"), "has yet to come");
    cluster.refused("restore backups --as-of 0s --keyspace bank", "no continuous backup of bank");
    let zoneless = cluster.operator(&rewind("2027-01-01T00:00:00")).output().unwrap();
    assert!(String::from_utf8_lossy(&zoneless.stderr).contains("a time with its zone"));

    drop(recorder);
    ada.put("gold", "2").await.unwrap();
    let unsaved = quiet_moment().await;
    let risks = cluster.risks(&rewind(&unsaved));
    assert!(risks.iter().any(|it| it.contains("may lack changes of local/ada")), "{risks:?}");
    let (_recorder, _) = cluster.follow_all(&["local"]);
    ada.put("gold", "3").await.unwrap();
    cluster.until_followed();
    cluster.run(&rewind(&unsaved));
    assert_eq!(number(&ada, "gold").await, 2);

    until("the new edition is backed up", || cluster.backups("complete").len() == 2);
    ada.put("gold", "4").await.unwrap();
    let afterwards = quiet_moment().await;
    ada.put("gold", "5").await.unwrap();
    cluster.run(&format!("restore backups --as-of {afterwards} --into copy"));
    assert_eq!(number(&ada.client().partition("copy", "ada"), "gold").await, 4);
    assert_eq!(number(&ada, "gold").await, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trade_stays_whole_although_one_keyspaces_trail_begins_between_its_parts() {
    let cluster = TestCluster::running(3, &[]);
    let client = cluster.client_at("z1-s0").await;
    let (ada, bank) = (client.partition("local", "ada"), client.partition("regional", "bank"));
    let (recorder, first) = cluster.follow_all(&["local"]);
    let add = |delta| Transaction::new().add("gold", delta);
    client.trade([(&ada, add(3)), (&bank, add(-3))]).await.unwrap();
    cluster.until_followed();
    drop(recorder);
    let (_recorder, _) = cluster.follow_all(&["local", "regional"]);
    let has_bank = || cluster.backups("complete").iter().any(|it| it.contains("regional-"));
    until("the bank is backed up", has_bank);
    let (moment, other) = (quiet_moment().await, client.partition("local", "bob"));
    cluster.put_off_recorded_trades();
    let rewind = |time| format!("restore backups --as-of {time} --overwrite --delete-others");
    // The bank's part of the second has no record, and the sum of its trades shows that none is missing.
    client.trade([(&other, add(1)), (&bank, add(-1))]).await.unwrap();
    let later = quiet_moment().await;
    client.trade([(&other, add(1)), (&bank, Transaction::new().get("gold"))]).await.unwrap();
    cluster.run(&format!("{} --dry-run", rewind(&later)));
    cluster.run(&rewind(&moment));
    assert_eq!((number(&ada, "gold").await, number(&bank, "gold").await), (3, -3));

    let others = cluster.backups("complete").into_iter().filter(|it| *it != first);
    let oldest = others.filter(|it| it.contains("local-")).min().unwrap();
    fs::remove_dir_all(cluster.folder().join(&oldest)).unwrap();
    let risks = cluster.risks(&format!("{} --label again", rewind(&moment)));
    assert!(risks.iter().any(|it| it.contains("followed keyspaces together")), "{risks:?}");
}
