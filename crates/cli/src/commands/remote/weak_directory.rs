//! Finds the keyspaces that promise more than the directory survives. An earlier release, or a change of the topology, can leave one.

use edgeward_client::api::{self, topology};
use edgeward_node::{Catalog, Keyspace};
use edgeward_topology::{
    NodeEntry, NodeId, NodeState, SiteEntry, Tolerance, Topology, TopologyFile, ZoneEntry,
};

/// The problem, if there is one.
pub(super) fn weak_directory(
    topology: &api::Topology,
    keyspaces: Vec<api::Keyspace>,
) -> Option<String> {
    let mut catalog = Catalog::founding(layout(topology)?);
    for api::Keyspace { name, f_d, f_z, result_ttl_ms, zones, .. } in keyspaces {
        let tolerance = Tolerance { f_d: f_d.try_into().ok()?, f_z: f_z.try_into().ok()? };
        catalog.keyspaces.insert(name, Keyspace { tolerance, result_ttl_ms, zones });
    }
    if let Some(name) = catalog.outnumbering_directory().next() {
        return Some(format!(
            "Keyspace {name} is meant to survive more nodes than the directory does, so losing them in \
             several zones would hide some of its partitions. Give the smaller zones {} hosts each.",
            catalog.keyspaces[name].tolerance.group_size()
        ));
    }
    let zones = |name: &str| catalog.keyspaces[name].tolerance.groups();
    let name = catalog.outlasting_directory().max_by_key(|name| zones(name))?;
    Some(format!(
        "Keyspace {name} is meant to survive more zones than the directory does, so a zone's loss would \
         hide some of its partitions. Give {} zones three hosts each.",
        zones(name)
    ))
}

/// As much of the topology as says where groups fit. Reading its file would need a quorum, and an admin.
fn layout(topology: &api::Topology) -> Option<Topology> {
    let node = |node: &topology::Node| NodeEntry {
        id: NodeId(node.id as u16),
        peer_address: String::new(),
        client_address: String::new(),
        public_url: None,
        added: false,
        state: if node.draining { NodeState::Draining } else { NodeState::Active },
        host: Some(node.host.clone()).filter(|it| !it.is_empty()),
    };
    let site = |it: &topology::Site| SiteEntry {
        name: it.name.clone(),
        nodes: it.nodes.iter().map(node).collect(),
    };
    let zones =
        || topology.zones.iter().filter(|it| it.sites.iter().any(|it| !it.nodes.is_empty()));
    let zone = |zone: &topology::Zone| ZoneEntry {
        name: zone.name.clone(),
        round_trip_ms: zones().map(|it| (it.name.clone(), 1)).collect(),
        position: None,
        sites: zone.sites.iter().filter(|it| !it.nodes.is_empty()).map(site).collect(),
    };
    let (cluster, zones) = (topology.cluster.clone(), zones().map(zone).collect());
    Topology::new(TopologyFile { cluster, directory_partitions: 1, zones }).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn problem(sizes: [u32; 4], f_d: u32) -> Option<String> {
        problem_with(sizes, &[("wide", f_d, 1)])
    }

    fn problem_with(sizes: [u32; 4], keyspaces: &[(&str, u32, u32)]) -> Option<String> {
        let zone = |(zone, size): (u32, u32)| {
            let node = |it| topology::Node { id: 10 * zone + it, ..Default::default() };
            let site =
                topology::Site { name: format!("s{zone}"), nodes: (0..size).map(node).collect() };
            topology::Zone { name: format!("z{zone}"), sites: vec![site], ..Default::default() }
        };
        let zones = (0..).zip(sizes).map(zone).collect();
        let keyspace = |&(name, f_d, f_z): &(&str, u32, u32)| api::Keyspace {
            name: name.into(),
            f_d,
            f_z,
            ..Default::default()
        };
        weak_directory(
            &api::Topology { cluster: "c".into(), zones, ..Default::default() },
            keyspaces.iter().map(keyspace).collect(),
        )
    }

    #[test]
    fn only_a_keyspace_that_has_a_place_and_outlasts_the_directory_is_a_problem() {
        assert!(
            problem([3, 3, 1, 0], 0)
                .is_some_and(|it| it.contains("wide") && it.contains("3 zones"))
        );
        assert_eq!(problem([3, 3, 1, 0], 1), None);
        assert_eq!(problem([3, 3, 3, 1], 0), None);
        assert_eq!(problem([1, 1, 1, 0], 0), None);
    }

    #[test]
    fn so_is_one_that_survives_more_nodes_in_more_zones_than_the_directory_can_spare() {
        let problem = |sizes| problem_with(sizes, &[("regional", 1, 1), ("five", 2, 0)]);
        assert!(problem([5, 5, 3, 0]).is_some_and(|it| it.contains("five")));
        for sizes in [[5, 3, 3, 0], [5, 5, 5, 3], [5, 5, 0, 0]] {
            assert_eq!(problem(sizes), None, "{sizes:?}");
        }
    }
}
