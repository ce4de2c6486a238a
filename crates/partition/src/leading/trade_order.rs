//! Gives a write a later version than any trade that its sender can have seen in another partition.
//!
//! **The rule: a write is proposed only once each writing hold that was here when it came has ended, or its decider has
//! since had no decision, or has left an inquiry unanswered.** Later holds keep it no longer, so it never starves.
//!
//! A trade waits likewise, but only while it holds nothing, so none waits in a circle: its coordinator first locates
//! each part, unless that is the only one to prepare. See `journal/bugs/a-write-before-a-trade-that-it-had-seen.md`.

use std::time::Duration;

use edgeward_cluster::{Instant, View, ms, zone_disks};
use edgeward_schema::{Failure, Operation};
use edgeward_store::{Claims, Command, Manner, RequestId, State};

use super::controls::inherited;
use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;

/// At this age the decider of a hold that keeps a write waiting is probed. Most holds have ended by then.
const PROBE_AFTER: Duration = ms(200);
/// A probe that takes longer has met a decision or an outage.
const PROBED_WITHIN: Duration = ms(500);
/// An inquiry then follows, but not before this age. It abandons an attempt which is only slow.
const INQUIRE_AFTER: Duration = ms(1000);
/// A decider that takes longer to end the hold is out of reach. A failover fits in the two.
const ANSWER_WITHIN: Duration = ms(1000);
/// While some zone's disks are slow it has a few syncs longer, up to this. A write then still fits its default timeout.
const MOST_FOR_DISKS: Duration = ms(2000);
/// A hold whose end is on its way through this partition's own log is awaited up to this age.
const ENDING_UNTIL: Duration = ms(10_000);
/// More inherited slots than these are waited for, and not searched for preparations.
const MOST_SEARCHED: usize = 256;

#[derive(Default)]
pub(super) struct TradeOrder {
    /// The state's holds, in its order.
    holds: Vec<Seen>,
    /// Holds that were seen by then may be an earlier leader's, so they count as older than every request.
    inherited_by: Instant,
    has_inherited: bool,
    waiting: Vec<Waiter>,
}

struct Waiter {
    key: RequestKey,
    came_at: Instant,
    /// When the last hold that it waits for was seen.
    last: Instant,
}

struct Seen {
    attempt: RequestId,
    may_write: bool,
    at: Instant,
    /// Of a probe that is yet to be answered.
    probed_at: Option<Instant>,
    /// No request that had come by then can have seen the trade.
    undecided_at: Option<Instant>,
    /// It is set by the first inquiry.
    awaited_until: Option<Instant>,
    /// Whether its commit or release has come here.
    is_ending: bool,
}

/// What a hold's decider is asked.
#[derive(Clone, Copy)]
pub(super) enum Question {
    Probe,
    Inquiry,
}

impl Seen {
    fn new((attempt, may_write): (RequestId, bool), at: Instant) -> Self {
        Self {
            attempt,
            may_write,
            at,
            probed_at: None,
            undecided_at: None,
            awaited_until: None,
            is_ending: false,
        }
    }

    fn is_awaited(&self, now: Instant) -> bool {
        self.may_write && self.awaited_until.is_none_or(|at| now < at)
    }

    fn holds_up(&self, came_at: Instant, now: Instant) -> bool {
        self.is_awaited(now) && self.undecided_at < Some(came_at)
    }

    /// When it is next to be acted on, and with which question. With none, it is then awaited no longer.
    fn next_step(&self) -> (Instant, Option<Question>) {
        match (self.awaited_until, self.probed_at) {
            (Some(at), _) => (at, None),
            (None, None) => (self.at + PROBE_AFTER, Some(Question::Probe)),
            (None, Some(at)) => {
                ((self.at + INQUIRE_AFTER).max(at + PROBED_WITHIN), Some(Question::Inquiry))
            }
        }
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
                others.fold(None, |last, it| it.holds_up(came_at, now).then_some(it).or(last))
            }
            _ => earlier.iter().rfind(|it| it.holds_up(came_at, now)),
        };
        let Some(last) = last else { return Ok(false) };
        if self.waiting.len() >= super::MAX_QUEUED {
            return Err(Failure::Overloaded);
        }
        let is_first =
            self.waiting.last().is_none_or(|it| it.last < last.at || last.undecided_at.is_some());
        self.waiting.push(Waiter { key, came_at, last: last.at });
        env.push(Effect::HeldUp { key, is_stuck: false });
        is_first.then(|| self.set_timer(env));
        Ok(true)
    }

    /// Looks at a state that has changed.
    pub(super) fn follow(&mut self, state: &State, core: &Core, env: &mut Env) {
        if !std::mem::replace(&mut self.has_inherited, has_applied_inherited(core)) {
            self.inherited_by = env.now();
        }
        let mut holds = state.holds().peekable();
        self.holds.retain(|seen| holds.next_if(|it| it.0 == seen.attempt).is_some());
        self.holds.extend(holds.map(|it| Seen::new(it, env.now())));
        self.let_go(env);
    }

    /// What to ask now, and about which attempts.
    pub(super) fn overdue(&self, now: Instant) -> impl Iterator<Item = (RequestId, Question)> {
        self.awaited(now).filter_map(move |it| {
            let (at, question) = it.next_step();
            Some((it.attempt, question.filter(|_| at <= now)?))
        })
    }

    pub(super) fn on_asked(&mut self, asked: impl Fn(RequestId) -> Option<Question>, view: View) {
        let (now, until) = (view.now(), answer_by(view));
        for hold in &mut self.holds {
            match asked(hold.attempt) {
                Some(Question::Probe) => hold.probed_at = Some(now),
                Some(Question::Inquiry) => _ = hold.awaited_until.get_or_insert(until),
                None => {}
            }
        }
    }

    /// Once the ends of a hold and of all before it have come, it waits for no decider, and has its time anew.
    pub(super) fn on_ending(&mut self, attempt: RequestId, view: View) {
        let Some(place) = self.holds.iter().position(|it| it.attempt == attempt) else { return };
        let (earlier, [hold, ..]) = self.holds.split_at_mut(place) else { return };
        hold.is_ending = true;
        if hold.awaited_until.is_some() && earlier.iter().all(|it| it.is_ending) {
            hold.awaited_until =
                hold.awaited_until.max(Some(answer_by(view).min(hold.at + ENDING_UNTIL)));
        }
    }

    pub(super) fn on_undecided(&mut self, attempt: RequestId, at: Instant, env: &mut Env) {
        let Some(hold) = self.holds.iter_mut().find(|it| it.attempt == attempt) else { return };
        (hold.probed_at, hold.undecided_at) = (None, hold.undecided_at.max(Some(at)));
        self.on_timer(env);
    }

    pub(super) fn on_timer(&mut self, env: &mut Env) {
        self.let_go(env);
        self.set_timer(env);
    }

    pub(super) fn end(self, env: &mut Env) {
        env.reroute(self.waiting.into_iter().map(|it| it.key));
    }

    fn let_go(&mut self, env: &mut Env) {
        if self.waiting.is_empty() {
            return;
        }
        // Only one that holds a request up for longer than all before it can be the first to hold any up.
        let mut firsts: Vec<&Seen> = Vec::new();
        for hold in self.holds.iter().filter(|it| it.is_awaited(env.now())) {
            if firsts.last().is_none_or(|it| hold.undecided_at < it.undecided_at) {
                firsts.push(hold);
            }
            if hold.undecided_at.is_none() {
                break;
            }
        }
        let is_free = |waiter: &mut Waiter| {
            firsts.iter().all(|it| waiter.last < it.at || it.undecided_at >= Some(waiter.came_at))
        };
        env.reroute(self.waiting.extract_if(.., is_free).map(|it| it.key));
    }

    /// The holds that some request may be waiting for.
    fn awaited(&self, now: Instant) -> impl Iterator<Item = &Seen> {
        let last = self.waiting.iter().map(|it| it.last).max();
        let came_at = self.waiting.iter().map(|it| it.came_at).max().unwrap_or_default();
        self.holds
            .iter()
            .take_while(move |it| Some(it.at) <= last)
            .filter(move |it| it.holds_up(came_at, now))
    }

    fn set_timer(&self, env: &mut Env) {
        self.awaited(env.now()).map(|it| it.next_step().0).min().inspect(|at| env.wake(*at));
    }
}

fn answer_by(view: View) -> Instant {
    view.now() + ANSWER_WITHIN + MOST_FOR_DISKS.min(zone_disks(view).sync_wait() * 3)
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
