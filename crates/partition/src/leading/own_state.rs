//! Reads that may be old, from what a leader has applied. They take from the node's time for large answers, like any.

use edgeward_paxos::Slot;
use edgeward_schema::Recent;
use edgeward_store::Found;

use super::Leading;
use crate::core::Core;
use crate::env::Env;
use crate::residency;

/// See [`crate::read_own_state`].
pub(crate) fn read(
    leading: &mut Leading,
    Recent { read, at_least, .. }: &Recent,
    core: &mut Core,
    env: &mut Env,
) -> Option<Option<Found>> {
    if !leading.is_sure(core, env.view())
        || core.log().applied() == Slot(0)
        || leading.large_answers.must_refuse(env)
        || !residency::admit(core, env)
    {
        return Some(None);
    }
    if !residency::load_for_read(core, read, env) {
        return core.content().is_damaged().then_some(None);
    }
    let now_ms = env.view().agreed_ms();
    let found = core.with_state(env, |state, pages| {
        if state.version() < *at_least {
            return Ok(None);
        }
        let Ok(found) = state.read(read, pages)? else { return Ok(None) };
        let is_due = state.shows_due((Some(read), found.finding.items()), now_ms, pages)?;
        Ok(Some((found, is_due)))
    });
    residency::give_back_if_crowded(core, env);
    let Some((found, is_due)) = found.flatten() else { return Some(None) };
    leading.large_answers.note_found(&found, env);
    Some((!is_due && found.version >= *at_least).then_some(found))
}
