//! What a shard sees of a partition when it counts it, and whether one partition can stand for many.

use edgeward_cluster::{View, is_about_to_go};
use edgeward_paxos::{Ballot, Configuration, Leader, Member};
use edgeward_schema::issued::is_registry;
use edgeward_topology::NodeId;

use crate::carrying::{is_able, is_filled, last_members};
use crate::core::Core;
use crate::describe::Shortfall;
use crate::election::{Situation, Trouble, place_in_wave};
use crate::leading::LeaderSummary;
use crate::marks::Mark;
use crate::offload;
use crate::priority::is_endangered;
use crate::role::Role;

/// A look at one partition, which changes nothing.
#[derive(Clone, Copy)]
pub struct Survey<'a> {
    core: &'a Core,
    role: &'a Role,
}

/// All that decides what a change of the view means to a partition at rest. Those that agree in it are a cohort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Likeness<'a> {
    configuration: &'a Configuration,
    lead: Lead,
    keyspace: &'a str,
}

/// Who leads a partition at rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lead {
    /// This node does.
    Here {
        /// A bit for each data member that lacks what was committed.
        unfilled: u64,
    },
    /// This member does, in the run with that boot count.
    By(Member, u32),
    /// This node holds none of its data, and so need not know.
    Unknown,
}

/// All of a partition that decides which nodes it cannot spare. Thousands that are being refilled agree in it.
#[derive(PartialEq, Eq, Hash)]
pub struct Reliance {
    live: [Option<Configuration>; 2],
    /// If it is led here: the members, a bit for each that lacks data, and whether that is only just after a move.
    led: Option<(Configuration, u64, bool)>,
}

impl<'a> Likeness<'a> {
    /// The reverse of [`Self::parts`].
    pub fn new(configuration: &'a Configuration, lead: Lead, keyspace: &'a str) -> Self {
        Self { configuration, lead, keyspace }
    }

    /// Its only live configuration, who leads it, and its keyspace. That is empty unless it is led here.
    pub fn parts(self) -> (&'a Configuration, Lead, &'a str) {
        (self.configuration, self.lead, self.keyspace)
    }
}

impl<'a> Survey<'a> {
    pub(crate) fn new(core: &'a Core, role: &'a Role) -> Self {
        Self { core, role }
    }

    /// `None` unless it is at rest: it has nothing under way, and nothing is wrong with it alone.
    pub fn likeness(self, view: View) -> Option<Likeness<'a>> {
        let (core, acceptor) = (self.core, self.core.replica().acceptor());
        let configuration = &core.intents().floor().configuration;
        let is_changing = !core.intents().above().is_empty()
            || core.replica().has_handed_off()
            || core.snapshots().is_sending();
        let is_ailing = acceptor.has_findings() || core.content().has(Mark::LostValues);
        if is_changing || is_ailing || offload::has_large_slots_waiting(core) {
            return None;
        }
        let (lead, keyspace) = match self.role {
            Role::Electing(_) => return None,
            Role::Follower if !configuration.holds_data(view.me()) => {
                (core.log().is_empty().then_some(Lead::Unknown)?, "")
            }
            Role::Follower => {
                let known = core.known_leader().filter(|it| it.ballot >= core.promised())?;
                (Lead::By(known.member, known.boot), "")
            }
            Role::Leading(leading) => {
                let descriptor = core.descriptor();
                let unfilled = self.unfilled(configuration, view);
                let is_at_rest =
                    !is_registry(descriptor.name) && leading.is_at_rest(unfilled == 0, core, view);
                (is_at_rest.then_some(Lead::Here { unfilled })?, descriptor.keyspace)
            }
        };
        Some(Likeness { configuration, lead, keyspace })
    }

    /// For a partition at rest: whether the view calls for an election or a handoff.
    pub fn needs_review(self, view: View) -> bool {
        match self.role.leading() {
            Some(leading) => leading.needs_review(self.core, view),
            None => Situation::of(self.core, view).trouble() != Trouble::None,
        }
    }

    /// Whether it could yet commit what a `silent` or a deposed leader has proposed. Only the floor of a later election
    /// keeps the next one from proposing that again.
    pub fn is_unsettled(self, silent: &[NodeId], view: View) -> bool {
        let (core, promised) = (self.core, self.core.promised());
        if !core.holds_data(view.me()) || core.replica().acceptor().is_forked() {
            return false;
        }
        let known = core.known_leader().filter(|it| it.ballot >= promised);
        let own = self.role.leading().map(|_| (view.me(), core.leader().ballot()));
        let Some((leader, ballot)) = own.or(known.map(|it| (it.member, it.ballot))) else {
            let mut members = core.intents().live().flat_map(Configuration::members);
            return members.any(|it| silent.contains(&it.node))
                && (silent.contains(&promised.candidate.node)
                    || Situation::of(core, view).trouble().needs_leader());
        };
        silent.contains(&leader.node) || core.intents().floor().ballot < Ballot { hop: 0, ..ballot }
    }

    /// Whether it is led here, and has committed all its slots.
    pub fn has_committed_all(self) -> bool {
        let (leader, log) = (self.core.replica().leader(), self.core.log());
        leader.is_some_and(Leader::is_current) && log.get(log.commit().next()).is_none()
    }

    /// Whether `member` is owed a snapshot that waits for its turn here. Nothing that it has missed then matters.
    pub fn has_in_line(self, member: Member) -> bool {
        self.core.snapshots().is_in_line(member)
    }

    /// From 0 to 1: how far through a wave of elections that nobody waits for its own comes.
    pub fn place_in_wave(self) -> f32 {
        place_in_wave(self.core)
    }

    /// Those that agree in this have the same [`Self::find_needed`] and [`Self::find_sources`]. `None` if it has more than
    /// two live intents.
    pub fn reliance(self, view: View) -> Option<Reliance> {
        let mut all = self.core.intents().live();
        let live = [all.next().cloned(), all.next().cloned()];
        let led = self.role.leading().map(|leading| {
            let members = self.core.leader().configuration();
            (members.clone(), self.unfilled(members, view), leading.is_settling(self.core, view))
        });
        all.next().is_none().then_some(Reliance { live, led })
    }

    /// Gives `add` the nodes that it cannot spare, as far as this member knows.
    pub fn find_needed(self, is_sound_here: bool, view: View, mut add: impl FnMut(NodeId)) {
        for live in self.core.intents().live() {
            let carries = |it| {
                is_able(it, live, view)
                    && !self.is_lagging(it, view)
                    && (is_sound_here || it != view.me())
            };
            last_members(live, carries, &mut add);
            // One that cannot carry may still have the vote that makes a majority.
            last_members(live, view.voters(live), &mut add);
        }
    }

    /// Gives `add` the nodes whose disks it cannot spare, if it is led here and a member that is up lacks data, even
    /// just after a move. The others cannot know of that.
    pub fn find_sources(self, is_sound_here: bool, view: View, mut add: impl FnMut(NodeId)) {
        let Some(leader) = self.role.leading().map(|_| self.core.leader()) else { return };
        let members = leader.configuration().data_members();
        let lags = |it| members.contains(&it) && !is_filled(it, self.core, view);
        if members.iter().any(|it| lags(*it) && view.is_up(*it)) {
            for live in self.core.intents().live() {
                let carries =
                    |it| is_able(it, live, view) && !lags(it) && (is_sound_here || it != view.me());
                last_members(live, carries, &mut add);
                last_members(live, view.voters(live), &mut add);
                let is_going = |node| is_about_to_go(node, view);
                let carried = |it: Member| is_going(it.node) || carries(it);
                last_members(live, carried, |node| {
                    if is_going(node) {
                        add(node);
                    }
                });
            }
        }
    }

    /// A bit for each data member that lacks what was committed. Only a leader knows.
    fn unfilled(self, of: &Configuration, view: View) -> u64 {
        let members = of.data_members().iter().enumerate();
        members.filter(|(_, it)| !is_filled(**it, self.core, view)).map(|(at, _)| 1 << at).sum()
    }

    fn is_lagging(self, member: Member, view: View) -> bool {
        self.role.leading().is_some_and(|it| !it.is_settling(self.core, view))
            && self.core.leader().configuration().holds_data(member)
            && !is_filled(member, self.core, view)
    }

    /// `None` unless it is in memory.
    pub fn state(self) -> Option<&'a edgeward_store::State> {
        self.core.content().cached()
    }

    /// About what a snapshot of it would take.
    pub fn snapshot_bytes(self) -> u64 {
        self.core.content().size().snapshot_bytes()
    }

    /// `None` unless this node leads it.
    pub fn leader_summary(self) -> Option<LeaderSummary> {
        self.role.leading().map(|leading| leading.summary(self.core))
    }

    /// `None` unless it is led here and lacks a member, or has data here and no live leader.
    pub fn shortfall(self, view: View) -> Option<Shortfall> {
        let Self { core, role } = self;
        if let Role::Leading(leading) = role {
            return leading.shortfall(core, view);
        }
        let situation = Situation::of(core, view);
        situation.trouble().needs_leader().then(|| {
            let is_reachable = situation.has_quorums();
            // Only a leader would count a lost disk, so one that has any gets no time to elect.
            let is_between_leaders = is_reachable
                && !is_endangered(core.intents(), view)
                && core.known_leader().is_none_or(|known| view.is_up(known.member))
                && !has_promised_silent_candidate(core, view)
                && role.election().is_none_or(|election| election.is_fresh(view.now()));
            Shortfall { is_overdue: !is_between_leaders, may_change_silently: is_reachable }
        })
    }
}

/// That one may have won, and frozen before it could say so.
fn has_promised_silent_candidate(core: &Core, view: View) -> bool {
    let promised = core.promised();
    (promised.round > 0 && promised.hop == 0) && !view.is_up(promised.candidate)
}
