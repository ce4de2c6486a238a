//! Backups of a cluster under load, and restores into another.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use edgeward_client::{Client, Fate, Partition, Reason, RequestId, Transaction};
use edgeward_topology::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::issued::{issue, refusal};
use super::recorders::Recorders;
use super::{printed, text};
use crate::load::Load;
use crate::support::{PATIENCE, TestCluster, until};

const HOUR: Duration = Duration::from_secs(3600);
const BALLAST_KEYS: usize = 48;

/// Gives a partition 6 MiB between the counter and the keys that `Load` writes with it, so that
/// they are read many pages apart.
pub(super) async fn make_large(partition: &Partition) {
    for number in 0..BALLAST_KEYS {
        partition.put(format!("fill-{number}"), vec![number as u8; 128 << 10]).await.unwrap();
    }
}

async fn count_keys(partition: &Partition, prefix: &'static str) -> usize {
    let (mut count, mut next) = (0, Some(prefix.into()));
    while let Some(start) = next {
        let page = partition.scan(prefix).start(start).limit(10_000).await.unwrap();
        (count, next) = (count + page.items.len(), page.next);
    }
    count
}

async fn counts(client: &Client) -> Vec<usize> {
    let mut counts = Vec::new();
    for writer in 0..16 {
        let partition = client.partition("local", format!("writer-{writer}"));
        counts.push(text(&partition, "count").await.unwrap().parse().unwrap());
    }
    counts
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_moves_and_a_kill_is_consistent_in_a_cluster_of_another_shape() {
    let cluster = TestCluster::running(2, &[]);
    let (client, far) = (cluster.client().await, cluster.client_at("z1-s0").await);
    let large = client.partition("local", "writer-0");
    make_large(&large).await;
    let quiet = far.partition("local", "quiet");
    quiet.put_for("session", "1", HOUR).await.unwrap();
    quiet.pin("z0-s2").await.unwrap();
    let expires_at_ms = quiet.get("session").await.unwrap().item.unwrap().expires_at_ms;
    client.partition("local", "deleted").delete_partition().await.unwrap();
    let (load, recorders) =
        (Load::start(&client, "local"), Recorders::start(&[client.clone(), far], "local"));
    load.advance(5);
    let before = counts(&client).await;

    let mut command = cluster.operator("backup create local --to backups --rate 2");
    let mut backing_up = command.stdout(Stdio::piped()).spawn().unwrap();
    for (round, site) in ["z0-s1", "z1-s1", "z0-s2"].iter().cycle().enumerate() {
        if backing_up.try_wait().unwrap().is_some() {
            break;
        }
        large.move_to(*site).await.ok();
        large.put_for("expiring", round.to_string(), HOUR).await.unwrap();
        if round == 2 {
            cluster.kill(NodeId(0)).unwrap();
        }
    }
    let backup = printed(&backing_up.wait_with_output().unwrap(), 0);
    assert_eq!(backup["manifest"]["partitions"], 16 + 4 + 1);
    let backup = cluster.folder().join(backup["backup"].as_str().unwrap());
    load.finish().await;
    recorders.finish().await;

    let other = TestCluster::running(1, &[]);
    assert_eq!(other.run(&format!("restore {}", backup.display()))["loaded"], 21);
    let client = other.client().await;
    for (writer, count) in counts(&client).await.into_iter().enumerate() {
        let partition = client.partition("local", format!("writer-{writer}"));
        assert_eq!(count_keys(&partition, "key-").await, count, "it is not of one version");
        assert!(count >= before[writer], "an acknowledged write is missing");
    }
    let (large, quiet) =
        (client.partition("local", "writer-0"), client.partition("local", "quiet"));
    assert_eq!(count_keys(&large, "fill-").await, BALLAST_KEYS);
    assert!(large.get("expiring").await.unwrap().item.unwrap().expires_at_ms.is_some());
    assert_eq!(quiet.get("session").await.unwrap().item.unwrap().expires_at_ms, expires_at_ms);
    assert_eq!(quiet.locate().await.unwrap().pinned.as_deref(), Some("z0-s2"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_spares_live_data_shows_no_half_and_resumes() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    let (large, small) = (client.partition("local", "large"), client.partition("local", "small"));
    make_large(&large).await;
    small.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    let recorders = Recorders::start(std::slice::from_ref(&client), "local");
    let (id, spend) = (RequestId::generate(), || Transaction::new().add("gold", 1));
    let last = small.transact(spend()).request_id(id).await.unwrap().version;

    let spared = printed(&cluster.operator(&format!("restore {backup}")).output().unwrap(), 3);
    assert_eq!(spared["occupied"], json!(["large", "small"]));
    assert_eq!(text(&small, "gold").await.unwrap(), "2");

    let overwrite = format!("restore {backup} --overwrite");
    let mut restoring = cluster.operator(&format!("{overwrite} --rate 1")).spawn().unwrap();
    let (pid, deadline) = (Pid::from_child(&restoring), Instant::now() + PATIENCE);
    // The restore stands still until the read has an answer, so it cannot pass by unseen.
    let is_closed = async || {
        kill_process(pid, Signal::STOP).unwrap();
        loop {
            match large.get("absent").timeout(Duration::from_secs(1)).await {
                Ok(_) => return false,
                Err(error) if error.message.contains("being restored") => return true,
                Err(error) => assert!(Instant::now() < deadline, "{error}"),
            }
        }
    };
    while !is_closed().await {
        kill_process(pid, Signal::CONT).unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(restoring.try_wait().unwrap(), None, "it was never seen to be closed");
    }
    restoring.kill().unwrap();
    restoring.wait().unwrap();
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    let refused = large.put("early", "1").timeout(Duration::from_secs(2)).await;
    assert!(refused.is_err(), "a half-restored partition took a write");

    cluster.run(&overwrite);
    assert_eq!(count_keys(&large, "fill-").await, BALLAST_KEYS);
    let gold = small.get("gold").await.unwrap().item.unwrap();
    assert!(gold.value == "1" && gold.version > last);
    let retried = small.transact(spend()).request_id(id).await.unwrap_err();
    assert_eq!((retried.reason(), retried.fate()), (Reason::RequestIdExpired, Fate::Unknown));

    small.put("gold", "3").await.unwrap();
    assert_eq!(cluster.run(&overwrite)["done_before"], 2);
    assert_eq!(text(&small, "gold").await.unwrap(), "3");
    assert_eq!(cluster.run(&format!("{overwrite} --label again"))["loaded"], 2);
    assert_eq!(text(&small, "gold").await.unwrap(), "1");
    recorders.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_run_again_undoes_no_deletion_and_no_pin() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let [reborn, gone, unpinned] =
        ["reborn", "gone", "unpinned"].map(|it| client.partition("game", it));
    for partition in [&reborn, &gone, &unpinned] {
        partition.put("gold", "100").await.unwrap();
        partition.pin("z0-s1").await.unwrap();
    }
    let game = issue(&client, "game", HOUR).await;
    let restore = format!("restore {} --overwrite", cluster.back_up("game", ""));
    assert_eq!(cluster.run(&restore)["loaded"], 4);

    unpinned.unpin().await.unwrap();
    for partition in [&reborn, &gone, &game] {
        // For a moment it refuses the IDs of a clock that is behind its own.
        while partition
            .delete_partition()
            .await
            .is_err_and(|it| it.reason() == Reason::RequestIdExpired)
        {}
    }
    until("they retire", || cluster.run("ls game")["entries"].as_array().unwrap().len() == 1);
    reborn.put("gold", "7").await.unwrap();
    assert_eq!(cluster.run(&restore)["done_before"], 4);
    assert_eq!([text(&reborn, "gold").await, text(&gone, "gold").await], [Some("7".into()), None]);
    assert_eq!(refusal(&game).await, Reason::Finished);
    assert_eq!(unpinned.locate().await.unwrap().pinned, None);
    assert_eq!(cluster.run(&format!("{restore} --label again"))["loaded"], 3);
    assert_eq!(text(&gone, "gold").await.unwrap(), "100");
}

/// The backup was made by d9b77cb, the last commit to write format 2.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_of_the_format_before_is_restored() {
    let cluster = TestCluster::running(1, &[]);
    let backup = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/recovery/format-2");
    assert_eq!(cluster.run(&format!("restore {backup}"))["loaded"], 3);
    cluster.run("export local --to lines");
    let lines = |path: &std::path::Path| {
        let line = |text| {
            let mut line: serde_json::Map<_, _> = serde_json::from_str(text).unwrap();
            line.retain(|field, _| field != "exported_from" && field != "site");
            line
        };
        fs::read_to_string(path).unwrap().lines().map(line).collect::<Vec<_>>()
    };
    assert_eq!(lines(&cluster.folder().join("lines")), lines(format!("{backup}.jsonl").as_ref()));
}

/// An S3 server that checks signatures, and keeps each object as a file.
struct Bucket(Child);

impl Drop for Bucket {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_in_s3_is_restored_unless_it_is_damaged() {
    let cluster = TestCluster::running(1, &[]);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/s3-server");
    let server = Command::new(script).stderr(Stdio::inherit()).output().unwrap().stdout;
    let (root, host) = (cluster.folder().join("s3"), cluster.metrics_address(NodeId(0)).ip());
    fs::create_dir_all(root.join("vault")).unwrap();
    let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
    let mut server = Command::new(String::from_utf8(server).unwrap().trim());
    server.args([format!("--host={host}"), format!("--port={}", address.port())]);
    server.args(["--access-key=tester", "--secret-key=open-sesame"]).arg(&root);
    let _bucket = Bucket(server.stdout(Stdio::null()).spawn().unwrap());
    until("the S3 server", || TcpStream::connect_timeout(&address, PATIENCE).is_ok());
    let run_with = |secret: &str, words: &str| {
        let mut command = cluster.operator(words);
        command.env("AWS_ENDPOINT", format!("http://{address}")).env("AWS_ALLOW_HTTP", "true");
        command.env("AWS_ACCESS_KEY_ID", "tester").env("AWS_SECRET_ACCESS_KEY", secret);
        command.env("NO_PROXY", host.to_string()).output().unwrap()
    };
    let run = |words: &str| run_with("open-sesame", words);

    let client = cluster.client().await;
    for name in ["a", "b", "c", "d"] {
        make_large(&client.partition("local", name)).await;
    }
    let create = "backup create local --to s3://vault/nightly --rate 1000";
    assert_eq!(run_with("wrong", create).status.code(), Some(1));
    let backup = printed(&run(create), 0)["backup"].as_str().unwrap().to_owned();
    assert_eq!(printed(&run("backup list s3://vault/nightly"), 0)["backups"][0]["backup"], *backup);

    // The first segment is sound, so a restore that checked as it went would load that.
    let second = root.join(backup.strip_prefix("s3://").unwrap()).join("segment-000001");
    let sound = fs::read(&second).unwrap();
    fs::write(&second, [&sound[..1000], &[!sound[1000]], &sound[1001..]].concat()).unwrap();
    let (verify, restore) =
        (format!("backup verify {backup}"), format!("restore {backup} --into copy"));
    for output in [run(&verify), run(&restore)] {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("fails its checksum"), "{output:?}");
    }
    assert_eq!(client.keyspaces().await.unwrap().len(), 2, "something was changed");

    fs::write(&second, sound).unwrap();
    assert_eq!(printed(&run(&verify), 0)["state"], "verified");
    assert_eq!(printed(&run(&restore), 0)["loaded"], 4);
    assert_eq!(count_keys(&client.partition("copy", "d"), "fill-").await, BALLAST_KEYS);
}
