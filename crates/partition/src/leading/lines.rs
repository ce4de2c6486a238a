//! When a leader sends trades to a line, and in what order it proposes their commits.
//!
//! None of this bears on safety: the state refuses a commit that is out of turn. It only lets a commit be proposed
//! right behind the one ahead of it, so that a whole line can end in one round.

use std::collections::BTreeSet;

use edgeward_paxos::Slot;
use edgeward_store::{Body, Crowding, Manner, Rejection, RequestId, State, Unsettled};

use super::door::Door;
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
    door: Door,
}

impl Lines {
    /// Returns whether the preparation must wait for room in a line, and has been kept.
    pub(super) fn admit(
        &mut self,
        (key, body): (RequestKey, &Body),
        (state, last): (&State, Slot),
        is_stuck: impl FnOnce() -> bool,
        env: &mut Env,
    ) -> Result<bool, Rejection> {
        match (self.turns_away(body, state, is_stuck), body.manner()) {
            (true, Manner::AloneUnlessCrowded) if !self.door.lets_in(env) => {
                // Its other parts may hold keys that the line needs.
                if !body.prepares_first() {
                    return Err(Rejection::Abandoned);
                }
                self.door.keep(key, env);
                Ok(true)
            }
            (true, _) => Err(Rejection::Crowded),
            (false, manner) => {
                (manner == Manner::InLine).then(|| self.door.on_joining(last, env.now()));
                Ok(false)
            }
        }
    }

    pub(super) fn has_crowd(&self) -> bool {
        self.door.has_waiting()
    }

    /// Whether the preparation's coordinator should try another manner. Nobody joins a line that is stuck.
    fn turns_away(&mut self, body: &Body, state: &State, is_stuck: impl FnOnce() -> bool) -> bool {
        match body.manner() {
            Manner::Alone | Manner::Last => false,
            Manner::InLine => is_stuck(),
            Manner::Deciding => {
                let mut decisions =
                    state.unsettled().filter(|it| matches!(it.1, Unsettled::Decision(_)));
                decisions.nth(BUSY_DECISIONS - 1).is_some()
            }
            Manner::AloneUnlessCrowded => state.crowding(body).is_some_and(|it| {
                self.conflicts = self.conflicts.saturating_add((it != Crowding::None).into());
                (it == Crowding::Line || self.conflicts >= CROWD || self.has_crowd()) && !is_stuck()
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
    pub(super) fn follow(&mut self, state: &State, applied: Slot, env: &mut Env) {
        self.door.on_change(state.in_line().count(), applied, env);
        if self.ending.is_empty() && self.waiting.is_empty() {
            return;
        }
        let (in_line, shard) = (BTreeSet::from_iter(state.in_line()), env.shard());
        self.ending.retain(|it| in_line.contains(it));
        self.waiting.retain(|(_, key)| shard.request(*key).is_some());
        env.reroute(self.waiting.extract_if(.., |it| !in_line.contains(&it.0)).map(|(_, key)| key));
    }

    /// A line that `is_stuck` makes no room, and its crowd is to hear of the outage.
    pub(super) fn on_review(&mut self, is_stuck: bool, env: &mut Env) {
        self.conflicts = 0;
        is_stuck.then(|| self.door.open(env));
    }

    pub(super) fn end(mut self, env: &mut Env) {
        self.door.open(env);
        env.reroute(self.waiting.into_iter().map(|(_, key)| key));
    }
}
