//! Gives etcd the same cores, disk and puts, for comparison.
//!
//! Every doubt is settled in its favour: no added delay, no TLS, no request IDs, and never more
//! outstanding than it takes without refusing. It is tried with every put sent to its leader, and
//! again with them spread over its members, and the better of the two counts.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use edgeward_link::Alarm;
use edgeward_local::Launcher;
use edgeward_topology::NodeId;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use tokio::task::JoinSet;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};

use crate::bins::second;
use crate::climb::Climb;
use crate::clock::Clock;
use crate::load::{even_value, key_bytes, poisson_gap_us, put_key};
use crate::machine::{pin_thread, usage};
use crate::plan::{Plan, SECOND_US};
use crate::scenario::Steps;
use crate::tally::{Count, Measure, Series, Tally};

const MEMBERS: u16 = 3;
const FIRST_WRITES_PER_S: f64 = 5000.0;
/// It refuses puts once 5,000 are committed but not applied.
const OUTSTANDING_MAX: usize = 4000;
const START_PATIENCE: Duration = Duration::from_secs(30);

/// The few fields of etcd's messages that are needed.
#[derive(prost::Message)]
struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(prost::Message)]
struct Status {
    #[prost(message, tag = "1")]
    header: Option<Header>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(prost::Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member: u64,
}

struct Members(Vec<Child>);

/// Its version, if it is installed.
pub(crate) fn version() -> Option<String> {
    let output = Command::new("etcd").arg("--version").output().ok()?;
    Some(String::from_utf8_lossy(&output.stdout).lines().next()?.to_owned())
}

/// `cores` has those of each member, and `load_cores` those of the threads that send.
pub(crate) fn climb(
    plan: &Plan,
    settings: &Steps,
    folder: &Path,
    cores: &[Vec<usize>],
    (load_cores, threads): (&[usize], usize),
) -> Result<Climb> {
    let launcher = Launcher::new()?;
    let (members, addresses) = Members::start(&launcher, folder, cores)?;
    let leader = runtime()?.block_on(find_leader(&addresses))?;
    let offer = |targets: &[String], writes_per_s: f64, until_us: u64| {
        let clock = Clock::default().from(Clock::default().now_us() + SECOND_US / 2);
        let load = Load { plan, clock, threads, writes_per_s, until_us };
        thread::scope(|scope| {
            let send = |target: &str| {
                pin_thread(load_cores)?;
                runtime()?.block_on(load.send(target))
            };
            let targets = targets.iter().cycle().take(threads);
            let senders: Vec<_> = targets.map(|it| scope.spawn(move || send(it))).collect();
            let cpu = members.sample_cpu(clock, until_us);
            let mut tallies = senders.into_iter().map(|it| it.join().expect("it does not panic"));
            tallies.try_fold(cpu, |all, tally| anyhow::Ok(all.merge(tally?)))
        })
    };
    let climb = |targets: &[String]| {
        eprintln!("sending to {} of its members", targets.len());
        let offer = |rate, until_us| offer(targets, rate, until_us);
        Climb::run(settings, FIRST_WRITES_PER_S, &plan.steady, offer)
    };
    let (direct, spread) = (climb(&[leader])?.0, climb(&addresses)?.0);
    Ok(std::cmp::max_by(direct, spread, |a, b| a.max_per_s().total_cmp(&b.max_per_s())))
}

impl Members {
    /// Also gives where clients reach them.
    fn start(
        launcher: &Launcher,
        folder: &Path,
        cores: &[Vec<usize>],
    ) -> Result<(Self, Vec<String>)> {
        fs::create_dir_all(folder)?;
        let address = edgeward_local::loopback_addresses();
        let peer = |index| format!("http://{}", address(NodeId(index)).0);
        let client = |index| format!("http://{}", address(NodeId(index)).1);
        let all: Vec<_> = (0..MEMBERS).map(|index| format!("m{index}={}", peer(index))).collect();
        let mut members = Self(Vec::new());
        for index in 0..MEMBERS {
            let log = File::create(folder.join(format!("m{index}.log")))?;
            let mut command = Command::new("etcd");
            command.current_dir(folder).stdout(log.try_clone()?).stderr(log).args([
                format!("--name=m{index}"),
                format!("--initial-cluster={}", all.join(",")),
                format!("--listen-peer-urls={}", peer(index)),
                format!("--initial-advertise-peer-urls={}", peer(index)),
                format!("--listen-client-urls={}", client(index)),
                format!("--advertise-client-urls={}", client(index)),
                format!("--quota-backend-bytes={}", 8_u64 << 30),
            ]);
            let cores = cores.get(usize::from(index)).map_or(&[][..], Vec::as_slice);
            members.0.push(launcher.launch(command, cores, None).context("cannot start etcd")?);
        }
        Ok((members, (0..MEMBERS).map(client).collect()))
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
    async fn send(self, target: &str) -> Result<Tally> {
        let Self { plan, clock, .. } = self;
        let deadline = Duration::from_secs_f64(plan.scenario.load.deadline_s);
        let channel = Endpoint::new(target.to_owned())?.timeout(deadline).connect().await?;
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
            if puts.len() < OUTSTANDING_MAX / self.threads {
                let number = choice.sample(&mut rng) as u32;
                let key = number * plan.partition(number).keys + put_key(plan, number, &mut rng);
                let put = Put { key: key_bytes(key), value: even_value(&mut rng) };
                let answer = call::<Put, ()>(channel.clone(), "/etcdserverpb.KV/Put", put);
                puts.spawn(async move { (due_us, answer.await.ok().map(|()| clock.now_us())) });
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

async fn find_leader(addresses: &[String]) -> Result<String> {
    let give_up = Instant::now() + START_PATIENCE;
    loop {
        for address in addresses {
            let channel = Endpoint::new(address.clone())?.timeout(START_PATIENCE).connect_lazy();
            let status = call::<(), Status>(channel, "/etcdserverpb.Maintenance/Status", ()).await;
            if status.is_ok_and(|it| it.header.is_some_and(|header| header.member == it.leader)) {
                return Ok(address.clone());
            }
        }
        ensure!(Instant::now() < give_up, "etcd has elected no leader");
        tokio::time::sleep(START_PATIENCE / 300).await;
    }
}

async fn call<Q, A>(channel: Channel, path: &'static str, request: Q) -> Result<A>
where
    Q: prost::Message + 'static,
    A: prost::Message + Default + 'static,
{
    let mut grpc = Grpc::new(channel);
    grpc.ready().await?;
    let path = tonic::codegen::http::uri::PathAndQuery::from_static(path);
    let response =
        grpc.unary(tonic::Request::new(request), path, tonic_prost::ProstCodec::default());
    Ok(response.await?.into_inner())
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
