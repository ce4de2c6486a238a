//! With fewer than three zones, part of the directory is lost with a zone or with its disks.

use std::fs;
use std::time::{Duration, Instant};

use edgeward_client::Partition;
use edgeward_client::api::ExportPartitionRequest;
use edgeward_local::loopback_addresses;
use edgeward_topology::TopologyFile;
use futures_util::future::try_join_all;

use super::issued::{HOUR, issue, seen_by};
use super::lost_matches::wipe;
use super::premises::{until_directory_is_whole, until_whole};
use super::{names, printed, sorted, text};
use crate::support::{PATIENCE, TestCluster, grid, until};

/// A rebuilt directory has no index of names.
async fn check_a_listing_fills_in_the_index(cluster: &TestCluster) {
    for _ in 0..2 {
        let listed = cluster.run("ls local --prefix here1");
        assert_eq!(names(&listed["entries"]), ["here1", "here10", "here11"]);
    }
    let mut node = cluster.client_at("z0-s0").await.cluster(None).await.unwrap();
    let deadline = Instant::now() + PATIENCE;
    for number in 0..cluster.topology().file().directory_partitions {
        let (keyspace, partition) = ("_system".into(), format!("directory-{number}").into());
        let export = ExportPartitionRequest { keyspace, partition, ..Default::default() };
        while !node.export_partition(export.clone()).await.is_ok_and(|page| {
            let keys = || page.get_ref().items.iter().map(|it| &it.key);
            keys().filter(|it| it.len() == 16).count()
                == keys().filter(|it| it.starts_with(&[u8::MAX; 17])).count()
        }) {
            assert!(Instant::now() < deadline, "the index never became whole");
            cluster.run("ls local --prefix here1");
        }
    }
}

/// Two zones. The operator is in z0, and the root is in whichever zone's name comes first.
async fn lose_one_of_two(gone: &str) {
    let mut file = TopologyFile { directory_partitions: 8, ..grid(2) };
    file.zones[1].name = gone.into();
    let cluster = TestCluster::create(file, &[]);
    cluster.start_and_wait();
    cluster.run("keyspace create game");
    let (outside, inside) = (cluster.client().await, cluster.client_at("z1-s0").await);
    let some = |client: &edgeward_client::Client, keyspace, prefix| -> Vec<_> {
        (0..12).map(|number| client.partition(keyspace, format!("{prefix}{number}"))).collect()
    };
    let (here, young) = (some(&outside, "local", "here"), some(&outside, "local", "young"));
    let (there, other) = (some(&inside, "local", "there"), some(&inside, "game", "there"));
    try_join_all(
        here.iter().chain(&there).chain(&other).map(|it| it.put("gold", "1").into_future()),
    )
    .await
    .unwrap();
    let [home, away] = [issue(&outside, "local", HOUR).await, issue(&inside, "local", HOUR).await];
    let (local, game) = (cluster.back_up("local", ""), cluster.back_up("game", ""));
    let richer = here.iter().chain(&young).chain([&home]);
    try_join_all(richer.map(|it| it.put("gold", "2").into_future())).await.unwrap();
    cluster.zone(gone).into_iter().for_each(|node| cluster.pause(node).unwrap());

    let restore = format!("lost restore {gone} --confirm {gone} --from {local}");
    cluster.refused(&restore, "no backup is of game");
    cluster.refused(&format!("{restore} --empty-if-missing"), &format!("add --from {game}"));
    let restore = format!("{restore} --from {game} --empty-if-missing");
    let registry = outside.partition("local", format!("~issued~{gone}"));
    assert_eq!(
        names(&cluster.run(&restore)["restored"]),
        sorted(there.iter().chain([&away, &registry]))
    );
    for partition in &other {
        let read =
            seen_by(&outside, partition).get("gold").timeout(Duration::from_millis(100)).await;
        assert!(read.is_err(), "a partition of the other keyspace is served before its restore");
    }
    assert_eq!(
        names(&cluster.run(&format!("{restore} --keyspace game"))["restored"]),
        sorted(&other)
    );
    assert_eq!(names(&cluster.run(&restore)["restored"]), [""; 0]);

    for node in cluster.zone(gone) {
        cluster.resume(node).unwrap();
    }
    for node in cluster.zone(gone) {
        cluster.until_logged(node, "phase=Left");
    }
    cluster.kill_all().unwrap();
    cluster.zone("z0").into_iter().for_each(|node| cluster.start(node).unwrap());
    let kept = here.iter().chain(&young).chain([&home]).map(|it| (it, "2"));
    for (partition, gold) in
        kept.chain(there.iter().chain(&other).chain([&away]).map(|it| (it, "1")))
    {
        assert_eq!(text(&seen_by(&outside, partition), "gold").await.unwrap(), gold);
    }
    try_join_all(some(&outside, "local", "new").iter().map(|it| it.put("gold", "3").into_future()))
        .await
        .unwrap();
    check_a_listing_fills_in_the_index(&cluster).await;
    cluster.run("keyspace create later");
    assert_eq!(
        cluster.run(&format!("restore {} --into later", cluster.back_up("local", "")))["loaded"],
        50
    );
    until("the cluster is whole", || {
        cluster.operator("status --check").output().unwrap().status.success()
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_two_zones_is_given_up_with_half_of_the_directory() {
    lose_one_of_two("z1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_directory_is_rebuilt_without_a_backup_that_is_in_another_location() {
    lose_a_zone_with_a_backup_elsewhere(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_without_the_backup_that_a_keyspace_was_restored_from() {
    lose_a_zone_with_a_backup_elsewhere(true).await;
}

async fn lose_a_zone_with_a_backup_elsewhere(is_restored: bool) {
    let cluster = TestCluster::running(2, &[]);
    cluster.run("keyspace create game");
    cluster.run("keyspace create scratch");
    let inside = cluster.client_at("z1-s0").await;
    let all = Vec::from_iter((0..12).map(|it| inside.partition("game", format!("p{it}"))));
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    let local = cluster.back_up("local", "");
    let game = cluster.run("backup create game --to elsewhere")["backup"].clone();
    if is_restored {
        cluster.run(&format!("restore {} --overwrite --delete-others", game.as_str().unwrap()));
    }
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());

    let restore = format!("lost restore z1 --confirm z1 --from {local} --empty-if-missing");
    let risks = cluster.risks(&restore);
    assert!(risks.len() == 1 && risks[0].starts_with("game has been backed up"), "{risks:?}");
    let restore = format!("{restore} --from {} --keyspace game", game.as_str().unwrap());
    assert_eq!(names(&cluster.run(&restore)["restored"]), sorted(&all));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_two_zones_is_given_up_with_the_root() {
    lose_one_of_two("first").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partial_backup_saves_the_zone_that_is_left_without_the_directory() {
    let cluster = TestCluster::running(2, &[]);
    let client = cluster.client().await;
    let all: Vec<_> = (0..20).map(|number| client.partition("local", number.to_string())).collect();
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    cluster.back_up("local", "");
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
    // It tries the directory for as long as it is told to.
    let partial = cluster
        .operator_for("backup create local --partial --to backups", Duration::from_secs(15))
        .output();
    let manifest = &printed(&partial.unwrap(), 3)["manifest"];
    assert_eq!(
        (&manifest["partitions"], &manifest["missing"][0]),
        (&20.into(), &"(the directory)".into())
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_zone_that_has_lost_two_disks_comes_back_from_the_third() {
    let file = TopologyFile::grid([1, 3, 1], |_, _| 0, loopback_addresses());
    let cluster = TestCluster::create(TopologyFile { directory_partitions: 4, ..file }, &[]);
    cluster.start_and_wait();
    let ada = cluster.client().await.partition("local", "ada");
    ada.create("z0-s0").await.unwrap();
    ada.pin("z0-s0").await.unwrap();
    ada.put("gold", "1").await.unwrap();
    until_whole(&cluster, &[&ada]).await;
    let lost = &cluster.zone("z0")[1..];
    lost.iter().for_each(|node| cluster.kill(*node).unwrap());
    for node in lost {
        fs::remove_dir_all(cluster.data_folder(*node)).unwrap();
        cluster.start(*node).unwrap();
    }
    until("the new disks", || lost.iter().all(|node| cluster.is_ready(*node)));
    until("its leader resigns", || names(&cluster.run("lost list z0")["lost"]) == ["ada"]);
    let salvaged = cluster.run("lost salvage z0 --to backups");
    let restore =
        format!("lost restore z0 --confirm z0 --from {}", salvaged["backup"].as_str().unwrap());
    cluster.refused(&restore, "cannot be named");
    let restore = format!("{restore} --empty-if-missing");
    assert_eq!(names(&cluster.run(&restore)["restored"]), ["ada"]);
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");
    cluster.run("keyspace create later");
    cluster.run("put later/bob gold 2");
    until("the cluster is whole", || {
        cluster.operator("status --check").output().unwrap().status.success()
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_partition_that_nothing_is_left_of_uses_no_version_again() {
    let cluster = TestCluster::running(2, &[]);
    let (outside, inside) = (cluster.client_at("z0-s0").await, cluster.client_at("z1-s0").await);
    let unsaved = Vec::from_iter((0..12).map(|it| inside.partition("local", format!("young{it}"))));
    try_join_all(unsaved.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
    for node in cluster.zone("z0") {
        // As if they had been made just before the loss.
        fs::rename(cluster.data_folder(node).join("names"), cluster.data_folder(node).join("gone"))
            .ok();
    }
    let named =
        names(&cluster.run("lost restore z1 --confirm z1 --empty-if-missing")["restored"]).len();
    assert!(named < unsaved.len());
    for partition in &unsaved {
        assert!(seen_by(&outside, partition).put("gold", "2").await.unwrap().version > 1);
    }
}

/// Partitions in `zone`, of which no backup has any.
async fn unsaved_in(cluster: &TestCluster, keyspace: &str, zone: &str) -> Vec<Partition> {
    let inside = cluster.client_of(&cluster.zone(zone), &format!("{zone}-s0")).await;
    let all = Vec::from_iter((0..12).map(|it| inside.partition(keyspace, format!("young{it}"))));
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    all
}

/// Takes z2 and most of the directory. Returns the command that recovers from that, with the salvage that it demands.
async fn lose_all_but_a_copy_of_each_entry(cluster: &TestCluster, keyspace: &str) -> String {
    until_directory_is_whole(cluster).await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    // Each partition of the directory has its data in two zones, so z0 or the last disk of z1 has a copy.
    wipe(cluster, &cluster.zone("z1")[1..]);
    let restore = format!("lost restore z2 --keyspace {keyspace} --confirm z2 --empty-if-missing");
    cluster.refused(&restore, "only the last copies of the directory know of");
    let salvaged = cluster.run(&format!("lost salvage z2 --keyspace {keyspace} --to backups"));
    format!("{restore} --from {}", salvaged["backup"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_partition_is_named_if_only_the_last_copy_of_its_entry_knows_it() {
    let cluster = TestCluster::running(3, &[]);
    let unsaved = unsaved_in(&cluster, "local", "z2").await;
    let restore = lose_all_but_a_copy_of_each_entry(&cluster, "local").await;
    assert_eq!(names(&cluster.run(&restore)["restored"]), sorted(&unsaved));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_is_named_too_if_other_nodes_saw_an_earlier_use_of_its_name_end() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let first = unsaved_in(&cluster, "game", "z0").await;
    try_join_all(first.iter().map(|it| it.delete_partition().into_future())).await.unwrap();
    until("they retire", || names(&cluster.run("ls game")["entries"]).is_empty());
    let unsaved = unsaved_in(&cluster, "game", "z2").await;
    let restore = lose_all_but_a_copy_of_each_entry(&cluster, "game").await;
    assert_eq!(names(&cluster.run(&restore)["restored"]), sorted(&unsaved));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_is_named_too_if_a_run_was_killed_once_the_directory_had_begun_again() {
    let cluster = TestCluster::running(3, &[]);
    let unsaved = unsaved_in(&cluster, "local", "z2").await;
    let restore = lose_all_but_a_copy_of_each_entry(&cluster, "local").await;
    let client = cluster.client_of(&cluster.zone("z0"), "z0-s0").await;
    let catalog_version = async || client.status(0).await.unwrap().catalog_version;
    let (before, mut first) =
        (catalog_version().await, cluster.operator(&restore).spawn().unwrap());
    // Its first change of the catalog is the one that drops the old copies.
    while catalog_version().await == before {
        assert!(first.try_wait().unwrap().is_none(), "it has failed");
    }
    first.kill().and_then(|()| first.wait()).unwrap();
    let second = cluster.run(&restore);
    let mut named = names(&second["restored"]);
    named.extend(second.get("lost_earlier").into_iter().flat_map(names));
    named.sort_unstable();
    assert_eq!(named, sorted(&unsaved));
}
