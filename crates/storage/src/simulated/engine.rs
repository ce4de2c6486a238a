//! A state engine in memory, which remembers how to undo the writes that are not yet durable.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use rand::Rng;

use super::Process;
use crate::pace::Pace;
use crate::state::{Engine, Visitor};
use crate::{Error, Table};

type Changes = Vec<(Vec<u8>, Option<Bytes>)>;

#[derive(Clone, Default)]
pub(super) struct Memory {
    pub(super) entries: BTreeMap<Vec<u8>, Bytes>,
    /// For each write since the last durable one, the changes that reverse it.
    undo: Vec<Changes>,
}

impl Memory {
    /// Keeps a random prefix of the writes that were not durable.
    pub(super) fn crash(&mut self, random: &mut impl Rng) {
        let mut undo = std::mem::take(&mut self.undo);
        let kept = random.random_range(0..=undo.len());
        for changes in undo.drain(kept..).rev() {
            self.apply(changes);
        }
    }

    /// Returns the reverse of the changes.
    fn apply(&mut self, mut changes: Changes) -> Changes {
        for (key, value) in &mut changes {
            *value = match value.take() {
                Some(value) => self.entries.insert(key.clone(), value),
                None => self.entries.remove(key),
            };
        }
        changes
    }

    fn under<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a Vec<u8>, &'a Bytes)> {
        let from = self.entries.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(move |(key, _)| key.starts_with(prefix))
    }
}

impl Engine for Process {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let drive = self.access()?;
        if drive.are_pages_mislaid && key[0] == Table::Pages as u8 {
            return Err(Error::Damaged("a file of values is missing".into()));
        }
        Ok(drive.contents.engine.entries.get(key).cloned())
    }

    fn scan(&self, prefix: &[u8], visit: &mut Visitor<'_>) -> Result<(), Error> {
        // The visitor may read the drive too, so it must not run under the lock.
        let drive = self.access()?;
        let entries = drive.contents.engine.under(prefix);
        let entries: Vec<_> = entries.map(|(key, value)| (key.clone(), value.clone())).collect();
        drop(drive);
        entries.into_iter().try_for_each(|(key, value)| visit(&key, value))
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.access()?.contents.engine.under(prefix).map(|(key, _)| key.clone()).collect())
    }

    fn write(&self, changes: Changes, durable: bool) -> Result<(), Error> {
        let mut drive = self.access()?;
        if drive.is_full {
            return Err(Error::Full);
        }
        let undo = drive.contents.engine.apply(changes);
        drive.contents.engine.undo.push(undo);
        drive.step()?;
        if durable {
            drive.contents.engine.undo.clear();
        }
        Ok(())
    }

    /// It does nothing in the background.
    fn check(&self) -> Result<Option<String>, Error> {
        Ok(None)
    }

    /// It has no files.
    fn pace(&self) -> Pace {
        Pace::default()
    }

    fn written_bytes(&self) -> u64 {
        0
    }
}
