//! The mistakes that tests plant in a coordinator. In a shipped build this does nothing.

use edgeward_paxos::{Mistake, Outbox};
use edgeward_schema::trade::Standing;
use edgeward_schema::{Answer, Failure, Fate};
use edgeward_store::{Rejection, Version};

use crate::traffic::TradeEvent;

/// What a coordinator that makes the outbox's mistake would take the event for.
pub(crate) fn distort(mut event: TradeEvent, outbox: &Outbox) -> TradeEvent {
    match &mut event {
        TradeEvent::Answer(_, Err(failure))
            if outbox.makes(Mistake::ReleasingInDoubt) && failure.fate() == Fate::Unknown =>
        {
            *failure = Failure::Rejected(Rejection::Abandoned);
        }
        TradeEvent::Answer(_, Ok(Answer::Written(it)))
            if outbox.makes(Mistake::ReadingPartsApart) =>
        {
            it.version = Version(0);
        }
        TradeEvent::Leftover(it) if outbox.makes(Mistake::ClearingForOneHolder) => it.peers.clear(),
        TradeEvent::Leftover(it) if outbox.makes(Mistake::CommittingUnasked) => {
            it.standing = Standing::Committed;
        }
        TradeEvent::Answer(..)
        | TradeEvent::Leftover(_)
        | TradeEvent::Suspect(_)
        | TradeEvent::Probe(_)
        | TradeEvent::Refused(..) => {}
    }
    event
}
