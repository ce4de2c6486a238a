//! Decides where and when each call is sent, sent again, or given up. It does no I/O and reads no
//! clock: inputs are `start`, `handle_*` and `tick`, and outputs are `poll_*` and `take_*`.

mod attempts;
mod budget;
mod keepalive;
mod leaders;
mod links;
mod outbox;
mod pending;
#[cfg(test)]
mod tests;
mod throttle;
mod tracer;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_api::{Error, Fate, Reason, ReplyBatch, Topology, reply};
use slab::Slab;

use self::budget::{Budget, SharedBudget};
use self::keepalive::Suspicion;
use self::leaders::Leaders;
pub(crate) use self::links::{LinkId, Order};
use self::links::{Links, State};
pub(crate) use self::outbox::FRAME_HEADER_BYTES;
pub(crate) use self::pending::{Done, Pending};
use self::pending::{Kind, MAX_PENDING};
use self::throttle::Throttled;
pub use self::tracer::Trace;
pub(crate) use self::tracer::{Observer, Tracer};

/// Ticks are frequent while calls are under way, so that no call needs a timer of its own.
const BUSY_TICK: Duration = Duration::from_millis(2);
const IDLE_TICK: Duration = Duration::from_millis(50);
/// A tick later than this means that the client itself was held up.
const TICK_LATENESS: Duration = Duration::from_millis(2);
/// The least time between two searches for calls past their deadline.
const SWEEP_GAP: Duration = Duration::from_millis(10);
/// A client that was paused waits as long as the pause lasted, up to this, before it times calls out.
const MAX_SWEEP_DELAY: Duration = Duration::from_millis(250);

const NO_ANSWER: &str = "no answer came in time";
/// In the message of a call that went unanswered, the list of its attempts follows this.
const ATTEMPTS: &str = "; sent to ";

/// Whether a call failed with no word from any node, not even that its time was up. The message of
/// such an error says to which nodes the call was sent, and when.
pub fn went_unanswered(error: &Error) -> bool {
    error.reason() == Reason::Unreachable || error.message.split(ATTEMPTS).next() == Some(NO_ANSWER)
}

/// What a client has done since it connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Operations started.
    pub calls: u64,
    /// Attempts sent because an earlier one failed, or its node was lost.
    pub retries: u64,
    /// Attempts sent around a stream that had stalled.
    pub hedges: u64,
    /// Attempts refused for overload, by a node or by this client's own queues.
    pub overloads: u64,
    /// Pings sent.
    pub pings: u64,
    /// Times that a node went silent.
    pub silences: u64,
}

pub(crate) struct Dispatcher {
    calls: Slab<Pending>,
    max_pending: usize,
    links: Links,
    leaders: Leaders,
    /// When each call that is backing off goes again, with its index and serial.
    backoffs: BinaryHeap<Reverse<(Instant, usize, u32)>>,
    hedges: Budget,
    overload_retries: SharedBudget,
    throttled: Throttled,
    /// Why the last connection failed, for calls that never hear from a node.
    connection_error: Error,
    /// The newest catalog version that a node has spoken of, and that node.
    newest_catalog_version: (u64, u32),
    created_at: Instant,
    busy_until: Instant,
    next_sweep: Option<Instant>,
    /// Until when the next sweep has been put off. That is done only once.
    sweep_delayed_until: Option<Instant>,
    last_tick: Instant,
    next_tick: Instant,
    finished: Vec<(Done, Result<reply::Response, Error>)>,
    stats: Stats,
}

impl Dispatcher {
    pub(crate) fn new(
        now: Instant,
        topology: &Topology,
        site: &str,
        max_pending: usize,
    ) -> Result<Self, Error> {
        let mut links = Links::new(now);
        links.set_topology(now, topology, site)?;
        Ok(Self {
            calls: Slab::new(),
            max_pending: max_pending.min(MAX_PENDING),
            links,
            leaders: Leaders::new(),
            backoffs: BinaryHeap::new(),
            hedges: Budget::full(),
            overload_retries: SharedBudget::full(),
            throttled: Throttled::default(),
            connection_error: Error::new(Reason::Unreachable, "no node is serving"),
            newest_catalog_version: (topology.catalog_version, topology.node),
            created_at: now,
            busy_until: now + IDLE_TICK,
            next_sweep: None,
            sweep_delayed_until: None,
            last_tick: now,
            next_tick: now,
            finished: Vec::new(),
            stats: Stats::default(),
        })
    }

    /// Returns whether [`Self::tick`] is now due sooner than it last said.
    pub(crate) fn start(&mut self, now: Instant, mut call: Pending) -> bool {
        self.stats.calls += 1;
        if self.calls.len() >= self.max_pending || self.throttled.contains(call.hash) {
            let why = match self.calls.len() >= self.max_pending {
                true => "this client has too many calls under way",
                false => "the partition has just refused this client's calls for overload",
            };
            self.finished.push(call.fail(&Error::new(Reason::Overloaded, why)));
            return false;
        }
        call.serial = self.stats.calls as u32;
        self.sweep_by(call.deadline);
        if call.kind != Kind::Watch {
            self.busy_until = now + IDLE_TICK;
        }
        let index = self.calls.insert(call);
        self.route(now, index);
        let sooner = self.busy_until > now && self.next_tick > now + BUSY_TICK;
        if sooner {
            self.next_tick = now;
        }
        sooner
    }

    /// Anything came from the node, even part of a batch.
    pub(crate) fn handle_heard(&mut self, now: Instant, id: LinkId, batch: Option<ReplyBatch>) {
        let Some(link) = self.links.current(id) else { return };
        let was_usable = link.is_usable();
        let pong = batch.as_ref().is_some_and(|batch| batch.pong);
        if let Some(batch) = batch {
            link.avoid = batch.avoid;
            self.links.handle_opened(now, id.node);
            if batch.catalog_version > self.newest_catalog_version.0 {
                self.newest_catalog_version = (batch.catalog_version, id.node);
            }
            batch.replies.into_iter().for_each(|reply| self.handle_reply(now, id.node, reply));
        }
        let link = self.links.get(id.node).expect("replies remove no link");
        let stake = link.stake();
        if let State::Open(keepalive) = &mut link.state {
            keepalive.handle_heard(now, pong, stake);
        }
        if link.is_usable() && !was_usable {
            for index in self.indexes(|call| call.parked) {
                self.route(now, index);
            }
        }
    }

    pub(crate) fn handle_closed(&mut self, now: Instant, id: LinkId, error: Error) {
        if self.links.current(id).is_none() {
            return;
        }
        self.links.close(now, id.node);
        self.reroute_from(now, id.node);
        if error.fate() == Fate::Refused && self.links.nearest_usable().is_none() {
            // Such as an expired token, which no amount of waiting mends.
            self.fail_where(|call| call.parked, &error);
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
        ended.into_iter().for_each(|node| self.reroute_from(now, node));
        Ok(())
    }

    /// Replaces every stream, since each is bound to the token that opened it.
    pub(crate) fn reconnect(&mut self, now: Instant) {
        let nodes: Vec<_> = self.links.in_reach().collect();
        nodes.iter().for_each(|node| self.links.close(now, *node));
        nodes.iter().for_each(|node| self.reroute_from(now, *node));
    }

    pub(crate) fn fail_all(&mut self, error: &Error) {
        self.fail_where(|_| true, error);
    }

    /// Does whatever is due, and returns when to call it next.
    pub(crate) fn tick(&mut self, now: Instant) -> Instant {
        let own_pause = now.saturating_duration_since(self.next_tick + TICK_LATENESS);
        let earned = (now - self.last_tick).as_secs_f32() * Budget::PER_SECOND;
        self.hedges.earn(earned);
        self.overload_retries.earn(earned);
        self.throttled.tick(now);
        // Answers may be waiting unread, and calls unwritten, through no fault of any node.
        if self.next_sweep.is_some_and(|at| now >= at)
            && now >= *self.sweep_delayed_until.get_or_insert(now + own_pause.min(MAX_SWEEP_DELAY))
        {
            self.sweep(now);
        }
        for node in self.links.in_reach().collect::<Vec<_>>() {
            self.check_keepalive(now, node, own_pause);
        }
        self.links.maintain(now, own_pause);
        while let Some(&Reverse((_, index, serial))) =
            self.backoffs.peek().filter(|Reverse((due, ..))| *due <= now)
        {
            self.backoffs.pop();
            if self.calls.get(index).is_some_and(|call| call.serial == serial) {
                self.stats.retries += 1;
                self.route(now, index);
            }
        }
        let is_disconnected = !self.calls.is_empty() && self.links.nearest_usable().is_none();
        let busy = now < self.busy_until || is_disconnected || !self.backoffs.is_empty();
        (self.last_tick, self.next_tick) = (now, now + if busy { BUSY_TICK } else { IDLE_TICK });
        self.next_tick
    }

    /// What to write to a stream. It stays pending for an abandoned one, which is being closed.
    pub(crate) fn poll_write(&mut self, id: LinkId, context: &Context<'_>) -> Poll<Bytes> {
        let now_us = self.age_us(self.last_tick);
        self.links.current(id).map_or(Poll::Pending, |link| link.outbox.poll_take(context, now_us))
    }

    pub(crate) fn take_orders(&mut self) -> Vec<Order> {
        std::mem::take(&mut self.links.orders)
    }

    pub(crate) fn take_finished(&mut self) -> Vec<(Done, Result<reply::Response, Error>)> {
        std::mem::take(&mut self.finished)
    }

    pub(crate) fn newest_catalog_version(&self) -> (u64, u32) {
        self.newest_catalog_version
    }

    /// The nearest node that is serving.
    pub(crate) fn nearest(&self) -> Option<u32> {
        self.links.choose(rand::random(), None, |_, _| true)
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.links.is_settled()
    }

    pub(crate) fn stats(&self) -> Stats {
        self.stats
    }

    fn age_us(&self, now: Instant) -> u64 {
        (now - self.created_at).as_micros() as u64
    }

    fn check_keepalive(&mut self, now: Instant, node: u32, own_pause: Duration) {
        let Some(link) = self.links.get(node) else { return };
        if link.calls > 0 {
            self.busy_until = now + IDLE_TICK;
        }
        let State::Open(keepalive) = &mut link.state else { return };
        if keepalive.poll_ping(now) {
            self.stats.pings += 1;
            return link.outbox.push_ping();
        }
        match keepalive.poll_suspicion(now, own_pause) {
            None | Some(Suspicion::None) => {}
            Some(Suspicion::Stalled) => {
                for index in self.indexes(|call| call.is_at(node)) {
                    if let Some(other) = self.hedge_target(index) {
                        self.send(now, index, other);
                    }
                }
            }
            Some(suspicion @ (Suspicion::Silent | Suspicion::Dead)) => {
                self.connection_error =
                    Error::new(Reason::Unreachable, format!("n{node} went silent"));
                match suspicion {
                    Suspicion::Dead => self.links.close(now, node),
                    _ => self.stats.silences += 1,
                }
                self.reroute_from(now, node);
            }
        }
    }

    fn sweep_by(&mut self, due: Instant) {
        self.next_sweep = Some(self.next_sweep.map_or(due, |at| at.min(due)));
    }

    fn sweep(&mut self, now: Instant) {
        let late = Error::new(Reason::TimedOut, NO_ANSWER);
        self.fail_where(|call| call.deadline <= now && call.is_live(), &late);
        self.fail_where(|call| call.deadline <= now, &self.connection_error.clone());
        for index in self.indexes(|call| call.due() <= now) {
            let call = &mut self.calls[index];
            if call.is_live() {
                call.lapse().for_each(|node| release(&mut self.links, node, call.kind));
                self.stats.retries += 1;
                self.route(now, index);
            } else if let Some(node) = self.links.last_resort() {
                // It will most likely refuse, but the caller then hears why, and from a node.
                self.send(now, index, node);
            } else {
                call.park(now);
            }
        }
        let next = self.calls.iter().map(|(_, call)| call.due()).min();
        (self.next_sweep, self.sweep_delayed_until) =
            (next.map(|next| next.max(now + SWEEP_GAP)), None);
    }

    fn fail_where(&mut self, test: impl Fn(&Pending) -> bool, otherwise: &Error) {
        for index in self.indexes(test) {
            let failed = self.remove(index).fail(otherwise);
            self.finished.push(failed);
        }
    }

    fn indexes(&self, test: impl Fn(&Pending) -> bool) -> Vec<usize> {
        self.calls.iter().filter(|(_, call)| test(call)).map(|(index, _)| index).collect()
    }

    fn remove(&mut self, index: usize) -> Pending {
        let call = self.calls.remove(index);
        for (node, _) in call.live.iter().flatten() {
            release(&mut self.links, *node, call.kind);
        }
        call
    }
}

fn release(links: &mut Links, node: u32, kind: Kind) {
    if let Some(link) = links.get(node) {
        *if kind == Kind::Watch { &mut link.watches } else { &mut link.calls } -= 1;
    }
}
