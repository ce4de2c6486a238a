//! Expires keys and large results, and retires a deleted partition, when their time has come.
//!
//! Each of these goes through the log, so that replicas agree on it whatever their clocks say.
//!
//! **The rule: a leader with an agreed time answers no read with what was due when that read came.**
//! One with none takes the same steps by the time that has surely come, and no request waits for those.

use std::num::NonZeroU64;

use edgeward_cluster::{View, ms};
use edgeward_paxos::Member;
use edgeward_schema::{Answer, Descriptor, Operation};
use edgeward_store::limits::MAX_STEPS;
use edgeward_store::{
    Body, Clock, Command, Condition, Item, Level, RequestId, State, Test, Transaction, Write,
};

use super::generation::{ASK_AGAIN_AFTER, Generation};
use super::watchers::{has_time_jumped, may_expire};
use super::writes::Writes;
use crate::core::Core;
use crate::effect::{Effect, RequestKey};
use crate::env::Env;
use crate::residency;

/// The leader looks again this soon at the latest, in case the clocks are set meanwhile.
const LONGEST_SLEEP_MS: u64 = 60_000;
/// At most so many steps are added for each commit, since writes queue behind them.
const MOST_EXTRA_STEPS: u8 = 128;
/// A page of an export waits for so long, or for half its time. A backup with due keys is better than none.
const LONGEST_EXPORT_WAIT_MS: u64 = 5000;
/// What has lapsed may be held, so a leader then tries no more often than this.
const HELD_LAPSE_PAUSE_MS: u64 = 250;

#[derive(Default)]
pub(super) struct Expiry {
    /// When something in the state is next due, by the agreed clock.
    next_ms: Option<NonZeroU64>,
    /// The same for a leader with no agreed time, which leaves provisional deadlines alone.
    next_lapse_ms: ShortTime,
    /// Whether it has had its turn, and waits only for its head. Thousands may be due at one time.
    has_turn: bool,
    /// Steps that were added since the last one that waited for the leader's own commands to apply.
    extra_steps: u8,
}

/// A time or none, in the six bytes that a leader has to spare. One after the year 10,000 counts as earlier.
#[derive(Clone, Copy, Default)]
struct ShortTime([u8; 6]);

impl ShortTime {
    fn new(at_ms: Option<NonZeroU64>) -> Self {
        let [low @ .., _, _] = at_ms.map_or(0, NonZeroU64::get).min((1 << 48) - 1).to_le_bytes();
        Self(low)
    }

    fn get(self) -> Option<NonZeroU64> {
        let mut bytes = [0; 8];
        bytes[..6].copy_from_slice(&self.0);
        NonZeroU64::new(u64::from_le_bytes(bytes))
    }
}

impl Expiry {
    pub(super) fn is_due(&self, view: View) -> bool {
        self.next_ms.is_some_and(|at| at.get() <= latest_ms(view)) || self.has_lapsed(view)
    }

    fn has_lapsed(&self, view: View) -> bool {
        self.next_lapse_ms.get().is_some_and(|at| Some(at.get()) <= lapsed_ms(view))
    }

    /// Looks at a state that has changed, and sets the timer for whatever is due next.
    pub(super) fn on_change(
        &mut self,
        generation: &mut Generation,
        core: &mut Core,
        env: &mut Env,
    ) {
        let view = env.view();
        let may_lapse = may_lapse(core, view);
        let look = |it: &State| {
            let lapse_ms = may_lapse.then(|| self.lapse_ms_of(it, view)).flatten();
            (it.next_expiry_ms(), lapse_ms, it.is_deleted())
        };
        let found = core.with_state(env, |it, _| Ok((look(it), generation.observe(it))));
        let Some(((mut next_ms, lapse_ms, is_deleted), is_news)) = found else { return };
        self.next_lapse_ms = ShortTime::new(lapse_ms);
        if (is_deleted || is_news) && generation.has_end_to_record(core, env.view()) {
            env.wake_now();
        }
        if is_deleted && next_ms.is_none() {
            next_ms = retirement_ms(core, env).or_else(|| first_write_due_ms(core, env.view()));
        }
        let next_ms = next_ms.into_iter().chain(large_results_expiry_ms(core, env.view())).min();
        self.next_ms = next_ms.and_then(|at| NonZeroU64::new(at.max(1)));
        self.set_timer(env);
    }

    /// A pause that has begun is not drawn out by later changes.
    #[cold]
    fn lapse_ms_of(&self, state: &State, view: View) -> Option<NonZeroU64> {
        let paused_ms = lapsed_ms(view).filter(|_| state.holds_any()).map_or(1, |now_ms| {
            (now_ms + HELD_LAPSE_PAUSE_MS)
                .min(self.next_lapse_ms.get().map_or(u64::MAX, NonZeroU64::get))
        });
        NonZeroU64::new(state.next_lapse_ms()?.max(paused_ms))
    }

    /// Returns whether anything is due, in which case [`Self::on_timer`] now acts on it.
    pub(super) fn take_turn(&mut self, view: View) -> bool {
        self.has_turn = self.is_due(view);
        self.has_turn
    }

    pub(super) fn on_timer(
        &mut self,
        generation: &mut Generation,
        writes: &mut Writes,
        core: &mut Core,
        env: &mut Env,
    ) {
        if !self.is_due(env.view()) {
            self.set_timer(env);
        } else if !may_expire(core, env.view()) && !self.has_lapsed(env.view()) {
            forget_large_results(generation, writes, core, env);
            // It may have had an agreed time when the state last changed.
            if let Some(state) = core.content().cached().filter(|_| may_lapse(core, env.view())) {
                self.next_lapse_ms = ShortTime::new(self.lapse_ms_of(state, env.view()));
            }
            env.wake(env.now() + ms(1000));
        } else if !self.has_turn {
            env.push(Effect::WantsExpiryTurn);
        } else if generation.may_propose(core) && residency::load_head(core, env) {
            (self.has_turn, self.extra_steps) = (false, 0);
            if let Some(now_ms) = lapsed_ms(env.view()) {
                self.next_lapse_ms = ShortTime::default();
                let clock = stamp(Clock { now_ms, ..Clock::default() }, env.view());
                return generation.propose(&Command::Lapse(clock), core, env);
            }
            expire_or_retire(generation, core, env);
            self.add_steps_for_crowd(core, env);
        }
    }

    /// Whether a request must wait, since its `answer` has something that was due when it came.
    /// What falls due later does not count, or a scan could wait for ever.
    #[inline]
    pub(super) fn comes_first(
        &mut self,
        (key, answer): (RequestKey, &Answer),
        generation: &mut Generation,
        core: &mut Core,
        env: &mut Env,
    ) -> bool {
        let (view, Some(request)) = (env.view(), env.shard().request(key)) else { return false };
        let (read, items) = match (&request.operation, answer) {
            (Operation::Read(read), Answer::Found(found)) => (Some(read), found.finding.items()),
            (_, Answer::Exported(it)) => (None, &it.page.items[..]),
            _ => return false,
        };
        let deadline = env.shard().deadline(key);
        let left_ms = deadline.map_or(0, |it| (it.max(view.now()) - view.now()).as_millis() as u64);
        let waited_ms = u64::from(request.timeout_ms).saturating_sub(left_ms + 1);
        let asked_ms = view.agreed_ms().saturating_sub(waited_ms);
        let is_due = generation.is_clients()
            && may_expire(core, view)
            && (read.is_some() || waited_ms < left_ms.min(LONGEST_EXPORT_WAIT_MS))
            && core.with_state(env, |it, pages| it.shows_due((read, items), asked_ms, pages))
                != Some(false);
        if !is_due {
            return false;
        }
        if core.content().cached().is_some_and(|it| it.is_end_put_off(it.now_ms())) {
            return read.is_some();
        }
        self.hurry(items, generation, core, env);
        true
    }

    /// Takes a step out of turn, which begins with `items`. Behind a crowd it takes many, and waits for no commit.
    #[cold]
    fn hurry(
        &mut self,
        items: &[Item],
        generation: &mut Generation,
        core: &mut Core,
        env: &mut Env,
    ) {
        let (clock, Some(overdue)) = (step_clock(env.view()), overdue_leaves(core)) else { return };
        let may_add = self.extra_steps < MOST_EXTRA_STEPS && generation.is_confirmed();
        if generation.may_propose(core) {
            self.extra_steps = 0;
            generation.propose(&step_for(items, clock), core, env);
        } else if overdue > 0 && may_add && core.is_current() {
            if clock.level >= Level::THIRD && !items.is_empty() {
                self.add_step(&step_for(items, clock), core, env);
            }
        } else {
            return;
        }
        self.add_steps_for_crowd(core, env);
    }

    /// One step expires about a leaf, so a crowd would otherwise take a commit for each.
    fn add_steps_for_crowd(&mut self, core: &mut Core, env: &mut Env) {
        for _ in usize::from(self.extra_steps)..overdue_leaves(core).unwrap_or(0) {
            self.add_step(&Command::Tick(step_clock(env.view())), core, env);
        }
    }

    /// Like a client's write, it is right in any state, and no command of the leader's waits for it.
    fn add_step(&mut self, step: &Command, core: &mut Core, env: &mut Env) {
        self.extra_steps += 1;
        let entry = super::feed::encode_own(step, core, env);
        core.replica_mut().propose(entry.into());
        env.push(Effect::Flush);
    }

    fn set_timer(&self, env: &mut Env) {
        if let Some(at) = self.next_ms {
            let wait_ms = at.get().saturating_sub(latest_ms(env.view())).min(LONGEST_SLEEP_MS);
            env.wake(env.now() + ms(wait_ms));
        }
    }
}

/// The directory's keys stand for watchers, which may come back.
#[inline]
fn may_lapse(core: &Core, view: View) -> bool {
    !view.is_time_agreed() && !core.descriptor().is_directory()
}

/// A guess may be behind what has lapsed.
#[inline]
fn latest_ms(view: View) -> u64 {
    view.agreed_ms().max(lapsed_ms(view).unwrap_or(0))
}

#[inline]
fn lapsed_ms(view: View) -> Option<u64> {
    view.time().lapsed_ms(view.now()).filter(|_| view.catalog().level >= Level::FOURTH)
}

/// It counts to half of the most extra steps. The other half is left for the keys of reads.
fn overdue_leaves(core: &Core) -> Option<usize> {
    Some(core.content().cached()?.overdue_leaves(usize::from(MOST_EXTRA_STEPS / 2)))
}

fn step_clock(view: View) -> Clock {
    stamp(Clock { now_ms: view.agreed_ms(), is_agreed: true, ..Clock::default() }, view)
}

/// Adds what else the leader knows of the time, and the level.
#[inline]
pub(super) fn stamp(clock: Clock, view: View) -> Clock {
    let clock = Clock { has_jumped: has_time_jumped(view), level: view.catalog().level, ..clock };
    match clock.is_agreed {
        true => clock,
        false => {
            let reached_ms = view.time().reached_ms(view.now()).unwrap_or(0);
            Clock {
                reached_ms,
                vouched_ms: view.time().vouched_ms(view.now()).unwrap_or(0),
                ..clock
            }
        }
    }
}

/// Has the results that `clock` forgets kept for the longest result time of any trade, as far as there is room.
#[inline]
pub(super) fn with_grace(clock: Clock, keyspace: &str, core: &Core, view: View) -> Clock {
    match (view.catalog().result_grace_ms(keyspace), core.content().cached()) {
        (0, _) => clock,
        (grace_ms, Some(state)) => state.grace(clock, grace_ms),
        (grace_ms, None) => clock.with_grace(grace_ms),
    }
}

/// The time by which results may be forgotten. Unless it is agreed, [`Writes::latest_horizon_ms`] must allow that too.
#[inline]
pub(super) fn time_for_results_ms(view: View) -> u64 {
    view.time().vouched_ms(view.now()).or_else(|| view.time().reached_ms(view.now())).unwrap_or(0)
}

/// A command that changes nothing by itself, and names those of `items` that are due.
fn step_for(items: &[Item], clock: Clock) -> Command {
    let due = items.iter().filter(|it| it.expires_at_ms.is_some_and(|at| at <= clock.now_ms));
    let conditions =
        due.take(MAX_STEPS).map(|it| Condition { key: it.key.clone(), test: Test::Absent });
    let tests = Transaction { conditions: conditions.collect(), actions: Vec::new() };
    let write = |body| Command::Write { id: RequestId::REPEATABLE, body, clock };
    Body::encode(&Write::Transaction(tests)).map_or(Command::Tick(clock), write)
}

fn expire_or_retire(generation: &mut Generation, core: &mut Core, env: &mut Env) {
    let (view, now_ms) = (env.view(), env.view().agreed_ms());
    let clock = stamp(Clock::agreed(now_ms, result_ttl_ms(core, view)), view);
    let clock = with_grace(clock, core.descriptor().keyspace, core, view);
    if retirement_ms(core, env).is_none_or(|at| at > now_ms) {
        let has_old_results = large_results_expiry_ms(core, view).is_some_and(|at| at <= now_ms);
        let horizon_ms = if has_old_results { clock.horizon_ms } else { 0 };
        return generation.propose(&Command::Tick(Clock { horizon_ms, ..clock }), core, env);
    }
    // Only a generation's own leaders know which past members have yet to be told of a move. Those of
    // an issued name find out by themselves once its lifetime is over.
    let (leader, is_issued) =
        (core.leader(), Descriptor::of(core.intents().floor()).issued_name().is_some());
    // So do those of a zone that was given up, if it ever returns.
    let is_given_up = |it: Member| {
        let zone = view.zone_of(it.node).map(|zone| &view.topology().zone(zone).name);
        zone.is_some_and(|zone| view.catalog().is_given_up(zone))
    };
    let has_told =
        || leader.has_collected() && leader.untold(core.replica().acceptor()).all(is_given_up);
    let is_watched = core.content().cached().is_some_and(|it| it.changes_kept_until_ms() > 0);
    let is_told =
        if is_issued { !generation.is_epitaph_due_from_home(core, view) } else { has_told() };
    if is_told && !(clock.has_jumped && is_watched) {
        generation.propose(&Command::Retire(clock), core, env);
    } else {
        env.wake(env.now() + ASK_AGAIN_AFTER);
    }
}

/// With no agreed time, results go once they are old by every clock that it has.
fn forget_large_results(
    generation: &mut Generation,
    writes: &mut Writes,
    core: &mut Core,
    env: &mut Env,
) {
    let (view, now_ms) = (env.view(), env.view().agreed_ms());
    let ttl_ms = result_ttl_ms(core, view);
    let latest_ms = writes.latest_horizon_ms(ttl_ms, view).saturating_add(ttl_ms);
    let past_ms = time_for_results_ms(view).min(now_ms).min(latest_ms);
    if large_results_expiry_ms(core, view).is_some_and(|at| at <= past_ms)
        && generation.may_propose(core)
    {
        let horizon_ms = past_ms.saturating_sub(ttl_ms);
        let tick = Command::Tick(Clock { now_ms, horizon_ms, ..Clock::default() });
        generation.propose(&tick, core, env);
    }
}

/// When large results may be dropped. Only a command moves the horizon, so a partition that went
/// idle would otherwise keep them on disk for good.
fn large_results_expiry_ms(core: &Core, view: View) -> Option<u64> {
    let state = core.content().cached()?;
    let graced_ms = || {
        let grace_ms = || view.catalog().result_grace_ms(core.descriptor().keyspace);
        state.large_graced_until_ms().map(|it| it.saturating_add(grace_ms() + Clock::GRACE_UNIT_MS))
    };
    let issued_ms = state.large_results_issued_ms().or_else(graced_ms)?;
    Some(issued_ms.saturating_add(result_ttl_ms(core, view) + 1))
}

#[cold]
fn retirement_ms(core: &mut Core, env: &mut Env) -> Option<u64> {
    let ttl_ms = result_ttl_ms(core, env.view());
    core.with_state(env, |state, _| Ok(state.retirement_ms(ttl_ms)))?
}

/// A partition that began as deleted waits for its write, which may have been refused. A tick then ends the wait.
fn first_write_due_ms(core: &Core, view: View) -> Option<u64> {
    let is_unwritten = core.content().cached()?.now_ms() == 0;
    is_unwritten.then(|| view.agreed_ms().saturating_add(result_ttl_ms(core, view)))
}

fn result_ttl_ms(core: &Core, view: View) -> u64 {
    view.catalog().result_ttl_ms(core.descriptor().keyspace)
}
