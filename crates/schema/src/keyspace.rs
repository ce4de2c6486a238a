//! What the catalog says of one keyspace.

use edgeward_topology::{NodeId, Tolerance, Topology, Zone};

pub(crate) const DEFAULT_RESULT_TTL_MS: u64 = 120_000;

/// Tells a zone that comes back after all that its partitions of a keyspace may have been replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fence {
    /// The zone's name.
    pub zone: String,
    /// The keyspace's name.
    pub keyspace: String,
    /// The catalog's version when this last changed.
    pub catalog_version: u64,
    /// Whether the directory shows every partition that is written off. Until then the zone serves
    /// none of the keyspace, and afterwards those that the directory still names.
    pub is_settled: bool,
}

impl Fence {
    pub fn encloses(&self, node: NodeId, topology: &Topology) -> bool {
        topology.node(node).is_some_and(|node| topology.zone(node.zone).name == self.zone)
    }
}

/// What the partitions of one keyspace have in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyspace {
    /// The failures that they survive.
    pub tolerance: Tolerance,
    /// How long after its issue a request ID's result is kept.
    pub result_ttl_ms: u64,
    /// The zones that they are confined to, by name. Empty for all.
    pub zones: Vec<String>,
}

impl Keyspace {
    /// With the default result time, and not confined.
    pub fn new(tolerance: Tolerance) -> Self {
        Self { tolerance, result_ttl_ms: DEFAULT_RESULT_TTL_MS, zones: Vec::new() }
    }

    /// Whether its partitions may have members in `zone`.
    pub fn allows(&self, zone: &Zone) -> bool {
        self.zones.is_empty() || self.zones.contains(&zone.name)
    }
}

/// The most of `wanted` that `holds`. Surviving a node comes first, then zones, then more nodes.
pub fn best_tolerance(wanted: Tolerance, holds: impl Fn(Tolerance) -> bool) -> Tolerance {
    let all =
        (0..=wanted.f_d).flat_map(|f_d| (0..=wanted.f_z).map(move |f_z| Tolerance { f_d, f_z }));
    let best = all.filter(|it| holds(*it)).max_by_key(|it| (it.f_d.min(1), it.f_z, it.f_d));
    best.unwrap_or(Tolerance { f_d: 0, f_z: 0 })
}
