//! Carries frames between nodes, over one connection for each peer and lane, used both ways.
//!
//! Nothing here waits or retransmits: a frame that finds no room or no connection is dropped. The
//! node's links number the frames, so it learns of the loss and sends again whatever still matters.

mod connection;
mod framing;
mod handshake;
mod hello;
mod link;
mod pulse;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use edgeward_node::{Lane, MemoryBudget};
use edgeward_topology::{NodeId, Topology};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

pub(crate) use self::framing::Wire;
use self::link::LinkHandle;
use self::queue::SharedRoom;
use crate::NodeHandle;
use crate::listener::{Throttle, accept};
use crate::tls::Tls;
use crate::unauthenticated::Pool;

/// Frames that one read brought from one peer. With none, it says that a long frame is still arriving.
pub(crate) struct Arrival<F> {
    pub(crate) from: NodeId,
    pub(crate) frames: Vec<F>,
    _room: OwnedSemaphorePermit,
}

/// What the tasks of one node's transport share.
pub(crate) struct Network<F> {
    handle: NodeHandle,
    cluster: u64,
    /// What this node's own file says, which may be older or newer than the catalog.
    own_topology: Topology,
    tls: Option<Tls>,
    runtime: Handle,
    links: Mutex<HashMap<usize, LinkHandle<F>>>,
    inbox: mpsc::UnboundedSender<Arrival<F>>,
    /// Connections stop reading while `inbox_bytes` wait for the node.
    inbox_room: Arc<Semaphore>,
    inbox_bytes: usize,
    queue_room: Arc<SharedRoom>,
    warnings: Throttle,
}

/// The node's end of the transport.
pub(crate) struct Peers<F> {
    pub(crate) arrivals: mpsc::UnboundedReceiver<Arrival<F>>,
    network: Arc<Network<F>>,
    outlet: Outlet<F>,
}

/// A way to send frames.
pub(crate) struct Outlet<F> {
    network: Arc<Network<F>>,
    /// By [`link_index`], so that sending takes no lock.
    queues: Vec<Option<mpsc::Sender<F>>>,
}

/// Why a connection with a peer failed.
#[derive(Debug, thiserror::Error)]
enum PeerError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it does not speak Edgeward's peer protocol: is that a peer address?")]
    Stranger,
    #[error("it speaks wire format {theirs}, and this node {ours}: run releases that agree")]
    Format { theirs: u16, ours: u16 },
    #[error("it belongs to cluster {theirs:x}, not {ours:x}: compare the topology files")]
    Cluster { theirs: u64, ours: u64 },
    #[error("{expected} was expected at that address, but {found} is there")]
    Address { expected: NodeId, found: NodeId },
    #[error("only one of the two nodes runs with --plaintext")]
    Security,
    #[error("it claims to be {0}, which its certificate does not bear out")]
    Impostor(NodeId),
    #[error("it announced a frame of {0} bytes, which is over the limit")]
    Oversized(usize),
    #[error("it sent a malformed frame: {0}")]
    Malformed(String),
    #[error("it hung up in the middle of a frame")]
    Truncated,
}

impl<F: Wire> Peers<F> {
    /// Connections will run on `runtime`. Without `tls`, peers are taken at their word.
    pub(crate) fn new(
        handle: NodeHandle,
        (cluster, own_topology): (u64, Topology),
        tls: Option<Tls>,
        runtime: Handle,
        memory: MemoryBudget,
    ) -> Self {
        let (inbox, arrivals) = mpsc::unbounded_channel();
        let inbox_bytes = memory.peer_queue();
        let inbox_room = Arc::new(Semaphore::new(inbox_bytes));
        let (links, warnings) = Default::default();
        let network = Network {
            handle,
            cluster,
            own_topology,
            tls,
            runtime,
            links,
            inbox,
            inbox_room,
            inbox_bytes,
            queue_room: SharedRoom::new(memory),
            warnings,
        };
        let network = Arc::new(network);
        Self { arrivals, outlet: Outlet { network: network.clone(), queues: Vec::new() }, network }
    }

    /// Accepts peers' connections for ever. Each is in `pool` until its handshake has ended.
    pub(crate) fn listen(
        &self,
        listener: TcpListener,
        pool: Pool,
    ) -> impl Future<Output = ()> + use<F> {
        let network = self.network.clone();
        async move {
            loop {
                let (stream, remote) = accept(&listener).await;
                let network = network.clone();
                pool.spawn(remote, async move |_| network.admit(stream, remote).await);
            }
        }
    }

    /// Never waits.
    pub(crate) fn send(&mut self, to: NodeId, lane: Lane, frame: F) {
        self.outlet.send(to, lane, frame);
    }

    /// For another task.
    pub(crate) fn outlet(&self) -> Outlet<F> {
        Outlet { network: self.network.clone(), queues: Vec::new() }
    }
}

impl<F: Wire> Outlet<F> {
    /// Never waits.
    pub(crate) fn send(&mut self, to: NodeId, lane: Lane, frame: F) {
        let index = link_index(to, lane);
        if self.queues.len() <= index {
            self.queues.resize(index + 1, None);
        }
        let queue = self.queues[index].get_or_insert_with(|| self.network.link(to, lane).frames);
        match queue.try_send(frame) {
            Ok(()) => {}
            Err(TrySendError::Full(_)) => _ = self.network.handle.metrics().dropped_frames.inc(),
            Err(TrySendError::Closed(_)) => panic!("the link to {to} has died"),
        }
    }
}

impl<F: Wire> Network<F> {
    async fn admit(self: &Arc<Self>, stream: TcpStream, remote: SocketAddr) {
        match handshake::answer(self, stream).await {
            Ok((peer, lane, stream)) => {
                // With no room for the offer the connection closes, and the peer dials again.
                _ = self.link(peer, lane).offers.try_send(stream);
                if let Some(node) = self.handle.catalog().topology.node(peer) {
                    tokio::spawn(edgeward_dial::learn(node.peer_address.clone(), remote));
                }
            }
            Err(error) => self.report(remote, &error),
        }
    }

    fn link(self: &Arc<Self>, peer: NodeId, lane: Lane) -> LinkHandle<F> {
        let mut links = self.links.lock().expect("nothing panics while holding the lock");
        links.entry(link_index(peer, lane)).or_insert_with(|| link::spawn(self, peer, lane)).clone()
    }

    /// Peers come and go all the time, so only what an operator can mend is worth a warning.
    fn report(&self, peer: impl std::fmt::Display, error: &PeerError) {
        // rustls wraps its own errors, bad certificates among them, as invalid data.
        if matches!(error, PeerError::Io(io) if io.kind() != io::ErrorKind::InvalidData) {
            return tracing::debug!(%peer, %error, "no connection with a peer");
        }
        if self.warnings.allows() {
            tracing::warn!(%peer, %error, "refused a peer's connection");
        }
        self.handle.metrics().refused_peers.inc();
    }
}

fn link_index(peer: NodeId, lane: Lane) -> usize {
    2 * peer.index() + usize::from(matches!(lane, Lane::Bulk))
}
