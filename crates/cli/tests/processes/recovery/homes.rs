//! Names that have a home: without the other zones, without their own, and through restores, drops and drains.

use std::time::Duration;

use edgeward_client::{Client, Fate, Partition};
use futures_util::future::try_join_all;

use super::{names, sorted, text};
use crate::support::{PATIENCE, TestCluster, grid, until};

const CREATE: &str = "keyspace create map --home cell/=z1 --home cell/0=z0";

fn cells(client: &Client, prefix: &str) -> Vec<Partition> {
    (0..6).map(|number| client.partition("map", format!("{prefix}{number}"))).collect()
}

async fn put_all(partitions: &[Partition], gold: &'static str) {
    try_join_all(partitions.iter().map(|it| it.put("gold", gold).into_future())).await.unwrap();
}

fn until_whole(cluster: &TestCluster) {
    until("the cluster is whole", || {
        cluster.operator("status --check").output().unwrap().status.success()
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_decides_absence_and_creation_without_any_other_zone() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run(CREATE);
    cluster.run(CREATE);
    cluster.refused("keyspace create map --home cell/=z2", "exists with other settings");
    cluster.refused("keyspace create wide --f-z 1 --home a=z0", "f_z = 0");
    cluster.refused("keyspace create odd --home a=z9", "no zone named z9");
    cluster.refused("keyspace create odd --zones z0 --home a=z1", "can hold this keyspace");
    cluster.refused("keyspace create odd --home a=z0 --home a=z1", "two homes");
    let client = cluster.client_at("z1-s0").await;
    put_all(&cells(&client, "cell/old"), "1").await;
    until_whole(&cluster);

    let others = [cluster.zone("z0"), cluster.zone("z2")].concat();
    others.iter().for_each(|node| cluster.pause(*node).unwrap());
    let new = cells(&client, "cell/new");
    let mut watch = new[0].watch("").after(new[0].snapshot("").await.unwrap().version);
    assert_eq!(text(&new[1], "gold").await, None);
    put_all(&new, "2").await;
    let first = loop {
        if let Some(change) = watch.next().await.unwrap().changes.pop() {
            break change;
        }
    };
    assert_eq!((first.version, &first.edits[0].value[..]), (1, &b"2"[..]));
    for name in ["cell/0", "homeless"] {
        let read = client.partition("map", name).get("gold").timeout(Duration::from_millis(500));
        assert_eq!(read.await.unwrap_err().fate(), Fate::Retry, "{name}");
    }

    others.iter().for_each(|node| cluster.resume(*node).unwrap());
    assert_eq!(text(&cells(&cluster.client().await, "cell/new")[5], "gold").await.unwrap(), "2");
    assert_eq!(names(&cluster.run("ls map --prefix cell/new")["entries"]), sorted(&new));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_that_is_lost_with_its_zone_is_rebuilt() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run(CREATE);
    let (outside, inside) = (cluster.client().await, cluster.client_at("z1-s0").await);
    let (there, here) = (cells(&inside, "cell/there"), cells(&outside, "cell/here"));
    put_all(&[&there[..], &here].concat(), "1").await;
    outside.partition("regional", "ada").put("gold", "1").await.unwrap();
    let backup = cluster.back_up("map", "");
    let young = cells(&outside, "cell/young");
    put_all(&[&here[..], &young].concat(), "2").await;
    until_whole(&cluster);
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());

    assert_eq!(names(&cluster.run("ls regional")["entries"]), ["ada"]);
    cluster.back_up("regional", "");
    let restore = format!("lost restore z1 --confirm z1 --keyspace map --from {backup}");
    cluster.refused(&restore, "--empty-if-missing");
    let restored = cluster.run(&format!("{restore} --empty-if-missing"));
    assert_eq!(names(&restored["restored"]), sorted(&there));
    for (prefix, gold) in [("cell/there", "1"), ("cell/here", "2"), ("cell/young", "2")] {
        for partition in cells(&outside, prefix) {
            assert_eq!(text(&partition, "gold").await.unwrap(), gold, "{partition:?}");
        }
    }
    put_all(&cells(&outside, "cell/later"), "3").await;
    assert_eq!(names(&cluster.run("ls map")["entries"]).len(), 24);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn homes_outlast_a_whole_restore_and_the_removal_of_their_zone() {
    let cluster = TestCluster::running(4, &[]);
    let create = format!("{CREATE} --result-ttl 1s");
    let homes = cluster.run(&create)["homes"].clone();
    let client = cluster.client_at("z1-s0").await;
    let (old, young) = (cells(&client, "cell/old"), cells(&client, "cell/young"));
    put_all(&old, "1").await;
    let backup = cluster.back_up("map", "");
    put_all(&[&old[..], &young].concat(), "2").await;
    cluster.run(&format!("restore {backup} --overwrite --delete-others --accept-loss"));
    assert_eq!(cluster.run(&create)["homes"], homes);
    assert_eq!(text(&old[0], "gold").await.unwrap(), "1");
    assert_eq!(text(&young[0], "gold").await, None);

    cluster.run_to_last("cluster drain zone:z1");
    cluster.run_to_last("cluster remove zone:z1");
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let outside = cluster.client().await;
    put_all(&cells(&outside, "cell/later"), "3").await;
    assert_eq!(names(&cluster.run("ls map")["entries"]).len(), 12);
    until_whole(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyspace_that_is_dropped_can_come_back_with_other_homes() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run(&format!("{CREATE} --result-ttl 1s"));
    let all = cells(&cluster.client().await, "cell/");
    put_all(&all, "1").await;
    cluster.run("keyspace drop map --confirm map");
    cluster.run("keyspace create map --home cell/=z2");
    assert_eq!(text(&all[0], "gold").await, None);
    assert!(all[1].put("gold", "2").await.unwrap().version > 2);
    assert_eq!(names(&cluster.run("ls map")["entries"]), ["cell/1"]);
    until_whole(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_with_no_names_outlasts_disks_that_are_lost_as_soon_as_the_check_passes() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run(CREATE);
    for node in cluster.zone("z1") {
        until_whole(&cluster);
        cluster.kill(node).unwrap();
        std::fs::remove_dir_all(cluster.data_folder(node)).unwrap();
        cluster.start(node).unwrap();
    }
    until_whole(&cluster);
    put_all(&cells(&cluster.client().await, "cell/new"), "1").await;
}

/// A node of `871cc16f` would create the keyspace without them.
#[test]
fn homes_are_refused_before_a_node_could_ignore_them() {
    let cluster = TestCluster::create(grid(2), &[]);
    for node in cluster.nodes() {
        cluster.start_with(*node, &["--pretend-level", "3"]).unwrap();
    }
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.refused(CREATE, "homes need level 4");
    cluster.run("keyspace create plain");
    cluster.until_logged_by_any("create keyspace plain");
    assert!(cluster.nodes().iter().all(|it| !cluster.log(*it).contains("create keyspace map")));
}
