//! About what a table takes on the heap, without a walk over it.

use std::collections::{BTreeMap, BTreeSet};

/// A tree's nodes are about two thirds full, and the allocator rounds them up.
pub(super) const fn entry_bytes<T>() -> usize {
    size_of::<T>() * 7 / 4 + 4
}

pub(super) fn map_bytes<K, V>(map: &BTreeMap<K, V>) -> usize {
    map.len() * entry_bytes::<(K, V)>()
}

pub(super) fn set_bytes<T>(set: &BTreeSet<T>) -> usize {
    set.len() * entry_bytes::<T>()
}
