//! The transfers under way in a copy of some partitions.
//!
//! **The rule: a transfer whose ticket and parcel are both copied goes on in the copy.** Any other record
//! still names the keyspace that it did, so the operator must accept it.

use std::collections::BTreeMap;

use bytes::Bytes;
use edgeward_client::api::TransferRecord;
use edgeward_client::{TransferKey, other_end_of_transfer};

use crate::image::Held;

/// The number of tickets and parcels that were copied, by the other keyspace that they name.
pub type StrayTransfers = BTreeMap<String, u64>;

/// Tickets and parcels, by partition and key.
pub(crate) type Records = BTreeMap<Bytes, BTreeMap<Bytes, Held>>;

pub(crate) fn is_ticket(key: &[u8]) -> bool {
    TransferKey::parse(key).is_some_and(|it| !it.is_parcel)
}

pub(crate) fn names_another(keyspace: &str, key: &[u8], held: &Held) -> bool {
    other_end_of_transfer(key, &held.value).is_some_and(|it| it != keyspace)
}

/// Leaves only the tickets.
pub(crate) fn take_parcels(records: &mut Records) -> Records {
    let mut parcels = Records::new();
    records.retain(|name, keys| {
        for (key, held) in keys.extract_if(.., |key, _| !is_ticket(key)) {
            parcels.entry(name.clone()).or_default().insert(key, held);
        }
        !keys.is_empty()
    });
    parcels
}

/// Has each pair among the `records` name `keyspace`, if each of its partitions `takes` a new record at its key.
pub(crate) fn redirect(
    records: &mut Records,
    keyspace: &str,
    takes: impl Fn(&Bytes, &Bytes) -> bool,
) -> StrayTransfers {
    let (before, mut strays) = (records.clone(), StrayTransfers::new());
    for (name, keys) in records {
        for (key, held) in keys {
            let Some((parsed, record)) = parse(key, held) else { continue };
            if is_pair(&before, (name, key, &record), &takes) {
                held.value =
                    parsed.item(&TransferRecord { keyspace: keyspace.into(), ..record }).value;
            } else {
                *strays.entry(record.keyspace).or_default() += 1;
            }
        }
    }
    strays
}

/// Names each of the `records` that [`redirect`] would leave as it is.
pub(crate) fn risks_of_copy(
    records: &Records,
    takes: impl Fn(&Bytes, &Bytes) -> bool,
) -> Vec<String> {
    let all = records.iter().flat_map(|(name, keys)| keys.iter().map(move |it| (name, it)));
    let risk = |(name, (key, held)): (&Bytes, (&Bytes, &Held))| {
        let (parsed, record) = parse(key, held)?;
        (!is_pair(records, (name, key, &record), &takes)).then(|| {
            format!(
                "{} is copied with one end of transfer {}, whose other end stays {}/{}",
                name.escape_ascii(),
                parsed.id.escape_ascii(),
                record.keyspace,
                record.partition.escape_ascii()
            )
        })
    };
    all.filter_map(risk).collect()
}

pub(crate) fn parse(key: &[u8], held: &Held) -> Option<(TransferKey, TransferRecord)> {
    TransferKey::parse(key).zip(TransferKey::record(&held.value))
}

fn is_pair(
    records: &Records,
    (name, key, record): (&Bytes, &Bytes, &TransferRecord),
    takes: impl Fn(&Bytes, &Bytes) -> bool,
) -> bool {
    let counterpart = || {
        let TransferKey { id, is_parcel } = TransferKey::parse(key)?;
        let key = TransferKey { id, is_parcel: !is_parcel }.item(&TransferRecord::default()).key;
        TransferKey::record(&records.get(&record.partition)?.get(&key)?.value)
            .filter(|_| takes(&record.partition, &key))
    };
    takes(name, key)
        && counterpart().is_some_and(|it| it.keyspace == record.keyspace && it.partition == *name)
}
