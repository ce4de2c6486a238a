//! CORS and `/openapi.json`. `tests/console` checks the same in a real browser.

use http_body_util::{BodyExt, Full};
use hyper::HeaderMap;
use serde_json::Value as Json;

use crate::support::{LISTED_ORIGIN, Server};

async fn from_page(server: &Server, origin: &str, verb: &str, path: &str) -> (u16, HeaderMap) {
    let request = hyper::Request::builder().method(verb).uri(format!("http://node{path}"));
    let request = request.header("origin", origin).body(Full::default()).unwrap();
    let (head, _) = server.connect().await.send_request(request).await.unwrap().into_parts();
    (head.status.as_u16(), head.headers)
}

#[tokio::test]
async fn a_listed_origin_gets_its_preflight_and_may_read_errors() {
    let server = Server::start().await;
    let (status, headers) = from_page(&server, LISTED_ORIGIN, "OPTIONS", "/v1/kv/local/p/k").await;
    assert_eq!(status, 204);
    assert_eq!(headers["access-control-allow-origin"], LISTED_ORIGIN);
    assert!(headers["access-control-allow-headers"].to_str().unwrap().contains("authorization"));
    assert!(!headers.contains_key("access-control-allow-credentials"));

    let (status, headers) = from_page(&server, LISTED_ORIGIN, "GET", "/v1/kv/local/p/k").await;
    assert_eq!(status, 401, "an origin is no token");
    assert_eq!(headers["access-control-allow-origin"], LISTED_ORIGIN);
    assert_eq!(headers["vary"], "origin");
}

#[tokio::test]
async fn a_foreign_origin_is_refused_even_with_a_token() {
    let server = Server::start().await;
    let put = async |origin| {
        server.http_with("PUT", "/v1/kv/local/p/k", &[("origin", origin)], "v").await
    };
    for origin in ["https://evil.test", "null", "http://node.evil.test"] {
        let (status, body, _) = put(origin).await;
        assert_eq!((status, &body["error"]["reason"]), (403, &"forbidden".into()));
    }
    assert_eq!(put(LISTED_ORIGIN).await.1["version"], 1, "nothing was written before");
    assert_eq!(put("http://node").await.1["version"], 2, "the node is its own origin");
}

#[tokio::test]
async fn a_foreign_origin_may_put_only_the_consoles_questions() {
    let server = Server::start().await;
    for (path, is_allowed) in [("/v1/get-overview", true), ("/v1/get", false), ("/v1/put", false)] {
        let (_, headers) = from_page(&server, "https://evil.test", "OPTIONS", path).await;
        assert_eq!(headers.contains_key("access-control-allow-origin"), is_allowed);
    }
}

#[tokio::test]
async fn the_openapi_document_has_every_route_and_needs_no_token() {
    let server = Server::start().await;
    let body = server.send("GET", "/openapi.json", "", "").await.collect().await.unwrap();
    let document: Json = serde_json::from_slice(&body.to_bytes()).unwrap();

    let (_, index) = server.http("GET", "/v1", "").await;
    let routes = index.as_object().unwrap().keys().map(|it| it.rsplit(' ').next().unwrap());
    let mut routes: Vec<_> = routes.filter(|route| *route != "/v1/stream").collect();
    let mut paths: Vec<_> = document["paths"].as_object().unwrap().keys().collect();
    routes.sort_unstable();
    paths.sort_unstable();
    assert_eq!(paths, routes);

    let text = document.to_string();
    let references: Vec<_> = text.split(r##""$ref":"#"##).skip(1).collect();
    assert!(references.len() > 100);
    for reference in references.iter().map(|rest| rest.split('"').next().unwrap()) {
        assert!(document.pointer(reference).is_some(), "{reference}");
    }
    let applied = &document["components"]["schemas"]["WriteResponse"]["properties"]["applied"];
    assert!(applied["description"].as_str().unwrap().starts_with("False if a condition"));
}

#[tokio::test]
async fn a_page_whose_name_has_come_to_mean_the_node_is_not_shown_its_metrics() {
    let (server, page) = (Server::start().await, ("accept-language", "en"));
    for (host, headers, status) in [
        ("evil.test:7400", &[page][..], 403),
        ("127.0.0.1.evil.test", &[page], 403),
        ("127.0.0.1:7400", &[page], 200),
        ("[::1]:7400", &[page], 200),
        ("localhost", &[page], 200),
        ("tls-proxy.test", &[page, ("sec-fetch-mode", "navigate")], 200),
        ("scraped.test", &[], 200),
    ] {
        let request = hyper::Request::get(format!("http://{host}/metrics"));
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let response = server.connect().await.send_request(request.body(Full::default()).unwrap());
        assert_eq!(response.await.unwrap().status(), status, "{host}");
    }
}
