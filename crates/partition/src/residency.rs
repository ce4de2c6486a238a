//! Has a partition's head and pages read before a request needs them. Nothing on a shard's thread
//! can wait for the disk, so only the partition that lacks a page waits.
//!
//! Each function returns whether everything is in memory. If it is not, the reads have been asked
//! for, and [`crate::Input::PagesRead`] follows. The pages stay at hand only until the end of that
//! input, unless the state keeps them or they are asked for again while others are being read.
//!
//! A committed slot cannot be refused, and may load and change a thousand times its size. Eviction
//! spares a partition that is in use. So **while the cache is crowded, a partition keeps pages only
//! until the work that needed them is done, and it applies no slot while it owes a save.**

use bytes::Bytes;
use edgeward_paxos::Log;
use edgeward_schema::{Operation, SYSTEM_KEYSPACE};
use edgeward_store::{Body, Damage, Pages, Read, RequestId, State, Version};

use crate::core::Core;
use crate::effect::RequestKey;
use crate::env::Env;

/// Pages that take less are left to eviction.
const FEW_PAGES_BYTES: usize = 256 << 10;

/// For something that needs the head and no page.
#[inline]
pub(crate) fn load_head(core: &mut Core, env: &mut Env) -> bool {
    let (content, replica) = core.content_mut();
    content.load_head(replica, env)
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
    let has_no_room =
        content.cached().is_none() && content.has_head() && !env.shard().has_room_to_load();
    // The directory is small, and nodes whose disks are well wait for it too.
    if (has_no_room || env.disk().read_backlog() >= env.limits().page_reads)
        && core.descriptor().keyspace != SYSTEM_KEYSPACE
    {
        return false;
    }
    load_head(core, env);
    true
}

/// Whether the state must be saved before more is applied. A save is atomic, so the old pages and the
/// new ones are held at once, on the disk and in memory. One that does not fit would fail again after
/// every start.
#[inline]
pub(crate) fn owes_save(core: &Core, env: &mut Env) -> bool {
    core.content().cached().is_some_and(|state| {
        let rewritten = state.rewritten_bytes();
        rewritten > env.disk().largest_save().min(room_for_saves(env) / 2)
            || is_crowding(state, rewritten, env)
    })
}

/// Makes a save that is owed, unless the disk has too many to make. Returns whether it did.
pub(crate) fn save_if_room(core: &mut Core, env: &mut Env) -> bool {
    let has_room = env.disk().save_backlog() <= room_for_saves(env);
    if has_room {
        core.save(env);
        env.disk().end_save();
        give_back_if_crowded(core, env);
    }
    has_room
}

/// Called only after a slot, a read or a save. At any other time it could take the same pages from
/// a slot again and again, before the last had come.
#[inline]
pub(crate) fn give_back_if_crowded(core: &mut Core, env: &mut Env) {
    if env.shard().is_cache_crowded() {
        env.disk().end_turn();
        if core.content().cached().is_some_and(|it| is_crowding(it, it.page_memory(), env)) {
            core.with_state(env, |state, _| {
                state.shed();
                Ok(())
            });
        }
    }
}

/// A save writes the whole head, so pages are worth giving back only if they take more than that.
#[inline]
fn is_crowding(state: &State, page_bytes: usize, env: &Env) -> bool {
    page_bytes > FEW_PAGES_BYTES
        && env.shard().is_cache_crowded()
        && page_bytes > state.memory() - state.page_memory()
}

#[inline]
fn room_for_saves(env: &Env) -> usize {
    env.view().settings().memory.write_backlog() / 4
}

pub(crate) fn load_for_changes(core: &mut Core, after: Version, env: &mut Env) -> bool {
    load(core, env, |state, _, pages| state.preload_for_changes(after, pages))
}

pub(crate) fn load_for_sizes(core: &mut Core, keys: &[&[u8]], env: &mut Env) -> bool {
    load(core, env, |state, _, pages| state.preload_for_sizes(keys, pages))
}

/// For the result that an earlier attempt at this write may have left.
pub(crate) fn load_for_repeat(
    core: &mut Core,
    (id, body): (RequestId, &Body),
    env: &mut Env,
) -> bool {
    let outcome = body.sender().map_or(Read::Outcome(id), |sender| Read::OutcomeFor(id, sender));
    load_for_read(core, &outcome, env)
}

pub(crate) fn load_for_export(core: &mut Core, start: &Bytes, env: &mut Env) -> bool {
    load_for_read(core, &export_scan(start), env)
}

/// The read that needs the same pages as an export.
pub(crate) fn export_scan(start: &Bytes) -> Read {
    Read::Scan { start: start.clone(), end: None, limit: 0 }
}

pub(crate) fn load_for_read(core: &mut Core, read: &Read, env: &mut Env) -> bool {
    // Results leave memory when they are saved, even if all the keys stay.
    core.content().is_resident() && read.request_id().is_none()
        || load(core, env, |state, _, pages| state.preload_for_read(read, pages))
}

/// For a request that is answered like a read.
#[inline]
pub(crate) fn load_for_request(core: &mut Core, key: RequestKey, env: &mut Env) -> bool {
    match env.shard().request(key).map(|request| &request.operation) {
        Some(Operation::Read(read)) => load_for_read(core, read, env),
        Some(Operation::Export { start, .. }) => load_for_export(core, start, env),
        Some(&Operation::ExportChanges { after, .. }) => load(core, env, |state, _, pages| {
            state.preload_for_changes(state.nearest_kept(after), pages)
        }),
        Some(_) => load_head(core, env),
        None => true,
    }
}

/// For the head, and for every page that `ask` asks for.
fn load(
    core: &mut Core,
    env: &mut Env,
    ask: impl FnOnce(&mut State, &Log, &mut dyn Pages) -> Result<(), Damage>,
) -> bool {
    let (content, replica) = core.content_mut();
    content.preload(replica, env, ask)
}
