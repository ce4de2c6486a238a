//! A command that makes several calls answers as if it had made one.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use edgeward_client::{Partition, RequestId, Transaction};
use serde_json::{Value, json};

use crate::clients::{run, shell};
use crate::support::TestCluster;

fn ask(cluster: &TestCluster, command: &str) -> Value {
    let output = shell(cluster, &format!("edgeward {command} --json --timeout 60s"));
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| json!(format!("{output:?}")))
}

async fn fill(partition: &Partition, ranks: Range<u32>) {
    for some in Vec::from_iter(ranks).chunks(100) {
        let put = |all: Transaction, rank| all.put(format!("rank/{rank:05}"), "");
        partition.transact(some.iter().fold(Transaction::new(), put)).await.unwrap();
    }
}

#[tokio::test]
async fn a_repeated_range_delete_spares_what_was_saved_since() {
    let cluster = TestCluster::running(1, &[]);
    let season = cluster.client().await.partition("local", "season");
    fill(&season, 0..2500).await;
    let delete = format!("del local/season --prefix rank/ --request-id {}", RequestId::generate());
    let first = ask(&cluster, &delete)["results"].take();
    assert_eq!(first[0]["deleted_range"]["count"], 2500);
    fill(&season, 0..50).await;
    assert_eq!(ask(&cluster, &delete)["results"], first);
    assert_eq!(season.count("rank/").await.unwrap().count, 50);
}

#[test]
fn a_trade_is_answered_in_the_order_in_which_it_was_typed() {
    let cluster = TestCluster::running(1, &[]);
    let paid = ask(&cluster, "trade 'local/z: add a 1' 'local/b: add a 2' 'local/z: add b 3'");
    assert_eq!(paid["results"], json!([{ "sum": 1 }, { "sum": 2 }, { "sum": 3 }]));
    let conditions =
        "--if 'local/z: a = 1' --if 'local/b: a = 2' --if 'local/z: b = 9' --if 'local/b: a = 2'";
    let refused = ask(&cluster, &format!("trade {conditions} 'local/z: del a' 'local/b: del a'"));
    assert_eq!(refused["failed_condition"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_of_several_pages_shows_the_version_that_it_names() {
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    let cluster = TestCluster::running(1, &[]);
    let season = cluster.client().await.partition("local", "season");
    fill(&season, 1..2500).await;
    // At each version, Ada is at one end of the board.
    let place = |version: u64| ["rank/00000", "rank/99999"][version as usize % 2];
    let leap =
        move |to: u64| Transaction::new().delete(place(to + 1)).put(place(to), to.to_string());
    let mut version = season.count("").await.unwrap().version + 1;
    season.transact(leap(version)).await.unwrap();
    let player = tokio::spawn(async move {
        while !IS_OVER.load(Relaxed) {
            version = season.transact(leap(version + 1)).await.unwrap().version;
        }
    });
    for (limit, flag) in
        [(5000, ""), (5000, "--reverse"), (1500, ""), (1500, "--reverse")].repeat(4)
    {
        let scan = ask(&cluster, &format!("scan local/season --limit {limit} {flag}"));
        let version = scan["version"].as_u64().unwrap_or_else(|| panic!("{scan}"));
        let mut board =
            Vec::from_iter((1..2500).map(|it| (format!("rank/{it:05}"), String::new())));
        board.push((place(version).into(), version.to_string()));
        board.sort_by(|one, other| if flag.is_empty() { one.cmp(other) } else { other.cmp(one) });
        assert_eq!(scan["next"].is_null(), limit > board.len());
        board.truncate(limit);
        let text = |it: &Value| it.as_str().unwrap().to_owned();
        let items = scan["items"].as_array().unwrap().iter();
        assert!(items.map(|it| (text(&it["key"]), text(&it["value"]))).eq(board), "{limit} {flag}");
    }
    IS_OVER.store(true, Relaxed);
    player.await.unwrap();
}

#[test]
fn a_watchs_snapshot_says_when_its_keys_expire() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward put local/locks door ada --ttl 1h");
    let snapshot = run(&cluster, 0, "edgeward watch local/locks --snapshot --json --count 0");
    assert!(snapshot.contains("expires_at_ms"), "{snapshot}");
}

#[test]
fn a_drop_does_not_wait_for_the_expiry_of_a_deleted_partition() {
    let cluster = TestCluster::running(1, &[]);
    let script = "edgeward keyspace create event --result-ttl 2s
        edgeward del event/lobby --all
        edgeward expire event/lobby 30days
        timeout 90 edgeward keyspace drop event --confirm event";
    run(&cluster, 0, script);
}

#[test]
fn a_timeout_of_zero_is_the_default_one_over_http_as_on_a_stream() {
    let cluster = TestCluster::running(2, &[]);
    let node = &cluster.topology().nodes().next().unwrap().client_address;
    let curl = r#"curl -s --cacert "$EDGEWARD_CA" -H "Authorization: Bearer $EDGEWARD_TOKEN""#;
    // No answer from the other zone can come at once.
    let curl = format!("{curl} -H 'edgeward-site: z1-s0'");
    let put = format!("{curl} -X PUT -d v 'https://{node}/v1/kv/local/p/k?timeout_ms=0'");
    let applies = |_| run(&cluster, 0, &put).contains(r#""applied":true"#);
    crate::support::until("twenty in a row to apply", || (0..20).all(applies));
}

#[test]
fn ls_leaves_out_a_name_whose_only_transaction_failed() {
    let cluster = TestCluster::running(1, &[]);
    for name in ["typo", "mended"] {
        let txn = format!("edgeward txn local/{name} 'put round one' 'add round 1' || echo $?");
        // While a hedge is unanswered the outcome is unknown, and the exit code must be 4.
        crate::support::until("a failure that no hedge outlasts", || {
            let said = run(&cluster, 0, &txn);
            assert!(said.contains("not a decimal integer"), "{said}");
            assert!(matches!(said.lines().next(), Some("1" | "4")), "{said}");
            said.starts_with('1')
        });
    }
    run(&cluster, 0, "edgeward put local/mended round 1");
    assert_eq!(run(&cluster, 0, "edgeward ls local").trim(), "mended");
}
