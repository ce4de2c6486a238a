//! The tables' keys and checksums, and the stamp that vouches for the whole engine.
//!
//! A node that has forgotten a row must not vote, and cannot tell whose row it was. So the stamp and
//! the tallied tables, which are all that a start needs of the engine, are stored twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Engine, Reader, Table};
use crate::label::Salt;
use crate::pace::Pace;
use crate::{Error, Lsn};

/// The one key that is in no table.
const STAMP_KEY: &[u8] = &[0];

/// Sorts between the keys of the two copies, and starts no other key.
pub(crate) const BETWEEN_COPIES: u8 = 0x7f;

/// The engine keeps values of this size apart from their keys, with no spacers between the copies.
pub(crate) const SEPARATE_FROM_BYTES: u32 = 1024;

/// The checksums of the tallied entries of that size, since one bad sector can spoil both their copies.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct LargeEntries(BTreeMap<Vec<u8>, u64>);

impl LargeEntries {
    /// Takes the stored size and the checksum of a key's new value. Returns the old one's, if that was large.
    pub(super) fn replace(&mut self, key: &[u8], new: Option<(usize, u64)>) -> Option<u64> {
        match new.filter(|(size, _)| *size >= SEPARATE_FROM_BYTES as usize) {
            Some((_, checksum)) => self.0.insert(key.to_vec(), checksum),
            None => self.0.remove(key),
        }
    }
}

/// One of the two copies. They differ only in the first byte of their keys.
#[derive(Clone, Copy)]
pub(super) enum Side {
    First = 0,
    Second = 0x80,
}

impl Side {
    pub(super) fn key(self, key: &[u8]) -> Vec<u8> {
        [&[key[0] | self as u8], &key[1..]].concat()
    }
}

/// What the engine says of itself, as of its last save.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stamp {
    /// The last record that a checkpoint covered.
    pub(crate) covers: Lsn,
    /// How many checkpoints there have been.
    pub(crate) checkpoints: u64,
    /// The last record that the log had synced.
    pub(crate) synced: Lsn,
    /// The wrapping sum of the checksums in the tallied tables. It changes if an entry is lost,
    /// comes back from the dead, or reverts to an older value.
    pub(super) tally: u64,
}

impl Table {
    /// A start sets the disk aside at once if it is told that a tallied entry is damaged.
    fn judge(self, error: Error) -> Error {
        if Self::TALLIED.contains(&self) { error.insist_on_wrong_bytes() } else { error }
    }

    /// Pages are left out because reading them all would make a start take as long as a copy.
    pub(super) const TALLIED: [Self; 2] = [Self::Rows, Self::Meta];

    pub(super) fn key(self, key: &[u8]) -> Vec<u8> {
        [&[self as u8], key].concat()
    }
}

/// An engine with checksummed values.
#[derive(Clone)]
pub(crate) struct Tables {
    pub(super) engine: Arc<dyn Engine>,
    salt: Salt,
    /// The copy that is read.
    side: Side,
}

impl Tables {
    pub(crate) fn pace(&self) -> Pace {
        self.engine.pace()
    }

    pub(crate) fn new(engine: Arc<dyn Engine>, salt: Salt) -> Self {
        Self { engine, salt, side: Side::First }
    }

    /// Stamps an empty engine.
    pub(crate) fn create(&self) -> Result<(), Error> {
        self.engine.write(self.stamp_changes(&Stamp::default()).into(), true)
    }

    /// Returns the stamp, having checked that the engine holds just what the stamp says. If one copy
    /// cannot be read, it also returns why, and reads the other from then on.
    pub(crate) fn verify(&mut self) -> Result<(Stamp, LargeEntries, Option<String>), Error> {
        let (tallied, damage) = match (self.tally(Side::First), self.tally(Side::Second)) {
            (Ok(first), Ok(second)) => (first.filter(|it| Some(it) == second.as_ref()), None),
            (Ok(first), Err(Error::Damaged(why))) => (first, Some(why)),
            (Err(Error::Damaged(why)), Ok(second)) => {
                self.side = Side::Second;
                (second, Some(why))
            }
            (Err(first), Err(second)) => return Err(Error::of_both(first, second)),
            (Ok(_), Err(error)) | (Err(error), Ok(_)) => return Err(error),
        };
        // An engine that drops or revives entries unasked may have done so to pages too.
        let wrong = || Error::Damaged("the engine's entries are not those that were saved".into());
        tallied.map(|(stamp, large)| (stamp, large, damage)).ok_or_else(wrong)
    }

    /// One copy's stamp, unless that is missing or the entries do not add up to it.
    fn tally(&self, side: Side) -> Result<Option<(Stamp, LargeEntries)>, Error> {
        let Some((mut fields, _)) = self.read(side, STAMP_KEY)? else { return Ok(None) };
        let short = |_| Error::Undecodable("the engine's stamp".into());
        let mut field = || fields.try_get_u64_le().map_err(short);
        let (covers, checkpoints) = (Lsn(field()?), field()?);
        let stamp = Stamp { covers, checkpoints, synced: Lsn(field()?), tally: field()? };
        let (mut tally, mut large) = (0u64, LargeEntries::default());
        for table in Table::TALLIED {
            self.engine.scan(&side.key(&table.key(&[])), &mut |key, stored| {
                let (key, size) = (table.key(&key[1..]), stored.len());
                let (_, checksum) = self.unwrap_value(&key, stored)?;
                tally = tally.wrapping_add(checksum);
                large.replace(&key, Some((size, checksum)));
                Ok(())
            })?;
        }
        Ok((tally == stamp.tally).then_some((stamp, large)))
    }

    pub(super) fn stamp_changes(&self, stamp: &Stamp) -> [(Vec<u8>, Option<Bytes>); 2] {
        let fields = [stamp.covers.0, stamp.checkpoints, stamp.synced.0, stamp.tally];
        let (stored, _) = self.wrap_value(STAMP_KEY, fields.map(u64::to_le_bytes).as_flattened());
        [Side::First, Side::Second].map(|side| (side.key(STAMP_KEY), Some(stored.clone())))
    }

    /// The value of an engine key in one copy, and its checksum.
    pub(super) fn read(&self, side: Side, key: &[u8]) -> Result<Option<(Bytes, u64)>, Error> {
        self.engine.get(&side.key(key))?.map(|stored| self.unwrap_value(key, stored)).transpose()
    }

    fn side_of(&self, table: Table) -> Side {
        if Table::TALLIED.contains(&table) { self.side } else { Side::First }
    }

    /// The bytes to store for a value, and its checksum.
    pub(super) fn wrap_value(&self, key: &[u8], value: &[u8]) -> (Bytes, u64) {
        let checksum = self.checksum(key, value);
        let mut stored = Vec::with_capacity(value.len() + size_of::<u64>());
        stored.put_u64_le(checksum);
        stored.put_slice(value);
        (stored.into(), checksum)
    }

    fn unwrap_value(&self, key: &[u8], mut stored: Bytes) -> Result<(Bytes, u64), Error> {
        match stored.try_get_u64_le() {
            Ok(checksum) if checksum == self.checksum(key, &stored) => Ok((stored, checksum)),
            _ => Err(Error::Damaged(format!(
                "the engine's entry \"{}\" fails its checksum, or is another disk's",
                key.escape_ascii()
            ))),
        }
    }

    fn checksum(&self, key: &[u8], value: &[u8]) -> u64 {
        xxh3_64_with_seed(value, xxh3_64_with_seed(key, self.salt.0))
    }
}

impl Reader for Tables {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let found = self.read(self.side_of(table), &table.key(key));
        Ok(found.map_err(|error| table.judge(error))?.map(|(value, _)| value))
    }

    fn scan(
        &self,
        table: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error> {
        let prefix = self.side_of(table).key(&table.key(prefix));
        let scanned = self.engine.scan(&prefix, &mut |key, stored| {
            let (value, _) = self.unwrap_value(&table.key(&key[1..]), stored)?;
            visit(&key[1..], value);
            Ok(())
        });
        scanned.map_err(|error| table.judge(error))
    }

    fn keys(&self, table: Table, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        let keys = self.engine.keys(&self.side_of(table).key(&table.key(prefix)));
        let mut keys = keys.map_err(|error| table.judge(error))?;
        for key in &mut keys {
            key.remove(0);
        }
        Ok(keys)
    }
}
