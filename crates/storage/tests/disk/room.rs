//! The engine gives back the room of its garbage, also after a restart and in spite of damage.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_storage::folder::{self, Options};
use edgeward_storage::{Disk, Error, Lsn, Save, Table};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::folder::{SMALL, files, lose_parity, mirror, open};
use crate::model::{CLUSTER, FRESH, NODE, seeds};

const MARK: &[u8] = b"the bytes that rot";

fn save(disk: &mut Disk, keys: impl Iterator<Item = u32>, value: Option<&[u8]>) {
    let value = value.map(Bytes::copy_from_slice);
    let change = |key: u32| (Table::Pages, key.to_be_bytes().to_vec(), value.clone());
    let changes = keys.map(change).collect();
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
}

fn until(what: &str, condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < Duration::from_secs(120), "gave up waiting for: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn value_bytes(home: &Path) -> u64 {
    let size = |file: &PathBuf| fs::metadata(file).map_or(0, |file| file.len());
    files(&home.join("disk/engine/blobs")).iter().map(size).sum()
}

fn rot_mark(home: &Path, folder: &str) {
    for file in files(&home.join("disk/engine").join(folder)) {
        let mut bytes = fs::read(&file).unwrap();
        if let Some(at) = bytes.windows(MARK.len()).position(|window| window == MARK) {
            bytes[at] ^= 1;
            return fs::write(file, bytes).unwrap();
        }
    }
    panic!("the mark is in none of the {folder}");
}

#[test]
fn a_disk_that_is_short_of_room_collects_the_garbage_of_an_earlier_run() {
    let home = TempDir::new().unwrap();
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, Options::default()).unwrap();
    save(&mut disk, 0..300, Some(&[7; 10_000]));
    save(&mut disk, (0..300).step_by(10), None);
    drop(disk);
    let short = Options { reserve_bytes: u64::MAX, ..Options::default() };
    let disk = folder::open(home.path(), CLUSTER, NODE, FRESH, short).unwrap();
    until("the room", || value_bytes(home.path()) < 2_750_000);
    drop(disk);
    assert_eq!(folder::inspect(home.path()).unwrap().pages.entries, 270);
}

#[test]
fn deleting_under_half_of_the_values_gives_their_room_back_with_no_further_save() {
    let home = TempDir::new().unwrap();
    let options = Options { engine_buffer_bytes: 1 << 20, ..Options::default() };
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, options).unwrap();
    for file in 0..3 {
        save(&mut disk, 200 * file..200 * (file + 1), Some(&[7; 10_000]));
    }
    assert!(value_bytes(home.path()) > 6_000_000);
    save(&mut disk, 0..200, None);
    until("the room", || value_bytes(home.path()) < 4_100_000);
    drop(disk);
    assert_eq!(folder::inspect(home.path()).unwrap().pages.entries, 400);
}

#[test]
fn the_names_of_moved_values_are_synced_before_the_manifest_names_them() {
    let home = TempDir::new().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-ff", "-qq", "-y", "-e", "trace=/^(openat|fsync|rename.*)$", "-o"]);
    strace.arg(home.path().join("trace")).arg(std::env::current_exe().unwrap());
    assert!(strace.arg("a_disk_that_is_short_of_room").output().unwrap().status.success());
    let mut writers = 0;
    for thread in files(home.path()) {
        let (mut has_written, mut is_unsynced) = (false, false);
        for call in fs::read_to_string(thread).unwrap().lines() {
            is_unsynced |= call.contains("/blobs/") && call.contains("O_CREAT");
            has_written |= is_unsynced;
            is_unsynced &= !(call.starts_with("fsync") && call.contains("/blobs>"));
            assert!(!(is_unsynced && call.starts_with("rename")), "{call}");
        }
        writers += u32::from(has_written);
    }
    assert!(writers >= 2, "both a flush and a compaction must have written values");
}

#[test]
fn a_rotten_value_stops_no_collection_of_the_values_beside_it() {
    let home = TempDir::new().unwrap();
    let mut disk = open(home.path()).unwrap();
    save(&mut disk, 0..300, Some(&MARK.repeat(500)));
    drop(disk);
    rot_mark(home.path(), "blobs");
    let mut disk = open(home.path()).unwrap();
    let read = |disk: &Disk, key: u32| disk.recovered.reader.get(Table::Pages, &key.to_be_bytes());
    assert!(matches!(read(&disk, 0), Err(Error::Damaged(_))));
    save(&mut disk, (0..300).filter(|key| key % 10 != 1), None);
    until("the room", || value_bytes(home.path()) < 400_000);
    assert_eq!(disk.saver.check(), Ok(None));
    assert_eq!(read(&disk, 1), Ok(Some(MARK.repeat(500).into())));
}

#[test]
fn an_engine_that_cannot_compact_says_so_and_goes_on_saving() {
    let home = TempDir::new().unwrap();
    let roomy = Options { engine_buffer_bytes: 1 << 20, ..SMALL };
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, roomy).unwrap();
    let change = |key: u32| {
        let value = if key == 500 { MARK.to_vec() } else { vec![7; 100] };
        (Table::Pages, key.to_be_bytes().to_vec(), Some(value.into()))
    };
    let changes = (0..1000).map(change).collect();
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
    drop(disk);
    lose_parity(home.path());
    rot_mark(home.path(), "tables");
    let mut disk = open(home.path()).unwrap();
    for _ in 0..40 {
        save(&mut disk, 500..501, Some(&[8; 2000]));
    }
    until("the damage", || disk.saver.check().unwrap().is_some());
    let read = disk.recovered.reader.get(Table::Pages, &500u32.to_be_bytes());
    assert_eq!(read, Ok(Some(vec![8; 2000].into())));
}

#[test]
fn a_row_that_rots_while_the_disk_is_open_is_reported_and_stops_no_save() {
    let home = TempDir::new().unwrap();
    let uncached = Options { engine_cache_bytes: 0, ..SMALL };
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, uncached).unwrap();
    let row = |value: Vec<u8>| Save {
        id: 0,
        changes: vec![(Table::Rows, vec![1], Some(value.into()))],
        covers: Some(Lsn(0)),
    };
    disk.saver.save(row(MARK.repeat(100))).unwrap();
    rot_mark(home.path(), "blobs");
    disk.saver.save(row(vec![2])).unwrap();
    assert!(disk.saver.check().unwrap().is_some());
    assert_eq!(disk.recovered.reader.get(Table::Rows, &[1]), Ok(Some(vec![2].into())));
    drop(disk);
    assert_eq!(folder::inspect(home.path()).unwrap().rows.entries, 1);
}

/// The engine loses a whole block for one bad byte, and a small table could fit in one.
#[test]
fn one_bad_byte_in_a_row_loses_no_row_and_is_reported() {
    for (rows, marks) in [(1u16, 1), (3, 100), (300, 1)] {
        let home = TempDir::new().unwrap();
        let mut disk = open(home.path()).unwrap();
        let value = |key: u16| Bytes::from([&key.to_be_bytes(), &MARK.repeat(marks)[..]].concat());
        let row = |key: u16| (Table::Rows, key.to_be_bytes().to_vec(), Some(value(key)));
        let changes = Vec::from_iter((0..rows).map(row));
        let all = Save { id: 0, changes: changes.clone(), covers: Some(Lsn(0)) };
        disk.saver.save(all.clone()).unwrap();
        drop(disk);
        lose_parity(home.path());
        let mut places = Vec::new();
        for file in files(&home.path().join("disk/engine")) {
            let bytes = fs::read(&file).unwrap();
            let found = bytes.windows(MARK.len()).enumerate().filter(|(_, it)| *it == MARK);
            let name = file.strip_prefix(home.path()).unwrap();
            places.extend(found.map(|(at, _)| (name.to_owned(), at)));
        }
        for (name, at) in places.iter().step_by(places.len() / 6 + 1) {
            let copy = TempDir::new().unwrap();
            mirror(home.path(), copy.path());
            let mut bytes = fs::read(copy.path().join(name)).unwrap();
            bytes[*at] ^= 1;
            fs::write(copy.path().join(name), bytes).unwrap();
            assert!(matches!(folder::inspect(copy.path()), Err(Error::Damaged(_))));
            for is_first in [true, false] {
                let (mut disk, mut found) = (open(copy.path()).unwrap(), Vec::new());
                let mut visit = |key: &[u8], it| found.push((Table::Rows, key.to_vec(), Some(it)));
                disk.recovered.reader.scan(Table::Rows, &[], &mut visit).unwrap();
                assert_eq!(found, changes);
                assert!(!is_first || disk.saver.check().unwrap().is_some());
                disk.saver.save(all.clone()).unwrap();
            }
        }
    }
}

/// Pages are named by their contents, so the same key is saved, deleted and saved again.
#[test]
fn no_page_goes_missing_among_saves_collections_reads_and_restarts() {
    const KEYS: u32 = 200;
    let page = |key: u32| Bytes::from(key.to_be_bytes().repeat(1 + key as usize * 5));
    for seed in seeds(2) {
        let (home, mut random) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(seed));
        let mut live = BTreeSet::new();
        for run in 0..6 {
            let options = Options { reserve_bytes: [0, u64::MAX][run % 2], ..SMALL };
            let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, options).unwrap();
            assert_eq!(disk.recovered.mended, [""; 0]);
            for step in (0..20).rev() {
                for key in 0..KEYS {
                    let found = disk.recovered.reader.get(Table::Pages, &key.to_be_bytes());
                    assert_eq!(found, Ok(live.contains(&key).then(|| page(key))), "seed {seed}");
                }
                let toggle = |_| {
                    let key = random.random_range(0..KEYS);
                    let value = (!live.remove(&key) && live.insert(key)).then(|| page(key));
                    (Table::Pages, key.to_be_bytes().to_vec(), value)
                };
                let changes = (0..[5, 40, 150][step % 3]).map(toggle).collect();
                let covers = (step % 5 == 0).then_some(Lsn(0));
                disk.saver.save(Save { id: 0, changes, covers }).unwrap();
            }
            assert_eq!(disk.saver.check(), Ok(None));
        }
    }
}
