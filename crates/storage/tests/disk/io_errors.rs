//! System calls that fail, and files that are not ours. Neither is damage, and neither loses anything.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use edgeward_storage::folder::{self, Options};
use edgeward_storage::simulated::Drive;
use edgeward_storage::{Disk, Error, Lsn, Save, Table};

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
            disk.saver.check()?.map_or(Ok(()), |why| Err(Error::Damaged(why)))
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
        strace.args(["-e", &format!("trace={calls}"), "-e", &inject]);
        strace.arg(std::env::current_exe().unwrap()).args([test, "--test-threads=2"]);
        strace.env(CHILD_FOLDER, data).env_remove("LD_LIBRARY_PATH");
        let output = strace.output().expect("this test needs strace");
        assert!(output.status.success(), "{calls}: {}", String::from_utf8_lossy(&output.stdout));
        assert!(fs::read_to_string(trace).unwrap().contains("INJECTED"), "no {calls} failed");
        folder::inspect(data).unwrap();
    }
}

/// Each kind of call, and how many of them there are from one failure to the next.
const WRITES: [(&str, &[u32]); 5] = [
    ("write", &[5, 7, 23]),
    ("pwrite64", &[5]),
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
    let impatient = Options { read_patience: Duration::ZERO, ..SMALL };
    if let Some(path) = std::env::var_os(CHILD_FOLDER) {
        std::process::exit(
            match folder::open(path.as_ref(), CLUSTER, NODE, FRESH, impatient)
                .and_then(|it| work(&it))
            {
                Ok(()) => 0,
                Err(Error::Io(_)) => 1,
                Err(Error::Damaged(_)) => 2,
                Err(other) => panic!("{other}"),
            },
        );
    }
    let (home, _) = busy_folder(1, 0);
    let changes = vec![(table, vec![1], Some(vec![1; 5000].into()))];
    open(home.path()).unwrap().saver.save(Save { id: 1, changes, covers: Some(Lsn(0)) }).unwrap();
    let victims = files(&home.path().join("disk").join(part));
    let run = |_| {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-qq", "-o", "/dev/null", "-e", &format!("inject=pread64:{fault}")]);
        victims.iter().for_each(|file| _ = strace.arg("-P").arg(file));
        strace.arg(std::env::current_exe().unwrap()).arg(test).env(CHILD_FOLDER, home.path());
        let code = strace.output().expect("this test needs strace").status.code();
        ["well", "exit", "damage"][code.unwrap() as usize]
    };
    [0; 4].map(run).join(" ")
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

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the node would exit for ever")]
    fn an_index_that_can_never_be_read_does_not_end_run_after_run() {
        let found = verdicts("an_index_that_can_never", ("error=EIO", "engine/tables"), |_| Ok(()));
        assert_ne!(found, "exit exit exit exit", "the node would exit for ever");
    }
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
