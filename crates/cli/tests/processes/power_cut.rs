//! Every node loses power at once under load, and every acknowledged write survives.
//!
//! Each node has an ext4 file system on a loop device. A power cut shuts that down without flushing
//! it, which discards the page cache and the uncommitted journal, as xfstests does. This needs root.
//! It can miss a missing directory sync, because any later sync on ext4 commits all names. The test in
//! [`crate::sync_order`] sees that, and needs no privilege.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;

use crate::load::Load;
use crate::support::{BINARY, TestCluster, grid, until};

/// The images are sparse. A node steps aside on a small disk.
const IMAGE_BYTES: u64 = 8 << 30;
/// ext4 commits nothing on a timer, and does not flush for a program that forgets to.
const MOUNT_OPTIONS: &str = "loop,commit=3600,noauto_da_alloc,noinit_itable";

#[test]
fn cutting_the_power_of_every_node_at_once_loses_nothing() {
    on_loop_disks(check_power_cuts);
}

#[test]
fn a_majority_of_the_devices_is_flushed_before_a_write_is_acknowledged() {
    on_running_cluster(async |cluster, disks| {
        let partition = cluster.client().await.partition("local", "flushed");
        for number in 0..200 {
            let before = Vec::from_iter(disks.iter().map(LoopDisk::flushes));
            partition.put("key", "value").await.unwrap();
            let flushed =
                disks.iter().zip(before).filter(|(disk, before)| disk.flushes() > *before);
            assert!(flushed.count() >= 2, "write {number}");
        }
    });
}

#[test]
fn nodes_whose_disks_are_frozen_go_on_running_and_acknowledge_no_write() {
    on_running_cluster(async |cluster, disks| {
        let partition = cluster.client().await.partition("local", "frozen");
        partition.put("key", "before").await.unwrap();
        let freeze = |how| {
            for disk in disks {
                run(Command::new("fsfreeze").arg(how).arg(&disk.mount_point)).unwrap();
            }
        };
        let thaw = scopeguard::guard("--unfreeze", freeze);
        freeze("--freeze");
        let writer = partition.clone();
        let write = tokio::spawn(async move { while writer.put("key", "after").await.is_err() {} });
        // Only a node that still takes turns can find that out.
        for node in cluster.nodes() {
            cluster.until_metric(*node, "disk_stalled", |it| it == 1.0);
        }
        assert!(!write.is_finished());
        drop(thaw);
        write.await.unwrap();
    });
}

fn on_running_cluster(check: impl AsyncFnOnce(&TestCluster, &[LoopDisk]) + Send + 'static) {
    on_loop_disks(|folder, disks| {
        let cluster = TestCluster::create_in(folder, BINARY, grid(1), &[]);
        let _unmount = scopeguard::guard((), |()| disks.iter().for_each(LoopDisk::detach));
        cluster.start_and_wait();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        runtime.unwrap().block_on(check(&cluster, disks));
    });
}

fn on_loop_disks(check: impl FnOnce(TempDir, &[LoopDisk]) + Send + 'static) {
    // A thread of its own, because the mount namespace belongs to the thread that makes it.
    std::thread::spawn(|| {
        let (images, folder) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        match mount_node_folders(images.path(), folder.path()) {
            Ok(disks) => check(folder, &disks),
            // The harness hides what `eprintln!` prints.
            Err(why) => _ = writeln!(io::stderr(), "SKIPPED the power-cut test: {why:#}"),
        }
    })
    .join()
    .unwrap();
}

fn check_power_cuts(folder: TempDir, disks: &[LoopDisk]) {
    let cluster = TestCluster::create_in(folder, BINARY, grid(1), &["--checkpoint-mb", "1"]);
    let _unmount = scopeguard::guard((), |()| disks.iter().for_each(LoopDisk::detach));
    // The first cut comes right after `edgeward init`.
    disks.iter().for_each(LoopDisk::cut_power);
    cluster.start_and_wait();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let load = Load::start(&cluster.client().await, "local");
        // The longer rounds write enough for checkpoints, and for segments to be reused.
        for writes in [5, 100, 5, 200] {
            load.advance(writes);
            // A killed process syncs nothing more, so the disks are as they were at that moment.
            cluster.kill_all().unwrap();
            disks.iter().for_each(LoopDisk::cut_power);
            cluster.start_and_wait();
            for node in cluster.nodes() {
                let set_aside = cluster.metric(*node, "edgeward_disks_set_aside_total").unwrap();
                assert_eq!(set_aside, 0.0, "a power cut is no reason to distrust a disk");
            }
        }
        load.advance(5);
        load.finish().await;
    });
}

/// Gives each of the three nodes a file system. It fails where this user may not mount one.
fn mount_node_folders(images: &Path, folder: &Path) -> Result<Vec<LoopDisk>> {
    enter_private_mount_namespace()?;
    let mount = |node: &str| {
        let disk = LoopDisk::create(images.join(node), folder.join(node))?;
        // What a node logged must outlast the cuts, to explain a failure.
        symlink(folder.join(format!("{node}.log")), folder.join(node).join("log"))?;
        File::open(folder.join(node))?.sync_all()?;
        Ok(disk)
    };
    ["n0", "n1", "n2"].into_iter().map(mount).collect()
}

/// Only this thread and what it starts see the mounts that follow. When the last of those ends, even
/// by SIGKILL, the kernel unmounts them and frees their loop devices.
#[allow(unsafe_code, reason = "there is no safe wrapper")]
pub(crate) fn enter_private_mount_namespace() -> Result<()> {
    // SAFETY: the thread goes on sharing its file descriptors with the others.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.context("cannot make a mount namespace")?;
    run(Command::new("mount").args(["--make-rprivate", "/"]))
}

/// An ext4 file system in an image file.
struct LoopDisk {
    image: PathBuf,
    mount_point: PathBuf,
}

impl LoopDisk {
    fn create(image: PathBuf, mount_point: PathBuf) -> Result<Self> {
        File::create(&image)?.set_len(IMAGE_BYTES)?;
        fs::create_dir(&mount_point)?;
        let options = ["-q", "-E", "lazy_itable_init=1,lazy_journal_init=1"];
        run(Command::new("mkfs.ext4").args(options).arg(&image))?;
        let disk = Self { image, mount_point };
        disk.mount()?;
        Ok(disk)
    }

    fn mount(&self) -> Result<()> {
        run(Command::new("mount")
            .args(["-o", MOUNT_OPTIONS])
            .args([&self.image, &self.mount_point]))
    }

    /// How often the device has been told to empty its cache.
    fn flushes(&self) -> u64 {
        let device = fs::metadata(&self.mount_point).unwrap().dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let counts = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).unwrap();
        counts.split_whitespace().nth(15).unwrap().parse().unwrap()
    }

    /// Discards whatever has not been synced, and mounts what is left.
    #[allow(unsafe_code, reason = "there is no safe wrapper")]
    fn cut_power(&self) {
        const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
        const NO_LOG_FLUSH: u32 = 2;
        let root = File::open(&self.mount_point).unwrap();
        // SAFETY: this request reads one `u32`.
        unsafe { ioctl(root, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(NO_LOG_FLUSH)) }.unwrap();
        // A process that another test is starting holds our descriptors until it execs.
        until("the unmount", || run(Command::new("umount").arg(&self.mount_point)).is_ok());
        self.mount().unwrap();
    }

    /// Uncovers the mount point, so that the cluster's folder can be deleted.
    fn detach(&self) {
        run(Command::new("umount").arg("--lazy").arg(&self.mount_point)).ok();
    }
}

pub(crate) fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
