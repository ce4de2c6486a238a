//! Turns away the first step of a transfer with a ticket, so that an SDK from before level 4 fails while
//! its item is still at its key.
//!
//! Safety does not rest on this. A ticket that was stored, or that a lagging node lets in, still delivers.

use edgeward_api::action::Kind;
use edgeward_api::call::Request;
use edgeward_api::condition::Test;
use edgeward_api::{Action, Error, Reason};
use edgeward_store::Level;

const TICKETS: &[u8] = b"~transfer/in/";

/// That step puts a ticket if a key is absent. An import, which brings stored tickets, tests no such thing.
pub(super) fn check(request: &Request, level: Level) -> Result<(), Error> {
    let is_ticket =
        |it: &Action| matches!(&it.kind, Some(Kind::Put(put)) if put.key.starts_with(TICKETS));
    if let Request::Transact(transact) = request
        && level >= Level::FOURTH
        && transact.conditions.iter().any(|it| it.test == Some(Test::Exists(false)))
        && transact.actions.iter().any(is_ticket)
    {
        let message = "from level 4 on a transfer has no ticket: update this program's SDK";
        return Err(Error::new(Reason::UnsafeChange, message));
    }
    Ok(())
}
