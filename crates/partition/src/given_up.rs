//! What becomes of a copy whose generation was ended without it.
//!
//! **Behind a fence that is newer than its generation's last vouching, a copy is kept as a fork, unless it has
//! retired or been salvaged.** A zone that was given up may have writes that no backup has, and may have confirmed
//! more while it was cut off. A floor that names the zone as lost stands for such a fence, which may follow it.
//!
//! The floor must be taken at once, but the verdict may need the state's head, or a catalog that only a peer has.
//! The copy is then forked [for now](Mark::MayBeGivenUp), and released if the verdict allows. No replica can infer
//! that it has been saved: only the recovery that read it [says so](Mark::Salvaged).

use edgeward_cluster::{Event, View, may_lack_catalog, timeouts};
use edgeward_paxos::{Floor, Intents, Message, Slot};
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Descriptor, Note, SYSTEM_KEYSPACE, SnapshotStep};
use edgeward_store::{Stage, State};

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
    let names_this_zone =
        Descriptor::of(floor).lost_with == Some(&view.topology().zone(view.zone()).name);
    let is_in_question = names_this_zone || may_lack_catalog(view) || fence(core, view).is_some();
    let is_settled = core.replica().acceptor().is_forked() || core.content().has(Mark::Salvaged);
    if !is_in_question || is_settled || !is_clients(core) {
        return;
    }
    role.apply_committed(core, env);
    // A follower hears of a commit after the client does.
    if core.log().matched() == Slot(0) {
        return;
    }
    let verdict = if names_this_zone { Verdict::Keep } else { judge(core, env) };
    if verdict != Verdict::Drop {
        core.replica_mut().fork(env.outbox());
        role.on_intents(&Intents::new(floor.clone()), core, env);
        carry_out(verdict, role, core, env);
    }
}

/// Judges again a copy that was forked for now. A restart forgets that it was, and so keeps it.
#[inline]
pub(crate) fn review(role: &mut Role, core: &mut Core, env: &mut Env) {
    if core.content().has(Mark::MayBeGivenUp) {
        carry_out(judge(core, env), role, core, env);
    }
}

/// A recovery has saved this copy, and is about to write the partition off.
pub(crate) fn on_salvaged(core: &mut Core, env: &mut Env) {
    core.content_mut().0.set(Mark::Salvaged, true);
    damage::stop_retrying(core, env);
}

fn judge(core: &mut Core, env: &mut Env) -> Verdict {
    let view = env.view();
    let fence = fence(core, view);
    let is_over =
        core.descriptor().issued_name().is_some_and(|it| it.ends_ms() <= view.surely_past_ms());
    if is_over || fence.is_none() && !may_lack_catalog(view) {
        return Verdict::Drop;
    }
    let has_head = residency::load_head(core, env);
    let state = core.content().cached();
    let vouched = |it: &State| Note::decode(it.note()).map_or(0, |it| it.vouched);
    match fence {
        _ if state.is_some_and(|it| it.stage() == Stage::Retired) => Verdict::Drop,
        _ if !has_head && !core.content().is_damaged() => Verdict::Unknown,
        Some(fence) if state.map_or(0, vouched) < fence => Verdict::Keep,
        _ if may_lack_catalog(view) => Verdict::Unknown,
        _ => Verdict::Drop,
    }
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
        | Input::Snapshot(_, SnapshotStep::Offer { snapshot, .. }) => snapshot.intents.floor(),
        Input::Message(_, Message::Declare { intents, .. }) => intents.floor(),
        Input::Message(_, Message::Handoff(handoff)) => handoff.intents.floor(),
        Input::Message(_, Message::Collect(floor)) => floor,
        _ => return None,
    })
}
