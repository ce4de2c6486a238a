//! Each SDK at a site whose nodes have lost their peers, while clients still reach them all.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use edgeward_lab::sdks::{Driver, Order, Step, StepKind, Task};
use edgeward_link::{Cut, Rules};
use edgeward_local::{Cluster, Spec, loopback_addresses};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use futures_util::future::try_join_all;
use tokio::time::timeout;

use crate::{BINARY, PATIENCE};

const SITES: [&str; 2] = ["z0-s0", "z0-s1"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn players_and_workers_leave_a_site_that_says_it_is_cut_off() -> Result<()> {
    outlast_a_cut(3).await
}

/// Each half has the quorums of some partitions, so no node says anything.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn players_and_workers_find_the_half_of_a_zone_that_serves_them() -> Result<()> {
    outlast_a_cut(2).await
}

async fn outlast_a_cut(sites: usize) -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let file = TopologyFile::grid([1, sites, 2], |_, _| 20, loopback_addresses());
    let spec = Spec::new(BINARY, folder.path(), Topology::new(file)?);
    let cluster = Cluster::create(Spec { rules: Some(Rules::default()), ..spec })?;
    cluster.start_all()?;
    cluster.wait_ready(PATIENCE)?;
    let addresses = cluster.topology().nodes().map(|node| node.client_address.clone());
    let direct = addresses.map(|address| (address.clone(), address)).collect();
    let start = async |name: String| {
        let (driver, mut command) = (crate::driver_command(&name), Command::new("env"));
        let token = crate::slow::bag_token(&cluster, &name, "--access write")?;
        command.arg(format!("EDGEWARD_TOKEN={token}"));
        command.arg(driver.get_program()).args(driver.get_args());
        let player = Driver::start(&name, command, &cluster, &direct, &SITES).await?;
        let server = Driver::start(&name, crate::driver_command(&name), &cluster, &direct, &SITES);
        let server = server.await?;
        write(&player, SITES[0], Step::new(StepKind::Add, "gold".into(), 1)).await?;
        let mut watches = SITES.map(|site| player.order(order(site, Task::Watch)));
        for watch in &mut watches {
            ensure!(watch.recv().await.context("it crashed")?.failure.is_none());
        }
        anyhow::Ok((name, player, watches, server))
    };
    let sdks = try_join_all(crate::sdk_names().into_iter().map(start)).await?;

    let cuts = Cut::around_nodes(&[NodeId(0), NodeId(1)], cluster.topology()).into_iter().collect();
    cluster.set_rules(&Rules { cuts, ..Rules::default() })?;
    let served = sdks.into_iter().map(async |(name, player, watches, server)| {
        for (site, mut watch) in SITES.into_iter().zip(watches) {
            let version = write(&player, site, Step::new(StepKind::Add, "gold".into(), 1)).await?;
            loop {
                let update = watch.recv().await.context("it crashed")?;
                ensure!(update.failure.is_none(), "{name}: {:?}", update.failure);
                if update.changes.iter().any(|it| it.version == version) {
                    break;
                }
            }
            let queue = format!("{name}-{site}");
            write(&server, site, Step::new(StepKind::Enqueue, queue.clone(), 0)).await?;
            let paid = server.ask(order(site, Task::Work { key: queue })).await;
            ensure!(paid.failure.is_none(), "{name}: {:?}", paid.failure);
        }
        anyhow::Ok(())
    });
    timeout(PATIENCE, try_join_all(served)).await.context("a client was never served")??;
    Ok(())
}

fn order(site: &str, task: Task) -> Order {
    Order::new(site, ("local".into(), "bag".into()), PATIENCE.as_millis() as u64, task)
}

async fn write(sdk: &Driver, site: &str, step: Step) -> Result<u64> {
    let task = Task::Write { id: None, at_least: None, steps: vec![step] };
    let answer = sdk.ask(order(site, task)).await;
    ensure!(answer.failure.is_none(), "{}: {:?}", sdk.name(), answer.failure);
    Ok(answer.version)
}
