//! Backups on a schedule.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Stdio;

use crate::deploy::words_starting;
use crate::support::{TestCluster, until};

pub(super) fn scrape(address: &str) -> String {
    let (mut stream, mut text) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    text
}

#[test]
fn a_schedule_prunes_its_own_backups_and_reports_the_keyspace_that_has_none() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("put local/ada gold 1");
    let by_hand = cluster.back_up("local", "");
    let words =
        "backup schedule local absent --to backups --every 1s --keep 2 --metrics 127.0.0.1:0";
    let child = cluster.operator(words).stderr(Stdio::piped()).spawn().unwrap();
    let mut schedule = scopeguard::guard(child, |mut it| drop((it.kill(), it.wait())));
    let mut log = BufReader::new(schedule.stderr.take().unwrap()).lines().map(Result::unwrap);
    let address = log.next().unwrap().split('/').nth(2).unwrap().to_owned();
    // The other keyspace fails once a second, so the lines never stop.
    let lines: Vec<_> =
        log.by_ref().take(200).take_while(|it| !it.starts_with("Deleted")).collect();
    assert_eq!(lines.iter().filter(|line| line.starts_with("Took")).count(), 3, "{lines:?}");

    let metrics = scrape(&address);
    drop(schedule);
    let has = |line: &str| metrics.contains(&format!("edgeward_backup_{line}"));
    assert!(has("last_complete_seconds{keyspace=\"absent\"} 0\n"), "{metrics}");
    assert!(!has("last_complete_seconds{keyspace=\"local\"} 0\n"), "{metrics}");
    assert!(!has("failures_total{keyspace=\"absent\"} 0\n"), "{metrics}");
    for name in words_starting(include_str!("../../../../../deploy/alerts.yml"), "edgeward_backup_")
    {
        assert!(metrics.contains(&format!("{name}{{keyspace=\"local\"}}")), "{name}");
    }
    let listed = cluster.run("backup list backups");
    let complete =
        listed["backups"].as_array().unwrap().iter().filter(|it| it["state"] == "complete");
    assert!(complete.count() >= 3, "{listed}");
    cluster.run(&format!("backup verify {by_hand}"));
}

#[test]
fn a_schedule_takes_its_keyspaces_as_one_cut_beside_one_that_fails() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    let words = "backup schedule local other absent --every 1s --metrics 127.0.0.1:0";
    let mut command = cluster.operator(words);
    let child = command.args(["--to", "100% safe"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut schedule = scopeguard::guard(child, |mut it| drop((it.kill(), it.wait())));
    let log = BufReader::new(schedule.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.take(100).filter(|line| line.starts_with("Took")).nth(3).is_some());
    let listed = cluster.operator("backup list").arg("100% safe").output().unwrap();
    let listed = super::printed(&listed, 0);
    let mut all = listed["backups"].as_array().unwrap().iter();
    assert!(all.any(|it| it["manifest"]["cut_with"][0].is_string()), "{listed}");
}

#[test]
fn backups_that_were_taken_apart_do_not_put_the_cut_off() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create other");
    std::fs::create_dir(cluster.folder().join("backups")).unwrap();
    for (keyspaces, apart, together) in [("local", 1, 0), ("other", 2, 0), ("local other", 2, 2)] {
        let words = format!("backup schedule {keyspaces} --to backups --metrics 127.0.0.1:0");
        let child = cluster.operator(&words).stderr(Stdio::null()).spawn().unwrap();
        let _schedule = scopeguard::guard(child, |mut it| drop((it.kill(), it.wait())));
        until("the backups are taken", || {
            let listed = cluster.run("backup list backups");
            let all = listed["backups"].as_array().unwrap().iter();
            let (cut, lone): (Vec<_>, Vec<_>) = all
                .filter(|it| it["state"] == "complete")
                .partition(|it| it["manifest"]["cut_with"][0].is_string());
            (lone.len(), cut.len()) == (apart, together)
        });
    }
}

/// Runs a schedule until it has taken `count` backups.
fn take_scheduled(cluster: &TestCluster, vault: &Path, count: usize) {
    let words = "backup schedule local --every 1s --keep 1 --metrics 127.0.0.1:0";
    let child =
        cluster.operator(words).arg("--to").arg(vault).stderr(Stdio::piped()).spawn().unwrap();
    let mut schedule = scopeguard::guard(child, |mut it| drop((it.kill(), it.wait())));
    let log = BufReader::new(schedule.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.take(100).filter(|line| line.starts_with("Took")).nth(count - 1).is_some());
}

#[test]
fn a_schedule_spares_the_backups_of_another_cluster_of_the_same_name() {
    let [lost, new] = [(); 2].map(|()| TestCluster::running(1, &[]));
    lost.run("put local/ada gold 1");
    let vault = lost.folder().join("vault");
    take_scheduled(&lost, &vault, 1);
    let complete = || {
        let listed = lost.run("backup list vault");
        let all = listed["backups"].as_array().unwrap().iter();
        let complete = all.filter(|it| it["state"] == "complete");
        complete.map(|it| it["backup"].as_str().unwrap().to_owned()).collect::<Vec<_>>()
    };
    let theirs = complete();
    take_scheduled(&new, &vault, 3);
    assert!(theirs.iter().all(|it| complete().contains(it)), "{theirs:?}: {:?}", complete());
    let restore = format!("lost list z0 --from {}", lost.folder().join(&theirs[0]).display());
    new.refused(&restore, "a backup of another cluster");
}
