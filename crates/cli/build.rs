//! Names the release for `--version` and `status`: its version, and its commit if it is built from one.
//! Also has the linker put an optimised build's hot code together.

use std::env;
use std::process::{Command, Stdio};

fn main() {
    // Every commit and checkout adds to this file.
    let moves = git(&["rev-parse", "--git-path", "logs/HEAD"]);
    println!("cargo::rerun-if-changed={}", moves.as_deref().unwrap_or("build.rs"));
    let commit = git(&["rev-parse", "--short=8", "HEAD"]);
    let (version, commit) = (env!("CARGO_PKG_VERSION"), commit.as_deref().unwrap_or("no commit"));
    println!("cargo::rustc-env=RELEASE={version} ({commit})");
    order_code();
}

/// A busy node runs about 1.4 MB of its 58 MB of code in each turn, and gains from having that on fewer pages.
/// A build with flags of its own is left alone, such as the guided one, whose profile orders the code.
fn order_code() {
    println!("cargo::rerun-if-changed=hot-code.ld");
    let setting = |name| env::var(name).unwrap_or_default();
    let is_usual = (setting("OPT_LEVEL") == "3" && setting("TARGET") == setting("HOST"))
        && (setting("CARGO_ENCODED_RUSTFLAGS").is_empty() && setting("RUSTC_LINKER").is_empty());
    let argument = format!("-T{}/hot-code.ld", setting("CARGO_MANIFEST_DIR"));
    // Not every linker reads such scripts.
    let links = || {
        let mut rustc = Command::new(setting("RUSTC"));
        rustc.args(["-", "--crate-type=cdylib", "--out-dir", &setting("OUT_DIR")]);
        let output = rustc.arg(format!("-Clink-arg={argument}")).stdin(Stdio::null()).output();
        output.is_ok_and(|it| it.status.success())
    };
    if is_usual && links() {
        println!("cargo::rustc-link-arg-bins={argument}");
    }
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
