//! When a node's new disk may take the place of its old one, in a partition that spans zones.
//!
//! **The rule: not before its mates have its report, if they are a majority without it.** A member that
//! has restarted votes on what the very disks of its group have reported, or else needs every other
//! zone. What the old disk reported holds for as long as that one is named.

use edgeward_paxos::{Configuration, Member, is_majority};

use crate::view::View;

/// `next`, but with the earlier disk of each node whose mates may lack the report of its new one.
/// `current` is `None` for a new partition.
pub fn without_unreported_disks(
    next: Configuration,
    current: Option<&Configuration>,
    view: View,
) -> Configuration {
    let (tolerance, disks) = (next.tolerance(), view.peers().incarnations());
    if tolerance.f_z == 0 || tolerance.f_d == 0 || disks.checksum() == 0 {
        return next;
    }
    let earlier = |member: Member| match current {
        Some(current) => current.members().iter().copied().find(|it| it.node == member.node),
        None => disks.previous(member.node),
    };
    let choose = |group: &[Member]| {
        let is_unreported = |member: Member| {
            let mut mates = group.iter().filter(|it| **it != member && view.is_up(**it));
            // For all that a new partition can tell, the disk was replaced long ago.
            let may_lack_news = |checksum| current.is_some() && checksum != disks.checksum();
            mates.any(|mate| {
                view.load(mate.node).unreported_disks.is_some_and(|(checksum, nodes)| {
                    nodes.may_include(member.node) || may_lack_news(checksum)
                })
            })
        };
        let named = Vec::from_iter(group.iter().map(|member| {
            let old = earlier(*member).filter(|it| disks.has_replaced(*it));
            old.filter(|_| is_unreported(*member)).unwrap_or(*member)
        }));
        if is_majority(&named, |it| view.votes_in(it, &named)) { named } else { group.to_vec() }
    };
    Configuration::new(next.groups().map(choose).collect())
}
