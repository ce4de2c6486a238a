//! Whether anything outside a node's own disk shows that a group has not gone back as a whole.
//!
//! Reports are enough while at most f_d disks of a group are old. More than that can agree with each other.
//! **So a replica also has to be *cleared*: by its node's [`Standing`], or by enough members that are
//! *current*.** A member is current if it holds every vote that it had cast when it was last listed.
//!
//! A late keeper or neighbour can still show a current disk to be old, so its word names them as gaps.
//! **A disk that is old is cleared, and heals, only by word that has no gap.** Disks that went back together would
//! otherwise clear each other by what they had said before they were found out.

use std::collections::BTreeSet;

use edgeward_topology::NodeId;

use super::{Moment, Neighbours, Statement};
use crate::{Configuration, Gaps, Intents, Member, Mistake, Testimony, is_majority};

/// What a run knows of its disk from outside its groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Standing {
    /// It has yet to read the record.
    #[default]
    Unknown,
    /// The disk holds all that was listed, or carries a debt for it.
    Current,
    /// The disk has gone back, and has yet to heal.
    Old,
}

/// What a node has heard, judged by who is current.
#[derive(Clone, Copy)]
pub struct Clearance<'a> {
    pub(super) heard: &'a Neighbours,
}

impl Clearance<'_> {
    /// The node is current in every group that has none of these nodes, once its debts there are paid.
    /// One that has yet to report may still bring a watermark that shows the disk to be old, and a keeper a mark.
    pub fn gaps(self) -> Gaps {
        let heard = self.heard;
        let keeper = heard.unheard_keeper.filter(|_| !heard.makes(Mistake::HidingUnheardKeeper));
        match self.is_current() {
            true => Gaps::of(heard.awaited().chain(keeper).filter(|_| !heard.is_trusted)),
            false => heard.current_by_zone.clone().unwrap_or_default(),
        }
    }

    /// What it goes by, of a reporter's word on where that is current.
    pub(super) fn word(self) -> fn(&Testimony) -> &Gaps {
        match self.heard.standing {
            Standing::Old if !self.heard.makes(Mistake::ClearingByDoubtfulWord) => {
                Testimony::surely_current
            }
            _ => |it| &it.current,
        }
    }

    /// Whether it needs no mate to clear it, and is current whatever its debts.
    #[inline]
    pub fn is_current(self) -> bool {
        self.heard.standing == Standing::Current
            || !self.heard.may_be_old
            || self.heard.makes(Mistake::TrustingRestartedMates)
    }

    /// The runs of these members that are current only by an operator's word.
    pub(crate) fn vouched_runs(self, members: impl IntoIterator<Item = Member>) -> BTreeSet<u32> {
        let heard = self.heard;
        let run = |it: Member| match it == heard.me {
            true => (heard.is_trusted && !heard.is_new).then_some(heard.run),
            false => heard.vouched.get(&it.node).copied(),
        };
        members.into_iter().filter_map(run).collect()
    }

    /// Whether the disk is old, and no report can ever heal it, since a neighbour's has been lost meanwhile.
    pub fn is_past_healing(self) -> bool {
        self.heard.standing == Standing::Old && self.heard.current_by_zone.is_none()
    }

    /// It has caught up, in this run or a sealed one, in every configuration that has none of these nodes.
    /// `creditors` are those to which it may be in debt, or `None` if it cannot tell.
    pub fn lacks(self, creditors: Option<impl Iterator<Item = NodeId>>) -> Gaps {
        let mut lacks = self.inherited();
        if let Some(creditors) = creditors.filter(|_| self.heard.withheld.is_empty()) {
            let mut own = self.heard.gaps.clone();
            own.add(&Gaps::of(creditors.filter(|_| !self.heard.is_new)));
            lacks.keep_better(own, |_| false);
        }
        lacks
    }

    /// The best claim of a sealed run that counts in any group.
    pub fn inherited(self) -> Gaps {
        let proven = self.heard.succession.proven_claims(&self.heard.near);
        proven.min_by_key(|it| it.count()).cloned().unwrap_or_default()
    }

    /// The neighbours without whose reports it cannot vote beside them.
    pub fn awaited(self) -> impl Iterator<Item = NodeId> {
        self.heard.awaited().filter(move |node| !self.heard.succession.may_spare(*node))
    }

    /// Whether it is cleared in each of these that it is a member of.
    #[inline]
    pub fn covers(self, intents: &Intents) -> bool {
        if self.heard.doubts_solos && intents.live().any(|it| it.members() == [self.heard.me]) {
            return false;
        }
        self.is_current()
            || intents.live().all(|it| self.is_backed(it, |disk| self.heard.statements(disk)))
    }

    /// The same by the last runs of the disks that are left, which is what a debt to any other must have to end.
    /// One that `is_carried` is older than the standing, so only an operator's word spares it that.
    pub(crate) fn still_covers(self, of: &Configuration, is_carried: bool) -> bool {
        let last = |disk| {
            let last = self.heard.statements(disk).last().filter(|_| !self.heard.is_lost(disk));
            last.map_or(&[][..], std::slice::from_ref)
        };
        let is_spared = self.heard.is_trusted || self.heard.makes(Mistake::ForgivingCarriedDebt);
        self.is_current() && (!is_carried || is_spared)
            || self.is_backed(of, last)
            || self.heard.makes(Mistake::ForgivingUncleared)
    }

    /// Whether only the other groups can clear it in `of`.
    pub(super) fn needs_other_groups(self, own: &[Member], of: &Configuration) -> bool {
        self.heard.standing == Standing::Old
            && own.len() < of.members().len()
            && !self.is_backed(of, |disk| self.heard.statements(disk))
    }

    /// Whether this reporter may have become current since, and could then clear it or end its being old.
    /// The word of a run that has ended does not count together with later ones.
    pub(super) fn may_say_more(self, disk: Member, is_held_up: bool) -> bool {
        let heard = self.heard;
        (heard.standing == Standing::Old || is_held_up && !self.is_current())
            && (heard.statements(disk).last().is_some_and(|it| !it.testimony.current.is_empty())
                || heard.is_outdated(disk) && heard.has_ended(disk))
    }

    /// Whether a sealed run had caught up in `of`, and enough mates had attested that by this moment.
    pub(super) fn is_sealed(self, own: &[Member], of: &Configuration, at: Moment) -> bool {
        let is_heard =
            |mate| self.heard.statements(mate).first().is_some_and(|it| it.heard_at <= at);
        self.heard.succession.covers(own, of, is_heard)
    }

    /// A quorum that had this node had f_d of its mates, and a majority of f_z other groups.
    fn is_backed<'a>(self, of: &Configuration, said: impl Fn(Member) -> &'a [Statement]) -> bool {
        let is_current = |group: &[Member]| {
            let spares = |it: &Statement| self.word()(&it.testimony).spare_all(group);
            is_majority(group, |disk| said(disk).iter().any(spares))
        };
        of.mates_of(self.heard.me).is_none_or(|own| {
            let others = of.groups().filter(|it| own.len() < of.members().len() && *it != own);
            is_current(own)
                || others.filter(|it| is_current(it)).count() > of.tolerance().f_z.into()
        })
    }
}
