//! The HTTP request that opens a WebSocket (RFC 6455, section 4.2).

use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use edgeward_api::{Error, Reason};
use hyper::upgrade::{OnUpgrade, Upgraded};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use tokio::sync::mpsc;

use super::socket::Encoding;
use crate::frontend::refusal::failure;

pub(in crate::frontend) const PATH: &str = "/v1/stream";
const SUBPROTOCOLS: [(&str, Encoding); 2] =
    [("edgeward.v1", Encoding::Protobuf), ("edgeward.v1.json", Encoding::Json)];
/// RFC 6455 fixes this text.
const ACCEPT_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

/// A handshake that has been accepted. The connection's task takes it up once HTTP has ended.
pub(in crate::frontend) struct Upgrade {
    pending: OnUpgrade,
    encoding: Encoding,
}

impl Upgrade {
    pub(super) async fn finish(self) -> hyper::Result<(Upgraded, Encoding)> {
        Ok((self.pending.await?, self.encoding))
    }
}

/// Needs no token, since a browser cannot send one. `cors` has checked the `Origin`.
pub(in crate::frontend) async fn answer(mut request: Request) -> Response {
    let (subprotocol, encoding, accept) = match check(&request) {
        Ok(accepted) => accepted,
        Err(problem) => {
            let mut refusal = failure(&Error::new(Reason::Malformed, problem));
            if !request.headers().contains_key(header::UPGRADE) {
                *refusal.status_mut() = StatusCode::UPGRADE_REQUIRED;
            }
            return ([(header::SEC_WEBSOCKET_VERSION, "13")], refusal).into_response();
        }
    };
    let upgrade = Upgrade { pending: hyper::upgrade::on(&mut request), encoding };
    let upgrades: &mpsc::Sender<Upgrade> =
        request.extensions().get().expect("`serve` gives every such request one");
    // HTTP ends with the first response of this status, so the channel is never full.
    upgrades.try_send(upgrade).ok();
    let headers = [
        (header::CONNECTION, "upgrade"),
        (header::UPGRADE, "websocket"),
        (header::SEC_WEBSOCKET_ACCEPT, &accept),
        (header::SEC_WEBSOCKET_PROTOCOL, subprotocol),
    ];
    (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
}

/// Returns the chosen subprotocol, its encoding, and the value of `Sec-WebSocket-Accept`.
fn check(request: &Request) -> Result<(&'static str, Encoding, String), &'static str> {
    let headers = request.headers();
    let has = |name, wanted| list(headers, name).any(|item| item.eq_ignore_ascii_case(wanted));
    let is_upgrade = (request.method(), request.version()) == (&Method::GET, Version::HTTP_11)
        && has(header::CONNECTION, "upgrade")
        && has(header::UPGRADE, "websocket")
        && has(header::SEC_WEBSOCKET_VERSION, "13");
    let key = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| is_upgrade);
    let key = key.ok_or("this route takes only a WebSocket handshake, version 13 over HTTP/1.1")?;
    // Proxies log URLs. A client that puts its token there must fail in development.
    if request.uri().query().is_some() {
        return Err("this route takes no query string: the token goes in the first message");
    }
    let known = |offered| SUBPROTOCOLS.into_iter().find(|(name, _)| *name == offered);
    let (subprotocol, encoding) = list(headers, header::SEC_WEBSOCKET_PROTOCOL)
        .find_map(known)
        .ok_or("ask for the subprotocol edgeward.v1 or edgeward.v1.json")?;
    let hash = digest(&SHA1_FOR_LEGACY_USE_ONLY, &[key.as_bytes(), ACCEPT_SUFFIX].concat());
    Ok((subprotocol, encoding, BASE64_STANDARD.encode(hash)))
}

fn list(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    let values = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).map(str::trim)
}
