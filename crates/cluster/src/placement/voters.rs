//! When a group of over three must keep its members, although better ones are to be had.
//!
//! **The rule: most of a new group must be able to vote in it at once.** A member that has restarted beside
//! a silent one votes only where a majority has caught up before it. That holds for the group that it has,
//! and it would abstain from the whole partition as soon as another was declared.

use edgeward_paxos::{Configuration, Member, Reach, is_majority};

use crate::view::View;

/// `next`, but with the present group of each zone whose new one would have too few voters. `current` is
/// `None` for a new partition, which takes the group that the others have kept.
pub fn with_enough_voters(
    next: Configuration,
    current: Option<&Configuration>,
    view: View,
) -> Configuration {
    if next.tolerance().f_d < 2 || current.is_some_and(|it| it.tolerance() != next.tolerance()) {
        return next;
    }
    let choose = |group: &[Member]| {
        let is_silent = |it: &&Member| !view.is_up(**it) && view.reach(**it) != Reach::Gone;
        let waits = |member: Member| {
            let awaited = view.load(member.node).awaited;
            group.iter().filter(is_silent).any(|it| awaited.may_include(it.node))
        };
        let is_held_up = group.iter().any(|it| view.is_up(*it) && waits(*it))
            && !is_majority(group, |it| view.is_up(it) && !waits(it));
        let zone = view.zone_of(group[0].node);
        let present = match current {
            Some(it) => it.groups().find(|it| view.zone_of(it[0].node) == zone).map(Vec::from),
            None => with_kept_disk(group, waits, view),
        };
        let has_voters = |old: &Vec<Member>| is_majority(old, |it| view.votes_in(it, old));
        present.filter(|it| is_held_up && has_voters(it)).unwrap_or_else(|| group.to_vec())
    };
    Configuration::new(next.groups().map(choose).collect())
}

/// `group`, but with the lost disk that most of its members still vote beside. One that `waits` must say
/// so itself: if it has restarted since that disk was lost, it may be able to vote only beside the new one.
fn with_kept_disk(
    group: &[Member],
    waits: impl Fn(Member) -> bool,
    view: View,
) -> Option<Vec<Member>> {
    let kept_by = |it: Member| view.load(it.node).kept_disk;
    let mut kept = group.iter().filter(|it| view.is_up(**it)).filter_map(|it| kept_by(*it));
    let disk = kept.find(|disk| group.iter().any(|it| it.node == disk.node))?;
    let old = Vec::from_iter(group.iter().map(|it| if it.node == disk.node { disk } else { *it }));
    is_majority(&old, |it| view.is_up(it) && (!waits(it) || kept_by(it) == Some(disk)))
        .then_some(old)
}
