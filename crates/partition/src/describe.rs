//! Answers about a partition rather than its keys: where it is, and what a backup needs.

use bytes::Bytes;
use edgeward_cluster::{View, shares_host};
use edgeward_paxos::{Ballot, Configuration, Digest, Log, Slot};
use edgeward_schema::{
    Answer, Basis, Descriptor, Exported, ExportedChanges, Fragment, HashedEntry, Inspection,
    IntentView, Location, Note, Remnant, is_directory_tombstone,
};
use edgeward_store::{Changes, Export, Level, Rejection, Stage, State, Version};

use crate::core::Core;
use crate::env::Env;
use crate::{carrying, damage, fragment, offload, residency, tail};

/// So many take under 3 MiB of an answer.
const MOST_HASHES: usize = 150_000;

/// A partition lacks a leader, or its leader lacks a member.
#[derive(Clone, Copy, Debug)]
pub struct Shortfall {
    /// Whether it should be reported. It should not while a move or a creation is simply under way.
    pub is_overdue: bool,
    /// Whether it may end, or become overdue, with no event to say so.
    pub may_change_silently: bool,
}

/// What leaders keep in the state for those who come after them.
pub(crate) fn note(core: &mut Core, env: &mut Env) -> Option<Note> {
    core.with_state(env, |state, _| Note::decode(state.note()))
}

/// Where the partition is. Only its leader may say.
pub(crate) fn location(core: &mut Core, env: &mut Env) -> Option<Result<Answer, Rejection>> {
    if core.with_state(env, |state, _| Ok(state.is_finished()))? {
        return Some(Err(Rejection::Finished));
    }
    let (Note { pinned, moves, .. }, view) = (note(core, env)?, env.view());
    let sizes = |state: &State| (state.version(), state.size(), state.result_bytes());
    let (version, bytes, result_bytes) = core.with_state(env, |state, _| Ok(sizes(state)))?;
    Some(Ok(Answer::Located(Box::new(Location {
        version,
        bytes,
        result_bytes,
        leader: view.me().node,
        live_intents: live_intents(core),
        ballot: core.leader().ballot(),
        election_zones: election_zones(core, view),
        whole: is_fully_replicated(core, view),
        pinned,
        moves,
    }))))
}

/// Whether every member is up on a host of its own, and each data member is filled.
pub(crate) fn is_fully_replicated(core: &Core, view: View) -> bool {
    let configuration = core.leader().configuration();
    configuration.members().iter().copied().all(view.voters(configuration))
        && !shares_host(configuration, view.topology())
        && configuration.data_members().iter().all(|it| carrying::is_filled(*it, core, view))
}

/// One page for a backup.
pub(crate) fn export(
    core: &mut Core,
    start: &[u8],
    env: &mut Env,
) -> Option<Result<Answer, Rejection>> {
    let note = note(core, env)?;
    let page = core.with_state(env, |state, pages| state.export(start, pages))?;
    let may_say = env.view().catalog().level >= Level::THIRD || core.replica().leader().is_none();
    let basis = if may_say { Basis::Through(core.log().applied()) } else { Basis::Sound };
    Some(page.map(|page| exported((page, note, basis), core, env)))
}

/// The changes that are kept, from as near to `after` as they go.
pub(crate) fn export_changes(
    core: &mut Core,
    after: Version,
    prefix: &[u8],
    env: &mut Env,
) -> Option<Result<Answer, Rejection>> {
    let floor = core.intents().floor();
    let (generation, first_version) = (floor.ballot.generation, Descriptor::of(floor).version);
    core.with_state(env, |state, pages| {
        let (after, version) = (state.nearest_kept(after), state.version());
        let changes = match state.changes_and_trades(after, prefix, pages)? {
            Err(Rejection::Finished) => Changes { changes: Vec::new(), through: after },
            Err(rejection) => return Ok(Err(rejection)),
            Ok(changes) => changes,
        };
        let is_finished = state.is_finished();
        let it =
            ExportedChanges { after, changes, version, generation, first_version, is_finished };
        Ok(Ok(Answer::ExportedChanges(Box::new(it))))
    })
}

/// One page of the remnant that [`inspect`] shows. `None` while it waits for the disk.
pub(crate) fn export_own_copy(
    core: &mut Core,
    start: &Bytes,
    env: &mut Env,
) -> Option<Result<Answer, Rejection>> {
    let Some(mut scratch) = tail::apply(core, env)? else {
        return residency::load_for_export(core, start, env).then(|| export(core, start, env))?;
    };
    let note = env.intact(scratch.note())?;
    let basis = Basis::Through(core.log().matched());
    Some(scratch.export(start, env)?.map(|page| exported((page, note, basis), core, env)))
}

/// One page of the keys that a damaged state still has. `None` while it waits for the disk.
pub(crate) fn export_fragment(core: &mut Core, start: &[u8], env: &mut Env) -> Option<Answer> {
    let (page, note, fragment) = fragment::keys(core, start, env)?;
    Some(exported((page, note, Basis::Damaged(fragment)), core, env))
}

/// One page of the stored bytes of a damaged state. `None` while it waits for the disk.
pub(crate) fn export_pieces(core: &mut Core, start: &[u8], env: &mut Env) -> Option<Answer> {
    let is_damaged = core.content().is_damaged();
    let page = if is_damaged { fragment::pieces(core, start, env)? } else { Export::default() };
    let basis = if is_damaged { Basis::Damaged(Fragment::default()) } else { Basis::Sound };
    Some(exported((page, Note::default(), basis), core, env))
}

fn exported(read: (Export, Note, Basis), core: &Core, env: &Env) -> Answer {
    let (mut page, Note { pinned, .. }, basis) = read;
    let basis = match (page.trades.take(), basis) {
        (Some(trades), Basis::Through(slot)) => Basis::Counted(slot, trades),
        (_, basis) => basis,
    };
    let (view, generation) = (env.view(), core.intents().floor().ballot.generation);
    let is_unmarked = !view.is_time_agreed() && !view.catalog().level.distrusts_guesses();
    let guessed_ms = is_unmarked.then(|| view.agreed_ms());
    let stamp = core.log().stamp();
    Answer::Exported(Box::new(Exported { page, pinned, guessed_ms, generation, stamp, basis }))
}

/// This node's own record of the partition, whoever leads it. `None` while it waits for the disk.
pub(crate) fn inspect(
    core: &mut Core,
    with_hashes: bool,
    env: &mut Env,
) -> Option<Box<Inspection>> {
    let has_values = with_hashes && offload::reload(core, env);
    if with_hashes && core.content().is_stalled() {
        return None;
    }
    let is_deleted = is_directory_tombstone(&core.intents().floor().configuration);
    let live_intents = if is_deleted { Vec::new() } else { live_intents(core) };
    let has_applied = core.log().applied() > Slot(0) && !core.content().is_damaged();
    let read = |state: &State| (state.stage(), state.version());
    let own = if has_applied { Some(core.with_state(env, |it, _| Ok(read(it)))?) } else { None };
    let copy = own.filter(|(stage, _)| *stage == Stage::Open).map(|(_, version)| version);
    // A state that has retired is worth saving, or a backup would bring back what was deleted.
    let whole = own.filter(|(stage, _)| *stage != Stage::Restoring).map(|(_, version)| version);
    let versions = tail::apply(core, env)?.map(|it| it.versions());
    let stamp = core.log().stamp();
    let remnant = |(committed, version)| Remnant { committed, version, stamp };
    let members = if is_deleted { Vec::new() } else { oldest_first(core) };
    Some(Box::new(Inspection {
        live_intents,
        is_leading: core.replica().leader().is_some(),
        copy,
        remnant: versions.or(whole.zip(whole)).map(remnant),
        members: members.into_iter().map(|(_, it)| it.members().to_vec()).collect(),
        floor: core.intents().floor().clone(),
        soundness: damage::soundness(core, env),
        applied: core.log().applied(),
        logged: core.log().from(Slot(1)).next().map(|first| (first.slot, core.log().last())),
        hashes: has_values.then(|| hashes(core.log())).flatten(),
    }))
}

fn hashes(log: &Log) -> Option<(Digest, Vec<HashedEntry>)> {
    let all = || log.from(Slot(1)).map(|it| (it.slot, it.ballot, Digest::hash(&it.value)));
    (log.from(Slot(1)).count() <= MOST_HASHES).then(|| (log.digest(), all().collect()))
}

fn live_intents(core: &Core) -> Vec<IntentView> {
    oldest_first(core).into_iter().map(|(ballot, it)| intent_view(ballot, it)).collect()
}

/// The live intents.
fn oldest_first(core: &Core) -> Vec<(Ballot, &Configuration)> {
    let (floor, above) = (core.intents().floor(), core.intents().standing());
    let above = above.map(|intent| (intent.highest, &intent.configuration));
    let mut all: Vec<_> = above.chain([(floor.ballot, &floor.configuration)]).collect();
    all.sort_by_key(|(ballot, _)| *ballot);
    all
}

fn intent_view(ballot: Ballot, configuration: &Configuration) -> IntentView {
    let groups = configuration.groups().map(|group| group.iter().map(|it| it.node).collect());
    let mut data_groups: Vec<_> = groups.collect();
    let witness_groups = data_groups.split_off(configuration.tolerance().data_groups());
    IntentView { ballot, data_groups, witness_groups }
}

/// For each live intent, the nearest f_z+1 of its zones.
fn election_zones(core: &Core, view: View) -> Vec<String> {
    let mut all = Vec::new();
    for live in core.intents().live() {
        let mut zones: Vec<_> = live.groups().filter_map(|it| view.zone_of(it[0].node)).collect();
        zones.sort_by_key(|zone| view.topology().round_trip(view.zone(), *zone));
        all.extend(zones.into_iter().take(live.tolerance().data_groups()));
    }
    all.sort_unstable();
    all.dedup();
    all.into_iter().map(|zone| view.topology().zone(zone).name.clone()).collect()
}
