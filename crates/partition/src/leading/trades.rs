//! Requests that wait for a trade's hold, and the holds and decisions whose coordinators seem to have gone.
//!
//! None of this must last, and its times decide only when to act: another leader starts afresh from the state.
//!
//! **What is unsettled at two reviews in a row is taken out of its coordinator's hands.** A leader also reviews as it
//! begins. As it ends it leaves the next review to its shard, or a partition that kept moving would keep its holds for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_paxos::Slot;
use edgeward_schema::trade::{Leftover, Standing};
use edgeward_schema::{Address, Failure, Operation, Request, SYSTEM_KEYSPACE};
use edgeward_store::{Body, Claims, Level, Party, Rejection, RequestId, State, Unsettled};

use super::lines::Lines;
use super::trade_order::{Question, TradeOrder, is_ordered, may_inherit_hold};
use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;
use crate::residency;

const REVIEW_EVERY: Duration = ms(1000);
/// Overlapping holds could keep a scan waiting for ever. After this long, no more are taken in its way until it is served.
const STARVED_AFTER: Duration = ms(250);
/// Each is looked at after every commit. So many more may wait for holds that are stuck.
const MAX_WAITING: usize = 256;

/// Empty unless the state has holds or decisions, or a crowd waits for a line.
#[derive(Default)]
pub(super) struct Trades(Option<Box<Open>>);

struct Open {
    waiting: Vec<(RequestKey, Instant)>,
    review_at: Instant,
    /// The attempts that were unsettled at the last review.
    suspects: BTreeSet<RequestId>,
    /// Those that were so at the one before, too. Refusing new holds would not help what waits for these.
    stuck: BTreeSet<RequestId>,
    lines: Lines,
    order: TradeOrder,
}

impl Open {
    fn review(&mut self, state: &State, core: &Core, env: &mut Env) {
        self.stuck.clear();
        for (attempt, it) in state.unsettled().filter(|(it, _)| self.suspects.contains(it)) {
            let leftover = leftover(attempt, &it, core.descriptor().address());
            self.stuck.insert(attempt);
            env.push(Effect::Settle(Box::new(leftover)));
        }
        self.order.on_asked(|it| self.stuck.contains(&it).then_some(Question::Inquiry), env.view());
        self.suspects = state.unsettled().map(|(attempt, _)| attempt).collect();
    }

    /// Asks the deciders of the holds that keep writes waiting.
    fn ask_after_overdue(&mut self, core: &mut Core, env: &mut Env) {
        let overdue = BTreeMap::from_iter(self.order.overdue(env.now()));
        if overdue.is_empty() {
            return self.order.on_timer(env);
        }
        residency::load_head(core, env);
        let Some(state) = core.content().cached() else { return };
        for (attempt, it) in state.unsettled() {
            let leftover = || Box::new(leftover(attempt, &it, core.descriptor().address()));
            match (overdue.get(&attempt), &it) {
                (Some(Question::Probe), Unsettled::Hold(_)) => env.push(Effect::Probe(leftover())),
                (Some(Question::Inquiry), _) => env.push(Effect::Settle(leftover())),
                _ => {}
            }
        }
        self.order.on_asked(|it| overdue.get(&it).copied(), env.view());
        self.order.on_timer(env);
    }

    /// Whether a preparation has been kept until a line has room. If not, it may go on to take its hold, or to wait for it.
    fn admit(
        &mut self,
        (key, attempt, body): (RequestKey, RequestId, &Body),
        (state, last): (&State, Slot),
        env: &mut Env,
    ) -> Result<bool, Rejection> {
        if state.would_put_expiry_off(attempt, body) || self.would_starve(attempt, body, state, env)
        {
            return Err(Rejection::Abandoned);
        }
        let is_stuck = || is_stuck(&self.stuck, &Claims::of_write(body), state);
        self.lines.admit((key, body), (state, last), is_stuck, env)
    }

    /// Whether this preparation would keep a starved request waiting. It yields to no younger attempt, so the oldest gets through.
    fn would_starve(&self, attempt: RequestId, body: &Body, state: &State, env: &Env) -> bool {
        let own = Claims::of_write(body);
        let starved = self.waiting.iter().filter(|(_, since)| env.now() - *since >= STARVED_AFTER);
        starved.filter_map(|(key, _)| env.shard().request(*key)).any(|it| {
            if matches!(&it.operation, Operation::Write { id, body } if body.is_trade() && *id >= attempt) {
                return false;
            }
            let claims = claims(&it.operation);
            claims.meet(&own) && !is_stuck(&self.stuck, &claims, state)
        })
    }

    fn is_stuck(&self, operation: &Operation, state: &State) -> bool {
        !self.stuck.is_empty() && is_stuck(&self.stuck, &claims(operation), state)
    }

    fn has_room_for(&self, is_stuck: bool) -> bool {
        match self.waiting.len() / MAX_WAITING {
            0 => true,
            1 => !self.stuck.is_empty() && !is_stuck,
            _ => false,
        }
    }
}

impl Trades {
    #[inline]
    pub(super) fn are_any(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the request must follow an earlier leader's holds, and this one may not know them all yet.
    #[inline]
    pub(super) fn may_miss_hold(
        &mut self,
        request: &Request,
        has_seen_state: bool,
        core: &Core,
        env: &mut Env,
    ) -> bool {
        let has_seen_state = has_seen_state || {
            self.on_change(core, env);
            core.content().cached().is_some()
        };
        (!has_seen_state || may_inherit_hold(core))
            && is_ordered(&request.operation)
            && core.descriptor().keyspace != SYSTEM_KEYSPACE
    }

    /// Returns whether the request must wait, and has been kept.
    #[cold]
    pub(super) fn keep(
        &mut self,
        key: RequestKey,
        operation: &Operation,
        core: &Core,
        env: &mut Env,
    ) -> Result<bool, Failure> {
        let (Some(open), state) = (&mut self.0, core.content().cached()) else { return Ok(false) };
        // A write of held keys goes on to wait for those, where it counts as starved.
        let is_held = |it| !is_step(operation) && is_held_up(operation, it, env.view());
        if !state.is_some_and(is_held) && open.order.keep((key, operation), state, env)? {
            return Ok(true);
        }
        let Some(state) = state else { return Ok(false) };
        if let Operation::Write { id, body } = operation {
            if let Some(is_commit) = body.ends_hold() {
                open.order.on_ending(*id, env.view());
                return Ok(open.lines.keep((key, *id), is_commit, state, env));
            }
            if body.prepares_trade()
                && open
                    .admit((key, *id, body), (state, core.log().last()), env)
                    .map_err(Failure::Rejected)?
            {
                return Ok(true);
            }
        }
        if !is_held_up(operation, state, env.view()) {
            return Ok(false);
        }
        let is_stuck = open.is_stuck(operation, state);
        if !open.has_room_for(is_stuck) {
            let is_contended = !is_stuck && env.view().catalog().level >= Level::FOURTH;
            return Err(if is_contended { Failure::Contended } else { Failure::Overloaded });
        }
        open.waiting.push((key, env.now()));
        env.push(Effect::HeldUp { key, is_stuck });
        Ok(true)
    }

    /// The same for a `Locate` that has been confirmed. It may have come before this leader knew its holds.
    pub(super) fn keep_locate(&mut self, key: RequestKey, core: &Core, env: &mut Env) -> bool {
        (!self.are_any()).then(|| self.on_change(core, env));
        let kept = self.0.as_mut().map(|it| it.order.keep((key, &Operation::Locate), None, env));
        kept.unwrap_or(Ok(false)).map_err(|it| env.answer(key, Err(it))).unwrap_or(true)
    }

    pub(super) fn on_undecided(&mut self, attempt: RequestId, at: Instant, env: &mut Env) {
        self.0.iter_mut().for_each(|it| it.order.on_undecided(attempt, at, env));
    }

    /// Looks at a state that has changed, or has just been loaded.
    #[inline]
    pub(super) fn on_change(&mut self, core: &Core, env: &mut Env) {
        if let Some(state) =
            core.content().cached().filter(|it| self.are_any() || it.has_unsettled())
        {
            self.follow(state, core, env);
        }
    }

    pub(super) fn on_timer(&mut self, core: &mut Core, env: &mut Env) {
        let Some(open) = &mut self.0 else { return };
        open.ask_after_overdue(core, env);
        if env.now() < open.review_at {
            return env.wake(open.review_at);
        }
        env.wake(env.now() + REVIEW_EVERY);
        residency::load_head(core, env);
        let Some(state) = core.content().cached() else { return };
        open.review_at = env.now() + REVIEW_EVERY;
        open.review(state, core, env);
        for &(key, _) in &open.waiting {
            let is_stuck =
                env.shard().request(key).is_some_and(|it| open.is_stuck(&it.operation, state));
            env.push(Effect::HeldUp { key, is_stuck });
        }
        open.lines.on_review(state.in_line().any(|it| open.stuck.contains(&it)), env);
        self.follow(state, core, env);
    }

    /// Looks at the state that earlier leaders have left.
    pub(super) fn inherit(&mut self, core: &Core, env: &mut Env) {
        self.on_change(core, env);
        if let (Some(open), Some(state)) = (&mut self.0, core.content().cached()) {
            open.review(state, core, env);
        }
    }

    pub(super) fn end(self, core: &Core, env: &mut Env) {
        let Some(open) = self.0 else { return };
        let unsettled = core.content().cached().into_iter().flat_map(State::unsettled);
        for (attempt, it) in unsettled.filter(|(it, _)| open.suspects.contains(it)) {
            let leftover = leftover(attempt, &it, core.descriptor().address());
            env.push(Effect::SettleLater(Box::new(leftover)));
        }
        env.reroute(open.waiting.into_iter().map(|(key, _)| key));
        open.lines.end(env);
        open.order.end(env);
    }

    #[cold]
    fn follow(&mut self, state: &State, core: &Core, env: &mut Env) {
        let open = self.0.get_or_insert_with(|| {
            let review_at = env.now() + REVIEW_EVERY;
            env.wake(review_at);
            Box::new(Open {
                waiting: Vec::new(),
                review_at,
                suspects: BTreeSet::new(),
                stuck: BTreeSet::new(),
                lines: Lines::default(),
                order: TradeOrder::default(),
            })
        });
        let (shard, view) = (env.shard(), env.view());
        let is_free = |(key, _): &mut (RequestKey, Instant)| {
            shard.request(*key).is_none_or(|it| !is_held_up(&it.operation, state, view))
        };
        env.reroute(open.waiting.extract_if(.., is_free).map(|(key, _)| key));
        open.order.follow(state, core, env);
        open.lines.follow(state, core.log().applied(), env);
        self.0.take_if(|it| !state.has_unsettled() && !it.lines.has_crowd());
    }
}

/// A seal waits for holds, so an edition that is being sealed takes no more. The catalog tells each new leader so.
#[inline]
pub(super) fn check_new_hold(request: &Request, body: &Body, view: View) -> Result<(), Failure> {
    match body.prepares_trade() && view.catalog().is_sealed(request.address.keyspace()) {
        true => Err(Failure::Unavailable("its keyspace is passing to a new edition".into())),
        false => Ok(()),
    }
}

fn is_stuck(stuck: &BTreeSet<RequestId>, claims: &Claims, state: &State) -> bool {
    !stuck.is_empty() && state.holds_against(claims).any(|it| stuck.contains(&it))
}

fn leftover(attempt: RequestId, unsettled: &Unsettled, own: Address) -> Leftover {
    let addresses = |parties: &[Party]| Vec::from_iter(parties.iter().map(Address::from));
    let (others, standing) = match *unsettled {
        Unsettled::Hold(others) => (others, Standing::Undecided),
        Unsettled::Polled(others) => (others, Standing::Orphaned),
        Unsettled::Commit(others) => (others, Standing::Committed),
        Unsettled::Decision(all) => {
            let (holders, standing) = (addresses(all), Standing::Committed);
            return Leftover { attempt, decider: own, holders, peers: Vec::new(), standing };
        }
    };
    let (mut holders, mut peers) = (vec![own], addresses(&others[1..]));
    if standing == Standing::Committed {
        holders.append(&mut peers);
    }
    Leftover { attempt, decider: Address::from(&others[0]), holders, peers, standing }
}

fn is_step(operation: &Operation) -> bool {
    matches!(operation, Operation::Write { body, .. } if body.is_trade())
}

fn claims(operation: &Operation) -> Claims {
    match operation {
        Operation::Write { body, .. } => Claims::of_write(body),
        Operation::Read(read) => Claims::of_read(read),
        _ => Claims::of_export(),
    }
}

fn is_held_up(operation: &Operation, state: &State, view: View) -> bool {
    let now_ms = if view.is_time_agreed() { view.agreed_ms() } else { 0 };
    match operation {
        Operation::Write { id, body } => state.holds_up_write(*id, body, now_ms),
        Operation::Read(read) => state.holds_up_read(read),
        Operation::Export { .. } | Operation::ExportChanges { .. } => state.holds_up_export(),
        _ => false,
    }
}
