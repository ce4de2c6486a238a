//! A replica whose state is damaged: it gives the state up, and has its leader send another.
//!
//! Its promise and its slots are unharmed, so it goes on voting, and it still tells each candidate how
//! much is committed. It never counts as empty: a candidate that lacks those slots has to fetch them,
//! and cannot win on this replica's word. But it applies nothing, leads nothing and sends no snapshot.

use std::time::Duration;

use edgeward_cluster::{Event, ms};
use edgeward_paxos::{Message, Slot, Snapshot};
use edgeward_schema::{PeerMessage, PreVote};

use crate::core::Core;
use crate::effect::Effect;
use crate::env::Env;
use crate::snapshots::repairs;

const ASK_EVERY: Duration = ms(1000);

/// Returns whether there was a state to give up. The replica has then resigned, and the caller must
/// end its role.
pub(crate) fn give_up_state(why: String, core: &mut Core, env: &mut Env) -> bool {
    // A read that failed has stopped the node, and says nothing of the state.
    if env.disk().is_untrusted() || core.content().is_damaged() || core.log().applied() == Slot(0) {
        return false;
    }
    env.push(Effect::Event(Event::Damaged { partition: core.id(), why }));
    env.push(Effect::StatsChanged);
    if let Some(leader) = core.replica().leader() {
        for member in leader.configuration().data_members() {
            env.send_pre_vote(member.node, PreVote::Ended(leader.ballot()));
        }
    }
    core.replica_mut().resign();
    core.checksums_wanted().clear();
    core.snapshots_mut().0.retain_receivers(|_| false);
    core.content_mut().0.mark_damaged(env);
    core.release_orphaned_pages(env);
    core.save(env);
    env.wake_now();
    true
}

/// Asks the leader for its state, for as long as this one is damaged and no snapshot is arriving.
pub(crate) fn ask_for_snapshot(core: &Core, env: &mut Env) {
    if !core.content().is_damaged() {
        return;
    }
    env.wake(env.now() + ASK_EVERY);
    if let Some(leader) = core.live_leader(env.view())
        && !core.snapshots().is_receiving(leader.ballot, env.now())
    {
        let fetch = Message::Fetch { ballot: leader.ballot };
        env.send(leader.member.node, PeerMessage::Paxos(core.id(), fetch));
    }
}

/// Installs a snapshot that brings Paxos no news, if it can replace a damaged state. All its pages
/// have then arrived. The caller must take the replica's output.
pub(crate) fn repair(snapshot: &Snapshot, core: &mut Core, env: &mut Env) {
    if repairs(snapshot, core.content(), core.replica()) {
        core.replica_mut().reinstall(snapshot, env.outbox());
    }
}
