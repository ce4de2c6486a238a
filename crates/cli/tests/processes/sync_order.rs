//! A write is acknowledged only after system calls that make it durable on a majority of the nodes.
//!
//! The nodes run under `strace`, which prints a call's result before the call returns to the node.
//! So whatever had been synced when a write was acknowledged is in the traces by then, and the check
//! compares no clocks. It holds the calls to what POSIX promises, whatever the file system forgives:
//! bytes are durable once their file is synced, and so is every directory that names it or a parent.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::support::{BINARY, TestCluster, grid};

/// These fill the segments that `edgeward init` made, and several that the running node makes.
const WRITES: usize = 40;
const PADDING_BYTES: usize = 64 << 10;
const MARK: &str = "marked-write-";

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_write_is_synced_on_a_majority_before_it_is_acknowledged() {
    let scripts = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let binary = traced_binary(scripts.path());
    let cluster = TestCluster::create_in(TempDir::new().unwrap(), binary, grid(1), &[]);
    let traces: Vec<_> = cluster
        .nodes()
        .iter()
        .map(|node| cluster.data_folder(*node).with_extension("trace"))
        .collect();
    // A name that `init` left unsynced counts against its node.
    for trace in &traces {
        fs::copy(cluster.folder().join("init.trace"), trace).unwrap();
    }
    cluster.start_and_wait();

    let partition = cluster.client().await.partition("local", "traced");
    let mut trace_lengths = Vec::new();
    for number in 0..WRITES {
        // A sector's header may split one copy of the mark, but not both.
        let value = " ".repeat(PADDING_BYTES) + &format!("{MARK}{number:04}").repeat(2);
        partition.put("key", value).await.unwrap();
        let length = |trace| fs::metadata(trace).unwrap().len() as usize;
        trace_lengths.push(traces.iter().map(length).collect::<Vec<_>>());
    }
    cluster.kill_all().unwrap();

    let durable: Vec<_> =
        traces.iter().map(|trace| durable_at(&fs::read_to_string(trace).unwrap())).collect();
    for (number, lengths) in trace_lengths.iter().enumerate() {
        let offsets: Vec<_> = durable.iter().map(|node| node.get(&number)).collect();
        let in_time =
            offsets.iter().zip(lengths).filter(|(at, end)| at.is_some_and(|at| at <= end));
        assert!(
            in_time.count() >= 2,
            "write {number} was acknowledged at the offsets {lengths:?} of the nodes' traces, \
             and became durable at {offsets:?}"
        );
    }
}

/// Makes a script that runs the binary under `strace`, which appends to a file beside `--data`,
/// or to `init.trace`.
///
/// Each write and sync of the log is held up, so that an answer that does not wait for it overtakes
/// it. With `-D` the node keeps the script's process ID, and the tracer ends when the node does.
fn traced_binary(folder: &Path) -> PathBuf {
    assert!(Command::new("strace").arg("-V").output().is_ok(), "this test needs strace");
    let (source, script) = (folder.join("source"), folder.join("traced"));
    let text = format!(
        r#"#!/bin/sh
for argument; do
  case $previous in --data) data=$argument;; --here) data=${{argument%/*/data}}/init;; esac
  previous=$argument
done
[ -n "$data" ] || exec '{BINARY}' "$@"
exec strace -D -f -qq -y -s 16777216 -A -o "$data.trace" -e signal=none \
  -e 'trace=/^(openat|mkdir(at)?|rename(at2?)?|pwrite(64|v)|io_submit|io_getevents|f(data)?sync)$' \
  -e 'inject=/^(pwrite(64|v)|io_submit|f(data)?sync)$:delay_enter=20000' '{BINARY}' "$@"
"#
    );
    fs::write(&source, text).unwrap();
    // If this process wrote the script, a child that another test forks meanwhile would inherit the
    // descriptor, and running the script would fail with "text file busy".
    assert!(Command::new("install").args([&source, &script]).status().unwrap().success());
    script
}

/// Finds the offset in a node's trace at which each marked write became durable.
fn durable_at(trace: &str) -> BTreeMap<usize, usize> {
    let (mut files, mut durable) = (Files::default(), BTreeMap::new());
    let mut unfinished = BTreeMap::new();
    let mut offset = 0;
    for line in trace.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        offset += line.len();
        let (thread, text) = line.trim().split_once(' ').unwrap();
        let text = text.trim_start();
        if let Some(head) = text.strip_suffix("<unfinished ...>") {
            unfinished.insert(thread, (head, offset));
            continue;
        }
        let (head, began) = unfinished.remove(thread).unwrap_or((text, offset));
        let Some((_, result)) = text.rsplit_once(" = ") else { continue };
        if result.starts_with(|first: char| first.is_ascii_digit()) {
            files.apply(&Call { head, result, began, ended: offset });
            for number in files.take_durable() {
                durable.entry(number).or_insert(offset);
            }
        }
    }
    durable
}

/// A system call that succeeded.
struct Call<'a> {
    /// Its name and arguments, such as `fsync(9</data/disk>`.
    head: &'a str,
    result: &'a str,
    /// The offsets in the trace at which it began and ended.
    began: usize,
    ended: usize,
}

impl Call<'_> {
    fn name(&self) -> &str {
        self.head.split('(').next().unwrap()
    }

    fn first_argument(&self) -> &str {
        self.head.split_once('(').unwrap().1
    }

    fn count(&self) -> usize {
        self.result.split(' ').next().unwrap().parse().unwrap()
    }

    fn quoted_path(&self, index: usize) -> PathBuf {
        self.head.split('"').nth(2 * index + 1).unwrap().into()
    }
}

/// Splits a descriptor as `strace -y` prints it: `9</data/disk>`.
fn descriptor(text: &str) -> (u32, PathBuf) {
    let (number, rest) = text.split_once('<').unwrap();
    (number.parse().unwrap(), rest.split_once('>').unwrap().0.into())
}

/// What a power cut may still undo.
#[derive(Default)]
struct Files {
    /// The descriptors on which a write includes its sync.
    synchronous: BTreeSet<u32>,
    /// Names whose directory has not been synced since they were made, and when that was.
    unsynced_names: Vec<(PathBuf, usize)>,
    writes: Vec<MarkedWrite>,
    /// The requests that have been submitted and have yet to end. None counts as ended until all have.
    queued: usize,
}

struct MarkedWrite {
    number: usize,
    file: PathBuf,
    ended: usize,
    is_synced: bool,
}

impl Files {
    fn apply(&mut self, call: &Call<'_>) {
        match call.name() {
            "openat" => self.open(call),
            "mkdir" | "mkdirat" => self.unsynced_names.push((call.quoted_path(0), call.ended)),
            "rename" | "renameat" | "renameat2" => self.rename(call),
            "pwrite64" | "pwritev" => self.write(call, call.first_argument(), call.ended),
            "io_submit" => {
                self.write(call, call.head.split_once("aio_fildes=").unwrap().1, usize::MAX);
                self.queued += call.count();
            }
            "io_getevents" => self.complete(call),
            "fsync" | "fdatasync" => self.sync(call),
            _ => panic!("an unexpected line in the trace: {}", call.head),
        }
    }

    fn open(&mut self, call: &Call<'_>) {
        let flags = call.head.rsplit('"').next().unwrap();
        let (number, path) = descriptor(call.result);
        self.synchronous.remove(&number);
        if flags.contains("O_DSYNC") || flags.contains("O_SYNC") {
            self.synchronous.insert(number);
        }
        if flags.contains("O_CREAT") {
            self.unsynced_names.push((path, call.ended));
        }
    }

    fn rename(&mut self, call: &Call<'_>) {
        let (from, to) = (call.quoted_path(0), call.quoted_path(1));
        let names = self.unsynced_names.iter_mut().map(|(name, _)| name);
        for path in names.chain(self.writes.iter_mut().map(|write| &mut write.file)) {
            if let Ok(rest) = path.strip_prefix(&from) {
                *path = to.join(rest);
            }
        }
        self.unsynced_names.push((to, call.ended));
    }

    fn complete(&mut self, call: &Call<'_>) {
        self.queued -= call.count();
        if self.queued == 0 {
            self.writes.iter_mut().for_each(|write| write.ended = write.ended.min(call.ended));
        }
    }

    fn write(&mut self, call: &Call<'_>, target: &str, ended: usize) {
        let (descriptor, file) = descriptor(target);
        // Each request of an `io_submit` must ask for its own sync.
        let requests = call.head.matches("aio_fildes=").count();
        let is_synced = self.synchronous.contains(&descriptor)
            || requests > 0 && call.head.matches("aio_rw_flags=RWF_DSYNC").count() == requests;
        let numbers = call.head.split(MARK).skip(1).filter_map(|rest| rest.get(..4)?.parse().ok());
        for number in numbers {
            self.writes.push(MarkedWrite { number, file: file.clone(), ended, is_synced });
        }
    }

    /// A sync covers only what had ended when it began.
    fn sync(&mut self, call: &Call<'_>) {
        let (_, path) = descriptor(call.first_argument());
        self.unsynced_names
            .retain(|(name, made)| name.parent() != Some(&path) || *made > call.began);
        for write in &mut self.writes {
            write.is_synced |= write.file == path && write.ended < call.began;
        }
    }

    fn take_durable(&mut self) -> impl Iterator<Item = usize> {
        let is_durable = |write: &mut MarkedWrite| {
            write.is_synced
                && write.ended < usize::MAX
                && !self.unsynced_names.iter().any(|(name, _)| write.file.starts_with(name))
        };
        self.writes.extract_if(.., is_durable).map(|write| write.number)
    }
}
