//! A disk from before there were ties may be that of an earlier cluster with the same topology.
//!
//! It would pass for an old disk of this one, and its partitions would replace the true ones. **So until it is known to be this
//! cluster's, its node takes in nothing but its keepers' answers from peers at level 3.** It is known once it is current,
//! or one of those has the mark of a run that it has been through. Below that level, untied disks are the rule.

use std::collections::BTreeSet;

use edgeward_cluster::View;
use edgeward_paxos::Standing;
use edgeward_schema::{Header, Keeping, Level, PeerMessage};
use edgeward_shard::Shard;
use edgeward_storage::Error;
use edgeward_topology::NodeId;

pub(crate) enum Probation {
    Passed,
    /// These keepers know none of the disk's runs.
    Doubted(BTreeSet<NodeId>),
}

impl Probation {
    pub(crate) fn new(is_tied: bool) -> Self {
        if is_tied { Self::Passed } else { Self::Doubted(BTreeSet::new()) }
    }

    /// Whether the node may read this frame. Ends the run, with the disk kept, once it never will.
    #[inline]
    pub(crate) fn admits(
        &mut self,
        header: &Header,
        messages: &[PeerMessage],
        shard: &mut Shard,
        view: View,
    ) -> bool {
        let is_free = view.standing() == Standing::Current || header.level < Level::THIRD;
        let (Self::Doubted(doubters), false) = (&mut *self, is_free) else { return true };
        for message in messages {
            let PeerMessage::Keeping(keeping) = message else { continue };
            let (Keeping::Held { mark, .. } | Keeping::HeldFirsthand { mark, .. }) = **keeping
            else {
                continue;
            };
            if mark.is_some_and(|it| view.marks().knows_run_of(it)) {
                *self = Self::Passed;
                return true;
            }
            doubters.insert(header.from.node);
            if view.marks().is_quorum(|keeper| doubters.contains(&keeper)) {
                shard.disk_mut().fail(&Error::Untied);
            }
        }
        false
    }
}
