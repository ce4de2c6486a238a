//! The SDK's promises, while the nodes that it talks to fail.

use edgeward_client::{Fate, Partition, Reason, Transaction};
use edgeward_topology::NodeId;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use crate::support::{PATIENCE, TestCluster};

async fn leader(partition: &Partition) -> NodeId {
    NodeId(partition.locate().await.unwrap().leader as u16)
}

async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("it should have finished long ago")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_and_a_watch_outlive_a_pause_a_move_and_a_kill() {
    const ROUND: usize = 300;
    let cluster = TestCluster::running(2, &[]);
    let counter = cluster.client().await.partition("local", "counter");
    counter.put("n", "0").await.unwrap();
    let mut watch = counter.watch("");
    assert_eq!(watch.restart().await.unwrap().version, 1);
    let watcher = tokio::spawn(async move {
        let mut values = Vec::new();
        while values.len() < 3 * ROUND {
            let changes = watch.next().await.unwrap().changes;
            values.extend(changes.into_iter().map(|change| change.edits[0].value.clone()));
        }
        values
    });

    let add = |_| counter.transact(Transaction::new().add("n", 1)).into_future();
    let round = || join_all((0..ROUND).map(add));
    let (victim, writes) = (leader(&counter).await, round());
    cluster.pause(victim).unwrap();
    let mut results = writes.await;
    cluster.resume(victim).unwrap();

    let writes = round();
    counter.pin("z1-s0").await.unwrap();
    results.extend(writes.await);

    let (victim, writes) = (leader(&counter).await, round());
    cluster.kill(victim).unwrap();
    results.extend(writes.await);

    let mut versions: Vec<_> = results.into_iter().map(|result| result.unwrap().version).collect();
    versions.sort_unstable();
    assert_eq!(versions, (2..).take(3 * ROUND).collect::<Vec<_>>());
    let expected: Vec<_> = (1..=3 * ROUND).map(|sum| sum.to_string()).collect();
    assert_eq!(patiently(watcher).await.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_is_refused_retryably_and_nothing_refused_is_applied() {
    let cluster = TestCluster::running(1, &[]);
    let partition = cluster.client().await.partition("local", "flooded");
    partition.put("k", "v").await.unwrap();
    let leader = leader(&partition).await;
    let followers = || cluster.nodes().iter().copied().filter(|node| *node != leader);

    // With no quorum nothing drains, so the flood must meet a bound.
    followers().for_each(|node| cluster.pause(node).unwrap());
    let put = |_| partition.put("k", "v").into_future();
    let mut flood: FuturesUnordered<_> = (0..60_000).map(put).collect();
    let mut results = Vec::new();
    while let Some(result) = flood.next().await {
        if results.is_empty() {
            assert_eq!(result.as_ref().unwrap_err().reason(), Reason::Overloaded);
            followers().for_each(|node| cluster.resume(node).unwrap());
        }
        results.push(result.map_err(|error| error.fate()));
    }

    let saved = results.iter().flatten().count() as u64;
    let unknown = results.iter().filter(|result| **result == Err(Fate::Unknown)).count() as u64;
    assert!(!results.contains(&Err(Fate::Refused)));
    let applied = partition.put("k", "v").await.unwrap().version - 2;
    assert!((saved..=saved + unknown).contains(&applied), "{applied} of {saved} and {unknown}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_watch_is_told_nothing_that_was_written_after_its_revocation() {
    let cluster = TestCluster::running(1, &[]);
    let writer = cluster.client().await.partition("local", "secrets");
    let version = writer.put("key", "before").await.unwrap().version;
    let token = cluster.run("token create spy --access read");
    let watcher = cluster.client().await.partition("local", "secrets");
    watcher.client().set_token(token["secret"].as_str().unwrap()).unwrap();
    watcher.get("key").await.unwrap();
    let mut watch = watcher.watch("").after(version);
    let watching = tokio::spawn(async move { watch.next().await });

    cluster.run(&format!("token revoke {}", token["id"].as_str().unwrap()));
    for node in cluster.nodes() {
        cluster.until_logged(*node, "the catalog changed");
    }
    assert_eq!(watcher.get("key").await.unwrap_err().reason(), Reason::TokenRevoked);
    writer.put("key", "after").await.unwrap();
    assert_eq!(patiently(watching).await.unwrap().unwrap_err().reason(), Reason::TokenRevoked);
}
