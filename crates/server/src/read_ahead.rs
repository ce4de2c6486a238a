//! A buffered reader whose buffer is large only while its input comes in bulk, since most sockets are quiet.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};
use tokio_util::io::poll_read_buf;

const LEAST_BYTES: usize = 256;

pub(crate) struct ReadAhead<R> {
    input: R,
    buffer: Vec<u8>,
    consumed: usize,
    /// How much the next read asks for, and the most that any does.
    wanted: usize,
    most: usize,
}

impl<R: AsyncRead + Unpin> ReadAhead<R> {
    pub(crate) fn new(most: usize, input: R) -> Self {
        Self { input, buffer: Vec::new(), consumed: 0, wanted: LEAST_BYTES, most }
    }

    pub(crate) fn get_mut(&mut self) -> &mut R {
        &mut self.input
    }

    pub(crate) fn into_inner(self) -> R {
        self.input
    }

    /// For when all of the buffer has been consumed.
    fn empty(&mut self) {
        self.consumed = 0;
        self.buffer.clear();
        if self.buffer.capacity() > self.wanted {
            self.buffer = Vec::new();
        }
    }

    fn on_read(&mut self, bytes: usize, room: usize) {
        if bytes == room {
            self.wanted = self.most;
        } else if bytes < LEAST_BYTES {
            self.wanted = LEAST_BYTES;
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncBufRead for ReadAhead<R> {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        if this.consumed == this.buffer.len() {
            this.empty();
            this.buffer.reserve_exact(this.wanted);
            let read = poll_read_buf(Pin::new(&mut this.input), cx, &mut this.buffer);
            if read.is_pending() && this.wanted == LEAST_BYTES {
                this.buffer = Vec::new();
            }
            let bytes = ready!(read)?;
            this.on_read(bytes, this.wanted);
        }
        Poll::Ready(Ok(&this.buffer[this.consumed..]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.consumed += bytes;
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ReadAhead<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = output.remaining();
        if self.consumed == self.buffer.len() && room >= self.wanted {
            self.empty();
            ready!(Pin::new(&mut self.input).poll_read(cx, output))?;
            self.on_read(room - output.remaining(), room);
        } else {
            let bytes = ready!(self.as_mut().poll_fill_buf(cx))?;
            let count = bytes.len().min(room);
            output.put_slice(&bytes[..count]);
            self.consume(count);
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn every_byte_comes_in_order_and_a_quiet_socket_keeps_little() {
        for piece in [1, 300, 4096, 50_000] {
            let (mut near, far) = tokio::io::duplex(1 << 20);
            let (mut far, mut read) = (ReadAhead::new(32 << 10, far), vec![0; piece]);
            for size in [100_000, 5000, 10] {
                let sent = Vec::from_iter((0..size).map(|it| (it % 251) as u8));
                near.write_all(&sent).await.unwrap();
                for expected in sent.chunks(piece) {
                    far.read_exact(&mut read[..expected.len()]).await.unwrap();
                    assert_eq!(read[..expected.len()], *expected);
                }
            }
            assert!(tokio::task::unconstrained(far.read(&mut read)).now_or_never().is_none());
            assert!(far.buffer.capacity() <= LEAST_BYTES);
        }
    }
}
