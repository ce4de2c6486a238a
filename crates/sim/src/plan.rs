//! What a cluster is like: its shape, its partitions, its network and its nodes' settings.

use std::time::Duration;

use edgeward_node::{Address, Keyspace, Limits, MemoryBudget, Settings, edition};
use edgeward_paxos::PartitionId;
use edgeward_store::Level;
use edgeward_topology::{NodeId, Tolerance, Topology, TopologyFile};

use crate::agenda::{MS, Micros};
use crate::crew::Waves;
use crate::dice::Dice;
use crate::stopwatch::USUAL_STEP;

const USUAL_FULL_RATE: u64 = 100_000;
/// See [`Plan::drops_keyspace`].
pub(crate) const DROPPED_KEYSPACE: &str = "event";

/// Everything about a cluster that is fixed before it starts.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// Zones, sites in a zone, and nodes in a site.
    pub shape: [usize; 3],
    /// So many nodes in a row run on one machine.
    pub nodes_per_host: usize,
    /// Whether the topology says so.
    pub names_hosts: bool,
    /// The partitions that clients use. Scripts name them by their place in this list.
    pub partitions: Vec<PartitionPlan>,
    /// For every node, apart from `me`.
    pub settings: Settings,
    /// Whether each fault comes with rotten pages, and some with nodes that are low on room.
    pub has_worn_disks: bool,
    /// Whether some faults come with nodes that are short of CPU.
    pub has_starved_nodes: bool,
    /// A mistake for every node to make.
    #[cfg(feature = "mistakes")]
    pub mistake: Option<edgeward_paxos::Mistake>,
    /// How long results are kept, and so how soon a deleted partition retires.
    pub result_ttl_ms: u64,
    /// The requests a second, as leader, at which a node reports that its thread is saturated.
    pub full_rate: u64,
    /// `None` if the nodes have no helpers.
    pub waves: Option<Waves>,
    /// What each lane of each link carries, if that is limited.
    pub(crate) link_bytes_per_second: Option<u64>,
    /// Whether the load also issues names, and plays in those partitions.
    pub(crate) has_matches: bool,
    /// Whether an operator accepts right clocks as soon as a node takes them for the end of an outage.
    pub accepts_outages: bool,
    /// Whether the load also has trades, views, and equal calls at the same time.
    pub(crate) has_trades: bool,
    /// Whether the first partition has a keyspace of its own, which is dropped amid the faults.
    pub(crate) drops_keyspace: bool,
    /// Whether the nodes are upgraded before the faults, and the level is raised amid them.
    pub(crate) raises_level: bool,
    /// Whether nodes freeze amid the faults, and thaw after copies of their volumes have run.
    pub(crate) has_thaws: bool,
    /// Whether the run ends with a whole restore, amid more load and faults.
    pub(crate) publishes_editions: bool,
    /// Whether its keyspaces get feeds, with consumers.
    pub has_feeds: bool,
    /// Whether they then get timers too, with workers.
    pub has_timers: bool,
    /// Whether the load has reads with a greatest age or a least version.
    pub has_recent_reads: bool,
    /// Whether some watchers share their nodes' subscriptions.
    pub(crate) has_pushes: bool,
    /// The partition whose name has a home, if any. It has a keyspace to itself.
    pub homed: Option<usize>,
    /// How many partitions the directory has.
    pub directory_partitions: u16,
    /// Zones stand in a line, this far apart on top of the least round trip.
    pub(crate) zone_step_ms: u32,
    pub(crate) weather: Weather,
    /// The longest that a healthy disk takes.
    pub(crate) sync_time: Micros,
    /// The longest that a driver gathers input before it flushes.
    pub(crate) flush_window: Micros,
    /// The most by which a healthy clock is wrong.
    pub(crate) skew_ms: u64,
    /// What a step of background work takes, by a node's stopwatch.
    pub(crate) step_time: Micros,
}

/// One partition that clients use.
#[derive(Clone, Copy, Debug)]
pub struct PartitionPlan {
    /// That of its keyspace.
    pub tolerance: Tolerance,
    /// Whether its values are large, so that its snapshots come in chunks.
    pub is_large: bool,
    /// Whether keys expire in it. The history checks are less exact where they do.
    pub expires: bool,
}

/// What the network does to frames when no fault is at work. Rates are per thousand.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    pub(crate) jitter: Micros,
    pub(crate) lost: u64,
    pub(crate) doubled: u64,
    pub(crate) late: u64,
    /// Those that go through their encoding.
    pub(crate) encoded: u64,
    /// Pauses after which the process does not take its input in the order of arrival.
    pub(crate) reordered_pauses: u64,
}

impl Plan {
    /// The load of this seed and of all later ones includes partitions with issued names.
    pub const FIRST_SEED_WITH_MATCHES: u64 = 1_000_000;

    /// From this seed on, some have [worn disks](Self::has_worn_disks) or [starved nodes](Self::has_starved_nodes).
    pub const FIRST_SEED_WITH_WEAR: u64 = 2_000_000;

    /// From this seed on, some run [several nodes on each host](Self::nodes_per_host).
    pub const FIRST_SEED_WITH_HOSTS: u64 = 3_000_000;

    /// From this seed on the load has trades, and some drop a keyspace, raise the level, thaw nodes or publish editions.
    pub const FIRST_SEED_WITH_TRADES: u64 = 200_000_000;

    /// From this seed on, some writes and trades that differ have one request ID.
    pub const FIRST_SEED_WITH_REUSED_IDS: u64 = 400_000_000;

    /// From this seed on, most have feeds. Before it, one in five has.
    pub const FIRST_SEED_WITH_FEEDS: u64 = 500_000_000;

    /// From this seed on, some reads may be old, some names have homes, and most have pushed watches. Before it, one in four has those.
    pub const FIRST_SEED_WITH_RECENT_READS: u64 = 600_000_000;

    /// The share of the seeds that make limits smaller.
    pub(crate) const SHRUNK_PERCENT: u64 = 67;

    /// A cluster in which nothing goes wrong by itself, with a partition for each tolerance.
    pub fn calm(shape: [usize; 3], tolerances: &[Tolerance]) -> Self {
        let partition = |&tolerance| PartitionPlan { tolerance, is_large: false, expires: false };
        Self {
            seed: 0,
            shape,
            nodes_per_host: 1,
            names_hosts: false,
            partitions: tolerances.iter().map(partition).collect(),
            settings: Settings { trace: true, ..Settings::new(NodeId(0)) },
            #[cfg(feature = "mistakes")]
            mistake: None,
            result_ttl_ms: Keyspace::new(Tolerance::LOCAL).result_ttl_ms,
            full_rate: USUAL_FULL_RATE,
            waves: None,
            link_bytes_per_second: None,
            has_matches: false,
            accepts_outages: true,
            has_trades: false,
            drops_keyspace: false,
            raises_level: false,
            has_thaws: false,
            publishes_editions: false,
            has_feeds: false,
            has_timers: false,
            has_recent_reads: false,
            has_pushes: false,
            homed: None,
            directory_partitions: 2,
            zone_step_ms: 10,
            weather: Weather { jitter: 100, encoded: 1000, ..Weather::default() },
            sync_time: MS,
            flush_window: 0,
            has_worn_disks: false,
            has_starved_nodes: false,
            skew_ms: 0,
            step_time: USUAL_STEP,
        }
    }

    /// The cluster that `seed` stands for.
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Dice::new(!seed);
        let (shape, tolerances) = draw_shape(dice);
        let partition = |_| PartitionPlan {
            tolerance: dice.pick(&tolerances),
            is_large: dice.percent(6),
            expires: dice.percent(20),
        };
        let (count, has_matches) = (1 + seed % 5, seed >= Self::FIRST_SEED_WITH_MATCHES);
        // A match must be able to retire while faults are at work.
        let usual_ttl_ms = if has_matches { 3000 } else { 120_000 };
        let partitions = (0..count).map(partition).collect();
        let (settings, full_rate) = draw_settings(dice);
        let plan = Self {
            seed,
            partitions,
            settings,
            full_rate,
            result_ttl_ms: dice.pick(&[1500, usual_ttl_ms, usual_ttl_ms, usual_ttl_ms]),
            has_matches,
            directory_partitions: dice.pick(&[1, 1, 2, 3]),
            zone_step_ms: dice.pick(&[0, 10, 25]),
            weather: Weather {
                jitter: dice.pick(&[100, 100, 2 * MS, 15 * MS]),
                lost: dice.pick(&[0, 0, 5, 30, 100]),
                doubled: dice.pick(&[0, 5, 50]),
                late: dice.pick(&[0, 5, 50]),
                encoded: dice.pick(&[20, 20, 20, 1000]),
                reordered_pauses: 800,
            },
            sync_time: dice.pick(&[200, 2 * MS, 20 * MS]),
            flush_window: dice.pick(&[0, 0, 300, 3 * MS]),
            skew_ms: dice.pick(&[0, 5, 500]),
            step_time: dice.pick(&[2, USUAL_STEP, 5 * MS]),
            waves: draw_waves(seed),
            has_feeds: Dice::new(seed.rotate_left(32) ^ 2).percent(20),
            has_timers: Dice::new(seed.rotate_left(32) ^ 75).percent(50),
            ..Self::calm(shape, &[])
        };
        let plan = if dice.percent(Self::SHRUNK_PERCENT) { plan.shrink(dice) } else { plan };
        let mut wears = || seed >= Self::FIRST_SEED_WITH_WEAR && dice.percent(15);
        let plan = Self { has_worn_disks: wears(), has_starved_nodes: wears(), ..plan };
        let is_small = shape.iter().product::<usize>() <= 16;
        let has_hosts = seed >= Self::FIRST_SEED_WITH_HOSTS && seed.is_multiple_of(4) && is_small;
        let plan = if has_hosts { plan.with_two_nodes_per_host(dice) } else { plan };
        let plan = if seed >= Self::FIRST_SEED_WITH_TRADES { plan.with_trades(dice) } else { plan };
        let has_players = Dice::new(seed.rotate_left(32) ^ 3).percent(25);
        match seed >= Self::FIRST_SEED_WITH_RECENT_READS {
            true => plan.with_players(true, !seed.is_multiple_of(3)),
            false => plan.with_players(has_players, has_players),
        }
    }

    /// The same with or without reads from nearby, and likewise pushed watches and a home.
    #[must_use]
    pub fn with_players(self, has_recent_reads: bool, has_pushes: bool) -> Self {
        let last = self.partitions.len() - 1;
        let may_have_home = self.partitions[last].tolerance.f_z == 0
            && !(self.raises_level || self.drops_keyspace && last == 0);
        let homed = (has_pushes && may_have_home).then_some(last);
        Self { has_recent_reads, has_pushes, homed, ..self }
    }

    fn with_trades(mut self, dice: &mut Dice) -> Self {
        self.partitions.iter_mut().for_each(|it| it.expires |= dice.percent(40));
        let (drops_keyspace, raises_level) = (dice.percent(20), dice.percent(20));
        if raises_level {
            self.settings.limits.level = Level::TRADES;
        }
        let (has_thaws, publishes_editions) = (dice.percent(20), dice.percent(25));
        Self {
            has_trades: true,
            has_feeds: match self.seed >= Self::FIRST_SEED_WITH_FEEDS {
                true => dice.percent(75),
                false => self.has_feeds,
            },
            drops_keyspace,
            raises_level,
            has_thaws,
            publishes_editions,
            ..self
        }
    }

    /// Whether its clients send one request ID with several requests, choose deciders, and erase.
    pub(crate) fn reuses_ids(&self) -> bool {
        self.seed >= Self::FIRST_SEED_WITH_REUSED_IDS && self.first_level() >= Level::FOURTH
    }

    /// The lowest level at which its clients trade.
    pub(crate) fn first_level(&self) -> Level {
        if self.raises_level { Level::TRADES } else { self.settings.limits.level }
    }

    /// The name of the keyspace of the partition at this place.
    pub(crate) fn keyspace_of(&self, partition: usize) -> String {
        match partition {
            0 if self.drops_keyspace => DROPPED_KEYSPACE.into(),
            _ if self.homed == Some(partition) => edition::stored_name(HOMED_KEYSPACE, 1),
            _ => keyspace(self.partitions[partition].tolerance),
        }
    }

    /// Makes a host of each node. The topology may leave them out if its sites keep them apart.
    fn with_two_nodes_per_host(self, dice: &mut Dice) -> Self {
        let [zones, sites, hosts] = self.shape;
        let sites_will_do =
            sites >= 3 && hosts == 1 && self.partitions.iter().all(|it| it.tolerance.f_d < 2);
        let names_hosts = !sites_will_do || dice.percent(60);
        // With few sites, nothing but the names of the hosts keeps members apart.
        let is_one_site = names_hosts && dice.percent(40);
        let shape =
            if is_one_site { [zones, 1, 2 * sites * hosts] } else { [zones, sites, 2 * hosts] };
        // The directory would be left on three nodes of too few hosts.
        if sites * hosts < 3 {
            self
        } else {
            Self { shape, nodes_per_host: 2, names_hosts, ..self }
        }
    }

    /// So many nodes in a row are one machine that the cluster must know of, by its name or by its site.
    pub(crate) fn nodes_kept_apart(&self) -> usize {
        if self.names_hosts || self.shape[1] >= 3 { self.nodes_per_host } else { 1 }
    }

    pub(crate) fn name_hosts(&self, file: &mut TopologyFile) {
        for node in file.nodes_mut() {
            node.host = Some(format!("h{}", node.id.index() / self.nodes_per_host));
        }
    }

    /// Whether its limits, its memory and its links are as large as a real cluster's.
    pub(crate) fn has_full_size(&self) -> bool {
        (self.settings.limits, self.settings.memory) == (Limits::USUAL, MemoryBudget::USUAL)
            && self.link_bytes_per_second.is_none()
    }

    /// A seed's load is far too light to reach any limit of the usual size.
    fn shrink(mut self, dice: &mut Dice) -> Self {
        let is_large = self.partitions.iter().any(|it| it.is_large);
        self.settings.limits = draw_limits(is_large, dice);
        if dice.percent(45) {
            let totals: &[_] =
                if is_large { &[4 << 20, 16 << 20] } else { &[128 << 10, 512 << 10, 2 << 20] };
            self.settings.memory = MemoryBudget::new(dice.pick(totals));
        }
        let slowest = if is_large { 10_000_000 } else { 250_000 };
        self.link_bytes_per_second = dice.percent(20).then(|| dice.pick(&[slowest, 5 * slowest]));
        self
    }

    /// The failures that every partition survives.
    pub(crate) fn tolerance(&self) -> Tolerance {
        let all = self.partitions.iter().map(|partition| partition.tolerance);
        all.reduce(|a, b| Tolerance { f_d: a.f_d.min(b.f_d), f_z: a.f_z.min(b.f_z) })
            .expect("a plan has a partition")
    }

    pub(crate) fn topology(&self) -> Topology {
        let round_trip_ms =
            |a: usize, b: usize| 40 + (a.abs_diff(b) as u32 - 1) * self.zone_step_ms;
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        let grid = TopologyFile::grid(self.shape, round_trip_ms, addresses);
        let mut file = TopologyFile { directory_partitions: self.directory_partitions, ..grid };
        // No server runs here to learn a name, without which a zone of few sites places nothing.
        if self.names_hosts || self.nodes_per_host == 1 && self.shape[1] < 3 && self.shape[2] > 1 {
            self.name_hosts(&mut file);
        }
        Topology::new(file).expect("a grid is a valid topology")
    }

    /// The directory's, and the root.
    pub(crate) fn system_partitions(&self) -> impl Iterator<Item = PartitionId> {
        let directory = (0..self.directory_partitions).map(Address::directory);
        directory.chain([Address::root()]).map(|address| address.id())
    }

    pub(crate) fn addresses(&self) -> Vec<Address> {
        let address =
            |at| Address::new(self.keyspace_of(at).into(), format!("{}-{at}", self.seed).into());
        (0..self.partitions.len()).map(address).collect()
    }
}

pub(crate) const HOMED_KEYSPACE: &str = "homed";

/// The name of the keyspace that has this tolerance.
pub(crate) fn keyspace(tolerance: Tolerance) -> String {
    match tolerance {
        Tolerance::LOCAL => "local".into(),
        Tolerance::REGIONAL => "regional".into(),
        Tolerance { f_d, f_z } => format!("d{f_d}z{f_z}"),
    }
}

/// Mostly small clusters: they are cheap, and a fault in them is likelier to hit something.
fn draw_shape(dice: &mut Dice) -> ([usize; 3], Vec<Tolerance>) {
    let classes = [((1, 0), 40), ((1, 1), 30), ((2, 0), 8), ((1, 2), 5), ((0, 0), 5), ((0, 1), 8)];
    let (f_d, f_z) = dice.weighted(&[&classes[..], &[((0, 2), 2), ((2, 1), 2)]].concat());
    let main = Tolerance { f_d, f_z };
    let zones = main.groups() + dice.weighted(&[(0, 5), (1, 4), (2, 2)]);
    let nodes = main.group_size() + dice.weighted(&[(0, 4), (1, 4), (3, 1)]);
    let per_site = if nodes.is_multiple_of(2) && dice.percent(50) { 2 } else { 1 };
    let mut tolerances = vec![main];
    let others = classes.iter().map(|&((f_d, f_z), _)| Tolerance { f_d, f_z });
    let fitting = others.filter(|other| other.groups() <= zones && other.group_size() <= nodes);
    if dice.percent(30) {
        tolerances.extend(dice.pick_from(fitting));
    }
    ([zones, nodes / per_site, per_site], tolerances)
}

/// With dice of their own, so that the other seeds are as they would be without them.
fn draw_waves(seed: u64) -> Option<Waves> {
    let dice = &mut Dice::new(seed.rotate_left(32) ^ 1);
    dice.percent(35).then(|| Waves { least_calls: dice.pick(&[1, 1, 1, 2, 4]), order: dice.any() })
}

/// Makes each limit small in half of the runs.
fn draw_limits(has_large_values: bool, dice: &mut Dice) -> Limits {
    let mut it = Limits::USUAL;
    // These keep their proportions, and one value must not be many times all three.
    if !has_large_values && dice.percent(50) {
        (it.log.retained_bytes, it.log.window_bytes, it.log.above_hole_bytes) = (500, 1000, 3000);
    }
    let sizes = [
        (&mut it.log.window_slots, 12),
        (&mut it.log.resend_bytes, 200),
        (&mut it.log.retained_slots, 3),
        (&mut it.inline_pages, 0),
        (&mut it.piece_bytes, 600),
        (&mut it.window_pages, 2),
        (&mut it.costly_snapshot_bytes, 0),
        (&mut it.unsealed_bytes, 400),
        (&mut it.page_reads, 4),
        (&mut it.log_batch_bytes, 500),
        (&mut it.frame_bytes, 100),
    ];
    sizes.into_iter().filter(|_| dice.percent(50)).for_each(|(limit, small)| *limit = small);
    it.unlogged_bytes = 16 * it.costly_snapshot_bytes;
    it
}

/// Returns the settings, and [`Plan::full_rate`].
fn draw_settings(dice: &mut Dice) -> (Settings, u64) {
    let usual = Settings::new(NodeId(0));
    let mut it = Settings { trace: true, scrub_bytes_per_second: 64 << 20, ..usual };
    it.cache_bytes = dice.pick(&[0, 4 << 10, 1 << 20, it.cache_bytes]);
    it.checkpoint_bytes = dice.pick(&[2 << 10, 16 << 10, 256 << 10]);
    it.placement.follow = dice.percent(80);
    it.placement.repair_after = Duration::from_millis(dice.pick(&[300, 1000, 1000, 3000, 20_000]));
    // Soon, so that faults meet it.
    it.placement.copyset_after = Duration::from_millis(500);
    it.snapshot_bytes_per_second = dice.pick(&[1 << 20, it.snapshot_bytes_per_second]);
    let full_rate = dice.pick(&[30, USUAL_FULL_RATE, USUAL_FULL_RATE]);
    it.mesh_limit = dice.pick(&[0, it.mesh_limit, it.mesh_limit]);
    it.scrub_every = Duration::from_secs(dice.pick(&[0, 2, 3600]));
    (it, full_rate)
}
