//! Where a real disk's [counterfoil](crate::seal) is kept: a file on the host's own disk, which is named after the node's.
//!
//! **The log never waits for the host's disk.** It leaves its position in memory. One thread writes that, and another syncs it.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::host_files::{ALWAYS_KEPT, delete, name_for, open_own, sweep};
use super::{failed, sync_path};
use crate::seal::{Counterfoil, HostDisk};
use crate::{Error, Lsn};

const PREFIX: &str = "edgeward-counterfoil-";
/// A kill can keep this much of the log off the counterfoil.
const WRITE_EVERY: Duration = Duration::from_millis(5);
/// A power cut can take this much more.
const SYNC_EVERY: Duration = Duration::from_millis(100);
/// So often an idle node looks whether the file is still there, or can be written again.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The counterfoil of one disk, for one run.
pub struct CounterfoilFile {
    found: Option<Counterfoil>,
    shared: Arc<Mutex<Shared>>,
    /// Whether `shared` has a failure. It is read in every turn.
    has_failed: Arc<AtomicBool>,
    writer: SyncSender<()>,
}

/// No thread waits for the host's disk under its lock.
struct Shared {
    file: Arc<File>,
    latest: Option<Counterfoil>,
    /// Of the last write, and of the last sync.
    failures: [Option<Error>; 2],
    has_failed: Arc<AtomicBool>,
}

impl Shared {
    fn note_failure(&mut self, of: usize, failure: Option<Error>) {
        self.failures[of] = failure;
        self.has_failed.store(self.failures.iter().any(Option::is_some), Relaxed);
    }
}

const OF_WRITE: usize = 0;
const OF_SYNC: usize = 1;

/// What the thread that writes has to itself.
struct Writer {
    path: PathBuf,
    shared: Arc<Mutex<Shared>>,
    /// What the file has.
    written: Option<Counterfoil>,
}

impl CounterfoilFile {
    /// For the disk in `folder`, in a folder of the `host` that is not put back with it. It fails unless the file can be written now.
    pub fn open(folder: &Path, host: &Path) -> Result<Self, Error> {
        let path = host.join(name_for(PREFIX, folder)?);
        if std::fs::read_to_string("/proc/self/mountinfo").is_ok_and(|it| is_private(host, &it)) {
            return Err(Error::Io(format!("PrivateTmp empties {} at each stop", host.display())));
        }
        let file = open_held(&path)?;
        // This takes the block, and leaves the last run's counterfoil as it is.
        let tried = file.write_all_at(&[0], BYTES as u64).and_then(|()| file.sync_data());
        tried.map_err(failed("write", &path))?;
        let mut bytes = [0; BYTES];
        let found = file.read_exact_at(&mut bytes, 0).ok().and_then(|()| decode(&bytes));
        let has_failed = Arc::new(AtomicBool::new(false));
        let shared =
            Shared { file, latest: None, failures: [None, None], has_failed: has_failed.clone() };
        let shared = Arc::new(Mutex::new(shared));

        let (synced, host, mut named) = (shared.clone(), PathBuf::from(host), Weak::new());
        let syncer = repeat("foil-sync", (SYNC_EVERY, Duration::MAX), move || {
            let file = lock(&synced).file.clone();
            let failure = file.sync_data().map_err(failed("sync a file in", &host)).err();
            lock(&synced).note_failure(OF_SYNC, failure);
            if !std::mem::replace(&mut named, Arc::downgrade(&file)).ptr_eq(&named) {
                sync_path(&host).ok();
                sweep(&host, PREFIX, ALWAYS_KEPT);
            }
        });
        let syncer = syncer.map_err(failed("follow", &path))?;
        let mut writer = Writer { path: path.clone(), shared: shared.clone(), written: None };
        let writer = repeat("foil-write", (WRITE_EVERY, LOOK_EVERY), move || {
            let wrote = writer.write();
            if wrote == Ok(true) {
                syncer.try_send(()).ok();
            }
            lock(&writer.shared).note_failure(OF_WRITE, wrote.err());
        });
        Ok(Self { found, shared, has_failed, writer: writer.map_err(failed("follow", &path))? })
    }
}

impl HostDisk for CounterfoilFile {
    fn found(&self) -> Option<Counterfoil> {
        self.found
    }

    fn note(&self, mut counterfoil: Counterfoil) {
        let mut shared = lock(&self.shared);
        counterfoil.has_settled |= shared.latest.is_some_and(|it| it.has_settled);
        shared.latest = Some(counterfoil);
        drop(shared);
        self.writer.try_send(()).ok();
    }

    fn settle(&self) {
        lock(&self.shared).latest.iter_mut().for_each(|it| it.has_settled = true);
        self.writer.try_send(()).ok();
    }

    fn amend(&self, counterfoil: Counterfoil) -> Result<(), Error> {
        let file = lock(&self.shared).file.clone();
        let written = file.write_all_at(&encode(counterfoil), 0).and_then(|()| file.sync_data());
        written.map_err(|error| Error::io("write the counterfoil", &error))
    }

    fn failure(&self) -> Option<Error> {
        let first = || lock(&self.shared).failures.iter().flatten().next().cloned();
        self.has_failed.load(Relaxed).then(first)?
    }
}

impl Writer {
    /// Makes the file again if it has been deleted. Returns whether there was anything to write.
    fn write(&mut self) -> Result<bool, Error> {
        let mut file = lock(&self.shared).file.clone();
        if file.metadata().map_err(failed("look at", &self.path))?.nlink() == 0 {
            (file, self.written) = (open_held(&self.path)?, None);
            lock(&self.shared).file = file.clone();
        }
        let latest = lock(&self.shared).latest;
        let Some(news) = latest.filter(|_| latest != self.written) else { return Ok(false) };
        file.write_all_at(&encode(news), 0).map_err(failed("write", &self.path))?;
        self.written = latest;
        Ok(true)
    }
}

/// Whether systemd has mounted a folder of the service's own over `host`.
fn is_private(host: &Path, mounts: &str) -> bool {
    let roots_and_points = mounts.lines().map(|it| (it.split(' ').nth(3), it.split(' ').nth(4)));
    let top = roots_and_points.rev().find(|it| it.1.is_some_and(|point| host == Path::new(point)));
    top.and_then(|it| it.0).is_some_and(|root| root.contains("/systemd-private-"))
}

/// Programs that clean temporary folders leave a locked file alone.
fn open_held(path: &Path) -> Result<Arc<File>, Error> {
    open_own(path).inspect(|file| _ = file.try_lock_shared()).map(Arc::new)
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().expect("nothing panics under this lock")
}

/// Deletes the counterfoil of a stopped node's disk, as if its `host` had been replaced.
pub fn forget_counterfoil(folder: &Path, host: &Path) -> Result<(), Error> {
    delete(&host.join(name_for(PREFIX, folder)?))
}

/// Starts a thread that does `work` after each wake, or a wait of `at_most`, with a `pause` in between. It ends after the last.
fn repeat(
    name: &str,
    (pause, at_most): (Duration, Duration),
    mut work: impl FnMut() + Send + 'static,
) -> std::io::Result<SyncSender<()>> {
    let (wake, wakes) = sync_channel(1);
    thread::Builder::new().name(name.into()).spawn(move || {
        while wakes.recv_timeout(at_most) != Err(RecvTimeoutError::Disconnected) {
            work();
            thread::sleep(pause);
        }
    })?;
    Ok(wake)
}

/// They share one sector, which no crash tears.
const BYTES: usize = 32;

fn encode(Counterfoil { run, synced, has_settled }: Counterfoil) -> Vec<u8> {
    let words = [run, synced.0, has_settled.into()].map(u64::to_le_bytes);
    [words.as_flattened(), &xxh3_64(words.as_flattened()).to_le_bytes()].concat()
}

fn decode(bytes: &[u8; BYTES]) -> Option<Counterfoil> {
    let [run, synced, settled, check] =
        std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
    (xxh3_64(&bytes[..BYTES - 8]) == check).then_some(Counterfoil {
        run,
        synced: Lsn(synced),
        has_settled: settled != 0,
    })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;
    use crate::folder::{self, Options, forget_seal, seal};
    use crate::{Batch, LastSeal, Seal};

    /// A volume, and the disks of two hosts.
    struct Site(tempfile::TempDir);

    impl Site {
        fn new() -> Self {
            let site = Self(tempfile::tempdir().unwrap());
            ["one", "other"].iter().for_each(|it| fs::create_dir(site.path(it)).unwrap());
            site
        }

        fn path(&self, name: &str) -> PathBuf {
            self.0.path().join(name)
        }

        /// An open log renames the segments that it makes ahead, which fails a copy that has just listed them.
        fn copy(&self, from: &str, to: &str) {
            let (from, to) = (self.path(from), self.path(to));
            assert!((0..100).any(|_| {
                fs::remove_dir_all(&to).ok();
                Command::new("cp").arg("-r").args([&from, &to]).status().unwrap().success()
            }));
        }

        /// A run that syncs so many batches, and calls `meanwhile` before the last. Its host then reboots.
        fn run(&self, host: &str, batches: u64, meanwhile: impl Fn()) -> LastSeal {
            self.run_with(host, batches, |_| meanwhile())
        }

        fn run_with(&self, host: &str, batches: u64, mut meanwhile: impl FnMut(&Seal)) -> LastSeal {
            let (data, host) = (self.path("data"), self.path(host));
            let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
            let open = || CounterfoilFile::open(&data, &host).unwrap();
            let (seal, found) = seal(&data, &mut disk.log, 0, Some(open())).unwrap().unwrap();
            let (before, mut last) = (open().found, disk.recovered.last);
            for left in (0..batches).rev() {
                if left == 0 {
                    meanwhile(&seal);
                }
                let mut batch = Batch::after(last);
                batch.push(|out| out.push(1));
                last = disk.log.append(batch).unwrap();
            }
            let is_written = |it: Counterfoil| it.synced == last && Some(it) != before;
            while batches > 0 && !open().found.is_some_and(is_written) {
                thread::sleep(WRITE_EVERY);
            }
            forget_seal(&data).unwrap();
            found
        }
    }

    #[test]
    fn a_volume_that_lacks_one_batch_is_behind_after_a_reboot_until_a_run_has_logged_that() {
        let site = Site::new();
        site.run("one", 3, || site.copy("data", "snapshot"));
        site.copy("snapshot", "data");
        for batches in [0, 0, 1] {
            assert_eq!(site.run("one", batches, || ()), LastSeal::Behind);
        }
        assert_eq!(site.run("one", 1, || ()), LastSeal::Missing);
    }

    #[test]
    fn so_is_a_longer_log_that_has_missed_the_hosts_last_run() {
        let site = Site::new();
        site.run("one", 1, || ());
        site.copy("data", "early");
        site.run("other", 9, || ());
        site.copy("data", "abandoned");
        site.copy("early", "data");
        assert_eq!(site.run("one", 1, || ()), LastSeal::Missing);
        site.copy("abandoned", "data");
        assert_eq!(site.run("one", 1, || ()), LastSeal::Behind);
    }

    #[test]
    fn it_stays_so_if_the_start_that_found_it_ends_before_its_first_batch() {
        let site = Site::new();
        let (data, host) = (site.path("data"), site.path("one"));
        site.run("one", 1, || ());
        site.copy("data", "early");
        site.run("other", 9, || ());
        site.copy("data", "abandoned");
        site.copy("early", "data");
        // The host stays up after its last run, so the next is named after that.
        let (path, mut sealed) = (name_for("edgeward-seal-", &data).unwrap(), Vec::new());
        let path = Path::new("/dev/shm").join(path);
        site.run_with("one", 1, |_| sealed = fs::read(&path).unwrap());
        fs::write(&path, sealed).unwrap();
        site.copy("abandoned", "data");
        let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
        seal(&data, &mut disk.log, 0, CounterfoilFile::open(&data, &host).ok()).unwrap().unwrap();
        drop(disk);
        forget_seal(&data).unwrap();
        assert_eq!(site.run("one", 1, || ()), LastSeal::Behind);
    }

    #[test]
    fn a_counterfoil_says_nothing_of_a_sound_volume_wherever_that_has_run() {
        let site = Site::new();
        for (host, batches) in [("one", 2), ("one", 0), ("other", 1), ("one", 1), ("other", 1)] {
            assert_eq!(site.run(host, batches, || ()), LastSeal::Missing);
        }
    }

    #[test]
    fn nor_after_many_runs_that_kept_none() {
        let site = Site::new();
        let (data, host) = (site.path("data"), site.path("one"));
        let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
        let counterfoil = CounterfoilFile::open(&data, &host).ok();
        seal(&data, &mut disk.log, 0, counterfoil).unwrap().unwrap();
        let mut batch = Batch::after(disk.recovered.last);
        batch.push(|out| out.push(1));
        let last = disk.log.append(batch).unwrap();
        while CounterfoilFile::open(&data, &host).unwrap().found.is_none_or(|it| it.synced < last) {
            thread::sleep(WRITE_EVERY);
        }
        drop(disk);
        for _ in 0..64 {
            let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
            seal(&data, &mut disk.log, 0, None).unwrap().unwrap();
        }
        assert_ne!(site.run("one", 0, || ()), LastSeal::Behind);
    }

    #[test]
    fn a_volume_stays_settled_through_reboots_until_it_runs_elsewhere() {
        let site = Site::new();
        let hosts =
            [("one", false), ("one", true), ("one", true), ("other", false), ("one", false)];
        for (host, has_settled) in hosts {
            site.run_with(host, 1, |seal| {
                assert_eq!(seal.has_settled(), has_settled);
                seal.settle();
            });
            // The power fails again before a first batch.
            site.run(host, 0, || ());
        }
    }

    #[test]
    fn a_start_that_ends_before_its_first_batch_does_not_hide_that_the_volume_was_away() {
        let site = Site::new();
        let (data, host) = (site.path("data"), site.path("one"));
        site.run_with("one", 1, Seal::settle);
        // The host stays up, so the next start there is named after its seal.
        let start = || {
            let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
            let counterfoil = CounterfoilFile::open(&data, &host).ok();
            let sealed = seal(&data, &mut disk.log, 0, counterfoil).unwrap().unwrap();
            (sealed.0.has_settled(), disk)
        };
        let (has_settled, disk) = start();
        assert!(has_settled);
        disk.log.note_unsealed_run().unwrap();
        drop(disk);
        assert_eq!([(); 2].map(|()| start().0), [false; 2]);
        forget_seal(&data).unwrap();
    }

    #[test]
    fn a_run_that_can_keep_no_seal_still_reads_and_writes_its_counterfoil() {
        let site = Site::new();
        let data = site.path("data");
        let run = |batches, meanwhile: &dyn Fn()| {
            drop(folder::open(&data, 1, 0, 1, Options::default()).unwrap());
            let path = Path::new("/dev/shm").join(name_for("edgeward-seal-", &data).unwrap());
            let held = open_own(&path).inspect(|it| it.lock().unwrap()).unwrap();
            let found = site.run_with("one", batches, |seal| {
                assert!(seal.memory_failure().is_some());
                meanwhile();
            });
            drop(held);
            found
        };
        assert_eq!(run(2, &|| site.copy("data", "snapshot")), LastSeal::Missing);
        site.copy("snapshot", "data");
        assert_eq!(run(1, &|| ()), LastSeal::Behind);
    }

    #[test]
    fn a_stale_seal_and_a_start_with_no_batch_make_no_sound_volume_old() {
        let site = Site::new();
        let (data, host) = (site.path("data"), site.path("one"));
        let start = || {
            let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
            let counterfoil = CounterfoilFile::open(&data, &host).ok();
            seal(&data, &mut disk.log, 0, counterfoil).unwrap().unwrap().1
        };
        site.run("one", 1, || ());
        start();
        let path = Path::new("/dev/shm").join(name_for("edgeward-seal-", &data).unwrap());
        let stale = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        (0..8).for_each(|_| _ = site.run("one", 1, || ()));
        fs::write(&path, stale).unwrap();
        assert!([(); 2].map(|()| start()).iter().all(|it| *it != LastSeal::Behind));
        forget_seal(&data).unwrap();
    }

    #[test]
    fn nor_do_many_runs_that_could_not_reach_that_seal() {
        let site = Site::new();
        let (data, host) = (site.path("data"), site.path("one"));
        site.run("one", 1, || ());
        let mut disk = folder::open(&data, 1, 0, 1, Options::default()).unwrap();
        let open = || CounterfoilFile::open(&data, &host).ok();
        let _held = seal(&data, &mut disk.log, 0, open()).unwrap().unwrap();
        let path = Path::new("/dev/shm").join(name_for("edgeward-seal-", &data).unwrap());
        let stale = fs::read(&path).unwrap();
        for _ in 0..64 {
            seal(&data, &mut disk.log, 0, open()).unwrap().unwrap();
        }
        fs::remove_file(&path).and_then(|()| fs::write(&path, stale)).unwrap();
        let (_, found) = seal(&data, &mut disk.log, 0, open()).unwrap().unwrap();
        forget_seal(&data).unwrap();
        assert_ne!(found, LastSeal::Behind);
    }

    #[test]
    fn an_idle_run_writes_that_it_has_settled_and_makes_its_file_again_or_says_why_not() {
        let site = Site::new();
        let (data, host) = (site.path("data"), site.path("one"));
        drop(folder::open(&data, 1, 0, 1, Options::default()).unwrap());
        let path = host.join(name_for(PREFIX, &data).unwrap());
        let noted = Counterfoil { run: 7 << 40, synced: Lsn(9), has_settled: false };
        let until_it_has = |it| {
            while !fs::read(&path).is_ok_and(|bytes| bytes.starts_with(&encode(it))) {
                thread::sleep(WRITE_EVERY);
            }
        };
        let file = CounterfoilFile::open(&data, &host).unwrap();
        file.note(noted);
        until_it_has(noted);
        fs::rename(&host, site.path("gone"))
            .and_then(|()| fs::remove_dir_all(site.path("gone")))
            .unwrap();
        while file.failure().is_none() {
            thread::sleep(WRITE_EVERY);
        }
        fs::create_dir(&host).unwrap();
        until_it_has(noted);
        file.settle();
        until_it_has(Counterfoil { has_settled: true, ..noted });
    }

    #[test]
    fn a_folder_that_ends_with_its_service_is_no_hosts() {
        let of_host = "30 1 8:2 / /var/tmp rw - ext4 /dev/sda2 rw\n";
        let private = "31 30 8:2 /systemd-private-1f-edgeward.service-Ab/tmp /var/tmp rw - ext4 /dev/sda2 rw\n";
        let both = [of_host, private].concat();
        assert!(is_private("/var/tmp/".as_ref(), &both));
        assert!(!is_private("/var/tmp".as_ref(), of_host));
        assert!(!is_private("/var/lib/edgeward-host".as_ref(), &both));
    }

    #[test]
    fn a_damaged_one_says_nothing() {
        let sound = Counterfoil { run: 7 << 40, synced: Lsn(9), has_settled: true };
        let bytes = <[u8; BYTES]>::try_from(encode(sound)).unwrap();
        assert_eq!(decode(&bytes), Some(sound));
        for bit in 0..8 * BYTES {
            let mut bytes = bytes;
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&bytes), None);
        }
    }
}
