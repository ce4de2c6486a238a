//! Requests that wait at a replica for it to learn who leads.

use edgeward_cluster::{Instant, timeouts};

use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;

#[derive(Default)]
pub(super) struct Parked {
    keys: Vec<RequestKey>,
    /// When the first of them came.
    since: Instant,
    /// How many stayed when all were last looked at.
    kept: usize,
}

impl Parked {
    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(super) fn push(&mut self, key: RequestKey, now: Instant) {
        if self.keys.is_empty() {
            self.since = now;
        }
        self.keys.push(key);
    }

    /// Gives back the requests that have nothing more to wait for.
    pub(super) fn release(&mut self, expects_election: bool, core: &Core, env: &mut Env) {
        // This follows every arrival, and a node that looked at thousands each time would fall silent.
        // While all may stay, it only matters whether any still waits, and that the rest do not pile up.
        let is_waiting = |key: &RequestKey| env.shard().ballot_heard_of(*key).is_some();
        if expects_election
            && self.keys.len() < 2 * self.kept
            && self.keys.last().is_some_and(is_waiting)
        {
            return;
        }
        let (me, until) = (env.view().me(), self.since + timeouts::HANDOFF);
        let may_wait = env.now() < until;
        self.keys.retain(|key| {
            let Some(heard_of) = env.shard().ballot_heard_of(*key) else { return false };
            let stays = expects_election || may_wait && heard_of > core.hint(me).ballot;
            if !stays {
                env.push(Effect::Unparked(*key));
            }
            stays
        });
        self.kept = self.keys.len();
        if !expects_election && !self.is_empty() {
            env.wake(until);
        }
    }

    pub(super) fn end(self, env: &mut Env) {
        env.reroute(self.keys);
    }
}
