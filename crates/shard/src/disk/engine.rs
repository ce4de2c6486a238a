//! The state engine as the node sees it: writes take effect at once, and reach the disk later.
//! Reads are made by the driver. Nothing here can wait for the disk.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use edgeward_cluster::{Instant, ms};
use edgeward_partition::Flush;
use edgeward_storage::{Error, Lsn, Save};
use rustc_hash::FxHashMap;

use super::key::Key;
use super::page_reads::{PageRead, PageReads};
use super::read_queue::Readers;

/// Each flush makes files that must be synced, and later merged. So many snapshots share one.
const FLUSH_GAP: Duration = ms(1000);

pub(crate) struct Engine {
    page_reads: PageReads,
    /// How often something that was asked for was not at hand.
    lacked: u64,
    /// How many page reads the driver has been given.
    reads: u64,
    /// Changes that the engine does not show yet, with the save that has each.
    unsaved: FxHashMap<Key, (u64, Option<Bytes>)>,
    /// Oldest first. The last is being filled.
    saves: VecDeque<Pending>,
    /// How many of those the driver has taken.
    taken: usize,
    unsaved_bytes: usize,
    bytes_written: u64,
    flushes: Flushes,
}

/// Saves that are made durable ahead of a checkpoint.
#[derive(Default)]
struct Flushes {
    /// The last save that is wanted durable, that a flush or a checkpoint has been planned for, and that is durable.
    wanted: u64,
    planned: u64,
    done: u64,
    next_at: Instant,
}

#[derive(Default)]
struct Pending {
    id: u64,
    changes: Vec<(Key, Option<Bytes>)>,
    bytes: usize,
    /// The log must be synced this far first. An engine ahead of the log would, after a crash,
    /// claim to include records whose numbers are about to be used again. `None` until it is closed.
    after: Option<Lsn>,
    covers: Option<Lsn>,
}

impl Engine {
    pub(crate) fn new() -> Self {
        let saves = VecDeque::from([Pending { id: 1, ..Pending::default() }]);
        let unsaved = FxHashMap::default();
        Self {
            page_reads: PageReads::default(),
            lacked: 0,
            reads: 0,
            unsaved,
            saves,
            taken: 0,
            unsaved_bytes: 0,
            bytes_written: 0,
            flushes: Flushes::default(),
        }
    }

    pub(crate) fn page_reads(&self) -> &PageReads {
        &self.page_reads
    }

    pub(crate) fn page_reads_mut(&mut self) -> &mut PageReads {
        &mut self.page_reads
    }

    /// Whether `get` may be called. If not, the key is read in the background, and its partition
    /// is then woken.
    pub(crate) fn ask(&mut self, key: Key) -> bool {
        let partition = key.partition().expect("only a start reads the facts");
        let is_at_hand = self.unsaved.contains_key(&key) || self.page_reads.ask(partition, key);
        self.lacked += u64::from(!is_at_hand);
        is_at_hand
    }

    /// Whether a change to `key` has yet to reach the disk.
    pub(crate) fn is_saving(&self, key: Key) -> bool {
        self.unsaved.contains_key(&key)
    }

    pub(crate) fn lacked(&self) -> u64 {
        self.lacked
    }

    pub(crate) fn poll_page_read(&mut self, readers: Readers, now: Instant) -> Option<PageRead> {
        self.page_reads.poll(readers, now).inspect(|_| self.reads += 1)
    }

    /// How many page reads the driver has been given.
    pub(crate) fn reads(&self) -> u64 {
        self.reads
    }

    /// Something that must exist. Panics unless [`Self::ask`] would say that it is at hand.
    pub(crate) fn get(&self, key: Key) -> Result<Bytes, Error> {
        let value = match self.unsaved.get(&key) {
            Some((_, value)) => value.clone(),
            None => {
                let found = self.page_reads.get(key);
                found.unwrap_or_else(|| panic!("{key:?} was not asked for")).clone()?
            }
        };
        value.ok_or_else(|| Error::Damaged(missing(key)))
    }

    /// Puts, or deletes with `None`. Changes between two calls of `close` or `split` are saved atomically.
    pub(crate) fn set(&mut self, key: Key, value: Option<Bytes>) {
        self.page_reads.note_written(key);
        self.unsaved_bytes += size(&value);
        self.bytes_written += size(&value) as u64;
        let open = self.saves.back_mut().expect("one save is always open");
        self.unsaved.insert(key, (open.id, value.clone()));
        open.bytes += size(&value);
        open.changes.push((key, value));
    }

    /// Begins another save. The last one still waits for `close`.
    pub(crate) fn split(&mut self) {
        let open = self.saves.back().expect("one save is always open");
        if !open.changes.is_empty() || open.covers.is_some() {
            self.saves.push_back(Pending { id: open.id + 1, ..Pending::default() });
        }
    }

    /// Whether any save has ended, and is not yet made.
    pub(crate) fn has_ended_saves(&self) -> bool {
        self.saves.len() > 1
    }

    /// Has all that has been set made durable before long.
    pub(crate) fn want_flush(&mut self) -> Flush {
        self.flushes.wanted = self.saves.back().expect("one save is always open").id;
        Flush(self.flushes.wanted)
    }

    pub(crate) fn is_flushed(&self, flush: Flush) -> bool {
        flush.0 <= self.flushes.done
    }

    /// What the open save is to cover, if a flush is due.
    #[inline]
    pub(crate) fn take_due_flush(&mut self, now: Instant) -> Option<Lsn> {
        let Flushes { wanted, planned, done, next_at } = &mut self.flushes;
        (wanted > planned && planned == done && now >= *next_at).then(|| {
            *next_at = now + FLUSH_GAP;
            Save::NO_MORE
        })
    }

    /// Ends the open save. It, and those split from it, include the effect of records up to `after` at most.
    pub(crate) fn close(&mut self, after: Lsn, covers: Option<Lsn>) {
        let open = self.saves.back_mut().expect("one save is always open");
        if covers.is_some() {
            (open.covers, self.flushes.planned) = (covers, open.id);
        }
        self.split();
        let ended = self.saves.iter_mut().rev().skip(1);
        ended.take_while(|save| save.after.is_none()).for_each(|save| save.after = Some(after));
    }

    /// All the closed saves that the log allows, as one, unless the last is still being made. This is
    /// group commit: a disk that takes long for each write gets fewer and larger ones. Only a save that
    /// goes alone exceeds `most_bytes`.
    pub(crate) fn poll_save(&mut self, synced: Lsn, most_bytes: usize) -> Option<Save> {
        if self.taken > 0 {
            return None;
        }
        let mut bytes = 0;
        let is_taken = |save: &&Pending| {
            let is_first = bytes == 0;
            bytes += save.bytes;
            save.after.is_some_and(|it| it <= synced) && (is_first || bytes <= most_bytes)
        };
        self.taken = self.saves.iter().take_while(is_taken).count();
        let taken = self.saves.range(..self.taken);
        let (id, covers) =
            (taken.clone().last()?.id, taken.clone().filter_map(|it| it.covers).max());
        let changes = taken.flat_map(|save| &save.changes).map(|(key, value)| {
            let (table, bytes) = key.encode();
            (table, bytes, value.clone())
        });
        Some(Save { id, changes: changes.collect(), covers })
    }

    pub(crate) fn handle_saved(&mut self, id: u64) {
        assert_eq!(self.saves.range(..self.taken).last().map(|save| save.id), Some(id));
        let durable = self.saves.range(..self.taken).rfind(|save| save.covers.is_some());
        self.flushes.done = durable.map_or(self.flushes.done, |save| save.id);
        let saves = self.saves.drain(..std::mem::take(&mut self.taken));
        for (key, value) in saves.flat_map(|save| save.changes) {
            self.unsaved_bytes -= size(&value);
            if self.unsaved.get(&key).is_some_and(|(latest, _)| *latest <= id) {
                self.unsaved.remove(&key);
            }
        }
        self.page_reads.on_saved();
        if self.unsaved.is_empty() {
            self.unsaved.shrink_to(1024);
        }
    }

    pub(crate) fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    pub(crate) fn bytes_written(&self) -> u64 {
        self.bytes_written
    }
}

pub(super) fn size(value: &Option<Bytes>) -> usize {
    100 + value.as_ref().map_or(0, Bytes::len)
}

pub(super) fn missing(key: Key) -> String {
    format!("{key:?} is missing from the state engine")
}
