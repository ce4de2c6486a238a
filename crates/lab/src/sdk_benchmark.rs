//! Compares SDKs with the Rust one: their latency on a scenario's load, and the most writes a second
//! that one process makes.
//!
//! Every SDK gets the same orders at the same times, on a fresh cluster. A request is timed from when
//! it was due until its answer has been read from the driver, so an SDK's own pauses count against it.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edgeward_link::Alarm;
use edgeward_local::Cluster;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;

use crate::Experiment;
use crate::clock::Clock;
use crate::load::{filling_orders, timed_orders};
use crate::plan::Plan;
use crate::sdks::{Driver, Order, Task};

/// How far above the Rust SDK's another SDK's p99 may be.
const ALLOWANCE_MS: f64 = 2.0;
const PATIENCE: Duration = Duration::from_secs(60);
const FILLS_AT_ONCE: usize = 48;
/// A flood is tried with each of these numbers of writers. The first also creates their partitions.
const WRITERS: [u32; 4] = [2048, 2048, 512, 128];
const VALUE_BYTES: usize = 200;

/// What to compare, and for how long.
pub struct SdkBenchmark {
    /// Its faults, watches and visitors are left out.
    pub experiment: Experiment,
    /// The drivers besides the Rust SDK's. Each is a program and its arguments, separated by spaces.
    pub drivers: Vec<String>,
    /// Each round runs every SDK once, with a seed of its own.
    pub rounds: u64,
    /// How long each flood lasts.
    pub flood: Duration,
}

/// What one run measured, in the order of `COLUMNS`.
type Figures = [f64; 7];
const COLUMNS: &str = "write p50  write p99   read p50   read p99     failed   writes/s  CPU us/wr";
const WRITE_P99: usize = 1;
const READ_P99: usize = 3;
const FAILED: usize = 4;

/// Prints each run and the medians. It fails if a request did, or if an SDK's p99 is too high.
pub fn benchmark_sdks(benchmark: &SdkBenchmark, scratch: &Path) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let names: Vec<_> = benchmark.drivers.iter().map(String::as_str).collect();
    let mut runs: Vec<_> = ["rust"].into_iter().chain(names).map(|it| (it, Vec::new())).collect();
    println!("Latencies are in ms.\n\n          {COLUMNS}");
    for round in 1..=benchmark.rounds {
        let plan = benchmark.experiment.plan(round)?;
        for (name, figures) in &mut runs {
            let folder = scratch.join("cluster");
            let measured = runtime.block_on(run(benchmark, &plan, name, &folder))?;
            std::fs::remove_dir_all(folder)?;
            print_row(&format!("round {round}"), &measured, name);
            figures.push(measured);
        }
    }
    println!();
    let (rust, mut misses) = (medians(&runs[0].1), Vec::new());
    for (name, figures) in &runs {
        let own = medians(figures);
        print_row("median", &own, name);
        let excess = [WRITE_P99, READ_P99].map(|at| own[at] - rust[at]);
        if excess.iter().any(|ms| *ms > ALLOWANCE_MS) {
            misses.push(format!("the p99s of {name} are {excess:.2?} ms above Rust's"));
        }
        if figures.iter().any(|run| run[FAILED] > 0.0) {
            misses.push(format!("some requests of {name} failed"));
        }
    }
    ensure!(misses.is_empty(), "{}", misses.join("; "));
    println!("\nEvery p99 is within {ALLOWANCE_MS} ms of the Rust SDK's.");
    Ok(())
}

async fn run(benchmark: &SdkBenchmark, plan: &Plan, name: &str, folder: &Path) -> Result<Figures> {
    let cluster = Cluster::create(benchmark.experiment.spec(plan, folder)?)?;
    cluster.start_all()?;
    cluster.wait_ready(PATIENCE)?;
    let mut words = name.split_whitespace();
    let mut command = Command::new(words.next().context("a driver needs a program")?);
    command.args(words);
    if name == "rust" {
        command = Command::new(std::env::current_exe()?);
        command.args(["lab", "driver"]);
    }
    let addresses = plan.topology.nodes().map(|node| node.client_address.clone());
    let routes = addresses.map(|address| (address.clone(), address)).collect();
    let sites: Vec<_> = plan.topology.sites().iter().map(|site| site.name.as_str()).collect();
    let driver = Driver::start(name, command, &cluster, &routes, &sites).await?;

    let fills = stream::iter(filling_orders(plan)).map(Ok);
    let fill = async |order| {
        let order = Order { timeout_ms: PATIENCE.as_millis() as u64, ..order };
        let failure = driver.ask(order).await.failure;
        ensure!(failure.is_none(), "{name} cannot fill a partition: {failure:?}");
        Ok(())
    };
    fills.try_for_each_concurrent(FILLS_AT_ONCE, fill).await?;
    let ([mut writes, mut reads], failed) = play(plan, &driver).await?;
    let ([write_p50, write_p99], [read_p50, read_p99]) =
        (percentiles(&mut writes), percentiles(&mut reads));
    let (rate, cpu_us) = flood(&driver, sites[0], benchmark.flood).await?;
    Ok([write_p50, write_p99, read_p50, read_p99, failed as f64, rate, cpu_us])
}

/// Gives the latencies of the writes and of the reads in microseconds, and how many failed.
async fn play(plan: &Plan, driver: &Driver) -> Result<([Vec<u64>; 2], u64)> {
    let (orders, mut alarm, mut tasks) = (timed_orders(plan), Alarm::new()?, JoinSet::new());
    let clock = Clock::default().from(Clock::default().now_us());
    for (due_us, order) in orders {
        if clock.now_us() < due_us {
            clock.wait(&mut alarm, due_us).await;
        }
        let is_timed = plan.measured.contains(&due_us) && !matches!(order.task, Task::Move { .. });
        let is_read = !matches!(order.task, Task::Write { .. });
        let mut answers = driver.order(order);
        if is_timed {
            tasks.spawn(async move {
                let has_failed = answers.recv().await?.failure.is_some();
                Some((is_read, clock.now_us() - due_us, has_failed))
            });
        }
    }
    let (mut latencies, mut failed) = ([Vec::new(), Vec::new()], 0);
    for answer in tasks.join_all().await {
        let (is_read, latency_us, has_failed) = answer.context("the driver crashed")?;
        latencies[usize::from(is_read)].push(latency_us);
        failed += u64::from(has_failed);
    }
    Ok((latencies, failed))
}

/// Gives the most writes a second, and the driver's CPU time for each write at that rate.
async fn flood(driver: &Driver, site: &str, duration: Duration) -> Result<(f64, f64)> {
    let mut best = (0.0, 0.0);
    for writers in WRITERS {
        let duration_ms = duration.as_millis() as u64;
        let task = Task::Flood { writers, width: VALUE_BYTES, duration_ms };
        let order = Order::new(site, ("local".into(), "flood".into()), 5000, task);
        let (began, cpu_before) = (Instant::now(), driver.cpu_time()?);
        let answer = driver.ask(order).await;
        ensure!(answer.failure.is_none(), "{} cannot flood: {:?}", driver.name(), answer.failure);
        let (writes, cpu) = (answer.count as f64, driver.cpu_time()? - cpu_before);
        let rate = writes / began.elapsed().as_secs_f64();
        if rate > best.0 {
            best = (rate, cpu.as_secs_f64() * 1e6 / writes);
        }
    }
    Ok(best)
}

/// The p50 and the p99, in milliseconds.
fn percentiles(latencies_us: &mut [u64]) -> [f64; 2] {
    latencies_us.sort_unstable();
    [50, 99].map(|percent| {
        let latency_us = latencies_us.get(latencies_us.len() * percent / 100);
        latency_us.map_or(0.0, |us| *us as f64 / 1e3)
    })
}

fn medians(runs: &[Figures]) -> Figures {
    std::array::from_fn(|column| {
        let mut values: Vec<_> = runs.iter().map(|run| run[column]).collect();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    })
}

fn print_row(label: &str, figures: &Figures, name: &str) {
    let cells = figures.iter().zip([2, 2, 2, 2, 0, 0, 1]);
    let cells: String = cells.map(|(value, digits)| format!("{value:>11.digits$}")).collect();
    println!("{label:<8}{cells}  {name}");
}
