//! What a node has heard from its neighbours since it started, and so where it may vote.
//!
//! **The rule: any start may be on an old disk, so a node votes in a partition only once the rest of
//! its group there has reported what it holds, and the other groups too unless most of its own is
//! sound.** Whatever a vote of this node's once decided, a majority of its own group voted for, and a
//! majority of f_z other groups, so one of those reports shows it. [`crate::Report`] is what
//! they say of one partition. The other half of the rule is that nobody goes on counting the votes
//! of a run that may have ended, since the next run may have forgotten them.

mod predecessors;
mod seal;
mod stale;
mod standing;
mod statement;
mod superseded;
mod twins;
mod zone;

use std::collections::{BTreeMap, BTreeSet};

use edgeward_topology::{HostId, NodeId};
use serde::{Deserialize, Serialize};

use self::predecessors::Predecessors;
pub use self::seal::{SEAL_LAPSES_AFTER, Sighting, Succession};
use self::stale::Freshness;
pub use self::standing::{Clearance, Standing};
use self::statement::{Heard, Statement};
pub(crate) use self::superseded::Source;
use self::zone::Zone;
use crate::eras::Eras;
use crate::{
    Configuration, Era, Gaps, Intents, Member, Mistake, PartitionId, Sealed, Testimony, is_majority,
};

/// For each disk. One is asked again only while something waits, so it seldom has more than one.
const STATEMENTS_KEPT: usize = 8;

/// The part of an [`crate::Outbox`] that holds for all of a node's partitions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Neighbours {
    me: Member,
    run: u32,
    /// False only in tests whose disks never go back, where nobody need report.
    may_be_old: bool,
    /// The other nodes of its zone, and any others that it has had to ask. One that is not listed has not reported.
    asked: BTreeMap<NodeId, Heard>,
    /// Those of them that it always asks.
    near: BTreeSet<NodeId>,
    twins: twins::Twins,
    /// Whether `asked` is the whole cluster.
    asks_everybody: bool,
    /// What each disk that has reported said of itself, in each of its runs. The latest is last.
    reporters: BTreeMap<Member, Vec<Statement>>,
    /// Whether those of its zone agree on the runs before this one.
    predecessors: Predecessors,
    /// When the last of those began.
    moment: Moment,
    /// When it heard of each peer's present run, and of each disk that is gone.
    eras: Eras,
    /// The nodes whose last reports some partition has found to be stale.
    asked_again: BTreeSet<NodeId>,
    /// Where it is sound itself, once its debts are paid.
    gaps: Gaps,
    /// The same, going only by whom it has heard out of the whole cluster.
    gaps_by_all: Gaps,
    standing: Standing,
    /// Whether it is old, whatever its standing, where it is the only member.
    doubts_solos: bool,
    /// A keeper that could still show it to be old.
    unheard_keeper: Option<NodeId>,
    /// Where its zone shows it to be current. `None` once that can show nothing.
    current_by_zone: Option<Gaps>,
    /// Where an earlier run had caught up, if the disk has lost nothing since.
    succession: Succession,
    /// Whether the disk is new, or an operator has said that it is the latest.
    is_trusted: bool,
    /// Whether this very run made the disk.
    is_new: bool,
    /// Disks that their nodes no longer have.
    lost: BTreeSet<Member>,
    /// Partitions of which a neighbour may have forgotten all, so that its report says nothing of them.
    withheld: BTreeSet<PartitionId>,
    /// The present run of each peer.
    runs: BTreeMap<NodeId, u32>,
    /// The last run of each peer that an operator has vouched for.
    vouched: BTreeMap<NodeId, u32>,
    /// Counts the times that a peer may have restarted, or that a run was first heard of.
    epoch: Epoch,
    restarted_at: BTreeMap<NodeId, Epoch>,
    /// By when the present run of each peer had begun.
    met_at: BTreeMap<NodeId, Epoch>,
    /// The nodes that asked for a vote which was withheld.
    ignored: BTreeSet<NodeId>,
    #[cfg(feature = "mistakes")]
    pub(crate) mistake: Option<Mistake>,
}

/// How many starts and restarts of its peers a node has been told of.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(u32);

/// How many runs of its peers have reported to a node.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Moment(u32);

impl Neighbours {
    pub(crate) fn new(me: Member) -> Self {
        let (asked, near, reporters, gaps, gaps_by_all, lost, withheld) = Default::default();
        let (moment, runs, epoch, restarted_at, met_at, ignored) = Default::default();
        Self {
            me,
            run: 0,
            may_be_old: false,
            asked,
            near,
            twins: twins::Twins::default(),
            asks_everybody: false,
            reporters,
            predecessors: Predecessors::default(),
            moment,
            eras: Eras::default(),
            asked_again: BTreeSet::new(),
            gaps,
            gaps_by_all,
            standing: Standing::Unknown,
            doubts_solos: false,
            unheard_keeper: None,
            current_by_zone: Some(Gaps::default()),
            succession: Succession::default(),
            is_trusted: false,
            is_new: false,
            lost,
            withheld,
            runs,
            vouched: BTreeMap::new(),
            epoch,
            restarted_at,
            met_at,
            ignored,
            #[cfg(feature = "mistakes")]
            mistake: None,
        }
    }

    /// Begins a run of the process, whose ID must be one that this disk has never had.
    pub fn start(&mut self, run: u32) {
        (self.run, self.may_be_old) = (run, true);
    }

    /// The disk is known not to be old.
    pub fn trust(&mut self) {
        (self.is_trusted, self.gaps) = (true, Gaps::none());
    }

    /// Whether [`Self::trust`] has been called.
    pub fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    /// Whether a mate that cannot vouch for it may leave it waiting for other zones.
    pub fn needs_sound_mates(&self) -> bool {
        !self.is_trusted && !self.gaps_by_all.is_empty()
    }

    /// This very run made the disk, as a member that has never voted before.
    pub fn on_new_disk(&mut self) {
        self.trust();
        self.is_new = true;
    }

    /// Whether it is sound whatever it lacks, since it has had no earlier run whose votes it could forget.
    /// An operator's word does not show that: the latest disk may have gone back before.
    pub fn is_new(&self) -> bool {
        self.is_new || self.is_trusted && self.makes(Mistake::TakingAdoptedForNew)
    }

    /// Returns whether that is news. A seal says nothing for a disk that has gone back.
    pub fn set_standing(&mut self, standing: Standing) -> bool {
        if standing == Standing::Old && self.standing != standing {
            self.succession.disown();
            let doubtful = self.current_by_zone.iter_mut().filter(|it| !it.is_empty());
            doubtful.for_each(|it| *it = Gaps::default());
        }
        std::mem::replace(&mut self.standing, standing) != standing
    }

    /// Names a keeper whose answer could still make it old, if there is one.
    pub fn set_unheard_keeper(&mut self, keeper: Option<NodeId>) {
        self.unheard_keeper = keeper;
    }

    /// Whether the disk may have forgotten partitions that it had alone. Returns whether that is news.
    pub fn set_doubts_solos(&mut self, doubts: bool) -> bool {
        std::mem::replace(&mut self.doubts_solos, doubts) != doubts
    }

    /// A neighbour's disk has been lost since this one was last current, with whatever only the two had.
    /// That does no harm once every neighbour has reported as current.
    pub fn on_unjudged_loss(&mut self) {
        if !self.makes(Mistake::ClearingBesideLoss) {
            self.current_by_zone.take_if(|gaps| !gaps.is_empty());
        }
    }

    /// What earlier runs have left it, and what it will leave the next.
    #[inline]
    pub fn succession_mut(&mut self) -> &mut Succession {
        &mut self.succession
    }

    /// What it has heard, judged by who is current.
    #[inline]
    pub fn clearance(&self) -> Clearance<'_> {
        Clearance { heard: self }
    }

    /// `node` may share a group with this one.
    pub fn expect(&mut self, node: NodeId) {
        self.near.insert(node);
        self.ask(node);
    }

    /// Names the hosts of its zone's nodes, itself among them, if groups there keep to separate hosts.
    pub fn set_hosts(&mut self, hosts: impl Iterator<Item = (NodeId, HostId)>) {
        self.twins = twins::Twins::new(hosts);
    }

    /// These are all the nodes that there are. Once they have reported it is sound, whatever its zone says.
    pub fn ask_everybody(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.asks_everybody = true;
        nodes.for_each(|node| self.ask(node));
    }

    /// Whether it has had to, or should now: its zone has reported, and cannot show it to be sound.
    pub fn must_ask_everybody(&self) -> bool {
        let unconfirmed = BTreeSet::from_iter(self.unconfirmed());
        let is_silent = |node| {
            self.near.contains(&node)
                && (!self.has_reported(node)
                    || self.predecessors.unaware().any(|it| it.node == node && !self.is_lost(it))
                    || self.zone().is_large() && unconfirmed.contains(&node))
        };
        self.asks_everybody
            || !self.gaps.are_within(is_silent) && !self.zone().gaps().are_within(is_silent)
    }

    /// Some partition cannot do without a report from `node`.
    pub fn ask(&mut self, node: NodeId) {
        if node != self.me.node {
            self.asked.entry(node).or_insert(Heard::Nothing);
        }
    }

    /// Every [`crate::Report`] that `from` had for this run has been taken. It began them after it had
    /// heard of this run, and no later run of it is known.
    pub fn on_reported(&mut self, from: Member, testimony: Testimony) {
        let Testimony { mut proven, is_behind, gaps, current, era, sealed, predecessors } =
            testimony;
        let run = self.runs.get(&from.node).copied();
        if let Some(run) = run.filter(|_| self.near.contains(&from.node)) {
            self.succession.on_alive(from.node, run);
        }
        let statements = self.reporters.entry(from).or_default();
        if statements.last().is_none_or(|it| it.run != run) {
            self.moment.0 += 1;
            statements.drain(..statements.len().saturating_sub(STATEMENTS_KEPT - 1));
            let (heard_at, since) = (self.moment, self.eras.of_run(from.node));
            let testimony = Testimony { is_behind, ..Testimony::default() };
            statements.push(Statement { testimony, run, heard_at, since, ..Statement::default() });
        }
        let statement = statements.last_mut().expect("there is one for this run");
        // A run that has been sound everywhere has forgotten nothing, whatever it comes to lack.
        let was_sound = !statement.testimony.is_behind && statement.testimony.gaps.is_empty();
        statement.testimony.proven.append(&mut proven);
        let (me, narrow) = (self.me.node, |it| self.twins.narrow(it, from.node, self.me.node));
        statement.testimony.gaps.keep_better(narrow(gaps), |node| node == me);
        statement.testimony.current.keep_better(narrow(current), |node| node == me);
        statement.testimony.is_behind = is_behind && !was_sound;
        statement.testimony.sealed = sealed;
        statement.testimony.era = statement.testimony.era.max(era);
        if self.near.contains(&from.node) {
            self.predecessors.on_reported(from, predecessors, self.moment);
        }
        self.asked.insert(from.node, Heard::Enough);
        self.asked_again.remove(&from.node);
    }

    /// The present era, which is to go with each question for a report, and come back with the answer.
    pub fn era(&self) -> Era {
        self.eras.present()
    }

    /// Changes whenever there is somebody new to ask, or to ask again.
    pub fn agenda(&self) -> (usize, usize, Era) {
        (self.asked.len(), self.asked_again.len(), self.era())
    }

    /// The present moment, which is to go with a question for those that are [unconfirmed](Self::unconfirmed).
    pub fn moment(&self) -> Moment {
        self.moment
    }

    /// The nodes that have reported, and have yet to show that the same run is alive at this moment.
    pub fn unconfirmed(&self) -> impl Iterator<Item = NodeId> {
        let is_due = |disk: &&Member| self.is_outdated(**disk) && !self.has_ended(**disk);
        self.reporters.keys().filter(|it| !self.is_lost(**it)).filter(is_due).map(|it| it.node)
    }

    /// The present run of `from` has answered a question that was put at `moment`.
    pub fn on_alive(&mut self, from: Member, moment: Moment) {
        let run = self.runs.get(&from.node).copied();
        let latest = self.reporters.get_mut(&from).and_then(|it| it.last_mut());
        if let Some(statement) = latest.filter(|it| it.run == run && moment <= self.moment) {
            statement.alive_at = statement.alive_at.max(moment);
            self.predecessors.on_alive(from, moment);
        }
    }

    /// Works out where the reports so far make it sound. The owner must have named every node that
    /// the reporters know of, as far as [`Self::expect`] and [`Self::ask_everybody`] call for them.
    pub fn take_stock(&mut self) {
        (self.gaps, self.current_by_zone, self.gaps_by_all) = self.zone().stock();
    }

    /// Where it is sound, in the partitions that [say so too](crate::Acceptor::may_vouch).
    pub fn gaps(&self) -> &Gaps {
        &self.gaps
    }

    /// What it may tell `asker` of that. It has left out a disk that it takes for lost, and may share a vote with it.
    pub fn gaps_for(&self, asker: Member) -> &Gaps {
        if self.lost.contains(&asker) && !self.is_trusted { &self.gaps_by_all } else { &self.gaps }
    }

    /// What it may tell `asker` of its seal. As with its gaps, the claim may have left out a disk that it takes for lost.
    pub fn sealed_for(&self, asker: Member) -> Option<Sealed> {
        self.succession.sealed(&self.near).filter(|_| !self.lost.contains(&asker))
    }

    /// Whether another report from this disk might let it do without the silent. If it is not `held_up`
    /// anywhere, that is only to be sound when its own mates restart.
    pub fn may_say_more(&self, disk: Member, is_held_up: bool) -> bool {
        let is_gap = self.gaps.contains(disk.node);
        let is_needed = || match is_held_up {
            true => {
                self.asked.len() > self.near.len()
                    && self.unheard().chain(self.unconfirmed()).any(|it| !self.near.contains(&it))
            }
            false => is_gap && self.near.contains(&disk.node),
        };
        let has_gaps = self.statements(disk).last().is_some_and(|it| !it.testimony.gaps.is_empty());
        // Only a run that has reported is told of a predecessor, so one that has ended needs its successor's report.
        let is_unaware = self.predecessors.is_unaware(disk, |_| true);
        has_gaps && is_needed()
            || is_unaware && self.has_ended(disk)
            || self.clearance().may_say_more(disk, is_held_up)
            || (is_held_up || self.asks_everybody && !self.gaps.is_empty())
                && (self.is_outdated(disk) && self.has_ended(disk))
    }

    /// A trusted disk does without the nodes that have not answered.
    pub fn stop_waiting(&mut self) {
        let unheard = self.asked.values_mut().filter(|it| **it == Heard::Nothing);
        unheard.for_each(|heard| *heard = Heard::Enough);
    }

    /// `node` has been removed from the cluster.
    pub fn on_removed(&mut self, node: NodeId) {
        self.asked.insert(node, Heard::Removed);
        self.eras.on_removed(node);
        self.asked_again.remove(&node);
    }

    /// These disks have been replaced. Nothing can be learned from them, so nothing waits for them.
    pub fn set_lost(&mut self, disks: BTreeSet<Member>) {
        // Its zone may have seemed to agree only because the disk that has returned was left out.
        let has_returned = self.lost.difference(&disks).any(|it| self.near.contains(&it.node));
        if has_returned && !self.is_trusted {
            self.gaps = self.gaps_by_all.clone();
        }
        self.eras.set_lost(&disks);
        self.lost = disks;
    }

    /// It is to take no part in a partition that may have ended without it, until [`Self::release`].
    pub fn withhold(&mut self, id: PartitionId) {
        self.withheld.insert(id);
    }

    /// The partition is known not to have ended, or its record shows that it has.
    pub fn release(&mut self, id: PartitionId) {
        self.withheld.remove(&id);
    }

    /// The partitions that are [withheld](Self::withhold).
    pub fn withheld(&self) -> impl Iterator<Item = PartitionId> {
        self.withheld.iter().copied()
    }

    /// Whether it is one of those.
    pub fn is_withheld(&self, id: PartitionId) -> bool {
        self.withheld.contains(&id)
    }

    /// `node` may have restarted, so the votes that it has cast so far decide nothing more. The owner
    /// must pass on no more of its votes, except those of a run that it has found to be the latest.
    pub fn on_restart(&mut self, node: NodeId) {
        self.epoch.0 += 1;
        self.restarted_at.insert(node, self.epoch);
    }

    /// This is the present run of `node`. Handoffs are to be meant for it.
    pub fn on_run(&mut self, node: NodeId, run: u32) {
        // The first may be hearsay.
        if self.runs.contains_key(&node) && self.near.contains(&node) {
            self.succession.on_alive(node, run);
        }
        if self.runs.insert(node, run) != Some(run) {
            self.epoch.0 += 1;
            self.met_at.insert(node, self.epoch);
            self.eras.on_run(node);
        }
    }

    /// An operator has vouched for this run of `node`.
    pub fn on_vouched(&mut self, node: NodeId, run: u32) {
        self.vouched.insert(node, run);
    }

    /// The nodes that it has asked, and that have yet to report.
    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        self.asked.iter().filter(|(_, heard)| **heard == Heard::Nothing).map(|(node, _)| *node)
    }

    /// Those of them that may share a group with it.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.unheard().filter(|node| self.near.contains(node))
    }

    /// The nodes whose reports do not count together with the last that came.
    pub fn outdated(&self) -> impl Iterator<Item = NodeId> {
        let present = self.reporters.keys().filter(|it| !self.is_lost(**it));
        present.filter(|it| self.is_outdated(**it)).map(|it| it.node)
    }

    /// The members of `intents` that have yet to report, in the groups that it cannot do without. A
    /// mate that is lost cannot be asked again, so with `debts_to_lost` those are all the groups.
    pub fn missing(&self, intents: &Intents, debts_to_lost: bool) -> BTreeSet<NodeId> {
        let (mut groups, now) = (Vec::new(), self.moment);
        for configuration in intents.live() {
            let Some(own) = configuration.mates_of(self.me) else { continue };
            groups.extend(Some(own).filter(|it| !self.has_heard_mates(it, configuration)));
            if self.awaits_other_groups(own, configuration, debts_to_lost)
                || self.clearance().needs_other_groups(own, configuration)
            {
                groups.extend(Some(own).filter(|it| !self.had_heard_mates(it, configuration, now)));
                let others = configuration.groups().filter(|it| !it.contains(&self.me));
                groups.extend(
                    others.filter(|it| !self.has_heard_group(it, configuration, now, None)),
                );
            }
            let lost =
                configuration.members().iter().filter(|it| debts_to_lost && self.is_lost(**it));
            let awaited = lost.filter(|it| !self.has_heard_survivors(**it, configuration));
            groups.extend(awaited.filter_map(|it| configuration.mates_of(*it)));
        }
        let members = groups.into_iter().flat_map(|group| self.others(group));
        let is_missing = |it: &Member| !self.has_reported(it.node) || self.is_outdated(*it);
        let stale = self.stale_for(intents, debts_to_lost);
        members.filter(is_missing).map(|it| it.node).chain(stale).collect()
    }

    /// Those of the [missing](Self::missing) that have reported, and must do so again.
    pub fn stale_for(&self, intents: &Intents, debts_to_lost: bool) -> BTreeSet<NodeId> {
        self.freshness().stale_for(intents, debts_to_lost)
    }

    /// Some partition cannot do without another report from `node`.
    pub fn ask_again(&mut self, node: NodeId) {
        self.asked_again.insert(node);
    }

    /// The nodes whose reports are stale, and are needed by a partition or to make this node sound. If groups
    /// `may_be_large`, those of its zone do not wait to be needed: a mate may be dead by then.
    pub fn due_again(&self, may_be_large: bool) -> BTreeSet<NodeId> {
        self.freshness().due_again(may_be_large)
    }

    /// The nodes that must report again before it can do without [sound mates](Self::needs_sound_mates).
    /// There are none while some node has yet to report at all.
    pub fn due_to_need_no_mates(&self) -> BTreeSet<NodeId> {
        self.freshness().due_to_need_no_mates()
    }

    /// The nodes whose requests for votes have gone unanswered since the last call.
    pub fn take_ignored(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.ignored)
    }

    /// Whether enough have reported, and it is cleared, in each of these that it is a member of.
    pub fn may_vote(&self, intents: &Intents) -> bool {
        let has_heard = |it: &Configuration| {
            it.mates_of(self.me).is_none_or(|own| {
                self.has_heard_mates(own, it)
                    && (self.is_vouched_for(own, it) || self.has_heard_other_groups(it, None))
            })
        };
        !self.may_be_old || intents.live().all(has_heard) && self.clearance().covers(intents)
    }

    /// Those of its groups of over three where too few mates can stand in for one that is awaited.
    pub fn groups_held_up<'a>(
        &'a self,
        intents: &'a Intents,
    ) -> impl Iterator<Item = &'a [Member]> {
        intents.live().filter_map(|it| {
            let own = it.mates_of(self.me).filter(|own| self.may_be_old && own.len() > 3)?;
            let is_silent = self.others(own).any(|it| !self.has_reported(it.node));
            (is_silent && !self.has_heard_mates(own, it)).then_some(own)
        })
    }

    /// The groups that it is a member of. Groups of one count together, as a single group.
    pub fn own_groups<'a>(
        &self,
        intents: &'a Intents,
    ) -> impl Iterator<Item = &'a [Member]> + use<'a> {
        let me = self.me;
        intents.live().filter_map(move |it| it.mates_of(me))
    }

    /// Whether the disk is gone for good.
    pub fn is_lost(&self, member: Member) -> bool {
        self.lost.contains(&member) || self.asked.get(&member.node) == Some(&Heard::Removed)
    }

    /// Whether other reports show all that it may have forgotten of what the `lost` disk reported.
    pub(crate) fn can_do_without(&self, lost: Member, of: &Configuration) -> bool {
        self.has_heard_other_groups(of, self.eras.of_loss(lost))
            && self.has_heard_survivors(lost, of)
    }

    /// Whether enough of the group of `lost` have reported, not counting the disks that are gone. It may
    /// have been the only one of a sound majority to hold a write.
    fn has_heard_survivors(&self, lost: Member, of: &Configuration) -> bool {
        let Some(group) = of.mates_of(lost) else { return true };
        let suffices = |it: &Testimony| match group.contains(&self.me) {
            true => it.proven.contains(group),
            false => it.gaps.spare(of),
        };
        let counts = |it, at| !self.is_lost(it) && self.report_at(it, at).is_some_and(suffices);
        let loss = self.eras.of_loss(lost).unwrap_or_default();
        let is_after_loss = |at| self.freshness().shows_mates_alone(group, of, (at, loss));
        self.is_trusted
            || !of.members().contains(&self.me)
            || self.others(group).all(|it| self.has_reported(it.node))
                && (!group.contains(&self.me) || self.moments(group).any(is_after_loss))
            || self.moments(group).any(|at| is_majority(group, |it| counts(it, at)))
    }

    /// Every quorum has a majority of f_z groups besides this node's. So all the other groups will do,
    /// and so will any f_z + 1 that are wholly sound. Most of each would not do: an old disk takes itself
    /// for sound if the mate that shared its vote is lost, which here may look like silence.
    ///
    /// They must all have been alive at a moment when its mates had reported. A group that restarts as
    /// a whole forgets this run, and hears of it again only from those.
    ///
    /// With all the groups it counts on one being within f_d, so their reports and its mates' must be of one era.
    /// To end a debt, that must not be before the creditor's `loss`.
    fn has_heard_other_groups(&self, of: &Configuration, loss: Option<Era>) -> bool {
        let Some(own) = of.mates_of(self.me) else { return true };
        let others = || of.groups().filter(|it| !it.contains(&self.me));
        let earliest = loss.unwrap_or_default();
        let is_enough = |at| {
            let is_sound = |it: &Member| {
                self.report_at(*it, at).is_some_and(|it| it.gaps.spare(of))
                    && !self.freshness().was_lost(*it, earliest)
            };
            let wholly_sound = others().filter(|group| group.iter().all(is_sound));
            let shows_all = |era| {
                others().all(|group| self.has_heard_group(group, of, at, Some(era)))
                    && self.freshness().shows_mates(own, of, (at, era))
            };
            self.had_heard_mates(own, of, at)
                && (own.len() == of.members().len()
                    || wholly_sound.count() > of.tolerance().f_z.into()
                    || others().all(|group| self.has_heard_group(group, of, at, None))
                        && self.freshness().candidates(of.members(), earliest).any(shows_all))
        };
        self.is_trusted
            || loss.is_none() && self.gaps_by_all.spare(of)
            || of.tolerance().f_d == 0
            || self.makes(Mistake::TrustingOwnZone)
            || self.moments(of.members()).any(is_enough)
    }

    /// Whether it lacks their reports, either to vote or to end its `debts_to_lost`.
    fn awaits_other_groups(&self, own: &[Member], of: &Configuration, debts_to_lost: bool) -> bool {
        let loss = self.eras.last_loss().filter(|_| debts_to_lost);
        !self.is_vouched_for(own, of) && !self.has_heard_other_groups(of, None)
            || loss.is_some() && !self.has_heard_other_groups(of, loss)
    }

    /// This node and its disk.
    pub fn me(&self) -> Member {
        self.me
    }

    pub(crate) fn may_be_old(&self) -> bool {
        self.may_be_old
    }

    pub(crate) fn ignore(&mut self, from: Member) {
        self.ignored.extend((from != self.me).then_some(from.node));
    }

    /// Takes what replicas have added to a copy of it.
    pub(crate) fn absorb(&mut self, copy: &Self) {
        copy.asked.keys().for_each(|node| self.ask(*node));
        self.asked_again.extend(&copy.asked_again);
        self.ignored.extend(&copy.ignored);
    }

    pub(crate) fn run_of(&self, member: Member) -> u32 {
        if member == self.me { self.run } else { self.runs.get(&member.node).map_or(0, |it| *it) }
    }

    #[inline]
    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn has_restarted_since(&self, member: Member, epoch: Epoch) -> bool {
        self.restarted_at.get(&member.node).is_some_and(|at| *at > epoch)
    }

    pub(crate) fn met_at(&self, member: Member) -> Epoch {
        self.met_at.get(&member.node).copied().unwrap_or_default()
    }

    /// Whether this mistake was planted.
    #[cfg(feature = "mistakes")]
    pub(crate) fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// Whether this mistake was planted, which it cannot be in this build.
    #[cfg(not(feature = "mistakes"))]
    #[inline]
    pub(crate) fn makes(&self, _: Mistake) -> bool {
        false
    }

    fn freshness(&self) -> Freshness<'_> {
        Freshness { heard: self }
    }

    fn has_reported(&self, node: NodeId) -> bool {
        self.asked.get(&node).is_some_and(|it| *it != Heard::Nothing)
    }

    fn others<'a>(&'a self, group: &'a [Member]) -> impl Iterator<Item = Member> {
        group.iter().copied().filter(|it| *it != self.me && !self.is_lost(*it))
    }

    /// A majority that had this node in it had f_d others, and with up to f_d old disks one of those
    /// remembers. So all the others will do, and so will any f_d + 1 that are known not to be old.
    fn has_heard_mates(&self, group: &[Member], of: &Configuration) -> bool {
        // A mate that restarts must hear from this node, unless the group is larger.
        self.others(group).all(|it| self.has_reported(it.node))
            && (self.is_trusted || self.is_small_and_agreed(group))
            || self.moments(group).any(|at| self.had_heard_mates(group, of, at))
    }

    fn is_small_and_agreed(&self, group: &[Member]) -> bool {
        let is_unaware = |mate| self.predecessors.is_unaware(mate, |it| group.contains(it));
        group.len() <= 3 && !self.others(group).any(is_unaware)
    }

    /// Whether it [had heard its mates](Self::has_heard_mates) at a moment in this run.
    fn had_heard_mates(&self, group: &[Member], of: &Configuration, at: Moment) -> bool {
        let counts = |mate: Member| match self.statements(mate).first() {
            Some(first) if first.heard_at > at => self.freshness().may_be_late(mate, group, of, at),
            Some(_) => self.is_small_and_agreed(group) || self.report_at(mate, at).is_some(),
            None => self.has_reported(mate.node),
        };
        self.clearance().is_sealed(group, of, at)
            || self.others(group).all(counts)
                && self.freshness().shows_mates_alone(group, of, (at, Era::default()))
            || self.has_majority(group, at, |it| it.proven.contains(group))
    }

    /// Whether its own group is enough, although all of a group's disks may have gone back together.
    fn is_vouched_for(&self, own: &[Member], of: &Configuration) -> bool {
        let is_sound = |it| self.statements(it).iter().any(|it| it.testimony.gaps.spare(of));
        let has_replaced = |it: &Member| {
            let is_earlier = |old: &Member| old.node == it.node && self.is_lost(*old);
            !self.is_lost(*it) && self.reporters.keys().any(is_earlier)
        };
        self.is_trusted
            || self.makes(Mistake::TakingReplacementForNew) && own.iter().any(has_replaced)
            || own.len() == of.members().len()
            || if own.len() == 3 {
                is_majority(own, is_sound)
            } else {
                self.moments(own).any(|at| self.is_sound(own, of, at))
            }
    }

    /// The same test as for its mates, of a group that it is not in. With an `era`, by reports that show that.
    fn has_heard_group(
        &self,
        group: &[Member],
        of: &Configuration,
        at: Moment,
        era: Option<Era>,
    ) -> bool {
        let is_lost = |it| self.freshness().was_lost(it, era.unwrap_or(self.era()));
        let report = |disk| {
            let shows = |it: &&Statement| {
                era.is_none_or(|era| self.freshness().covers(it, era) && !is_lost(disk))
            };
            self.statement_at(disk, at).filter(shows)
        };
        let has_reported = |it: &Member| match self.freshness().had_reported(*it, at) {
            true => report(*it).is_some(),
            // It has replaced a disk that reported.
            false => match era {
                Some(era) => self.freshness().was_away(*it, (at, era)),
                None => self.reporters.keys().any(|old| old.node == it.node && self.is_lost(*old)),
            },
        };
        // A whole group may have stale seals. But every group is asked, and one of them is within f_d.
        let remembers =
            |it: &Statement| it.testimony.gaps.spare(of) || it.testimony.sealed.holds(group, of);
        group.iter().all(|it| is_lost(*it) || has_reported(it))
            || is_majority(group, |it| report(it).is_some_and(remembers))
    }

    fn is_sound(&self, group: &[Member], of: &Configuration, at: Moment) -> bool {
        self.has_majority(group, at, |it| it.gaps.spare(of))
    }

    fn has_majority(
        &self,
        group: &[Member],
        at: Moment,
        test: impl Fn(&Testimony) -> bool,
    ) -> bool {
        is_majority(group, |it| self.report_at(it, at).is_some_and(&test))
    }

    fn statements(&self, disk: Member) -> &[Statement] {
        self.reporters.get(&disk).map_or(&[], Vec::as_slice)
    }

    /// If some of the group's reporters were ever alive together, they were at one of these.
    fn moments<'a>(&'a self, group: &'a [Member]) -> impl Iterator<Item = Moment> {
        let statements = group.iter().flat_map(|it| self.statements(*it));
        [self.moment].into_iter().chain(statements.map(|it| it.heard_at))
    }

    /// Reports count together only if their runs were all alive at one moment. A reporter that restarted
    /// before its mates had heard of this run may vote with no news of it.
    fn report_at(&self, disk: Member, moment: Moment) -> Option<&Testimony> {
        self.statement_at(disk, moment).map(|it| &it.testimony)
    }

    fn statement_at(&self, disk: Member, moment: Moment) -> Option<&Statement> {
        let counts =
            |it: &&Statement| it.is_alive_at(moment) || self.makes(Mistake::CountingEndedReporters);
        self.statements(disk).iter().find(counts)
    }

    /// Whether the run that reported last is not known to have been alive when the last report came.
    fn is_outdated(&self, disk: Member) -> bool {
        !self.is_trusted && self.statements(disk).last().is_some_and(|it| it.alive_at < self.moment)
    }

    fn has_ended(&self, disk: Member) -> bool {
        self.statements(disk).last().is_some_and(|it| it.run != self.runs.get(&disk.node).copied())
    }

    fn zone(&self) -> Zone<'_> {
        Zone { heard: self }
    }
}
