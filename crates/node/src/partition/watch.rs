//! Watchers and expiry: the two things that a leader does because its state has changed.
//!
//! A watcher is a request that waits. It pulls committed changes out of the replicated state, so it
//! can carry on at any later leader, and a slow one holds nothing up.

use std::time::Duration;

use edgeward_store::{Changes, Command, Stage, State};

use super::Partition;
use crate::context::{Context, RequestKey};
use crate::time::ms;
use crate::{Answer, Failure, Instant, Operation};

/// How long a watcher waits for a change before it is answered with none.
pub(crate) const WATCH_WAIT: Duration = ms(5000);
/// Changes are kept this long after a watcher was last seen, and at least half of it.
pub(crate) const KEEP_CHANGES_MS: u64 = 120_000;
/// Counted apart from other requests: watchers wait by design, and must not keep writes out.
const MAX_WATCHERS: usize = 16_384;

impl Partition {
    pub(super) fn add_watcher(&mut self, key: RequestKey, cx: &mut Context) {
        if self.leading().watchers.len() >= MAX_WATCHERS {
            return cx.answer(key, Err(Failure::Overloaded));
        }
        let Some(pending) = cx.requests.get(key) else { return };
        let until = cx.now() + WATCH_WAIT.min((pending.deadline - cx.now()) * 3 / 4);
        if !self.answer_watcher(key, false, cx) {
            self.leading().watchers.push((until, key));
            self.wake(until, cx);
        }
        self.keep_changes(cx);
    }

    /// Called after slots were applied.
    pub(super) fn note_applied(&mut self, cx: &mut Context) {
        let Some(leading) = &mut self.leading else { return };
        leading.note_progress();
        leading.has_news = true;
        if !leading.watchers.is_empty() {
            self.attend_watchers(Instant(0), cx);
        }
        self.note_expiry(cx);
    }

    pub(super) fn on_watch_timer(&mut self, cx: &mut Context) {
        let first = |partition: &mut Self| partition.leading().watchers.iter().map(|it| it.0).min();
        if first(self).is_some_and(|until| until <= cx.now()) {
            self.attend_watchers(cx.now(), cx);
        }
        if let Some(until) = first(self) {
            self.wake(until.max(cx.now() + ms(20)), cx);
        }
    }

    pub(super) fn note_expiry(&mut self, cx: &mut Context) {
        let look = |state: &State| (state.next_expiry_ms(), state.is_deleted(), state.stage());
        let Some((expiry, is_deleted, stage)) = self.with_state(cx, |state, _| Ok(look(state)))
        else {
            return;
        };
        self.leading().generation.stage = stage;
        let expiry = if is_deleted && expiry.is_none() { self.note_deleted(cx) } else { expiry };
        let expiry = expiry.into_iter().chain(self.large_results_expiry_ms(cx)).min();
        self.leading().expiry_ms = expiry.unwrap_or(u64::MAX);
        if let Some(expiry_ms) = expiry {
            // Looked at again within a minute, in case the clocks are set meanwhile.
            let wait = ms(expiry_ms.saturating_sub(cx.agreed_ms()).min(60_000));
            self.wake(cx.now() + wait, cx);
        }
    }

    /// Expiry goes through the log, so that replicas agree on it whatever their clocks say.
    pub(super) fn on_expiry_timer(&mut self, cx: &mut Context) {
        let (expiry_ms, now_ms) = (self.leading().expiry_ms, cx.agreed_ms());
        if expiry_ms > now_ms {
            if expiry_ms != u64::MAX {
                self.wake(cx.now() + ms((expiry_ms - now_ms).min(60_000)), cx);
            }
        } else if !cx.time.is_agreed() {
            self.wake(cx.now() + ms(1000), cx);
        } else if self.may_command() {
            match self.has_state_ready(cx) {
                true => self.expire_or_retire(now_ms, cx),
                // A head that comes while the node stands aside resumes nothing.
                false => self.wake(cx.now() + ms(1000), cx),
            }
        }
    }

    /// Answers those that have news, and those whose wait ended by `now`.
    pub(super) fn attend_watchers(&mut self, now: Instant, cx: &mut Context) {
        let mut watchers = std::mem::take(&mut self.leading().watchers);
        watchers.retain(|(until, key)| !self.answer_watcher(*key, *until <= now, cx));
        self.leading().watchers = watchers;
        self.keep_changes(cx);
    }

    /// Returns whether the request is done with.
    fn answer_watcher(&mut self, key: RequestKey, even_if_empty: bool, cx: &mut Context) -> bool {
        let operation = cx.requests.get(key).map(|pending| pending.request.operation.clone());
        let Some(Operation::Changes { after, prefix }) = operation else { return true };
        if !self.leader().is_current() || !self.is_ready_for_watchers(cx) {
            return false;
        }
        if self.must_refuse_read(cx) {
            cx.answer(key, Err(Failure::Overloaded));
            return true;
        }
        let now_ms = cx.agreed_ms();
        let changes = self.with_state(cx, |state, pages| {
            if after == Operation::FROM_NOW && state.stage() == Stage::Open {
                let is_kept = state.changes_kept_until_ms() > state.now_ms().max(now_ms);
                return Ok(
                    is_kept.then(|| Ok(Changes { changes: vec![], through: state.version() }))
                );
            }
            let changes = state.changes(after, &prefix, pages)?;
            // A long stretch without a match is progress too: it is not looked through again.
            let is_news = |it: &Changes| {
                !it.changes.is_empty()
                    || it.through < state.version()
                    || it.through.0 > after.0.saturating_add(64)
            };
            Ok((even_if_empty || changes.as_ref().map_or(true, is_news)).then_some(changes))
        });
        let Some(changes) = changes.flatten() else { return false };
        let result = changes.map(Answer::Changes);
        result.iter().for_each(|answer| self.note_answer(answer, cx));
        self.conclude(key, result, cx);
        true
    }

    fn keep_changes(&mut self, cx: &mut Context) {
        if !self.has_state_ready(cx) {
            return;
        }
        let agreed_ms = cx.agreed_ms();
        let times = self.with_state(cx, |state, _| {
            Ok((state.now_ms().max(agreed_ms), state.changes_kept_until_ms()))
        });
        if let Some((now_ms, kept_until_ms)) = times
            && kept_until_ms < now_ms + KEEP_CHANGES_MS / 2
            && self.may_command()
        {
            self.command(&Command::KeepChanges { until_ms: now_ms + KEEP_CHANGES_MS }, cx);
        }
    }
}
