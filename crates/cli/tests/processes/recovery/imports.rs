//! Imports of lines that are over a limit, or whose time runs out.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::json;

use crate::support::{TestCluster, until};

#[test]
fn a_file_with_a_line_that_is_over_a_limit_changes_nothing() {
    let cluster = TestCluster::running(1, &[]);
    let line = |sizes: [usize; 3]| {
        let [partition, key, value] = sizes.map(|it| "x".repeat(it));
        format!("{}\n", json!({ "partition": partition, "key": key, "value": value }))
    };
    let (path, largest) = (cluster.folder().join("lines"), line([256, 1024, 1 << 20]));
    for sizes in [[0, 1, 1], [257, 1, 1], [1, 0, 1], [1, 1025, 1], [1, 1, (1 << 20) + 1]] {
        fs::write(&path, largest.clone() + &line(sizes)).unwrap();
        cluster.refused("import local lines", "in line 2");
    }
    assert_eq!(cluster.run("ls local")["entries"], json!([]));
    fs::write(&path, largest).unwrap();
    assert_eq!(cluster.run("import local lines")["keys"], 1);
}

#[test]
fn a_partition_whose_time_runs_out_during_its_import_expires() {
    let cluster = TestCluster::running(1, &[]);
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let session = |number: u64| {
        let name = format!("session-{number:03}");
        let own = json!({ "partition": name, "expires_at_ms": now_ms + number * 37 % 400 * 10 });
        format!("{own}\n{}\n", json!({ "partition": name, "key": "k", "value": "v".repeat(5000) }))
    };
    fs::write(cluster.folder().join("lines"), String::from_iter((0..400).map(session))).unwrap();
    cluster.run("import local lines --rate 1");
    until("every session expires", || cluster.run("export local --to left")["keys"] == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_expiry_that_a_client_cancels_during_an_import_stays_cancelled() {
    let cluster = TestCluster::running(1, &[]);
    let ada = cluster.client().await.partition("local", "ada");
    let end_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 55_000;
    let own = json!({ "partition": "ada", "expires_at_ms": end_ms });
    let key =
        |it| json!({ "partition": "ada", "key": format!("k{it}"), "value": "v".repeat(100_000) });
    let lines = [own].into_iter().chain((0..40).map(key)).map(|it| format!("{it}\n"));
    fs::write(cluster.folder().join("lines"), String::from_iter(lines)).unwrap();
    let mut importing = cluster.operator("import local lines --rate 1").spawn().unwrap();
    while ada.count("k").await.unwrap().count == 0 && importing.try_wait().unwrap().is_none() {}
    ada.expire(None).await.unwrap();
    assert!(importing.wait().unwrap().success());
    assert_eq!(cluster.run("export local --to left")["keys"], 40);
    assert!(!fs::read_to_string(cluster.folder().join("left")).unwrap().contains("expires_at_ms"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_expires_between_two_writes_of_an_import_does_not_live_for_ever() {
    let cluster = TestCluster::running(1, &[]);
    let ada = cluster.client().await.partition("local", "ada");
    let end_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 300_000;
    let own = json!({ "partition": "ada", "expires_at_ms": end_ms });
    let key =
        |it| json!({ "partition": "ada", "key": format!("k{it}"), "value": "v".repeat(100_000) });
    let lines = [own].into_iter().chain((0..80).map(key)).map(|it| format!("{it}\n"));
    fs::write(cluster.folder().join("lines"), String::from_iter(lines)).unwrap();
    let mut importing = cluster.operator("import local lines --rate 1").spawn().unwrap();
    while ada.count("k").await.unwrap().count == 0 && importing.try_wait().unwrap().is_none() {}
    // The importer cannot tell this from a deadline that its own clock has yet to reach.
    ada.expire(Some(Duration::ZERO)).await.unwrap();
    assert!(importing.wait().unwrap().success());
    cluster.run("export local --to left");
    let left = fs::read_to_string(cluster.folder().join("left")).unwrap();
    assert!(left.lines().next().unwrap().contains("expires_at_ms") && !left.contains("~transfer"));
}
