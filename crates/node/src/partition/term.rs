//! A stretch of leadership: how it begins and ends, and what the leader keeps an eye on.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_paxos::{Accept, Ballot, Leader, Origin, Reach, ReadRound, Slot};
use edgeward_topology::{NodeId, SiteId};
use thin_vec::ThinVec;

use super::generation::Tenure;
use super::moves::Plan;
use super::pending_results::PendingResults;
use super::{Partition, Purpose};
use crate::context::{Chore, Context, JobKey, Places};
use crate::frame::{Baton, Pace, Parcel};
use crate::placement::Demand;
use crate::report::SETTLING_GRACE;
use crate::time::ms;
use crate::{Census, Event, Instant, Reason, SYSTEM_KEYSPACE};

/// Unanswered messages are repeated after this, plus two round trips, and less often as it goes on.
const RESEND_AFTER: Duration = ms(60);
/// After an election or a repair the directory's hint is still of use, and the node is busy.
const PUBLISH_AFTER: Duration = ms(2000);
const PUBLISH_AGAIN_AFTER: Duration = ms(5000);

/// What a leader keeps besides the protocol's own state. It outlasts handoffs to itself.
pub(super) struct Term {
    pub(super) since: Instant,
    ballot_since: Instant,
    /// When members that are up must hold what this ballot inherited, or be reported as missing.
    filled_by: Instant,
    pub(super) writes: VecDeque<(Slot, JobKey)>,
    pub(super) pending_results: PendingResults,
    pub(super) reads: VecDeque<(ReadRound, JobKey)>,
    /// Moves, pins and the like, which take their turn.
    pub(super) controls: ThinVec<JobKey>,
    /// Each with the time at which it is answered even if nothing has changed.
    pub(super) watchers: ThinVec<(Instant, JobKey)>,
    pub(super) plan: Option<Box<Plan>>,
    pub(super) demand: Demand,
    pub(super) tenure: Tenure,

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
    pub(super) in_repair_lines: Places,
    resend_at: Instant,
    /// Since when a storm has put that off.
    held_since: Instant,
    /// How many resends in a row have seen nothing committed.
    resends: u8,
    publish_at: Instant,
    /// Whether the other zones are yet to hear that the partition has come to this one.
    is_unannounced: bool,
}

impl Term {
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
            plan: None,
            demand: Demand::new(now),
            tenure: Tenure::default(),
            arrival: None,
            is_informed: false,
            pinned: None,
            is_system,
            has_news: false,
            gave_large_answer: false,
            own_command: Slot(0),
            expiry_ms: u64::MAX,
            stuck_since: Instant::NEVER,
            in_repair_lines: Places::default(),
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
        if let Some(term) =
            self.term.as_mut().filter(|_| ballot == self.replica.acceptor().promised())
        {
            term.publish_at = Instant::NEVER;
        }
    }

    pub(super) fn term(&mut self) -> &mut Term {
        self.term.as_mut().expect("it leads")
    }

    pub(super) fn leader(&self) -> &Leader {
        self.replica.leader().expect("it leads")
    }

    pub(super) fn begin_term(&mut self, origin: &Origin, cx: &mut Context) {
        let (partition, ballot, now) = (self.id(), self.leader().ballot(), cx.now());
        let before = self.claim.map(|claim| claim.member.node);
        let (baton, parked) = self.end_vigil();
        cx.jobs.unrouted.extend(parked);
        let own_reason = self.end_plan(cx).map(|plan| plan.reason);
        let is_new = self.term.is_none();
        if is_new {
            self.term = Some(Box::new(Term::new(now, self.charter().keyspace == SYSTEM_KEYSPACE)));
            cx.terms += 1;
        }
        let led = Some((ballot.generation, self.leader().configuration().clone()));
        let has_past = self.leader().inherited() > Slot(0);
        let is_intact =
            self.intents().live().flat_map(|it| it.members()).all(|it| cx.peers.is_up(*it));
        let term = self.term.as_mut().expect("just made");
        term.filled_by = if is_intact { now + SETTLING_GRACE } else { now };
        term.tenure.led = led;
        term.tenure.is_confirmed |= has_past || term.is_system;
        // Rounds of confirmation are numbered afresh in each ballot.
        cx.jobs.unrouted.extend(term.reads.drain(..).map(|(_, job)| job));
        (term.ballot_since, term.resends, term.publish_at) = (now, 0, Instant::NEVER);
        match origin {
            Origin::Elected { asked, voters } => {
                // Whoever led an earlier generation was not this leader's predecessor.
                let before = before.filter(|_| ballot.generation == 0 || ballot.round > 1);
                let first = before.is_none() && ballot.round == 1;
                let mut nodes = voters.iter().map(|voter| voter.node);
                term.tenure.far_voter = nodes.find(|node| cx.zone_of(*node) != Some(cx.zone));
                term.arrival = before.map(|from| (from, Reason::Elected));
                let mut zones: Vec<_> = voters.iter().map(|voter| cx.zone_of(voter.node)).collect();
                zones.sort_unstable();
                zones.dedup();
                // A question and a Prepare to each of the others, and their answers.
                let (zones, messages) = (zones.len() as u32, 4 * (asked - 1));
                cx.report(Event::Elected { partition, ballot, first, zones, messages });
            }
            Origin::Heir { from } => {
                let reason = baton.as_ref().map(|baton| baton.reason).or(own_reason);
                let (from, reason) = (from.node, reason.unwrap_or(Reason::Repaired));
                if from != cx.me.node {
                    term.arrival = Some((from, reason));
                    if matches!(reason, Reason::Asked | Reason::Followed | Reason::Balanced) {
                        cx.note_stray(self.index);
                    }
                    term.demand
                        .set_drawn_from(cx.site_of(from).filter(|_| reason == Reason::Followed));
                }
                cx.report(Event::TookOver { partition, ballot, from, reason });
            }
        }
        if let Some((from, reason)) = term.arrival.filter(|_| !term.is_system && is_new)
            && from != cx.me.node
        {
            cx.report(Event::Arrived { address: self.charter().address(), from, reason });
        }
        let is_new_to_zone = is_new && before.is_none_or(|before| !cx.is_near(before));
        self.term().is_unannounced |= is_new_to_zone;
        // With a floor here, its successor would need no vote from behind the fence, and so would
        // not know that it is in doubt.
        if !self.wants_floor(cx) || self.is_fenced_from_afar(cx) {
            self.replica.stop_collecting();
        }
        self.set_claim(cx.me, ballot, cx);
        self.watch_members(cx);
        self.register(|_| true, cx);
        self.flush_soon(cx);
    }

    /// Hands every job back to the router. The writes among them may still be committed by the
    /// next leader, and their request IDs make that harmless.
    pub(super) fn end_term(&mut self, cx: &mut Context) {
        self.end_plan(cx);
        let Some(term) = self.term.take() else { return };
        self.bid_farewell(&term.tenure, cx);
        cx.terms -= 1;
        cx.reserved_result_bytes -= term.pending_results.reserved();
        cx.census_is_stale = true;
        cx.jobs.unrouted.extend(term.writes.iter().map(|(_, job)| job));
        cx.jobs.unrouted.extend(term.reads.iter().map(|(_, job)| job));
        cx.jobs.unrouted.extend(term.watchers.iter().map(|(_, job)| job));
        cx.jobs.unrouted.extend(term.controls);
        cx.jobs.unrouted.extend(term.tenure.held);
    }

    pub(super) fn resign(&mut self, cx: &mut Context) {
        self.replica.resign();
        self.end_term(cx);
        self.wake(cx.now(), cx);
    }

    /// Does whatever a commit or a vote has made possible.
    pub(super) fn advance_term(&mut self, cx: &mut Context) {
        self.answer_reads(cx);
        if self.is_unconfirmed() {
            self.tend_tenure(cx);
        }
        let may_record_arrival = self.term().arrival.is_some() && !self.may_put_off_arrival();
        let term = self.term();
        if !term.is_informed || !term.controls.is_empty() || may_record_arrival {
            self.run_controls(cx);
        }
        if self.term.as_ref().is_some_and(|term| term.plan.is_some()) {
            self.declare_if_warm(cx);
        }
    }

    /// Recording an arrival takes a commit, which after an election waits for the collection.
    /// That waits for the copies, so a storm's commits are spread out as those are.
    pub(super) fn may_put_off_arrival(&self) -> bool {
        let is_unawaited = |term: &Term| {
            term.controls.is_empty() && matches!(term.arrival, Some((_, Reason::Elected)))
        };
        self.term.as_deref().is_some_and(is_unawaited)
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
        let term = self.term();
        let was_handed = term.since == term.ballot_since && ballot.hop > 0;
        cx.report(Event::Collected { partition, after: cx.now() - term.ballot_since });
        if std::mem::take(&mut self.term().is_unannounced) {
            self.announce(cx);
        }
        // Every node can work out where the system's partitions began.
        if self.has_moved() || !self.term().is_system {
            self.term().publish_at =
                cx.now() + if was_handed { Duration::ZERO } else { PUBLISH_AFTER };
        }
        self.wake(cx.now(), cx);
        self.review_soon(cx);
    }

    /// Sets the timer for a resend, after something was sent.
    pub(super) fn expect_answers(&mut self, cx: &mut Context) {
        if self.term.as_ref().is_some_and(|term| term.resend_at == Instant::NEVER) {
            let members = self.leader().configuration().data_members();
            let wait = RESEND_AFTER + cx.slack(members) + cx.peers.furthest(members) * 2;
            let term = self.term();
            term.resend_at = cx.now() + wait * (1 << term.resends.min(4));
            let at = term.resend_at;
            self.wake(at, cx);
        }
    }

    pub(super) fn tend_term(&mut self, cx: &mut Context) {
        let now = cx.now();
        if self.term.as_ref().is_some_and(|term| term.resend_at <= now) {
            let (since, term) = (self.term().resend_at, self.term());
            term.held_since = term.held_since.min(since);
            match cx.storm.holds_until(term.held_since) {
                until if now < until => term.resend_at = until,
                _ => self.resend(cx),
            }
        }
        if self.term.as_ref().is_some_and(|term| term.publish_at <= now) {
            self.term().publish_at = now + PUBLISH_AGAIN_AFTER;
            // The tenure decides when a creation is confirmed.
            if !self.is_unconfirmed() {
                cx.chores.push_back((Chore::Publish, self.index));
            }
        }
        if self.is_leading() {
            self.tend_tenure(cx);
            self.tend_watchers(cx);
            self.tend_expiry(cx);
            self.tend_plan(cx);
        }
        if self.term.as_ref().is_some_and(|term| term.stuck_since != Instant::NEVER) {
            self.review(cx);
        }
        if let Some(term) = &self.term {
            self.wake(term.resend_at.min(term.publish_at), cx);
        }
    }

    pub(super) fn survey_term(&mut self, purpose: &Purpose, census: &mut Census, cx: &mut Context) {
        let intents = self.intents().live().count() as u64;
        census.live_intents += intents;
        census.live_intents_max = census.live_intents_max.max(intents);
        if !self.is_whole(cx) {
            let are_up =
                self.leader().configuration().members().iter().all(|it| cx.peers.is_up(*it));
            census.short_of_replicas += u64::from(!are_up || cx.now() >= self.term().filled_by);
            // No event says that a member has been filled, or that its time is up.
            cx.census_is_stale |= are_up;
        }
        if self.term().is_system {
            census.leading_system += 1;
            // Its entry may be an old one that arrived late, and name nodes that are being removed.
            if purpose.register_all && self.leader().has_collected() && self.has_moved() {
                self.term().publish_at = cx.now();
                self.wake(cx.now(), cx);
            }
        } else {
            census.note_rate(self.term().demand.rate(cx.now()), || self.charter().address());
        }
        self.watch_members(cx);
        self.tend_tenure(cx);
        if purpose.register_all || !purpose.register_with.is_empty() {
            self.register(|node| purpose.register_all || purpose.register_with.contains(&node), cx);
        }
        if self.is_waiting(cx) {
            self.expect_answers(cx);
        }
        self.hasten_copies(cx);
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
        if self.term.as_mut().is_some_and(|term| std::mem::take(&mut term.has_news)) {
            self.replica.begin_read(&cx.outbox);
            self.flush_soon(cx);
        }
    }

    pub(super) fn shrink_term(&mut self, cx: &mut Context) {
        if let Some(term) = &mut self.term {
            term.tenure.led.iter_mut().for_each(|(_, configuration)| cx.share(configuration));
            term.writes.shrink_to_fit();
            term.reads.shrink_to_fit();
            term.controls.shrink_to_fit();
            term.watchers.shrink_to_fit();
        }
    }

    pub(super) fn pass_baton(&mut self, heir: NodeId, cx: &mut Context) {
        let term = self.term();
        let reason = term.plan.as_ref().map_or(Reason::Repaired, |plan| plan.reason);
        let baton = Box::new(Baton { reason });
        cx.send(heir, Parcel::Baton(self.id(), baton));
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
        (self.term().resend_at, self.term().held_since) = (Instant::NEVER, Instant::NEVER);
        if !self.is_waiting(cx) {
            return self.term().note_progress();
        }
        let reach = |member| -> Reach { cx.peers.reach(member) };
        self.replica.resend(&reach, &mut cx.outbox);
        self.term().resends = self.term().resends.saturating_add(1);
        self.absorb(cx);
        self.expect_answers(cx);
    }
}
