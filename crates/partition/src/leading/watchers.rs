//! Requests that wait for a partition to change.
//!
//! A watcher pulls committed changes out of the replicated state. So it can carry on at any later
//! leader, and a slow watcher holds nothing up.

use std::time::Duration;

use edgeward_cluster::{Instant, View, ms};
use edgeward_schema::{Answer, Failure, Operation};
use edgeward_store::limits::MAX_HISTORY_AGE_MS;
use edgeward_store::{Changes, Command, Lease, Stage, State, Version};

use super::generation::Generation;
use super::large_answers::LargeAnswers;
use crate::core::Core;
use crate::effect::RequestKey;
use crate::env::Env;
use crate::residency;

/// How long a watcher waits for a change before it is answered with none.
pub const WATCH_WAIT: Duration = ms(5000);
/// How often the keeping of changes is renewed while a partition is watched.
pub const RENEW_CHANGES_MS: u64 = 60_000;
/// How long a renewal lasts. A watcher that is cut off just before the next one, in the middle of a
/// step, may still fall as far behind as the history goes.
pub const KEEP_CHANGES_MS: u64 =
    RENEW_CHANGES_MS + MAX_HISTORY_AGE_MS + 2 * WATCH_WAIT.as_millis() as u64;
/// A backup's renewal must still be long enough once it is committed.
const COMMIT_MS: u64 = 2000;
/// Watchers are counted apart from other requests. They wait by design, and must not keep writes out.
const MAX_WATCHERS: usize = 16_384;

/// Few partitions have any, so they are boxed.
#[derive(Default)]
pub(super) struct Watchers(Option<Box<Watched>>);

#[derive(Default)]
struct Watched {
    waiting: Vec<Watcher>,
    /// The versions below this had been reached when a watch last began. A snapshot begins one before each page,
    /// and then asks for the changes since the page before, so a step from there does not wait for a match.
    marked: Version,
}

struct Watcher {
    key: RequestKey,
    /// When it is answered even if nothing has changed.
    until: Instant,
    /// The changes up to this version have nothing for it, and are not searched again.
    searched: Version,
}

impl Watchers {
    pub(super) fn add(
        &mut self,
        key: RequestKey,
        generation: &mut Generation,
        large: &mut LargeAnswers,
        core: &mut Core,
        env: &mut Env,
    ) {
        let watched = self.0.get_or_insert_default();
        if watched.waiting.len() >= MAX_WATCHERS {
            return env.answer(key, Err(Failure::Overloaded));
        }
        let Some(deadline) = env.shard().deadline(key) else { return };
        let is_catching_up = watched.is_catching_up(key, core, env);
        let until = env.now() + WATCH_WAIT.min((deadline - env.now()) * 3 / 4);
        let until = if is_catching_up { env.now() } else { until };
        let mut watcher = Watcher { key, until, searched: Version(0) };
        if !answer(&mut watcher, is_catching_up, generation, large, core, env) {
            watched.waiting.push(watcher);
            env.wake(until);
        }
        keep_changes(generation, core, env);
    }

    /// Answers the watchers that have news.
    #[inline]
    pub(super) fn on_change(
        &mut self,
        generation: &mut Generation,
        large: &mut LargeAnswers,
        core: &mut Core,
        env: &mut Env,
    ) {
        if let Some(watched) = self.0.as_mut().filter(|it| !it.waiting.is_empty()) {
            watched.waiting.retain_mut(|it| !answer(it, false, generation, large, core, env));
            keep_changes(generation, core, env);
        }
    }

    /// Answers the watchers whose wait has ended.
    pub(super) fn on_timer(
        &mut self,
        generation: &mut Generation,
        large: &mut LargeAnswers,
        core: &mut Core,
        env: &mut Env,
    ) {
        let now = env.now();
        if self.first_end().is_some_and(|until| until <= now)
            && let Some(watched) = &mut self.0
        {
            watched
                .waiting
                .retain_mut(|it| !answer(it, it.until <= now, generation, large, core, env));
            keep_changes(generation, core, env);
        }
        if let Some(until) = self.first_end() {
            env.wake(until.max(now + ms(20)));
        }
    }

    pub(super) fn end(self, env: &mut Env) {
        env.reroute(self.0.into_iter().flat_map(|it| it.waiting).map(|it| it.key));
    }

    pub(super) fn shrink(&mut self) {
        self.0.take_if(|it| it.waiting.is_empty());
        self.0.iter_mut().for_each(|it| it.waiting.shrink_to_fit());
    }

    fn first_end(&self) -> Option<Instant> {
        self.0.as_ref()?.waiting.iter().map(|it| it.until).min()
    }
}

impl Watched {
    /// Also notes the beginning of a watch.
    fn is_catching_up(&mut self, key: RequestKey, core: &Core, env: &Env) -> bool {
        let operation = env.shard().request(key).map(|request| &request.operation);
        let (Some(&Operation::Changes { after, .. }), Some(state)) =
            (operation, core.content().cached())
        else {
            return false;
        };
        if after == Operation::FROM_NOW {
            self.marked = Version(state.version().0 + 1);
        }
        after < self.marked.min(state.version())
    }
}

/// Whether all that this watcher can be told has yet to be proposed, so that its commit will confirm the lead.
///
/// Any other is confirmed like a read. A first mark must not be from before an acknowledged write, a watcher that is
/// ahead must not be refused by a leader that is behind, and a later leader may have erased the old changes.
pub(super) fn awaits_only_news(after: Version, core: &Core) -> bool {
    core.content().cached().is_some_and(|it| it.version() == after)
        && core.log().last() == core.log().applied()
}

/// Returns whether the watcher is done with.
fn answer(
    watcher: &mut Watcher,
    even_if_empty: bool,
    generation: &mut Generation,
    large: &mut LargeAnswers,
    core: &mut Core,
    env: &mut Env,
) -> bool {
    let key = watcher.key;
    let operation = env.shard().request(key).map(|request| &request.operation);
    let Some(&Operation::Changes { after, ref prefix }) = operation else { return true };
    let from = after.max(watcher.searched);
    if !residency::load_for_changes(core, from, env) || !core.is_current() {
        return false;
    }
    if large.must_refuse(env) {
        env.answer(key, Err(Failure::Overloaded));
        return true;
    }
    let now_ms = lease_time_ms(env.view());
    let changes = core.with_state(env, |state, pages| {
        if state.stage() == Stage::Open && !state.is_finished() && !state.is_sealed() {
            let left_ms = state.lease().left_ms(no_earlier_than_state(now_ms, state));
            if after == Operation::FROM_NOW {
                let mark = || Ok(Changes { changes: vec![], through: state.version() });
                // One that left now must be able to stay away for as long as it may.
                return Ok((left_ms >= KEEP_CHANGES_MS - RENEW_CHANGES_MS).then(mark));
            }
            // One that has been away waits for the renewal, since it may leave again at once. For one
            // that stays, that was proposed a step or two ago.
            let is_gone = state.changes_kept_until_ms() == 0 && after < state.version()
                || after > state.version();
            if left_ms < MAX_HISTORY_AGE_MS && !is_gone {
                return Ok(None);
            }
        }
        let mut changes = state.changes(from, prefix, pages)?;
        if let Ok(found) = &mut changes {
            state.mark_erased(found, pages)?;
            watcher.searched = found.through;
        }
        // A long run of changes without a match is progress too: it is not searched again.
        let is_news = |it: &Changes| {
            !it.changes.is_empty()
                || it.through < state.version()
                || it.through.0 > after.0.saturating_add(64)
        };
        Ok((even_if_empty || changes.as_ref().map_or(true, is_news)).then_some(changes))
    });
    let Some(changes) = changes.flatten() else { return false };
    let result = changes.map(Answer::Changes);
    result.iter().for_each(|answer| large.note(answer, env));
    generation.answer(key, result, core, env);
    true
}

/// Whether changes that a watcher may still want could seem old, since the agreed time has jumped ahead.
#[inline]
pub(super) fn has_time_jumped(view: View) -> bool {
    keep_after_jump_ms(view).is_some()
}

/// Whether keys may expire. Those of the directory do not while the time has jumped, since a watch
/// marker stands for a watcher that may still come back.
#[inline]
pub(super) fn may_expire(core: &Core, view: View) -> bool {
    view.is_time_agreed() && !(has_time_jumped(view) && core.descriptor().is_directory())
}

/// For how much longer a watcher may come back that relies on a renewal from before that jump.
#[inline]
pub fn keep_after_jump_ms(view: View) -> Option<u64> {
    let since_ms = view.time().since_jump_ms(view.now())?;
    (since_ms < KEEP_CHANGES_MS).then(|| KEEP_CHANGES_MS - since_ms)
}

/// The time from which a lease may be counted. Below level 5 that is even a guess.
fn lease_time_ms(view: View) -> Option<u64> {
    (view.is_time_agreed() || !view.catalog().level.distrusts_guesses()).then(|| view.agreed_ms())
}

/// A state takes no lease that has ended by its own clock.
fn no_earlier_than_state(now_ms: Option<u64>, state: &State) -> Option<u64> {
    now_ms.map(|it| it.max(state.now_ms()))
}

/// A lease of so long from now, for a partition that has yet to be born.
pub fn first_lease(keep_ms: u64, view: View) -> Lease {
    lease_from(lease_time_ms(view), keep_ms)
}

fn lease_from(now_ms: Option<u64>, keep_ms: u64) -> Lease {
    now_ms.map_or(Lease::provisional(keep_ms), |it| Lease::until(it + keep_ms))
}

/// Has the state keep its changes for a while longer, if it would soon stop.
fn keep_changes(generation: &mut Generation, core: &mut Core, env: &mut Env) {
    keep_for(KEEP_CHANGES_MS - RENEW_CHANGES_MS, RENEW_CHANGES_MS, generation, core, env);
}

/// The same while a watch's first mark waits for its quorum, so that it waits for one round trip and not two.
pub(super) fn keep_changes_early(generation: &mut Generation, core: &mut Core, env: &mut Env) {
    if core.is_current() && core.content().cached().is_some_and(|it| it.stage() == Stage::Open) {
        keep_changes(generation, core, env);
    }
}

/// Like [`keep_for`]. A backup asks for less than a watcher, since no partition retires meanwhile.
pub(super) fn keep_for_backup(
    keep_ms: u32,
    generation: &mut Generation,
    core: &mut Core,
    env: &mut Env,
) -> bool {
    if !residency::load_head(core, env) {
        return false;
    }
    let Some(note) = super::ending::before_backup(core, env.view()) else {
        return keep_for(keep_ms.into(), COMMIT_MS, generation, core, env);
    };
    if generation.may_propose(core) {
        generation.propose(&note, core, env);
    }
    false
}

/// Whether any change in the next `least_ms` will be kept. If not, it asks for that and `spare_ms` more.
fn keep_for(
    least_ms: u64,
    spare_ms: u64,
    generation: &mut Generation,
    core: &mut Core,
    env: &mut Env,
) -> bool {
    if !residency::load_head(core, env) {
        return false;
    }
    let now_ms = lease_time_ms(env.view());
    let found = core.with_state(env, |state, _| {
        let now_ms = no_earlier_than_state(now_ms, state);
        Ok((now_ms, state.is_finished() || state.lease().left_ms(now_ms) >= least_ms))
    });
    let Some((now_ms, is_kept)) = found else { return false };
    if !is_kept && generation.may_propose(core) {
        let until_ms = lease_from(now_ms, least_ms + spare_ms).to_number();
        generation.propose(&Command::KeepChanges { until_ms }, core, env);
    }
    is_kept
}
