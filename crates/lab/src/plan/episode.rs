//! A fault as the lab does it: to which nodes or links, and from when until when.

use std::ops::Range;

use edgeward_link::{Cut, NodeFaults};
use edgeward_topology::NodeId;

/// One harm, done and later undone.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Episode {
    pub(crate) label: String,
    pub(crate) during: Range<u64>,
    pub(crate) harm: Harm,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Harm {
    Cuts(Vec<Cut>),
    Ailing(Vec<NodeId>, NodeFaults),
    /// Killed at the start, and started at the end.
    Down(Vec<NodeId>, Option<Meddling>),
    Paused(NodeId),
    /// Its disk is copied, for a later [`Meddling::RollBack`].
    Copied(NodeId),
    /// Stopped gently, and started as soon as it has gone.
    Restarted(NodeId),
}

/// What is done to a dead node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Meddling {
    Wipe,
    RollBack,
    Corrupt { seed: u64 },
}
