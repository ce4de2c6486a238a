//! The zones through which a detour can go, and how long it takes, by the topology.

use std::time::Duration;

use edgeward_topology::{Topology, ZoneId};

/// Every node has a gateway of its own in this many of the nearest zones.
///
/// A zone's loss sends its load to its neighbours all at once, which is too much for one exit. And
/// a bad link to one of these leaves two to go round by.
pub(super) const NEAR_ZONES: usize = 3;

/// Whether the zones are one, or either is among the other's nearest. Only those usually share groups.
pub(super) fn are_close(topology: &Topology, a: ZoneId, b: ZoneId) -> bool {
    let is_near =
        |from, to| topology.zone(from).neighbours.iter().take(NEAR_ZONES).any(|it| *it == to);
    a == b || is_near(a, b) || is_near(b, a)
}

/// The round trip between two zones, or inside one, by way of the nearest third party.
pub(super) fn detour_round_trip(topology: &Topology, home: ZoneId, to: ZoneId) -> Duration {
    let by_a_neighbour = topology.round_trip(home, home) + topology.round_trip(home, to);
    let by_a_zone = third_zones(topology, home, to).first().map(|(round_trip, _)| *round_trip);
    by_a_zone.filter(|_| home != to).unwrap_or_default().max(by_a_neighbour)
}

/// The other zones, by the round trip to `to` through each. Those in which every node of `home` has
/// a gateway come first. The rest are of use if those are dark.
pub(super) fn third_zones(
    topology: &Topology,
    home: ZoneId,
    to: ZoneId,
) -> Vec<(Duration, ZoneId)> {
    let through = |zone| (topology.round_trip(home, zone) + topology.round_trip(zone, to), zone);
    let ranked = topology.zone(home).neighbours.iter().enumerate().filter(|(_, zone)| **zone != to);
    let mut zones = Vec::from_iter(ranked.map(|(rank, zone)| (rank >= NEAR_ZONES, through(*zone))));
    zones.sort_unstable();
    zones.into_iter().map(|(_, way)| way).collect()
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{NodeState, TopologyFile};

    use super::*;

    #[test]
    fn a_removed_zone_takes_no_place_for_a_detour() {
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        let round_trip_ms = |a: usize, b: usize| if a.max(b) > 2 { 30 } else { 80 };
        let mut file = TopologyFile::grid([6, 1, 1], round_trip_ms, addresses);
        for zone in &mut file.zones[3..] {
            zone.sites[0].nodes[0].state = NodeState::Removed;
        }
        let zones = third_zones(&Topology::new(file).unwrap(), ZoneId(1), ZoneId(2));
        assert_eq!(zones, [(Duration::from_millis(160), ZoneId(0))]);
    }
}
