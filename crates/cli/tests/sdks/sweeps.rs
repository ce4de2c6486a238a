//! A sweep of tickets destroys no item.

use std::time::Duration;

use anyhow::Result;
use edgeward_client::Transaction;
use edgeward_lab::sdks::{Order, Task};

use crate::relay::Relays;
use crate::{CLIENT_SITES, PATIENCE};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_item_that_left_a_match_before_its_end_arrives_after_a_sweep() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 2)?;
    let relays = Relays::start(cluster.topology()).await?;
    let (client, mut lost) =
        (crate::builder(&cluster)?.timeout(PATIENCE).connect().await?, Vec::new());
    for sdk in crate::start_drivers(&cluster, &relays.addresses).await? {
        let first = Transaction::new().put("prize", "sword");
        let game = client.issue("local", Duration::from_secs(3600), first).await?.partition;
        let (prize, winner) =
            (game.get("prize").await?.item, client.partition("local", sdk.name().to_owned()));
        let transfer = game.begin_transfer(prize.expect("it was put"), &winner, "prize").await?;
        game.delete_partition().await?;

        let (at, timeout_ms) = (("local".into(), sdk.name().into()), PATIENCE.as_millis() as u64);
        let swept = sdk.ask(Order::new(CLIENT_SITES[0], at, timeout_ms, Task::Sweep)).await;
        assert!(swept.failure.is_none(), "{}: {swept:?}", sdk.name());
        transfer.finish().await?;
        lost.extend(winner.get("prize").await?.item.is_none().then(|| sdk.name().to_owned()));
    }
    assert!(lost.is_empty(), "the sweeps of {lost:?} destroyed the item");
    Ok(())
}
