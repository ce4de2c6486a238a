//! Unpacks a cluster that an earlier release left, for this one to run.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::ops::Deref;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use edgeward_topology::{NodeId, TopologyFile};
use tempfile::TempDir;

use crate::clocks::wrong_by;
use crate::support::{BINARY, TestCluster};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/released");
const TURN_PORT: u16 = 9000;

pub(super) fn unpack(name: &str) -> TempDir {
    let (folder, mut tar) = (TempDir::new().unwrap(), Command::new("tar"));
    tar.args(["-xJf", &format!("{ARCHIVES}/{name}.tar.xz"), "-C"]).arg(folder.path());
    crate::power_cut::run(&mut tar).unwrap();
    folder
}

pub(super) struct Recorded {
    cluster: TestCluster,
    /// The disks hold the nodes' addresses, so all who run one archive on a machine take turns.
    _turn: TcpListener,
}

impl Recorded {
    pub(super) fn unpack(name: &str) -> Self {
        let folder = unpack(name);
        let text = fs::read_to_string(folder.path().join("topology.toml")).unwrap();
        let file = TopologyFile::parse(&text).unwrap();
        let address: SocketAddr = file.zones[0].sites[0].nodes[0].peer_address.parse().unwrap();
        let turn = loop {
            match TcpListener::bind((address.ip(), TURN_PORT)) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                    std::thread::sleep(Duration::from_millis(100));
                }
                bound => break bound.unwrap(),
            }
        };
        let cluster = TestCluster::create_in(folder, BINARY, file, &["--checkpoint-mb", "1"]);
        fs::write(cluster.topology_path(), text).unwrap();
        // Another test's run of this archive may have left seals, which would show its disks to be old.
        cluster.nodes().iter().for_each(|node| cluster.power_off(*node).unwrap());
        Self { cluster, _turn: turn }
    }

    /// A file in which the script noted what it did.
    pub(super) fn text(&self, name: &str) -> String {
        fs::read_to_string(self.folder().join(name)).unwrap().trim().to_owned()
    }

    /// Sets the nodes' clocks, starts those that are down, and waits until they agree on the time.
    pub(super) fn start_at(&self, unix_ms: u64) {
        let offset_ms = unix_ms as i64 - UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        self.set_rules(&wrong_by(offset_ms, self.nodes())).unwrap();
        self.start_and_wait();
        crate::clocks::jump_to(self, offset_ms);
    }

    /// Replaces a node's volume by a snapshot of it.
    pub(super) fn put_back(&self, node: NodeId, snapshot: &str) {
        self.kill(node).unwrap();
        fs::remove_dir_all(self.data_folder(node)).unwrap();
        fs::rename(self.folder().join(snapshot), self.data_folder(node)).unwrap();
    }
}

impl Deref for Recorded {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}
