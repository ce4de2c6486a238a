//! The level of the release that founded a cluster, which each founding disk is told before its first run.

use std::path::Path;

use super::{DISK, Folder, Options};
use crate::Error;
use crate::files::{Files, publish};

const FILE: &str = "founder";

/// For a disk that has just been [founded](super::found).
pub fn note_founder(path: &Path, level: u32) -> Result<(), Error> {
    let files = Folder::with_disk(path)?.files(DISK, &Options::default());
    publish(&*files, FILE, [level, !level].map(u32::to_le_bytes).as_flattened())
}

/// A note that cannot be read counts as none, so the cluster begins no higher than it may.
pub(super) fn level(files: &dyn Files) -> Option<u32> {
    let bytes = files.read(FILE).and_then(|it| it.whole()).ok()?;
    let ([level, check], []) = bytes.as_chunks() else { return None };
    Some(u32::from_le_bytes(*level)).filter(|it| !*it == u32::from_le_bytes(*check))
}
