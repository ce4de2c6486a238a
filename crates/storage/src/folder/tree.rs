//! Calls into `lsm-tree`, and what its failures say about the disk.

use std::any::Any;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use lsm_tree::file::BLOBS_FOLDER;
use lsm_tree::{AbstractTree, AnyTree, SeqNo};
use rustix::io::Errno;

use super::sync_path;
use crate::Error;
use crate::error::shows_damage;

/// Nobody reads the past, so reads see everything and compaction keeps only the newest values.
pub(super) const LATEST: SeqNo = SeqNo::MAX;

/// The tree syncs a new file of values but not its name, which not every file system forgives.
pub(super) fn sync_blob_names(tree: &AnyTree) -> Result<(), Error> {
    sync_path(&tree.tree_config().path.join(BLOBS_FOLDER))
}

pub(super) fn opening<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T, Error> {
    // The tree seeks to where each file's last bytes point, which no checksum covers.
    guarded("open", call, |it| shows_damage(it) || it.kind() == io::ErrorKind::InvalidInput)
}

pub(super) fn reading<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T, Error> {
    guarded("read", call, shows_damage)
}

/// A flush and a compaction read too, and so can find damage.
pub(super) fn writing<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T, Error> {
    guarded("write", call, shows_damage)
}

/// The tree's own errors are all about bytes that it has read, and it meets some kinds of
/// corruption with a panic.
fn guarded<T>(
    action: &str,
    call: impl FnOnce() -> lsm_tree::Result<T>,
    is_damage: impl FnOnce(&io::Error) -> bool,
) -> Result<T, Error> {
    match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(lsm_tree::Error::Io(error))) if was_cut_short(&error) == Some(true) => {
            Err(Error::io(format_args!("{action} the engine"), &Errno::IO.into()))
        }
        Ok(Err(lsm_tree::Error::Io(error))) => Err(match is_damage(&error) {
            true => Error::Damaged(format!("cannot {action} the engine: {error}")),
            false => Error::io(format_args!("{action} the engine"), &error),
        }),
        Ok(Err(error)) => Err(Error::Damaged(format!("the engine reports {error:?}"))),
        Err(panic) => Err(judge_panic(&*panic)),
    }
}

/// Whether a read gave too few bytes of a file that is long enough. The kernel reports a failure so if it
/// had the first bytes cached. The tree takes that for the file's end, and only its message has the facts.
fn was_cut_short(error: &io::Error) -> Option<bool> {
    let text = error.to_string();
    let (_, rest) = text.strip_prefix("read_exact(")?.split_once(") at ")?;
    let (offset, rest) = rest.split_once(" did not read enough bytes ")?;
    let (size, length) = rest.split_once("; file has length ")?;
    let [offset, size, length] = [offset, size, length].map(|it| it.parse::<u64>().ok());
    Some(offset?.checked_add(size?)? <= length?)
}

/// A panic over a failed system call, or over a lock that an earlier panic left, has read no bytes.
fn judge_panic(panic: &(dyn Any + Send)) -> Error {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or_default();
    match ["Os {", "os error", "PoisonError"].iter().any(|sign| text.contains(sign)) {
        true => Error::Io(format!("the engine panicked: {text}")),
        false => Error::Damaged(format!("the engine panicked over its files: {text}")),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// The tree writes `current` through a `NamedTempFile`, whose errors have no number.
    #[test]
    fn a_disk_that_fills_while_the_manifest_is_written_is_full_and_not_damaged() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let mut current = tempfile::NamedTempFile::from_parts(full, path);
        assert_eq!(writing(|| Ok(current.write_all(&[0; 25])?)), Err(Error::Full));
    }
}
