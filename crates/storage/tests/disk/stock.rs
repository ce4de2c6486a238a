//! A growing log keeps blank segments in stock, and nothing depends on them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use edgeward_storage::folder::{self, Options};
use edgeward_storage::{Batch, Disk, Lsn};
use tempfile::TempDir;

use crate::folder::{SMALL, open};
use crate::model::{CLUSTER, FRESH, NODE};
use crate::room::until;

/// Enough for a log of about 70 segments, whose stock is the largest.
const RECORDS: u64 = 80;
const FULL_STOCK: usize = 16;

fn record(lsn: u64) -> Vec<u8> {
    vec![lsn as u8; 26_000]
}

fn append(disk: &mut Disk, after: u64) {
    for last in after..after + RECORDS {
        let mut batch = Batch::after(Lsn(last));
        batch.push(|out| out.extend(record(last + 1)));
        disk.log.append(batch).unwrap();
    }
}

fn named(home: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(home.join("disk")).unwrap().map(Result::unwrap);
    let entries = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    entries.map(|it| it.path()).collect()
}

fn stocked(home: &Path) -> Disk {
    let mut disk = open(home).unwrap();
    append(&mut disk, 0);
    until("the stock", || named(home, "blank-").len() == FULL_STOCK);
    disk
}

#[test]
fn a_growing_log_takes_its_segments_from_the_stock_and_reads_them_back() {
    let home = TempDir::new().unwrap();
    let mut disk = stocked(home.path());
    let inodes = |prefix| {
        let files = named(home.path(), prefix).into_iter().filter_map(|it| fs::metadata(it).ok());
        Vec::from_iter(files.map(|it| it.ino()))
    };
    let blanks = inodes("blank-");
    append(&mut disk, RECORDS);
    assert!(inodes("log-").iter().any(|it| blanks.contains(it)));
    drop(disk);
    assert!(named(home.path(), "blank-").is_empty());

    // As a crash would leave it.
    fs::write(home.path().join("disk/blank-7"), [1; 5000]).unwrap();
    let disk = open(home.path()).unwrap();
    assert!(named(home.path(), "blank-").is_empty() && disk.recovered.mended.is_empty());
    let found = Vec::from_iter(disk.recovered.records.read().map(|it| it.unwrap().1));
    assert!(found == Vec::from_iter((1..=2 * RECORDS).map(record)));
}

#[test]
fn a_disk_that_runs_short_of_room_deletes_its_stock() {
    let home = TempDir::new().unwrap();
    let mut disk = stocked(home.path());
    disk.log.drop_spares();
    until("the room", || named(home.path(), "blank-").is_empty());
}

#[test]
fn a_disk_that_is_near_its_reserve_makes_no_stock() {
    let home = TempDir::new().unwrap();
    let options = Options { reserve_bytes: u64::MAX, ..SMALL };
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, options).unwrap();
    for round in 0..3 {
        append(&mut disk, round * RECORDS);
        assert!(named(home.path(), "blank-").is_empty());
    }
}
