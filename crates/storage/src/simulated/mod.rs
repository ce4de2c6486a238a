//! A disk in memory, for simulations. It runs the real log, label and checksum code.
//!
//! A [`Drive`] stands for a node's data folder, and outlives the processes that open it. The same
//! seed and the same calls give the same results.
//!
//! ```
//! use edgeward_storage::{Batch, Lsn, simulated::Drive};
//!
//! let drive = Drive::new(1);
//! drive.found(7, 0)?;
//! let mut disk = drive.open(7, 0, 99)?;
//! let mut batch = Batch::after(disk.recovered.last);
//! batch.push(|out| out.extend(b"promise"));
//! disk.log.append(batch)?;
//! drive.lose_power();
//! let records = drive.open(7, 0, 99)?.recovered.records;
//! assert!(records.read().eq([Ok((Lsn(1), "promise".into()))]));
//! # Ok::<(), edgeward_storage::Error>(())
//! ```

mod engine;
mod files;

use std::sync::{Arc, Mutex, MutexGuard};

use engine::Memory;
use files::Directory;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::at_once::in_turn;
use crate::disk::{self, Verified};
use crate::files::{Files, SECTOR, publish};
use crate::label::{self, Salt};
use crate::log::{Layout, Segment};
use crate::seal::HostMemory;
use crate::{Disk, Error, Label, LastSeal, Log, Seal, Summary, Table};

/// Tiny segments are cheap to make, and are filled, spanned and reused all the time.
const LAYOUT: Layout =
    Layout { block: SECTOR, min_segment: 4 << 10, max_segment: 16 << 10, background: false };

const NAME: &str = "the simulated drive";

/// A simulated data folder. A clone is another handle to it; [`Drive::snapshot`] makes a copy.
#[derive(Clone)]
pub struct Drive(Arc<Mutex<State>>);

/// What a drive held at one moment.
#[derive(Clone)]
pub struct Snapshot(Contents);

#[derive(Clone, Default)]
struct Contents {
    directory: Directory,
    engine: Memory,
    was_used: bool,
}

struct State {
    contents: Contents,
    /// The memory of the drive's host.
    host: Vec<u8>,
    random: SmallRng,
    /// Counts the processes that have died. Handles made before the last death no longer work.
    deaths: u64,
    steps_until_crash: Option<u32>,
    is_full: bool,
    are_pages_mislaid: bool,
}

impl Drive {
    /// An empty drive.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            contents: Contents::default(),
            host: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            deaths: 0,
            steps_until_crash: None,
            is_full: false,
            are_pages_mislaid: false,
        })))
    }

    /// As [`folder::found`](crate::folder::found).
    pub fn found(&self, cluster: u64, node: u16) -> Result<(), Error> {
        if self.state().contents.was_used {
            return Err(Error::Used(NAME.into()));
        }
        self.create(Label { cluster, node, incarnation: 0 })
    }

    /// As [`folder::open`](crate::folder::open). A process that still has it open is killed.
    pub fn open(&self, cluster: u64, node: u16, fresh_incarnation: u32) -> Result<Disk, Error> {
        assert_ne!(fresh_incarnation, 0, "only `found` makes a founding disk");
        self.state().end_process();
        if self.state().contents.directory.is_empty() {
            self.create(Label { cluster, node, incarnation: fresh_incarnation })?;
        }
        self.verify(Some((cluster, node)))?.resume()
    }

    /// As [`folder::inspect`](crate::folder::inspect), but it leaves a running process alone.
    pub fn inspect(&self) -> Result<Summary, Error> {
        if self.state().contents.directory.is_empty() {
            return Err(Error::Missing(NAME.into()));
        }
        let copy = Self::new(0);
        copy.state().contents = self.snapshot().0;
        Summary::of(&copy.verify(None)?)
    }

    /// As [`folder::set_aside`](crate::folder::set_aside), but the remains are not kept.
    pub fn set_aside(&self) {
        self.replace(Contents { was_used: true, ..Contents::default() });
    }

    /// Gives the disk the label that the last release without levels would have written.
    pub fn label_as_before_levels(&self) -> Result<(), Error> {
        let files = self.process();
        let label::Found { label, salt, .. } = label::read(&files)?;
        let old = label::encode(label::FORMAT_BEFORE_LEVELS, label, salt);
        label::FILES.iter().try_for_each(|name| publish(&files, name, &old))
    }

    /// Kills the process and swaps the drive for a blank one.
    pub fn wipe(&self) {
        self.replace(Contents::default());
    }

    /// Kills the process. The engine keeps a prefix of the saves that were not durable. What the
    /// log wrote and did not sync stays, but a later power cut may still take it.
    pub fn kill(&self) {
        let mut state = self.state();
        state.steps_until_crash = None;
        state.end_process();
    }

    /// As [`Drive::kill`], and then each unsynced sector and file name is kept or lost. The seal is lost.
    pub fn lose_power(&self) {
        self.kill();
        let state = &mut *self.state();
        state.host.clear();
        state.contents.directory.lose_power(&mut state.random);
    }

    /// Lets `steps` more writes succeed, and kills the process in the middle of the next: that
    /// call and all later ones fail with [`Error::Io`]. Most appends and all saves are one step.
    ///
    /// To tear a batch, call this with 0, append the batch, and then [`Drive::lose_power`].
    pub fn crash_after(&self, steps: u32) {
        self.state().steps_until_crash = Some(steps);
    }

    /// Takes back a [`Drive::crash_after`] that has yet to strike.
    pub fn reprieve(&self) {
        self.state().steps_until_crash = None;
    }

    /// While a drive is full, saves fail, and so do appends once the log needs a new file.
    pub fn set_full(&self, is_full: bool) {
        self.state().is_full = is_full;
    }

    /// While they are mislaid, every head and page reads as if its file were missing.
    pub fn set_pages_mislaid(&self, are_mislaid: bool) {
        self.state().are_pages_mislaid = are_mislaid;
    }

    /// Copies the drive as it is now. The process carries on.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.state().contents.clone())
    }

    /// Kills the process and puts back an earlier state, as if power had been lost in it. The host stays up.
    pub fn restore(&self, snapshot: &Snapshot) {
        self.replace(snapshot.0.clone());
        let state = &mut *self.state();
        state.contents.directory.lose_power(&mut state.random);
    }

    /// As [`folder::seal`](crate::folder::seal), on a host that keeps no counterfoil.
    pub fn seal(&self, log: &mut Log) -> Result<(Seal, LastSeal), Error> {
        let process = Arc::new(self.process());
        // A real seal's file is named after its disk, so no other disk finds it.
        let disk = label::read(&*process)?.salt.0;
        let random = xxhash_rust::xxh3::xxh3_64(&process.born.to_le_bytes());
        log.seal((process, None), (disk, random))
    }

    /// Kills the process, and moves the drive to a host with this memory. Returns that of the last.
    pub fn change_host(&self, memory: Vec<u8>) -> Vec<u8> {
        self.kill();
        std::mem::replace(&mut self.state().host, memory)
    }

    /// Changes one random byte of the log, which may be in a part that is unused.
    pub fn rot_log(&self) {
        self.tamper_with_segment(|directory, name, random| flip(directory.file(name), random));
    }

    /// The same, in both copies of one sector.
    pub fn corrupt_log(&self) {
        self.tamper_with_segment(|directory, name, random| {
            let file = directory.file(name);
            let (half, change) = (file.len() / 2, random.random_range(1..=u8::MAX));
            let at = random.random_range(0..half);
            [at, half + at].into_iter().for_each(|at| file[at] ^= change);
        });
    }

    /// Shortens, zeroes part of both copies of, or deletes one random segment of the log. Kills the process.
    pub fn mutilate_log(&self) {
        self.kill();
        self.tamper_with_segment(|directory, name, random| {
            let file = directory.file(name);
            let half = file.len() / 2;
            let at = random.random_range(0..=half) / SECTOR * SECTOR;
            match random.random_range(0..3) {
                0 => file.truncate(2 * at),
                1 => file.chunks_mut(half).for_each(|copy| copy[at..].fill(0)),
                _ => directory.remove(name),
            }
        });
    }

    /// Changes one random byte of one of the engine's values.
    pub fn corrupt_engine(&self) {
        let State { contents, random, .. } = &mut *self.state();
        let entries = &mut contents.engine.entries;
        let index = random.random_range(0..entries.len().max(1));
        if let Some(value) = entries.values_mut().nth(index) {
            let mut bytes = value.to_vec();
            flip(&mut bytes, random);
            *value = bytes.into();
        }
    }

    /// Changes a byte of every head and page whose key `is_chosen`, and returns how many those are.
    pub fn corrupt_pages(&self, is_chosen: impl Fn(&[u8]) -> bool) -> usize {
        let State { contents, random, .. } = &mut *self.state();
        let entries = contents.engine.entries.iter_mut();
        let chosen =
            entries.filter(|(key, _)| key[0] == Table::Pages as u8 && is_chosen(&key[1..]));
        chosen.fold(0, |count, (_, value)| {
            let mut bytes = value.to_vec();
            flip(&mut bytes, random);
            *value = bytes.into();
            count + 1
        })
    }

    /// Changes a byte of one row, which must exist.
    pub fn corrupt_row(&self, key: &[u8]) {
        let State { contents, random, .. } = &mut *self.state();
        let row = contents.engine.entries.get_mut(&[&[Table::Rows as u8], key].concat());
        let row = row.expect("the row has been saved");
        let mut bytes = row.to_vec();
        flip(&mut bytes, random);
        *row = bytes.into();
    }

    /// Kills the process, and makes the engine silently lose one entry that is not a page.
    pub fn mutilate_engine(&self) {
        self.kill();
        let State { contents, random, .. } = &mut *self.state();
        let entries = &mut contents.engine.entries;
        let keys: Vec<_> = entries.keys().filter(|key| key[0] != Table::Pages as u8).collect();
        if let Some(key) = keys.choose(random).map(|key| key.to_vec()) {
            entries.remove(&key);
        }
    }

    fn tamper_with_segment(&self, tamper: impl FnOnce(&mut Directory, &str, &mut SmallRng)) {
        let State { contents, random, .. } = &mut *self.state();
        let mut files = contents.directory.list();
        files.retain(|(name, size)| *size > 0 && Segment::of_file(name, *size).is_some());
        if let Some((name, _)) = files.choose(random) {
            tamper(&mut contents.directory, name, random);
        }
    }

    /// Creation is atomic, as the rename makes it in a real folder.
    fn create(&self, label: Label) -> Result<(), Error> {
        let (process, salt) = (Arc::new(self.process()), Salt(self.state().random.random()));
        let files: Arc<dyn Files> = process.clone();
        let created = disk::create(&files, process, label, salt, LAYOUT);
        let contents = &mut self.state().contents;
        match created {
            Ok(()) => contents.was_used = true,
            Err(_) => *contents = Contents { was_used: contents.was_used, ..Contents::default() },
        }
        created
    }

    fn verify(&self, owner: Option<(u64, u16)>) -> Result<Verified, Error> {
        let process = Arc::new(self.process());
        Verified::read(process.clone(), LAYOUT, owner, in_turn, || Ok(process))
    }

    fn replace(&self, contents: Contents) {
        self.kill();
        self.state().contents = contents;
    }

    fn process(&self) -> Process {
        Process { drive: self.clone(), born: self.state().deaths }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it uses the drive")
    }
}

impl State {
    fn end_process(&mut self) {
        self.deaths += 1;
        self.contents.engine.crash(&mut self.random);
    }

    /// Passes one point at which the process may die.
    fn step(&mut self) -> Result<(), Error> {
        let steps = self.steps_until_crash;
        self.steps_until_crash = steps.and_then(|steps| steps.checked_sub(1));
        if steps == Some(0) {
            self.end_process();
            return Err(dead());
        }
        Ok(())
    }
}

/// One process's access to a drive, which ends when the process dies.
#[derive(Clone)]
struct Process {
    drive: Drive,
    born: u64,
}

impl Process {
    fn access(&self) -> Result<MutexGuard<'_, State>, Error> {
        let state = self.drive.state();
        if state.deaths == self.born { Ok(state) } else { Err(dead()) }
    }

    /// Access for a change that a crash may come just before.
    fn step(&self) -> Result<MutexGuard<'_, State>, Error> {
        let mut state = self.access()?;
        state.step()?;
        Ok(state)
    }
}

impl HostMemory for Process {
    fn read_all(&self) -> Result<Vec<u8>, Error> {
        Ok(self.access()?.host.clone())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let (host, end) = (&mut self.access()?.host, offset as usize + bytes.len());
        host.resize(host.len().max(end), 0);
        host[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }
}

fn dead() -> Error {
    Error::Io("the simulated process has crashed".into())
}

fn flip(bytes: &mut [u8], random: &mut impl Rng) {
    bytes[random.random_range(0..bytes.len())] ^= random.random_range(1..=u8::MAX);
}
