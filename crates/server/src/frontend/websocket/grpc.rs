//! A call of `Data/Stream` inside the process, whose messages stay encoded.
//!
//! A gRPC client would copy each message into buffers of its own, which no quota counts. The
//! framing is only a five-byte prefix, so it is done here.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, header};
use bytes::{Buf, Bytes};
use edgeward_api::{Error, Reason, SITE_HEADER, StreamHello};
use futures_util::StreamExt;
use http_body_util::BodyExt;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::frontend::allowance::Allowance;
use crate::frontend::connection::Connection;
use crate::frontend::gate::AlreadyMetered;
use crate::frontend::stream;

/// Takes encoded `CallBatch`es. The stream answers what it has read, and ends, once this is dropped.
pub(super) type Calls = mpsc::Sender<Bytes>;

/// Gives encoded `ReplyBatch`es.
pub(super) struct Replies {
    body: Body,
    /// The rest of the body's last part. Invariant: it holds whole messages, as tonic writes them.
    unsent: Bytes,
    allowance: Option<Allowance>,
}

/// Makes the call with the hello's fields as its metadata. The gate's refusal is the error.
pub(super) async fn open(
    router: Router,
    connection: Arc<Connection>,
    hello: &StreamHello,
) -> Result<(Calls, Replies), Error> {
    let bad_token = || {
        let message = "the first message must be a StreamHello with a token";
        Error::new(Reason::BadToken, message)
    };
    let token = Some(&hello.token).filter(|token| !token.is_empty()).ok_or_else(bad_token)?;
    let authorization = HeaderValue::try_from(format!("Bearer {token}"));
    let (calls, batches) = mpsc::channel(1);
    let mut request = Request::post(stream::PATH)
        .header(header::CONTENT_TYPE, "application/grpc")
        .header(header::AUTHORIZATION, authorization.map_err(|_| bad_token())?)
        .extension(connection)
        .extension(AlreadyMetered)
        .body(Body::from_stream(ReceiverStream::new(batches).flat_map(frame)))
        .expect("its parts are valid");
    if !hello.site.is_empty() {
        let site = HeaderValue::try_from(&hello.site).map_err(|_| {
            Error::new(Reason::NoSuchSite, "the site's name has control characters")
        })?;
        request.headers_mut().insert(SITE_HEADER, site);
    }
    let Ok(response) = router.oneshot(request).await;
    let (mut head, body) = response.into_parts();
    check_status(&head.headers)?;
    Ok((calls, Replies { body, unsent: Bytes::new(), allowance: head.extensions.remove() }))
}

impl Replies {
    /// What the caller's input must be charged to, if the caller is a player.
    pub(super) fn allowance(&self) -> Option<&Allowance> {
        self.allowance.as_ref()
    }

    /// `None` once the stream has ended without an error. The batch stays in the connection's
    /// backlog until it is dropped. Nothing is lost if the future is dropped.
    pub(super) async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        while self.unsent.is_empty() {
            let Some(frame) = self.body.frame().await else { return Ok(None) };
            match frame.map_err(|error| Status::from_error(error.into()))?.into_data() {
                Ok(data) => self.unsent = data,
                Err(frame) => frame.trailers_ref().map_or(Ok(()), check_status)?,
            }
        }
        assert_eq!(self.unsent.get_u8(), 0, "the call did not ask for compression");
        let size = self.unsent.get_u32() as usize;
        Ok(Some(self.unsent.split_to(size)))
    }
}

fn frame(message: Bytes) -> impl futures_util::Stream<Item = Result<Bytes, Infallible>> {
    let size = u32::try_from(message.len()).expect("the socket bounds a message's size");
    let prefix = [&[0][..], &size.to_be_bytes()].concat();
    futures_util::stream::iter([Ok(prefix.into()), Ok(message)])
}

fn check_status(headers: &HeaderMap) -> Result<(), Error> {
    let failure = Status::from_header_map(headers).filter(|status| status.code() != Code::Ok);
    failure.map_or(Ok(()), |status| Err(status.into()))
}
