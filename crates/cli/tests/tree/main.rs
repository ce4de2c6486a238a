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

fn files(folder: &str, extension: &str) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(Path::new(ROOT).join(folder)).into_iter();
    let entries = entries.filter_entry(|entry| entry.file_name() != "node_modules");
    let mut paths = entries.map(|it| it.map(DirEntry::into_path)).collect::<Result<Vec<_>, _>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    ensure!(!paths.is_empty(), "{folder} has no .{extension} files");
    Ok(paths)
}
