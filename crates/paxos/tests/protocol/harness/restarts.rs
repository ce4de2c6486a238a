//! What a node does so that its disk may go back: it reports, and keeps track of its peers' runs.
//!
//! Here runs are numbered in order, and every node asks every other. A real node puts two runs in order by
//! asking the peer, and counts neither until it knows.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_paxos::{Member, Neighbours, Report, Testimony};

/// The latest run of each node that one node has heard of. It is empty if disks never go back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Runs(BTreeMap<Member, u32>);

/// All that one node tells another that has started.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Page {
    pub(super) runs: Runs,
    pub(super) report: Option<Report>,
    pub(super) testimony: Testimony,
}

impl Runs {
    pub(super) fn only(member: Member, run: u32) -> Self {
        Self([(member, run)].into())
    }

    pub(super) fn among(&self, members: &BTreeSet<Member>) -> Self {
        Self(
            self.0
                .iter()
                .filter(|it| members.contains(it.0))
                .map(|(it, run)| (*it, *run))
                .collect(),
        )
    }

    pub(super) fn members(&self) -> impl Iterator<Item = Member> {
        self.0.keys().copied()
    }

    pub(super) fn of(&self, member: Member) -> u32 {
        self.0.get(&member).copied().unwrap_or_default()
    }

    pub(super) fn merge(&mut self, told: &Self, neighbours: &mut Neighbours) {
        for (member, run) in &told.0 {
            if *run > self.of(*member) {
                if self.0.insert(*member, *run).is_some() {
                    neighbours.on_restart(member.node);
                }
                neighbours.on_run(member.node, *run);
            }
        }
    }
}
