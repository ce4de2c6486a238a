//! The [`Catalog`] as it is stored and sent.

use bytes::Bytes;
use edgeward_topology::{Topology, TopologyFile};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::stored::catalog::StoredCatalog;
use crate::{Catalog, Fence, Keyspace, decode, encode};

pub(crate) fn write(catalog: &Catalog) -> Bytes {
    let Catalog {
        version,
        layout_version,
        level,
        topology,
        keyspaces,
        extras,
        fences,
        refounded,
        feeds,
    } = catalog.clone();
    let keyspace = |(name, Keyspace { tolerance, result_ttl_ms, zones })| {
        (name, (tolerance, result_ttl_ms, zones))
    };
    let fence = |Fence { zone, keyspace, catalog_version, is_settled }| {
        (zone, keyspace, catalog_version, is_settled)
    };
    encode(&StoredCatalog {
        version,
        layout_version,
        hosts: topology.nodes().filter_map(|it| Some((it.id, it.host_name.clone()?))).collect(),
        topology: TopologyFile::from(topology).into(),
        keyspaces: keyspaces.into_iter().map(keyspace).collect(),
        extras,
        fences: fences.into_iter().map(fence).collect(),
        refounded,
        level,
        feeds,
    })
}

pub(crate) fn read(bytes: &[u8]) -> Option<Catalog> {
    let stored: StoredCatalog = decode(bytes).ok()?;
    let mut file = TopologyFile::from(stored.topology);
    file.nodes_mut().for_each(|node| node.host = stored.hosts.get(&node.id).cloned());
    let keyspace = |(name, (tolerance, result_ttl_ms, zones))| {
        (name, Keyspace { tolerance, result_ttl_ms, zones })
    };
    let fence = |(zone, keyspace, catalog_version, is_settled)| Fence {
        zone,
        keyspace,
        catalog_version,
        is_settled,
    };
    Some(Catalog {
        version: stored.version,
        layout_version: stored.layout_version,
        level: stored.level,
        topology: Topology::new(file).ok()?,
        keyspaces: stored.keyspaces.into_iter().map(keyspace).collect(),
        extras: stored.extras,
        fences: stored.fences.into_iter().map(fence).collect(),
        refounded: stored.refounded,
        feeds: stored.feeds,
    })
}

/// Inside a message it is a string of bytes, so that it can gain fields at its end there too.
impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encode().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(&Bytes::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("the catalog cannot be read"))
    }
}
