//! Accepts clients' connections, secures them, and hands them to the frontend.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use edgeward_topology::NodeId;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustls::pki_types::CertificateDer;
use rustls::server::Acceptor;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::LazyConfigAcceptor;

use crate::NodeHandle;
use crate::descriptors::Descriptors;
use crate::doors::{Home, Inside};
use crate::frontend::{Frontend, Inflow};
use crate::listener::{Throttle, accept};
use crate::lobby::Lobby;
use crate::read_ahead::ReadAhead;
use crate::tls::{Tls, names_node};
use crate::unauthenticated::Permit;

/// A client that vanished without a word gives its place up after about twice this.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// Left to itself, rustls makes a system call for every 4 KiB.
const READ_BYTES: usize = 32 << 10;
/// What TLS may keep for a WebSocket that is not reading.
const UNSENT_BYTES: usize = 16 << 10;
/// The first byte of a TLS handshake, which begins no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;
/// A TLS record's header, which ends with its length.
const RECORD_HEADER_BYTES: usize = 5;
/// A hello with a ticket and post-quantum keys takes about half of this, in two packets.
const HELLO_BYTES: usize = 4 << 10;
/// How long the second may come after the first.
const HELLO_GAP: Duration = Duration::from_millis(20);

static WARNINGS: Throttle = Throttle::new();

pub(crate) struct Clients {
    pub(crate) handle: NodeHandle,
    pub(crate) frontend: Frontend,
    pub(crate) tls: Option<Tls>,
    pub(crate) loopback_plaintext: bool,
    pub(crate) lobby: Lobby,
    pub(crate) inside: Arc<Inside>,
}

impl Clients {
    /// Runs until the node is stopping. Connections then finish by themselves.
    pub(crate) async fn listen(self: Arc<Self>, listener: TcpListener) {
        let descriptors = Descriptors::of_process();
        loop {
            let (stream, remote) = tokio::select! {
                accepted = accept(&listener) => accepted,
                () = self.handle.stopping() => return,
            };
            let descriptors = descriptors.for_client_port(&self.handle.catalog().topology);
            self.lobby.enter(remote, descriptors, |waiting| self.clone().wait(stream, waiting));
        }
    }

    /// Load balancers probe by connecting and hanging up, and leave no trace.
    async fn wait(self: Arc<Self>, stream: TcpStream, waiting: Permit) {
        let mut first = [0];
        if !matches!(stream.peek(&mut first).await, Ok(1)) {
            return;
        }
        let rank = self.lobby.rank(&waiting, &peek_hello(&stream).await);
        let is_local = waiting.remote().ip().to_canonical().is_loopback();
        let is_plain = self.loopback_plaintext && is_local && first != [TLS_HANDSHAKE];
        let (clients, home) = (self.clone(), Home::at_the_doors_of(self.inside.clone()));
        let serve = async move |permit: Permit| {
            let remote = permit.remote();
            match Box::pin(clients.greet(stream, is_plain, permit, home.clone())).await {
                Ok(serving) => home.follow(Box::pin(serving)).await,
                Err(error) => clients.note_refusal(remote, &error),
            }
        };
        self.lobby.admit(&waiting, rank, serve).await;
    }

    /// Shakes hands, and gives what serves the connection from then on.
    async fn greet(
        &self,
        stream: TcpStream,
        is_plain: bool,
        permit: Permit,
        home: Home,
    ) -> io::Result<BoxFuture<'static, ()>> {
        edgeward_link::tune(&stream)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 9);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        // The kernel counts retransmissions, so with the quick ones it would give up after 15 s.
        SockRef::from(&stream).set_tcp_user_timeout(Some(2 * KEEPALIVE))?;
        let Some(tls) = self.tls.as_ref().filter(|_| !is_plain) else {
            let (stream, inflow) = Inflow::of(home.keep(stream));
            return Ok(self.frontend.clone().serve_secured(stream, inflow, permit, home).boxed());
        };
        // It has given up while it waited.
        if stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (stream, inflow) = Inflow::of(home.keep(stream));
        let (input, output) = tokio::io::split(stream);
        let stream = tokio::io::join(ReadAhead::new(READ_BYTES, input), output);
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let config = tls.current().for_client_port(&start.client_hello());
        let mut stream = Box::new(permit.marking(start.into_stream(config)).await?);
        let session = stream.get_mut().1;
        if session.alpn_protocol().is_none_or(|it| it == b"http/1.1") {
            session.set_buffer_limit(Some(UNSENT_BYTES));
        }
        let certificate = session.peer_certificates().and_then(|chain| chain.first());
        let frontend = match certificate.and_then(|certificate| self.node_of(certificate, tls)) {
            Some(node) => self.frontend.for_node(node),
            None => self.frontend.clone(),
        };
        Ok(frontend.serve_secured(stream, inflow, permit, home).boxed())
    }

    /// The authority may also sign certificates for other clusters, and for nodes since removed.
    fn node_of(&self, certificate: &CertificateDer<'_>, tls: &Tls) -> Option<NodeId> {
        let topology = &self.handle.catalog().topology;
        let mut nodes = topology.nodes().map(|node| node.id).filter(|it| !topology.is_removed(*it));
        nodes.find(|node| names_node(certificate, tls.cluster(), *node))
    }

    fn note_refusal(&self, remote: SocketAddr, error: &io::Error) {
        if error.kind() != io::ErrorKind::UnexpectedEof {
            self.handle.metrics().refused_clients.inc();
            if WARNINGS.allows() {
                tracing::warn!(%remote, %error, "refused a client's connection");
            }
        }
    }
}

/// What has come of the client's first message, which stays unread.
async fn peek_hello(stream: &TcpStream) -> Vec<u8> {
    let peek = async || {
        let mut hello = vec![0; HELLO_BYTES];
        let bytes = stream.peek(&mut hello).await.unwrap_or(0);
        hello[..bytes].to_vec()
    };
    let hello = peek().await;
    match hello.split_first_chunk::<RECORD_HEADER_BYTES>() {
        Some((&[TLS_HANDSHAKE, _, _, high, low], body))
            if body.len() < u16::from_be_bytes([high, low]).into() =>
        {
            drop(hello);
            tokio::time::sleep(HELLO_GAP).await;
            peek().await
        }
        _ => hello,
    }
}
