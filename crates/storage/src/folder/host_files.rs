//! The files that a host keeps of a disk, in folders that all its users share.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::{failed, read_label};
use crate::Error;

/// Nothing tells a host that a folder has been deleted or taken away.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// A stopped node may need its seal however old that is, so none goes while the host has no more than these.
pub(super) const ALWAYS_KEPT: usize = 1024;

pub(super) fn name_for(prefix: &str, folder: &Path) -> Result<String, Error> {
    let found = read_label(folder)?;
    let (node, disk) = (found.label.node, xxh3_64(&found.salt.0.to_le_bytes()));
    Ok(format!("{prefix}n{node}-{disk:016x}"))
}

/// Deletes this user's seals that no run holds, or has written for long, but for the `kept` newest.
pub(super) fn sweep(memory: &Path, prefix: &str, kept: usize) {
    let entries = fs::read_dir(memory).into_iter().flatten().flatten();
    let seals = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    let age = |entry: &fs::DirEntry| entry.metadata().ok()?.modified().ok()?.elapsed().ok();
    let mut seals = Vec::from_iter(seals.map(|it| (age(&it).unwrap_or_default(), it.path())));
    seals.sort();
    for (_, path) in seals.into_iter().skip(kept).filter(|(age, _)| *age > KEPT_FOR) {
        if let Ok(file) = open_own(&path)
            && file.try_lock().is_ok()
        {
            fs::remove_file(&path).ok();
        }
    }
}

/// Opens or creates a file in a directory where any user can make one.
pub(super) fn open_own(path: &Path) -> Result<fs::File, Error> {
    let mut options = fs::OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
    let file = options.open(path).map_err(failed("open", path))?;
    let it = file.metadata().map_err(failed("look at", path))?;
    if !it.is_file() || it.nlink() != 1 || it.uid() != rustix::process::geteuid().as_raw() {
        return Err(Error::Io(format!("{} is not this user's own file", path.display())));
    }
    Ok(file)
}

pub(super) fn delete(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(failed("delete", path)),
    }
}
