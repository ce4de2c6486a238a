//! Saved state: three tables in one key-value engine, which is trusted with nothing.
//!
//! Every value carries our own checksum over its table, key and bytes. Every save also writes a
//! [`Stamp`], by which the engine is checked against itself and against the log on opening.

mod saver;
mod tables;

use std::sync::mpsc::Sender;

use bytes::Bytes;
pub use saver::{Checkpoint, Save, Saver};
pub(crate) use tables::{BETWEEN_COPIES, LargeEntries, SEPARATE_FROM_BYTES, Stamp, Tables};

use crate::Error;
use crate::at_once::{Job, in_turn};
use crate::pace::Pace;

/// A space of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// One small value for each partition. The whole table is verified on opening.
    Rows = 1,
    /// Partitions' heads and pages. Each is verified only when it is read, and whoever names one
    /// must treat its absence as damage.
    Pages = 2,
    /// A few values about the node. The whole table is verified on opening.
    Meta = 3,
}

/// Reads saved state. It sees every finished save, and perhaps part of one that is under way.
pub trait Reader: Send + Sync {
    /// The value of one key.
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Error>;

    /// Visits the keys that start with `prefix`, in order, with their values.
    fn scan(
        &self,
        table: Table,
        prefix: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes),
    ) -> Result<(), Error>;

    /// The keys that start with `prefix`, in order. Large values are not read.
    fn keys(&self, table: Table, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error>;

    /// Does jobs that read from it. A large disk's reader starts threads for them, which suits only a start.
    fn at_once(&self, jobs: Vec<Job<'_>>) {
        in_turn(jobs);
    }
}

/// Receives an engine's keys and values, and ends the scan by failing.
pub(crate) type Visitor<'a> = dyn FnMut(&[u8], Bytes) -> Result<(), Error> + 'a;

/// An ordered map on disk, with one writer.
pub(crate) trait Engine: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error>;

    fn scan(&self, prefix: &[u8], visit: &mut Visitor<'_>) -> Result<(), Error>;

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Error>;

    /// Sets or deletes distinct keys. A crash keeps a prefix of the writes, each whole, that
    /// includes the last `durable` one.
    fn write(&self, changes: Vec<(Vec<u8>, Option<Bytes>)>, durable: bool) -> Result<(), Error>;

    /// See [`Saver::check`].
    fn check(&self) -> Result<Option<String>, Error>;

    /// See [`Saver::purge`]. One that keeps nothing dead has nothing to do.
    fn purge(&self, done: Sender<()>) {
        done.send(()).ok();
    }

    /// How much it has written to its files since it was opened, compactions included.
    fn written_bytes(&self) -> u64;

    /// The pace that it keeps to, which the log is to set.
    fn pace(&self) -> Pace;
}
