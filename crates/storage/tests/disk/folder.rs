//! The life of a real folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use edgeward_storage::folder::{self, Options};
use edgeward_storage::{Disk, Error, FORMAT_VERSION, Job, Label, Lsn, Save, Table};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

use crate::model::{CLUSTER, FRESH, Model, NODE};

pub(crate) const SMALL: Options = Options {
    direct_io: true,
    max_segment_bytes: 64 << 10,
    engine_cache_bytes: 1 << 20,
    engine_buffer_bytes: 32 << 10,
    reserve_bytes: 0,
    read_patience: Duration::from_secs(3600),
};

pub(crate) fn open(path: &Path) -> Result<Disk, Error> {
    folder::open(path, CLUSTER, NODE, FRESH, SMALL)
}

/// A closed folder that has seen some work.
pub(crate) fn busy_folder(seed: u64, steps: usize) -> (TempDir, Model) {
    let (home, mut model) = (TempDir::new().unwrap(), Model::new(seed, 40_000));
    model.work(&mut open(home.path()).unwrap(), steps).unwrap();
    (home, model)
}

/// Leaves a closed disk with nothing from which to mend its engine.
pub(crate) fn lose_parity(path: &Path) {
    fs::remove_dir_all(path.join("disk/parity")).unwrap();
}

/// Every file below a directory, in order.
pub(crate) fn files(path: &Path) -> Vec<PathBuf> {
    let mut entries: Vec<_> = fs::read_dir(path).unwrap().map(|at| at.unwrap().path()).collect();
    entries.sort();
    entries.into_iter().flat_map(|at| if at.is_dir() { files(&at) } else { vec![at] }).collect()
}

/// Makes `to` like `from` as a careful backup tool does: in place, keeping modification times, and
/// leaving alone the files that look unchanged.
pub(crate) fn mirror(from: &Path, to: &Path) {
    let modified = |path: &Path| fs::metadata(path).and_then(|file| file.modified()).ok();
    fs::create_dir_all(to).unwrap();
    for source in files(from) {
        let target = to.join(source.strip_prefix(from).unwrap());
        if modified(&source) != modified(&target)
            || fs::read(&source).ok() != fs::read(&target).ok()
        {
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            fs::copy(&source, &target).unwrap();
            fs::File::open(&target).unwrap().set_modified(modified(&source).unwrap()).unwrap();
        }
    }
    let is_extra = |file: &PathBuf| !from.join(file.strip_prefix(to).unwrap()).exists();
    files(to).into_iter().filter(is_extra).for_each(|file| fs::remove_file(file).unwrap());
}

#[test]
fn a_large_disk_is_read_on_several_threads_and_a_lost_log_is_still_damage() {
    let home = TempDir::new().unwrap();
    let mut value = vec![0; 1 << 20];
    SmallRng::seed_from_u64(1).fill_bytes(&mut value);
    let (value, mut disk) = (Bytes::from(value), open(home.path()).unwrap());
    let changes = (0..20).map(|key| (Table::Rows, vec![key], Some(value.clone()))).collect();
    disk.saver.save(Save { id: 1, changes, covers: Some(Lsn(0)) }).unwrap();
    drop(disk);

    let reader = open(home.path()).unwrap().recovered.reader;
    let jobs = std::thread::available_parallelism().unwrap().get().min(2);
    let begun = AtomicU32::new(0);
    let job = || {
        begun.fetch_add(1, Ordering::Relaxed);
        let give_up = Instant::now() + Duration::from_secs(30);
        while (begun.load(Ordering::Relaxed) as usize) < jobs {
            assert!(Instant::now() < give_up, "the jobs ran in turn");
            std::thread::yield_now();
        }
        assert_eq!(reader.get(Table::Rows, &[19]).unwrap(), Some(value.clone()));
    };
    reader.at_once((0..jobs).map(|_| Box::new(job) as Job).collect());
    drop(reader);

    let is_log = |file: &PathBuf| file.file_name().unwrap().to_str().unwrap().starts_with("log-");
    files(home.path()).into_iter().filter(is_log).for_each(|it| fs::remove_file(it).unwrap());
    assert!(matches!(open(home.path()), Err(Error::Damaged(_))));
}

#[test]
fn a_disk_keeps_its_contents_over_restarts_with_either_kind_of_io() {
    let (home, mut model) = busy_folder(1, 0);
    for round in 0..8 {
        let options = Options { direct_io: round % 2 == 0, ..SMALL };
        let mut disk = folder::open(home.path(), CLUSTER, NODE, round + 1, options).unwrap();
        assert_eq!(disk.recovered.label.incarnation, FRESH);
        model.check(&disk).unwrap();
        model.work(&mut disk, 60).unwrap();
    }
}

#[test]
fn a_folder_founds_only_once() {
    let home = TempDir::new().unwrap();
    let path = &home.path().join("a/b");
    let is_refused = || matches!(folder::found(path, CLUSTER, NODE), Err(Error::Used(_)));
    folder::found(path, CLUSTER, NODE).unwrap();
    assert!(is_refused());
    let label = open(path).unwrap().recovered.label;
    assert_eq!(label, Label { cluster: CLUSTER, node: NODE, incarnation: 0 });
    folder::set_aside(path).unwrap();
    folder::delete_remains(path).unwrap();
    assert!(is_refused());
    assert_eq!(open(path).unwrap().recovered.label.incarnation, FRESH);
}

#[test]
fn a_creation_that_crashed_is_done_again() {
    let (home, _) = busy_folder(1, 10);
    fs::rename(home.path().join("disk"), home.path().join("disk.new")).unwrap();
    assert_eq!(open(home.path()).unwrap().recovered.last, Lsn(0));
}

#[test]
fn a_folder_is_locked_while_any_part_of_its_disk_lives() {
    let (home, _) = busy_folder(1, 0);
    let path = home.path();
    let Disk { log, saver, recovered } = open(path).unwrap();
    drop((log, saver));
    assert!(matches!(open(path), Err(Error::Locked(_))));
    assert!(matches!(folder::inspect(path), Err(Error::Locked(_))));
    assert!(matches!(folder::set_aside(path), Err(Error::Locked(_))));
    assert!(matches!(folder::found(path, CLUSTER, NODE), Err(Error::Locked(_))));
    drop(recovered);
    open(path).unwrap();
}

#[test]
fn a_disk_of_another_node_or_cluster_is_refused() {
    let (home, _) = busy_folder(1, 0);
    let refusal = |cluster, node| {
        folder::open(home.path(), cluster, node, FRESH, SMALL).err().unwrap().to_string()
    };
    assert!(refusal(8, NODE).starts_with("the disk belongs to cluster 7, not 8"));
    assert!(refusal(CLUSTER, 4).starts_with("the disk belongs to node 3, not node 4"));
}

#[test]
fn remains_are_kept_until_they_are_deleted() {
    let (home, mut model) = busy_folder(1, 30);
    let path = home.path();
    let first = folder::set_aside(path).unwrap();
    assert!(matches!(folder::inspect(path), Err(Error::Missing(_))));
    assert_eq!(open(path).unwrap().recovered.last, Lsn(0));
    let second = folder::set_aside(path).unwrap();
    let listed = folder::remains(path).unwrap();
    assert!(listed.iter().map(|remains| &remains.path).eq([&first, &second]));
    assert!(listed[0].bytes > listed[1].bytes);
    fs::rename(first, path.join("disk")).unwrap();
    folder::delete_remains(path).unwrap();
    assert_eq!(folder::remains(path).unwrap(), []);
    model.check(&open(path).unwrap()).unwrap();
}

#[test]
fn inspection_reports_what_was_saved() {
    let (home, _) = busy_folder(1, 0);
    let changes = vec![(Table::Pages, b"id".to_vec(), Some(Bytes::from(vec![1; 5000])))];
    open(home.path()).unwrap().saver.save(Save { id: 1, changes, covers: Some(Lsn(0)) }).unwrap();
    let expected = format!(
        "\
owner       node 3 of cluster 7, incarnation 99
format      {FORMAT_VERSION}
log         131072 bytes, up to record 0
checkpoint  up to record 0
rows        0 entries, 0 bytes
pages       1 entries, 5002 bytes
meta        0 entries, 0 bytes"
    );
    assert_eq!(folder::inspect(home.path()).unwrap().to_string(), expected);
    let space = folder::space(home.path()).unwrap();
    assert!(0 < space.free_bytes && space.free_bytes <= space.total_bytes);
}

#[test]
fn a_reader_sees_every_finished_save_while_the_engine_compacts() {
    const SAVES: u32 = 400;
    const LIFETIME: u32 = 50;
    let (home, _) = busy_folder(1, 0);
    let Disk { mut saver, recovered, .. } = open(home.path()).unwrap();
    let key = |number: u32| number.to_be_bytes().to_vec();
    let page = |number: u32| Bytes::from(key(number).repeat(2000));
    let finished = AtomicU32::new(0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for number in 1..=SAVES {
                let changes = vec![
                    (Table::Rows, vec![], Some(key(number).into())),
                    (Table::Pages, key(number), Some(page(number))),
                    (Table::Pages, key(number.saturating_sub(LIFETIME)), None),
                ];
                saver.save(Save { changes, ..Save::default() }).unwrap();
                finished.store(number, Ordering::SeqCst);
            }
        });
        while !writer.is_finished() {
            let seen = finished.load(Ordering::SeqCst);
            let head = recovered.reader.get(Table::Rows, &[]).unwrap();
            assert!(seen == 0 || head.unwrap() >= key(seen));
            for number in seen.saturating_sub(LIFETIME) + 1..=seen {
                match recovered.reader.get(Table::Pages, &key(number)).unwrap() {
                    Some(found) => assert_eq!(found, page(number)),
                    None => assert!(finished.load(Ordering::SeqCst) + 1 >= number + LIFETIME),
                }
            }
        }
    });
}

#[test]
fn deleted_pages_give_their_space_back() {
    let (home, _) = busy_folder(1, 0);
    let mut disk = open(home.path()).unwrap();
    let mut save = |keys: Vec<u32>, value: Option<Bytes>| {
        let change = |key: u32| (Table::Pages, key.to_be_bytes().to_vec(), value.clone());
        let changes = keys.into_iter().map(change).collect();
        disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
    };
    for round in 0..10 {
        save((round * 100..round * 100 + 100).collect(), Some(vec![7; 10_000].into()));
    }
    // The survivors are scattered, so no file of values dies as a whole.
    save((0..1000).filter(|key| key % 20 != 0).collect(), None);
    let size = |file: &PathBuf| fs::metadata(file).map_or(0, |file| file.len());
    let started = Instant::now();
    while files(home.path()).iter().map(size).sum::<u64>() > 1_500_000 {
        assert!(started.elapsed() < Duration::from_secs(120), "the space never came back");
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(disk);
    assert_eq!(folder::inspect(home.path()).unwrap().pages.entries, 50);
}

/// The bound on the time is a lower one, which no busy machine can break.
#[test]
fn a_flush_keeps_to_the_engines_rate_and_is_counted() {
    let home = TempDir::new().unwrap();
    let mut disk = folder::open(home.path(), CLUSTER, NODE, FRESH, Options::default()).unwrap();
    let page = Bytes::from(vec![7; 16 << 10]);
    let change = |key: u32| (Table::Pages, key.to_be_bytes().to_vec(), Some(page.clone()));
    let (changes, started) = ((0..768).map(change).collect(), Instant::now());
    disk.saver.save(Save { id: 0, changes, covers: Some(Lsn(0)) }).unwrap();
    assert!(started.elapsed() > Duration::from_millis(350), "12 MiB take 375 ms at 32 MiB/s");
    assert!((12 << 20..13 << 20).contains(&disk.saver.written_bytes()));
}
