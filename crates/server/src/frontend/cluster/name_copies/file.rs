//! The files in `names/` of a data folder, one for each list. Each is a series of batches, and later ones override earlier.
//!
//! A batch has its length and a checksum, and a file ends before the first that is torn. Only a file that has just been
//! written whole is appended to.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use edgeward_api::{CopiedName, ListCopiedNamesResponse};
use edgeward_node::PartitionId;
use prost::Message;
use tokio::task::spawn_blocking;

use crate::tasks::rethrow;

const CHECKSUM_BYTES: usize = 8;
const HEAD_BYTES: usize = 4 + CHECKSUM_BYTES;
const NAMES_PER_BATCH: usize = 1024;
/// A read stops at the first batch that takes it past this, and no batch is as large.
const PAGE_BYTES: usize = 1 << 20;

/// A list's place among those that are read, and an offset in its file.
pub(super) type Cursor = (usize, u64);

#[derive(Clone)]
pub(super) struct Folder(Arc<Path>);

/// A copy that is being written. It takes the place of the last once it is [whole](Self::publish).
pub(super) struct Draft {
    file: Arc<File>,
    path: PathBuf,
    pub(super) bytes: usize,
}

impl Folder {
    pub(super) fn of(data: &Path) -> Self {
        Self(data.join("names").into())
    }

    /// Of the lists that have a copy or a draft.
    pub(super) async fn ids(&self) -> io::Result<Vec<PartitionId>> {
        let folder = self.0.clone();
        blocking(move || {
            let id = |it: fs::DirEntry| {
                let (high, low) = it.path().file_stem()?.to_str()?.to_owned().split_once('-').map(
                    |(high, low)| (u64::from_str_radix(high, 16), u64::from_str_radix(low, 16)),
                )?;
                Some(PartitionId(high.ok()?, low.ok()?))
            };
            Ok(fs::read_dir(folder)?.flatten().filter_map(id).collect())
        })
        .await
    }

    pub(super) async fn begin(&self, list: PartitionId) -> io::Result<Draft> {
        let (folder, path) = (self.0.clone(), self.path(list));
        blocking(move || {
            // The data folder itself is never made here.
            fs::create_dir(folder).or_else(unless(ErrorKind::AlreadyExists))?;
            fs::remove_file(draft_of(&path)).or_else(unless(ErrorKind::NotFound))?;
            Ok(Draft { file: File::create_new(draft_of(&path))?.into(), path, bytes: 0 })
        })
        .await
    }

    pub(super) async fn remove(&self, list: PartitionId) -> io::Result<()> {
        let path = self.path(list);
        let remove = |path| fs::remove_file(path).or_else(unless(ErrorKind::NotFound));
        blocking(move || remove(draft_of(&path)).and_then(|()| remove(path))).await
    }

    /// Some names, and where the next begin. `None` if there are no more.
    pub(super) async fn read(
        &self,
        lists: Vec<PartitionId>,
        (first, mut offset): Cursor,
    ) -> io::Result<Option<(Vec<CopiedName>, Cursor)>> {
        let this = self.clone();
        blocking(move || {
            for (at, list) in lists.into_iter().enumerate().skip(first) {
                let file = File::open(this.path(list)).map(Some);
                let file = file.or_else(|it| unless(ErrorKind::NotFound)(it).map(|()| None))?;
                let (start, mut names) = (offset, Vec::new());
                while let Some(file) = file.as_ref().filter(|_| offset - start < PAGE_BYTES as u64)
                    && let Some((batch, bytes)) = read_batch(file, offset)
                {
                    names.extend(batch);
                    offset += bytes;
                }
                if !names.is_empty() {
                    return Ok(Some((names, (at, offset))));
                }
                offset = 0;
            }
            Ok(None)
        })
        .await
    }

    fn path(&self, PartitionId(high, low): PartitionId) -> PathBuf {
        self.0.join(format!("{high:016x}-{low:016x}"))
    }
}

impl Draft {
    /// It is not synced, lest it delay the log's syncs.
    pub(super) async fn append(&mut self, names: &[CopiedName]) -> io::Result<()> {
        for names in names.chunks(NAMES_PER_BATCH) {
            let body = ListCopiedNamesResponse { names: names.into(), next: None }.encode_to_vec();
            let batch = [&(body.len() as u32).to_le_bytes()[..], &checksum(&body), &body].concat();
            self.bytes += batch.len();
            let file = self.file.clone();
            blocking(move || (&*file).write_all(&batch)).await?;
        }
        Ok(())
    }

    /// It can still be appended to afterwards.
    pub(super) async fn publish(&self) -> io::Result<()> {
        let (file, path, is_empty) = (self.file.clone(), self.path.clone(), self.bytes == 0);
        blocking(move || {
            if !is_empty {
                file.sync_data()?;
            }
            fs::rename(draft_of(&path), path)
        })
        .await
    }
}

/// With its size. What cannot be read counts as torn, since another node has a copy too.
fn read_batch(file: &File, offset: u64) -> Option<(Vec<CopiedName>, u64)> {
    let mut head = [0; HEAD_BYTES];
    file.read_exact_at(&mut head, offset).ok()?;
    let (length, sum) = head.split_first_chunk()?;
    let mut body =
        vec![0; Some(u32::from_le_bytes(*length) as usize).filter(|it| *it < PAGE_BYTES)?];
    file.read_exact_at(&mut body, offset + HEAD_BYTES as u64).ok()?;
    let batch =
        ListCopiedNamesResponse::decode(&body[..]).ok().filter(|_| checksum(&body) == sum)?;
    Some((batch.names, (HEAD_BYTES + body.len()) as u64))
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("it has 32 bytes")
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("new")
}

fn unless(harmless: ErrorKind) -> impl Fn(io::Error) -> io::Result<()> {
    move |error| if error.kind() == harmless { Ok(()) } else { Err(error) }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    rethrow(spawn_blocking(work).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn all(folder: &Folder, lists: &[PartitionId]) -> Vec<u32> {
        let (mut generations, mut cursor) = (Vec::new(), (0, 0));
        while let Some((names, next)) = folder.read(lists.into(), cursor).await.unwrap() {
            generations.extend(names.iter().map(|it| it.generation));
            cursor = next;
        }
        generations
    }

    #[tokio::test]
    async fn a_copy_stays_until_the_next_is_whole_and_ends_where_it_is_torn() {
        let data = tempfile::tempdir().unwrap();
        let (folder, lists) = (Folder::of(data.path()), [1, 2, 3].map(|it| PartitionId(it, it)));
        let partition = bytes::Bytes::from(vec![b'n'; 256]);
        let name = |generation| CopiedName {
            generation,
            partition: partition.clone(),
            ..Default::default()
        };
        let mut large = folder.begin(lists[0]).await.unwrap();
        large.append(&Vec::from_iter((0..10_000).map(name))).await.unwrap();
        large.publish().await.unwrap();
        let mut small = folder.begin(lists[2]).await.unwrap();
        small.publish().await.unwrap();
        for generation in [10_000, 10_001] {
            small.append(&[name(generation)]).await.unwrap();
        }
        folder.begin(lists[0]).await.unwrap().append(&[name(7)]).await.unwrap();
        assert!(all(&folder, &lists).await.into_iter().eq(0..10_002));

        small.file.write_all_at(b"x", small.bytes as u64 - 9).unwrap();
        assert!(all(&folder, &lists).await.into_iter().eq(0..10_001));
        folder.remove(lists[0]).await.unwrap();
        assert_eq!(folder.ids().await.unwrap(), [lists[2]]);
    }
}
