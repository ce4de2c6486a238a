//! Writes and reads the messages of responses that may go on for long, in gRPC's framing.
//!
//! The library has one buffer for each call, which stays as large as the largest message so far and
//! which no quota counts. The framing is only a five-byte prefix, so it is done here.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{Extensions, HeaderMap};
use axum::response::Response;
use bytes::{Buf, BufMut, Bytes};
use edgeward_api::Error;
use futures_util::stream::{self, Empty, Stream, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use prost::Message;
use tonic::{Code, Status};
use tower::ServiceExt;

/// A flag, and the length.
pub(super) const PREFIX_BYTES: usize = 5;

/// What the library is given in place of a response's messages.
pub(super) type Unused<M> = Empty<Result<M, Status>>;

/// A response's real body, on its way past the library.
#[derive(Clone)]
struct Streamed(Arc<Mutex<Body>>);

/// The encoded messages of a call inside the process.
pub(super) struct Messages {
    body: Body,
    /// The rest of the body's last part. Invariant: it holds whole messages.
    unread: Bytes,
}

pub(super) fn frame(message: &impl Message) -> Bytes {
    frame_after(&[], message)
}

/// One message, which begins with fields that are encoded already.
pub(super) fn frame_after(fields: &[u8], message: &impl Message) -> Bytes {
    let size = fields.len() + message.encoded_len();
    let mut framed = Vec::with_capacity(PREFIX_BYTES + size);
    framed.put_u8(0);
    framed.put_u32(size.try_into().expect("every message is far smaller"));
    framed.extend_from_slice(fields);
    message.encode(&mut framed).expect("a vector has room");
    framed.into()
}

/// The response of a handler that streams messages, each in its [`frame`]. It ends with the first error.
pub(super) fn streamed<M>(
    messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> tonic::Response<Unused<M>> {
    let frames = stream::unfold(Some(Box::pin(messages)), async |messages| {
        let mut messages = messages?;
        let status = match messages.next().await {
            Some(Ok(message)) => return Some((Frame::data(message), Some(messages))),
            Some(Err(status)) => status,
            None => Status::ok(""),
        };
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).expect("any text is escaped");
        Some((Frame::trailers(trailers), None))
    });
    let body = Body::new(StreamBody::new(frames.fuse().map(Ok::<_, Infallible>)));
    let mut response = tonic::Response::new(stream::empty());
    response.extensions_mut().insert(Streamed(Arc::new(Mutex::new(body))));
    response
}

/// Wraps the gRPC services, and gives a [`streamed`] response its body.
pub(super) async fn attach_body(mut response: Response) -> Response {
    if let Some(Streamed(body)) = response.extensions_mut().remove() {
        *response.body_mut() = std::mem::take(&mut body.lock().expect("no holder panics"));
    }
    response
}

impl Messages {
    /// Makes the call. A refusal that comes in the response's headers is the error.
    pub(super) async fn call(
        router: Router,
        request: Request,
    ) -> Result<(Self, Extensions), Error> {
        let Ok(response) = router.oneshot(request).await;
        let (head, body) = response.into_parts();
        check_status(&head.headers)?;
        Ok((Self { body, unread: Bytes::new() }, head.extensions))
    }

    /// `None` once the call has ended without an error. A message keeps whatever room its part of
    /// the body has, until it is dropped. Nothing is lost if the future is dropped.
    pub(super) async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        while self.unread.is_empty() {
            let Some(frame) = self.body.frame().await else { return Ok(None) };
            match frame.map_err(|error| Status::from_error(error.into()))?.into_data() {
                Ok(data) => self.unread = data,
                Err(frame) => frame.trailers_ref().map_or(Ok(()), check_status)?,
            }
        }
        assert_eq!(self.unread.get_u8(), 0, "the call did not ask for compression");
        let size = self.unread.get_u32() as usize;
        Ok(Some(self.unread.split_to(size)))
    }
}

fn check_status(headers: &HeaderMap) -> Result<(), Error> {
    let failure = Status::from_header_map(headers).filter(|status| status.code() != Code::Ok);
    failure.map_or(Ok(()), |status| Err(status.into()))
}
