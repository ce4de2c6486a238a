//! Who is handed the record that a name has ended, when the disks that hold it go.
//!
//! No leader repairs such a name. Yet if the registry or the partition of the directory that listed it is
//! lost, only that record keeps a backup from bringing the name back.

use edgeward_cluster::View;
use edgeward_paxos::{Member, Replica};
use edgeward_schema::{Descriptor, homes, is_directory_tombstone};
use edgeward_topology::{NodeId, Tolerance, Topology, Zone};

/// Whether each partition of the directory lives in a single zone.
pub(crate) fn is_directory_local(topology: &Topology) -> bool {
    let is_whole = |zone: &&Zone| topology.zone_holds(zone.id, Tolerance::REGIONAL);
    topology.zones().iter().filter(is_whole).count() < Tolerance::REGIONAL.groups()
}

/// Whether `asker`, which has just started, may have taken the place of a disk that held this record.
pub(crate) fn is_heir(replica: &Replica, asker: Member, view: View) -> bool {
    let is_added = || view.topology().node(asker.node).is_some_and(|node| node.added);
    is_needed(replica, view)
        && view.is_near(asker.node)
        && (asker != Member::founding(asker.node) || is_added())
        && (is_listed_in_one_zone(replica, view) || replica.acceptor().may_have_known(asker.node))
}

/// Where a node that is being drained leaves this record: on three hosts, of its own zone if it can.
pub(crate) fn heirs(replica: &Replica, view: View) -> Vec<NodeId> {
    let topology = view.topology();
    if topology.is_active(view.me().node) || !is_needed(replica, view) {
        return Vec::new();
    }
    let zones = [topology.zone(view.zone())].into_iter().chain(topology.zones());
    let active = |zone: &Zone| {
        Vec::from_iter(zone.nodes.iter().copied().filter(|it| topology.is_active(*it)))
    };
    let Some(mut nodes) = zones.map(active).find(|nodes| !nodes.is_empty()) else {
        return Vec::new();
    };
    let first = (replica.id().0 >> 40) as usize % nodes.len();
    nodes.rotate_left(first);
    topology.first_apart(nodes, Tolerance::LOCAL.group_size())
}

fn is_needed(replica: &Replica, view: View) -> bool {
    let floor = replica.acceptor().intents().floor();
    is_directory_tombstone(&floor.configuration)
        && (Descriptor::of(floor).issued_name().is_some() || is_listed_in_one_zone(replica, view))
}

fn is_listed_in_one_zone(replica: &Replica, view: View) -> bool {
    let Descriptor { keyspace, name, .. } = Descriptor::of(replica.acceptor().intents().floor());
    is_directory_local(view.topology()) || homes::home_of(keyspace, name, view.catalog()).is_some()
}
