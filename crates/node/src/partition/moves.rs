//! Every change of leader or members that a leader makes itself: warm, declare, hand off.
//!
//! A move, a repair and a drain differ only in who the heir is. A rescue skips the warming,
//! because commits are blocked until it is done.

use std::time::Duration;

use edgeward_paxos::{Configuration, Member, Reach, Slot};
use edgeward_topology::{NodeId, SiteId};

use super::Partition;
use crate::context::{Context, JobKey};
use crate::frame::Pace;
use crate::placement::{Placer, Swap, is_full, regroup};
use crate::time::ms;
use crate::{Failure, Instant, Phase, Reason};

/// How often a plan is held against what is known of the peers.
const REPLAN_EVERY: Duration = ms(40);
/// For the warming, besides a second for each megabyte.
const WARM_WITHIN: Duration = ms(20_000);
/// How long the replacement of a lost disk waits for more than a quorum to be warm.
const WAIT_FOR_ALL: Duration = ms(1000);
const DECLARE_WITHIN: Duration = ms(1000);
/// A handoff to the leader itself may be this much later.
const REPAIR_OVERRUN: Duration = ms(10_000);
/// No partition is moved for balance until it has stayed this long.
const BALANCE_DWELL: Duration = ms(10_000);
/// A larger partition keeps its followers after a move: there are few, and each copy is dear.
const MAX_TEAM_COPY_BYTES: u64 = 1 << 20;

/// A change of followers, although nothing is wrong with them.
#[derive(Clone, Copy)]
enum Tidying {
    Swap(Swap),
    Team,
}

pub(super) struct Plan {
    pub(super) reason: Reason,
    heir: NodeId,
    configuration: Configuration,
    tidying: Option<Tidying>,
    /// What a node must hold to count as warm. It is sent the rest as it comes.
    target: Slot,
    askers: Vec<JobKey>,
    /// Where they want it. That is the heir's site, unless they wait for a lost disk to be replaced.
    asked_for: Option<SiteId>,
    /// Whether it counts against the node's limit.
    is_background: bool,
    since: Instant,
    replan_at: Instant,
    deadline: Instant,
}

impl Plan {
    pub(super) fn add_asker(&mut self, job: JobKey, site: SiteId) {
        self.askers.push(job);
        self.asked_for = Some(site);
    }

    /// Whether every data member that is up must be warm, and not only a quorum.
    fn waits_for_all(&self, current: &Configuration, cx: &Context) -> bool {
        let waited = cx.now() - self.since;
        if self.heir != cx.me.node {
            // If nobody waits for a move, it should not leave the partition a copy short.
            let has_time = cx.phase != Phase::Leaving && waited < (self.deadline - self.since) / 2;
            return self.is_background && has_time;
        }
        // A repair exists for its new members. But an empty member is better than a disk that is
        // gone: it votes, and holds whatever is written from now on.
        let gives_up_nothing = || {
            let is_gone = |member: &&Member| cx.peers.reach(**member) == Reach::Gone;
            let mut kept = current.data_members().iter().filter(|member| !is_gone(member));
            current.members().iter().any(|member| is_gone(&member))
                && kept.all(|member| self.configuration.holds_data(*member))
        };
        waited < WAIT_FOR_ALL || !gives_up_nothing()
    }
}

impl Partition {
    /// Its requests a second, if it may be moved for balance.
    pub(crate) fn rate_if_movable(&self, cx: &Context) -> Option<f32> {
        let term = self.term.as_ref()?;
        let is_free = term.plan.is_none() && term.pinned.is_none() && !term.is_system;
        (is_free && cx.now() - term.since > BALANCE_DWELL).then(|| term.demand.rate(cx.now()))
    }

    /// Its configuration, if a follower may be replaced for balance.
    pub(crate) fn configuration_if_movable(&self, cx: &Context) -> Option<&Configuration> {
        let is_free = self.term.as_ref().is_some_and(|term| term.plan.is_none());
        (is_free && self.is_whole(cx)).then(|| self.leader().configuration())
    }

    pub(crate) fn start_plan(&mut self, heir: NodeId, reason: Reason, cx: &mut Context) {
        match self.must_mend_first(cx) {
            true => self.start(cx.me.node, Reason::Repaired, None, cx),
            false => self.start(heir, reason, None, cx),
        }
    }

    /// A move depends on more nodes than a repair does, and may wait long for them. Meanwhile the
    /// next disk could go. But a node that is stopping has no time for both.
    fn must_mend_first(&self, cx: &Context) -> bool {
        cx.phase != Phase::Leaving && self.can_mend(cx)
    }

    fn can_mend(&self, cx: &Context) -> bool {
        self.placer(cx).is_ok_and(|placer| placer.mend().is_some())
    }

    pub(crate) fn start_swap(&mut self, swap: Swap, cx: &mut Context) {
        self.start(cx.me.node, Reason::Balanced, Some(Tidying::Swap(swap)), cx);
    }

    /// Gives it this node's team for followers, if it has been led here ever since `since`.
    pub(crate) fn join_team(&mut self, since: Instant, cx: &mut Context) {
        let has_stayed = self.term.as_ref().is_some_and(|term| term.since <= since);
        let Some(current) = self.configuration_if_movable(cx).filter(|_| has_stayed) else {
            return;
        };
        let Some(team) = self.configure(cx.me.node, Some(Tidying::Team), cx) else { return };
        if !team.members().iter().all(|member| current.members().contains(member))
            && self
                .with_state(cx, |state, _| Ok(state.snapshot_bytes()))
                .is_some_and(|it| it <= MAX_TEAM_COPY_BYTES)
        {
            self.start(cx.me.node, Reason::Balanced, Some(Tidying::Team), cx);
        }
    }

    fn configure(
        &self,
        heir: NodeId,
        tidying: Option<Tidying>,
        cx: &Context,
    ) -> Option<Configuration> {
        let placer = self.placer(cx).ok()?;
        // Any other change would have the repair wait for more nodes, and start again whenever one
        // of them falters.
        let mended = (heir == cx.me.node).then(|| placer.mend()).flatten();
        match tidying {
            _ if mended.is_some() => mended,
            None => placer.configure(heir),
            Some(Tidying::Swap(swap)) => Some(swap.apply(placer.configure(heir)?, cx)),
            Some(Tidying::Team) => placer.by_teams().configure(heir),
        }
    }

    fn start(&mut self, heir: NodeId, reason: Reason, tidying: Option<Tidying>, cx: &mut Context) {
        let Some(configuration) = self.configure(heir, tidying, cx) else { return };
        let megabytes =
            self.with_state(cx, |state, _| Ok(state.snapshot_bytes() >> 20)).unwrap_or(0);
        let deadline = cx.now() + WARM_WITHIN + Duration::from_secs(megabytes);
        self.set_plan(heir, reason, configuration, deadline, cx);
        self.term().plan.as_mut().expect("just set").tidying = tidying;
        self.warm(cx);
    }

    pub(super) fn placer<'a>(&'a self, cx: &'a Context) -> Result<Placer<'a>, Failure> {
        Placer::new(cx, self.id(), self.charter().keyspace, Some(self.leader().configuration()))
    }

    /// Counts a request, and follows the requests if they have gone elsewhere.
    pub(super) fn note_request(&mut self, origin: NodeId, cx: &mut Context) {
        let Some(site) = cx.site_of(origin).filter(|_| cx.settings.follow) else { return };
        let term = self.term();
        let Some(better) = term.demand.record(site, cx) else { return };
        if term.is_informed && term.plan.is_none() && term.pinned.is_none() && !term.is_system {
            let heir = self.placer(cx).and_then(|placer| placer.heir_at(better));
            // A node that lost its partitions for being slow would only lose them again.
            let is_fit = |it: &NodeId| !is_full(*it, cx) && !cx.peers.is_strained(*it, cx.now());
            if let Some(heir) = heir.ok().filter(is_fit) {
                self.start_plan(heir, Reason::Followed, cx);
            }
        }
    }

    /// Whether a client or an election waits for the copies that are being made.
    pub(super) fn is_copy_awaited(&self) -> bool {
        let Some(term) = &self.term else { return true };
        term.plan.as_ref().is_some_and(|it| matches!(it.reason, Reason::Asked | Reason::Followed))
    }

    /// Turns away those who asked for another site, and cancels the plan unless it leads to `site`
    /// anyway or replaces a lost disk.
    pub(super) fn overtake_plan(&mut self, site: SiteId, cx: &mut Context) {
        let Some(plan) = &self.term().plan else { return };
        let (heir, asked_for) = (plan.heir, plan.asked_for);
        let failure = Failure::Overtaken(cx.catalog.topology.site(site).name.clone());
        if asked_for != Some(site) {
            self.turn_askers_away(&failure, cx);
        }
        if cx.site_of(heir) != Some(site) && !(heir == cx.me.node && self.can_mend(cx)) {
            self.cancel_plan(&failure, cx);
        }
    }

    /// Those who asked for it go on to the heir, or start again, ahead of any who came later.
    pub(super) fn end_plan(&mut self, cx: &mut Context) -> Option<Box<Plan>> {
        let term = self.term.as_mut()?;
        let mut plan = term.plan.take()?;
        cx.background_plans -= u32::from(plan.is_background);
        term.controls.splice(..0, plan.askers.drain(..));
        Some(plan)
    }

    pub(super) fn declare_if_warm(&mut self, cx: &mut Context) {
        let leader = self.replica.leader().expect("it leads");
        let Some(plan) = self.term.as_ref().and_then(|term| term.plan.as_ref()) else { return };
        // Waiting for the floor keeps a partition at two live intents, however fast it is moved.
        if leader.is_declaring() || !self.has_settled(cx) || self.would_escape_fence(plan.heir, cx)
        {
            return;
        }
        let is_warm = |member| leader.holds(member, plan.target) && cx.peers.is_up(member);
        // An intent blocks elections if its nodes vanish, so each must have answered or be known
        // as a silent minority.
        let current = leader.configuration();
        let waits_for_all = plan.waits_for_all(current, cx);
        let is_decided = |member: &Member| {
            let must_be_warm = waits_for_all && plan.configuration.holds_data(*member);
            // One that has answered with another disk is mended when the plan is next looked at.
            cx.peers.reach(*member) != Reach::Gone
                && !cx.peers.is_undecided(member.node)
                && (!must_be_warm || is_warm(*member) || !cx.peers.is_up(*member))
        };
        let heir = cx.peers.member(plan.heir);
        if is_warm(heir)
            && plan.configuration.holds_data(heir)
            && plan.configuration.is_replication_quorum(is_warm)
            && plan.configuration.members().iter().all(is_decided)
            && cx.peers.knows_disks(&plan.configuration, current.members())
        {
            self.declare(cx);
        }
    }

    pub(super) fn tend_plan(&mut self, cx: &mut Context) {
        let now = cx.now();
        let is_declaring = self.leader().is_declaring();
        let Some(plan) = &mut self.term().plan else { return };
        let (heir, reason, tidying) = (plan.heir, plan.reason, plan.tidying);
        let is_late = now >= plan.deadline;
        if now < plan.replan_at {
            let at = plan.replan_at;
            return self.wake(at, cx);
        }
        plan.replan_at = now + REPLAN_EVERY;
        plan.askers.retain(|job| cx.jobs.contains(*job));
        self.wake(now + REPLAN_EVERY, cx);
        let has_failed = is_late || !cx.peers.is_node_up(heir);
        if is_declaring {
            // Starting again would undo a repair that is only slow, and be no quicker itself.
            let plan = self.term.as_ref().and_then(|it| it.plan.as_ref()).expect("checked above");
            let is_only_slow = heir == cx.me.node
                && now < plan.deadline + REPAIR_OVERRUN
                && plan.configuration.is_replication_quorum(|member| cx.peers.is_up(member));
            if has_failed && !is_only_slow {
                self.rescue(cx);
            }
            return;
        }
        if heir != cx.me.node && self.must_mend_first(cx) {
            self.end_plan(cx);
            return self.start_plan(heir, reason, cx);
        }
        let is_wanted = heir == cx.me.node || cx.catalog.topology.is_active(heir);
        let configuration = self.configure(heir, tidying, cx).filter(|_| is_wanted);
        let is_pointless = heir == cx.me.node
            && configuration.as_ref() == Some(self.leader().configuration())
            && !self.has_abandoned_hop();
        match configuration.filter(|_| !has_failed && !is_pointless) {
            Some(configuration) => {
                self.term().plan.as_mut().expect("checked above").configuration = configuration;
                self.warm(cx);
            }
            None => {
                let failure = Failure::NotPlaced("its nodes do not answer, or are draining".into());
                self.cancel_plan(&failure, cx);
                self.review_soon(cx);
            }
        }
    }

    /// Forgets the applied slots if `next` has new data members. They would all be sent at once,
    /// whereas a copy waits for its turn.
    pub(super) fn leave_holes_to_copies(&mut self, next: &Configuration) {
        let floor = &self.intents().floor().configuration;
        if !next.data_members().iter().all(|member| floor.holds_data(*member)) {
            self.replica.shrink();
        }
    }

    fn has_settled(&self, cx: &Context) -> bool {
        if cx.settings.collect { self.leader().has_collected() } else { self.leader().is_current() }
    }

    pub(super) fn has_abandoned_hop(&self) -> bool {
        !self.leader().is_declaring() && self.intents().newest().0 > self.leader().ballot()
    }

    /// Whether it is declaring a configuration that could commit.
    pub(super) fn is_rescuing(&self, cx: &Context) -> bool {
        let can_commit =
            |it: &Plan| it.configuration.is_replication_quorum(|it| cx.peers.is_up(it));
        self.leader().is_declaring()
            && self.term.as_ref().and_then(|term| term.plan.as_deref()).is_some_and(can_commit)
    }

    /// Hands off to itself at once, with the groups that are alive as the data groups. This also
    /// abandons an open hop.
    pub(super) fn rescue(&mut self, cx: &mut Context) {
        let current = self.leader().configuration();
        let regrouped = regroup(current, |member| cx.peers.is_up(member), cx);
        let configuration = regrouped.unwrap_or_else(|| current.clone());
        self.leave_holes_to_copies(&configuration);
        self.end_plan(cx);
        self.set_plan(cx.me.node, Reason::Repaired, configuration, Instant::NEVER, cx);
        self.declare(cx);
    }

    fn set_plan(
        &mut self,
        heir: NodeId,
        reason: Reason,
        configuration: Configuration,
        deadline: Instant,
        cx: &mut Context,
    ) {
        // A node that is stopping hands off to members, with no copy, and has no time to lose.
        let is_background = !matches!(reason, Reason::Asked | Reason::Followed)
            && deadline != Instant::NEVER
            && cx.phase != Phase::Leaving;
        cx.background_plans += u32::from(is_background);
        let (target, replan_at) = (self.replica.acceptor().log().commit(), cx.now() + REPLAN_EVERY);
        let askers = Vec::new();
        let plan = Plan {
            reason,
            heir,
            configuration,
            tidying: None,
            target,
            askers,
            asked_for: None,
            is_background,
            since: cx.now(),
            replan_at,
            deadline,
        };
        assert!(self.term().plan.replace(Box::new(plan)).is_none(), "one plan at a time");
        self.wake(replan_at, cx);
    }

    fn turn_askers_away(&mut self, failure: &Failure, cx: &mut Context) {
        let askers = self.term().plan.as_mut().map(|plan| std::mem::take(&mut plan.askers));
        askers.into_iter().flatten().for_each(|job| cx.answer(job, Err(failure.clone())));
    }

    fn cancel_plan(&mut self, failure: &Failure, cx: &mut Context) {
        self.turn_askers_away(failure, cx);
        self.end_plan(cx);
        self.replica.warm(&[], &mut cx.outbox);
        self.cancel_unwanted_copies();
    }

    fn warm(&mut self, cx: &mut Context) {
        let configuration =
            &self.term.as_ref().and_then(|it| it.plan.as_ref()).expect("planned").configuration;
        for member in configuration.members() {
            let is_awaited =
                configuration.holds_data(*member) || cx.peers.is_undecided(member.node);
            cx.peers.watch(member.node, if is_awaited { Pace::Fast } else { Pace::Slow }, cx.now());
        }
        let mut members = configuration.data_members().to_vec();
        // Until the floor has risen, the present members' copies need all the bandwidth there is.
        let has_settled = self.has_settled(cx);
        members.retain(|member| has_settled && cx.peers.is_up(*member));
        self.replica.warm(&members, &mut cx.outbox);
        self.cancel_unwanted_copies();
        self.take_output(cx);
        self.flush_soon(cx);
    }

    fn declare(&mut self, cx: &mut Context) {
        let members = self.leader().configuration().members();
        let (round_trip, slack) = (cx.peers.furthest(members), cx.slack(members));
        let plan = self.term().plan.as_mut().expect("planned");
        plan.deadline = cx.now() + DECLARE_WITHIN + slack * 2 + round_trip * 4;
        let (heir, configuration) = (cx.peers.member(plan.heir), plan.configuration.clone());
        self.replica.declare(heir, configuration, &mut cx.outbox);
        self.take_output(cx);
        self.flush_soon(cx);
    }
}
