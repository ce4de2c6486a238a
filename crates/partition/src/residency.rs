//! Has a partition's head and pages read before they are needed, so that only that partition waits
//! for the disk, and not its whole shard.
//!
//! Applying a slot cannot stop halfway, and the rest of the partition counts on committed slots
//! being applied. So what waits is the message that would commit them, and to Paxos that is only a
//! slow network. Whatever is not foreseen here is read on the spot.
//!
//! Each function returns whether everything is in memory. If it is not, the reads have been asked
//! for, and [`crate::Input::PagesRead`] follows.

use bytes::Bytes;
use edgeward_paxos::{Log, Message, Slot, Value};
use edgeward_schema::{Operation, SYSTEM_KEYSPACE};
use edgeward_store::{Damage, Pages, Read, State};

use crate::core::Core;
use crate::effect::RequestKey;
use crate::env::{Env, Item};

/// Requests for partitions that are not in memory are refused while this many page reads wait.
const MOST_PAGE_READS: usize = 4096;

/// For something that needs the head and no page.
#[inline]
pub(crate) fn load_head(core: &mut Core, env: &mut Env) -> bool {
    core.content().cached().is_some() || load(core, env, |_, _, _| Ok(()))
}

/// Starts on the head, which any request needs, unless the disk or the cache has too much to do.
/// Returns whether the request may be taken.
#[inline]
pub(crate) fn admit(core: &mut Core, env: &mut Env) -> bool {
    let content = core.content();
    if content.is_resident() {
        return true;
    }
    // A slow disk also holds eviction up, so whatever is loaded now would stay.
    let is_far_over = env.shard().cache_excess() > env.view().settings().cache_slack_bytes / 2;
    let has_no_room = is_far_over && content.cached().is_none() && content.has_head();
    // The directory is small, and nodes whose disks are well wait for it too.
    if (has_no_room || env.disk().read_backlog() >= MOST_PAGE_READS)
        && core.descriptor().keyspace != SYSTEM_KEYSPACE
    {
        return false;
    }
    load_head(core, env);
    true
}

pub(crate) fn load_for_watchers(core: &mut Core, env: &mut Env) -> bool {
    core.content().is_resident()
        || load(core, env, |state, _, pages| state.preload_for_changes(pages))
}

pub(crate) fn load_for_read(core: &mut Core, read: &Read, env: &mut Env) -> bool {
    // Results leave memory when they are saved, even if all the keys stay.
    core.content().is_resident() && !matches!(read, Read::Outcome(_))
        || load(core, env, |state, _, pages| state.preload_for_read(read, pages))
}

/// For a request that is answered like a read.
#[inline]
pub(crate) fn load_for_request(core: &mut Core, key: RequestKey, env: &mut Env) -> bool {
    match env.shard().request(key).map(|request| &request.operation) {
        Some(Operation::Read(read)) => load_for_read(core, read, env),
        Some(Operation::Export { start, .. }) => {
            let read = Read::Scan { start: Bytes::clone(start), end: None, limit: 0 };
            load_for_read(core, &read, env)
        }
        Some(_) => load_head(core, env),
        None => true,
    }
}

/// For the slots that `message` may commit.
pub(crate) fn load_for_message(core: &mut Core, message: &Message, env: &mut Env) -> bool {
    let (commit, last) = (core.log().commit(), core.log().last());
    let (through, needs_head) = match message {
        Message::Accept(accept) => {
            let committed = accept.commit.plus(1).since(accept.first.min(accept.commit.next()));
            let values = &accept.values[..committed.min(accept.values.len())];
            return load_for_slots(core, accept.commit.max(commit), values, env);
        }
        Message::Confirm { commit: told, .. } => (commit.max(*told), false),
        Message::Accepted { end, matched, .. } if core.replica().leader().is_some() => {
            (commit.max(*matched).max(Slot(end.0.saturating_sub(1))), false)
        }
        // A new leader looks at its state at once.
        Message::Promise(_) if core.replica().is_candidate() => (last, true),
        Message::Handoff(_) => (last, true),
        Message::Fetch { .. } => (commit, true),
        // The head names the pages that a past member deletes.
        Message::Collect(floor) => (commit, !floor.configuration.holds_data(env.view().me())),
        _ => (commit, false),
    };
    (!needs_head || load_head(core, env)) && load_for_slots(core, through, &[], env)
}

/// For the unapplied slots up to `through`, and for `more` commands after them.
pub(crate) fn load_for_slots(
    core: &mut Core,
    through: Slot,
    more: &[Value],
    env: &mut Env,
) -> bool {
    let log = core.log();
    if log.applied() >= through.min(log.last()) && more.is_empty() {
        return true;
    }
    load(core, env, |state, log, pages| {
        let held = log.from(log.applied().next()).take_while(|entry| entry.slot <= through);
        let mut commands = held.map(|entry| &entry.value).chain(more);
        commands.try_for_each(|command| state.preload_for_command(command, pages))
    })
}

/// For the head, and for every page that `ask` asks for.
fn load(
    core: &mut Core,
    env: &mut Env,
    ask: impl FnOnce(&mut State, &Log, &mut dyn Pages) -> Result<(), Damage>,
) -> bool {
    if core.log().applied() == Slot(0) {
        return true;
    }
    if core.content().cached().is_none() && !env.disk().ask(Item::Head) {
        return false;
    }
    let misses = env.disk().misses();
    let (content, replica) = core.content_mut();
    content.with_state(replica, env, ask);
    env.disk().misses() == misses
}
