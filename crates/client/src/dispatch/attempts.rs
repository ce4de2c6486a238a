//! One call's attempts: where each goes, and what follows from its answer.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use edgeward_api::{Error, Fate, Reason, Reply, reply};
use prost::Message;
use rand::Rng;

use super::budget::Budget;
use super::keepalive::{Stake, Suspicion, time_to_send};
use super::links::{Link, State};
use super::pending::{Kind, Tag};
use super::{Dispatcher, release};

const BACKOFF_MIN: Duration = Duration::from_millis(4);
const BACKOFF_MAX: Duration = Duration::from_millis(250);
const OVERLOAD_BACKOFF_MIN: Duration = Duration::from_millis(20);
/// A retry with less time left than this would mostly turn a clean failure into an unknown one.
const SHORTEST_RETRY: Duration = Duration::from_millis(40);

impl Dispatcher {
    /// Sends a call that has no live attempt.
    pub(super) fn route(&mut self, now: Instant, index: usize) {
        let call = &mut self.calls[index];
        let (hash, avoided_node, leader) =
            (call.hash, call.avoided_node, self.leaders.get(call.hash));
        let site = avoided_node
            .filter(|_| call.avoids_site())
            .and_then(|it| Some(self.links.get(it)?.site));
        let chosen = site.and_then(|site| self.links.choose(hash, leader, |_, it| it.site != site));
        let chosen = chosen
            .or_else(|| self.links.choose(hash, leader, |node, _| Some(node) != avoided_node));
        let chosen = chosen
            .or_else(|| avoided_node.and_then(|_| self.links.choose(hash, leader, |_, _| true)));
        let Some(mut node) = chosen else {
            call.park(now);
            let due = call.due();
            return self.sweep_by(due);
        };
        if self.links.get(node).is_some_and(|link| link.suspicion() == Suspicion::Stalled) {
            node = self.hedge_target(index).unwrap_or(node);
        }
        self.send(now, index, node);
    }

    /// The node to hedge to when the call's stream has stalled, if the budget allows a hedge.
    pub(super) fn hedge_target(&mut self, index: usize) -> Option<u32> {
        let call = self.calls.get(index).filter(|call| call.may_hedge())?;
        let is_clear = |node, link: &Link| link.suspicion() == Suspicion::None && !call.is_at(node);
        let node = self.links.choose(call.hash, self.leaders.get(call.hash), is_clear)?;
        self.hedges.spend().then(|| self.stats.hedges += 1)?;
        Some(node)
    }

    pub(super) fn send(&mut self, now: Instant, index: usize, node: u32) {
        let now_us = self.age_us(now);
        let call = &mut self.calls[index];
        let link = self.links.get(node).expect("it has just been chosen");
        let State::Open(keepalive) = &mut link.state else {
            unreachable!("only open links are chosen")
        };
        call.parked = false;
        call.prepare(now, index, keepalive.round_trip());
        let size = call.call.encoded_len();
        let refusal = if let Some(error) = call.check_size(size) {
            error
        } else if link.outbox.is_full(call.hash, now_us) {
            Error::new(Reason::Overloaded, "this client is sending faster than its node reads")
        } else {
            link.outbox.push_call(call.hash, &call.call, size, now_us);
            let transit = keepalive.round_trip() + time_to_send(link.outbox.bytes() as u64);
            call.handle_sent(now, node, transit);
            let is_watch = call.kind == Kind::Watch;
            keepalive.handle_sent(now, size, if is_watch { Stake::Watches } else { Stake::Calls });
            *if is_watch { &mut link.watches } else { &mut link.calls } += 1;
            let due = call.due();
            return self.sweep_by(due);
        };
        if !call.is_live() {
            self.handle_error(now, index, node, refusal);
        }
    }

    pub(super) fn handle_reply(&mut self, now: Instant, node: u32, reply: Reply) {
        let Tag { index, serial, attempt } = reply.tag.into();
        let Some(call) = self.calls.get_mut(index).filter(|call| call.serial == serial) else {
            return;
        };
        if let Some(tracer) = &mut call.tracer {
            tracer.on_reply(node, attempt, &reply.trace, now);
        }
        let response = reply.response.unwrap_or_else(|| {
            reply::Response::Error(Error::new(Reason::Unspecified, "the node's reply is empty"))
        });
        if let Some(leader) = response.leader() {
            self.leaders.set(call.hash, leader);
        }
        let awaited = call.handle_answered(node, attempt);
        if awaited {
            release(&mut self.links, node, call.kind);
        }
        match response {
            reply::Response::Error(error) if awaited => self.handle_error(now, index, node, error),
            reply::Response::Error(error) => call.handle_late_error(error),
            // Even from an abandoned attempt: they all have one request ID, and so one result.
            response => {
                self.hedges.earn(Budget::PER_SUCCESS);
                self.overload_retries.earn(Budget::PER_SUCCESS);
                let succeeded = self.remove(index).succeed(response);
                self.finished.push(succeeded);
            }
        }
    }

    /// Sends a node's calls elsewhere, with the same request IDs.
    pub(super) fn reroute_from(&mut self, now: Instant, node: u32) {
        for index in self.indexes(|call| call.is_at(node)) {
            let call = &mut self.calls[index];
            if call.abandon(node) && !call.is_live() {
                self.stats.retries += 1;
                self.route(now, index);
            }
        }
        if let Some(link) = self.links.get(node) {
            (link.calls, link.watches) = (0, 0);
        }
    }

    fn handle_error(&mut self, now: Instant, index: usize, node: u32, error: Error) {
        let now_us = self.age_us(now);
        // Such a node gets no retry, so there is no flood to spare it, and the call may as well wait.
        let is_avoided = self.links.get(node).is_some_and(|link| link.avoid);
        let call = &mut self.calls[index];
        let overloaded = error.reason() == Reason::Overloaded && !is_avoided;
        let is_final = error.fate() == Fate::Refused
            || matches!(error.reason(), Reason::RequestIdExpired | Reason::RequestIdFromFuture);
        self.stats.overloads += u64::from(overloaded);
        call.handle_error(error);
        if call.is_live() {
            return;
        }
        // Another node would only forward to the same overloaded leader.
        call.avoided_node = (!overloaded).then_some(node);
        let least = if overloaded { OVERLOAD_BACKOFF_MIN } else { BACKOFF_MIN };
        let most = (least * (1 << call.failures.min(8))).min(BACKOFF_MAX);
        let due = now + rand::rng().random_range(most / 2..=most);
        let in_time = due + SHORTEST_RETRY < call.deadline;
        if !is_final && in_time && (!overloaded || self.overload_retries.spend(call.hash, now_us)) {
            self.backoffs.push(Reverse((due, index, call.serial)));
        } else {
            if overloaded && in_time {
                self.throttled.add(call.hash, now);
            }
            let failed = self.remove(index).fail(&self.connection_error);
            self.finished.push(failed);
        }
    }
}
