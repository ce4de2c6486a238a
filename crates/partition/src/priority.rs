//! How much a partition's safety depends on a repair or a snapshot.
//!
//! Failures are survived only if each is repaired before the next. So the work that restores a
//! partition's safety goes first, and nothing can put it off for long.

use edgeward_cluster::{Tactics, View, is_disk_lost, is_lost};
use edgeward_paxos::{Configuration, Intents, Member, Reach};
use edgeward_topology::NodeState;

/// The place of a repair or a snapshot in its queue, the least pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The partition would only be better placed.
    Routine,
    /// A member's node is being drained, and an operator waits for that.
    Drain,
    /// A member's disk is lost.
    DiskLost,
    /// The partition is at least halfway to losing its election quorum. With f_z = 0 and f_d = 1,
    /// one more lost disk would do that.
    Critical,
}

impl Priority {
    /// How pressing its lost disks and draining members are. Until an old configuration is collected,
    /// elections need it as much as the new one.
    pub(crate) fn of(intents: &Intents, view: View) -> Self {
        let each = intents.live().map(|live| Self::of_losses(live, |it| is_lost(it, view)));
        let is_draining = |member: &Member| {
            view.topology().node(member.node).is_some_and(|it| it.state == NodeState::Draining)
        };
        let is_drained = intents.live().flat_map(Configuration::members).any(is_draining);
        each.chain(is_drained.then_some(Self::Drain)).max().expect("the floor is live")
    }

    fn of_losses(of: &Configuration, is_lost: impl Fn(Member) -> bool) -> Self {
        if !of.members().iter().any(|member| is_lost(*member)) {
            return Self::Routine;
        }
        let (majority, groups) = (of.tolerance().group_size() / 2 + 1, of.data_groups().len());
        let lost = |group: &[Member]| group.iter().filter(|it| is_lost(**it)).count().min(majority);
        let mut losses: Vec<_> = of.groups().map(lost).collect();
        losses.sort_unstable();
        let worst: usize = losses.iter().rev().take(groups).sum();
        if worst * 2 >= majority * groups { Self::Critical } else { Self::DiskLost }
    }
}

/// Whether a partition has a disk to replace that will not come back, and can still replace it.
pub fn is_endangered(intents: &Intents, view: View) -> bool {
    let may_vote = |member| view.reach(member) != Reach::Gone;
    intents.live().flat_map(Configuration::members).any(|member| is_disk_lost(*member, view))
        && intents.floor().configuration.is_election_quorum(may_vote)
}

/// Whether a starved node is one of the last disks of an endangered partition, so that nobody can lead without it.
pub(crate) fn is_indispensable(intents: &Intents, view: View) -> bool {
    let is_other = |member| member != view.me() && !is_disk_lost(member, view);
    (Tactics::of(view).takes_shortcuts && is_endangered(intents, view))
        && !intents.floor().configuration.is_election_quorum(is_other)
}

#[cfg(test)]
mod tests {
    use edgeward_topology::NodeId;

    use super::*;

    #[test]
    fn losses_are_critical_halfway_to_the_loss_of_an_election_quorum() {
        let priority = |zones: u16, lost: &[u16]| {
            let group = |zone| (0..3).map(|at| Member::founding(NodeId(zone * 3 + at))).collect();
            let configuration = Configuration::new((0..zones).map(group).collect());
            Priority::of_losses(&configuration, |member| lost.contains(&member.node.0))
        };
        assert_eq!(priority(1, &[]), Priority::Routine);
        assert_eq!(priority(1, &[2]), Priority::Critical);
        assert_eq!(priority(3, &[2]), Priority::DiskLost);
        assert_eq!(priority(3, &[2, 7]), Priority::Critical);
    }
}
