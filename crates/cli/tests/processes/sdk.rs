//! The SDK's promises, while the nodes that it talks to fail.

use std::time::{Duration, Instant};

use edgeward_client::{Fate, Partition, Reason, Transaction};
use edgeward_topology::NodeId;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use crate::support::{PATIENCE, TestCluster, until};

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
async fn a_reader_that_watches_absent_names_creates_none_and_misses_no_first_write() {
    let cluster = TestCluster::running(1, &[]);
    let (writer, reader) = (cluster.client().await, cluster.client().await);
    let token = cluster.run("token create reader --access read");
    reader.set_token(token["secret"].as_str().unwrap()).unwrap();
    let partitions: Vec<_> =
        (0..100).map(|it| reader.partition("local", format!("m{it}"))).collect();
    let mut watches: Vec<_> = partitions.iter().map(|partition| partition.watch("")).collect();
    for opened in patiently(join_all(watches.iter_mut().map(|watch| watch.next()))).await {
        assert_eq!(opened.unwrap().through, 0);
    }
    for partition in &partitions {
        assert_eq!(partition.locate().await.unwrap_err().reason(), Reason::NoSuchPartition);
    }

    for value in ["first", "second"] {
        writer.partition("local", "m0").put("key", value).await.unwrap();
    }
    let mut versions = Vec::new();
    while versions.len() < 2 {
        let changes = patiently(watches[0].next()).await.unwrap().changes;
        versions.extend(changes.iter().map(|change| change.version));
    }
    assert_eq!(versions, [1, 2]);
    // A backup lists the directory, which now holds watch markers besides its entries.
    cluster.run("backup create local --to $OUT/backup");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_is_refused_retryably_and_nothing_refused_is_applied() {
    let cluster = TestCluster::running(1, &[]);
    let partition = cluster.client().await.partition("local", "flooded");
    partition.put("k", "v").await.unwrap();
    let leader = leader(&partition).await;
    let followers = || cluster.nodes().iter().copied().filter(|node| *node != leader);

    // With no quorum nothing drains, so the flood must meet a bound. Calls wait behind it for as long
    // as they have time, and every second one has little. A few more have too little to be let in.
    const SHORT: Duration = Duration::from_secs(3);
    const PROBE: Duration = Duration::from_millis(100);
    followers().for_each(|node| cluster.pause(node).unwrap());
    let put = |timeout| {
        partition.put("k", "v").timeout(timeout).into_future().map(move |it| (timeout, it))
    };
    let thousand = || [PATIENCE, SHORT].repeat(500).into_iter().chain([PROBE]);
    let mut flood: FuturesUnordered<_> = (0..60).flat_map(|_| thousand()).map(put).collect();
    let (mut results, mut met_bound, mut short_puts_left) = (Vec::new(), false, 60 * 500);
    let began = Instant::now();
    while let Some((timeout, result)) = flood.next().await {
        // A node may shed a put as excess, but none may be left waiting until its time runs out.
        assert!(result.is_ok() || began.elapsed() < PATIENCE - SHORT, "{result:?}");
        let result = result.map_err(|error| (error.reason(), error.fate()));
        let is_paused = short_puts_left > 0;
        met_bound |= is_paused && matches!(result, Err((Reason::Overloaded, Fate::Retry)));
        // Those that were let in time out, and the rest are refused, in whatever order.
        short_puts_left -= usize::from(timeout == SHORT);
        if is_paused && short_puts_left == 0 {
            followers().for_each(|node| cluster.resume(node).unwrap());
        }
        results.push(result.map_err(|(_, fate)| fate));
    }

    assert!(met_bound, "nothing was refused as overload while there was no quorum");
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
    // A node holds a watch for five seconds, and a starved machine may need longer to revoke. Such
    // a round is judged like any other, but proves nothing, so it does not count.
    for _ in 0..5 {
        if patiently(revoke_while_watching(&cluster, &writer)).await {
            return;
        }
    }
    panic!("the watch was never seen to wait through its revocation");
}

/// Returns whether the leader surely held the watch from before the revocation until after it.
async fn revoke_while_watching(cluster: &TestCluster, writer: &Partition) -> bool {
    let version = writer.put("key", "before").await.unwrap().version;
    let token = cluster.run("token create spy --access read");
    let spy = cluster.client_of(&[leader(writer).await], "z0-s0").await;
    spy.set_token(token["secret"].as_str().unwrap()).unwrap();
    let watcher = spy.partition("local", "secrets");
    watcher.get("key").await.unwrap();
    let resent = || spy.stats().retries + spy.stats().hedges;
    let (resent_before, calls_before) = (resent(), spy.stats().calls);
    let mut watch = watcher.watch("").after(version);
    let mut step = std::pin::pin!(watch.next());
    assert!(step.as_mut().now_or_never().is_none());
    assert_eq!(spy.stats().calls, calls_before + 1, "the watch has been sent");
    // This follows it on the client's only stream, so the watch has been let in with a good token.
    watcher.get("key").await.unwrap();

    let log = |node: &NodeId| std::fs::read_to_string(cluster.log_path(*node)).unwrap();
    let changes = |node| log(node).matches("the catalog changed").count();
    let before: Vec<_> = cluster.nodes().iter().map(|node| (node, changes(node))).collect();
    cluster.run(&format!("token revoke {}", token["id"].as_str().unwrap()));
    until("the revocation", || before.iter().all(|(node, count)| changes(node) > *count));
    assert_eq!(watcher.get("key").await.unwrap_err().reason(), Reason::TokenRevoked);
    // Replies keep their order too, so one that the node gave before that refusal would be here.
    if let Some(early) = step.as_mut().now_or_never() {
        assert!(
            early.map_or_else(|it| it.reason() == Reason::TokenRevoked, |it| it.changes.is_empty())
        );
        return false;
    }
    writer.put("key", "after").await.unwrap();
    assert_eq!(step.await.unwrap_err().reason(), Reason::TokenRevoked);
    // Had it been sent again, it might have been refused on its way in.
    resent() == resent_before && spy.stats().overloads == 0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_that_read_too_much_are_refused_and_other_writes_go_on() {
    let cluster = TestCluster::running(1, &[]);
    let partition = cluster.client().await.partition("local", "reader");
    partition.put("k", vec![7; 1 << 20]).await.unwrap();
    let count_and_read = || partition.transact(Transaction::new().add("n", 1).get("k"));
    for _ in 0..64 {
        count_and_read().await.unwrap();
    }
    let refusal = count_and_read().await.unwrap_err();
    assert_eq!((refusal.reason(), refusal.fate()), (Reason::ResultsFull, Fate::Refused));

    cluster.kill(leader(&partition).await).unwrap();
    assert_eq!(count_and_read().await.unwrap_err().reason(), Reason::ResultsFull);
    partition.transact(Transaction::new().add("n", 1).get("n")).await.unwrap();
    assert_eq!(partition.get("n").await.unwrap().item.unwrap().value, "65");
    assert_eq!(partition.locate().await.unwrap().result_bytes >> 20, 64);
}
