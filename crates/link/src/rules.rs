//! Faults as data. One set of rules describes a whole cluster, and each process plays its part.

use std::collections::BTreeMap;

use edgeward_topology::{NodeId, SiteId, Topology, ZoneId};
use rand::Rng;
use serde::{Deserialize, Serialize};

/// Delayed data is released on ticks this far apart, so that neighbours share one wake-up. Rounding
/// to the nearest keeps the error within half of it, and the mean error at zero.
pub const TICK_US: u64 = 250;

/// The faults in force. The default is the topology's round trips, and nothing else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// Multiplies the topology's round trips *between* zones.
    pub delay_scale: f64,
    /// The round trip to add inside a zone.
    pub zone_round_trip_us: u64,
    /// Added to that inside a site: for sites that are one machine each, on a real network.
    pub site_round_trip_us: u64,
    /// A random extra of up to this much, each way.
    pub jitter_us: u64,
    /// The chance, from 0 to 1, of losing what is sent inside a zone.
    pub zone_loss: f64,
    /// The same between zones.
    pub far_loss: f64,
    /// Links that carry nothing, and do not say so.
    pub cuts: Vec<Cut>,
    /// Faults of single nodes.
    pub nodes: BTreeMap<NodeId, NodeFaults>,
}

/// Silences every link that leads from one set of places to another, in that direction only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Cut {
    pub from: Vec<End>,
    pub to: Vec<End>,
}

impl Cut {
    /// The cut from `a` to `b`, and the one back.
    pub fn between(a: Vec<End>, b: Vec<End>) -> [Self; 2] {
        [Self { from: a.clone(), to: b.clone() }, Self { from: b, to: a }]
    }

    /// Cuts some nodes off from every other node, but not from their clients.
    pub fn around_nodes(inside: &[NodeId], topology: &Topology) -> [Self; 2] {
        let others = topology.nodes().map(|node| node.id).filter(|node| !inside.contains(node));
        Self::between(
            inside.iter().copied().map(End::Node).collect(),
            others.map(End::Node).collect(),
        )
    }

    /// Cuts a zone off from every other.
    pub fn around_zone(zone: ZoneId, topology: &Topology) -> [Self; 2] {
        let others = topology.zones().iter().filter(|other| other.id != zone);
        let others = others.map(|other| End::Zone(other.name.clone())).collect();
        Self::between(vec![End::Zone(topology.zone(zone).name.clone())], others)
    }
}

/// A set of places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// One node.
    Node(NodeId),
    /// The clients at a site.
    Clients(String),
    /// A site's nodes and clients.
    Site(String),
    /// A zone's nodes and clients.
    Zone(String),
    /// Everything.
    All,
}

/// What is wrong with one node's machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeFaults {
    /// Added to each sync of the log, and to each save.
    pub disk_delay_us: u64,
    /// Added to each read of the state engine that begins from now on.
    pub read_delay_us: u64,
    /// No write finishes.
    pub disk_stalled: bool,
    /// Every write fails for want of room.
    pub disk_full: bool,
    /// Added to the wall clock.
    pub clock_offset_ms: i64,
}

/// Where a link begins or ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Place {
    Node(NodeId),
    Clients(SiteId),
}

/// What the rules do to one direction of one link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[allow(missing_docs, reason = "see Rules")]
pub struct Path {
    pub delay_us: u64,
    pub jitter_us: u64,
    pub loss: f64,
    pub cut: bool,
}

/// Why rules cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RulesError {
    #[error("{0} must be between 0 and {1}")]
    OutOfRange(&'static str, u32),
    #[error("a cut names {0:?}, which is not in the topology")]
    Unknown(End),
}

impl Default for Rules {
    fn default() -> Self {
        Self { delay_scale: 1.0, zone_round_trip_us: 2000, ..Self::harmless() }
    }
}

impl Rules {
    /// Rules that change nothing, not even by a delay.
    pub fn harmless() -> Self {
        Self {
            delay_scale: 0.0,
            zone_round_trip_us: 0,
            site_round_trip_us: 0,
            jitter_us: 0,
            zone_loss: 0.0,
            far_loss: 0.0,
            cuts: Vec::new(),
            nodes: BTreeMap::new(),
        }
    }

    /// Cuts the links between two sets of places, both ways.
    pub fn cut_between(&mut self, a: Vec<End>, b: Vec<End>) {
        self.cuts.extend(Cut::between(a, b));
    }

    /// Catches the slips that would make a test pass by injecting nothing.
    pub fn check(&self, topology: &Topology) -> Result<(), RulesError> {
        let ranges = [
            ("delay_scale", self.delay_scale, 1000),
            ("zone_round_trip_us", self.zone_round_trip_us as f64, 60_000_000),
            ("site_round_trip_us", self.site_round_trip_us as f64, 60_000_000),
            ("jitter_us", self.jitter_us as f64, 60_000_000),
            ("zone_loss", self.zone_loss, 1),
            ("far_loss", self.far_loss, 1),
        ];
        for (name, value, most) in ranges {
            if !(0.0..=f64::from(most)).contains(&value) {
                return Err(RulesError::OutOfRange(name, most));
            }
        }
        let mut ends = self.cuts.iter().flat_map(|cut| cut.from.iter().chain(&cut.to));
        match ends.find(|end| !end.is_in(topology)) {
            Some(end) => Err(RulesError::Unknown(end.clone())),
            None => Ok(()),
        }
    }

    /// What happens on the way from one place to another. Nothing does if either is unknown.
    pub fn path(&self, topology: &Topology, from: Place, to: Place) -> Path {
        let zone = |place: Place| Some(topology.site(place.site(topology)?).zone);
        let Some((a, b)) = zone(from).zip(zone(to)) else { return Path::default() };
        let (round_trip_us, loss) = if a == b {
            let is_one_site = from.site(topology) == to.site(topology);
            let extra_us = if is_one_site { self.site_round_trip_us } else { 0 };
            (self.zone_round_trip_us + extra_us, self.zone_loss)
        } else {
            let round_trip = topology.round_trip(a, b).mul_f64(self.delay_scale);
            (round_trip.as_micros() as u64, self.far_loss)
        };
        let holds = |ends: &[End], place| ends.iter().any(|end| end.holds(topology, place));
        let cut = self.cuts.iter().any(|cut| holds(&cut.from, from) && holds(&cut.to, to));
        Path { delay_us: round_trip_us / 2, jitter_us: self.jitter_us, loss, cut }
    }
}

impl End {
    fn is_in(&self, topology: &Topology) -> bool {
        match self {
            Self::Node(node) => topology.node(*node).is_some(),
            Self::Clients(site) | Self::Site(site) => topology.site_named(site).is_some(),
            Self::Zone(zone) => topology.zone_named(zone).is_some(),
            Self::All => true,
        }
    }

    fn holds(&self, topology: &Topology, place: Place) -> bool {
        let Some(site) = place.site(topology).map(|site| topology.site(site)) else { return false };
        match self {
            Self::Node(node) => place == Place::Node(*node),
            Self::Clients(name) => matches!(place, Place::Clients(_)) && site.name == *name,
            Self::Site(name) => site.name == *name,
            Self::Zone(name) => topology.zone(site.zone).name == *name,
            Self::All => true,
        }
    }
}

impl Place {
    fn site(self, topology: &Topology) -> Option<SiteId> {
        match self {
            Self::Node(node) => topology.node(node).map(|node| node.site),
            Self::Clients(site) => Some(site),
        }
    }
}

impl Path {
    /// Draws whether something that is sent gets lost.
    pub fn loses(&self, rng: &mut impl Rng) -> bool {
        self.loss > 0.0 && rng.random::<f64>() < self.loss
    }

    /// Draws when something sent at `sent_us` arrives.
    pub fn arrival_us(&self, sent_us: u64, rng: &mut impl Rng) -> u64 {
        match self.delay_us + rng.random_range(0..=self.jitter_us) {
            0 => sent_us,
            delay_us => (sent_us + delay_us + TICK_US / 2) / TICK_US * TICK_US,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use edgeward_topology::TopologyFile;

    use super::*;

    /// Two zones 40 ms apart, of two sites with one node each.
    pub(crate) fn topology() -> Topology {
        Topology::new(TopologyFile::grid([2, 2, 1], |_, _| 40, |_| Default::default())).unwrap()
    }

    fn between(rules: &Rules, from: u16, to: u16) -> Path {
        rules.path(&topology(), Place::Node(NodeId(from)), Place::Node(NodeId(to)))
    }

    #[test]
    fn delays_inside_and_between_zones_are_set_apart() {
        let rules = Rules { delay_scale: 2.0, zone_round_trip_us: 0, ..Rules::default() };
        assert_eq!(between(&rules, 0, 1).delay_us, 0);
        assert_eq!(between(&rules, 0, 2).delay_us, 40_000);
        assert_eq!(between(&Rules::default(), 0, 1).delay_us, 1000);
    }

    #[test]
    fn a_site_may_have_a_delay_that_its_zone_has_not() {
        let rules = Rules { site_round_trip_us: 2000, ..Rules::harmless() };
        let to = |node| rules.path(&topology(), Place::Clients(SiteId(0)), Place::Node(node));
        assert_eq!([to(NodeId(0)).delay_us, to(NodeId(1)).delay_us], [1000, 0]);
    }

    #[test]
    fn a_cut_goes_one_way_and_takes_a_zones_clients_with_it() {
        let cut = Cut { from: vec![End::Zone("z0".into())], to: vec![End::Node(NodeId(2))] };
        let rules = Rules { cuts: vec![cut], ..Rules::default() };
        assert!(between(&rules, 1, 2).cut);
        assert!(!between(&rules, 2, 1).cut && !between(&rules, 1, 3).cut);
        assert!(rules.path(&topology(), Place::Clients(SiteId(0)), Place::Node(NodeId(2))).cut);
    }

    #[test]
    fn a_misspelt_place_is_refused() {
        let mut rules = Rules::default();
        rules.cut_between(vec![End::Site("z9".into())], vec![End::All]);
        assert_eq!(rules.check(&topology()), Err(RulesError::Unknown(End::Site("z9".into()))));
    }

    #[test]
    fn rounding_to_ticks_favours_neither_side() {
        let path = Path { delay_us: 1000, ..Path::default() };
        let error = |sent| path.arrival_us(sent, &mut rand::rng()) as i64 - (sent + 1000) as i64;
        assert!((0..TICK_US).all(|sent| error(sent).abs() <= 125));
        assert_eq!((0..TICK_US).map(error).sum::<i64>() / TICK_US as i64, 0);
    }
}
