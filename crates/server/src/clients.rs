//! Accepts clients' connections, secures them, and hands them to the frontend.

use std::io;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use edgeward_topology::NodeId;
use rustls::pki_types::CertificateDer;
use rustls::server::Acceptor;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::LazyConfigAcceptor;

use crate::NodeHandle;
use crate::doors::Port;
use crate::frontend::{Frontend, Inflow};
use crate::listener::{Throttle, accept};
use crate::tls::{Tls, names_node};
use crate::unauthenticated::{Permit, Pool};

/// A client that vanished without a word gives its place up after about twice this.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// Left to itself, rustls makes a system call for every 4 KiB.
const READ_BYTES: usize = 32 << 10;
/// The first byte of a TLS handshake, which begins no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

static WARNINGS: Throttle = Throttle::new();

#[derive(Clone)]
pub(crate) struct Clients {
    pub(crate) handle: NodeHandle,
    pub(crate) frontend: Frontend,
    pub(crate) tls: Option<Tls>,
    pub(crate) loopback_plaintext: bool,
}

impl Clients {
    /// Runs until the node is stopping. Connections then finish by themselves.
    pub(crate) async fn listen(self, listener: TcpListener, pool: Pool) {
        loop {
            let (stream, remote) = tokio::select! {
                accepted = accept(&listener) => accepted,
                () = self.handle.stopping() => return,
            };
            self.admit(stream, remote, &pool);
        }
    }

    pub(crate) fn admit(&self, stream: TcpStream, remote: SocketAddr, pool: &Pool) {
        let clients = self.clone();
        pool.spawn(remote, async move |permit| {
            let sorted = clients.handle.doors().sort((Port::Client, stream, remote), addressee);
            if let Some(stream) = sorted.await
                && let Err(error) = clients.serve(stream, permit).await
            {
                clients.note_refusal(remote, &error);
            }
        });
    }

    async fn serve(&self, stream: TcpStream, permit: Permit) -> io::Result<()> {
        edgeward_link::tune(&stream)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 9);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        // The kernel counts retransmissions, so with the quick ones it would give up after 15 s.
        SockRef::from(&stream).set_tcp_user_timeout(Some(2 * KEEPALIVE))?;
        let Some(tls) = self.tls_for(&stream, permit.remote()).await? else {
            self.frontend.clone().serve(stream, permit).await;
            return Ok(());
        };
        let (stream, inflow) = Inflow::of(stream);
        let stream = BufReader::with_capacity(READ_BYTES, stream);
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let config = tls.current().for_client_port(&start.client_hello());
        let stream = start.into_stream(config).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(|chain| chain.first());
        let frontend = match certificate.and_then(|certificate| self.node_of(certificate, tls)) {
            Some(node) => self.frontend.for_node(node),
            None => self.frontend.clone(),
        };
        frontend.serve_secured(stream, inflow, permit).await;
        Ok(())
    }

    /// The authority may also sign certificates for other clusters, and for nodes since removed.
    fn node_of(&self, certificate: &CertificateDer<'_>, tls: &Tls) -> Option<NodeId> {
        let topology = &self.handle.catalog().topology;
        let mut nodes = topology.nodes().map(|node| node.id).filter(|it| !topology.is_removed(*it));
        nodes.find(|node| names_node(certificate, tls.cluster(), *node))
    }

    /// `None` if this connection is served in plain text.
    async fn tls_for(&self, stream: &TcpStream, remote: SocketAddr) -> io::Result<Option<&Tls>> {
        let mut first = [TLS_HANDSHAKE];
        if self.loopback_plaintext && remote.ip().to_canonical().is_loopback() {
            stream.peek(&mut first).await?;
        }
        Ok(self.tls.as_ref().filter(|_| first == [TLS_HANDSHAKE]))
    }

    fn note_refusal(&self, remote: SocketAddr, error: &io::Error) {
        // Load balancers probe by connecting and hanging up.
        if error.kind() != io::ErrorKind::UnexpectedEof {
            self.handle.metrics().refused_clients.inc();
            if WARNINGS.allows() {
                tracing::warn!(%remote, %error, "refused a client's connection");
            }
        }
    }
}

/// The node that a TLS hello names among its protocols.
fn addressee(mut opening: &[u8]) -> Poll<Option<NodeId>> {
    let mut acceptor = Acceptor::default();
    acceptor.read_tls(&mut opening).ok();
    let Ok(accepted) = acceptor.accept() else { return Poll::Ready(None) };
    accepted.map_or(Poll::Pending, Poll::Ready).map(|it| {
        let prefix = edgeward_api::NODE_PROTOCOL.as_bytes();
        let number = it.client_hello().alpn()?.find_map(|name| name.strip_prefix(prefix))?;
        str::from_utf8(number).ok()?.parse().ok().map(NodeId)
    })
}
