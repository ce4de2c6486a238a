//! Sets a cluster's folder up, and starts, signals and watches its processes.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edgeward_link::Rules;
use edgeward_server::Secrets;
use edgeward_storage::folder;
use edgeward_topology::{NodeId, Topology};
use rustix::process::{Pid, Signal, kill_process};

use crate::addresses::{metrics_address, random_host};
use crate::launcher::Launcher;
use crate::secrets::CERTIFICATE_DAYS;

const POLL: Duration = Duration::from_millis(20);

/// What cluster to run.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The `edgeward` binary.
    pub binary: PathBuf,
    /// Where everything is kept. A folder that was used before is taken up again.
    pub folder: PathBuf,
    /// The whole cluster.
    pub topology: Topology,
    /// The nodes to run on this machine, if not all.
    pub here: Option<Vec<NodeId>>,
    /// A folder from `edgeward certs init`, if several machines must share one.
    pub secrets: Option<PathBuf>,
    /// Whether a new `folder` begins a new cluster. If not, its nodes start on empty disks.
    pub may_found: bool,
    /// The faults to start with. Without any, none can be injected later.
    pub rules: Option<Rules>,
    /// More flags for `edgeward node`.
    pub node_args: Vec<String>,
    /// The most that each node may allocate. One that asks for more is refused, and ends.
    pub memory_bytes: Option<u64>,
    /// The cores that a node is confined to, if any.
    pub cores: BTreeMap<NodeId, Vec<usize>>,
}

impl Spec {
    /// Every node on this machine, with new secrets and no faults.
    pub fn new(binary: impl Into<PathBuf>, folder: impl Into<PathBuf>, topology: Topology) -> Self {
        let (binary, folder) = (binary.into(), folder.into());
        let (secrets, rules, node_args, memory_bytes, cores) = Default::default();
        Self {
            binary,
            folder,
            topology,
            here: None,
            secrets,
            may_found: true,
            rules,
            node_args,
            memory_bytes,
            cores,
        }
    }
}

/// This machine's part of a cluster. Dropping it kills the processes, and keeps the folder.
///
/// Its methods block, and may be called from several threads.
pub struct Cluster {
    spec: Spec,
    nodes: Vec<NodeId>,
    secrets: PathBuf,
    token: OnceLock<String>,
    metrics_host: Ipv4Addr,
    children: Mutex<BTreeMap<NodeId, Child>>,
    launcher: Launcher,
    http: ureq::Agent,
}

impl Cluster {
    /// Founds the cluster if its folder is new, and issues any missing certificates. Starts nothing.
    pub fn create(spec: Spec) -> Result<Self> {
        let http = ureq::Agent::config_builder()
            .proxy(None)
            .max_idle_connections(0)
            .timeout_global(Some(Duration::from_secs(5)));
        let all = || spec.topology.nodes().map(|node| node.id).collect();
        let cluster = Self {
            nodes: spec.here.clone().unwrap_or_else(all),
            secrets: spec.secrets.clone().unwrap_or_else(|| spec.folder.join("secrets")),
            token: OnceLock::new(),
            metrics_host: random_host(),
            children: Mutex::default(),
            launcher: Launcher::new()?,
            http: http.build().into(),
            spec,
        };
        let context = || format!("cannot set up a cluster in {}", cluster.folder().display());
        cluster.set_up().with_context(context)?;
        Ok(cluster)
    }

    fn set_up(&self) -> Result<()> {
        fs::create_dir_all(self.folder())?;
        fs::write(self.topology_path(), self.topology().file().to_toml())?;
        if let Some(rules) = &self.spec.rules {
            self.set_rules(rules)?;
        }
        self.nodes.iter().try_for_each(|node| fs::create_dir_all(self.node_folder(*node)))?;
        // `init` leaves its authority here, so a folder is founded once, whatever is wiped later.
        let own_secrets = self.folder().join("secrets");
        if self.spec.may_found && !Secrets::new(&own_secrets).ca_path().exists() {
            self.found(&own_secrets)?;
        }
        for node in &self.nodes {
            if !self.secrets().certificate_path(*node).exists() {
                self.secrets().issue(self.topology(), *node, CERTIFICATE_DAYS)?;
            }
        }
        Ok(())
    }

    /// Machines that share secrets each found their own nodes, and never use the authority that this makes.
    fn found(&self, secrets: &Path) -> Result<()> {
        let run = |args: &[&OsStr]| crate::secrets::run(&self.spec.binary, args, secrets);
        let (topology, data) = (self.topology_path(), self.folder().join("{node}/data"));
        let topology = ["--topology".as_ref(), topology.as_os_str()];
        let mut founders =
            self.topology().nodes().filter(|it| !it.added && self.nodes.contains(&it.id));
        if run(&["init", "--help"].map(OsStr::new)).is_ok() {
            let ids: Vec<_> = self.nodes.iter().map(|node| node.0.to_string()).collect();
            let ids = OsString::from(format!("--id={}", ids.join(",")));
            let init = ["init".as_ref(), "--here".as_ref(), data.as_os_str(), &ids];
            run(&[&init[..], &topology].concat())?;
            if self.spec.secrets.is_some() {
                let tie = self.secrets().tie()?;
                founders.try_for_each(|it| folder::retie(&self.data_folder(it.id), &tie))?;
            }
            return Ok(());
        }
        // The lab also measures builds from before `init`.
        run(&[["certs", "init"].map(OsStr::new), topology].concat())?;
        for node in founders {
            let output = self.command(&["disk", "found"], node.id).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
        Ok(())
    }

    /// The nodes of this machine.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// The whole cluster.
    pub fn topology(&self) -> &Topology {
        &self.spec.topology
    }

    /// Where everything is kept.
    pub fn folder(&self) -> &Path {
        &self.spec.folder
    }

    /// The topology as a file.
    pub fn topology_path(&self) -> PathBuf {
        self.folder().join("topology.toml")
    }

    /// A node's disk, which may be wiped, copied or damaged while the node is down.
    pub fn data_folder(&self, node: NodeId) -> PathBuf {
        self.node_folder(node).join("data")
    }

    /// What a node has logged, over all its starts.
    pub fn log_path(&self, node: NodeId) -> PathBuf {
        self.node_folder(node).join("log")
    }

    /// The keys and certificates.
    pub fn secrets(&self) -> Secrets {
        Secrets::new(&self.secrets)
    }

    /// The certificate that clients must trust.
    pub fn ca_path(&self) -> PathBuf {
        self.secrets().ca_path()
    }

    /// A token that may do anything.
    pub fn token(&self) -> Result<String> {
        if let Some(token) = self.token.get() {
            return Ok(token.clone());
        }
        let (token, _) = crate::credentials(&self.spec.binary, &self.secrets)?;
        Ok(self.token.get_or_init(|| token).clone())
    }

    /// Where a node serves `/metrics`, `/livez` and `/readyz` in plain HTTP.
    pub fn metrics_address(&self, node: NodeId) -> SocketAddr {
        metrics_address(self.metrics_host, node)
    }

    /// Starts every node that is not running, and does not wait for them.
    pub fn start_all(&self) -> Result<()> {
        let mut stopped = self.nodes.iter().filter(|node| self.pid(**node).is_none());
        stopped.try_for_each(|node| self.start(*node))
    }

    /// Starts a node, and does not wait for it.
    pub fn start(&self, node: NodeId) -> Result<()> {
        self.start_with(node, &[])
    }

    /// Likewise, with more flags for this one start.
    pub fn start_with(&self, node: NodeId, args: &[&str]) -> Result<()> {
        ensure!(self.nodes.contains(&node), "{node} does not run on this machine");
        ensure!(self.pid(node).is_none(), "{node} is running already");
        let log = File::options().create(true).append(true).open(self.log_path(node))?;
        let mut command = self.node_command(node);
        command.args(args).stdout(log.try_clone()?).stderr(log);
        let cores = self.spec.cores.get(&node).map_or(&[][..], Vec::as_slice);
        let child = self.launcher.launch(command, cores, self.spec.memory_bytes);
        self.children().insert(node, child.with_context(|| format!("cannot start {node}"))?);
        Ok(())
    }

    /// The command that [`Self::start`] runs.
    pub fn node_command(&self, node: NodeId) -> Command {
        let mut command = self.command(&["node"], node);
        command.arg("--secrets").arg(&self.secrets);
        // Older releases would refuse the flag.
        command.env("EDGEWARD_HOST_DATA", self.node_folder(node));
        command.arg("--metrics-address").arg(self.metrics_address(node).to_string());
        if self.spec.rules.is_some() {
            command.arg("--faults").arg(self.rules_path());
        }
        command.args(&self.spec.node_args);
        command
    }

    /// The program, with the address of `node` and a token that may do anything.
    pub fn operator_command(&self, node: NodeId) -> Result<Command> {
        let entry = self.topology().node(node).with_context(|| format!("there is no {node}"))?;
        let mut command = Command::new(&self.spec.binary);
        command.env("EDGEWARD_ADDRESS", &entry.client_address).env("EDGEWARD_CA", self.ca_path());
        command.env("EDGEWARD_TOKEN", self.token()?);
        Ok(command)
    }

    /// `None` unless the node is running or paused.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        let mut children = self.children();
        let child = children.get_mut(&node)?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// The nodes that have ended without being waited for, with how: crashes, mostly.
    pub fn exits(&self) -> Vec<(NodeId, ExitStatus)> {
        let exit = |(node, child): (&NodeId, &mut Child)| Some((*node, child.try_wait().ok()??));
        self.children().iter_mut().filter_map(exit).collect()
    }

    /// Ends a node with SIGKILL, if it is running, and waits until it has gone.
    pub fn kill(&self, node: NodeId) -> Result<()> {
        let Some(mut child) = self.children().remove(&node) else { return Ok(()) };
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    /// Kills all the nodes at once.
    pub fn kill_all(&self) -> Result<()> {
        self.children().values_mut().try_for_each(Child::kill)?;
        self.nodes.iter().try_for_each(|node| self.kill(*node))
    }

    /// Kills a node, and takes what it kept in its host's memory, as a loss of power would.
    pub fn power_off(&self, node: NodeId) -> Result<()> {
        self.kill(node)?;
        let data = self.data_folder(node);
        // A disk whose label cannot be read will not be asked for its seal.
        Ok(folder::label(&data).map_or(Ok(()), |_| folder::forget_seal(&data))?)
    }

    /// Likewise, and takes what it kept on its host's own disk too, as if the machine were a new one.
    pub fn replace_host(&self, node: NodeId) -> Result<()> {
        self.power_off(node)?;
        Ok(folder::forget_counterfoil(&self.data_folder(node), &self.node_folder(node))?)
    }

    /// Asks a node to stop with SIGTERM, and waits until it has.
    pub fn terminate(&self, node: NodeId) -> Result<ExitStatus> {
        self.signal(node, Signal::TERM)?;
        self.resume(node).ok();
        let mut child = self.children().remove(&node).context("it was killed meanwhile")?;
        Ok(child.wait()?)
    }

    /// Freezes a node. Its sockets stay open, so to others it is silent.
    pub fn pause(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::STOP)
    }

    /// Wakes a frozen node.
    pub fn resume(&self, node: NodeId) -> Result<()> {
        self.signal(node, Signal::CONT)
    }

    /// Deletes the disks that a node has set aside, without asking whether they are needed.
    pub fn prune(&self, node: NodeId) -> Result<()> {
        Ok(edgeward_storage::folder::delete_remains(&self.data_folder(node))?)
    }

    /// Replaces the faults in force on this machine's nodes.
    pub fn set_rules(&self, rules: &Rules) -> Result<()> {
        ensure!(self.spec.rules.is_some(), "the cluster was created without fault injection");
        rules.check(self.topology())?;
        let draft = self.rules_path().with_added_extension("new");
        fs::write(&draft, serde_json::to_vec_pretty(rules)?)?;
        fs::rename(draft, self.rules_path())?;
        self.reload();
        Ok(())
    }

    /// Makes the running nodes read their certificates and rules again.
    pub fn reload(&self) {
        for node in &self.nodes {
            // One that is down reads them when it starts.
            self.signal(*node, Signal::HUP).ok();
        }
    }

    /// Waits until every node that was started serves. Fails early if one has ended.
    pub fn wait_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let started: Vec<_> = self.children().keys().copied().collect();
        for node in started {
            while !self.is_ready(node) {
                if let Some((node, status)) = self.exits().first() {
                    bail!("{node} ended ({status}). Its log ends:\n{}", self.log_tail(*node));
                }
                if Instant::now() > deadline {
                    let tail = self.log_tail(node);
                    bail!("{node} is not ready after {timeout:?}. Its log ends:\n{tail}");
                }
                thread::sleep(POLL);
            }
        }
        Ok(())
    }

    /// Whether a node says that it serves.
    pub fn is_ready(&self, node: NodeId) -> bool {
        self.get(node, "readyz").is_ok()
    }

    /// A node's `/metrics`.
    pub fn metrics(&self, node: NodeId) -> Result<String> {
        self.get(node, "metrics")
    }

    /// One series of [`Self::metrics`], such as `edgeward_elections_total`.
    pub fn metric(&self, node: NodeId, series: &str) -> Result<f64> {
        let text = self.metrics(node)?;
        let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("{node} has no {series}"))?.parse()?)
    }

    /// The last lines that a node logged.
    pub fn log_tail(&self, node: NodeId) -> String {
        let log = fs::read_to_string(self.log_path(node)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(15)..].join("\n")
    }

    fn get(&self, node: NodeId, route: &str) -> Result<String> {
        let url = format!("http://{}/{route}", self.metrics_address(node));
        Ok(self.http.get(url).call()?.body_mut().read_to_string()?)
    }

    fn signal(&self, node: NodeId, signal: Signal) -> Result<()> {
        // The lock keeps others from reaping the child, after which its number may be reused.
        let mut children = self.children();
        let child = children.get_mut(&node).with_context(|| format!("{node} is not running"))?;
        ensure!(child.try_wait()?.is_none(), "{node} has ended");
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    fn command(&self, subcommand: &[&str], node: NodeId) -> Command {
        let mut command = Command::new(&self.spec.binary);
        command.args(subcommand).args(["--id", &node.0.to_string()]).stdin(Stdio::null());
        command.arg("--topology").arg(self.topology_path());
        command.arg("--data").arg(self.data_folder(node));
        command
    }

    fn node_folder(&self, node: NodeId) -> PathBuf {
        self.folder().join(node.to_string())
    }

    fn rules_path(&self) -> PathBuf {
        self.folder().join("rules.json")
    }

    fn children(&self) -> MutexGuard<'_, BTreeMap<NodeId, Child>> {
        self.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // If this fails, the kernel kills them as the launcher's thread ends.
        self.kill_all().ok();
        self.nodes.iter().for_each(|node| _ = self.power_off(*node));
    }
}
