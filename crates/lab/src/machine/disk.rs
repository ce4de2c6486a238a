//! Measures, copies and damages a node's folder, knowing nothing of what is in it.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::prelude::*;
use walkdir::WalkDir;

const CORRUPTED_BYTES: usize = 8;

fn files(folder: &Path) -> impl Iterator<Item = walkdir::DirEntry> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file())
}

pub(super) fn used_bytes(folder: &Path) -> u64 {
    files(folder).filter_map(|file| file.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).expect("the walk began there"));
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Flips bytes in a few files. It aims at those that are not zero, since the rest are mostly unused.
pub(super) fn corrupt(folder: &Path, seed: u64) -> io::Result<()> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let paths: Vec<PathBuf> = files(folder).map(walkdir::DirEntry::into_path).collect();
    for path in paths.choose_multiple(rng, CORRUPTED_BYTES) {
        let bytes = fs::read(path)?;
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let start = rng.random_range(0..used.max(1));
        if let Some(at) = (start..used).find(|&at| bytes[at] != 0) {
            OpenOptions::new().write(true).open(path)?.write_all_at(&[!bytes[at]], at as u64)?;
        }
    }
    Ok(())
}
