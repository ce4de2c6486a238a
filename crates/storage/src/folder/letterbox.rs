//! How an operator on a node's host gives it their word while it runs, with no token.
//!
//! The word is a file in the host's memory, named after the folder's lock, and its length is all that it says. **It holds only
//! for a run that finds it while the operator waits:** each start sends back what is in the box, and only its sender can give it again.
//! The run deletes a word that it takes, and shortens one that it refuses.

use std::fs;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::failed;
use crate::Error;

const REFUSED: u64 = 1;
const PLAIN: u64 = 2;
const ACCEPTS_LOSS: u64 = 3;
const SENT_BACK: u64 = 4;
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
    /// There is none, or it did not look, or runs as another user or with another `/dev/shm`.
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
        let word = word.map_err(failed("write", &self.0))?;
        for _ in 0..LOOKS {
            match self.length() {
                Some(0 | SENT_BACK) => word.set_len(length).map_err(failed("write", &self.0))?,
                Some(unread) if unread == length => {}
                _ => break,
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(match (self.length(), self.empty()) {
            (_, false) => Reply::Taken,
            (Some(REFUSED), true) => Reply::Refused,
            (_, true) => Reply::Unread,
        })
    }

    /// For a start, since the sender of a word that is there may have gone.
    pub fn send_back(&self) {
        if self.length().is_some() && !self.reply(SENT_BACK) {
            self.empty();
        }
    }

    /// Returns whether there was a word.
    fn empty(&self) -> bool {
        fs::remove_file(&self.0).is_ok()
    }

    /// Replies to a word, if there is one. Returns whether the run must now act on it.
    pub fn take(&self, is_disk_old: bool) -> bool {
        match self.length() {
            Some(PLAIN) if is_disk_old => {
                self.reply(REFUSED);
                false
            }
            Some(PLAIN | ACCEPTS_LOSS) => self.empty(),
            _ => false,
        }
    }

    /// Returns whether it could.
    fn reply(&self, length: u64) -> bool {
        fs::OpenOptions::new().write(true).open(&self.0).and_then(|it| it.set_len(length)).is_ok()
    }

    /// Any user can make a file of that name.
    fn length(&self) -> Option<u64> {
        let file = fs::symlink_metadata(&self.0).ok()?;
        let is_own = file.uid() == rustix::process::geteuid().as_raw();
        (is_own && file.is_file() && file.nlink() == 1).then_some(file.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn letterbox(home: &tempfile::TempDir) -> Letterbox {
        Letterbox(home.path().join("word"))
    }

    #[test]
    fn a_word_whose_sender_has_gone_holds_for_no_later_run() {
        let home = tempfile::tempdir().unwrap();
        fs::File::create(letterbox(&home).0).unwrap().set_len(ACCEPTS_LOSS).unwrap();
        letterbox(&home).send_back();
        assert!(!letterbox(&home).take(false));
    }

    #[test]
    fn a_word_that_comes_during_a_start_is_given_again() {
        let home = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| letterbox(&home).post(false));
            while letterbox(&home).length() != Some(PLAIN) {
                std::thread::yield_now();
            }
            letterbox(&home).send_back();
            while !letterbox(&home).take(false) {
                assert!(!sender.is_finished(), "it gave up, or took the start for a reply");
                std::thread::yield_now();
            }
            assert_eq!(sender.join().unwrap(), Ok(Reply::Taken));
        });
    }
}
