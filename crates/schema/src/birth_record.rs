//! What a registry remembers of a call that asked for a name.
//!
//! **The rule: the first call to reach a registry under an ID leaves a result there that tells it from every
//! other call, whether or not it was issued a name.**
//!
//! A birth's own fingerprint cannot do that, since it covers the members, which each attempt chooses afresh.
//! So the write ends by adding a *mark* to an absent key and deleting it, which leaves the mark in the result.
//! That key [names the deed](edgeward_store::deeds), so the very same call by another subject is issued no second name.

use bytes::Bytes;
use edgeward_store::{
    Action, ActionResult, Body, Rejection, RequestId, State, Transaction, Version, Write, Written,
    deeds,
};

use crate::issued::IssuedName;

const SCRATCH_KEY: Bytes = Bytes::from_static(b"mark");

/// The actions that end a birth. Its match compares the first write.
pub(crate) fn of_birth(name: &IssuedName, first: Option<&Body>) -> [Action; 2] {
    leave(first.map_or(SCRATCH_KEY, |it| deed(name, it)), mark(name, None))
}

/// The ID whose outcome in the registry tells under which private one a player has made this very call, if any has.
/// `name` is the one that a server would get.
pub fn receipt_id(name: &IssuedName, first: &Body) -> RequestId {
    deeds::receipt_of_named(name.id, &deed(name, first))
}

fn deed(name: &IssuedName, first: &Body) -> Bytes {
    let hash = blake3::hash(&crate::encode(&(
        name.prefix,
        name.lifetime_ms,
        timely(name, first).decode(),
    )));
    deeds::name(hash.as_bytes().first_chunk().expect("32 bytes hold 16"))
}

/// The same for every attempt, however late it has set its timers.
fn timely(name: &IssuedName, first: &Body) -> Body {
    first.as_shared(name.id, None).unwrap_or_else(|| first.clone())
}

/// Why no name is issued for this first write. Every attempt at it finds the same.
pub fn rejection(first: &Body) -> Option<Rejection> {
    State::try_on_empty(first.clone(), Version(0)).err()
}

/// The write for the registry, in place of a birth, if the first write has a [`rejection`].
pub fn of_rejected(name: &IssuedName, first: &Body) -> Body {
    let actions = leave(SCRATCH_KEY, mark(name, Some(first))).into();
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

fn leave(key: Bytes, mark: i64) -> [Action; 2] {
    [Action::Add { key: key.clone(), delta: mark }, Action::Delete { key }]
}

/// It leaves out the ID, which depends on the kind of token.
fn mark(name: &IssuedName, rejected: Option<&Body>) -> i64 {
    let terms = (name.prefix, name.lifetime_ms, rejected.map(|it| timely(name, it).fingerprint()));
    let hash = blake3::hash(&crate::encode(&terms));
    i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes hold 8"))
}
