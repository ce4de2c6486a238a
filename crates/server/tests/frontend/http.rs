//! The JSON routes, as a person with curl meets them.

use edgeward_api::RequestId;
use http_body_util::BodyExt;
use serde_json::json;

use crate::support::Server;

#[tokio::test]
async fn keys_have_addresses() {
    let server = Server::start().await;
    assert_eq!(server.http("PUT", "/v1/kv/local/player%2Fada/bag/%FF", "rope").await.0, 200);
    let item = json!({ "key": { "base64": "YmFnL/8=" }, "value": "rope", "version": 1 });
    let found = server.http("GET", "/v1/kv/local/player%2Fada/bag/%FF", "").await;
    assert_eq!(found, (200, json!({ "version": 1, "leader": 0, "item": item })));
    let (_, page) =
        server.http("GET", "/v1/scan?keyspace=local&partition=player/ada&limit=5", "").await;
    assert_eq!(page["items"], json!([item]));

    let raw = server.send("GET", "/v1/kv/local/player%2Fada/bag/%FF?raw", &server.token, "").await;
    assert_eq!(raw.collect().await.unwrap().to_bytes(), "rope");
    assert_eq!(server.http("DELETE", "/v1/kv/local/player%2Fada/bag/%FF", "").await.0, 200);
    assert_eq!(server.http("GET", "/v1/kv/local/player%2Fada/bag/%FF", "").await.0, 404);
}

#[tokio::test]
async fn a_write_is_never_made_by_a_get() {
    let server = Server::start().await;
    assert_eq!(server.http("GET", "/v1/put?keyspace=local&partition=p&key=k", "").await.0, 404);
}

#[tokio::test]
async fn a_repeated_transaction_applies_once() {
    let server = Server::start().await;
    let id = format!("{}-order-42", RequestId::generate().0 >> 80);
    let body = json!({
        "keyspace": "local", "partition": "p", "request_id": id, "timeout_ms": 9000,
        "conditions": [{ "key": "gold", "compare": "less", "integer": 1 }],
        "actions": [{ "add": { "key": "gold", "delta": 5 } }],
    });
    let written = json!({ "version": 1, "leader": 0, "results": [{ "sum": 5 }] });
    for _ in 0..2 {
        assert_eq!(
            server.http("POST", "/v1/transact", body.to_string()).await,
            (200, written.clone())
        );
    }
    let path = format!("/v1/outcome?keyspace=local&partition=p&request_id={id}");
    assert_eq!(server.http("GET", &path, "").await.1["written"], written);
}

#[tokio::test]
async fn a_watch_is_a_stream_of_lines() {
    let server = Server::start().await;
    let mut watch =
        server.send("GET", "/v1/watch?keyspace=local&partition=p", &server.token, "").await;
    let mut line = async || {
        let data = watch.frame().await.unwrap().unwrap().into_data().unwrap();
        serde_json::from_slice::<serde_json::Value>(&data).unwrap()
    };
    assert_eq!(line().await, json!({ "through": 0, "leader": 0, "changes": [] }));
    server.http("PUT", "/v1/kv/local/p/k", "v").await;
    let edit = json!({ "kind": "put", "key": "k", "value": "v", "expired": false });
    assert_eq!(line().await["changes"], json!([{ "version": 1, "edits": [edit] }]));
}
