//! Proof that a disk has lost nothing since its last run.
//!
//! Whatever is on a volume comes back with a snapshot of it. So each run keeps a *seal* in its host's
//! memory, which a crash of the process leaves and a reboot takes. It names the run and the last record
//! that was synced, and the disk has a note of the same name. The log moves the seal on before it
//! confirms a batch, so the seal covers every vote that has left.
//!
//! **A disk has gone back if its log ends before that record, or its note shows that it has not been through that run.**
//! Wherever else a volume runs, its log only grows, and its note keeps the name of its last run on each host.
//!
//! The seal also carries a *legacy*: what the run wants the next to know, if that has its disk.
//!
//! A *counterfoil* on the host's own disk has the name and the record too, and outlasts a reboot. It lags, and may
//! be put back with the whole machine. **So it counts against a disk, and never for it.**

mod note;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use self::note::{MANY_RUNS, ONE_HOST};
pub(crate) use self::note::{NOTE, Note};
use crate::files::Files;
use crate::{Error, Lsn};

/// A seal is the machine, the run and the position, and then the legacy with its size and checksum.
const SYNCED_AT: u64 = 16;
const LEGACY_AT: u64 = 24;

/// Bytes that outlast a process, and are no part of its volume.
pub(crate) trait HostMemory: Send + Sync {
    fn read_all(&self) -> Result<Vec<u8>, Error>;

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), Error>;

    /// Why nothing of it will outlast the process after all.
    fn failure(&self) -> Option<&Error> {
        None
    }
}

/// A run, and a record that it had synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Counterfoil {
    pub(crate) run: u64,
    pub(crate) synced: Lsn,
    pub(crate) has_settled: bool,
}

/// A place that outlasts a reboot, and is no part of the volume.
pub(crate) trait HostDisk: Send + Sync {
    /// What an earlier run left.
    fn found(&self) -> Option<Counterfoil>;

    /// Replaces that soon, and does not wait.
    fn note(&self, counterfoil: Counterfoil);

    /// The same for the last that was noted, as one that has settled.
    fn settle(&self);

    /// Replaces what was found before the run begins, and waits until the disk has it.
    fn amend(&self, counterfoil: Counterfoil) -> Result<(), Error>;

    fn failure(&self) -> Option<Error>;
}

/// What a host has for a disk.
pub(crate) type Host = (Arc<dyn HostMemory>, Option<Arc<dyn HostDisk>>);

/// What a start has found on its host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum LastSeal {
    /// There is none, or it is from before the machine was rebooted or resumed.
    #[default]
    Missing,
    /// The disk's last run was not sealed on this host, or its note is damaged.
    Mismatched,
    /// The disk has gone back. The seal says so until the run's first batch is synced, which must record that.
    Behind,
    /// The disk has all that the run had synced. This is its legacy.
    Matching(Vec<u8>),
}

impl LastSeal {
    /// Compares a disk whose log ends at `last` with a `seal`. Also returns the name of the sealed run.
    pub(crate) fn find(seal: &[u8], machine: u64, note: &Note, last: Lsn) -> (Self, Option<u64>) {
        let Some(([_, run, synced], legacy)) = parse(seal).filter(|([on, ..], _)| *on == machine)
        else {
            return (Self::Missing, None);
        };
        let found = match legacy {
            _ if synced > last.0 || note.has_missed(run, ONE_HOST) => Self::Behind,
            Some(legacy) if note.is_of(run) => Self::Matching(legacy.to_vec()),
            Some(_) => Self::Mismatched,
            None => Self::Missing,
        };
        (found, Some(run))
    }

    /// The legacy, if the disk has a right to it.
    pub fn legacy(&self) -> Option<&[u8]> {
        match self {
            Self::Matching(legacy) => Some(legacy),
            Self::Missing | Self::Mismatched | Self::Behind => None,
        }
    }
}

/// The seal of the present run.
#[derive(Clone)]
pub struct Seal {
    memory: Arc<dyn HostMemory>,
    disk: Option<Arc<dyn HostDisk>>,
    run: u64,
    has_settled: Arc<AtomicBool>,
}

impl Seal {
    /// Notes that no seal of the volume on another host counts any more. That holds until it runs elsewhere.
    pub fn settle(&self) {
        if !self.has_settled.swap(true, Relaxed) {
            self.disk.iter().for_each(|it| it.settle());
        }
    }

    /// Why the next run will find no seal, as after a reboot.
    pub fn memory_failure(&self) -> Option<&Error> {
        self.memory.failure()
    }

    /// Why the counterfoil could not be written at the last try.
    pub fn counterfoil_failure(&self) -> Option<Error> {
        self.disk.as_ref()?.failure()
    }

    /// Whether this run or an earlier one has noted that.
    pub fn has_settled(&self) -> bool {
        self.has_settled.load(Relaxed)
    }

    /// Replaces what the next run is told. A crash meanwhile may leave it nothing.
    pub fn bequeath(&self, legacy: &[u8]) -> Result<(), Error> {
        let mut bytes = words(&[legacy.len() as u64, xxh3_64(legacy)]);
        bytes.extend(legacy);
        // The memory may be full, but a seal's first page is there already.
        self.memory.write_at(LEGACY_AT, &bytes).or_else(|_| self.void())
    }

    /// Leaves the next run nothing.
    pub fn void(&self) -> Result<(), Error> {
        self.memory.write_at(LEGACY_AT, &words(&[u64::MAX]))
    }

    /// Seals a disk whose log ends at `last`, for a run whose name is made from a `random` number. The
    /// legacy of a seal that matches stays, until the run has one of its own.
    pub(crate) fn renew(
        (memory, disk): Host,
        files: &dyn Files,
        (machine, random): (u64, u64),
        last: Lsn,
    ) -> Result<(Self, LastSeal), Error> {
        let note = Note::read(files);
        let (mut found, sealed) = LastSeal::find(&memory.read_all()?, machine, &note, last);
        let counterfoil = disk.as_ref().and_then(|it| it.found());
        if counterfoil.is_some_and(|it| it.synced > last || note.has_missed(it.run, MANY_RUNS)) {
            found = LastSeal::Behind;
        }
        // A run that ends before its first batch must not look like one on another host.
        let before_reboot = counterfoil.and_then(|it| note.last_since(it.run, MANY_RUNS));
        // Nor may it be named below runs that its seal has missed.
        let after_seal = sealed.map(|it| note.last_since(it, ONE_HOST).unwrap_or(it));
        // Runs that keep no seal must stay within reach of one that the host may still have.
        let random = if memory.failure().is_some() { note::least_step(random) } else { random };
        let run = note::name_after(after_seal.or(before_reboot), random);
        let has_settled =
            counterfoil.is_some_and(|it| it.has_settled && !note.has_left(it.run, MANY_RUNS));
        // Once the note has this run, it no longer shows that the volume has been away, or has missed a run.
        if let Some((disk, before)) = disk.as_ref().zip(counterfoil) {
            if found == LastSeal::Behind {
                // An error would have the run go on without the verdict.
                disk.amend(Counterfoil { synced: Lsn(u64::MAX), has_settled, ..before }).ok();
            } else if before.has_settled && !has_settled {
                disk.amend(Counterfoil { has_settled, ..before })?;
            }
        }
        let seal = Self { memory, disk, run, has_settled: Arc::new(has_settled.into()) };
        if !matches!(found, LastSeal::Matching(_)) {
            seal.void()?;
        }
        // The note comes before the seal's name, or a crash between them would look like an old disk.
        if found == LastSeal::Behind {
            seal.memory.write_at(SYNCED_AT, &words(&[u64::MAX]))?;
            // An error would have the run go on unsealed, and without the verdict.
            note.write(files, Some(run)).ok();
            seal.memory.write_at(0, &words(&[machine, run]))?;
        } else {
            note.write(files, Some(run))?;
            seal.memory.write_at(0, &words(&[machine, run, last.0]))?;
        }
        Ok((seal, found))
    }

    pub(crate) fn note_synced(&self, last: Lsn) -> Result<(), Error> {
        let counterfoil =
            Counterfoil { run: self.run, synced: last, has_settled: self.has_settled() };
        self.disk.iter().for_each(|it| it.note(counterfoil));
        self.memory.write_at(SYNCED_AT, &last.0.to_le_bytes())
    }
}

fn words(numbers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    numbers.iter().for_each(|number| bytes.put_u64_le(*number));
    bytes
}

/// The machine, the run and the position, which hold even if the legacy is void.
pub(crate) fn parse(mut bytes: &[u8]) -> Option<([u64; 3], Option<&[u8]>)> {
    let mut word = || bytes.try_get_u64_le().ok();
    let head = [word()?, word()?, word()?];
    Some((head, parse_legacy(bytes)))
}

fn parse_legacy(mut bytes: &[u8]) -> Option<&[u8]> {
    let (size, checksum) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
    bytes.get(..usize::try_from(size).ok()?).filter(|legacy| xxh3_64(legacy) == checksum)
}
