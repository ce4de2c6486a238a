//! Small clusters, and patience.

use std::ops::Deref;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use edgeward_client::Client;
use edgeward_link::{NodeFaults, Rules};
use edgeward_local::{Cluster, Spec, loopback_addresses};
use edgeward_topology::{NodeId, Topology, TopologyFile};
use tempfile::TempDir;

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_edgeward");
/// Only a test that is failing waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);
pub(crate) const ROUND_TRIP_MS: u32 = 40;

/// A cluster in a folder of its own, with three one-node sites in each zone.
pub(crate) struct TestCluster {
    cluster: Cluster,
    _folder: TempDir,
}

impl TestCluster {
    pub(crate) fn create(file: TopologyFile, node_args: &[&str]) -> Self {
        Self::create_in(TempDir::new().unwrap(), BINARY, file, node_args)
    }

    pub(crate) fn create_in(
        folder: TempDir,
        binary: impl Into<PathBuf>,
        file: TopologyFile,
        node_args: &[&str],
    ) -> Self {
        let mut spec = Spec::new(binary, folder.path(), Topology::new(file).unwrap());
        spec.rules = Some(Rules::harmless());
        spec.node_args = node_args.iter().map(|arg| (*arg).to_owned()).collect();
        Self { cluster: Cluster::create(spec).unwrap(), _folder: folder }
    }

    pub(crate) fn running(zones: usize, node_args: &[&str]) -> Self {
        let cluster = Self::create(grid(zones), node_args);
        cluster.start_and_wait();
        cluster
    }

    pub(crate) fn start_and_wait(&self) {
        self.start_all().unwrap();
        self.wait_ready(PATIENCE).unwrap();
    }

    pub(crate) async fn client(&self) -> Client {
        let builder = Client::builder(self.topology().nodes().map(|node| &node.client_address));
        let builder = builder.ca_pem(std::fs::read(self.ca_path()).unwrap()).timeout(PATIENCE);
        builder.token(self.token().unwrap()).site("z0-s0").connect().await.unwrap()
    }

    pub(crate) fn afflict(&self, node: NodeId, faults: NodeFaults) {
        self.set_rules(&Rules { nodes: [(node, faults)].into(), ..Rules::harmless() }).unwrap();
    }

    pub(crate) fn until_metric(&self, node: NodeId, series: &str, wanted: impl Fn(f64) -> bool) {
        until(series, || self.metric(node, &format!("edgeward_{series}")).is_ok_and(&wanted));
    }

    pub(crate) fn until_logged(&self, node: NodeId, text: &str) {
        until(text, || std::fs::read_to_string(self.log_path(node)).unwrap().contains(text));
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.nodes().iter().for_each(|node| eprintln!("--- {node}\n{}", self.log_tail(*node)));
        } else {
            assert_eq!(self.exits(), [], "no node may end by itself");
        }
    }
}

pub(crate) fn grid(zones: usize) -> TopologyFile {
    let file = TopologyFile::grid([zones, 3, 1], |_, _| ROUND_TRIP_MS, loopback_addresses());
    TopologyFile { directory_partitions: 4, ..file }
}

/// Blocks, so a test that has load running needs a runtime with a worker thread.
#[track_caller]
pub(crate) fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting for: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
