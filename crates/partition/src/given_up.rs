//! What becomes of a copy whose generation was ended without it.
//!
//! **A copy that may hold confirmed writes which its successor lacks is never dropped unsaved.** A zone that was
//! given up may have had writes that no backup has, and may have confirmed more while it was cut off. So its
//! replicas are forked when they hear of their replacement. No replica can infer that it has been saved: only the
//! recovery that read it [says so](Mark::Salvaged).

use edgeward_cluster::{Event, Phase, View};
use edgeward_paxos::{Floor, Intents, Message, Slot};
use edgeward_schema::creation::is_spent;
use edgeward_schema::issued::{IssuedName, is_registry};
use edgeward_schema::{Descriptor, SYSTEM_KEYSPACE, SnapshotStep, is_directory_tombstone};
use edgeward_store::Command;

use crate::core::Core;
use crate::effect::Effect;
use crate::env::Env;
use crate::input::Input;
use crate::marks::Mark;
use crate::role::Role;
use crate::{damage, hearsay};

/// The floor in `input`, if it shows that this replica was written off with its zone.
#[inline]
pub(crate) fn replacement<'a>(input: &'a Input, core: &Core, view: View) -> Option<&'a Floor> {
    let floor = hearsay::floor_in(input).or_else(|| leaders_floor_in(input))?;
    let is_later = floor.ballot.generation > core.intents().floor().ballot.generation;
    (is_later && was_given_up(floor, core, view)).then_some(floor)
}

/// Takes the floor of a later generation, and keeps its copy.
pub(crate) fn fork_before(floor: &Floor, role: &mut Role, core: &mut Core, env: &mut Env) {
    role.apply_committed(core, env);
    // A follower hears of a commit after the client does.
    if core.log().matched() > Slot(0) {
        core.replica_mut().fork(env.outbox());
        role.on_intents(&Intents::new(floor.clone()), core, env);
        env.push(Effect::Event(Event::GivenUp { address: core.descriptor().address() }));
    }
}

/// A recovery has saved this copy, and is about to write the partition off.
pub(crate) fn on_salvaged(core: &mut Core, env: &mut Env) {
    core.content_mut().0.set(Mark::Salvaged, true);
    damage::stop_retrying(core, env);
}

fn was_given_up(floor: &Floor, core: &Core, view: View) -> bool {
    let content = core.content();
    (is_clients(core) && !core.replica().acceptor().is_forked())
        && !(content.is_damaged() || content.has(Mark::Salvaged))
        && (was_written_off(floor, core, view) || was_left_out(floor, core, view))
}

fn was_written_off(floor: &Floor, core: &Core, view: View) -> bool {
    let zone = &view.topology().zone(view.zone()).name;
    let (next, own) = (Descriptor::of(floor), core.intents().floor().ballot.generation);
    // A write-off and a restore take a generation each. A retirement, or another zone's loss, then hides them.
    let has_ended_since = floor.ballot.generation - own >= 3;
    let is_fenced =
        view.catalog().fences.iter().any(|it| it.zone == *zone && it.keyspace == next.keyspace);
    // The floor may come before the fence. But a node that answered the operator has had the tombstone first.
    let was_away = is_fenced
        || !is_directory_tombstone(&floor.configuration)
        || *view.phase() == Phase::Checking;
    match next.lost_with {
        Some(lost_with) => (lost_with == zone || has_ended_since) && was_away,
        None => has_ended_since && !next.restore_marks.is_empty() && is_fenced,
    }
}

/// Whether it is a match that has ended only because its registry was rebuilt without this zone.
fn was_left_out(floor: &Floor, core: &Core, view: View) -> bool {
    let (zone, next) = (&view.topology().zone(view.zone()).name, Descriptor::of(floor));
    let is_from_before = |name: IssuedName| {
        let back_ms = view.catalog().given_up_until_ms(zone, next.keyspace);
        (name.zone == zone && name.id.issued_ms() < back_ms)
            && name.ends_ms() > view.surely_past_ms()
    };
    next.issued_name().is_some_and(is_from_before) && is_spent(floor) && !has_finished(core)
}

/// As far as it knows without its disk. A follower may hear of the tombstone before the retirement's commit.
fn has_finished(core: &Core) -> bool {
    let mut entries = core.log().from(Slot(1));
    core.content().cached().is_some_and(|it| it.is_finished())
        || entries.any(|it| {
            matches!(Command::decode(&it.value.to_vec().into()), Some(Command::Retire(_)))
        })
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
