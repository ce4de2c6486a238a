//! Both SDKs against real processes, under kills, pauses, cuts, moves, lost replies and late
//! requests. Each one's history must pass the checker, and the items that they trade be conserved.
//!
//! `SDK_ROUNDS` makes the run longer, and `SDK_SEED` picks other faults.

mod faults;
mod go;
mod history;
mod market;
mod orders;
mod relay;
mod rust;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use edgeward_client::{Builder, Client};
use edgeward_link::Rules;
use edgeward_local::{Cluster, Spec, loopback_addresses};
use edgeward_topology::{Topology, TopologyFile};
use rand::prelude::*;

use crate::history::History;
use crate::market::Market;
use crate::orders::Sdk;
use crate::relay::Relays;

const CLIENT_SITES: [&str; 2] = ["z0-s0", "z1-s1"];
/// Only a cluster that never recovers takes this long, for each round.
const PATIENCE: Duration = Duration::from_secs(120);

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
    let puppet = go::build(folder.path())?;
    let topology = Topology::new(TopologyFile::grid([3, 3, 1], |_, _| 20, loopback_addresses()))?;
    let spec = Spec::new(env!("CARGO_BIN_EXE_edgeward"), folder.path().join("cluster"), topology);
    let cluster = Arc::new(Cluster::create(Spec { rules: Some(Rules::default()), ..spec })?);
    cluster.start_all()?;
    cluster.wait_ready(PATIENCE)?;

    let relays = Relays::start(cluster.topology()).await?;
    let sdks: [Arc<dyn Sdk>; 2] = [
        Arc::new(rust::Rust::start(&cluster, &relays).await?),
        Arc::new(go::Go::start(&puppet, &cluster, &relays)?),
    ];
    let run = async {
        let inspector = builder(&cluster)?.site(CLIENT_SITES[0]).connect().await?;
        let market = Market::open(sdks.clone(), inspector).await?;
        let [rust, go] = sdks.map(History::begin);
        let (rust, go) = tokio::join!(rust, go);
        let storm = Storm { seed, is_over: AtomicBool::new(false) };
        let faults = async {
            let cluster = Arc::clone(&cluster);
            let inflict = move || faults::inflict(&cluster, &relays, rounds, seed).map(|()| relays);
            let relays = tokio::task::spawn_blocking(inflict).await;
            storm.is_over.store(true, Ordering::Relaxed);
            relays.expect("it does not panic").expect("faults can be injected")
        };
        tokio::join!(faults, rust.run(&storm), go.run(&storm), market.run(&storm));
        anyhow::Ok(())
    };
    let finished = tokio::time::timeout(PATIENCE * rounds as u32, run).await;
    if let Some((node, status)) = cluster.exits().first() {
        panic!("{node} crashed ({status}):\n{}", cluster.log_tail(*node));
    }
    finished.context("a write, a watch or a transfer never finished after the faults")?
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
