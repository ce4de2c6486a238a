//! What an operator may choose. Timeouts are not here: one set serves every situation.

use std::time::Duration;

use edgeward_topology::{NodeId, Topology};

use crate::limits::Limits;
use crate::memory::MemoryBudget;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Which node of the topology this is.
    pub me: NodeId,
    /// How much memory the node may use.
    pub memory: MemoryBudget,
    /// The sizes of its windows, pieces and batches.
    pub limits: Limits,
    /// How much partition state is kept in memory. It is usually the budget's share.
    pub cache_bytes: usize,
    /// How long the log may grow before it is cut. A node whose partitions are dear to save lets it
    /// grow to eight times this.
    pub checkpoint_bytes: usize,
    /// When partitions move unasked.
    pub placement: PlacementSettings,
    /// The most bandwidth that snapshots for other nodes may take, beyond small ones for planned moves.
    pub snapshot_bytes_per_second: u64,
    /// How fast stored state is read back and compared with other replicas'. Zero for never.
    pub scrub_bytes_per_second: u64,
    /// The least time from the start of one such pass over all replicas to the start of the next.
    pub scrub_every: Duration,
    /// In a cluster of up to this many nodes, any two talk directly. In a larger one, those that
    /// share no partition talk through gateways.
    pub mesh_limit: usize,
    /// Whether to keep [`crate::Trace`]s, which must then be drained.
    pub trace: bool,
}

/// The [`Settings`] that decide how partitions move.
#[derive(Clone, Debug)]
pub struct PlacementSettings {
    /// Whether partitions follow their requests unasked.
    pub follow: bool,
    /// How long a member may be silent before it is replaced.
    pub repair_after: Duration,
    /// How long a partition must stay where it was moved before it is given to its
    /// leader's copyset.
    pub copyset_after: Duration,
    /// Whether old intents are collected. Off only to show what happens without.
    pub collect: bool,
    /// No partition is created on, or given to, a node that has this many replicas.
    pub max_replicas: u32,
    /// With less room than this on their disks, only small partitions take more data from players.
    pub ample_room_mb: u32,
}

impl Settings {
    /// Whether the cluster is past the [`Self::mesh_limit`].
    pub fn is_large(&self, topology: &Topology) -> bool {
        topology.zones().iter().map(|zone| zone.nodes.len()).sum::<usize>() > self.mesh_limit
    }

    /// The defaults.
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            memory: MemoryBudget::USUAL,
            limits: Limits::USUAL,
            cache_bytes: MemoryBudget::USUAL.cache(),
            checkpoint_bytes: 128 << 20,
            placement: PlacementSettings {
                follow: true,
                collect: true,
                max_replicas: MemoryBudget::USUAL.replicas(),
                ample_room_mb: 0,
                repair_after: Duration::from_secs(20),
                copyset_after: Duration::from_secs(
                    std::env::var("X_COPYSET").map_or(30, |it| it.parse().unwrap()),
                ),
            },
            snapshot_bytes_per_second: u64::MAX,
            scrub_bytes_per_second: 1 << 20,
            scrub_every: Duration::from_secs(3600),
            mesh_limit: 96,
            trace: false,
        }
    }
}
