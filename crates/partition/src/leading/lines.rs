//! When a leader sends trades to a line, and in what order it proposes their commits.
//!
//! None of this bears on safety: the state refuses a commit that is out of turn. It only lets a commit be proposed
//! right behind the one ahead of it, so that a whole line can end in one round.

use std::collections::BTreeSet;

use edgeward_store::{Body, Crowding, Manner, RequestId, State, Unsettled};

use crate::effect::RequestKey;
use crate::env::Env;

/// So many preparations that meet holds on their counters are a crowd. A line costs each trade one more commit.
const CROWD: u32 = 4;
/// A partition that keeps so many decisions is the busy one itself, and holds no keys for a line elsewhere.
const BUSY_DECISIONS: usize = 8;

#[derive(Default)]
pub(super) struct Lines {
    /// The preparations that a line would have spared a wait, since the last review.
    conflicts: u32,
    /// The attempts in line whose ends have been let through.
    ending: BTreeSet<RequestId>,
    /// Commits, each with the attempt that it waits for. The table of requests bounds them.
    waiting: Vec<(RequestId, RequestKey)>,
}

impl Lines {
    /// Whether the preparation's coordinator should try another manner. Nobody joins a line that is stuck.
    pub(super) fn turns_away(
        &mut self,
        body: &Body,
        state: &State,
        is_stuck: impl FnOnce() -> bool,
    ) -> bool {
        match body.manner() {
            Manner::Alone => false,
            Manner::InLine => is_stuck(),
            Manner::Deciding => {
                let mut decisions =
                    state.unsettled().filter(|it| matches!(it.1, Unsettled::Decision(_)));
                decisions.nth(BUSY_DECISIONS - 1).is_some()
            }
            Manner::AloneUnlessCrowded => state.crowding(body).is_some_and(|it| {
                self.conflicts = self.conflicts.saturating_add((it != Crowding::None).into());
                (it == Crowding::Line || self.conflicts >= CROWD) && !is_stuck()
            }),
        }
    }

    /// Returns whether this end of a hold must wait for its turn, and has been kept.
    pub(super) fn keep(
        &mut self,
        (key, attempt): (RequestKey, RequestId),
        is_commit: bool,
        state: &State,
        env: &mut Env,
    ) -> bool {
        if !state.is_in_line(attempt) {
            return false;
        }
        // It may be back because one ahead of it was never proposed after all.
        let is_back = self.ending.remove(&attempt);
        let mut ahead = state.ahead_of(attempt).take_while(|_| is_commit);
        if let Some(awaited) = ahead.find(|it| is_back || !self.ending.contains(it)) {
            self.waiting.push((awaited, key));
            return true;
        }
        self.ending.insert(attempt);
        env.reroute(self.waiting.extract_if(.., |it| it.0 == attempt).map(|(_, key)| key));
        false
    }

    /// Looks at a state that has changed.
    pub(super) fn follow(&mut self, state: &State, env: &mut Env) {
        if self.ending.is_empty() && self.waiting.is_empty() {
            return;
        }
        let (in_line, shard) = (BTreeSet::from_iter(state.in_line()), env.shard());
        self.ending.retain(|it| in_line.contains(it));
        self.waiting.retain(|(_, key)| shard.request(*key).is_some());
        env.reroute(self.waiting.extract_if(.., |it| !in_line.contains(&it.0)).map(|(_, key)| key));
    }

    pub(super) fn on_review(&mut self) {
        self.conflicts = 0;
    }

    pub(super) fn end(self, env: &mut Env) {
        env.reroute(self.waiting.into_iter().map(|(_, key)| key));
    }
}
