//! `edgeward sim`: replays one seed of the simulator, or runs many.

use std::io::Write;
use std::num::NonZero;

use anyhow::{bail, ensure};
use edgeward_sim::{Plan, campaign};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub(crate) struct Args {
    /// Replay this seed exactly, and print all that happens
    #[arg(long, group = "which", value_name = "N")]
    seed: Option<u64>,
    /// Run this many seeds, and print a summary
    #[arg(long, group = "which", value_name = "N")]
    seeds: Option<u64>,
    /// The first of those seeds
    #[arg(long, default_value_t = 0, conflicts_with = "seed", value_name = "M")]
    from: u64,
    /// How many run at once [default: one for each core]
    #[arg(long, conflicts_with = "seed")]
    threads: Option<NonZero<usize>>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    if let Some(seed) = args.seed {
        return replay(seed);
    }
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let end = args.from.saturating_add(args.seeds.unwrap_or_default());
    let summary = campaign(args.from..end, threads.get());
    println!("{summary}");
    if let Some(seed) = summary.violations.keys().next() {
        bail!("promises were broken: see how with `edgeward sim --seed {seed}`");
    }
    Ok(())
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
