//! The Withdraw rule: what the answers to an election prove about intents that never led.

use crate::intents::Part;
use crate::{Ballot, Configuration, Intent, Intents, Member, Mistake};

/// The members that have answered an election or its pre-vote, and what each had done by then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Voters {
    members: Vec<Member>,
    /// Each voter's own copies of the intents in which it took part.
    parts: Vec<(Member, Intent)>,
}

impl Voters {
    /// Counts a member. `intents` are its own, or `None` if it has taken part in no earlier one.
    pub fn add(&mut self, member: Member, intents: Option<&Intents>) {
        if let Err(at) = self.members.binary_search(&member) {
            self.members.insert(at, member);
            let above = intents.into_iter().flat_map(Intents::above);
            let parts = above.filter(|it| it.part > Part::Heard);
            self.parts.extend(parts.map(|it| (member, it.clone())));
            self.parts.sort_by_key(|(member, _)| *member);
        }
    }

    /// Whether `member` is one of them.
    pub fn contains(&self, member: Member) -> bool {
        self.members.contains(&member)
    }

    /// Whether they would elect a ballot above all of `intents`, if they promised it.
    pub fn would_elect(&self, intents: &Intents) -> bool {
        let ballot = Ballot::origin(u32::MAX);
        let judged = self.withdraw_unused(intents, ballot, |_| false);
        judged.as_ref().unwrap_or(intents).live().all(|live| self.have_quorum(live))
    }

    pub(crate) fn remove(&mut self, member: Member) {
        self.members.retain(|it| *it != member);
        self.parts.retain(|(of, _)| *of != member);
    }

    /// In order.
    pub(crate) fn members(&self) -> &[Member] {
        &self.members
    }

    pub(crate) fn have_quorum(&self, configuration: &Configuration) -> bool {
        configuration.is_election_quorum(|member| self.contains(member))
    }

    /// `intents`, with those withdrawn that can never lead now that these voters have promised
    /// `ballot`. `None` if there are none. The voters' own intents must have been merged into them.
    pub(crate) fn withdraw_unused(
        &self,
        intents: &Intents,
        ballot: Ballot,
        makes: impl Fn(Mistake) -> bool,
    ) -> Option<Intents> {
        let mut judged = None;
        loop {
            let known = judged.as_ref().unwrap_or(intents);
            let is_unused = |it: &Intent| {
                (!it.is_withdrawn && it.highest < ballot)
                    && (self.was_never_taken_up(it, &makes)
                        || self.was_never_elected(it, known, &makes))
            };
            let Some(at) = known.above().iter().position(is_unused) else { return judged };
            judged.get_or_insert_with(|| intents.clone()).withdraw(at);
        }
    }

    /// A leader accepts in its ballot, and syncs that, before it sends anything.
    fn was_never_taken_up(&self, intent: &Intent, makes: &impl Fn(Mistake) -> bool) -> bool {
        self.contains(intent.leader)
            && (self.part(intent.leader, intent) < Part::Accepted
                || makes(Mistake::WithdrawingOnLeadersVote))
    }

    /// A candidate that won had promises from an election quorum of the floor, or of an intent that
    /// has led since. So it did not win if each of those has a quorum that never promised it.
    fn was_never_elected(
        &self,
        intent: &Intent,
        intents: &Intents,
        makes: &impl Fn(Mistake) -> bool,
    ) -> bool {
        let denies = |member| {
            self.contains(member)
                && (self.part(member, intent) == Part::Heard
                    || makes(Mistake::WithdrawingDespitePromises))
        };
        let mut earlier =
            intents.standing().filter(|it| it.lowest < intent.highest && !it.is_like(intent));
        intent.is_candidacy()
            && intents.floor().configuration.is_election_quorum(denies)
            && (earlier.all(|it| it.configuration.is_election_quorum(denies))
                || makes(Mistake::WithdrawingOnFloorAlone))
    }

    fn part(&self, member: Member, intent: &Intent) -> Part {
        let own = self.parts.iter().find(|(of, own)| *of == member && own.is_like(intent));
        own.map_or(Part::Heard, |(_, own)| own.part)
    }
}
