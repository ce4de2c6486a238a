//! Decides which web pages may use the node, for HTTP requests and WebSocket handshakes alike.
//!
//! Browsers apply CORS only to what a page may read, and not to WebSockets at all. A request from
//! an origin that is not listed is therefore refused here, before its token is looked at.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use edgeward_api::{Error, Reason};

use super::refusal::refuse;
use crate::{AllowedOrigin, console};

const METHODS: &str = "GET, POST, PUT, DELETE";
const REQUEST_HEADERS: &str = "authorization, content-type, edgeward-observer, edgeward-site, idempotency-key, \
     if-match, if-none-match";
/// Chromium keeps a preflight's answer for no longer than this.
const PREFLIGHT_SECONDS: &str = "7200";

/// Answers preflights, and lets pages read responses, errors included. A request without an
/// `Origin` is not from another site's page, and passes unchanged.
pub(super) async fn check_origin(
    State(allowed): State<Arc<[AllowedOrigin]>>,
    request: Request,
    next: Next,
) -> Response {
    let Some(origin) = request.headers().get(header::ORIGIN).cloned() else {
        return next.run(request).await;
    };
    let text = String::from_utf8_lossy(origin.as_bytes());
    let is_allowed = allowed.iter().any(|it| it.matches(&text))
        || is_same_origin(&request, &text)
        || console::is_open_to_any_origin(request.uri().path());
    if !is_allowed {
        let message = format!("pages from {text:.100} may not use this node: see --allow-origin");
        return refuse(request.headers(), Error::new(Reason::Forbidden, message));
    }
    let mut response = if request.method() == Method::OPTIONS {
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, METHODS),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, REQUEST_HEADERS),
            (header::ACCESS_CONTROL_MAX_AGE, PREFLIGHT_SECONDS),
        ];
        (StatusCode::NO_CONTENT, headers).into_response()
    } else {
        next.run(request).await
    };
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    headers.insert(
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
        HeaderValue::from_static("etag, server-timing"),
    );
    headers.append(header::VARY, HeaderValue::from_static("origin"));
    response
}

/// The console's own requests name the node as their origin, and so do some WebSocket libraries.
/// Behind a proxy that rewrites `Host`, only `Sec-Fetch-Site`, which pages cannot set, shows that.
fn is_same_origin(request: &Request, origin: &str) -> bool {
    let header = |name: &str| request.headers().get(name).and_then(|it| it.to_str().ok());
    let host = request.uri().authority().map(Authority::as_str).or_else(|| header("host"));
    header("sec-fetch-site") == Some("same-origin")
        || origin.split_once("://").is_some_and(|(_, address)| Some(address) == host)
}
