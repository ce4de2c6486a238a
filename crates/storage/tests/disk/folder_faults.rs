//! Real files that rot, vanish or come from elsewhere, and a real process that is killed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use bytes::Bytes;
use edgeward_storage::{Batch, Disk, Error, Lsn, Save, Table, folder};
use rand::Rng;
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::folder::{busy_folder, files, lose_parity, mirror, open};
use crate::model::seeds;

fn copy_of(path: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    mirror(path, copy.path());
    copy
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn corrupt(path: &Path, random: &mut impl Rng) {
    let size = fs::metadata(path).unwrap().len() as usize;
    // The engine's files keep their structure at the end.
    let from = if random.random() { 0 } else { size.saturating_sub(1500) };
    let at = random.random_range(from..size);
    let sector = at / 512 * 512..size.min(at / 512 * 512 + 512);
    match random.random_range(0..8) {
        0 => fs::remove_file(path).unwrap(),
        1 => edit(path, |bytes| bytes.truncate(at)),
        2 => edit(path, |bytes| bytes[sector].fill(0)),
        3 => edit(path, |bytes| random.fill(&mut bytes[sector])),
        _ => edit(path, |bytes| bytes[at] ^= 1 << random.random_range(0..8)),
    }
}

/// Returns the share of the trials in which the damage was reported, and that in which it was reported or mended.
fn corrupt_files(part: &str, has_parity: bool) -> (f64, f64) {
    let (mut trials, mut reported, mut noticed) = (0.0, 0.0, 0.0);
    for seed in seeds(8) {
        let (home, mut model) = busy_folder(seed, 100);
        if !has_parity {
            lose_parity(home.path());
        }
        for _ in 0..if part == "disk" { 40 } else { 15 } {
            let copy = copy_of(home.path());
            let mut victims = files(&copy.path().join(part));
            victims.retain(|it| part != "disk" || !it.starts_with(copy.path().join("disk/parity")));
            let victim = victims.choose(&mut model.random).unwrap();
            println!("seed {seed}: {victim:?}");
            corrupt(victim, &mut model.random);
            let opened = open(copy.path());
            let is_mended = opened.as_ref().is_ok_and(|it| !it.recovered.mended.is_empty());
            let is_reported = model.clone().check_or_damaged(opened);
            trials += 1.0;
            reported += f64::from(is_reported);
            noticed += f64::from(is_reported || is_mended);
        }
    }
    println!("of {trials}, {reported} were reported, and {noticed} reported or mended");
    (reported / trials, noticed / trials)
}

#[test]
fn a_corrupt_file_is_harmless_or_reported() {
    assert!(corrupt_files("disk", true).1 > 0.25, "the corruption must really do damage");
}

#[test]
fn a_corrupt_file_that_has_no_parity_is_harmless_or_reported() {
    assert!(corrupt_files("disk/engine", false).0 > 0.25, "the corruption must really do damage");
}

#[test]
fn a_corrupt_file_of_parity_is_harmless() {
    assert_eq!(corrupt_files("disk/parity", true).0, 0.0);
}

fn append(disk: &mut Disk, after: u64, record: &[u8]) {
    let mut batch = Batch::after(Lsn(after));
    batch.push(|out| out.extend_from_slice(record));
    disk.log.append(batch).unwrap();
}

fn segments(path: &Path) -> Vec<PathBuf> {
    let is_segment =
        |file: &PathBuf| file.file_name().unwrap().to_str().unwrap().starts_with("log");
    files(path).into_iter().filter(is_segment).collect()
}

/// Appends two batches of one block each, at 4096 and 8192 in the first segment. Then lets `change`
/// alter both copies in that segment, given also their bytes from before the appends, and returns what is recovered.
fn after_changing_segment(change: impl Fn(&mut Vec<u8>, &[u8])) -> Result<Lsn, Error> {
    let (home, _) = busy_folder(0, 0);
    let segment = &segments(home.path())[0];
    let (before, mut disk) = (fs::read(segment).unwrap(), open(home.path()).unwrap());
    append(&mut disk, 0, &[1; 3000]);
    append(&mut disk, 1, &[2; 3000]);
    drop(disk);
    edit(segment, |bytes| {
        bytes.truncate(bytes.len() / 2);
        change(bytes, &before);
        bytes.extend_from_within(..);
    });
    open(home.path()).map(|disk| disk.recovered.last)
}

#[test]
fn only_a_sector_that_was_never_written_makes_a_torn_tail() {
    let is_damage = |outcome| matches!(outcome, Err(Error::Damaged(_)));
    let unwrite = |at: usize| {
        after_changing_segment(|now, old| now[at..at + 512].copy_from_slice(&old[at..at + 512]))
    };
    for at in (8192..12288).step_by(512) {
        assert_eq!(unwrite(at), Ok(Lsn(1)));
        assert!(is_damage(unwrite(at - 4096)), "a later batch proves that this one was synced");
        assert!(is_damage(after_changing_segment(|now, _| now[at + 100] ^= 1)));
        assert!(is_damage(after_changing_segment(|now, _| now[at..].fill(0))));
        assert!(is_damage(after_changing_segment(|now, _| now.truncate(at))));
        assert!(is_damage(after_changing_segment(|now, _| now.copy_within(20480..20992, at))));
    }
    assert_eq!(after_changing_segment(|now, _| now[20000] ^= 1), Ok(Lsn(2)));
}

/// The halves of what is left no longer line up, and the two copies are cut at different places.
#[test]
fn a_segment_that_is_cut_short_at_any_sector_is_whole_or_damage() {
    let (home, _) = busy_folder(0, 0);
    let mut disk = open(home.path()).unwrap();
    append(&mut disk, 0, &[1; 3000]);
    append(&mut disk, 1, &[2; 3000]);
    drop(disk);
    let size = fs::read(&segments(home.path())[0]).unwrap().len();
    for at in (0..size).step_by(512) {
        let copy = copy_of(home.path());
        edit(&segments(copy.path())[0], |bytes| bytes.truncate(at));
        let last = open(copy.path()).map(|disk| disk.recovered.last);
        let is_whole = at >= 12288 && last == Ok(Lsn(2));
        assert!(is_whole || matches!(last, Err(Error::Damaged(_))), "at {at}: {last:?}");
    }
}

#[test]
fn no_run_of_deleted_segments_goes_unnoticed() {
    let (home, mut model) = busy_folder(0, 0);
    let mut disk = open(home.path()).unwrap();
    (0..12).for_each(|_| model.append(&mut disk).unwrap());
    drop(disk);
    let count = segments(home.path()).len();
    for (from, to) in (0..count).flat_map(|from| (from..count).map(move |to| (from, to))) {
        let copy = copy_of(home.path());
        segments(copy.path())[from..=to].iter().for_each(|file| fs::remove_file(file).unwrap());
        let is_reported = model.clone().check_or_damaged(open(copy.path()));
        assert!(is_reported || from == count - 1, "only a second unused segment is dispensable");
    }
}

/// The node is not told which saves are checkpoints, so it relies on none before the log is cut.
#[test]
fn a_lost_newest_checkpoint_is_damage_or_leaves_what_a_crash_before_it_would() {
    let is_reported = |seed| {
        let (home, mut model) = busy_folder(seed, 0);
        let (past, mut disk) = (copy_of(home.path()), open(home.path()).unwrap());
        (0..=seed * seed * 3).for_each(|_| model.append(&mut disk).unwrap());
        model.clone().save(&mut disk, true).unwrap();
        drop(disk);
        for part in ["disk/engine", "disk/parity"] {
            mirror(&past.path().join(part), &home.path().join(part));
        }
        model.check_or_damaged(open(home.path()))
    };
    let outcomes = Vec::from_iter((0..8).map(is_reported));
    assert!(outcomes.contains(&false), "no disk opened, so none was compared");
}

#[test]
fn a_log_and_an_engine_that_do_not_belong_together_are_damage() {
    let damage_with_engine = |home: &TempDir, donor: &TempDir| {
        let copy = copy_of(home.path());
        mirror(&donor.path().join("disk/engine"), &copy.path().join("disk/engine"));
        match open(copy.path()) {
            Err(Error::Damaged(reason)) => reason,
            other => panic!("not reported as damage: {:?}", other.err()),
        }
    };
    let ((home, mut model), (other, _)) = (busy_folder(0, 0), busy_folder(0, 0));
    assert!(damage_with_engine(&home, &other).contains("another disk's"));
    let (past, mut disk) = (copy_of(home.path()), open(home.path()).unwrap());
    model.append(&mut disk).unwrap();
    model.save(&mut disk, true).unwrap();
    model.append(&mut disk).unwrap();
    drop(disk);
    assert!(damage_with_engine(&home, &past).starts_with("the log saw checkpoint 1"));
    assert!(damage_with_engine(&past, &home).starts_with("the engine saw record"));
    model.work(&mut open(home.path()).unwrap(), 100).unwrap();
    assert!(damage_with_engine(&home, &past).starts_with("the engine covers records up to 0"));
    fs::remove_dir_all(home.path().join("disk/engine")).unwrap();
    assert!(matches!(folder::inspect(home.path()), Err(Error::Damaged(_))));
}

#[test]
fn running_out_of_space_is_reported_as_full_and_loses_nothing() {
    let (home, mut model) = busy_folder(0, 0);
    let mut disk = open(home.path()).unwrap();
    std::os::unix::fs::symlink("/dev/full", home.path().join("disk/segment.new")).unwrap();
    assert_eq!((0..100).try_for_each(|_| model.append(&mut disk)), Err(Error::Full));
    drop(disk);
    let mut disk = open(home.path()).unwrap();
    model.check(&disk).unwrap();
    model.work(&mut disk, 30).unwrap();
}

fn numbered(lsn: u64) -> Bytes {
    lsn.to_le_bytes().repeat(1 + (lsn * 997 % 3000) as usize).into()
}

/// Appends and saves, and prints each confirmed record's number, until it is killed or unheard.
fn write_forever(path: &Path) {
    let mut disk = open(path).unwrap();
    for lsn in disk.recovered.last.0 + 1.. {
        append(&mut disk, lsn - 1, &numbered(lsn));
        let changes = vec![(Table::Rows, vec![], Some(numbered(lsn)))];
        let save = Save { id: lsn, changes, covers: (lsn % 3 == 0).then_some(Lsn(lsn)) };
        if let Some(checkpoint) = disk.saver.save(save).unwrap() {
            disk.log.cut(checkpoint).unwrap();
        }
        println!("\nconfirmed {lsn}");
    }
}

#[test]
fn a_killed_process_leaves_an_original_and_whole_disk() {
    const CHILD_FOLDER: &str = "EDGEWARD_TEST_CHILD_FOLDER";
    if let Some(path) = std::env::var_os(CHILD_FOLDER) {
        return write_forever(path.as_ref());
    }
    let home = TempDir::new().unwrap();
    let mut checkpoint = 0;
    for round in seeds(25) {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["a_killed_process", "--nocapture"]).env(CHILD_FOLDER, home.path());
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
        let numbers = lines.filter_map(|line| line.strip_prefix("confirmed ")?.parse().ok());
        // A record may survive a kill that its checkpoint does not, so only what was heard counts.
        let mut numbers = numbers.inspect(|lsn: &u64| {
            checkpoint = if lsn.is_multiple_of(3) { *lsn } else { checkpoint };
        });
        let early: u64 = numbers.nth(round as usize % 20).unwrap();
        std::thread::sleep(std::time::Duration::from_micros(round * 337 % 5000));
        child.kill().unwrap();
        child.wait().unwrap();
        let confirmed = numbers.last().unwrap_or(early);
        let recovered = open(home.path()).unwrap().recovered;
        assert!(recovered.last.0 >= confirmed);
        let records = recovered.records.read().collect::<Result<Vec<_>, _>>().unwrap();
        assert!(records.iter().all(|(lsn, record)| *record == numbered(lsn.0)));
        let covers = recovered.last.0 - records.len() as u64;
        assert!(covers >= checkpoint);
        let head = recovered.reader.get(Table::Rows, &[]).unwrap();
        assert!(covers == 0 || (covers..=recovered.last.0).any(|lsn| head == Some(numbered(lsn))));
    }
}
