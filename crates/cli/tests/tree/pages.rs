//! Every link leads somewhere, every page can be found, and every command that one shows exists.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::{ROOT, files};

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

/// The guides are run as well, but runbooks need hosts. The journal tells of commands that have gone.
#[test]
fn every_command_and_flag_that_a_page_shows_exists() -> Result<()> {
    let mut checked = 0;
    for page in pages()?.iter().filter(|page| !page.starts_with(Path::new(ROOT).join("journal"))) {
        let text = fs::read_to_string(page)?.replace("\\\n", " ");
        for words in commands(&text) {
            let (name, path) = (page.display(), subcommand(&words)?);
            let help = help(&path)?;
            let is_group = help.contains("Commands:") && words.len() > path.len();
            ensure!(
                !is_group || words[path.len()].starts_with('-'),
                "{name}: there is no {words:?}"
            );
            // What follows `--` is another program's.
            for flag in
                words.iter().take_while(|word| **word != "--").filter(|word| word.starts_with("--"))
            {
                let is_known = help.split([' ', '\n']).any(|word| word == *flag);
                ensure!(is_known, "{name}: `edgeward {}` has no {flag}", path.join(" "));
            }
            checked += 1;
        }
    }
    ensure!(checked > 50, "only {checked} commands were found");
    Ok(())
}

/// The words after each `edgeward` in a page's code, as far as that command goes.
fn commands(text: &str) -> impl Iterator<Item = Vec<&str>> {
    let code = text.split('`').skip(1).step_by(2).flat_map(str::lines);
    code.flat_map(|line| line.split(['|', '&', ';', '#', '>', '(', ')'])).filter_map(|command| {
        let words: Vec<_> = command.split_whitespace().collect();
        let is_call = |at: &usize| *at == 0 || words[at - 1] == "--";
        let at = (0..words.len()).filter(is_call).find(|at| words[*at].ends_with("edgeward"))?;
        Some(words[at + 1..].to_vec())
    })
}

/// The first words, for as long as each names a subcommand of those before it.
fn subcommand<'a>(words: &[&'a str]) -> Result<Vec<&'a str>> {
    let mut path = Vec::new();
    for word in words {
        let help = help(&path)?;
        let listed = help.split_once("Commands:").map_or("", |(_, list)| list);
        if !listed.contains(&format!("\n  {word} ")) {
            break;
        }
        path.push(*word);
    }
    Ok(path)
}

fn help(path: &[&str]) -> Result<String> {
    let output = Command::new(env!("CARGO_BIN_EXE_edgeward")).args(path).arg("--help").output()?;
    Ok(String::from_utf8(output.stdout)?)
}

fn pages() -> Result<Vec<PathBuf>> {
    let top = ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "CHANGELOG.md"];
    let mut pages = top.map(|name| Path::new(ROOT).join(name)).to_vec();
    for folder in ["docs", "journal", "examples", "sdk"] {
        pages.extend(files(folder, "md")?);
    }
    Ok(pages)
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
