//! Text that protobuf cannot carry fails its own call, and no other.

use anyhow::{Context, Result};
use edgeward_lab::sdks::{Fate, Order, Task};

use crate::{CLIENT_SITES, PATIENCE};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn text_that_is_not_unicode_is_refused_and_ends_no_watch() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 2)?;
    let addresses = cluster.topology().nodes().map(|node| node.client_address.clone());
    let sdks =
        crate::start_drivers(&cluster, &addresses.map(|it| (it.clone(), it)).collect()).await?;
    let writer = crate::builder(&cluster)?.connect().await?;
    let order = |name: &str, task| {
        Order::new(
            CLIENT_SITES[0],
            ("local".into(), name.into()),
            PATIENCE.as_millis() as u64,
            task,
        )
    };
    writer.partition("local", "other").put("k", "v").await?;
    for sdk in &sdks {
        let (name, watched) = (sdk.name(), writer.partition("local", sdk.name().to_owned()));
        let mut updates = sdk.order(order(name, Task::Watch));
        updates.recv().await.context("it crashed")?;

        let failure = sdk.ask(order("other", Task::Garble)).await.failure.context("it moved")?;
        // A node that has not heard of a site says so only once the root has confirmed it.
        assert_ne!(failure.fate, Fate::Unknown, "{name}: {failure:?}");

        let version = watched.put("k", "v").await?.version;
        loop {
            let update = updates.recv().await.context("it crashed")?;
            assert!(update.failure.is_none(), "{name}'s watch ended: {:?}", update.failure);
            if update.version >= version {
                break;
            }
        }
    }
    crate::check_no_crash(&cluster)
}
