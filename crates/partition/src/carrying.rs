//! Which members can carry their group, and so which nodes it cannot spare.
//!
//! **A member carries its group if it votes there, has room for more data, and lacks nothing that was committed,
//! but for what is on its way.** Only the leader knows what the others lack, and only a member itself knows that
//! it is damaged or has yet to catch up since it started. So a node is needed if *any* member says so.

use edgeward_cluster::{View, has_just_returned};
use edgeward_paxos::{Configuration, Member};
use edgeward_topology::NodeId;

use crate::core::Core;

/// Whether the member votes, and has room if it holds data. Every node can tell that much.
pub(crate) fn is_able(member: Member, configuration: &Configuration, view: View) -> bool {
    view.voters(configuration)(member)
        && !(configuration.holds_data(member) && view.load(member.node).is_low_on_room)
}

/// Whether a data member lacks only what is on its way to it. Only the leader may ask.
pub(crate) fn is_filled(member: Member, core: &Core, view: View) -> bool {
    // What a member has missed is reported as lost only some time after its return.
    let was_away = || !view.is_up(member) || has_just_returned(member.node, view);
    core.leader().keeps_up(member)
        && (core.leader().holds(member, core.log().commit()) || !was_away())
}

/// The members that `carry`, and without any one of which the partition would lack a quorum or its data.
pub(crate) fn last_members(
    configuration: &Configuration,
    carries: impl Fn(Member) -> bool,
    mut add: impl FnMut(NodeId),
) {
    let mut keep = |members: &[Member], least: usize| {
        let carriers = || members.iter().filter(|it| carries(**it));
        if carriers().count() <= least {
            carriers().for_each(|it| add(it.node));
        }
    };
    match configuration.members() {
        // It takes the partition elsewhere as it stops.
        [_] => {}
        // Groups of one can only stand in for each other.
        all if configuration.tolerance().f_d == 0 => {
            keep(all, configuration.tolerance().data_groups());
            keep(configuration.data_members(), 1);
        }
        _ => configuration.groups().for_each(|group| keep(group, group.len() / 2 + 1)),
    }
}
