//! The operator's end of the exchange.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::messages::{Hello, MAX_REQUEST_BYTES, Reply, Saved, receive, send};
use crate::{Grant, JoinToken, Request};

/// Connections beyond this many wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The node syncs several files before it confirms.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Accepts the nodes that show its token, until that expires.
pub struct Listener {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    token: JoinToken,
    /// Both clocks are checked: a monotonic one stops while a laptop sleeps, and a wall clock can be set back.
    expiry: (Instant, SystemTime),
    handshakes: JoinSet<Result<Applicant>>,
}

/// A node that has shown the token, and waits for an answer.
pub struct Applicant {
    request: Request,
    stream: BufReader<TlsStream<TcpStream>>,
}

impl Listener {
    /// Makes a new token, which lasts for `ttl` at most.
    pub async fn bind(address: SocketAddr, ttl: Duration) -> Result<Self> {
        let socket = TcpListener::bind(address).await;
        let socket = socket.with_context(|| format!("cannot listen on {address}"))?;
        let own = rcgen::generate_simple_self_signed([])?;
        let key = PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
        let provider = crate::provider();
        let config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![own.cert.der().clone()], key.into())?;
        let expiry = Instant::now().checked_add(ttl).zip(SystemTime::now().checked_add(ttl));
        Ok(Self {
            socket,
            acceptor: Arc::new(config).into(),
            token: JoinToken::generate(own.cert.der()),
            expiry: expiry.context("a join token cannot last that long")?,
            handshakes: JoinSet::new(),
        })
    }

    /// What a node must show.
    pub fn token(&self) -> &JoinToken {
        &self.token
    }

    /// Where it listens.
    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    /// Waits for a node with the right token. `None` means that the token has expired.
    pub async fn next(&mut self) -> Result<Option<Applicant>> {
        loop {
            tokio::select! {
                biased;
                () = sleep_until(self.expiry.0) => return Ok(None),
                Some(ended) = self.handshakes.join_next() => {
                    // Anybody can connect and fail, and a node with a wrong token has been told so.
                    if let Ok(applicant) = ended? {
                        return Ok((SystemTime::now() < self.expiry.1).then_some(applicant));
                    }
                }
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_HANDSHAKES => {
                    let handshake = Applicant::greet(accepted?.0, self.acceptor.clone(), self.token.clone());
                    self.handshakes.spawn(async { timeout(HANDSHAKE_TIMEOUT, handshake).await? });
                }
            }
        }
    }
}

impl Applicant {
    async fn greet(stream: TcpStream, acceptor: TlsAcceptor, token: JoinToken) -> Result<Self> {
        let mut stream = BufReader::new(acceptor.accept(stream).await?);
        let hello: Hello = receive(&mut stream, MAX_REQUEST_BYTES).await?;
        let applicant = Self { request: hello.request, stream };
        if !token.matches(&hello.token) {
            applicant.refuse("the join token is wrong".into()).await;
            bail!("the join token is wrong");
        }
        Ok(applicant)
    }

    /// What the node asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// Tells the node why not, if it is still listening.
    pub async fn refuse(mut self, why: String) {
        timeout(HANDSHAKE_TIMEOUT, send(&mut self.stream, &Reply::Err(why))).await.ok();
    }

    /// Sends the grant, and waits for the node to confirm that it has saved it. After an error the
    /// node may have the grant all the same, so it must count as given.
    pub async fn admit(mut self, grant: Grant) -> Result<()> {
        let exchange = async {
            send(&mut self.stream, &Reply::Ok(grant)).await?;
            receive(&mut self.stream, MAX_REQUEST_BYTES).await.map(|Saved {}| ())
        };
        timeout(CONFIRMATION_TIMEOUT, exchange).await?
    }
}
