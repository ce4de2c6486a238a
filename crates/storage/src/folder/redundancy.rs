//! What lets the engine open in spite of a bad sector: a copy of its manifest, and each file's parity.
//!
//! The tree opens wholly or not at all, so one bad byte in an index would cost every replica on the disk.
//!
//! **The copy of the manifest, if there is one, has every checkpoint that was confirmed.** It is synced before a flush
//! ends, and a start that finds it behind removes it. To fall back on it is then no worse than a crash.
//!
//! A file's parity is named by that file's checksum in the manifest, so it never meets another file.

use std::any::Any;
use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use lsm_tree::{AbstractTree, AnyTree};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128};

use super::files::read_piece;
use super::manifest::{Listed, Manifest};
use super::parity::{PIECE_BYTES, Parity};
use super::tree::writing;
use super::{failed, sync_path};
use crate::Error;

/// It lies beside the engine's folder, all of which is the tree's.
const FOLDER: &str = "parity";
const MANIFEST: &str = "manifest";
const DRAFT: &str = "draft";
/// An empty file, which says that a value has been found wrong since all were last checked.
const SUSPECT: &str = "suspect";
/// How often a flush may find that a compaction has just replaced the manifest.
const MOST_TRIES: usize = 20;

/// How much of the engine's files a start checks against their parity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Check {
    /// The tables, and the ends of the files of values. A bad value costs only its replica.
    Structure,
    /// Every byte, which takes as long as a copy would.
    Everything,
}

/// Has the next start of the engine in this folder check [everything](Check::Everything).
pub(super) fn suspect_values(engine: &Path) {
    // If this fails, the next read of the value tries again.
    fs::File::create_new(engine.with_file_name(FOLDER).join(SUSPECT)).ok();
}

pub(super) struct Redundancy {
    engine: PathBuf,
    folder: PathBuf,
    /// The checksums of the files that have their parity, or can be given none.
    covered: BTreeSet<u128>,
    /// Whether this start has read every table, and has left none that differs from its parity.
    has_sound_tables: bool,
    /// Why the parity of a file that is wrong could not be read.
    unread: Option<Error>,
    /// The tree's version that was copied last. While it is held, the tree deletes none of its files.
    copied: Option<Box<dyn Any + Send>>,
}

impl Redundancy {
    pub(super) fn new(engine: &Path) -> Self {
        let folder = engine.with_file_name(FOLDER);
        Self {
            engine: engine.to_owned(),
            folder,
            covered: BTreeSet::new(),
            has_sound_tables: false,
            unread: None,
            copied: None,
        }
    }

    /// Rebuilds what it can of a closed engine, and adds the names to `mended`. What it cannot is left as it is.
    pub(super) fn mend(&mut self, check: Check, mended: &mut Vec<String>) -> Result<(), Error> {
        // No flush was confirmed on a manifest that cannot be listed, since `update` lists it first.
        let own = Manifest::read(&self.engine).and_then(|it| it.listed().map(|_| it));
        let manifest = own.or_else(|error| {
            let copy = self.load(MANIFEST)?.and_then(|it| Manifest::decode(&it));
            let copy = copy.filter(|it| self.has_files_of(it)).ok_or(error)?;
            for (name, bytes) in copy.files() {
                self.restore(&self.engine.join(name), &bytes)?;
            }
            mended.push("the engine's manifest".into());
            Ok(copy)
        })?;
        let suspect = self.folder.join(SUSPECT);
        let check = if suspect.exists() { Check::Everything } else { check };
        self.has_sound_tables = true;
        for file in manifest.listed()? {
            let is_sound = self.mend_file(&file, check, mended)?;
            self.has_sound_tables &= is_sound || !file.is_table;
        }
        if check == Check::Everything {
            fs::remove_file(suspect).ok();
        }
        Ok(())
    }

    pub(super) fn has_sound_tables(&self) -> bool {
        self.has_sound_tables
    }

    /// The failed read that kept a file from being mended, if one did.
    pub(super) fn unread(&self) -> Option<Error> {
        self.unread.clone()
    }

    /// Returns whether the part that is checked is now sound, as far as can be told.
    fn mend_file(
        &mut self,
        file: &Listed,
        check: Check,
        mended: &mut Vec<String>,
    ) -> Result<bool, Error> {
        let parity = match self.load(&name_of(file.checksum)) {
            Ok(parity) => parity.and_then(|it| Parity::decode(&it)),
            Err(error) => {
                if xxh3_128(&self.read(file, 0)?) != file.checksum {
                    self.unread = Some(error);
                }
                None
            }
        };
        // The manifest's checksum is no guide, since the tree can get it wrong for a sound file.
        let Some(parity) = parity else { return Ok(file.is_table && self.is_readable(file)) };
        self.covered.insert(file.checksum);
        let (path, (tail_start, tail)) = (self.engine.join(&file.name), parity.tail());
        let start = if file.is_table || check == Check::Everything { 0 } else { tail_start };
        if parity.matches(start, &self.read(file, start)?) {
            return Ok(true);
        }
        let Some(rebuilt) = parity.rebuild(self.read(file, 0)?) else {
            // With its tail the file opens, and each value that is lost costs only its replica. The
            // rest is left alone, since what cannot be read now may be readable later.
            if !file.is_table && self.read(file, tail_start)? != tail {
                overwrite(&path, tail_start, tail)?;
                mended.push(format!("the end of the engine's file {}", file.name.display()));
            }
            return Ok(false);
        };
        self.restore(&path, &rebuilt)?;
        mended.push(format!("the engine's file {}", file.name.display()));
        Ok(true)
    }

    /// Must be called before the tree opens with this manifest, and so builds on it.
    pub(super) fn drop_copy_unless_of(&self, manifest: &Manifest) -> Result<(), Error> {
        if self.load_manifest().as_ref() != Some(manifest) {
            match fs::remove_file(self.folder.join(MANIFEST)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.map_err(failed("delete from", &self.folder))?,
            }
        }
        // The last process may have died just after it had renamed a new copy over an old one.
        if self.has_folder()? { sync_path(&self.folder) } else { Ok(()) }
    }

    /// Durably covers the tree as it is now. Must be called after each flush and each compaction.
    pub(super) fn update(&mut self, tree: &AnyTree) -> Result<(), Error> {
        let (manifest, version) = self.current(tree)?;
        if !self.has_folder()? {
            fs::create_dir(&self.folder).map_err(failed("create", &self.folder))?;
            sync_path(self.folder.parent().expect("it is in a disk"))?;
        }
        let listed = manifest.listed()?;
        for file in listed.iter().filter(|it| !self.covered.contains(&it.checksum)) {
            // A file that has gone bad already is for its readers to judge.
            if let Some(parity) = self.parity_of(file)? {
                write_synced(&self.folder.join(name_of(file.checksum)), &sealed(parity.encode()))?;
            }
        }
        self.covered = listed.iter().map(|it| it.checksum).collect();
        if self.copied.is_some() || self.load_manifest().as_ref() != Some(&manifest) {
            self.replace(&self.folder.join(MANIFEST), &sealed(manifest.encode()))?;
        }
        self.copied = Some(version);
        self.prune()
    }

    /// `None` if the file differs from its checksum.
    fn parity_of(&self, file: &Listed) -> Result<Option<Parity>, Error> {
        let (mut parity, mut checksum) = (Parity::default(), Xxh3::new());
        for start in (0..).step_by(PIECE_BYTES) {
            let piece = self.read_range(file, start..start + PIECE_BYTES as u64)?;
            parity.extend(&piece);
            checksum.update(&piece);
            if piece.len() < PIECE_BYTES {
                break;
            }
        }
        Ok((checksum.digest128() == file.checksum).then_some(parity))
    }

    fn current(&self, tree: &AnyTree) -> Result<(Manifest, Box<dyn Any + Send>), Error> {
        let mut failure = Error::Io("the engine's manifest is not that of its tree".into());
        for _ in 0..MOST_TRIES {
            let version = writing(|| Ok(tree.current_version()))?;
            match Manifest::read(&self.engine) {
                Ok(manifest) if manifest.id == version.id() => {
                    return Ok((manifest, Box::new(version)));
                }
                Ok(_) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Deletes the parity of the files that are gone.
    fn prune(&self) -> Result<(), Error> {
        let is_dead = |name: &str| {
            let checksum = u128::from_str_radix(name, 16);
            checksum.is_ok_and(|it| name == name_of(it) && !self.covered.contains(&it))
        };
        for entry in fs::read_dir(&self.folder).map_err(failed("list", &self.folder))? {
            let entry = entry.map_err(failed("list", &self.folder))?;
            if entry.file_name().to_str().is_some_and(is_dead) {
                fs::remove_file(entry.path()).map_err(failed("delete", &entry.path()))?;
            }
        }
        Ok(())
    }

    fn has_folder(&self) -> Result<bool, Error> {
        fs::exists(&self.folder).map_err(failed("look for", &self.folder))
    }

    /// After a failed compaction the copy may name files that the tree has since deleted.
    fn has_files_of(&self, manifest: &Manifest) -> bool {
        manifest.listed().is_ok_and(|all| all.iter().all(|it| self.engine.join(&it.name).exists()))
    }

    /// What can be read of a file from `start` on, which is nothing if it is missing.
    fn read(&self, file: &Listed, start: usize) -> Result<Vec<u8>, Error> {
        self.read_range(file, start as u64..u64::MAX)
    }

    fn read_range(&self, file: &Listed, range: Range<u64>) -> Result<Vec<u8>, Error> {
        let path = self.engine.join(&file.name);
        let opened = fs::File::open(&path).map_err(|it| Error::unreadable(path.display(), &it));
        match opened.and_then(|it| read_piece(&it, &path, range)) {
            Err(Error::Damaged(_)) => Ok(Vec::new()),
            reading => Ok(reading?.bytes),
        }
    }

    fn is_readable(&self, file: &Listed) -> bool {
        fs::read(self.engine.join(&file.name)).is_ok()
    }

    fn load_manifest(&self) -> Option<Manifest> {
        Manifest::decode(&self.load(MANIFEST).ok()??)
    }

    /// One of its own files, unless that is missing or wrong. The next update makes it again, as it does
    /// one that cannot be read.
    fn load(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let path = self.folder.join(name);
        let bytes = match fs::read(&path).map_err(|it| Error::unreadable(path.display(), &it)) {
            Err(Error::Damaged(_)) => return Ok(None),
            read => read?,
        };
        let Some((body, checksum)) = bytes.split_last_chunk() else { return Ok(None) };
        Ok((xxh3_64(body).to_le_bytes() == *checksum).then(|| body.to_vec()))
    }

    /// Gives one of the engine's files its right bytes, even on a full disk.
    fn restore(&self, path: &Path, bytes: &[u8]) -> Result<(), Error> {
        match self.replace(path, bytes) {
            // This needs no room, and a crash cannot spoil a sector by writing what it holds.
            Err(Error::Full) => overwrite(path, 0, bytes),
            replaced => replaced,
        }
    }

    /// A new file has other sectors than the one that it replaces.
    fn replace(&self, path: &Path, bytes: &[u8]) -> Result<(), Error> {
        let (draft, home) = (self.folder.join(DRAFT), home_of(path)?);
        write_synced(&draft, bytes)?;
        fs::rename(&draft, path)
            .map_err(|error| Error::io("replace a file of the engine", &error))?;
        sync_path(home)
    }
}

fn name_of(checksum: u128) -> String {
    format!("{checksum:032x}")
}

fn sealed(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

fn write_synced(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let written =
        fs::File::create(path).and_then(|mut it| it.write_all(bytes).and_then(|()| it.sync_data()));
    // On a full disk, half a file is worth giving back.
    written.inspect_err(|_| _ = fs::remove_file(path)).map_err(failed("write", path))
}

/// Writes a file's bytes from `start` to its end, in place.
fn overwrite(path: &Path, start: usize, bytes: &[u8]) -> Result<(), Error> {
    let home = home_of(path)?;
    let write = || {
        let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(bytes, start as u64)?;
        file.set_len((start + bytes.len()) as u64)?;
        file.sync_data()
    };
    write().map_err(failed("write", path))?;
    sync_path(home)
}

fn home_of(path: &Path) -> Result<&Path, Error> {
    let home = path.parent().expect("it is in a disk");
    match fs::exists(home).map_err(failed("look for", home))? {
        true => Ok(home),
        false => Err(Error::Damaged(format!("{} is missing", home.display()))),
    }
}
