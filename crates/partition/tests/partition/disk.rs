//! A disk whose reads finish only when the test says so.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use edgeward_partition::{Disk, Flush, Item, StoredRecord};
use edgeward_storage::Lsn;
use edgeward_store::{Damage, PageId, Pages};

/// It is stricter than a shard's disk, because even what was just written must be read back.
#[derive(Default)]
pub(crate) struct ScriptedDisk {
    pub(crate) items: BTreeMap<Item, Bytes>,
    pub(crate) log: Vec<StoredRecord>,
    /// What is being read.
    pub(crate) asked: BTreeSet<Item>,
    at_hand: BTreeSet<Item>,
    misses: u64,
    /// How many flushes have been asked for, and how many are done.
    pub(crate) flushes: (u64, u64),
}

impl ScriptedDisk {
    /// Finishes the reads that were asked for, and returns whether there were any.
    pub(crate) fn finish_reads(&mut self) -> bool {
        assert!(self.misses < 100_000, "the partition asks for pages, and never uses them");
        let has_reads = !self.asked.is_empty();
        self.at_hand.append(&mut self.asked);
        has_reads
    }

    /// Forgets what was read, unless the partition is waiting for more.
    pub(crate) fn rest(&mut self) {
        if self.asked.is_empty() {
            self.at_hand.clear();
        }
    }

    pub(crate) fn pages(&self) -> BTreeSet<PageId> {
        let page = |item: &Item| if let Item::Page(id) = item { Some(*id) } else { None };
        self.items.keys().filter_map(page).collect()
    }

    pub(crate) fn logged_pages(&self) -> BTreeSet<PageId> {
        let page = |record: &StoredRecord| match record {
            StoredRecord::Page(page) => Some(PageId::of(page)),
            _ => None,
        };
        self.log.iter().filter_map(page).collect()
    }
}

impl Disk for ScriptedDisk {
    fn append(&mut self, record: StoredRecord) -> Lsn {
        self.log.push(record);
        Lsn(self.log.len() as u64)
    }

    fn ask(&mut self, item: Item) -> bool {
        let is_at_hand = self.at_hand.contains(&item);
        if !is_at_hand {
            self.asked.insert(item);
            self.misses += 1;
        }
        is_at_hand
    }

    fn get(&mut self, item: Item) -> Result<Bytes, Damage> {
        assert!(self.at_hand.contains(&item), "{item:?} was not asked for");
        self.items.get(&item).cloned().ok_or_else(|| Damage::Bytes(format!("{item:?} is missing")))
    }

    fn set(&mut self, item: Item, value: Option<Bytes>) {
        match value {
            Some(value) => self.items.insert(item, value),
            None => self.items.remove(&item),
        };
    }

    fn is_saving(&self, _: Item) -> bool {
        false
    }

    fn end_save(&mut self) {}

    fn flush(&mut self) -> Flush {
        self.flushes.0 += 1;
        Flush(self.flushes.0)
    }

    fn is_flushed(&self, flush: Flush) -> bool {
        flush.0 <= self.flushes.1
    }

    fn largest_save(&self) -> usize {
        usize::MAX
    }

    fn save_backlog(&self) -> usize {
        0
    }

    fn misses(&self) -> u64 {
        self.misses
    }

    fn await_save(&mut self) {
        unreachable!("saves are made at once");
    }

    fn end_turn(&mut self) {}

    fn is_waiting(&self) -> bool {
        !self.asked.is_empty()
    }

    fn read_backlog(&self) -> usize {
        self.asked.len()
    }

    fn stop_at_undecodable(&mut self, what: String) {
        panic!("{what} cannot be decoded");
    }

    fn condemn(&mut self, why: String) {
        panic!("{why}");
    }

    fn is_untrusted(&self) -> bool {
        false
    }
}

impl Pages for ScriptedDisk {
    fn read(&mut self, id: PageId) -> Result<Bytes, Damage> {
        self.get(Item::Page(id))
    }

    fn is_at_hand(&mut self, id: PageId) -> bool {
        self.ask(Item::Page(id))
    }
}
