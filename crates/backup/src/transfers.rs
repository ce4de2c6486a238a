//! Ends the transfers that were begun with tickets, in images or lines that are about to be loaded.
//!
//! **The rule: a ticket and its parcel become one item,** in its destination, or else in a parcel that needs no ticket.
//! In a cut, a record without its other half is only litter. Any other is lone: it stays, and the operator must accept it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use edgeward_client::api::TransferRecord;
use edgeward_client::{Transfer, TransferKey};

use crate::cut::Name;
use crate::image::{Held, Image};
use crate::loader::hash;

/// A partition's limit, and what each key counts towards it besides its bytes and its value's.
const MAX_PARTITION_BYTES: usize = 256 << 20;
const KEY_OVERHEAD_BYTES: usize = 24;

/// Tickets and parcels, by the partitions that have them.
#[derive(Clone, Default)]
pub(crate) struct Records(BTreeMap<Name, BTreeMap<TransferKey, TransferRecord>>);

/// The parcels that have tickets, by their destinations and their IDs.
pub(crate) struct Arrivals<'a>(BTreeMap<Name, Vec<(&'a Bytes, &'a TransferRecord)>>);

/// What to change in the partitions.
#[derive(Default)]
pub(crate) struct Delivery {
    /// A key with no value is removed.
    pub(crate) edits: BTreeMap<Name, BTreeMap<Bytes, Option<Bytes>>>,
    pub(crate) lone: Vec<End>,
}

/// One end of a transfer. It displays as advice to an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct End {
    pub(crate) at: Name,
    pub(crate) key: TransferKey,
    pub(crate) record: TransferRecord,
}

impl Records {
    /// Adds those among a partition's keys.
    pub(crate) fn note(&mut self, at: &Name, keys: &[(Bytes, Held)]) {
        for (key, record) in keys.iter().filter_map(|(key, held)| parse(key, held)) {
            self.add(at.clone(), key, record);
        }
    }

    pub(crate) fn add(&mut self, at: Name, key: TransferKey, record: TransferRecord) {
        self.0.entry(at).or_default().insert(key, record);
    }

    pub(crate) fn of(&self, at: &Name) -> impl Iterator<Item = End> {
        let own = self.0.get(at).into_iter().flatten();
        own.map(|(key, record)| End { at: at.clone(), key: key.clone(), record: record.clone() })
    }

    pub(crate) fn arrivals(&self) -> Arrivals<'_> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (at, key, record) in self.iter().filter(|(_, key, _)| key.is_parcel) {
            if self.other_half(at, key, record).is_some() {
                all.entry(other_end(record)).or_default().push((&key.id, record));
            }
        }
        Arrivals(all)
    }

    /// `taken` has the IDs of the items that their destinations can take.
    pub(crate) fn deliver(
        &self,
        taken: &BTreeSet<Bytes>,
        is_in_cut: impl Fn(&Name) -> bool,
    ) -> Delivery {
        let Delivery { mut edits, mut lone } = Delivery::default();
        for (at, key, record) in self.iter() {
            let half = self.other_half(at, key, record);
            if half.is_none() && !(is_in_cut(at) && is_in_cut(&other_end(record))) {
                lone.push(End { at: at.clone(), key: key.clone(), record: record.clone() });
                continue;
            }
            let own: &mut BTreeMap<_, _> = edits.entry(at.clone()).or_default();
            own.insert(key.item(record).key, None);
            match (half, key.is_parcel, taken.contains(&key.id)) {
                (Some(parcel), false, true) => {
                    own.insert(parcel.key.clone(), Some(parcel.value.clone()));
                }
                (Some(ticket), true, false) => {
                    let (source_keyspace, source_key) =
                        (at.keyspace.to_string(), ticket.key.clone());
                    let parcel = TransferRecord { source_keyspace, source_key, ..record.clone() };
                    let id = String::from_utf8_lossy(&key.id);
                    own.insert(Transfer::parcel_key(&id).into(), Some(key.item(&parcel).value));
                }
                _ => {}
            }
        }
        Delivery { edits, lone }
    }

    fn iter(&self) -> impl Iterator<Item = (&Name, &TransferKey, &TransferRecord)> {
        self.0.iter().flat_map(|(at, own)| own.iter().map(move |(key, record)| (at, key, record)))
    }

    fn other_half(
        &self,
        at: &Name,
        key: &TransferKey,
        record: &TransferRecord,
    ) -> Option<&TransferRecord> {
        let key = TransferKey { id: key.id.clone(), is_parcel: !key.is_parcel };
        self.0.get(&other_end(record))?.get(&key).filter(|it| other_end(it) == *at)
    }
}

impl FromIterator<Self> for Records {
    fn from_iter<I: IntoIterator<Item = Self>>(all: I) -> Self {
        Self(all.into_iter().flat_map(|it| it.0).collect())
    }
}

impl Arrivals<'_> {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The IDs of the items for which the image has a free key, and room.
    pub(crate) fn taken_by(&self, at: &Name, image: &Image) -> Vec<Bytes> {
        let Some(coming) = self.0.get(at) else { return Vec::new() };
        let weight = |key: &Bytes, value: &Bytes| key.len() + value.len() + KEY_OVERHEAD_BYTES;
        let mut used: usize = image.keys.iter().map(|(key, held)| weight(key, &held.value)).sum();
        let mut keys = BTreeSet::from_iter(image.keys.iter().map(|(key, _)| key));
        let mut taken = Vec::new();
        for (id, TransferRecord { key, value, .. }) in coming {
            if used + weight(key, value) <= MAX_PARTITION_BYTES && keys.insert(key) {
                used += weight(key, value);
                taken.push((*id).clone());
            }
        }
        taken
    }
}

impl Delivery {
    /// An image that it changes has made a trade, so the one in the backup cannot later take its place unasked.
    pub(crate) fn apply(&self, at: &Name, mut image: Image) -> Image {
        let Some(edits) = self.edits.get(at) else { return image };
        let mut keys = BTreeMap::from_iter(image.keys);
        let trades = image.moment.trades.get_or_insert_default();
        for (key, value) in edits {
            trades.sum = trades.sum.wrapping_add(hash(key));
            match value.clone() {
                Some(value) => keys.insert(key.clone(), Held { value, expiry: None }),
                None => keys.remove(key),
            };
        }
        Image { keys: Vec::from_iter(keys), ..image }
    }
}

impl fmt::Display for End {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { at, key, record }, id) = (self, self.key.id.escape_ascii());
        let half = if key.is_parcel { "parcel" } else { "ticket" };
        let other = other_end(record);
        write!(formatter, "{at} has the {half} of transfer {id}, whose other end is {other}")
    }
}

pub(crate) fn parse(key: &[u8], held: &Held) -> Option<(TransferKey, TransferRecord)> {
    TransferKey::parse(key).and_then(|key| Some((key, TransferKey::record(&held.value)?)))
}

fn other_end(record: &TransferRecord) -> Name {
    Name { keyspace: record.keyspace.as_str().into(), partition: record.partition.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(partition: &'static str) -> Name {
        Name { keyspace: "local".into(), partition: partition.into() }
    }

    /// Of a sword that goes from Ada to Bob.
    fn record(id: &'static str, is_parcel: bool) -> (Bytes, Held) {
        let record = TransferRecord {
            keyspace: "local".into(),
            partition: if is_parcel { "bob" } else { "ada" }.into(),
            key: "sword".into(),
            value: if is_parcel { id } else { "" }.into(),
            ..TransferRecord::default()
        };
        let item = TransferKey { id: id.into(), is_parcel }.item(&record);
        (item.key, Held { value: item.value, expiry: None })
    }

    fn plain(key: &'static str, bytes: usize) -> (Bytes, Held) {
        (key.into(), Held { value: vec![0; bytes].into(), expiry: None })
    }

    /// The keys that Ada and Bob are left with, and how many records are lone.
    fn deliver(keys: [Vec<(Bytes, Held)>; 2], is_cut: bool) -> ([Vec<String>; 2], usize) {
        let [ada, bob] = keys.map(|keys| Image { keys, ..Image::default() });
        let mut records = Records::default();
        records.note(&name("ada"), &ada.keys);
        records.note(&name("bob"), &bob.keys);
        let taken = BTreeSet::from_iter(records.arrivals().taken_by(&name("bob"), &bob));
        let delivery = records.deliver(&taken, |_| is_cut);
        let keys = [("ada", ada), ("bob", bob)].map(|(at, before)| {
            let after = delivery.apply(&name(at), before.clone());
            assert_eq!(after.keys == before.keys, after.moment.trades == before.moment.trades);
            after.keys.iter().map(|(key, _)| key.escape_ascii().to_string()).collect()
        });
        (keys, delivery.lone.len())
    }

    #[test]
    fn a_pair_becomes_one_item_wherever_that_fits() {
        let [parcel, ticket] = [true, false].map(|it| record("1", it));
        let held = || vec!["~transfer/held/1".to_owned()];
        for (other, expected) in [
            (plain("hat", 1), [vec![], vec!["hat".into(), "sword".into()]]),
            (plain("sword", 1), [held(), vec!["sword".into()]]),
            (plain("hat", MAX_PARTITION_BYTES - 100), [held(), vec!["hat".into()]]),
        ] {
            let keys = [vec![parcel.clone()], vec![other, ticket.clone()]];
            assert_eq!(deliver(keys, false), (expected, 0));
        }
    }

    #[test]
    fn of_two_items_for_one_key_the_second_waits() {
        let keys = [true, false].map(|it| vec![record("1", it), record("2", it)]);
        let expected = [vec!["~transfer/held/2".to_owned()], vec!["sword".into()]];
        assert_eq!(deliver(keys, true), (expected, 0));
    }

    #[test]
    fn only_a_cut_shows_that_half_of_a_pair_is_litter() {
        let keys = || [vec![record("1", true)], vec![record("2", false)]];
        assert_eq!(deliver(keys(), true), ([vec![], vec![]], 0));
        let kept = ["~transfer/out/1", "~transfer/in/2"].map(|it| vec![it.to_owned()]);
        assert_eq!(deliver(keys(), false), (kept, 2));
    }
}
