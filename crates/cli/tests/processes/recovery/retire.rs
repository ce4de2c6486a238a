//! Deleted partitions retire, and their names are used again, while clients read them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use edgeward_client::api::restore_partition_request::Replaces;
use edgeward_client::api::{DropKeyspaceRequest, RestorePartitionRequest};
use edgeward_client::{Partition, Reason, RequestId};
use edgeward_topology::NodeId;
use futures_util::future::join_all;

use super::issued::{HOUR, issue, refusal};
use super::recorders::KEY;
use super::{names, text};
use crate::clients::until_well;
use crate::history::History;
use crate::support::{PATIENCE, TestCluster};

/// Reads from both zones until the partition is gone.
async fn until_retired(history: &History, number: u32, views: &[Partition; 2]) {
    let deadline = Instant::now() + PATIENCE;
    while !views[0].locate().await.is_err_and(|it| it.reason() == Reason::NoSuchPartition) {
        assert!(Instant::now() < deadline, "it never retired");
        tokio::join!(history.get(number, &views[0], KEY), history.get(number, &views[1], KEY));
    }
}

async fn live_three_times(history: Arc<History>, number: u32, views: [Partition; 2]) {
    for life in 0..3 {
        tokio::join!(history.add(number, &views[0], KEY), history.add(number, &views[1], KEY));
        history.delete(number, &views[life % 2]).await;
        if number.is_multiple_of(2) {
            until_retired(&history, number, &views).await;
        } else {
            // The next writes come just as it retires.
            tokio::time::sleep(Duration::from_millis(1900 + 15 * u64::from(number))).await;
        }
    }
    history.delete(number, &views[0]).await;
    until_retired(&history, number, &views).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deleted_partition_leaves_only_tombstones_and_its_name_carries_on() {
    let cluster = TestCluster::running(2, &[]);
    cluster.run("keyspace create brief --result-ttl 2s");
    let clients = [cluster.client().await, cluster.client_at("z1-s0").await];
    for node in cluster.nodes() {
        while clients[0].status(node.0.into()).await.unwrap().catalog_version == 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
    let views = |number| clients.each_ref().map(|it| it.partition("brief", format!("p{number}")));
    let (once, id) = (clients[0].partition("brief", "once"), RequestId::generate());
    let put = once.put("gold", "1").request_id(id).await.unwrap();
    once.expire(Some(Duration::from_millis(1))).await.unwrap();

    let history = History::new();
    let lives = (0..16).map(|it| tokio::spawn(live_three_times(history.clone(), it, views(it))));
    let lives: Vec<_> = lives.collect();
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.kill(NodeId(0)).unwrap();
    cluster.start_and_wait();
    join_all(lives).await.into_iter().for_each(|life| life.unwrap());
    history.check(&(0..16).map(|number| views(number)[1].clone()).collect::<Vec<_>>()).await;

    until_retired(&History::new(), 0, &[once.clone(), once.clone()]).await;
    let retried = once.put("gold", "1").request_id(id).await.unwrap_err();
    assert_eq!(retried.reason(), Reason::RequestIdExpired);
    // What is left is the root and the directory's four partitions.
    for node in cluster.nodes() {
        cluster.until_metric(*node, "partitions_held", |count| count <= 5.0);
    }
    assert_eq!(once.put("gold", "2").await.unwrap().version, put.version + 2);
    assert_eq!(once.locate().await.unwrap().ballot.unwrap().generation, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyspace_is_dropped_under_writes_and_nothing_of_it_shows_in_the_next_of_its_name() {
    let cluster = TestCluster::running(3, &[]);
    cluster.run("keyspace create game --result-ttl 5s");
    let client = cluster.client().await;
    let (ada, game) = (client.partition("game", "ada"), issue(&client, "game", HOUR).await);
    let bystander = client.partition("local", "ada");
    tokio::try_join!(ada.put("gold", "1"), bystander.put("gold", "1")).unwrap();
    let half = RestorePartitionRequest {
        keyspace: "game".into(),
        partition: "half-restored".into(),
        site: "z0-s0".into(),
        replaces: Replaces::Anything.into(),
        guard: edgeward_client::api::restore_partition_request::Guard::None.into(),
        ..Default::default()
    };
    client.cluster(None).await.unwrap().restore_partition(half).await.unwrap();
    cluster.refused("keyspace drop game", "and its 3 partitions");
    cluster.refused("keyspace drop local --confirm local", "built in");
    assert_eq!(text(&ada, "gold").await.unwrap(), "1");

    let mut dropping = cluster.operator("keyspace drop game --confirm game").spawn().unwrap();
    let write = async |number: usize| {
        let it = client.partition("game", format!("writer-{number}"));
        let deadline = Instant::now() + PATIENCE;
        while !it.put("gold", "1").await.is_err_and(|it| it.reason() == Reason::NoSuchKeyspace) {
            assert!(Instant::now() < deadline, "it was never closed");
        }
    };
    join_all((0..4).map(write)).await;
    assert!(dropping.wait().unwrap().success());
    assert_eq!(cluster.run("keyspace create game --f-z 1")["f_z"], 1);
    assert_eq!(names(&cluster.run("ls game")["entries"]), [""; 0]);
    until_well(&cluster);
    assert_eq!((text(&ada, "gold").await, refusal(&game).await), (None, Reason::Finished));
    ada.put("gold", "2").await.unwrap();
    assert_eq!(ada.locate().await.unwrap().live_intents[0].data_groups.len(), 2);
    issue(&client, "game", HOUR).await;
    assert_eq!(refusal(&game).await, Reason::Finished);
    assert_eq!(text(&bystander, "gold").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_late_steps_of_a_drop_are_refused_by_a_later_keyspace() {
    let cluster = TestCluster::running(1, &[]);
    cluster.run("keyspace create game");
    let mut node = cluster.client().await.cluster(None).await.unwrap();
    let mut blank = DropKeyspaceRequest { keyspace: "game".into(), ..Default::default() };
    blank.catalog_version =
        node.drop_keyspace(blank.clone()).await.unwrap().get_ref().catalog_version;
    cluster.run("keyspace drop game --confirm game");
    cluster.run("keyspace create game");

    let close = DropKeyspaceRequest { close: true, ..blank.clone() };
    let delete = DropKeyspaceRequest { delete: vec!["ada".into()], ..blank.clone() };
    for late in [close.clone(), delete, DropKeyspaceRequest { remove: true, ..blank }] {
        let error = node.drop_keyspace(late).await.unwrap_err();
        assert!(error.message().contains("created after this drop began"), "{error}");
        node.drop_keyspace(DropKeyspaceRequest { catalog_version: 0, ..close.clone() })
            .await
            .unwrap();
    }
}
