//! An append in two halves, for a thread that must not wait for the disk in between.
//!
//! **Nothing of the log moves until the second half,** so an append that is dropped is like one that a crash cut short.

use std::fs::File;
use std::sync::Arc;

use super::{Batch, COPIES, Log, sector};
use crate::files::AlignedBuffer;
use crate::{Error, Lsn};

/// Laying out a larger batch would hold its caller up for longer than waking another thread does.
const MOST_BYTES: usize = 128 << 10;

/// A batch that is laid out in blocks, and the places in a file where they must be written and synced.
pub struct Append {
    pub(crate) file: Arc<File>,
    pub(crate) offsets: [u64; COPIES as usize],
    buffer: AlignedBuffer,
    size: usize,
    last: Lsn,
}

impl Append {
    /// They stay where they are when the append is moved.
    pub(crate) fn blocks(&mut self) -> &[u8] {
        self.buffer.get(self.size)
    }
}

impl Log {
    /// Lays a batch out, and never waits. Gives it back if it needs [`Log::append`]: it is empty or large,
    /// it would open or fill a segment, the disk is simulated, or the log has failed.
    ///
    /// # Panics
    /// If the batch does not follow the last one.
    pub fn begin_append(&mut self, batch: Batch) -> Result<Append, Batch> {
        let is_usual = self.failure.is_none() && !batch.is_empty() && batch.size() <= MOST_BYTES;
        let fits = |_: &_| self.end + (batch.size_on_disk() as u64) < self.ahead[0].end;
        let Some(file) =
            self.file.as_ref().filter(|_| is_usual).and_then(|it| it.real()).filter(fits)
        else {
            return Err(batch);
        };
        self.assert_is_next(&batch);
        self.is_appending = true;
        let (segment, last) = (self.ahead[0], batch.last());
        let (bytes, size) = batch.encode(self.progress.checkpoints(), self.layout.block);
        let (mut buffer, offset) = (std::mem::take(&mut self.buffer), self.end - segment.start);
        sector::spread(self.salt, self.end, offset, &mut &bytes[..], buffer.get(size));
        Ok(Append { file, offsets: segment.offsets(self.end), buffer, size, last })
    }

    /// Takes the result of writing and syncing both copies, and returns the last record's number.
    pub fn end_append(&mut self, append: Append, written: Result<(), Error>) -> Result<Lsn, Error> {
        (self.is_appending, self.buffer) = (false, append.buffer);
        self.confirm(append.last, written)?;
        (self.newest, self.end) = (self.end, self.end + append.size as u64);
        self.supply.note_position(self.end);
        Ok(append.last)
    }
}
