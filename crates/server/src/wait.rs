//! Whom a node that has started is waiting for, before it counts in its groups.

use std::collections::BTreeSet;
use std::fmt;

use edgeward_node::{Phase, Status};
use edgeward_topology::NodeId;

/// The detail of a waiting node's phase, once it has been vouched for.
pub const AWAITS_ITS_WORD: &str = "waiting for its vouch to take effect";

/// It is empty unless the wait holds something up.
#[derive(Default)]
pub(crate) struct Wait {
    members: BTreeSet<NodeId>,
    keepers: BTreeSet<NodeId>,
}

impl Wait {
    pub(crate) fn of(status: &Status) -> Self {
        let at_risk = &status.stats.at_risk;
        match status.phase {
            Phase::Serving if at_risk.behind == 0 => Self::default(),
            Phase::Checking | Phase::Serving => Self {
                members: at_risk.awaited.clone(),
                keepers: status.awaited_keepers.iter().copied().collect(),
            },
            Phase::Leaving | Phase::Left | Phase::Untrusted(_) => Self::default(),
        }
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().copied()
    }

    pub(crate) fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().copied()
    }

    /// How many of them are down, so that the wait may well last until an operator acts.
    pub(crate) fn count_down(&self, status: &Status) -> usize {
        let is_awaited = |node| self.members.contains(&node) || self.keepers.contains(&node);
        status.peers.iter().filter(|it| !it.is_up && is_awaited(it.node)).count()
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.members.union(&self.keepers).map(ToString::to_string));
        if names.is_empty() { Ok(()) } else { write!(f, "waiting for {}", names.join(", ")) }
    }
}
