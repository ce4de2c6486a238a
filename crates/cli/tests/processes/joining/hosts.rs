//! An operator's machine and the nodes' hosts, each with a folder and a loopback address of its own.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use edgeward_local::{Launcher, loopback_addresses};
use edgeward_topology::{NodeId, TopologyFile};
use tempfile::TempDir;

use super::shipped::Launch;
use crate::support::{BINARY, grid, until};

pub(super) struct Operator {
    folder: TempDir,
    addresses: Vec<String>,
    launcher: Launcher,
}

/// A running `init` or `cluster invite`, and what it printed.
pub(super) struct Invitation {
    process: Child,
    address: String,
    token: String,
}

pub(super) struct Host {
    folder: TempDir,
    site: String,
    ip: String,
    /// What it is given as `--host`, unless that is empty.
    pub(super) name: String,
    launcher: Launcher,
    /// What its supervisor runs at every start.
    launch: Option<Launch>,
    process: Option<Child>,
}

/// Three hosts at the sites `z0-s0` to `z0-s2`, and a topology that has them.
pub(super) fn one_zone() -> ([Host; 3], TopologyFile) {
    let hosts = ["z0-s0", "z0-s1", "z0-s2"].map(Host::new);
    let mut file = grid(1);
    for (site, host) in file.zones[0].sites.iter_mut().zip(&hosts) {
        site.nodes[0].client_address = format!("{}:7400", host.ip);
        site.nodes[0].peer_address = format!("{}:7401", host.ip);
    }
    (hosts, file)
}

impl Operator {
    pub(super) fn new(file: &TopologyFile) -> Self {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("topology.toml"), file.to_toml()).unwrap();
        let nodes = file.zones[0].sites.iter().flat_map(|site| &site.nodes);
        let addresses = nodes.map(|node| node.client_address.clone()).collect();
        Self { folder, addresses, launcher: Launcher::new().unwrap() }
    }

    pub(super) fn secrets(&self) -> PathBuf {
        self.folder.path().join("secrets")
    }

    pub(super) fn init(&self) -> Invitation {
        self.listen(self.command("init --topology topology.toml"))
    }

    pub(super) fn invite(&self, flags: &str) -> Invitation {
        self.listen(self.as_admin(&format!("cluster invite {flags}")))
    }

    pub(super) fn output(&self, args: &str) -> Output {
        self.as_admin(args).output().unwrap()
    }

    /// Checks the exit code, and returns all that was printed.
    #[track_caller]
    pub(super) fn run(&self, code: i32, args: &str) -> String {
        let output = self.output(args);
        assert_eq!(output.status.code(), Some(code), "{args}: {output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    pub(super) fn until_healthy(&self) {
        until("a healthy status", || self.output("status --check").status.success());
    }

    fn listen(&self, mut command: Command) -> Invitation {
        command
            .args(["--listen", &format!("{}:0", random_ip())])
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut process = self.launcher.launch(command, &[], None).unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["edgeward", "node", "--join", address, "--token", token, "--site", "SITE"] => {
                Invitation { process, address: address.into(), token: token.into() }
            }
            _ => panic!("{line} {:?}", process.wait_with_output()),
        }
    }

    fn as_admin(&self, args: &str) -> Command {
        let token = self
            .command("token create admin --access admin --secrets secrets")
            .output()
            .unwrap()
            .stdout;
        let mut command = self.command(args);
        command.env("EDGEWARD_TOKEN", String::from_utf8(token).unwrap().trim());
        command
            .env("EDGEWARD_ADDRESS", self.addresses.join(","))
            .env("EDGEWARD_CA", "secrets/ca.pem");
        command
    }

    fn command(&self, args: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(args.split_whitespace()).current_dir(self.folder.path());
        command.env("EDGEWARD_SECRETS", "secrets").env("EDGEWARD_TIMEOUT", "90s");
        command
    }
}

impl Invitation {
    /// Waits for the command to end, and returns whether it succeeded.
    pub(super) fn succeeds(&mut self) -> bool {
        self.exit_code() == Some(0)
    }

    pub(super) fn exit_code(&mut self) -> Option<i32> {
        until("the invitation to end", || self.process.try_wait().unwrap().is_some());
        self.process.wait().unwrap().code()
    }
}

impl Host {
    pub(super) fn new(site: &str) -> Self {
        let (folder, launcher) = (TempDir::new().unwrap(), Launcher::new().unwrap());
        Self {
            folder,
            site: site.into(),
            ip: random_ip(),
            name: String::new(),
            launcher,
            launch: None,
            process: None,
        }
    }

    pub(super) fn client_address(&self) -> String {
        format!("{}:7400", self.ip)
    }

    /// Starts the node as a shipped file does, or else with the command that was printed.
    pub(super) fn join(&mut self, invitation: &Invitation, shipped: Option<Launch>) {
        let Invitation { address, token, .. } = invitation;
        self.launch = Some(match shipped {
            Some(mut launch) => {
                let names =
                    ["EDGEWARD_JOIN", "EDGEWARD_JOIN_TOKEN", "EDGEWARD_SITE"].map(String::from);
                launch
                    .variables
                    .extend(names.into_iter().zip([address, token, &self.site].map(String::clone)));
                launch
            }
            None => {
                let args = ["node", "--join", address, "--token", token, "--site", &self.site];
                Launch { args: args.map(String::from).into(), variables: Vec::new() }
            }
        });
        self.start();
    }

    /// Runs what it ran before, with the host's folder in place of `/`.
    pub(super) fn start(&mut self) {
        self.kill();
        let (launch, mut command) = (self.launch.as_ref().unwrap(), Command::new(BINARY));
        // Every loopback connection comes from 127.0.0.1, so the default would not do.
        command
            .args(&launch.args)
            .current_dir(self.folder.path())
            .env("EDGEWARD_HOST", &self.name)
            .env("EDGEWARD_ADVERTISE", &self.ip);
        for (name, value) in &launch.variables {
            let value = value.trim_start_matches('/').replace("$(EDGEWARD_ADVERTISE)", &self.ip);
            command.env(name, value.replace("127.0.0.1:7402", &format!("{}:7402", self.ip)));
        }
        command.stderr(File::create(self.folder.path().join("log")).unwrap());
        self.process = Some(self.launcher.launch(command, &[], None).unwrap());
    }

    pub(super) fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    #[track_caller]
    pub(super) fn check_fails(&mut self, saying: &str) {
        until("the node to end", || self.process.as_mut().unwrap().try_wait().unwrap().is_some());
        assert!(self.log().contains(saying), "{}", self.log());
    }

    pub(super) fn until_logged(&self, text: &str) {
        until(text, || self.log().contains(text));
    }

    /// Whether the first disk that the node opens is a founding one. The label would not tell,
    /// because a node sets such a disk aside if its peers remember an earlier one.
    pub(super) fn has_founding_disk(&self) -> bool {
        self.until_logged("opened the disk");
        let log = self.log().replace("\":", "=").replace(',', " ");
        let opened = log.lines().find(|line| line.contains("opened the disk")).unwrap();
        opened.contains("incarnation=0 ")
    }

    pub(super) fn data(&self) -> PathBuf {
        self.path("EDGEWARD_DATA", "edgeward-data")
    }

    pub(super) fn secrets(&self) -> PathBuf {
        self.path("EDGEWARD_SECRETS", "edgeward-secrets")
    }

    pub(super) fn wipe_data(&mut self) {
        self.kill();
        fs::remove_dir_all(self.data()).unwrap();
    }

    pub(super) fn wipe_secrets(&mut self) {
        self.kill();
        fs::remove_dir_all(self.secrets()).unwrap();
    }

    fn path(&self, variable: &str, default: &str) -> PathBuf {
        let set =
            self.launch.iter().flat_map(|it| &it.variables).find(|(name, _)| name == variable);
        self.folder.path().join(set.map_or(default, |(_, path)| path.trim_start_matches('/')))
    }

    fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap_or_default()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.site, self.log());
        }
    }
}

fn random_ip() -> String {
    loopback_addresses()(NodeId(0)).0.split(':').next().unwrap().into()
}
