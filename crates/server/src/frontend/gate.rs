//! The one place where tokens are read.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use edgeward_api::{Error, Reason, SITE_HEADER};

use super::caller::Caller;
use super::connection::{Connection, ConnectionLimit};
use super::refusal::refuse;
use super::{TokenKey, body_quota, stream};
use crate::NodeHandle;

#[derive(Clone)]
pub(super) struct Gate {
    pub(super) handle: NodeHandle,
    pub(super) key: TokenKey,
    pub(super) limit: ConnectionLimit,
}

/// Refuses a request without a good token before any of its body is read.
pub(super) async fn admit(State(gate): State<Gate>, mut request: Request, next: Next) -> Response {
    match identify(gate, &mut request) {
        Ok(caller) => {
            let connection = caller.connection.clone();
            request.extensions_mut().insert(Arc::new(caller));
            if request.uri().path() == stream::PATH {
                return next.run(request).await.map(|body| body_quota::batches(body, connection));
            }
            let request = request.map(|body| body_quota::request(body, connection.clone()));
            next.run(request).await.map(|body| body_quota::response(body, connection))
        }
        Err(error) => refuse(request.headers(), error),
    }
}

fn identify(gate: Gate, request: &mut Request) -> Result<Caller, Error> {
    let connection: Arc<Connection> =
        request.extensions_mut().remove().expect("`serve` gives every request one");
    let text =
        |name| request.headers().get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    let authorization = text(header::AUTHORIZATION.as_str()).unwrap_or_default();
    let bearer =
        authorization.split_once(' ').filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"));
    let (_, token) = bearer.ok_or_else(|| {
        Error::new(Reason::BadToken, "a token is needed: send `authorization: Bearer TOKEN`")
    })?;
    let grant = gate.key.verify(token.trim())?;
    let caller = Caller::new(gate.handle, connection, grant, text(SITE_HEADER).as_deref())?;
    caller.connection.authenticate(&gate.limit)?;
    Ok(caller)
}
