//! `edgeward lab`.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use edgeward_lab::{Experiment, Host, Report, RunOptions, SdkBenchmark};
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a cluster, load it, inject faults, check the history, and write a report
    Run(RunArgs),
    /// Merge the results of all the machines of one run into one report
    Report {
        /// Folders that hold the machines' results, at any depth
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// Where to write report.html and report.json
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Make the certificates and keys that the machines of a run share, in --secrets
    Secrets(ExperimentArgs),
    /// Run one machine's nodes until killed, for `lab run --external-nodes`
    Nodes {
        #[command(flatten)]
        experiment: ExperimentArgs,
        /// Where the nodes keep their disks. A folder that was used before is taken up again
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// Found the nodes. Give this at the start of an experiment, and never at a restart
        #[arg(long)]
        found: bool,
    },
    /// Compare SDKs' latency with the Rust SDK's on a scenario's load, and find their most writes a second
    Sdks(SdksArgs),
    /// Be the Rust SDK's driver: read orders as lines of JSON, and print the answers
    Driver {
        /// A JSON object that maps nodes' client addresses to the addresses to dial instead
        routes: String,
        /// The sites at which to have a client
        #[arg(required = true)]
        sites: Vec<String>,
    },
}

#[derive(clap::Args)]
struct ExperimentArgs {
    /// A file like those in scenarios/
    scenario: PathBuf,
    /// Change the scenario, as in load.writes_per_s=1000. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// The machines, which share the sites in order. Each listens on its port (7400), and its
    /// nodes on the next two each [default: this one alone, on loopback]
    #[arg(long, value_name = "NAME[:PORT]", value_delimiter = ',')]
    hosts: Vec<Host>,
    /// This machine's place among --hosts, from 0
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// The folder that `lab secrets` made
    #[arg(long, value_name = "DIR", requires = "hosts")]
    secrets: Option<PathBuf>,
    /// The edgeward binary that the nodes run [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

#[derive(clap::Args)]
struct RunArgs {
    #[command(flatten)]
    experiment: ExperimentArgs,
    /// Where to write report.html and report.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// What the workload and the faults are drawn from. Several machines need the same
    /// [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// How long to measure, as in 30s or 10m [default: the scenario's]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// A folder in which to keep the nodes' disks during the run [default: --out]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Begin the load no earlier than this, in seconds since 1970
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// The least that the checks allow for two machines' clocks to disagree
    #[arg(long, value_parser = humantime::parse_duration, default_value = "20ms")]
    clock_uncertainty: Duration,
    /// Start no nodes: load those that `lab nodes` runs on --hosts, whatever is done to them
    #[arg(long, requires = "secrets")]
    external_nodes: bool,
}

#[derive(clap::Args)]
struct SdksArgs {
    #[command(flatten)]
    experiment: ExperimentArgs,
    /// A command that runs an SDK's driver, such as sdk/typescript/driver. May be repeated
    #[arg(long = "driver", value_name = "COMMAND")]
    drivers: Vec<String>,
    /// How many times to run each SDK
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    rounds: u64,
    /// How long each of a run's four floods lasts
    #[arg(long, value_parser = humantime::parse_duration, default_value = "4s")]
    flood: Duration,
    /// A folder in which to keep the nodes' disks during the runs
    #[arg(long, value_name = "DIR", default_value = ".")]
    data: PathBuf,
}

pub(crate) fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Run(args) => conclude(&run_scenario(args)?),
        Action::Report { folders, out } => conclude(&edgeward_lab::merge(&folders, &out)?),
        Action::Secrets(args) => {
            let folder = args.secrets.clone().context("give --secrets, the folder to make")?;
            edgeward_lab::make_secrets(&args.resolve()?, &folder)
        }
        Action::Nodes { experiment, data, found } => {
            edgeward_lab::serve_nodes(&experiment.resolve()?, &data, found)
        }
        Action::Sdks(SdksArgs { experiment, drivers, rounds, flood, data }) => {
            ensure!(experiment.hosts.is_empty(), "the SDKs are compared on one machine");
            let benchmark =
                SdkBenchmark { experiment: experiment.resolve()?, drivers, rounds, flood };
            let scratch = tempfile::Builder::new().prefix("run-").tempdir_in(data)?;
            remove_on_interrupt(scratch.path())?;
            edgeward_lab::benchmark_sdks(&benchmark, &std::path::absolute(scratch.path())?)
        }
        Action::Driver { routes, sites } => edgeward_lab::sdks::drive_rust(&routes, &sites),
    }
}

fn run_scenario(args: RunArgs) -> Result<Report> {
    let mut experiment = args.experiment.resolve()?;
    experiment
        .overrides
        .extend(args.duration.map(|it| format!("duration_s={:?}", it.as_secs_f64())));
    let alone = experiment.hosts.len() < 2 || args.external_nodes;
    ensure!(alone || args.seed.is_some(), "give every machine the same --seed");
    // The system's temporary folder is often in memory, where a sync costs nothing.
    let parent = args.data.as_ref().unwrap_or(&args.out);
    std::fs::create_dir_all(parent).with_context(|| format!("cannot make {}", parent.display()))?;
    let scratch = tempfile::Builder::new().prefix("run-").tempdir_in(parent)?;
    remove_on_interrupt(scratch.path())?;
    edgeward_lab::run(&RunOptions {
        experiment,
        seed: args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        out: args.out,
        scratch: std::path::absolute(scratch.path())?,
        start_at: args.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds)),
        clock_uncertainty: args.clock_uncertainty,
        external_nodes: args.external_nodes,
    })
}

/// The nodes die with this process, but their disks would stay.
fn remove_on_interrupt(folder: &Path) -> Result<()> {
    const ATTEMPTS: usize = 50;
    const INTERRUPTED: i32 = 130;
    let runtime = crate::commands::runtime()?;
    let listen = |kind| runtime.block_on(async { signal(kind) });
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    let folder = folder.to_owned();
    std::thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        });
        // Under another name, the nodes that are still running can add nothing to it.
        let doomed = folder.with_extension("interrupted");
        if std::fs::rename(&folder, &doomed).is_ok() {
            (0..ATTEMPTS).find(|_| std::fs::remove_dir_all(&doomed).is_ok());
            std::fs::remove_dir_all(&folder).ok();
        }
        std::process::exit(INTERRUPTED);
    });
    Ok(())
}

fn conclude(report: &Report) -> Result<()> {
    report.details.iter().for_each(|line| println!("{line}"));
    println!("{}", report.headline);
    ensure!(report.passed, "the checks failed");
    Ok(())
}

impl ExperimentArgs {
    fn resolve(self) -> Result<Experiment> {
        let Self { scenario, overrides, hosts, index: machine, secrets, binary } = self;
        let binary = binary.map_or_else(std::env::current_exe, Ok)?;
        Ok(Experiment { scenario, overrides, hosts, machine, secrets, binary })
    }
}
