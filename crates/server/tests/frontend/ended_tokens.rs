//! A token that ends while its request is under way, and a node that cannot tell whether it has.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use edgeward_api::call::Request;
use edgeward_api::reply::Response;
use edgeward_api::{Access, Fate, Reason, TransactRequest, json};
use futures_util::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use serde_json::json;
use tokio::sync::oneshot;

use crate::access::{methods, revoke, routes};
use crate::stream as batched;
use crate::support::{HOUR, Server, error_of, token};

#[tokio::test]
async fn no_route_serves_a_body_that_comes_after_its_token_has_ended() {
    let (server, stolen) = (Server::start().await, token(Access::Admin, &[]));
    let (sender, mut held) = (server.connect().await, Vec::new());
    let unary = methods().into_iter().filter(|method| !method.is_client_streaming());
    for (verb, path, body) in unary.flat_map(|method| routes(&method)) {
        let (release, released) = oneshot::channel::<()>();
        let late = stream::once(Box::pin(async move {
            released.await.ok();
            Ok::<_, Infallible>(Frame::data(Bytes::from(body)))
        }));
        let kind = if path.starts_with("/v1") { "application/json" } else { "application/grpc" };
        let request = hyper::Request::builder().method(verb).uri(format!("http://node{path}"));
        let request = request.header("authorization", format!("Bearer {}", stolen.secret));
        let request = request.header("content-type", kind).body(StreamBody::new(late));
        held.push((path, release, sender.clone().send_request(request.unwrap())));
    }
    revoke(&server, stolen.id).await;
    for (path, release, response) in held {
        drop(release);
        let error = error_of(response.await.unwrap()).await;
        assert_eq!(error.map(|error| error.reason()), Some(Reason::TokenRevoked), "{path}");
    }
}

#[tokio::test]
async fn a_node_that_lacks_its_catalog_tells_only_its_status_and_topology() {
    let server = Server::start_without_catalog().await;
    for method in methods().iter().filter(|method| !method.is_client_streaming()) {
        let is_told = ["GetStatus", "GetTopology"].contains(&method.name());
        for (verb, path, body) in routes(method) {
            let error = error_of(server.send(verb, &path, &server.token, body).await).await;
            let expected = match method.name() {
                // It is read, and found to name no node.
                "Vouch" => Some((Reason::Malformed, Fate::Refused)),
                _ => (!is_told).then_some((Reason::NotServing, Fate::Retry)),
            };
            assert_eq!(error.map(|error| (error.reason(), error.fate())), expected, "{path}");
        }
    }
    let channel = batched::connect(&server).await;
    let mut stream = batched::open(channel, &server.token, vec![batched::get()]).await;
    let reply = batched::read(&mut stream, 1).await.unwrap().remove(0).response;
    assert!(matches!(reply, Some(Response::Error(it)) if it.reason() == Reason::NotServing));
}

#[tokio::test]
async fn a_node_that_lacks_its_catalog_tells_only_how_its_start_is_going() {
    for (server, is_told) in
        [(Server::start().await, true), (Server::start_without_catalog().await, false)]
    {
        let (_, status) = server.http("POST", "/v1/get-status", "{}").await;
        assert_eq!(status["phase"], "serving");
        for field in ["stats", "totals", "events"] {
            assert_eq!(status[field].is_object(), is_told, "{status}");
        }
        assert_eq!(status["zone"] == "z0", is_told, "{status}");
    }
}

/// Lets the node take requests only once every token but the admin's has expired.
async fn after_expiry<T>(server: &Server, ask: impl Future<Output = T>) -> T {
    server.stalled.send_replace(true);
    let expire = async {
        server.until_submitted().await;
        server.clock_lead.send_replace(HOUR + Duration::from_secs(60));
        server.stalled.send_replace(false);
    };
    tokio::join!(ask, expire).0
}

#[tokio::test]
async fn an_admin_request_that_has_waited_is_judged_again() {
    for (path, body) in [
        ("/v1/list-partitions", json!({ "keyspace": "local", "timeout_ms": 90_000 })),
        ("/v1/list-signing-keys", json!({ "timeout_ms": 90_000 })),
        ("/v1/create-keyspace", json!({ "name": "loot", "timeout_ms": 90_000 })),
        ("/v1/fence-zone", json!({ "keyspace": "local", "zone": "z0", "timeout_ms": 90_000 })),
    ] {
        let (server, token) = (Server::start().await, token(Access::Admin, &[]).secret);
        let response = after_expiry(&server, server.send("POST", path, &token, body.to_string()));
        let error = error_of(response.await).await;
        assert_eq!(error.map(|error| error.reason()), Some(Reason::TokenExpired), "{path}");
        let (_, topology) = server.http("GET", "/v1/get-topology", "").await;
        assert_eq!(topology["catalog_version"], 0, "{path} changed the catalog");
    }
}

#[tokio::test]
async fn a_write_that_has_waited_does_not_tell_an_ended_token_what_it_read() {
    let server = Server::start().await;
    server.client().await.partition("local", "p").put("k", "secret").await.unwrap();
    let read =
        json!({ "keyspace": "local", "partition": "p", "actions": [{ "get": { "key": "k" } }] });
    let read = Request::Transact(json::from_json::<TransactRequest>(&read).unwrap());
    let (channel, token) = (batched::connect(&server).await, token(Access::Write, &[]).secret);
    let ask =
        async { batched::read(&mut batched::open(channel, &token, vec![read]).await, 1).await };
    match after_expiry(&server, ask).await.unwrap().remove(0).response {
        Some(Response::Error(error)) => {
            assert_eq!((error.reason(), error.fate()), (Reason::TokenExpired, Fate::Unknown));
        }
        other => panic!("it was told {other:?}"),
    }
}

/// A revocation through a far zone can be saved only in such a pause.
#[tokio::test]
async fn a_run_of_changes_leaves_the_catalog_alone_for_a_second() {
    let (server, admin) = (Server::start().await, token(Access::Admin, &["local"]));
    let handle = server.parts.as_ref().unwrap().0.clone();
    let mut cluster = server.client_with(&admin.secret).await.cluster(None).await.unwrap();
    let mut times = vec![std::time::Instant::now()];
    for number in 1..=16 {
        let (keyspace, keep_ms) = ("local".into(), number * 30_000);
        cluster.keep_changes(edgeward_api::KeepChangesRequest { keyspace, keep_ms }).await.unwrap();
        times.push(std::time::Instant::now());
    }
    assert_eq!(handle.catalog().version, 16);
    assert!(times[16] - times[14] >= Duration::from_millis(999));
}
