//! The log and the checks around the engine, on the simulated drive.

use edgeward_storage::simulated::Drive;
use edgeward_storage::{Batch, Disk, Error, FORMAT_VERSION, Lsn, Save, Summary};
use rand::Rng;

use crate::model::{CLUSTER, FRESH, Model, NODE, seeds};

fn open(drive: &Drive) -> Result<Disk, Error> {
    drive.open(CLUSTER, NODE, FRESH)
}

fn busy_drive(seed: u64) -> (Drive, Disk, Model) {
    let (drive, mut model) = (Drive::new(seed), Model::new(seed, 12_000));
    let mut disk = open(&drive).unwrap();
    model.work(&mut disk, (seed % 60) as usize).unwrap();
    (drive, disk, model)
}

/// Crashes at any step, recovery's own included. Returns what each crash left.
fn crash_repeatedly(seed: u64) -> Vec<Summary> {
    println!("seed {seed}");
    let (drive, mut model) = (Drive::new(seed), Model::new(seed, 12_000));
    drive.found(CLUSTER, NODE).unwrap();
    let round = |_| {
        let horizon = if model.random.random() { 6 } else { 80 };
        drive.crash_after(model.random.random_range(0..horizon));
        let outcome = open(&drive).and_then(|mut disk| {
            model.check(&disk)?;
            model.work(&mut disk, 1000)
        });
        assert!(matches!(outcome, Err(Error::Io(_))), "only the crash may fail: {outcome:?}");
        if model.random.random_bool(0.7) {
            drive.lose_power();
        } else {
            drive.kill();
        }
        drive.inspect().expect("a crash is never damage")
    };
    let summaries = (0..20).map(round).collect();
    model.check(&open(&drive).unwrap()).unwrap();
    summaries
}

#[test]
fn crashes_lose_nothing_confirmed_and_never_look_like_damage() {
    let torn = seeds(500).flat_map(crash_repeatedly).filter(|left| left.torn_tail).count();
    println!("{torn} torn tails");
    assert!(torn > 100, "the crashes must really tear batches");
}

#[test]
fn a_power_cut_at_any_step_of_a_purge_loses_nothing() {
    for seed in seeds(200) {
        let (drive, mut disk, mut model) = busy_drive(seed);
        drive.crash_after(model.random.random_range(0..300));
        assert!(matches!(model.work_and_purge(&mut disk, 1000), Err(Error::Io(_))));
        drop(disk);
        drive.lose_power();
        model.check(&open(&drive).unwrap()).unwrap();
    }
}

#[test]
fn a_power_cut_at_any_step_of_raising_the_format_loses_nothing() {
    let mut left_old = 0;
    for seed in seeds(100) {
        let (drive, _, mut model) = busy_drive(seed);
        drive.kill();
        drive.label_as_before_levels().unwrap();
        drive.crash_after((seed % 10) as u32);
        let has_opened = open(&drive).is_ok();
        drive.lose_power();
        let is_old = drive.inspect().expect("a crash is never damage").format < FORMAT_VERSION;
        assert!(!(has_opened && is_old), "the old release could read what the new one writes");
        left_old += u32::from(is_old);
        model.check(&open(&drive).unwrap()).unwrap();
        assert_eq!(drive.inspect().unwrap().format, FORMAT_VERSION);
    }
    assert!(left_old >= 30, "the cuts must really interrupt it");
}

#[test]
fn records_stay_on_the_disk_until_they_are_read_and_are_checked_then() {
    let drive = Drive::new(0);
    let mut log = open(&drive).unwrap().log;
    let mut batch = Batch::after(Lsn(0));
    batch.push(|out| out.resize(100_000, 7));
    log.append(batch).unwrap();
    let records = open(&drive).unwrap().recovered.records;
    assert!(matches!(records.read().collect::<Vec<_>>()[..], [Ok((Lsn(1), _))]));
    (0..100).for_each(|_| drive.corrupt_log());
    assert!(matches!(records.read().next(), Some(Err(Error::Damaged(_)))));
}

#[test]
fn a_seed_decides_everything() {
    assert_eq!(crash_repeatedly(1), crash_repeatedly(1));
    assert_ne!(crash_repeatedly(1), crash_repeatedly(2));
}

#[test]
fn corruption_is_harmless_or_reported() {
    let mut reported = [0; 3];
    for seed in seeds(5000) {
        println!("seed {seed}");
        let (drive, mut disk, mut model) = busy_drive(seed);
        if model.random.random() {
            drive.crash_after(0);
            model.append(&mut disk).unwrap_err();
        }
        drive.lose_power();
        let kind = model.random.random_range(0..3);
        for _ in 0..model.random.random_range(1..4) {
            [Drive::corrupt_log, Drive::mutilate_log, Drive::corrupt_engine][kind](&drive);
        }
        reported[kind] += u32::from(model.check_or_damaged(open(&drive)));
    }
    println!("reported: {reported:?}");
    assert!(reported.iter().all(|count| *count > 100), "each fault must really do damage");
}

#[test]
fn an_entry_that_the_engine_loses_is_missed() {
    for seed in seeds(200) {
        let (drive, _, _) = busy_drive(seed);
        drive.mutilate_engine();
        assert!(matches!(open(&drive), Err(Error::Damaged(_))), "seed {seed}");
    }
}

#[test]
fn a_full_drive_refuses_writes_and_loses_nothing() {
    for seed in seeds(200) {
        let (drive, mut disk, mut model) = busy_drive(seed);
        drive.set_full(true);
        assert_eq!(model.work(&mut disk, 1000), Err(Error::Full));
        model.check(&open(&drive).unwrap()).unwrap();
        drive.set_full(false);
        model.work(&mut open(&drive).unwrap(), 30).unwrap();
        model.check(&open(&drive).unwrap()).unwrap();
    }
}

#[test]
fn a_failure_poisons_the_log_and_the_saver() {
    let (drive, mut disk, mut model) = busy_drive(0);
    drive.set_full(true);
    assert_eq!((0..1000).try_for_each(|_| model.append(&mut disk)), Err(Error::Full));
    assert_eq!(disk.saver.save(Save::default()), Err(Error::Full));
    drive.set_full(false);
    assert_eq!(model.append(&mut disk), Err(Error::Full));
    assert_eq!(disk.saver.save(Save::default()), Err(Error::Full));
}

#[test]
fn the_log_shrinks_after_a_burst() {
    let (drive, mut disk, mut model) = busy_drive(0);
    (0..500).for_each(|_| model.append(&mut disk).unwrap());
    let burst = drive.inspect().unwrap();
    for _ in 0..2 {
        let save = Save { covers: Some(burst.last), ..Save::default() };
        let checkpoint = disk.saver.save(save).unwrap().unwrap();
        disk.log.cut(checkpoint).unwrap();
    }
    assert!(drive.inspect().unwrap().log_bytes < burst.log_bytes / 10);
}

#[test]
fn a_drive_that_is_put_back_opens_as_it_was() {
    let (drive, mut disk, mut model) = busy_drive(30);
    let (snapshot, mut past) = (drive.snapshot(), model.clone());
    model.work(&mut disk, 30).unwrap();
    drive.restore(&snapshot);
    let disk = open(&drive).unwrap();
    past.check(&disk).unwrap();
}

#[test]
#[should_panic(expected = "only synced records")]
fn a_checkpoint_cannot_run_ahead_of_the_log() {
    let save = Save { covers: Some(Lsn(1)), ..Save::default() };
    let _ = open(&Drive::new(0)).unwrap().saver.save(save);
}

#[test]
#[should_panic(expected = "must follow the last one")]
fn a_batch_cannot_skip_records() {
    let _ = open(&Drive::new(0)).unwrap().log.append(Batch::after(Lsn(1)));
}

/// The drive is full for more and more appends, for as long as the log still has room for them all.
#[test]
fn a_drive_that_was_full_for_a_while_fails_no_later_append() {
    for count in 1..1000 {
        let (drive, mut disk, mut model) = busy_drive(0);
        drive.set_full(true);
        if (0..count).try_for_each(|_| model.append(&mut disk)).is_err() {
            return;
        }
        drive.set_full(false);
        (0..1000).try_for_each(|_| model.append(&mut disk)).expect("the drive has room again");
    }
}
