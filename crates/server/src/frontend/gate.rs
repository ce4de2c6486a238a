//! The one place where tokens are read, and where refusals take their protocol's form.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use edgeward_api::{ERROR_TRAILER, Error, MAX_REQUEST_BYTES, Reason, SITE_HEADER};
use tonic::{Code, Status};

use super::caller::Caller;
use super::quota::Quota;
use super::{TokenKey, http, meter, stream};
use crate::NodeHandle;

/// What the requests of one connection share.
pub(super) struct Connection {
    pub(super) remote: SocketAddr,
    pub(super) quota: Quota,
    has_shown_token: AtomicBool,
}

#[derive(Clone)]
pub(super) struct Gate {
    pub(super) handle: NodeHandle,
    pub(super) key: TokenKey,
}

impl Connection {
    pub(super) fn new(remote: SocketAddr, quota: Quota) -> Self {
        Self { remote, quota, has_shown_token: AtomicBool::new(false) }
    }

    pub(super) fn has_shown_token(&self) -> bool {
        self.has_shown_token.load(Relaxed)
    }
}

/// Refuses a request without a good token before any of its body is read.
pub(super) async fn admit(State(gate): State<Gate>, mut request: Request, next: Next) -> Response {
    match identify(gate, &mut request) {
        Ok(caller) => {
            let connection = caller.connection.clone();
            request.extensions_mut().insert(Arc::new(caller));
            if request.uri().path() == stream::PATH {
                return next.run(request).await;
            }
            let request = request.map(|body| meter::request(body, connection.clone()));
            next.run(request).await.map(|body| meter::response(body, connection))
        }
        Err(error) => refuse(request.headers(), error),
    }
}

pub(super) async fn no_such_route(request: Request) -> Response {
    let (method, path) = (request.method(), request.uri().path());
    let message = format!("there is no route {method} {path:.100}: GET /v1 lists them");
    refuse(request.headers(), Error::new(Reason::NoSuchRoute, message))
}

/// Gives a reason and a fate to the refusals that tonic makes before a handler has run.
pub(super) async fn explain_status(response: Response) -> Response {
    let headers = response.headers();
    let bare = Status::from_header_map(headers).filter(|_| !headers.contains_key(ERROR_TRAILER));
    let error = match bare.as_ref().map(|status| (status.code(), status.message())) {
        Some((Code::OutOfRange, _)) => too_large(),
        Some((Code::Internal, message)) => Error::new(Reason::Malformed, message),
        Some((Code::Unimplemented, "")) => {
            Error::new(Reason::NoSuchRoute, "there is no such method")
        }
        _ => return response,
    };
    Status::from(error).into_http()
}

pub(super) fn too_large() -> Error {
    let message = format!("a request may have at most {MAX_REQUEST_BYTES} bytes");
    Error::new(Reason::RequestTooLarge, message)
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
    caller.connection.has_shown_token.store(true, Relaxed);
    Ok(caller)
}

pub(super) fn refuse(headers: &HeaderMap, error: Error) -> Response {
    let kind = headers.get(header::CONTENT_TYPE);
    if kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        Status::from(error).into_http()
    } else {
        http::failure(&error)
    }
}
