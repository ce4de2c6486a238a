//! The real state engine: one LSM tree, with large values kept apart from their keys.
//!
//! This is `lsm-tree`, the core of fjall, without fjall's journal: the commit log does that job
//! already. Writes gather in memory, and reach the disk when the tree is flushed, which is atomic
//! and happens only between two writes.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::file::{BLOBS_FOLDER, TABLES_FOLDER};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, Guard, KvSeparationOptions, SeqNo,
    SequenceNumberCounter,
};
use xxhash_rust::xxh3::xxh3_128;

use super::writeback::{LEAST_RATE, Throttle, Writeback};
use super::{Lock, Options, give_way, sync_path};
use crate::Error;
use crate::state::{Engine, Visitor};

/// Nobody reads the past, so reads see everything and compaction keeps only the newest values.
const LATEST: SeqNo = SeqNo::MAX;
const MAX_OPEN_FILES: usize = 256;
const SEPARATE_FROM_BYTES: u32 = 1024;
/// The size of a table, and of a file of values.
const FILE_BYTES: u64 = 16 << 20;
/// The engine writes this many times as fast as it is given saves. That covers what compactions
/// write, and leaves it idle for part of the time.
const RATE_OVER_SAVES: f64 = 4.0;
/// Each flush adds a fresh table, and this many are merged with the older ones in one go.
const COMPACT_FROM_RUNS: u8 = 8;
/// Beyond this many, compaction is behind, and the rate doubles with every second one.
const HURRY_FROM_RUNS: usize = 12;
/// Writes wait for compaction once reads would have to search this many fresh tables.
const MAX_FRESH_RUNS: usize = 24;

pub(super) struct LsmEngine {
    shared: Arc<Shared>,
    sequence: SequenceNumberCounter,
    /// Garbage that compaction cannot see yet. Told of it early, it would look, find none, and forget.
    unflushed_garbage_bytes: AtomicU64,
    /// When the last flush began.
    flushed_at: Mutex<Option<Instant>>,
    compactor: Option<(SyncSender<()>, JoinHandle<()>)>,
    _lock: Arc<Lock>,
}

struct Shared {
    tree: AnyTree,
    writeback: Arc<Writeback>,
    buffer_bytes: u64,
    /// The size of the values deleted or replaced since space was last reclaimed.
    garbage_bytes: AtomicU64,
    /// Why compaction stopped, if it did.
    failure: OnceLock<Error>,
}

impl LsmEngine {
    /// Opens an engine that must exist.
    pub(super) fn open(path: &Path, options: &Options, lock: Arc<Lock>) -> Result<Self, Error> {
        check_manifest(path)?;
        // The last process may have died just before it made its last flush durable.
        sync_path(path)?;
        Self::open_or_create(path, options, lock)
    }

    pub(super) fn open_or_create(
        path: &Path,
        options: &Options,
        lock: Arc<Lock>,
    ) -> Result<Self, Error> {
        let sequence = SequenceNumberCounter::default();
        let separation = KvSeparationOptions::default()
            .separation_threshold(SEPARATE_FROM_BYTES)
            .staleness_threshold(0.5)
            .age_cutoff(1.0)
            .file_target_size(FILE_BYTES);
        let writeback =
            Arc::new(Writeback::new([TABLES_FOLDER, BLOBS_FOLDER].map(|it| path.join(it))));
        let config = Config::new(path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(options.engine_cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
            // These are small, but too large for a shard of the cache: unpinned, every lookup
            // would read and hash them anew.
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(writeback.compaction_filters()))
            .with_kv_separation(Some(separation));
        let tree = reading(|| config.open())?;
        writeback.skip_existing();
        sequence.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        let shared = Arc::new(Shared {
            tree,
            writeback,
            buffer_bytes: options.engine_buffer_bytes,
            garbage_bytes: AtomicU64::new(0),
            failure: OnceLock::new(),
        });
        let (wake, woken) = mpsc::sync_channel(1);
        let worker = Arc::clone(&shared);
        let compact = move || {
            give_way();
            if let Err(error) = woken.iter().try_for_each(|()| worker.compact()) {
                worker.failure.get_or_init(|| error);
            }
        };
        let thread = thread::Builder::new().name("compactor".into()).spawn(compact);
        let thread = thread.map_err(|error| Error::io("start a thread", &error))?;
        let (unflushed_garbage_bytes, compactor) = (AtomicU64::new(0), Some((wake, thread)));
        let flushed_at = Mutex::new(None);
        Ok(Self { shared, sequence, unflushed_garbage_bytes, flushed_at, compactor, _lock: lock })
    }

    fn flush(&self) -> Result<(), Error> {
        let Shared { tree, writeback, failure, garbage_bytes, .. } = &*self.shared;
        self.adjust_rate()?;
        self.shared.flush_memtable()?;
        writeback.note_finished();
        let flushed = self.unflushed_garbage_bytes.swap(0, Ordering::Relaxed);
        garbage_bytes.fetch_add(flushed, Ordering::Relaxed);
        loop {
            if let Some((wake, _)) = &self.compactor {
                // If this fails, the compactor is due to wake anyway, or has left its failure.
                let _ = wake.try_send(());
            }
            failure.get().cloned().map_or(Ok(()), Err)?;
            if writing(|| Ok(tree.l0_run_count()))? < MAX_FRESH_RUNS {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// Sets the rate of writing from the rate at which the memtable has just filled. If saves are
    /// waiting, it filled as fast as the last one was flushed, so the rate rises until none wait.
    fn adjust_rate(&self) -> Result<(), Error> {
        let Shared { tree, writeback, .. } = &*self.shared;
        let (bytes, runs) = reading(|| Ok((tree.active_memtable().size(), tree.l0_run_count())))?;
        let last =
            self.flushed_at.lock().expect("it is never held in a panic").replace(Instant::now());
        let filled = last.map_or(0.0, |last| bytes as f64 / last.elapsed().as_secs_f64());
        let rate = ((RATE_OVER_SAVES * filled) as u64).max(LEAST_RATE);
        let doublings = runs.saturating_sub(HURRY_FROM_RUNS) / 2;
        writeback.set_rate(rate.saturating_mul(1 << doublings.min(16)));
        Ok(())
    }
}

impl Shared {
    /// Does what the tree's own `flush_active_memtable` does, at the rate of the writeback.
    fn flush_memtable(&self) -> Result<(), Error> {
        let Self { tree, writeback, .. } = self;
        let Some(memtable) = writing(|| Ok(tree.rotate_memtable()))? else { return Ok(()) };
        let mut throttle = Throttle::new(Arc::clone(writeback));
        // The entries of one key are in order from the newest, which is the only one to keep.
        let (mut entries, mut last_key) = (memtable.iter(), None);
        let newest = std::iter::from_fn(|| {
            let entry = entries.find(|entry| last_key.as_ref() != Some(&entry.key.user_key));
            if entry.is_some() {
                throttle.step();
            } else {
                throttle.finish();
            }
            last_key = entry.as_ref().map(|entry| entry.key.user_key.clone());
            entry.map(Ok)
        });
        let files = writing(|| tree.flush_to_tables(newest))?;
        let (tables, blobs) = files.expect("a tree with blobs always makes files of a memtable");
        self.sync_blob_names()?;
        writing(|| tree.register_tables(&tables, blobs.as_deref(), None, &[memtable.id()], LATEST))
    }

    /// The tree syncs a new file of values but not its name, which not every file system forgives.
    fn sync_blob_names(&self) -> Result<(), Error> {
        sync_path(&self.tree.tree_config().path.join(BLOBS_FOLDER))
    }

    fn compact(&self) -> Result<(), Error> {
        let leveled = Leveled::default().with_l0_threshold(COMPACT_FROM_RUNS);
        let leveled = Arc::new(leveled.with_table_target_size(FILE_BYTES));
        loop {
            self.collect_garbage()?;
            if !self.replace_files(|tree| tree.compact(leveled.clone(), LATEST))? {
                return Ok(());
            }
        }
    }

    /// Levels are sized by their keys alone, so they would let dead values pile up. A major
    /// compaction finds out which values are dead, and frees the files that the one before it found
    /// to be half dead. It is run often, so that each has few values to move, but it rewrites all
    /// keys, which must be worth the garbage that there is to find.
    fn collect_garbage(&self) -> Result<(), Error> {
        let tree = &self.tree;
        let blob_bytes = writing(|| Ok(tree.current_version().blob_files.on_disk_size()))?;
        let key_bytes = writing(|| Ok(tree.disk_space()))?.saturating_sub(blob_bytes);
        let garbage = self.garbage_bytes.load(Ordering::Relaxed);
        if garbage <= (blob_bytes / 8).max(key_bytes / 2).max(self.buffer_bytes) {
            return Ok(());
        }
        self.garbage_bytes.fetch_sub(garbage, Ordering::Relaxed);
        self.replace_files(|tree| tree.major_compact(FILE_BYTES, LATEST))?;
        // After a mass deletion, no more garbage may come to start the next one.
        if writing(|| Ok(tree.stale_blob_bytes() > tree.disk_space() / 2))? {
            self.replace_files(|tree| tree.major_compact(FILE_BYTES, LATEST))?;
        }
        Ok(())
    }

    /// Runs a compaction, deletes the files that it replaced, and says whether it changed anything.
    ///
    /// The tree deletes a file when the last reference to it goes. Without the one that is held
    /// here, it would delete them all while it holds the lock that reads need.
    fn replace_files(
        &self,
        compaction: impl FnOnce(&AnyTree) -> lsm_tree::Result<()>,
    ) -> Result<bool, Error> {
        let before = writing(|| Ok(self.tree.current_version()))?;
        let after = writing(|| compaction(&self.tree).map(|()| self.tree.current_version().id()))?;
        if after == before.id() {
            return Ok(false);
        }
        self.sync_blob_names()?;
        drop(before);
        self.writeback.note_finished();
        Ok(true)
    }
}

impl Engine for LsmEngine {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(reading(|| self.shared.tree.get(key, LATEST))?.map(Bytes::from))
    }

    fn scan(&self, prefix: &[u8], visit: &mut Visitor<'_>) -> Result<(), Error> {
        let mut entries = reading(|| Ok(self.shared.tree.prefix(prefix, LATEST, None)))?;
        // The visitor runs outside `reading`, because its panics are not damage.
        while let Some((key, value)) =
            reading(|| entries.next().map(Guard::into_inner).transpose())?
        {
            visit(&key, value.into())?;
        }
        Ok(())
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
        let tree = &self.shared.tree;
        reading(|| tree.prefix(prefix, LATEST, None).map(|at| Ok(at.key()?.to_vec())).collect())
    }

    fn write(&self, changes: Vec<(Vec<u8>, Option<Bytes>)>, durable: bool) -> Result<(), Error> {
        const MAX_KEY_BYTES: usize = u16::MAX as usize;
        assert!(changes.iter().all(|(key, _)| key.len() <= MAX_KEY_BYTES), "a key is too long");
        let Shared { tree, buffer_bytes, .. } = &*self.shared;
        let sequence = self.sequence.next();
        let buffered = reading(|| {
            for (key, value) in changes {
                // Ordinary compaction keeps up with small values that are overwritten.
                if value.as_ref().is_none_or(|new| new.len() >= SEPARATE_FROM_BYTES as usize) {
                    let dead = tree.size_of(&key, LATEST)?.unwrap_or(0);
                    self.unflushed_garbage_bytes.fetch_add(dead.into(), Ordering::Relaxed);
                }
                match value {
                    Some(value) => tree.insert(key, value, sequence),
                    None => tree.remove(key, sequence),
                };
            }
            Ok(tree.active_memtable().size())
        })?;
        if durable || buffered >= *buffer_bytes { self.flush() } else { Ok(()) }
    }

    fn written_bytes(&self) -> u64 {
        self.shared.writeback.written_bytes()
    }
}

impl Drop for LsmEngine {
    fn drop(&mut self) {
        self.shared.writeback.close();
        if let Some((wake, thread)) = self.compactor.take() {
            drop(wake);
            // The compactor catches the tree's panics and has none of its own.
            let _ = thread.join();
        }
    }
}

/// Verifies the file that lists the tree's tables.
///
/// The tree stores a checksum of it but never compares it, and deletes the tables that it does not
/// find listed. Without any such file, it would start afresh.
fn check_manifest(path: &Path) -> Result<(), Error> {
    let read = |name: &str| {
        fs::read(path.join(name))
            .map_err(|error| Error::unreadable(format_args!("the engine's file {name}"), &error))
    };
    let mut pointer = Bytes::from(read("current")?);
    match (pointer.try_get_u64_le(), pointer.try_get_u128_le()) {
        (Ok(id), Ok(checksum)) if xxh3_128(&read(&format!("v{id}"))?) == checksum => Ok(()),
        _ => Err(Error::Damaged("the engine's manifest fails its checksum".into())),
    }
}

fn reading<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T, Error> {
    guarded(call, |error| Error::unreadable("the engine", error))
}

fn writing<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T, Error> {
    // Compaction reads too. An error that did not come from the kernel is about what it read.
    guarded(call, |error| match error.raw_os_error() {
        Some(_) if error.kind() != std::io::ErrorKind::NotFound => {
            Error::io("write the engine", error)
        }
        _ => Error::unreadable("the engine", error),
    })
}

/// Calls into the tree, which meets some kinds of corruption with a panic.
fn guarded<T>(
    call: impl FnOnce() -> lsm_tree::Result<T>,
    classify: impl FnOnce(&std::io::Error) -> Error,
) -> Result<T, Error> {
    match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(lsm_tree::Error::Io(error))) => Err(classify(&error)),
        Ok(Err(error)) => Err(Error::Damaged(format!("the engine reports {error:?}"))),
        Err(_) => Err(Error::Damaged("the engine panicked over its files".into())),
    }
}
