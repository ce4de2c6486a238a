//! A stretch of leadership: how it begins and ends, and what the leader keeps an eye on.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_paxos::{Accept, Ballot, Leader, Origin, Reach, ReadRound, Slot};
use edgeward_topology::{NodeId, SiteId};
use thin_vec::ThinVec;

use super::generation::Generation;
use super::moves::Reconfiguration;
use super::pending_results::PendingResults;
use super::{Partition, Purpose};
use crate::context::{Context, DirectoryTask, RequestKey};
use crate::frame::{Pace, PeerMessage, TransferReason};
use crate::placement::Demand;
use crate::report::SETTLING_GRACE;
use crate::time::ms;
use crate::{Event, Instant, Reason, SYSTEM_KEYSPACE, Stats};

/// Unanswered messages are repeated after this, plus two round trips, and less often as it goes on.
const RESEND_AFTER: Duration = ms(60);
/// After an election or a repair the directory's hint is still of use, and the node is busy.
const PUBLISH_AFTER: Duration = ms(2000);
const PUBLISH_AGAIN_AFTER: Duration = ms(5000);

/// What a leader keeps besides the protocol's own state. It outlasts handoffs to itself.
pub(super) struct Leading {
    pub(super) since: Instant,
    ballot_since: Instant,
    /// When members that are up must hold what this ballot inherited, or be reported as missing.
    filled_by: Instant,
    pub(super) writes: VecDeque<(Slot, RequestKey)>,
    pub(super) pending_results: PendingResults,
    pub(super) reads: VecDeque<(ReadRound, RequestKey)>,
    /// Moves, pins and the like, which take their turn.
    pub(super) controls: ThinVec<RequestKey>,
    /// Each with the time at which it is answered even if nothing has changed.
    pub(super) watchers: ThinVec<(Instant, RequestKey)>,
    pub(super) reconfiguration: Option<Box<Reconfiguration>>,
    pub(super) demand: Demand,
    pub(super) generation: Generation,

    /// How it came to lead, until that is written in the partition's note.
    pub(super) arrival: Option<(NodeId, Reason)>,
    /// Whether it has looked at the state since it became current.
    pub(super) is_informed: bool,
    pub(super) pinned: Option<SiteId>,
    pub(super) is_system: bool,
    /// Whether it has committed something since it last sent a round of confirmation.
    pub(super) has_news: bool,
    /// Whether its last answer to a read or a watcher was large.
    pub(super) gave_large_answer: bool,
    /// The last of its own commands, which must be applied before it makes up another.
    pub(super) own_command: Slot,
    /// When something in the state expires, by the agreed clock.
    pub(super) expiry_ms: u64,

    /// Since when it has had no way to commit.
    pub(super) stuck_since: Instant,
    resend_at: Instant,
    /// Since when a storm has put that off.
    held_since: Instant,
    /// How many resends in a row have seen nothing committed.
    resends: u8,
    publish_at: Instant,
    /// Whether the other zones are yet to hear that the partition has come to this one.
    is_unannounced: bool,
}

impl Leading {
    fn new(now: Instant, is_system: bool) -> Self {
        Self {
            since: now,
            ballot_since: now,
            filled_by: now,
            writes: VecDeque::new(),
            pending_results: PendingResults::default(),
            reads: VecDeque::new(),
            controls: ThinVec::new(),
            watchers: ThinVec::new(),
            reconfiguration: None,
            demand: Demand::new(now),
            generation: Generation::default(),
            arrival: None,
            is_informed: false,
            pinned: None,
            is_system,
            has_news: false,
            gave_large_answer: false,
            own_command: Slot(0),
            expiry_ms: u64::MAX,
            stuck_since: Instant::NEVER,
            resend_at: Instant::NEVER,
            held_since: Instant::NEVER,
            resends: 0,
            publish_at: Instant::NEVER,
            is_unannounced: false,
        }
    }

    pub(super) fn note_progress(&mut self) {
        self.resends = 0;
    }
}

impl Partition {
    pub(crate) fn note_published(&mut self, ballot: Ballot) {
        if let Some(leading) =
            self.leading.as_mut().filter(|_| ballot == self.replica.acceptor().promised())
        {
            leading.publish_at = Instant::NEVER;
        }
    }

    pub(super) fn leading(&mut self) -> &mut Leading {
        self.leading.as_mut().expect("it leads")
    }

    pub(super) fn leader(&self) -> &Leader {
        self.replica.leader().expect("it leads")
    }

    pub(super) fn begin_leading(&mut self, origin: &Origin, cx: &mut Context) {
        let (partition, ballot, now) = (self.id(), self.leader().ballot(), cx.now());
        let before = self.known_leader.map(|known| known.member.node);
        let (transfer_reason, parked) = self.end_election();
        cx.requests.unrouted.extend(parked);
        let own_reason = self.end_reconfiguration(cx).map(|reconfiguration| reconfiguration.reason);
        let is_new = self.leading.is_none();
        if is_new {
            self.leading =
                Some(Box::new(Leading::new(now, self.descriptor().keyspace == SYSTEM_KEYSPACE)));
            cx.partitions_led += 1;
        }
        let led = Some((ballot.generation, self.leader().configuration().clone()));
        let has_past = self.leader().inherited() > Slot(0);
        let is_intact =
            self.intents().live().flat_map(|it| it.members()).all(|it| cx.peers.is_up(*it));
        let leading = self.leading.as_mut().expect("just made");
        leading.filled_by = if is_intact { now + SETTLING_GRACE } else { now };
        leading.generation.led = led;
        leading.generation.is_confirmed |= has_past || leading.is_system;
        // Rounds of confirmation are numbered afresh in each ballot.
        cx.requests.unrouted.extend(leading.reads.drain(..).map(|(_, key)| key));
        (leading.ballot_since, leading.resends, leading.publish_at) = (now, 0, Instant::NEVER);
        match origin {
            Origin::Elected { asked, voters } => {
                // Whoever led an earlier generation was not this leader's predecessor.
                let before = before.filter(|_| ballot.generation == 0 || ballot.round > 1);
                let first = before.is_none() && ballot.round == 1;
                let mut nodes = voters.iter().map(|voter| voter.node);
                leading.generation.far_voter =
                    nodes.find(|node| cx.zone_of(*node) != Some(cx.zone));
                leading.arrival = before.map(|from| (from, Reason::Elected));
                let mut zones: Vec<_> = voters.iter().map(|voter| cx.zone_of(voter.node)).collect();
                zones.sort_unstable();
                zones.dedup();
                // A question and a Prepare to each of the others, and their answers.
                let (zones, messages) = (zones.len() as u32, 4 * (asked - 1));
                cx.report(Event::Elected { partition, ballot, first, zones, messages });
            }
            Origin::Transferee { from } => {
                let reason = transfer_reason
                    .as_ref()
                    .map(|transfer_reason| transfer_reason.reason)
                    .or(own_reason);
                let (from, reason) = (from.node, reason.unwrap_or(Reason::Repaired));
                if from != cx.me.node {
                    leading.arrival = Some((from, reason));
                    if matches!(reason, Reason::Asked | Reason::Followed | Reason::Balanced) {
                        cx.note_off_copyset(self.index);
                    }
                    leading
                        .demand
                        .set_drawn_from(cx.site_of(from).filter(|_| reason == Reason::Followed));
                }
                cx.report(Event::TookOver { partition, ballot, from, reason });
            }
        }
        if let Some((from, reason)) = leading.arrival.filter(|_| !leading.is_system && is_new)
            && from != cx.me.node
        {
            cx.report(Event::Arrived { address: self.descriptor().address(), from, reason });
        }
        let is_new_to_zone = is_new && before.is_none_or(|before| !cx.is_near(before));
        self.leading().is_unannounced |= is_new_to_zone;
        // With a floor here, its successor would need no vote from behind the fence, and so would
        // not know that it is in doubt.
        if !self.wants_floor(cx) || self.is_fenced_from_afar(cx) {
            self.replica.stop_collecting();
        }
        self.set_known_leader(cx.me, ballot, cx);
        self.watch_members(cx);
        self.register(|_| true, cx);
        self.flush_soon(cx);
    }

    /// Hands every request back to the router. The writes among them may still be committed by the
    /// next leader, and their request IDs make that harmless.
    pub(super) fn end_leading(&mut self, cx: &mut Context) {
        self.end_reconfiguration(cx);
        let Some(leading) = self.leading.take() else { return };
        self.send_deletion_notices(&leading.generation, cx);
        cx.partitions_led -= 1;
        cx.reserved_result_bytes -= leading.pending_results.reserved();
        cx.stats_are_stale = true;
        cx.requests.unrouted.extend(leading.writes.iter().map(|(_, key)| key));
        cx.requests.unrouted.extend(leading.reads.iter().map(|(_, key)| key));
        cx.requests.unrouted.extend(leading.watchers.iter().map(|(_, key)| key));
        cx.requests.unrouted.extend(leading.controls);
        cx.requests.unrouted.extend(leading.generation.held);
    }

    pub(super) fn resign(&mut self, cx: &mut Context) {
        self.replica.resign();
        self.end_leading(cx);
        self.wake(cx.now(), cx);
    }

    /// Does whatever a commit or a vote has made possible.
    pub(super) fn advance_leading(&mut self, cx: &mut Context) {
        self.answer_reads(cx);
        if self.is_unconfirmed() {
            self.on_generation_timer(cx);
        }
        let may_record_arrival = self.leading().arrival.is_some() && !self.may_put_off_arrival();
        let leading = self.leading();
        if !leading.is_informed || !leading.controls.is_empty() || may_record_arrival {
            self.run_controls(cx);
        }
        if self.leading.as_ref().is_some_and(|leading| leading.reconfiguration.is_some()) {
            self.declare_if_caught_up(cx);
        }
    }

    /// Recording an arrival takes a commit, which after an election waits for the collection. That
    /// waits for the snapshots, so a storm's commits are spread out as those are.
    pub(super) fn may_put_off_arrival(&self) -> bool {
        let is_unawaited = |leading: &Leading| {
            leading.controls.is_empty() && matches!(leading.arrival, Some((_, Reason::Elected)))
        };
        self.leading.as_deref().is_some_and(is_unawaited)
            && !self.leader().has_collected()
            && !self.leader().has_stopped_collecting()
    }

    /// Whether `accept` only introduces a ballot, and a proposal that does that too is behind it.
    pub(crate) fn has_superseded(&self, accept: &Accept) -> bool {
        let proposal = self.replica.acceptor().log().get(accept.first);
        proposal.is_some_and(|entry| entry.ballot == accept.ballot)
    }

    pub(super) fn note_collected(&mut self, cx: &mut Context) {
        let (partition, ballot) = (self.id(), self.leader().ballot());
        let leading = self.leading();
        let was_handed = leading.since == leading.ballot_since && ballot.hop > 0;
        cx.report(Event::Collected { partition, after: cx.now() - leading.ballot_since });
        if std::mem::take(&mut self.leading().is_unannounced) {
            self.announce(cx);
        }
        // Every node can work out where the system's partitions began.
        if self.has_moved() || !self.leading().is_system {
            self.leading().publish_at =
                cx.now() + if was_handed { Duration::ZERO } else { PUBLISH_AFTER };
        }
        self.wake(cx.now(), cx);
        self.review_soon(cx);
    }

    /// Sets the timer for a resend, after something was sent.
    pub(super) fn expect_answers(&mut self, cx: &mut Context) {
        if self.leading.as_ref().is_some_and(|leading| leading.resend_at == Instant::NEVER) {
            let members = self.leader().configuration().data_members();
            let wait = RESEND_AFTER + cx.timeout_margin(members) + cx.peers.furthest(members) * 2;
            let leading = self.leading();
            leading.resend_at = cx.now() + wait * (1 << leading.resends.min(4));
            let at = leading.resend_at;
            self.wake(at, cx);
        }
    }

    pub(super) fn on_leader_timer(&mut self, cx: &mut Context) {
        let now = cx.now();
        if self.leading.as_ref().is_some_and(|leading| leading.resend_at <= now) {
            let (since, leading) = (self.leading().resend_at, self.leading());
            leading.held_since = leading.held_since.min(since);
            match cx.storm.holds_until(leading.held_since) {
                until if now < until => leading.resend_at = until,
                _ => self.resend(cx),
            }
        }
        if self.leading.as_ref().is_some_and(|leading| leading.publish_at <= now) {
            self.leading().publish_at = now + PUBLISH_AGAIN_AFTER;
            // The generation's own timer decides when a creation is confirmed.
            if !self.is_unconfirmed() {
                cx.directory_tasks.push_back((DirectoryTask::Publish, self.index));
            }
        }
        if self.is_leading() {
            self.on_generation_timer(cx);
            self.on_watch_timer(cx);
            self.on_expiry_timer(cx);
            self.on_reconfiguration_timer(cx);
        }
        if self.leading.as_ref().is_some_and(|leading| leading.stuck_since != Instant::NEVER) {
            self.review(cx);
        }
        if let Some(leading) = &self.leading {
            self.wake(leading.resend_at.min(leading.publish_at), cx);
        }
    }

    pub(super) fn survey_leading(
        &mut self,
        purpose: &Purpose,
        stats: &mut Stats,
        cx: &mut Context,
    ) {
        let intents = self.intents().live().count() as u64;
        stats.live_intents += intents;
        stats.live_intents_max = stats.live_intents_max.max(intents);
        if !self.is_whole(cx) {
            let are_up =
                self.leader().configuration().members().iter().all(|it| cx.peers.is_up(*it));
            stats.short_of_replicas += u64::from(!are_up || cx.now() >= self.leading().filled_by);
            // No event says that a member has been filled, or that its time is up.
            cx.stats_are_stale |= are_up;
        }
        if self.leading().is_system {
            stats.leading_system += 1;
            // Its entry may be an old one that arrived late, and name nodes that are being removed.
            if purpose.register_all && self.leader().has_collected() && self.has_moved() {
                self.leading().publish_at = cx.now();
                self.wake(cx.now(), cx);
            }
        } else {
            stats.note_rate(self.leading().demand.rate(cx.now()), || self.descriptor().address());
        }
        self.watch_members(cx);
        self.on_generation_timer(cx);
        if purpose.register_all || !purpose.register_with.is_empty() {
            self.register(|node| purpose.register_all || purpose.register_with.contains(&node), cx);
        }
        if self.is_waiting(cx) {
            self.expect_answers(cx);
        }
        self.hasten_snapshots(cx);
        self.review(cx);
    }

    /// Whether every member is up, and each that holds data has all that was inherited.
    pub(super) fn is_whole(&self, cx: &Context) -> bool {
        let (leader, configuration) = (self.leader(), self.leader().configuration());
        configuration.members().iter().all(|member| cx.peers.is_up(*member))
            && configuration.data_members().iter().all(|it| leader.holds(*it, leader.inherited()))
    }

    /// Followers learn of a commit from the next message. If none came, each would keep the last
    /// write of every quiet partition in memory, where no eviction reaches it.
    pub(super) fn announce_commit(&mut self, cx: &mut Context) {
        if self.leading.as_mut().is_some_and(|leading| std::mem::take(&mut leading.has_news)) {
            self.replica.begin_read(&cx.outbox);
            self.flush_soon(cx);
        }
    }

    pub(super) fn shrink_leading(&mut self, cx: &mut Context) {
        if let Some(leading) = &mut self.leading {
            leading
                .generation
                .led
                .iter_mut()
                .for_each(|(_, configuration)| cx.share(configuration));
            leading.writes.shrink_to_fit();
            leading.reads.shrink_to_fit();
            leading.controls.shrink_to_fit();
            leading.watchers.shrink_to_fit();
        }
    }

    pub(super) fn send_transfer_reason(&mut self, transferee: NodeId, cx: &mut Context) {
        let leading = self.leading();
        let reason = leading
            .reconfiguration
            .as_ref()
            .map_or(Reason::Repaired, |reconfiguration| reconfiguration.reason);
        let transfer_reason = Box::new(TransferReason { reason });
        cx.send(transferee, PeerMessage::TransferReason(self.id(), transfer_reason));
    }

    /// Whether this is not the first leader in its first configuration.
    fn has_moved(&self) -> bool {
        let ballot = self.leader().ballot();
        (ballot.round, ballot.hop) != (1, 0)
    }

    fn watch_members(&self, cx: &mut Context) {
        let (leader, now) = (self.leader(), cx.now());
        for member in leader.configuration().data_members() {
            cx.peers.watch(member.node, Pace::Fast, now);
        }
        let others = self.intents().live().flat_map(|live| live.members().iter().copied());
        for member in others.chain(leader.untold(self.replica.acceptor())) {
            cx.peers.watch(member.node, Pace::Slow, now);
        }
    }

    fn is_waiting(&self, cx: &Context) -> bool {
        self.leader().is_waiting(self.replica.acceptor(), &|member| cx.peers.reach(member))
    }

    fn resend(&mut self, cx: &mut Context) {
        (self.leading().resend_at, self.leading().held_since) = (Instant::NEVER, Instant::NEVER);
        if !self.is_waiting(cx) {
            return self.leading().note_progress();
        }
        let reach = |member| -> Reach { cx.peers.reach(member) };
        self.replica.resend(&reach, &mut cx.outbox);
        self.leading().resends = self.leading().resends.saturating_add(1);
        self.drain_outbox(cx);
        self.expect_answers(cx);
    }
}
