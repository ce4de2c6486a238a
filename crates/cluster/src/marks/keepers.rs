//! Which nodes keep a node's mark, and how many of them make a quorum.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_schema::{Catalog, Level, Mark};
use edgeward_topology::{NodeId, Topology, Zone};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each in another zone if there are so many, so that a `regional` partition's zones hold no quorum of them.
const KEEPERS: usize = Mark::KEEPERS;
/// In a single zone a sixth would only make the larger quorum larger.
const KEEPERS_IN_ONE_ZONE: usize = 5;
/// With fewer, one silent keeper would hold up every start.
const FEWEST_KEEPERS: usize = 3;

/// The keepers of `node`. They are in the nearest other zones, and in its own only if those have too few nodes.
pub fn keepers(catalog: &Catalog, node: NodeId) -> Vec<NodeId> {
    let topology = &catalog.topology;
    let Some(home) = topology.node(node).map(|it| topology.zone(it.zone)) else {
        return Vec::new();
    };
    let others = home.neighbours.iter().map(|zone| topology.zone(*zone));
    let (mut outside, mut zones) = (Vec::new(), 0);
    for zone in others.filter(|zone| !catalog.is_given_up(&zone.name)) {
        if zones >= KEEPERS {
            break;
        }
        let nodes = candidates(zone, node, catalog);
        zones += usize::from(!nodes.is_empty());
        outside.extend(nodes);
    }
    let mut keepers = in_turns(outside, |node| topology.node(node).map(|it| it.zone));
    if keepers.len() < FEWEST_KEEPERS {
        keepers.extend(candidates(home, node, catalog));
    }
    if zones <= 1 && catalog.level >= Level::THIRD {
        while let Some(at) =
            one_too_many(&keepers[..keepers.len().min(KEEPERS_IN_ONE_ZONE)], topology)
        {
            keepers.remove(at);
        }
    }
    keepers.truncate(if zones > 1 { KEEPERS } else { KEEPERS_IN_ONE_ZONE });
    keepers
}

/// The place of the last keeper on a host without which there is no quorum. On under three hosts, some host always is one.
fn one_too_many(keepers: &[NodeId], topology: &Topology) -> Option<usize> {
    let hosts = Vec::from_iter(keepers.iter().map(|it| topology.host_of(*it)));
    let is_needed =
        |host| hosts.iter().filter(|it| *it != host).count() < claiming_quorum(hosts.len());
    hosts
        .iter()
        .rposition(is_needed)
        .filter(|_| BTreeSet::from_iter(&hosts).len() >= FEWEST_KEEPERS)
}

/// How many of so many keepers must hold a mark for it to be listed.
pub(super) fn listing_quorum(keepers: usize) -> usize {
    keepers.div_ceil(2)
}

/// How many must take a new run's mark for it to be current. They include one of every listing quorum.
pub(super) fn claiming_quorum(keepers: usize) -> usize {
    keepers.min(keepers / 2 + 1)
}

/// The zone's nodes, spread over its sites and hosts. They are in order of a rendezvous hash, so a node that
/// comes or goes changes few keepers.
fn candidates(zone: &Zone, of: NodeId, catalog: &Catalog) -> Vec<NodeId> {
    let (topology, mut nodes) = (&catalog.topology, zone.nodes.clone());
    nodes.retain(|node| *node != of && topology.is_active(*node) && !catalog.is_expected(*node));
    nodes.sort_by_cached_key(|node| xxh3_64_with_seed(&node.0.to_le_bytes(), of.0.into()));
    let nodes = in_turns(nodes, |node| topology.host_of(node));
    in_turns(nodes, |node| topology.node(node).map(|it| it.site))
}

/// One node from each place, then a second from each, and so on. Otherwise their order stays.
fn in_turns<T: Ord>(nodes: Vec<NodeId>, place_of: impl Fn(NodeId) -> T) -> Vec<NodeId> {
    let mut taken = BTreeMap::new();
    let with_turn =
        |node| (*taken.entry(place_of(node)).and_modify(|turn| *turn += 1).or_insert(0), node);
    let mut turns = Vec::from_iter(nodes.into_iter().map(with_turn));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, node)| node).collect()
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{NodeState, TopologyFile};

    use super::*;

    const ME: NodeId = NodeId(0);

    fn grid(shape: [usize; 3]) -> Catalog {
        let addresses = |node| (format!("{node}:1"), format!("{node}:2"));
        Catalog::founding(Topology::new(TopologyFile::grid(shape, |_, _| 40, addresses)).unwrap())
    }

    fn by_zone(catalog: &Catalog) -> Vec<usize> {
        let keepers = keepers(catalog, ME);
        let count = |zone: &Zone| zone.nodes.iter().filter(|it| keepers.contains(it)).count();
        catalog.topology.zones().iter().map(count).collect()
    }

    #[test]
    fn keepers_are_outside_the_zone_wherever_there_are_enough_nodes() {
        assert_eq!(by_zone(&grid([8, 4, 2])), [0, 1, 1, 1, 1, 1, 1, 0]);
        assert_eq!(by_zone(&grid([4, 4, 2])), [0, 2, 2, 2]);
        assert_eq!(by_zone(&grid([5, 1, 1])), [0, 1, 1, 1, 1]);
        assert_eq!(by_zone(&grid([3, 4, 2])), [0, 3, 3]);
        assert_eq!(by_zone(&grid([2, 4, 2])), [0, 5]);
        assert_eq!(by_zone(&grid([2, 2, 1])), [1, 2]);
        assert_eq!(by_zone(&grid([1, 3, 1])), [2]);
        assert_eq!(by_zone(&grid([1, 1, 1])), [0]);
    }

    #[test]
    fn a_zone_that_is_given_up_keeps_no_marks_until_it_is_back() {
        let mut catalog = grid([2, 3, 1]);
        let other = catalog.topology.zones()[1].name.clone();
        catalog.fence(&other, "local", true);
        assert_eq!(by_zone(&catalog), [2, 0]);
        catalog.note_return(&other);
        assert_eq!(by_zone(&catalog), [0, 3]);
    }

    #[test]
    fn keepers_share_no_site_and_a_drain_replaces_only_one() {
        let catalog = grid([3, 4, 5]);
        let before = keepers(&catalog, ME);
        let sites = before.iter().map(|it| catalog.topology.node(*it).unwrap().site);
        assert_eq!(BTreeSet::from_iter(sites).len(), KEEPERS);
        for drained in &before {
            let topology = catalog.topology.with_state(&[*drained], NodeState::Draining).unwrap();
            let after = keepers(&Catalog::founding(topology), ME);
            assert_eq!(Vec::from_iter(before.iter().filter(|it| !after.contains(it))), [drained]);
        }
    }

    #[test]
    fn from_level_3_no_host_is_needed_for_a_quorum_of_keepers() {
        let mut catalog = grid([2, 1, 5]);
        for node in (5..8).map(NodeId) {
            catalog.topology = catalog.topology.with_host(node, "big").unwrap();
        }
        assert_eq!(by_zone(&catalog), [0, 5]);
        catalog.level = Level::THIRD;
        let keepers = keepers(&catalog, ME);
        assert!(keepers.len() == 3 && keepers.contains(&NodeId(8)) && keepers.contains(&NodeId(9)));
    }

    #[test]
    fn the_two_quorums_always_meet() {
        assert!((1..=KEEPERS).all(|all| listing_quorum(all) + claiming_quorum(all) == all + 1));
    }
}
