//! A scenario file: what to run, what to do to it, and what to expect.

mod crowd;
mod fault;
mod matches;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub(crate) use self::crowd::Crowd;
pub(crate) use self::fault::{Between, Fault, FaultKind, LinkFailure};
pub(crate) use self::matches::Matches;
use crate::target::Target;

/// The map has places for this many.
pub(crate) const MAX_ZONES: usize = 24;

/// One experiment. Whatever a file leaves out is as in the city at peak.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Scenario {
    pub(crate) name: String,
    pub(crate) description: String,
    /// How long the load is measured. With steps, how long a rate must be held.
    pub(crate) duration_s: f64,
    /// How long it runs before that.
    pub(crate) warm_up_s: f64,
    /// How long the filled cluster has no load before that. Its CPU is measured in the second half.
    pub(crate) idle_s: u32,
    pub(crate) cluster: Cluster,
    pub(crate) network: Network,
    pub(crate) partitions: Partitions,
    pub(crate) load: Load,
    pub(crate) moves: Moves,
    /// If present, partitions with issued names come and go, on top of the load.
    pub(crate) matches: Option<Matches>,
    /// If present, players connect and watch, on top of the load.
    pub(crate) crowd: Option<Crowd>,
    pub(crate) faults: Vec<Fault>,
    /// If present, the rate is stepped up from `load.writes_per_s` until the cluster falls behind.
    pub(crate) steps: Option<Steps>,
    /// By the name of the figure.
    pub(crate) targets: BTreeMap<String, Target>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Cluster {
    /// The first so many zones of the map.
    pub(crate) zones: usize,
    pub(crate) sites_per_zone: usize,
    /// Sites take these sizes in turn.
    pub(crate) nodes_per_site: Vec<usize>,
    /// Pins each node to so many cores of its own, and the load to the rest. Zero pins nothing.
    pub(crate) cores_per_node: usize,
    /// Instead, makes each site one host, with so many cores for all its nodes.
    pub(crate) cores_per_site: usize,
    /// Whether the sites of every zone but the first have one node, and one core in place of those.
    pub(crate) small_neighbours: bool,
    /// Instead, pins all the nodes of a zone to so many cores.
    pub(crate) cores_per_zone: usize,
    /// More flags for `edgeward node`.
    pub(crate) node_args: Vec<String>,
    /// What the kernel lets each node allocate. A node that needs more crashes, which fails the run.
    pub(crate) memory_limit_mb: Option<u64>,
    /// Added to each write of the first node's disk for the whole run, set-up included.
    pub(crate) slow_disk_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Network {
    /// Multiplies every injected delay. Zero leaves them to the real network.
    pub(crate) delay_factor: f64,
    pub(crate) zone_round_trip_ms: f64,
    /// Added to that inside a site, whatever the factor: a site's machine has no delay of its own.
    pub(crate) site_round_trip_ms: f64,
    pub(crate) jitter_ms: f64,
    pub(crate) zone_loss: f64,
    pub(crate) far_loss: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Partitions {
    pub(crate) count: usize,
    pub(crate) regional_share: f64,
    /// More `regional` partitions, with no load, led in the zone that a zone's outage takes.
    pub(crate) doomed: usize,
    /// How many keys the median partition has, besides its inventory and counters.
    pub(crate) median_keys: u32,
    /// How many partitions are big, and how big.
    pub(crate) big: usize,
    pub(crate) big_mb: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Load {
    pub(crate) mix: Mix,
    pub(crate) writes_per_s: f64,
    pub(crate) reads_per_write: f64,
    /// The hot partition's part of `writes_per_s`.
    pub(crate) hot_writes_per_s: f64,
    pub(crate) visitor_share: f64,
    /// The share of the partitions that get any requests.
    pub(crate) used_share: f64,
    /// The share of the others that are written to as an outage begins, to time their recovery.
    pub(crate) probed_idle_share: f64,
    /// The share of the game's requests for a key that go to one which the partition did not begin
    /// with. Most of those are absent, so puts to them make the state grow.
    pub(crate) new_key_share: f64,
    /// The share of the game's writes that put a value of 1 MiB under such a key.
    pub(crate) largest_value_share: f64,
    /// The load begins at this share of its rate, and reaches all of it half way through.
    pub(crate) ramp_from: f64,
    /// If present, one client sends these writes on top of the load.
    pub(crate) flood: Option<Flood>,
    /// Whether the players of each partition watch it.
    pub(crate) watch: bool,
    /// Whether both keyspaces have a feed, with a consumer in each zone.
    pub(crate) feed: bool,
    /// How many callers each client has that transfer items between partitions, and often crash.
    pub(crate) traders: usize,
    /// How many callers each client has that trade among the accounts of its bank.
    pub(crate) tellers: usize,
    /// The share of the game's writes that are trades between two `local` partitions, a tenth of them across zones.
    pub(crate) swap_share: f64,
    /// When a request is given up as failed.
    pub(crate) deadline_s: f64,
    /// The least. A site gets one for each 30,000 requests a second.
    pub(crate) clients_per_site: usize,
    /// For each machine. Zero takes a fifth of its cores, or all that pinned nodes leave, or what its busiest site needs.
    pub(crate) threads: usize,
}

/// More writes than the cluster can take, from the first client of the first site. What it floods
/// is left out of the usual figures, which then show what the others suffer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Flood {
    pub(crate) writes_per_s: f64,
    /// Larger values let one client send more than the nodes can take.
    pub(crate) value_bytes: u16,
    /// Whether they all go to one partition. Otherwise they go to all of that client's.
    pub(crate) one_partition: bool,
}

/// What the requests look like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Mix {
    /// Lanternfall's, with all its skew.
    Game,
    /// Puts of 200 bytes, spread evenly over partitions of one size.
    Puts,
    /// The same puts, with the game's skew among partitions and among their keys.
    UnevenPuts,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Moves {
    pub(crate) per_min: f64,
    pub(crate) far_share: f64,
    pub(crate) racing_share: f64,
    pub(crate) unasked_share: f64,
    /// Instead of the above, every partition is moved through every zone once.
    pub(crate) tour: bool,
    /// Or else all players begin in the second zone, and go to the first site during so much of the
    /// warm-up. They send nothing until they are there.
    pub(crate) gather_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Steps {
    /// Each step's rate over the one before.
    pub(crate) factor: f64,
    /// How long each rate is measured during the search for the one to hold.
    pub(crate) step_s: f64,
    /// A rate is sustained while the writes' p99 is under this.
    pub(crate) p99_ms: f64,
    /// Whether etcd is then given the same, if it is installed.
    pub(crate) etcd: bool,
    /// The same for NATS JetStream.
    #[serde(default)]
    pub(crate) nats: bool,
}

impl Scenario {
    /// Reads a file, and applies settings like `load.writes_per_s=1000` on top.
    pub(crate) fn read(path: &Path, settings: &[String]) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        let scenario = text.and_then(|text| Self::parse(&text, settings));
        scenario.with_context(|| format!("cannot use the scenario {}", path.display()))
    }

    pub(crate) fn parse(text: &str, settings: &[String]) -> Result<Self> {
        let mut table: toml::Table = text.parse()?;
        for setting in settings {
            apply(&mut table, setting).with_context(|| format!("in --set {setting}"))?;
        }
        let scenario: Self = table.try_into()?;
        scenario.validate()?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        let Self { cluster, partitions, load, moves, .. } = self;
        ensure!((1..=MAX_ZONES).contains(&cluster.zones), "cluster.zones must be 1 to {MAX_ZONES}");
        let sizes = &cluster.nodes_per_site;
        let pins = [cluster.cores_per_node, cluster.cores_per_site, cluster.cores_per_zone];
        ensure!(
            cluster.sites_per_zone > 0 && !sizes.is_empty() && !sizes.contains(&0),
            "every zone needs a site, and every site a node"
        );
        ensure!(
            pins.iter().filter(|&&cores| cores > 0).count() <= 1,
            "give only one of cluster.cores_per_node, cores_per_site and cores_per_zone"
        );
        ensure!(self.duration_s > 0.0 && self.warm_up_s >= 0.0, "the duration must be positive");
        ensure!(partitions.count > partitions.big, "partitions.count must exceed partitions.big");
        ensure!(partitions.median_keys > 0, "partitions.median_keys must be positive");
        ensure!(load.clients_per_site > 0, "load.clients_per_site must be positive");
        ensure!(load.deadline_s > 0.0, "load.deadline_s must be positive");
        ensure!(load.reads_per_write >= 0.0 && moves.per_min >= 0.0, "rates cannot be negative");
        ensure!(
            (0.0..=load.writes_per_s).contains(&load.hot_writes_per_s),
            "load.hot_writes_per_s is part of load.writes_per_s, and cannot be more"
        );
        ensure!(
            load.flood.is_none() || load.mix == Mix::Puts && moves.per_min == 0.0,
            "a flood needs load.mix = \"puts\" and no moves"
        );
        ensure!(
            moves.gather_s.is_none_or(|it| cluster.zones > 1 && it > 0.0 && it <= self.warm_up_s),
            "moves.gather_s needs a second zone, and must be a part of warm_up_s"
        );
        let shares =
            [partitions.regional_share, load.visitor_share, load.ramp_from, load.used_share];
        let shares = shares.into_iter().chain([load.new_key_share, load.largest_value_share]);
        let shares = shares.chain([moves.far_share, moves.racing_share, load.probed_idle_share]);
        ensure!(
            shares
                .chain([moves.unasked_share, load.swap_share])
                .all(|share| (0.0..=1.0).contains(&share)),
            "shares must be between 0 and 1"
        );
        self.faults
            .iter()
            .try_for_each(|fault| fault.validate(cluster.zones, cluster.sites_per_zone))?;
        let spikes = self.faults.iter().filter(|it| matches!(it.kind, FaultKind::Spike { .. }));
        ensure!(
            spikes.count() <= usize::from(load.writes_per_s > 0.0),
            "a scenario can have one spike, and only of a load"
        );
        self.matches.iter().try_for_each(Matches::validate)?;
        ensure!(
            self.crowd.is_none_or(|it| it.players > 0 && self.steps.is_none() && !load.watch),
            "a crowd needs players, and neither steps nor load.watch"
        );
        if let Some(steps) = &self.steps {
            ensure!(steps.factor > 1.0 && load.writes_per_s > 0.0, "the steps must rise");
            ensure!(steps.step_s > 0.0, "steps.step_s must be positive");
            ensure!(self.faults.is_empty(), "a scenario with steps cannot have faults");
        }
        Ok(())
    }
}

fn apply(mut table: &mut toml::Table, setting: &str) -> Result<()> {
    let (path, text) = setting.split_once('=').context("expected KEY=VALUE")?;
    let mut names: Vec<_> = path.trim().split('.').collect();
    let last = names.pop().expect("split gives at least one piece");
    for name in names {
        let entry = table.entry(name).or_insert_with(|| toml::Table::new().into());
        table = entry.as_table_mut().with_context(|| format!("{name} is not a section"))?;
    }
    table.insert(last.into(), text.trim().parse().unwrap_or_else(|_| text.into()));
    Ok(())
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: "unnamed".into(),
            description: String::new(),
            duration_s: 60.0,
            warm_up_s: 5.0,
            idle_s: 0,
            cluster: Cluster::default(),
            network: Network::default(),
            partitions: Partitions::default(),
            load: Load::default(),
            moves: Moves::default(),
            matches: None,
            crowd: None,
            faults: Vec::new(),
            steps: None,
            targets: BTreeMap::new(),
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        let (nodes_per_site, node_args) = (vec![3], Vec::new());
        Self {
            zones: 6,
            sites_per_zone: 3,
            nodes_per_site,
            cores_per_node: 0,
            cores_per_site: 0,
            small_neighbours: false,
            cores_per_zone: 0,
            node_args,
            memory_limit_mb: None,
            slow_disk_ms: 0,
        }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            delay_factor: 1.0,
            zone_round_trip_ms: 2.0,
            site_round_trip_ms: 0.0,
            jitter_ms: 0.0,
            zone_loss: 0.0001,
            far_loss: 0.001,
        }
    }
}

impl Default for Partitions {
    fn default() -> Self {
        Self { count: 22_500, regional_share: 0.25, doomed: 0, median_keys: 26, big: 3, big_mb: 55 }
    }
}

impl Default for Load {
    fn default() -> Self {
        Self {
            mix: Mix::Game,
            writes_per_s: 50_000.0,
            reads_per_write: 1.0,
            hot_writes_per_s: 5000.0,
            visitor_share: 0.02,
            used_share: 1.0,
            probed_idle_share: 1.0,
            new_key_share: 0.0,
            largest_value_share: 0.0,
            ramp_from: 1.0,
            flood: None,
            watch: false,
            feed: false,
            traders: 0,
            tellers: 0,
            swap_share: 0.0,
            deadline_s: 5.0,
            clients_per_site: 1,
            threads: 0,
        }
    }
}

impl Default for Moves {
    fn default() -> Self {
        Self {
            per_min: 1700.0,
            far_share: 0.1,
            racing_share: 0.05,
            unasked_share: 0.2,
            tour: false,
            gather_s: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(setting: &str) -> Result<Scenario> {
        Scenario::parse("[load]\nwatch = true", &[setting.into()])
    }

    #[test]
    fn a_setting_changes_one_value_and_keeps_its_neighbours() {
        let load = with("load.writes_per_s=9000").unwrap().load;
        assert_eq!((load.writes_per_s, load.watch), (9000.0, true));
        assert_eq!(with("load.mix=puts").unwrap().load.mix, Mix::Puts);
        assert_eq!(
            with("cluster.node_args=['--loopback-plaintext']").unwrap().cluster.node_args,
            ["--loopback-plaintext"]
        );
    }

    #[test]
    fn slips_are_refused() {
        for setting in ["load.write_per_s=1", "cluster.zones=25", "load", "targets.x=about 3"] {
            assert!(with(setting).is_err(), "{setting}");
        }
    }
}
