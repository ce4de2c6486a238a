//! What ties a disk to one founding of its cluster.
//!
//! All foundings from one topology have the same labels, and only their secrets differ. **So a disk opens only
//! under secrets that share a key with those of its last start, and that name no other founding.** Keys are
//! replaced one kind at a time, so a cluster's own secrets always do.
//!
//! A disk from before there were ties does not say whose it is, so it is refused until an operator [ties](tie_disk) it.

use std::fs;
use std::path::Path;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use super::{DISK, Folder, Options};
use crate::error::unless_full;
use crate::files::{Files, publish};
use crate::{Error, label};

const FILES: [&str; 2] = ["tie", "tie.copy"];
/// Has the tie of a cluster that refused the disk, when the release `871cc16f` asked it.
const REFUSAL: &str = "refusal";

/// The cluster that a disk is made or opened for.
#[derive(Clone, Debug)]
pub struct Owner {
    /// What the label has, which follows from the topology.
    pub cluster: u64,
    /// `None` for a caller that has no secrets, and so runs no node.
    pub tie: Option<Tie>,
}

impl From<u64> for Owner {
    fn from(cluster: u64) -> Self {
        Self { cluster, tie: None }
    }
}

/// What a node's secrets say of their cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tie {
    /// Drawn when the node was founded, and never zero. Only some secrets have it.
    pub founding: Option<u64>,
    /// Digests of the authorities' keys and of the signing key.
    pub keys: Vec<u64>,
}

impl Tie {
    /// What a disk that an operator has tied has until its next start. Any secrets follow it.
    const OPEN: Self = Self { founding: None, keys: Vec::new() };

    pub(super) fn write(&self, files: &dyn Files) -> Result<(), Error> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.founding.unwrap_or(0));
        self.keys.iter().for_each(|key| bytes.put_u64_le(*key));
        bytes.put_u64_le(xxh3_64(&bytes));
        FILES.iter().try_for_each(|name| publish(files, name, &bytes))
    }

    /// Fails, and changes nothing, unless the disk may open under these secrets. They are then its last.
    pub(super) fn renew(self, files: &dyn Files) -> Result<(), Error> {
        if self.has_refused(files)? {
            return Err(Error::Untied);
        }
        let copies = sound_copies(files)?;
        let last = match copies.first() {
            Some(last) if self.follows(last) => last,
            Some(_) => return Err(foreign()),
            None => return Err(Error::Untied),
        };
        let next = Self { founding: self.founding.or(last.founding), ..self };
        if copies.iter().filter(|it| **it == next).count() < FILES.len() {
            unless_full(next.write(files))?;
        }
        Ok(())
    }

    fn has_refused(&self, files: &dyn Files) -> Result<bool, Error> {
        Ok(has_refusal(files)?
            && decode(&files.read(REFUSAL)?.whole()?).ok().is_none_or(|by| self.follows(&by)))
    }

    fn follows(&self, last: &Self) -> bool {
        self.founding.zip(last.founding).is_none_or(|(ours, its)| ours == its)
            && (*last == Self::OPEN || self.keys.iter().any(|key| last.keys.contains(key)))
    }
}

/// Fails if the disk in a folder, which may be in use, is tied to none of these keys.
pub fn check_tie(folder: &Path, keys: Vec<u64>) -> Result<(), Error> {
    let read = |name| decode(&fs::read(folder.join(DISK).join(name)).ok()?).ok();
    let given = Tie { founding: None, keys };
    FILES
        .into_iter()
        .find_map(read)
        .filter(|it| !given.follows(it))
        .map_or(Ok(()), |_| Err(foreign()))
}

/// Whether the disk's tie names no founding, as that of no disk does which an earlier release founded.
pub(super) fn lacks_founding(files: &dyn Files) -> Result<bool, Error> {
    Ok(sound_copies(files)?.iter().all(|it| it.founding.is_none()))
}

/// Takes an operator's word that a stopped node's disk, if it has no tie, is of the cluster that next starts it.
pub fn tie_disk(folder: &Path) -> Result<(), Error> {
    let files = &*Folder::with_disk(folder)?.files(DISK, &Options::default());
    label::read(files)?;
    if has_refusal(files)? {
        files.remove(REFUSAL)?;
        files.sync_names()?;
    }
    if sound_copies(files)?.is_empty() { Tie::OPEN.write(files) } else { Ok(()) }
}

fn has_refusal(files: &dyn Files) -> Result<bool, Error> {
    Ok(files.list()?.iter().any(|(name, _)| name == REFUSAL))
}

/// It is empty only if the disk has no tie.
fn sound_copies(files: &dyn Files) -> Result<Vec<Tie>, Error> {
    let names = files.list()?;
    let present = FILES.iter().filter(|name| names.iter().any(|(it, _)| it == *name));
    let copies = Vec::from_iter(present.map(|name| decode(&files.read(name)?.whole()?)));
    let sound = Vec::from_iter(copies.iter().flatten().cloned());
    let error = copies.into_iter().filter_map(Result::err).reduce(Error::of_both);
    error.filter(|_| sound.is_empty()).map_or(Ok(sound), Err)
}

fn foreign() -> Error {
    Error::Foreign("another cluster of this topology, with other secrets".into())
}

fn decode(bytes: &[u8]) -> Result<Tie, Error> {
    let sound =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
    let (mut body, _) = sound.ok_or_else(|| Error::Damaged("the tie fails its checksum".into()))?;
    let mut words = std::iter::from_fn(|| body.try_get_u64_le().ok());
    Ok(Tie { founding: words.next().filter(|it| *it != 0), keys: words.collect() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder;

    fn owner(founding: Option<u64>, keys: &[u64]) -> Owner {
        Owner { cluster: 1, tie: Some(Tie { founding, keys: keys.into() }) }
    }

    fn opens(path: &Path, founding: Option<u64>, keys: &[u64]) -> bool {
        match folder::open(path, owner(founding, keys), 0, 1, Options::default()) {
            Ok(_) => true,
            Err(Error::Foreign(_) | Error::Untied) => false,
            Err(error) => panic!("{error}"),
        }
    }

    #[test]
    fn a_disk_follows_its_keys_as_they_are_replaced() {
        let home = tempfile::tempdir().unwrap();
        for keys in [&[1, 2][..], &[1, 3, 2], &[3, 2], &[3, 4], &[5, 4]] {
            assert!(opens(home.path(), None, keys));
            assert!(!opens(home.path(), None, &[8, 9]));
        }
    }

    #[test]
    fn a_disk_that_never_ran_is_refused_by_a_later_founding_that_reuses_a_key() {
        let home = tempfile::tempdir().unwrap();
        folder::found(home.path(), owner(Some(7), &[1, 2]), 0).unwrap();
        assert!(!opens(home.path(), Some(8), &[3, 2]));
        assert!(opens(home.path(), Some(7), &[1, 2]));
        assert!(opens(home.path(), None, &[1, 2]), "its secrets were lost, and issued again");
        assert!(!opens(home.path(), Some(8), &[3, 2]), "it still knows its founding");
    }

    #[test]
    fn an_untied_disk_opens_under_no_secrets() {
        let home = tempfile::tempdir().unwrap();
        folder::found(home.path(), 1, 0).unwrap();
        assert!(!opens(home.path(), Some(7), &[8, 9]));
        assert!(!opens(home.path(), None, &[1, 2]));
    }

    #[test]
    fn an_operators_word_lets_in_an_untied_disk_and_no_other_clusters() {
        let home = tempfile::tempdir().unwrap();
        folder::found(home.path(), 1, 0).unwrap();
        for (key, is_taken) in [(1, true), (2, false)] {
            tie_disk(home.path()).unwrap();
            assert_eq!(opens(home.path(), Some(7), &[key]), is_taken);
        }
    }

    #[test]
    fn a_refusal_outlasts_a_tie_until_an_operator_ties_the_disk() {
        let home = tempfile::tempdir().unwrap();
        folder::found(home.path(), owner(None, &[1]), 0).unwrap();
        let disk = home.path().join(DISK);
        fs::copy(disk.join(FILES[0]), disk.join(REFUSAL)).unwrap();
        assert!(!opens(home.path(), None, &[1]));
        tie_disk(home.path()).unwrap();
        assert!(opens(home.path(), None, &[1]));
    }

    #[test]
    fn either_copy_is_enough_and_mends_the_other() {
        let home = tempfile::tempdir().unwrap();
        assert!(opens(home.path(), None, &[1]));
        for name in FILES {
            fs::write(home.path().join(DISK).join(name), [0; 24]).unwrap();
            assert!(!opens(home.path(), None, &[2]));
            assert!(opens(home.path(), None, &[1]));
        }
    }
}
