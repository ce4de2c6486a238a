//! Finds the partitions that must resend when a link has lost messages, or when nothing answers.

use std::collections::BTreeSet;

use edgeward_cluster::View;
use edgeward_partition::Partition;
use edgeward_paxos::{Member, Reach};
use edgeward_topology::NodeId;

use super::index::Index;

/// The partitions that may be waiting for a peer, each at most once.
///
/// A partition does not say when it has been answered. It leaves the list at the next loss or reminder,
/// and joins again if it still waits. So an idle partition costs nothing.
#[derive(Default)]
pub(super) struct Awaiting {
    listed: Vec<Index>,
    /// The partitions that have yet to be told of the losses to `telling`.
    untold: Vec<Index>,
    telling: Vec<NodeId>,
    /// The peers whose losses wait until those have been told.
    lost: Vec<NodeId>,
    /// Set if the untold partitions are to be reminded as well. It lists the congested links.
    reminding: Option<Vec<NodeId>>,
    next_reminder: Option<Vec<NodeId>>,
    /// The partitions that wait only for `silent` members. Nothing is worth telling them until one of those is back.
    dormant: BTreeSet<Index>,
    silent: BTreeSet<Member>,
}

/// Some partitions, which have left the list, the peers that have lost messages, and any reminder.
type Telling = (Vec<Index>, Vec<NodeId>, Option<Vec<NodeId>>);

impl Awaiting {
    pub(super) fn join(&mut self, index: Index) {
        self.listed.push(index);
    }

    pub(super) fn on_lost(&mut self, peer: NodeId) {
        if !self.lost.contains(&peer) {
            self.lost.push(peer);
        }
    }

    pub(super) fn remind(&mut self, congested: Vec<NodeId>) {
        self.next_reminder = Some(congested);
    }

    /// Keeps a partition that has left the list aside, if it could send nothing to those that it waits for.
    /// Says whether it did. A snapshot that waits for its turn lists the partition again when it leaves.
    pub(super) fn set_aside(
        &mut self,
        index: Index,
        partition: &Partition,
        lost: &[NodeId],
        view: View,
    ) -> bool {
        let (replica, survey) = (partition.replica(), partition.survey());
        let Some(leader) = replica.leader().filter(|it| it.awaits_only_laggards()) else {
            return false;
        };
        let awaited = || leader.awaited(replica.acceptor());
        let others = || awaited().filter(|it| !survey.has_in_line(*it));
        let is_dormant = awaited().next().is_some() && others().all(|it| is_silent(it, lost, view));
        if is_dormant && others().next().is_some() {
            self.dormant.insert(index);
            self.silent.extend(others());
        }
        is_dormant
    }

    /// Those that were set aside, if they must join the list again before the next loss or reminder is told.
    pub(super) fn wake(&mut self, view: View) -> BTreeSet<Index> {
        let has_news = |it: &Member| !is_silent(*it, &self.lost, view);
        let is_due = self.next_reminder.is_some() || !self.lost.is_empty();
        if !is_due || !self.silent.iter().any(has_news) {
            return BTreeSet::new();
        }
        self.silent.clear();
        std::mem::take(&mut self.dormant)
    }

    /// Up to `most` partitions.
    pub(super) fn take(&mut self, most: usize) -> Option<Telling> {
        if self.untold.is_empty() && (self.next_reminder.is_some() || !self.lost.is_empty()) {
            self.untold = std::mem::take(&mut self.listed);
            self.telling = std::mem::take(&mut self.lost);
            self.reminding = self.next_reminder.take();
        }
        let indexes = self.untold.split_off(self.untold.len().saturating_sub(most));
        (!indexes.is_empty()).then(|| (indexes, self.telling.clone(), self.reminding.clone()))
    }
}

/// Whether nothing would be sent to `member`. A `lost` peer is sent to even if it is down.
fn is_silent(member: Member, lost: &[NodeId], view: View) -> bool {
    match view.reach(member) {
        Reach::Up => false,
        Reach::Down => !lost.contains(&member.node),
        Reach::Gone => true,
    }
}
