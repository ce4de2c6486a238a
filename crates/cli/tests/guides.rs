//! Runs the commands of the README and the guides against a real demo, so that they cannot rot.
//!
//! A page's `sh` blocks run in order in one shell, and each `#> text` line must be in its block's
//! output. Its `go`, `rust`, `ts`, `csharp` and `python` blocks must be excerpts from the examples.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use edgeward_local::loopback_addresses;
use edgeward_topology::NodeId;

const BINARY: &str = env!("CARGO_BIN_EXE_edgeward");
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const END_OF_BLOCK: &str = "=== end of block ===";
/// In seconds. A page may have to compile its example first.
const PATIENCE: &str = "900";

#[test]
fn the_commands_work_and_print_what_they_say() -> Result<()> {
    let mut blocks_run = 0;
    for page in pages()? {
        let text = fs::read_to_string(&page)?;
        let blocks = blocks(&text, "sh");
        if !blocks.is_empty() {
            run(&blocks).with_context(|| format!("in {}", page.display()))?;
        }
        blocks_run += blocks.len();
    }
    ensure!(blocks_run > 0, "no commands were found");
    Ok(())
}

#[test]
fn the_code_comes_from_the_examples() -> Result<()> {
    let mut sources = String::new();
    for folder in ["", "go-tour", "lanternfall", "login", "player"] {
        let folder = &format!("examples/{folder}");
        for file in [files(folder, "go")?, files(folder, "rs")?].concat() {
            sources += &unindented(&fs::read_to_string(file)?);
        }
    }
    let csharp = files("sdk/csharp/Samples~/Tour", "cs")?;
    let python = files("sdk/python/examples", "py")?;
    for file in [files("sdk/typescript/examples", "ts")?, csharp, python].concat() {
        sources += &unindented(&fs::read_to_string(file)?);
    }
    for page in pages()? {
        let text = fs::read_to_string(&page)?;
        for code in ["go", "rust", "ts", "csharp", "python"].map(|it| blocks(&text, it)).concat() {
            let found = sources.contains(&unindented(code));
            ensure!(found, "{} has code that is not in examples/:\n{code}", page.display());
        }
    }
    Ok(())
}

#[test]
fn a_page_that_is_wrong_fails() {
    for block in ["false\n", "echo one\n#> two\n"] {
        let error = run(&["echo two\n", block]).expect_err(block);
        assert!(error.to_string().contains(block), "{error}");
    }
}

fn pages() -> Result<Vec<PathBuf>> {
    let readme = vec![Path::new(ROOT).join("README.md")];
    Ok([readme, files("examples", "md")?, files("docs/using", "md")?].concat())
}

fn files(folder: &str, extension: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(Path::new(ROOT).join(folder))?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths.sort();
    Ok(paths)
}

fn blocks<'a>(text: &'a str, language: &str) -> Vec<&'a str> {
    let fenced = text.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

fn unindented(code: &str) -> String {
    code.lines().flat_map(|line| [line.trim(), "\n"]).collect()
}

fn run(blocks: &[&str]) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let _demo = Demo::start(folder.path())?;
    let log = folder.path().join("output");
    let mut script = String::from(". \"$XDG_STATE_HOME/env.sh\"\n");
    script += "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n";
    script.extend(blocks.iter().map(|block| format!("{block}echo '{END_OF_BLOCK}'\n")));

    let mut shell = Command::new("timeout");
    shell.args([PATIENCE, "bash", "-euo", "pipefail", "-c", &script]).current_dir(ROOT);
    let programs = Path::new(BINARY).parent().expect("it is in a folder").display();
    shell.env("PATH", format!("{programs}:{}", env::var("PATH")?));
    shell.env("XDG_STATE_HOME", folder.path()).env("EDGEWARD_TIMEOUT", "90s").env("no_proxy", "*");
    // Build scripts watch these, so a page's `cargo run` would otherwise build everything again.
    let is_ours = |name: &str| {
        ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"].iter().any(|it| name.starts_with(it))
    };
    for (name, _) in env::vars().filter(|(name, _)| is_ours(name)) {
        shell.env_remove(name);
    }
    let output = fs::File::create(&log)?;
    let status = shell.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).status()?;

    let printed = fs::read_to_string(log)?;
    let outputs: Vec<_> = printed.split(END_OF_BLOCK).collect();
    for (index, (block, output)) in blocks.iter().zip(&outputs).enumerate() {
        ensure!(index + 1 < outputs.len(), "this failed ({status}):\n{block}\n{output}");
        for expected in block.lines().filter_map(|line| line.strip_prefix("#> ")) {
            ensure!(output.contains(expected), "no {expected:?} came from:\n{block}\n{output}");
        }
    }
    Ok(())
}

/// Its nodes end with it.
struct Demo(Child);

impl Demo {
    fn start(folder: &Path) -> Result<Self> {
        let (address, _) = loopback_addresses()(NodeId(0));
        let (host, _) = address.split_once(':').expect("it has a port");
        let mut command = Command::new(BINARY);
        command.args(["demo", "--host", host, "--keep"]).arg(folder).env("XDG_STATE_HOME", folder);
        let mut demo = Self(command.stdout(Stdio::piped()).spawn()?);
        let output = BufReader::new(demo.0.stdout.take().expect("it is piped"));
        let mut lines = output.lines().map_while(Result::ok);
        ensure!(lines.any(|line| line.starts_with("Ready")), "the demo did not start");
        thread::spawn(move || lines.for_each(drop));
        Ok(demo)
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
