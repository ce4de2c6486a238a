//! What becomes of a copy whose generation was ended without it.
//!
//! **A copy is kept as a fork if its partition was written off, or if it is behind a fence that is newer than its
//! generation's last vouching, unless it has retired or been salvaged.** It may have writes that no backup has. That holds in any
//! zone, since a node that was down may have had the partition before the zone that was lost.
//!
//! The floor must be taken at once, but the verdict may need the state's head, or a catalog that only a peer has.
//! The copy is then forked [for now](Mark::MayBeGivenUp). **The disk has a fork only once the verdict is to keep it.** Until
//! then it has the slots of an ended generation, and a start that finds such slots judges them again.
//! No replica can infer that it has been saved: only the recovery that read it [says so](Mark::Salvaged).

use edgeward_cluster::{Event, View, may_lack_catalog, timeouts};
use edgeward_paxos::{Ballot, Floor, Intents, Message, Slot};
use edgeward_schema::creation::may_span_loss;
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Descriptor, Note, SYSTEM_KEYSPACE, SnapshotStep};
use edgeward_store::{Command, Stage, Version};

use crate::core::Core;
use crate::effect::Effect;
use crate::env::Env;
use crate::input::Input;
use crate::marks::Mark;
use crate::role::Role;
use crate::{damage, hearsay, residency};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Keep,
    Drop,
    Unknown,
}

/// The floor in `input`, if it ends this replica's generation.
#[inline]
pub(crate) fn ending<'a>(input: &'a Input, core: &Core) -> Option<&'a Floor> {
    let floor = hearsay::floor_in(input).or_else(|| leaders_floor_in(input))?;
    (floor.ballot.generation > core.intents().floor().ballot.generation).then_some(floor)
}

/// Must come before the replica is given `floor`, with which it would drop its copy.
#[cold]
pub(crate) fn on_ending(floor: &Floor, role: &mut Role, core: &mut Core, env: &mut Env) {
    let view = env.view();
    let own = (core.intents().floor().ballot, core.descriptor().version);
    // A copy that is forked for now would not check the floor's ancestry.
    let was_lost = follows_write_off(floor, own, view) || core.replica().acceptor().refutes(floor);
    let has_leapt = has_leapt(floor, own);
    let is_in_question =
        was_lost || has_leapt || may_lack_catalog(view) || fence(core, view).is_some();
    let is_settled = core.replica().acceptor().is_forked() || core.content().has(Mark::Salvaged);
    if !is_in_question || is_settled || !is_clients(core) {
        return;
    }
    role.apply_committed(core, env);
    // A follower hears of a commit after the client does.
    if core.log().matched() == Slot(0) {
        return;
    }
    core.content_mut().0.set(Mark::EndedLongAgo, has_leapt);
    let verdict = if was_lost { Verdict::Keep } else { judge(core, env) };
    match verdict {
        Verdict::Keep => core.replica_mut().fork(env.outbox()),
        Verdict::Unknown => fork_for_now(core),
        Verdict::Drop => return,
    }
    role.on_intents(&Intents::new(floor.clone()), core, env);
    carry_out(verdict, role, core, env);
}

/// Only the tombstone of a write-off and the generation after that name the loss. Later ones still have its leap in their
/// versions. A restore makes such a leap too, but leaves no fence. `own` is a ballot and the first version of the copy.
fn follows_write_off(floor: &Floor, own: (Ballot, Version), view: View) -> bool {
    let later = Descriptor::of(floor);
    later.lost_with.is_some()
        || has_leapt(floor, own) && view.catalog().latest_fence(later.keyspace) > 0
}

fn has_leapt(floor: &Floor, (own, first): (Ballot, Version)) -> bool {
    floor.ballot.generation.saturating_sub(own.generation) > 2
        && may_span_loss(first, Descriptor::of(floor).version)
}

/// Must come before the replay is finished, which would drop a copy that has yet to be judged.
pub(crate) fn on_start(core: &mut Core, env: &mut Env) {
    let has_ended = core.log().stamp().generation < core.intents().floor().ballot.generation;
    let is_unjudged = has_ended && !core.replica().acceptor().is_forked();
    if is_unjudged && core.log().matched() > Slot(0) && is_clients(core) {
        fork_for_now(core);
        core.content_mut().0.set(Mark::EndedLongAgo, true);
        env.wake_now();
    }
}

/// Judges again a copy that was forked for now.
#[inline]
pub(crate) fn review(role: &mut Role, core: &mut Core, env: &mut Env) {
    if core.content().has(Mark::MayBeGivenUp) {
        // Its first version went with its floor.
        let is_long_ago = core.content().has(Mark::EndedLongAgo);
        let floor = core.intents().floor();
        let own = (if is_long_ago { core.log().stamp() } else { floor.ballot }, Version(0));
        let was_lost = follows_write_off(floor, own, env.view());
        let verdict = if was_lost { Verdict::Keep } else { judge(core, env) };
        if verdict == Verdict::Keep {
            core.replica_mut().confirm_fork(env.outbox());
            role.drain_outbox(core, env);
        }
        carry_out(verdict, role, core, env);
    }
}

fn fork_for_now(core: &mut Core) {
    core.replica_mut().restore_fork(true);
    core.content_mut().0.set(Mark::MayBeGivenUp, true);
}

/// A recovery has saved this copy, and is about to write the partition off.
pub(crate) fn on_salvaged(core: &mut Core, env: &mut Env) {
    core.content_mut().0.set(Mark::Salvaged, true);
    damage::stop_retrying(core, env);
}

fn judge(core: &mut Core, env: &mut Env) -> Verdict {
    let view = env.view();
    let fence = fence(core, view);
    // The peer that had the newer catalog may have been heard by an earlier run, and this node's zone may lack it too.
    let may_lack_fence = may_lack_catalog(view)
        || core.content().has(Mark::EndedLongAgo) && !view.marks().has_heard_keepers();
    let is_over =
        core.descriptor().issued_name().is_some_and(|it| it.ends_ms() <= view.surely_past_ms());
    if is_over || fence.is_none() && !may_lack_fence {
        return Verdict::Drop;
    }
    let has_head = residency::load_head(core, env);
    let state = core.content().cached();
    match fence {
        _ if state.is_some_and(|it| it.stage() == Stage::Retired) => Verdict::Drop,
        _ if !has_head && !core.content().is_damaged() => Verdict::Unknown,
        Some(fence) if vouched(core) < fence => Verdict::Keep,
        _ if may_lack_fence => Verdict::Unknown,
        _ => Verdict::Drop,
    }
}

/// The last fence after which the directory named this generation. A note shows that even if it is never
/// committed, and a follower of an idle partition has seldom heard that its last one is.
fn vouched(core: &Core) -> u64 {
    let (log, applied) = (core.log(), core.content().cached().map(|it| it.note().to_vec().into()));
    let open = log.from(log.applied().next()).filter(|it| Command::is_note(&it.value));
    let open = open.filter_map(|it| match Command::decode(&it.value.to_vec().into())? {
        Command::Annotate { note, .. } => Some(note),
        _ => None,
    });
    open.chain(applied).filter_map(|it| Some(Note::decode(&it).ok()?.vouched)).max().unwrap_or(0)
}

fn carry_out(verdict: Verdict, role: &mut Role, core: &mut Core, env: &mut Env) {
    core.content_mut().0.set(Mark::MayBeGivenUp, verdict == Verdict::Unknown);
    match verdict {
        Verdict::Keep => {
            env.push(Effect::Event(Event::GivenUp { address: core.descriptor().address() }));
        }
        Verdict::Drop => role.release_fork(core, env),
        Verdict::Unknown => env.wake(env.now() + timeouts::HEARTBEAT),
    }
}

/// The catalog version of the fence that this node is behind, in the partition's keyspace.
fn fence(core: &Core, view: View) -> Option<u64> {
    let mut fences = view.catalog().fences.iter();
    let keyspace = core.descriptor().keyspace;
    let own =
        fences.find(|it| it.keyspace == keyspace && it.encloses(view.me().node, view.topology()));
    own.map(|it| it.catalog_version)
}

fn is_clients(core: &Core) -> bool {
    let descriptor = core.descriptor();
    descriptor.keyspace != SYSTEM_KEYSPACE && !is_registry(descriptor.name)
}

#[inline]
fn leaders_floor_in<'a>(input: &'a Input) -> Option<&'a Floor> {
    Some(match input {
        Input::Message(_, Message::Accept(it)) => {
            it.introduction.as_ref()?.intents.as_ref()?.floor()
        }
        Input::Message(_, Message::Snapshot(snapshot))
        | Input::Snapshot(
            _,
            SnapshotStep::Offer { snapshot, .. } | SnapshotStep::Outline { snapshot, .. },
        ) => snapshot.intents.floor(),
        Input::Message(_, Message::Declare { intents, .. }) => intents.floor(),
        Input::Message(_, Message::Handoff(handoff)) => handoff.intents.floor(),
        Input::Message(_, Message::Collect(floor)) => floor,
        _ => return None,
    })
}
