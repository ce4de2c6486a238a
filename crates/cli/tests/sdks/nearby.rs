//! Each SDK reads from nearby, is told how old the answer is, and goes on reading while the leader's zone is gone.

use std::time::Instant;

use anyhow::Result;
use edgeward_lab::sdks::{Answer, Driver, Fate, Order, Step, StepKind, Task};
use edgeward_topology::NodeId;

use crate::relay::Relays;
use crate::{CLIENT_SITES, PATIENCE};

const HOUR_MS: u32 = 3_600_000;

async fn ask(sdk: &Driver, site: usize, timeout_ms: u64, task: Task) -> Answer {
    sdk.ask(Order::new(CLIENT_SITES[site], ("local".into(), sdk.name().into()), timeout_ms, task))
        .await
}

async fn put(sdk: &Driver, number: i64) -> u64 {
    let steps = vec![Step::new(StepKind::Put, "gold".into(), number)];
    let write = Task::Write { id: None, at_least: None, steps };
    ask(sdk, 0, PATIENCE.as_millis() as u64, write).await.version
}

fn nearby(max_age_ms: Option<u32>, least_version: Option<u64>) -> Task {
    Task::Nearby { key: "gold".into(), max_age_ms, least_version }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_from_nearby_keeps_its_bounds_and_needs_no_leader() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 2)?;
    let relays = Relays::start(cluster.topology()).await?;
    let sdks = crate::start_drivers(&cluster, &relays.addresses).await?;
    let read = async |sdk: &Driver, task| {
        let answer = ask(sdk, 1, PATIENCE.as_millis() as u64, task).await;
        assert!(answer.failure.is_none(), "{}: {answer:?}", sdk.name());
        (answer.version, answer.results[0].item.value.clone(), answer.count, answer.age_ms)
    };
    for sdk in &sdks {
        let name = sdk.name();
        assert_eq!(put(sdk, 10).await, 1, "{name}");
        assert_eq!(read(sdk, nearby(Some(HOUR_MS), None)).await, (1, "10".into(), 1, 0), "{name}");
        assert_eq!(put(sdk, 20).await, 2, "{name}");
        assert_eq!(read(sdk, nearby(Some(0), None)).await, (2, "20".into(), 1, 0), "{name}");
        assert_eq!(put(sdk, 30).await, 3, "{name}");
        let (version, value, ..) = read(sdk, nearby(None, Some(3))).await;
        assert_eq!((version, &*value), (3, "30"), "{name}");
        let ahead = ask(sdk, 1, PATIENCE.as_millis() as u64, nearby(None, Some(4))).await;
        assert_eq!(ahead.failure.map(|it| it.fate), Some(Fate::Refused), "{name}");
    }

    (0..3).try_for_each(|node| cluster.kill(NodeId(node)))?;
    let killed = Instant::now();
    for sdk in &sdks {
        let strict = ask(sdk, 1, 300, nearby(Some(0), None)).await;
        assert_eq!(strict.failure.map(|it| it.fate), Some(Fate::Retry), "{}", sdk.name());
        let least_age_ms = killed.elapsed().as_millis() as u64;
        let (version, value, count, age_ms) = read(sdk, nearby(Some(HOUR_MS), Some(3))).await;
        assert_eq!((version, &*value, count), (3, "30", 1), "{}", sdk.name());
        assert!((least_age_ms..HOUR_MS.into()).contains(&age_ms), "{}: {age_ms}", sdk.name());
    }
    Ok(())
}
