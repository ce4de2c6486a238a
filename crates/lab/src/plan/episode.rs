//! A fault as the lab does it: to which nodes or links, and from when until when.

use std::ops::Range;
use std::sync::OnceLock;

use edgeward_link::{Cut, NodeFaults};
use edgeward_topology::NodeId;

/// One harm, done and later undone.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Episode {
    pub(crate) label: String,
    pub(crate) during: Range<u64>,
    pub(crate) victims: Victims,
    pub(crate) harm: Harm,
}

/// The nodes that an episode strikes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Victims {
    /// One node of each set is struck. A set is within one site, and so on one machine.
    choices: Vec<Vec<NodeId>>,
    chosen: OnceLock<Vec<NodeId>>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Harm {
    /// The victims are the nodes whose links these are.
    Cuts(Vec<Cut>),
    Ailing(NodeFaults),
    /// Killed at the start, and started at the end.
    Down(Option<Meddling>),
    Paused,
    /// Confined to one core, beside so many busy loops.
    Starved {
        loops: usize,
    },
    /// Its disk is copied, for a later [`Meddling::RollBack`].
    Copied,
    /// Stopped gently, and started as soon as it has gone.
    Restarted,
    /// Likewise, once the cluster says that it can be stopped.
    Upgraded,
    /// Likewise, as the release before.
    Downgraded,
    /// It is asked to raise the cluster's level.
    Finalized,
}

/// What is done to a dead node's host or disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Meddling {
    /// The host loses its memory, and so the seal.
    PowerOff,
    Wipe,
    RollBack,
    Corrupt {
        seed: u64,
    },
}

impl Victims {
    pub(super) fn exactly(nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self::top_leader_of_each(nodes.into_iter().map(|node| vec![node]))
    }

    /// The cluster chooses its leaders, so these victims are not known until the episode begins.
    pub(super) fn top_leader_of_each(sets: impl IntoIterator<Item = Vec<NodeId>>) -> Self {
        Self { choices: sets.into_iter().collect(), chosen: OnceLock::new() }
    }

    /// The first call chooses, by how many partitions each node leads. Later calls repeat that.
    pub(crate) fn choose(&self, leading: impl Fn(NodeId) -> u64) -> &[NodeId] {
        let top = |set: &Vec<NodeId>| set.iter().copied().max_by_key(|&node| leading(node));
        self.chosen.get_or_init(|| self.choices.iter().filter_map(top).collect())
    }
}
