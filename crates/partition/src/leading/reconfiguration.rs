//! Every change of leader or members that a leader makes itself. It catches up the new members as
//! learners, declares the new configuration, and hands off.
//!
//! A move, a repair and a drain differ only in who the transferee is. A rescue skips the catching up,
//! because commits are blocked until it is done.

use std::time::Duration;

use edgeward_cluster::{Instant, Phase, Swap, View, ms, regroup, too_few_nodes};
use edgeward_paxos::{Configuration, Member, Reach, Slot};
use edgeward_schema::{Failure, Pace, Reason};
use edgeward_topology::{NodeId, SiteId};

use super::controls::Controls;
use super::generation::Generation;
use super::placer;
use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;

/// How often a reconfiguration is checked against what is known of the peers.
const REPLAN_EVERY: Duration = ms(40);
/// For catching up the learners, besides a second for each megabyte.
const CATCH_UP_WITHIN: Duration = ms(20_000);
/// How long the replacement of a lost disk waits for more than a quorum to catch up.
const WAIT_FOR_ALL: Duration = ms(1000);
const DECLARE_WITHIN: Duration = ms(1000);
/// A handoff to the leader itself may be this much later.
const REPAIR_OVERRUN: Duration = ms(10_000);

/// Who is to lead, and how the followers are chosen.
#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// This node, which may be the present leader, with as many of the present members as can stay.
    Leader(NodeId),
    /// The present leader, with one follower replaced.
    Swap(Swap),
    /// The present leader, with its copyset for followers.
    Copyset,
}

/// Runs one reconfiguration at a time.
#[derive(Default)]
pub(super) struct Reconfigurer {
    current: Option<Box<Reconfiguration>>,
}

struct Reconfiguration {
    goal: Goal,
    reason: Reason,
    configuration: Configuration,
    /// What a learner must hold to count as caught up. It is sent the rest as it comes.
    target: Slot,
    askers: Vec<RequestKey>,
    /// Where they want it. That is the transferee's site, unless a lost disk is replaced first.
    asked_for: Option<SiteId>,
    /// Whether it counts against the node's limit on moves that nobody waits for.
    is_background: bool,
    since: Instant,
    replan_at: Instant,
    deadline: Instant,
}

/// What became of a reconfiguration when its timer fired.
#[derive(PartialEq, Eq)]
pub(super) enum Progress {
    Continuing,
    /// The leader should look for another way to improve the placement.
    Cancelled,
}

impl Reconfigurer {
    pub(super) fn is_idle(&self) -> bool {
        self.current.is_none()
    }

    pub(super) fn reason(&self) -> Option<Reason> {
        self.current.as_ref().map(|current| current.reason)
    }

    /// Whether a client waits for the snapshots that are being sent.
    pub(super) fn is_awaited(&self) -> bool {
        matches!(self.reason(), Some(Reason::Asked | Reason::Followed))
    }

    /// Whether the leader is declaring a configuration that could commit.
    pub(super) fn is_rescuing(&self, core: &Core, view: View) -> bool {
        let can_commit = |it: &Reconfiguration| it.can_commit(view);
        core.leader().is_declaring() && self.current.as_deref().is_some_and(can_commit)
    }

    /// Starts a handoff to `transferee`, or replaces a lost disk first.
    pub(super) fn start_move(
        &mut self,
        transferee: NodeId,
        reason: Reason,
        core: &mut Core,
        env: &mut Env,
    ) {
        match must_mend_first(core, env.view()) {
            true => self.start(Goal::Leader(env.view().me().node), Reason::Repaired, core, env),
            false => self.start(Goal::Leader(transferee), reason, core, env),
        }
    }

    /// Does nothing if no configuration meets the goal.
    pub(super) fn start(&mut self, goal: Goal, reason: Reason, core: &mut Core, env: &mut Env) {
        let Some(configuration) = goal.configure(core, env.view()) else { return };
        let bytes = core.with_state(env, |state, _| Ok(state.snapshot_bytes())).unwrap_or(0);
        // A node that is stopping hands off to members, with no snapshot, and has no time to lose.
        let is_background = !matches!(reason, Reason::Asked | Reason::Followed)
            && *env.view().phase() != Phase::Leaving;
        let new = self.begin(goal, reason, configuration, core, env);
        new.deadline = env.now() + CATCH_UP_WITHIN + Duration::from_secs(bytes >> 20);
        new.is_background = is_background;
        if is_background {
            env.push(Effect::BackgroundMoveBegan);
        }
        self.catch_up_learners(core, env);
    }

    /// Moves the partition to `site`, in place of any move to another site. The request is given
    /// back when the reconfiguration ends.
    pub(super) fn move_as_asked(
        &mut self,
        site: SiteId,
        key: RequestKey,
        core: &mut Core,
        env: &mut Env,
    ) -> Result<(), Failure> {
        self.overtake(site, core, env);
        if self.is_idle() {
            let transferee = placer(core, env.view())?.transferee_at(site)?;
            self.start_move(transferee, Reason::Asked, core, env);
        }
        let current = self.current.as_mut().ok_or_else(too_few_nodes)?;
        current.askers.push(key);
        current.asked_for = Some(site);
        Ok(())
    }

    /// Turns away those who asked for another site than `site`. Cancels the reconfiguration too,
    /// unless it leads there anyway or replaces a lost disk.
    pub(super) fn overtake(&mut self, site: SiteId, core: &mut Core, env: &mut Env) {
        let (Some(current), view) = (&mut self.current, env.view()) else { return };
        let failure = Failure::Overtaken(view.topology().site(site).name.clone());
        if current.asked_for != Some(site) {
            current.turn_askers_away(&failure, env);
        }
        let transferee = current.goal.transferee(view);
        let is_mending = || transferee == view.me().node && can_mend(core, view);
        if view.site_of(transferee) != Some(site) && !is_mending() {
            self.cancel(&failure, core, env);
        }
    }

    /// Returns those who asked for it. They go on to the transferee, or start again.
    #[must_use]
    pub(super) fn end(&mut self, env: &mut Env) -> Vec<RequestKey> {
        let Some(ended) = self.current.take() else { return Vec::new() };
        if ended.is_background {
            env.push(Effect::BackgroundMoveEnded);
        }
        ended.askers
    }

    /// Declares the new configuration once its members have caught up.
    #[inline]
    pub(super) fn declare_if_ready(
        &mut self,
        generation: &Generation,
        core: &mut Core,
        env: &mut Env,
    ) {
        let (Some(current), view) = (&self.current, env.view()) else { return };
        // Waiting for the floor keeps a partition at two live intents, however fast it is moved.
        if !core.leader().is_declaring()
            && has_settled(core, view)
            && !generation.would_escape_fence(current.goal.transferee(view), core, view)
            && current.is_ready(core, view)
        {
            self.declare(core, env);
        }
    }

    /// Checks the reconfiguration against what is known of the peers now.
    pub(super) fn on_timer(
        &mut self,
        controls: &mut Controls,
        core: &mut Core,
        env: &mut Env,
    ) -> Progress {
        let (view, now) = (env.view(), env.now());
        let Some(current) = &mut self.current else { return Progress::Continuing };
        if now < current.replan_at {
            env.wake(current.replan_at);
            return Progress::Continuing;
        }
        current.replan_at = now + REPLAN_EVERY;
        current.askers.retain(|key| env.shard().request(*key).is_some());
        env.wake(current.replan_at);
        let (transferee, reason) = (current.goal.transferee(view), current.reason);
        let is_repair = transferee == view.me().node;
        let has_failed = now >= current.deadline || !view.peers().is_node_up(transferee);
        if core.leader().is_declaring() {
            // Starting again would discard the votes that are on their way. That pays only if it
            // gives a configuration that can commit, in place of one that cannot.
            let present = core.leader().configuration();
            let has_better =
                !current.can_commit(view) && regroup(present, |it| view.is_up(it), view).is_some();
            let is_only_slow = is_repair && now < current.deadline + REPAIR_OVERRUN && !has_better;
            if has_failed && !is_only_slow {
                self.rescue(controls, core, env);
            }
        } else if !is_repair && must_mend_first(core, view) {
            controls.put_back(self.end(env));
            self.start_move(transferee, reason, core, env);
        } else if let Some(configuration) = current.replan(core, view).filter(|_| !has_failed) {
            current.configuration = configuration;
            self.catch_up_learners(core, env);
        } else {
            let failure = Failure::NotPlaced("its nodes do not answer, or are draining".into());
            self.cancel(&failure, core, env);
            return Progress::Cancelled;
        }
        Progress::Continuing
    }

    /// Hands off to this node itself at once, with the groups that are alive as the data groups.
    /// This also abandons a handoff that was declared.
    pub(super) fn rescue(&mut self, controls: &mut Controls, core: &mut Core, env: &mut Env) {
        let (view, present) = (env.view(), core.leader().configuration());
        let regrouped = regroup(present, |member| view.is_up(member), view);
        let configuration = regrouped.unwrap_or_else(|| present.clone());
        core.leave_holes_to_snapshots(&configuration);
        controls.put_back(self.end(env));
        self.begin(Goal::Leader(view.me().node), Reason::Repaired, configuration, core, env);
        self.declare(core, env);
    }

    fn begin(
        &mut self,
        goal: Goal,
        reason: Reason,
        configuration: Configuration,
        core: &Core,
        env: &mut Env,
    ) -> &mut Reconfiguration {
        assert!(self.is_idle(), "one reconfiguration at a time");
        let now = env.now();
        env.wake(now + REPLAN_EVERY);
        self.current.insert(Box::new(Reconfiguration {
            goal,
            reason,
            configuration,
            target: core.log().commit(),
            askers: Vec::new(),
            asked_for: None,
            is_background: false,
            since: now,
            replan_at: now + REPLAN_EVERY,
            deadline: now,
        }))
    }

    fn cancel(&mut self, failure: &Failure, core: &mut Core, env: &mut Env) {
        self.end(env).into_iter().for_each(|key| env.answer(key, Err(failure.clone())));
        set_learners(&[], core, env);
    }

    fn catch_up_learners(&self, core: &mut Core, env: &mut Env) {
        let view = env.view();
        let configuration = &self.current.as_ref().expect("one is under way").configuration;
        for member in configuration.members() {
            let is_awaited =
                configuration.holds_data(*member) || view.peers().is_undecided(member.node);
            env.watch(member.node, if is_awaited { Pace::Fast } else { Pace::Slow });
        }
        let mut learners = configuration.data_members().to_vec();
        // Until the floor has risen, the present members' snapshots need all the bandwidth there is.
        let has_settled = has_settled(core, view);
        learners.retain(|member| has_settled && view.is_up(*member));
        set_learners(&learners, core, env);
        core.take_output(self.is_awaited(), env);
        env.push(Effect::Flush);
    }

    fn declare(&mut self, core: &mut Core, env: &mut Env) {
        let (view, members) = (env.view(), core.leader().configuration().members());
        let wait = DECLARE_WITHIN + view.margin(members) * 2 + view.peers().furthest(members) * 4;
        let current = self.current.as_mut().expect("one is under way");
        current.deadline = env.now() + wait;
        let transferee = view.peers().member(current.goal.transferee(view));
        core.replica_mut().declare(transferee, current.configuration.clone(), env.outbox());
        core.take_output(self.is_awaited(), env);
        env.push(Effect::Flush);
    }
}

impl Reconfiguration {
    fn can_commit(&self, view: View) -> bool {
        self.configuration.is_replication_quorum(|member| view.is_up(member))
    }

    /// The configuration to aim for now, or `None` if the goal is impossible or has been met.
    fn replan(&self, core: &Core, view: View) -> Option<Configuration> {
        let (transferee, configuration) =
            (self.goal.transferee(view), self.goal.configure(core, view)?);
        let is_wanted = match transferee == view.me().node {
            true => configuration != *core.leader().configuration() || has_abandoned_hop(core),
            false => view.topology().is_active(transferee),
        };
        is_wanted.then_some(configuration)
    }

    /// An intent blocks elections if its nodes vanish. So each new member must have answered, or be
    /// known to be in a silent minority, before the intent is declared.
    fn is_ready(&self, core: &Core, view: View) -> bool {
        let (leader, peers) = (core.leader(), view.peers());
        let is_caught_up = |member| leader.holds(member, self.target) && view.is_up(member);
        let waits_for_all = self.waits_for_all(leader.configuration(), view);
        let is_decided = |member: &Member| {
            let must_catch_up = waits_for_all && self.configuration.holds_data(*member);
            // A node that has answered with another disk is replaced when the timer next fires.
            view.reach(*member) != Reach::Gone
                && !peers.is_undecided(member.node)
                && (!must_catch_up || is_caught_up(*member) || !view.is_up(*member))
        };
        let transferee = peers.member(self.goal.transferee(view));
        is_caught_up(transferee)
            && self.configuration.holds_data(transferee)
            && self.configuration.is_replication_quorum(is_caught_up)
            && self.configuration.members().iter().all(is_decided)
            && peers.knows_disks(&self.configuration, leader.configuration().members())
    }

    /// Whether every data member that is up must have caught up, and not only a quorum.
    fn waits_for_all(&self, present: &Configuration, view: View) -> bool {
        let waited = view.now() - self.since;
        if self.goal.transferee(view) != view.me().node {
            // If nobody waits for a move, it should not leave the partition a replica short.
            let has_time = waited < (self.deadline - self.since) / 2;
            return self.is_background && has_time && *view.phase() != Phase::Leaving;
        }
        // A repair exists for its new members. But an empty member is better than a disk that is
        // gone: it votes, and it holds whatever is written from now on.
        let gives_up_nothing = || {
            let is_gone = |member: &&Member| view.reach(**member) == Reach::Gone;
            let mut kept = present.data_members().iter().filter(|member| !is_gone(member));
            present.members().iter().any(|member| is_gone(&member))
                && kept.all(|member| self.configuration.holds_data(*member))
        };
        waited < WAIT_FOR_ALL || !gives_up_nothing()
    }

    fn turn_askers_away(&mut self, failure: &Failure, env: &mut Env) {
        self.askers.drain(..).for_each(|key| env.answer(key, Err(failure.clone())));
    }
}

impl Goal {
    pub(super) fn configure(self, core: &Core, view: View) -> Option<Configuration> {
        let (placer, transferee) = (placer(core, view).ok()?, self.transferee(view));
        // A lost disk is replaced with no other change. Any other would have the repair wait for
        // more nodes, and start again whenever one of them falters.
        let mended = (transferee == view.me().node).then(|| placer.mend()).flatten();
        mended.or_else(|| match self {
            Self::Leader(_) => placer.configure(transferee),
            Self::Swap(swap) => Some(swap.apply(placer.configure(transferee)?, view)),
            Self::Copyset => placer.by_copysets().configure(transferee),
        })
    }

    fn transferee(self, view: View) -> NodeId {
        match self {
            Self::Leader(node) => node,
            Self::Swap(_) | Self::Copyset => view.me().node,
        }
    }
}

/// Whether a handoff was declared and then given up. Only a later one can collect its intent.
pub(super) fn has_abandoned_hop(core: &Core) -> bool {
    !core.leader().is_declaring() && core.intents().newest().0 > core.leader().ballot()
}

fn set_learners(learners: &[Member], core: &mut Core, env: &mut Env) {
    core.replica_mut().catch_up_learners(learners, env.outbox());
    let (snapshots, replica) = core.snapshots_mut();
    snapshots.retain_receivers(|to| replica.leader().is_some_and(|leader| leader.sends_to(to)));
}

/// Whether the last change of leader or members is complete.
fn has_settled(core: &Core, view: View) -> bool {
    if view.settings().collect { core.leader().has_collected() } else { core.leader().is_current() }
}

/// A move depends on more nodes than a repair does, and may wait long for them, while the next disk
/// could be lost. But a node that is stopping has no time for both.
fn must_mend_first(core: &Core, view: View) -> bool {
    *view.phase() != Phase::Leaving && can_mend(core, view)
}

fn can_mend(core: &Core, view: View) -> bool {
    placer(core, view).is_ok_and(|placer| placer.mend().is_some())
}
