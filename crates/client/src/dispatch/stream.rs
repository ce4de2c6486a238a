//! One open stream: what its node has granted, the calls held back for it, and the attempts on it.

use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_api::ReplyBatch;
use edgeward_flow::FairQueue;
use slab::Slab;

use super::calls::{CallId, Calls};
use super::keepalive::{Keepalive, Stake, Suspicion};
use super::outbox::Outbox;
use super::pending::{Kind, Place};

/// The least time between two searches for calls that have been held back for too long.
const SHED_GAP: Duration = Duration::from_millis(20);

/// How good a choice a node is, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Good,
    /// It has said that it is slower than its peers.
    Slow,
    /// It speaks, but has asked to be avoided.
    Avoided,
    Unreachable,
}

/// A call that waits for credit, and since when it has. The call may have ended meanwhile.
pub(super) type Held = (Instant, CallId);

pub(super) struct Stream {
    node: u32,
    keepalive: Keepalive,
    outbox: Outbox,
    advice: Advice,
    /// How many attempts have been sent, and how many new calls have chosen this stream.
    sent: u64,
    demand: u64,
    held: FairQueue<Held>,
    shed_at: Instant,
    /// The calls whose latest attempt is here, and their kinds.
    awaited: Slab<(CallId, Kind)>,
    /// How many of those are watches.
    watches: usize,
}

/// What the node's latest batch said.
#[derive(Default)]
struct Advice {
    call_limit: u64,
    max_wait: Option<Duration>,
    avoid: bool,
    slow: bool,
}

impl Stream {
    /// `round_trip` is a guess, until a ping has measured it.
    pub(super) fn new(now: Instant, node: u32, round_trip: Duration) -> Self {
        Self {
            node,
            keepalive: Keepalive::new(now, round_trip),
            outbox: Outbox::default(),
            advice: Advice::default(),
            sent: 0,
            demand: 0,
            held: FairQueue::default(),
            shed_at: now,
            awaited: Slab::new(),
            watches: 0,
        }
    }

    pub(super) fn standing(&self) -> Standing {
        match self.advice {
            _ if self.keepalive.suspicion() >= Suspicion::Silent => Standing::Unreachable,
            Advice { avoid: true, .. } => Standing::Avoided,
            Advice { slow: true, .. } => Standing::Slow,
            Advice { .. } => Standing::Good,
        }
    }

    pub(super) fn is_starved(&self, now: Instant) -> bool {
        self.keepalive.is_starved(now)
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.keepalive.suspicion() != Suspicion::None
    }

    /// Whether the node has said that this client has more calls than it can serve.
    pub(super) fn is_in_excess(&self) -> bool {
        self.advice.max_wait.is_some()
    }

    /// Whether a call that came now would be sent at once.
    pub(super) fn has_room(&self) -> bool {
        self.held.is_empty() && self.may_send()
    }

    pub(super) fn stake(&self) -> Stake {
        if self.awaited.len() > self.watches || !self.held.is_empty() {
            Stake::Calls
        } else if self.watches > 0 || self.advice.avoid || self.advice.slow {
            Stake::Watches
        } else {
            Stake::Nothing
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.awaited.is_empty() && self.held.is_empty()
    }

    pub(super) fn on_batch(&mut self, batch: &ReplyBatch) {
        let ReplyBatch { call_limit, max_wait_ms, avoid, slow, .. } = *batch;
        let max_wait = (max_wait_ms > 0).then(|| Duration::from_millis(max_wait_ms.into()));
        self.advice = Advice { call_limit, max_wait, avoid, slow };
    }

    pub(super) fn on_heard(&mut self, now: Instant, pong: bool) {
        self.keepalive.handle_heard(now, pong, self.stake());
    }

    /// Sends a ping if one is due, and returns whether it did.
    pub(super) fn ping_if_due(&mut self, now: Instant) -> bool {
        self.keepalive.poll_ping(now).then(|| self.outbox.push_ping()).is_some()
    }

    pub(super) fn poll_suspicion(
        &mut self,
        now: Instant,
        own_pause: Duration,
        is_zone_starved: bool,
    ) -> Option<Suspicion> {
        self.keepalive.poll_suspicion(now, own_pause, is_zone_starved)
    }

    pub(super) fn note_new_call(&mut self) {
        self.demand += 1;
    }

    /// Sends an attempt at the call, or holds it back until the node has room.
    pub(super) fn offer(&mut self, now: Instant, (since, id): Held, calls: &mut Calls) {
        if self.has_room() {
            calls[id].on_released(now - since);
            return self.send(now, id, calls);
        }
        calls[id].set_place(Place::Held(self.node));
        calls.set_timer(id, calls[id].cutoff());
        self.held.push(calls[id].hash(), (since, id));
        self.keepalive.handle_sent(now, 0, Stake::Calls);
    }

    /// Sends the calls that were held back, as far as there is room.
    pub(super) fn send_held(&mut self, now: Instant, calls: &mut Calls) {
        while self.may_send()
            && let Some((since, id)) = self.held.pop()
        {
            if calls.get(id).is_some() {
                calls[id].on_released(now.saturating_duration_since(since));
                self.send(now, id, calls);
            }
        }
    }

    /// Takes out the calls that have been held back for longer than the node advises, and forgets
    /// those that have ended.
    pub(super) fn take_excess(&mut self, now: Instant, calls: &Calls) -> Vec<CallId> {
        let mut expired = Vec::new();
        if now >= self.shed_at {
            self.shed_at = now + SHED_GAP;
            let is_excess = |since| self.advice.max_wait.is_some_and(|most| now - since > most);
            let is_expired = |&(since, id): &Held| is_excess(since) || calls.get(id).is_none();
            self.held.expire(is_expired, &mut expired);
        }
        expired.into_iter().map(|(_, id)| id).filter(|id| calls.get(*id).is_some()).collect()
    }

    /// Takes out all calls that are held back.
    pub(super) fn take_held(&mut self) -> Vec<Held> {
        let mut all = Vec::new();
        self.held.expire(|_| true, &mut all);
        all
    }

    pub(super) fn awaited(&self) -> Vec<CallId> {
        self.awaited.iter().map(|(_, (id, _))| *id).collect()
    }

    /// Stops waiting for the attempt in `slot`.
    pub(super) fn forget(&mut self, slot: usize) {
        let (_, kind) = self.awaited.remove(slot);
        self.watches -= usize::from(kind == Kind::Watch);
    }

    pub(super) fn poll_write(&mut self, context: &Context<'_>) -> Poll<Bytes> {
        self.outbox.poll_take(context, self.demand)
    }

    fn may_send(&self) -> bool {
        self.sent < self.advice.call_limit
            && !self.outbox.is_full()
            && self.standing() <= Standing::Slow
    }

    fn send(&mut self, now: Instant, id: CallId, calls: &mut Calls) {
        let (call, node) = (&mut calls[id], self.node);
        let attempt = call.begin_attempt(now, node, id.tag(), self.keepalive.round_trip());
        let size = self.outbox.push_call(attempt);
        call.set_place(Place::Sent { node, slot: self.awaited.insert((id, call.kind())) });
        self.sent += 1;
        self.watches += usize::from(call.kind() == Kind::Watch);
        self.keepalive.handle_sent(now, size, self.stake());
        let overdue_at = call.overdue_at(now + self.keepalive.upload_time());
        calls.set_timer(id, overdue_at);
    }
}
