//! Which of a node's neighbours have lost their disks.
//!
//! A partition can be born on two members while the third is down. If one disk then goes back and the other is
//! lost, no report names it. So an old disk heals only if no neighbour's has been lost since it was last current.
//! Otherwise it is replaced, like one that is failing.

use std::collections::BTreeSet;

use edgeward_paxos::Member;
use edgeward_topology::NodeId;

use crate::view::View;

/// A number that changes whenever a neighbour is removed, or has another disk.
pub fn losses(view: View) -> u64 {
    let (disks, topology) = (view.peers().incarnations(), view.topology());
    let removed = topology.inactive().iter().map(|it| (*it, topology.is_removed(*it).into()));
    let losses = disks.renewed().map(|it| (it, disks.latest(it).number)).chain(removed);
    let near = losses.filter(|(node, _)| *node != view.me().node && view.is_neighbour(*node));
    near.fold(0, |sum: u64, (_, loss)| sum.wrapping_add(loss))
}

/// Whether a neighbour has lost a disk or been removed since this disk was last current.
///
/// An added node has no founding disk, so its first one replaces none, although it changes [`losses`].
pub fn has_unjudged_loss(view: View) -> bool {
    let (disks, judged) = (view.peers().incarnations(), view.marks().judgement().losses);
    let is_first = |node: &NodeId| {
        (*node != view.me().node && view.is_neighbour(*node))
            && view.topology().node(*node).is_some_and(|it| it.added)
            && disks.previous(*node) == Some(Member::founding(*node))
    };
    let mut firsts =
        Vec::from_iter(disks.renewed().filter(is_first).map(|it| disks.latest(it).number));
    // The numbers are the times at which those disks were made, so the newest are left out first.
    firsts.sort_unstable();
    let without_newest = |sum: &u64| Some(sum.wrapping_sub(firsts.pop()?));
    std::iter::successors(Some(losses(view)), without_newest).all(|sum| sum != judged)
}

/// The latest disks of this node, and of all that are down, failing or not active, or have had another.
pub fn unusual_disks(view: View) -> BTreeSet<Member> {
    let peers = view.peers();
    let down = peers.monitored().filter(|it| !it.is_up || peers.load(it.node).has_failing_disk);
    let nodes =
        down.map(|it| it.node).chain(peers.incarnations().renewed()).chain([view.me().node]);
    nodes.chain(view.topology().inactive().iter().copied()).map(|it| peers.member(it)).collect()
}
