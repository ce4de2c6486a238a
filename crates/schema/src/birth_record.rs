//! What a registry remembers of a call that asked for a name.
//!
//! **The rule: the first call to reach a registry under an ID leaves a result there that tells it from every
//! other call, whether or not it was issued a name.**
//!
//! A birth's own fingerprint cannot do that, since it covers the members, which each attempt chooses afresh.
//! So the write ends by adding a *mark* to an absent key and deleting it, which leaves the mark in the result.

use bytes::Bytes;
use edgeward_store::{
    Action, ActionResult, Body, Rejection, State, Transaction, Version, Write, Written,
};

use crate::issued::IssuedName;

const SCRATCH_KEY: Bytes = Bytes::from_static(b"mark");

/// The actions that end a birth. Its match compares the first write.
pub(crate) fn of_birth(name: &IssuedName) -> [Action; 2] {
    leave(mark(name, None))
}

/// Why no name is issued for this first write. Every attempt at it finds the same.
pub fn rejection(first: &Body) -> Option<Rejection> {
    State::try_on_empty(first.clone(), Version(0)).err()
}

/// The write for the registry, in place of a birth, if the first write has a [`rejection`].
pub fn of_rejected(name: &IssuedName, first: &Body) -> Body {
    let actions = leave(mark(name, Some(first))).into();
    let write = Write::Transaction(Transaction { conditions: Vec::new(), actions });
    let mut body = Body::encode(&write).expect("it is within the limits");
    body.set_sender(first.sender());
    body
}

/// What the registry's `result` holds against a call whose name is not listed. `None` if the call may have had
/// that name.
pub fn objection(result: &Written, name: &IssuedName, first: &Body) -> Option<Rejection> {
    let [.., ActionResult::Added { sum }, ActionResult::Deleted { .. }] = result.results[..] else {
        return None;
    };
    match rejection(first) {
        Some(rejection) if sum == mark(name, Some(first)) => Some(rejection),
        None if sum == mark(name, None) => None,
        _ => Some(Rejection::RequestIdReused),
    }
}

fn leave(mark: i64) -> [Action; 2] {
    [Action::Add { key: SCRATCH_KEY, delta: mark }, Action::Delete { key: SCRATCH_KEY }]
}

/// It leaves out the ID, which depends on the kind of token.
fn mark(name: &IssuedName, rejected: Option<&Body>) -> i64 {
    let terms = (name.prefix, name.lifetime_ms, rejected.map(Body::fingerprint));
    let hash = blake3::hash(&crate::encode(&terms));
    i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes hold 8"))
}
