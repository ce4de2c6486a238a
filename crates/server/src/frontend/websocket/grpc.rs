//! A call of `Data/Stream` inside the process, whose messages stay encoded.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, header};
use bytes::Bytes;
use edgeward_api::{Error, Reason, SITE_HEADER, StreamHello};
use futures_channel::mpsc;
use futures_util::StreamExt;

use crate::frontend::allowance::Allowance;
use crate::frontend::connection::Connection;
use crate::frontend::framing::Messages;
use crate::frontend::gate::AlreadyMetered;
use crate::frontend::stream;

/// Takes encoded `CallBatch`es. The stream answers what it has read, and ends, once this is dropped.
pub(super) type Calls = mpsc::Sender<Bytes>;

/// Gives encoded `ReplyBatch`es.
pub(super) struct Replies {
    pub(super) batches: Messages,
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
    let (calls, batches) = mpsc::channel(0);
    let mut request = Request::post(stream::PATH)
        .header(header::CONTENT_TYPE, "application/grpc")
        .header(header::AUTHORIZATION, authorization.map_err(|_| bad_token())?)
        .extension(connection)
        .extension(AlreadyMetered)
        .body(Body::from_stream(batches.flat_map(frame)))
        .expect("its parts are valid");
    if !hello.site.is_empty() {
        let site = HeaderValue::try_from(&hello.site).map_err(|_| {
            Error::new(Reason::NoSuchSite, "the site's name has control characters")
        })?;
        request.headers_mut().insert(SITE_HEADER, site);
    }
    let (batches, mut extensions) = Messages::call(router, request).await?;
    Ok((calls, Replies { batches, allowance: extensions.remove() }))
}

impl Replies {
    /// What the caller's input must be charged to, if the caller is a player.
    pub(super) fn allowance(&self) -> Option<&Allowance> {
        self.allowance.as_ref()
    }
}

fn frame(message: Bytes) -> impl futures_util::Stream<Item = Result<Bytes, Infallible>> {
    let size = u32::try_from(message.len()).expect("the socket bounds a message's size");
    let prefix = [&[0][..], &size.to_be_bytes()].concat();
    futures_util::stream::iter([Ok(prefix.into()), Ok(message)])
}
