//! The file that lists the tree's tables and files of values, and the pointer to it.

use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use lsm_tree::file::{BLOBS_FOLDER, TABLES_FOLDER};
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;

const POINTER: &str = "current";

#[derive(PartialEq, Eq)]
pub(super) struct Manifest {
    pub(super) id: u64,
    bytes: Vec<u8>,
}

/// A file that a manifest lists. It never changes, but its name may be used again after a crash.
pub(super) struct Listed {
    /// Its place in the engine's folder.
    pub(super) name: PathBuf,
    pub(super) is_table: bool,
    /// Of all its bytes.
    pub(super) checksum: u128,
}

impl Manifest {
    /// The tree stores a checksum of it but never compares it, and deletes the tables that it does not
    /// find listed. Without any such file, it would start afresh.
    pub(super) fn read(engine: &Path) -> Result<Self, Error> {
        let read = |name: &str| {
            fs::read(engine.join(name))
                .map_err(|it| Error::unreadable(format_args!("the engine's file {name}"), &it))
        };
        let pointer = read(POINTER)?;
        if let Ok(id) = (&pointer[..]).try_get_u64_le() {
            let manifest = Self { id, bytes: read(&format!("v{id}"))? };
            if manifest.pointer() == pointer {
                return Ok(manifest);
            }
        }
        Err(Error::Damaged("the engine's manifest fails its checksum".into()))
    }

    /// The names and contents of its two files, in the order in which they must be written.
    pub(super) fn files(&self) -> [(String, Vec<u8>); 2] {
        [(format!("v{}", self.id), self.bytes.clone()), (POINTER.into(), self.pointer())]
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        [&self.id.to_le_bytes(), &self.bytes[..]].concat()
    }

    pub(super) fn decode(encoded: &[u8]) -> Option<Self> {
        let (id, bytes) = encoded.split_first_chunk()?;
        Some(Self { id: u64::from_le_bytes(*id), bytes: bytes.to_vec() })
    }

    pub(super) fn listed(&self) -> Result<Vec<Listed>, Error> {
        self.parse().ok_or_else(|| Error::Undecodable("the engine's manifest".into()))
    }

    /// The number, the checksum, and the checksum's kind.
    fn pointer(&self) -> Vec<u8> {
        let mut pointer = self.id.to_le_bytes().to_vec();
        pointer.put_u128_le(xxh3_128(&self.bytes));
        pointer.put_u8(0);
        pointer
    }

    /// The tree reads this only as a part of opening every file, but its format is fixed.
    fn parse(&self) -> Option<Vec<Listed>> {
        let archive = sfa::Reader::from_reader(&mut Cursor::new(&self.bytes)).ok()?;
        let section = |name| self.bytes.get(archive.toc().section(name)?.pos() as usize..);
        let entry = |bytes: &mut &[u8], folder: &str| {
            let name = Path::new(folder).join(bytes.try_get_u64_le().ok()?.to_string());
            let (_kind, checksum) = (bytes.try_get_u8().ok()?, bytes.try_get_u128_le().ok()?);
            Some(Listed { name, is_table: folder == TABLES_FOLDER, checksum })
        };
        let (mut tables, mut blobs) = (section(b"tables")?, section(b"blob_files")?);
        let mut listed = Vec::new();
        for _level in 0..tables.try_get_u8().ok()? {
            for _run in 0..tables.try_get_u8().ok()? {
                for _table in 0..tables.try_get_u32_le().ok()? {
                    listed.push(entry(&mut tables, TABLES_FOLDER)?);
                    let _sequence = tables.try_get_u64_le().ok()?;
                }
            }
        }
        for _ in 0..blobs.try_get_u32_le().ok()? {
            listed.push(entry(&mut blobs, BLOBS_FOLDER)?);
        }
        Some(listed)
    }
}
