//! Reaches one node: the connector, TLS, and the token.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use edgeward_api::{Error, Fate, GetTopologyRequest, Reason, Topology, cluster_client};
use edgeward_dial::{Address, CLIENT_PORT};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::HeaderValue;
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::InspectReader;
use tonic::body::Body;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Endpoint;
use tower::ServiceExt;
use tower::util::BoxCloneService;

use crate::BoxFuture;
use crate::trust::Trust;

/// Enough for a handshake and a question across the world, with a packet lost.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How many of one name's addresses are asked for the topology.
const MOST_ASKS: usize = 3;
/// A call that only waits sends nothing, so without pings it would never learn that its node is gone.
const PING_INTERVAL: Duration = Duration::from_secs(30);

/// Carries gRPC calls to one node, with the token attached.
pub(crate) type Channel =
    BoxCloneService<http::Request<Body>, http::Response<Body>, tonic::transport::Error>;

/// The cluster service of one node, with the token attached.
pub type ClusterClient = cluster_client::ClusterClient<Channel>;

/// A byte stream to a node.
pub trait Io: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Io for T {}

/// Opens byte streams to nodes.
pub trait Connector: Send + Sync + 'static {
    /// Connects to `address`, a `host:port`. `node` is its number, or `None` for a seed.
    fn connect(
        &self,
        node: Option<u32>,
        address: &str,
    ) -> BoxFuture<'static, io::Result<Box<dyn Io>>>;

    /// Looks up the host ahead of [`Self::connect`], so that no dial is charged for a slow resolver.
    /// Tells how many addresses it has.
    fn look_up(&self, _address: &str) -> BoxFuture<'static, usize> {
        Box::pin(async { 1 })
    }
}

/// The usual [`Connector`]. On Linux 6.15 and later a lost packet costs milliseconds, not 200.
#[derive(Clone, Copy, Debug)]
pub struct Tcp;

impl Connector for Tcp {
    fn connect(
        &self,
        _: Option<u32>,
        address: &str,
    ) -> BoxFuture<'static, io::Result<Box<dyn Io>>> {
        let address = address.to_owned();
        Box::pin(async move {
            let stream = edgeward_dial::connect(&address, DIAL_TIMEOUT).await?;
            #[cfg(target_os = "linux")]
            edgeward_link::tune(&stream)?;
            #[cfg(not(target_os = "linux"))]
            stream.set_nodelay(true)?;
            Ok(Box::new(stream) as Box<dyn Io>)
        })
    }

    fn look_up(&self, address: &str) -> BoxFuture<'static, usize> {
        let address = address.to_owned();
        Box::pin(
            async move { edgeward_dial::look_up(&address).await.map_or(0, |found| found.len()) },
        )
    }
}

pub(crate) enum Security {
    Tls { ca_pem: Vec<u8> },
    Plaintext,
}

#[derive(Clone)]
pub(crate) struct Dialer {
    connector: Arc<dyn Connector>,
    tls: Option<Trust>,
    authorization: Arc<Mutex<HeaderValue>>,
    is_observer: bool,
    /// A site that any topology which it fetches must have.
    site: Option<AsciiMetadataValue>,
}

impl Dialer {
    pub(crate) fn new(
        connector: Arc<dyn Connector>,
        security: &Security,
        token: &str,
    ) -> Result<Self, Error> {
        let tls = match security {
            Security::Tls { ca_pem } => Some(Trust::new(ca_pem)?),
            Security::Plaintext => None,
        };
        let authorization = Arc::new(Mutex::new(bearer(token)?));
        Ok(Self { connector, tls, authorization, is_observer: false, site: None })
    }

    pub(crate) fn observing(self, is_observer: bool) -> Self {
        Self { is_observer, ..self }
    }

    /// A node that lacks this site then asks the root, and refuses for good only if that lacks it too.
    pub(crate) fn insisting_on(&self, site: &str) -> Self {
        Self { site: site.parse().ok(), ..self.clone() }
    }

    pub(crate) fn is_observer(&self) -> bool {
        self.is_observer
    }

    pub(crate) fn set_token(&self, token: &str) -> Result<(), Error> {
        *self.authorization.lock().expect("no holder panics") = bearer(token)?;
        Ok(())
    }

    pub(crate) fn authorization(&self) -> HeaderValue {
        self.authorization.lock().expect("no holder panics").clone()
    }

    pub(crate) fn uri(&self, address: &str, path: &str) -> String {
        format!("{}://{address}{path}", if self.tls.is_some() { "https" } else { "http" })
    }

    pub(crate) async fn look_up(&self, address: &str) -> usize {
        self.connector.look_up(address).await
    }

    pub(crate) async fn dial(&self, node: Option<u32>, address: &str) -> io::Result<Box<dyn Io>> {
        self.secure(self.connector.connect(node, address).await?, node, address).await
    }

    /// Like [`Self::dial`], and adds the bytes that the socket reads to `received`.
    pub(crate) async fn dial_counting(
        &self,
        node: Option<u32>,
        address: &str,
        received: Arc<AtomicUsize>,
    ) -> io::Result<Box<dyn Io>> {
        let socket = self.connector.connect(node, address).await?;
        let count = move |read: &[u8]| _ = received.fetch_add(read.len(), Ordering::Relaxed);
        self.secure(Box::new(InspectReader::new(socket, count)), node, address).await
    }

    async fn secure(
        &self,
        stream: Box<dyn Io>,
        node: Option<u32>,
        address: &str,
    ) -> io::Result<Box<dyn Io>> {
        let Some(trust) = &self.tls else { return Ok(stream) };
        let tls = if node.is_some() { &trust.node } else { &trust.seed };
        let host = Address::parse(address, CLIENT_PORT).map_err(io::Error::other)?.host;
        let name = ServerName::try_from(host).map_err(io::Error::other)?;
        Ok(Box::new(tls.connect(name, stream).await?))
    }

    pub(crate) async fn cluster(
        &self,
        node: Option<u32>,
        address: &str,
    ) -> Result<ClusterClient, Error> {
        let client = ClusterClient::new(self.channel(node, address).await?);
        Ok(client.max_decoding_message_size(edgeward_api::MAX_RESPONSE_BYTES))
    }

    /// A connection of its own, for the rare calls that are not about a partition.
    pub(crate) async fn channel(&self, node: Option<u32>, address: &str) -> Result<Channel, Error> {
        let (dialer, target) = (self.clone(), address.to_owned());
        let connector = tower::service_fn(move |_| {
            let (dialer, target) = (dialer.clone(), target.clone());
            async move { dialer.dial(node, &target).await.map(TokioIo::new) }
        });
        let endpoint = Endpoint::from_shared(format!("http://{address}"));
        let endpoint = endpoint.map_err(|error| unreachable(address, &error))?;
        let endpoint =
            endpoint.http2_keep_alive_interval(PING_INTERVAL).keep_alive_timeout(PING_INTERVAL);
        self.look_up(address).await;
        let connecting = endpoint.connect_with_connector(connector);
        let channel = match tokio::time::timeout(DIAL_TIMEOUT, connecting).await {
            Ok(connected) => connected.map_err(|error| unreachable(address, &error))?,
            Err(error) => return Err(unreachable(address, &error)),
        };
        let authorization = self.authorization();
        let signed = channel.map_request(move |mut request: http::Request<_>| {
            request.headers_mut().insert(http::header::AUTHORIZATION, authorization.clone());
            request
        });
        Ok(BoxCloneService::new(signed))
    }

    /// Asks the nodes in order, without waiting long for a silent one, and takes the first answer.
    /// It comes with the address that gave it.
    pub(crate) async fn topology(
        &self,
        nodes: &[(Option<u32>, String)],
    ) -> Result<(Topology, String), Error> {
        const STAGGER: Duration = Duration::from_millis(200);
        let mut failure = Error::new(Reason::Unreachable, "give the address of at least one node");
        let (mut asking, mut nodes) = (tokio::task::JoinSet::new(), nodes.iter().cloned());
        loop {
            if let Some((node, address)) = nodes.next() {
                asking.spawn(self.clone().ask_topology(node, address).boxed());
            }
            let Ok(finished) = tokio::time::timeout(STAGGER, asking.join_next()).await else {
                continue;
            };
            match finished.map(|joined| joined.expect("asking does not panic")) {
                Some(Err(error)) if error.fate() != Fate::Refused => failure = error,
                Some(answer) => return answer,
                None => return Err(failure),
            }
        }
    }

    /// One name may stand for several nodes, of which the first is frozen.
    async fn ask_topology(
        self,
        node: Option<u32>,
        address: String,
    ) -> Result<(Topology, String), Error> {
        let ask_after = |seconds| {
            let (dialer, address) = (self.clone(), address.clone());
            async move {
                if seconds > 0 {
                    tokio::time::sleep(Duration::from_secs(seconds as u64)).await;
                }
                dialer.ask_once(node, address).await
            }
        };
        let times = self.look_up(&address).await.clamp(1, MOST_ASKS);
        let mut asking: FuturesUnordered<_> = (0..times).map(ask_after).collect();
        loop {
            match asking.next().await.expect("the last answer is returned") {
                Err(error) if error.fate() != Fate::Refused && !asking.is_empty() => {}
                answer => return answer,
            }
        }
    }

    async fn ask_once(
        self,
        node: Option<u32>,
        address: String,
    ) -> Result<(Topology, String), Error> {
        let mut cluster = self.cluster(node, &address).await?;
        let mut request = tonic::Request::new(GetTopologyRequest {});
        if let Some(site) = self.site {
            request.metadata_mut().insert(edgeward_api::SITE_HEADER, site);
        }
        let asking = cluster.get_topology(request);
        match tokio::time::timeout(DIAL_TIMEOUT, asking).await {
            Ok(Ok(response)) => Ok((response.into_inner(), address)),
            Ok(Err(status)) => match Error::from(status) {
                error if error.reason() == Reason::Unreachable => {
                    Err(unreachable(&address, &error))
                }
                error => Err(error),
            },
            Err(error) => Err(unreachable(&address, &error)),
        }
    }
}

/// Names the innermost cause, since the outer ones only say which library was passing by.
pub(crate) fn unreachable(address: &str, mut cause: &dyn std::error::Error) -> Error {
    while let Some(source) = cause.source() {
        cause = source;
    }
    Error::new(Reason::Unreachable, format!("cannot reach {address}: {cause}"))
}

fn bearer(token: &str) -> Result<HeaderValue, Error> {
    let value = HeaderValue::try_from(format!("Bearer {}", token.trim()));
    let mut value = value.map_err(|_| Error::new(Reason::BadToken, "the token is not text"))?;
    value.set_sensitive(true);
    Ok(value)
}
