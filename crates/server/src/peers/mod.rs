//! Carries frames between nodes, over one connection for each peer and lane, used both ways.
//!
//! Frames may be lost without harm, so nothing here waits or retransmits: what finds no room or no
//! connection is dropped, and the node sends again whatever still matters.
//!
//! The node's own task reads and writes the sockets, so a frame crosses no channel and wakes no other
//! task. Nothing is read while the node is behind, and TCP then holds the senders back.

mod connection;
mod framing;
mod handshake;
mod hello;
mod link;
mod ready;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use edgeward_node::Lane;
use edgeward_topology::NodeId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

pub(crate) use self::framing::Wire;
use self::handshake::Stream;
use self::link::Link;
use self::ready::ReadyLinks;
use crate::NodeHandle;
use crate::listener::{Throttle, accept};
use crate::tls::Tls;
use crate::unauthenticated::Pool;

/// How many accepted connections may wait for the node's task.
const MOST_OFFERS: usize = 4096;

/// Frames that one poll brought from one peer.
pub(crate) struct Arrival<F> {
    pub(crate) from: NodeId,
    pub(crate) frames: Vec<F>,
}

/// What the links and the listener share.
pub(crate) struct Network {
    handle: NodeHandle,
    cluster: u64,
    tls: Option<Tls>,
    /// Connections that peers have dialled.
    offers: mpsc::Sender<(NodeId, Lane, Stream)>,
    warnings: Throttle,
}

/// The node's end of the transport. It makes progress only while it is polled for arrivals.
pub(crate) struct Peers<F> {
    network: Arc<Network>,
    offers: mpsc::Receiver<(NodeId, Lane, Stream)>,
    /// By [`link_index`].
    links: Vec<Option<Box<Link>>>,
    ready: Arc<ReadyLinks>,
    /// Empty between calls, and kept for its allocation.
    polling: Vec<usize>,
    unflushed: Vec<usize>,
    /// At most one for each link, since the links are polled only while this is empty.
    arrivals: VecDeque<Arrival<F>>,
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
    /// Without `tls`, peers are taken at their word.
    pub(crate) fn new(handle: NodeHandle, cluster: u64, tls: Option<Tls>) -> Self {
        let (offering, offers) = mpsc::channel(MOST_OFFERS);
        let (links, ready, polling, unflushed, arrivals, warnings) = Default::default();
        let network = Arc::new(Network { handle, cluster, tls, offers: offering, warnings });
        Self { network, offers, links, ready, polling, unflushed, arrivals }
    }

    /// Accepts peers' connections for ever. Each is in `pool` until its handshake has ended.
    pub(crate) fn listen(
        &self,
        listener: TcpListener,
        pool: Pool,
    ) -> impl Future<Output = ()> + use<F> {
        self.network.clone().listen(listener, pool)
    }

    /// Queues a frame until the next [`Self::flush`].
    pub(crate) fn send(&mut self, to: NodeId, lane: Lane, frame: &F) {
        if self.link(to, lane).enqueue(frame) {
            self.unflushed.push(link_index(to, lane));
        }
    }

    /// Writes the queued frames, with one system call for each link. Never waits.
    pub(crate) fn flush(&mut self) {
        for index in self.unflushed.drain(..) {
            self.links[index].as_mut().expect("links are never removed").flush();
        }
    }

    /// Waits for frames. It may be cancelled at any point.
    pub(crate) async fn receive(&mut self) -> Arrival<F> {
        poll_fn(|cx| self.poll_receive(cx)).await
    }

    pub(crate) fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<Arrival<F>> {
        while let Poll::Ready(Some((peer, lane, stream))) = self.offers.poll_recv(cx) {
            self.link(peer, lane).on_offer(stream);
        }
        self.ready.register(cx.waker());
        self.read_sockets();
        self.take_arrival().map_or(Poll::Pending, Poll::Ready)
    }

    /// Polls each link that is ready, unless the last arrivals have yet to be taken.
    pub(crate) fn read_sockets(&mut self) {
        if !self.arrivals.is_empty() {
            return;
        }
        self.ready.take(&mut self.polling);
        for index in self.polling.drain(..) {
            let link = self.links[index].as_mut().expect("links are never removed");
            let frames = link.poll();
            if !frames.is_empty() {
                self.arrivals.push_back(Arrival { from: link.peer(), frames });
            }
        }
    }

    /// The next of the arrivals that have been read already.
    pub(crate) fn take_arrival(&mut self) -> Option<Arrival<F>> {
        self.arrivals.pop_front()
    }

    fn link(&mut self, peer: NodeId, lane: Lane) -> &mut Link {
        let index = link_index(peer, lane);
        if self.links.len() <= index {
            self.links.resize_with(index + 1, || None);
        }
        self.links[index].get_or_insert_with(|| {
            Box::new(Link::new(self.network.clone(), peer, lane, self.ready.waker(index)))
        })
    }
}

impl Network {
    async fn listen(self: Arc<Self>, listener: TcpListener, pool: Pool) {
        loop {
            let (stream, remote) = accept(&listener).await;
            let network = self.clone();
            pool.spawn(remote, async move |_| network.admit(stream, remote).await);
        }
    }

    async fn admit(&self, stream: TcpStream, remote: SocketAddr) {
        match handshake::answer(self, stream).await {
            // With no room for the offer the connection closes, and the peer dials again.
            Ok(offer) => _ = self.offers.try_send(offer),
            Err(error) => self.report(remote, &error),
        }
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
