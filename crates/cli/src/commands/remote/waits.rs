//! What nodes wait for after a start, and which of them need an operator's word.
//!
//! **Each word gives up a check, so none is asked for that the others make needless.** Most of a group can stand in
//! for the rest of it. Where that does not hold, as with f_d = 0, the nodes that still wait are named the next time.

use std::collections::BTreeSet;

use edgeward_client::api::NodeStatus;
use edgeward_server::AWAITS_ITS_WORD;

/// One node of the cluster.
pub(super) struct Standing<'a> {
    pub(super) node: u32,
    pub(super) zone: &'a str,
    pub(super) answers: bool,
    /// Its status, if it is waiting.
    pub(super) wait: Option<&'a NodeStatus>,
}

/// What a node that is waiting cannot do meanwhile, and what ends that.
pub(super) fn describe(status: &NodeStatus, names: fn(&[u32]) -> String) -> String {
    if status.phase_detail == AWAITS_ITS_WORD {
        return "vouched for, but its volume may have come from another host. So the word takes \
                effect once it has run here for a minute, and has reached half of any keepers in \
                other zones."
            .into();
    }
    let mut text =
        format!("restarted, and {} to show whether the disk is current.", status.phase_detail);
    if !status.awaited_members.is_empty() {
        let members = names(&status.awaited_members);
        text += &format!(" It does not vote in partitions that need a report from {members}.");
    }
    if !status.awaited_keepers.is_empty() {
        let keepers = names(&status.awaited_keepers);
        text += &format!(
            " Until enough of its keepers {keepers} answer, it votes only where other members are \
             known to be current."
        );
    }
    text + " Start those that are down, or mend their links. A first start waits in the same way."
}

/// `nodes` are in order of zone.
pub(super) fn fewest_to_vouch_for(nodes: &[Standing]) -> Vec<u32> {
    let zones = || nodes.chunk_by(|a, b| a.zone == b.zone);
    let silent = |zone: &[Standing]| zone.iter().filter(|it| !it.answers).count();
    let short = zones().filter(|zone| silent(zone) > 1).flatten();
    let beyond_standing_in = BTreeSet::from_iter(short.map(|it| it.node));
    let mut named = Vec::new();
    for zone in zones() {
        let is_mate = |node: &u32| zone.iter().any(|it| it.node == *node);
        let awaits_mate = |it: &NodeStatus| it.awaited_members.iter().any(is_mate);
        // A node of an earlier release does not say whom it waits for.
        let waits_for_good = |it: &NodeStatus| {
            (!it.awaited_keepers.is_empty() || it.awaited_members.is_empty() || awaits_mate(it))
                || it.awaited_members.iter().any(|node| beyond_standing_in.contains(node))
        };
        let stuck = zone.iter().filter_map(|it| Some((it.node, it.wait?)));
        let mut stuck = Vec::from_iter(stuck.filter(|(_, status)| waits_for_good(status)));
        if silent(zone) == 0 && stuck.len() > 1 && !stuck.iter().any(|(_, it)| awaits_mate(it)) {
            stuck.pop();
        }
        named.extend(stuck.iter().map(|(node, _)| *node));
    }
    if named.is_empty() {
        named.extend(nodes.iter().filter(|it| it.wait.is_some()).map(|it| it.node));
    }
    let is_vouched_for =
        |it: &&Standing| it.wait.is_some_and(|it| it.phase_detail == AWAITS_ITS_WORD);
    named.retain(|node| nodes.iter().filter(is_vouched_for).all(|it| it.node != *node));
    named
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In three zones of three. Each wait is of a node, for members and for keepers.
    fn named(silent: &[u32], waits: &[(u32, &[u32], &[u32])]) -> Vec<u32> {
        let statuses = Vec::from_iter(waits.iter().map(|(node, members, keepers)| NodeStatus {
            node: *node,
            awaited_members: members.to_vec(),
            awaited_keepers: keepers.to_vec(),
            ..NodeStatus::default()
        }));
        fewest_to_vouch_for(&Vec::from_iter((0..9).map(|node| Standing {
            node,
            zone: ["a", "b", "c"][node as usize / 3],
            answers: !silent.contains(&node),
            wait: statuses.iter().find(|it| it.node == node),
        })))
    }

    #[test]
    fn the_mates_of_a_dead_node_stand_in_for_it_in_other_zones() {
        let waits = Vec::from_iter((1..9).map(|node| (node, &[0][..], &[][..])));
        assert_eq!(named(&[0], &waits), [1, 2]);
        assert_eq!(named(&[0], &waits[2..]), [3, 4, 5, 6, 7, 8], "those did not suffice");
    }

    #[test]
    fn one_node_of_a_whole_zone_can_do_without_its_keepers() {
        let waits = Vec::from_iter((1..8).map(|node| (node, &[][..], &[0][..])));
        assert_eq!(named(&[0], &waits), [1, 2, 3, 4, 6]);
    }

    #[test]
    fn a_wait_for_keepers_is_told_from_one_for_members() {
        let said = |members: &[u32], keepers: &[u32]| {
            let (awaited_members, awaited_keepers) = (members.to_vec(), keepers.to_vec());
            describe(
                &NodeStatus { awaited_members, awaited_keepers, ..NodeStatus::default() },
                |it| format!("n{}", it[0]),
            )
        };
        assert!(said(&[2], &[]).contains("report from n2") && !said(&[2], &[]).contains("keepers"));
        assert!(said(&[], &[8]).contains("keepers n8") && !said(&[], &[8]).contains("report"));
    }

    #[test]
    fn nobody_stands_in_for_two_of_a_zone() {
        let waits = Vec::from_iter((2..6).map(|node| (node, &[0, 1][..], &[][..])));
        assert_eq!(named(&[0, 1], &waits), [2, 3, 4]);
    }
}
