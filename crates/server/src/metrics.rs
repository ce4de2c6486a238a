//! What the server counts, and how that and the node's status look to Prometheus.

use std::sync::Arc;

use edgeward_node::{Event, Outliers, Phase, Reason, Standing, Status};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets, linear_buckets};
use prometheus_client::registry::Registry;

use crate::wait::Wait;

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

/// How often things have happened on one node since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventCounts {
    /// Elections won, other than a new partition's first.
    pub elections: u64,
    /// New partitions that this node was the first to lead.
    pub first_elections: u64,
    /// The messages sent for `elections`, summed.
    pub election_messages: u64,
    /// The zones whose votes `elections` needed, summed.
    pub election_zones: u64,
    /// The most zones that one of them needed.
    pub election_zones_max: u64,
    /// Handoffs taken up.
    pub handoffs: u64,
    /// Times that older intents were collected.
    pub collections: u64,
    /// Times that a peer went silent.
    pub peers_lost: u64,
}

/// A histogram of seconds, from 50 µs to about a minute.
#[derive(Clone)]
pub(crate) struct Seconds(Histogram);

impl Default for Seconds {
    fn default() -> Self {
        Self(Histogram::new(exponential_buckets(50e-6, 1.5, 36)))
    }
}

impl Seconds {
    pub(crate) fn observe_us(&self, micros: u64) {
        self.0.observe(micros as f64 * 1e-6);
    }
}

/// A histogram of seconds for each keyspace, with visitors' requests apart.
pub(crate) struct Latencies {
    named: ByCaller,
    /// The keyspaces that operators have named count as one here.
    nameless: ByCaller,
    others: Arc<str>,
}

type ByCaller = Family<Caller, Histogram, fn() -> Histogram>;

/// Whether a page tells the names that operators have given to keyspaces.
#[derive(Clone, Copy)]
pub(crate) enum Names {
    Shown,
    Hidden,
}

const BUILT_IN_KEYSPACES: [&str; 2] = ["local", "regional"];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Caller {
    keyspace: Arc<str>,
    /// Whether the client was outside the zone of the partition's leader.
    visitor: bool,
}

impl Default for Latencies {
    fn default() -> Self {
        let family = || ByCaller::new_with_constructor(|| Seconds::default().0);
        Self { named: family(), nameless: family(), others: "(others)".into() }
    }
}

impl Latencies {
    pub(crate) fn observe_us(&self, keyspace: &Arc<str>, visitor: bool, micros: u64) {
        let public =
            if BUILT_IN_KEYSPACES.contains(&&**keyspace) { keyspace } else { &self.others };
        for (family, keyspace) in [(&self.named, keyspace), (&self.nameless, public)] {
            let caller = Caller { keyspace: keyspace.clone(), visitor };
            family.get_or_create(&caller).observe(micros as f64 * 1e-6);
        }
    }

    /// A series that appears only with its first event hides that event from `rate`.
    fn register(&self, name: &str, help: &str, registry: &mut Registry, names: Names) {
        let family = match names {
            Names::Shown => &self.named,
            Names::Hidden => &self.nameless,
        };
        for (keyspace, visitor) in
            BUILT_IN_KEYSPACES.into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            drop(family.get_or_create(&Caller { keyspace: keyspace.into(), visitor }));
        }
        registry.register(name, help, family.clone());
    }
}

struct Zones(Histogram);

impl Default for Zones {
    fn default() -> Self {
        Self(Histogram::new(linear_buckets(1.0, 1.0, 24)))
    }
}

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) commit: Latencies,
    pub(crate) read: Latencies,
    pub(crate) sync: Seconds,
    pub(crate) save: Seconds,
    pub(crate) turn: Seconds,
    pub(crate) delay_lateness: Seconds,
    pub(crate) log_bytes: Counter,
    pub(crate) engine_written_bytes: Counter,
    pub(crate) shed_requests: Counter,
    pub(crate) rate_limited_requests: Counter,
    pub(crate) dropped_frames: Counter,
    pub(crate) refused_peers: Counter,
    pub(crate) refused_clients: Counter,
    pub(crate) unauthenticated_evictions: Counter,
    pub(crate) disks_set_aside: Counter,
    pub(crate) peer_connections: Gauge,
    pub(crate) client_connections: Gauge,
    pub(crate) unauthenticated_connections: Gauge,
    pub(crate) disk_free_bytes: Gauge,
    pub(crate) disk_low: Gauge,
    pub(crate) purged_until: Gauge,
    pub(crate) nap: Gauge,
    pub(crate) connections_apart: Gauge,
    pub(crate) busy: Gauge,
    pub(crate) certificate_expiry: Gauge,
    pub(crate) authority_expiry: Gauge,
    agreed_time: Gauge,
    clock_error: Gauge,
    collect: Seconds,
    zones: Zones,
    moves: Labelled,
    elections: Counter,
    first_elections: Counter,
    election_messages: Counter,
    election_zones: Counter,
    election_zones_max: Gauge,
    handoffs: Counter,
    collections: Counter,
    peers_lost: Counter,
    divergences: Counter,
    disks_gone_back: Counter,
    damaged_replicas: Counter,
}

impl Metrics {
    pub(crate) fn note_time(&self, agreed_ms: Option<u64>, wall_ms: u64) {
        self.agreed_time.set(agreed_ms.map_or(0, |it| it as i64 / 1000));
        self.clock_error.set(agreed_ms.map_or(0, |it| wall_ms as i64 - it as i64));
    }

    pub(crate) fn count(&self, event: &Event) {
        match *event {
            Event::Elected { first: true, .. } => _ = self.first_elections.inc(),
            Event::Elected { zones, messages, .. } => {
                self.elections.inc();
                self.election_messages.inc_by(messages.into());
                self.election_zones.inc_by(zones.into());
                self.election_zones_max.set(self.election_zones_max.get().max(zones.into()));
                self.zones.0.observe(zones.into());
            }
            Event::TookOver { reason, .. } => {
                self.handoffs.inc();
                self.moves.get_or_create(&[("reason", reason_label(reason))]).inc();
            }
            Event::Collected { after, .. } => {
                self.collections.inc();
                self.collect.observe_us(after.as_micros() as u64);
            }
            Event::PeerChanged { up, .. } => _ = self.peers_lost.inc_by(u64::from(!up)),
            Event::Damaged { .. } => _ = self.damaged_replicas.inc(),
            Event::Diverged { .. } => _ = self.divergences.inc(),
            Event::DiskWentBack { .. } => _ = self.disks_gone_back.inc(),
            Event::Arrived { .. }
            | Event::Forked { .. }
            | Event::GivenUp { .. }
            | Event::CreationCancelled { .. }
            | Event::DiskCondemned { .. }
            | Event::AwaitingKeepers { .. }
            | Event::KeepersChanged
            | Event::DiskIsCurrent
            | Event::CatalogChanged
            | Event::Slow { .. }
            | Event::SlowZones { .. }
            | Event::Contested => {}
        }
    }

    pub(crate) fn counts(&self) -> EventCounts {
        EventCounts {
            elections: self.elections.get(),
            first_elections: self.first_elections.get(),
            election_messages: self.election_messages.get(),
            election_zones: self.election_zones.get(),
            election_zones_max: self.election_zones_max.get() as u64,
            handoffs: self.handoffs.get(),
            collections: self.collections.get(),
            peers_lost: self.peers_lost.get(),
        }
    }

    /// In the OpenMetrics text format.
    pub(crate) fn render(&self, status: Option<&Status>, ready: bool, names: Names) -> String {
        let mut registry = Registry::with_prefix("edgeward");
        registry.register("ready", "Whether the node serves", ConstGauge::new(i64::from(ready)));
        self.register_histograms(&mut registry, names);
        self.register_numbers(&mut registry);
        if let Some(status) = status {
            register_status(&mut registry, status);
            register_wait(&mut registry, status);
            register_outliers(&mut registry, &status.outliers);
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to memory cannot fail");
        text
    }

    fn register_histograms(&self, registry: &mut Registry, names: Names) {
        self.commit.register(
            "commit_seconds",
            "From a write's arrival to its answer, sampled",
            registry,
            names,
        );
        self.read.register(
            "read_seconds",
            "From a read's arrival to its answer, sampled",
            registry,
            names,
        );
        let histograms = [
            ("sync_seconds", "Writing and syncing one batch of the log", &self.sync.0),
            ("save_seconds", "Saving one batch of state", &self.save.0),
            ("turn_seconds", "One turn of the node's thread", &self.turn.0),
            ("collect_seconds", "From leading to having collected old intents", &self.collect.0),
            ("delay_lateness_seconds", "Overrun of injected delays", &self.delay_lateness.0),
            ("election_zones", "Zones whose votes an election needed", &self.zones.0),
        ];
        for (name, help, histogram) in histograms {
            registry.register(name, help, histogram.clone());
        }
    }

    fn register_numbers(&self, registry: &mut Registry) {
        // A series that appears only with its first event hides that event from `rate`.
        use Reason::{Asked, Balanced, Drained, Followed, Relieved, Repaired};
        for reason in [Asked, Followed, Balanced, Drained, Relieved, Repaired] {
            self.moves.get_or_create(&[("reason", reason_label(reason))]).inc_by(0);
        }
        registry.register("moves", "Handoffs taken up", self.moves.clone());
        let counters = [
            ("elections", "Elections won, other than a partition's first", &self.elections),
            ("first_elections", "New partitions first led here", &self.first_elections),
            ("election_messages", "Messages sent for elections", &self.election_messages),
            ("peers_lost", "Times that a peer went silent", &self.peers_lost),
            ("damaged_replicas", "Replicas whose state was found damaged", &self.damaged_replicas),
            ("divergences", "Comparisons in which replicas differed", &self.divergences),
            ("disks_gone_back", "Times that the disk was found to be old", &self.disks_gone_back),
            ("log_bytes", "Bytes written to the log", &self.log_bytes),
            (
                "engine_written_bytes",
                "Written by the state engine's flushes and compactions",
                &self.engine_written_bytes,
            ),
            ("shed_requests", "Requests refused before the node saw them", &self.shed_requests),
            ("rate_limited_requests", "Requests over a player's rate", &self.rate_limited_requests),
            ("dropped_frames", "Frames that their link had no room for", &self.dropped_frames),
            ("refused_peers", "Peer connections refused or cut off", &self.refused_peers),
            ("refused_clients", "Client connections refused", &self.refused_clients),
            (
                "unauthenticated_evictions",
                "Connections closed because their pool was full",
                &self.unauthenticated_evictions,
            ),
            ("disks_set_aside", "Disks found old or damaged", &self.disks_set_aside),
        ];
        for (name, help, counter) in counters {
            registry.register(name, help, counter.clone());
        }
        let gauges = [
            ("peer_connections", "Open connections with peers", &self.peer_connections),
            ("client_connections", "Authenticated clients' connections", &self.client_connections),
            (
                "unauthenticated_connections",
                "Open connections that have not authenticated",
                &self.unauthenticated_connections,
            ),
            ("disk_free_bytes", "Room left on the data folder's disk", &self.disk_free_bytes),
            ("disk_low", "Whether that is too little", &self.disk_low),
            ("purged_until_seconds", "When its last whole purge began", &self.purged_until),
            ("nap_microseconds", "How long a busy node gathers input between turns", &self.nap),
            ("connections_apart", "Whether they have their own thread", &self.connections_apart),
            ("busy_microseconds", "How long an input waits for the node's other work", &self.busy),
            (
                "certificate_expiry_seconds",
                "The soonest of its own, its authority's and the public one, as a Unix time",
                &self.certificate_expiry,
            ),
            (
                "authority_expiry_seconds",
                "Of its authority, as a Unix time",
                &self.authority_expiry,
            ),
            (
                "agreed_time_seconds",
                "As a Unix time, or 0 if zones have not agreed",
                &self.agreed_time,
            ),
            ("clock_error_milliseconds", "This machine's clock less that time", &self.clock_error),
        ];
        for (name, help, gauge) in gauges {
            registry.register(name, help, gauge.clone());
        }
    }
}

fn register_outliers(registry: &mut Registry, outliers: &Outliers) {
    let gauges = [
        ("slow", "Whether it is much slower than the rest of its zone", outliers.is_slow.into()),
        (
            "time_refused",
            "Whether most zones' clocks jumped",
            outliers.refused_jump.is_some().into(),
        ),
        ("slow_zones", "Zones whose disks it finds slow", outliers.slow_zones.len() as u64),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_wait(registry: &mut Registry, status: &Status) {
    let gauge = ConstGauge::new(Wait::of(status).count_down(status) as i64);
    registry.register("awaited_peers_down", "Peers that are down, and that its start needs", gauge);
}

fn register_status(registry: &mut Registry, status: &Status) {
    let Status { stats, totals, peers, .. } = status;
    let down = peers.iter().filter(|peer| !peer.is_up).count();
    let detoured = peers.iter().filter(|peer| peer.is_detoured).count();
    let is = |standing| u64::from(status.standing == standing);
    let gauges = [
        ("checking", "Whether it is vetting its disk", (status.phase == Phase::Checking).into()),
        ("disk_stalled", "Whether writes have stopped finishing", status.disk_stalled.into()),
        ("disk_old", "Whether the disk has gone back, and has not caught up", is(Standing::Old)),
        ("awaiting_keepers", "Whether too few keepers have judged the disk", is(Standing::Unknown)),
        ("unfounded", "Whether the cluster lacks founding disks", status.is_unfounded.into()),
        ("peers", "Peers kept in touch with", peers.len() as u64),
        ("peers_down", "Those of them that are silent", down as u64),
        ("peers_detoured", "Those of them that are reached round a bad link", detoured as u64),
        ("partitions_leading", "Partitions led here", stats.leading),
        ("partitions_held", "Partitions whose data is here", stats.replicas),
        ("partitions_witnessed", "Partitions only witnessed here", stats.witnessing),
        ("partitions_leaderless", "Replicas with no live leader", stats.at_risk.leaderless),
        (
            "partitions_short_of_replicas",
            "Led here, a member missing",
            stats.at_risk.short_or_behind(),
        ),
        (
            "partitions_in_dark_zones",
            "Led here, a group in a dark zone",
            stats.at_risk.in_dark_zones,
        ),
        (
            "partitions_exposed",
            "Held here, a member missing; pauses scrubbing",
            stats.at_risk.exposed,
        ),
        (
            "replicas_forked",
            "With writes that their leaders lack",
            stats.at_risk.forked.values().sum(),
        ),
        ("fullest_partition_percent", "Of its size limit; led here", stats.fullest_percent()),
        ("tombstones", "Partitions that have left", stats.tombstones),
        ("live_intents", "Summed over the partitions led here", stats.live_intents.sum),
        ("live_intents_max", "The most that one of those has", stats.live_intents.max),
        ("cached_bytes", "Memory used by cached state", stats.memory.cached_bytes),
        ("table_bytes", "Memory that cannot be evicted", stats.memory.table_bytes),
        ("write_backlog_bytes", "Waiting for the disk", stats.memory.write_backlog_bytes),
        ("unapplied_bytes", "Slots of uncached partitions", stats.memory.unapplied_bytes),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let counters = [
        ("writes", "Writes answered as leader", totals.writes),
        ("reads", "Reads answered as leader", totals.reads),
        ("forwards", "Requests passed to another node", totals.forwards),
        ("redirects", "Forwards that came back with a better hint", totals.redirects),
        ("directory_requests", "Questions and hints for the directory", totals.directory_requests),
        ("overloads", "Requests that the node refused as overload", totals.overloads),
        ("frames", "Frames sent", totals.sent.frames),
        ("heartbeats", "Frames sent only to show that this node is alive", totals.sent.heartbeats),
        ("saved_bytes", "Handed to the state engine", totals.saved_bytes),
        ("checkpoints", "Checkpoints finished; each cuts the log", totals.checkpoints),
        ("scrubbed_bytes", "State read back to look for damage", totals.scrub.bytes),
        ("scrub_passes", "Times the scrubber reached its last replica", totals.scrub.passes),
        ("comparisons", "Checksums that every replica gave", totals.scrub.comparisons),
        ("page_reads", "Reads of the disk that one partition waited for", totals.page_reads),
        ("dropped_for_memory", "Accepts and snapshot pieces dropped", totals.dropped_for_memory),
        ("snapshot_bytes", "Snapshots sent to other nodes", totals.sent.snapshot_bytes),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn reason_label(reason: Reason) -> &'static str {
    match reason {
        Reason::Asked => "asked",
        Reason::Followed => "followed",
        Reason::Balanced => "balanced",
        Reason::Drained => "drained",
        Reason::Relieved => "relieved",
        Reason::Repaired => "repaired",
        Reason::Elected => "elected",
    }
}
