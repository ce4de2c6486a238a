//! Keeps web pages from reading, by DNS rebinding, what needs no token.
//!
//! A page whose own name has come to mean this node counts as the node's origin. Scrapers and proxies
//! use names that the node does not know either, so `Host` is checked only for browsers. They name a
//! language in every request. They add `Sec-Fetch-Mode`, which no page can, only over TLS or to
//! loopback's own names, where no rebinding is possible.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

pub(crate) async fn refuse(request: Request, next: Next) -> Response {
    let headers = request.headers();
    let is_plain_page =
        headers.contains_key(header::ACCEPT_LANGUAGE) && !headers.contains_key("sec-fetch-mode");
    if is_plain_page && !has_fixed_host(&request) {
        let why = "without TLS, a browser must name this node by its IP address\n";
        return (StatusCode::FORBIDDEN, why).into_response();
    }
    next.run(request).await
}

fn has_fixed_host(request: &Request) -> bool {
    let from_header = || Authority::try_from(request.headers().get(header::HOST)?.as_bytes()).ok();
    request.uri().authority().cloned().or_else(from_header).is_some_and(|it| {
        it.host() == "localhost" || it.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}
