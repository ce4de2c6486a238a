//! Processes, disks and links fail under load, and every acknowledged write survives.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use edgeward_link::{End, NodeFaults, Rules};
use edgeward_topology::NodeId;

use crate::clients::{run, shell, until_well};
use crate::load::Load;
use crate::support::{ROUND_TRIP_MS, TestCluster, until};

/// The load's own node, which therefore leads its partitions at first.
const LEADER: NodeId = NodeId(0);

async fn loaded(node_args: &[&str]) -> (TestCluster, Load) {
    let cluster = TestCluster::running(1, node_args);
    let load = Load::start(&cluster.client().await, "local");
    load.advance(20);
    cluster.until_settled();
    (cluster, load)
}

async fn check_killing_every_node(node_args: &[&str]) {
    let (cluster, load) = loaded(&[node_args, &["--checkpoint-mb", "1"]].concat()).await;
    for _ in 0..3 {
        cluster.kill_all().unwrap();
        cluster.start_and_wait();
        load.advance(100);
    }
    load.finish().await;
    for node in cluster.nodes() {
        let log = fs::read_to_string(cluster.log_path(*node)).unwrap();
        assert!(!log.contains("cannot be trusted"), "a kill is no reason to distrust a disk");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn killing_every_node_at_once_loses_nothing() {
    check_killing_every_node(&[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn killing_every_node_at_once_loses_nothing_with_threads_apart() {
    check_killing_every_node(&["--apart-threads"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_whose_connections_keep_changing_threads_lose_nothing_when_killed_or_stopped() {
    let (cluster, load) = loaded(&["--restless-threads"]).await;
    for wanted in [1.0, 0.0] {
        cluster.until_metric(LEADER, "connections_apart", |apart| apart == wanted);
    }
    cluster.until_settled();
    cluster.kill(LEADER).unwrap();
    load.advance(20);
    cluster.start_and_wait();
    cluster.until_settled();
    assert!(cluster.terminate(NodeId(1)).unwrap().success());
    load.advance(20);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_rolling_restart_fails_no_request() {
    let (cluster, load) = loaded(&[]).await;
    for node in cluster.nodes() {
        assert!(cluster.terminate(*node).unwrap().success());
        assert!(cluster.log(*node).contains("phase=Left"), "it must hand off before it goes");
        load.advance(10);
        cluster.start_and_wait();
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_paused_node_is_passed_over_and_rejoins() {
    let (cluster, load) = loaded(&[]).await;
    cluster.pause(LEADER).unwrap();
    load.advance(20);
    cluster.resume(LEADER).unwrap();
    check_is_needed_again(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_that_is_cut_off_is_passed_over_and_rejoins() {
    let (cluster, load) = loaded(&[]).await;
    let mut rules = Rules::harmless();
    rules.cut_between(vec![End::Node(LEADER)], vec![End::All]);
    cluster.set_rules(&rules).unwrap();
    cluster.until_metric(LEADER, "peers_down", |down| down == 2.0);
    load.advance(20);
    cluster.set_rules(&Rules::harmless()).unwrap();
    check_is_needed_again(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_steps_aside_while_its_disk_is_full_or_stalled() {
    let full = NodeFaults { disk_full: true, ..NodeFaults::default() };
    let stalled = NodeFaults { disk_stalled: true, ..NodeFaults::default() };
    for faults in [full, stalled] {
        let (cluster, load) = loaded(&[]).await;
        cluster.afflict(LEADER, faults);
        cluster.until_metric(LEADER, "ready", |ready| ready == 0.0);
        load.advance(20);
        cluster.afflict(LEADER, NodeFaults::default());
        check_is_needed_again(&cluster, load).await;
        assert_eq!(cluster.metric(LEADER, "edgeward_disks_set_aside_total").unwrap(), 0.0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_damaged_disk_is_set_aside_and_refilled() {
    let (cluster, load) = loaded(&[]).await;
    cluster.kill(LEADER).unwrap();
    for label in ["disk/label", "disk/label.copy"] {
        fs::write(cluster.data_folder(LEADER).join(label), "rot").unwrap();
    }
    cluster.start(LEADER).unwrap();
    cluster.until_metric(LEADER, "disks_set_aside_total", |disks| disks == 1.0);
    assert!(cluster.data_folder(LEADER).join("remains-1").exists());
    check_is_refilled(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bad_sectors_cost_no_disk_when_another_is_lost() {
    let (cluster, load) = loaded(&[]).await;
    let [harmed, wiped] = [NodeId(1), NodeId(2)];
    [harmed, wiped].into_iter().for_each(|node| cluster.kill(node).unwrap());
    fs::remove_dir_all(cluster.data_folder(wiped).join("disk")).unwrap();
    let disk = cluster.data_folder(harmed).join("disk");
    let list = |part| fs::read_dir(disk.join(part)).unwrap().map(|it| it.unwrap().path());
    let segments =
        list("").filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with("log"));
    let small = ["label", "engine/current"].map(|it| disk.join(it));
    for file in segments.chain(list("engine/tables")).chain(small) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().take(8192).for_each(|byte| *byte = 0);
        fs::write(file, bytes).unwrap();
    }
    cluster.start_and_wait();
    cluster.until_logged(harmed, "has been mended");
    load.advance(20);
    assert!(!cluster.data_folder(harmed).join("remains-1").exists());
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_old_disk_is_found_out_and_catches_up() {
    let (cluster, load) = loaded(&[]).await;
    let (data, backup) = (cluster.data_folder(LEADER), cluster.folder().join("backup"));
    cluster.kill(LEADER).unwrap();
    copy(&data, &backup);
    cluster.start_and_wait();
    load.advance(20);
    cluster.kill(LEADER).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(backup, data).unwrap();
    cluster.start(LEADER).unwrap();
    cluster.until_metric(LEADER, "disks_gone_back_total", |disks| disks == 1.0);
    cluster.until_metric(LEADER, "disk_old", |is_old| is_old == 0.0);
    check_is_refilled(&cluster, load).await;
}

pub(crate) fn snapshot_volume(cluster: &TestCluster, node: NodeId) {
    snapshot_together(cluster, &[node]);
}

/// Takes the snapshots at one moment, so that none of them shows another to be old.
pub(crate) fn snapshot_together(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| cluster.pause(*node).unwrap());
    for node in nodes {
        let backup = cluster.folder().join(format!("backup-{node}"));
        copy(&cluster.data_folder(*node).join("disk"), &backup);
    }
    nodes.iter().for_each(|node| cluster.resume(*node).unwrap());
}

/// The host is replaced too, so only other nodes can tell that the disk is old.
pub(crate) fn put_back_volume(cluster: &TestCluster, node: NodeId) {
    put_back_under_seal(cluster, node);
    cluster.replace_host(node).unwrap();
}

/// The label is left alone, as by a restored volume.
pub(crate) fn put_back_under_seal(cluster: &TestCluster, node: NodeId) {
    cluster.kill(node).unwrap();
    let (disk, backup) = (cluster.data_folder(node).join("disk"), cluster.folder().join("backup"));
    let (disk, backup) = (disk.display(), backup.display());
    let others = "-mindepth 1 -maxdepth 1 ! -name label ! -name origin";
    run(cluster, 0, &format!("find {disk} {others} -exec rm -r {{}} +"));
    run(cluster, 0, &format!("find {backup}-{node} {others} -exec cp -r {{}} {disk} \\;"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_old_volume_waits_for_the_peer_that_saw_more_and_says_so() {
    let (old, behind, cluster) = (NodeId(1), NodeId(2), TestCluster::running(1, &[]));
    run(&cluster, 0, "edgeward put local/ada gold 100");
    until_well(&cluster);
    cluster.kill(behind).unwrap();
    snapshot_volume(&cluster, old);
    run(&cluster, 0, "edgeward put local/ada gold 200");
    cluster.pause(LEADER).unwrap();
    put_back_volume(&cluster, old);
    cluster.start_all().unwrap();

    let address = &cluster.topology().node(behind).unwrap().client_address;
    let ask =
        |command: &str| shell(&cluster, &format!("EDGEWARD_ADDRESS={address} edgeward {command}"));
    until("the status to say why", || {
        String::from_utf8_lossy(&ask("status").stdout)
            .contains("n1, n2: restarted, and waiting for n0")
    });
    assert!(!ask("get local/ada gold --timeout 3s").status.success());
    cluster.resume(LEADER).unwrap();
    until("a read", || ask("get local/ada gold").status.success());
    assert_eq!(String::from_utf8_lossy(&ask("get local/ada gold").stdout).trim(), "200");
}

/// The third zone is dead during the write, so only the first two have it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_zone_of_old_volumes_waits_for_the_zone_that_saw_more_and_says_so() {
    let cluster = TestCluster::running(3, &[]);
    let [home, old, away] = [0, 3, 6].map(|first| [0, 1, 2].map(|at| NodeId(first + at)));
    let address = &cluster.topology().node(old[0]).unwrap().client_address;
    let ask =
        |command: &str| shell(&cluster, &format!("EDGEWARD_ADDRESS={address} edgeward {command}"));
    run(&cluster, 0, "edgeward put regional/ada gold 100");
    until_well(&cluster);
    away.iter().for_each(|node| cluster.kill(*node).unwrap());
    snapshot_together(&cluster, &old);
    until("a write", || shell(&cluster, "edgeward put regional/ada gold 200").status.success());
    home.iter().for_each(|node| cluster.pause(*node).unwrap());
    old.iter().for_each(|node| put_back_volume(&cluster, *node));
    cluster.start_all().unwrap();

    until("the status to say why", || {
        let read = ask("get regional/ada gold --timeout 2s");
        assert!(!read.status.success(), "it read {}", String::from_utf8_lossy(&read.stdout));
        String::from_utf8_lossy(&ask("status").stdout)
            .contains("n3, n4, n5, n6, n7, n8: restarted, and waiting for n0, n1, n2")
    });
    home.iter().for_each(|node| cluster.resume(*node).unwrap());
    until("a read", || ask("get regional/ada gold").status.success());
    assert_eq!(String::from_utf8_lossy(&ask("get regional/ada gold").stdout).trim(), "200");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_restart_beside_a_dead_node_serves_once_its_disk_is_adopted() {
    let (cluster, load) = loaded(&[]).await;
    cluster.kill(NodeId(2)).unwrap();
    cluster.power_off(LEADER).unwrap();
    cluster.start(LEADER).unwrap();
    adopt(&cluster, LEADER, "");
    load.advance(20);
    load.finish().await;
}

/// The node may have only just been started.
pub(crate) fn adopt(cluster: &TestCluster, node: NodeId, flags: &str) {
    let data = cluster.data_folder(node);
    run(cluster, 0, &format!("edgeward disk adopt {flags} --data {}", data.display()));
}

/// The directory has the host as a member, so neither of the runbook's ways out may need the directory.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_wait_for_a_host_that_a_power_cut_of_all_has_taken_ends_as_the_runbook_says() {
    for is_replaced in [false, true] {
        lose_a_host_in_a_power_cut_of_all(is_replaced, false);
    }
}

/// The host is a keeper of every node of the other zones.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "another zone's own partition waited")]
async fn open_bug_a_host_that_a_power_cut_of_all_has_taken_holds_up_no_other_zone() {
    assert!(lose_a_host_in_a_power_cut_of_all(false, true), "another zone's own partition waited");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "another zone's own partition waited")]
async fn open_bug_a_host_that_a_power_cut_of_all_has_taken_holds_up_no_other_zone_until_it_is_replaced()
 {
    assert!(lose_a_host_in_a_power_cut_of_all(true, true), "another zone's own partition waited");
}

/// With `asks_first`, says whether another zone's own partition took a write before an operator acted.
fn lose_a_host_in_a_power_cut_of_all(is_replaced: bool, asks_first: bool) -> bool {
    let (cluster, gone, mates) = (TestCluster::running(3, &[]), NodeId(5), [3, 4].map(NodeId));
    let works = |command: &str| shell(&cluster, &format!("edgeward {command}")).status.success();
    run(&cluster, 0, "edgeward put regional/ada gold 100 && edgeward put local/ada gold 100");
    until_well(&cluster);
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| cluster.power_off(*node).unwrap());
    let others = cluster.nodes().iter().filter(|it| **it != gone);
    others.for_each(|node| cluster.start(*node).unwrap());
    let has_served = asks_first && works("put local/ada gold 200");
    until("the status to say why", || {
        let status = shell(&cluster, "edgeward status").stdout;
        String::from_utf8_lossy(&status)
            .lines()
            .any(|it| it.contains("n0, n1, n2") && it.contains("waiting for n5"))
    });
    assert!(!works("get regional/ada gold --timeout 2s"));
    if is_replaced {
        fs::remove_dir_all(cluster.data_folder(gone)).unwrap();
        cluster.start(gone).unwrap();
    }
    for node in mates.into_iter().filter(|_| !is_replaced) {
        assert!(cluster.terminate(node).unwrap().success());
        cluster.start(node).unwrap();
        adopt(&cluster, node, "");
    }
    if !has_served && !is_replaced {
        run(&cluster, 0, "edgeward cluster vouch n0 n1 n2 n6 n7 n8");
    }
    until("the local name", || works("put local/ada gold 200"));
    until("the old name", || works("put regional/ada silver 1"));
    until("a new name", || works("put regional/bob gold 1"));
    assert_eq!(run(&cluster, 0, "edgeward get regional/ada gold").trim(), "100");
    has_served
}

/// The snapshot is from just after `disk adopt`. It is put back after a write that only n0 still has.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_snapshot_of_an_adopted_volume_does_not_keep_the_operators_word() {
    let (old, behind, cluster) = (NodeId(1), NodeId(2), TestCluster::running(1, &[]));
    run(&cluster, 0, "edgeward put local/ada gold 100");
    until_well(&cluster);
    [behind, old].iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.start(old).unwrap();
    adopt(&cluster, old, "");
    cluster.pause(old).unwrap();
    copy(&cluster.data_folder(old).join("disk"), &cluster.folder().join(format!("backup-{old}")));
    cluster.resume(old).unwrap();
    until("a write", || shell(&cluster, "edgeward put local/ada gold 200").status.success());
    cluster.pause(LEADER).unwrap();
    put_back_volume(&cluster, old);
    // This disk really is the latest, so only the old one keeps the two from electing.
    cluster.start_all().unwrap();
    adopt(&cluster, behind, "");

    let address = &cluster.topology().node(behind).unwrap().client_address;
    let ask =
        |command: &str| shell(&cluster, &format!("EDGEWARD_ADDRESS={address} edgeward {command}"));
    until("the third node to serve", || cluster.is_ready(behind));
    until("the status to say why", || {
        let read = ask("get local/ada gold --timeout 3s");
        assert!(!read.status.success(), "it read {}", String::from_utf8_lossy(&read.stdout));
        String::from_utf8_lossy(&ask("status").stdout).contains("n1: restarted, and waiting for n0")
    });
    cluster.resume(LEADER).unwrap();
    until("a read", || ask("get local/ada gold").status.success());
    assert_eq!(String::from_utf8_lossy(&ask("get local/ada gold").stdout).trim(), "200");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_folders_of_a_cluster_that_stopped_cleanly_can_be_moved() {
    let (cluster, load) = loaded(&[]).await;
    load.finish().await;
    for node in cluster.nodes() {
        assert!(cluster.terminate(*node).unwrap().success());
        move_folder(&cluster, *node);
    }
    cluster.start_and_wait();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn folders_that_were_moved_after_a_crash_serve_unaided() {
    let (cluster, load) = loaded(&[]).await;
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| move_folder(&cluster, *node));
    cluster.start_and_wait();
    load.advance(20);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn files_whose_mode_was_changed_while_they_were_in_use_serve_after_a_crash() {
    let (cluster, load) = loaded(&[]).await;
    run(&cluster, 0, &format!("chmod -Rf u+r {} || true", cluster.folder().display()));
    cluster.kill_all().unwrap();
    cluster.start_and_wait();
    load.advance(20);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_regional_write_pays_the_injected_round_trip() {
    let cluster = TestCluster::running(3, &[]);
    cluster.set_rules(&Rules::default()).unwrap();
    cluster.nodes().iter().for_each(|node| cluster.until_logged(*node, "delay_scale=1"));
    let partition = cluster.client().await.partition("regional", "far");
    for _ in 0..5 {
        let start = Instant::now();
        partition.put("key", "value").await.unwrap();
        assert!(start.elapsed() > Duration::from_millis(u64::from(ROUND_TRIP_MS) - 1));
    }
}

/// With another node gone, no write commits without the one that was away.
async fn check_is_needed_again(cluster: &TestCluster, load: Load) {
    until("the node to serve", || cluster.is_ready(LEADER));
    cluster.until_settled();
    cluster.kill(NodeId(1)).unwrap();
    load.advance(20);
    load.finish().await;
}

async fn check_is_refilled(cluster: &TestCluster, load: Load) {
    // The load's partitions, the directory's four, and perhaps the root.
    cluster.until_metric(LEADER, "partitions_held", |held| held >= 16.0);
    check_is_needed_again(cluster, load).await;
}

fn move_folder(cluster: &TestCluster, node: NodeId) {
    let (data, moved) = (cluster.data_folder(node), cluster.folder().join("moved"));
    copy(&data, &moved);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(moved, data).unwrap();
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Node 0 stands still again and again, and its mates have too few disks for a repair. The leader is in the next zone.
#[test]
fn a_node_that_puts_repairs_first_still_serves_a_watch() {
    let (cluster, [starved, away, wiped]) = (TestCluster::running(2, &[]), [0, 1, 2].map(NodeId));
    run(&cluster, 0, "edgeward put local/home gold 1 --site z0-s0");
    run(&cluster, 0, "edgeward put local/ada gold 1 --site z1-s0");
    let address = &cluster.topology().node(starved).unwrap().client_address;
    let call = |method: &str| {
        let curl =
            "curl -sN -m 8 --cacert $EDGEWARD_CA -H \"Authorization: Bearer $EDGEWARD_TOKEN\"";
        let url = format!("https://{address}/v1/{method}keyspace=local&partition=ada");
        let said = shell(&cluster, &format!("{curl} '{url}' | head -1")).stdout;
        String::from_utf8_lossy(&said).to_lowercase()
    };
    assert!(call("get?key=gold&").contains("version"));
    [away, wiped].into_iter().for_each(|node| cluster.kill(node).unwrap());
    std::fs::remove_dir_all(cluster.data_folder(wiped)).unwrap();
    cluster.start(wiped).unwrap();

    // A get could be within the clients' ration.
    let is_refused = || call("locate?").contains("overloaded");
    std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            until("a mark between two refusals", || {
                is_refused() && call("watch?").contains("through") && is_refused()
            });
        });
        while !watcher.is_finished() {
            cluster.pause(starved).unwrap();
            std::thread::sleep(Duration::from_millis(200));
            cluster.resume(starved).unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
    });
}
