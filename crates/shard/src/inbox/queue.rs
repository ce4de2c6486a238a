//! The admission queue: the one place in a node where requests wait for their turn.
//!
//! A request starts at once if nothing waits and the node has room. Otherwise clients take turns,
//! and so do the partitions of each client. A peer that forwards counts as one client. The delay
//! here, in the log and at the followers sets the window that streams are granted, so that clients
//! which follow it do most of their waiting themselves.

use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_flow::{ClientQueue, Delays, Window, cost};
use edgeward_partition::RequestKey;
use edgeward_schema::{Client, Request};

use super::ration::Ration;

/// The cost of the requests that one turn starts, so that no flood holds up votes and heartbeats.
const COST_PER_TURN: u32 = 2048;
/// A request that has waited this long is refused as overload.
const MAX_WAIT: Duration = ms(500);

/// The table of requests bounds it, since every key expires.
#[derive(Default)]
pub(crate) struct Queue {
    waiting: ClientQueue<(Instant, u32, RequestKey)>,
    cost_this_turn: u32,
    /// Of the requests that have left the queue since the last tick.
    longest_wait: Duration,
    window: Window,
    /// What that would be if a slow disk counted too, as it must for work that only adds to the disk's.
    background_window: Window,
    ration: Ration,
}

impl Queue {
    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn window(&self) -> Window {
        self.window
    }

    pub(crate) fn background_window(&self) -> Window {
        self.background_window
    }

    pub(super) fn ration(&mut self) -> &mut Ration {
        &mut self.ration
    }

    /// Returns whether the request may start now. If not, [`Self::pop`] or [`Self::on_tick`] gives it.
    #[inline]
    pub(crate) fn offer(
        &mut self,
        client: Client,
        (key, request): (RequestKey, &Request),
        has_room: bool,
        now: Instant,
    ) -> bool {
        let may_start = has_room && self.is_empty() && self.turn_has_room();
        let cost = cost(request.size());
        if may_start {
            self.cost_this_turn += cost;
        } else {
            self.waiting.push(client.0, request.address.id().0, (now, cost, key));
        }
        may_start
    }

    /// The next request to start in this turn.
    pub(crate) fn pop(&mut self, now: Instant) -> Option<RequestKey> {
        let (since, cost, key) = self.turn_has_room().then(|| self.waiting.pop())??;
        self.cost_this_turn += cost;
        self.longest_wait = self.longest_wait.max(now - since);
        Some(key)
    }

    /// A node that is far behind takes short turns, so that it still answers timeouts and pings.
    #[inline]
    fn turn_has_room(&self) -> bool {
        self.cost_this_turn < COST_PER_TURN.min(2 * self.window.size())
    }

    pub(crate) fn end_turn(&mut self) {
        self.cost_this_turn = 0;
    }

    /// Adjusts the windows, and gives the requests to refuse. `delays` have been measured outside this
    /// queue since the last tick.
    pub(crate) fn on_tick(&mut self, mut delays: Delays, now: Instant) -> Vec<RequestKey> {
        let expired = self.waiting.expire(|(since, ..)| now - *since > MAX_WAIT);
        let waited = std::mem::take(&mut self.longest_wait);
        delays.thread = delays.thread.max(if expired.is_empty() { waited } else { MAX_WAIT });
        self.window.update(delays.of_load(), now.0);
        self.background_window.update(delays.longest(), now.0);
        expired.into_iter().map(|(.., key)| key).collect()
    }
}
