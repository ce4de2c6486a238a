//! The demo's own door to the console, which outlives any node and has the buttons that kill them.
//!
//! It speaks plain HTTP, so that the browser has no certificate to warn about, and therefore listens
//! only on loopback. Other users and web pages can reach loopback too, so every question needs the
//! key from the printed link. That key is made up for this run, and is no token: it opens only the
//! routes below.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use edgeward_client::api::json::to_json;
use edgeward_client::{Error, Reason};
use edgeward_local::Cluster;
use edgeward_topology::{NodeId, Topology};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use tokio::net::TcpListener;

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
}

#[derive(Deserialize)]
struct PartitionName {
    keyspace: String,
    partition: String,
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
    pub(super) fn link(&self) -> String {
        format!("http://{}/console/#demo={}", self.address, self.key)
    }

    pub(super) async fn serve(self, cluster: Arc<Cluster>, town: Arc<Town>) -> Result<()> {
        let expected = blake3::hash(format!("Bearer {}", self.key).as_bytes());
        let router = Router::new()
            .route("/v1/get-overview", get(overview))
            .route("/v1/get-topology", get(topology))
            .route("/v1/locate", get(locate))
            .route("/demo/state", get(state))
            .route("/demo/{act}/{extent}/{name}", post(act))
            .route_layer(from_fn_with_state(expected, admit))
            .with_state(Stage { cluster, town })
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

async fn state(State(Stage { cluster, town }): State<Stage>) -> Response {
    let killed: Vec<_> = cluster.nodes().iter().filter(|it| cluster.pid(**it).is_none()).collect();
    answer(Ok(json!({ "killed": killed, "players": town.players() })))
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
