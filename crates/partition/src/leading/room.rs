//! Which writes a leader takes as its members' disks fill.
//!
//! **The room is refused first to whoever could use it up.** Players' large partitions stop growing, then ever smaller ones, then all
//! that players write, and then all that anybody writes. A write that leaves only a small result is always taken.
//! So is a repeat, which adds nothing. A trade that only reads does without its result, and so is refused it first.

use edgeward_cluster::RoomFor;
use edgeward_schema::{Operation, Request, SYSTEM_KEYSPACE};
use edgeward_store::limits::{FREE_READ_BYTES, MAX_REMEMBERED_READ_BYTES};
use edgeward_store::{Body, Level, RequestId, Written};

use crate::core::Core;
use crate::effect::RequestKey;
use crate::env::Env;
use crate::residency;

/// The rest of the budget for results is left to writes.
const VIEWS_READ_BYTES: u64 = MAX_REMEMBERED_READ_BYTES / 4;

/// What to do with a write.
pub(super) enum Verdict {
    Propose,
    /// It has applied before, with this result.
    Answer(Written),
    /// It must be judged again once the state is current, and [`load`] has succeeded.
    Wait,
    Refuse,
}

/// The writes that have yet to be applied take at most `pending_bytes`.
#[inline]
pub(super) fn judge(
    request: &Request,
    (id, body): (RequestId, &Body),
    pending_bytes: usize,
    core: &mut Core,
    env: &mut Env,
) -> Verdict {
    if let bytes = body.kept_view_bytes()
        && bytes > FREE_READ_BYTES
    {
        let used = core.content().cached().map_or(0, |it| it.remembered_read_bytes());
        let fits = used + (pending_bytes + bytes) as u64 <= VIEWS_READ_BYTES
            && has_room(request, core, env);
        return if fits { Verdict::Propose } else { Verdict::Refuse };
    } else if surely_fits(request, (id, body), core, env) {
        return Verdict::Propose;
    } else if !load_pages((id, body), core, env) || !core.is_current() {
        return Verdict::Wait;
    }
    let Some(weight) = core.with_state(env, |state, _| Ok(state.weight())) else {
        return Verdict::Wait;
    };
    let whom = RoomFor::Players(weight + (pending_bytes + body.size()) as u64);
    let is_small = request.player.is_some()
        && env.view().has_room_to_grow(core.leader().configuration(), whom);
    let verdict = core.with_state(env, |state, pages| {
        let fits = if body.may_add_data() {
            is_small
        } else {
            state.size_of(&body.keys_read()) <= FREE_READ_BYTES
        };
        if fits {
            return Ok(Verdict::Propose);
        }
        Ok(match state.result_of_repeat(id, body, pages)? {
            Some(written) => Verdict::Answer(written),
            None if state.is_repeat(id, body, pages)? => Verdict::Propose,
            None => Verdict::Refuse,
        })
    });
    verdict.unwrap_or(Verdict::Wait)
}

/// Whether all that [`judge`] needs for this request is in memory. If not, it is being read.
#[inline]
pub(super) fn load(key: RequestKey, core: &mut Core, env: &mut Env) -> bool {
    let Some(request) = env.shard().request(key) else { return true };
    let Operation::Write { id, body } = &request.operation else { return true };
    surely_fits(request, (*id, body), core, env) || load_pages((*id, body), core, env)
}

#[inline]
fn surely_fits(request: &Request, (id, body): (RequestId, &Body), core: &Core, env: &Env) -> bool {
    has_room(request, core, env)
        || core.descriptor().keyspace == SYSTEM_KEYSPACE
        || !body.may_add_data()
            && (body.keys_read().is_empty()
                || id == RequestId::REPEATABLE && body.only_reads()
                || env.view().catalog().level >= Level::FOURTH && body.holds_for_view(id))
}

#[inline]
fn has_room(request: &Request, core: &Core, env: &Env) -> bool {
    let whom = if request.player.is_some() { RoomFor::Players(u64::MAX) } else { RoomFor::Servers };
    env.view().has_room_to_grow(core.leader().configuration(), whom)
}

fn load_pages((id, body): (RequestId, &Body), core: &mut Core, env: &mut Env) -> bool {
    let has_sizes = body.may_add_data() || residency::load_for_sizes(core, &body.keys_read(), env);
    residency::load_for_repeat(core, (id, body), env) && has_sizes
}
