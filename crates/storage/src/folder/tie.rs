//! What ties a disk to one founding of its cluster.
//!
//! All foundings from one topology have the same labels, and only their secrets differ. **So a disk opens only
//! under secrets that share a key with those of its last start, and that name no other founding.** Keys are
//! replaced one kind at a time, so a cluster's own secrets always do.
//!
//! A disk from before there were ties gets one when it opens, unless the secrets name a founding: that tied all its disks.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::error::unless_full;
use crate::files::{Files, publish};

const FILES: [&str; 2] = ["tie", "tie.copy"];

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
    pub(super) fn write(&self, files: &dyn Files) -> Result<(), Error> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.founding.unwrap_or(0));
        self.keys.iter().for_each(|key| bytes.put_u64_le(*key));
        bytes.put_u64_le(xxh3_64(&bytes));
        FILES.iter().try_for_each(|name| publish(files, name, &bytes))
    }

    /// Fails, and changes nothing, unless the disk may open under these secrets. They are then its last.
    pub(super) fn renew(&self, files: &dyn Files) -> Result<(), Error> {
        let names = files.list()?;
        let present = FILES.iter().filter(|name| names.iter().any(|(it, _)| it == *name));
        let copies = Vec::from_iter(present.map(|name| decode(&files.read(name)?.whole()?)));
        let is_own = match copies.iter().flatten().next() {
            Some(last) => self.follows(last),
            None => {
                let errors = copies.iter().filter_map(|it| it.clone().err());
                errors.reduce(Error::of_both).map_or(Ok(self.founding.is_none()), Err)?
            }
        };
        if !is_own {
            let whose = "another cluster of this topology, with other secrets than this node has";
            return Err(Error::Foreign(whose.into()));
        }
        if copies.iter().flatten().filter(|it| *it == self).count() < FILES.len() {
            unless_full(self.write(files))?;
        }
        Ok(())
    }

    fn follows(&self, last: &Self) -> bool {
        self.founding.zip(last.founding).is_none_or(|(ours, its)| ours == its)
            && self.keys.iter().any(|key| last.keys.contains(key))
    }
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
    use std::fs;
    use std::path::Path;

    use super::*;
    use crate::folder::{self, DISK, Options};

    fn owner(founding: Option<u64>, keys: &[u64]) -> Owner {
        Owner { cluster: 1, tie: Some(Tie { founding, keys: keys.into() }) }
    }

    fn opens(path: &Path, founding: Option<u64>, keys: &[u64]) -> bool {
        match folder::open(path, owner(founding, keys), 0, 1, Options::default()) {
            Ok(_) => true,
            Err(Error::Foreign(_)) => false,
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
    }

    #[test]
    fn an_untied_disk_gains_a_tie_unless_the_founding_tied_its_disks() {
        let home = tempfile::tempdir().unwrap();
        folder::found(home.path(), 1, 0).unwrap();
        assert!(!opens(home.path(), Some(7), &[8, 9]));
        assert!(opens(home.path(), None, &[1, 2]));
        assert!(!opens(home.path(), None, &[8, 9]));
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
