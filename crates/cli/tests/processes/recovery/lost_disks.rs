//! Partitions lose two of their three disks, in a zone that goes on.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use edgeward_client::Reason;
use edgeward_topology::NodeId;
use serde_json::json;

use super::issued::{HOUR, issue, seen_by};
use super::premises::until_whole;
use super::{names, sorted, text};
use crate::clients::shell;
use crate::support::{TestCluster, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_has_lost_two_disks_comes_back_from_its_last_replica_or_a_backup() {
    let cluster = TestCluster::running(3, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let [idle, busy] = ["idle", "busy"].map(|name| inside.partition("local", name));
    let bystander = outside.partition("local", "bystander");
    for partition in [&idle, &busy, &bystander] {
        partition.put("gold", "1").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let [game, fled] = [issue(&inside, "local", HOUR).await, issue(&inside, "local", HOUR).await];
    seen_by(&outside, &fled).pin("z0-s0").await.unwrap();
    cluster.until_listed_in(&fled, "z0");
    let [last, lost @ ..] = &cluster.zone("z2")[..] else { unreachable!() };
    for partition in [&busy, &game] {
        partition.pin("z2-s0").await.unwrap();
    }
    let version = busy.put("gold", "2").await.unwrap().version;
    until_whole(&cluster, &[&busy, &game, &fled]).await;

    // Nodes that are only silent may come back with all that they had.
    lost.iter().for_each(|node| cluster.kill(*node).unwrap());
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    cluster.refused(&restore, "the zone is not gone");
    for node in lost {
        fs::remove_dir_all(cluster.data_folder(*node)).unwrap();
        cluster.start(*node).unwrap();
    }
    let registry = outside.partition("local", "~issued~z2");
    let given_up = sorted([&idle, &busy, &game, &registry]);
    until("the new disks", || lost.iter().all(|node| cluster.is_ready(*node)));
    until("the leaders resign", || names(&cluster.run("lost list z2")["lost"]) == given_up);
    assert!(
        busy.get("gold").timeout(Duration::from_secs(1)).await.is_err(),
        "it came back unasked"
    );
    cluster.refused(&restore, &format!("{last} has a newer copy of busy"));

    let salvaged = cluster.run("lost salvage z2 --to backups");
    let restore = format!("{restore} --from {}", salvaged["backup"].as_str().unwrap());
    let lost = cluster.run(&restore)["restored"].take();
    assert_eq!(names(&lost), given_up);
    let gold = busy.get("gold").await.unwrap().item.unwrap();
    assert!(gold.value == "2" && gold.version > version);
    for partition in [&idle, &game, &fled, &bystander] {
        assert_eq!(text(&seen_by(&outside, partition), "gold").await.unwrap(), "1");
    }
    let location = busy.locate().await.unwrap();
    assert_eq!((&*location.zone, location.pinned.as_deref()), ("z2", Some("z2-s0")));

    while busy.put("gold", "3").await.is_err_and(|it| it.reason() == Reason::RequestIdExpired) {}
    assert_eq!(
        cluster.run(&restore),
        json!({ "restored": [], "restored_earlier": given_up, "lost_earlier": lost })
    );
    assert_eq!(text(&busy, "gold").await.unwrap(), "3");
    issue(&inside, "local", HOUR).await;
    cluster.back_up("local", "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_does_not_pass_while_a_partition_has_lost_every_disk() {
    let cluster = TestCluster::running(3, &[]);
    let outside = cluster.client().await;
    let (ada, game) = (outside.partition("local", "ada"), issue(&outside, "local", HOUR).await);
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    let status = || cluster.operator("status --check").output().unwrap();
    for partition in [&ada, &game] {
        partition.pin("z2-s0").await.unwrap();
        cluster.until_listed_in(partition, "z2");
        // Until then, the zone that it left has replicas to report it.
        until_whole(&cluster, &[partition]).await;
        for node in cluster.zone("z2") {
            cluster.kill(node).unwrap();
        }
        for node in cluster.zone("z2") {
            fs::remove_dir_all(cluster.data_folder(node)).unwrap();
        }
        cluster.start_and_wait();
        until("the status names it", || {
            let output = status();
            assert!(!output.status.success(), "it passed with a partition that has no leader");
            let said = String::from_utf8_lossy(&output.stdout);
            said.contains(&format!("local/{} does not answer", sorted([partition])[0]))
        });
        cluster.run(&format!("lost restore z2 --from {backup} --confirm z2 --at z0-s0"));
        until("the status passes", || status().status.success());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_passes_once_every_disk_has_been_replaced_in_turn_whatever_its_token_may_read() {
    let cluster = TestCluster::running(1, &[]);
    let client = cluster.client().await;
    client.partition("local", "ada").put("gold", "1").await.unwrap();
    issue(&client, "local", HOUR).await;
    issue(&client, "local", HOUR).await.delete_partition().await.unwrap();
    let status = |token: &str| {
        let output = cluster.operator("status --check").env("EDGEWARD_TOKEN", token).output();
        output.unwrap()
    };
    for node in cluster.zone("z0") {
        cluster.kill(node).unwrap();
        fs::remove_dir_all(cluster.data_folder(node)).unwrap();
        cluster.start_and_wait();
        cluster.until_settled();
        until("the repair", || status(&cluster.token().unwrap()).status.success());
    }
    for grant in ["read", "read --keyspace local", "admin --keyspace absent"] {
        let token =
            shell(&cluster, &format!("edgeward token create watch --access {grant}")).stdout;
        until(grant, || status(str::from_utf8(&token).unwrap().trim()).status.success());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_does_not_look_for_each_partition_once_two_nodes_of_a_zone_have_started_afresh()
{
    const PARTITIONS: u16 = 200;
    let cluster = TestCluster::running(2, &[]);
    let passes = || cluster.operator("status --check").output().unwrap().status.success();
    for node in &cluster.zone("z1")[..2] {
        cluster.kill(*node).unwrap();
        fs::remove_dir_all(cluster.data_folder(*node)).unwrap();
        cluster.start_and_wait();
        cluster.until_settled();
        until("the repair", passes);
    }
    let far = cluster.client_at("z1-s0").await;
    let put = async |number| far.partition("local", format!("p{number}")).put("gold", "1").await;
    futures_util::future::try_join_all((0..PARTITIONS).map(put)).await.unwrap();
    let nodes = cluster.zone("z0");
    let forwards = || {
        cluster.until_reported_afresh(&nodes);
        nodes.iter().map(|it| cluster.metric(*it, "edgeward_forwards_total").unwrap()).sum::<f64>()
    };
    let mut cost = 0.0;
    until("a check that passes", || {
        let before = forwards();
        let has_passed = passes();
        cost = forwards() - before;
        has_passed
    });
    assert!(cost < f64::from(PARTITIONS / 2), "the check took {cost} forwards");
}

#[test]
fn the_status_reads_the_directory_once_however_many_keyspaces_there_are() {
    const KEYSPACES: u16 = 20;
    let cluster = TestCluster::running(1, &[]);
    for number in 0..KEYSPACES {
        cluster.run(&format!("keyspace create game-{number}"));
    }
    let nodes = cluster.zone("z0");
    cluster.kill(nodes[0]).unwrap();
    fs::remove_dir_all(cluster.data_folder(nodes[0])).unwrap();
    cluster.start_and_wait();
    let passes = || cluster.operator("status --check").output().unwrap().status.success();
    until("the repair", passes);
    let reads = |node: &NodeId| cluster.metric(*node, "edgeward_reads_total").unwrap();
    let all_reads = || {
        // The metrics are up to a second old.
        std::thread::sleep(Duration::from_secs(2));
        nodes.iter().map(reads).sum::<f64>()
    };
    let mut cost = 0.0;
    until("a check that passes", || {
        let before = all_reads();
        let has_passed = passes();
        cost = all_reads() - before;
        has_passed
    });
    let one_for_each = KEYSPACES * cluster.topology().file().directory_partitions;
    assert!(cost < f64::from(one_for_each / 2), "the check took {cost} reads");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_last_replica_that_has_restarted_gives_every_acknowledged_write() {
    let cluster = TestCluster::running(3, &[]);
    let inside = cluster.client_at("z2-s0").await;
    let [old, new] = ["old", "new"].map(|name| inside.partition("local", name));
    // Enough for several pages, of the state and of an export.
    let filler = |number| (format!("filler-{number}"), "x".repeat(300_000));
    for (key, value) in (0..8).map(filler) {
        old.put(key, value).await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let [last, early, late] = cluster.zone("z2")[..] else { unreachable!() };
    new.put("gold", "1").await.unwrap();
    // From here on no write is acknowledged without the last replica.
    cluster.kill(early).unwrap();
    for partition in [&old, &new] {
        partition.put("gold", "2").await.unwrap();
    }
    for node in [last, late] {
        cluster.kill(node).unwrap();
    }
    for node in [early, late] {
        fs::remove_dir_all(cluster.data_folder(node)).unwrap();
    }
    [last, early, late].into_iter().for_each(|node| cluster.start(node).unwrap());
    until("the nodes", || [last, early, late].iter().all(|node| cluster.is_ready(*node)));
    until("the loss", || names(&cluster.run("lost list z2")["lost"]) == sorted([&old, &new]));

    // It lies beside the backup, so it need not be named.
    cluster.run("lost salvage z2 --to backups");
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    for partition in [&old, &new] {
        assert_eq!(text(partition, "gold").await.unwrap(), "2");
    }
    for (key, value) in (0..8).map(filler) {
        assert!(old.get(key).await.unwrap().item.unwrap().value == value);
    }
}

/// The nodes of `zones` start on empty folders, a partition is restored, and their first folders come back.
async fn mount_again(keyspace: &str, zones: &[&str]) {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let nodes = Vec::from_iter(zones.iter().flat_map(|it| cluster.zone(it)));
    let ada = cluster.client_at("z2-s0").await.partition(keyspace, "ada");
    ada.put("gold", "1").await.unwrap();
    until_whole(&cluster, &[&ada]).await;
    let backup = cluster.back_up(keyspace, "");
    let restart = |change: fn(&Path, &Path) -> io::Result<()>| {
        nodes.iter().for_each(|node| cluster.kill(*node).unwrap());
        for folder in nodes.iter().map(|node| cluster.data_folder(*node)) {
            change(&folder, &folder.with_extension("first")).unwrap();
        }
        nodes.iter().for_each(|node| cluster.start(*node).unwrap());
    };
    restart(|folder, aside| fs::rename(folder, aside));
    until("the new disks", || nodes.iter().all(|node| cluster.is_ready(*node)));
    let flags = format!("--keyspace {keyspace} --from {backup} --empty-if-missing --at z0-s0");
    cluster.run(&format!("lost restore z2 --confirm z2 {flags}"));
    let restored = seen_by(&cluster.client_at("z0-s0").await, &ada);
    while restored.put("gold", "2").await.is_err_and(|it| it.reason() == Reason::RequestIdExpired) {
    }

    restart(|folder, aside| fs::remove_dir_all(folder).and_then(|()| fs::rename(aside, folder)));
    if zones.len() == 1 {
        return assert_eq!(text(&ada, "gold").await.unwrap(), "2");
    }
    // The restored partition has now lost its disks in turn.
    until("the first disks", || nodes.iter().all(|node| cluster.is_ready(*node)));
    let read = ada.get("gold").timeout(Duration::from_secs(10)).await;
    assert!(!read.is_ok_and(|it| it.item.unwrap().value != "2"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_was_given_up_does_not_serve_when_its_disks_come_back() {
    mount_again("local", &["z2"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_whose_disks_come_back_in_two_zones() {
    mount_again("regional", &["z1", "z2"]).await;
}
