//! The demo's own advice works, its data can be kept, and it leaves nothing running.

use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use edgeward_local::loopback_addresses;
use edgeward_topology::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{BINARY, until};

struct Demo {
    process: Child,
    folder: PathBuf,
    /// Stands in for `/tmp`.
    scratch: tempfile::TempDir,
    /// Up to "Ready".
    lines: Vec<String>,
    _output: BufReader<ChildStdout>,
}

impl Demo {
    fn start(folder: &Path, host: &str) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["demo", "--host", host, "--keep"]).arg(folder).stdout(Stdio::piped());
        let scratch = tempfile::tempdir().unwrap();
        command.env("XDG_STATE_HOME", folder).env("TMPDIR", scratch.path());
        let mut process = command.spawn().unwrap();
        let mut output = BufReader::new(process.stdout.take().unwrap());
        let lines = output.by_ref().lines().map(Result::unwrap);
        let lines = lines.take_while(|line| !line.starts_with("Ready")).collect();
        Self { process, folder: folder.into(), scratch, lines, _output: output }
    }

    /// Runs the suggested commands that `keep` picks, and returns what they print.
    fn follow_advice(&self, keep: impl Fn(&str) -> bool) -> String {
        let advice = self.lines.iter().skip_while(|line| !line.ends_with("try:"));
        let advice = advice.filter_map(|line| line.strip_prefix("  "));
        let script: Vec<_> = advice.filter(|line| keep(line)).collect();
        let script = format!("edgeward() {{ '{BINARY}' \"$@\"; }}\n{}", script.join("\n"));
        let output = Command::new("sh")
            .args(["-ec", &script])
            .env("XDG_STATE_HOME", &self.folder)
            .output()
            .unwrap();
        assert!(output.status.success(), "{script}\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns whether it exited with success.
    fn check_leaves_nothing_after(mut self, signal: Signal) -> bool {
        let last_word = |line: &String| line.rsplit(' ').next()?.parse::<u32>().ok();
        let pids: Vec<_> = self.lines.iter().filter_map(last_word).collect();
        assert_eq!(pids.len(), 9);
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        let status = self.process.wait().unwrap();
        // An orphan that nobody has reaped yet has no executable any more.
        let runs = |pid| Path::new(&format!("/proc/{pid}/exe")).exists();
        until("the nodes to end", || !pids.iter().any(runs));
        assert_eq!(self.scratch.path().read_dir().unwrap().count(), 0, "it left a folder behind");
        status.success()
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        self.process.kill().ok();
    }
}

#[test]
fn the_demo_works_as_it_says_and_keeps_its_data() {
    let (folder, (address, _)) = (tempfile::tempdir().unwrap(), loopback_addresses()(NodeId(0)));
    let host = address.split(':').next().unwrap();
    let first = Demo::start(folder.path(), host);
    assert!(first.follow_advice(|_| true).contains("seattle"));
    assert!(first.check_leaves_nothing_after(Signal::INT));

    let mut moved = Command::new(BINARY);
    moved.args(["demo", "--host", host, "--port", "8700", "--keep"]).arg(folder.path());
    let said = moved.env("XDG_STATE_HOME", folder.path()).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("another --host, --port"));

    // Not even its log says that this node has run before.
    std::fs::remove_dir_all(folder.path().join("n4")).unwrap();
    let second = Demo::start(folder.path(), host);
    let log = || std::fs::read_to_string(folder.path().join("n4/log")).unwrap();
    until("the wiped node to log its disk", || log().contains("records="));
    assert!(!log().contains("incarnation=0 "), "a wiped node was founded again");
    assert!(second.follow_advice(|line| line.contains(" get ")).contains("100"));
    assert!(!second.check_leaves_nothing_after(Signal::KILL));
}
