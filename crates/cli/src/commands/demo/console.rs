//! The demo's own door to the console, which outlives any node and has the buttons that kill them.
//!
//! It speaks plain HTTP, so that the browser has no certificate to warn about, and therefore listens
//! only on loopback. Other users and web pages can reach loopback too, so every question needs the
//! key from the printed link. That key is made up for this run, and is no token: it opens only the
//! routes below.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use edgeward_client::api::json::{from_json, to_json};
use edgeward_client::{Error, Reason, api};
use edgeward_local::Cluster;
use edgeward_topology::{NodeId, Topology};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use tokio::net::TcpListener;

use super::game::{self, Game};
use super::players::Town;

pub(super) struct Console {
    listener: TcpListener,
    address: SocketAddr,
    key: String,
}

#[derive(Clone)]
struct Stage {
    cluster: Arc<Cluster>,
    town: Arc<Town>,
    game: Arc<Game>,
}

#[derive(Deserialize)]
struct PartitionName {
    keyspace: String,
    partition: String,
}

#[derive(Deserialize)]
struct NodeNumber {
    node: u32,
}

/// A request of the API, from a body in the JSON that a node would take.
struct Asked<M>(M);

impl<M: prost::Message + prost::Name + Default, S: Send + Sync> FromRequest<S> for Asked<M> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Self, Response> {
        let body =
            Bytes::from_request(request, state).await.map_err(IntoResponse::into_response)?;
        let json = edgeward_client::api::json::parse(&body)
            .map_err(|it| Error::new(Reason::Malformed, it));
        json.and_then(|json| from_json(&json)).map(Self).map_err(|error| answer(Err(error)))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Act {
    Kill,
    Revive,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Extent {
    Node,
    Site,
    Zone,
}

impl Console {
    pub(super) async fn bind(host: Ipv4Addr, port: u16) -> Result<Self> {
        let address = (if host.is_loopback() { host } else { Ipv4Addr::LOCALHOST }, port).into();
        let failed = || format!("cannot listen on {address} (--port picks other ports)");
        let listener = TcpListener::bind(address).await.with_context(failed)?;
        Ok(Self { listener, address, key: format!("{:032x}", rand::random::<u128>()) })
    }

    /// The key is in the fragment, which browsers send to nobody.
    pub(super) fn link(&self, page: &str) -> String {
        format!("http://{}/{page}/#demo={}", self.address, self.key)
    }

    pub(super) async fn serve(
        self,
        cluster: Arc<Cluster>,
        town: Arc<Town>,
        game: Arc<Game>,
    ) -> Result<()> {
        let expected = blake3::hash(format!("Bearer {}", self.key).as_bytes());
        let router = Router::new()
            .route("/v1/get-overview", get(overview))
            .route("/v1/get-topology", get(topology))
            .route("/v1/locate", get(locate))
            .route("/v1/get-node-report", get(node_report))
            .route("/v1/list-keyspaces", post(keyspaces))
            .route("/v1/list-partitions", post(partitions))
            .route("/v1/scan", post(scan))
            .route("/v1/count", post(count))
            .route("/v1/watch", post(watch))
            .route("/demo/state", get(state))
            .route("/demo/{act}/{extent}/{name}", post(act))
            .route("/game/join", post(join))
            .route_layer(from_fn_with_state(expected, admit))
            .with_state(Stage { cluster, town, game })
            .merge(game::pages())
            .merge(edgeward_server::console::pages());
        Ok(axum::serve(self.listener, router).await?)
    }
}

async fn admit(State(expected): State<blake3::Hash>, request: Request, next: Next) -> Response {
    // Hashes compare in constant time.
    let given = request.headers().get(header::AUTHORIZATION).map(|it| blake3::hash(it.as_bytes()));
    if given == Some(expected) {
        return next.run(request).await;
    }
    answer(Err(Error::new(Reason::BadToken, "open the link that the running demo printed")))
}

async fn overview(State(stage): State<Stage>) -> Response {
    answer(stage.town.onlooker().overview().await.map(|overview| to_json(&overview)))
}

async fn topology(State(stage): State<Stage>) -> Response {
    answer(Ok(to_json(&*stage.town.onlooker().topology())))
}

async fn locate(State(stage): State<Stage>, Query(name): Query<PartitionName>) -> Response {
    let partition = stage.town.onlooker().partition(name.keyspace, name.partition);
    answer(partition.locate().await.map(|location| to_json(&location)))
}

async fn node_report(State(stage): State<Stage>, Query(asked): Query<NodeNumber>) -> Response {
    answer(stage.town.onlooker().node_report(asked.node).await.map(|report| to_json(&report)))
}

async fn keyspaces(State(stage): State<Stage>) -> Response {
    let keyspaces = stage.town.onlooker().keyspaces().await;
    answer(keyspaces.map(|keyspaces| to_json(&api::ListKeyspacesResponse { keyspaces })))
}

async fn partitions(
    State(stage): State<Stage>,
    Asked(asked): Asked<api::ListPartitionsRequest>,
) -> Response {
    let client = stage.town.onlooker();
    let page = client.ask(asked, async |mut node, it| node.list_partitions(it).await);
    answer(page.await.map(|page| to_json(&page)))
}

async fn scan(State(stage): State<Stage>, Asked(asked): Asked<api::ScanRequest>) -> Response {
    let partition = stage.town.onlooker().partition(asked.keyspace, asked.partition);
    answer(partition.scan(asked.prefix).limit(asked.limit).await.map(|page| to_json(&page)))
}

async fn count(State(stage): State<Stage>, Asked(asked): Asked<api::CountRequest>) -> Response {
    let partition = stage.town.onlooker().partition(asked.keyspace, asked.partition);
    answer(partition.count(asked.prefix).await.map(|count| to_json(&count)))
}

/// One line for each step. The page begins again if the lines end.
async fn watch(State(stage): State<Stage>, Asked(asked): Asked<api::WatchRequest>) -> Response {
    let mut watch =
        stage.town.onlooker().partition(asked.keyspace, asked.partition).watch(asked.prefix);
    let first = match watch.next().await {
        Ok(first) => first,
        Err(error) => return answer(Err(error)),
    };
    let rest = stream::unfold(watch, async |mut watch| Some((watch.next().await.ok()?, watch)));
    let line = |step| Ok::<_, Infallible>(format!("{}\n", to_json(&step)));
    Body::from_stream(stream::iter([first]).chain(rest).map(line)).into_response()
}

async fn state(State(Stage { cluster, town, .. }): State<Stage>) -> Response {
    let killed: Vec<_> = cluster.nodes().iter().filter(|it| cluster.pid(**it).is_none()).collect();
    answer(Ok(json!({ "killed": killed, "players": town.players() })))
}

async fn join(State(stage): State<Stage>) -> Response {
    answer(stage.game.join().await)
}

async fn act(
    State(Stage { cluster, .. }): State<Stage>,
    Path((act, extent, name)): Path<(Act, Extent, String)>,
) -> Response {
    let Some(nodes) = nodes_of(cluster.topology(), &extent, &name) else {
        return answer(Err(Error::new(Reason::NoSuchSite, format!("there is no {name:.64}"))));
    };
    let apply = move || {
        nodes.into_iter().try_for_each(|node| match (&act, cluster.pid(node)) {
            (Act::Kill, _) => cluster.kill(node),
            (Act::Revive, None) => cluster.start(node),
            (Act::Revive, Some(_)) => Ok(()),
        })
    };
    let done = tokio::task::spawn_blocking(apply).await.expect("it does not panic");
    answer(done.map(|()| json!({})).map_err(|error| Error::new(Reason::Unspecified, error)))
}

fn nodes_of(topology: &Topology, extent: &Extent, name: &str) -> Option<Vec<NodeId>> {
    Some(match extent {
        Extent::Node => vec![topology.node(NodeId(name.parse().ok()?))?.id],
        Extent::Site => topology.site_named(name)?.nodes.clone(),
        Extent::Zone => topology.zone_named(name)?.nodes.clone(),
    })
}

/// In the form that a node would give it.
fn answer(result: Result<Json, Error>) -> Response {
    let status = match result.as_ref().map_err(Error::reason) {
        Ok(_) => StatusCode::OK,
        Err(Reason::BadToken) => StatusCode::UNAUTHORIZED,
        Err(Reason::NoSuchKeyspace | Reason::NoSuchPartition | Reason::NoSuchSite) => {
            StatusCode::NOT_FOUND
        }
        Err(_) => StatusCode::SERVICE_UNAVAILABLE,
    };
    let body = result.unwrap_or_else(|error| json!({ "error": to_json(&error) }));
    (status, [(header::CONTENT_TYPE, "application/json")], body.to_string()).into_response()
}
