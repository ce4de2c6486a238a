//! What an operator decides about one node, and what can stop it from running.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;

use edgeward_node::Settings;
use edgeward_topology::{NodeId, Topology};

use crate::{AllowedOrigin, Birth, PublicCertificateFiles, Secrets, SecretsError};

/// Everything that [`crate::run()`] needs.
pub struct Config {
    /// The program's version and commit.
    pub release: &'static str,
    /// Which node this is, and how it behaves.
    pub settings: Settings,
    /// The cluster, until the catalog says otherwise.
    pub topology: Topology,
    /// The name of its machine, if that is to come before what the topology says.
    pub host: Option<String>,
    /// The folder that is the node's disk.
    pub data: PathBuf,
    /// A folder on the host's own disk, which is not put back with that.
    pub host_data: PathBuf,
    /// Present if this process has just founded that disk.
    pub birth: Option<Birth>,
    /// Its keys and certificates.
    pub secrets: Secrets,
    /// Turns TLS off, for peers and clients alike.
    pub plaintext: bool,
    /// Makes the founding keyspaces of a cluster of one node tolerate no failure, so that it can hold them.
    pub unreplicated: bool,
    /// How browsers and players' devices reach it.
    pub public: PublicAccess,
    /// Where to listen, if not at the hosts that the topology gives.
    pub listen_host: Option<IpAddr>,
    /// Where to serve the monitoring routes in plain HTTP, besides the client address.
    pub metrics_address: Option<String>,
    /// Only tests choose.
    pub threads: Threads,
    /// The most connections of clients that have shown a token.
    pub max_connections: u32,
    /// With less room than this on its disk, the node steps aside.
    pub min_free_bytes: u64,
    /// How often the disk is rid of all that has been deleted.
    pub purge_period: std::time::Duration,
    /// The hypervisor's VMClock device, which need not exist.
    pub vm_clock: PathBuf,
    /// A file of [`edgeward_link::Rules`]. Without one, no fault can be injected.
    pub faults: Option<PathBuf>,
}

/// When a node's connections, TLS and encoding have a thread of their own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Threads {
    /// While the node's is full, if a core is free.
    ByLoad,
    /// At any load.
    Apart,
    /// They gain it and lose it many times a second.
    Restless,
}

/// What the client port offers to clients that do not trust the cluster's authority.
#[derive(Default)]
pub struct PublicAccess {
    /// The web pages that may use the node.
    pub origins: Vec<AllowedOrigin>,
    /// It is shown to clients that ask for one of its names.
    pub certificate: Option<PublicCertificateFiles>,
    /// Lets connections from this machine, such as a proxy's, do without TLS.
    pub loopback_plaintext: bool,
}

/// Why a node cannot start, or had to stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ServerError {
    #[error("node {0} is not in the topology")]
    NoSuchNode(NodeId),
    #[error("only a cluster of one node can be unreplicated")]
    NotAlone,
    #[error(
        "this process may open {0} files, and a node needs {least}: raise `ulimit -Hn` or LimitNOFILE",
        least = crate::descriptors::LEAST
    )]
    TooFewFiles(u64),
    #[error("cannot listen on {address}: {cause}; {}", listening_advice(cause))]
    Listen { address: String, cause: io::Error },
    #[error("cannot use the fault rules in {}: {why}", path.display())]
    Rules { path: PathBuf, why: String },
    #[error(transparent)]
    Secrets(#[from] SecretsError),
    #[error(transparent)]
    Disk(#[from] edgeward_storage::Error),
    #[error("the operating system refused a thread, timer or signal: {0}")]
    System(#[from] io::Error),
}

fn listening_advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => "is the node running already?",
        io::ErrorKind::PermissionDenied => "this user may not use that port",
        io::ErrorKind::AddrNotAvailable => {
            "that is not an address of this host. Behind NAT, give --listen-host 0.0.0.0"
        }
        _ => "correct the name, or give --listen-host",
    }
}
