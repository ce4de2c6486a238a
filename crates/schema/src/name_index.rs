//! The second key of each chosen name in the directory, by which a listing finds it.
//!
//! Entries are keyed by hashes, so they are in no useful order. The write that creates a name also puts
//! a key that holds the name, and only a drop deletes them, together. So a partition of the directory has a whole index
//! exactly if it has as many of the one as of the other. One that is older than the index, or was rebuilt, has not.

use bytes::Bytes;
use edgeward_paxos::PartitionId;
use edgeward_store::Action;

use crate::Address;

/// Every key of the index begins with this, and so comes after all other keys.
pub const START: &[u8] = &[u8::MAX; size_of::<PartitionId>() + 1];
/// An epitaph's key is this, the partition's ID, the generation and the version. Readers rely only on this part.
pub const EPITAPHS: &[u8] = b"ended/";
/// With a subject and a partition's ID it is longer than the key of an entry.
pub const RECEIPTS: &[u8] = b"player/";
/// Begins the key of a watch marker that is for one name.
pub const OWN_MARKERS: &[u8] = b"await/";
/// Begins the key of a watch marker that is for many.
pub const SHARED_MARKERS: &[u8] = b"watched/";
/// Begins the keys that close an edition. It is as long as the key of an entry.
pub const SEALS: &[u8; size_of::<PartitionId>()] = b"sealed-editions/";
/// Every key before [`START`] is an entry's, or begins with one of these.
pub const OTHER_KEYS: [&[u8]; 5] = [EPITAPHS, RECEIPTS, OWN_MARKERS, SHARED_MARKERS, SEALS];
/// A name is cut after so many bytes, and then its ID follows.
const NAME_BYTES: usize = 32;

/// What the keys of all names with this prefix begin with. If it is long, so do some others.
pub fn prefix(keyspace: &str, prefix: &[u8]) -> Vec<u8> {
    [START, keyspace.as_bytes(), b"/", &prefix[..prefix.len().min(NAME_BYTES)]].concat()
}

/// Adds a name to the index.
pub fn put(address: &Address) -> Action {
    Action::Put { key: key(address), value: Bytes::new(), ttl_ms: None }
}

/// A name's key in the index.
pub fn key(address: &Address) -> Bytes {
    let mut key = prefix(address.keyspace(), address.name());
    if address.name().len() >= NAME_BYTES {
        key.extend(address.id().to_bytes());
    }
    key.into()
}

/// The key of the entry that a key in this keyspace's part of the index stands for.
pub fn entry_key(keyspace: &str, key: &Bytes) -> Bytes {
    let name = key.slice(prefix(keyspace, b"").len()..);
    if name.len() >= NAME_BYTES {
        return name.slice(NAME_BYTES..);
    }
    Bytes::copy_from_slice(&Address::new(keyspace.into(), name).id().to_bytes())
}
