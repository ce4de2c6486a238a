//! Connections to other nodes' client ports, which last only while somebody is looking.
//!
//! They are apart from the peer links, so that the console can never delay a vote, and a node that
//! is not serving can still say so.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use edgeward_api::cluster_client::ClusterClient;
use edgeward_api::console_client::ConsoleClient;
use edgeward_api::get_overview_request::Scope;
use edgeward_api::{
    Access, CreateTokenRequest, GetOverviewRequest, GetStatusRequest, NodeStatus, Overview,
};
use edgeward_topology::NodeId;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tonic::transport::{Channel, Endpoint};

use crate::NodeHandle;
use crate::frontend::{Grant, TokenKey};
use crate::tls::{Tls, server_name};

/// A connection that has not been used for this long is closed, within as long again.
const IDLE: Duration = Duration::from_secs(15);
/// The token never leaves the cluster. A day allows for a clock that is badly wrong.
const TOKEN_TTL_MS: u64 = 24 * 60 * 60 * 1000;

type Open = Arc<Mutex<BTreeMap<NodeId, (Channel, Instant)>>>;

pub(super) struct OtherNodes {
    handle: NodeHandle,
    key: TokenKey,
    tls: Option<Tls>,
    /// Each with the time of its last use.
    open: Open,
}

impl OtherNodes {
    pub(super) fn new(handle: NodeHandle, key: TokenKey, tls: Option<Tls>) -> Self {
        Self { handle, key, tls, open: Open::default() }
    }

    /// `None` if the node does not answer in time. The next question then dials afresh.
    pub(super) async fn ask(
        &self,
        node: NodeId,
        scope: Scope,
        limit: Duration,
    ) -> Option<Overview> {
        let ask = async {
            let request = self.request(GetOverviewRequest { scope: scope.into() })?;
            Ok(ConsoleClient::new(self.channel(node).await?).get_overview(request).await?)
        };
        self.within(limit, node, ask).await
    }

    /// Likewise.
    pub(super) async fn status(&self, node: NodeId, limit: Duration) -> Option<NodeStatus> {
        let ask = async {
            let request = self.request(GetStatusRequest {})?;
            Ok(ClusterClient::new(self.channel(node).await?).get_status(request).await?)
        };
        self.within(limit, node, ask).await
    }

    fn request<T>(&self, message: T) -> Result<tonic::Request<T>, tower::BoxError> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.authorization().parse()?);
        Ok(request)
    }

    async fn within<T>(
        &self,
        limit: Duration,
        node: NodeId,
        ask: impl Future<Output = Result<tonic::Response<T>, tower::BoxError>>,
    ) -> Option<T> {
        let answer = timeout(limit, ask).await.unwrap_or_else(|late| Err(late.into()));
        let forget = |error: &_| {
            tracing::debug!(%node, %error, "a node gave no answer");
            self.open.lock().expect("no holder panics").remove(&node);
        };
        answer.inspect_err(forget).ok().map(tonic::Response::into_inner)
    }

    /// Answers are shared among viewers, so they are gathered with a token that is none of theirs.
    fn authorization(&self) -> String {
        let request = CreateTokenRequest {
            subject: "console".into(),
            access: Access::Read.into(),
            keyspaces: Vec::new(),
            ttl_ms: TOKEN_TTL_MS,
        };
        let grant = Grant::new(request, self.handle.unix_ms()).expect("the request is valid");
        format!("Bearer {}", self.key.sign(&grant).secret)
    }

    async fn channel(&self, node: NodeId) -> Result<Channel, tower::BoxError> {
        if let Some((channel, used)) = self.open.lock().expect("no holder panics").get_mut(&node) {
            *used = Instant::now();
            return Ok(channel.clone());
        }
        let channel = self.dial(node).await?;
        let entry = (channel.clone(), Instant::now());
        self.open.lock().expect("no holder panics").insert(node, entry);
        tokio::spawn(close_when_idle(self.open.clone(), node));
        Ok(channel)
    }

    async fn dial(&self, node: NodeId) -> Result<Channel, tower::BoxError> {
        let catalog = self.handle.catalog();
        let address = catalog.topology.node(node).ok_or("it has gone")?.client_address.clone();
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
        let Some(tls) = &self.tls else { return Ok(endpoint.connect().await?) };
        let mut config = rustls::ClientConfig::clone(&tls.current().dialling_peers);
        config.alpn_protocols = vec![b"h2".to_vec()];
        let (tls, name) = (TlsConnector::from(Arc::new(config)), server_name(tls.cluster(), node));
        let connector = tower::service_fn(move |_| {
            let (tls, name, address) = (tls.clone(), name.clone(), address.clone());
            async move {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                io::Result::Ok(TokioIo::new(tls.connect(name, stream).await?))
            }
        });
        Ok(endpoint.connect_with_connector(connector).await?)
    }
}

async fn close_when_idle(open: Open, node: NodeId) {
    loop {
        sleep(IDLE).await;
        let mut open = open.lock().expect("no holder panics");
        if open.get(&node).is_none_or(|(_, used)| used.elapsed() >= IDLE) {
            open.remove(&node);
            return;
        }
    }
}
