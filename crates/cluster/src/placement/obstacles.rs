//! What stands in a partition's way, in words for its callers.
//!
//! **The rule: an error names only what this node knows to be awaited, and says what ends the wait.**

use std::collections::BTreeSet;

use edgeward_paxos::{Configuration, Member, Reach, is_majority};
use edgeward_schema::Failure;
use edgeward_topology::NodeId;

use crate::marks::keepers;
use crate::view::{View, has_old_disk};

const REMEDY: &str = "Start the nodes that are down, or see `edgeward status`";

/// A retryable failure that says why a partition with these configurations has no leader that can commit.
pub fn unavailable<'a>(
    configurations: impl Iterator<Item = &'a Configuration>,
    view: View,
) -> Failure {
    let (mut zones, mut waits) = (BTreeSet::new(), BTreeSet::new());
    for group in configurations.flat_map(Configuration::groups) {
        if !is_majority(group, |it| view.is_up(it)) {
            zones.extend(view.zone_of(group[0].node).map(|it| &*view.topology().zone(it).name));
        }
        if !is_majority(group, |it| view.votes_in(it, group) && !has_old_disk(it.node, view)) {
            waits.extend(group.iter().filter_map(|it| wait_of(*it, group, view)));
        }
    }
    let zones = Vec::from_iter(zones).join(" and ");
    let lack = format!("too few of its members in zone {zones} can be reached");
    let causes = Vec::from_iter((!zones.is_empty()).then_some(lack).into_iter().chain(waits));
    Failure::Unavailable(match causes.is_empty() {
        true => {
            "its members have not elected a leader yet. If that lasts, see `edgeward status`".into()
        }
        false => format!("{}. {REMEDY}", causes.join(", and ")),
    })
}

/// The same for one in which this node may not vote yet, for want of these `reporters` or of its keepers.
pub fn unavailable_since_start(reporters: BTreeSet<NodeId>, view: View) -> Option<Failure> {
    let keepers = BTreeSet::from_iter(view.marks().awaited());
    let reports = (!reporters.is_empty()).then(|| format!("a report from {}", names(reporters)));
    let word = (!keepers.is_empty()).then(|| format!("word from its keepers {}", names(keepers)));
    let wants = Vec::from_iter(reports.into_iter().chain(word)).join(" and ");
    let why = format!("its member {} has started, and awaits {wants}. {REMEDY}", view.me().node);
    (!wants.is_empty()).then_some(Failure::Unavailable(why))
}

/// The same for a move to another zone, if the votes of the `present` members cannot be listed.
pub fn unavailable_to_move(present: &Configuration, view: View) -> Option<Failure> {
    let down = present.members().iter().flat_map(|it| keepers_in_the_way(it.node, view));
    let down = BTreeSet::from_iter(down);
    (!down.is_empty() && !can_list_votes(present, view)).then(|| {
        let down = names(down);
        Failure::Unavailable(format!(
            "it serves, but cannot leave its zone while its members' keepers {down} are down. Start some"
        ))
    })
}

/// Whether a quorum is up, and has keepers enough for the votes that take a partition to another zone.
pub(super) fn can_list_votes(present: &Configuration, view: View) -> bool {
    present
        .is_replication_quorum(|it| view.is_up(it) && keepers_in_the_way(it.node, view).is_empty())
}

/// The keepers of `node` that are down, if that is most of them.
pub(crate) fn keepers_in_the_way(node: NodeId, view: View) -> Vec<NodeId> {
    let is_down = |it: &NodeId| {
        !view.peers().is_node_up(*it) || view.zone_of(*it).is_some_and(|it| view.is_dark(it))
    };
    let keepers = keepers(view.catalog(), node);
    let down = Vec::from_iter(keepers.iter().copied().filter(is_down));
    if 2 * down.len() > keepers.len() { down } else { Vec::new() }
}

/// Why a member that is not known to be silent casts no vote, by the last that it has said.
fn wait_of(member: Member, group: &[Member], view: View) -> Option<String> {
    let (node, awaited) = (member.node, view.load(member.node).awaited);
    let is_awaited = |it: &&Member| {
        **it != member && awaited.may_include(it.node) && view.reach(**it) != Reach::Gone
    };
    let mates = names(group.iter().filter(is_awaited).map(|it| it.node));
    match view.reach(member) {
        Reach::Gone => Some(format!("{node} has lost its disk")),
        _ if view.peers().is_silent(node) => None,
        _ if has_old_disk(node, view) => Some(format!("the disk of {node} has gone back")),
        _ if !mates.is_empty() => {
            Some(format!("{node} has started, and awaits a report from {mates}"))
        }
        Reach::Down => Some(format!("{node} was last heard while it did not serve")),
        Reach::Up => None,
    }
}

fn names(nodes: impl IntoIterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(|it| it.to_string())).join(", ")
}
