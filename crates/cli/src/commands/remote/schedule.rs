//! `edgeward backup schedule`: a process that takes backups, deletes old ones, and serves metrics.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use edgeward_backup::{Backup, Place, Series, Terms};
use futures_util::future::join_all;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use super::pacing::Pacing;
use super::transfers::warn_of_cut;
use crate::connection::Options;

/// A backup that failed is tried again after this, or after the interval if that is shorter.
const RETRY_AFTER: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(super) struct Schedule {
    #[arg(required = true, value_name = "KEYSPACE")]
    keyspaces: Vec<String>,
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// From the start of one backup to the start of the next
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_interval)]
    every: Duration,
    /// How many complete backups of each keyspace to keep
    #[arg(long, value_name = "COUNT", default_value_t = 48, value_parser = clap::value_parser!(u16).range(1..))]
    keep: u16,
    /// Leave out partitions that cannot be reached. Such a backup does not count towards --keep
    #[arg(long)]
    partial: bool,
    /// Where to serve /metrics, for the alerts
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7699", value_parser = crate::addresses::socket::<7699>)]
    metrics: SocketAddr,
    #[command(flatten)]
    pacing: Pacing,
}

/// The backups of one keyspace.
#[derive(Default)]
struct Job {
    keyspace: String,
    has_failed: Cell<bool>,
    last_complete: Gauge,
    failures: Counter,
}

impl Schedule {
    /// Runs until the process is ended. A backup that is cut short is pruned in its turn.
    pub(super) async fn run(self, options: &Options) -> Result<bool> {
        let root = Place::open(&self.to)?;
        let mut registry = Registry::with_prefix("edgeward_backup");
        let keyspaces: BTreeSet<_> = self.keyspaces.iter().collect();
        let jobs: Vec<_> =
            keyspaces.into_iter().map(|it| self.register(it, &mut registry)).collect();
        let keep_up = async {
            loop {
                let (apart, together): (Vec<_>, Vec<_>) =
                    jobs.iter().partition(|it| it.has_failed.get());
                let groups = apart.chunks(1).chain([&together[..]]).filter(|it| !it.is_empty());
                let pauses =
                    join_all(groups.map(|group| self.try_step(group, &root, options))).await;
                tokio::time::sleep(pauses.into_iter().min().unwrap_or(self.every)).await;
            }
        };
        serve_metrics(self.metrics, registry, keep_up).await.map(|()| true)
    }

    /// Keyspaces that fail together are tried apart at once, so that one cannot stop the others' backups.
    async fn try_step(&self, group: &[&Job], root: &Place, options: &Options) -> Duration {
        let stepped = self.step(group, root, options).await;
        group.iter().for_each(|job| job.has_failed.set(stepped.is_err()));
        stepped.unwrap_or_else(|error| {
            let [job] = group else {
                eprintln!("warning: cannot back up the keyspaces as one cut: {error:#}");
                return Duration::ZERO;
            };
            job.failures.inc();
            eprintln!("error: cannot back up {}: {error:#}", job.keyspace);
            self.every.min(RETRY_AFTER)
        })
    }

    /// Backs them all up if one is due. Returns how long it is until the next.
    async fn step(&self, group: &[&Job], root: &Place, options: &Options) -> Result<Duration> {
        let admin = self.pacing.connect_quietly(options).await?;
        let (cluster_id, mut all) = (admin.cluster_id(&group[0].keyspace).await?, Vec::new());
        let (asked_ms, asked_at) = (admin.now_ms(&group[0].keyspace).await?, Instant::now());
        let now_ms = || asked_ms + asked_at.elapsed().as_millis() as u64;
        let terms = Terms { every: self.every, keep: self.keep.into() };
        for job in group {
            all.push(Series::open(root, (&cluster_id, &job.keyspace), terms, now_ms()).await?);
        }
        let note =
            |all: &[Series]| group.iter().zip(all).for_each(|(job, series)| job.note(series));
        let wait = |all: &[Series]| {
            all.iter().map(|it| self.time_to_next(it, now_ms())).min().unwrap_or_default()
        };
        note(&all);
        // Backups that were taken apart only stand in for a cut. They neither put it off nor displace one.
        let is_apart = group[0].has_failed.get() && self.keyspaces.len() > 1;
        if wait(&all).is_zero() || !Series::end_in_one_cut(&all) {
            for Backup { place, manifest } in Series::extend(&mut all, &admin, self.partial).await?
            {
                let (partitions, missing) = (manifest.partitions, manifest.missing.len());
                eprintln!("Took {place}: {partitions} partitions, and {missing} left out");
                warn_of_cut(manifest);
            }
            note(&all);
            if !is_apart {
                let pruned = Series::prune(&all).await?;
                pruned.iter().for_each(|place| eprintln!("Deleted {place}"));
            }
        }
        Ok(if is_apart { wait(&all).min(RETRY_AFTER) } else { wait(&all) })
    }

    fn time_to_next(&self, series: &Series, now_ms: u64) -> Duration {
        let age_ms = now_ms.saturating_sub(series.newest_ms().unwrap_or(0));
        self.every.saturating_sub(Duration::from_millis(age_ms))
    }

    fn register(&self, keyspace: &str, registry: &mut Registry) -> Job {
        let registry =
            registry.sub_registry_with_label(("keyspace".into(), keyspace.to_owned().into()));
        let job = Job { keyspace: keyspace.into(), ..Job::default() };
        let interval = Gauge::<i64>::default();
        interval.set(self.every.as_secs() as i64);
        registry.register("interval_seconds", "How often a backup is due", interval);
        let help = "When the newest complete backup began, as a Unix time, or 0";
        registry.register("last_complete_seconds", help, job.last_complete.clone());
        registry.register("failures", "Attempts that failed", job.failures.clone());
        job
    }
}

impl Job {
    fn note(&self, series: &Series) {
        self.last_complete.set((series.newest_complete_ms().unwrap_or(0) / 1000) as i64);
    }
}

/// For as long as the `work` goes on, which begins only once it listens.
pub(super) async fn serve_metrics(
    address: SocketAddr,
    registry: Registry,
    work: impl Future<Output = ()>,
) -> Result<()> {
    let cannot_listen = || format!("cannot listen on {address} (--metrics picks another)");
    let listener = TcpListener::bind(address).await.with_context(cannot_listen)?;
    eprintln!("Metrics are at http://{}/metrics", listener.local_addr()?);
    tokio::select! {
        () = work => Ok(()),
        served = axum::serve(listener, routes(registry)) => Ok(served?),
    }
}

fn routes(registry: Registry) -> Router {
    let registry = Arc::new(registry);
    let render = move || {
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to memory cannot fail");
        let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        std::future::ready(([(CONTENT_TYPE, kind)], text))
    };
    Router::new().route("/metrics", get(render))
}

/// Backups are ordered by their names, which tell the time to the second.
fn parse_interval(text: &str) -> Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    anyhow::ensure!(interval >= Duration::from_secs(1), "it must be a second or more");
    Ok(interval)
}
