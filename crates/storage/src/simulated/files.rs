//! A directory in memory, which remembers what a power cut could still undo.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;

use super::Process;
use crate::Error;
use crate::files::{File, Files, Reading, SECTOR};

type Inode = u64;

#[derive(Clone, Default)]
pub(super) struct Directory {
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    /// Each removes one name, adds one, or atomically does both.
    unsynced_changes: Vec<NameChange>,
    contents: BTreeMap<Inode, Arc<Vec<u8>>>,
    /// The synced bytes of each sector that has been overwritten and not synced since.
    overwritten: BTreeMap<(Inode, usize), Vec<u8>>,
    next_inode: Inode,
}

#[derive(Clone)]
struct NameChange {
    remove: Option<String>,
    add: Option<(String, Inode)>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.add.clone());
    }
}

impl Directory {
    pub(super) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Keeps or loses each unsynced sector and each unsynced change of name.
    pub(super) fn lose_power(&mut self, random: &mut impl Rng) {
        // All and nothing are the likeliest in life, and coin tosses would seldom give them.
        let kept = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for ((inode, offset), old) in std::mem::take(&mut self.overwritten) {
            if !random.random_bool(kept) {
                self.bytes(inode)[offset..offset + SECTOR].copy_from_slice(&old);
            }
        }
        self.names = self.synced_names.clone();
        for change in self.unsynced_changes.iter().filter(|_| random.random()) {
            change.apply(&mut self.names);
        }
        self.sync_names();
    }

    /// The name and size of each file.
    pub(super) fn list(&self) -> Vec<(String, u64)> {
        let size = |inode| self.contents[inode].len() as u64;
        self.names.iter().map(|(name, inode)| (name.clone(), size(inode))).collect()
    }

    /// A listed file's bytes, for tampering with.
    pub(super) fn file(&mut self, name: &str) -> &mut Vec<u8> {
        self.sync(self.names[name]);
        self.bytes(self.names[name])
    }

    pub(super) fn remove(&mut self, name: &str) {
        self.change(NameChange { remove: Some(name.into()), add: None });
    }

    fn bytes(&mut self, inode: Inode) -> &mut Vec<u8> {
        Arc::make_mut(self.contents.get_mut(&inode).expect("the log writes only to named files"))
    }

    fn inode(&self, name: &str) -> Result<Inode, Error> {
        self.names.get(name).copied().ok_or_else(|| Error::Damaged(format!("{name} is missing")))
    }

    fn change(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_changes.push(change);
    }

    fn sync(&mut self, inode: Inode) {
        self.overwritten.retain(|(file, _), _| *file != inode);
    }

    fn sync_names(&mut self) {
        self.unsynced_changes.clear();
        self.synced_names = self.names.clone();
        let named: BTreeSet<_> = self.names.values().collect();
        let is_named = |inode: &Inode| named.contains(inode);
        self.contents.retain(|inode, _| is_named(inode));
        self.overwritten.retain(|(inode, _), _| is_named(inode));
    }
}

impl Files for Process {
    fn list(&self) -> Result<Vec<(String, u64)>, Error> {
        Ok(self.access()?.contents.directory.list())
    }

    fn read(&self, name: &str) -> Result<Reading, Error> {
        let directory = &mut self.access()?.contents.directory;
        let inode = directory.inode(name)?;
        directory.sync(inode);
        Ok(Reading { bytes: directory.contents[&inode].to_vec(), failure: None })
    }

    fn create(&self, name: &str, size: u64, fill: &dyn Fn(u64, &mut [u8])) -> Result<(), Error> {
        let mut drive = self.step()?;
        if drive.is_full {
            return Err(Error::Full);
        }
        let (directory, mut bytes) = (&mut drive.contents.directory, vec![0; size as usize]);
        fill(0, &mut bytes);
        directory.next_inode += 1;
        let inode = directory.next_inode;
        directory.contents.insert(inode, Arc::new(bytes));
        directory.change(NameChange { remove: None, add: Some((name.into(), inode)) });
        Ok(())
    }

    fn open(&self, name: &str) -> Result<Box<dyn File>, Error> {
        let inode = self.access()?.contents.directory.inode(name)?;
        Ok(Box::new(OpenFile { process: self.clone(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        let directory = &mut self.step()?.contents.directory;
        let add = Some((to.into(), directory.inode(from)?));
        directory.change(NameChange { remove: Some(from.into()), add });
        Ok(())
    }

    fn remove(&self, name: &str) -> Result<(), Error> {
        self.step()?.contents.directory.remove(name);
        Ok(())
    }

    fn sync_names(&self) -> Result<(), Error> {
        self.step()?.contents.directory.sync_names();
        Ok(())
    }
}

struct OpenFile {
    process: Process,
    inode: Inode,
}

impl File for OpenFile {
    fn write_synced(&mut self, offsets: &[u64], blocks: &[u8]) -> Result<(), Error> {
        let mut drive = self.process.access()?;
        let outcome = drive.step();
        let directory = &mut drive.contents.directory;
        for range in offsets.iter().map(|at| *at as usize..*at as usize + blocks.len()) {
            if outcome.is_ok() {
                directory.sync(self.inode);
            } else {
                for at in range.clone().step_by(SECTOR) {
                    let old = directory.contents[&self.inode][at..at + SECTOR].to_vec();
                    directory.overwritten.entry((self.inode, at)).or_insert(old);
                }
            }
            directory.bytes(self.inode)[range].copy_from_slice(blocks);
        }
        outcome
    }
}
