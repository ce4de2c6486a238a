//! The order in which a node has heard of its peers' failures.
//!
//! A disk can go back only when a run begins, or else be lost. So a question that was put after the node
//! had heard of that run, or of that loss, was answered after the failure.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::Member;

/// How often a node has heard of a new run or a lost disk, since it started.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Era(u32);

/// The era that each such piece of news began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Eras {
    present: Era,
    runs: BTreeMap<NodeId, Era>,
    lost: BTreeMap<Member, Era>,
    removed: BTreeMap<NodeId, Era>,
}

impl Eras {
    pub(crate) fn present(&self) -> Era {
        self.present
    }

    pub(crate) fn on_run(&mut self, node: NodeId) {
        self.runs.insert(node, self.present.advance());
    }

    pub(crate) fn on_removed(&mut self, node: NodeId) {
        self.removed.entry(node).or_insert_with(|| self.present.advance());
    }

    pub(crate) fn set_lost(&mut self, disks: &BTreeSet<Member>) {
        self.lost.retain(|disk, _| disks.contains(disk));
        for disk in disks {
            self.lost.entry(*disk).or_insert_with(|| self.present.advance());
        }
    }

    /// That of the present run of `node`, which has shown itself by now at the latest.
    pub(crate) fn of_run(&mut self, node: NodeId) -> Era {
        *self.runs.entry(node).or_insert_with(|| self.present.advance())
    }

    pub(crate) fn of_loss(&self, disk: Member) -> Option<Era> {
        self.lost.get(&disk).into_iter().chain(self.removed.get(&disk.node)).min().copied()
    }

    pub(crate) fn last_loss(&self) -> Option<Era> {
        self.lost.values().chain(self.removed.values()).max().copied()
    }
}

impl Era {
    fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}
