//! Gathers a message as it arrives, with room for every byte and a deadline.
//!
//! The libraries would set aside all that a message announces, and keep that buffer for as long as
//! its stream lasts. So they are given only whole messages, or none.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Body;
use bytes::{Buf, Bytes};
use edgeward_api::{CallBatch, Error, Fate, MAX_REQUEST_BYTES, Reason, decode_request};
use edgeward_link::now_us;
use http_body_util::BodyExt;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::Status;

use super::allowance::{Allowance, Buffered};
use super::backlog::{Backlog, Charge};
use super::connection::Connection;
use super::framing::PREFIX_BYTES;
use super::head::{Head, holding};
use super::quota::{Pool, Room};
use super::refusal::too_large;

/// A message may fall this far behind a pace of a byte a millisecond.
const SLACK: Duration = Duration::from_secs(20);
/// The largest message takes 84 s at 0.8 Mbit/s.
const LONGEST: Duration = Duration::from_secs(300);
/// This much needs no room of its own, so a small request passes however full the pools are.
const FREE_BYTES: usize = 4 << 10;

/// A message of which a part has come.
pub(super) struct Partial {
    bytes: Vec<u8>,
    held: Held,
    began_at: Instant,
    deadline: Instant,
}

struct Held {
    player: Option<Allowance>,
    buffered: Vec<Buffered>,
    pool: Place,
}

enum Place {
    /// A request by itself can be refused.
    Quota(Arc<Connection>, Vec<Room>),
    /// A stream's message cannot, since its calls are not known.
    Backlog(Charge),
}

impl Partial {
    pub(super) fn on_stream(backlog: &Arc<Backlog>, player: Option<Allowance>) -> Self {
        Self::new(Place::Backlog(backlog.charge(0)), player)
    }

    fn new(pool: Place, player: Option<Allowance>) -> Self {
        let (held, began_at) = (Held { player, buffered: Vec::new(), pool }, Instant::now());
        Self { bytes: Vec::new(), held, began_at, deadline: began_at + SLACK }
    }

    pub(super) fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Waits for more of the message, but not past its deadline.
    pub(super) async fn wait<T>(&mut self, more: impl Future<Output = T>) -> Result<T, Error> {
        while let Some(wait_us @ 1..) =
            self.held.player.as_ref().map(|player| player.overdraft_wait_us(now_us()))
        {
            sleep(Duration::from_micros(wait_us)).await;
            self.deadline = Instant::now() + SLACK;
        }
        timeout_at(self.deadline.min(self.began_at + LONGEST), more).await.map_err(|_| {
            let mut error = Error::new(Reason::TimedOut, "the rest of the request came too slowly");
            error.set_fate(Fate::Retry);
            error
        })
    }

    /// Appends `data`, and returns its copy. The whole will have at most `most` bytes.
    pub(super) fn push(&mut self, data: &[u8], most: usize) -> Result<&mut [u8], Error> {
        let (before, capacity) = (self.bytes.len(), self.bytes.capacity());
        if before + data.len() > most {
            return Err(too_large());
        }
        if before + data.len() > capacity {
            let wanted = (before + data.len()).max(capacity + capacity / 4).min(most);
            if wanted > FREE_BYTES {
                self.held.take(wanted - capacity.max(FREE_BYTES))?;
            }
            self.bytes.reserve_exact(wanted - before);
        }
        self.bytes.extend_from_slice(data);
        let (now, earned) = (Instant::now(), Duration::from_millis(data.len() as u64));
        self.deadline = (self.deadline.max(now) + earned).min(now + SLACK);
        Ok(&mut self.bytes[before..])
    }

    /// The message keeps its room until it is dropped.
    pub(super) fn finish(self) -> Bytes {
        holding(self.bytes.into(), self.held)
    }
}

impl Held {
    fn take(&mut self, bytes: usize) -> Result<(), Error> {
        self.buffered.extend(self.player.as_ref().map(|it| it.buffer(bytes)).transpose()?);
        match &mut self.pool {
            Place::Quota(connection, rooms) => {
                rooms.push(connection.quota.take(Pool::Uploads, bytes)?);
            }
            Place::Backlog(charge) => charge.add(bytes),
        }
        Ok(())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Self::Quota(connection, rooms) = self {
            rooms.drain(..).for_each(|room| connection.quota.give_back(room));
        }
    }
}

/// The body of a unary or HTTP request, in one piece once it has all come.
pub(super) fn whole(
    mut body: Body,
    connection: Arc<Connection>,
    player: Option<Allowance>,
    head: Arc<Head>,
) -> Body {
    if hyper::body::Body::is_end_stream(&body) {
        return body;
    }
    let gather = async move {
        let mut partial = Partial::new(Place::Quota(connection, Vec::new()), player);
        while let Some(data) = partial.wait(next_data(&mut body)).await?? {
            partial.push(&data, PREFIX_BYTES + MAX_REQUEST_BYTES)?;
        }
        head.keep(partial.held);
        Ok::<_, Status>(Bytes::from(partial.bytes))
    };
    Body::from_stream(futures_util::stream::once(gather))
}

/// The input of a batched stream, on its way from the gate to the stream's handler.
#[derive(Clone)]
pub(super) struct StreamInput(Arc<Mutex<Option<Batches>>>);

/// The messages of a batched stream.
pub(super) struct Batches {
    body: Body,
    backlog: Arc<Backlog>,
    player: Option<Allowance>,
    /// The rest of the body's last part.
    unread: Bytes,
    prefix: Vec<u8>,
    partial: Option<Partial>,
}

impl StreamInput {
    pub(super) fn new(body: Body, connection: &Connection, player: Option<Allowance>) -> Self {
        let (backlog, (unread, prefix, partial)) =
            (connection.intake.arriving.clone(), Default::default());
        let batches = Batches { body, backlog, player, unread, prefix, partial };
        Self(Arc::new(Mutex::new(Some(batches))))
    }

    pub(super) fn take_from<T>(request: &tonic::Request<T>) -> Batches {
        let input: &Self = request.extensions().get().expect("the gate gives every stream one");
        input.0.lock().expect("no holder panics").take().expect("it is taken once")
    }
}

impl Batches {
    /// `None` once the client has ended the stream. Nothing is lost if the future is dropped.
    pub(super) async fn message(&mut self) -> Result<Option<CallBatch>, Error> {
        loop {
            if let Some(message) = self.take_message()? {
                return decode_request(message).map(Some);
            }
            let more = match &mut self.partial {
                Some(partial) => partial.wait(next_data(&mut self.body)).await??,
                None => next_data(&mut self.body).await?,
            };
            match more {
                Some(data) => self.unread = data,
                None if self.prefix.is_empty() => return Ok(None),
                None => return Err(cut_short()),
            }
        }
    }

    /// `None` if it has used up `unread`.
    fn take_message(&mut self) -> Result<Option<Bytes>, Error> {
        let wanted = (PREFIX_BYTES - self.prefix.len()).min(self.unread.len());
        self.prefix.extend_from_slice(&self.unread[..wanted]);
        self.unread.advance(wanted);
        let size = match self.prefix[..] {
            [0, a, b, c, d] => u32::from_be_bytes([a, b, c, d]) as usize,
            [1..=u8::MAX, ..] => {
                return Err(Error::new(Reason::Malformed, "messages cannot be compressed"));
            }
            _ => return Ok(None),
        };
        if size > MAX_REQUEST_BYTES {
            return Err(too_large());
        }
        let message = if self.partial.is_none() && self.unread.len() >= size {
            Some(self.unread.split_to(size))
        } else if self.unread.is_empty() {
            None
        } else {
            let start = || Partial::on_stream(&self.backlog, self.player.clone());
            let partial = self.partial.get_or_insert_with(start);
            let wanted = (size - partial.len()).min(self.unread.len());
            partial.push(&self.unread.split_to(wanted), size)?;
            self.partial.take_if(|partial| partial.len() == size).map(Partial::finish)
        };
        if message.is_some() {
            self.prefix.clear();
        }
        if self.unread.is_empty() {
            // Even an empty slice keeps the whole buffer.
            self.unread = Bytes::new();
        }
        Ok(message)
    }
}

async fn next_data(body: &mut Body) -> Result<Option<Bytes>, Error> {
    while let Some(frame) = body.frame().await {
        if let Ok(data) = frame.map_err(|_| cut_short())?.into_data() {
            return Ok(Some(data));
        }
    }
    Ok(None)
}

fn cut_short() -> Error {
    Error::new(Reason::Malformed, "the body was cut short")
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};
    use prost::Message;

    use super::*;
    use crate::frontend::backlog::Backlogs;

    /// A stream that gets a message of 1 MB in parts, with a gap before each.
    async fn receive(part_bytes: usize, gap: Duration) -> Result<Option<CallBatch>, Error> {
        let put =
            edgeward_api::PutRequest { value: vec![7; 1_000_000].into(), ..Default::default() };
        let request = Some(edgeward_api::call::Request::Put(put));
        let calls = vec![edgeward_api::Call { request, ..Default::default() }];
        let message = CallBatch { calls, ..Default::default() }.encode_to_vec();
        let framed = [&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat();
        let parts: Vec<_> = framed.chunks(part_bytes).map(Bytes::copy_from_slice).collect();
        let body = Body::from_stream(stream::iter(parts).then(move |part| async move {
            sleep(gap).await;
            Ok::<_, Status>(part)
        }));
        let backlog = Backlog::new(&Arc::new(Backlogs::new(usize::MAX)));
        let (player, unread, prefix, partial) = Default::default();
        Batches { body, backlog, player, unread, prefix, partial }.message().await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_is_waited_for_but_not_a_stall_or_a_trickle() {
        let second = Duration::from_secs(1);
        assert!(receive(3, Duration::ZERO).await.unwrap().is_some());
        assert!(receive(5000, second).await.unwrap().is_some());
        for (part_bytes, gap) in [(900_000, 21 * second), (100, second), (2000, second)] {
            let error = receive(part_bytes, gap).await.unwrap_err();
            assert_eq!((error.reason(), error.fate()), (Reason::TimedOut, Fate::Retry));
        }
    }
}
