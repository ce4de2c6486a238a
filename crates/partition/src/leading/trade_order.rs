//! Gives a write a later version than any trade that its sender can have seen in another partition.
//!
//! **The rule: a write is proposed only once the writing holds that were here when it came have ended, or their
//! deciders have left an inquiry unanswered.** Later holds keep it no longer, so it never starves.
//!
//! A trade waits likewise, but only while it holds nothing, so none waits in a circle: its coordinator first locates
//! each part, unless that is the only one to prepare. See `journal/bugs/a-write-before-a-trade-that-it-had-seen.md`.

use std::time::Duration;

use edgeward_cluster::{Instant, ms};
use edgeward_schema::{Failure, Operation};
use edgeward_store::{Claims, Command, Manner, RequestId, State};

use super::controls::inherited;
use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;

/// A hold that keeps a write waiting is inquired after at this age. That abandons an attempt which is only slow.
const INQUIRE_AFTER: Duration = ms(1000);
/// A decider that takes longer to end the hold is out of reach. A failover fits in the two.
const ANSWER_WITHIN: Duration = ms(1000);
/// More inherited slots than these are waited for, and not searched for preparations.
const MOST_SEARCHED: usize = 256;

#[derive(Default)]
pub(super) struct TradeOrder {
    /// The state's holds, in its order.
    holds: Vec<Seen>,
    /// Holds that were seen by then may be an earlier leader's, so they count as older than every request.
    inherited_by: Instant,
    has_inherited: bool,
    /// Each with when the last hold that it waits for was seen.
    waiting: Vec<(Instant, RequestKey)>,
}

struct Seen {
    attempt: RequestId,
    may_write: bool,
    at: Instant,
    inquired_at: Option<Instant>,
}

impl Seen {
    fn is_awaited(&self, now: Instant) -> bool {
        self.may_write && self.inquired_at.is_none_or(|at| now < at + ANSWER_WITHIN)
    }
}

impl TradeOrder {
    /// Returns whether the request must wait, and has been kept.
    pub(super) fn keep(
        &mut self,
        (key, operation): (RequestKey, &Operation),
        state: Option<&State>,
        env: &mut Env,
    ) -> Result<bool, Failure> {
        let (now, came_at) = (env.now(), env.shard().arrived_at(key));
        let Some(came_at) = came_at.filter(|_| !self.holds.is_empty() && is_ordered(operation))
        else {
            return Ok(false);
        };
        let earlier =
            &self.holds[..self.holds.partition_point(|it| it.at <= came_at.max(self.inherited_by))];
        let last = match (operation, state) {
            // It follows those that share its keys in any case, and may join their line.
            (Operation::Write { body, .. }, Some(state)) if body.is_trade() => {
                let claims = Claims::of_write(body);
                let mut sharing = state.holds_against(&claims).peekable();
                let others = earlier.iter().filter(|it| sharing.next_if_eq(&it.attempt).is_none());
                others.fold(None, |last, it| it.is_awaited(now).then_some(it).or(last))
            }
            _ => earlier.iter().rfind(|it| it.is_awaited(now)),
        };
        let Some(last) = last else { return Ok(false) };
        if self.waiting.len() >= super::MAX_QUEUED {
            return Err(Failure::Overloaded);
        }
        self.waiting.push((last.at, key));
        env.push(Effect::HeldUp { key, is_stuck: false });
        (self.waiting.len() == 1).then(|| self.set_timer(env));
        Ok(true)
    }

    /// Looks at a state that has changed.
    pub(super) fn follow(&mut self, state: &State, core: &Core, env: &mut Env) {
        if !std::mem::replace(&mut self.has_inherited, has_applied_inherited(core)) {
            self.inherited_by = env.now();
        }
        let mut holds = state.holds().peekable();
        self.holds.retain(|seen| holds.next_if(|it| it.0 == seen.attempt).is_some());
        let at = env.now();
        let new = |(attempt, may_write)| Seen { attempt, may_write, at, inquired_at: None };
        self.holds.extend(holds.map(new));
        self.let_go(env);
    }

    /// The attempts to inquire after now.
    pub(super) fn overdue(&self, now: Instant) -> impl Iterator<Item = RequestId> {
        let old = self.holds.iter().take_while(move |it| now >= it.at + INQUIRE_AFTER);
        old.filter(|it| it.may_write && it.inquired_at.is_none() && !self.waiting.is_empty())
            .map(|it| it.attempt)
    }

    pub(super) fn on_inquired(&mut self, is_inquired: impl Fn(RequestId) -> bool, now: Instant) {
        for hold in self.holds.iter_mut().filter(|it| is_inquired(it.attempt)) {
            hold.inquired_at.get_or_insert(now);
        }
    }

    pub(super) fn on_timer(&mut self, env: &mut Env) {
        self.let_go(env);
        (!self.waiting.is_empty()).then(|| self.set_timer(env));
    }

    pub(super) fn end(self, env: &mut Env) {
        env.reroute(self.waiting.into_iter().map(|(_, key)| key));
    }

    fn let_go(&mut self, env: &mut Env) {
        if self.waiting.is_empty() {
            return;
        }
        let first = self.holds.iter().find(|it| it.is_awaited(env.now())).map(|it| it.at);
        let free = self.waiting.extract_if(.., |(last, _)| first.is_none_or(|it| *last < it));
        env.reroute(free.map(|(_, key)| key));
    }

    fn set_timer(&self, env: &mut Env) {
        let awaited = self.holds.iter().filter(|it| it.is_awaited(env.now()));
        let due = |it: &Seen| it.inquired_at.map_or(it.at + INQUIRE_AFTER, |at| at + ANSWER_WITHIN);
        awaited.map(due).min().inspect(|at| env.wake(*at));
    }
}

/// Whether it makes a version or comes before a trade that does, and holds nothing while it waits.
pub(super) fn is_ordered(operation: &Operation) -> bool {
    match operation {
        Operation::Locate => true,
        Operation::Write { id, body } if body.is_trade() => {
            body.prepares_first()
                && matches!(body.manner(), Manner::Alone | Manner::AloneUnlessCrowded)
                && !body.is_look(*id)
        }
        Operation::Write { body, .. } => body.is_transaction() && !body.only_reads(),
        _ => false,
    }
}

/// Whether a slot of an earlier leader's that is yet to apply may take a hold.
#[inline]
pub(super) fn may_inherit_hold(core: &Core) -> bool {
    let may_prepare = |(count, command): (usize, &[u8])| {
        count >= MOST_SEARCHED || Command::is_step_of_trade(command)
    };
    !has_applied_inherited(core) && inherited(core).enumerate().any(may_prepare)
}

#[inline]
fn has_applied_inherited(core: &Core) -> bool {
    core.log().applied() >= core.leader().inherited()
}
