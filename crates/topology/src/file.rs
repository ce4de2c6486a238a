//! The topology as an operator writes it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::address::{Address, CLIENT_PORT, PEER_PORT};
use crate::{NodeId, Tolerance};

/// A topology file, not yet checked. [`crate::Topology::new`] checks it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologyFile {
    /// The cluster's name.
    pub cluster: String,
    /// How many partitions the directory has. Fixed for the cluster's life. A file that leaves it
    /// out gets [`Self::usual_directory_partitions`].
    #[serde(default)]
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

impl SiteEntry {
    /// The nodes that have not been removed.
    pub(crate) fn present(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(|node| node.state != NodeState::Removed)
    }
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
    /// Where browsers and players' devices reach it, if not at `client_address`, as
    /// `https://host[:port]`. The node only passes it on, and does not listen there.
    #[serde(default)]
    pub public_url: Option<String>,
    /// Set for a node that was added after the cluster was founded.
    #[serde(default)]
    pub added: bool,
    /// Whether it takes partitions.
    #[serde(default)]
    pub state: NodeState,
    /// The name of the machine that it runs on. No group has two nodes of one host.
    #[serde(default)]
    pub host: Option<String>,
}

/// Whether a node takes partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It does.
    #[default]
    Active,
    /// It still votes, while its partitions are handed to others.
    Draining,
    /// It is gone. The entry stays, so that its number is not used again.
    Removed,
}

/// Why a topology cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum TopologyError {
    #[error("the topology file is malformed: {0}")]
    Malformed(String),
    #[error("{0} appears twice in the topology")]
    Duplicate(String),
    #[error("the number of {0} is reserved: give that node a lower one")]
    Reserved(NodeId),
    #[error(
        "the public_url of {0} must be https://HOST[:PORT] or http://HOST[:PORT], with no path"
    )]
    BadPublicUrl(NodeId),
    #[error("{0:?} cannot name a host: use 1 to 255 printable ASCII characters, and no space")]
    BadHost(String),
    #[error("{0:?} cannot name a site: use printable ASCII, with no space at either end")]
    BadSite(String),
    #[error("host {host} is in both {} and {}: give each machine its own name", zones[0], zones[1])]
    HostInTwoZones { host: String, zones: [String; 2] },
    #[error("{0} is empty")]
    Empty(String),
    #[error("zone {from} gives a round trip to {to}, which is not a zone")]
    UnknownZone { from: String, to: String },
    #[error("no round trip is given between zones {0} and {1}: add it to either's round_trip_ms")]
    NoRoundTrip(String, String),
    #[error(
        "{tolerance} needs {} zone(s) of at least {} active node(s) on separate hosts, but there \
         are {found}; a site whose nodes name no host may count as one",
        tolerance.groups(), tolerance.group_size()
    )]
    CannotHold { tolerance: Tolerance, found: usize },
    #[error("{0} would keep a partition's data on over {most} nodes", most = Tolerance::MAX_DATA_MEMBERS)]
    TooManyMembers(Tolerance),
}

/// Clients send a site's name in a header. Sites that a cluster already has are not checked.
pub fn check_new_site(name: &str) -> Result<(), TopologyError> {
    let is_plain = name == name.trim() && name.chars().all(|it| it == ' ' || it.is_ascii_graphic());
    if is_plain { Ok(()) } else { Err(TopologyError::BadSite(name.into())) }
}

impl TopologyFile {
    /// Reads TOML.
    pub fn parse(text: &str) -> Result<Self, TopologyError> {
        let malformed = |error: toml::de::Error| TopologyError::Malformed(error.to_string());
        let mut file: Self = toml::from_str(text).map_err(malformed)?;
        let keys: toml::Table = toml::from_str(text).map_err(malformed)?;
        if !keys.contains_key("directory_partitions") {
            file.directory_partitions = file.usual_directory_partitions();
        }
        for node in file.zones.iter_mut().flat_map(|it| &mut it.sites).flat_map(|it| &mut it.nodes)
        {
            let both =
                [(&mut node.peer_address, PEER_PORT), (&mut node.client_address, CLIENT_PORT)];
            for (text, port) in both.into_iter().filter(|(text, _)| !text.is_empty()) {
                let malformed = |error| TopologyError::Malformed(format!("{}: {error}", node.id));
                *text = Address::parse(text, port).map_err(malformed)?.to_string();
            }
        }
        Ok(file)
    }

    /// One for every eight founding nodes, and at least 64, so that each has about the same load in
    /// a cluster of any size. Adding or removing nodes does not change it.
    pub fn usual_directory_partitions(&self) -> u16 {
        let nodes = self.zones.iter().flat_map(|zone| &zone.sites).flat_map(|site| &site.nodes);
        (nodes.filter(|node| !node.added).count() / 8).clamp(64, 8192) as u16
    }

    /// Every node, for editing.
    pub fn nodes_mut(&mut self) -> impl Iterator<Item = &mut NodeEntry> {
        self.zones.iter_mut().flat_map(|zone| &mut zone.sites).flat_map(|site| &mut site.nodes)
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
            let (public_url, state) = (None, NodeState::Active);
            NodeEntry {
                id,
                peer_address,
                client_address,
                public_url,
                added: false,
                state,
                host: None,
            }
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
        let file =
            Self { cluster: "edgeward".into(), directory_partitions: 0, zones: zones.collect() };
        Self { directory_partitions: file.usual_directory_partitions(), ..file }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_public_url_is_a_scheme_and_an_address() {
        let is_valid = |url: &str| {
            let mut file = TopologyFile::grid([1, 1, 2], |_, _| 0, |_| Default::default());
            file.zones[0].sites[0].nodes[0].public_url = Some(url.into());
            crate::Topology::parse(&file.to_toml()).is_ok()
        };
        assert_eq!(["https://n0.test", "http://[::1]:7400"].map(is_valid), [true; 2]);
        let bad = ["n0.test:443", "wss://n0.test", "https://", "https://n0.test/"];
        assert_eq!(bad.map(is_valid), [false; 4]);
    }

    #[test]
    fn the_directory_is_sized_by_the_founding_nodes_unless_the_file_says() {
        let mut file = TopologyFile::grid([3, 10, 32], |_, _| 40, |_| Default::default());
        assert_eq!(file.directory_partitions, 120);
        file.zones[0].sites[0].nodes.iter_mut().for_each(|node| node.added = true);
        let text = file.to_toml();
        let parsed = |text: &str| TopologyFile::parse(text).unwrap().directory_partitions;
        assert_eq!(parsed(&text), 120);
        assert_eq!(parsed(&text.replace("directory_partitions = 120", "")), 116);
    }

    #[test]
    fn a_topology_files_addresses_are_tidied_or_refused() {
        let read = |address: &str| {
            let file = TopologyFile::grid([1; 3], |_, _| 0, |_| (address.into(), address.into()));
            TopologyFile::parse(&file.to_toml()).map(|it| it.zones[0].sites[0].nodes[0].clone())
        };
        let node = read(" https://edge/").unwrap();
        assert_eq!([node.client_address, node.peer_address], ["edge:7400", "edge:7401"]);
        assert!(read("edge:74000").unwrap_err().to_string().contains("its port"));
    }
}
