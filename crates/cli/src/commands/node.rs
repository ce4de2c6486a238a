//! `edgeward node`.

use std::io::{IsTerminal, stderr};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use edgeward_node::{Level, MemoryBudget, PlacementSettings, Settings};
use edgeward_server::{
    AllowedOrigin, Birth, Config, LEAST_MEMORY_MB, PublicAccess, PublicCertificateFiles, Threads,
    default_memory_budget,
};
use edgeward_topology::METRICS_PORT;
use edgeward_topology::NodeId;
use tracing_appender::non_blocking::NonBlockingBuilder;
use tracing_subscriber::EnvFilter;

use crate::addresses;
use crate::identity::{Identity, IdentityArgs};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    identity: IdentityArgs,
    /// A folder on the host's own disk, in no snapshot of the data. A small file there shows a volume that was put back
    #[arg(long, env = "EDGEWARD_HOST_DATA", value_name = "DIR", default_value = "/var/tmp")]
    host_data: PathBuf,
    /// Listen at this address, and not at the hosts that the topology gives
    #[arg(long, env = "EDGEWARD_LISTEN_HOST", value_name = "IP", value_parser = addresses::ip)]
    listen_host: Option<IpAddr>,
    /// Serve /metrics, /livez and /readyz here too, in plain HTTP
    #[arg(long, env = "EDGEWARD_METRICS_ADDRESS", value_name = "HOST[:PORT]", value_parser = addresses::with_port::<METRICS_PORT>)]
    metrics_address: Option<String>,
    /// Log one JSON object per line
    #[arg(long, env = "EDGEWARD_LOG_JSON")]
    log_json: bool,
    /// What to log, such as `edgeward=debug`
    #[arg(long, env = "EDGEWARD_LOG", value_name = "FILTER", default_value = "warn,edgeward=info")]
    #[arg(value_parser = crate::environment::log_filter)]
    log: String,
    #[command(flatten, next_help_heading = "For browsers and players' devices")]
    public: Public,
    #[command(flatten, next_help_heading = "Tuning")]
    tuning: Tuning,
    #[command(flatten, next_help_heading = "For tests only")]
    testing: Testing,
}

#[derive(clap::Args)]
struct Public {
    /// Let the web pages of these origins use the node, such as `https://game.example`,
    /// `http://localhost:*` for any port, or `*` for all
    #[arg(long, env = "EDGEWARD_ALLOW_ORIGIN", value_name = "ORIGIN,...", value_delimiter = ',')]
    allow_origin: Vec<AllowedOrigin>,
    /// A certificate chain, as PEM, for clients that ask for one of its names. It is reloaded
    #[arg(long, env = "EDGEWARD_PUBLIC_CERTIFICATE", value_name = "FILE")]
    #[arg(requires = "public_certificate_key", conflicts_with = "plaintext")]
    public_certificate: Option<PathBuf>,
    /// The private key of that certificate
    #[arg(long, env = "EDGEWARD_PUBLIC_CERTIFICATE_KEY", value_name = "FILE")]
    #[arg(requires = "public_certificate")]
    public_certificate_key: Option<PathBuf>,
    /// Let clients on this machine, such as a proxy that ends TLS, connect without TLS
    #[arg(long, env = "EDGEWARD_LOOPBACK_PLAINTEXT")]
    loopback_plaintext: bool,
}

#[derive(clap::Args)]
struct Tuning {
    /// The node's memory budget [default: its cgroup's limit, or else 4096]
    #[arg(long, env = "EDGEWARD_MEMORY_MB", value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(LEAST_MEMORY_MB)..))]
    memory_mb: Option<u32>,
    /// Cache less of partitions' state than the budget allows
    #[arg(long, env = "EDGEWARD_CACHE_MB", value_name = "MIB")]
    cache_mb: Option<u32>,
    /// How much log is kept (twice), and so replayed at a restart; up to 8 times this if saving is dear
    #[arg(long, env = "EDGEWARD_CHECKPOINT_MB", value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    checkpoint_mb: Option<u32>,
    /// How long a member may be silent before it is replaced
    #[arg(long, env = "EDGEWARD_REPAIR_AFTER_S", value_name = "SECONDS")]
    repair_after_s: Option<u32>,
    /// The most bandwidth that snapshots for other nodes may take. By default a refill takes what the link has to spare
    #[arg(long, env = "EDGEWARD_SNAPSHOT_MB_PER_S", value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    snapshot_mb_per_s: Option<u32>,
    /// How fast stored state is read back and compared with other replicas'. 0 turns that off
    #[arg(long, env = "EDGEWARD_SCRUB_KB_PER_S", value_name = "KIB")]
    scrub_kb_per_s: Option<u32>,
    /// The least time between the starts of two passes of that
    #[arg(long, env = "EDGEWARD_SCRUB_EVERY_S", value_name = "SECONDS")]
    scrub_every_s: Option<u32>,
    /// In a cluster of more nodes than this, those that share no partition talk through gateways
    #[arg(long, env = "EDGEWARD_MESH_LIMIT", value_name = "NODES")]
    mesh_limit: Option<usize>,
    /// Move partitions only when asked, and never to follow their requests
    #[arg(long, env = "EDGEWARD_NO_FOLLOW")]
    no_follow: bool,
    /// Keep this much of the disk for deletes, and refuse the writes that would need it
    #[arg(long, env = "EDGEWARD_MIN_FREE_MB", value_name = "MIB", default_value_t = 256)]
    min_free_mb: u32,
    /// Remove all that has been deleted or erased from the disk's files at least this often
    #[arg(long, env = "EDGEWARD_PURGE_EVERY_S", value_name = "SECONDS", default_value_t = 86_400, value_parser = clap::value_parser!(u32).range(1..))]
    purge_every_s: u32,
    /// The device that shows when a virtual machine has been resumed from a snapshot, if it exists
    #[arg(long, env = "EDGEWARD_VM_CLOCK", value_name = "FILE", default_value = "/dev/vmclock0")]
    vm_clock: PathBuf,
    /// The most connections of clients that have shown a token
    #[arg(long, env = "EDGEWARD_MAX_CONNECTIONS", value_name = "COUNT", default_value_t = 100_000)]
    max_connections: u32,
}

#[derive(clap::Args)]
struct Testing {
    /// Use no TLS. Anyone on the network can then read tokens, and act as any node
    #[arg(long)]
    plaintext: bool,
    /// Keep one copy of `local` and `regional` data, as `edgeward dev` does. The cluster must have one node
    #[arg(long)]
    unreplicated: bool,
    /// Inject the faults in this JSON file, which is read again on SIGHUP
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Keep the connections on another thread, as under a heavy load, and make every turn a wave
    #[arg(long)]
    apart_threads: bool,
    /// Move the connections to another thread and back many times a second
    #[arg(long)]
    restless_threads: bool,
    /// Never collect old intents, to show how elections then creep outward
    #[arg(long)]
    no_collect: bool,
    /// Pass for a release of this level, to rehearse an upgrade with one binary
    #[arg(long, value_name = "LEVEL", value_parser = level)]
    pretend_level: Option<Level>,
}

fn level(text: &str) -> Result<Level, &'static str> {
    text.parse().ok().and_then(Level::new).ok_or("a level is a number from 1 to 64")
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let logger = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(&args.log)?);
    // A full pipe or a stalled disk behind standard error must cost lines, not hold the node up.
    let writer = NonBlockingBuilder::default().buffered_lines_limit(4096).thread_name("logger");
    let (writer, _flush_on_return) = writer.finish(stderr());
    let logger = logger.with_writer(writer).with_target(false).log_internal_errors(false);
    if args.log_json {
        logger.json().flatten_event(true).init();
    } else {
        logger.with_ansi(stderr().is_terminal()).init();
    }

    let host = args.identity.host()?;
    let birth = Birth::expect(&args.tuning.vm_clock);
    let Identity { me, topology, has_founded_disk } =
        crate::commands::runtime()?.block_on(args.identity.resolve())?;
    let (tuning, testing) = (args.tuning, args.testing);
    let mut settings = tuning.settings(me);
    settings.placement.collect = !testing.no_collect;
    settings.limits.level = testing.pretend_level.unwrap_or(Level::NEWEST);
    Ok(edgeward_server::run(Config {
        release: env!("RELEASE"),
        settings,
        topology,
        host,
        data: args.identity.data().to_owned(),
        host_data: args.host_data,
        birth: has_founded_disk.then_some(birth),
        secrets: args.identity.secrets(),
        plaintext: testing.plaintext,
        unreplicated: testing.unreplicated,
        public: args.public.into(),
        listen_host: args.listen_host,
        metrics_address: args.metrics_address,
        threads: match (testing.restless_threads, testing.apart_threads) {
            (true, _) => Threads::Restless,
            (_, true) => Threads::Apart,
            _ => Threads::ByLoad,
        },
        max_connections: tuning.max_connections,
        min_free_bytes: bytes(tuning.min_free_mb) as u64,
        purge_period: Duration::from_secs(tuning.purge_every_s.into()),
        vm_clock: tuning.vm_clock,
        faults: testing.faults,
    })?)
}

impl From<Public> for PublicAccess {
    fn from(args: Public) -> Self {
        let files = args.public_certificate.zip(args.public_certificate_key);
        Self {
            origins: args.allow_origin,
            certificate: files.map(|(chain, key)| PublicCertificateFiles { chain, key }),
            loopback_plaintext: args.loopback_plaintext,
        }
    }
}

impl Tuning {
    fn settings(&self, me: NodeId) -> Settings {
        let usual = Settings::new(me);
        let memory =
            self.memory_mb.map(bytes).map_or_else(default_memory_budget, MemoryBudget::new);
        let seconds = |seconds: u32| Duration::from_secs(seconds.into());
        let snapshot_rate = self.snapshot_mb_per_s.map(|mebibytes| bytes(mebibytes) as u64);
        let scrub_rate = self.scrub_kb_per_s.map(|kibibytes| u64::from(kibibytes) << 10);
        Settings {
            memory,
            cache_bytes: self.cache_mb.map_or(usize::MAX, bytes).min(memory.cache()),
            checkpoint_bytes: self.checkpoint_mb.map_or(usual.checkpoint_bytes, bytes),
            placement: PlacementSettings {
                follow: !self.no_follow,
                repair_after: self.repair_after_s.map_or(usual.placement.repair_after, seconds),
                max_replicas: memory.replicas(),
                ample_room_mb: self.min_free_mb.saturating_mul(4),
                ..usual.placement
            },
            snapshot_bytes_per_second: snapshot_rate.unwrap_or(usual.snapshot_bytes_per_second),
            scrub_bytes_per_second: scrub_rate.unwrap_or(usual.scrub_bytes_per_second),
            scrub_every: self.scrub_every_s.map_or(usual.scrub_every, seconds),
            mesh_limit: self.mesh_limit.unwrap_or(usual.mesh_limit),
            ..usual
        }
    }
}

fn bytes(mebibytes: u32) -> usize {
    (mebibytes as usize) << 20
}
