//! Frees the blocks of the engine's dead files a few at a time.
//!
//! A file system that discards what is freed can hold up the whole disk while it does, for milliseconds
//! with each large file, and a collection deletes many at once. RocksDB's `DeleteScheduler` shrinks a
//! file in steps too. The tree deletes its files itself, so they are held open here from before that.
//!
//! **Only a file that has no name left is shrunk.** The tree removes the name when its last reader has gone.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// How much is freed at a time.
const STEP_BYTES: u64 = 1 << 20;
/// Each takes a descriptor. Any others, which are the smallest, are freed at once.
const MOST_HELD: usize = 32;

/// Files that are about to be deleted, which keep their blocks until this is dropped.
pub(super) struct Doomed(Vec<(File, u64)>);

impl Doomed {
    pub(super) fn hold(paths: impl Iterator<Item = PathBuf>) -> Self {
        let sized = paths.filter_map(|path| Some((fs::metadata(&path).ok()?.len(), path)));
        let mut large = Vec::from_iter(sized.filter(|(size, _)| *size > STEP_BYTES));
        large.sort_unstable_by_key(|(size, _)| Reverse(*size));
        let open = |(size, path)| Some((File::options().write(true).open(path).ok()?, size));
        Self(large.into_iter().take(MOST_HELD).filter_map(open).collect())
    }

    /// `rest` is told the size of each step, and returns false if the remainder is to go at once.
    /// Closing a file frees it too, so errors are ignored.
    pub(super) fn free(self, mut rest: impl FnMut(u64) -> bool) {
        for (file, mut size) in self.0 {
            while size > 0 && file.metadata().is_ok_and(|it| it.nlink() == 0) && rest(STEP_BYTES) {
                size = size.saturating_sub(STEP_BYTES);
                _ = file.set_len(size);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_file_shrinks_in_steps_and_one_that_has_a_name_stays_whole() {
        let home = tempfile::TempDir::new().unwrap();
        let [dead, read, linked, link] = ["0", "1", "2", "link"].map(|it| home.path().join(it));
        let paths = [dead.clone(), read.clone(), linked.clone()];
        let bytes = vec![7; 3 * STEP_BYTES as usize];
        paths.iter().for_each(|path| fs::write(path, &bytes).unwrap());
        fs::hard_link(&linked, &link).unwrap();
        let (doomed, watched) = (Doomed::hold(paths.into_iter()), File::open(&dead).unwrap());
        [dead, linked].iter().for_each(|path| fs::remove_file(path).unwrap());
        let mut sizes = Vec::new();
        doomed.free(|_| {
            sizes.push(watched.metadata().unwrap().len() / STEP_BYTES);
            true
        });
        assert_eq!(sizes, [3, 2, 1]);
        assert!([read, link].iter().all(|path| fs::read(path).unwrap() == bytes));
    }
}
