//! What only a lost zone listed is named, and a feed is told of its matches' ends.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_client::api::feed_record::Event;
use edgeward_client::api::{
    FeedRecord, InspectPartitionsRequest, ListCopiedNamesRequest, edit, ends_at_ms,
};
use edgeward_client::{Feed, Partition, Reason};
use edgeward_link::{Cut, Rules};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::issued::{HOUR, issue, refusal, seen_by};
use super::{names, sorted, text};
use crate::support::{PATIENCE, TestCluster, until};

/// Waits until nodes outside `zone` have copied the entries of these partitions from the `lists`.
pub(super) async fn until_copied(
    cluster: &TestCluster,
    zone: &str,
    (keyspace, lists): (&str, Vec<Bytes>),
    wanted: &[Partition],
) {
    let (client, deadline) = (cluster.client().await, Instant::now() + PATIENCE);
    let mut missing = BTreeSet::from_iter(wanted.iter().map(|it| it.name().clone()));
    for node in cluster.nodes().iter().filter(|it| !cluster.zone(zone).contains(it)).cycle() {
        let (mut its, mut next) =
            (client.cluster(Some(node.0.into())).await.unwrap(), Some(Bytes::new()));
        while let Some(start) = next {
            let (keyspace, partitions) = (keyspace.into(), lists.clone());
            let request = ListCopiedNamesRequest { keyspace, partitions, start };
            let page = its.list_copied_names(request).await.unwrap().into_inner();
            page.names
                .iter()
                .filter(|it| !it.ended)
                .for_each(|it| _ = missing.remove(&it.partition));
            next = page.next;
        }
        if missing.is_empty() {
            break;
        }
        assert!(Instant::now() < deadline, "never copied: {missing:?}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// Of a partition whose name begins so.
async fn first_record(feed: &mut Feed, prefix: &[u8]) -> FeedRecord {
    loop {
        let records = timeout(PATIENCE, feed.next()).await.expect("none came").unwrap();
        feed.ack();
        if let Some(first) = records.into_iter().find(|it| it.partition.starts_with(prefix)) {
            return first;
        }
    }
}

/// With one home.
pub(super) fn directory(cluster: &TestCluster) -> (&'static str, Vec<Bytes>) {
    let count = cluster.topology().file().directory_partitions + 1;
    ("_system", (0..count).map(|it| format!("directory-{it}").into()).collect())
}

/// Makes partitions in z1 that no backup has, and destroys z1 once their names have left it.
async fn lose_unsaved(cluster: &TestCluster, keyspace: &str) -> Vec<Partition> {
    let inside = cluster.client_at("z1-s0").await;
    let all = Vec::from_iter((0..20).map(|it| inside.partition(keyspace, format!("cell/{it}"))));
    try_join_all(all.iter().map(|it| it.put("gold", "1").into_future())).await.unwrap();
    until_copied(cluster, "z1", directory(cluster), &all).await;
    cluster.zone("z1").into_iter().for_each(|node| cluster.kill(node).unwrap());
    all
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_is_named_although_its_entry_went_with_one_of_two_zones() {
    let cluster = TestCluster::running(2, &[]);
    let lost = lose_unsaved(&cluster, "local").await;
    let restored = cluster.run("lost restore z1 --confirm z1 --empty-if-missing");
    assert_eq!(names(&restored["restored"]), sorted(&lost));
    let again = seen_by(&cluster.client().await, &lost[0]);
    assert_eq!(text(&again, "gold").await, None);
    assert!(again.put("gold", "2").await.unwrap().version > 1);
    until("the copies go, since one zone is left", || {
        let files = |node| std::fs::read_dir(cluster.data_folder(node).join("names"));
        cluster.zone("z0").into_iter().flat_map(files).flatten().count() == 0
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_is_named_if_its_entry_went_with_its_home() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create map --home cell/=z1");
    let lost = lose_unsaved(&cluster, "map").await;
    let restored = cluster.run("lost restore z1 --keyspace map --confirm z1 --empty-if-missing");
    assert_eq!(names(&restored["restored"]), sorted(&lost));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_is_told_of_every_match_that_ends_with_a_zone() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace alter local --feed index");
    let (client, far) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let short = Duration::from_secs(20);
    let (outlived, finished) =
        (issue(&far, "local", short).await, issue(&far, "local", HOUR).await);
    let backup = cluster.back_up("local", "");
    let natives =
        [outlived, finished, issue(&far, "local", HOUR).await, issue(&far, "local", short).await];
    let guests = [issue(&client, "local", HOUR).await, issue(&client, "local", short).await];
    for guest in &guests {
        guest.pin("z2-s0").await.unwrap();
        cluster.until_listed_in(guest, "z2");
    }
    natives[1].delete_partition().await.unwrap();
    until_copied(&cluster, "z2", ("local", vec!["~issued~z2".into()]), &natives).await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let ends_ms = ends_at_ms(guests[1].name()).unwrap();
    until("the short ones are over", || edgeward_backup::unix_ms() > ends_ms + 1000);

    let restore = format!("lost restore z2 --from {backup} --confirm z2");
    (0..2).for_each(|_| drop(cluster.run(&restore)));
    let all = [&natives[..], &guests].concat();
    // A copy drops the keys at a state with none, or at a deletion. The backup may bring the finished one back.
    let mut untold = BTreeSet::from_iter(all.iter().map(|it| it.name().clone()));
    let mut feed = client.feed("local", "index").zones(["z0", "z1"]);
    while !untold.is_empty() {
        let records = timeout(PATIENCE, feed.next()).await.unwrap_or_else(|_| panic!("{untold:?}"));
        for it in records.unwrap() {
            let has_ended = it.edits.iter().any(|it| it.kind() == edit::Kind::PartitionDeleted);
            if has_ended || it.event() == Event::State && it.partition == natives[1].name() {
                untold.remove(&it.partition);
            }
        }
        feed.ack();
    }
    for game in all.iter().filter(|it| it.name() != natives[1].name()) {
        assert_eq!(refusal(&seen_by(&client, game)).await, Reason::Finished);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_is_told_although_the_other_nodes_have_forgotten_matches_that_ended_at_that_time() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create game --result-ttl 3s");
    cluster.run("keyspace create other --result-ttl 3s");
    cluster.run("keyspace alter game --feed index");
    let (client, far) = (cluster.client().await, cluster.client_at("z2-s0").await);
    let (middle, short) = (cluster.client_at("z1-s0").await, Duration::from_secs(10));
    let neighbours =
        async || [issue(&client, "other", short).await, issue(&middle, "other", short).await];
    let (before, game) = (neighbours().await, issue(&far, "game", short).await);
    let others = [before, neighbours().await].concat();
    until_copied(&cluster, "z2", ("game", vec!["~issued~z2".into()]), std::slice::from_ref(&game))
        .await;
    cluster.zone("z2").into_iter().for_each(|node| cluster.kill(node).unwrap());
    let partitions = others.iter().map(|it| it.name().clone()).collect();
    let inspect =
        InspectPartitionsRequest { keyspace: "other".into(), partitions, ..Default::default() };
    for node in [cluster.zone("z0"), cluster.zone("z1")].concat() {
        let (mut its, deadline) =
            (client.cluster(Some(node.0.into())).await.unwrap(), Instant::now() + PATIENCE);
        while !its.inspect_partitions(inspect.clone()).await.unwrap().get_ref().records.is_empty() {
            assert!(Instant::now() < deadline, "{node} never forgot them");
            sleep(Duration::from_millis(200)).await;
        }
    }
    cluster.run("lost restore z2 --keyspace game --empty-if-missing --confirm z2");
    let mut feed = client.feed("game", "index");
    assert_eq!(first_record(&mut feed, game.name()).await.event(), Event::Gap);
}

/// A scan makes a new file. The pause is the cause: a small registry would keep no changes after it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_name_of_a_large_and_quiet_registry_waits_for_no_scan() {
    let cluster = TestCluster::running(3, &["--no-follow"]);
    cluster.run("keyspace alter local --feed index");
    let far = cluster.client_at("z2-s0").await;
    let copy = async |count| {
        let games = join_all((0..count).map(|_| issue(&far, "local", HOUR))).await;
        until_copied(&cluster, "z2", ("local", vec!["~issued~z2".into()]), &games).await;
    };
    let files = || {
        let folders = cluster.nodes().iter().map(|it| cluster.data_folder(*it).join("names"));
        let all = folders.flat_map(std::fs::read_dir).flatten().flatten();
        let of = |it: std::fs::DirEntry| Some((it.path(), it.metadata().ok()?.ino()));
        BTreeSet::from_iter(all.filter_map(of))
    };
    copy(300).await;
    let before = files();
    sleep(Duration::from_secs(35)).await;
    // Each waits for some follower's next question.
    for _ in 0..10 {
        copy(1).await;
    }
    assert!(!files().is_disjoint(&before), "every follower has scanned it again");
}

/// Gives the name of a match that was born while its zone was cut off, and then lost.
async fn lose_during_a_cut(cluster: &TestCluster) -> Bytes {
    cluster.run("keyspace alter local --feed index");
    let zone = cluster.zone("z2");
    let far = cluster.client_of(&zone, "z2-s0").await;
    issue(&far, "local", HOUR).await;
    let cuts = Cut::around_nodes(&zone, cluster.topology()).into();
    cluster.set_rules(&Rules { cuts, ..Rules::harmless() }).unwrap();
    zone.iter().for_each(|node| cluster.until_metric(*node, "peers_down", |it| it >= 3.0));
    let game = issue(&far, "local", HOUR).await;
    zone.into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.run("lost restore z2 --empty-if-missing --confirm z2");
    game.name().clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_gets_a_gap_for_the_matches_that_nobody_can_name() {
    let cluster = TestCluster::running(3, &[]);
    let game = lose_during_a_cut(&cluster).await;
    let client = cluster.client().await;
    let gap = first_record(&mut client.feed("local", "index"), b"~lost~z2~").await;
    assert_eq!(gap.event(), Event::Gap);
    assert_eq!(refusal(&client.partition("local", game)).await, Reason::Finished);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "its end was never told")]
async fn open_bug_a_group_is_told_of_a_match_that_was_born_during_a_cut() {
    let cluster = TestCluster::running(3, &[]);
    let (game, client) = (lose_during_a_cut(&cluster).await, cluster.client().await);
    let (mut feed, mut told) = (client.feed("local", "index"), BTreeSet::new());
    while feed.backlogs().await.unwrap().iter().any(|it| it.1.waiting_partitions > Some(0)) {
        let records = timeout(Duration::from_millis(200), feed.next()).await;
        told.extend(records.into_iter().flat_map(Result::unwrap).map(|it| it.partition));
        feed.ack();
    }
    assert!(told.contains(&game), "its end was never told");
}
