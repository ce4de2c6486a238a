//! Which writes a leader takes as its members' disks fill.
//!
//! **The room is refused first to whoever could use it up.** Players' large partitions stop growing, then all
//! that players write, and then all that anybody writes. A write that leaves only a small result is always taken.

use edgeward_cluster::RoomFor;
use edgeward_schema::{Failure, Request, SYSTEM_KEYSPACE};
use edgeward_store::limits::FREE_READ_BYTES;
use edgeward_store::{Body, RequestId};

use crate::core::Core;
use crate::env::Env;
use crate::residency;

/// All the names that a player can get in one zone come to 345 MiB at this size, which is less than the
/// usual room between the first two refusals.
const SMALL_PARTITION_BYTES: u64 = 32 << 10;

/// Refuses a write for which there is no room. It returns false if it must load something before it can tell.
/// The writes that have yet to be applied take at most `pending_bytes`.
#[inline]
pub(super) fn check(
    request: &Request,
    (id, body): (RequestId, &Body),
    pending_bytes: usize,
    core: &mut Core,
    env: &mut Env,
) -> Result<bool, Failure> {
    let has_room = |whom| env.view().has_room_to_grow(core.leader().configuration(), whom);
    let (if_large, if_small) = match request.player {
        Some(_) => (RoomFor::PlayersLarge, RoomFor::Players),
        None => (RoomFor::Servers, RoomFor::Servers),
    };
    if has_room(if_large) || core.descriptor().keyspace == SYSTEM_KEYSPACE {
        return Ok(true);
    }
    let fits = if body.may_add_data() {
        if !has_room(if_small) {
            return Err(Failure::NoRoom);
        } else if !residency::load_head(core, env) {
            return Ok(false);
        }
        let stored = core.content().cached().map_or(0, |it| it.weight());
        stored + (pending_bytes + body.size()) as u64 <= SMALL_PARTITION_BYTES
    } else {
        let keys = body.keys_read();
        if keys.is_empty() || id == RequestId::REPEATABLE && body.only_reads() {
            return Ok(true);
        } else if !residency::load_for_sizes(core, &keys, env) {
            return Ok(false);
        }
        core.content().cached().is_some_and(|it| it.size_of(&keys) <= FREE_READ_BYTES)
    };
    if fits { Ok(true) } else { Err(Failure::NoRoom) }
}
