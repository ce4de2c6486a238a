//! One open connection with a peer, and the bytes that are half read or half written on it.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use edgeward_topology::NodeId;
use prometheus_client::metrics::gauge::Gauge;
use tokio::io::{AsyncReadExt, AsyncWrite};

use super::handshake::Stream;
use super::{PeerError, Wire, framing};
use crate::listener::Counted;

const READ_BYTES: usize = 32 << 10;
/// After this much, the other connections and the node get their turn.
const MOST_BYTES_PER_POLL: usize = 1 << 20;
/// A buffer that one burst grew beyond this is let go.
const KEPT_BYTES: usize = 1 << 20;

pub(super) struct Connection {
    stream: Stream,
    peer: NodeId,
    dialler: NodeId,
    opened: Instant,
    unread: BytesMut,
    /// Whole frames, of which `written` bytes are sent already. They die with the connection.
    writing: Vec<u8>,
    written: usize,
    was_used: bool,
    _counted: Counted,
}

impl Connection {
    pub(super) fn new(stream: Stream, peer: NodeId, dialler: NodeId, count: &Gauge) -> Self {
        let (opened, _counted) = (Instant::now(), Counted::new(count));
        let (unread, writing, written) = Default::default();
        Self { stream, peer, dialler, opened, unread, writing, written, was_used: true, _counted }
    }

    pub(super) fn dialler(&self) -> NodeId {
        self.dialler
    }

    pub(super) fn age(&self) -> Duration {
        self.opened.elapsed()
    }

    /// Whether anything was sent or received since the last call.
    pub(super) fn take_was_used(&mut self) -> bool {
        std::mem::take(&mut self.was_used)
    }

    /// Ready once all of `queue` has been written.
    pub(super) fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        queue: &mut Vec<u8>,
    ) -> Poll<io::Result<()>> {
        // `writing` is emptied only once it is flushed, so that a pending flush is taken up again.
        while !(self.writing.is_empty() && queue.is_empty()) {
            if self.writing.is_empty() {
                std::mem::swap(&mut self.writing, queue);
                self.was_used = true;
            }
            while self.written < self.writing.len() {
                let rest = &self.writing[self.written..];
                match ready!(Pin::new(&mut self.stream).poll_write(cx, rest))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => self.written += count,
                }
            }
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            self.written = 0;
            self.writing.clear();
            self.writing.shrink_to(KEPT_BYTES);
        }
        Poll::Ready(Ok(()))
    }

    /// Finishes the frames that it has begun, and then tells the peer that no more will come.
    pub(super) fn poll_shutdown(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write(cx, &mut Vec::new()))?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }

    /// Appends the frames that have come. Ready once the peer has closed the connection.
    pub(super) fn poll_read<F: Wire>(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<F>,
    ) -> Poll<Result<(), PeerError>> {
        let mut bytes = 0;
        while bytes < MOST_BYTES_PER_POLL {
            // It grows only with what arrives, never with what a length promises.
            self.unread.reserve(READ_BYTES);
            match ready!(pin!(self.stream.read_buf(&mut self.unread)).poll(cx))? {
                0 if self.unread.is_empty() => return Poll::Ready(Ok(())),
                0 => return Poll::Ready(Err(PeerError::Truncated)),
                count => bytes += count,
            }
            self.was_used = true;
            let before = self.unread.len();
            frames.append(&mut framing::take(&mut self.unread, self.peer)?);
            if before > KEPT_BYTES && self.unread.len() < before {
                self.unread = BytesMut::from(&self.unread[..]);
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
