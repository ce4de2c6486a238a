//! The map of a cluster: zones, the sites in them, the nodes at each site, and how far apart
//! the zones are.

mod change;
mod file;
mod ids;
mod map;
mod tolerance;

pub use change::ChangeError;
pub use file::{NodeEntry, NodeState, SiteEntry, TopologyError, TopologyFile, ZoneEntry};
pub use ids::{NodeId, SiteId, ZoneId};
pub use map::{Node, Site, Topology, Zone};
pub use tolerance::Tolerance;
