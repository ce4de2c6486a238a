//! The key by which a partition of the directory, or a registry, closes an edition to new names.
//!
//! **The rule: while the marker is there, no generation begins, and no lookup shows a name to be free.** A creation tests
//! it, and a lookup reads it together with the entry.
//!
//! A restore that is abandoned lifts its markers. Any write may be late, so a second key counts *turns*, and a
//! write applies only in a later turn than the last. Restores of one name have rising numbers, which give the turns.

use bytes::Bytes;
use edgeward_paxos::PartitionId;
use edgeward_store::{
    Action, Body, Compare, Condition, Finding, Found, Item, Read, Test, Transaction, Version, Write,
};

use crate::Address;
use crate::creation::Entry;
use crate::name_index::SEALS;

/// Above the number of any restore.
const LAST_NUMBER: u64 = 1 << 60;

/// Puts the marker of `edition` for the restore with this number. Its condition fails only after a later turn.
pub fn put(edition: &str, number: u64) -> Body {
    let put = Action::Put { key: key(edition), value: Bytes::new(), ttl_ms: None };
    in_turn(edition, 2 * number, put)
}

/// Puts the marker of an edition that [is sealed](crate::Catalog::is_sealed).
pub fn put_for_good(edition: &str) -> Body {
    put(edition, LAST_NUMBER)
}

/// Lifts whatever marker this restore or an earlier one has put, or may yet put. It must have been abandoned.
pub fn lift(edition: &str, number: u64) -> Body {
    in_turn(edition, 2 * number + 1, Action::Delete { key: key(edition) })
}

/// What a directory or a registry that is rebuilt must hold of an edition that is sealed. No lift follows that.
pub fn rebuilt(edition: &str) -> [Item; 2] {
    let item = |key, value| Item { key, value, version: Version(0), expires_at_ms: None };
    [
        item(key(edition), Bytes::new()),
        item(turn_key(edition), (2 * LAST_NUMBER).to_string().into()),
    ]
}

/// Reads a name's entry, and its edition's marker. It needs level 4.
pub fn look_up(address: &Address) -> Read {
    Read::GetBoth { key: Entry::key(address.id()), other: key(address.keyspace()) }
}

/// Splits the answer to that into the answer of a plain lookup, and whether the marker is there.
/// `None` if it is the answer of a plain lookup already.
pub fn split(found: &Found) -> Option<(Found, bool)> {
    let Finding::Items { items, .. } = &found.finding else { return None };
    let entry = items.iter().find(|it| it.key.len() == size_of::<PartitionId>()).cloned();
    let is_marked = items.len() > usize::from(entry.is_some());
    Some((Found { version: found.version, finding: Finding::Item(entry) }, is_marked))
}

/// It is longer than the key of an entry.
pub fn key(edition: &str) -> Bytes {
    [&SEALS[..], edition.as_bytes()].concat().into()
}

pub(crate) fn is_absent(edition: &str) -> Condition {
    Condition { key: key(edition), test: Test::Absent }
}

fn turn_key(edition: &str) -> Bytes {
    [&SEALS[..], edition.as_bytes(), b"/turn"].concat().into()
}

fn in_turn(edition: &str, turn: u64, action: Action) -> Body {
    let test = Test::Integer(Compare::LessOrEqual, turn as i64);
    let note = Action::Put { key: turn_key(edition), value: turn.to_string().into(), ttl_ms: None };
    let conditions = vec![Condition { key: turn_key(edition), test }];
    let write = Write::Transaction(Transaction { conditions, actions: vec![note, action] });
    Body::encode(&write).expect("a marker is within the limits")
}
