//! Counts the bodies of responses against their connection's quota and backlog, so that a
//! client cannot fill memory by opening many and then stalling.

use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use edgeward_api::Error;
use hyper::body::Frame;
use tonic::Status;

use super::allowance::Allowance;
use super::connection::Connection;
use super::head::holding;
use super::quota::{LARGE_REPLY_BYTES, Pool};

/// What HTTP/2 and we keep for each part of a response that waits, besides its bytes.
const PART_OVERHEAD_BYTES: usize = 512;

/// Marks a response whose parts were made by [`in_room`].
#[derive(Clone)]
pub(super) struct HasRoom;

/// Counts the parts of a response, each until it has been written to the socket.
pub(super) fn response(
    response: Response,
    connection: Arc<Connection>,
    player: Option<Allowance>,
) -> Response {
    let (mut is_first, has_room) = (true, response.extensions().get::<HasRoom>().is_some());
    let pass = move |mut data: Bytes| {
        let is_first = std::mem::take(&mut is_first);
        if data.len() < LARGE_REPLY_BYTES {
            // One is no more than its request held. Only a watch goes on to send more.
            return Ok(if is_first { data } else { in_backlog(data, &connection) });
        }
        if !has_room {
            data = in_room(data.len(), || data, &connection, player.as_ref())?;
        }
        Ok(in_backlog(data, &connection))
    };
    response.map(|body| meter(body, pass))
}

/// Makes a part of a response of this size, if there is room for it, which it then holds.
pub(super) fn in_room(
    size: usize,
    make: impl FnOnce() -> Bytes,
    connection: &Arc<Connection>,
    player: Option<&Allowance>,
) -> Result<Bytes, Error> {
    if size < LARGE_REPLY_BYTES {
        return Ok(make());
    }
    connection.quota.check_fits(size)?;
    let buffered = player.map(|player| player.buffer(size)).transpose()?;
    let (room, owner) = (connection.quota.take(Pool::Replies, size)?, connection.clone());
    let room = scopeguard::guard(room, move |room| owner.quota.give_back(room));
    Ok(holding(make(), (room, buffered)))
}

/// Likewise for the batched stream, which has refused what it must before it encodes a batch.
pub(super) fn batches(body: Body, connection: Arc<Connection>) -> Body {
    meter(body, move |data| Ok(in_backlog(data, &connection)))
}

fn in_backlog(data: Bytes, connection: &Connection) -> Bytes {
    let charge = connection.backlog.charge(data.len() + PART_OVERHEAD_BYTES);
    holding(data, charge)
}

fn meter(body: Body, mut pass: impl FnMut(Bytes) -> Result<Bytes, Error> + Send + 'static) -> Body {
    // A wrapper hides the end of an empty body, which gRPC's refusals must show in their headers.
    if hyper::body::Body::is_end_stream(&body) {
        return body;
    }
    let frames =
        futures_util::StreamExt::map(http_body_util::BodyStream::new(body), move |frame| {
            match frame?.into_data() {
                Ok(data) => {
                    pass(data).map(Frame::data).map_err(|it| axum::Error::new(Status::from(it)))
                }
                Err(trailers) => Ok(trailers),
            }
        });
    Body::new(http_body_util::StreamBody::new(frames))
}
