//! One bad sector, in any file of a disk, costs at most the pages in it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use edgeward_storage::folder::{self, Options};
use edgeward_storage::simulated::Drive;
use edgeward_storage::{Disk, Error, Lsn, Save, Table};
use rand::Rng;
use tempfile::TempDir;

use crate::folder::{SMALL, busy_folder, files, open};
use crate::model::{CLUSTER, FRESH, Model, NODE, seeds};

/// Flips a bit, or fills a sector or two blocks with zeros or noise.
fn harm(file: &Path, at: usize, random: &mut impl Rng) {
    let bytes = fs::read(file).unwrap();
    let (unit, size) = [(1, 1), (1, 1), (512, 512), (4096, 8192)][random.random_range(0..4)];
    let start = at / unit * unit;
    let mut wrong = bytes[start..bytes.len().min(start + size)].to_vec();
    match (size, random.random()) {
        (1, _) => wrong[0] ^= 1 << random.random_range(0..8),
        (_, true) => wrong.fill(0),
        (_, false) => random.fill(&mut wrong[..]),
    }
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&wrong, start as u64).unwrap();
}

/// Such as `label`, `log`, or `engine/tables`.
fn kind_of(file: &Path, disk: &Path) -> String {
    let name = file.strip_prefix(disk).unwrap().to_str().unwrap();
    let kinds = ["log", "engine/tables", "engine/blobs", "engine/v", "parity/manifest", "parity"];
    kinds.into_iter().find(|kind| name.starts_with(kind)).unwrap_or(name).to_owned()
}

fn check_opens_unharmed(home: &Path) -> Disk {
    let disk = open(home).expect("one bad sector cost the disk");
    assert_eq!(disk.saver.check(), Ok(None));
    disk
}

/// The same disk takes all the harm in turn, so each start must also have restored the redundancy.
#[test]
fn a_bad_sector_in_any_file_costs_at_most_its_pages() {
    let (mut kinds, mut mended) = (BTreeSet::new(), 0);
    for seed in seeds(3) {
        let (home, mut model) = busy_folder(seed, 60);
        let folder = home.path().join("disk");
        for victim in files(&folder) {
            for share in [0.0, 0.3, 0.6, 0.9, 0.99, 1.0] {
                // A compaction may have taken it.
                let Ok(sound) = fs::read(&victim) else { break };
                let (kind, at) = (kind_of(&victim, &folder), (sound.len() - 1) as f64 * share);
                println!("seed {seed}: {victim:?} at {at}");
                harm(&victim, at as usize, &mut model.random);
                let disk = check_opens_unharmed(home.path());
                mended += disk.recovered.mended.len();
                for table in [Table::Rows, Table::Meta] {
                    disk.recovered.reader.scan(table, &[], &mut |_, _| {}).unwrap();
                }
                assert!(model.check(&disk).is_ok() || kind == "engine/blobs");
                drop(disk);
                if kind == "engine/blobs" && victim.exists() {
                    fs::write(&victim, sound).unwrap();
                }
                kinds.insert(kind);
            }
        }
        folder::inspect(home.path()).unwrap();
        model.check(&open(home.path()).unwrap()).unwrap();
    }
    assert_eq!(kinds.len(), 9, "{kinds:?}");
    assert!(mended > 100, "the harm must really need mending");
}

fn save(disk: &mut Disk, table: Table, value: Bytes) {
    let changes = vec![(table, vec![1], Some(value))];
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
}

fn files_of(home: &TempDir, part: &str) -> Vec<PathBuf> {
    files(&home.path().join("disk").join(part))
}

/// Nothing lies between the two copies there, and a start checks only the end of such a file.
#[test]
fn a_sector_that_spoils_both_copies_of_a_large_row_is_mended() {
    let ((home, _), row) = (busy_folder(0, 0), Bytes::from(vec![7; 50_000]));
    save(&mut open(home.path()).unwrap(), Table::Rows, row.clone());
    let file = fs::File::options().write(true).open(&files_of(&home, "engine/blobs")[0]).unwrap();
    file.write_all_at(&[0; 4096], 49_152).unwrap();
    let disk = check_opens_unharmed(home.path());
    assert_eq!(disk.recovered.reader.get(Table::Rows, &[1]), Ok(Some(row)));
}

/// The save cannot read the row that it replaces, and must still take it out of the stamp's sum.
#[test]
fn a_sector_that_spoils_both_copies_of_a_large_row_while_the_disk_is_open_costs_no_row() {
    for is_of_earlier_run in [false, true] {
        let (home, _) = busy_folder(0, 0);
        let uncached = Options { engine_cache_bytes: 0, ..SMALL };
        let open = || folder::open(home.path(), CLUSTER, NODE, FRESH, uncached).unwrap();
        let mut disk = open();
        save(&mut disk, Table::Rows, vec![7; 50_000].into());
        if is_of_earlier_run {
            drop(disk);
            disk = open();
        }
        let values = &files_of(&home, "engine/blobs")[0];
        let file = fs::File::options().write(true).open(values).unwrap();
        file.write_all_at(&[0; 4096], 49_152).unwrap();
        save(&mut disk, Table::Rows, "new".into());
        assert!(disk.saver.check().unwrap().is_some());
        drop(disk);
        let reader = check_opens_unharmed(home.path()).recovered.reader;
        assert_eq!(reader.get(Table::Rows, &[1]), Ok(Some("new".into())));
    }
}

#[test]
fn a_file_of_values_that_is_lost_or_cut_short_costs_only_its_pages() {
    for kept_bytes in [None, Some(0), Some(100_000)] {
        let (home, _) = busy_folder(0, 0);
        let mut disk = open(home.path()).unwrap();
        save(&mut disk, Table::Pages, vec![7; 200_000].into());
        save(&mut disk, Table::Rows, "row".into());
        drop(disk);
        let file = &files_of(&home, "engine/blobs")[0];
        match kept_bytes {
            None => fs::remove_file(file).unwrap(),
            Some(size) => fs::write(file, &fs::read(file).unwrap()[..size]).unwrap(),
        }
        let reader = check_opens_unharmed(home.path()).recovered.reader;
        assert_eq!(reader.get(Table::Rows, &[1]), Ok(Some("row".into())));
        assert!(matches!(reader.get(Table::Pages, &[1]), Err(Error::Damaged(_))));
    }
}

#[test]
fn a_value_that_was_found_wrong_is_mended_by_the_next_start() {
    let ((home, _), page) = (busy_folder(0, 0), Bytes::from(vec![7; 200_000]));
    save(&mut open(home.path()).unwrap(), Table::Pages, page.clone());
    let file = fs::File::options().write(true).open(&files_of(&home, "engine/blobs")[0]).unwrap();
    file.write_all_at(&[0; 512], 51_200).unwrap();
    let read = || open(home.path()).unwrap().recovered.reader.get(Table::Pages, &[1]);
    assert!(matches!(read(), Err(Error::Damaged(_))));
    assert_eq!(read(), Ok(Some(page)));
    assert!(!home.path().join("disk/parity/suspect").exists());
}

#[test]
fn a_small_file_that_is_missing_is_made_again() {
    let (home, mut model) = busy_folder(1, 30);
    for name in ["label", "label.copy", "parity/manifest", "engine/current"] {
        fs::remove_file(home.path().join("disk").join(name)).unwrap();
        model.check(&check_opens_unharmed(home.path())).unwrap();
    }
}

/// Nothing else could tell: the log has not been written since.
#[test]
fn the_copy_of_the_manifest_never_takes_back_a_checkpoint() {
    let (home, _) = busy_folder(0, 0);
    let [copy, pointer] =
        ["disk/parity/manifest", "disk/engine/current"].map(|it| home.path().join(it));
    let old_copy = fs::read(&copy).unwrap();
    save(&mut open(home.path()).unwrap(), Table::Rows, "new".into());
    let row = || open(home.path())?.recovered.reader.get(Table::Rows, &[1]);
    fs::write(&pointer, "rot").unwrap();
    assert_eq!(row(), Ok(Some("new".into())));
    // As after a crash before the copy was made, and a start that had no room to make it.
    fs::write(&copy, old_copy).unwrap();
    std::os::unix::fs::symlink("/dev/full", home.path().join("disk/parity/draft")).unwrap();
    assert_eq!(row(), Ok(Some("new".into())));
    fs::write(&pointer, "rot").unwrap();
    assert!(matches!(row(), Err(Error::Damaged(_))));
}

#[test]
fn a_table_is_mended_on_a_full_disk() {
    let (home, _) = busy_folder(0, 0);
    save(&mut open(home.path()).unwrap(), Table::Rows, "row".into());
    let table = files_of(&home, "engine/tables").pop().unwrap();
    fs::write(&table, vec![0; fs::read(&table).unwrap().len()]).unwrap();
    std::os::unix::fs::symlink("/dev/full", home.path().join("disk/parity/draft")).unwrap();
    let disk = check_opens_unharmed(home.path());
    assert_eq!(disk.recovered.reader.get(Table::Rows, &[1]), Ok(Some("row".into())));
}

/// Only an open engine can delete what an unfinished compaction has filled the disk with.
#[test]
fn the_manifest_is_mended_on_a_full_disk() {
    let (home, mut model) = busy_folder(1, 30);
    fs::write(home.path().join("disk/engine/current"), "rot").unwrap();
    std::os::unix::fs::symlink("/dev/full", home.path().join("disk/parity/draft")).unwrap();
    model.check(&check_opens_unharmed(home.path())).unwrap();
}

/// A batch that a crash left in one copy is confirmed by the next start, and must then outlast a bad byte too.
#[test]
fn a_bad_byte_in_the_log_after_any_crash_costs_nothing() {
    for seed in seeds(300) {
        println!("seed {seed}");
        let (drive, mut model) = (Drive::new(seed), Model::new(seed, 6000));
        drive.found(CLUSTER, NODE).unwrap();
        for _ in 0..20 {
            drive.rot_log();
            let mut disk = drive.open(CLUSTER, NODE, FRESH).expect("one bad byte cost the disk");
            model.check(&disk).unwrap();
            drive.crash_after(model.random.random_range(0..12));
            model.work(&mut disk, 1000).unwrap_err();
            drive.lose_power();
            let left = drive.open(CLUSTER, NODE, FRESH).unwrap();
            model.check(&left).unwrap();
        }
    }
}
