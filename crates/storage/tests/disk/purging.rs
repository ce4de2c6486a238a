//! A purge takes dead bytes out of the files, and nothing else.

use std::fs;
use std::path::Path;
use std::sync::mpsc;

use bytes::Bytes;
use edgeward_storage::folder::{self, Options};
use edgeward_storage::{Batch, Disk, Lsn, Save, Table};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::folder::{SMALL, files, open};
use crate::model::{CLUSTER, FRESH, Model, NODE, seeds};

fn noise(seed: u32, size: usize) -> Bytes {
    SmallRng::seed_from_u64(seed.into()).random_iter().take(size).collect()
}

/// The names of the files that have some of the value with this seed.
fn holders(home: &Path, seed: u32) -> Vec<String> {
    let value = noise(seed, 64);
    let has_it = |it: Vec<u8>| it.windows(16).any(|it| it == &value[..16] || it == &value[48..]);
    let holders = files(home).into_iter().filter(|it| fs::read(it).is_ok_and(has_it));
    holders.map(|it| it.display().to_string()).collect()
}

/// Logs and saves each value, or its deletion. Every other one is kept apart from its key.
fn write(disk: &mut Disk, last: &mut Lsn, keys: std::ops::Range<u32>, is_put: bool) {
    let (mut batch, mut changes) = (Batch::after(*last), Vec::new());
    for key in keys {
        let value = is_put.then(|| noise(key, [100, 5000][key as usize % 2]));
        batch.push(|out| out.extend(value.iter().flatten()));
        changes.push((Table::Pages, key.to_be_bytes().to_vec(), value));
    }
    *last = disk.log.append(batch).unwrap();
    let checkpoint = disk.saver.save(Save { id: 0, changes, covers: Some(*last) }).unwrap();
    disk.log.cut(checkpoint.unwrap()).unwrap();
}

#[test]
fn no_file_keeps_a_deleted_value_after_a_purge_however_little_else_is_dead() {
    let (home, mut last) = (TempDir::new().unwrap(), Lsn(0));
    let options = Options { engine_buffer_bytes: 16 << 20, ..SMALL };
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, options).unwrap();
    (0..4).for_each(|it| write(&mut disk, &mut last, 50 * it..50 * (it + 1), true));
    write(&mut disk, &mut last, 170..172, false);
    for part in ["log-", "tables", "blobs"] {
        let all = [170, 171].map(|it| holders(home.path(), it)).concat();
        assert!(all.iter().any(|it| it.contains(part)), "{part}: {all:?}");
    }
    let (done, ends) = mpsc::channel();
    disk.saver.purge(done.clone());
    disk.log.purge(done);
    while disk.log.is_purging() {
        disk.log.advance_purge().unwrap();
    }
    assert_eq!(ends.iter().count(), 2);
    assert_eq!([170, 171].map(|it| holders(home.path(), it)).concat(), [""; 0]);
    drop(disk);
    let disk = open(home.path()).unwrap();
    for key in (0..200).filter(|it| !(170..172).contains(it)) {
        let value = disk.recovered.reader.get(Table::Pages, &u32::to_be_bytes(key)).unwrap();
        assert_eq!(value, Some(noise(key, [100, 5000][key as usize % 2])));
    }
    assert_eq!(disk.recovered.last, last);
}

#[test]
fn a_disk_that_is_closed_amid_purges_has_all_that_it_confirmed() {
    for seed in seeds(3) {
        let (home, mut model) = (TempDir::new().unwrap(), Model::new(seed, 40_000));
        for _ in 0..4 {
            let mut disk = open(home.path()).unwrap();
            model.check(&disk).unwrap();
            model.work_and_purge(&mut disk, 40).unwrap();
        }
        model.check(&open(home.path()).unwrap()).unwrap();
    }
}
