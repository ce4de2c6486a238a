//! What earlier releases stored opens, whole. Their own binaries wrote the archives here, through
//! the script `record`. If one of these tests fails, the code must change, and never an archive.

mod archive;

use std::collections::BTreeMap;

use edgeward_topology::NodeId;
use serde_json::Value;

use self::archive::{Recorded, unpack};
use crate::clients::{check, run, shell, until_well};
use crate::support::{TestCluster, until};

const STOPPED: &str = "0579043e-stopped";
const KILLED: &str = "0579043e-killed";
/// The script wrote one of everything before a checkpoint, and one after.
const AGES: [&str; 2] = ["saved", "fresh"];
const DAY_MS: u64 = 24 * 3_600_000;
const SALE: &str = "trade 'local/giver: add coins 5' 'regional/taker: add coins -5'";
const FROM_LEVEL_1: [(&str, i32, &str); 3] = [
    (SALE, 1, "run `edgeward cluster finalize`"),
    ("cluster finalize", 0, "now at level 5"),
    (SALE, 0, "-5"),
];
const FROM_LEVEL_2: [(&str, i32, &str); 3] =
    [(SALE, 0, "-5"), ("cluster finalize", 0, "now at level 5"), (SALE, 0, "-10")];

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_stopped_opens_whole() {
    let cluster = Recorded::unpack(STOPPED);
    opens_whole(&cluster, &FROM_LEVEL_1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_killed_under_load_opens_whole() {
    let cluster = Recorded::unpack(KILLED);
    opens_whole(&cluster, &FROM_LEVEL_1).await;
    check_counters(&cluster, 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_killed_while_it_traded_opens_whole() {
    let cluster = Recorded::unpack("22d05d7f-killed");
    opens_whole(&cluster, &[(SALE, 0, "-5")]).await;
    check_traders(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_killed_with_keys_held_opens_whole() {
    let cluster = Recorded::unpack("559070fa-killed");
    opens_whole(&cluster, &FROM_LEVEL_2).await;
    check_traders(&cluster);
    check_sales(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_stopped_with_keys_held_opens_whole() {
    let cluster = Recorded::unpack("559070fa-stopped");
    opens_whole(&cluster, &FROM_LEVEL_2).await;
    check_sales(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_killed_at_level_3_opens_whole() {
    let cluster = Recorded::unpack("871cc16f-killed");
    opens_whole(&cluster, &FROM_LEVEL_2).await;
    check_traders(&cluster);
    check_sales(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_stopped_at_level_3_opens_whole() {
    let cluster = Recorded::unpack("871cc16f-stopped");
    opens_whole(&cluster, &FROM_LEVEL_2).await;
    check_sales(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_killed_at_level_4_opens_whole() {
    let cluster = Recorded::unpack("bf22d2d2-killed");
    opens_whole(&cluster, &FROM_LEVEL_2).await;
    check_traders(&cluster);
    check_sales(&cluster);
    check_fed(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_cluster_that_was_stopped_at_level_4_opens_whole() {
    let cluster = Recorded::unpack("bf22d2d2-stopped");
    opens_whole(&cluster, &FROM_LEVEL_2).await;
    check_sales(&cluster);
    check_fed(&cluster);
}

/// Its unread feed, its timer, its erasure and its trail. The cluster's clocks are ahead by now.
fn check_fed(cluster: &Recorded) {
    let feed = run(cluster, 0, "edgeward feed fed unread --until-idle 10s");
    assert!(feed.contains(r#""old_value":"70""#) && !feed.contains("hunter2"), "{feed}");
    crate::clocks::jump_to(cluster, 0);
    let moment = cluster.text("moment");
    check(
        cluster,
        &[
            ("timers fed smithy --count 1", 0, "shield"),
            ("history fed/eve --from $OUT/trail", 0, "3000000"),
            (&format!("restore $OUT/trail --as-of {moment} --keyspace fed --into then"), 0, ""),
            ("get then/eve gold", 0, "70"),
            ("get then/mal gold", 0, "30"),
            ("get then/gone secret", 3, ""),
        ],
    );
}

fn check_traders(cluster: &Recorded) {
    check_counters(cluster, 10);
    for pair in 0..6 {
        let sides = [format!("busy/payee-{pair}"), format!("busy-far/payer-{pair}")];
        assert_eq!(sides.iter().map(|side| count(cluster, side)).sum::<i64>(), 0);
    }
}

/// Each sale that was under way has ended whole or not at all, and holds no key any more.
fn check_sales(cluster: &Recorded) {
    let sold = cluster.text("sold");
    for sale in (0..20).map(|it| it.to_string()) {
        let sides = ["seller", "buyer"].map(|side| format!("busy/{side}-{sale}"));
        let counts = sides.each_ref().map(|side| count(cluster, side));
        let was_confirmed = sold.lines().any(|it| it == sale);
        assert!(counts == [0, 1] || counts == [1, 0] && !was_confirmed, "{sides:?}: {counts:?}");
    }
    for side in cluster.text("held").split('\n') {
        check(cluster, &[(&format!("put {side} count 9"), 0, "Saved")]);
    }
}

fn count(cluster: &Recorded, counter: &str) -> i64 {
    run(cluster, 0, &format!("edgeward get {counter} count")).trim().parse().unwrap()
}

fn check_counters(cluster: &Recorded, expected: usize) {
    let (lines, mut counts) = (cluster.text("acknowledged"), BTreeMap::<_, i64>::new());
    lines.lines().for_each(|counter| *counts.entry(counter).or_default() += 1);
    assert_eq!(counts.len(), expected);
    for (counter, acknowledged) in counts {
        // Each counter had one writer, whose last write went unanswered.
        assert!([acknowledged, acknowledged + 1].contains(&count(cluster, counter)));
    }
}

/// `trading` is the commands that lead to a first trade, each with its exit code and output.
async fn opens_whole(cluster: &Recorded, trading: &[(&str, i32, &str)]) {
    let ended_ms = cluster.text("ended").parse().unwrap();
    cluster.start_at(ended_ms);
    check_keyspaces(cluster, &["local", "regional", "brief", "swift"]);
    AGES.iter().for_each(|age| check_what_exports_omit(cluster, age, ended_ms));
    let player = cluster.text("player.token");
    check(
        cluster,
        &[
            (&format!("get local/ada-saved gold --token {player}"), 0, "100"),
            (&format!("keyspace list --token {}", cluster.text("admin.token")), 0, "swift"),
            ("watch local/watched --after 1 --count 1", 0, "second"),
        ],
    );

    // The second start reads what both releases have written.
    cluster.kill_all().unwrap();
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    cluster.start_at(now_ms);
    check_keyspaces(cluster, &["local", "regional"]);
    carry_on(cluster, trading).await;
    for node in cluster.nodes() {
        assert_eq!(cluster.metric(*node, "edgeward_disks_set_aside_total").unwrap(), 0.0);
    }

    cluster.start_at(now_ms + 2 * DAY_MS);
    for key in ["lease-saved holder", "lease-fresh holder", "room-saved door", "room-fresh door"] {
        let get = format!("edgeward get brief/{key}");
        until("an expiry", || shell(cluster, &get).status.code() == Some(3));
    }
}

fn check_what_exports_omit(cluster: &Recorded, age: &str, now_ms: u64) {
    let text = |extension| cluster.text(&format!("{age}.{extension}"));
    let (id, result) = (text("request"), text("result"));
    let late = format!("put {} score 0 --request-id {now_ms}-{age}", text("finished"));
    check(
        cluster,
        &[
            (
                &format!("txn brief/purse-{age} 'add gold 7' 'get gold' --request-id {id}"),
                0,
                &result,
            ),
            (&format!("where local/pinned-{age} --json"), 0, r#""pinned":"z1-s2""#),
            (&format!("get {} score", text("match")), 0, "3"),
            (&late, 4, "finished"),
            (&format!("get local/ada-{age} gold --token {}", text("revoked")), 1, "revoked"),
        ],
    );
    if cluster.folder().join(format!("{age}.traded")).exists() {
        let parts = format!("'brief/till-{age}: add gold 7' 'brief/wallet-{age}: add gold -7'");
        check(cluster, &[(&format!("trade {parts} --request-id {id}"), 0, &text("traded"))]);
    }
}

/// Finishes what was under way, and writes where partitions were deleted.
async fn carry_on(cluster: &Recorded, trading: &[(&str, i32, &str)]) {
    let client = cluster.client().await;
    let transfers = client.partition("local", "giver").unfinished_transfers().await.unwrap();
    for transfer in &transfers {
        transfer.finish().await.unwrap();
    }
    for age in AGES {
        // The versions go on from the tombstones'.
        check(
            cluster,
            &[
                (&format!("get local/taker {age}"), 0, "sharp"),
                (&format!("put local/deleted-{age} again yes"), 0, "at version 3"),
            ],
        );
        // In `swift`, a request's ID lasts for only a second.
        let put = format!("edgeward txn swift/retired-{age} --if 'absent again' 'put again yes'");
        until("a write", || matches!(shell(cluster, &put).status.code(), Some(0 | 3)));
        let again = client.partition("swift", format!("retired-{age}")).get("again").await;
        assert_eq!(again.unwrap().item.unwrap().version, 3);
    }
    check(cluster, trading);
    let travel = "edgeward move local/traveller-$n z2-s0; edgeward put local/traveller-$n step end";
    run(cluster, 0, &format!("for n in {{0..19}}; do {travel}; done"));
}

#[test]
fn a_snapshot_that_the_earlier_release_would_have_found_old_is_still_found_old() {
    let cluster = Recorded::unpack(KILLED);
    cluster.put_back(NodeId(1), "n1-earlier");
    cluster.start_and_wait();
    cluster.until_logged(NodeId(1), "the disk had gone back");
    check_keyspaces(&cluster, &["local", "regional"]);
}

#[test]
fn a_snapshot_from_just_before_the_upgrade_is_found_old_after_it() {
    let cluster = Recorded::unpack(STOPPED);
    run(&cluster, 0, "cp -r $OUT/n1/data $OUT/snapshot");
    cluster.start_at(edgeward_backup::unix_ms());
    run(&cluster, 0, "edgeward put local/ada-saved gold 200");
    until_well(&cluster);
    cluster.put_back(NodeId(1), "snapshot");
    cluster.start_and_wait();
    cluster.until_logged(NodeId(1), "the disk had gone back");
    check(&cluster, &[("get local/ada-saved gold", 0, "200")]);
}

#[test]
fn backups_restore_whole() {
    let cluster = TestCluster::running(2, &[]);
    for release in ["d9b77cb", "0579043e", "22d05d7f", "559070fa", "871cc16f", "bf22d2d2"] {
        let folder = unpack(&format!("{release}-backup"));
        let (backup, keyspace) = (folder.path().join("backups/*"), format!("from-{release}"));
        run(&cluster, 0, &format!("edgeward backup verify {}", backup.display()));
        let mut restore = format!("edgeward restore {} --into {keyspace}", backup.display());
        // These took no cuts.
        if ["d9b77cb", "0579043e"].contains(&release) {
            run(&cluster, 1, &restore);
            restore += " --accept-loss";
        }
        run(&cluster, 0, &restore);
        let expected = std::fs::read_to_string(folder.path().join("local.jsonl")).unwrap();
        let mut expected = lasting(&expected);
        // The transfer under way is delivered.
        let records = expected
            .extract_if(.., |it| it[1].as_str().is_some_and(|it| it.starts_with("~transfer/")));
        assert_eq!(records.count(), 2);
        let (mut restored, delivered) = (export(&cluster, &keyspace), ["taker", "saved", "sharp"]);
        assert_eq!(restored.extract_if(.., |it| it[..3] == delivered).count(), 1);
        assert_eq!(restored, expected);
    }
}

fn check_keyspaces(cluster: &Recorded, keyspaces: &[&str]) {
    for keyspace in keyspaces {
        let expected = lasting(&cluster.text(&format!("{keyspace}.jsonl")));
        assert_eq!(export(cluster, keyspace), expected, "in {keyspace}");
    }
}

fn export(cluster: &TestCluster, keyspace: &str) -> Vec<Vec<Value>> {
    run(cluster, 0, &format!("edgeward export {keyspace} > $OUT/export"));
    lasting(&std::fs::read_to_string(cluster.folder().join("export")).unwrap())
}

/// The fields of an export's lines that do not depend on where the partitions are.
fn lasting(export: &str) -> Vec<Vec<Value>> {
    let fields = ["partition", "key", "value", "expires_at_ms"];
    let lines = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.map(|line| fields.iter().map(|field| line[field].clone()).collect()).collect()
}
