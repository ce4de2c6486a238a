//! System calls that fail, and files that are not ours. Neither is damage, and neither loses anything.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use edgeward_storage::folder::{self, Options};
use edgeward_storage::simulated::Drive;
use edgeward_storage::{Disk, Error, Lsn, Save, Table};
use xxhash_rust::xxh3::xxh3_128;

use crate::folder::{SMALL, busy_folder, files, open};
use crate::model::{CLUSTER, FRESH, Model, NODE};

const CHILD_FOLDER: &str = "EDGEWARD_TEST_FAILING_FOLDER";
const STEPS: usize = 40;

/// Opens, reads and writes a disk again and again, and begins anew after each failure.
fn work_through_failures(path: &Path) {
    // The same steps on a disk that makes no system call give the model of what the folder holds.
    let mut model = Model::new(1, 40_000);
    model.work(&mut Drive::new(1).open(CLUSTER, NODE, FRESH).unwrap(), STEPS).unwrap();
    for _ in 0..10 {
        let worked = open(path).and_then(|mut disk| {
            model.check(&disk)?;
            model.work(&mut disk, 20)?;
            check_is_not_condemned(&disk)
        });
        match worked {
            Ok(()) | Err(Error::Io(_) | Error::Full) => {}
            Err(other) => panic!("a failed call was taken for something else: {other}"),
        }
    }
}

/// The kernel's answer is replaced, so the error takes the path that a real one would.
fn check_failing(test: &str, errno: &str, calls: &[(&str, &[u32])]) {
    if let Some(path) = std::env::var_os(CHILD_FOLDER) {
        work_through_failures(path.as_ref());
        // The harness could not be sure to write its report.
        std::process::exit(0);
    }
    for (calls, gap) in calls.iter().flat_map(|(it, gaps)| gaps.iter().map(move |gap| (it, gap))) {
        let (home, calls) = (busy_folder(1, STEPS).0, format!("/^({calls})$"));
        let (data, trace) = (home.path(), home.path().join("trace"));
        // Each thread counts its own calls, and the main one must get as far as starting the test.
        let inject = format!("inject={calls}:error={errno}:when={gap}+{gap}");
        let mut strace = Command::new("strace");
        strace.args(["-f", "-qq", "--seccomp-bpf", "-o"]).arg(&trace);
        strace.args(["-e", &format!("trace=io_setup,{calls}"), "-e", &inject]);
        if calls.contains("pwrite64") || calls.contains("sync") {
            // The log then writes its copies in turn and syncs them, as it must wherever it is refused a queue.
            strace.args(["-e", "inject=io_setup:error=ENOSYS"]);
        }
        strace.arg(std::env::current_exe().unwrap()).args([test, "--test-threads=2"]);
        strace.env(CHILD_FOLDER, data).env_remove("LD_LIBRARY_PATH");
        let output = strace.output().expect("this test needs strace");
        assert!(output.status.success(), "{calls}: {}", String::from_utf8_lossy(&output.stdout));
        let has_failed = |call: &str| call.contains("INJECTED") && call.contains(errno);
        assert!(fs::read_to_string(trace).unwrap().lines().any(has_failed), "no {calls} failed");
        folder::inspect(data).unwrap();
    }
}

/// Each kind of call, and how many of them there are from one failure to the next.
const WRITES: [(&str, &[u32]); 6] = [
    ("write", &[5, 7, 23]),
    ("pwrite64", &[5]),
    ("io_submit", &[2]),
    ("f(data)?sync", &[7, 31, 47]),
    ("rename(at2?)?", &[2, 3]),
    ("openat", &[37, 101]),
];

#[test]
fn a_read_that_fails_is_not_damage() {
    let reads: [(_, &[_]); 4] = [
        ("read", &[23, 53, 211]),
        ("pread64", &[11, 29]),
        ("getdents64", &[7]),
        ("statx", &[17, 47]),
    ];
    check_failing("a_read_that_fails", "EIO", &reads);
}

#[test]
fn a_write_that_fails_is_not_damage() {
    check_failing("a_write_that_fails", "EIO", &WRITES);
}

#[test]
fn a_write_that_finds_no_room_is_not_damage() {
    check_failing("a_write_that_finds_no_room", "ENOSPC", &WRITES);
}

#[test]
fn a_lack_of_descriptors_is_not_damage() {
    check_failing("a_lack_of_descriptors", "EMFILE", &[("openat", &[29, 83])]);
}

/// Whether `work` ends well, in an I/O error or in damage, in each of four runs on a disk that holds a
/// large page. The reads of every file in one `part` of the disk meet the `fault`.
fn verdicts(
    test: &str,
    (fault, part): (&str, &str),
    work: fn(&Disk) -> Result<(), Error>,
) -> String {
    verdicts_for(Table::Pages, test, (fault, part), work)
}

/// The same, with the large value in any `table`.
fn verdicts_for(
    table: Table,
    test: &str,
    (fault, part): (&str, &str),
    work: fn(&Disk) -> Result<(), Error>,
) -> String {
    serve_as_child(IMPATIENT, |disk| work(disk));
    let (home, _) = busy_folder(1, 0);
    let changes = vec![(table, vec![1], Some(vec![1; 5000].into()))];
    open(home.path()).unwrap().saver.save(Save { id: 1, changes, covers: Some(Lsn(0)) }).unwrap();
    let victims = files(&home.path().join("disk").join(part));
    run_four_children(test, home.path(), &format!("pread64:{fault}"), &victims)
}

const IMPATIENT: Options = Options { read_patience: Duration::ZERO, ..SMALL };

/// If this process is one of the four runs, it does the `work` and exits with the verdict.
fn serve_as_child(options: Options, work: impl FnOnce(&mut Disk) -> Result<(), Error>) {
    let Some(path) = std::env::var_os(CHILD_FOLDER) else { return };
    let opened = folder::open(path.as_ref(), CLUSTER, NODE, FRESH, options);
    std::process::exit(match opened.and_then(|mut it| work(&mut it)) {
        Ok(()) => 0,
        Err(Error::Io(_)) => 1,
        Err(Error::Damaged(_)) => 2,
        Err(other) => panic!("{other}"),
    });
}

fn run_four_children(test: &str, home: &Path, fault: &str, victims: &[PathBuf]) -> String {
    let run = |_| {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-qq", "-o", "/dev/null", "-e", &format!("inject={fault}")]);
        victims.iter().for_each(|file| _ = strace.arg("-P").arg(file));
        strace.arg(std::env::current_exe().unwrap()).arg(test).env(CHILD_FOLDER, home);
        let code = strace.output().expect("this test needs strace").status.code();
        ["well", "exit", "damage"][code.unwrap() as usize]
    };
    [0; 4].map(run).join(" ")
}

fn check_is_not_condemned(disk: &Disk) -> Result<(), Error> {
    disk.saver.check()?.map_or(Ok(()), |why| Err(Error::Damaged(why)))
}

/// The verdicts of four runs whose compactions cannot write, on a disk that has met `prepare`.
fn verdicts_of_failing_compactions(test: &str, prepare: fn(&Path)) -> String {
    serve_as_child(Options { reserve_bytes: u64::MAX, ..IMPATIENT }, |disk| {
        loop {
            check_is_not_condemned(disk)?;
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    let (home, _) = busy_folder(1, 0);
    prepare(&home.path().join("disk"));
    let next =
        Vec::from_iter((1..9).map(|it| home.path().join(format!("disk/engine/tables/{it}"))));
    run_four_children(test, home.path(), "write:error=EIO", &next)
}

/// Each start reads all the tables, so none of them has a sector that is lost.
#[test]
fn compactions_that_fail_in_run_after_run_condemn_no_sound_disk() {
    let found = verdicts_of_failing_compactions("compactions_that_fail", |_| {});
    assert_eq!(found, "exit exit exit exit");
}

/// The tree lists a wrong checksum for a sound file if one of its writes was cut short. It then gets no parity.
#[test]
fn a_sound_table_that_is_listed_with_a_wrong_checksum_condemns_no_disk() {
    let found = verdicts_of_failing_compactions("a_sound_table_that_is_listed", |disk| {
        let checksum = xxh3_128(&fs::read(disk.join("engine/tables/0")).unwrap()).to_le_bytes();
        let mut pointer = fs::read(disk.join("engine/current")).unwrap();
        let number = u64::from_le_bytes(*pointer.first_chunk().unwrap());
        let path = disk.join(format!("engine/v{number}"));
        let mut manifest = fs::read(&path).unwrap();
        let at = manifest.windows(16).position(|it| it == checksum).unwrap();
        manifest[at] ^= 1;
        pointer[8..24].copy_from_slice(&xxh3_128(&manifest).to_le_bytes());
        fs::write(path, manifest).unwrap();
        fs::write(disk.join("engine/current"), pointer).unwrap();
    });
    assert_eq!(found, "exit exit exit exit");
}

/// A disk that opens as damaged is set aside at once, and this one can be mended when the storage is back.
#[test]
fn rot_whose_remedy_cannot_be_read_costs_no_disk() {
    serve_as_child(IMPATIENT, |_| Ok(()));
    for rotten in ["engine/tables/0", "engine/current"] {
        let (home, mut model) = busy_folder(1, 0);
        let path = home.path().join("disk").join(rotten);
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().rev().take(100).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
        let parity = files(&home.path().join("disk/parity"));
        let found = run_four_children("rot_whose_remedy", home.path(), "read:error=EIO", &parity);
        assert_eq!(found, "exit exit exit exit", "{rotten}");
        model.check(&open(home.path()).unwrap()).unwrap();
    }
}

/// A start reads both copies of the 100 rows, and the save reads one. So the fault strikes in the save.
#[test]
fn saves_that_cannot_read_a_row_in_run_after_run_condemn_no_sound_disk() {
    let save = |disk: &mut Disk| {
        let row = |key| (Table::Rows, vec![key], Some(vec![key; 2000].into()));
        let changes = (0..100).map(row).collect();
        disk.saver.save(Save { id: 1, changes, covers: Some(Lsn(0)) })?;
        check_is_not_condemned(disk)
    };
    serve_as_child(Options { engine_cache_bytes: 0, ..IMPATIENT }, save);
    let (home, _) = busy_folder(1, 0);
    save(&mut open(home.path()).unwrap()).unwrap();
    let (fault, values) = ("pread64:error=EIO:when=250", home.path().join("disk/engine/blobs"));
    let found = run_four_children("saves_that_cannot_read", home.path(), fault, &files(&values));
    assert_eq!(found, "exit exit exit exit");
}

/// The first read of its file is the engine's own, as it opens.
fn read(disk: &Disk) -> Result<(), Error> {
    disk.recovered.reader.get(Table::Pages, &[1]).map(drop)
}

/// The kernel gives the bytes that it has cached, and no error, if it cannot get the rest.
#[test]
fn a_read_that_is_cut_short_has_failed() {
    let test = "a_read_that_is_cut_short";
    assert_eq!(
        verdicts(test, ("retval=1:when=2+", "engine/blobs"), read),
        "exit exit damage damage"
    );
    assert_eq!(verdicts(test, ("retval=1", "engine/tables"), read), "exit exit exit exit");
}

#[test]
fn a_page_that_can_never_be_read_does_not_end_run_after_run() {
    let found = verdicts("a_page_that_can_never", ("error=EIO:when=2+", "engine/blobs"), read);
    assert_eq!(found, "exit exit damage damage");
}

/// A disk that opens as damaged is set aside at once, and a whole zone may share the storage that fails.
#[test]
fn rows_of_which_neither_copy_can_be_read_cost_no_disk() {
    let fault = ("error=EIO:when=2+", "engine/blobs");
    let found = verdicts_for(Table::Rows, "rows_of_which_neither", fault, |_| Ok(()));
    assert_eq!(found, "exit exit exit exit");
}

/// A disk that opens as damaged is set aside at once. Here even the files that are written anew cannot be read.
#[test]
fn storage_on_which_no_table_can_be_read_costs_no_disk() {
    let found = verdicts("storage_on_which_no", ("error=EIO", "engine/tables"), |_| Ok(()));
    assert_eq!(found, "exit exit exit exit");
}

/// Starts a disk once, while the reads of its `victims` fail as `strace`'s option `when` says. The fault stays with
/// those files, as a bad sector does, and not with their names.
fn check_start_outlasts(test: &str, victims: impl Fn(&str) -> bool, when: &str) {
    let (home, mut model) = (tempfile::TempDir::new().unwrap(), Model::new(1, 2000));
    let work = |model: &mut Model, mut disk: Disk| {
        (0..3).for_each(|_| model.save(&mut disk, true).unwrap());
        model.append(&mut disk).unwrap();
    };
    if let Some(path) = std::env::var_os(CHILD_FOLDER) {
        work(&mut model, Drive::new(1).open(CLUSTER, NODE, FRESH).unwrap());
        let disk = open(path.as_ref()).expect("the node would exit for ever");
        assert!(!disk.recovered.mended.is_empty());
        model.check(&disk).unwrap();
        std::process::exit(0);
    }
    work(&mut model, open(home.path()).unwrap());
    let mut strace = Command::new("strace");
    strace.args(["-f", "-qq", "-o", "/dev/null", "-e"]);
    strace.arg(format!("inject=read,pread64:error=EIO:when={when}"));
    for (number, file) in files(&home.path().join("disk")).into_iter().enumerate() {
        if victims(file.strip_prefix(home.path().join("disk")).unwrap().to_str().unwrap()) {
            // A segment is mended in place, and its size must be its own.
            let is_replaced = when == "1+";
            let bad =
                if is_replaced { home.path().join(format!("bad-{number}")) } else { file.clone() };
            if is_replaced {
                fs::rename(&file, &bad).unwrap();
                std::os::unix::fs::symlink(&bad, &file).unwrap();
            }
            strace.arg("-P").arg(bad);
        }
    }
    strace.arg(std::env::current_exe().unwrap()).arg(test).env(CHILD_FOLDER, home.path());
    let output = strace.output().expect("this test needs strace");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn an_index_that_can_never_be_read_does_not_end_run_after_run() {
    check_start_outlasts("an_index_that_can_never", |it| it.starts_with("engine/tables"), "1+");
}

#[test]
fn a_label_or_manifest_that_can_never_be_read_ends_no_run() {
    for name in ["label", "label.copy", "engine/current", "engine/v"] {
        let victims = |it: &str| it == name || name == "engine/v" && it.starts_with(name);
        check_start_outlasts("a_label_or_manifest", victims, "1+");
    }
}

/// The first read is of the whole segment, and the second of its first block.
#[test]
fn a_block_of_the_log_that_cannot_be_read_ends_no_run() {
    check_start_outlasts("a_block_of_the_log", |it| it == "log-0000000000001000", "1..2");
}

#[test]
fn a_stray_folder_among_the_parity_stops_no_start() {
    let (home, mut model) = busy_folder(1, 10);
    fs::create_dir(home.path().join("disk/parity/2027")).unwrap();
    model.check(&open(home.path()).unwrap()).unwrap();
}

#[test]
fn stray_files_in_the_engine_are_kept_and_harm_nothing() {
    let (home, mut model) = busy_folder(1, 60);
    let engine = home.path().join("disk/engine");
    let strays = ["tables/.nfs0001", "blobs/3.bak", "tables/007", "blobs/99999/inside", "version"];
    for stray in strays.map(|it| engine.join(it)) {
        fs::create_dir_all(stray.parent().unwrap()).unwrap();
        fs::write(&stray, stray.file_name().unwrap().as_encoded_bytes()).unwrap();
    }
    model.check(&open(home.path()).unwrap()).unwrap();
    let kept = files(&engine.join("strays")).into_iter().map(|it| fs::read(it).unwrap());
    assert_eq!(kept.collect::<BTreeSet<_>>().len(), strays.len());
}
