//! The process's limit on open files, and the share of it that each use gets.
//!
//! A disk that cannot open a file stops the node, so no number of connections may take its share.

use edgeward_topology::Topology;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::ServerError;

/// For the engine's open tables, its compactions, the log, certificates, lookups and the runtimes.
const FOR_THE_NODE: u64 = edgeward_storage::folder::MAX_OPEN_FILES as u64 + 128;
/// Both lanes each way, and a question for its status.
const FOR_EACH_PEER: u64 = 5;
/// The client, peer and monitoring ports each have some for connections that have not authenticated.
const PORTS: u64 = 3;
pub(crate) const LEAST: u64 = 1024;

/// How many files and sockets the process may have open.
#[derive(Clone, Copy)]
pub(crate) struct Descriptors(u64);

impl Descriptors {
    pub(crate) fn of_process() -> Self {
        Self(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
    }

    /// Raises the limit as far as the process may. Fails if that is too few for a node.
    pub(crate) fn raise() -> Result<(), ServerError> {
        let limit = getrlimit(Resource::Nofile);
        if setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).is_err() {
            tracing::warn!(limit = limit.current, "cannot raise the limit on open files");
        }
        let Self(limit) = Self::of_process();
        if limit < LEAST { Err(ServerError::TooFewFiles(limit)) } else { Ok(()) }
    }

    /// What each port always has for connections that have not authenticated. All peers may dial at once.
    pub(crate) fn for_strangers(self, topology: &Topology) -> u64 {
        let peers = FOR_EACH_PEER * topology.nodes().count() as u64;
        (self.0 / 64).max(peers).max(LEAST / 8).min(self.0 / 8)
    }

    /// What is left for clients that have shown a token.
    pub(crate) fn for_clients(self, topology: &Topology) -> u32 {
        let peers = (FOR_EACH_PEER * topology.nodes().count() as u64).min(self.0 / 8);
        let others = FOR_THE_NODE + peers + PORTS * self.for_strangers(topology);
        self.0.saturating_sub(others).try_into().unwrap_or(u32::MAX)
    }

    /// For all connections of the client port together.
    pub(crate) fn for_client_port(self, topology: &Topology) -> usize {
        (u64::from(self.for_clients(topology)) + self.for_strangers(topology)) as usize
    }
}
