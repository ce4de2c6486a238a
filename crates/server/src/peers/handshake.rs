//! Turns a TCP connection into one with a known peer: hellos first, then mutual TLS.

use std::io;
use std::sync::Once;
use std::time::Duration;

use edgeward_node::Lane;
use edgeward_topology::NodeId;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::hello::{HELLO_BYTES, Hello};
use super::{Network, PeerError};
use crate::tls::{names_node, server_name};

/// Left to itself, rustls makes a system call for every 4 KiB.
const READ_BYTES: usize = 64 << 10;
/// The kernel resends a first packet only after a second and more, so it is quicker to start over.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(200);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Firewalls forget a quiet connection within minutes, and its next frame would then be lost.
const KEEPALIVE: Duration = Duration::from_secs(60);

pub(super) trait Io: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Io for T {}

/// A connection whose other end has proved who it is.
pub(super) type Stream = Box<dyn Io>;

/// `failures` counts the attempts that have failed in a row.
pub(super) async fn dial<F>(
    network: &Network<F>,
    peer: NodeId,
    lane: Lane,
    failures: u32,
) -> Result<Stream, PeerError> {
    let catalog = network.handle.catalog();
    let entry = catalog.topology.node(peer).ok_or(io::Error::other("it is not in the catalog"))?;
    // Now and then an attempt is patient, in case the path is slower than the topology says.
    let quick = CONNECT_TIMEOUT + 2 * round_trip(network, peer);
    let patience = if failures % 8 == 7 { 5 * quick } else { quick };
    // Only a quorum can change the catalog, so nodes that have all moved must meet by their files.
    let in_file = network.own_topology.node(peer).filter(|_| failures % 5 == 4);
    let tcp = edgeward_dial::connect(&in_file.unwrap_or(entry).peer_address, patience).await?;
    tune(network, &tcp, peer, lane)?;
    within(HANDSHAKE_TIMEOUT, introduce(network, tcp, hello(network, peer, lane))).await
}

pub(super) async fn introduce<F>(
    network: &Network<F>,
    mut tcp: TcpStream,
    ours: Hello,
) -> Result<Stream, PeerError> {
    let mut opening = ours.encode();
    let Some(tls) = &network.tls else {
        tcp.write_all(&opening).await?;
        ours.check(&read_hello(&mut tcp).await?)?;
        return Ok(Box::new(tcp));
    };
    // TLS's first flight shares a packet with the hello, so the hello costs no round trip.
    let mut securing = TlsConnector::from(tls.current().dialling_peers.clone()).connect_with(
        server_name(ours.cluster, ours.to),
        BufReader::with_capacity(READ_BYTES, tcp),
        |tls| _ = tls.write_tls(&mut opening).expect("writing to memory cannot fail"),
    );
    let tcp = securing.get_mut().expect("the handshake has not been polled yet");
    tcp.write_all(&opening).await?;
    ours.check(&read_hello(tcp).await?)?;
    Ok(Box::new(securing.await?))
}

/// The pool of unauthenticated connections bounds how long this takes.
pub(super) async fn answer<F>(
    network: &Network<F>,
    tcp: TcpStream,
) -> Result<(NodeId, Lane, Stream), PeerError> {
    let mut tcp = BufReader::with_capacity(READ_BYTES, tcp);
    let theirs = read_hello(&mut tcp).await;
    // Even a peer that will be refused hears who we are, so that its log can say why.
    let (peer, lane) = theirs.as_ref().map_or((NodeId(0), Lane::Commit), |h| (h.from, h.lane));
    let ours = hello(network, peer, lane);
    let said = tcp.write_all(&ours.encode()).await;
    ours.check(&theirs?)?;
    said?;
    tune(network, tcp.get_ref(), peer, lane)?;
    let Some(tls) = &network.tls else { return Ok((peer, lane, Box::new(tcp) as Stream)) };
    let stream = TlsAcceptor::from(tls.current().accepting_peers.clone()).accept(tcp).await?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    if !certificate.is_some_and(|certificate| names_node(certificate, ours.cluster, peer)) {
        return Err(PeerError::Impostor(peer));
    }
    Ok((peer, lane, Box::new(stream) as Stream))
}

pub(super) fn hello<F>(network: &Network<F>, to: NodeId, lane: Lane) -> Hello {
    let (from, secure) = (network.handle.me(), network.tls.is_some());
    Hello { cluster: network.cluster, from, to, lane, secure }
}

async fn read_hello(stream: &mut impl Io) -> Result<Hello, PeerError> {
    let mut bytes = [0; HELLO_BYTES];
    stream.read_exact(&mut bytes).await?;
    Hello::decode(&bytes)
}

/// Gives up on a silent peer early. A connection left in TCP's backoff would stay mute for as long
/// again after the peer is back, whereas a fresh one is tried several times a second.
fn tune<F>(network: &Network<F>, tcp: &TcpStream, peer: NodeId, lane: Lane) -> io::Result<()> {
    static WARNED: Once = Once::new();
    if !edgeward_link::tune(tcp)? {
        WARNED.call_once(|| tracing::warn!("before Linux 6.15, a lost packet can cost 200 ms"));
    }
    SockRef::from(tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    let slack = Duration::from_secs(if matches!(lane, Lane::Bulk) { 5 } else { 1 });
    SockRef::from(tcp).set_tcp_user_timeout(Some(slack + 8 * round_trip(network, peer)))
}

fn round_trip<F>(network: &Network<F>, peer: NodeId) -> Duration {
    const UNKNOWN: Duration = Duration::from_millis(200);
    let topology = &network.handle.catalog().topology;
    let ends = topology.node(network.handle.me()).zip(topology.node(peer));
    ends.map_or(UNKNOWN, |(me, peer)| topology.round_trip(me.zone, peer.zone))
}

async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, PeerError>>,
) -> Result<T, PeerError> {
    timeout(limit, work).await.map_err(io::Error::from)?
}
