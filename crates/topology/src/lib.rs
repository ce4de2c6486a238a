//! The map of a cluster: zones, the sites in them, the nodes at each site and their hosts, and how
//! far apart the zones are.

mod address;
mod change;
mod file;
mod hosts;
mod ids;
mod map;
mod tolerance;

pub use address::{Address, AddressError, CLIENT_PORT, JOIN_PORT, METRICS_PORT, PEER_PORT};
pub use change::ChangeError;
pub use file::{
    NodeEntry, NodeState, SiteEntry, TopologyError, TopologyFile, ZoneEntry, check_new_site,
};
pub use hosts::{Hosts, check_host, is_learnt_host, is_loopback, learnt_host};
pub use ids::{HostId, NodeId, SiteId, ZoneId};
pub use map::{Node, Site, Topology, Zone};
pub use tolerance::Tolerance;
