//! Keeps the values of a follower's unapplied slots on disk, when the node holds too many.
//!
//! Commit points are not logged, so after a crash every quiet partition has its last write unapplied,
//! and only its leader can say what became of it. No eviction frees those values, and they are votes,
//! which must be kept. So they move from the row to an item of their own, which a start does not read.
//! The replica takes no Paxos message until it has read them back.

use edgeward_paxos::Member;
use edgeward_schema::{Level, PreVote, decode, encode};

use crate::core::{Core, MOST_DEFERRED_BYTES};
use crate::effect::Effect;
use crate::env::{Env, Item};
use crate::marks::Mark;

/// Less than this is not worth an item.
const LEAST_BYTES: usize = 256;

/// Does nothing if the replica is about to need its values, or if its state is cached.
pub(crate) fn offload(core: &mut Core, env: &mut Env) {
    let (replica, log) = (core.replica(), core.log());
    let is_idle = (replica.leader().is_none() && !replica.is_candidate())
        && (core.is_applied() && core.content().cached().is_none())
        && !(core.snapshots().is_under_way() || env.disk().is_waiting() || env.has_met_damage());
    if !is_idle || log.offloaded_bytes() > 0 || log.bytes() < LEAST_BYTES {
        return;
    }
    core.replica_mut().shrink();
    if core.log().bytes() >= LEAST_BYTES {
        let entries = core.replica_mut().offload();
        // The row says whether there is such an item, so the two are saved together.
        env.disk().set(Item::Values, Some(encode(&entries)));
        core.content_mut().0.set_values_spare(false, env);
        core.save(env);
    }
}

/// Returns whether the values are in memory. If not, the partition is stalled while they are read,
/// or else they are damaged.
pub(crate) fn reload(core: &mut Core, env: &mut Env) -> bool {
    if core.log().offloaded_bytes() == 0 {
        return true;
    }
    let is_at_hand = env.disk().ask(Item::Values);
    core.content_mut().0.set_stalled(!is_at_hand);
    match is_at_hand.then(|| env.disk().get(Item::Values).map(|bytes| decode(&bytes))) {
        None => {}
        Some(Ok(Ok(entries))) => {
            core.replica_mut().reload(entries);
            // A save now could fill the write backlog, and so cost the very message that waits.
            core.content_mut().0.set_values_spare(true, env);
            // The next sweep lets the partitions that found no room ask for their commits again.
            env.push(Effect::StatsChanged);
        }
        Some(Ok(Err(_))) => env.disk().stop_at_undecodable("a replica's offloaded values".into()),
        // It has forgotten votes, so it must never vote again, and only a new disk can replace it.
        Some(Err(damage)) => {
            env.disk().condemn(damage.to_string());
            if core.replica().is_candidate() {
                core.replica_mut().resign();
            }
            if !core.content_mut().0.set(Mark::LostValues, true) {
                env.push(Effect::StatsChanged);
            }
        }
    }
    core.log().offloaded_bytes() == 0
}

/// Tells a member that is looking for a leader that it will never get this replica's slots, if they are lost.
pub(crate) fn tell_of_lost_values(to: Member, core: &Core, env: &mut Env) {
    if core.content().has(Mark::LostValues) && env.view().catalog().level >= Level::FIFTH {
        env.send_pre_vote(to.node, PreVote::LostValues);
    }
}

/// Like [`reload`], if the values have been asked for or some of them are committed.
pub(crate) fn reload_if_due(core: &mut Core, env: &mut Env) -> bool {
    (core.content().is_stalled() || !core.is_applied()) && reload(core, env)
}

/// Whether it keeps large slots of an evicted state, because it does not know that they are committed.
pub(crate) fn has_large_slots_waiting(core: &Core) -> bool {
    let log = core.log();
    let is_large = log.offloaded_bytes() > 0 || log.bytes() >= MOST_DEFERRED_BYTES;
    is_large && log.matched() > log.commit() && core.content().cached().is_none()
}

/// Has the leader repeat its commit point, if large slots have been left waiting for it.
pub(crate) fn ask_for_commit(core: &Core, env: &mut Env) {
    if has_large_slots_waiting(core)
        && env.shard().has_room_to_reload()
        && let Some(leader) = core.live_leader(env.view())
    {
        env.send_pre_vote(leader.member.node, PreVote::CommitWanted);
    }
}
