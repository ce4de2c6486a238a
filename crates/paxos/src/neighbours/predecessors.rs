//! Whether two mates agree on which runs this one has superseded.
//!
//! Two runs of one node can overlap, if one is frozen. Each mate keeps to the last that it has reported to, but the two may
//! have met them in opposite orders, or one may not have met the other run at all. **So if one mate names a predecessor
//! that another did not, their reports count together only once that other has answered again.** The question tells it
//! of the predecessor, and it answers no run that is superseded itself. A larger group always answers again.

use std::collections::{BTreeMap, BTreeSet};

use super::Moment;
use crate::Member;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Predecessors {
    /// With each mate's first report.
    named: BTreeMap<Member, BTreeSet<u32>>,
    /// For each mate, the others that have named more, and when the later of the two reports came.
    unaware: BTreeMap<Member, BTreeMap<Member, Moment>>,
}

impl Predecessors {
    pub(super) fn on_reported(&mut self, from: Member, named: BTreeSet<u32>, at: Moment) {
        if self.named.contains_key(&from) {
            return;
        }
        for (other, theirs) in &self.named {
            if !named.is_subset(theirs) {
                self.unaware.entry(*other).or_default().insert(from, at);
            }
            if !theirs.is_subset(&named) {
                self.unaware.entry(from).or_default().insert(*other, at);
            }
        }
        self.named.insert(from, named);
    }

    /// `from` has answered a question that was put at `moment`.
    pub(super) fn on_alive(&mut self, from: Member, moment: Moment) {
        if let Some(others) = self.unaware.get_mut(&from) {
            others.retain(|_, at| *at > moment);
            self.unaware.retain(|_, others| !others.is_empty());
        }
    }

    /// The mates that have yet to hear what some other has named.
    pub(super) fn unaware(&self) -> impl Iterator<Item = Member> {
        self.unaware.keys().copied()
    }

    /// Whether `mate` has yet to hear what some other has named that `is_concerned`.
    #[inline]
    pub(super) fn is_unaware(&self, mate: Member, is_concerned: impl Fn(&Member) -> bool) -> bool {
        self.unaware.get(&mate).is_some_and(|others| others.keys().any(is_concerned))
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::NodeId;

    use super::*;
    use crate::{Configuration, Gaps, Neighbours, Testimony};

    /// Whether node 0 may vote, and is sound, once its mates have named these and those in `alive` have answered again.
    fn has_heard(named: [&[u32]; 2], alive: &[u16]) -> [bool; 2] {
        let group = Vec::from_iter((0..3).map(|it| Member::founding(NodeId(it))));
        let (mut heard, of) = (Neighbours::new(group[0]), Configuration::new(vec![group.clone()]));
        heard.start(1);
        group[1..].iter().for_each(|mate| heard.expect(mate.node));
        for (mate, named) in group[1..].iter().zip(named) {
            let (predecessors, gaps) = (named.iter().copied().collect(), Gaps::none());
            heard.on_reported(*mate, Testimony { predecessors, gaps, ..Testimony::default() });
        }
        alive.iter().for_each(|it| heard.on_alive(Member::founding(NodeId(*it)), heard.moment()));
        heard.take_stock();
        assert!(!heard.must_ask_everybody(), "its own zone will do");
        [heard.has_heard_mates(&group, &of), heard.gaps().spare(&of)]
    }

    #[test]
    fn a_mate_that_restarts_before_it_has_answered_again_is_asked_for_another_report() {
        let [me, unaware, other] = [0, 1, 2].map(|it| Member::founding(NodeId(it)));
        let mut heard = Neighbours::new(me);
        let report = |named: &[u32]| Testimony {
            predecessors: named.iter().copied().collect(),
            gaps: Gaps::none(),
            current: Gaps::none(),
            ..Testimony::default()
        };
        heard.start(1);
        for (mate, named) in [(unaware, &[7][..]), (other, &[7, 8])] {
            heard.expect(mate.node);
            heard.on_run(mate.node, 1);
            heard.on_reported(mate, report(named));
        }
        heard.on_run(unaware.node, 2);
        heard.take_stock();
        assert!(!heard.gaps().is_empty() && heard.may_say_more(unaware, false));
        heard.on_reported(unaware, report(&[7]));
        heard.on_alive(unaware, heard.moment());
        heard.take_stock();
        assert!(heard.gaps().is_empty() && !heard.may_say_more(unaware, false));
    }

    #[test]
    fn a_mate_that_has_not_named_a_predecessor_counts_only_once_it_has_answered_again() {
        assert_eq!(has_heard([&[7], &[7]], &[]), [true; 2]);
        assert_eq!(has_heard([&[7], &[7, 8]], &[2]), [false; 2]);
        assert_eq!(has_heard([&[7], &[7, 8]], &[1]), [true; 2]);
        assert_eq!(has_heard([&[7, 8], &[7]], &[1]), [false; 2]);
        assert_eq!(has_heard([&[7, 8], &[7]], &[2]), [true; 2]);
    }
}
