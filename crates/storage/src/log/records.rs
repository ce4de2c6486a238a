//! The records that a restart replays. A log can be larger than memory, so they stay on the disk.

use std::sync::Arc;

use bytes::Bytes;

use super::cursor::{Cursor, damaged};
use super::scan::Scan;
use super::segment::Segment;
use crate::files::Files;
use crate::label::Salt;
use crate::{Error, Lsn};

/// Every record after the last checkpoint. They can be read until the log is next cut.
#[derive(Default)]
pub struct Records(Option<Stretch>);

/// A run of batches that a scan has found whole.
struct Stretch {
    files: Arc<dyn Files>,
    salt: Salt,
    segments: Vec<Segment>,
    /// Where each batch starts.
    batches: Vec<u64>,
    covers: Lsn,
    last: Lsn,
}

impl Records {
    pub(crate) fn after(covers: Lsn, scan: &Scan, files: Arc<dyn Files>, salt: Salt) -> Self {
        let starts = std::iter::once(scan.start).chain(scan.batches.iter().map(|(end, _)| *end));
        let needed = starts.zip(&scan.batches).filter(|(_, (_, last))| *last > covers);
        let (batches, segments) = (needed.map(|(start, _)| start).collect(), scan.segments.clone());
        Self(Some(Stretch { files, salt, segments, batches, covers, last: scan.last }))
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.0.as_ref().map_or(0, |stretch| stretch.last.0 - stretch.covers.0)
    }

    /// Reads and checks them again, in order, with one segment and one batch in memory at a time.
    /// Whatever follows an error is to be ignored.
    pub fn read(&self) -> impl Iterator<Item = Result<(Lsn, Bytes), Error>> {
        self.0.iter().flat_map(Stretch::read)
    }
}

impl Stretch {
    fn read(&self) -> impl Iterator<Item = Result<(Lsn, Bytes), Error>> {
        let mut cursor = Cursor::new(&*self.files, self.salt, &self.segments);
        self.batches.iter().flat_map(move |&start| {
            let gone = || damaged(start, "a batch that was just read is gone");
            let (records, error) = match cursor.batch(start).and_then(|it| it.ok_or_else(gone)) {
                Ok((_, records)) => (records, None),
                Err(error) => (Vec::new(), Some(Err(error))),
            };
            records.into_iter().filter(|(lsn, _)| *lsn > self.covers).map(Ok).chain(error)
        })
    }
}
