//! The disk as one stripe of a wave sees it: the engine as it was when the wave began, under the stripe's own changes.
//!
//! It serves one partition after another, and only those that wait for no read. So all that is at hand is what has
//! yet to be saved.

use bytes::Bytes;
use edgeward_partition::{self as partition, Flush, Item, StoredRecord};
use edgeward_paxos::PartitionId;
use edgeward_storage::Lsn;
use edgeward_store::{Damage, PageId, Pages};
use rustc_hash::FxHashMap;

use super::engine::{Engine, missing, size};
use super::key::Key;
use super::wal_buffer::{WalBuffer, log_record};

pub(crate) struct Overlay<'a> {
    engine: &'a Engine,
    changes: Changes,
    present: Present,
    set_bytes: usize,
    misses: usize,
    largest_save: usize,
    is_untrusted: bool,
}

/// The partition that is being called, and what it has done in this wave.
struct Present {
    id: PartitionId,
    set: FxHashMap<Item, Option<Bytes>>,
    has_appended: bool,
    is_waiting: bool,
}

/// What is to be done to the real disk.
pub(crate) struct Changes {
    wal: WalBuffer,
    steps: Vec<(PartitionId, Step)>,
}

pub(super) enum Step {
    Ask(Item),
    Set(Item, Option<Bytes>),
    /// The row names a record of this wave, by the number that the stripe gave it.
    SetRowAfterRecord(Bytes),
    EndSave,
    AwaitSave,
    EndTurn,
    Condemn(String),
    StopAtUndecodable(String),
    Wake,
}

impl Changes {
    pub(super) fn into_parts(self) -> (WalBuffer, Vec<(PartitionId, Step)>) {
        (self.wal, self.steps)
    }
}

impl<'a> Overlay<'a> {
    pub(super) fn new(
        engine: &'a Engine,
        wal: WalBuffer,
        largest_save: usize,
        is_untrusted: bool,
    ) -> Self {
        let (set, has_appended, is_waiting, steps, set_bytes, misses) = Default::default();
        let present = Present { id: PartitionId(0, 0), set, has_appended, is_waiting };
        let changes = Changes { wal, steps };
        Self { engine, changes, present, set_bytes, misses, largest_save, is_untrusted }
    }

    /// Begins to serve a partition that it has not served before. That may be called only while it is not
    /// [waiting](partition::Disk::is_waiting).
    #[inline]
    pub(crate) fn turn_to(&mut self, id: PartitionId) {
        let present = &mut self.present;
        present.set.clear();
        (present.id, present.has_appended) = (id, false);
        present.is_waiting = self.engine.page_reads().is_waiting(id);
    }

    /// Whether the present partition has a record in this wave.
    pub(crate) fn has_appended(&self) -> bool {
        self.present.has_appended
    }

    /// What it will add to the log and the engine.
    #[inline]
    pub(crate) fn bytes(&self) -> usize {
        self.changes.wal.next_batch_bytes() + self.set_bytes
    }

    /// How many reads it will begin, at most.
    pub(crate) fn reads(&self) -> usize {
        self.misses
    }

    /// Has whatever waits for the present partition's pages try again.
    pub(crate) fn wake_later(&mut self) {
        self.wait_after(Step::Wake);
    }

    pub(crate) fn finish(self) -> Changes {
        self.changes
    }

    fn note(&mut self, step: Step) {
        self.changes.steps.push((self.present.id, step));
    }

    fn wait_after(&mut self, step: Step) {
        self.present.is_waiting = true;
        self.note(step);
    }
}

impl partition::Disk for Overlay<'_> {
    fn append(&mut self, record: StoredRecord) -> Lsn {
        self.present.has_appended = true;
        self.changes.wal.push(&log_record(self.present.id, record))
    }

    fn ask(&mut self, item: Item) -> bool {
        let is_at_hand = self.is_saving(item);
        if !is_at_hand {
            self.misses += 1;
            self.wait_after(Step::Ask(item));
        }
        is_at_hand
    }

    fn get(&mut self, item: Item) -> Result<Bytes, Damage> {
        let key = Key::of(self.present.id, item);
        let found = match self.present.set.get(&item) {
            Some(value) => value.clone(),
            None => self.engine.get(key).ok(),
        };
        found.ok_or_else(|| Damage::Bytes(missing(key)))
    }

    fn set(&mut self, item: Item, value: Option<Bytes>) {
        self.set_bytes += size(&value);
        self.present.set.insert(item, value.clone());
        self.note(match (item, value) {
            (Item::Row, Some(row)) if self.present.has_appended => Step::SetRowAfterRecord(row),
            (_, value) => Step::Set(item, value),
        });
    }

    fn end_save(&mut self) {
        self.note(Step::EndSave);
    }

    fn flush(&mut self) -> Flush {
        unreachable!("only a snapshot's step asks for a flush, and no wave takes one")
    }

    fn is_flushed(&self, flush: Flush) -> bool {
        self.engine.is_flushed(flush)
    }

    fn largest_save(&self) -> usize {
        self.largest_save
    }

    fn save_backlog(&self) -> usize {
        self.engine.unsaved_bytes() + self.set_bytes
    }

    fn is_saving(&self, item: Item) -> bool {
        self.present.set.contains_key(&item)
            || self.engine.is_saving(Key::of(self.present.id, item))
    }

    fn misses(&self) -> u64 {
        self.misses as u64
    }

    fn is_waiting(&self) -> bool {
        self.present.is_waiting
    }

    fn await_save(&mut self) {
        self.wait_after(Step::AwaitSave);
    }

    fn end_turn(&mut self) {
        self.note(Step::EndTurn);
    }

    fn read_backlog(&self) -> usize {
        self.engine.page_reads().len() + self.misses
    }

    fn stop_at_undecodable(&mut self, what: String) {
        self.is_untrusted = true;
        self.note(Step::StopAtUndecodable(what));
    }

    fn condemn(&mut self, why: String) {
        self.note(Step::Condemn(why));
    }

    fn is_untrusted(&self) -> bool {
        self.is_untrusted
    }
}

impl Pages for Overlay<'_> {
    fn read(&mut self, page: PageId) -> Result<Bytes, Damage> {
        partition::Disk::get(self, Item::Page(page))
    }

    fn is_at_hand(&mut self, page: PageId) -> bool {
        partition::Disk::ask(self, Item::Page(page))
    }
}
