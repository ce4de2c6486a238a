//! Everything that a run will do, drawn from its seed before it begins.
//!
//! Every machine draws the same plan and plays its own part of it, so none has to tell another
//! what to do. Times are microseconds since the load began.

mod chaos;
mod clients;
mod episode;
mod faults;
mod moves;
mod phases;
mod population;
#[cfg(test)]
mod tests;

use std::ops::Range;

use anyhow::Result;
use edgeward_link::{NodeFaults, Rules};
use edgeward_topology::{NodeId, SiteId, Tolerance, Topology, ZoneId};
use rand::prelude::*;

pub(crate) use episode::{Episode, Harm, Meddling, Victims};
pub(crate) use faults::{Outage, Scope};
pub(crate) use moves::{FOLLOW_LIMIT_US, Move, MoveKind};
pub(crate) use phases::{Phase, Stage};
pub(crate) use population::{Class, Partition};

use crate::scenario::{Between, FaultKind, Scenario};

pub(crate) const SECOND_US: u64 = 1_000_000;

/// The hot partition's number. It is `local`, and begins at the first site, which is the busiest.
pub(crate) const HOT: u32 = 0;

/// The node whose disk a scenario can make slow for the whole run.
const SLOW_NODE: NodeId = NodeId(0);

/// How long after a fault has ended a request may still go unanswered because of it.
const AFTERMATH_US: u64 = 5 * SECOND_US;

pub(crate) struct Plan {
    pub(crate) scenario: Scenario,
    pub(crate) seed: u64,
    pub(crate) topology: Topology,
    /// A partition's number is its place here.
    pub(crate) partitions: Vec<Partition>,
    pub(crate) episodes: Vec<Episode>,
    pub(crate) outages: Vec<Outage>,
    /// From the end of the warm-up to the end of the load.
    pub(crate) measured: Range<u64>,
    /// The part of that before the first fault whose own figures are reported apart.
    pub(crate) steady: Range<u64>,
    /// The steady part, and then the phases of each such fault.
    pub(crate) phases: Vec<Phase>,
    /// By site.
    threads_needed: Vec<usize>,
}

/// A time during which a partition's players are at one site.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Stay {
    pub(crate) partition: u32,
    pub(crate) site: SiteId,
    pub(crate) during: Range<u64>,
}

pub(crate) fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

impl Plan {
    pub(crate) fn draw(scenario: Scenario, seed: u64, topology: Topology) -> Result<Self> {
        topology.check_holds(Tolerance::LOCAL, |_| true)?;
        if scenario.partitions.regional_share > 0.0 || scenario.partitions.doomed > 0 {
            topology.check_holds(Tolerance::REGIONAL, |_| true)?;
        }
        let rng = &mut StdRng::seed_from_u64(seed);
        let measured = micros(scenario.warm_up_s)..micros(scenario.warm_up_s + scenario.duration_s);
        let (partitions, pull) = population::draw(&scenario, &topology, rng);
        let (episodes, outages) = faults::draw(&scenario, &topology, &measured, rng);
        let phases = phases::divide(&scenario, &measured);
        let steady = phases[0].during.clone();
        let mut plan = Self {
            scenario,
            seed,
            topology,
            partitions,
            episodes,
            outages,
            measured,
            steady,
            phases,
            threads_needed: Vec::new(),
        };
        moves::draw(&mut plan, &pull, rng);
        plan.threads_needed = clients::needed(&plan);
        Ok(plan)
    }

    pub(crate) fn partition(&self, number: u32) -> &Partition {
        &self.partitions[number as usize]
    }

    pub(crate) fn numbers(&self) -> Range<u32> {
        0..self.partitions.len() as u32
    }

    /// Whether it is written to as an outage hits it. Those that are in use always are.
    pub(crate) fn is_probed(&self, number: u32) -> bool {
        let probed_before =
            |number: u32| (f64::from(number) * self.scenario.load.probed_idle_share) as u32;
        self.partition(number).writes_per_s > 0.0
            || probed_before(number + 1) > probed_before(number)
    }

    pub(crate) fn zone_of(&self, site: SiteId) -> ZoneId {
        self.topology.site(site).zone
    }

    /// The round trip between two zones, as injected, or as the map has it if nothing is.
    pub(crate) fn round_trip_us(&self, a: ZoneId, b: ZoneId) -> u64 {
        let factor = Some(self.scenario.network.delay_factor).filter(|&factor| factor > 0.0);
        self.topology.round_trip(a, b).mul_f64(factor.unwrap_or(1.0)).as_micros() as u64
    }

    pub(crate) fn nearest_live_zone(&self, zone: ZoneId, at_us: u64) -> Option<ZoneId> {
        let is_dark =
            |zone| self.outages_at(at_us).any(|outage| outage.scope.lost_zone() == Some(zone));
        let mut neighbours = self.topology.zone(zone).neighbours.iter().copied();
        neighbours.find(|&other| other != zone && !is_dark(other))
    }

    pub(crate) fn is_dark(&self, site: SiteId, at_us: u64) -> bool {
        self.outages_at(at_us).any(|outage| outage.darkens(site, &self.topology))
    }

    /// Whether a site is alive in a zone that the others cannot reach.
    pub(crate) fn is_cut_off(&self, site: SiteId, at_us: u64) -> bool {
        self.outages_at(at_us).any(|outage| outage.scope == Scope::LinksOfZone(self.zone_of(site)))
    }

    /// Whether it is a `local` partition of a zone that is lost at some time `during` a request. Players who had only
    /// just left that zone may have left their partition behind.
    pub(crate) fn is_lost_with_its_zone(&self, number: u32, during: &Range<u64>) -> bool {
        let partition = self.partition(number);
        let is_lost = |outage: &Outage| {
            let Range { start, end } = outage.during;
            let lately = start.saturating_sub(FOLLOW_LIMIT_US)..=start;
            let left = partition.moves.iter().filter(|it| lately.contains(&it.at_us));
            let mut homes = left.map(|it| it.from).chain([partition.home_at(start)]);
            (start <= during.end && during.start < end)
                && homes.any(|home| outage.scope.lost_zone() == Some(self.zone_of(home)))
        };
        partition.class == Class::Local && self.outages.iter().any(is_lost)
    }

    /// The phase that a time falls in, with its place. The warm-up is in none.
    pub(crate) fn phase_at(&self, at_us: u64) -> Option<(u16, &Phase)> {
        let index = self.phases.partition_point(|phase| phase.during.end <= at_us);
        let phase = self.phases.get(index).filter(|phase| phase.during.start <= at_us)?;
        Some((index as u16, phase))
    }

    /// The shortest round trip between two zones that avoids the link which is bad in `phase`.
    pub(crate) fn path_round_trip_us(&self, a: ZoneId, b: ZoneId, phase: &Phase) -> u64 {
        let kind = phase.fault.map(|index| self.scenario.faults[index].kind);
        let is_bad = matches!(kind, Some(FaultKind::BadLink { between: Between::Zones, .. }))
            && [[a, b], [b, a]].contains(&faults::bad_zone_link(&self.topology));
        if !is_bad {
            return if a == b { 0 } else { self.round_trip_us(a, b) };
        }
        let thirds = self.topology.zones().iter().filter(|zone| zone.id != a && zone.id != b);
        let detours = thirds.map(|it| self.round_trip_us(a, it.id) + self.round_trip_us(it.id, b));
        detours.min().expect("the scenario was checked to have three zones")
    }

    /// The spike's time, and how many times the cluster's capacity it offers.
    pub(crate) fn spike(&self) -> Option<(Range<u64>, f64)> {
        self.scenario.faults.iter().find_map(|fault| match fault.kind {
            FaultKind::Spike { times } => Some((fault.during(&self.measured), times)),
            _ => None,
        })
    }

    fn outages_at(&self, at_us: u64) -> impl Iterator<Item = &Outage> {
        self.outages.iter().filter(move |outage| outage.during.contains(&at_us))
    }

    /// The live site nearest to a partition's players. Of equals, each partition has its own.
    pub(crate) fn nearest_live_site(&self, number: u32, at_us: u64) -> SiteId {
        let home = self.partition(number).home_at(at_us);
        if !self.is_dark(home, at_us) {
            return home;
        }
        let zone = self.zone_of(home);
        let choice =
            [zone].into_iter().chain(self.nearest_live_zone(zone, at_us)).find_map(|zone| {
                let sites = self.topology.zone(zone).sites.iter().copied();
                let live: Vec<_> = sites.filter(|&site| !self.is_dark(site, at_us)).collect();
                live.get(number as usize % live.len().max(1)).copied()
            });
        choice.unwrap_or(home)
    }

    /// Where a partition's requests come from, over the whole run. The players of a dark site turn
    /// to the nearest live one, unless their partition is `local` to a dark zone: those wait,
    /// or stay where they are if the zone is only cut off.
    pub(crate) fn stays(&self, number: u32) -> Vec<Stay> {
        let partition = self.partition(number);
        let mut times = vec![0, self.measured.end];
        times.extend(partition.moves.iter().map(|step| step.at_us));
        times.extend(self.outages.iter().flat_map(|it| [it.during.start, it.during.end]));
        if self.scenario.moves.gather_s.is_some() {
            times.retain(|&at_us| partition.last_move(at_us).is_some());
        }
        times.sort_unstable();
        times.dedup();
        let mut stays = Vec::<Stay>::new();
        for pair in times.windows(2) {
            let home = partition.home_at(pair[0]);
            let stays_home = partition.class == Class::Local && self.is_cut_off(home, pair[0]);
            let site = if stays_home { home } else { self.nearest_live_site(number, pair[0]) };
            let abroad = self.zone_of(site) != self.zone_of(home);
            match stays.last_mut() {
                _ if abroad && partition.class == Class::Local => {}
                Some(last) if last.site == site && last.during.end == pair[0] => {
                    last.during.end = pair[1];
                }
                _ => stays.push(Stay { partition: number, site, during: pair[0]..pair[1] }),
            }
        }
        stays
    }

    /// The state of the links and the nodes' machines. `leading` counts a node's partitions.
    pub(crate) fn rules_at(&self, at_us: u64, leading: impl Fn(NodeId) -> u64) -> Rules {
        let mut rules = self.rules_without_faults();
        for episode in self.episodes.iter().filter(|episode| episode.during.contains(&at_us)) {
            match &episode.harm {
                Harm::Cuts(cuts) => rules.cuts.extend_from_slice(cuts),
                Harm::Ailing(faults) => {
                    let nodes = episode.victims.choose(&leading);
                    rules.nodes.extend(nodes.iter().map(|&node| (node, *faults)));
                }
                Harm::Down(_)
                | Harm::Paused
                | Harm::Starved { .. }
                | Harm::Copied
                | Harm::Restarted
                | Harm::Upgraded
                | Harm::Downgraded
                | Harm::Finalized => {}
            }
        }
        for outage in self.outages_at(at_us) {
            outage.silence(&self.topology, &mut rules);
        }
        rules
    }

    /// Whether the site's one node is that to which `slow_disk_ms` applies.
    pub(crate) fn has_only_a_slow_disk(&self, site: SiteId) -> bool {
        self.scenario.cluster.slow_disk_ms > 0 && self.topology.site(site).nodes == [SLOW_NODE]
    }

    pub(crate) fn rules_without_faults(&self) -> Rules {
        let network = &self.scenario.network;
        let disk_delay_us = 1000 * self.scenario.cluster.slow_disk_ms;
        let slow_disk = (SLOW_NODE, NodeFaults { disk_delay_us, ..NodeFaults::default() });
        Rules {
            nodes: (disk_delay_us > 0).then_some(slow_disk).into_iter().collect(),
            delay_scale: network.delay_factor,
            zone_round_trip_us: micros(network.zone_round_trip_ms * network.delay_factor / 1e3),
            site_round_trip_us: micros(network.site_round_trip_ms / 1e3),
            jitter_us: micros(network.jitter_ms / 1e3),
            zone_loss: network.zone_loss,
            far_loss: network.far_loss,
            ..Rules::harmless()
        }
    }

    /// The times at which no fault excuses a request's going unanswered. A spike or a starved node
    /// is no excuse, since every node is still reachable.
    pub(crate) fn calm(&self) -> Vec<Range<u64>> {
        let episodes = self.episodes.iter().filter(|it| !matches!(it.harm, Harm::Starved { .. }));
        let episodes = episodes.map(|episode| episode.during.clone());
        let mut faults: Vec<_> =
            episodes.chain(self.outages.iter().map(|outage| outage.during.clone())).collect();
        faults.sort_by_key(|during| during.start);
        let (mut calm, mut since) = (Vec::new(), 0);
        for during in faults {
            if since < during.start {
                calm.push(since..during.start);
            }
            since = since.max(during.end + AFTERMATH_US);
        }
        calm.push(since..u64::MAX);
        calm
    }
}
