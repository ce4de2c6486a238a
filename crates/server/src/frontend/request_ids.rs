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
use edgeward_store::{Level, Read, RequestId, Sender};

use super::token::Token;

/// What one of a client's IDs is to every server.
#[derive(Clone, Copy)]
struct SharedId(RequestId);

/// What it is to one subject alone.
#[derive(Clone, Copy)]
struct PrivateId(RequestId);

/// An ID that no other request in a partition has. What a client sends is not one, since two players may send the same.
#[derive(Clone, Copy)]
pub(super) struct OwnId(RequestId);

impl OwnId {
    /// For a request that makes a partition of its own.
    pub(super) fn in_new_partition(sent: RequestId) -> Self {
        Self(SharedId::of(sent).0)
    }

    /// The one that [`assign`] will give it, if partitions of this level know a retry that bears the other.
    pub(super) fn of(sent: RequestId, token: Option<&Token>, level: Level) -> Self {
        match token.filter(|it| level.has_private_timers() && has_private_ids(it)) {
            Some(token) => Self(PrivateId::of(sent, token).0),
            None => Self(SharedId::of(sent).0),
        }
    }

    pub(super) fn get(self) -> RequestId {
        self.0
    }
}

impl SharedId {
    fn of(sent: RequestId) -> Self {
        if !sent.is_private() {
            return Self(sent);
        }
        let bits = first_bits(blake3::Hasher::new().update(&sent.0.to_be_bytes()));
        Self(RequestId::new(sent.issued_ms(), bits & !RequestId::PRIVATE_BITS))
    }
}

impl PrivateId {
    /// The signing key is left out, so that a retry with a renewed token finds the first result.
    fn of(sent: RequestId, token: &Token) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(token.claims().subject().as_bytes());
        let bits = first_bits(hasher.update(&sent.0.to_be_bytes()));
        Self(RequestId::new(sent.issued_ms(), bits | RequestId::PRIVATE_BITS))
    }
}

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

fn translate(id: &mut RequestId, token: &Token) -> Sender {
    let (SharedId(shared), PrivateId(private)) = (SharedId::of(*id), PrivateId::of(*id, token));
    let (own, other_id) =
        if has_private_ids(token) { (private, shared) } else { (shared, private) };
    *id = own;
    Sender { subject: token.subject_hash(), other_id }
}

fn has_private_ids(token: &Token) -> bool {
    token.rate().is_some() && !token.claims().grant().shares_request_ids
}

fn first_bits(hasher: &blake3::Hasher) -> u128 {
    u128::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes hold 16"))
}
