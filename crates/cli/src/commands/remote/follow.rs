//! `edgeward backup follow`: a process that appends feeds beside the backups, and serves metrics.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use edgeward_backup::{Backup, Kept, Place, Recorder};
use futures_util::future::join_all;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::pacing::Pacing;
use super::schedule::serve_metrics;
use super::transfers::warn_of_cut;
use crate::connection::Options;

const RETRY_AFTER: Duration = Duration::from_secs(2);
const MEASURE_EVERY: Duration = Duration::from_secs(2);
const KEEP_UP_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(super) struct Follow {
    #[arg(required = true, value_name = "KEYSPACE")]
    keyspaces: Vec<String>,
    /// Where their backups are: a folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// For how long to keep changes. Those since the last complete backup before that are kept too
    #[arg(long, value_name = "DURATION", default_value = "48h", value_parser = humantime::parse_duration)]
    keep: Duration,
    /// Where to serve /metrics, for the alerts
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7698", value_parser = crate::addresses::socket::<7698>)]
    metrics: SocketAddr,
    #[command(flatten)]
    pacing: Pacing,
}

#[derive(Default)]
struct Job<'a> {
    keyspace: &'a str,
    followed_until: Gauge,
    failures: Counter,
}

impl Follow {
    /// Runs until the process is ended.
    pub(super) async fn run(self, options: &Options) -> Result<bool> {
        let (root, mut registry) =
            (Place::open(&self.to)?, Registry::with_prefix("edgeward_trail"));
        let keyspaces = BTreeSet::from_iter(&self.keyspaces).into_iter();
        let jobs = Vec::from_iter(keyspaces.map(|it| Job::new(it, &mut registry)));
        // One backup serves them all, so all groups come before it, and only one job at a time may take it.
        let turn = &Mutex::new(());
        let join = async |job: &Job<'_>| {
            let admin = self.pacing.connect_quietly(options).await?;
            Recorder::start(&admin, &root, job.keyspace).await.map(drop)
        };
        let persist = async |job: &Job<'_>| loop {
            let Err(error) = self.attempt((job, turn), &root, options).await;
            job.fail("follow", &error);
            sleep(RETRY_AFTER).await;
        };
        let work = async {
            if jobs.len() > 1 {
                // Each job tries again, and reports a failure.
                join_all(jobs.iter().map(join)).await;
            }
            drop::<Vec<()>>(join_all(jobs.iter().map(persist)).await);
        };
        serve_metrics(self.metrics, registry, work).await.map(|()| true)
    }

    async fn attempt(
        &self,
        (job, turn): (&Job<'_>, &Mutex<()>),
        root: &Place,
        options: &Options,
    ) -> Result<Infallible> {
        let admin = self.pacing.connect_quietly(options).await?;
        let recorder = Recorder::start(&admin, root, job.keyspace).await?;
        let (group, place) = recorder.describe();
        eprintln!("Following {} into {place}, as the group {group}", job.keyspace);
        let measure = async {
            loop {
                if let Ok(until_ms) = recorder.followed_until_ms().await {
                    job.followed_until.set((until_ms / 1000) as i64);
                }
                sleep(MEASURE_EVERY).await;
            }
        };
        let keep_up = async {
            loop {
                let kept = async { (turn.lock().await, recorder.keep_up(self.keep).await).1 };
                match kept.await {
                    Ok(Kept { taken, deleted }) => {
                        for Backup { place, manifest } in &taken {
                            eprintln!("Took {place}");
                            warn_of_cut(manifest);
                        }
                        deleted.iter().for_each(|place| eprintln!("Deleted {place}"));
                    }
                    Err(error) => job.fail("back up or prune", &error),
                }
                timeout(KEEP_UP_EVERY, recorder.next_break()).await.ok();
            }
        };
        tokio::select! {
            failure = recorder.follow() => failure,
            never = measure => never,
            never = keep_up => never,
        }
    }
}

impl<'a> Job<'a> {
    fn new(keyspace: &'a str, registry: &mut Registry) -> Self {
        let job = Self { keyspace, ..Self::default() };
        let registry =
            registry.sub_registry_with_label(("keyspace".into(), keyspace.to_owned().into()));
        let help = "Until when the changes of every zone are saved, as a Unix time, or 0";
        registry.register("saved_until_seconds", help, job.followed_until.clone());
        registry.register("failures", "Attempts that failed", job.failures.clone());
        job
    }

    fn fail(&self, work: &str, error: &anyhow::Error) {
        self.failures.inc();
        eprintln!("error: cannot {work} {}: {error:#}", self.keyspace);
    }
}
