//! Nodes on small file systems that really fill up. This needs root, to mount them.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use edgeward_client::Client;
use edgeward_storage::folder;
use tempfile::TempDir;

use crate::clients::shell;
use crate::power_cut::{enter_private_mount_namespace, run};
use crate::support::{BINARY, TestCluster, grid, until};

const FLAGS: &[&str] = &["--min-free-mb", "24", "--checkpoint-mb", "1"];

/// Runs `test` on three nodes that each have a file system of 96 MiB.
fn on_small_disks(test: impl AsyncFnOnce(&TestCluster, &Client, &[PathBuf]) + Send + 'static) {
    // A thread of its own, because the mount namespace belongs to the thread that makes it.
    let thread = std::thread::spawn(|| {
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
        let cluster = TestCluster::create_in(folder, BINARY, grid(1), FLAGS);
        let unmount = |disk| _ = run(Command::new("umount").arg("--lazy").arg(disk));
        let _unmount = scopeguard::guard((), |()| disks.iter().for_each(unmount));
        cluster.start_and_wait();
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

#[test]
fn a_zone_that_has_filled_its_disks_takes_deletes_and_gets_the_room_back() {
    on_small_disks(async |cluster, client, disks| {
        let partition = |number: usize| client.partition("local", format!("p{number}"));
        let mut count = 0;
        // Saves lag behind, so this stops short of the reserve and another program does the rest.
        while count < 48 {
            for key in ["drop/1", "drop/2", "keep"] {
                partition(count).put(key, vec![count as u8; 300_000]).await.unwrap();
            }
            count += 1;
        }
        let saved = |disk: &PathBuf| {
            let files = fs::read_dir(disk.join("data/disk/engine/blobs")).unwrap().flatten();
            files.filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum::<u64>()
        };
        until("the saves", || disks.iter().all(|disk| saved(disk) >= 48 * 900_000));
        until("the zone is low", || {
            for disk in disks {
                let mut other =
                    fs::File::options().create(true).append(true).open(disk.join("other")).unwrap();
                other
                    .write_all(&vec![1; free_bytes(disk).saturating_sub(18 << 20) as usize])
                    .unwrap();
            }
            let said = shell(cluster, "edgeward put local/p0 more 1 --timeout 2s").stderr;
            String::from_utf8_lossy(&said).contains("low on disk space")
        });
        for number in 0..count {
            partition(number).delete("drop/1").await.unwrap();
            partition(number).delete("drop/2").await.unwrap();
        }
        until_all_are_low(cluster, false);
        for number in 0..count {
            let kept = partition(number).get("keep").await.unwrap().item.unwrap();
            assert_eq!(kept.value, vec![number as u8; 300_000]);
        }
        partition(0).put("more", "2").await.unwrap();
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
