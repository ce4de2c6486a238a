//! Each SDK's transfers at the edges: ends that are gone, the largest items, copies, and stored tickets.
//!
//! The records are written and read by `docs/reference/transfers.md` alone.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_client::api::TransferRecord;
use edgeward_client::{Client, Partition, Transaction};
use edgeward_lab::sdks::{Driver, Order, Place, Task};
use futures_util::future::try_join_all;
use prost::Message;

use crate::relay::Relays;
use crate::{CLIENT_SITES, PATIENCE};

const FINISH: Task = Task::Finish { dawdle_ms: 0 };

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_item_is_lost_or_doubled_at_the_edges() -> Result<()> {
    for_each_sdk(&[], async |it| {
        it.destination_is_deleted().await.context("a deleted destination")?;
        it.destination_finishes().await.context("a finished destination")?;
        it.keyspace_is_dropped().await.context("a dropped keyspace")?;
        it.largest_item().await.context("the largest item")?;
        it.parcel_is_copied().await.context("a copy")?;
        it.ticket_is_stored().await.context("a stored ticket")
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn at_level_2_a_transfer_that_begins_can_be_finished() -> Result<()> {
    for_each_sdk(&["--pretend-level", "2"], async |it| {
        let [ada, bob] = ["ada", "bob"].map(|name| it.partition("local", name));
        let mut size = 256 << 10;
        ada.put("sword", vec![1; size]).await?;
        it.fails(&ada, whole(&bob), "262144").await?;
        while it.ask(&ada, half(&bob)).await.is_err() {
            ensure!(keys(&ada).await? == ["sword"] && size > 255 << 10, "at {size} bytes");
            size -= 16;
            ada.put("sword", vec![1; size]).await?;
        }
        it.ask(&ada, FINISH).await?;
        it.ask(&bob, whole(&ada)).await?;
        ensure!(sword(&ada).await?.len() == size && keys(&bob).await?.is_empty());
        Ok(())
    })
    .await
}

async fn for_each_sdk(node_args: &[&str], cases: impl AsyncFn(&Cases) -> Result<()>) -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster_with(folder.path(), 3, node_args)?;
    let relays = Relays::start(cluster.topology()).await?;
    let client = crate::builder(&cluster)?.timeout(PATIENCE).connect().await?;
    let run = async |sdk: Arc<Driver>| {
        let it = Cases { sdk, client: client.clone() };
        cases(&it).await.with_context(|| it.sdk.name().to_owned())
    };
    try_join_all(crate::start_drivers(&cluster, &relays.addresses).await?.into_iter().map(run))
        .await?;
    crate::check_no_crash(&cluster)
}

struct Cases {
    sdk: Arc<Driver>,
    client: Client,
}

impl Cases {
    async fn destination_is_deleted(&self) -> Result<()> {
        let [ada, bob] = self.players("deleted").await?;
        bob.put("gold", "1").await?;
        self.ask(&ada, half(&bob)).await?;
        bob.delete_partition().await?;
        self.ask(&ada, FINISH).await?;
        ensure!(sword(&bob).await? == "rare" && keys(&ada).await? == ["delivered"]);
        Ok(())
    }

    async fn destination_finishes(&self) -> Result<()> {
        let ([ada, _], game) = (self.players("finished").await?, self.game().await?);
        self.ask(&ada, half(&game)).await?;
        game.delete_partition().await?;
        ada.put("sword", "in the way").await?;
        self.fails(&ada, FINISH, "destination has finished").await?;
        ensure!(keys(&ada).await? == ["sword", "parcel"] && sword(&ada).await? == "in the way");
        ada.delete("sword").await?;
        self.fails(&ada, FINISH, "destination has finished").await?;
        self.fails(&ada, whole(&game), "finished").await?;
        ensure!(keys(&ada).await? == ["sword", "returned"] && sword(&ada).await? == "rare");
        Ok(())
    }

    async fn keyspace_is_dropped(&self) -> Result<()> {
        let [ada, _] = self.players("dropped").await?;
        let parcel = TransferRecord {
            keyspace: "event".into(),
            partition: "chest".into(),
            key: "sword".into(),
            value: "rare".into(),
            source_keyspace: "local".into(),
            source_key: "sword".into(),
            ..TransferRecord::default()
        };
        let pack = Transaction::new().delete("sword");
        ada.transact(pack.put("~transfer/held/1", parcel.encode_to_vec())).await?;
        self.fails(&ada, FINISH, "destination has finished").await?;
        ensure!(keys(&ada).await? == ["sword", "returned"] && sword(&ada).await? == "rare");
        Ok(())
    }

    /// One way it is in the decider's part, and the other way it is held.
    async fn largest_item(&self) -> Result<()> {
        let ([ada, bob], largest) = (self.players("large").await?, vec![7; 1 << 20]);
        ada.put("sword", largest.clone()).await?;
        for (from, to) in [(&ada, &bob), (&bob, &ada)] {
            self.fails(from, half(to), "1048576").await?;
            self.ask(from, whole(to)).await?;
            ensure!(sword(to).await? == largest && keys(from).await?.is_empty());
        }
        Ok(())
    }

    async fn parcel_is_copied(&self) -> Result<()> {
        let [ada, bob] = self.players("copied").await?;
        self.ask(&ada, half(&bob)).await?;
        let parcel = ada.scan("~transfer/held/").await?.items.pop().context("it has no parcel")?;
        let [ada_copy, bob_copy] =
            [&ada, &bob].map(|it| self.client.partition("regional", it.name().clone()));
        ada_copy.put(parcel.key.clone(), parcel.value.clone()).await?;
        self.ask(&ada_copy, FINISH).await?;
        ensure!(sword(&bob_copy).await? == "rare" && keys(&bob).await?.is_empty());

        // This one was bound for a keyspace that was not copied with it.
        let outward =
            TransferRecord { source_keyspace: "other".into(), ..Message::decode(parcel.value)? };
        ada_copy.put("~transfer/held/outward", outward.encode_to_vec()).await?;
        self.ask(&ada_copy, FINISH).await?;
        ensure!(sword(&ada_copy).await? == "rare" && keys(&bob).await?.is_empty());
        Ok(())
    }

    async fn ticket_is_stored(&self) -> Result<()> {
        let ([ada, bob], game) = (self.players("ticketed").await?, self.game().await?);
        let record = |other: &Partition, value: &'static str| {
            let (keyspace, partition) = (other.keyspace().into(), other.name().clone());
            let (key, value, version) = ("sword".into(), value.into(), 99);
            TransferRecord { keyspace, partition, key, value, version, ..Default::default() }
                .encode_to_vec()
        };
        bob.put("~transfer/in/travelling", record(&ada, "")).await?;
        ada.put("~transfer/out/travelling", record(&bob, "old")).await?;
        bob.put("~transfer/in/unused", record(&ada, "")).await?;
        // Whoever has read this one's parcel can still deliver it.
        bob.put("~transfer/in/prize", record(&game, "")).await?;
        game.delete_partition().await?;
        ensure!(self.ask(&bob, Task::Sweep).await? == 1);
        ensure!(self.ask(&ada, FINISH).await? == 1 && sword(&bob).await? == "old");
        ensure!(keys(&bob).await? == ["sword", "~transfer/in/prize"]);

        // Its finisher crashed before it deleted the parcel.
        ada.put("~transfer/out/travelling", record(&bob, "old")).await?;
        bob.delete("sword").await?;
        self.ask(&ada, FINISH).await?;
        ensure!(keys(&ada).await? == ["sword"] && keys(&bob).await? == ["~transfer/in/prize"]);
        Ok(())
    }

    fn partition(&self, keyspace: &str, name: &str) -> Partition {
        self.client.partition(keyspace, format!("{}-{name}", self.sdk.name()))
    }

    /// The first has a sword.
    async fn players(&self, case: &str) -> Result<[Partition; 2]> {
        let both = ["ada", "bob"].map(|it| self.partition("local", &format!("{case}-{it}")));
        both[0].put("sword", "rare").await?;
        Ok(both)
    }

    async fn game(&self) -> Result<Partition> {
        let first = Transaction::new().put("turn", "1");
        Ok(self.client.issue("local", Duration::from_secs(3600), first).await?.partition)
    }

    async fn ask(&self, at: &Partition, task: Task) -> Result<u64> {
        let order = Order::new(CLIENT_SITES[0], place(at), PATIENCE.as_millis() as u64, task);
        let answer = self.sdk.ask(order).await;
        ensure!(answer.failure.is_none(), "{:?}", answer.failure);
        Ok(answer.count)
    }

    async fn fails(&self, at: &Partition, task: Task, saying: &str) -> Result<()> {
        let answer = self.ask(at, task.clone()).await;
        ensure!(
            answer.as_ref().is_err_and(|it| it.to_string().contains(saying)),
            "{task:?}: {answer:?}"
        );
        Ok(())
    }
}

fn place(partition: &Partition) -> Place {
    (partition.keyspace().into(), partition.name().escape_ascii().to_string())
}

fn whole(to: &Partition) -> Task {
    Task::Transfer { key: "sword".into(), to: place(to) }
}

fn half(to: &Partition) -> Task {
    Task::Begin { key: "sword".into(), to: place(to) }
}

async fn sword(partition: &Partition) -> Result<Bytes> {
    Ok(partition
        .get("sword")
        .await?
        .item
        .with_context(|| format!("{partition:?} has no sword"))?
        .value)
}

/// A parcel is called that, and a receipt by what it says.
async fn keys(partition: &Partition) -> Result<Vec<String>> {
    let items = partition.scan("").await?.items.into_iter();
    let names = items.map(|it| match &it.key {
        key if key.starts_with(b"~transfer/held/") => "parcel".into(),
        key if key.starts_with(b"~transfer/done/") && it.expires_at_ms.is_some() => it.value,
        key => key.clone(),
    });
    Ok(names.map(|it| it.escape_ascii().to_string()).collect())
}
