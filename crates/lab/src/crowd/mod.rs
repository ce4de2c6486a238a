//! A crowd of players at the first node, on top of the load, and the raid that some of them watch.
//!
//! An SDK for each would not fit the machine, so `player` speaks the protocol itself. Every raider
//! must be given every write of the raid, in order and once, through the loss of its node too.

mod player;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, mem, thread};

use anyhow::{Context, Result, ensure};
use edgeward_api::Access;
use edgeward_client::{Client, Partition};
use edgeward_link::now_us;
use edgeward_local::Cluster;
use edgeward_token::Signer;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, NamedGroup, RootCertStore, crypto};

use self::player::Player;
use crate::plan::Plan;
use crate::tally::{Measure, Tally, Worst};
use crate::{machine, scenario};

const KEYSPACE: &str = "local";
const RAID: &str = "crowd/raid";
const VALUE_BYTES: usize = 200;
/// The crowd gathers at this pace, which is not measured.
const ARRIVALS_PER_S: u32 = 3000;
const PATIENCE: Duration = Duration::from_secs(60);
/// The allocator gives back what has been free for 3 s.
const SETTLING: Duration = Duration::from_secs(5);

pub(crate) struct Crowd {
    runtime: Runtime,
    shared: Arc<Shared>,
    size: scenario::Crowd,
    raid: Partition,
    /// The first node's memory before anybody came.
    empty_rss_bytes: u64,
    writer: Option<JoinHandle<Result<u64>>>,
}

/// What all players share.
struct Shared {
    /// The first is where all begin.
    addresses: Vec<String>,
    site: String,
    tls: TlsConnector,
    /// How many have a stream, and have had a reply to each of their watches on it.
    watching: AtomicU32,
    /// The number of the last write that each raider has been given.
    seen: Vec<AtomicU64>,
    /// The deliveries of the writes that are due in this time are measured. It is by [`now_us`].
    steady_us: [AtomicU64; 2],
    /// When the first player lost its stream, and how many have had another since.
    lost_us: AtomicU64,
    returned: AtomicU32,
    /// Each player uses one, so that they seldom wait for each other.
    tallies: [Mutex<Tally>; 64],
}

impl Crowd {
    /// Creates the players' partitions, and returns once all are watching. `cores` are the load's.
    pub(crate) fn gather(
        size: scenario::Crowd,
        cluster: &Cluster,
        cores: Vec<usize>,
    ) -> Result<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let players = u64::from(size.players).min(files / 10 * 9) as u32;
        let size = scenario::Crowd { players, raiders: size.raiders.min(players), ..size };
        let mut runtime = Builder::new_multi_thread();
        if !cores.is_empty() {
            runtime.worker_threads(cores.len());
        }
        let pin = move || machine::pin_thread(&cores).expect("they are this process's");
        let runtime = runtime.thread_name("crowd").on_thread_start(pin).enable_all().build()?;
        let shared = Arc::new(Shared::new(cluster, size.raiders)?);
        let builder = Client::builder(&shared.addresses).site(&shared.site).timeout(PATIENCE);
        let builder = builder.token(cluster.token()?).ca_pem(fs::read(cluster.ca_path())?);
        let server = runtime.block_on(builder.connect())?;
        let names = (0..players).map(player::own_partition).chain([RAID.into()]);
        let create = |name| server.partition(KEYSPACE, name).put("born", "1").into_future();
        let creations = stream::iter(names).map(create).buffer_unordered(256);
        runtime.block_on(creations.try_for_each(async |_| Ok(())))?;
        thread::sleep(SETTLING);
        let (raid, empty_rss_bytes) = (server.partition(KEYSPACE, RAID), rss_bytes(cluster)?);
        let signer = Signer::from_pem(&fs::read_to_string(cluster.secrets().signing_key_path())?)?;
        let began = Instant::now();
        for number in 0..players {
            let player = Player::new(number, token(&signer, number)?, Arc::clone(&shared));
            let due = Duration::from_secs(number.into()) / ARRIVALS_PER_S;
            thread::sleep(due.saturating_sub(began.elapsed()));
            runtime.spawn(player.run());
        }
        let has_gathered = wait_until(|| shared.watching.load(Relaxed) == players);
        ensure!(has_gathered, "only {:?} of {players} players got in", shared.watching);
        ensure!(
            shared.lost_us.load(Relaxed) == u64::MAX,
            "a player lost its stream as the crowd gathered"
        );
        Ok(Self { runtime, shared, size, raid, empty_rss_bytes, writer: None })
    }

    /// Has the raid written to for the whole run, which begins so long from now.
    pub(crate) fn begin(&mut self, plan: &Plan, cluster: &Cluster, wait: Duration) {
        let origin_us = now_us() + wait.as_micros() as u64;
        let [from_us, until_us] = [plan.steady.start, plan.steady.end].map(|it| origin_us + it);
        self.shared.steady_us[0].store(from_us, Relaxed);
        self.shared.steady_us[1].store(until_us, Relaxed);
        let gap_us = 1_000_000 / self.size.raid_writes_per_s.max(1) as usize;
        let dues = (origin_us..origin_us + plan.measured.end).step_by(gap_us);
        let (raid, shared) = (self.raid.clone(), Arc::clone(&self.shared));
        let (pid, empty_bytes, players) =
            (first_pid(cluster), self.empty_rss_bytes, self.size.players);
        self.writer = Some(self.runtime.spawn(async move {
            let mut written = 0_u64;
            for due_us in dues {
                tokio::time::sleep(Duration::from_micros(due_us.saturating_sub(now_us()))).await;
                written += 1;
                let mut value = [written, due_us].map(u64::to_le_bytes).concat();
                value.resize(VALUE_BYTES, 0);
                raid.put("boss", value).await?;
                let usage = pid.filter(|_| shared.is_steady(due_us)).and_then(machine::usage);
                let bytes = usage.map_or(0, |it| it.rss_bytes.saturating_sub(empty_bytes));
                shared.tally(0).note_worst(Worst::RssBytesPerPlayer, bytes / u64::from(players));
            }
            Ok(written)
        }));
    }

    /// Waits for those who lag, and sends everybody away.
    pub(crate) fn disperse(mut self) -> Result<Tally> {
        let writer = self.writer.take().context("the raid has not begun")?;
        let (written, shared) = (self.runtime.block_on(writer)??, &self.shared);
        let lagging = || shared.seen.iter().filter(|it| it.load(Relaxed) < written).count();
        wait_until(|| lagging() == 0 && shared.watching.load(Relaxed) == self.size.players);
        let tallies = (0..shared.tallies.len() as u32).map(|it| mem::take(&mut *shared.tally(it)));
        let mut tally = tallies.fold(Tally::default(), Tally::merge);
        if lagging() > 0 {
            tally.complain(format!("{} raiders were never given the raid's last write", lagging()));
        }
        if shared.lost_us.load(Relaxed) != u64::MAX {
            (shared.returned.load(Relaxed)..self.size.players)
                .for_each(|_| tally.time(Measure::Reconnect, None));
        }
        tally.note_worst(Worst::Players, self.size.players.into());
        Ok(tally)
    }
}

impl Shared {
    fn new(cluster: &Cluster, raiders: u32) -> Result<Self> {
        let topology = cluster.topology();
        Ok(Self {
            addresses: topology.nodes().map(|node| node.client_address.clone()).collect(),
            site: topology.sites()[0].name.clone(),
            tls: connector(cluster)?,
            watching: 0.into(),
            seen: (0..raiders).map(|_| 0.into()).collect(),
            steady_us: Default::default(),
            lost_us: u64::MAX.into(),
            returned: 0.into(),
            tallies: std::array::from_fn(|_| Mutex::default()),
        })
    }

    fn is_steady(&self, at_us: u64) -> bool {
        (self.steady_us[0].load(Relaxed)..self.steady_us[1].load(Relaxed)).contains(&at_us)
    }

    fn tally(&self, player: u32) -> MutexGuard<'_, Tally> {
        self.tallies[player as usize % self.tallies.len()].lock().expect("no holder panics")
    }
}

fn connector(cluster: &Cluster) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.ca_path())?)?;
    #[allow(deprecated, reason = "it is the one that the SDK and the nodes use")]
    let mut provider = crypto::ring::default_provider();
    // As in browsers.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?;
    let mut config = config.with_root_certificates(roots).with_no_client_auth();
    // No player has been to the other nodes, so none has a session to resume.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// It has the default rate.
fn token(signer: &Signer, player: u32) -> Result<String> {
    let mut rule = edgeward_token::whole_keyspaces(Access::Read, &[KEYSPACE]);
    rule.partitions = vec![player::own_partition(player), RAID.into()];
    rule.partition_prefixes.clear();
    let grant = edgeward_api::Grant { rules: vec![rule], ..Default::default() };
    let expiry = SystemTime::now() + Duration::from_secs(24 * 3600);
    Ok(signer.sign(&format!("player-{player}"), &grant, expiry)?.secret)
}

fn first_pid(cluster: &Cluster) -> Option<u32> {
    cluster.pid(*cluster.nodes().first()?)
}

fn rss_bytes(cluster: &Cluster) -> Result<u64> {
    Ok(first_pid(cluster).and_then(machine::usage).context("the first node has gone")?.rss_bytes)
}

fn wait_until(condition: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !condition() && began.elapsed() < PATIENCE {
        thread::sleep(Duration::from_millis(50));
    }
    condition()
}
