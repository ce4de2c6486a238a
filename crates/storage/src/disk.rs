//! Creating and opening a disk, and the checks between its log and its engine.

use std::sync::{Arc, OnceLock};

use crate::at_once::{AtOnce, both, in_turn};
use crate::error::unless_full;
use crate::files::Files;
use crate::label::{self, Salt};
use crate::log::{self, Layout, Scan};
use crate::progress::Progress;
use crate::state::{Engine, LargeEntries, Stamp, Tables};
use crate::{Error, FORMAT_VERSION, Label, LastSeal, Log, Lsn, Reader, Records, Saver};

/// An open disk. It stays locked until all three parts are dropped.
pub struct Disk {
    /// The commit log.
    pub log: Log,
    /// The writer of the state engine.
    pub saver: Saver,
    /// What the disk held.
    pub recovered: Recovered,
}

/// What a disk held when it was opened. All of it is durable.
pub struct Recovered {
    /// Whose disk it is.
    pub label: Label,
    /// Whether the caller has just made it. Nothing on a disk can show that it is not an old one, so
    /// this and the next are false unless the caller sets them.
    pub is_new: bool,
    /// Whether it is known to be the latest, as one is that the caller has just founded.
    pub is_adopted: bool,
    /// Whether no tie of it names a founding, so that an earlier release may have founded its cluster.
    pub lacks_founding: bool,
    /// The level of the release that founded it, if that has noted it.
    pub founders_level: Option<u32>,
    /// What the caller found as it sealed the disk for this run.
    pub last_seal: LastSeal,
    /// The host's boot clock as it did so.
    pub host_ms: u64,
    /// Whether the caller lacks a record that the volume has [settled](crate::Seal::settle) on this host.
    pub may_have_moved: bool,
    /// How much room it has, if the caller has measured that.
    pub free_bytes: Option<u64>,
    /// The saved state.
    pub reader: Arc<dyn Reader>,
    /// Every record after the last checkpoint.
    pub records: Records,
    /// The last record ever appended; the next batch comes after it.
    pub last: Lsn,
    /// What was wrong or unreadable, and has been made good from a copy or from parity.
    pub mended: Vec<String>,
}

/// Fills an empty directory and an empty engine. The caller makes this atomic.
pub(crate) fn create(
    files: &Arc<dyn Files>,
    engine: Arc<dyn Engine>,
    label: Label,
    salt: Salt,
    layout: Layout,
) -> Result<(), Error> {
    Tables::new(engine, salt, in_turn).create()?;
    log::create(files, salt, layout)?;
    label::FILES.iter().try_for_each(|name| label::write(&**files, name, label, salt))
}

/// A disk that has been read and found whole, and not yet changed.
pub(crate) struct Verified {
    pub(crate) files: Arc<dyn Files>,
    layout: Layout,
    pub(crate) label: Label,
    salt: Salt,
    pub(crate) format: u32,
    bad_label: Option<&'static str>,
    pub(crate) tables: Tables,
    pub(crate) stamp: Stamp,
    large: LargeEntries,
    pub(crate) scan: Scan,
    /// What is wrong with one of the two copies of the rows.
    pub(crate) damage: Option<String>,
}

impl Verified {
    /// Reads a disk. The engine is opened only once the label shows that the disk is `owner`'s.
    pub(crate) fn read(
        files: Arc<dyn Files>,
        layout: Layout,
        owner: Option<(u64, u16)>,
        at_once: AtOnce,
        open_engine: impl FnOnce() -> Result<Arc<dyn Engine>, Error> + Send,
    ) -> Result<Self, Error> {
        let label::Found { label, salt, format, bad_file: bad_label } = label::read(&*files)?;
        if let Some((cluster, node)) = owner {
            label.check_owner(cluster, node)?;
        }
        let log_error = OnceLock::new();
        let read_log = || {
            let scan = Scan::read(&*files, salt, layout.block);
            scan.inspect_err(|error| _ = log_error.set(error.clone()))
        };
        let read_engine = || {
            log_error.get().cloned().map_or(Ok(()), Err)?;
            let mut tables = Tables::new(open_engine()?, salt, at_once);
            tables.verify().map(|found| (tables, found))
        };
        let (scan, engine) = both(at_once, read_log, read_engine);
        let (scan, (tables, (stamp, large, damage))) = (scan?, engine?);
        check_agreement(&stamp, &scan)?;
        Ok(Self {
            files,
            layout,
            label,
            salt,
            format,
            bad_label,
            tables,
            stamp,
            large,
            scan,
            damage,
        })
    }

    /// The parts of the label and the log of which only one copy is sound.
    pub(crate) fn flaws(&self) -> Vec<String> {
        let label = self.bad_label.map(|name| format!("the file {name}"));
        let log = self.scan.first_rot.map(|at| format!("the log at position {at:x}"));
        label.into_iter().chain(log).collect()
    }

    /// Clears away what a crash left unfinished, mends the flaws, and makes the disk writable.
    pub(crate) fn resume(self) -> Result<Disk, Error> {
        let mended = self.flaws();
        let Self {
            files,
            layout,
            label,
            salt,
            format,
            bad_label,
            tables,
            stamp,
            large,
            scan,
            damage,
        } = self;
        if format < FORMAT_VERSION {
            label::FILES.iter().try_for_each(|name| label::write(&*files, name, label, salt))?;
        } else if let Some(name) = bad_label {
            unless_full(label::write(&*files, name, label, salt))?;
        }
        let progress = Arc::new(Progress::default());
        progress.set_synced(scan.last);
        progress.set_checkpoints(stamp.checkpoints);
        let recovered = Recovered {
            label,
            is_new: false,
            is_adopted: false,
            host_ms: 0,
            may_have_moved: false,
            lacks_founding: false,
            founders_level: Some(u32::MAX),
            last_seal: LastSeal::Missing,
            free_bytes: None,
            reader: Arc::new(tables.clone()),
            records: Records::after(stamp.covers, &scan, Arc::clone(&files), salt),
            last: scan.last,
            mended,
        };
        let log = Log::resume(files, salt, layout, scan, Arc::clone(&progress), tables.pace())?;
        Ok(Disk { log, saver: Saver::new(tables, stamp, large, progress, damage), recovered })
    }
}

fn check_agreement(stamp: &Stamp, scan: &Scan) -> Result<(), Error> {
    let (Lsn(covers), Lsn(first), Lsn(last)) = (stamp.covers, scan.first, scan.last);
    let problem = if first > covers + 1 {
        format!("the engine covers records up to {covers}, but the log starts at {first}")
    } else if stamp.synced > scan.last {
        format!("the engine saw record {} synced, but the log ends at {last}", stamp.synced.0)
    } else if scan.checkpoints > stamp.checkpoints {
        let (seen, held) = (scan.checkpoints, stamp.checkpoints);
        format!("the log saw checkpoint {seen}, but the engine is at checkpoint {held}")
    } else {
        return Ok(());
    };
    Err(Error::Damaged(problem))
}
