//! What a node has heard from its neighbours since it started, and so where it may vote.
//!
//! **The rule: any start may be on an old disk, so a node votes in a partition only once the rest of
//! its group there has reported what it holds.** Whatever a vote of this node's once decided, a
//! majority of its own group voted for, so one of those reports shows it. [`crate::Report`] is what
//! they say of one partition. The other half of the rule is that nobody goes on counting the votes
//! of a run that may have ended, since the next run may have forgotten them.

use std::collections::{BTreeMap, BTreeSet};

use edgeward_topology::NodeId;

use crate::{Intents, Member, PartitionId};

/// The part of an [`crate::Outbox`] that holds for all of a node's partitions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Neighbours {
    me: Member,
    run: u32,
    /// False only in tests whose disks never go back, where nobody need report.
    may_be_old: bool,
    /// The other nodes of its zone, and any others that may be its mates. One that is not listed has not reported.
    zone: BTreeMap<NodeId, Heard>,
    /// Whether nobody in `zone` is awaited.
    has_heard_all: bool,
    /// Disks that their nodes no longer have.
    lost: BTreeSet<Member>,
    /// Partitions of which a neighbour may have forgotten all, so that its report says nothing of them.
    withheld: BTreeSet<PartitionId>,
    /// The present run of each peer.
    runs: BTreeMap<NodeId, u32>,
    /// Counts the times that a peer may have restarted.
    epoch: Epoch,
    restarted_at: BTreeMap<NodeId, Epoch>,
    /// The nodes that asked for a vote which was withheld.
    ignored: BTreeSet<NodeId>,
}

/// How many restarts of its peers a node has been told of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Epoch(u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Heard {
    Nothing,
    /// Its whole report, and the groups in which it had caught up itself.
    Report(BTreeSet<Vec<Member>>),
    /// It will never report or vote again.
    Removed,
}

impl Neighbours {
    pub(crate) fn new(me: Member) -> Self {
        let (zone, lost, withheld, runs, epoch, restarted_at, ignored) = Default::default();
        let (may_be_old, has_heard_all) = (false, true);
        Self {
            me,
            run: 0,
            may_be_old,
            zone,
            has_heard_all,
            lost,
            withheld,
            runs,
            epoch,
            restarted_at,
            ignored,
        }
    }

    /// Begins a run of the process, whose ID must be one that this disk has never had.
    pub fn start(&mut self, run: u32) {
        (self.run, self.may_be_old) = (run, true);
    }

    /// `node` may share a group with this one. Returns whether that is news.
    pub fn expect(&mut self, node: NodeId) -> bool {
        let is_news = !self.zone.contains_key(&node);
        if is_news {
            self.set(node, Heard::Nothing);
        }
        is_news
    }

    /// Every [`crate::Report`] that `node` had for this run has been taken. It began them after it had
    /// heard of this run, and had caught up itself in the groups that are `proven`.
    pub fn on_reported(&mut self, node: NodeId, mut proven: BTreeSet<Vec<Member>>) {
        if let Some(Heard::Report(earlier)) = self.zone.get_mut(&node) {
            proven.append(earlier);
        }
        self.set(node, Heard::Report(proven));
    }

    /// `node` has been removed from the cluster.
    pub fn on_removed(&mut self, node: NodeId) {
        self.set(node, Heard::Removed);
    }

    /// These disks have been replaced. Nothing can be learned from them, so nothing waits for them.
    pub fn set_lost(&mut self, disks: BTreeSet<Member>) {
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

    /// Whether it is between those two calls.
    pub fn is_withheld(&self, id: PartitionId) -> bool {
        self.withheld.contains(&id)
    }

    /// `node` may have restarted, so the votes that it has cast so far decide nothing more. The owner
    /// must pass on no more of its votes, except those of a run that it has found to be the latest.
    pub fn on_restart(&mut self, node: NodeId) {
        self.epoch.0 += 1;
        self.restarted_at.insert(node, self.epoch);
    }

    /// Handoffs to `node` are to be meant for this run of it.
    pub fn on_run(&mut self, node: NodeId, run: u32) {
        self.runs.insert(node, run);
    }

    /// The nodes of the zone that have yet to report.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        let zone = self.zone.iter().take(if self.has_heard_all { 0 } else { usize::MAX });
        zone.filter(|(_, heard)| **heard == Heard::Nothing).map(|(node, _)| *node)
    }

    /// The nodes whose requests for votes have gone unanswered since the last call.
    pub fn take_ignored(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.ignored)
    }

    /// Whether enough of its group has reported, in each of these that it is a member of.
    pub fn may_vote(&self, intents: &Intents) -> bool {
        !self.may_be_old || self.own_groups(intents).all(|group| self.has_heard(group))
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
        self.lost.contains(&member) || self.zone.get(&member.node) == Some(&Heard::Removed)
    }

    pub(crate) fn me(&self) -> Member {
        self.me
    }

    pub(crate) fn may_be_old(&self) -> bool {
        self.may_be_old
    }

    /// Whether there may be a group in which it may not vote.
    #[inline]
    pub(crate) fn is_partial(&self) -> bool {
        self.may_be_old && !(self.has_heard_all && self.withheld.is_empty())
    }

    pub(crate) fn ignore(&mut self, from: Member) {
        self.ignored.extend((from != self.me).then_some(from.node));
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

    /// A majority that had this node in it had f_d others, and with up to f_d old disks one of those
    /// remembers. So all the others will do, and so will any f_d + 1 that are known not to be old.
    fn has_heard(&self, group: &[Member]) -> bool {
        let others = || group.iter().filter(|it| **it != self.me && !self.is_lost(**it));
        let report = |member: &Member| match self.zone.get(&member.node) {
            Some(Heard::Report(proven)) => Some(proven),
            _ => None,
        };
        others().all(|it| report(it).is_some())
            || others().filter_map(report).filter(|it| it.contains(group)).count() > group.len() / 2
    }

    fn set(&mut self, node: NodeId, heard: Heard) {
        self.zone.insert(node, heard);
        self.has_heard_all = !self.zone.values().any(|it| *it == Heard::Nothing);
    }
}
