//! Each SDK sets a timer, is given it no sooner than it is due, and acknowledges it with its reward.

use std::time::{Duration, Instant};

use anyhow::Result;
use edgeward_lab::sdks::{Fate, Order, Step, StepKind, Task};

use crate::relay::Relays;
use crate::{CLIENT_SITES, PATIENCE};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_timer_comes_when_it_is_due_and_goes_with_its_reward() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 2)?;
    let relays = Relays::start(cluster.topology()).await?;
    for sdk in crate::start_drivers(&cluster, &relays.addresses).await? {
        let (name, queue) =
            (sdk.name(), format!("for-{}", sdk.name().to_lowercase().replace('#', "")));
        let ask = |site: usize, task| {
            let at = ("local".into(), name.into());
            sdk.ask(Order::new(CLIENT_SITES[site], at, PATIENCE.as_millis() as u64, task))
        };
        let set = |queue: &str| {
            let steps = vec![Step::new(StepKind::Enqueue, queue.into(), 700)];
            ask(0, Task::Write { id: None, at_least: None, steps })
        };
        let began = Instant::now();
        assert_eq!(set(&queue).await.version, 1, "{name}");
        let paid = ask(1, Task::Work { key: queue.clone() }).await;
        assert_eq!((paid.next.as_ref(), paid.version), (Some(&queue), 2), "{name}: {paid:?}");
        let has_workers = !name.to_lowercase().starts_with('c');
        assert!(!has_workers || began.elapsed() > Duration::from_millis(650), "{name}");
        let left = ask(0, Task::Scan { key: String::new(), page_length: 10 }).await.items;
        assert_eq!(
            Vec::from_iter(left.iter().map(|it| (&*it.key, &*it.value))),
            [("paid", "1")],
            "{name}"
        );
        assert_eq!(set("No/name").await.failure.map(|it| it.fate), Some(Fate::Refused), "{name}");
    }
    Ok(())
}
