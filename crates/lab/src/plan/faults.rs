//! Turns a scenario's faults into what happens to which node and link, and when.

use std::ops::Range;
use std::sync::OnceLock;

use edgeward_link::{End, Rules};
use edgeward_topology::{NodeId, SiteId, Topology, ZoneId};
use rand::prelude::*;

use super::population::doomed_zone;
use super::{Episode, HOT, Harm, Plan, SECOND_US, chaos, micros};
use crate::scenario::{FaultKind, Scenario};

/// A silence from which recovery is timed.
#[derive(Debug)]
pub(crate) struct Outage {
    pub(crate) during: Range<u64>,
    pub(crate) scope: Scope,
    /// For [`Scope::BusiestNode`]: found just beforehand, since the cluster chooses its leaders.
    pub(crate) busiest_node: OnceLock<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    BusiestNode,
    Site(SiteId),
    Zone(ZoneId),
}

impl Scope {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::BusiestNode => "node",
            Self::Site(_) => "site",
            Self::Zone(_) => "zone",
        }
    }
}

impl Outage {
    /// The zone that it happens in.
    pub(crate) fn zone(&self, plan: &Plan) -> ZoneId {
        match self.scope {
            Scope::BusiestNode => plan.zone_of(plan.partition(HOT).first_home),
            Scope::Site(site) => plan.zone_of(site),
            Scope::Zone(zone) => zone,
        }
    }

    pub(crate) fn darkens(&self, site: SiteId, topology: &Topology) -> bool {
        self.scope == Scope::Site(site) || self.scope == Scope::Zone(topology.site(site).zone)
    }

    pub(crate) fn takes(&self, node: NodeId, topology: &Topology) -> bool {
        self.busiest_node.get() == Some(&node)
            || topology.node(node).is_some_and(|node| self.darkens(node.site, topology))
    }

    /// Cuts what is lost off from everything, itself included.
    pub(super) fn silence(&self, topology: &Topology, rules: &mut Rules) {
        let lost = match self.scope {
            Scope::BusiestNode => self.busiest_node.get().copied().map(End::Node),
            Scope::Site(site) => Some(End::Site(topology.site(site).name.clone())),
            Scope::Zone(zone) => Some(End::Zone(topology.zone(zone).name.clone())),
        };
        rules.cut_between(lost.into_iter().collect(), vec![End::All]);
    }
}

pub(super) fn moment(share: f64, measured: &Range<u64>) -> u64 {
    let offset = (share * (measured.end - measured.start) as f64) as u64;
    if share > 0.0 { measured.start + offset } else { 0 }
}

pub(super) fn draw(
    scenario: &Scenario,
    topology: &Topology,
    measured: &Range<u64>,
    rng: &mut StdRng,
) -> (Vec<Episode>, Vec<Outage>) {
    let (mut episodes, mut outages) = (Vec::new(), Vec::new());
    let doomed = doomed_zone(topology);
    for fault in &scenario.faults {
        let during = moment(fault.from, measured)..moment(fault.until, measured);
        let outage =
            |scope| Outage { during: during.clone(), scope, busiest_node: OnceLock::new() };
        let gap_us = micros(fault.gap_s).max(2);
        let mut one_of = |nodes: &[NodeId]| *nodes.choose(rng).expect("no place is empty");
        match fault.kind {
            FaultKind::NodeOutage => outages.push(outage(Scope::BusiestNode)),
            FaultKind::SiteOutage => outages.push(outage(Scope::Site(SiteId(0)))),
            FaultKind::ZoneOutage => outages.push(outage(Scope::Zone(doomed))),
            FaultKind::Kill => {
                episodes.push(kill(vec![one_of(&topology.sites()[0].nodes)], during));
            }
            FaultKind::KillOnePerOtherZone => {
                let others = topology.zones().iter().filter(|zone| zone.id != doomed);
                episodes.push(kill(others.map(|zone| one_of(&zone.nodes)).collect(), during));
            }
            FaultKind::KillAll => {
                episodes.push(kill(topology.nodes().map(|node| node.id).collect(), during));
            }
            FaultKind::RollingRestart => episodes.extend(rolling_restart(topology, &during)),
            FaultKind::KillCandidates => {
                for at_us in during.clone().step_by(gap_us as usize) {
                    episodes.extend(kill_candidate(topology, at_us, during.end, rng));
                }
            }
            FaultKind::Chaos => episodes.extend(chaos::draw(topology, during, gap_us, rng)),
        }
    }
    (episodes, outages)
}

fn kill(nodes: Vec<NodeId>, during: Range<u64>) -> Episode {
    let label = match nodes[..] {
        [node] => format!("kill {node}"),
        _ => format!("kill {} nodes", nodes.len()),
    };
    Episode { label, during, harm: Harm::Down(nodes, None) }
}

fn rolling_restart(topology: &Topology, during: &Range<u64>) -> Vec<Episode> {
    let turn_us = (during.end - during.start) / topology.nodes().count() as u64;
    let episode = |(turn, node): (u64, NodeId)| Episode {
        label: format!("restart {node}"),
        during: during.start + turn * turn_us..during.start + (turn + 1) * turn_us,
        harm: Harm::Restarted(node),
    };
    (0..).zip(topology.nodes().map(|node| node.id)).map(episode).collect()
}

/// The second node dies about when it has noticed the first one's death and campaigns for its
/// partitions. Those of a `regional` partition last a long round trip, so many are cut short.
fn kill_candidate(topology: &Topology, at_us: u64, end_us: u64, rng: &mut StdRng) -> Vec<Episode> {
    let zone = topology.zones().choose(rng).expect("there are zones");
    let back_us = (at_us + SECOND_US).min(end_us);
    let times = [at_us, (at_us + rng.random_range(20_000..300_000)).min(back_us)];
    let victims = zone.nodes.choose_multiple(rng, 2).zip(times);
    victims.map(|(&node, at_us)| kill(vec![node], at_us..back_us)).collect()
}
