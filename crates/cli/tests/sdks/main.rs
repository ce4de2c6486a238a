//! The conformance suite, which `docs/internals/sdk-conformance.md` describes. Every SDK runs against real
//! processes, under kills, pauses, cuts, moves, lost replies and late requests. Each one's history must
//! pass the checker, and the items that they trade be conserved.
//!
//! `SDKS=rust,go` picks some SDKs, `SDK_ROUNDS` makes the run longer, and `SDK_SEED` picks other faults.

mod bad_text;
mod balancer;
mod bank;
mod cut_site;
mod deciders;
mod faults;
mod history;
mod market;
mod nearby;
mod new_site;
mod players;
mod relay;
mod repeats;
mod rolling;
mod seeds;
mod slow;
mod timers;
mod transfers;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edgeward_client::{Builder, Client};
use edgeward_lab::sdks::Driver;
use edgeward_link::Rules;
use edgeward_local::{Cluster, Spec, loopback_addresses};
use edgeward_topology::{Topology, TopologyFile};
use futures_util::future::{join_all, try_join_all};
use rand::prelude::*;
use tokio::sync::RwLock;

use crate::history::History;
use crate::market::Market;
use crate::relay::Relays;

/// Each but the first has an executable `sdk/NAME/driver`.
const SDKS: &str = "rust,go,typescript,csharp,python";
const BINARY: &str = env!("CARGO_BIN_EXE_edgeward");
const CLIENT_SITES: [&str; 2] = ["z0-s0", "z1-s1"];
/// Only a cluster that never recovers takes this long, for each round.
const PATIENCE: Duration = Duration::from_secs(120);

/// The load of `rolling` comes whether or not its nodes keep up, and they rightly refuse it if they lack
/// the CPU. So the tests that start many more processes take turns with it.
static CORES: RwLock<()> = RwLock::const_new(());

/// The time of faults.
struct Storm {
    seed: u64,
    is_over: AtomicBool,
}

impl Storm {
    fn rages(&self) -> bool {
        !self.is_over.load(Ordering::Relaxed)
    }

    fn rng(&self, whose: impl Hash) -> StdRng {
        let mut hasher = DefaultHasher::new();
        (self.seed, whose).hash(&mut hasher);
        StdRng::seed_from_u64(hasher.finish())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn histories_are_correct_and_items_are_conserved() -> Result<()> {
    let setting = |name, usual| std::env::var(name).map_or(Ok(usual), |text| text.parse::<u64>());
    let (rounds, seed) = (setting("SDK_ROUNDS", 2)?, setting("SDK_SEED", 1)?);
    let folder = tempfile::tempdir()?;
    let cluster = start_cluster(folder.path(), 3)?;
    let relays = Relays::start(cluster.topology()).await?;
    let sdks = start_drivers(&cluster, &relays.addresses).await?;
    let run = async {
        let inspector = builder(&cluster)?.site(CLIENT_SITES[0]).connect().await?;
        let market = Market::open(sdks.clone(), inspector).await?;
        let histories = join_all(sdks.iter().cloned().map(History::begin)).await;
        let storm = Storm { seed, is_over: AtomicBool::new(false) };
        let faults = async {
            let cluster = Arc::clone(&cluster);
            let inflict = move || faults::inflict(&cluster, &relays, rounds, seed).map(|()| relays);
            let relays = tokio::task::spawn_blocking(inflict).await;
            storm.is_over.store(true, Ordering::Relaxed);
            relays.expect("it does not panic").expect("faults can be injected")
        };
        let histories = join_all(histories.into_iter().map(|history| history.run(&storm)));
        tokio::join!(faults, histories, market.run(&storm), bank::run(&sdks, &storm));
        anyhow::Ok(())
    };
    let finished = tokio::time::timeout(PATIENCE * rounds as u32, run).await;
    check_no_crash(&cluster)?;
    finished.context("a write, a watch or a transfer never finished after the faults")?
}

/// Each zone has three sites of one node.
fn start_cluster(folder: &Path, zones: usize) -> Result<Arc<Cluster>> {
    start_cluster_with(folder, zones, &[])
}

fn start_cluster_with(folder: &Path, zones: usize, node_args: &[&str]) -> Result<Arc<Cluster>> {
    let node_args = node_args.iter().map(|it| it.to_string()).collect();
    let file = TopologyFile::grid([zones, 3, 1], |_, _| 20, loopback_addresses());
    let spec = Spec::new(BINARY, folder, Topology::new(file)?);
    let cluster = Cluster::create(Spec { rules: Some(Rules::default()), node_args, ..spec })?;
    cluster.start_all()?;
    cluster.wait_ready(PATIENCE)?;
    Ok(Arc::new(cluster))
}

async fn start_drivers(
    cluster: &Cluster,
    routes: &BTreeMap<String, String>,
) -> Result<Vec<Arc<Driver>>> {
    let start = async |name: String| {
        let command = driver_command(&name);
        Driver::start(&name, command, cluster, routes, &CLIENT_SITES).await.map(Arc::new)
    };
    try_join_all(sdk_names().into_iter().map(start)).await
}

fn sdk_names() -> Vec<String> {
    std::env::var("SDKS").unwrap_or(SDKS.into()).split(',').map(str::to_owned).collect()
}

fn driver_command(name: &str) -> Command {
    if name != "rust" {
        return Command::new(format!("{}/../../sdk/{name}/driver", env!("CARGO_MANIFEST_DIR")));
    }
    let mut command = Command::new(BINARY);
    command.args(["lab", "driver"]);
    command
}

fn check_no_crash(cluster: &Cluster) -> Result<()> {
    if let Some((node, status)) = cluster.exits().first() {
        bail!("{node} crashed ({status}):\n{}", cluster.log_tail(*node));
    }
    Ok(())
}

fn builder(cluster: &Cluster) -> Result<Builder> {
    let seeds = cluster.topology().nodes().map(|node| node.client_address.clone());
    let builder = Client::builder(seeds).timeout(Duration::from_secs(30));
    Ok(builder.token(cluster.token()?).ca_pem(std::fs::read(cluster.ca_path())?))
}

/// Mostly one in a zone that has clients.
fn any_site(rng: &mut StdRng) -> String {
    format!("z{}-s{}", rng.random_range(0..5) / 2, rng.random_range(0..3))
}
