//! Which reports show a configuration as it was at one time.
//!
//! Reports are enough because only so many disks have failed *at once*. But a disk can report while it is
//! old, and catch up, and only then need another go back or be lost. So a report is *stale* unless it was
//! asked for after the runs of the other reporters, and the losses, were known. That of a sound mate never is.

use std::collections::BTreeSet;

use edgeward_topology::NodeId;

use super::{Moment, Neighbours, Statement};
use crate::{Configuration, Era, Incarnation, Intents, Member, Mistake, is_majority};

/// What a node has heard, judged by when it asked.
#[derive(Clone, Copy)]
pub(super) struct Freshness<'a> {
    pub(super) heard: &'a Neighbours,
}

impl Freshness<'_> {
    pub(super) fn stale_for(self, intents: &Intents, debts_to_lost: bool) -> BTreeSet<NodeId> {
        let mut stale = BTreeSet::new();
        for of in intents.live() {
            let Some(own) = of.mates_of(self.heard.me) else { continue };
            let awaits_survivors =
                |it: &Member| self.heard.is_lost(*it) && !self.heard.has_heard_survivors(*it, of);
            let awaits_mates = || {
                !self.heard.has_heard_mates(own, of)
                    || debts_to_lost && own.iter().any(awaits_survivors)
            };
            let members = match own.len() < of.members().len() {
                true if self.heard.awaits_other_groups(own, of, debts_to_lost) => of.members(),
                _ if own.len() > 3 && awaits_mates() => own,
                _ => continue,
            };
            // A creditor need no longer be a member.
            let losses = members.iter().filter_map(|it| self.heard.eras.of_loss(*it));
            let loss = if debts_to_lost { self.heard.eras.last_loss() } else { losses.max() };
            let is_exempt = |disk, it: &_| own.contains(&disk) && was_sound(it, own, of);
            stale.extend(self.stale_among(members.iter().copied(), is_exempt, loss));
        }
        stale
    }

    pub(super) fn due_again(self, may_be_large: bool) -> BTreeSet<NodeId> {
        let mut due = self.heard.asked_again.clone();
        if self.heard.asks_everybody && !self.heard.gaps.is_empty() {
            // Those that have yet to show that they are alive can report again meanwhile.
            let silent =
                BTreeSet::from_iter(self.heard.unheard().chain(self.heard.zone().changed()));
            if !self.heard.gaps.are_within(|it| silent.contains(&it)) {
                due.extend(self.stale(&silent));
            }
        }
        if may_be_large {
            let mates = self
                .heard
                .reporters
                .keys()
                .copied()
                .filter(|it| self.heard.near.contains(&it.node));
            let is_exempt = |_, it: &_| is_sound_without(it, &BTreeSet::new());
            due.extend(self.stale_among(mates, is_exempt, None));
        }
        due
    }

    pub(super) fn due_to_need_no_mates(self) -> BTreeSet<NodeId> {
        let heard = self.heard;
        if !heard.asks_everybody || heard.unheard().chain(heard.zone().changed()).next().is_some() {
            return BTreeSet::new();
        }
        let present = heard.reporters.keys().filter(|it| !heard.is_lost(**it));
        let ended = present.filter(|it| heard.is_outdated(**it) && heard.has_ended(**it));
        self.stale(&BTreeSet::new()).into_iter().chain(ended.map(|it| it.node)).collect()
    }

    /// If the reports of these members show them in one era, not before `earliest`, they do in one of these.
    pub(super) fn candidates(self, members: &[Member], earliest: Era) -> impl Iterator<Item = Era> {
        let ends = members
            .iter()
            .flat_map(move |it| self.disks_of(it.node))
            .flat_map(move |it| self.heard.statements(it))
            .map(|it| it.testimony.era);
        [self.heard.era()].into_iter().chain(ends).filter(move |it| *it >= earliest)
    }

    /// Whether the runs that had reported by `at` show all that its mates held in `era`.
    pub(super) fn shows_mates(
        self,
        own: &[Member],
        of: &Configuration,
        (at, era): (Moment, Era),
    ) -> bool {
        let statement = |mate| self.heard.statements(mate).iter().rfind(|it| it.heard_at <= at);
        let is_shown = |mate: &Member| {
            let shows = |it| self.covers(it, era) || was_sound(it, own, of);
            *mate == self.heard.me
                || self.was_lost(*mate, era)
                || statement(*mate).is_some_and(shows)
                || self.was_away(*mate, (at, era))
                || self.is_late_and_sound(*mate, own, of, at)
                || statement(*mate).is_none() && self.heard.clearance().is_sealed(own, of, at)
        };
        let is_sound = |mate| {
            !self.was_lost(mate, era) && statement(mate).is_some_and(|it| was_sound(it, own, of))
        };
        own.iter().all(is_shown) || is_majority(own, is_sound)
    }

    /// The same in some era from `earliest` on, if nothing but its own group is to show it sound. Should this
    /// node be old, no mate in a group of three may fail until it has caught up.
    pub(super) fn shows_mates_alone(
        self,
        own: &[Member],
        of: &Configuration,
        (at, earliest): (Moment, Era),
    ) -> bool {
        own.len() <= 3
            || self.heard.is_trusted
            || self.candidates(own, earliest).any(|era| self.shows_mates(own, of, (at, era)))
    }

    /// Whether the run has reported all that it held in `era`.
    pub(super) fn covers(self, statement: &Statement, era: Era) -> bool {
        (statement.since..=statement.testimony.era).contains(&era)
            || self.heard.makes(Mistake::CountingStaleReports)
            || self.heard.makes(Mistake::CountingEndedReporters)
    }

    /// A disk that was lost later counts by its report, so that a loss takes no right to vote away.
    pub(super) fn was_lost(self, disk: Member, era: Era) -> bool {
        self.heard.eras.of_loss(disk).is_some_and(|lost| lost <= era)
    }

    /// Whether a disk that had not reported by `at` had yet to be made in `era`, or was out of its node. It may be put in again.
    pub(super) fn was_away(self, disk: Member, (at, era): (Moment, Era)) -> bool {
        let mut others = self.disks_of(disk.node).filter(|it| *it != disk);
        !self.had_reported(disk, at)
            && others.any(|it| self.heard.statements(it).iter().any(|it| self.covers(it, era)))
    }

    /// Whether the reports of `at` can do without a mate that made its first only later, when some of their
    /// senders may have died. They can if it is sound, or if its node had reported from another disk.
    pub(super) fn may_be_late(
        self,
        mate: Member,
        own: &[Member],
        of: &Configuration,
        at: Moment,
    ) -> bool {
        self.disks_of(mate.node).any(|it| self.had_reported(it, at))
            || self.is_late_and_sound(mate, own, of, at)
    }

    fn is_late_and_sound(
        self,
        mate: Member,
        own: &[Member],
        of: &Configuration,
        at: Moment,
    ) -> bool {
        own.len() > 3
            && !self.had_reported(mate, at)
            && self.heard.statements(mate).iter().any(|it| was_sound(it, own, of))
    }

    pub(super) fn had_reported(self, disk: Member, at: Moment) -> bool {
        self.heard.statements(disk).first().is_some_and(|it| it.heard_at <= at)
    }

    /// All those from which `node` has reported.
    fn disks_of(self, node: NodeId) -> impl Iterator<Item = Member> {
        let disks = self.heard.reporters.range(Member { node, incarnation: Incarnation(0) }..);
        disks.map(|(disk, _)| *disk).take_while(move |it| it.node == node)
    }

    /// The nodes whose last reports may be stale in some configuration that has none of `ignored`.
    pub(super) fn stale(self, ignored: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let disks = self.heard.reporters.keys().copied().filter(|it| !ignored.contains(&it.node));
        let is_exempt = |disk: Member, it: &Statement| {
            self.heard.near.contains(&disk.node) && is_sound_without(it, ignored)
        };
        self.stale_among(disks, is_exempt, self.heard.eras.last_loss())
    }

    pub(super) fn stale_among(
        self,
        disks: impl Iterator<Item = Member>,
        is_exempt: impl Fn(Member, &Statement) -> bool,
        last_loss: Option<Era>,
    ) -> BTreeSet<NodeId> {
        let present = disks.filter(|it| !self.heard.is_trusted && !self.heard.is_lost(*it));
        let last = present.filter_map(|it| Some((it, self.heard.statements(it).last()?)));
        let last = Vec::from_iter(last.filter(|(disk, it)| !is_exempt(*disk, it)));
        let latest = last.iter().map(|(_, it)| it.since).chain(last_loss).max().unwrap_or_default();
        last.iter().filter(|(_, it)| !self.covers(it, latest)).map(|(disk, _)| disk.node).collect()
    }
}

/// Gaps say nothing of debts in a partition that lies within one zone.
fn was_sound(mate: &Statement, own: &[Member], of: &Configuration) -> bool {
    let testimony = &mate.testimony;
    testimony.proven.contains(own) || !testimony.is_behind && testimony.gaps.spare(of)
}

fn is_sound_without(mate: &Statement, ignored: &BTreeSet<NodeId>) -> bool {
    !mate.testimony.is_behind && mate.testimony.gaps.are_within(|node| ignored.contains(&node))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Gaps, Testimony};

    #[test]
    fn a_reporter_that_restarts_before_it_is_confirmed_is_asked_again() {
        let [me, first, second] =
            [0, 1, 2].map(|it| Member { node: NodeId(it), incarnation: Incarnation(0) });
        let mut heard = Neighbours::new(me);
        let report = |heard: &mut Neighbours, from: Member| {
            let testimony =
                Testimony { gaps: Gaps::none(), era: heard.era(), ..Default::default() };
            heard.on_reported(from, testimony);
        };
        heard.start(1);
        heard.ask_everybody([first.node, second.node].into_iter());
        [first, second].into_iter().for_each(|it| heard.on_run(it.node, 1));
        [first, second].into_iter().for_each(|it| report(&mut heard, it));
        heard.on_run(first.node, 2);
        while let Some(node) = heard.due_to_need_no_mates().pop_first() {
            report(&mut heard, Member { node, ..me });
        }
        [first, second].into_iter().for_each(|it| heard.on_alive(it, heard.moment()));
        heard.take_stock();
        assert!(!heard.needs_sound_mates());
    }
}
