//! What one HTTP request holds from its headers until its response has left, whatever its route.

use std::sync::{Arc, Mutex, MutexGuard};

use axum::body::Body;
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use bytes::Bytes;
use edgeward_api::{DESCRIPTORS, Error};
use http_body_util::BodyExt;

use super::backlog::Charge;
use super::connection::Connection;
use super::intake::Entry;
use super::quota::{Pool, Room};

/// For a request's task, its buffers in gRPC, and a small body.
const OVERHEAD_BYTES: usize = 16 << 10;
/// What a header takes besides its name and value.
const HEADER_OVERHEAD_BYTES: usize = 128;
const PSEUDO_HEADERS: usize = 4;
pub(super) const REFLECTION: &str = "/grpc.reflection.";
/// Such a call keeps a buffer that has held the API's descriptors.
const REFLECTION_BYTES: usize = 2 * DESCRIPTORS.len();

pub(super) struct Head {
    connection: Arc<Connection>,
    bytes: usize,
    held: Mutex<Held>,
    _entry: Entry,
}

enum Held {
    /// It has shown no valid token, at least not yet.
    Tokenless(Charge),
    /// With whatever else must last as long.
    Admitted(Room, Vec<Box<dyn Send>>),
}

/// Bytes that keep something else alive.
struct Holding<T> {
    data: Bytes,
    _held: T,
}

impl<T> AsRef<[u8]> for Holding<T> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// `held` is dropped with the last part of the bytes.
pub(super) fn holding(data: Bytes, held: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Holding { data, _held: held })
}

impl Head {
    pub(super) fn new<B>(request: &Request<B>, connection: Arc<Connection>) -> Arc<Self> {
        connection.intake.on_request(PSEUDO_HEADERS + request.headers().len());
        let headers = request.headers().iter();
        let headers =
            headers.map(|(name, it)| HEADER_OVERHEAD_BYTES + name.as_str().len() + it.len());
        let uri = request.uri();
        let buffer = if uri.path().starts_with(REFLECTION) { REFLECTION_BYTES } else { 0 };
        let uri = uri.path_and_query().map_or(0, |it| it.as_str().len())
            + uri.authority().map_or(0, |it| it.as_str().len());
        let bytes = OVERHEAD_BYTES + buffer + uri + headers.sum::<usize>();
        let held = Mutex::new(Held::Tokenless(connection.intake.unjudged().charge(bytes)));
        Arc::new(Self { _entry: connection.intake.enter(), connection, bytes, held })
    }

    /// Its token is valid. It may stay for long, so it needs room that nobody can take from it.
    pub(super) fn admit(&self) -> Result<(), Error> {
        let room = self.connection.quota.take(Pool::Heads, self.bytes)?;
        *self.held() = Held::Admitted(room, Vec::new());
        Ok(())
    }

    /// Keeps an admitted request's room for its body, of which the decoded message is still a part.
    pub(super) fn keep(&self, room: impl Send + 'static) {
        if let Held::Admitted(_, kept) = &mut *self.held() {
            kept.push(Box::new(room));
        }
    }

    /// Makes it last until all of the response has been written to the socket.
    pub(super) fn tie_to(self: Arc<Self>, mut response: Response) -> Response {
        if hyper::body::Body::is_end_stream(response.body()) {
            // Such a response waits in HTTP/2's queue as headers alone.
            if let Some(value) = response.headers_mut().values_mut().next() {
                let held = holding(Bytes::copy_from_slice(value.as_bytes()), self);
                *value = HeaderValue::from_maybe_shared(held).expect("it was a header's value");
                // Otherwise the compression's table would keep it.
                value.set_sensitive(true);
            }
            return response;
        }
        let hold = move |data: Bytes| {
            let is_tokenless = matches!(*self.held(), Held::Tokenless(_));
            let charge = is_tokenless.then(|| self.connection.intake.unjudged().charge(data.len()));
            holding(data, (self.clone(), charge, self.connection.intake.enter()))
        };
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&hold))))
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("no holder panics")
    }
}

impl Drop for Head {
    fn drop(&mut self) {
        match &*self.held() {
            Held::Admitted(room, _) => self.connection.quota.give_back(*room),
            Held::Tokenless(_charge) => {}
        }
    }
}
