//! What clients talk to: gRPC, HTTP/JSON and WebSocket on one port.
//!
//! Every request passes the `gate`, which checks its token and makes it a `Caller`. The
//! `keyring` says which keys are trusted, and `player` confines the holders of narrow tokens. `data`,
//! `stream`, `cluster` and `overview` are the gRPC services. `http` only translates JSON into calls to those,
//! so a method that is added to the `.proto` gets its HTTP route, and its checks, by itself.
//! `websocket` likewise turns a socket into a call of the stream. `cors` comes before all of them.
//! A stream's watches are pushed their changes from the node's `subscriptions`.
//!
//! `intake` and `head` count what a connection holds below all routes, `upload` its messages as they
//! arrive, and `body_quota` its replies. `quota` refuses what is too much, and `backlog` closes.

mod allowance;
mod answers;
mod arrival;
mod backlog;
mod body_quota;
mod caller;
mod calls;
mod cluster;
mod connection;
mod cors;
mod data;
mod denials;
mod feeds;
mod framing;
mod gate;
mod head;
mod health;
mod http;
mod http_headers;
mod inflow;
mod intake;
mod issuing;
mod json_line;
mod keyring;
mod keyspaces;
mod openapi;
mod other_nodes;
mod overview;
mod places;
mod player;
mod quota;
mod refusal;
mod request_ids;
mod requests;
mod revocations;
mod root;
mod splitter;
mod stream;
mod subscriptions;
mod tickets;
mod timers;
mod token;
mod upload;
mod websocket;
mod when_woken;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::response::Response;
use edgeward_api::cluster_server::ClusterServer;
use edgeward_api::console_server::ConsoleServer;
use edgeward_api::data_server::DataServer;
use edgeward_api::{DESCRIPTORS, MAX_REQUEST_BYTES};
use edgeward_node::MemoryBudget;
use edgeward_token::PublicKey;
use edgeward_topology::NodeId;
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio_util::io::InspectReader;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;
use tower::{Layer, Service, ServiceExt};

use self::backlog::{Backlog, Backlogs};
pub(crate) use self::cluster::{
    NameCopies, OwnHost, announce_arrival, announce_forks, announce_host, announce_returns,
    drop_replication, finish_restores, keep_words, note_read_editions, note_setbacks,
    renew_when_due,
};
pub use self::cluster::{proposed_host, settled_host};
use self::connection::{Connection, NodeProof, SharedTurns};
use self::gate::Gate;
use self::head::Head;
pub(crate) use self::inflow::Inflow;
use self::intake::{Intake, Intakes, Socket};
use self::keyring::Keyring;
use self::other_nodes::OtherNodes;
use self::places::Places;
use self::quota::{Pools, Quota};
use self::when_woken::WhenWoken;
use crate::doors::Home;
use crate::listener::Throttle;
use crate::metrics::Names;
use crate::tls::Tls;
use crate::unauthenticated::Permit;
use crate::{AllowedOrigin, NodeHandle, console, monitor};

/// How long a connection has to finish what it owes, once the node is stopping.
const CLOSING_TIME: Duration = Duration::from_secs(5);
/// A health check, which anybody may send, or a question to reflection holds only a name.
const MAX_NAME_MESSAGE_BYTES: usize = 1024;
const MAX_STREAMS: u32 = 1024;
/// What a client may send that the node has not looked at. Nothing can overtake it, so it is small.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// HTTP/2 itself sees only the pieces that the `splitter` makes.
const MAX_FRAME_BYTES: u32 = 1 << 20;
/// It bounds the head of a request in HTTP/1.1.
const MAX_HTTP1_BUFFER_BYTES: usize = 32 << 10;
/// Load balancers keep an idle connection for up to ten minutes, and fail a request that meets its end.
const HTTP1_IDLE_TIME: Duration = Duration::from_secs(11 * 60);

static WARNINGS: Throttle = Throttle::new();

/// Serves clients' connections to one node.
#[derive(Clone)]
pub struct Frontend {
    handle: NodeHandle,
    router: Router,
    origins: Arc<[AllowedOrigin]>,
    pools: Arc<Pools>,
    backlogs: Arc<Backlogs>,
    intakes: Arc<Intakes>,
    turns: Arc<SharedTurns>,
    /// Why the connections that it serves may ask what nodes ask each other, if they may.
    node_proof: Option<NodeProof>,
}

impl Frontend {
    /// Lets in the holders of tokens that `founding_key`, or a key in the catalog, verifies. For a
    /// cluster without TLS.
    pub fn new(handle: NodeHandle, founding_key: &PublicKey, max_connections: u32) -> Self {
        Self::with_tls(handle, founding_key, max_connections, MemoryBudget::USUAL, None, None)
    }

    /// `tls` is for the questions that it puts to other nodes, and for renewals.
    pub(crate) fn with_tls(
        handle: NodeHandle,
        founding_key: &PublicKey,
        max_connections: u32,
        memory: MemoryBudget,
        tls: Option<Tls>,
        copies: Option<NameCopies>,
    ) -> Self {
        let (keys, is_plaintext) = (Arc::new(Keyring::new(founding_key)), tls.is_none());
        let others = Arc::new(OtherNodes::new(handle.clone(), tls.clone()));
        let overview = overview::Service::new(handle.clone(), others.clone());
        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(DESCRIPTORS)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let built = "the build checked the descriptors";
        let (v1, v1alpha) =
            (reflection().build_v1().expect(built), reflection().build_v1alpha().expect(built));
        let data = DataServer::new(data::Service).max_decoding_message_size(MAX_REQUEST_BYTES);
        let grpc = Routes::new(data)
            .add_service(ClusterServer::new(cluster::Service {
                keys: keys.clone(),
                others,
                tls,
                copies,
            }))
            .add_service(ConsoleServer::new(overview))
            .add_service(v1.max_decoding_message_size(MAX_NAME_MESSAGE_BYTES))
            .add_service(v1alpha.max_decoding_message_size(MAX_NAME_MESSAGE_BYTES))
            .into_axum_router()
            .layer(axum::middleware::map_response(framing::attach_body))
            .layer(axum::middleware::from_fn(gate::judge_again))
            .layer(axum::middleware::from_fn(gate::restrict_methods))
            .layer(axum::middleware::map_response(refusal::explain_status));
        let named_metrics = monitor::scrapes(Names::Shown)
            .layer(axum::middleware::from_fn(gate::restrict_to_readers_of_all))
            .with_state(handle.clone());
        let guarded = http::routes(grpc.clone())
            .route(monitor::NAMED_METRICS_PATH, named_metrics)
            .merge(grpc)
            .fallback(refusal::no_such_route);
        let places = Places::new(handle.clone(), max_connections, memory);
        let gate = Gate::new(handle.clone(), keys, places, memory, is_plaintext);
        let guarded = guarded.layer(axum::middleware::from_fn_with_state(gate, gate::admit));
        // Load balancers and monitoring have no token, and these tell them nothing about the data.
        let health = HealthServer::new(health::Service(handle.clone()))
            .max_decoding_message_size(MAX_NAME_MESSAGE_BYTES);
        let open = monitor::routes(handle.clone()).route_service(health::PATHS, health);
        let open = open.route(websocket::PATH, axum::routing::any(websocket::answer));
        let router = open.merge(console::pages()).merge(openapi::routes()).merge(guarded);
        Self {
            handle,
            router,
            origins: Arc::default(),
            pools: Arc::new(Pools::new(memory)),
            backlogs: Arc::new(Backlogs::new(memory.unread_replies())),
            intakes: Arc::new(Intakes::new(memory)),
            turns: Arc::default(),
            node_proof: is_plaintext.then_some(NodeProof::TrustedNetwork),
        }
    }

    /// For a connection that has shown the certificate of one of the cluster's nodes.
    pub(crate) fn for_node(&self, node: NodeId) -> Self {
        Self { node_proof: Some(NodeProof::Certificate(node)), ..self.clone() }
    }

    /// Lets the pages of these origins use the node. By default only its own console may.
    pub fn with_origins(self, origins: &[AllowedOrigin]) -> Self {
        Self { origins: origins.into(), ..self }
    }

    /// Serves one connection, in HTTP/2, HTTP/1.1 or WebSocket, until it ends or the node stops. Its first
    /// request with a valid token releases the `permit`.
    pub async fn serve(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        permit: Permit,
    ) {
        let (stream, inflow) = Inflow::of(stream);
        self.serve_secured(stream, inflow, permit, Home::default()).await;
    }

    /// Likewise, for a stream that lies on top of the socket that `inflow` follows.
    /// An `async fn` would keep room for its arguments twice, in every connection.
    pub(crate) fn serve_secured(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        inflow: Arc<Inflow>,
        permit: Permit,
        home: Home,
    ) -> impl Future<Output = ()> + Send {
        let intake = Intake::new(&self.intakes);
        let (intermission, reader) = (self.handle.intermission().clone(), intake.clone());
        let stream =
            InspectReader::new(Socket::new(stream, intake.clone()), move |read: &[u8]| {
                if reader.is_authenticated() {
                    intermission.on_input(read.len());
                }
            });
        let (quota, backlog) = (Quota::new(self.pools.clone()), Backlog::new(&self.backlogs));
        let connection = Arc::new(Connection::new(
            permit.clone(),
            self.node_proof,
            quota,
            backlog,
            inflow,
            intake,
            home,
        ));
        let connection = scopeguard::guard(connection, |it| it.close());
        async move {
            let serving = async {
                // Boxed, so that a connection carries the state of only one of its protocols.
                if let Some(upgrade) = Box::pin(self.serve_http(stream, &connection, &permit)).await
                {
                    let router = self.router.clone();
                    Box::pin(websocket::serve(upgrade, router, &connection, &permit, &self.handle))
                        .await;
                }
            };
            let cut_off = pin!(async {
                tokio::select! {
                    biased;
                    () = held_too_much(&connection) => {}
                    () = async {
                        self.handle.stopping().await;
                        tokio::time::sleep(CLOSING_TIME).await;
                    } => {}
                    () = connection.outlived_token(&self.handle) => {}
                }
            });
            tokio::select! {
                biased;
                // Not gracefully, which would wait for the client to read.
                () = WhenWoken::new(cut_off) => {}
                () = serving => {}
            }
        }
    }

    /// Ends with the connection, or with a request that makes it a WebSocket.
    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Arc<Connection>,
        permit: &Permit,
    ) -> Option<websocket::Upgrade> {
        let origins = self.origins.clone();
        let check_origin = axum::middleware::from_fn_with_state(origins, cors::check_origin);
        let routes = check_origin.layer(self.router.clone());
        let (upgrades, mut upgraded) = mpsc::channel::<websocket::Upgrade>(1);
        let service = hyper::service::service_fn(|mut request: hyper::Request<Incoming>| {
            if request.uri().path() == websocket::PATH {
                request.extensions_mut().insert(upgrades.clone());
            }
            handle(request, routes.clone(), connection.clone(), self.turns.clone())
        });
        let builder = http_settings(connection.home.clone());
        let mut serving =
            pin!(builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
        let ended = tokio::select! {
            biased;
            ended = &mut serving => Some(ended),
            () = self.handle.stopping() => None,
            () = permit.overdue() => None,
        };
        let ended = match ended {
            Some(ended) => ended,
            None => {
                serving.as_mut().graceful_shutdown();
                serving.await
            }
        };
        let remote = connection.remote;
        ended.unwrap_or_else(|error| tracing::debug!(%remote, %error, "lost a client"));
        upgraded.try_recv().ok()
    }
}

/// Resolves when a connection must be closed for the sake of the others, and logs why.
async fn held_too_much(connection: &Connection) {
    let remote = connection.remote;
    tokio::select! {
        biased;
        () = connection.backlog.evicted() => {
            tracing::warn!(%remote, "closed the connection with the most unread replies");
        }
        () = connection.intake.evicted() => {
            if WARNINGS.allows() {
                tracing::warn!(%remote, "closed the connection with the most unfinished requests");
            }
        }
        () = connection.quota.hoarded() => {
            tracing::warn!(%remote, "closed a stalled connection, whose room others need");
        }
    }
}

fn http_settings(home: Home) -> auto::Builder<calls::Executor> {
    let mut builder = auto::Builder::new(calls::Executor(home));
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HTTP1_IDLE_TIME)
        .max_buf_size(MAX_HTTP1_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_STREAMS)
        // All of a client's calls can time out during one pause of the node.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    builder
}

/// Charges for a request at once, since HTTP/2 hands over all that it has before any is served.
fn handle(
    request: hyper::Request<Incoming>,
    routes: impl Service<Request, Response = Response, Error = Infallible>,
    connection: Arc<Connection>,
    turns: Arc<SharedTurns>,
) -> impl Future<Output = Result<Response, &'static str>> {
    let head = Head::new(&request, connection.clone());
    let request = (!connection.intake.is_evicted()).then(|| {
        let mut request = request.map(|body| connection.intake.watch(body));
        request.extensions_mut().insert(connection.clone());
        request.extensions_mut().insert(head.clone());
        request
    });
    async move {
        let request = request.ok_or("the connection holds too much")?;
        let is_scrape = request.uri().path() == monitor::METRICS_PATH;
        let Ok(response) = connection.in_turn(routes.oneshot(request), &turns, is_scrape).await;
        Ok(head.tie_to(response))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use edgeward_node::Catalog;
    use edgeward_token::Signer;
    use edgeward_topology::{NodeState, Topology, TopologyFile};
    use http_body_util::Empty;
    use hyper_util::rt::TokioExecutor;

    use super::*;
    use crate::unauthenticated::Pool;

    #[tokio::test]
    async fn a_removed_node_is_told_nothing_more_on_its_open_connection() {
        let file = TopologyFile::grid([1, 4, 1], |_, _| 0, |_| Default::default());
        let (mut catalog, other) = (Catalog::founding(Topology::new(file).unwrap()), NodeId(3));
        let (handle, port) = NodeHandle::new(NodeId(0), Arc::new(catalog.clone()));
        let frontend = Frontend::new(handle.clone(), &Signer::generate().public_key(), 10);
        let ((near, far), remote) = (tokio::io::duplex(1 << 16), ([127, 0, 0, 1], 1).into());
        Pool::new(&handle).spawn(remote, |permit| frontend.for_node(other).serve(far, permit));
        let dial = hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(near));
        let (mut sender, connection) = dial.await.unwrap();
        tokio::spawn(connection);
        for (state, status) in [(NodeState::Draining, 200), (NodeState::Removed, 401)] {
            catalog.topology = catalog.topology.with_state(&[other], state).unwrap();
            catalog.version += 1;
            port.publish_catalog(&Arc::new(catalog.clone()));
            let request = hyper::Request::get("http://node/v1/get-status");
            let request = request.header("authorization", gate::NODE_AUTHORIZATION);
            let response = sender.send_request(request.body(Empty::<Bytes>::new()).unwrap());
            assert_eq!(response.await.unwrap().status(), status);
        }
    }
}
