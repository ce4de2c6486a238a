//! `edgeward sim`: replays one seed of the simulator, runs many, or runs one very large cluster.

use std::io::Write;
use std::num::NonZero;

use anyhow::{bail, ensure};
use edgeward_node::Settings;
use edgeward_sim::{Fleet, Plan, run_seeds};
use edgeward_topology::NodeId;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub(crate) struct Args {
    /// Replay this seed exactly, and print all that happens
    #[arg(long, group = "which", value_name = "N")]
    seed: Option<u64>,
    /// Run this many seeds, and print a summary
    #[arg(long, group = "which", value_name = "N")]
    seeds: Option<u64>,
    /// The first of those seeds [default: 600000000, from which they draw every kind of call]
    #[arg(long, conflicts_with = "seed", value_name = "M")]
    from: Option<u64>,
    /// How many run at once [default: one for each core]
    #[arg(long, conflicts_with = "seed")]
    threads: Option<NonZero<usize>>,
    /// Take one cluster of this many zones through a rush hour and a zone's loss, and print what
    /// each node spent
    #[arg(long, group = "which", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(3..=250))]
    zones: Option<u16>,
    #[command(flatten, next_help_heading = "With --zones")]
    fleet: FleetArgs,
}

#[derive(clap::Args)]
struct FleetArgs {
    /// Sites in each zone, with four nodes each
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(3..=80))]
    sites: u16,
    /// Partitions for each node
    #[arg(long, default_value = "417")]
    partitions: NonZero<usize>,
    /// Writes a second for each node, and as many reads
    #[arg(long, default_value_t = 100)]
    writes: u16,
    /// How long the cluster idles, and how long the rush hour lasts
    #[arg(long, default_value = "10")]
    seconds: NonZero<u64>,
    /// First move every partition once inside its zone
    #[arg(long)]
    aged: bool,
    /// Have every two nodes talk directly
    #[arg(long)]
    no_gateways: bool,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    if let Some(seed) = args.seed {
        return replay(seed);
    }
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    if let Some(zones) = args.zones {
        return run_fleet(zones, args, threads.get());
    }
    let first = args.from.unwrap_or(Plan::FIRST_SEED_WITH_RECENT_READS);
    let end = first.saturating_add(args.seeds.unwrap_or_default());
    let summary = run_seeds(first..end, threads.get());
    println!("{summary}");
    if let Some(seed) = summary.violations.keys().next() {
        bail!("promises were broken: see how with `edgeward sim --seed {seed}`");
    }
    Ok(())
}

fn run_fleet(zones: u16, args: &Args, threads: usize) -> anyhow::Result<()> {
    let FleetArgs { sites, partitions, writes, seconds, aged, no_gateways } = args.fleet;
    let shape = [zones.into(), sites.into(), 4];
    let nodes: usize = shape.iter().product();
    let fleet = Fleet {
        shape,
        partitions: nodes * partitions.get(),
        writes_per_s: nodes as u64 * u64::from(writes),
        moves_per_min: nodes as u64 * 30_000 / 960,
        is_aged: aged,
        seconds: seconds.get(),
        mesh_limit: if no_gateways { usize::MAX } else { Settings::new(NodeId(0)).mesh_limit },
        seed: args.from.unwrap_or_default(),
    };
    let mut figures = fleet.run(threads)?;
    figures.extend(peak_memory_mb().map(|all| ("memory_mb_per_node", all / nodes as f64)));
    for (name, value) in figures {
        println!("{name:40} {value:12.1}");
    }
    Ok(())
}

fn peak_memory_mb() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0 / 1e6)
}

fn replay(seed: u64) -> anyhow::Result<()> {
    // A reader that has seen enough, such as `head`, does not change the verdict.
    let print = |line: &str| drop(writeln!(std::io::stdout(), "{line}"));
    let report = edgeward_sim::run(Plan::draw(seed), Some(Box::new(print)));
    let verdict =
        report.violation.as_ref().map_or("every check passed".into(), ToString::to_string);
    print(&format!(
        "seed {seed}, {} ms, fingerprint {:016x}: {verdict}",
        report.milliseconds, report.fingerprint
    ));
    ensure!(report.violation.is_none(), "seed {seed} breaks a promise");
    Ok(())
}
