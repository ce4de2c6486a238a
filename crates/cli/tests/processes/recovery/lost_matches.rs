//! A zone is given up with its registry of issued names, while matches have moved in and out of it.

use std::process::Stdio;
use std::time::{Duration, Instant};

use edgeward_client::api::inspect_partitions_response::Record;
use edgeward_client::api::{FenceZoneRequest, InspectPartitionsRequest, ListPartitionsRequest};
use edgeward_client::{Client, Partition, Reason, Transaction};
use edgeward_link::{Cut, Rules};
use edgeward_local::loopback_addresses;
use edgeward_node::Address;
use edgeward_topology::{NodeId, TopologyFile, ZoneId};
use futures_util::future::join_all;
use serde_json::json;

use super::backup::make_large;
use super::damaged::is_saved;
use super::issued::{HOUR, issue, refusal, seen_by};
use super::premises::{until_directory_is_copied, until_directory_is_whole, until_whole};
use super::{names, printed, sorted, text};
use crate::clients::until_well;
use crate::scrub::{MARK, plant};
use crate::support::{PATIENCE, ROUND_TRIP_MS, TestCluster, until};

async fn read_refusal(partition: &Partition) -> Reason {
    partition.get("gold").await.unwrap_err().reason()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_zones_matches_are_restored_or_finished_and_those_that_had_left_it_go_on() {
    let cluster = TestCluster::running(3, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let born_inside = async || seen_by(&outside, &issue(&inside, "local", HOUR).await);
    let [kept, fled] = [born_inside().await, born_inside().await];
    let guest = issue(&outside, "local", HOUR).await;
    let backup = cluster.back_up("local", "");
    let [young, young_fled] = [born_inside().await, born_inside().await];
    let young_guest = issue(&outside, "local", HOUR).await;
    for (partitions, zone) in [([&fled, &young_fled], "z1"), ([&guest, &young_guest], "z2")] {
        for partition in partitions {
            partition.pin(format!("{zone}-s0")).await.unwrap();
            cluster.until_listed_in(partition, zone);
            partition.put("gold", "2").await.unwrap();
        }
    }
    // Until then, the zone that they left has copies to salvage.
    for node in cluster.zone("z0") {
        cluster.until_metric(node, "tombstones", |count| count >= 2.0);
    }
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());

    let registry = outside.partition("local", "~issued~z2");
    let given_up = sorted([&kept, &guest, &young_guest, &registry]);
    assert_eq!(names(&cluster.run(&format!("lost list z2 --from {backup}"))["lost"]), given_up);
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    let restored = cluster.run(&restore);
    assert_eq!(names(&restored["restored"]), given_up);
    let finished =
        restored["restored"].as_array().unwrap().iter().filter(|it| it["finished"] == true);
    assert_eq!(names(&finished.cloned().collect()), sorted([&young_guest]));
    assert_eq!(cluster.run(&restore)["finished_earlier"], json!(sorted([&young_guest])));

    let live = [(&kept, "1"), (&guest, "1"), (&fled, "2"), (&young_fled, "2")];
    assert_eq!(names(&cluster.run("ls local")["entries"]), sorted(live.map(|it| it.0)));
    cluster.run(&format!("restore {} --into copy", cluster.back_up("local", "")));
    for (partition, gold) in live {
        assert_eq!(text(partition, "gold").await.unwrap(), gold);
        assert_eq!(
            text(&outside.partition("copy", partition.name().clone()), "gold").await.unwrap(),
            gold
        );
    }
    for partition in [&young, &young_guest] {
        assert_eq!(read_refusal(partition).await, Reason::Finished);
    }

    // The zone comes back, and a match that its backup never knew follows its players there.
    cluster.start_and_wait();
    for node in cluster.zone("z2") {
        // Two matches had left it. It drops the other four, and its registry.
        cluster.until_metric(node, "tombstones", |count| count >= 7.0);
    }
    assert_eq!(young_fled.pin("z2-s0").await.unwrap().zone, "z2");
    young_fled.put("gold", "3").await.unwrap();
    for partition in [&young, &young_guest] {
        assert_eq!(read_refusal(&seen_by(&inside, partition)).await, Reason::Finished);
    }
    assert_eq!(text(&seen_by(&inside, &kept), "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn matches_that_ended_since_the_backup_stay_ended_and_hold_nothing_up() {
    let cluster = TestCluster::running(4, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let (outside, inside) = (cluster.client().await, cluster.client_at("z3-s0").await);
    let born_inside = async |lifetime| seen_by(&outside, &issue(&inside, "game", lifetime).await);
    let [left_before, left_after] = [born_inside(HOUR).await, born_inside(HOUR).await];
    left_before.pin("z0-s0").await.unwrap();
    cluster.until_listed_in(&left_before, "z0");
    // These two run out while the zone is away. One has its entry in a registry that survives.
    let brief = Duration::from_secs(20);
    let (over, over_guest) = (born_inside(brief).await, issue(&outside, "game", brief).await);
    over_guest.pin("z3-s0").await.unwrap();
    let backup = cluster.back_up("game", "");
    left_after.pin("z0-s0").await.unwrap();
    tokio::try_join!(left_before.delete_partition(), left_after.delete_partition()).unwrap();
    let listed = || names(&cluster.run("ls game")["entries"]).len();
    until("the matches retire", || listed() <= 2);
    cluster.zone("z3").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let ends_ms = edgeward_client::api::ends_at_ms(over_guest.name()).unwrap();
    until("their time", || {
        std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 > ends_ms + 1000
    });

    let restored =
        cluster.run(&format!("lost restore z3 --keyspace game --from {backup} --confirm z3"));
    assert_eq!(names(&restored["restored"]), ["~issued~z3"]);
    for partition in [&left_before, &left_after, &over, &over_guest] {
        assert_eq!(refusal(partition).await, Reason::Finished);
    }
    cluster.back_up("game", "");
    for words in ["cluster drain z3", "cluster remove z3"] {
        let output = cluster.operator(words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// Two matches that are born in the zone `born`, and their backup.
async fn two_born(cluster: &TestCluster, born: &str) -> ([Partition; 2], String) {
    two_born_keeping_results(cluster, born, "5s").await
}

async fn two_born_keeping_results(
    cluster: &TestCluster,
    born: &str,
    result_ttl: &str,
) -> ([Partition; 2], String) {
    cluster.run(&format!("keyspace create game --result-ttl {result_ttl}"));
    let (outside, inside) =
        (cluster.client().await, cluster.client_at(&format!("{born}-s0")).await);
    let born_inside = async || seen_by(&outside, &issue(&inside, "game", HOUR).await);
    ([born_inside().await, born_inside().await], cluster.back_up("game", ""))
}

/// A match that is born in the zone `born`, is backed up, and then finishes and retires in `ended`.
/// Another stays where it was born. Returns the two, and the backup.
pub(super) async fn one_finished(
    cluster: &TestCluster,
    born: &str,
    ended: &str,
) -> ([Partition; 2], String) {
    let ([game, live], backup) = two_born(cluster, born).await;
    game.pin(format!("{ended}-s0")).await.unwrap();
    cluster.until_listed_in(&game, ended);
    game.delete_partition().await.unwrap();
    until("the match retires", || names(&cluster.run("ls game")["entries"]) == sorted([&live]));
    ([game, live], backup)
}

/// Gives these nodes new disks, all at once.
pub(super) fn wipe(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| cluster.kill(*node).unwrap());
    nodes.iter().for_each(|node| std::fs::remove_dir_all(cluster.data_folder(*node)).unwrap());
    nodes.iter().for_each(|node| cluster.start(*node).unwrap());
    until("the new disks", || nodes.iter().all(|node| cluster.is_ready(*node)));
}

/// Replaces the disks of a zone, so many at a time, with a whole repair after each.
fn replace_disks(cluster: &TestCluster, zone: &str, at_once: usize) {
    for nodes in cluster.zone(zone).chunks(at_once) {
        wipe(cluster, nodes);
        until_well(cluster);
    }
}

pub(super) async fn check_only_live_is_restored(
    cluster: &TestCluster,
    [game, live]: &[Partition; 2],
    run: &str,
) {
    let restored = cluster.run(run);
    let mut restored = names(&restored["restored"]);
    restored.retain(|name| !name.starts_with("~issued~"));
    assert_eq!(restored, sorted([live]), "a match that had finished came back");
    assert_eq!(read_refusal(game).await, Reason::Finished);
    assert_eq!(text(live, "gold").await.unwrap(), "1");
}

async fn lose_the_birth_zone_after_new_disks_where_it_ended(at_once: usize) {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_finished(&cluster, "z2", "z1").await;
    replace_disks(&cluster, "z1", at_once);
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_stays_finished_when_the_disks_that_saw_its_end_have_been_replaced_together() {
    lose_the_birth_zone_after_new_disks_where_it_ended(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_stays_finished_when_the_disks_that_saw_its_end_have_been_replaced_in_turn() {
    lose_the_birth_zone_after_new_disks_where_it_ended(1).await;
}

async fn until_epitaphs(cluster: &TestCluster, client: &Client, count: usize) {
    let list =
        ListPartitionsRequest { keyspace: "game".into(), with_ended: true, ..Default::default() };
    let mut node = client.cluster(Some(cluster.zone("z2")[0].0.into())).await.unwrap();
    let deadline = Instant::now() + PATIENCE;
    while !node
        .list_partitions(list.clone())
        .await
        .is_ok_and(|it| it.get_ref().epitaphs.len() == count)
    {
        assert!(Instant::now() < deadline, "the directory never had {count} epitaphs");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Like [`one_finished`] from z2 to z1, but the match keeps its results, and so cannot retire.
async fn one_unretired(cluster: &TestCluster) -> ([Partition; 2], String) {
    let ([game, live], backup) = two_born_keeping_results(cluster, "z2", "10m").await;
    finish_in_z1(cluster, &game).await;
    ([game, live], backup)
}

async fn finish_in_z1(cluster: &TestCluster, game: &Partition) {
    game.pin("z1-s0").await.unwrap();
    cluster.until_listed_in(game, "z1");
    game.delete_partition().await.unwrap();
    until_epitaphs(cluster, &cluster.client().await, 1).await;
}

/// Like [`one_unretired`], for a story that takes two zones. The directory may go with them, so z0 has
/// a copy of the epitaph, and the other keyspaces have backups. Returns the flags that give those too.
async fn one_unretired_that_z0_knows_of() -> (TestCluster, [Partition; 2], String, String) {
    // A pause of z0 can take all of the directory's data to other zones. The story then needs another cluster.
    'clusters: for _ in 0..5 {
        let cluster = TestCluster::running(3, &[]);
        cluster.run("keyspace create game --result-ttl 10m");
        let others = ["local", "regional"].map(|it| format!("--from {}", cluster.back_up(it, "")));
        let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
        let born_inside = async || seen_by(&outside, &issue(&inside, "game", HOUR).await);
        let (mut game, live, mut tries) = (born_inside().await, born_inside().await, 0..100);
        while !has_home_in_z0(&outside, &game).await {
            if tries.next().is_none() {
                continue 'clusters;
            }
            game.delete_partition().await.unwrap();
            game = born_inside().await;
        }
        let backup = cluster.back_up("game", "");
        finish_in_z1(&cluster, &game).await;
        let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
        return (cluster, [game, live], restore, others.join(" ") + " --empty-if-missing");
    }
    panic!("z0 never has data of the directory");
}

/// Whether z0 has the data of the directory's partition that takes this match's epitaph.
async fn has_home_in_z0(client: &Client, game: &Partition) -> bool {
    let (keyspace, partitions) = ("game".into(), vec![game.name().clone()]);
    let inspect = InspectPartitionsRequest { keyspace, partitions, ..Default::default() };
    let seen = client.cluster(Some(0)).await.unwrap().inspect_partitions(inspect).await.unwrap();
    let (keyspace, home) = ("_system".into(), format!("directory-{}", seen.get_ref().homes[0]));
    let inspect =
        InspectPartitionsRequest { keyspace, partitions: vec![home.into()], ..Default::default() };
    let seen = client.cluster(Some(0)).await.unwrap().inspect_partitions(inspect).await.unwrap();
    let mut intents = seen.get_ref().records[0].live_intents.iter();
    intents.all(|it| it.data_groups.iter().any(|group| group.nodes.contains(&0)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_has_yet_to_retire_stays_finished_without_its_disks_and_its_birth_zone() {
    let (cluster, matches, restore, others) = one_unretired_that_z0_knows_of().await;
    wipe(&cluster, &cluster.zone("z1"));
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    check_only_live_is_restored(&cluster, &matches, &format!("{restore} {others}")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_stays_finished_if_both_zones_go_at_once_and_the_directory_with_them() {
    let (cluster, matches, restore, others) = one_unretired_that_z0_knows_of().await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    wipe(&cluster, &cluster.zone("z1"));
    cluster.refused(&restore, "no backup is of local");
    check_only_live_is_restored(&cluster, &matches, &format!("{restore} {others}")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_stays_finished_if_the_directory_is_repaired_in_between_wherever_its_epitaph_is() {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_unretired(&cluster).await;
    wipe(&cluster, &cluster.zone("z1"));
    until_directory_is_whole(&cluster).await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_finished_where_it_was_born_stays_so_when_that_zone_is_lost() {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_finished(&cluster, "z2", "z2").await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_was_restored_after_it_retired_at_home_outlasts_its_zones_loss_and_return() {
    let cluster = TestCluster::running(3, &[]);
    let ([game, _], backup) = one_finished(&cluster, "z2", "z2").await;
    let name = str::from_utf8(game.name()).unwrap();
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    game.put("gold", "2").await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());

    let restored =
        cluster.run(&format!("lost restore z2 --keyspace game --from {backup} --confirm z2"));
    assert!(names(&restored["restored"]).contains(&name), "a live match was dropped: {restored}");
    assert_eq!(text(&game, "gold").await.unwrap(), "1");
    game.put("gold", "3").await.unwrap();

    cluster.start_and_wait();
    until("the zone keeps its copy as a fork", || {
        let forks = cluster.operator("forks list").output().unwrap();
        String::from_utf8_lossy(&forks.stdout).contains(name)
    });
    let inside = cluster.client_at("z2-s0").await;
    assert_eq!(text(&seen_by(&inside, &game), "gold").await.unwrap(), "3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_has_yet_to_retire_keeps_its_entry_when_its_registry_is_rebuilt() {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_unretired(&cluster).await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
    assert_eq!(names(&cluster.run("ls game")["entries"]), sorted(matches.each_ref()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_is_restored_before_it_retires_is_not_ended_by_its_old_epitaph() {
    let cluster = TestCluster::running(3, &[]);
    let ([game, _], backup) = one_unretired(&cluster).await;
    cluster.run(&format!("restore {backup} --overwrite --delete-others"));
    game.pin("z1-s0").await.unwrap();
    cluster.until_listed_in(&game, "z1");
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z1 --keyspace game --from {backup} --confirm z1"));
    assert_eq!(text(&game, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_finished_where_it_was_born_stays_so_when_its_registry_loses_two_disks() {
    let cluster = TestCluster::running(3, &[]);
    let (matches, backup) = one_finished(&cluster, "z2", "z2").await;
    for node in cluster.zone("z2") {
        cluster.until_metric(node, "tombstones", |count| count >= 1.0);
    }
    replace_disks(&cluster, "z2", 1);
    wipe(&cluster, &cluster.zone("z2")[1..]);
    let lost = || names(&cluster.run("lost list z2 --keyspace game")["lost"]).len();
    until("the leaders resign", || lost() == 2);
    let restore = format!("lost restore z2 --keyspace game --from {backup} --confirm z2");
    check_only_live_is_restored(&cluster, &matches, &restore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_that_had_retired_on_its_last_replica_stays_finished() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let born_inside = async || seen_by(&outside, &issue(&inside, "game", HOUR).await);
    let [game, live] = [born_inside().await, born_inside().await];
    for partition in [&game, &live] {
        partition.pin("z1-s0").await.unwrap();
        cluster.until_listed_in(partition, "z1");
    }
    let backup = cluster.back_up("game", "");
    until_whole(&cluster, &[&game, &live]).await;
    // While its registry is away, the match stays frozen on its replicas.
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    game.delete_partition().await.unwrap();
    let nodes = cluster.zone("z1");
    let (keyspace, partitions) = ("game".into(), vec![game.name().clone()]);
    let inspect = InspectPartitionsRequest { keyspace, partitions, ..Default::default() };
    let mut leader = outside.cluster(Some(nodes[0].0.into())).await.unwrap();
    let mut until_leader = async |what, has: fn(&Record) -> bool| {
        let deadline = Instant::now() + PATIENCE;
        while !has(&leader.inspect_partitions(inspect.clone()).await.unwrap().get_ref().records[0])
        {
            assert!(Instant::now() < deadline, "the leader never {what}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    until_leader("retired", |it| it.copy.is_none()).await;
    for node in &nodes[1..] {
        cluster.kill(*node).unwrap();
        std::fs::remove_dir_all(cluster.data_folder(*node)).unwrap();
    }
    until_leader("resigned", |it| !it.leading).await;
    // Its last word to the registry is passed on for up to 3 s, and would end the match the usual way.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.start_and_wait();

    let lost = || names(&cluster.run("lost list z1 --keyspace game")["lost"]).len();
    until("both are lost", || lost() == 2);
    // Its epitaph would keep it finished too, but a match does not always have one.
    let listed = cluster.run("lost list z1 --keyspace game");
    assert!(listed["lost"].as_array().unwrap().iter().all(|it| it["copy"].is_object()), "{listed}");
    cluster.run("lost salvage z1 --keyspace game --to backups");
    cluster.run(&format!("lost restore z1 --keyspace game --from {backup} --confirm z1"));
    let read = game.get("gold").await.map_err(|error| error.reason());
    assert_eq!(read.err(), Some(Reason::Finished), "a match that had finished came back");
    assert_eq!(text(&live, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_that_ended_in_a_lost_zone_stay_ended_when_the_directory_is_rebuilt() {
    let cluster = TestCluster::running(3, &[]);
    let ([game, live], _) = two_born(&cluster, "z1").await;
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let [gone, again] = ["gone", "again"].map(|name| inside.partition("game", name));
    for partition in [&gone, &again] {
        partition.put("gold", "1").await.unwrap();
    }
    // The nodes of z0 will know where this one went, but not that it ended.
    let moved = outside.partition("game", "moved");
    moved.put("gold", "1").await.unwrap();
    let backups = ["game", "local", "regional"].map(|it| cluster.back_up(it, ""));
    for partition in [&game, &moved] {
        partition.pin("z2-s0").await.unwrap();
        cluster.until_listed_in(partition, "z2");
    }
    until_whole(&cluster, &[&game, &moved, &live]).await;
    for partition in [&game, &gone, &again, &moved] {
        partition.delete_partition().await.unwrap();
    }
    until("they retire", || names(&cluster.run("ls game")["entries"]) == sorted([&live]));
    let again = seen_by(&outside, &again);
    again.put("gold", "2").await.unwrap();
    // Each partition of the directory has its data in two zones, so z0 or the last disk of z1 has a copy.
    until_directory_is_whole(&cluster).await;
    lose_a_zone_and_the_directory(&cluster);

    let from = backups.map(|it| format!("--from {it}")).join(" ");
    // The first run rebuilds the directory, and only a later one the registry of z1.
    let output = cluster
        .operator(&format!("lost restore z2 {from} --confirm z2 --empty-if-missing"))
        .output()
        .unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
    cluster.run("lost salvage z1 --keyspace game --to backups");
    cluster.run(&format!("lost restore z1 --keyspace game {from} --confirm z1"));
    cluster
        .operator(&format!("lost restore z2 --keyspace game {from} --confirm z2"))
        .output()
        .unwrap();
    let read = game.get("gold").await.map_err(|error| error.reason());
    assert_eq!(read.err(), Some(Reason::Finished), "a match that had finished came back");
    for partition in [&gone, &moved].map(|it| seen_by(&outside, it)) {
        assert_eq!(text(&partition, "gold").await, None, "a deleted name came back");
        partition.put("gold", "3").await.unwrap();
    }
    assert_eq!(text(&again, "gold").await.unwrap(), "2");
    assert_eq!(text(&live, "gold").await.unwrap(), "1");
    cluster.back_up("game", "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_stays_finished_if_only_the_last_replica_of_its_registry_knows() {
    lose_all_but_one_replica_of_a_registry(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_stays_finished_if_that_replica_is_damaged_elsewhere() {
    lose_all_but_one_replica_of_a_registry(true).await;
}

/// Gives the registry several pages, and marks an entry that is far from that of `game`.
async fn fill_registry(inside: &Client, game: &Partition) -> Vec<Partition> {
    let place = |it: &Partition| Address::new("game".into(), it.name().clone()).id().to_bytes()[0];
    let born = async |prefix: &str| {
        let first = Transaction::new().put("gold", "1");
        inside.issue("game", HOUR, first).prefix(prefix.to_owned()).await.unwrap().partition
    };
    let long = "m".repeat(150);
    let mut all = join_all((0..400).map(|_| born(&long))).await;
    loop {
        let marked = born(str::from_utf8(MARK).unwrap()).await;
        if place(&marked).abs_diff(place(game)) > 100 {
            all.push(marked);
            return all;
        }
        marked.delete_partition().await.unwrap();
    }
}

/// Damages the page of that entry, once a checkpoint has saved it.
async fn damage_registry(cluster: &TestCluster, node: NodeId) {
    let site = cluster.zone("z2").iter().position(|it| *it == node).unwrap();
    for attempt in 1..=8 {
        let filler =
            cluster.client_of(&[node], &format!("z2-s{site}")).await.partition("local", "filler");
        for _ in 0..16 * attempt {
            filler.put("key", vec![0; 256 << 10]).await.unwrap();
        }
        cluster.kill(node).unwrap();
        if is_saved(cluster, node) {
            return assert!(plant(cluster, node, |_| ()));
        }
        cluster.start_and_wait();
    }
    panic!("the entry never reached the engine");
}

async fn lose_all_but_one_replica_of_a_registry(is_damaged: bool) {
    let file = TopologyFile::grid([3, 4, 1], |_, _| ROUND_TRIP_MS, loopback_addresses());
    let cluster = TestCluster::create(
        TopologyFile { directory_partitions: 4, ..file },
        if is_damaged { &["--checkpoint-mb", "1"] } else { &[] },
    );
    cluster.start_and_wait();
    let ([first, live], _) = two_born(&cluster, "z2").await;
    let outside = cluster.client().await;
    let members = async |partition: &Partition| {
        let intent = partition.locate().await.unwrap().live_intents.pop().unwrap();
        Vec::from_iter(intent.data_groups[0].nodes.iter().map(|it| NodeId(*it as u16)))
    };
    let registry = outside.partition("game", "~issued~z2");
    let born_on = members(&registry).await;
    let spare = cluster.zone("z2").iter().position(|it| !born_on.contains(it)).unwrap();
    let inside = cluster.client_of(&[cluster.zone("z2")[spare]], &format!("z2-s{spare}")).await;
    let game = seen_by(&outside, &issue(&inside, "game", HOUR).await);
    game.pin(format!("z2-s{spare}")).await.unwrap();
    until_whole(&cluster, &[&game]).await;
    let mut live = vec![first, live];
    if is_damaged {
        live.extend(fill_registry(&inside, &game).await.iter().map(|it| seen_by(&outside, it)));
    }
    let (its_members, backup) = (members(&game).await, cluster.back_up("game", ""));
    let last = *born_on.iter().find(|it| !its_members.contains(it)).unwrap();
    game.delete_partition().await.unwrap();
    until("it retires", || names(&cluster.run("ls game")["entries"]) == sorted(&live));
    until_whole(&cluster, &[&registry]).await;
    assert!(members(&registry).await.contains(&last), "the registry followed its match");
    if is_damaged {
        damage_registry(&cluster, last).await;
        its_members.iter().for_each(|node| cluster.kill(*node).unwrap());
        cluster.start(last).unwrap();
    }
    wipe(&cluster, &its_members);
    until("the registry is lost", || {
        names(&cluster.run("lost list z2 --keyspace game")["lost"]).contains(&"~issued~z2")
    });

    cluster.run("lost salvage z2 --keyspace game --to backups");
    cluster.run(&format!("lost restore z2 --keyspace game --from {backup} --confirm z2"));
    let read = game.get("gold").await.map_err(|error| error.reason());
    assert_eq!(read.err(), Some(Reason::Finished), "a match that had finished came back");
    for gold in join_all(live.iter().map(|it| text(it, "gold"))).await {
        assert_eq!(gold.unwrap(), "1");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_last_replica_that_missed_a_birth_during_the_backup_does_not_end_that_match() {
    let cluster = TestCluster::running(3, &[]);
    let (outside, zone) = (cluster.client().await, cluster.zone("z2"));
    let inside = cluster.client_of(&zone[..2], "z2-s0").await;
    issue(&inside, "local", HOUR).await;
    until_whole(&cluster, &[&outside.partition("local", "~issued~z2")]).await;
    make_large(&outside.partition("local", "large")).await;
    let mut command = cluster.operator("backup create local --to backups --rate 2");
    let mut backing_up = command.stdout(Stdio::piped()).spawn().unwrap();
    while backing_up.try_wait().unwrap().is_none() {
        tokio::time::sleep(Duration::from_secs(1)).await;
        // Only a transfer brings a newborn into the cut.
        let (ada, game) = (outside.partition("local", "ada"), issue(&inside, "local", HOUR).await);
        ada.put("sword", "rare").await.unwrap();
        ada.transfer("sword", &game, "sword").await.unwrap();
        cluster.kill(zone[2]).unwrap();
    }
    let backup = printed(&backing_up.wait_with_output().unwrap(), 0);
    let backup = backup["backup"].as_str().unwrap();
    zone.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.start(zone[2]).unwrap();
    wipe(&cluster, &zone[..2]);
    let lost = || cluster.run(&format!("lost list z2 --from {backup}"))["lost"].take();
    until("the loss", || cluster.is_ready(zone[2]) && names(&lost()).contains(&"~issued~z2"));

    let lost = lost();
    let restored = cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    assert_eq!(names(&restored["restored"]), names(&lost));
    for name in names(&lost).into_iter().filter(|it| it.starts_with("match")) {
        assert_eq!(text(&outside.partition("local", name.to_owned()), "gold").await.unwrap(), "1");
    }
}

/// Zone z2 goes dark, and z1 loses two disks.
fn lose_a_zone_and_the_directory(cluster: &TestCluster) {
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    wipe(cluster, &cluster.zone("z1")[1..]);
}

async fn lose_the_zone_of_a_finished_match_that_is_still_listed(is_directory_lost: bool) {
    let cluster = TestCluster::running(3, &[]);
    let ([game, live], backup) = two_born(&cluster, "z0").await;
    let others = ["local", "regional"].map(|it| format!("--from {}", cluster.back_up(it, "")));
    for partition in [&game, &live] {
        partition.pin("z2-s0").await.unwrap();
        cluster.until_listed_in(partition, "z2");
    }
    for node in cluster.zone("z0") {
        cluster.until_metric(node, "tombstones", |count| count >= 2.0);
    }
    // While its registry is away, the match can only leave its epitaph.
    let inside = cluster.client_at("z2-s0").await;
    let cuts = Cut::around_zone(ZoneId(0), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    seen_by(&inside, &game).delete_partition().await.unwrap();
    until_epitaphs(&cluster, &inside, 1).await;
    until_directory_is_copied(&cluster).await;
    // The two zones never meet again.
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.set_rules(&Rules::harmless()).unwrap();
    if is_directory_lost {
        wipe(&cluster, &cluster.zone("z1")[1..]);
    }
    let restore = format!(
        "lost restore z2 --keyspace game --from {backup} {} --confirm z2 {}",
        others.join(" "),
        if is_directory_lost { "--empty-if-missing" } else { "" }
    );
    check_only_live_is_restored(&cluster, &[game, live], &restore).await;
    assert_eq!(cluster.run("ls game")["entries"].as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_finished_match_that_its_registry_still_lists_stays_finished() {
    lose_the_zone_of_a_finished_match_that_is_still_listed(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_finished_match_that_its_registry_still_lists_stays_finished_when_the_directory_is_rebuilt()
 {
    lose_the_zone_of_a_finished_match_that_is_still_listed(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_that_was_killed_just_after_its_fence_can_be_finished_and_repeated_once_the_zone_is_back()
 {
    let cluster = TestCluster::running(3, &[]);
    let inside = cluster.client_at("z2-s0").await;
    let game = issue(&inside, "local", HOUR).await;
    let restore = format!("lost restore z2 --from {} --confirm z2", cluster.back_up("local", ""));
    game.put("gold", "2").await.unwrap();
    let fence = FenceZoneRequest { keyspace: "local".into(), zone: "z2".into(), settled: false };
    cluster.client().await.cluster(Some(0)).await.unwrap().fence_zone(fence).await.unwrap();
    let is_fenced = || {
        !cluster.operator_for("ls local", Duration::from_secs(1)).output().unwrap().status.success()
    };
    until("the fence", is_fenced);

    for _ in 0..2 {
        assert_eq!(cluster.run(&restore)["restored"], json!([]));
        assert_eq!(text(&game, "gold").await.unwrap(), "2");
    }
    cluster.refused("lost restore z2 --keyspace regional --confirm z2", "the zone is not gone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outlived_match_with_no_leader_keeps_its_unread_changes_when_its_registry_is_rebuilt() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace alter local --feed audit");
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let game = seen_by(&outside, &issue(&inside, "local", Duration::from_secs(10)).await);
    let leader = NodeId(game.pin("z1-s0").await.unwrap().leader as _);
    game.put("winner", "ada").await.unwrap();
    cluster.until_listed_in(&game, "z1");
    let ends_ms = edgeward_client::api::ends_at_ms(game.name()).unwrap();
    until("its time", || edgeward_backup::unix_ms() > ends_ms + 1000);
    assert_eq!(refusal(&game).await, Reason::Finished);
    until_whole(&cluster, &[&game]).await;
    cluster.zone("z2").into_iter().chain([leader]).for_each(|node| cluster.kill(node).unwrap());

    cluster.run("lost restore z2 --empty-if-missing --confirm z2");
    cluster.start(leader).unwrap();
    let mut feed = outside.feed("local", "audit");
    loop {
        let records = tokio::time::timeout(PATIENCE, feed.next()).await.unwrap().unwrap();
        if records.iter().any(|it| it.partition == game.name() && it.version == 2) {
            break;
        }
        feed.ack();
    }
}

/// Behind the open fence, the zone's nodes would ask their own old registry about the match, which refuses.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_that_was_killed_after_it_rebuilt_the_registry_can_be_finished_once_the_zone_is_back()
{
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let kept = issue(&inside, "local", HOUR).await;
    let restore = format!("lost restore z2 --from {} --confirm z2", cluster.back_up("local", ""));
    // No backup has it, so its tombstone stays in the registry, as all do until they are restored.
    let young = issue(&inside, "local", HOUR).await;
    for zone in ["z1", "z2"] {
        young.pin(format!("{zone}-s0")).await.unwrap();
        cluster.until_listed_in(&young, zone);
    }
    for node in cluster.zone("z1") {
        cluster.until_metric(node, "tombstones", |count| count >= 1.0);
    }
    let zone = cluster.zone("z2");
    zone.iter().for_each(|node| cluster.pause(*node).unwrap());
    cluster.run(&restore);
    let fence = FenceZoneRequest { keyspace: "local".into(), zone: "z2".into(), settled: false };
    outside.cluster(Some(0)).await.unwrap().fence_zone(fence).await.unwrap();
    zone.iter().for_each(|node| cluster.resume(*node).unwrap());
    until("their return", || zone.iter().all(|node| cluster.is_ready(*node)));

    cluster.run(&restore);
    assert_eq!(text(&kept, "gold").await.unwrap(), "1");
    assert_eq!(read_refusal(&young).await, Reason::Finished);
}
