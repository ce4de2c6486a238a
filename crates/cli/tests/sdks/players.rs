//! Each SDK with a player's token: it holds one socket, and takes its watch along when that node dies.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use edgeward_lab::sdks::{Driver, Order, Task};
use edgeward_local::Cluster;
use edgeward_topology::NodeId;
use tokio::time::{Duration, sleep, timeout};

use crate::{CLIENT_SITES, PATIENCE};

const SITE: &str = CLIENT_SITES[0];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn players_hold_one_socket_each_and_their_watches_outlive_its_node() -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let cluster = crate::start_cluster(folder.path(), 1)?;
    let addresses = cluster.topology().nodes().map(|node| node.client_address.clone());
    let direct = addresses.map(|address| (address.clone(), address)).collect();
    let mut players = Vec::new();
    for name in crate::sdk_names() {
        let (driver, mut command) = (crate::driver_command(&name), Command::new("env"));
        command.arg(format!("EDGEWARD_TOKEN={}", crate::slow::player_token(&cluster, &name)?));
        command.arg(driver.get_program()).args(driver.get_args());
        let sdk = Driver::start(&name, command, &cluster, &direct, &[SITE]).await?;
        let order = Order::new(SITE, ("local".into(), "bag".into()), 3_600_000, Task::Watch);
        let mut updates = sdk.order(order);
        let mark = updates.recv().await.context("it crashed")?;
        ensure!(mark.failure.is_none(), "{name}'s watch did not begin: {:?}", mark.failure);
        players.push((sdk, updates));
    }
    let run = async {
        let busiest = until_sockets(&cluster, players.len()).await?;
        let bag = crate::builder(&cluster)?.site(SITE).connect().await?.partition("local", "bag");
        let mut written = Vec::new();
        for number in 0..100 {
            if number == 50 {
                cluster.kill(busiest)?;
            }
            written.push(bag.put("gold", number.to_string()).await?.version);
        }
        drop(bag);
        for (sdk, updates) in &mut players {
            let mut seen = Vec::new();
            while seen.last() < written.last() {
                let update = updates.recv().await.context("it crashed")?;
                ensure!(update.failure.is_none(), "{}: {:?}", sdk.name(), update.failure);
                seen.extend(update.changes.iter().map(|it| it.version));
            }
            ensure!(seen == written, "{} saw {seen:?}", sdk.name());
        }
        until_sockets(&cluster, players.len()).await.map(drop)
    };
    timeout(PATIENCE, run)
        .await
        .context("a player has several sockets, or its watch has stopped")?
}

/// Waits until the nodes that run have so many clients in all, and gives the one with the most.
async fn until_sockets(cluster: &Cluster, count: usize) -> Result<NodeId> {
    loop {
        let running = cluster.nodes().iter().filter(|node| cluster.pid(**node).is_some());
        let open = |node: &NodeId| {
            Some((cluster.metric(*node, "edgeward_client_connections").ok()? as usize, *node))
        };
        let open = running.map(open).collect::<Option<Vec<_>>>().unwrap_or_default();
        if open.iter().map(|it| it.0).sum::<usize>() == count {
            return Ok(open.into_iter().max().context("there is no node")?.1);
        }
        sleep(Duration::from_millis(50)).await;
    }
}
