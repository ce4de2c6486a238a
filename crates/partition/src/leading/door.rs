//! Keeps a line short, however large its crowd.
//!
//! **The rule: a trade is sent to a line only while that has room, and with at least half of its time left.** Each step
//! of a line costs in proportion to its length, and its trades hold keys elsewhere. So the rest of the crowd waits here,
//! in order, where it holds nothing and costs nothing. See `journal/a-door-for-lines.md`.

use std::collections::VecDeque;
use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_paxos::Slot;
use edgeward_schema::{Failure, Request};
use edgeward_store::Rejection;

use crate::effect::{Effect, RequestKey};
use crate::env::Env;

/// A trade that was sent to the line, and has not come by then, has failed elsewhere.
const EXPECTED_FOR: Duration = ms(1000);
/// While its first trade has stood in it for this long, a line has only a quarter of its room. Holds that last a
/// second are taken for those of an outage.
const DRAINS_WITHIN: Duration = ms(250);

#[derive(Default)]
pub(super) struct Door {
    /// When those in the line joined it, and after which slot, as if they all left in order.
    in_line: VecDeque<(Instant, Slot)>,
    /// When those were sent to the line that have yet to come.
    expected: VecDeque<Instant>,
    /// First attempts, each with when it came. The table of requests bounds them.
    waiting: VecDeque<(RequestKey, Instant)>,
}

impl Door {
    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Returns whether a newcomer may be sent to the line now. It is then expected.
    pub(super) fn lets_in(&mut self, env: &Env) -> bool {
        !self.has_waiting() && self.take_room(env)
    }

    pub(super) fn keep(&mut self, key: RequestKey, env: &mut Env) {
        self.waiting.push_back((key, env.now()));
        env.push(Effect::HeldUp { key, is_stuck: false });
    }

    /// One that was sent to the line has come, and is to be proposed `after` that slot.
    pub(super) fn on_joining(&mut self, after: Slot, now: Instant) {
        self.expected.pop_front();
        self.in_line.push_back((now, after));
    }

    /// Sends on as many as there is room for, and turns away those that would come too late.
    pub(super) fn on_change(&mut self, in_line: usize, applied: Slot, env: &mut Env) {
        let in_line = in_line + self.in_line.iter().rev().take_while(|it| it.1 >= applied).count();
        self.in_line.drain(..self.in_line.len().saturating_sub(in_line));
        // An earlier leader has let these in.
        (self.in_line.len()..in_line).for_each(|_| self.in_line.push_front((env.now(), Slot(0))));
        while let Some(&(key, since)) = self.waiting.front() {
            let half = |it: &Request| ms(it.timeout_ms.into()) / 2;
            match env.shard().request(key).map(half) {
                None => {}
                Some(half) if env.now() - since > half => env.answer(key, Err(Failure::Contended)),
                Some(_) if self.take_room(env) => {
                    env.answer(key, Err(Failure::Rejected(Rejection::Crowded)));
                }
                Some(_) => return,
            }
            self.waiting.pop_front();
        }
    }

    /// Has all that wait judged afresh.
    pub(super) fn open(&mut self, env: &mut Env) {
        env.reroute(self.waiting.drain(..).map(|(key, _)| key));
    }

    fn take_room(&mut self, env: &Env) -> bool {
        let now = env.now();
        while self.expected.pop_front_if(|it| now - *it >= EXPECTED_FOR).is_some() {}
        let mut firsts =
            self.in_line.front().map(|it| &it.0).into_iter().chain(self.expected.front());
        let parts = if firsts.any(|it| now - *it > DRAINS_WITHIN) { 4 } else { 1 };
        let has_room =
            self.in_line.len() + self.expected.len() < env.limits().trades_in_line / parts;
        self.expected.extend(has_room.then_some(now));
        has_room
    }
}
