//! An operator's word that a disk is the latest, which holds for one start.
//!
//! Anything in the folder comes back with a snapshot of its volume. So the word itself is a file
//! in the host's memory, and the folder has only a note of its random name. A start uses the word up.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{Folder, Options, failed, host_memory, sync_path};
use crate::disk::Verified;
use crate::seal::Note;
use crate::{Error, LastSeal, Reader, Records};

const NOTE: &str = "adopted";
/// The operator may be wrong by the time of a start that was not planned.
const HOLDS_FOR: Duration = Duration::from_secs(3600);

/// What became of an operator's word at a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    /// None was given.
    None,
    /// It holds for this start, unless the disk turns out to have gone back.
    Holds,
    /// It holds for this start, whatever the disk has forgotten.
    AcceptsLoss,
    /// It is too old, was used by an earlier start, or was given on another host or by another user.
    Void,
}

/// A stopped node's disk whose files are whole.
pub struct Adoptee<'a> {
    folder: &'a Path,
    disk: Verified,
}

impl<'a> Adoptee<'a> {
    /// Changes nothing.
    pub fn open(folder: &'a Path) -> Result<Self, Error> {
        Ok(Self { folder, disk: Folder::with_disk(folder)?.verify(&Options::default())? })
    }

    /// Whether this host's seal shows that it has gone back.
    pub fn is_behind_seal(&self) -> bool {
        let note = Note::read(&*self.disk.files);
        host_memory::peek(self.folder, &note, self.disk.scan.last) == Some(LastSeal::Behind)
    }

    /// The saved state, and the records after it.
    pub fn contents(&self) -> (&dyn Reader, Records) {
        (&self.disk.tables, self.disk.records())
    }

    /// Makes it count as the latest at the next start.
    pub fn adopt(self, accepts_loss: bool) -> Result<(), Error> {
        give(self.folder, accepts_loss)
    }
}

fn give(folder: &Path, accepts_loss: bool) -> Result<(), Error> {
    take_adoption(folder)?;
    let (note, name) = (folder.join(NOTE), rand::random::<u128>());
    fs::write(&note, name.to_string()).map_err(failed("write", &note))?;
    sync_path(&note)?;
    sync_path(folder)?;
    let word = word_path(name);
    let made = fs::File::create_new(&word).and_then(|it| it.set_len(accepts_loss.into()));
    made.map_err(failed("write", &word))
}

/// Whether the open disk has lately been [adopted](Adoptee::adopt). That holds for one start, so
/// it is forgotten before this returns.
pub fn take_adoption(folder: &Path) -> Result<Adoption, Error> {
    let note = folder.join(NOTE);
    let name = match fs::read(&note) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Adoption::None),
        // No run may begin before the word is used up, or a snapshot of that run would have it too.
        read => read.map_err(failed("read", &note))?,
    };
    let word = String::from_utf8_lossy(&name).parse().ok().map(word_path).and_then(|word| {
        // Any user can see the name, and make a file of it again.
        let is_own = |it: &fs::Metadata| it.uid() == rustix::process::geteuid().as_raw();
        let file = fs::symlink_metadata(&word).ok().filter(is_own)?;
        fs::remove_file(&word).ok()?;
        // A clock that was put back must not make the word last.
        let age = file.modified().ok()?.elapsed().unwrap_or_else(|ahead| ahead.duration());
        (age < HOLDS_FOR).then_some(if file.len() == 0 {
            Adoption::Holds
        } else {
            Adoption::AcceptsLoss
        })
    });
    fs::remove_file(&note).map_err(failed("remove", &note))?;
    Ok(word.unwrap_or(Adoption::Void))
}

fn word_path(name: u128) -> PathBuf {
    let memory = Some(PathBuf::from("/dev/shm")).filter(|it| it.is_dir());
    memory.unwrap_or_else(std::env::temp_dir).join(format!("edgeward-adopted-{name:032x}"))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn an_adoption_lapses_whichever_way_the_clock_has_gone() {
        let (now, hours) = (SystemTime::now(), Duration::from_secs(7200));
        let void = Adoption::Void;
        for (made, adoption) in [(now, Adoption::Holds), (now - hours, void), (now + hours, void)] {
            let home = tempfile::tempdir().unwrap();
            give(home.path(), false).unwrap();
            let name = fs::read_to_string(home.path().join(NOTE)).unwrap().parse().unwrap();
            fs::File::create(word_path(name)).unwrap().set_modified(made).unwrap();
            assert_eq!(take_adoption(home.path()), Ok(adoption));
            assert_eq!(take_adoption(home.path()), Ok(Adoption::None));
        }
    }

    /// Only root can give a file away, and only root could have used up another's.
    #[test]
    fn the_word_of_another_user_is_void() {
        let home = tempfile::tempdir().unwrap();
        give(home.path(), false).unwrap();
        let word = word_path(fs::read_to_string(home.path().join(NOTE)).unwrap().parse().unwrap());
        let is_anothers = std::os::unix::fs::chown(&word, Some(54321), None).is_ok();
        let adoption = take_adoption(home.path());
        fs::remove_file(word).ok();
        assert_eq!(adoption, Ok(if is_anothers { Adoption::Void } else { Adoption::Holds }));
    }

    /// The word would outlast that run, and hold for a snapshot that was taken during it.
    #[test]
    fn no_run_begins_while_its_note_cannot_be_read() {
        let home = tempfile::tempdir().unwrap();
        let (folder, note, aside) = (home.path(), home.path().join(NOTE), home.path().join("a"));
        give(folder, false).unwrap();
        fs::rename(&note, &aside).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &note).unwrap();
        let unread = take_adoption(folder);
        fs::rename(&aside, &note).unwrap();
        assert_eq!(take_adoption(folder), Ok(Adoption::Holds));
        assert!(matches!(unread, Err(Error::Io(_))), "{unread:?}");
    }

    #[test]
    fn a_note_that_is_put_back_holds_neither_for_its_own_word_nor_for_a_later_one() {
        let home = tempfile::tempdir().unwrap();
        let (folder, note) = (home.path(), home.path().join(NOTE));
        give(folder, false).unwrap();
        let first = fs::read(&note).unwrap();
        give(folder, false).unwrap();
        let second = fs::read(&note).unwrap();
        for (text, holds) in [(&first, false), (&second, true), (&second, false)] {
            fs::write(&note, text).unwrap();
            assert_eq!(take_adoption(folder) == Ok(Adoption::Holds), holds);
        }
    }
}
