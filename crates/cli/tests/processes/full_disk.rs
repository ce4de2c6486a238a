//! Nodes on small file systems that really fill up. This needs root, to mount them.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use edgeward_client::{Client, Transaction};
use edgeward_storage::folder;
use edgeward_topology::NodeId;
use tempfile::TempDir;

use crate::clients::shell;
use crate::power_cut::{enter_private_mount_namespace, run};
use crate::support::{BINARY, TestCluster, grid, until};

const FLAGS: &[&str] = &["--min-free-mb", "24", "--checkpoint-mb", "1"];
/// The window is longer than the disks, as the usual one can be on a disk of some gigabytes.
const LONG_WINDOW: &[&str] = &["--min-free-mb", "24", "--checkpoint-mb", "1024"];
/// A put that takes this long is taken for refused.
const REFUSAL: Duration = Duration::from_secs(3);
const PARTITIONS: u8 = 48;
const VALUE_BYTES: usize = 300_000;
/// What the delete of one key of the large partition takes in a log.
const DELETE_BYTES: f64 = 8.0;

/// Runs `test` on three nodes that each have a file system of 96 MiB.
fn on_small_disks(test: impl AsyncFnOnce(&TestCluster, &Client, &[PathBuf]) + Send + 'static) {
    on_small_disks_with(FLAGS, test);
}

fn on_small_disks_with(
    flags: &'static [&'static str],
    test: impl AsyncFnOnce(&TestCluster, &Client, &[PathBuf]) + Send + 'static,
) {
    // A thread of its own, because the mount namespace belongs to the thread that makes it.
    let thread = std::thread::spawn(move || {
        let folder = TempDir::new().unwrap();
        let disks = ["n0", "n1", "n2"].map(|node| folder.path().join(node));
        let mount = |disk: &PathBuf| {
            fs::create_dir(disk)?;
            run(Command::new("mount")
                .args(["-t", "tmpfs", "-o", "size=96m,nr_inodes=400", "none"])
                .arg(disk))
        };
        if let Err(why) =
            enter_private_mount_namespace().and_then(|()| disks.iter().try_for_each(mount))
        {
            // The harness hides what `eprintln!` prints.
            writeln!(io::stderr(), "SKIPPED a full-disk test: {why:#}").ok();
            return;
        }
        let cluster = TestCluster::create_in(folder, BINARY, grid(1), flags);
        let unmount = |disk| _ = run(Command::new("umount").arg("--lazy").arg(disk));
        let _unmount = scopeguard::guard((), |()| disks.iter().for_each(unmount));
        cluster.start_and_wait();
        cluster.until_settled();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        runtime.unwrap().block_on(async { test(&cluster, &cluster.client().await, &disks).await });
        for node in cluster.nodes() {
            assert_eq!(cluster.metric(*node, "edgeward_disks_set_aside_total").unwrap(), 0.0);
        }
    });
    thread.join().unwrap();
}

fn until_all_are_low(cluster: &TestCluster, is_low: bool) {
    for node in cluster.nodes() {
        cluster.until_metric(*node, "disk_low", |low| (low == 1.0) == is_low);
    }
}

fn free_bytes(disk: &Path) -> u64 {
    folder::space(disk).unwrap().free_bytes
}

fn file_sizes(disk: &Path, folder: &str) -> impl Iterator<Item = u64> {
    let files = fs::read_dir(disk.join("data/disk").join(folder)).unwrap().flatten();
    files.filter_map(|it| it.metadata().ok()).map(|it| it.len())
}

fn saved_bytes(disk: &Path) -> usize {
    file_sizes(disk, "engine/blobs").sum::<u64>() as usize
}

fn log_bytes(disk: &Path) -> u64 {
    file_sizes(disk, "").sum()
}

/// Returns once every disk has saved all the partitions' values.
async fn write_partitions(client: &Client, disks: &[PathBuf]) {
    for number in 0..PARTITIONS {
        let partition = client.partition("local", format!("p{number}"));
        for key in ["drop/1", "drop/2", "keep"] {
            partition.put(key, vec![number; VALUE_BYTES]).await.unwrap();
        }
    }
    until("the saves", || {
        disks.iter().all(|it| saved_bytes(it) >= 3 * usize::from(PARTITIONS) * VALUE_BYTES)
    });
}

/// Has another program take all but this much of the room that is now free.
fn leave_free(disk: &Path, bytes: u64) {
    let other = fs::File::options().create(true).append(true).open(disk.join("other"));
    other.unwrap().write_all(&vec![1; free_bytes(disk).saturating_sub(bytes) as usize]).unwrap();
}

async fn check_deletes_free_the_room(cluster: &TestCluster, client: &Client) {
    let partitions = || (0..PARTITIONS).map(|it| (it, client.partition("local", format!("p{it}"))));
    for (_, partition) in partitions() {
        partition.delete("drop/1").await.unwrap();
        partition.delete("drop/2").await.unwrap();
    }
    until_all_are_low(cluster, false);
    for (number, partition) in partitions() {
        let kept = partition.get("keep").await.unwrap().item.unwrap();
        assert_eq!(kept.value, vec![number; VALUE_BYTES]);
        partition.put("more", "2").await.unwrap();
    }
}

#[test]
fn a_zone_that_has_filled_its_disks_takes_deletes_and_gets_the_room_back() {
    on_small_disks(async |cluster, client, disks| {
        write_partitions(client, disks).await;
        until("the zone is low", || {
            disks.iter().for_each(|disk| leave_free(disk, 18 << 20));
            let said = shell(cluster, "edgeward put local/p0 more 1 --timeout 2s").stderr;
            String::from_utf8_lossy(&said).contains("low on disk space")
        });
        check_deletes_free_the_room(cluster, client).await;
    });
}

#[test]
fn a_node_that_has_stepped_aside_for_want_of_room_comes_back_for_the_deletes() {
    on_small_disks(async |cluster, client, disks| {
        write_partitions(client, disks).await;
        // The node may still be cutting its log, which frees enough to hide the shortage.
        until("the node is low", || {
            leave_free(&disks[2], 11 << 20);
            cluster.metric(NodeId(2), "edgeward_disk_low").is_ok_and(|low| low == 1.0)
        });
        check_deletes_free_the_room(cluster, client).await;
    });
}

#[test]
fn a_zone_that_is_filled_faster_than_it_saves_keeps_the_room_to_cut_its_logs() {
    on_small_disks_with(LONG_WINDOW, async |cluster, client, disks| {
        let partition = |number: usize| client.partition("local", format!("p{number}"));
        let put = |number| {
            let (partition, value) = (partition(number), vec![7; VALUE_BYTES]);
            tokio::time::timeout(REFUSAL, async move { partition.put("key", value).await })
        };
        let mut written = 0;
        while matches!(put(written).await, Ok(Ok(_))) {
            written += 1;
        }
        // A node that has room may keep spare segments.
        let is_cut = |disk: &PathBuf| log_bytes(disk) < 40 << 20 || free_bytes(disk) >= 30 << 20;
        until("the logs are cut", || disks.iter().all(is_cut));
        for number in 0..written {
            until("a delete", || {
                shell(cluster, &format!("edgeward del local/p{number} key")).status.success()
            });
        }
        until_all_are_low(cluster, false);
    });
}

fn keys_of(batch: usize) -> impl Iterator<Item = String> {
    (0..100).map(move |it| format!("{batch:03}/{it:02}"))
}

/// Makes the file system as large as it takes to have this much free.
fn resize(disk: &Path, free_bytes: u64) {
    let space = folder::space(disk).unwrap();
    let options = format!("remount,size={}", space.total_bytes - space.free_bytes + free_bytes);
    run(Command::new("mount").args(["-o", &options]).arg(disk)).unwrap();
}

/// Leaves a node this much room, and no spare log to give back.
fn squeeze(disk: &Path, free_bytes: u64) {
    until("the log is cut", || {
        let is_cut = log_bytes(disk) < 7 << 20;
        resize(disk, free_bytes);
        is_cut
    });
}

/// Writes 400 kB in each batch, in values that share their pages. The disks are made roomy for that,
/// since a node that stepped aside meanwhile would need a snapshot.
async fn write_large_partition(client: &Client, disks: &[PathBuf], batches: usize) {
    disks.iter().for_each(|disk| resize(disk, 512 << 20));
    for batch in 0..batches {
        let puts = keys_of(batch).fold(Transaction::new(), |all, key| all.put(key, vec![7; 4000]));
        client.partition("local", "large").transact(puts).await.unwrap();
    }
    until("the saves", || disks.iter().all(|it| saved_bytes(it) >= batches * 400_000));
}

/// That takes little log, and changes every page.
async fn delete_every_second_key(client: &Client, batches: usize) {
    for first in (0..batches).step_by(5) {
        let half = (first..first + 5).flat_map(keys_of).step_by(2);
        let deletes = half.fold(Transaction::new(), Transaction::delete);
        client.partition("local", "large").transact(deletes).await.unwrap();
    }
}

#[test]
fn deletes_that_rewrite_more_of_one_partition_than_fits_free_the_room() {
    on_small_disks_with(LONG_WINDOW, async |cluster, client, disks| {
        write_large_partition(client, disks, 120).await;
        let largest_file = disks.iter().flat_map(|it| file_sizes(it, "engine/blobs")).max();
        assert!(largest_file.unwrap() < 3 << 20, "moving its live values must take little room");
        disks.iter().for_each(|disk| squeeze(disk, 18 << 20));
        until("the zone is low", || {
            disks.iter().for_each(|disk| leave_free(disk, 18 << 20));
            let said = shell(cluster, "edgeward put local/p0 more 1 --timeout 2s").stderr;
            String::from_utf8_lossy(&said).contains("low on disk space")
        });
        let logged = |node: &NodeId| cluster.metric(*node, "edgeward_log_bytes_total").unwrap();
        let logged_before = Vec::from_iter(cluster.nodes().iter().map(logged));
        delete_every_second_key(client, 120).await;
        // A node that has missed them is the known issue below.
        for (node, before) in cluster.nodes().iter().zip(logged_before) {
            until("the deletes are logged", || logged(node) - before >= 6000.0 * DELETE_BYTES);
        }
        // A replay must fit too.
        cluster.kill_all().unwrap();
        cluster.start_and_wait();
        until_all_are_low(cluster, false);
        let partition = client.partition("local", "large");
        assert_eq!(partition.get("119/99").await.unwrap().item.unwrap().value, vec![7; 4000]);
        assert_eq!(partition.count("").await.unwrap().count, 120 * 50);
    });
}

#[test]
fn a_zone_whose_disks_run_out_of_blocks_or_inodes_keeps_them_and_comes_back() {
    on_small_disks(async |cluster, client, disks| {
        let partition = client.partition("local", "mara");
        for (round, piece_bytes) in [0, 1 << 20].into_iter().enumerate() {
            partition.put("gold", vec![round as u8; 900_000]).await.unwrap();
            for other in disks.iter().map(|disk| disk.join("other")) {
                fs::create_dir(&other).unwrap();
                let write =
                    |name: &u32| fs::write(other.join(name.to_string()), vec![1; piece_bytes]);
                assert!((0..1000).any(|name| write(&name).is_err()));
            }
            until_all_are_low(cluster, true);
            // It lets the nodes try to save. Whether they did changes nothing that is checked.
            tokio::time::sleep(Duration::from_secs(2)).await;
            disks.iter().for_each(|disk| fs::remove_dir_all(disk.join("other")).unwrap());
            until_all_are_low(cluster, false);
            let gold = partition.get("gold").await.unwrap().item.unwrap();
            assert_eq!(gold.value, vec![round as u8; 900_000]);
        }
    });
}

/// Each of these fails once its bug is fixed.
mod known_issues {
    use super::*;

    /// The others have forgotten the deletes, and their snapshot does not fit beside the old state.
    #[test]
    fn a_low_node_that_has_missed_deletes_all_over_a_large_partition_stays_low() {
        on_small_disks_with(LONG_WINDOW, async |cluster, client, disks| {
            write_large_partition(client, disks, 80).await;
            squeeze(&disks[2], 14 << 20);
            cluster.until_settled();
            cluster.kill(NodeId(2)).unwrap();
            leave_free(&disks[2], 14 << 20);
            delete_every_second_key(client, 80).await;
            cluster.kill_all().unwrap();
            cluster.start_all().unwrap();
            let count = client.partition("local", "large").count("").await.unwrap().count;
            assert_eq!(count, 80 * 50);
            tokio::time::sleep(Duration::from_secs(15)).await;
            assert!(
                saved_bytes(&disks[2]) > 60 * 400_000,
                "it has freed the room: the bug is fixed"
            );
        });
    }
}

#[test]
fn a_whole_restore_does_not_begin_where_it_cannot_fit_beside_the_old_edition() {
    on_small_disks(async |cluster, client, _| {
        for number in 0..160 {
            let partition = client.partition("local", format!("p{number}"));
            partition.put("map", vec![number; VALUE_BYTES]).await.unwrap();
        }
        cluster.run("backup create local --to backups");
        let restore = "edgeward restore $OUT/backups/* --overwrite --delete-others";
        let said = crate::clients::run(cluster, 1, restore);
        assert!(said.contains("zone z0 needs 172 MiB"), "{said}");
    });
}
