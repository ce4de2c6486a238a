//! Which lists of names are followed, and by which nodes.

use std::collections::BTreeSet;

use edgeward_node::read_editions::unread;
use edgeward_node::{
    Address, Catalog, Keyspace, PartitionId, REGISTRY, SYSTEM_KEYSPACE, Status, homes,
};
use edgeward_topology::{NodeId, Zone};

/// One of them is not the list's own, wherever that has moved.
const ZONES: usize = 2;
/// In each, on different hosts.
const NODES: usize = 2;

/// The partitions of the directory, and every registry that there may be.
pub(super) fn all(catalog: &Catalog) -> impl Iterator<Item = Address> {
    let registries = catalog.keyspaces.keys().flat_map(|it| registries(it, catalog));
    (0..homes::count(catalog)).map(Address::directory).chain(registries)
}

/// Those that this node is to follow: its share of the directory's partitions that survive no zone, and of the
/// registries whose matches a feed would have to be told of.
pub(super) fn followed(catalog: &Catalog, status: &Status) -> Vec<Address> {
    let system = catalog.keyspace(SYSTEM_KEYSPACE).expect("every catalog has it");
    let mut lists = match system.tolerance.f_z {
        0 => Vec::from_iter((0..homes::count(catalog)).map(Address::directory)),
        _ => {
            let all = homes::places(catalog).map(|it| Address::directory(it.number));
            all.filter(|it| homes::confinement(it.id(), catalog).is_some()).collect()
        }
    };
    lists.retain(|it| is_mine(it.id(), &system, catalog, status));
    let replaced = unread(catalog).map(|it| it.0).filter(|it| !catalog.is_closed(it));
    let serving = catalog.feeds.keys().map(|it| catalog.resolve(it));
    for edition in BTreeSet::from_iter(serving.chain(replaced.map(Into::into))) {
        if let Some(keyspace) = catalog.keyspaces.get(&edition).filter(|it| it.tolerance.f_z == 0) {
            let all = registries(&edition, catalog);
            lists.extend(all.filter(|it| is_mine(it.id(), keyspace, catalog, status)));
        }
    }
    lists
}

fn registries(edition: &str, catalog: &Catalog) -> impl Iterator<Item = Address> {
    let name = |zone: &Zone| [REGISTRY, zone.name.as_bytes()].concat().into();
    catalog.topology.zones().iter().map(move |it| Address::new(edition.into(), name(it)))
}

/// Names go to no zone that their `keyspace` does not allow. A zone's nodes choose among those that they hear.
fn is_mine(list: PartitionId, keyspace: &Keyspace, catalog: &Catalog, status: &Status) -> bool {
    let (topology, me) = (&catalog.topology, status.member.node);
    let rank = |node: NodeId| {
        *blake3::hash(&[&list.to_bytes()[..], &node.0.to_le_bytes()].concat()).as_bytes()
    };
    let is_usable = |it: &&Zone| {
        keyspace.allows(it)
            && !catalog.is_given_up(&it.name)
            && it.nodes.iter().any(|it| topology.is_active(*it))
    };
    let mut zones = Vec::from_iter(topology.zones().iter().filter(is_usable));
    zones.sort_by_cached_key(|it| rank(it.nodes[0]));
    let Some(own) = zones.get(..ZONES).and_then(|it| it.iter().find(|it| it.nodes.contains(&me)))
    else {
        return false;
    };
    let is_down = |node: &NodeId| status.peers.iter().any(|it| it.node == *node && !it.is_up);
    let mut nodes = own.nodes.clone();
    nodes.retain(|it| topology.is_active(*it) && !is_down(it));
    nodes.sort_by_cached_key(|it| rank(*it));
    let mut hosts = BTreeSet::new();
    nodes
        .into_iter()
        .filter(|it| hosts.insert(topology.host_of(*it)))
        .take(NODES)
        .any(|it| it == me)
}
