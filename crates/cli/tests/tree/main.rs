//! The tree keeps the rules that `ARCHITECTURE.md` and `CONTRIBUTING.md` give, and its pages hold.

mod imports;
mod pages;
mod types;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use walkdir::{DirEntry, WalkDir};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const MAX_LINES: usize = 800;

#[test]
fn every_source_file_says_what_it_is_for_and_is_short() -> Result<()> {
    for path in files("crates", "rs")? {
        let (text, name) = (fs::read_to_string(&path)?, path.display());
        ensure!(text.starts_with("//!"), "{name} must open with a `//!` comment");
        ensure!(text.lines().count() <= MAX_LINES, "{name} has over {MAX_LINES} lines");
    }
    Ok(())
}

/// Other work names its rank, or takes a limit from the scheduler.
#[test]
fn only_the_scheduler_and_admission_read_the_pressure() -> Result<()> {
    const READERS: [&str; 3] =
        ["shard/src/scheduler/", "cluster/src/admission.rs", "cluster/src/lib.rs"];
    // The first two work out the header's flag, and the detector counts the peers that set it.
    const WRITERS: [&str; 3] =
        ["shard/src/shard.rs", "cluster/src/cluster.rs", "peers/detector.rs"];
    for name in ["cluster", "partition", "shard", "node", "server"] {
        for path in files(&format!("crates/{name}/src"), "rs")? {
            let (text, path) = (fs::read_to_string(&path)?, path.to_string_lossy());
            let is_among = |files: &[&str]| files.iter().any(|it| path.contains(it));
            let reads = text.contains("Supply")
                || text.contains("supply(")
                || text.contains("puts_repairs_first") && !is_among(&WRITERS);
            ensure!(!reads || is_among(&READERS), "{path} must ask `admits`, or take an allowance");
        }
    }
    Ok(())
}

fn files(folder: &str, extension: &str) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(Path::new(ROOT).join(folder)).into_iter();
    let entries = entries.filter_entry(|entry| entry.file_name() != "node_modules");
    let mut paths = entries.map(|it| it.map(DirEntry::into_path)).collect::<Result<Vec<_>, _>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    ensure!(!paths.is_empty(), "{folder} has no .{extension} files");
    Ok(paths)
}
