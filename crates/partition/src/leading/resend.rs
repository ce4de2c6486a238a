//! When a leader repeats the messages that have gone unanswered.

use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};

use crate::core::Core;
use crate::env::Env;

/// Messages are repeated after this plus two round trips, and less often as it goes on.
const RESEND_AFTER: Duration = ms(60);

#[derive(Default)]
pub(super) struct Resend {
    timer: Option<Timer>,
    /// How many resends in a row have seen nothing committed.
    attempts: u8,
}

#[derive(Clone, Copy)]
struct Timer {
    due: Instant,
    /// Later than `due` while a wave of failovers holds retries back.
    fires_at: Instant,
}

impl Resend {
    pub(super) fn next_at(&self) -> Option<Instant> {
        self.timer.map(|timer| timer.fires_at)
    }

    pub(super) fn on_progress(&mut self) {
        self.attempts = 0;
    }

    /// Sets the timer after something was sent, unless it is set.
    #[inline]
    pub(super) fn expect_answers(&mut self, core: &Core, env: &mut Env) {
        if self.timer.is_none() {
            let (view, members) = (env.view(), core.leader().configuration().data_members());
            let wait = RESEND_AFTER + view.margin(members) + view.peers().furthest(members) * 2;
            let due = env.now() + wait * (1 << self.attempts.min(4));
            self.timer = Some(Timer { due, fires_at: due });
            env.wake(due);
        }
    }

    /// Returns whether it resent. The caller must then take the output, and expect answers again.
    pub(super) fn on_timer(&mut self, core: &mut Core, env: &mut Env) -> bool {
        let (view, now) = (env.view(), env.now());
        let Some(Timer { due, .. }) = self.timer.take_if(|timer| timer.fires_at <= now) else {
            return false;
        };
        let fires_at = env.shard().retries_held_until(due);
        if now < fires_at {
            self.timer = Some(Timer { due, fires_at });
            return false;
        }
        if !awaits_answers(core, view) {
            self.on_progress();
            return false;
        }
        core.replica_mut().resend(&|member| view.reach(member), env.outbox());
        self.attempts = self.attempts.saturating_add(1);
        true
    }
}

/// Whether a member that is up owes the leader an answer.
pub(super) fn awaits_answers(core: &Core, view: View) -> bool {
    core.leader().is_waiting(core.replica().acceptor(), &|member| view.reach(member))
}
