//! A history on disk, split into shards by partition so that each can be checked on its own.

use std::cmp::Reverse;
use std::fs::{self, OpenOptions};
use std::io::{self, Write as _};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use rayon::prelude::*;

use crate::checker::{Partitions, check_partitions};
use crate::{Record, Rules, Verdict};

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

    /// Checks some shards, on all cores, each of which holds one shard in memory.
    pub fn check(&self, shards: &[usize], rules: &Rules) -> io::Result<Verdict> {
        // A hot partition's shard can take longer than all the others, so it must not come last.
        let mut shards = shards.to_vec();
        shards.sort_by_cached_key(|&shard| Reverse(self.size(shard)));
        (shards.into_iter().par_bridge())
            .map(|shard| self.check_shard(shard, rules))
            .try_reduce(Verdict::default, |a, b| Ok(a.merge(b)))
    }

    fn size(&self, shard: usize) -> u64 {
        let path = self.files[shard].lock().expect("no holder panics");
        fs::metadata(&*path).map_or(0, |file| file.len())
    }

    fn check_shard(&self, shard: usize, rules: &Rules) -> io::Result<Verdict> {
        let (mut rest, mut partitions) = (&self.export(shard)?[..], Partitions::new());
        while !rest.is_empty() {
            let (record, after) = postcard::take_from_bytes::<Record>(rest)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            partitions.entry(record.partition).or_default().push(record);
            rest = after;
        }
        Ok(check_partitions(partitions, rules))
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
