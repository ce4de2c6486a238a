//! Accepts clients' connections, secures them, and hands them to the frontend.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::NodeHandle;
use crate::frontend::Frontend;
use crate::listener::{Throttle, accept};
use crate::tls::Tls;
use crate::unauthenticated::{Permit, Pool};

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
}

impl Clients {
    /// Runs until the node is stopping. Connections then finish by themselves.
    pub(crate) async fn listen(self, listener: TcpListener) {
        let pool = Pool::new(&self.handle);
        loop {
            let (stream, remote) = tokio::select! {
                accepted = accept(&listener) => accepted,
                () = self.handle.stopping() => return,
            };
            let clients = self.clone();
            pool.spawn(remote, async move |permit| {
                if let Err(error) = clients.serve(stream, permit).await {
                    clients.note_refusal(remote, &error);
                }
            });
        }
    }

    async fn serve(&self, stream: TcpStream, permit: Permit) -> io::Result<()> {
        edgeward_link::tune(&stream)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 9);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        match &self.tls {
            None => self.frontend.clone().serve(stream, permit).await,
            Some(tls) => {
                let acceptor = TlsAcceptor::from(tls.current().accepting_clients.clone());
                let stream = acceptor.accept(BufReader::with_capacity(READ_BYTES, stream)).await?;
                self.frontend.clone().serve(stream, permit).await;
            }
        }
        Ok(())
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
