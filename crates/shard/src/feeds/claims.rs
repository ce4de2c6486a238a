//! Holds an answer back until a quorum has confirmed the lead of each partition that it tells of.

use std::collections::BTreeMap;

use edgeward_cluster::View;
use edgeward_partition::{Claim, Standing, feeder};
use edgeward_paxos::PartitionId;

use crate::partitions::Partitions;
use crate::traffic::Traffic;

/// Those of one answer that have yet to be upheld.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<PartitionId, Claim>);

impl Claims {
    pub(super) fn are_upheld(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_pending(&self, id: PartitionId) -> bool {
        self.0.contains_key(&id)
    }

    /// It stands for any earlier one of that partition. [`Self::review`] must follow, which asks the quorum.
    pub(super) fn add(&mut self, id: PartitionId, claim: Claim) {
        self.0.entry(id).and_modify(|it| *it = it.and(claim)).or_insert(claim);
    }

    /// Looks at one, or at all. Returns the partitions that the answer must leave out.
    #[must_use]
    pub(super) fn review(
        &mut self,
        only: Option<PartitionId>,
        partitions: &mut Partitions,
        traffic: &mut Traffic,
        view: View,
    ) -> Vec<PartitionId> {
        let mut lost = Vec::new();
        let mut is_settled = |&id: &PartitionId, claim: &mut Claim| {
            let standing = partitions.table().find(id).and_then(|index| {
                partitions.run(index, traffic, view, |it, env| {
                    Some(feeder(it, env)?.confirm(*claim, env))
                })
            });
            lost.extend(matches!(standing, None | Some(Standing::Lost)).then_some(id));
            standing != Some(Standing::Pending)
        };
        match only {
            Some(id) => self.0.extract_if(id..=id, is_settled).for_each(drop),
            None => self.0.retain(|id, claim| !is_settled(id, claim)),
        }
        lost
    }

    /// For an answer that can wait no longer. Returns the partitions that it must leave out.
    #[must_use]
    pub(super) fn give_up(&mut self) -> Vec<PartitionId> {
        std::mem::take(&mut self.0).into_keys().collect()
    }
}
