//! A history on disk, split into shards by partition so that each can be checked on its own.

use std::fs::{self, OpenOptions};
use std::io::{self, Write as _};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use rayon::prelude::*;

use crate::{Record, Rules, Verdict, check};

/// A recorder writes a shard's records out when it has this much of them.
const BUFFER_BYTES: usize = 32 << 10;

/// A folder with one file of records for each shard.
#[derive(Debug)]
pub struct Archive {
    /// The lock keeps one writer's records from being split by another's.
    files: Vec<Mutex<PathBuf>>,
}

impl Archive {
    /// Makes an empty archive in `folder`.
    pub fn create(folder: impl Into<PathBuf>, shards: usize) -> io::Result<Arc<Self>> {
        let folder = folder.into();
        fs::create_dir_all(&folder)?;
        let files = (0..shards).map(|shard| {
            let path = folder.join(format!("shard-{shard}"));
            fs::write(&path, []).map(|()| Mutex::new(path))
        });
        Ok(Arc::new(Self { files: files.collect::<io::Result<_>>()? }))
    }

    /// How many shards there are.
    pub fn shards(&self) -> usize {
        self.files.len()
    }

    /// The shard that holds a partition's records.
    fn shard_of(&self, partition: u32) -> usize {
        partition as usize % self.shards()
    }

    /// A buffered writer, for one thread.
    pub fn recorder(self: &Arc<Self>) -> Recorder {
        Recorder { archive: Arc::clone(self), buffers: vec![Vec::new(); self.shards()] }
    }

    /// A shard's records, encoded, as [`Self::append`] takes them.
    pub fn export(&self, shard: usize) -> io::Result<Vec<u8>> {
        fs::read(&*self.files[shard].lock().expect("no holder panics"))
    }

    /// Adds encoded records to a shard, such as those that another machine recorded.
    pub fn append(&self, shard: usize, records: &[u8]) -> io::Result<()> {
        let path = self.files[shard].lock().expect("no holder panics");
        OpenOptions::new().append(true).open(&*path)?.write_all(records)
    }

    /// A shard's records.
    pub fn records(&self, shard: usize) -> io::Result<Vec<Record>> {
        let bytes = self.export(shard)?;
        let (mut rest, mut records) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            let (record, after) = postcard::take_from_bytes(rest)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            records.push(record);
            rest = after;
        }
        Ok(records)
    }

    /// Checks some shards, on all cores.
    pub fn check(&self, shards: &[usize], rules: &Rules) -> io::Result<Verdict> {
        (shards.par_iter())
            .map(|&shard| Ok(check(self.records(shard)?, rules)))
            .try_reduce(Verdict::default, |a, b| Ok(a.merge(b)))
    }
}

/// Adds records to an archive. They are all there only after [`Self::flush`].
#[derive(Debug)]
pub struct Recorder {
    archive: Arc<Archive>,
    buffers: Vec<Vec<u8>>,
}

impl Recorder {
    /// Adds one record.
    pub fn record(&mut self, record: &Record) -> io::Result<()> {
        let shard = self.archive.shard_of(record.partition);
        let buffer = &mut self.buffers[shard];
        postcard::to_io(record, &mut *buffer).map_err(io::Error::other)?;
        if buffer.len() >= BUFFER_BYTES { self.write_out(shard) } else { Ok(()) }
    }

    /// Writes out what is buffered.
    pub fn flush(&mut self) -> io::Result<()> {
        (0..self.buffers.len()).try_for_each(|shard| self.write_out(shard))
    }

    fn write_out(&mut self, shard: usize) -> io::Result<()> {
        if !self.buffers[shard].is_empty() {
            self.archive.append(shard, &self.buffers[shard])?;
            self.buffers[shard].clear();
        }
        Ok(())
    }
}
