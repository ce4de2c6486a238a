//! `edgeward demo`.

mod console;
mod game;
mod players;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edgeward_link::Rules;
use edgeward_local::{Cluster, Demo, Spec};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use tokio::signal::unix::{SignalKind, signal};

use self::console::Console;
use self::game::Game;
use self::players::Town;
use super::local_pages::LocalPages;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const WATCH_PERIOD: Duration = Duration::from_millis(200);
/// Long enough to see a killed node's partitions carry on without it.
const RESTART_DELAY: Duration = Duration::from_secs(10);

/// A zone is one metro area. Its sites are under 20 km apart, so 2 ms is a plausible round trip.
const ZONES: [(&str, [&str; 3], [f32; 2]); 3] = [
    ("greater-paris", ["paris", "nanterre", "vitry"], [0.507, 0.229]),
    ("greater-boston", ["boston", "somerville", "quincy"], [0.303, 0.265]),
    ("greater-seattle", ["seattle", "bellevue", "tukwila"], [0.16, 0.236]),
];
const ROUND_TRIPS_MS: [[u32; 3]; 3] = [[0, 80, 140], [80, 0, 60], [140, 60, 0]];
/// Peer ports start this far above client ports.
const PEER_PORT_OFFSET: u16 = 100;
const CONSOLE_PORT_OFFSET: u16 = 99;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Keep the data in this folder, and take up what it holds from an earlier demo
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// The first node's client port. The others follow, the console is 99 higher, and peer ports 100
    #[arg(long, default_value_t = 7700, value_parser = clap::value_parser!(u16).range(1..65_000))]
    port: u16,
    /// The address to listen at
    #[arg(long, default_value = "127.0.0.1")]
    host: std::net::Ipv4Addr,
    /// How many simulated players commute across the map
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u16).range(..=200))]
    players: u16,
    /// How many nodes each of the nine sites has
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=4))]
    nodes_per_site: u8,
    #[command(flatten)]
    pages: LocalPages,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let runtime = crate::commands::runtime()?;
    runtime.block_on(async {
        // From here on, a signal ends the demo by the path that cleans up.
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        // Made only if it is needed, since a demo that is killed cannot remove it.
        let scratch;
        let folder = std::path::absolute(match &args.keep {
            Some(folder) => folder,
            None => {
                scratch = tempfile::Builder::new().prefix("edgeward-demo-").tempdir()?;
                scratch.path()
            }
        })?;
        let console = Console::bind(args.host, args.port + CONSOLE_PORT_OFFSET).await?;
        let cluster = Arc::new(start(args, &folder)?);
        let demo = Demo::of(&cluster)?;
        let environment = demo.write_script(&folder)?;
        let town = Town::start(cluster.clone(), &demo, args.players).await?;
        let game = Arc::new(Game::new(town.onlooker().clone(), &demo)?);
        let announced = demo.announce();
        if let Err(error) = &announced {
            println!(
                "Commands will not find the demo ({error}) until you load the variables below."
            );
        }
        describe(&cluster, &environment, &console);
        tokio::select! {
            failed = restart_fallen(&cluster) => failed?,
            failed = console.serve(cluster.clone(), town, game) => failed?,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => return cluster.kill_all(),
        }
        cluster.kill_all()?;
        match &args.keep {
            Some(folder) => println!("\nStopped. The data stays in {}.", folder.display()),
            None => println!("\nStopped, and the data is gone. --keep DIR would keep it."),
        }
        Ok(())
    })
}

fn start(args: &Args, folder: &Path) -> Result<Cluster> {
    let address =
        |offset: u16, node: NodeId| format!("{}:{}", args.host, args.port + offset + node.0);
    let addresses = |node| (address(PEER_PORT_OFFSET, node), address(0, node));
    let mut file = TopologyFile::grid([3, 3, args.nodes_per_site.into()], |_, _| 0, addresses);
    file.cluster = "demo".into();
    for ((zone, (name, sites, position)), row) in
        file.zones.iter_mut().zip(ZONES).zip(ROUND_TRIPS_MS)
    {
        (zone.name, zone.position) = (name.into(), Some(position));
        let round_trips = ZONES.iter().zip(row).filter(|(_, ms)| *ms > 0);
        zone.round_trip_ms = round_trips.map(|((to, ..), ms)| ((*to).into(), ms)).collect();
        zone.sites.iter_mut().zip(sites).for_each(|(site, name)| site.name = name.into());
    }
    let node_args = args.pages.set_up(&mut file, &args.host.to_string());
    let topology = Topology::new(file)?;
    // The nodes would go by their saved catalog, and never find each other.
    if let Ok(earlier) = std::fs::read_to_string(folder.join("topology.toml")) {
        let addresses =
            |it: &Topology| Vec::from_iter(it.nodes().map(|it| it.client_address.clone()));
        ensure!(
            addresses(&Topology::parse(&earlier)?) == addresses(&topology),
            "{} was made by another command, or with another --host, --port or --nodes-per-site",
            folder.display()
        );
    }
    println!("Starting {} nodes in 3 zones...", 9 * args.nodes_per_site);
    let spec = Spec::new(std::env::current_exe()?, folder, topology);
    let cluster = Cluster::create(Spec { rules: Some(Rules::default()), node_args, ..spec })?;
    cluster.start_all()?;
    cluster
        .wait_ready(START_TIMEOUT)
        .context("the demo did not start (--port picks other ports)")?;
    Ok(cluster)
}

fn describe(cluster: &Cluster, environment: &Path, console: &Console) {
    let topology = cluster.topology();
    let pid = |node| cluster.pid(node).map_or("-".into(), |pid| pid.to_string());
    println!("\n  zone             site        node  clients connect to  process");
    for node in topology.nodes() {
        let (zone, site) = (&topology.zone(node.zone).name, &topology.site(node.site).name);
        let (id, address) = (node.id.to_string(), &node.client_address);
        println!("  {zone:<16} {site:<11} {id:<5} {address:<19} {}", pid(node.id));
    }
    let seattle = topology.site_named("seattle").expect("the demo has it").nodes[0];
    println!(
        "
Each zone is one metro area. Its sites are 2 ms apart, and the zones 60 to 140 ms.
In another terminal, try:

  edgeward put local/alice gold 100 --site paris
  edgeward where local/alice
  edgeward move local/alice seattle
  kill -9 {victim}    # Seattle's node; the demo starts it again after {RESTART_DELAY:?}
  edgeward get local/alice gold
  edgeward status

For curl and your own programs, load the address, certificate and token:

  . {environment}
  curl -sS --cacert \"$EDGEWARD_CA\" -H \"Authorization: Bearer $EDGEWARD_TOKEN\" https://{first}/v1

Web pages on this machine can use the nodes too: see docs/reference/websocket.md.

Logs are in {folder}/n*/log.

Watch it all, and kill a zone: {link}
Play a small game on it: {game}

Ready. Ctrl-C stops everything.",
        link = console.link("console"),
        game = console.link("game"),
        environment = environment.display(),
        first = topology.nodes().next().expect("the demo has nodes").client_address,
        victim = pid(seattle),
        folder = cluster.folder().display(),
    );
}

/// Runs until a node cannot be started.
async fn restart_fallen(cluster: &Cluster) -> Result<()> {
    loop {
        tokio::time::sleep(WATCH_PERIOD).await;
        let exits = cluster.exits();
        if exits.is_empty() {
            continue;
        }
        for (node, status) in &exits {
            println!("{node} has ended ({status}), and will be back in {RESTART_DELAY:?}.");
        }
        tokio::time::sleep(RESTART_DELAY).await;
        // The console's buttons may have revived some meanwhile.
        for (node, _) in exits.into_iter().filter(|(node, _)| cluster.pid(*node).is_none()) {
            cluster.start(node)?;
            println!("{node} is back, as process {}.", cluster.pid(node).unwrap_or_default());
        }
    }
}
