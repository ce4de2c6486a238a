//! Neighbours that run on one host, and so restart together.
//!
//! Each of two such *twins* has the other as a gap. A mate that took over both gaps would be sound beside neither, although
//! hardly any group has both. **So a reporter's gap for its twin counts only in configurations that have the two of them.**
//! That holds of any two nodes, since a reporter's word is used only where it is a member. Hosts only keep the pairs few.

use std::collections::BTreeMap;

use edgeward_topology::{HostId, NodeId};

use crate::Gaps;

/// The hosts of the nodes in its zone. It is empty unless the cluster's level allows pairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Twins(BTreeMap<NodeId, HostId>);

impl Twins {
    pub(super) fn new(hosts: impl Iterator<Item = (NodeId, HostId)>) -> Self {
        Self(hosts.collect())
    }

    pub(super) fn are(&self, one: NodeId, other: NodeId) -> bool {
        one != other && self.0.get(&one).is_some_and(|host| self.0.get(&other) == Some(host))
    }

    /// What `gaps` mean to `me`, as the word of `reporter`.
    pub(super) fn narrow(&self, gaps: Gaps, reporter: NodeId, me: NodeId) -> Gaps {
        gaps.paired_with(reporter, |it| it != me && self.are(reporter, it))
    }
}

#[cfg(test)]
mod tests {
    //! Three hosts have two nodes each. One or two nodes restart again and again, beside up to one that is silent.

    use std::collections::BTreeSet;

    use super::*;
    use crate::{Configuration, Member, Neighbours, Testimony};

    const NODES: u16 = 6;

    /// A node's gaps, and the groups of three in which it is sound by the rule for one group: once its mates there are.
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
    struct Word {
        gaps: Gaps,
        truth: BTreeSet<[u16; 3]>,
    }

    type Zone = Vec<Word>;
    type Reading = fn(Gaps, NodeId) -> Gaps;

    fn member(node: u16) -> Member {
        Member::founding(NodeId(node))
    }

    fn groups() -> impl Iterator<Item = [u16; 3]> {
        (0..NODES).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c])))
    }

    fn spares(gaps: &Gaps, group: [u16; 3]) -> bool {
        gaps.spare(&Configuration::new(vec![group.map(member).into()]))
    }

    fn founded() -> Zone {
        vec![Word { gaps: Gaps::none(), truth: groups().collect() }; NODES.into()]
    }

    /// The nodes `who` take turns to hear all that are not `silent`, three times.
    fn restart(zone: &Zone, who: &[u16], silent: u16, read: Reading) -> Zone {
        let (mut zone, mut runs) = (zone.clone(), Vec::new());
        for me in who.iter().copied() {
            let mut heard = Neighbours::new(member(me));
            heard.start(1);
            heard.set_hosts((0..NODES).map(|it| (NodeId(it), HostId(it / 2))));
            (0..NODES).filter(|it| *it != me).for_each(|it| heard.expect(NodeId(it)));
            zone[usize::from(me)] = Word { gaps: Gaps::default(), truth: BTreeSet::new() };
            runs.push((me, heard));
        }
        for _ in 0..3 {
            for (me, heard) in &mut runs {
                let mates = Vec::from_iter((0..NODES).filter(|it| it != me && *it != silent));
                for from in mates.iter().copied() {
                    let gaps = read(zone[usize::from(from)].gaps.clone(), NodeId(from));
                    heard.on_reported(member(from), Testimony { gaps, ..Testimony::default() });
                }
                mates.iter().for_each(|it| heard.on_alive(member(*it), heard.moment()));
                heard.take_stock();
                let is_sound = |group: &[u16; 3]| {
                    let shows = |it: &u16| {
                        mates.contains(it) && zone[usize::from(*it)].truth.contains(group)
                    };
                    group.contains(me) && group.iter().all(|it| it == me || shows(it))
                };
                let truth = groups().filter(is_sound).collect();
                zone[usize::from(*me)] = Word { gaps: heard.gaps().clone(), truth };
            }
        }
        zone
    }

    /// Whether some node comes to claim a group in which it is not sound, within so many restarts.
    fn finds_false_word(restarts: usize, read: Reading) -> bool {
        let (mut seen, mut latest) = (BTreeSet::new(), vec![founded()]);
        let pairs = (0..NODES).flat_map(|a| (0..a).map(move |b| vec![a, b]));
        let all = Vec::from_iter(pairs.chain((0..NODES).map(|it| vec![it])));
        for _ in 0..restarts {
            for zone in std::mem::take(&mut latest) {
                for (who, silent) in all.iter().flat_map(|it| (0..=NODES).map(move |n| (it, n))) {
                    let next = restart(&zone, who, silent, read);
                    let is_false = |(me, it): (u16, &Word)| {
                        let mut own = groups().filter(|group| group.contains(&me));
                        own.any(|group| spares(&it.gaps, group) && !it.truth.contains(&group))
                    };
                    if (0..).zip(&next).any(is_false) {
                        return true;
                    }
                    latest.extend(seen.insert(next.clone()).then_some(next));
                }
            }
        }
        false
    }

    #[test]
    fn no_order_of_restarts_makes_a_node_claim_a_group_in_which_it_is_not_sound() {
        let is_whole = std::env::var("EDGEWARD_MODELS").is_ok_and(|size| size == "whole");
        assert!(!finds_false_word(2 + usize::from(is_whole), |gaps, _| gaps));
    }

    #[test]
    fn leaving_a_reporters_twin_out_of_its_gaps_would() {
        let without_twin =
            |gaps: Gaps, reporter: NodeId| match gaps == Gaps::of([NodeId(reporter.0 ^ 1)]) {
                true => Gaps::none(),
                false => gaps,
            };
        assert!(finds_false_word(2, without_twin));
    }

    #[test]
    fn hosts_that_restart_in_turn_stay_sound_in_every_group_on_separate_hosts() {
        let mut zone = founded();
        for host in [0, 1, 2, 0, 2, 1] {
            zone = restart(&zone, &[2 * host, 2 * host + 1], NODES, |gaps, _| gaps);
            for group in groups().filter(|it| it.map(|node| node / 2) == [2, 1, 0]) {
                assert!(group.iter().all(|it| spares(&zone[usize::from(*it)].gaps, group)));
            }
        }
    }
}
