//! A history on disk, split into shards by partition so that each can be checked on its own.

use std::cmp::Reverse;
use std::fs::{self, OpenOptions};
use std::io::{self, Write as _};
use std::path::PathBuf;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use rayon::prelude::*;

use crate::checker::{Partitions, check_partitions};
use crate::{Record, Rules, Verdict};

/// A recorder writes a shard's records out when it has this much of them.
const BUFFER_BYTES: usize = 32 << 10;
/// So many of those may wait for the disk before recording does.
const MOST_UNWRITTEN: usize = 4096;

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
        Recorder {
            archive: Arc::clone(self),
            buffers: vec![Vec::new(); self.shards()],
            writer: None,
        }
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
///
/// A thread of its own does the writing. A client that stood still whenever the disk did would
/// record its own deafness as requests that nobody answered.
#[derive(Debug)]
pub struct Recorder {
    archive: Arc<Archive>,
    buffers: Vec<Vec<u8>>,
    writer: Option<Writer>,
}

#[derive(Debug)]
struct Writer {
    queue: SyncSender<(usize, Vec<u8>)>,
    thread: JoinHandle<io::Result<()>>,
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
        (0..self.buffers.len()).try_for_each(|shard| self.write_out(shard))?;
        self.writer.take().map_or(Ok(()), Writer::finish)
    }

    fn write_out(&mut self, shard: usize) -> io::Result<()> {
        let records = std::mem::take(&mut self.buffers[shard]);
        if records.is_empty() {
            return Ok(());
        }
        let writer = self.writer.take().map_or_else(|| Writer::start(self.archive.clone()), Ok)?;
        if writer.queue.send((shard, records)).is_err() {
            // Only an error ends it early.
            return writer.finish();
        }
        self.writer = Some(writer);
        Ok(())
    }
}

impl Writer {
    fn start(archive: Arc<Archive>) -> io::Result<Self> {
        let (queue, queued) = mpsc::sync_channel::<(usize, Vec<u8>)>(MOST_UNWRITTEN);
        let write = move || queued.iter().try_for_each(|(shard, it)| archive.append(shard, &it));
        Ok(Self { queue, thread: thread::Builder::new().name("recorder".into()).spawn(write)? })
    }

    fn finish(self) -> io::Result<()> {
        drop(self.queue);
        self.thread.join().expect("writing does not panic")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Operation;

    #[test]
    fn recording_goes_on_while_the_disk_stands_still() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::create(folder.path(), 1).unwrap();
        let operation = Operation::Silence;
        let record = Record { partition: 0, clock: 0, invoked_us: 1, returned_us: 2, operation };
        let size = postcard::to_stdvec(&record).unwrap().len();

        let (stall, mut recorder) = (archive.files[0].lock().unwrap(), archive.recorder());
        let (done, ended) = mpsc::channel();
        thread::spawn(move || {
            (0..BUFFER_BYTES).for_each(|_| recorder.record(&record).unwrap());
            done.send(recorder).ok();
        });
        let mut recorder = ended.recv_timeout(Duration::from_secs(60)).unwrap();
        drop(stall);
        recorder.flush().unwrap();
        assert_eq!(archive.export(0).unwrap().len(), BUFFER_BYTES * size);
    }
}
