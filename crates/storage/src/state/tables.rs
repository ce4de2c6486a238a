//! The tables' keys and checksums, and the stamp that vouches for the whole engine.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Engine, Reader, Table};
use crate::label::Salt;
use crate::{Error, Lsn};

/// The one key that is in no table.
const STAMP_KEY: &[u8] = &[0];

/// What the engine says of itself, as of its last save.
#[derive(Clone, Copy, Debug, Default)]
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
}

impl Tables {
    pub(crate) fn new(engine: Arc<dyn Engine>, salt: Salt) -> Self {
        Self { engine, salt }
    }

    /// Stamps an empty engine.
    pub(crate) fn create(&self) -> Result<(), Error> {
        self.engine.write(vec![self.stamp_change(&Stamp::default())], true)
    }

    /// Returns the stamp, having checked that the engine holds just what the stamp says.
    pub(crate) fn verify(&self) -> Result<Stamp, Error> {
        let missing = || Error::Damaged("the engine has lost its stamp".into());
        let (mut fields, _) = self.read(STAMP_KEY)?.ok_or_else(missing)?;
        let mut field = || fields.try_get_u64_le().map_err(|_| missing());
        let (covers, checkpoints) = (Lsn(field()?), field()?);
        let stamp = Stamp { covers, checkpoints, synced: Lsn(field()?), tally: field()? };
        let mut tally = 0u64;
        for table in Table::TALLIED {
            self.engine.scan(&table.key(&[]), &mut |key, stored| {
                tally = tally.wrapping_add(self.unwrap_value(key, stored)?.1);
                Ok(())
            })?;
        }
        if tally != stamp.tally {
            return Err(Error::Damaged(
                "the engine's entries are not those that were saved".into(),
            ));
        }
        Ok(stamp)
    }

    pub(super) fn stamp_change(&self, stamp: &Stamp) -> (Vec<u8>, Option<Bytes>) {
        let fields = [stamp.covers.0, stamp.checkpoints, stamp.synced.0, stamp.tally];
        let (stored, _) = self.wrap_value(STAMP_KEY, fields.map(u64::to_le_bytes).as_flattened());
        (STAMP_KEY.to_vec(), Some(stored))
    }

    /// The value of an engine key, and its checksum.
    pub(super) fn read(&self, key: &[u8]) -> Result<Option<(Bytes, u64)>, Error> {
        self.engine.get(key)?.map(|stored| self.unwrap_value(key, stored)).transpose()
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
        Ok(self.read(&table.key(key))?.map(|(value, _)| value))
    }

    fn scan(
        &self,
        table: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error> {
        self.engine.scan(&table.key(prefix), &mut |key, stored| {
            let (value, _) = self.unwrap_value(key, stored)?;
            visit(&key[1..], value);
            Ok(())
        })
    }

    fn keys(&self, table: Table, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        let mut keys = self.engine.keys(&table.key(prefix))?;
        for key in &mut keys {
            key.remove(0);
        }
        Ok(keys)
    }
}
