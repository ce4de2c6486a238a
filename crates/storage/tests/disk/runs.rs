//! The engine's manifest counts runs in one byte, and nothing that stops compaction may overflow it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use edgeward_storage::folder::{self, Options};
use edgeward_storage::{Disk, Error, Lsn, Save, Table};
use lsm_tree::{AbstractTree, Config, KvSeparationOptions, SequenceNumberCounter};
use tempfile::TempDir;

use crate::folder::{SMALL, files, lose_parity};
use crate::model::{CLUSTER, FRESH, NODE};

const MARK: &[u8] = b"the bytes that rot";
const KEY: [u8; 4] = 500u32.to_be_bytes();

fn open(home: &Path) -> Disk {
    let options = Options { engine_buffer_bytes: 1 << 20, ..SMALL };
    folder::open(home, CLUSTER, NODE, FRESH, options).unwrap()
}

fn flush(disk: &mut Disk, round: u32) -> Result<(), Error> {
    let changes = vec![(Table::Pages, KEY.to_vec(), Some(round.to_string().into()))];
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).map(drop)
}

fn check_holds(disk: &Disk, round: u32) {
    assert_eq!(disk.recovered.reader.get(Table::Pages, &KEY), Ok(Some(round.to_string().into())));
}

#[derive(Clone, Copy, PartialEq)]
enum Age {
    Fresh,
    Compacted,
}

/// A disk in one of whose tables a byte has gone bad since it was opened.
fn rotting(home: &Path, age: Age) -> Disk {
    let mut disk = open(home);
    flush(&mut disk, 0).unwrap();
    let change = |key: u32| {
        let value = if key == 300 { MARK.to_vec() } else { vec![7; 100] };
        (Table::Pages, key.to_be_bytes().to_vec(), Some(value.into()))
    };
    let changes = (0..1000).map(change).collect();
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
    if age == Age::Compacted {
        let (done, purged) = std::sync::mpsc::channel();
        disk.saver.purge(done);
        purged.recv().unwrap();
    }
    let find = |file| {
        Some((fs::read(&file).ok()?.windows(MARK.len()).position(|it| it == MARK)? as u64, file))
    };
    let (at, file) = files(&home.join("disk/engine/tables")).into_iter().find_map(find).unwrap();
    fs::File::options().write(true).open(file).unwrap().write_all_at(b"?", at).unwrap();
    disk
}

/// Flushes up to 300 times, and opens the disk again after damage, as a node does.
fn flush_on(home: &Path, mut disk: Disk) -> (Disk, u32, Result<(), Error>) {
    for round in 1..=300 {
        let mut flushed = flush(&mut disk, round);
        if let Err(Error::Damaged(_)) = flushed {
            drop(disk);
            disk = open(home);
            flushed = flush(&mut disk, round);
        }
        if flushed.is_err() {
            return (disk, round - 1, flushed);
        }
    }
    (disk, 300, Ok(()))
}

/// Leaves as many runs as there can be, and returns the last round that was confirmed.
fn pile_up(home: &Path) -> u32 {
    let disk = rotting(home, Age::Fresh);
    lose_parity(home);
    let (_, confirmed, ending) = flush_on(home, disk);
    assert!(matches!(&ending, Err(Error::Io(why)) if why.contains("no more saves")), "{ending:?}");
    confirmed
}

#[test]
fn a_byte_that_rots_while_the_disk_is_open_is_mended_before_runs_pile_up() {
    let home = TempDir::new().unwrap();
    let (disk, confirmed, ending) = flush_on(home.path(), rotting(home.path(), Age::Fresh));
    assert_eq!((ending, disk.saver.check()), (Ok(()), Ok(None)));
    check_holds(&disk, confirmed);
    let mended = disk.recovered.reader.get(Table::Pages, &300u32.to_be_bytes());
    assert_eq!(mended, Ok(Some(MARK.into())));
}

#[test]
fn an_engine_that_can_never_compact_still_opens_however_often_it_is_tried() {
    let home = TempDir::new().unwrap();
    let confirmed = pile_up(home.path());
    for _ in 0..3 {
        let mut disk = open(home.path());
        check_holds(&disk, confirmed);
        assert!(matches!(flush(&mut disk, 0), Err(Error::Io(_))));
    }
}

#[test]
fn a_manifest_that_an_earlier_release_overflowed_gives_way_to_its_copy() {
    let home = TempDir::new().unwrap();
    let confirmed = pile_up(home.path());
    let counter = SequenceNumberCounter::default;
    let config = Config::new(home.path().join("disk/engine"), counter(), counter());
    let tree = config.with_kv_separation(Some(KvSeparationOptions::default())).open().unwrap();
    for key in [[0], [u8::MAX]] {
        tree.insert(key, "unconfirmed", 1 << 40);
    }
    tree.flush_active_memtable(0).unwrap();
    assert_eq!(tree.l0_run_count(), 256);
    drop(tree);
    let disk = open(home.path());
    assert_eq!(disk.recovered.mended, ["the engine's manifest"]);
    check_holds(&disk, confirmed);
}

#[test]
fn an_engine_whose_table_cannot_be_mended_goes_on_saving() {
    let home = TempDir::new().unwrap();
    let mut disk = rotting(home.path(), Age::Compacted);
    lose_parity(home.path());
    let deleted = 900u32.to_be_bytes();
    let changes = vec![(Table::Pages, deleted.to_vec(), None)];
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
    let (disk, confirmed, ending) = flush_on(home.path(), disk);
    assert_eq!(ending, Ok(()));
    check_holds(&disk, confirmed);
    drop(disk);
    let disk = open(home.path());
    check_holds(&disk, confirmed);
    let get = |key: u32| disk.recovered.reader.get(Table::Pages, &key.to_be_bytes());
    assert_eq!([get(900), get(901)], [Ok(None), Ok(Some(vec![7; 100].into()))]);
    assert!(matches!(get(300), Err(Error::Damaged(_))));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "no more saves")]
    fn an_engine_whose_fresh_table_cannot_be_mended_goes_on_saving() {
        let home = TempDir::new().unwrap();
        let disk = rotting(home.path(), Age::Fresh);
        lose_parity(home.path());
        flush_on(home.path(), disk).2.unwrap();
    }
}
