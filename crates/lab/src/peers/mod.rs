//! Gives other replicated stores the same cores, disk and puts, for comparison.
//!
//! Every doubt is settled in their favour: no added delay, no TLS, and never more outstanding than they take
//! without refusing. Each is tried in two ways, on a new cluster, and the better counts.

mod etcd;
mod nats;

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use edgeward_link::Alarm;
use edgeward_local::Launcher;
use edgeward_topology::NodeId;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::bins::second;
use crate::climb::Climb;
use crate::clock::Clock;
use crate::load::{even_value, poisson_gap_us, put_key};
use crate::machine::{pin_thread, usage};
use crate::plan::{Plan, SECOND_US};
use crate::scenario::Steps;
use crate::tally::{Count, Measure, Series, Tally};

const MEMBERS: u16 = 3;
const FIRST_WRITES_PER_S: f64 = 5000.0;
const START_PATIENCE: Duration = Duration::from_secs(60);

/// What came of another store's climb.
#[derive(Serialize, Deserialize)]
pub(crate) struct Comparison {
    /// As in the names of figures.
    pub(crate) name: String,
    pub(crate) version: String,
    /// The better of the ways in which it was tried.
    pub(crate) way: String,
    pub(crate) climb: Climb,
}

/// What the other stores are given.
pub(crate) struct Trial<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) steps: &'a Steps,
    pub(crate) folder: &'a Path,
    /// Those of each member.
    pub(crate) cores: &'a [Vec<usize>],
    pub(crate) load_cores: &'a [usize],
    pub(crate) threads: usize,
}

/// One way to run and load a store.
trait Way: Copy + Sync + std::fmt::Display {
    const NAME: &str;
    const PROGRAM: &str;
    const OUTSTANDING_MAX: usize;
    type Client: Client;

    /// Those of the member at `index`, which runs in `folder`.
    fn arguments(self, index: u16, addresses: &[Addresses], folder: &Path) -> Result<Vec<String>>;

    /// Waits until it takes writes, and gives the addresses that clients are to use.
    async fn prepare(self, addresses: &[Addresses]) -> Result<Vec<String>>;

    /// For the load's thread with this number.
    async fn connect(self, targets: &[String], thread: usize) -> Result<Self::Client>;
}

trait Client {
    /// Ends once the value is stored.
    fn put(&self, key: u32, value: Bytes) -> impl Future<Output = Result<()>> + Send + 'static;
}

struct Addresses {
    peer: String,
    client: String,
}

struct Members(Vec<Child>);

impl Trial<'_> {
    /// Tries those that the scenario asks for, if they are installed.
    pub(crate) fn run(&self) -> Result<Vec<Comparison>> {
        let etcd = self.steps.etcd.then(|| self.compare(etcd::WAYS)).transpose()?;
        let nats = self.steps.nats.then(|| self.compare(nats::WAYS)).transpose()?;
        Ok([etcd, nats].into_iter().flatten().flatten().collect())
    }

    fn compare<W: Way>(&self, ways: [W; 2]) -> Result<Option<Comparison>> {
        let Ok(output) = Command::new(W::PROGRAM).arg("--version").output() else {
            eprintln!("{} is not installed, so there is no comparison with it", W::PROGRAM);
            return Ok(None);
        };
        let version = String::from_utf8_lossy(&output.stdout);
        let version = version.lines().next().unwrap_or(W::PROGRAM);
        let try_way = |way: W| {
            eprintln!("{version}, {way}");
            let (name, version, climb) = (W::NAME.into(), version.into(), self.climb(way)?);
            anyhow::Ok(Comparison { name, version, way: way.to_string(), climb })
        };
        let tried = [try_way(ways[0])?, try_way(ways[1])?].into_iter();
        Ok(tried.max_by(|a, b| a.climb.max_per_s().total_cmp(&b.climb.max_per_s())))
    }

    fn climb<W: Way>(&self, way: W) -> Result<Climb> {
        let (launcher, folder) = (Launcher::new()?, self.folder.join(W::NAME));
        let addresses = (0..MEMBERS).map(NodeId).map(edgeward_local::loopback_addresses());
        let addresses = Vec::from_iter(addresses.map(|(peer, client)| Addresses { peer, client }));
        let members = Members::start(way, &launcher, &addresses, &folder, self.cores)?;
        let prepare = async { tokio::time::timeout(START_PATIENCE, way.prepare(&addresses)).await };
        let targets = runtime()?.block_on(prepare).context("it has not begun to take writes")??;
        let offer = |writes_per_s: f64, until_us: u64| {
            let clock = Clock::default().from(Clock::default().now_us() + SECOND_US / 2);
            let load =
                Load { plan: self.plan, clock, threads: self.threads, writes_per_s, until_us };
            let send = |thread| {
                pin_thread(self.load_cores)?;
                runtime()?
                    .block_on(async { load.send::<W>(way.connect(&targets, thread).await?).await })
            };
            thread::scope(|scope| {
                let senders =
                    Vec::from_iter((0..self.threads).map(|it| scope.spawn(move || send(it))));
                let cpu = members.sample_cpu(clock, until_us);
                let mut tallies =
                    senders.into_iter().map(|it| it.join().expect("it does not panic"));
                tallies.try_fold(cpu, |all, tally| anyhow::Ok(all.merge(tally?)))
            })
        };
        let (climb, _) = Climb::run(self.steps, FIRST_WRITES_PER_S, &self.plan.steady, offer)?;
        drop(members);
        fs::remove_dir_all(folder)?;
        Ok(climb)
    }
}

impl Members {
    fn start<W: Way>(
        way: W,
        launcher: &Launcher,
        addresses: &[Addresses],
        folder: &Path,
        cores: &[Vec<usize>],
    ) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let mut members = Self(Vec::new());
        for index in 0..MEMBERS {
            let log = File::create(folder.join(format!("m{index}.log")))?;
            let mut command = Command::new(W::PROGRAM);
            command.current_dir(folder).stdout(log.try_clone()?).stderr(log);
            command.args(way.arguments(index, addresses, folder)?);
            let cores = cores.get(usize::from(index)).map_or(&[][..], Vec::as_slice);
            let launched = launcher.launch(command, cores, None);
            members.0.push(launched.with_context(|| format!("cannot start {}", W::PROGRAM))?);
        }
        Ok(members)
    }

    fn sample_cpu(&self, clock: Clock, end_us: u64) -> Tally {
        let read = |at_us| {
            thread::sleep(clock.until(at_us));
            let cpu_us = |pid| usage(pid).map_or(0, |usage| usage.cpu_us);
            [self.0.iter().map(|member| cpu_us(member.id())).sum(), cpu_us(std::process::id())]
        };
        let readings: Vec<[u64; 2]> = (0..=end_us).step_by(SECOND_US as usize).map(read).collect();
        let mut tally = Tally::default();
        for (second, pair) in readings.windows(2).enumerate() {
            tally.count(Count::ServerCpuUs, second, pair[1][0].saturating_sub(pair[0][0]));
            tally.count(Count::LabCpuUs, second, pair[1][1] - pair[0][1]);
        }
        tally
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for member in &mut self.0 {
            // If this fails, the kernel kills it as the launcher's thread ends.
            member.kill().and_then(|()| member.wait()).ok();
        }
    }
}

/// One step's puts, of which each thread sends its share.
#[derive(Clone, Copy)]
struct Load<'a> {
    plan: &'a Plan,
    clock: Clock,
    threads: usize,
    writes_per_s: f64,
    until_us: u64,
}

impl Load<'_> {
    async fn send<W: Way>(self, client: W::Client) -> Result<Tally> {
        let Self { plan, clock, .. } = self;
        let deadline = Duration::from_secs_f64(plan.scenario.load.deadline_s);
        let (mut alarm, mut rng) = (Alarm::new()?, SmallRng::from_os_rng());
        let (mut puts, mut tally, mut due_us) = (JoinSet::new(), Tally::default(), 0);
        let count = |tally: &mut Tally, (due_us, done_us): (u64, Option<u64>)| {
            done_us.inspect(|&at_us| tally.count(Count::Writes, second(at_us), 1));
            if plan.steady.contains(&due_us) {
                tally
                    .time(Measure::Steady(Series::LocalWrite), done_us.map(|at_us| at_us - due_us));
            }
        };
        let choice = WeightedIndex::new(plan.partitions.iter().map(|it| it.writes_per_s))?;
        while due_us < self.until_us {
            clock.wait(&mut alarm, due_us).await;
            tally.time(Measure::Lateness, Some(clock.now_us() - due_us));
            while let Some(put) = puts.try_join_next() {
                count(&mut tally, put?);
            }
            if puts.len() < W::OUTSTANDING_MAX / self.threads {
                let number = choice.sample(&mut rng) as u32;
                let key = number * plan.partition(number).keys + put_key(plan, number, &mut rng);
                let answer = tokio::time::timeout(deadline, client.put(key, even_value(&mut rng)));
                puts.spawn(async move {
                    (due_us, matches!(answer.await, Ok(Ok(()))).then(|| clock.now_us()))
                });
            } else {
                count(&mut tally, (due_us, None));
                tokio::task::yield_now().await;
            }
            due_us += poisson_gap_us(self.writes_per_s / self.threads as f64, &mut rng);
        }
        puts.join_all().await.into_iter().for_each(|put| count(&mut tally, put));
        Ok(tally)
    }
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
