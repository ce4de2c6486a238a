//! What a replica with no leader would hold if every slot that it has accepted were committed.
//!
//! A follower hears of a commit after the client does, and no replica logs the news. So the last
//! acknowledged writes may be only in the tail of its log, and a salvage must read that too. The tail is
//! applied to a scratch copy of the state, which lasts for one call. The replica commits nothing.

use bytes::Bytes;
use edgeward_paxos::Slot;
use edgeward_schema::{Descriptor, Note, is_directory_tombstone};
use edgeward_store::{Damage, Export, Pages, Rejection, Stage, State, Version};

use crate::core::Core;
use crate::env::Env;
use crate::{offload, residency};

/// The state after the tail.
pub(crate) struct Scratch {
    state: State,
    /// Its version before the tail.
    committed: Version,
}

/// `None` while it waits for the disk. `Some(None)` if the replica's own state is the best that it has.
/// The committed slots must have been applied.
pub(crate) fn apply(core: &mut Core, env: &mut Env) -> Option<Option<Scratch>> {
    let (view, log) = (env.view(), core.log());
    // A leader knows what it has acknowledged, and its followers' tails never stand still.
    let is_led = core.replica().leader().is_some()
        || core.live_leader(view).is_some_and(|it| view.is_up(it.member));
    if (is_led || log.matched() <= log.applied())
        || (core.content().is_damaged() || core.content().has_orphaned_head())
        || is_directory_tombstone(&core.intents().floor().configuration)
            && !core.replica().acceptor().is_forked()
    {
        return Some(None);
    }
    if !offload::reload(core, env) {
        return (!core.content().is_stalled()).then_some(None);
    }
    let mut state = if core.log().applied() == Slot(0) {
        first_state(core)
    } else {
        core.save(env);
        let head = core.with_state(env, |state, _| Ok(state.seal().head))?;
        env.intact(State::open(&head))?
    };
    let (committed, log) = (state.version(), core.log());
    let tail = || log.from(log.applied().next()).take_while(|it| it.slot <= log.matched());
    // Each attempt asks for the pages of the one before, which keeps them at hand.
    let mut is_loaded =
        preload(env, |pages| tail().try_for_each(|entry| state.preload_ahead(&entry.value, pages)));
    for entry in tail() {
        is_loaded &= preload(env, |pages| state.preload_for_command(&entry.value, pages));
        let applied = is_loaded.then(|| state.apply(&entry.value, env.disk()))?;
        env.intact(applied)?;
    }
    Some((state.stage() != Stage::Restoring).then_some(Scratch { state, committed }))
}

/// A fork that has outlived its generation has lost the descriptor that it began from. It begins like a new name,
/// which changes its versions alone.
fn first_state(core: &Core) -> State {
    match core.replica().acceptor().has_outlived_its_generation() {
        true => Descriptor::new(&core.descriptor().address()).first_state(),
        false => core.descriptor().first_state(),
    }
}

impl Scratch {
    /// Before the tail, and after it.
    pub(crate) fn versions(&self) -> (Version, Version) {
        (self.committed, self.state.version())
    }

    pub(crate) fn note(&self) -> Result<Note, Damage> {
        Note::decode(self.state.note())
    }

    /// One page. `None` while it waits for the disk.
    pub(crate) fn export(
        &mut self,
        start: &Bytes,
        env: &mut Env,
    ) -> Option<Result<Export, Rejection>> {
        let scan = residency::export_scan(start);
        let is_loaded = preload(env, |pages| self.state.preload_for_read(&scan, pages));
        let page = is_loaded.then(|| self.state.export(start, env.disk()))?;
        env.intact(page)
    }
}

/// Returns whether every page that `ask` asks for is at hand.
fn preload(env: &mut Env, ask: impl FnOnce(&mut dyn Pages) -> Result<(), Damage>) -> bool {
    let misses = env.disk().misses();
    let asked = ask(env.disk());
    env.intact(asked).is_some() && env.disk().misses() == misses
}
