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
    // A proxy that speaks HTTP/1.0 has nothing else by which to tell a fragment from the whole.
    assert_eq!(raw.headers()["content-length"], "4");
    assert_eq!(raw.collect().await.unwrap().to_bytes(), "rope");
    let plain =
        server.send("GET", "/v1/kv/local/player%2Fada/bag/%FF?raw=false", &server.token, "").await;
    assert!(plain.collect().await.unwrap().to_bytes().starts_with(b"{"));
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
    let written = json!({ "version": 1, "leader": 0, "applied": true, "results": [{ "sum": 5 }] });
    for _ in 0..2 {
        assert_eq!(
            server.http("POST", "/v1/transact", body.to_string()).await,
            (200, written.clone())
        );
    }
    let path = format!("/v1/outcome?keyspace=local&partition=p&request_id={id}");
    assert_eq!(server.http("GET", &path, "").await.1["written"], written);
}

const KEY: &str = "/v1/kv/local/p/k";

fn add(delta: impl Into<serde_json::Value>) -> String {
    let actions = json!([{ "add": { "key": "k", "delta": delta.into() } }]);
    json!({ "keyspace": "local", "partition": "p", "actions": actions }).to_string()
}

#[tokio::test]
async fn every_write_says_whether_it_was_applied() {
    let server = Server::start().await;
    for (verb, path) in [
        ("PUT", KEY),
        ("DELETE", KEY),
        ("POST", "/v1/put?keyspace=local&partition=p&key=k"),
        ("POST", "/v1/delete?keyspace=local&partition=p&key=k"),
        ("POST", "/v1/expire-partition?keyspace=local&partition=p"),
        ("POST", "/v1/delete-partition?keyspace=local&partition=p"),
    ] {
        assert_eq!(server.http(verb, path, "").await.1["applied"], true, "{verb} {path}");
    }

    let id = RequestId::generate().to_string();
    let purchase = json!({
        "keyspace": "local", "partition": "p", "request_id": id,
        "conditions": [{ "key": "gold", "compare": "greater_or_equal", "integer": 60 }],
        "actions": [{ "add": { "key": "gold", "delta": -60 } }],
    });
    let (_, refused) = server.http("POST", "/v1/transact", purchase.to_string()).await;
    assert_eq!((&refused["applied"], &refused["failed_condition"]), (&json!(false), &json!(0)));
    let path = format!("/v1/outcome?keyspace=local&partition=p&request_id={id}");
    assert_eq!(server.http("GET", &path, "").await.1["written"], refused);
}

#[tokio::test]
async fn a_retry_with_the_same_idempotency_key_pays_once() {
    let server = Server::start().await;
    let dated = format!("{}-order-42", RequestId::generate().0 >> 80);
    for (key, sum) in [(dated, 5), (RequestId::generate().to_string(), 10)] {
        for spelling in [&key, &key, &format!("\"{key}\"")] {
            let headers = [("idempotency-key", spelling.as_str())];
            let (_, paid, _) = server.http_with("POST", "/v1/transact", &headers, add(5)).await;
            assert_eq!(paid["results"], json!([{ "sum": sum }]), "{spelling}");
        }
        let headers = [("idempotency-key", key.as_str())];
        let (_, other, _) = server.http_with("POST", "/v1/transact", &headers, add(6)).await;
        assert_eq!(other["error"]["reason"], "request_id_reused");
    }

    // The retry of a conditional write gets the first answer, although its condition fails by now.
    let key = RequestId::generate().to_string();
    let headers = [("idempotency-key", key.as_str()), ("if-match", "\"2\"")];
    let first = server.http_with("PUT", KEY, &headers, "v").await;
    assert_eq!((first.0, &first.1["version"]), (200, &json!(3)));
    assert_eq!(server.http_with("PUT", KEY, &headers, "v").await, first);
}

#[tokio::test]
async fn preconditions_guard_a_key() {
    let server = Server::start().await;
    for (verb, header, status, etag) in [
        ("PUT", ("if-match", "*"), 412, ""),
        ("PUT", ("if-none-match", "*"), 200, "\"1\""),
        ("PUT", ("if-none-match", "*"), 412, ""),
        ("PUT", ("if-match", "\"1\""), 200, "\"2\""),
        ("PUT", ("if-match", "\"1\""), 412, ""),
        ("PUT", ("if-none-match", "\"2\""), 412, ""),
        ("DELETE", ("if-match", "\"1\""), 412, ""),
        ("GET", ("if-match", "\"1\""), 412, "\"2\""),
        ("GET", ("if-match", "\"2\""), 200, "\"2\""),
        ("GET", ("if-none-match", "W/\"2\""), 200, "\"2\""),
        ("PUT", ("if-match", "*"), 200, "\"3\""),
        ("DELETE", ("if-match", "3"), 200, ""),
        ("GET", ("if-match", "*"), 404, ""),
    ] {
        let got =
            server.http_with(verb, KEY, &[header], if verb == "PUT" { "v" } else { "" }).await;
        assert_eq!((got.0, got.2.as_str()), (status, etag), "{verb} {header:?}: {}", got.1);
        assert!(verb == "GET" || got.1["applied"] == (status == 200), "{}", got.1);
    }

    let path = format!("{KEY}?ttl_ms=600000&timeout_ms=60000");
    server.http_with("PUT", &path, &[("if-none-match", "*")], "lease").await;
    let item = server.http("GET", KEY, "").await.1["item"].take();
    assert!(item["value"] == "lease" && item["expires_at_ms"].is_u64(), "{item}");
}

#[tokio::test]
async fn a_header_that_cannot_be_honoured_is_refused_and_nothing_is_written() {
    let server = Server::start().await;
    let (id, other) = (RequestId::generate().to_string(), RequestId::generate().to_string());
    let (key, with_id) = ("idempotency-key", format!("{KEY}?request_id={other}"));
    let put = "/v1/put?keyspace=local&partition=p&key=k";
    for (verb, path, headers, why) in [
        ("PUT", KEY, &[(key, "f47ac10b-58cc-4372-a567-0e02b2c3d479")][..], "must carry its time"),
        ("PUT", KEY, &[(key, "sixteen-letters!")], "must carry its time"),
        ("PUT", KEY, &[(key, "")], "must carry its time"),
        ("PUT", KEY, &[(key, &id), (key, &other)], "only once"),
        ("PUT", &with_id, &[(key, &id)], "differs from request_id"),
        ("POST", "/v1/revoke-token?id=s", &[(key, &id)], "takes no request ID"),
        ("PUT", KEY, &[("if-match", "W/\"1\"")], "weak tags"),
        ("PUT", KEY, &[("if-match", "\"1\", \"2\"")], "lists"),
        ("PUT", KEY, &[("if-none-match", "")], "one version"),
        ("PUT", KEY, &[("if-unmodified-since", "Fri, 01 Jan 2027 00:00:00 GMT")], "use If-Match"),
        ("POST", put, &[("if-match", "\"1\"")], "apply only to"),
        ("POST", put, &[("if-none-match", "*")], "apply only to"),
        ("GET", "/v1/kv/local/p", &[("if-match", "\"1\"")], "apply only to"),
    ] {
        let (status, body, _) = server.http_with(verb, path, headers, "").await;
        assert_eq!((status, &body["error"]["fate"]), (400, &json!("refused")), "{headers:?}");
        assert!(body["error"]["message"].as_str().unwrap().contains(why), "{body}");
    }
    assert_eq!(server.http("GET", KEY, "").await.1["version"], 0);
}

#[tokio::test]
async fn an_integer_that_a_double_cannot_hold_survives() {
    let server = Server::start().await;
    let sum =
        async |body| server.http("POST", "/v1/transact", body).await.1["results"][0]["sum"].take();
    assert_eq!(sum(add((1_i64 << 53) + 1)).await, "9007199254740993");
    assert_eq!(sum(add("-9007199254740993")).await, 0);
    assert_eq!(sum(add("-9007199254740993")).await, "-9007199254740993");
    assert_eq!(server.http("GET", KEY, "").await.1["item"]["value"], "-9007199254740993");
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

#[tokio::test]
async fn a_watch_that_its_node_cannot_serve_ends_with_a_retryable_error() {
    let server = Server::start().await;
    let watch =
        server.http("GET", "/v1/watch?keyspace=local&partition=unreachable&timeout_ms=500", "");
    let (status, body) =
        tokio::time::timeout(std::time::Duration::from_secs(20), watch).await.unwrap();
    assert_eq!((status, &body["error"]["fate"]), (503, &json!("retry")));
}

#[tokio::test]
async fn a_body_in_another_transfer_coding_is_refused() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let server = Server::start().await;
    for (coding, status) in [("chunked", b"HTTP/1.1 200"), ("gzip, chunked", b"HTTP/1.1 400")] {
        let headers = format!(
            "host: node\r\nauthorization: Bearer {}\r\ntransfer-encoding: {coding}",
            server.token
        );
        let request = format!("PUT {KEY} HTTP/1.1\r\n{headers}\r\n\r\n1\r\n7\r\n0\r\n\r\n");
        let (mut pipe, mut answer) = (server.pipe(), [0; 12]);
        pipe.write_all(request.as_bytes()).await.unwrap();
        pipe.read_exact(&mut answer).await.unwrap();
        assert_eq!(&answer, status, "{coding}");
    }
}

#[tokio::test]
async fn a_write_that_cannot_be_honoured_in_full_changes_nothing() {
    let server = Server::start().await;
    assert_eq!(server.http("PUT", KEY, "10").await.0, 200);
    let transact = "/v1/transact?keyspace=local&partition=p";
    let bodies = [
        r#"{"conditions":[{"key":"k","exists":false}],"conditions":[],"actions":[{"delete":{"key":"k"}}]}"#,
        r#"{"conditions":null,"actions":[{"delete":{"key":"k"}}]}"#,
        r#"{"actions":[{"add":{"key":"k","delta":1},"add":{"key":"k","delta":2}}]}"#,
        r#"{"actions":[{"delete_range":{"prefix":null}}]}"#,
        r#"{"actions":[{"delete_range":{"start":"a","end":null}}]}"#,
        r#"{"actions":[{"add":{"key":"k","delta":null}}]}"#,
        r#"{"actions":[{"put":{"key":"k","value":"1","ttl_ms":null}}]}"#,
        r#"{"request_id":null,"actions":[{"delete":{"key":"k"}}]}"#,
        r#"{"partition":"q","actions":[{"delete":{"key":"k"}}]}"#,
    ];
    let others = [
        ("PUT", KEY, Some(("content-range", "bytes 0-0/2")), "7"),
        ("PUT", KEY, Some(("content-encoding", "gzip")), "7"),
        ("PUT", "/v1/kv/local/p/k?value=7", None, ""),
        ("PUT", "/v1/kv/local/p/k?ttl_ms=9000&ttl_ms=1", None, "7"),
        ("DELETE", "/v1/kv/local/p/k?key=other", None, ""),
        ("DELETE", KEY, None, r#"{"request_id":"1798773589000-a"}"#),
    ];
    let posts = bodies.map(|body| ("POST", transact, None, body));
    for (verb, path, header, body) in posts.into_iter().chain(others) {
        let (_, answer, _) = server.http_with(verb, path, header.as_slice(), body).await;
        assert_eq!(answer["error"]["reason"], "malformed", "{verb} {path} {header:?} {body}");
    }
    let scan = r#"{"keyspace":"local","partition":"p","start":null}"#;
    let (_, page) = server.http("POST", "/v1/scan?keyspace=local", scan).await;
    assert_eq!(page["items"], json!([{ "key": "k", "value": "10", "version": 1 }]));
}

#[tokio::test]
async fn no_answer_may_be_stored_by_a_browser() {
    let server = Server::start().await;
    assert_eq!(server.http("PUT", KEY, "10").await.0, 200);
    for path in
        [KEY, "/v1/kv/local/p/k?raw", "/v1/kv/local/p/absent", "/v1/list-keyspaces", "/v1/get"]
    {
        let answer = server.send("GET", path, &server.token, "").await;
        assert_eq!(answer.headers()["cache-control"], "no-store", "{path}");
    }
}
