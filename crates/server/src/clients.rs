//! Accepts clients' connections, secures them, and hands them to the frontend.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::NodeHandle;
use crate::frontend::Frontend;
use crate::listener::{Counted, Throttle, accept};
use crate::tls::Tls;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// So many connections beyond the limit are kept a moment, to be told why. The rest are closed.
const MOST_REFUSALS: usize = 64;
/// A client that vanished without a word gives its place up after about twice this.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// Left to itself, rustls makes a system call for every 4 KiB.
const READ_BYTES: usize = 32 << 10;

static WARNINGS: Throttle = Throttle::new();

#[derive(Clone)]
pub(crate) struct Clients {
    pub(crate) handle: NodeHandle,
    pub(crate) frontend: Frontend,
    pub(crate) tls: Option<Tls>,
    pub(crate) most_connections: u32,
}

/// What a connection holds for as long as it is open.
enum Place {
    Served { _counted: Counted },
    Refused { _permit: OwnedSemaphorePermit },
}

impl Clients {
    /// Runs until the node is stopping. Connections then finish by themselves.
    pub(crate) async fn listen(self, listener: TcpListener) {
        let connections = &self.handle.metrics().client_connections;
        let refusals = Arc::new(Semaphore::new(MOST_REFUSALS));
        loop {
            let (stream, remote) = tokio::select! {
                accepted = accept(&listener) => accepted,
                () = self.handle.stopping() => return,
            };
            let place = if connections.get() < self.most_connections.into() {
                Place::Served { _counted: Counted::new(connections) }
            } else {
                self.note_refusal(remote, &io::Error::other("--max-connections has been reached"));
                let Ok(_permit) = refusals.clone().try_acquire_owned() else { continue };
                Place::Refused { _permit }
            };
            let clients = self.clone();
            tokio::spawn(async move {
                if let Err(error) = clients.secure(stream, remote, &place).await {
                    clients.note_refusal(remote, &error);
                }
            });
        }
    }

    async fn secure(&self, stream: TcpStream, remote: SocketAddr, place: &Place) -> io::Result<()> {
        edgeward_link::tune(&stream)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 9);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        match &self.tls {
            None => self.serve(stream, remote, place).await,
            Some(tls) => {
                let acceptor = TlsAcceptor::from(tls.current().accepting_clients.clone());
                let handshake = acceptor.accept(BufReader::with_capacity(READ_BYTES, stream));
                self.serve(timeout(HANDSHAKE_TIMEOUT, handshake).await??, remote, place).await;
            }
        }
        Ok(())
    }

    async fn serve<S>(&self, stream: S, remote: SocketAddr, place: &Place)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        match place {
            Place::Served { .. } => self.frontend.clone().serve(stream, remote).await,
            Place::Refused { .. } => self.frontend.clone().refuse(stream).await,
        }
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
