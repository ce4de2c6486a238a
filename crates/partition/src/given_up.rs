//! What becomes of a copy whose generation was ended without it.
//!
//! **Only an operator drops confirmed writes that the partition's later leaders lack.** A zone that was given up
//! may have had writes that no backup has, and may have confirmed more while it was cut off. So its replicas
//! are forked when they hear of their replacement.

use edgeward_cluster::{Event, View, is_disk_lost};
use edgeward_paxos::{Floor, Intents, Message, Slot};
use edgeward_schema::issued::is_registry;
use edgeward_schema::{Descriptor, SYSTEM_KEYSPACE, SnapshotStep, is_directory_tombstone};

use crate::core::Core;
use crate::effect::Effect;
use crate::env::Env;
use crate::hearsay;
use crate::input::Input;
use crate::role::Role;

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
    // A state begins from its floor's descriptor, so none can be made once the floor is another's.
    if core.log().applied() > Slot(0) {
        core.replica_mut().fork(env.outbox());
        role.on_intents(&Intents::new(floor.clone()), core, env);
        env.push(Effect::Event(Event::GivenUp { address: core.descriptor().address() }));
    }
}

fn was_given_up(floor: &Floor, core: &Core, view: View) -> bool {
    let zone = &view.topology().zone(view.zone()).name;
    // What was written off for its lost disks could confirm nothing more, and has been salvaged.
    let could_serve =
        || core.intents().live().all(|live| live.is_election_quorum(|it| !is_disk_lost(it, view)));
    let (next, own) = (Descriptor::of(floor), core.intents().floor().ballot.generation);
    // A write-off, a restore and a retirement take a generation each, and the last forgets the first.
    let has_retired_since = !next.restore_marks.is_empty() && floor.ballot.generation - own >= 3;
    let is_fenced =
        view.catalog().fences.iter().any(|it| it.zone == *zone && it.keyspace == next.keyspace);
    // The floor may come before the fence. But a node that answered the operator has had the tombstone first.
    let was_away = is_fenced || !is_directory_tombstone(&floor.configuration);
    (next.lost_with == Some(zone) && was_away || has_retired_since && is_fenced)
        && (is_clients(core) && !core.replica().acceptor().is_forked())
        && (!core.content().is_damaged() && could_serve())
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
