//! Connections to other nodes' client ports, which last only while somebody is looking.
//!
//! They are apart from the peer links, so that the console can never delay a vote, and a node that
//! is not serving can still say so. A node has no token: it shows its certificate, as on a peer link.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::cluster_client::ClusterClient;
use edgeward_api::console_client::ConsoleClient;
use edgeward_api::get_overview_request::Scope;
use edgeward_api::{
    GetOverviewRequest, GetStatusRequest, GetUnsettledRequest, GetUnsettledResponse, NodeStatus,
    NoteForksRequest, OpenSuccessorRequest, Overview,
};
use edgeward_topology::NodeId;
use hyper_util::rt::TokioIo;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use tonic::transport::{Channel, Endpoint};

use super::gate::NODE_AUTHORIZATION;
use crate::NodeHandle;
use crate::tls::{Tls, server_name};

/// A connection that has not been used for this long is closed, within as long again.
const IDLE: Duration = Duration::from_secs(15);

type Open = Arc<Mutex<BTreeMap<NodeId, (Channel, Instant)>>>;

pub(super) struct OtherNodes {
    handle: NodeHandle,
    tls: Option<Tls>,
    /// Each with the time of its last use.
    open: Open,
}

impl OtherNodes {
    pub(super) fn new(handle: NodeHandle, tls: Option<Tls>) -> Self {
        Self { handle, tls, open: Open::default() }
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

    /// Likewise.
    pub(super) async fn unsettled(
        &self,
        node: NodeId,
        request: GetUnsettledRequest,
        limit: Duration,
    ) -> Option<GetUnsettledResponse> {
        let ask = async {
            let request = self.request(request)?;
            Ok(ClusterClient::new(self.channel(node).await?).get_unsettled(request).await?)
        };
        self.within(limit, node, ask).await
    }

    /// Likewise: tells it that this node has forks.
    pub(super) async fn note_forks(&self, node: NodeId, limit: Duration) -> Option<()> {
        let ask = async {
            let request = self.request(NoteForksRequest { node: self.handle.me().0.into() })?;
            Ok(ClusterClient::new(self.channel(node).await?).note_forks(request).await?)
        };
        self.within(limit, node, ask).await.map(drop)
    }

    /// Likewise: the key to this node's successor that is `due` then.
    pub(super) async fn opening_key(
        &self,
        node: NodeId,
        due: i64,
        limit: Duration,
    ) -> Option<Bytes> {
        let ask = async {
            let (me, due_at_ms) = (self.handle.me().0.into(), u64::try_from(due)? * 1000);
            let request = self.request(OpenSuccessorRequest { node: me, due_at_ms })?;
            Ok(ClusterClient::new(self.channel(node).await?).open_successor(request).await?)
        };
        self.within(limit, node, ask).await.map(|it| it.key)
    }

    fn request<T>(&self, message: T) -> Result<tonic::Request<T>, tower::BoxError> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", NODE_AUTHORIZATION.parse()?);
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
        let tls = self.tls.as_ref().map(|tls| {
            let config = tls.current().dialling_peers.clone();
            (TlsConnector::from(config), server_name(tls.cluster(), node))
        });
        let connector = tower::service_fn(move |_| {
            let (tls, address) = (tls.clone(), address.clone());
            async move {
                // Each question has a limit of its own.
                let stream = edgeward_dial::connect(&address, Duration::MAX).await?;
                stream.set_nodelay(true)?;
                io::Result::Ok(TokioIo::new(match tls {
                    Some((tls, name)) => Either::Left(tls.connect(name, stream).await?),
                    None => Either::Right(stream),
                }))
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
