//! Where a real disk's [counterfoil](crate::seal) is kept: a file on the host's own disk, which is named after the node's.
//!
//! **The log never waits for the host's disk.** It leaves its position in memory. One thread writes that, and another syncs it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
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

/// The counterfoil of one disk, for one run.
pub struct CounterfoilFile {
    found: Option<Counterfoil>,
    latest: Arc<Mutex<Option<Counterfoil>>>,
    writer: SyncSender<()>,
}

impl CounterfoilFile {
    /// For the disk in `folder`, in a folder of the `host` that is not put back with it.
    pub fn open(folder: &Path, host: &Path) -> Result<Self, Error> {
        let path = host.join(name_for(PREFIX, folder)?);
        let file = Arc::new(open_own(&path)?);
        let mut bytes = [0; BYTES];
        let found = file.read_exact_at(&mut bytes, 0).ok().and_then(|()| decode(&bytes));

        // What fails is tried again after the next batch. The disk is then only as safe as on another host.
        let (synced, mut unswept) = (file.clone(), Some(PathBuf::from(host)));
        let syncer = repeat("foil-sync", SYNC_EVERY, move || {
            synced.sync_data().ok();
            if let Some(host) = unswept.take() {
                sync_path(&host).ok();
                sweep(&host, PREFIX, ALWAYS_KEPT);
            }
        });
        let latest = Arc::new(Mutex::new(None));
        let (syncer, unwritten) = (syncer.map_err(failed("follow", &path))?, latest.clone());
        let writer = repeat("foil-write", WRITE_EVERY, move || {
            write(&file, &unwritten);
            syncer.try_send(()).ok();
        });
        Ok(Self { found, latest, writer: writer.map_err(failed("follow", &path))? })
    }
}

impl HostDisk for CounterfoilFile {
    fn found(&self) -> Option<Counterfoil> {
        self.found
    }

    fn note(&self, counterfoil: Counterfoil) {
        *self.latest.lock().expect("nothing panics under this lock") = Some(counterfoil);
        self.writer.try_send(()).ok();
    }
}

/// Deletes the counterfoil of a stopped node's disk, as if its `host` had been replaced.
pub fn forget_counterfoil(folder: &Path, host: &Path) -> Result<(), Error> {
    delete(&host.join(name_for(PREFIX, folder)?))
}

/// Starts a thread that does `work` after each wake, with a `pause` in between. It ends after the last.
fn repeat(
    name: &str,
    pause: Duration,
    mut work: impl FnMut() + Send + 'static,
) -> std::io::Result<SyncSender<()>> {
    let (wake, wakes) = sync_channel(1);
    thread::Builder::new().name(name.into()).spawn(move || {
        for () in wakes {
            work();
            thread::sleep(pause);
        }
    })?;
    Ok(wake)
}

fn write(file: &File, latest: &Mutex<Option<Counterfoil>>) {
    let latest = *latest.lock().expect("nothing panics under this lock");
    latest.into_iter().for_each(|it| _ = file.write_all_at(&encode(it), 0));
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

        fn copy(&self, from: &str, to: &str) {
            fs::remove_dir_all(self.path(to)).ok();
            let mut copy = Command::new("cp");
            assert!(
                copy.arg("-r").args([self.path(from), self.path(to)]).status().unwrap().success()
            );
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
        }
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
