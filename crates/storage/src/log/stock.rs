//! Blank segments that are made while the disk is quick, for a log that grows while it is slow.
//!
//! A growing log writes each block twice, and blanking that has a deadline must go on however slow the
//! disk is. With some seconds of segments in stock it has none, and keeps to the disk's [`Pace`].
//!
//! **Nothing depends on the stock.** Its files are not part of the log until they are renamed, a start
//! deletes them, and after any failure the log makes its segments as it needs them.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use super::sector::{self, COPIES};
use crate::Error;
use crate::files::{Files, SECTOR};
use crate::label::Salt;
use crate::pace::{self, Pace};

/// What the names of its files begin with.
pub(super) const BLANK: &str = "blank-";
/// The stock is at most this many segments.
const MOST: u64 = 16;
/// It is at most this share of the log, so a small log has none.
const LOG_PER_STOCK: u64 = 3;
/// A full stock takes at most this share of the room that can be spared.
const ROOM_PER_STOCK: u64 = 16;

/// Writes the file of a segment of `size` bytes that no batch has used. Before each piece, `rest` is told
/// the share that is done and the size of the piece.
pub(super) fn create_blank(
    files: &dyn Files,
    name: &str,
    salt: Salt,
    size: u64,
    rest: &dyn Fn(f64, u64),
) -> Result<(), Error> {
    files.create(name, COPIES * size, &|at, piece| {
        rest(at as f64 / (COPIES * size) as f64, piece.len() as u64);
        for (sector, at) in piece.chunks_mut(SECTOR).zip((at..).step_by(SECTOR)) {
            sector::blank(salt, at % size, sector);
        }
    })
}

pub(super) struct Stock {
    shelf: Arc<Shelf>,
    thread: Option<JoinHandle<()>>,
}

struct Shelf {
    files: Arc<dyn Files>,
    /// The size of each segment.
    size: u64,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The names of the files that are whole and synced.
    ready: Vec<String>,
    /// How many segments the log should have in hand.
    wanted: u64,
    /// How many of those it has from cuts.
    spares: u64,
    /// Whether the last attempt failed. There is no other until the log has moved on.
    is_stuck: bool,
    is_closing: bool,
}

impl Stock {
    pub(super) fn start(
        files: Arc<dyn Files>,
        salt: Salt,
        size: u64,
        pace: Pace,
    ) -> Result<Self, Error> {
        let shelf = Arc::new(Shelf { files, size, state: <_>::default(), changed: Condvar::new() });
        let own = Arc::clone(&shelf);
        let thread = thread::Builder::new().name("log-stock".into());
        let thread = thread.spawn(move || own.keep_filled(salt, &pace));
        Ok(Self { shelf, thread: Some(thread.map_err(|it| Error::io("start a thread", &it))?) })
    }

    /// Suits the stock to a log of `log_bytes`, which has `spare_bytes` of segments to reuse.
    pub(super) fn size_for(&self, log_bytes: u64, spare_bytes: u64) {
        let (mut state, size) = (self.shelf.lock(), self.shelf.size);
        (state.wanted, state.spares) =
            (MOST.min(log_bytes / LOG_PER_STOCK / size), spare_bytes / size);
        state.is_stuck = false;
        if crate::x::get(1) == 1 { state.wanted = 0; }
        self.shelf.changed.notify_one();
    }

    /// The name of a blank file, which the caller must rename, and the size of its segment.
    pub(super) fn take(&self) -> Option<(String, u64)> {
        Some((self.shelf.lock().ready.pop()?, self.shelf.size))
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        self.shelf.lock().is_closing = true;
        self.size_for(0, 0);
        // A panic there has been printed already.
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Shelf {
    fn keep_filled(&self, salt: Salt, pace: &Pace) {
        let (mut state, mut made) = (self.lock(), 0u64);
        loop {
            let held = state.ready.len() as u64;
            // Each cut shortens the log a little, which is no reason to delete.
            if let Some(name) = (held > 2 * state.wanted).then(|| state.ready.pop()).flatten() {
                drop(state);
                _ = self.files.remove(&name);
            } else if state.is_closing {
                return;
            } else if held + state.spares < state.wanted && !state.is_stuck {
                drop(state);
                made += 1;
                self.make(format!("{BLANK}{made}"), salt, pace);
            } else {
                drop(self.changed.wait(state));
            }
            state = self.lock();
        }
    }

    fn make(&self, name: String, salt: Salt, pace: &Pace) {
        let rest = |_, bytes| {
            if self.lock().wanted > 0 {
                pace::rest(bytes, pace.rate());
            }
        };
        if self.has_room() && create_blank(&*self.files, &name, salt, self.size, &rest).is_ok() {
            self.lock().ready.push(name);
        } else {
            self.lock().is_stuck = true;
            _ = self.files.remove(&name);
        }
    }

    fn has_room(&self) -> bool {
        self.files.room_to_spare() / ROOM_PER_STOCK >= MOST * COPIES * self.size
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("it is never held in a panic")
    }
}
