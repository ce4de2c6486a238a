//! Decides where and when each call is sent, sent again, or given up, as `docs/reference/sdk-behaviour.md`
//! specifies. It does no I/O, reads no clock and draws its random numbers from a seed: inputs are
//! `start`, `handle_*` and `tick`, and outputs are `poll_*` and `take_*`.

mod budget;
mod calls;
#[cfg(test)]
mod cases;
mod destinations;
mod keepalive;
mod leaders;
mod links;
mod mistake;
mod outbox;
mod pending;
mod seat;
mod stream;
#[cfg(test)]
mod tests;
mod ticks;
mod tracer;
#[cfg(test)]
mod world;

use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_api::{Error, Fate, Reason, Reply, ReplyBatch, Topology, reply};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::budget::{Budget, Need};
use self::calls::{CallId, Calls};
use self::destinations::Way;
use self::keepalive::{Heard, Stake, Suspicion};
use self::leaders::Leaders;
use self::links::Links;
pub use self::links::{LinkId, Order};
pub use self::mistake::Mistake;
use self::mistake::Planted;
pub use self::outbox::FRAME_HEADER_BYTES;
pub(crate) use self::pending::Replies;
use self::pending::{Finished, Kind, Place, no_room};
pub use self::pending::{Pending, went_unanswered};
use self::stream::{Held, Standing, Stream};
use self::ticks::Ticks;
pub use self::tracer::Trace;
pub(crate) use self::tracer::{Observer, Tracer};

/// The client's link counts as slow for this long after a message was seen to cross it slowly.
const SLOW_LINK_FOR: Duration = Duration::from_secs(2);

/// What a client has done since it connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Operations started.
    pub calls: u64,
    /// Attempts made because an earlier one failed, or its node was lost.
    pub retries: u64,
    /// Attempts made around a node that was late.
    pub hedges: u64,
    /// Attempts that a node refused as overload, and calls for which it had no room.
    pub overloads: u64,
    /// Pings sent.
    pub pings: u64,
    /// Times that a node went silent.
    pub silences: u64,
}

/// Invariant: every call has a timer that is due by its deadline.
pub struct Dispatcher {
    calls: Calls,
    links: Links,
    leaders: Leaders,
    budget: Budget,
    /// The calls that wait for any node to become usable.
    parked: VecDeque<Held>,
    ticks: Ticks,
    /// All streams share the link, so until then another copy of a call would only slow it further.
    link_slow_until: Instant,
    rng: SmallRng,
    /// Why the last connection failed, for calls that never hear from a node.
    connection_error: Error,
    /// The newest catalog version that a node has spoken of, and that node.
    newest_catalog_version: (u64, u32),
    finished: Vec<Finished>,
    stats: Stats,
    planted: Planted,
}

impl Dispatcher {
    pub fn new(
        now: Instant,
        topology: &Topology,
        site: &str,
        max_pending: usize,
        seed: u64,
    ) -> Result<Self, Error> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut links = Links::new(now, SmallRng::from_rng(&mut rng));
        links.set_topology(now, topology, site)?;
        Ok(Self {
            calls: Calls::new(now, max_pending),
            links,
            leaders: Leaders::new(),
            budget: Budget::full(now),
            parked: VecDeque::new(),
            ticks: Ticks::new(now),
            link_slow_until: now,
            rng,
            connection_error: Error::new(Reason::Unreachable, "no node is serving"),
            newest_catalog_version: (topology.catalog_version, topology.node),
            finished: Vec::new(),
            stats: Stats::default(),
            planted: Planted::default(),
        })
    }

    /// Makes it commit a mistake from now on, besides any that were planted before.
    #[cfg(feature = "mistakes")]
    pub fn plant(&mut self, mistake: Mistake) {
        self.planted.add(mistake);
    }

    /// Returns whether [`Self::tick`] is now due sooner than it last said.
    pub fn start(&mut self, now: Instant, call: Pending) -> bool {
        self.stats.calls += 1;
        if let Err(error) = self.calls.check_room().and_then(|()| call.check_size()) {
            self.finished.push(call.fail(&error));
            return false;
        }
        let is_sooner = call.kind() != Kind::Watch && self.ticks.note_busy(now);
        let id = self.calls.insert(call);
        if let Some(stream) = self.route(now, (now, id)) {
            stream.note_new_call();
        }
        is_sooner
    }

    /// Anything came from the node, even part of a batch.
    pub fn handle_heard(&mut self, now: Instant, id: LinkId, batch: Option<ReplyBatch>) {
        if !self.links.is_current(id) {
            return;
        }
        let (node, standing) = (id.node, self.links.standing(id.node));
        let (heard, receiving) = match &batch {
            Some(batch) => (if batch.pong { Heard::Pong } else { Heard::Batch }, batch.receiving),
            None => (Heard::Part, false),
        };
        let has_push = batch.iter().flat_map(|it| &it.replies).any(|it| it.more);
        if let Some(mut batch) = batch {
            self.planted.distort(&mut batch);
            self.links.on_batch(now, node).on_batch(&batch);
            if batch.catalog_version > self.newest_catalog_version.0 {
                self.newest_catalog_version = (batch.catalog_version, node);
            }
            for down in batch.down {
                self.links.stream(down).into_iter().for_each(Stream::on_said_down);
            }
            batch.replies.into_iter().for_each(|reply| self.on_reply(now, node, reply));
        }
        let Some(stream) = self.links.stream(node) else { return };
        stream.on_heard(now, heard);
        // A node answers a ping at once, so a push that is still ahead of the pong was long on its way.
        if receiving || stream.is_in_slow_message(now) || has_push && stream.is_pong_late(now) {
            self.link_slow_until = now + SLOW_LINK_FOR;
        }
        stream.send_held(now, &mut self.calls);
        if stream.standing() != standing {
            self.choose_again(now);
        }
    }

    pub(crate) fn handle_closed(&mut self, now: Instant, id: LinkId, error: Error) {
        if !self.links.is_current(id) {
            return;
        }
        let ended = self.links.close(now, id.node);
        self.links.put_off(id.node, Duration::from_millis(error.retry_after_ms.into()));
        // A batch that a node could not read says nothing about the calls that wait.
        let is_bad_batch = ended.is_some()
            && matches!(error.reason(), Reason::Malformed | Reason::RequestTooLarge);
        let error = if is_bad_batch { Error::new(Reason::Unreachable, error) } else { error };
        self.on_streams_ended(now, ended);
        if error.fate() == Fate::Refused && self.links.best_standing() > Standing::Slow {
            // Such as an expired token, which no amount of waiting mends.
            let parked = std::mem::take(&mut self.parked);
            parked.into_iter().for_each(|(_, id)| self.fail(id, &error));
        }
        self.connection_error = error;
    }

    pub(crate) fn set_topology(
        &mut self,
        now: Instant,
        topology: &Topology,
        site: &str,
    ) -> Result<(), Error> {
        let ended = self.links.set_topology(now, topology, site)?;
        self.on_streams_ended(now, ended);
        Ok(())
    }

    /// Replaces every stream, since each is bound to the token that opened it.
    pub(crate) fn reconnect(&mut self, now: Instant) {
        // A refusal of the old token says nothing of the new.
        self.connection_error = Error::new(Reason::Unreachable, "no node is serving");
        let nodes: Vec<_> = self.links.in_reach().collect();
        let ended: Vec<_> = nodes.into_iter().filter_map(|it| self.links.close(now, it)).collect();
        self.on_streams_ended(now, ended);
    }

    /// Ends the idle streams of nodes that ask to be avoided, since their address may lead to another node next time.
    /// If a seed carries the stream, that is the only way to leave a node that is cut off, too.
    pub(crate) fn redial_avoided(&mut self, now: Instant, is_detour: bool) {
        let is_useless = |it: &mut Stream| {
            it.standing() == Standing::Avoided && it.is_idle() || is_detour && it.is_cut_off()
        };
        for node in self.links.in_reach().collect::<Vec<_>>() {
            if self.links.stream(node).is_some_and(is_useless) {
                let ended = self.links.close(now, node);
                self.connection_error = all_avoided();
                self.on_streams_ended(now, ended);
            }
        }
    }

    pub(crate) fn fail_all(&mut self, error: &Error) {
        self.calls.ids().into_iter().for_each(|id| self.fail(id, error));
    }

    /// Does whatever is due, and returns when to call it next.
    pub fn tick(&mut self, now: Instant) -> Instant {
        let own_pause = self.ticks.own_pause(now);
        self.budget.on_tick(now);
        if self.planted.has(Mistake::RetryingWithoutBudget) {
            self.budget = Budget::full(now);
        }
        if self.ticks.may_run_timers(now) {
            self.calls.take_due(now).into_iter().for_each(|id| self.on_timer(now, id));
        }
        let is_lenient = now < self.link_slow_until || self.links.is_zone_starved(now);
        for node in self.links.in_reach().collect::<Vec<_>>() {
            self.check_stream(now, node, own_pause, is_lenient);
        }
        let surplus = self.links.maintain(now, own_pause);
        self.on_streams_ended(now, surplus);
        while self.parked.pop_front_if(|(_, id)| self.calls.get(*id).is_none()).is_some() {}
        if !self.parked.is_empty() {
            self.ticks.note_busy(now);
        }
        self.ticks.plan(now, self.calls.next_timer())
    }

    /// What to write to a stream. It stays pending for an abandoned one, which is being closed.
    pub fn poll_write(&mut self, now: Instant, id: LinkId, context: &Context<'_>) -> Poll<Bytes> {
        let is_current = self.links.is_current(id);
        let Some(stream) = self.links.stream(id.node).filter(|_| is_current) else {
            return Poll::Pending;
        };
        stream.send_held(now, &mut self.calls);
        stream.poll_write(context)
    }

    pub fn take_orders(&mut self) -> Vec<Order> {
        self.links.take_orders()
    }

    pub fn take_finished(&mut self) -> Vec<Finished> {
        std::mem::take(&mut self.finished)
    }

    pub(crate) fn newest_catalog_version(&self) -> (u64, u32) {
        self.newest_catalog_version
    }

    /// One of the nearest nodes that are serving. It is the `avoided` one only if there is no other.
    pub(crate) fn nearest(&mut self, avoided: Option<u32>) -> Option<u32> {
        self.links.choose(self.rng.random(), None, avoided, |_| true)
    }

    /// Whether it has no node but those that are cut off, or ask to be avoided.
    pub(crate) fn is_adrift(&self) -> bool {
        self.links.best_standing() > Standing::Slow
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.links.is_settled()
    }

    pub(crate) fn stats(&self) -> Stats {
        self.stats
    }

    /// Gives a call to the best stream, which it returns, or parks it.
    fn route(&mut self, now: Instant, held: Held) -> Option<&mut Stream> {
        let (id, call) = (held.1, &mut self.calls[held.1]);
        let hint = self.leaders.get(call.hash());
        let (way, leader) = hint.map(|it| self.links.approach(it)).unzip();
        call.set_way(way.unwrap_or(Way::Unknown));
        let (leader, call) = (leader.or(self.links.site_leader()), &self.calls[id]);
        // A few partitions can be served only on the far side of a cut.
        let cut_off = hint.map(|it| it.leader).filter(|it| call.found_no_leader_without(*it));
        let cut_off = cut_off.filter(|it| self.links.standing(*it) == Standing::CutOff);
        let best = || self.links.choose(call.hash(), leader, call.avoided_node(), |_| true);
        let Some(mut node) = cut_off.or_else(best) else {
            self.calls.set_timer(id, call.cutoff());
            self.calls[id].set_place(Place::Parked);
            self.parked.push_back(held);
            return None;
        };
        if self.links.stream(node).is_some_and(|it| it.is_stalled() && it.has_room()) {
            node = self.hedge_target(now, id, node, Need::Low).unwrap_or(node);
        }
        let stream = self.links.stream(node).expect("only open streams are chosen");
        stream.offer(now, held, &mut self.calls);
        Some(stream)
    }

    /// A node's standing has changed, so every call that waits to be sent chooses its node again.
    /// So do those that a node which is cut off may never answer.
    fn choose_again(&mut self, now: Instant) {
        for id in self.links.stranded() {
            if now < self.calls[id].cutoff() {
                self.stop_awaiting(id);
                self.retry(now, id);
            }
        }
        let mut waiting = Vec::from(std::mem::take(&mut self.parked));
        for node in self.links.in_reach().collect::<Vec<_>>() {
            let Some(stream) = self.links.stream(node) else { continue };
            waiting.extend(stream.take_movable(now, &self.calls));
        }
        waiting.retain(|(_, id)| self.calls.get(*id).is_some());
        waiting.sort_by_key(|(since, _)| *since);
        for held in waiting {
            if now < self.calls[held.1].cutoff() {
                self.route(now, held);
            } else {
                self.give_up(held.1);
            }
        }
    }

    /// A node other than `late` that can take the call at once, if the budget allows a hedge.
    fn hedge_target(&mut self, now: Instant, id: CallId, late: u32, need: Need) -> Option<u32> {
        let call = Some(&self.calls[id])
            .filter(|call| call.may_hedge(now) && now >= self.link_slow_until)?;
        let leader = self.leaders.get(call.hash()).map(|it| self.links.approach(it).1);
        let node = self.links.choose(call.hash(), leader, Some(late), Stream::is_clear)?;
        (node != late && self.budget.spend(need)).then(|| self.stats.hedges += 1)?;
        Some(node)
    }

    /// Sends a call through another node than the `late` one that has it. Returns whether it did.
    fn hedge(&mut self, now: Instant, id: CallId, late: u32, need: Need) -> bool {
        let Some(node) = self.hedge_target(now, id, late, need) else { return false };
        self.stop_awaiting(id);
        let stream = self.links.stream(node).expect("only open streams are chosen");
        stream.offer(now, (now, id), &mut self.calls);
        true
    }

    /// Makes the next attempt at a call that is resting, or lets it rest on until the budget allows.
    fn retry(&mut self, now: Instant, id: CallId) {
        let call = &self.calls[id];
        if now >= call.cutoff() {
            self.give_up(id);
        } else if call.retry_need().is_none_or(|need| self.budget.spend(need))
            || call.is_forsaken(now)
        {
            self.stats.retries += 1;
            self.calls[id].on_retry();
            self.route(now, (now, id));
        } else if self.planted.has(Mistake::FailingWithoutBudget) {
            self.give_up(id);
        } else {
            let at = (now + self.pause_for_budget()).min(self.calls[id].cutoff());
            self.calls.set_timer(id, at);
        }
    }

    fn pause_for_budget(&mut self) -> Duration {
        self.rng.random_range(budget::PAUSE)
    }

    /// Ends a call that has no time for another attempt. If no node has said why, its earlier
    /// attempts have until the deadline.
    fn give_up(&mut self, id: CallId) {
        let call = &mut self.calls[id];
        let why = match call.place() {
            Place::Held(node) => {
                self.stats.overloads += 1;
                no_room(node)
            }
            Place::Parked if self.links.best_standing() == Standing::Avoided => all_avoided(),
            _ if call.has_error() => self.connection_error.clone(),
            _ => {
                let deadline = call.deadline();
                call.set_place(Place::Resting);
                return self.calls.set_timer(id, deadline);
            }
        };
        self.fail(id, &why);
    }

    fn on_timer(&mut self, now: Instant, id: CallId) {
        let is_behind = matches!(self.calls[id].place(), Place::Sent { node, .. }
            if self.links.stream(node).is_some_and(|it| it.is_delivering(now)));
        let is_renewed = (is_behind || now < self.link_slow_until) && self.calls[id].renew(now);
        let call = &self.calls[id];
        match call.place() {
            Place::Sent { .. } if is_renewed => self.calls.set_timer(id, call.deadline()),
            Place::Held(_) | Place::Parked if is_renewed => self.calls.set_timer(id, call.cutoff()),
            Place::Held(_) => self.give_up(id),
            Place::Parked if self.links.best_standing() == Standing::Avoided => self.give_up(id),
            _ if now >= call.deadline() => self.fail(id, &call.silence(&self.connection_error)),
            Place::Parked => self.give_up(id),
            Place::Resting => self.retry(now, id),
            Place::Sent { node, .. } => {
                if !self.hedge(now, id, node, Need::Medium) {
                    self.doubt(now, node);
                    let (again, call) = (now + self.pause_for_budget(), &self.calls[id]);
                    let at = if call.may_hedge(again) { again } else { call.deadline() };
                    self.calls.set_timer(id, at);
                }
            }
        }
    }

    fn on_reply(&mut self, now: Instant, node: u32, reply: Reply) {
        let (id, attempt) = CallId::of_tag(reply.tag);
        if self.calls.get(id).is_none() {
            return;
        }
        let call = &mut self.calls[id];
        call.on_reply(now, node, attempt, &reply.trace);
        let mut response = reply.response.unwrap_or_else(|| {
            reply::Response::Error(Error::new(Reason::Unspecified, "the node's reply is empty"))
        });
        if let Some(leader) = response.leader() {
            self.leaders.set(call.answered_hash(&response), leader, reply.successor);
            self.links.note_leader(leader);
        }
        // A node doubts it only for the sake of other attempts, and those are counted here.
        if let reply::Response::Error(error) = &mut response
            && error.reason() == Reason::NoSuchKeyspace
        {
            error.set_fate(Fate::Refused);
            error.request_id.clear();
        }
        if !matches!(response, reply::Response::Error(_)) {
            self.links.stream(node).into_iter().for_each(|it| it.on_served(now));
        }
        let is_awaited = matches!(call.place(), Place::Sent { .. }) && attempt == call.attempt();
        match response {
            reply::Response::Error(error) if is_awaited => self.on_error(now, id, node, error),
            reply::Response::Error(error) => call.on_error(error),
            response if reply.more => call.push(response),
            // Even from an earlier attempt: they all have one request ID, and so one result.
            response => {
                self.budget.on_success(is_awaited && call.was_retried());
                self.stop_awaiting(id);
                self.finished.push(self.calls.remove(id).succeed(response));
            }
        }
    }

    /// The call's latest attempt has failed.
    fn on_error(&mut self, now: Instant, id: CallId, node: u32, error: Error) {
        self.stop_awaiting(id);
        let is_overload = error.reason() == Reason::Overloaded;
        let is_final = error.fate() == Fate::Refused
            || matches!(error.reason(), Reason::RequestIdExpired | Reason::RequestIdFromFuture)
            || is_overload && self.links.stream(node).is_some_and(|it| it.is_in_excess());
        self.stats.overloads += u64::from(is_overload);
        if matches!(error.reason(), Reason::Unavailable | Reason::TimedOut) {
            self.doubt(now, node);
        }
        let call = &mut self.calls[id];
        let wait = Duration::from_millis(error.retry_after_ms.into());
        let backoff = self.rng.random_range(call.backoff(wait) / 2..=call.backoff(wait));
        let retry_at = now + wait + backoff;
        call.excuse(wait);
        // Another node would only forward to the same overloaded leader.
        call.avoid((!is_overload).then_some(node));
        call.on_error(error);
        if is_final || retry_at >= call.cutoff() {
            self.give_up(id);
        } else {
            self.calls.set_timer(id, retry_at);
        }
    }

    /// On a slow link every call is late, through any node.
    fn doubt(&mut self, now: Instant, node: u32) {
        if now >= self.link_slow_until {
            self.links.doubt(now, node);
        }
    }

    fn check_stream(&mut self, now: Instant, node: u32, own_pause: Duration, is_lenient: bool) {
        let Some(stream) = self.links.stream(node) else { return };
        stream.end_old_doubt(now);
        if matches!(stream.stake(), Stake::Calls) {
            self.ticks.note_busy(now);
        }
        let has_pinged = stream.ping_if_due(now);
        self.stats.pings += u64::from(has_pinged);
        let suspicion =
            if has_pinged { None } else { stream.poll_suspicion(now, own_pause, is_lenient) };
        let has_room = stream.has_room();
        let mut awaited = suspicion.map(|_| stream.awaited()).unwrap_or_default();
        stream.take_excess(now, &self.calls).into_iter().for_each(|id| self.give_up(id));
        match suspicion {
            // A stream with no room is late because of load, which a hedge would add to.
            Some(Suspicion::Stalled) if !has_room => return,
            None | Some(Suspicion::None) => return,
            Some(Suspicion::Stalled) => {
                awaited.retain(|id| self.calls[*id].may_hedge_stall());
                return awaited.into_iter().for_each(|id| _ = self.hedge(now, id, node, Need::Low));
            }
            Some(Suspicion::Silent) => {
                self.stats.silences += 1;
                awaited.iter().for_each(|id| self.stop_awaiting(*id));
                self.retry_lost(now, awaited);
            }
            Some(Suspicion::Dead) => {
                let ended = self.links.close(now, node);
                self.on_streams_ended(now, ended);
            }
        }
        self.connection_error = Error::new(Reason::Unreachable, format!("n{node} went silent"));
    }

    fn on_streams_ended(&mut self, now: Instant, streams: impl IntoIterator<Item = Stream>) {
        let (mut lost, mut any) = (Vec::new(), false);
        for mut stream in streams {
            self.parked.extend(stream.take_held());
            lost.extend(stream.awaited());
            any = true;
        }
        lost.iter().for_each(|id| self.stop_awaiting(*id));
        if any {
            self.retry_lost(now, lost);
        }
    }

    /// A node is no longer usable, and these calls' attempts there may never be answered.
    fn retry_lost(&mut self, now: Instant, lost: Vec<CallId>) {
        lost.into_iter().for_each(|id| self.retry(now, id));
        self.choose_again(now);
    }

    /// Stops waiting for the call's latest attempt, if it has one. Its success would still count.
    fn stop_awaiting(&mut self, id: CallId) {
        let call = &mut self.calls[id];
        if let Place::Sent { node, slot } = call.place() {
            self.links.stream(node).into_iter().for_each(|stream| stream.forget(slot));
            call.set_place(Place::Resting);
            call.avoid(Some(node));
        }
    }

    /// Ends a call, unless it has ended already.
    fn fail(&mut self, id: CallId, otherwise: &Error) {
        if self.calls.get(id).is_some() {
            self.stop_awaiting(id);
            self.finished.push(self.calls.remove(id).fail(otherwise));
        }
    }
}

fn all_avoided() -> Error {
    Error::new(Reason::NotServing, "every node in reach has asked to be avoided")
}
