//! The tree keeps the rules that `ARCHITECTURE.md` and `CONTRIBUTING.md` give, and its pages' links hold.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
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

#[test]
fn crates_import_only_what_is_below_them_in_the_architecture() -> Result<()> {
    let map = fs::read_to_string(Path::new(ROOT).join("ARCHITECTURE.md"))?;
    let rows = map.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next());
    let rows: Vec<_> = rows.collect();
    let row = |name: &str| {
        rows.iter().position(|it| *it == name).with_context(|| format!("{name} has no row"))
    };
    for folder in fs::read_dir(Path::new(ROOT).join("crates"))? {
        let folder = folder?;
        let name = folder.file_name().to_string_lossy().into_owned();
        let (own, manifest) = (row(&name)?, fs::read_to_string(folder.path().join("Cargo.toml"))?);
        let imports = manifest.lines().filter_map(|line| line.strip_prefix("edgeward-"));
        for import in imports.filter_map(|rest| rest.split(['.', ' ']).next()) {
            // A crate's tests name the crate itself, to turn a feature on.
            ensure!(row(import)? >= own, "{name} imports {import}, which is above it");
        }
    }
    Ok(())
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() -> Result<()> {
    for page in pages()? {
        for (target, anchor) in links(&page)? {
            ensure!(target.exists(), "{} links to {}", page.display(), target.display());
            let Some(anchor) = anchor else { continue };
            let text = fs::read_to_string(&target)?;
            let mut headings = text.lines().filter(|line| line.starts_with('#'));
            let is_there = headings.any(|heading| anchor_of(heading) == anchor);
            ensure!(is_there, "{} links to {}#{anchor}", page.display(), target.display());
        }
    }
    Ok(())
}

#[test]
fn every_page_is_in_its_folders_index() -> Result<()> {
    for page in [files("docs", "md")?, files("journal", "md")?].concat() {
        let index = page.with_file_name("README.md");
        let is_listed = page == index || links(&index)?.iter().any(|(target, _)| *target == page);
        ensure!(is_listed, "{} does not list {}", index.display(), page.display());
    }
    Ok(())
}

fn pages() -> Result<Vec<PathBuf>> {
    let top = ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "CHANGELOG.md"];
    let mut pages = top.map(|name| Path::new(ROOT).join(name)).to_vec();
    for folder in ["docs", "journal", "examples", "sdk"] {
        pages.extend(files(folder, "md")?);
    }
    Ok(pages)
}

fn files(folder: &str, extension: &str) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(Path::new(ROOT).join(folder)).into_iter();
    let mut paths = entries.map(|it| it.map(DirEntry::into_path)).collect::<Result<Vec<_>, _>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    ensure!(!paths.is_empty(), "{folder} has no .{extension} files");
    Ok(paths)
}

/// Where a page's links into the tree lead, each with its anchor.
fn links(page: &Path) -> Result<Vec<(PathBuf, Option<String>)>> {
    let text = fs::read_to_string(page)?;
    let prose = text.split("```").step_by(2);
    let links = prose.flat_map(|it| it.split("](").skip(1)).filter_map(|it| it.split(')').next());
    let resolve = |link: &str| {
        let (file, anchor) = link.split_once('#').map_or((link, None), |it| (it.0, Some(it.1)));
        let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
        (target, anchor.map(str::to_owned))
    };
    Ok(links.filter(|link| !link.contains("://")).map(resolve).collect())
}

fn anchor_of(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|it| it.is_alphanumeric() || matches!(it, '-' | '_')).collect()
}
