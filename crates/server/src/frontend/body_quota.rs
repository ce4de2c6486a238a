//! Counts the bodies of single requests and responses against their connection's quota, so that a
//! client cannot fill memory by opening many and then stalling. The batched stream counts its own.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use edgeward_api::Error;
use hyper::body::Frame;
use tonic::Status;

use super::connection::Connection;
use super::quota::{LARGE_REPLY_BYTES, Pool, Room};

/// Holds room for what has been read of a request, until the reader drops it.
pub(super) fn request(body: Body, connection: Arc<Connection>) -> Body {
    let mut held = Held { connection, rooms: Vec::new() };
    meter(body, move |data| held.take(Pool::Uploads, data.len()).map(|()| data))
}

/// Holds room for each large part of a response, until it has been written to the socket.
pub(super) fn response(body: Body, connection: Arc<Connection>) -> Body {
    meter(body, move |data| {
        if data.len() < LARGE_REPLY_BYTES {
            return Ok(data);
        }
        let mut held = Held { connection: connection.clone(), rooms: Vec::new() };
        held.take(Pool::Replies, data.len())?;
        Ok(Bytes::from_owner(Unread { data, _held: held }))
    })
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
    rooms: Vec<Room>,
}

impl Held {
    fn take(&mut self, pool: Pool, bytes: usize) -> Result<(), Error> {
        self.rooms.push(self.connection.quota.take(pool, bytes)?);
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.rooms.drain(..).for_each(|room| self.connection.quota.give_back(room));
    }
}

struct Unread {
    data: Bytes,
    _held: Held,
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
