//! The catalog with which a run begins, and the level at which a cluster is founded.

use edgeward_paxos::Member;
use edgeward_schema::{Catalog, Level, LogRecord};
use edgeward_topology::Topology;

use crate::output::Outputs;
use crate::past::Past;

/// Version zero is whatever the topology file says, at the level of the release that founded the cluster.
/// **A founding disk announces no higher level than its founder's.** Any other learns the level from its first header.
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
        None if past.founders_level() == founding.level => founding,
        None => {
            let catalog = Catalog { level: spoken.min(past.founders_level()), ..founding };
            outputs.log(LogRecord::Catalog(catalog.encode()));
            catalog
        }
    }
}
