//! Notices the transfers that a copy of some partitions leaves pointing at another keyspace.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_client::{TransferKey, other_end_of_transfer};

use crate::image::Held;

/// The number of tickets and parcels that were copied, by the other keyspace that they name.
pub type StrayTransfers = BTreeMap<String, u64>;

pub(crate) fn is_ticket(key: &[u8]) -> bool {
    TransferKey::parse(key).is_some_and(|it| !it.is_parcel)
}

pub(crate) fn note(strays: &mut StrayTransfers, keyspace: &str, (key, held): (&Bytes, &Held)) {
    if let Some(other) = other_end_of_transfer(key, &held.value).filter(|it| it != keyspace) {
        *strays.entry(other).or_default() += 1;
    }
}
