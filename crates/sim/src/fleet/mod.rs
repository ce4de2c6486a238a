//! Thousands of real nodes, to see what grows with the size of a cluster.
//!
//! [`crate::Cluster`] checks every step of a few nodes. This gives that up for size: time moves in
//! whole milliseconds, nothing is lost, and the one check is that every counter ends up equal to the
//! number of writes acknowledged. Zones are far enough apart that each can run a whole window by
//! itself, so they run on all cores, and the result does not depend on how many there are.

mod players;
mod zone;

use std::sync::Mutex;

use edgeward_node::{Settings, Totals};
use edgeward_topology::{NodeId, Topology, TopologyFile, ZoneId};

use crate::Violation;
use players::Players;
use zone::{Work, Zone};

/// No frame crosses between zones in less.
const WINDOW_MS: u64 = 20;
const SETTLING_MS: u64 = 4000;
/// Long enough for the partitions that were moved to have joined their copysets.
const AGEING_MS: u64 = 50_000;
const OUTAGE_MS: u64 = 3000;
const PATIENCE_MS: u64 = 120_000;
const DOOMED: ZoneId = ZoneId(1);

/// A cluster that is founded, idles, goes through a rush hour, and then loses a zone and gets it back.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// Zones, sites in each, and nodes in each of those. At least three zones of three nodes.
    pub shape: [usize; 3],
    /// A quarter of them are `regional`.
    pub partitions: usize,
    /// There are as many reads. One request in 50 comes from another zone.
    pub writes_per_s: u64,
    /// One in ten crosses zones.
    pub moves_per_min: u64,
    /// Whether every partition first moves once inside its zone, as it would in a quarter of an hour.
    pub is_aged: bool,
    /// How long it idles, and how long the rush hour lasts.
    pub seconds: u64,
    /// As in [`Settings`].
    pub mesh_limit: usize,
    /// Everything that is drawn at random is drawn from this.
    pub seed: u64,
}

/// Named numbers, in the order that they were measured.
pub type Figures = Vec<(&'static str, f64)>;

struct World {
    topology: Topology,
    zones: Vec<Zone>,
    players: Players,
    now_ms: u64,
    threads: usize,
}

impl Fleet {
    fn found_and_idle(&self, threads: usize) -> Result<(World, Figures), Violation> {
        let mut world = World::new(self, threads);
        let mut figures = vec![
            ("nodes", world.topology.nodes().count() as f64),
            ("partitions", self.partitions as f64),
        ];
        world.players.create_all();
        world.finish_calls("creating the partitions")?;
        figures.push(("set_up_s", world.now_ms as f64 / 1e3));
        if self.is_aged {
            world.players.move_all(&world.topology);
            world.finish_calls("moving the partitions")?;
            world.advance(AGEING_MS)?;
        }
        world.advance(SETTLING_MS)?;
        world.measure_idling(self.seconds, &mut figures)?;
        Ok((world, figures))
    }

    /// Runs it all.
    pub fn run(&self, threads: usize) -> Result<Figures, Violation> {
        let (mut world, mut figures) = self.found_and_idle(threads)?;
        let before = world.totals();
        world.players.set_rates(self.writes_per_s, self.moves_per_min);
        world.advance(self.seconds * 1000)?;
        world.measure(&before, self.seconds, &mut figures);

        world.set_dark(true);
        world.advance(OUTAGE_MS)?;
        world.set_dark(false);
        world.players.set_rates(0, 0);
        world.finish_calls("the calls after the outage")?;
        world.players.report_recovery(&mut figures);
        figures.push(("connections_after_loss_max", most(&world.connections())));

        world.players.read_all();
        world.finish_calls("reading back")?;
        let handoffs: usize = world.zones.iter().map(|zone| zone.handoffs).sum();
        let snapshot_bytes: u64 =
            world.totals().iter().map(|totals| totals.sent.snapshot_bytes).sum();
        figures.extend([
            ("handoffs", handoffs as f64),
            ("snapshot_mb", snapshot_bytes as f64 / 1e6),
            ("checked_writes", world.players.acknowledged() as f64),
        ]);
        Ok(figures)
    }

    /// Regions of three zones, on a ring round the world.
    fn topology(&self) -> Topology {
        let regions = self.shape[0].div_ceil(3);
        let round_trip_ms = |a: usize, b: usize| {
            let (around, offset) = ((a / 3).abs_diff(b / 3), a % 3 + b % 3);
            match around.min(regions - around) {
                0 => 30 + 10 * offset as u32,
                steps => (60 + 216 * steps / regions + 3 * offset) as u32,
            }
        };
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        Topology::new(TopologyFile::grid(self.shape, round_trip_ms, addresses))
            .expect("a grid is a valid topology")
    }
}

impl World {
    fn new(fleet: &Fleet, threads: usize) -> Self {
        let topology = fleet.topology();
        let settings = Settings { mesh_limit: fleet.mesh_limit, ..Settings::new(NodeId(0)) };
        let found = |id| Zone::found(id, &topology, &settings, fleet.seed);
        let zones = topology.zones().iter().map(|zone| found(zone.id)).collect();
        let players = Players::new(fleet.partitions, &topology, fleet.seed);
        Self { topology, zones, players, now_ms: 0, threads }
    }

    fn advance(&mut self, span_ms: u64) -> Result<(), Violation> {
        (0..span_ms / WINDOW_MS).try_for_each(|_| self.run_window())
    }

    fn finish_calls(&mut self, what: &str) -> Result<(), Violation> {
        let limit_ms = self.now_ms + PATIENCE_MS;
        while self.players.is_waiting() {
            if self.now_ms > limit_ms {
                return Err(Violation::Stuck(format!("{what} never ended")));
            }
            self.run_window()?;
        }
        Ok(())
    }

    fn run_window(&mut self) -> Result<(), Violation> {
        let (topology, window) = (&self.topology, self.now_ms..self.now_ms + WINDOW_MS);
        let mut deliveries = vec![self.players.send(window.clone(), topology)];
        deliveries.extend(self.zones.iter_mut().map(Zone::take_departures));
        for delivery in deliveries.into_iter().flatten() {
            self.zones[zone_of(delivery.to, topology).index()].expect(delivery);
        }
        let zones = Mutex::new(self.zones.iter_mut());
        let next = || zones.lock().expect("no holder panics").next();
        let work = || std::iter::from_fn(next).for_each(|zone| zone.run(window.clone(), topology));
        std::thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(work))));
        self.now_ms = window.end;
        let mut answers = self.zones.iter_mut().flat_map(Zone::take_answers);
        answers.try_for_each(|(at_ms, ticket, response)| self.players.hear(at_ms, ticket, response))
    }

    fn set_dark(&mut self, is_dark: bool) {
        self.zones[DOOMED.index()].is_dark = is_dark;
        self.players.set_dark(is_dark.then_some(DOOMED), self.now_ms, &self.topology);
    }

    fn totals(&self) -> Vec<Totals> {
        self.zones.iter().flat_map(Zone::statuses).map(|status| status.totals).collect()
    }

    fn connections(&self) -> Vec<f64> {
        self.zones.iter().flat_map(Zone::connections).map(|count| count as f64).collect()
    }

    fn measure_idling(&mut self, seconds: u64, figures: &mut Figures) -> Result<(), Violation> {
        let means = |world: &Self| {
            let work = || world.zones.iter().flat_map(Zone::work);
            let counts: [fn(Work) -> u64; 3] = [|it| it.turns, |it| it.frames, |it| it.messages];
            counts.map(|count| mean(&Vec::from_iter(work().map(|it| count(it) as f64))))
        };
        let before = means(self);
        self.advance(seconds * 1000)?;
        let after = means(self);
        let met = self.zones.iter().map(|zone| zone.peers_met(&self.topology) as f64);
        let rate = |at: usize| (after[at] - before[at]) / seconds as f64;
        figures.extend([
            ("peers_met_mean", mean(&Vec::from_iter(met))),
            ("idle_turns_per_s_mean", rate(0)),
            ("idle_frames_per_s_mean", rate(1)),
            ("idle_messages_per_s_mean", rate(2)),
            ("idle_connections_mean", mean(&self.connections())),
        ]);
        Ok(())
    }

    fn measure(&self, before: &[Totals], seconds: u64, figures: &mut Figures) {
        let after = self.totals();
        let rates = |count: fn(&Totals) -> u64| -> Vec<f64> {
            let rate = |(before, after)| (count(after) - count(before)) as f64 / seconds as f64;
            before.iter().zip(&after).map(rate).collect()
        };
        let statuses = self.zones.iter().flat_map(Zone::statuses);
        let watched: Vec<_> = statuses.map(|status| status.peers.len() as f64).collect();
        let (heartbeats, asked) =
            (rates(|it| it.sent.heartbeats), rates(|it| it.directory_requests));
        let shards = f64::from(self.topology.file().directory_partitions);
        figures.extend([
            ("connections_mean", mean(&self.connections())),
            ("connections_max", most(&self.connections())),
            ("watched_peers_mean", mean(&watched)),
            ("heartbeats_per_s_mean", mean(&heartbeats)),
            ("heartbeats_per_s_max", most(&heartbeats)),
            ("frames_per_s_mean", mean(&rates(|it| it.sent.frames))),
            ("directory_requests_per_s_mean", mean(&asked)),
            ("requests_per_s_per_directory_partition", asked.iter().sum::<f64>() / shards),
        ]);
    }
}

fn zone_of(node: NodeId, topology: &Topology) -> ZoneId {
    topology.node(node).expect("a node of this cluster").zone
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn most(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(zones: usize, mesh_limit: usize, threads: usize) -> Figures {
        let fleet = Fleet {
            shape: [zones, 4, 3],
            partitions: 100 * zones,
            writes_per_s: 500 * zones as u64,
            moves_per_min: 30 * zones as u64,
            is_aged: false,
            seconds: 4,
            mesh_limit,
            seed: 1,
        };
        fleet.run(threads).unwrap()
    }

    fn figure(name: &str, figures: &Figures) -> f64 {
        figures.iter().find(|figure| figure.0 == name).unwrap().1
    }

    fn connections(figures: &Figures) -> f64 {
        figure("connections_mean", figures)
    }

    /// Zones of 40 nodes, whose links are nearly all idle.
    fn quiet(zones: usize) -> Fleet {
        Fleet {
            shape: [zones, 10, 4],
            partitions: 160 * zones,
            writes_per_s: 10 * zones as u64,
            moves_per_min: 0,
            is_aged: false,
            seconds: 3,
            mesh_limit: Settings::new(NodeId(0)).mesh_limit,
            seed: 1,
        }
    }

    #[test]
    fn eight_times_the_nodes_give_an_idle_one_at_most_half_as_much_again_to_do() {
        let [few, many] = [3, 24].map(|zones| quiet(zones).found_and_idle(4).unwrap().1);
        for name in ["turns_per_s", "frames_per_s", "messages_per_s", "connections"] {
            let [few, many] = [&few, &many].map(|it| figure(&format!("idle_{name}_mean"), it));
            assert!(few < 90.0 && many <= 1.5 * few, "{name}: {few} became {many}");
        }
        let met = figure("peers_met_mean", &many);
        assert!(met < figure("nodes", &many) / 2.0, "the founding had a node meet {met} others");
    }

    /// Twelve nodes of each zone hold partitions.
    #[test]
    fn spare_nodes_have_no_fast_heartbeats_and_doze() {
        let figures = quiet(3).found_and_idle(3).unwrap().1;
        let [turns, frames] =
            ["turns", "frames"].map(|it| figure(&format!("idle_{it}_per_s_mean"), &figures));
        assert!(turns < 50.0 && frames < 40.0, "{turns} turns and {frames} frames a second");
    }

    #[test]
    fn news_of_a_partition_reaches_every_zone_in_frames_that_leave_anyway() {
        let fleet = Fleet { shape: [16, 3, 3], partitions: 300, ..quiet(16) };
        let mut world = World::new(&fleet, 2);
        let frames =
            |world: &World| -> u64 { world.totals().iter().map(|it| it.sent.frames).sum() };
        let lookups =
            |world: &World| -> u64 { world.totals().iter().map(|it| it.directory_requests).sum() };
        world.advance(SETTLING_MS).unwrap();
        let before = frames(&world);
        world.players.create_all();
        world.finish_calls("creating").unwrap();
        world.advance(1000).unwrap();
        let each = (frames(&world) - before) / fleet.partitions as u64;
        assert!(each < 210, "a creation took {each} frames");

        world.advance(10_000).unwrap();
        let before = lookups(&world);
        world.players.set_rates(1000, 0);
        world.advance(1000).unwrap();
        assert_eq!(lookups(&world), before, "visitors had to ask the directory");
    }

    #[test]
    fn sentries_find_a_dark_zone_before_the_links_that_rest_would() {
        let recovery_ms = figure("recovery_max_ms", &quiet(3).run(3).unwrap());
        assert!(recovery_ms < 1000.0, "{recovery_ms}");
    }

    #[test]
    fn a_further_zone_costs_a_node_less_than_one_connection() {
        let [few, many] = [9, 18].map(|zones| connections(&run(zones, 0, 2)));
        assert!(many - few < 9.0, "{few} became {many}");
    }

    #[test]
    fn gateways_save_connections_and_threads_change_nothing() {
        let with_gateways = run(9, 0, 2);
        assert_eq!(with_gateways, run(9, 0, 1));
        assert!(connections(&with_gateways) < connections(&run(9, usize::MAX, 2)));
    }
}
