//! Every change of leader or members that a leader makes itself: catch up learners,
//! declare, hand off.
//!
//! A move, a repair and a drain differ only in who the transferee is. A rescue skips the catching
//! up, because commits are blocked until it is done.

use std::time::Duration;

use edgeward_paxos::{Configuration, Member, Reach, Slot};
use edgeward_topology::{NodeId, SiteId};

use super::Partition;
use crate::context::{Context, RequestKey};
use crate::frame::Pace;
use crate::placement::{Placer, Swap, is_full, regroup};
use crate::time::ms;
use crate::{Failure, Instant, Phase, Reason};

/// How often a reconfiguration is held against what is known of the peers.
const RECHECK_EVERY: Duration = ms(40);
/// For the learners to catch up, besides a second for each megabyte.
const CATCH_UP_WITHIN: Duration = ms(20_000);
/// How long the replacement of a lost disk waits for more than a quorum to be caught up.
const WAIT_FOR_ALL: Duration = ms(1000);
const DECLARE_WITHIN: Duration = ms(1000);
/// A handoff to the leader itself may be this much later.
const REPAIR_OVERRUN: Duration = ms(10_000);
/// No partition is moved for balance until it has stayed this long.
const BALANCE_DWELL: Duration = ms(10_000);
/// A larger partition keeps its followers after a move: there are few, and each snapshot is dear.
const MAX_COPYSET_MOVE_BYTES: u64 = 1 << 20;

/// A change of followers, although nothing is wrong with them.
#[derive(Clone, Copy)]
enum Tidying {
    Swap(Swap),
    Copyset,
}

pub(super) struct Reconfiguration {
    pub(super) reason: Reason,
    transferee: NodeId,
    configuration: Configuration,
    tidying: Option<Tidying>,
    /// What a node must hold to count as caught up. It is sent the rest as it comes.
    target: Slot,
    waiters: Vec<RequestKey>,
    /// Where they want it. That is the transferee's site, unless they wait for a lost
    /// disk to be replaced.
    asked_for: Option<SiteId>,
    /// Whether it counts against the node's limit.
    is_background: bool,
    since: Instant,
    recheck_at: Instant,
    deadline: Instant,
}

impl Reconfiguration {
    pub(super) fn add_waiter(&mut self, key: RequestKey, site: SiteId) {
        self.waiters.push(key);
        self.asked_for = Some(site);
    }

    /// Whether every data member that is up must be caught up, and not only a quorum.
    fn waits_for_all(&self, current: &Configuration, cx: &Context) -> bool {
        let waited = cx.now() - self.since;
        if self.transferee != cx.me.node {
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
        let leading = self.leading.as_ref()?;
        let is_free =
            leading.reconfiguration.is_none() && leading.pinned.is_none() && !leading.is_system;
        (is_free && cx.now() - leading.since > BALANCE_DWELL).then(|| leading.demand.rate(cx.now()))
    }

    /// Its configuration, if a follower may be replaced for balance.
    pub(crate) fn configuration_if_movable(&self, cx: &Context) -> Option<&Configuration> {
        let is_free =
            self.leading.as_ref().is_some_and(|leading| leading.reconfiguration.is_none());
        (is_free && self.is_whole(cx)).then(|| self.leader().configuration())
    }

    pub(crate) fn start_reconfiguration(
        &mut self,
        transferee: NodeId,
        reason: Reason,
        cx: &mut Context,
    ) {
        match self.must_mend_first(cx) {
            true => self.start(cx.me.node, Reason::Repaired, None, cx),
            false => self.start(transferee, reason, None, cx),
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

    /// Gives it this node's copyset for followers, if it has been led here ever since `since`.
    pub(crate) fn join_copyset(&mut self, since: Instant, cx: &mut Context) {
        let has_stayed = self.leading.as_ref().is_some_and(|leading| leading.since <= since);
        let Some(current) = self.configuration_if_movable(cx).filter(|_| has_stayed) else {
            return;
        };
        let Some(copyset) = self.configure(cx.me.node, Some(Tidying::Copyset), cx) else { return };
        if !copyset.members().iter().all(|member| current.members().contains(member))
            && self
                .with_state(cx, |state, _| Ok(state.snapshot_bytes()))
                .is_some_and(|it| it <= MAX_COPYSET_MOVE_BYTES)
        {
            self.start(cx.me.node, Reason::Balanced, Some(Tidying::Copyset), cx);
        }
    }

    fn configure(
        &self,
        transferee: NodeId,
        tidying: Option<Tidying>,
        cx: &Context,
    ) -> Option<Configuration> {
        let placer = self.placer(cx).ok()?;
        // Any other change would have the repair wait for more nodes, and start again whenever one
        // of them falters.
        let mended = (transferee == cx.me.node).then(|| placer.mend()).flatten();
        match tidying {
            _ if mended.is_some() => mended,
            None => placer.configure(transferee),
            Some(Tidying::Swap(swap)) => Some(swap.apply(placer.configure(transferee)?, cx)),
            Some(Tidying::Copyset) => placer.by_copysets().configure(transferee),
        }
    }

    fn start(
        &mut self,
        transferee: NodeId,
        reason: Reason,
        tidying: Option<Tidying>,
        cx: &mut Context,
    ) {
        let Some(configuration) = self.configure(transferee, tidying, cx) else { return };
        let megabytes =
            self.with_state(cx, |state, _| Ok(state.snapshot_bytes() >> 20)).unwrap_or(0);
        let deadline = cx.now() + CATCH_UP_WITHIN + Duration::from_secs(megabytes);
        self.set_reconfiguration(transferee, reason, configuration, deadline, cx);
        self.leading().reconfiguration.as_mut().expect("just set").tidying = tidying;
        self.catch_up_learners(cx);
    }

    pub(super) fn placer<'a>(&'a self, cx: &'a Context) -> Result<Placer<'a>, Failure> {
        Placer::new(cx, self.id(), self.descriptor().keyspace, Some(self.leader().configuration()))
    }

    /// Counts a request, and follows the requests if they have gone elsewhere.
    pub(super) fn note_request(&mut self, origin: NodeId, cx: &mut Context) {
        let Some(site) = cx.site_of(origin).filter(|_| cx.settings.follow) else { return };
        let leading = self.leading();
        let Some(better) = leading.demand.record(site, cx) else { return };
        if leading.is_informed
            && leading.reconfiguration.is_none()
            && leading.pinned.is_none()
            && !leading.is_system
        {
            let transferee = self.placer(cx).and_then(|placer| placer.transferee_at(better));
            // A node that lost its partitions for being slow would only lose them again.
            let is_fit = |it: &NodeId| !is_full(*it, cx) && !cx.peers.is_overloaded(*it, cx.now());
            if let Some(transferee) = transferee.ok().filter(is_fit) {
                self.start_reconfiguration(transferee, Reason::Followed, cx);
            }
        }
    }

    /// Whether a client or an election waits for the snapshots that are being made.
    pub(super) fn is_snapshot_awaited(&self) -> bool {
        let Some(leading) = &self.leading else { return true };
        leading
            .reconfiguration
            .as_ref()
            .is_some_and(|it| matches!(it.reason, Reason::Asked | Reason::Followed))
    }

    /// Turns away those who asked for another site, and cancels the reconfiguration unless it leads
    /// to `site` anyway or replaces a lost disk.
    pub(super) fn overtake_reconfiguration(&mut self, site: SiteId, cx: &mut Context) {
        let Some(reconfiguration) = &self.leading().reconfiguration else { return };
        let (transferee, asked_for) = (reconfiguration.transferee, reconfiguration.asked_for);
        let failure = Failure::Overtaken(cx.catalog.topology.site(site).name.clone());
        if asked_for != Some(site) {
            self.reject_waiters(&failure, cx);
        }
        if cx.site_of(transferee) != Some(site) && !(transferee == cx.me.node && self.can_mend(cx))
        {
            self.cancel_reconfiguration(&failure, cx);
        }
    }

    /// Those who asked for it go on to the transferee, or start again, ahead of any who came later.
    pub(super) fn end_reconfiguration(&mut self, cx: &mut Context) -> Option<Box<Reconfiguration>> {
        let leading = self.leading.as_mut()?;
        let mut reconfiguration = leading.reconfiguration.take()?;
        cx.background_reconfigurations -= u32::from(reconfiguration.is_background);
        leading.controls.splice(..0, reconfiguration.waiters.drain(..));
        Some(reconfiguration)
    }

    pub(super) fn declare_if_caught_up(&mut self, cx: &mut Context) {
        let leader = self.replica.leader().expect("it leads");
        let Some(reconfiguration) =
            self.leading.as_ref().and_then(|leading| leading.reconfiguration.as_ref())
        else {
            return;
        };
        // Waiting for the floor keeps a partition at two live intents, however fast it is moved.
        if leader.is_declaring()
            || !self.has_settled(cx)
            || self.would_escape_fence(reconfiguration.transferee, cx)
        {
            return;
        }
        let is_caught_up =
            |member| leader.holds(member, reconfiguration.target) && cx.peers.is_up(member);
        // An intent blocks elections if its nodes vanish, so each must have answered or be known
        // as a silent minority.
        let current = leader.configuration();
        let waits_for_all = reconfiguration.waits_for_all(current, cx);
        let is_decided = |member: &Member| {
            let must_be_caught_up =
                waits_for_all && reconfiguration.configuration.holds_data(*member);
            // One that has answered with another disk is mended when the
            // reconfiguration is next looked at.
            cx.peers.reach(*member) != Reach::Gone
                && !cx.peers.is_undecided(member.node)
                && (!must_be_caught_up || is_caught_up(*member) || !cx.peers.is_up(*member))
        };
        let transferee = cx.peers.member(reconfiguration.transferee);
        if is_caught_up(transferee)
            && reconfiguration.configuration.holds_data(transferee)
            && reconfiguration.configuration.is_replication_quorum(is_caught_up)
            && reconfiguration.configuration.members().iter().all(is_decided)
            && cx.peers.knows_disks(&reconfiguration.configuration, current.members())
        {
            self.declare(cx);
        }
    }

    pub(super) fn on_reconfiguration_timer(&mut self, cx: &mut Context) {
        let now = cx.now();
        let is_declaring = self.leader().is_declaring();
        let Some(reconfiguration) = &mut self.leading().reconfiguration else { return };
        let (transferee, reason, tidying) =
            (reconfiguration.transferee, reconfiguration.reason, reconfiguration.tidying);
        let is_late = now >= reconfiguration.deadline;
        if now < reconfiguration.recheck_at {
            let at = reconfiguration.recheck_at;
            return self.wake(at, cx);
        }
        reconfiguration.recheck_at = now + RECHECK_EVERY;
        reconfiguration.waiters.retain(|key| cx.requests.contains(*key));
        self.wake(now + RECHECK_EVERY, cx);
        let has_failed = is_late || !cx.peers.is_node_up(transferee);
        if is_declaring {
            // Starting again would undo a repair that is only slow, and be no quicker itself.
            let reconfiguration = self
                .leading
                .as_ref()
                .and_then(|it| it.reconfiguration.as_ref())
                .expect("checked above");
            let is_only_slow = transferee == cx.me.node
                && now < reconfiguration.deadline + REPAIR_OVERRUN
                && reconfiguration
                    .configuration
                    .is_replication_quorum(|member| cx.peers.is_up(member));
            if has_failed && !is_only_slow {
                self.rescue(cx);
            }
            return;
        }
        if transferee != cx.me.node && self.must_mend_first(cx) {
            self.end_reconfiguration(cx);
            return self.start_reconfiguration(transferee, reason, cx);
        }
        let is_wanted = transferee == cx.me.node || cx.catalog.topology.is_active(transferee);
        let configuration = self.configure(transferee, tidying, cx).filter(|_| is_wanted);
        let is_pointless = transferee == cx.me.node
            && configuration.as_ref() == Some(self.leader().configuration())
            && !self.has_abandoned_hop();
        match configuration.filter(|_| !has_failed && !is_pointless) {
            Some(configuration) => {
                self.leading().reconfiguration.as_mut().expect("checked above").configuration =
                    configuration;
                self.catch_up_learners(cx);
            }
            None => {
                let failure = Failure::NotPlaced("its nodes do not answer, or are draining".into());
                self.cancel_reconfiguration(&failure, cx);
                self.review_soon(cx);
            }
        }
    }

    /// Forgets the applied slots if `next` has new data members. They would all be sent at once,
    /// whereas a snapshot waits for its turn.
    pub(super) fn leave_holes_to_snapshots(&mut self, next: &Configuration) {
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
            |it: &Reconfiguration| it.configuration.is_replication_quorum(|it| cx.peers.is_up(it));
        self.leader().is_declaring()
            && self
                .leading
                .as_ref()
                .and_then(|leading| leading.reconfiguration.as_deref())
                .is_some_and(can_commit)
    }

    /// Hands off to itself at once, with the groups that are alive as the data groups. This also
    /// abandons an open hop.
    pub(super) fn rescue(&mut self, cx: &mut Context) {
        let current = self.leader().configuration();
        let regrouped = regroup(current, |member| cx.peers.is_up(member), cx);
        let configuration = regrouped.unwrap_or_else(|| current.clone());
        self.leave_holes_to_snapshots(&configuration);
        self.end_reconfiguration(cx);
        self.set_reconfiguration(cx.me.node, Reason::Repaired, configuration, Instant::NEVER, cx);
        self.declare(cx);
    }

    fn set_reconfiguration(
        &mut self,
        transferee: NodeId,
        reason: Reason,
        configuration: Configuration,
        deadline: Instant,
        cx: &mut Context,
    ) {
        // A node that is stopping hands off to members, with no snapshot, and has no time to lose.
        let is_background = !matches!(reason, Reason::Asked | Reason::Followed)
            && deadline != Instant::NEVER
            && cx.phase != Phase::Leaving;
        cx.background_reconfigurations += u32::from(is_background);
        let (target, recheck_at) =
            (self.replica.acceptor().log().commit(), cx.now() + RECHECK_EVERY);
        let waiters = Vec::new();
        let reconfiguration = Reconfiguration {
            reason,
            transferee,
            configuration,
            tidying: None,
            target,
            waiters,
            asked_for: None,
            is_background,
            since: cx.now(),
            recheck_at,
            deadline,
        };
        assert!(
            self.leading().reconfiguration.replace(Box::new(reconfiguration)).is_none(),
            "one reconfiguration at a time"
        );
        self.wake(recheck_at, cx);
    }

    fn reject_waiters(&mut self, failure: &Failure, cx: &mut Context) {
        let waiters = self
            .leading()
            .reconfiguration
            .as_mut()
            .map(|reconfiguration| std::mem::take(&mut reconfiguration.waiters));
        waiters.into_iter().flatten().for_each(|key| cx.answer(key, Err(failure.clone())));
    }

    fn cancel_reconfiguration(&mut self, failure: &Failure, cx: &mut Context) {
        self.reject_waiters(failure, cx);
        self.end_reconfiguration(cx);
        self.replica.catch_up_learners(&[], &mut cx.outbox);
        self.cancel_unwanted_snapshots();
    }

    fn catch_up_learners(&mut self, cx: &mut Context) {
        let configuration = &self
            .leading
            .as_ref()
            .and_then(|it| it.reconfiguration.as_ref())
            .expect("a reconfiguration is under way")
            .configuration;
        for member in configuration.members() {
            let is_awaited =
                configuration.holds_data(*member) || cx.peers.is_undecided(member.node);
            cx.peers.watch(member.node, if is_awaited { Pace::Fast } else { Pace::Slow }, cx.now());
        }
        let mut members = configuration.data_members().to_vec();
        // Until the floor has risen, the present members' snapshots need all the
        // bandwidth there is.
        let has_settled = self.has_settled(cx);
        members.retain(|member| has_settled && cx.peers.is_up(*member));
        self.replica.catch_up_learners(&members, &mut cx.outbox);
        self.cancel_unwanted_snapshots();
        self.take_output(cx);
        self.flush_soon(cx);
    }

    fn declare(&mut self, cx: &mut Context) {
        let members = self.leader().configuration().members();
        let (round_trip, margin) = (cx.peers.furthest(members), cx.timeout_margin(members));
        let reconfiguration =
            self.leading().reconfiguration.as_mut().expect("a reconfiguration is under way");
        reconfiguration.deadline = cx.now() + DECLARE_WITHIN + margin * 2 + round_trip * 4;
        let (transferee, configuration) =
            (cx.peers.member(reconfiguration.transferee), reconfiguration.configuration.clone());
        self.replica.declare(transferee, configuration, &mut cx.outbox);
        self.take_output(cx);
        self.flush_soon(cx);
    }
}
