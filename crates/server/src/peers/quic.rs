//! Peers' connections over QUIC, on the UDP port with the same number as the TCP one.
//!
//! With `quic`, a connection is one stream. With `quic-frames` each write is a stream of its own,
//! so that a lost packet holds up nothing else.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use edgeward_link::on_trial;
use edgeward_node::Lane;
use edgeward_topology::NodeId;
use futures_util::stream::{BoxStream, unfold};
use futures_util::{FutureExt, StreamExt};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Connection, Endpoint, Incoming, RecvStream, SendStream, TransportConfig};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::handshake::{Stream, hello, read_hello};
use super::hello::Hello;
use super::{Network, PeerError};
use crate::tls::{Tls, names_node, server_name};

const WINDOW_BYTES: u32 = 128 << 20;
const MOST_STREAMS: u32 = 4096;

/// `None` unless QUIC is on trial.
pub(super) fn bind(tls: &Tls, address: SocketAddr) -> Option<Endpoint> {
    if !on_trial("quic") && !on_trial("quic-frames") {
        return None;
    }
    let (identity, transport) = (tls.current(), Arc::new(transport()));
    let accepting = QuicServerConfig::try_from(identity.accepting_peers.clone()).expect("TLS 1.3");
    let dialling = QuicClientConfig::try_from(identity.dialling_peers.clone()).expect("TLS 1.3");
    let mut server = quinn::ServerConfig::with_crypto(Arc::new(accepting));
    let mut client = quinn::ClientConfig::new(Arc::new(dialling));
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let mut endpoint = Endpoint::server(server, address).expect("the UDP port is free");
    endpoint.set_default_client_config(client);
    Some(endpoint)
}

/// Tuned as TCP is: by default a lone lost packet would wait out 25 ms of delayed acknowledgement.
fn transport() -> TransportConfig {
    let (mut transport, mut acks) =
        (TransportConfig::default(), quinn::AckFrequencyConfig::default());
    acks.max_ack_delay(Some(Duration::from_millis(2)));
    transport
        .ack_frequency_config(Some(acks))
        .initial_rtt(Duration::from_millis(5))
        .max_concurrent_uni_streams(MOST_STREAMS.into())
        .stream_receive_window(WINDOW_BYTES.into())
        .send_window(WINDOW_BYTES.into());
    if on_trial("quic-bbr") {
        transport.congestion_controller_factory(Arc::new(quinn::congestion::BbrConfig::default()));
    }
    transport
}

pub(super) async fn dial(
    endpoint: &Endpoint,
    address: SocketAddr,
    ours: Hello,
) -> Result<Stream, PeerError> {
    let connecting = endpoint.connect(address, &server_name(ours.cluster, ours.to).to_str());
    let connection = connecting.map_err(io::Error::other)?.await.map_err(io::Error::from)?;
    let (mut send, mut receive) = connection.open_bi().await.map_err(io::Error::from)?;
    send.write_all(&ours.encode()).await.map_err(io::Error::from)?;
    ours.check(&read_hello(&mut receive).await?)?;
    Ok(carrier(connection, send, receive))
}

pub(super) async fn answer<F>(
    network: &Network<F>,
    incoming: Incoming,
) -> Result<(NodeId, Lane, Stream), PeerError> {
    let connection = incoming.await.map_err(io::Error::from)?;
    let (mut send, mut receive) = connection.accept_bi().await.map_err(io::Error::from)?;
    let theirs = read_hello(&mut receive).await?;
    let ours = hello(network, theirs.from, theirs.lane);
    send.write_all(&ours.encode()).await.map_err(io::Error::from)?;
    ours.check(&theirs)?;
    let chain = connection.peer_identity().and_then(|it| it.downcast::<Vec<CertificateDer>>().ok());
    if !chain.is_some_and(|chain| names_node(&chain[0], ours.cluster, theirs.from)) {
        return Err(PeerError::Impostor(theirs.from));
    }
    Ok((theirs.from, theirs.lane, carrier(connection, send, receive)))
}

fn carrier(connection: Connection, send: SendStream, receive: RecvStream) -> Stream {
    if on_trial("quic") {
        return Box::new(tokio::io::join(receive, send));
    }
    let accept =
        |from: Connection| async move { from.accept_uni().await.ok().map(|it| (it, from)) };
    let read = |mut it: RecvStream| async move { it.read_to_end(WINDOW_BYTES as usize).await.ok() };
    let writes = unfold(connection.clone(), accept).map(read).buffer_unordered(256).boxed();
    Box::new(Unordered { connection, writes, unread: Bytes::new() })
}

/// Delivers each write whole, or not at all, and in any order. Writes must be whole frames.
struct Unordered {
    connection: Connection,
    writes: BoxStream<'static, Option<Vec<u8>>>,
    unread: Bytes,
}

impl AsyncRead for Unordered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            let Some(write) = ready!(self.writes.poll_next_unpin(cx)) else { break };
            self.unread = write.unwrap_or_default().into();
        }
        let count = self.unread.len().min(out.remaining());
        out.put_slice(&self.unread[..count]);
        self.unread.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Unordered {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        frames: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(mut stream) = self.connection.open_uni().now_or_never().transpose()?
            && !matches!(stream.write_all(frames).now_or_never(), Some(Ok(())))
        {
            stream.reset(0u32.into()).ok();
        }
        Poll::Ready(Ok(frames.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
