//! The catalog as it is stored and sent. Its live types also follow the topology file, and may change.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_paxos::Floor;
use edgeward_store::Level;
use edgeward_topology::{
    NodeEntry, NodeId, NodeState, SiteEntry, Tolerance, TopologyFile, ZoneEntry,
};
use serde::{Deserialize, Serialize};

use crate::feed::Feed;

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredCatalog {
    pub(crate) version: u64,
    pub(crate) layout_version: u64,
    pub(crate) topology: StoredTopology,
    /// Each one's tolerance, result time and zones.
    pub(crate) keyspaces: BTreeMap<String, (Tolerance, u64, Vec<String>)>,
    pub(crate) extras: BTreeMap<String, Bytes>,
    /// Each one's zone, keyspace and version, and whether it is settled.
    pub(crate) fences: Vec<(String, String, u64, bool)>,
    pub(crate) refounded: Vec<Floor>,
    #[serde(with = "crate::added")]
    pub(crate) hosts: BTreeMap<NodeId, String>,
    #[serde(with = "crate::added")]
    pub(crate) level: Level,
    #[serde(with = "crate::added")]
    pub(crate) feeds: BTreeMap<String, Feed>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredTopology {
    cluster: String,
    directory_partitions: u16,
    zones: Vec<Zone>,
}

#[derive(Serialize, Deserialize)]
struct Zone {
    name: String,
    round_trip_ms: BTreeMap<String, u32>,
    position: Option<[f32; 2]>,
    sites: Vec<(String, Vec<Node>)>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    id: NodeId,
    peer_address: String,
    client_address: String,
    public_url: Option<String>,
    added: bool,
    state: NodeState,
}

fn all_into<A: Into<B>, B>(all: Vec<A>) -> Vec<B> {
    all.into_iter().map(Into::into).collect()
}

impl From<TopologyFile> for StoredTopology {
    fn from(TopologyFile { cluster, directory_partitions, zones }: TopologyFile) -> Self {
        Self { cluster, directory_partitions, zones: all_into(zones) }
    }
}

impl From<StoredTopology> for TopologyFile {
    fn from(StoredTopology { cluster, directory_partitions, zones }: StoredTopology) -> Self {
        Self { cluster, directory_partitions, zones: all_into(zones) }
    }
}

impl From<ZoneEntry> for Zone {
    fn from(ZoneEntry { name, round_trip_ms, position, sites }: ZoneEntry) -> Self {
        let sites = sites.into_iter().map(|SiteEntry { name, nodes }| (name, all_into(nodes)));
        Self { name, round_trip_ms, position, sites: sites.collect() }
    }
}

impl From<Zone> for ZoneEntry {
    fn from(Zone { name, round_trip_ms, position, sites }: Zone) -> Self {
        let sites =
            sites.into_iter().map(|(name, nodes)| SiteEntry { name, nodes: all_into(nodes) });
        Self { name, round_trip_ms, position, sites: sites.collect() }
    }
}

impl From<NodeEntry> for Node {
    fn from(node: NodeEntry) -> Self {
        let NodeEntry { id, peer_address, client_address, public_url, added, state, host: _ } =
            node;
        Self { id, peer_address, client_address, public_url, added, state }
    }
}

impl From<Node> for NodeEntry {
    fn from(Node { id, peer_address, client_address, public_url, added, state }: Node) -> Self {
        Self { id, peer_address, client_address, public_url, added, state, host: None }
    }
}
