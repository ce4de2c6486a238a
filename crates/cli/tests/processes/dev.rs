//! `edgeward dev` serves both keyspaces from one node, and keeps its data only if it is asked to.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use edgeward_local::loopback_addresses;
use edgeward_topology::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::support::{BINARY, TestCluster, grid};

/// A machine with its own loopback address, and its own home and temporary folder.
struct Laptop {
    folder: TempDir,
    host: String,
}

impl Laptop {
    fn new() -> Self {
        let (address, _) = loopback_addresses()(NodeId(0));
        Self { folder: TempDir::new().unwrap(), host: address.split(':').next().unwrap().into() }
    }

    fn edgeward(&self, args: &[&str]) -> Command {
        let (mut command, folder) = (Command::new(BINARY), self.folder.path());
        command.args(args).current_dir(folder).env("TMPDIR", folder).env("XDG_STATE_HOME", folder);
        command.env("EDGEWARD_TIMEOUT", "90s");
        command
    }

    fn run_beside_dev(&self, flags: &[&str], script: &str) -> Output {
        let script = format!("edgeward() {{ '{BINARY}' \"$@\"; }}\n{script}");
        let mut command = self.edgeward(&["dev", "--host", &self.host]);
        command.args(flags).args(["--", "sh", "-ec", &script]).output().unwrap()
    }
}

#[test]
fn a_command_can_use_both_keyspaces_and_decides_the_exit_code() {
    let laptop = Laptop::new();
    let script = "for name in local/a regional/a; do
        edgeward put $name k in-$name --site paris >&2; edgeward get $name k; done
        exit 7";
    let output = laptop.run_beside_dev(&["--site", "paris"], script);
    assert_eq!(output.status.code(), Some(7), "{output:?}");
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(printed.contains("in-local/a") && printed.contains("in-regional/a"), "{printed}");
    assert_eq!(laptop.folder.path().read_dir().unwrap().count(), 0, "it left something behind");
}

#[test]
fn other_commands_find_it_and_its_folder_keeps_the_data() {
    let laptop = Laptop::new();
    let mut dev = laptop.edgeward(&["dev", "--host", &laptop.host, "--keep", "kept"]);
    let mut dev = dev.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Ready")));
    let put = laptop.edgeward(&["put", "regional/a", "k", "v"]).output().unwrap();
    kill_process(Pid::from_child(&dev), Signal::INT).unwrap();
    assert!(dev.wait().unwrap().success());
    assert!(put.status.success(), "{put:?}");

    let get = || laptop.run_beside_dev(&["--keep", "kept"], "edgeward get regional/a k");
    assert_eq!(String::from_utf8(get().stdout).unwrap().trim(), "v");
    fs::remove_dir_all(laptop.folder.path().join("kept/n0")).unwrap();
    assert!(String::from_utf8(get().stderr).unwrap().contains("data is gone"));
}

#[test]
fn a_node_of_a_larger_cluster_refuses_to_be_unreplicated() {
    let cluster = TestCluster::create(grid(1), &[]);
    let output = cluster.node_command(NodeId(0)).arg("--unreplicated").output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("only a cluster of one node"));
}
