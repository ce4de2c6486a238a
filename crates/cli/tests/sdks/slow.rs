//! Each SDK on a phone's link, on a link that takes no bytes at all, and with a player's rate. The
//! deadlines are far longer than the work takes, since an SDK that gets these wrong never finishes it.

use std::collections::BTreeMap;
use std::io;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edgeward_client::Transaction;
use edgeward_lab::sdks::{Answer, Driver, Order, Step, StepKind, Task};
use edgeward_local::Cluster;
use futures_util::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{BINARY, CLIENT_SITES, PATIENCE};

const SITE: &str = CLIENT_SITES[0];
const PACKET_BYTES: usize = 1460;
/// In bytes a second. The slow rates are 2 Mbit/s and 0.8 Mbit/s.
const FAST: u64 = u64::MAX;
const SLOW_UP: u64 = 250_000;
const SLOW_DOWN: u64 = 100_000;
const MEGABYTE: usize = 1_000_000;

/// One direction of a client's link, which all its connections share.
struct Wire {
    rate: watch::Sender<u64>,
    free_at: Mutex<Instant>,
}

/// An SDK behind a link of its own.
struct Phone {
    sdk: Driver,
    up: Arc<Wire>,
    down: Arc<Wire>,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_and_watches_cross_a_slow_link_and_end_in_time_on_a_blocked_one() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 1)?;
    let writer = crate::builder(&cluster)?.site(SITE).connect().await?;
    let check = async |name: String| {
        let phone = Phone::start(&name, &cluster).await?;
        let steps = async {
            phone.uploads().await.context("uploading")?;
            phone.downloads(&writer).await.context("downloading")?;
            phone.is_blocked().await.context("blocked")
        };
        steps.await.with_context(|| name.clone())
    };
    try_join_all(crate::sdk_names().into_iter().map(check)).await?;
    crate::check_no_crash(&cluster)
}

/// The first page costs more of the rate than any driver's timeout allows a call to wait.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_waits_out_a_players_rate() -> Result<()> {
    const KEYS: u64 = 1100;
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 1)?;
    let bag = crate::builder(&cluster)?.site(SITE).connect().await?.partition("local", "bag");
    for hundred in 0..KEYS / 100 {
        let put = |all: Transaction, at| all.put(format!("{hundred}/{at}"), vec![b'0'; 1700]);
        bag.transact((0..100).fold(Transaction::new(), put)).await?;
    }
    let addresses = cluster.topology().nodes().map(|node| node.client_address.clone());
    let direct = addresses.map(|address| (address.clone(), address)).collect();
    let check = async |name: String| {
        let (driver, mut command) = (crate::driver_command(&name), Command::new("env"));
        command.arg(format!("EDGEWARD_TOKEN={}", player_token(&cluster, &name)?));
        command.arg(driver.get_program()).args(driver.get_args());
        let sdk = Driver::start(&name, command, &cluster, &direct, &[SITE]).await?;
        let order = Order::new(SITE, ("local".into(), "bag".into()), 5000, Task::Snapshot);
        let answer = timeout(2 * PATIENCE, sdk.ask(order)).await.context("it never ended")?;
        ensure!(answer.count == KEYS, "{name} got {} keys: {:?}", answer.count, answer.failure);
        Ok(())
    };
    try_join_all(crate::sdk_names().into_iter().map(check)).await.map(drop)
}

pub(crate) fn player_token(cluster: &Cluster, subject: &str) -> Result<String> {
    bag_token(cluster, subject, "--access read --rate 30")
}

pub(crate) fn bag_token(cluster: &Cluster, subject: &str, flags: &str) -> Result<String> {
    let node = cluster.topology().nodes().next().context("there is no node")?;
    let output = Command::new(BINARY)
        .args(["token", "create", subject])
        .args(flags.split(' '))
        .args("--keyspace local --partition bag --json".split(' '))
        .arg("--secrets")
        .arg(cluster.ca_path().parent().context("it is in a folder")?)
        .env("EDGEWARD_ADDRESS", &node.client_address)
        .env("EDGEWARD_CA", cluster.ca_path())
        .env("EDGEWARD_TOKEN", cluster.token()?)
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let token: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    Ok(token["secret"].as_str().context("it has no secret")?.into())
}

impl Phone {
    async fn start(name: &str, cluster: &Cluster) -> Result<Self> {
        let (up, down, mut routes) = (Wire::new(), Wire::new(), BTreeMap::new());
        for node in cluster.topology().nodes() {
            let socket = TcpSocket::new_v4()?;
            socket.set_recv_buffer_size(64 << 10)?;
            socket.bind("127.0.0.1:0".parse()?)?;
            let (listener, target) = (socket.listen(64)?, node.client_address.clone());
            routes.insert(target.clone(), listener.local_addr()?.to_string());
            let wires = [up.clone(), down.clone()];
            tokio::spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(relay(client, target.clone(), wires.clone()));
                }
            });
        }
        let sdk =
            Driver::start(name, crate::driver_command(name), cluster, &routes, &[SITE]).await?;
        let phone = Self { sdk, up, down };
        phone.succeed(write([("gold".into(), 1)])).await?;
        Ok(phone)
    }

    /// The put takes 4 s, which is twice as long as a node may be silent.
    async fn uploads(&self) -> Result<()> {
        self.up.rate.send_replace(SLOW_UP);
        let [large, small] = [("map", MEGABYTE), ("gold", 1)]
            .map(|(key, width)| self.succeed(write([(key.into(), width)])));
        tokio::try_join!(large, small)?;
        self.up.rate.send_replace(FAST);
        Ok(())
    }

    /// The change takes 10 s, which is longer than a step of a watch may otherwise take.
    async fn downloads(&self, writer: &edgeward_client::Client) -> Result<()> {
        let partition = writer.partition("local", self.sdk.name().to_owned());
        let mut updates = self.sdk.order(self.order(10 * PATIENCE.as_millis() as u64, Task::Watch));
        let mark = updates.recv().await.context("it crashed")?;
        ensure!(mark.failure.is_none(), "the watch did not begin: {:?}", mark.failure);
        self.down.rate.send_replace(SLOW_DOWN);
        partition.put("map", vec![b'0'; MEGABYTE]).await?;
        let version = partition.put("map", vec![b'0'; MEGABYTE * 3 / 10]).await?.version;
        let follow = async {
            let mut changes = 0;
            while let Some(update) = updates.recv().await {
                ensure!(update.failure.is_none(), "the watch ended: {:?}", update.failure);
                changes += update.changes.len();
                if update.version >= version {
                    break;
                }
            }
            Ok(changes)
        };
        let changes =
            timeout(PATIENCE, follow).await.context("the watch has silently stopped")??;
        ensure!(changes == 2, "the watch gave {changes} changes");
        self.succeed(Task::Get { key: "map".into() }).await?;
        self.down.rate.send_replace(FAST);
        Ok(())
    }

    /// The sockets take less than one of the writes, as they would from a node that is frozen.
    async fn is_blocked(&self) -> Result<()> {
        self.up.rate.send_replace(0);
        let large = || write((0..7).map(|key| (key.to_string(), MEGABYTE)));
        let tasks = [large(), large(), Task::Get { key: "gold".into() }];
        let ask = |task| timeout(PATIENCE / 2, self.sdk.ask(self.order(2000, task)));
        let answers = try_join_all(tasks.map(ask)).await.context("a call outlived its deadline")?;
        ensure!(answers.iter().all(|it| it.failure.is_some()), "a call crossed a blocked link");
        Ok(())
    }

    async fn succeed(&self, task: Task) -> Result<Answer> {
        let answer = self.sdk.ask(self.order(PATIENCE.as_millis() as u64 / 2, task)).await;
        ensure!(answer.failure.is_none(), "{:?}", answer.failure);
        Ok(answer)
    }

    fn order(&self, timeout_ms: u64, task: Task) -> Order {
        Order::new(SITE, ("local".into(), self.sdk.name().into()), timeout_ms, task)
    }
}

/// Puts each key, with a value of that many bytes.
fn write(puts: impl IntoIterator<Item = (String, usize)>) -> Task {
    let step = |(key, width)| Step { width, ..Step::new(StepKind::Put, key, 1) };
    Task::Write { id: None, at_least: None, steps: puts.into_iter().map(step).collect() }
}

async fn relay(client: TcpStream, target: String, [up, down]: [Arc<Wire>; 2]) -> io::Result<()> {
    let node = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let ((from_client, to_client), (from_node, to_node)) = (client.into_split(), node.into_split());
    tokio::select! {
        ended = up.carry(from_client, to_node) => ended,
        ended = down.carry(from_node, to_client) => ended,
    }
}

impl Wire {
    fn new() -> Arc<Self> {
        Arc::new(Self { rate: watch::Sender::new(FAST), free_at: Mutex::new(Instant::now()) })
    }

    /// The connections take turns, a packet at a time.
    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
        let (mut packet, mut rates) = ([0; PACKET_BYTES], self.rate.subscribe());
        while let size @ 1.. = from.read(&mut packet).await? {
            let rate = *rates.wait_for(|rate| *rate > 0).await.map_err(io::Error::other)?;
            if rate != FAST {
                let mut free_at = self.free_at.lock().await;
                *free_at = Instant::now().max(*free_at)
                    + Duration::from_micros(size as u64 * 1_000_000 / rate);
                sleep_until(*free_at).await;
            }
            to.write_all(&packet[..size]).await?;
        }
        Ok(())
    }
}
