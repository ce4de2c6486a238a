//! The zones through which a detour can go, and how long it takes, by the topology.

use std::time::Duration;

use edgeward_topology::{Topology, ZoneId};

/// Every node has a gateway of its own in this many of the nearest zones.
///
/// A zone's loss sends its load to its neighbours all at once, which is too much for one exit. And
/// a bad link to one of these leaves two to go round by.
pub(super) const NEAR_ZONES: usize = 3;

/// The round trip between two zones, or inside one, by way of the nearest third party.
pub(super) fn detour_round_trip(topology: &Topology, home: ZoneId, to: ZoneId) -> Duration {
    let by_a_neighbour = topology.round_trip(home, home) + topology.round_trip(home, to);
    let by_a_zone = third_zones(topology, home, to).first().map(|(round_trip, _)| *round_trip);
    by_a_zone.filter(|_| home != to).unwrap_or_default().max(by_a_neighbour)
}

/// The zones in which every node of `home` has a gateway, by the round trip to `to` through each.
pub(super) fn third_zones(
    topology: &Topology,
    home: ZoneId,
    to: ZoneId,
) -> Vec<(Duration, ZoneId)> {
    let through = |zone| (topology.round_trip(home, zone) + topology.round_trip(zone, to), zone);
    let near = topology.zone(home).neighbours.iter().take(NEAR_ZONES).copied();
    let mut zones = Vec::from_iter(near.filter(|zone| *zone != to).map(through));
    zones.sort_unstable();
    zones
}
