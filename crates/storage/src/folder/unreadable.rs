//! Tells a sector that can never be read from storage that has failed for a while.
//!
//! A failed read ends the process, since a whole zone may share the storage. But it is noted first. If the
//! same read fails in run after run, though the engine opens and the notes can be synced, its bytes are lost.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use super::sync_path;
use crate::Error;

const FILE: &str = "unreadable";
/// In how many runs a read must have failed, with no success between.
const LEAST_RUNS: u64 = 3;
const MOST_NOTES: usize = 1024;

/// The reads that have failed with `EIO`, and have not succeeded since.
pub(super) struct Unreadable {
    path: PathBuf,
    patience: Duration,
    notes: Mutex<Vec<Note>>,
}

struct Note {
    /// The hash of the read's name.
    read: u64,
    runs: u64,
    first_unix_s: u64,
    has_counted_this_run: bool,
}

impl Unreadable {
    /// Notes that are lost or garbled only make it wait longer.
    pub(super) fn open(engine: &Path, patience: Duration) -> Self {
        let path = engine.join(FILE);
        let bytes = fs::read(&path).unwrap_or_default();
        let fields = Vec::from_iter(bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
        let notes = fields.as_chunks().0.iter().map(|&[read, runs, first_unix_s]| Note {
            read,
            runs,
            first_unix_s,
            has_counted_this_run: false,
        });
        Self { path, patience, notes: Mutex::new(notes.collect()) }
    }

    /// Passes on the result of the read that has this `name`, as damage if it has failed for good.
    pub(super) fn judge<T>(&self, name: &[u8], result: Result<T, Error>) -> Result<T, Error> {
        result.inspect(|_| self.note_success(name)).map_err(|it| self.note_failure(name, it))
    }

    pub(super) fn note_success(&self, name: &[u8]) {
        let mut notes = self.lock();
        if let Some(at) = notes.iter().position(|note| note.read == xxh3_64(name)) {
            notes.remove(at);
            self.store(&notes);
        }
    }

    pub(super) fn note_failure(&self, name: &[u8], error: Error) -> Error {
        let eio = std::io::Error::from(Errno::IO).to_string();
        if !matches!(&error, Error::Io(why) if why.contains(&eio)) {
            return error;
        }
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (read, mut notes) = (xxh3_64(name), self.lock());
        let new = Note { read, runs: 0, first_unix_s: now_s, has_counted_this_run: false };
        let mut note =
            notes.iter().position(|it| it.read == read).map_or(new, |at| notes.remove(at));
        let is_new_run = !std::mem::replace(&mut note.has_counted_this_run, true);
        note.runs = note.runs.saturating_add(is_new_run.into());
        let is_lasting = note.runs >= LEAST_RUNS
            && now_s.saturating_sub(note.first_unix_s) >= self.patience.as_secs();
        notes.insert(0, note);
        notes.truncate(MOST_NOTES);
        if !self.store(&notes) {
            // The storage takes no writes either, so the fault is not in one sector.
            notes.clear();
            fs::remove_file(&self.path).ok();
            return error;
        }
        if is_lasting { error.into_lasting() } else { error }
    }

    /// Returns whether the notes are synced.
    fn store(&self, notes: &[Note]) -> bool {
        let fields = notes.iter().flat_map(|it| [it.read, it.runs, it.first_unix_s]);
        let bytes = Vec::from_iter(fields.flat_map(u64::to_le_bytes));
        fs::write(&self.path, bytes).is_ok() && sync_path(&self.path).is_ok()
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Note>> {
        self.notes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_damage(notes: &Unreadable, errno: Errno) -> bool {
        matches!(notes.note_failure(b"key", Error::io("read", &errno.into())), Error::Damaged(_))
    }

    #[test]
    fn only_a_read_that_fails_in_run_after_run_and_for_long_enough_is_damage() {
        let home = tempfile::TempDir::new().unwrap();
        let run = |patience_s| Unreadable::open(home.path(), Duration::from_secs(patience_s));
        assert!((0..5).all(|_| !is_damage(&run(0), Errno::MFILE)));
        let first = run(0);
        assert!((0..5).all(|_| !is_damage(&first, Errno::IO)));
        assert!((0..5).all(|_| !is_damage(&run(3600), Errno::IO)));
        assert!(is_damage(&run(0), Errno::IO));
        run(0).note_success(b"key");
        assert_eq!([0; 3].map(|_| is_damage(&run(0), Errno::IO)), [false, false, true]);
    }

    #[test]
    fn nothing_is_damage_on_storage_that_takes_no_writes_either() {
        let home = tempfile::TempDir::new().unwrap();
        let run = || Unreadable::open(home.path(), Duration::ZERO);
        assert!((0..2).all(|_| !is_damage(&run(), Errno::IO)));
        let third = Unreadable { path: home.path().join("gone").join(FILE), ..run() };
        assert!(!is_damage(&third, Errno::IO));
    }
}
