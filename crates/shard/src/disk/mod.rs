//! A shard's side of the disk: what goes in the log, and what goes in the state engine.
//!
//! Every change is first a [`LogRecord`]. Now and then a partition is saved whole, as a row, a head
//! and some pages, with the number of the last record that it includes. A restart loads the rows and
//! replays the later records. Once every partition has been saved, the log is cut.

mod engine;
mod key;
mod overlay;
mod page_reads;
mod read_queue;
mod wal_buffer;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::Instant;
use edgeward_partition::{self as partition, Flush, Item, StoredRecord};
use edgeward_paxos::PartitionId;
use edgeward_schema::{LogRecord, Position, Row, decode, encode};
use edgeward_storage::{Error, Lsn, Save};
use edgeward_store::{Damage, PageId, Pages};

use engine::Engine;
pub(crate) use key::Key;
use overlay::Step;
pub(crate) use overlay::{Changes, Overlay};
pub use page_reads::{PageRead, PageReadResult};
pub(crate) use read_queue::Readers;
use wal_buffer::{WalBuffer, log_record};

/// A save takes about a quarter of the free room at most, but want of room makes none smaller than this.
const LEAST_SAVE_BYTES: usize = 1 << 20;
/// Saves go together up to this size. A compaction keeps the engine's last buffers in memory until it
/// ends, which no share of the budget counts, and each of them holds such a group whole.
const MOST_GROUPED_BYTES: usize = 8 << 20;

/// The log's buffer and the state engine, as the shard sees them. The driver does the real I/O.
pub struct Disk {
    wal: WalBuffer,
    engine: Engine,
    /// The rows of forgotten partitions, each with a record after which the log has none of theirs.
    dead_rows: VecDeque<(Lsn, PartitionId)>,
    /// Why nothing on the disk may be served or voted with any more.
    distrust: Option<String>,
    /// What caused that, if it was a failure that says nothing against the disk.
    failure: Option<Error>,
    /// Why the disk is to be given up, as soon as no group needs it.
    condemnation: Option<String>,
    /// `None` until the driver has said.
    free_bytes: Option<u64>,
    is_checkpoint_wanted: bool,
}

/// One partition's part of the disk.
pub(crate) struct PartitionDisk<'a> {
    disk: &'a mut Disk,
    id: PartitionId,
}

impl Disk {
    /// Adds a record to the log's next batch.
    pub fn append(&mut self, record: &LogRecord) -> Lsn {
        self.wal.push(record)
    }

    /// The last record that was appended.
    pub fn last(&self) -> Lsn {
        self.wal.last()
    }

    /// The last record that is synced.
    pub fn synced(&self) -> Lsn {
        self.wal.synced()
    }

    /// What peers may hold this disk to.
    pub fn position(&self) -> Position {
        self.wal.position()
    }

    /// How long the disk has kept the shard waiting, for a sync or for any page at all.
    pub fn waiting_for(&self, now: Instant) -> Duration {
        self.wal.waiting_for(now).max(self.engine.page_reads().waiting_for(now))
    }

    /// The next save for the state engine. There is none until the last one has been made.
    pub fn poll_save(&mut self) -> Option<Save> {
        let most_bytes = self.largest_save().min(MOST_GROUPED_BYTES);
        self.engine.poll_save(self.wal.synced(), most_bytes).filter(|_| self.distrust.is_none())
    }

    /// The state engine shows the saves up to `id`.
    pub fn on_saved(&mut self, id: u64) {
        self.engine.handle_saved(id);
    }

    /// The next read of the state engine, which a partition waits for. Each must be made.
    pub(crate) fn poll_page_read(&mut self, readers: Readers, now: Instant) -> Option<PageRead> {
        self.engine.poll_page_read(readers, now)
    }

    /// Takes the result of a [`PageRead`].
    pub fn on_page_read(&mut self, result: PageReadResult, now: Instant) {
        self.engine.page_reads_mut().handle_page_read(result, now);
    }

    /// Stops the shard for good. Only the first reason is kept.
    pub fn distrust(&mut self, why: String) {
        self.distrust.get_or_insert(why);
    }

    /// Why the disk is distrusted, if it is.
    #[inline]
    pub fn distrusted_for(&self) -> Option<&str> {
        self.distrust.as_deref()
    }

    /// The same as an error. Only [`Error::Damaged`] calls for setting the disk aside: a read that
    /// failed says nothing about the bytes.
    pub fn error(&self) -> Option<Error> {
        self.failure.clone().or_else(|| self.distrust.clone().map(Error::Damaged))
    }

    /// Has the disk given up as soon as no group needs it. Only the first reason is kept.
    pub fn condemn(&mut self, why: String) {
        self.condemnation.get_or_insert(why);
    }

    /// Why the disk is condemned, if it is.
    pub(crate) fn condemned_for(&self) -> Option<&str> {
        self.condemnation.as_deref()
    }

    /// Says how much room the disk has, for peers to hear.
    pub fn set_free_bytes(&mut self, bytes: u64) {
        self.free_bytes = Some(bytes);
    }

    pub(crate) fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// The size of a save for which there is ample room.
    pub(crate) fn largest_save(&self) -> usize {
        let share = self.free_bytes.and_then(|free| usize::try_from(free / 4).ok());
        share.unwrap_or(usize::MAX).max(LEAST_SAVE_BYTES)
    }

    pub(crate) fn free_mb(&self) -> u32 {
        (self.free_bytes.unwrap_or(0) >> 20).try_into().unwrap_or(u32::MAX)
    }

    pub(crate) fn new() -> Self {
        let wal = WalBuffer::new(Position::default(), 0);
        let (dead_rows, distrust, failure, condemnation, free_bytes) = Default::default();
        let engine = Engine::new();
        Self {
            wal,
            engine,
            dead_rows,
            distrust,
            failure,
            condemnation,
            free_bytes,
            is_checkpoint_wanted: false,
        }
    }

    /// Asks that the log be cut even if no partition has changed.
    pub fn wish_for_checkpoint(&mut self) {
        self.is_checkpoint_wanted = true;
    }

    pub(crate) fn take_wish_for_checkpoint(&mut self) -> bool {
        std::mem::take(&mut self.is_checkpoint_wanted)
    }

    /// The log has been replayed, and is continued from `found`.
    pub(crate) fn continue_log(&mut self, found: Position, replayed_bytes: u64) {
        self.wal = WalBuffer::new(found, replayed_bytes);
    }

    #[inline]
    pub(crate) fn is_untrusted(&self) -> bool {
        self.distrust.is_some()
    }

    pub(crate) fn wal(&self) -> &WalBuffer {
        &self.wal
    }

    pub(crate) fn wal_mut(&mut self) -> &mut WalBuffer {
        &mut self.wal
    }

    pub(crate) fn engine(&self) -> &Engine {
        &self.engine
    }

    pub(crate) fn engine_mut(&mut self) -> &mut Engine {
        &mut self.engine
    }

    pub(crate) fn delete_row_later(&mut self, id: PartitionId) {
        self.dead_rows.push_back((self.wal.last(), id));
    }

    /// A restore has brought the name back, and its new records follow on from the tombstone.
    pub(crate) fn keep_row(&mut self, id: PartitionId) {
        self.dead_rows.retain(|(_, dead)| *dead != id);
    }

    pub(crate) fn has_dead_rows(&self) -> bool {
        !self.dead_rows.is_empty()
    }

    /// Deletes the rows that no replay will need once the log is cut at `covers`. The same save says
    /// that their names are `forgotten`, so a restart finds the one or the other.
    pub(crate) fn delete_dead_rows(&mut self, covers: Lsn, forgotten: Bytes) {
        while let Some((_, id)) = self.dead_rows.pop_front_if(|(last, _)| *last <= covers) {
            self.engine.set(Key::Row(id), None);
        }
        self.engine.set(Key::Forgotten, Some(forgotten));
    }

    /// Ends the open save. If it `covers` a record, the log may be cut there once the save is done.
    pub(crate) fn close_save(&mut self, covers: Option<Lsn>) {
        self.engine.close(self.wal.last(), covers);
    }

    #[inline]
    pub(crate) fn of(&mut self, id: PartitionId) -> PartitionDisk<'_> {
        PartitionDisk { disk: self, id }
    }

    /// What one stripe of a wave uses in its place.
    pub(crate) fn overlay(&self, expected_log_bytes: usize) -> Overlay<'_> {
        let (wal, is_untrusted) = (self.wal.fork(expected_log_bytes), self.is_untrusted());
        Overlay::new(&self.engine, wal, self.largest_save(), is_untrusted)
    }

    /// Does what a stripe has noted. Returns by how much the numbers of its records have grown.
    pub(crate) fn absorb(&mut self, changes: Changes) -> u64 {
        let (wal, steps) = changes.into_parts();
        let shift = self.wal.absorb(wal);
        for (id, step) in steps {
            let disk: &mut dyn partition::Disk = &mut self.of(id);
            match step {
                Step::Ask(item) => _ = disk.ask(item),
                Step::Set(item, value) => disk.set(item, value),
                Step::SetRowAfterRecord(row) => {
                    let row: Row = decode(&row).expect("it has just been encoded");
                    let through = Lsn(row.through.0 + shift);
                    disk.set(Item::Row, Some(encode(&Row { through, ..row })));
                }
                Step::EndSave => disk.end_save(),
                Step::AwaitSave => disk.await_save(),
                Step::EndTurn => disk.end_turn(),
                Step::Condemn(why) => disk.condemn(why),
                Step::StopAtUndecodable(what) => disk.stop_at_undecodable(what),
                Step::Wake => self.engine.page_reads_mut().wake_later(id),
            }
        }
        shift
    }

    /// Damage is the partition's own affair. Any other failure stops the shard.
    fn get(&mut self, key: Key) -> Result<Bytes, Damage> {
        self.engine.get(key).map_err(|error| match error {
            Error::Damaged(why) => Damage::Bytes(why),
            error => {
                self.fail(&error);
                Damage::Bytes(error.to_string())
            }
        })
    }

    /// Ends the run, which sets the disk aside only if the error is damage.
    pub fn fail(&mut self, error: &Error) {
        if !self.is_untrusted() {
            (self.distrust, self.failure) = (Some(error.to_string()), Some(error.clone()));
        }
    }
}

impl partition::Disk for PartitionDisk<'_> {
    fn append(&mut self, record: StoredRecord) -> Lsn {
        self.disk.append(&log_record(self.id, record))
    }

    fn ask(&mut self, item: Item) -> bool {
        self.disk.engine.ask(Key::of(self.id, item))
    }

    fn get(&mut self, item: Item) -> Result<Bytes, Damage> {
        self.disk.get(Key::of(self.id, item))
    }

    fn set(&mut self, item: Item, value: Option<Bytes>) {
        self.disk.engine.set(Key::of(self.id, item), value);
    }

    fn end_save(&mut self) {
        self.disk.engine.split();
    }

    fn flush(&mut self) -> Flush {
        self.disk.engine.want_flush()
    }

    fn is_flushed(&self, flush: Flush) -> bool {
        self.disk.engine.is_flushed(flush)
    }

    fn largest_save(&self) -> usize {
        self.disk.largest_save()
    }

    fn save_backlog(&self) -> usize {
        self.disk.engine.unsaved_bytes()
    }

    fn is_saving(&self, item: Item) -> bool {
        self.disk.engine.is_saving(Key::of(self.id, item))
    }

    fn misses(&self) -> u64 {
        self.disk.engine.lacked()
    }

    fn await_save(&mut self) {
        self.disk.engine.page_reads_mut().await_save(self.id);
    }

    fn end_turn(&mut self) {
        self.disk.engine.page_reads_mut().end_turn(self.id);
    }

    fn is_waiting(&self) -> bool {
        self.disk.engine.page_reads().is_waiting(self.id)
    }

    fn read_backlog(&self) -> usize {
        self.disk.engine.page_reads().len()
    }

    fn stop_at_undecodable(&mut self, what: String) {
        self.disk.fail(&Error::Undecodable(format!("{what} of {}", self.id)));
    }

    fn condemn(&mut self, why: String) {
        self.disk.condemn(why);
    }

    fn is_untrusted(&self) -> bool {
        self.disk.is_untrusted()
    }
}

impl Pages for PartitionDisk<'_> {
    fn read(&mut self, page: PageId) -> Result<Bytes, Damage> {
        self.disk.get(Key::Page(self.id, page))
    }

    fn is_at_hand(&mut self, page: PageId) -> bool {
        self.disk.engine.ask(Key::Page(self.id, page))
    }
}
