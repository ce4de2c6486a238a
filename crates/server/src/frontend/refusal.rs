//! Gives a refusal the form of the protocol that the request came by.

use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use edgeward_api::{ERROR_TRAILER, Error, MAX_REQUEST_BYTES, Reason, json};
use serde_json::{Value as Json, json};
use tonic::{Code, Status};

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

pub(super) fn refuse(headers: &HeaderMap, error: Error) -> Response {
    let kind = headers.get(header::CONTENT_TYPE);
    if kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        Status::from(error).into_http()
    } else {
        failure(&error)
    }
}

pub(super) fn failure(error: &Error) -> Response {
    let status = match (error.reason(), error.reason().code()) {
        (Reason::RequestTooLarge | Reason::ValueTooLarge | Reason::TransactionTooLarge, _) => {
            StatusCode::PAYLOAD_TOO_LARGE
        }
        (Reason::ChangesGone | Reason::RequestIdExpired, _) => StatusCode::GONE,
        (_, Code::InvalidArgument) => StatusCode::BAD_REQUEST,
        (_, Code::Unauthenticated) => StatusCode::UNAUTHORIZED,
        (_, Code::PermissionDenied) => StatusCode::FORBIDDEN,
        (_, Code::NotFound | Code::Unimplemented) => StatusCode::NOT_FOUND,
        (_, Code::AlreadyExists | Code::Aborted | Code::FailedPrecondition | Code::OutOfRange) => {
            StatusCode::CONFLICT
        }
        (_, Code::ResourceExhausted) => StatusCode::TOO_MANY_REQUESTS,
        (_, Code::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
        (_, Code::DeadlineExceeded) => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    json_response(status, &error_json(error))
}

pub(super) fn json_response(status: StatusCode, json: &impl std::fmt::Display) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], format!("{json}\n")).into_response()
}

pub(super) fn error_json(error: &Error) -> Json {
    json!({ "error": json::to_json(error) })
}
