//! An upgrade from the first level to the newest, with one binary that passes for both releases.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edgeward_client::api::FinalizeRequest;
use edgeward_client::{Client, Transaction};
use edgeward_local::Cluster;
use edgeward_topology::NodeId;

/// The flags with which a node is the release before trades.
pub(crate) const OLD_RELEASE: &[&str] = &["--pretend-level", "1"];
/// Other machines may be late with their restarts.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(600);

pub(super) fn await_can_stop(cluster: &Cluster, node: NodeId) -> Result<()> {
    let (mut command, give_up) = (cluster.operator_command(node)?, Instant::now() + PATIENCE);
    command.args(["cluster", "can-stop", &node.to_string()]);
    loop {
        let answer = command.output()?;
        if answer.status.success() {
            return Ok(());
        }
        let why = [answer.stdout, answer.stderr].concat();
        ensure!(Instant::now() < give_up, "cannot stop {node}: {}", String::from_utf8_lossy(&why));
        std::thread::sleep(PAUSE);
    }
}

/// Raises the level, which must be what lets trades in.
pub(super) fn finalize(cluster: &Cluster, node: NodeId) -> Result<()> {
    let seeds = cluster.topology().node(node).map(|it| it.client_address.clone());
    let builder = Client::builder(seeds).token(cluster.token()?).timeout(PATIENCE);
    let builder = builder.ca_pem(std::fs::read(cluster.ca_path())?);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (client, give_up) = (builder.connect().await?, Instant::now() + PATIENCE);
        let pair = ["upgraded-0", "upgraded-1"].map(|name| client.partition("local", name));
        let trade = || client.trade(pair.iter().map(|it| (it, Transaction::new().add("gold", 1))));
        ensure!(trade().await.is_err(), "a trade applied before the level was raised");
        while let Err(why) = client.cluster(None).await?.finalize(FinalizeRequest::default()).await
        {
            ensure!(Instant::now() < give_up, why);
            tokio::time::sleep(PAUSE).await;
        }
        Ok(trade().await.map(drop)?)
    })
}
