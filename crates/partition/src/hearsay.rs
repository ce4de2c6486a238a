//! When a former member keeps its copy although it knows that the partition has left.
//!
//! Its leader's word shows that later copies exist. The directory's, or another former member's, does not.
//! The later members may be lost, and not yet missed, so this copy may be all that a salvage can find.
//! **So it is kept like a learner's, until a leader answers or the generation ends.**

use edgeward_paxos::{Floor, Message};
use edgeward_schema::PreVote;

use crate::core::Core;
use crate::env::Env;
use crate::input::Input;

/// Must come before the replica is given `input`.
#[inline]
pub(crate) fn spare_last_copy(input: &Input, core: &Core, env: &mut Env) {
    let floor = floor_in(input).filter(|it| it.ballot > core.intents().floor().ballot);
    let Some(floor) = floor else { return };
    env.outbox().spare_copy(Some((core.id(), floor.ballot)));
}

/// The floor that `input` brings at second hand.
#[inline]
pub(crate) fn floor_in<'a>(input: &'a Input) -> Option<&'a Floor> {
    Some(match input {
        Input::Intents(intents) => intents.floor(),
        Input::Report(_, report) => report.intents().floor(),
        Input::PreVote(_, PreVote::Answer(reply)) => reply.intents.as_ref()?.floor(),
        Input::PreVote(_, PreVote::Question { intents, .. }) => intents.floor(),
        Input::Message(_, Message::Refused { floor, .. }) => floor,
        Input::Message(_, Message::Prepare { intents, .. }) => intents.floor(),
        Input::Message(_, Message::Promise(promise)) => promise.intents.floor(),
        _ => return None,
    })
}
