//! No copy of a zone that was given up is dropped unsaved, however that zone comes back.

use std::time::Duration;

use edgeward_backup::{Admin, Forks, Pace};
use edgeward_client::Partition;
use edgeward_topology::NodeId;
use serde_json::Value as Json;

use super::damaged::{damage, with_news};
use super::issued::{HOUR, issue, seen_by};
use super::premises::until_whole;
use super::{names, text};
use crate::clients::{check, until_well};
use crate::support::{PATIENCE, TestCluster, grid, until};

/// A partition in z2, and a backup that lacks its last write.
async fn ahead_of_its_backup(cluster: &TestCluster) -> (Partition, String) {
    let ada = cluster.client_at("z2-s0").await.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    ada.put("gold", "2").await.unwrap();
    until_whole(cluster, &[&ada]).await;
    (seen_by(&cluster.client().await, &ada), backup)
}

fn give_up(cluster: &TestCluster, zone: &str, flags: &str) {
    cluster.zone(zone).into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore {zone} --confirm {zone} {flags}"));
}

fn empty(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| std::fs::remove_dir_all(cluster.data_folder(*node)).unwrap());
}

fn until_forked(cluster: &TestCluster, nodes: &[NodeId]) {
    for node in nodes {
        cluster.until_metric(*node, "replicas_forked", |count| count == 1.0);
    }
}

/// The partition's gold in each backup that `forks release` makes.
async fn saved_gold(cluster: &TestCluster, partition: &Partition) -> Vec<String> {
    let output = cluster.operator("forks release --to backups").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let (client, mut all) = (cluster.client().await, Vec::new());
    for line in serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Json>().skip(1) {
        let (line, spare) = (line.unwrap(), format!("spare{}", all.len()));
        cluster.run(&format!("restore {} --into {spare}", line["backup"].as_str().unwrap()));
        all.extend(text(&client.partition(spare.as_str(), partition.name().clone()), "gold").await);
    }
    all
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_disk_of_three_keeps_its_copy() {
    let cluster = TestCluster::running(3, &[]);
    let ((ada, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
    give_up(&cluster, "z2", &format!("--from {backup}"));
    empty(&cluster, &zone[1..]);
    cluster.start_and_wait();
    until_forked(&cluster, &zone[..1]);
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
    assert_eq!(saved_gold(&cluster, &ada).await, ["2"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_is_saved_although_its_keyspace_was_dropped_meanwhile() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create season --result-ttl 2s");
    let ada = cluster.client_at("z2-s0").await.partition("season", "ada");
    ada.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("season", "");
    ada.put("gold", "2").await.unwrap();
    until_whole(&cluster, &[&ada]).await;
    give_up(&cluster, "z2", &format!("--keyspace season --from {backup}"));
    cluster.run_to_last("keyspace drop season --confirm season");
    cluster.start_and_wait();
    until_forked(&cluster, &cluster.zone("z2"));
    cluster.run("keyspace create season");
    assert_eq!(saved_gold(&cluster, &ada).await, ["2"]);
    until_well(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_zone_with_forks_is_not_removed_until_they_are_saved() {
    let cluster = TestCluster::running(4, &[]);
    let ((ada, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
    give_up(&cluster, "z2", &format!("--from {backup}"));
    cluster.start_and_wait();
    until_forked(&cluster, &zone);
    cluster.run("cluster drain z2 --no-wait");
    until("a refusal for the forks", || {
        let output = cluster.operator("cluster remove z2").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("forks release")
    });
    assert_eq!(saved_gold(&cluster, &ada).await, ["2"]);
    cluster.run_to_last("cluster drain z2");
    cluster.run("cluster remove z2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_zone_that_falls_silent_with_forks_is_removed_only_if_their_loss_is_accepted() {
    let cluster = TestCluster::running(4, &[]);
    let ((_, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
    give_up(&cluster, "z2", &format!("--from {backup}"));
    cluster.start_and_wait();
    until_forked(&cluster, &zone);
    for node in &zone {
        cluster.until_logged(*node, "recorded whether this node has forks has_any=true");
    }
    zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    for _ in 0..2 {
        cluster.run("cluster drain z2 --no-wait");
        until("a refusal for the forks", || {
            let output = cluster.operator("cluster remove z2").output().unwrap();
            assert!(!output.status.success(), "{output:?}");
            String::from_utf8_lossy(&output.stderr).contains("when it last answered")
        });
        cluster.run("cluster undrain z2");
    }
    cluster.run_to_last("cluster drain z2 --accept-loss");
    cluster.run("cluster remove z2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_is_one_that_had_its_forks_only_while_the_root_was_down() {
    let cluster = TestCluster::running(4, &[]);
    let ((_, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
    give_up(&cluster, "z2", &format!("--from {backup}"));
    cluster.start_and_wait();
    for node in &zone {
        cluster.until_logged(*node, "recorded whether this node has forks has_any=true");
    }
    zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    // The catalog is now as if they had never had any.
    cluster.run("cluster drain z2 --accept-loss --no-wait");
    cluster.run("cluster undrain z2");

    let others = ["z0", "z1", "z3"].map(|it| cluster.zone(it));
    let (holders, rest) = (others.each_ref().map(|it| it[0]), others.each_ref().map(|it| &it[1..]));
    let words = |of| {
        let has =
            |it: &&NodeId| cluster.data_folder(of).join(format!("forks-of-{}", it.0)).exists();
        zone.iter().filter(has).count()
    };
    rest.concat().iter().for_each(|node| cluster.pause(*node).unwrap());
    zone.iter().for_each(|node| cluster.start(*node).unwrap());
    until("their words", || holders.iter().all(|it| words(*it) == zone.len()));
    zone.iter().chain(&holders).for_each(|node| cluster.kill(*node).unwrap());
    rest.concat().iter().for_each(|node| cluster.resume(*node).unwrap());
    holders.iter().for_each(|node| cluster.start(*node).unwrap());
    until("their record", || holders.iter().all(|it| words(*it) == 0));

    cluster.run("cluster drain z2 --no-wait");
    until("a refusal for the forks", || {
        let output = cluster.operator("cluster remove z2").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("when it last answered")
    });
    cluster.run_to_last("cluster drain z2 --accept-loss");
    cluster.run("cluster remove z2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_no_other_zone_knew_of_is_kept() {
    let cluster = TestCluster::running(3, &[]);
    let game = issue(&cluster.client_at("z2-s0").await, "local", HOUR).await;
    give_up(&cluster, "z2", "--empty-if-missing");
    cluster.start_and_wait();
    assert_eq!(game.get("gold").await.unwrap_err().reason(), edgeward_client::Reason::Finished);
    until("a fork", || !names(&cluster.run("forks list")["forked"]).is_empty());
    assert_eq!(saved_gold(&cluster, &game).await, ["1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_that_was_given_up_with_two_zones_in_turn_has_both_copies_saved() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let (ada, backup) = ahead_of_its_backup(&cluster).await;
    let (first, second) = (cluster.zone("z2"), cluster.zone("z1"));
    give_up(&cluster, "z2", &format!("--from {backup} --at z1-s0"));
    ada.put("gold", "3").await.unwrap();
    // One node stays away until both losses are over.
    first[1..].iter().for_each(|node| cluster.start(*node).unwrap());
    until("their return", || first[1..].iter().all(|node| cluster.is_ready(*node)));
    until_forked(&cluster, &first[1..]);
    cluster.run_to_last("forks release --to early");
    give_up(&cluster, "z1", &format!("--from {backup} --at z0-s0"));
    cluster.start_and_wait();
    until_forked(&cluster, &[&first[..1], &second].concat());
    assert_eq!(saved_gold(&cluster, &ada).await, ["2", "3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_release_that_stalled_spares_a_later_fork() {
    let cluster = TestCluster::running(3, &[]);
    let ((ada, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
    let fork = || {
        give_up(&cluster, "z2", &format!("--from {backup}"));
        cluster.start_and_wait();
        until_forked(&cluster, &zone);
    };
    fork();
    let admin = Admin::new(cluster.client().await, Pace::default(), |_, _| {});
    let stalled = Forks::find(&admin).await.forks;
    cluster.run_to_last("forks release --to early");
    ada.pin("z2-s0").await.unwrap();
    ada.put("gold", "3").await.unwrap();
    until_whole(&cluster, &[&ada]).await;
    fork();
    stalled[0].release(&admin).await.unwrap();
    assert_eq!(saved_gold(&cluster, &ada).await, ["3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_was_salvaged_makes_room_for_the_restore_even_behind_an_earlier_fence() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let ((ada, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
    for _ in 0..2 {
        zone[1..].iter().for_each(|node| cluster.kill(*node).unwrap());
        empty(&cluster, &zone[1..]);
        cluster.start_and_wait();
        until("the loss", || names(&cluster.run("lost list z2")["lost"]) == ["ada"]);
        cluster.run("lost salvage z2 --to backups");
        cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
        assert_eq!(text(&ada, "gold").await.unwrap(), "2");
        until_whole(&cluster, &[&ada]).await;
        until_well(&cluster);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_on_disks_that_were_given_up_and_come_back_is_kept() {
    let cluster = TestCluster::running(3, &[]);
    let (game, zone) =
        (issue(&cluster.client_at("z2-s0").await, "local", HOUR).await, cluster.zone("z2"));
    until_whole(&cluster, &[&game]).await;
    let swap_folders = |from: &str, to: &str| {
        zone.iter().for_each(|node| cluster.kill(*node).unwrap());
        for folder in zone.iter().map(|node| cluster.data_folder(*node)) {
            std::fs::rename(&folder, folder.with_extension(to)).unwrap();
            std::fs::create_dir_all(folder.with_extension(from)).unwrap();
            std::fs::rename(folder.with_extension(from), &folder).unwrap();
        }
        zone.iter().for_each(|node| cluster.start(*node).unwrap());
        until("the other disks", || zone.iter().all(|node| cluster.is_ready(*node)));
    };
    swap_folders("second", "first");
    cluster.run("lost restore z2 --confirm z2 --empty-if-missing --at z0-s0");
    swap_folders("first", "second");
    until("a fork", || {
        _ = cluster
            .operator_for(
                &format!("get local/{} gold", game.name().escape_ascii()),
                Duration::from_secs(1),
            )
            .output();
        !names(&cluster.run("forks list")["forked"]).is_empty()
    });
    assert_eq!(saved_gold(&cluster, &game).await, ["1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_copies_are_kept_until_the_operator_accepts_their_loss() {
    let (cluster, _, backup) = with_news().await;
    damage(&cluster, &cluster.zone("z2")).await;
    give_up(&cluster, "z2", &format!("--from {backup} --empty-if-missing"));
    cluster.start_and_wait();
    let forks_of = |name: &str| {
        let listed = cluster.run("forks list");
        let all = listed["forked"].as_array().unwrap().iter().filter(|it| it["partition"] == name);
        Vec::from_iter(all.map(|it| it["node"].as_u64().unwrap()))
    };
    until("the forks", || forks_of("ada").len() == 3);
    // The first read of a damaged page is that of a save, which then fails.
    until("each copy to be found out", || {
        let output = cluster.operator("forks release --to backups").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).matches("cannot be saved, so it is kept").count()
            == 3
    });
    assert_eq!(forks_of("ada"), [6, 7, 8]);
    cluster.run_to_last("forks release --to backups --accept-loss");
    assert_eq!(forks_of("ada"), [0; 0]);
}

/// The release of level 2 drops a fork whose generation has ended.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_goes_back_to_level_2_after_a_zone_is_given_up_unless_one_still_runs_it() {
    let cluster = TestCluster::create(grid(3), &["--no-follow"]);
    let (old, laggard) = (["--pretend-level", "2"], NodeId(0));
    cluster.nodes().iter().for_each(|node| cluster.start_with(*node, &old).unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
    let (ada, backup) = ahead_of_its_backup(&cluster).await;
    let upgrade = |node| {
        assert!(cluster.terminate(node).unwrap().success());
        cluster.start(node).unwrap();
        until("its return", || cluster.is_ready(node));
    };
    cluster.nodes()[1..].iter().copied().for_each(upgrade);
    for level in [2, 3] {
        give_up(&cluster, "z2", &format!("--from {backup}"));
        check(&cluster, &[("status", 0, &format!("at level {level}."))]);
        cluster.start_and_wait();
        until_forked(&cluster, &cluster.zone("z2"));
        cluster.run_to_last("forks release --to backups");
        upgrade(laggard);
        ada.pin("z2-s0").await.unwrap();
        until_whole(&cluster, &[&ada]).await;
    }
}

mod known_issues {
    use edgeward_client::api::FenceZoneRequest;

    use super::*;

    /// Drains z2, and says whether its removal is then refused for forks.
    fn is_kept_for_forks(cluster: &TestCluster) -> bool {
        cluster.run("cluster drain z2 --no-wait");
        let mut is_kept = false;
        until("a removal, or a refusal for forks", || {
            let output = cluster.operator("cluster remove z2").output().unwrap();
            is_kept = String::from_utf8_lossy(&output.stderr).contains("forks release");
            is_kept || output.status.success()
        });
        is_kept
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "it was removed with the last write")]
    async fn a_zone_that_has_never_come_back_is_not_removed_with_its_copies() {
        let cluster = TestCluster::running(4, &[]);
        let (_, backup) = ahead_of_its_backup(&cluster).await;
        give_up(&cluster, "z2", &format!("--from {backup}"));
        assert!(is_kept_for_forks(&cluster), "it was removed with the last write");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "it was removed with its forks")]
    async fn a_zone_that_falls_silent_with_forks_is_not_removed_before_finalize() {
        let cluster = TestCluster::running(4, &["--pretend-level", "4"]);
        let ((_, backup), zone) = (ahead_of_its_backup(&cluster).await, cluster.zone("z2"));
        give_up(&cluster, "z2", &format!("--from {backup}"));
        cluster.start_and_wait();
        until_forked(&cluster, &zone);
        assert!(is_kept_for_forks(&cluster), "nodes that answer are kept at any level");
        zone.iter().for_each(|node| cluster.kill(*node).unwrap());
        assert!(is_kept_for_forks(&cluster), "it was removed with its forks");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "it waited for their release")]
    async fn a_partition_is_restored_onto_nodes_that_hold_its_forks() {
        let cluster = TestCluster::running(3, &["--no-follow"]);
        let (_, backup) = ahead_of_its_backup(&cluster).await;
        give_up(&cluster, "z2", &format!("--from {backup} --at z1-s0"));
        cluster.start_and_wait();
        until_forked(&cluster, &cluster.zone("z2"));
        cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
        let restore = format!("lost restore z1 --confirm z1 --from {backup} --at z2-s0");
        let mut output = None;
        until("a run that comes to the partition's load", || {
            let run = cluster.operator_for(&restore, Duration::from_secs(5)).output().unwrap();
            let is_stuck =
                String::from_utf8_lossy(&run.stderr).contains("cannot restore local/ada");
            output.insert(run).status.success() || is_stuck
        });
        assert!(output.unwrap().status.success(), "it waited for their release");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "the status passed")]
    async fn the_status_does_not_pass_while_a_recovery_is_unfinished() {
        let cluster = TestCluster::running(3, &[]);
        let (ada, _) = ahead_of_its_backup(&cluster).await;
        let fence =
            FenceZoneRequest { keyspace: "local".into(), zone: "z2".into(), settled: false };
        cluster.client().await.cluster(Some(0)).await.unwrap().fence_zone(fence).await.unwrap();
        let read = format!("get local/{} gold", ada.name().escape_ascii());
        until("a refusal", || {
            let output = cluster.operator_for(&read, Duration::from_secs(1)).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains("was given up")
        });
        until("a status that names the recovery", || {
            let output = cluster.operator("status --check").output().unwrap();
            assert!(!output.status.success(), "the status passed");
            String::from_utf8_lossy(&output.stdout).contains("lost restore")
        });
    }
}
