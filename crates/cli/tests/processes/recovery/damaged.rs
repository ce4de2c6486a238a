//! Partitions that damage has left with no sound replica, in a zone that goes on.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use edgeward_client::{Partition, Reason};
use edgeward_link::{Cut, Rules};
use edgeward_storage::folder;
use edgeward_topology::NodeId;
use serde_json::{Value as Json, json};

use super::premises::until_whole;
use super::{names, text};
use crate::clients::{run, shell};
use crate::scrub::{MARK, plant};
use crate::support::{PATIENCE, TestCluster, until};

/// A partition in z2 whose `gold` is newer than the backup, as is a `relic` with a page of its own.
pub(super) async fn with_news() -> (TestCluster, Partition, String) {
    let cluster = TestCluster::running(3, &["--checkpoint-mb", "1"]);
    let ada = cluster.client_at("z2-s0").await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    ada.put("gold", "2").await.unwrap();
    // This is last, so a replica that has saved it has saved everything.
    ada.put("relic", MARK.repeat(1000)).await.unwrap();
    ada.get("gold").await.unwrap();
    (cluster, ada, backup)
}

/// Leaves the zone stopped, with the relic's page damaged on these nodes.
pub(super) async fn damage(cluster: &TestCluster, nodes: &[NodeId]) {
    let filler = cluster.client_at("z2-s0").await.partition("local", "filler");
    // The value must have left the log for the engine, which takes a checkpoint.
    for attempt in 1..=8 {
        for _ in 0..16 * attempt {
            filler.put("key", vec![0; 256 << 10]).await.unwrap();
        }
        cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
        if nodes.iter().all(|node| is_saved(cluster, *node)) {
            return nodes.iter().for_each(|node| assert!(plant(cluster, *node, |_| ())));
        }
        cluster.start_and_wait();
        cluster.wait_ready(PATIENCE).unwrap();
    }
    panic!("the value never reached the engines");
}

/// It changes the page, and changes it back.
pub(super) fn is_saved(cluster: &TestCluster, node: NodeId) -> bool {
    plant(cluster, node, |page| {
        let at = page.windows(MARK.len() - 1).position(|it| it == &MARK[1..]).unwrap();
        page[at - 1] = MARK[0];
    })
}

/// Salvages, and checks that each of these nodes has given all but the relic, apart from the backup proper.
fn salvage(cluster: &TestCluster, nodes: &[NodeId]) {
    let salvaged = cluster.run("lost salvage z2 --to backups");
    let folder = cluster.folder().join(Path::new(salvaged["backup"].as_str().unwrap()));
    let fragments = salvaged["manifest"]["fragments"].as_array().unwrap();
    let holders: Vec<_> = fragments.iter().map(|it| it["replica"]["node"].clone()).collect();
    assert_eq!(holders, Vec::from_iter(nodes.iter().map(|it| json!(it.0))));
    for fragment in fragments {
        assert_eq!(fragment["gaps"], json!([["relic", "relic\\x00"]]));
        let file =
            fs::read_to_string(folder.join(fragment["files"][0][0].as_str().unwrap())).unwrap();
        let keys = file.lines().skip(1).map(|line| serde_json::from_str::<Json>(line).unwrap());
        assert_eq!(
            Vec::from_iter(keys),
            [json!({ "partition": "ada", "key": "gold", "value": "2" })]
        );
    }
}

async fn check_is_as_the_backup_has_it(cluster: &TestCluster, ada: &Partition, restore: &str) {
    let output = cluster.operator(restore).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("fragment-000000-keys.jsonl"), "{output:?}");
    assert_eq!(text(ada, "gold").await.unwrap(), "1", "a fragment was passed off as whole");
    while ada.put("gold", "3").await.is_err_and(|it| it.reason() == Reason::RequestIdExpired) {}
    cluster.run(restore);
    assert_eq!(text(ada, "gold").await.unwrap(), "3");
    cluster.back_up("local", "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_last_replica_that_is_damaged_is_not_deleted_before_its_sound_pages_are_saved() {
    let (cluster, ada, backup) = with_news().await;
    let zone = cluster.zone("z2");
    damage(&cluster, &zone[..1]).await;
    zone[1..].iter().for_each(|node| fs::remove_dir_all(cluster.data_folder(*node)).unwrap());
    zone.iter().for_each(|node| cluster.start(*node).unwrap());
    until("the nodes", || zone.iter().all(|node| cluster.is_ready(*node)));
    until("the loss", || names(&cluster.run("lost list z2")["lost"]) == ["ada", "filler"]);

    // The first salvage is what finds the damage. Without it, the restore refuses for the damaged copy.
    salvage(&cluster, &zone[..1]);
    let aside = cluster.folder().join("aside");
    fs::create_dir(&aside).unwrap();
    fs::rename(&backup, aside.join("backup")).unwrap();
    let words =
        |from: &str| format!("lost restore z2 --from {from} --confirm z2 --empty-if-missing");
    cluster.refused(&words("aside/backup"), "has a damaged copy of ada");
    fs::rename(aside.join("backup"), &backup).unwrap();
    check_is_as_the_backup_has_it(&cluster, &ada, &words(&backup)).await;
}

/// Like `with_news`, once every replica has met damage in the relic's page.
async fn with_no_sound_replica() -> (TestCluster, Partition, String) {
    let (cluster, ada, backup) = with_news().await;
    let zone = cluster.zone("z2");
    damage(&cluster, &zone).await;
    cluster.start_and_wait();
    // One that had missed a slot of the others' could never lead, and so would never read its page.
    ada.get("gold").await.unwrap();
    cluster.until_settled();
    until_whole(&cluster, &[&ada]).await;
    let has_found =
        |it: &NodeId| cluster.metric(*it, "edgeward_damaged_replicas_total").unwrap() > 0.0;
    let deadline = Instant::now() + PATIENCE;
    while !zone.iter().all(has_found) {
        assert!(Instant::now() < deadline, "some replica never met its damage");
        assert!(ada.get("relic").timeout(Duration::from_secs(1)).await.is_err());
    }
    until("the loss", || names(&cluster.run("lost list z2")["lost"]) == ["ada"]);
    (cluster, ada, backup)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_whose_replicas_are_all_damaged_is_listed_and_restored_in_place() {
    let (cluster, ada, backup) = with_no_sound_replica().await;
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    salvage(&cluster, &cluster.zone("z2"));
    check_is_as_the_backup_has_it(&cluster, &ada, &restore).await;
    assert_eq!(ada.locate().await.unwrap().zone, "z2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_was_set_aside_is_kept_while_any_replica_is_damaged() {
    let ((cluster, _, backup), node) = (with_no_sound_replica().await, NodeId(1));
    cluster.kill(node).unwrap();
    folder::set_aside(&cluster.data_folder(node)).unwrap();
    cluster.start(node).unwrap();
    let prune = "edgeward disk prune --id 1 --data $OUT/n1/data --yes";
    until("the new disk", || cluster.is_ready(node));
    until("the reason", || run(&cluster, 1, prune).contains("has damaged replicas"));

    salvage(&cluster, &cluster.zone("z2"));
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    until("the restore", || shell(&cluster, prune).status.success());
}

/// Like `with_news`, but z2's first node led, was cut off and took writes that failed. The zone is left
/// stopped, and the relic's page is damaged on the other two. `None` if it had yet to reach their engines.
async fn with_a_deposed_leader(fillers: usize) -> Option<(TestCluster, Partition, String)> {
    let cluster = TestCluster::running(3, &["--checkpoint-mb", "1"]);
    let (zone, stranded) = (cluster.zone("z2"), cluster.client_at("z2-s0").await);
    let ada = stranded.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    let cuts = Cut::around_nodes(&zone[..1], cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    let put = async |number: u64| {
        tokio::time::sleep(Duration::from_millis(2 * number)).await;
        // It ends before the client would try another node.
        ada.put("silver", "1").timeout(Duration::from_millis(20)).await
    };
    futures_util::future::join_all((5..100).map(put)).await;
    cluster.kill(zone[0]).unwrap();
    cluster.set_rules(&Rules::harmless()).unwrap();

    let client = cluster.client_at("z2-s1").await;
    let [ada, filler] = ["ada", "filler"].map(|name| client.partition("local", name));
    ada.put("relic", MARK.repeat(1000)).await.unwrap();
    ada.put("gold", "2").await.unwrap();
    ada.get("gold").await.unwrap();
    for _ in 0..fillers {
        filler.put("key", vec![0; 256 << 10]).await.unwrap();
    }
    zone[1..].iter().for_each(|node| cluster.kill(*node).unwrap());
    zone[1..].iter().all(|node| plant(&cluster, *node, |_| ())).then_some((cluster, ada, backup))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_leaders_log_does_not_hide_that_the_last_writes_are_only_in_damaged_states() {
    let mut attempts = (1..=8).map(|attempt| with_a_deposed_leader(32 * attempt));
    let (cluster, ada, backup) = loop {
        let attempt = attempts.next().expect("the value never reached the engines");
        if let Some(ready) = attempt.await {
            break ready;
        }
    };
    let zone = cluster.zone("z2");
    // Without the third, neither can commit a slot that the other misses.
    zone[1..].iter().for_each(|node| cluster.start(*node).unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
    let has_found =
        |it: &NodeId| cluster.metric(*it, "edgeward_damaged_replicas_total").unwrap() > 0.0;
    let deadline = Instant::now() + PATIENCE;
    while !zone[1..].iter().all(has_found) {
        assert!(Instant::now() < deadline, "some replica never met its damage");
        assert!(ada.get("relic").timeout(Duration::from_secs(1)).await.is_err());
    }
    cluster.start_and_wait();
    until("the loss", || names(&cluster.run("lost list z2")["lost"]) == ["ada"]);
    until("the alarm", || !cluster.operator("status --check").output().unwrap().status.success());

    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    cluster.run("lost salvage z2 --to backups");
    check_is_as_the_backup_has_it(&cluster, &ada, &restore).await;
}
