//! Proof that a disk's files are the ones its node wrote, and not a copy or a restored backup.
//!
//! No program can choose a file's inode, birth time or change time, which gives two tests.
//! - The `origin` file records those three for the label, which never changes. Copying the folder
//!   fails this test, and so does restoring all its files in place. The label's copy has such a file
//!   too, and either will do.
//! - A write sets a file's modification and change times alike, whereas a restore sets the first
//!   back. So the two must be equal on every used segment. This catches a tool that skips unchanged
//!   files such as the label, since it must keep modification times to know them.
//!
//! Changing the files' owner or mode also fails the tests, which errs on the safe side.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};

use crate::files::{Files, publish};
use crate::log::Segment;
use crate::{Error, label};

/// Each record, and the label that it describes.
const RECORDS: [(&str, &str); 2] = [("origin", label::FILES[0]), ("origin.copy", label::FILES[1])];

/// The evidence in one disk's directory.
pub(super) struct Origin<'a> {
    pub(super) files: &'a dyn Files,
    pub(super) path: &'a Path,
}

impl Origin<'_> {
    pub(super) fn holds(&self) -> Result<bool, Error> {
        match RECORDS.map(|record| self.is_recorded(record)) {
            [Ok(true), _] | [_, Ok(true)] => {}
            [first, second] => return first.and(second),
        }
        // A crash may have come between renaming the newest, unused segment and marking it.
        for path in self.segments()?.iter().rev().skip(1) {
            if !is_marked(&metadata(path)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn record(&self) -> Result<(), Error> {
        for path in self.segments()? {
            // A segment may be renamed meanwhile, and is then marked by that.
            let marked = metadata(&path)
                .and_then(|file| if is_marked(&file) { Ok(()) } else { mark_as_ours(&path) });
            if !matches!(fs::exists(&path), Ok(false)) {
                marked?;
            }
        }
        let [first, second] = RECORDS.map(|record @ (name, label)| {
            if self.is_recorded(record) == Ok(true) {
                return Ok(());
            }
            super::sync_path(&self.path.join(label))?;
            publish(self.files, name, self.fingerprint(label)?.as_bytes())
        });
        // The next start tries the other again.
        first.or(second)
    }

    pub(super) fn revoke(&self) -> Result<(), Error> {
        for (name, _) in RECORDS {
            if fs::exists(self.path.join(name)).map_err(super::failed("look into", self.path))? {
                self.files.remove(name)?;
            }
        }
        self.files.sync_names()
    }

    fn is_recorded(&self, (name, label): (&str, &str)) -> Result<bool, Error> {
        let recorded = fs::read(self.path.join(name)).map_err(|it| Error::unreadable(name, &it));
        match recorded.and_then(|it| Ok(it == self.fingerprint(label)?.as_bytes())) {
            Err(Error::Damaged(_)) => Ok(false),
            judged => judged,
        }
    }

    /// Leaves out the device, whose number may change at a reboot.
    fn fingerprint(&self, label: &str) -> Result<String, Error> {
        let label = metadata(&self.path.join(label))?;
        let born = label.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let (inode, born) = (label.ino(), born.unwrap_or_default().as_nanos());
        Ok(format!(
            "inode {inode} born {born} changed {}.{:09}\n",
            label.ctime(),
            label.ctime_nsec()
        ))
    }

    fn segments(&self) -> Result<Vec<PathBuf>, Error> {
        let files = self.files.list()?.into_iter();
        let segments = files.filter(|(name, size)| Segment::of_file(name, *size).is_some());
        Ok(segments.map(|(name, _)| self.path.join(name)).collect())
    }
}

/// Durably makes a file's modification and change times equal, as a rename does not.
pub(super) fn mark_as_ours(path: &Path) -> Result<(), Error> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let mark = || {
        let file = fs::File::open(path)?;
        futimens(&file, &Timestamps { last_access: now, last_modification: now })?;
        file.sync_all()
    };
    mark().map_err(|error| Error::io(format_args!("touch {}", path.display()), &error))
}

fn is_marked(file: &Metadata) -> bool {
    (file.mtime(), file.mtime_nsec()) == (file.ctime(), file.ctime_nsec())
}

fn metadata(path: &Path) -> Result<Metadata, Error> {
    fs::metadata(path).map_err(|error| Error::unreadable(path.display(), &error))
}
