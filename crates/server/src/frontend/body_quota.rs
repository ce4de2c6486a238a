//! Counts the bodies of requests and responses against their connection's quota and backlog, so that
//! a client cannot fill memory by opening many and then stalling.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use edgeward_api::Error;
use hyper::body::Frame;
use tonic::Status;

use super::allowance::{Allowance, Buffered};
use super::connection::Connection;
use super::quota::{LARGE_REPLY_BYTES, Pool, Room};

/// What HTTP/2 and we keep for each part of a response that waits, besides its bytes.
const PART_OVERHEAD_BYTES: usize = 512;

/// Holds room for what has been read of a request, until the reader drops it.
pub(super) fn request(body: Body, connection: Arc<Connection>, player: Option<Allowance>) -> Body {
    let mut held = Held { connection, player, rooms: Vec::new() };
    meter(body, move |data| held.take(Pool::Uploads, data.len()).map(|()| data))
}

/// Counts the parts of a response, each until it has been written to the socket.
pub(super) fn response(body: Body, connection: Arc<Connection>, player: Option<Allowance>) -> Body {
    let mut is_first = true;
    meter(body, move |data| {
        let is_first = std::mem::take(&mut is_first);
        if data.len() < LARGE_REPLY_BYTES {
            // One is no more than its request held. Only a watch goes on to send more.
            return Ok(if is_first { data } else { in_backlog(data, &connection) });
        }
        let mut held =
            Held { connection: connection.clone(), player: player.clone(), rooms: Vec::new() };
        held.take(Pool::Replies, data.len())?;
        Ok(in_backlog(Bytes::from_owner(Unread { data, _held: held }), &connection))
    })
}

/// Likewise for the batched stream, which has refused what it must before it encodes a batch.
pub(super) fn batches(body: Body, connection: Arc<Connection>) -> Body {
    meter(body, move |data| Ok(in_backlog(data, &connection)))
}

fn in_backlog(data: Bytes, connection: &Connection) -> Bytes {
    let charge = connection.backlog.charge(data.len() + PART_OVERHEAD_BYTES);
    Bytes::from_owner(Unread { data, _held: charge })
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

struct Held {
    connection: Arc<Connection>,
    player: Option<Allowance>,
    rooms: Vec<(Room, Option<Buffered>)>,
}

impl Held {
    fn take(&mut self, pool: Pool, bytes: usize) -> Result<(), Error> {
        let buffered = self.player.as_ref().map(|player| player.buffer(bytes)).transpose()?;
        self.rooms.push((self.connection.quota.take(pool, bytes)?, buffered));
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.rooms.drain(..).for_each(|(room, _)| self.connection.quota.give_back(room));
    }
}

struct Unread<T> {
    data: Bytes,
    _held: T,
}

impl<T> AsRef<[u8]> for Unread<T> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
