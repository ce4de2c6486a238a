//! How an operator on a node's host gives it their word while it runs, with no token.
//!
//! The word is a file in the host's memory, named after the folder's lock, and its length is all that it says. **It holds only
//! for the run that it finds,** since each start empties the box. The run deletes a word that it takes, and shortens one that it refuses.

use std::fs;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::failed;
use crate::Error;

const REFUSED: u64 = 1;
const PLAIN: u64 = 2;
const ACCEPTS_LOSS: u64 = 3;
const LOOK_EVERY: Duration = Duration::from_millis(50);
const LOOKS: u32 = 200;

/// The box of one data folder.
pub struct Letterbox(PathBuf);

/// What a run did with a word.
#[derive(Debug, PartialEq, Eq)]
pub enum Reply {
    /// Its disk now counts as the latest.
    Taken,
    /// Its disk has gone back.
    Refused,
    /// It did not look, or runs as another user or with another `/dev/shm`.
    Unread,
}

impl Letterbox {
    /// The folder must have been opened before.
    pub fn of(folder: &Path) -> Result<Self, Error> {
        let lock = fs::metadata(folder.join("lock")).map_err(failed("look into", folder))?;
        Ok(Self(format!("/dev/shm/edgeward-word-{:x}-{:x}", lock.dev(), lock.ino()).into()))
    }

    /// Gives the word, and waits some seconds for the reply.
    pub fn post(&self, accepts_loss: bool) -> Result<Reply, Error> {
        self.empty();
        let length = if accepts_loss { ACCEPTS_LOSS } else { PLAIN };
        let word = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(&self.0);
        word.and_then(|it| it.set_len(length)).map_err(failed("write", &self.0))?;
        for _ in (0..LOOKS).take_while(|_| self.length() == Some(length)) {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(match (self.length(), self.empty()) {
            (_, false) => Reply::Taken,
            (Some(REFUSED), true) => Reply::Refused,
            (_, true) => Reply::Unread,
        })
    }

    /// Returns whether there was a word.
    pub fn empty(&self) -> bool {
        fs::remove_file(&self.0).is_ok()
    }

    /// Replies to a word, if there is one. Returns whether the run must now act on it.
    pub fn take(&self, is_disk_old: bool) -> bool {
        match self.length() {
            Some(PLAIN) if is_disk_old => {
                let word = fs::OpenOptions::new().write(true).open(&self.0);
                word.and_then(|it| it.set_len(REFUSED)).ok();
                false
            }
            Some(PLAIN | ACCEPTS_LOSS) => self.empty(),
            _ => false,
        }
    }

    /// Any user can make a file of that name.
    fn length(&self) -> Option<u64> {
        let file = fs::symlink_metadata(&self.0).ok()?;
        let is_own = file.uid() == rustix::process::geteuid().as_raw();
        (is_own && file.is_file() && file.nlink() == 1).then_some(file.len())
    }
}
