//! A zone is given up, and comes back after all.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use edgeward_client::api::ListPartitionsRequest;
use edgeward_client::{Fate, Partition, Reason, RequestId, Transaction};
use edgeward_link::{Cut, Rules};
use edgeward_local::loopback_addresses;
use edgeward_topology::{NodeId, TopologyFile, ZoneId};
use futures_util::future::try_join_all;
use serde_json::json;

use super::recorders::Recorders;
use super::{names, text};
use crate::clients::until_well;
use crate::clocks::{jump_to, wrong_by};
use crate::support::{PATIENCE, TestCluster, grid, until};

async fn until_gold(partition: &Partition, wanted: &str) {
    let deadline = Instant::now() + PATIENCE;
    while text(partition, "gold").await.as_deref() != Some(wanted) {
        assert!(Instant::now() < deadline, "the old generation is still served");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_zones_partitions_are_replaced_and_its_return_does_not_bring_them_back() {
    let cluster = TestCluster::running(3, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let [idle, kept, fled, young] =
        ["idle", "kept", "fled", "young"].map(|name| inside.partition("local", name));
    for partition in [&idle, &kept, &fled] {
        partition.put("gold", "1").await.unwrap();
    }
    let backup = cluster.back_up("local", "");
    let (id, earn) = (RequestId::generate(), || Transaction::new().add("gold", 1));
    let last = kept.transact(earn()).request_id(id).await.unwrap().version;
    young.put("gold", "2").await.unwrap();
    fled.put("gold", "2").await.unwrap();
    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    cluster.refused(&restore, "the zone is not gone");
    cluster.refused("lost salvage z2 --to backups", "the zone is not gone");
    let wrong = format!("lost list z2 --from {}", cluster.back_up("regional", ""));
    cluster.refused(&wrong, "is a backup of keyspace regional");
    let bystanders = Recorders::start(std::slice::from_ref(&outside), "local");
    let regional = Recorders::start(std::slice::from_ref(&outside), "regional");

    fled.move_to("z1-s0").await.unwrap();
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let listed = cluster.run(&format!("lost list z2 --from {backup}"));
    assert_eq!(names(&listed["lost"]), ["idle", "kept", "young"]);
    assert_eq!(listed["lost"][2]["saved"], json!(null));
    cluster.refused(&format!("lost restore z2 --from {backup}"), "--confirm z2");
    cluster.refused(&restore, "the backup lacks 1 of the partitions, such as young");
    let restore = format!("{restore} --empty-if-missing");
    let first = cluster.run(&restore);
    assert_eq!(names(&first["restored"]), ["idle", "kept", "young"]);

    let [new_kept, new_fled, new_young] =
        ["kept", "fled", "young"].map(|name| outside.partition("local", name));
    let gold = new_kept.get("gold").await.unwrap().item.unwrap();
    assert!(gold.value == "1" && gold.version > last);
    let retried = new_kept.transact(earn()).request_id(id).await.unwrap_err();
    assert_eq!((retried.reason(), retried.fate()), (Reason::RequestIdExpired, Fate::Unknown));
    assert_eq!(text(&new_fled, "gold").await.unwrap(), "2");
    assert_eq!(text(&new_young, "gold").await, None);
    new_kept.put("gold", "7").await.unwrap();
    assert_eq!(cluster.run(&restore)["restored"], json!([]));

    // Until it reaches another zone it cannot know, which is what the command warns of.
    let cuts = Cut::around_zone(ZoneId(2), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    cluster.start_and_wait();
    assert_eq!(kept.get("gold").await.unwrap_err().fate(), Fate::Retry);
    let address = &cluster.topology().node(cluster.zone("z2")[0]).unwrap().client_address;
    let vouch = format!("EDGEWARD_ADDRESS={address} edgeward cluster vouch n6 n7 n8");
    crate::clients::run(&cluster, 0, &vouch);
    assert_eq!(text(&kept, "gold").await.unwrap(), "2");
    cluster.set_rules(&Rules::harmless()).unwrap();
    until_gold(&kept, "7").await;
    for node in cluster.zone("z2") {
        cluster.until_metric(node, "tombstones", |count| count >= 3.0);
    }
    cluster.run_to_last("forks release --to backups");
    assert_eq!(text(&new_kept, "gold").await.unwrap(), "7");
    let again = cluster.run(&restore);
    assert_eq!([&again["restored"], &again["lost_earlier"]], [&json!([]), &first["restored"]]);
    assert_eq!(again["restored_earlier"], json!(["idle", "kept", "young"]));
    assert_eq!(kept.pin("z2-s0").await.unwrap().zone, "z2", "the zone is of use again");
    // Only that very command is a repeat. Any other means to give up a zone that is well.
    let newer = format!("--from {}", cluster.back_up("local", ""));
    for flags in [newer.as_str(), "--empty-if-missing"] {
        let another = format!("lost restore z2 --confirm z2 {flags}");
        cluster.refused(&another, "the zone is not gone");
        cluster.refused(&another, "An earlier recovery gave up 3 partitions, such as idle");
    }
    assert_eq!(cluster.run(&restore), again);
    assert_eq!(text(&kept, "gold").await.unwrap(), "7");
    bystanders.finish().await;
    regional.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_host_with_two_nodes_in_another_zone_does_not_stop_a_recovery() {
    let file = TopologyFile::grid([3, 4, 1], |_, _| 20, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    let (host, another) = ([NodeId(6), NodeId(7)], NodeId(5));
    host.iter().for_each(|node| cluster.start_with(*node, &["--host", "both"]).unwrap());
    cluster.start_and_wait();
    host.iter().for_each(|node| cluster.until_logged(*node, "recorded this node's host"));
    cluster.client_at("z2-s0").await.partition("local", "ada").put("gold", "1").await.unwrap();
    until_well(&cluster);
    let list = format!("lost list z2 --from {}", cluster.back_up("local", ""));

    cluster.zone("z2").into_iter().chain(host).for_each(|node| cluster.kill(node).unwrap());
    assert_eq!(names(&cluster.run(&list)["lost"]), ["ada"]);
    cluster.kill(another).unwrap();
    assert!(
        !cluster.operator_for(&list, Duration::from_secs(3)).output().unwrap().status.success()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_zone_confirmed_after_it_was_given_up_is_kept_until_an_operator_has_saved_it() {
    let cluster = TestCluster::running(3, &[]);
    let zone = cluster.zone("z2");
    let kept = cluster.client_of(&zone, "z2-s0").await.partition("local", "kept");
    kept.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    let cuts = Cut::around_zone(ZoneId(2), cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    zone.iter().for_each(|node| cluster.pause(*node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    zone.iter().for_each(|node| cluster.resume(*node).unwrap());
    kept.put("gold", "2").await.unwrap();

    cluster.set_rules(&Rules::harmless()).unwrap();
    until_gold(&kept, "1").await;
    for node in &zone {
        cluster.until_metric(*node, "replicas_forked", |count| count == 1.0);
    }
    for node in &zone {
        cluster.kill(*node).unwrap();
        cluster.start_and_wait();
        cluster.until_metric(*node, "replicas_forked", |count| count == 1.0);
    }
    assert!(crate::clients::run(&cluster, 3, "edgeward status --check").contains("forked"));
    assert!(kept.move_to("z2-s0").timeout(Duration::from_secs(5)).await.is_err());
    kept.put("silver", "1").await.unwrap();
    let saved = cluster.run_to_last("forks release --to backups");
    assert_eq!(kept.pin("z2-s0").await.unwrap().zone, "z2");
    assert_eq!(text(&kept, "gold").await.unwrap(), "1");
    cluster.run(&format!("restore {} --overwrite", saved["backup"].as_str().unwrap()));
    assert_eq!(text(&kept, "gold").await.unwrap(), "2");
}

/// Partitions can then move there again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_zone_that_was_given_up_has_its_return_recorded() {
    let cluster = TestCluster::running(3, &[]);
    let partition = cluster.client_at("z2-s0").await.partition("local", "kept");
    partition.put("gold", "1").await.unwrap();
    let backup = cluster.back_up("local", "");
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    cluster.start_and_wait();
    let log = |node| std::fs::read_to_string(cluster.log_path(node)).unwrap();
    let has_recorded = |node| log(node).contains("this zone is no longer given up");
    until("the return", || cluster.zone("z2").into_iter().any(has_recorded));

    // A recovery excuses the silence of the zones that are listed here.
    let (client, deadline) = (cluster.client().await, Instant::now() + PATIENCE);
    let request = ListPartitionsRequest { keyspace: "local".into(), ..Default::default() };
    let list =
        || client.ask(request.clone(), async |mut it, request| it.list_partitions(request).await);
    while !list().await.unwrap().fenced_zones.is_empty() {
        assert!(Instant::now() < deadline, "it is still excused");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_was_moving_when_the_zone_went_is_kept_if_any_other_zone_has_it() {
    let cluster = TestCluster::create(grid(3), &[]);
    cluster.set_rules(&Rules { delay_scale: 1.0, ..Rules::harmless() }).unwrap();
    cluster.start_and_wait();
    let client = cluster.client().await;
    let all: Vec<_> = (10..58).map(|n| client.partition("local", n.to_string())).collect();
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    let backup = cluster.back_up("local", "");
    try_join_all(all.iter().map(|it| it.put("gold", "2").into_future())).await.unwrap();

    let moves = Arc::new(AtomicUsize::new(0));
    let commute = |(partition, number): (&Partition, u64)| {
        let (partition, moves) = (partition.clone(), moves.clone());
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(20 * number)).await;
            for site in ["z2-s0", "z1-s0"].into_iter().cycle() {
                moves.fetch_add(partition.move_to(site).await.is_ok().into(), Relaxed);
            }
        })
    };
    // Which of the others are caught is left to chance, and whichever are must come out right.
    all[0].pin("z2-s1").await.unwrap();
    let commuters: Vec<_> = all[1..].iter().zip(0..).map(commute).collect();
    until("moves", || moves.load(Relaxed) > 6 * all.len());
    cluster.zone("z2").into_iter().for_each(|node| cluster.pause(node).unwrap());
    commuters.iter().for_each(|commuter| commuter.abort());

    let listed = cluster.run("lost list z2");
    let lost = listed["lost"].as_array().unwrap();
    assert_eq!(lost[0]["partition"], "10");
    let mut restore = format!("lost restore z2 --from {backup} --confirm z2");
    if lost.iter().any(|it| !it["copy"].is_null()) {
        cluster.refused(&restore, "has a newer copy");
        let salvaged = cluster.run("lost salvage z2 --to backups");
        restore += &format!(" --from {}", salvaged["backup"].as_str().unwrap());
    }
    let restored = cluster.run(&restore);
    assert_eq!(names(&restored["restored"]), names(&listed["lost"]));

    // The zone wakes with leaders that never noticed it was away.
    cluster.zone("z2").into_iter().for_each(|node| cluster.resume(node).unwrap());
    let inside = cluster.client_at("z2-s0").await;
    for partition in &all {
        let name = str::from_utf8(partition.name()).unwrap();
        let is_gone = lost.iter().any(|it| it["partition"] == name && it["copy"].is_null());
        let gold = text(partition, "gold").await.unwrap();
        assert_eq!(gold, if is_gone { "1" } else { "2" }, "{name} of {listed}, then {restored}");
        partition.put("gold", "3").await.unwrap();
        until_gold(&inside.partition("local", name.to_owned()), "3").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_zone_can_be_removed_and_then_serves_nothing_if_it_returns() {
    let cluster = TestCluster::running(4, &[]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z3-s0").await);
    let (new, old) = (outside.partition("local", "ada"), inside.partition("local", "ada"));
    old.put("gold", "1").await.unwrap();
    cluster.zone("z3").into_iter().for_each(|node| cluster.pause(node).unwrap());
    let restored = cluster.run("lost restore z3 --confirm z3 --empty-if-missing");
    assert_eq!(names(&restored["restored"]), ["ada"]);
    new.put("gold", "2").await.unwrap();
    for words in ["cluster drain z3", "cluster remove z3"] {
        let output = cluster.operator(words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert_eq!(cluster.run("lost list z3")["lost"], json!([]));

    for node in cluster.zone("z3") {
        cluster.resume(node).unwrap();
    }
    for node in cluster.zone("z3") {
        cluster.until_logged(node, "phase=Left");
    }
    assert!(old.get("gold").timeout(Duration::from_secs(1)).await.is_err());
    assert_eq!(text(&new, "gold").await.unwrap(), "2");
    cluster.zone("z3").into_iter().for_each(|node| cluster.kill(node).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_off_after_fast_clocks_were_mended_begins_above_their_versions() {
    write_off_after_fast_clocks(|_| (), |cluster| jump_to(cluster, 0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_does_if_a_reboot_of_every_host_mended_them() {
    write_off_after_fast_clocks(|_| (), |cluster| reboot_with_clocks_off_by(cluster, 0)).await;
}

/// No disk has a time from just before the restore, so none shows that the clocks have gone back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn or_if_that_reboot_hid_how_far_they_went_back() {
    let let_time_pass = |cluster: &TestCluster| {
        let later_s = (edgeward_backup::unix_ms() as i64 + AHEAD_MS) / 1000 + 16;
        cluster.until_metric(NodeId(0), "agreed_time_seconds", |it| it >= later_s as f64);
    };
    let mend = |cluster: &TestCluster| reboot_with_clocks_off_by(cluster, AHEAD_MS - 11_000);
    write_off_after_fast_clocks(let_time_pass, mend).await;
}

const AHEAD_MS: i64 = 57_000;

fn reboot_with_clocks_off_by(cluster: &TestCluster, error_ms: i64) {
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| cluster.power_off(*node).unwrap());
    cluster.set_rules(&wrong_by(error_ms, cluster.nodes())).unwrap();
    cluster.start_and_wait();
    jump_to(cluster, error_ms);
    until_well(cluster);
}

async fn write_off_after_fast_clocks(
    before_restore: impl FnOnce(&TestCluster),
    mend: impl FnOnce(&TestCluster),
) {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let ada = inside.partition("local", "ada");
    ada.put("gold", "1").await.unwrap();
    until_well(&cluster);
    let backup = cluster.back_up("local", "");
    jump_to(&cluster, AHEAD_MS);
    before_restore(&cluster);
    cluster.run(&format!("restore {backup} --overwrite"));
    let seen = ada.get("gold").await.unwrap().item.unwrap().version;
    mend(&cluster);
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run(&format!("lost restore z2 --from {backup} --confirm z2"));
    let gold = outside.partition("local", "ada").get("gold").await.unwrap().item.unwrap();
    assert!(gold.version > seen, "{} follows {seen}", gold.version);
}
