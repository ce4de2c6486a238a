//! Each SDK behind a TCP balancer, when the node that it was first given can no longer serve.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, ensure};
use edgeward_lab::sdks::{Driver, Order, Step, StepKind, Task};
use edgeward_link::{Cut, Rules};
use edgeward_local::{Cluster, Spec, loopback_addresses};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use futures_util::future::try_join_all;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

use crate::{BINARY, CLIENT_SITES, PATIENCE};

const FIRST: NodeId = NodeId(0);

struct Setup {
    shape: [usize; 3],
    keyspace: &'static str,
    /// For each balancer, the node that it leads to until all SDKs have written, and the one from then on.
    balancers: &'static [(usize, usize)],
}

const ONE_ZONE: Setup = Setup { shape: [1, 4, 1], keyspace: "local", balancers: &[(0, 1)] };

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_leaves_a_node_that_is_cut_off() -> Result<()> {
    outlive(ONE_ZONE, cut_off_first).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_leaves_a_site_that_is_cut_off() -> Result<()> {
    let setup = Setup { shape: [1, 3, 2], balancers: &[(0, 2)], ..ONE_ZONE };
    outlive(setup, |cluster| cut_off(cluster, &[FIRST, NodeId(1)])).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_changes_to_another_seed_when_the_first_is_cut_off() -> Result<()> {
    outlive(Setup { balancers: &[(0, 0), (1, 1)], ..ONE_ZONE }, cut_off_first).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_outlives_the_removal_of_the_node_that_first_answered() -> Result<()> {
    outlive(ONE_ZONE, |cluster| {
        remove(cluster, "n0")?;
        cluster.kill(FIRST)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_changes_to_another_seed_when_the_first_leads_nowhere() -> Result<()> {
    outlive(Setup { balancers: &[(0, 0), (1, 1)], ..ONE_ZONE }, |cluster| cluster.kill(FIRST)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_outlives_the_removal_of_its_zone() -> Result<()> {
    let setup = Setup { shape: [4, 3, 1], keyspace: "regional", balancers: &[(3, 3)] };
    outlive(setup, |cluster| remove(cluster, "z0")).await
}

fn cut_off_first(cluster: &Cluster) -> Result<()> {
    cut_off(cluster, &[FIRST])
}

fn cut_off(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    let cuts = Cut::around_nodes(nodes, cluster.topology()).into_iter().collect();
    cluster.set_rules(&Rules { cuts, ..Rules::default() })?;
    while cluster.metric(FIRST, "edgeward_peers_down")? < 3.0 {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    Ok(())
}

fn remove(cluster: &Cluster, what: &str) -> Result<()> {
    for verb in ["drain", "remove"] {
        let mut command = Command::new(BINARY);
        command.args(["cluster", verb, what, "--timeout=90s", "--address", &addresses(cluster)[3]]);
        command.env("EDGEWARD_CA", cluster.ca_path()).env("EDGEWARD_TOKEN", cluster.token()?);
        ensure!(command.status()?.success(), "cannot {verb} it");
    }
    Ok(())
}

fn addresses(cluster: &Cluster) -> Vec<String> {
    cluster.topology().nodes().map(|node| node.client_address.clone()).collect()
}

async fn outlive(setup: Setup, harm: impl Fn(&Cluster) -> Result<()>) -> Result<()> {
    let _turn = crate::CORES.read().await;
    let folder = tempfile::tempdir()?;
    let file = TopologyFile::grid(setup.shape, |_, _| 20, loopback_addresses());
    let spec = Spec::new(BINARY, folder.path(), Topology::new(file)?);
    let cluster = Arc::new(Cluster::create(Spec { rules: Some(Rules::default()), ..spec })?);
    cluster.start_all()?;
    cluster.wait_ready(PATIENCE)?;

    let (nodes, closed) = (addresses(&cluster), TcpSocket::new_v4()?);
    closed.bind(([127, 0, 0, 1], 0).into())?;
    let nowhere = closed.local_addr()?;
    let mut routes = BTreeMap::from_iter(nodes.iter().map(|it| (it.clone(), nowhere.to_string())));
    let (mut seeds, mut changes) = (Vec::new(), Vec::new());
    for (number, &(before, after)) in setup.balancers.iter().enumerate() {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        seeds.push(format!("store{number}.test"));
        routes.insert(format!("store{number}.test:7400"), listener.local_addr()?.to_string());
        let (target, targets) = watch::channel(nodes[before].clone());
        tokio::spawn(balance(listener, targets));
        changes.push((target, nodes[after].clone()));
    }

    let start = async |name: String| {
        let (driver, mut command) = (crate::driver_command(&name), Command::new("env"));
        command
            .arg(format!("EDGEWARD_ADDRESS={}", seeds.join(",")))
            .arg(driver.get_program())
            .args(driver.get_args());
        Driver::start(&name, command, &cluster, &routes, &CLIENT_SITES[..1]).await
    };
    let sdks = try_join_all(crate::sdk_names().into_iter().map(&start)).await?;
    try_join_all(sdks.iter().map(|it| write(it, setup.keyspace))).await?;
    for (target, node) in &changes {
        target.send_replace(node.clone());
    }
    tokio::task::block_in_place(|| harm(&cluster))?;
    // A client hears of a new topology only with an answer, and fetches it a moment later.
    for _ in 0..30 {
        try_join_all(sdks.iter().map(|it| write(it, setup.keyspace))).await?;
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    let newcomers = try_join_all(crate::sdk_names().into_iter().map(&start)).await?;
    try_join_all(newcomers.iter().map(|it| write(it, setup.keyspace))).await?;
    Ok(())
}

async fn write(sdk: &Driver, keyspace: &str) -> Result<()> {
    let steps = vec![Step::new(StepKind::Add, "gold".into(), 1)];
    let (at, task) =
        ((keyspace.into(), "bag".into()), Task::Write { id: None, at_least: None, steps });
    let answer = sdk.ask(Order::new(CLIENT_SITES[0], at, PATIENCE.as_millis() as u64, task)).await;
    ensure!(answer.failure.is_none(), "{}: {:?}", sdk.name(), answer.failure);
    Ok(())
}

async fn balance(listener: TcpListener, target: watch::Receiver<String>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let address = target.borrow().clone();
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?)
                .await
        });
    }
}
