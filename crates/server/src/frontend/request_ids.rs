//! The IDs under which partitions remember a client's requests.
//!
//! Servers share their IDs, so that one can finish what another began. A player's are private to its
//! subject: it can neither read another's result nor use up the ID that another is about to send. A
//! subject's token may change from one kind to the other between two attempts, so each request also
//! names the ID that it would have had then. See [`Sender`].
//!
//! No shared ID is ever a private one. Anybody can work out a private ID, and a server may pass on an
//! ID that a player has chosen.

use edgeward_node::Operation;
use edgeward_store::{Read, RequestId, Sender};

use super::token::Token;

/// Where a UUID has its version. A private ID has all of these bits set, which no UUID has.
const VERSION_BITS: u128 = 0xf << 76;

/// Gives a write, or the lookup of one, the ID that suits `token`, and says who sent it.
pub(super) fn assign(operation: &mut Operation, token: &Token) {
    match operation {
        Operation::Write { id, body } => body.set_sender(Some(translate(id, token))),
        Operation::Trade(trade) => trade.sender = Some(translate(&mut trade.id, token)),
        Operation::Read(Read::Outcome(id)) => {
            let sender = translate(id, token);
            *operation = Operation::Read(Read::OutcomeFor(*id, sender));
        }
        _ => {}
    }
}

/// The signing key is left out, so that a retry with a renewed token finds the first result.
fn translate(id: &mut RequestId, token: &Token) -> Sender {
    let mut hasher = blake3::Hasher::new();
    hasher.update(token.claims().subject().as_bytes());
    let bits = first_bits(hasher.update(&id.0.to_be_bytes()));
    let mut other_id = RequestId::new(id.issued_ms(), bits | VERSION_BITS);
    if id.0 & VERSION_BITS == VERSION_BITS {
        let bits = first_bits(blake3::Hasher::new().update(&id.0.to_be_bytes()));
        *id = RequestId::new(id.issued_ms(), bits & !VERSION_BITS);
    }
    if token.rate().is_some() && !token.claims().grant().shares_request_ids {
        std::mem::swap(id, &mut other_id);
    }
    Sender { subject: token.subject_hash(), other_id }
}

fn first_bits(hasher: &blake3::Hasher) -> u128 {
    u128::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes hold 16"))
}
