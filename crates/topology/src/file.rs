//! The topology as an operator writes it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{NodeId, NodeState, Tolerance};

/// A topology file, not yet checked. [`crate::Topology::new`] checks it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologyFile {
    /// The cluster's name.
    pub cluster: String,
    /// How many partitions the directory has. Fixed for the cluster's life.
    #[serde(default = "default_directory_partitions")]
    pub directory_partitions: u16,
    /// The zones.
    pub zones: Vec<ZoneEntry>,
}

/// One zone of a topology file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneEntry {
    /// Unique among zones.
    pub name: String,
    /// Round trips to other zones, by name. Either end of a pair may give it.
    #[serde(default)]
    pub round_trip_ms: BTreeMap<String, u32>,
    /// Where to draw the zone on a map, each from 0 to 1.
    #[serde(default)]
    pub position: Option<[f32; 2]>,
    /// The sites.
    pub sites: Vec<SiteEntry>,
}

/// One site of a topology file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteEntry {
    /// Unique among all sites of the cluster.
    pub name: String,
    /// The nodes.
    pub nodes: Vec<NodeEntry>,
}

/// One node of a topology file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    /// Unique in the cluster, for ever.
    pub id: NodeId,
    /// Where other nodes reach it, as `host:port`.
    pub peer_address: String,
    /// Where clients reach it, as `host:port`.
    pub client_address: String,
    /// Set for a node that was added after the cluster was founded.
    #[serde(default)]
    pub added: bool,
    /// Whether it takes partitions.
    #[serde(default)]
    pub state: NodeState,
}

fn default_directory_partitions() -> u16 {
    64
}

/// Why a topology cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum TopologyError {
    #[error("the topology file is malformed: {0}")]
    Malformed(String),
    #[error("{0} appears twice in the topology")]
    Duplicate(String),
    #[error("{0} is empty")]
    Empty(String),
    #[error("zone {from} gives a round trip to {to}, which is not a zone")]
    UnknownZone { from: String, to: String },
    #[error("no round trip is given between zones {0} and {1}: add it to either's round_trip_ms")]
    NoRoundTrip(String, String),
    #[error(
        "{tolerance} needs {} zone(s) of at least {} active node(s), but there are {found}",
        tolerance.groups(), tolerance.group_size()
    )]
    CannotHold { tolerance: Tolerance, found: usize },
    #[error("{0} would keep a partition's data on over {most} nodes", most = Tolerance::MAX_DATA_MEMBERS)]
    TooManyMembers(Tolerance),
}

impl TopologyFile {
    /// Reads TOML.
    pub fn parse(text: &str) -> Result<Self, TopologyError> {
        toml::from_str(text).map_err(|error| TopologyError::Malformed(error.to_string()))
    }

    /// Writes TOML.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    /// An even cluster for tests, demos and simulations. Zones are named `z0`, `z1`, ..., sites
    /// `z0-s0`, ..., and nodes are numbered from 0. `round_trip_ms` is asked about pairs of zones,
    /// and `addresses` for each node's peer and client address.
    pub fn grid(
        [zones, sites_per_zone, nodes_per_site]: [usize; 3],
        round_trip_ms: impl Fn(usize, usize) -> u32,
        mut addresses: impl FnMut(NodeId) -> (String, String),
    ) -> Self {
        let mut ids = (0..).map(NodeId);
        let mut node = || {
            let id = ids.next().expect("the range is endless");
            let (peer_address, client_address) = addresses(id);
            NodeEntry { id, peer_address, client_address, added: false, state: NodeState::Active }
        };
        let zones = (0..zones).map(|zone| ZoneEntry {
            name: format!("z{zone}"),
            round_trip_ms: (0..zone)
                .map(|to| (format!("z{to}"), round_trip_ms(to, zone)))
                .collect(),
            position: None,
            sites: (0..sites_per_zone)
                .map(|site| SiteEntry {
                    name: format!("z{zone}-s{site}"),
                    nodes: (0..nodes_per_site).map(|_| node()).collect(),
                })
                .collect(),
        });
        let directory_partitions = default_directory_partitions();
        Self { cluster: "edgeward".into(), directory_partitions, zones: zones.collect() }
    }
}
