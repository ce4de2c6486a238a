//! What a rewind makes of a trail, or of a backup, that does not lead to its moment.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use edgeward_backup::{timestamp, unix_ms};
use edgeward_client::{Reason, RequestId, Transaction};
use edgeward_link::{Cut, NodeFaults, Rules};
use serde_json::json;

use super::issued::{HOUR, issue};
use super::rewind::quiet_moment;
use super::text;
use crate::clients::until_well;
use crate::support::{PATIENCE, TestCluster, until};

pub(super) fn rewind(time: &str) -> String {
    format!("restore backups --as-of {time} --overwrite --delete-others")
}

fn list(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path())
}

impl TestCluster {
    fn in_trail(&self) -> impl Iterator<Item = PathBuf> {
        let is_trail = |it: &PathBuf| it.to_string_lossy().ends_with("-followed");
        list(self.folder().join("backups")).filter(is_trail).flat_map(list)
    }

    pub(super) fn until_noted_as_passed(&self, time: &str) {
        let until_ms = |it: PathBuf| {
            let name = it.file_name()?.to_str()?.strip_prefix("passed.")?;
            // A file has that mark until it is whole, and a recorder that is killed then leaves no note.
            name.split('.').nth(1).filter(|_| !name.contains('#'))?.parse().ok()
        };
        until("the recorder notes that it is past", || {
            self.in_trail().filter_map(until_ms).any(|it| *timestamp(it) > *time)
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind_reaches_before_a_lost_zone_only_as_far_as_the_recorder_had_come() {
    let cluster = TestCluster::running(4, &[]);
    let ada = cluster.client_at("z3-s0").await.partition("local", "ada");
    // The zone's registry is lost too, so the trail gets a stand-in for its matches.
    issue(ada.client(), "local", HOUR).await;
    let (recorder, backup) = cluster.follow_all(&["local"]);
    ada.put("gold", "1").await.unwrap();
    let saved = quiet_moment().await;
    cluster.until_noted_as_passed(&saved);
    drop(recorder);
    ada.put("gold", "2").await.unwrap();
    let game = issue(&cluster.client_at("z0-s0").await, "local", HOUR).await;
    game.move_to("z3-s0").await.unwrap();
    until("it has left", || {
        cluster.run("ls local --prefix match")["entries"][0]["zones"] == json!(["z3"])
    });
    let unsaved = quiet_moment().await;
    cluster.zone("z3").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let (_recorder, _) = cluster.follow_all(&["local"]);
    cluster.run(&format!("lost restore z3 --from {backup} --confirm z3"));
    cluster.run_to_last("cluster drain z3");
    cluster.run_to_last("cluster remove z3");

    let risks = cluster.risks(&rewind(&unsaved));
    assert!(risks.iter().any(|it| it.contains("local/ada") && it.contains("lost")), "{risks:?}");
    let game = str::from_utf8(game.name()).unwrap();
    assert!(risks.iter().any(|it| it.contains(game) && it.contains("lost")), "{risks:?}");
    let ada = cluster.client_at("z0-s0").await.partition("local", "ada");
    ada.put("gold", "3").await.unwrap();
    cluster.run(&rewind(&saved));
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_went_unrecorded_with_its_home_is_doubted() {
    let cluster = TestCluster::running(4, &[]);
    cluster.run("keyspace create map --home cell/=z3");
    cluster.client().await.partition("map", "other").put("gold", "1").await.unwrap();
    let (recorder, backup) = cluster.follow_all(&["map"]);
    let saved = quiet_moment().await;
    cluster.until_noted_as_passed(&saved);
    drop(recorder);
    cluster.client_at("z3-s0").await.partition("map", "cell/1").put("gold", "1").await.unwrap();
    let unsaved = quiet_moment().await;
    until_well(&cluster);
    cluster.zone("z3").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let (_recorder, _) = cluster.follow_all(&["map"]);
    let flags = format!("--keyspace map --from {backup} --empty-if-missing");
    cluster.run(&format!("lost restore z3 {flags} --confirm z3"));
    cluster.until_noted_as_passed(&unsaved);

    let risks = cluster.risks(&rewind(&unsaved));
    assert!(risks.iter().any(|it| it.contains("lost with its entry")), "{risks:?}");
    assert_eq!(cluster.run(&rewind(&saved))["loaded"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_that_a_fast_clock_dated_is_kept_even_once_that_date_has_passed() {
    const LEAD_MS: u64 = 30_000;
    let cluster = TestCluster::running(3, &[]);
    let (zone, inside) = (cluster.zone("z2"), cluster.client_at("z2-s0").await);
    let ada = inside.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let (_recorder, _) = cluster.follow_all(&["local"]);
    let before = quiet_moment().await;
    cluster.until_noted_as_passed(&before);
    zone.iter().for_each(|node| _ = cluster.terminate(*node).unwrap());
    let fast = NodeFaults { clock_offset_ms: LEAD_MS as i64, ..NodeFaults::default() };
    let nodes = zone.iter().map(|it| (*it, fast)).collect();
    let cuts = Cut::around_nodes(&zone, cluster.topology()).into();
    cluster.set_rules(&Rules { nodes, cuts, ..Rules::harmless() }).unwrap();
    cluster.start_all().unwrap();
    zone.iter().for_each(|node| crate::faults::adopt(&cluster, *node, ""));
    ada.put("gold", "2").await.unwrap();
    let dated_ms = unix_ms() + LEAD_MS;
    cluster.set_rules(&Rules::harmless()).unwrap();
    until("the change is in the trail", || !cluster.history("local/ada").is_empty());
    let after = quiet_moment().await;
    until("its date has passed", || unix_ms() > dated_ms);

    for (time, spare, gold) in [(before, "before", "1"), (after, "after", "2")] {
        cluster.run(&format!("restore backups --as-of {time} --into {spare}"));
        assert_eq!(
            text(&cluster.client().await.partition(spare, "ada"), "gold").await.unwrap(),
            gold
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recorder_is_not_past_what_went_unrecorded_with_all_its_disks() {
    let cluster = TestCluster::running(3, &[]);
    let (zone, ada) =
        (cluster.zone("z2"), cluster.client_at("z2-s0").await.partition("local", "ada"));
    ada.put("gold", "1").await.unwrap();
    let (recorder, backup) = cluster.follow_all(&["local"]);
    let saved = quiet_moment().await;
    cluster.until_noted_as_passed(&saved);
    drop(recorder);
    ada.put("gold", "2").await.unwrap();
    let unsaved = quiet_moment().await;
    until_well(&cluster);
    zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    zone.iter().for_each(|node| fs::remove_dir_all(cluster.data_folder(*node)).unwrap());
    cluster.start_and_wait();
    let (recorder, _) = cluster.follow_all(&["local"]);
    let group = cluster.run("keyspace list")["keyspaces"][0]["feed"]["groups"][0].clone();
    let feed = cluster.client().await.feed("local", group.as_str().unwrap());
    let deadline = Instant::now() + PATIENCE;
    while feed.lag().await.is_err() {
        assert!(Instant::now() < deadline, "the new disks never vouch for a lag");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    // Nothing shows that a recorder has declined to note this. It would have done so within 10 s.
    let due_ms = unix_ms() + 15_000;
    until("its note is overdue", || unix_ms() > due_ms);
    // Or a later note would take its place.
    drop(recorder);
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    let (_recorder, _) = cluster.follow_all(&["local"]);

    let risks = cluster.risks(&rewind(&unsaved));
    assert!(risks.iter().any(|it| it.contains("local/ada") && it.contains("lost")), "{risks:?}");
    cluster.run(&rewind(&saved));
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_that_had_the_whole_life_of_a_partition_is_missed() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [ada, guest] = ["ada", "guest"].map(|it| client.partition("local", it));
    let (recorder, _) = cluster.follow_all(&["local"]);
    drop(recorder);
    guest.put("gold", "5").await.unwrap();
    let moment = quiet_moment().await;
    guest.delete_partition().await.unwrap();
    let (_recorder, _) = cluster.follow_all(&["local"]);
    cluster.until_followed();
    let files = Vec::from_iter(cluster.in_trail().flat_map(list));
    ada.put("gold", "1").await.unwrap();
    cluster.until_followed();
    let dry_run = format!("{} --dry-run", rewind(&moment));
    assert_eq!(cluster.run(&dry_run)["loaded"], 1);
    files.iter().for_each(|it| fs::remove_file(it).unwrap());
    let risks = cluster.risks(&dry_run);
    assert!(risks.iter().any(|it| it.ends_with("is missing")), "{risks:?}");
    cluster.refused(&format!("backup verify {}", cluster.backups("followed")[0]), "is missing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_leaves_no_keys_is_no_doubt_and_an_empty_match_comes_back() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [gone, guest] = ["gone", "guest"].map(|it| client.partition("local", it));
    gone.put("gold", "1").await.unwrap();
    gone.delete_partition().await.unwrap();
    guest.put("gold", "1").await.unwrap();
    let (recorder, _) = cluster.follow_all(&["local"]);

    // The trail has the expiry, and misses that it is called off.
    guest.expire(Some(HOUR)).await.unwrap();
    cluster.until_followed();
    let first = quiet_moment().await;
    drop(recorder);
    let group = cluster.run("keyspace list")["keyspaces"][0]["feed"]["groups"][0].clone();
    cluster.run(&format!("keyspace alter local --no-feed {}", group.as_str().unwrap()));
    guest.expire(None).await.unwrap();
    let unfollowed = quiet_moment().await;
    let (_recorder, _) = cluster.follow_all(&["local"]);
    until("the new span has a backup", || cluster.backups("complete").len() == 2);
    let risks = cluster.risks(&rewind(&unfollowed));
    assert!(risks.iter().any(|it| it.contains("lost its group")), "{risks:?}");
    cluster.run(&format!("restore backups --as-of {first} --into copy --accept-loss --dry-run"));

    let issue = async || client.issue("local", HOUR, Transaction::new()).await.unwrap().partition;
    let lobby = issue().await;
    let moment = quiet_moment().await;
    let later = issue().await;
    lobby.put("player", "ada").await.unwrap();
    assert_eq!(cluster.run(&rewind(&moment))["loaded"], 2);
    assert_eq!(text(&lobby, "player").await, None);
    lobby.put("player", "bob").await.unwrap();
    assert!(later.put("player", "bob").await.is_err());
    let exported = cluster.operator("export local").output().unwrap();
    let lines = String::from_utf8_lossy(&exported.stdout);
    let own = Vec::from_iter(lines.lines().filter(|it| it.contains("guest")));
    assert!(!own.is_empty() && !own.concat().contains("expires_at_ms"), "{lines}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_backup_of_a_replaced_edition_is_no_start() {
    let cluster = TestCluster::running(1, &[]);
    let eve = cluster.client().await.partition("local", "eve");
    eve.put("gold", "100").await.unwrap();
    let (_recorder, backup) = cluster.follow_all(&["local"]);
    eve.put("gold", "3000000").await.unwrap();
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    until("the new edition is backed up", || cluster.backups("complete").len() == 2);
    let second = unix_ms() / 1000 + 1;
    until("its name will be the latest", || unix_ms() / 1000 > second);
    cluster.run("backup create local@0 --to backups");
    let moment = quiet_moment().await;
    eve.put("gold", "90").await.unwrap();
    cluster.run(&rewind(&moment));
    assert_eq!(text(&eve, "gold").await.unwrap(), "100");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_reaches_the_past_of_the_one_that_it_replaces() {
    let (old, new) = (TestCluster::running(1, &[]), TestCluster::running(1, &[]));
    let (recorder, _) = old.follow_all(&["local"]);
    let ada = old.client().await.partition("local", "ada");
    ada.put("gold", "100").await.unwrap();
    let moment = quiet_moment().await;
    ada.put("gold", "0").await.unwrap();
    old.until_followed();
    drop(recorder);
    fs::rename(old.folder().join("backups"), new.folder().join("backups")).unwrap();
    let (_recorder, _) = new.follow_all(&["local"]);
    let risks = new.risks(&rewind(&moment));
    assert!(risks.iter().any(|it| it.contains("only of another cluster")), "{risks:?}");
    new.run(&format!("{} --accept-loss", rewind(&moment)));
    let ada = new.client().await.partition("local", "ada");
    assert_eq!(text(&ada, "gold").await.unwrap(), "100");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edition_goes_back_to_before_its_first_backup() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let [eve, idle, new] = ["eve", "idle", "new"].map(|it| client.partition("local", it));
    for it in [&eve, &idle] {
        it.put("gold", "100").await.unwrap();
    }
    let (_recorder, backup) = cluster.follow_all(&["local"]);
    new.put("gold", "1").await.unwrap();
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    until("the new edition is backed up", || cluster.backups("complete").len() == 2);
    until("the recorder has her keys", || {
        cluster.history("local/eve").iter().any(|it| it["event"] == "state")
    });
    eve.put("gold", "90").await.unwrap();
    let moment = quiet_moment().await;
    eve.put("gold", "3000000").await.unwrap();
    for later in cluster.backups("complete").iter().filter(|it| **it != backup) {
        fs::remove_dir_all(cluster.folder().join(later)).unwrap();
    }
    assert_eq!(cluster.run(&rewind(&moment))["loaded"], 2);
    let gold = [text(&eve, "gold").await, text(&idle, "gold").await, text(&new, "gold").await];
    assert_eq!(gold, [Some("90".into()), Some("100".into()), None]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_players_rewind_that_another_has_undone_is_not_called_done() {
    let cluster = TestCluster::running(1, &[]);
    let eve = cluster.client().await.partition("local", "eve");
    let (_recorder, _) = cluster.follow_all(&["local"]);
    let mut rewinds = Vec::new();
    for gold in ["1", "2"] {
        eve.put("gold", gold).await.unwrap();
        let time = quiet_moment().await;
        rewinds.push(format!("restore backups --as-of {time} --partition eve --overwrite"));
    }
    for rewind in &rewinds {
        assert_eq!(cluster.run(rewind)["loaded"], 1);
        assert_eq!(cluster.run(rewind)["done_before"], 1);
    }
    cluster.refused(&rewinds[0], "another restore has replaced local/eve since");
    cluster.run(&format!("{} --label again", rewinds[0]));
    assert_eq!(text(&eve, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_from_a_clock_that_is_ahead_applies_once_although_a_rewind_drops_its_partition() {
    let cluster = TestCluster::running(1, &[]);
    let guest = cluster.client().await.partition("local", "guest");
    let (_recorder, _) = cluster.follow_all(&["local"]);
    let id = RequestId::parse_text(format!("{}-grant", unix_ms() + 10_000).as_bytes()).unwrap();
    guest.put("gold", "10").request_id(id).await.unwrap();
    guest.delete_partition().await.unwrap();
    cluster.run(&rewind(&quiet_moment().await));
    let repeat = guest.put("gold", "10").request_id(id).await;
    assert_eq!(repeat.unwrap_err().reason(), Reason::RequestIdExpired);
}
