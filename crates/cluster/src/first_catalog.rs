//! The catalog with which a run begins, and the level at which a cluster is founded.

use edgeward_paxos::Member;
use edgeward_schema::{Catalog, Level, LogRecord};
use edgeward_topology::Topology;

use crate::output::Outputs;
use crate::past::Past;

/// Version zero is whatever the topology file says, at the level of the release that founded the cluster.
/// **Only a founding disk that this release made may announce this release's level.** Any other learns the level from its first header.
pub(crate) fn first_catalog(
    past: &Past,
    me: Member,
    topology: Topology,
    spoken: Level,
    outputs: &mut Outputs,
) -> Catalog {
    let founding = Catalog::founding(topology);
    match past.catalog() {
        Some(saved) if saved.version > 0 => saved,
        Some(saved) => Catalog { level: saved.level, ..founding },
        None if past.boot() > 0 || me != Member::founding(me.node) => founding,
        None if past.may_be_of_earlier_release() => founding,
        None => {
            let catalog = Catalog { level: spoken.min(Level::NEWEST), ..founding };
            outputs.log(LogRecord::Catalog(catalog.encode()));
            catalog
        }
    }
}
