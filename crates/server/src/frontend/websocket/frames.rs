//! Reads a client's frames (RFC 6455, section 5), and joins them into messages.
//!
//! A library would set aside all that a frame announces, and keep it.

use std::sync::Arc;

use bytes::Bytes;
use edgeward_api::{Error, MAX_REQUEST_BYTES, Reason};
use tokio::io::{self, AsyncBufReadExt, AsyncRead, AsyncReadExt};

use super::meter::{MAX_BYTES_BEFORE_HELLO, Meter};
use crate::frontend::allowance::Allowance;
use crate::frontend::backlog::Backlog;
use crate::frontend::refusal::too_large;
use crate::frontend::upload::Partial;
use crate::read_ahead::ReadAhead;

/// It has room for the longest token.
const MAX_HELLO_BYTES: usize = 16 << 10;
const READ_BYTES: usize = 8 << 10;
const MAX_CONTROL_BYTES: u64 = 125;

const CONTINUATION: u8 = 0;
pub(super) const TEXT: u8 = 1;
pub(super) const BINARY: u8 = 2;
pub(super) const CLOSE: u8 = 8;
const PING: u8 = 9;
pub(super) const PONG: u8 = 10;

pub(super) enum Received {
    Text(Bytes),
    Binary(Bytes),
    Ping(Bytes),
    Pong,
}

/// The error is `None` if the client has left.
type Read<T> = Result<T, Option<Error>>;

pub(super) struct Frames<R> {
    input: ReadAhead<Meter<R>>,
    backlog: Arc<Backlog>,
    player: Option<Allowance>,
    max_message_bytes: usize,
    /// The message that has been begun, and whether it is text.
    message: Option<(Partial, bool)>,
}

struct Header {
    opcode: u8,
    is_last: bool,
    size: u64,
    mask: [u8; 4],
}

impl<R: AsyncRead + Unpin> Frames<R> {
    /// For a client that has shown no token.
    pub(super) fn new(input: R, backlog: Arc<Backlog>) -> Self {
        let input = ReadAhead::new(READ_BYTES, Meter::new(input));
        Self { input, backlog, player: None, max_message_bytes: MAX_HELLO_BYTES, message: None }
    }

    pub(super) fn authenticate(&mut self, backlog: Arc<Backlog>, player: Option<Allowance>) {
        self.input.get_mut().authenticate(player.clone());
        (self.backlog, self.player, self.max_message_bytes) = (backlog, player, MAX_REQUEST_BYTES);
    }

    pub(super) fn backlog(&self) -> &Arc<Backlog> {
        &self.backlog
    }

    pub(super) fn into_inner(self) -> R {
        self.input.into_inner().into_inner()
    }

    /// Nothing more may be read if the future is dropped.
    pub(super) async fn next(&mut self) -> Read<Received> {
        loop {
            // A buffer full of small frames must not keep the thread.
            tokio::task::coop::consume_budget().await;
            let read = read_frame_start(&mut self.input);
            let (header, control) = match &mut self.message {
                Some((partial, _)) => partial.wait(read).await??,
                None => read.await?,
            };
            let (mut partial, is_text) = match (header.opcode, self.message.is_some()) {
                (CLOSE, _) => return Err(None),
                (PING, _) => return Ok(Received::Ping(control)),
                (PONG, _) => return Ok(Received::Pong),
                (TEXT | BINARY, false) => {
                    (Partial::on_stream(&self.backlog, self.player.clone()), header.opcode == TEXT)
                }
                (CONTINUATION, true) => self.message.take().expect("it was just seen"),
                _ => return Err(malformed("its opcode is unknown or out of place")),
            };
            self.read_payload(&header, &mut partial).await?;
            match (header.is_last, is_text) {
                (false, _) => self.message = Some((partial, is_text)),
                (true, false) => return Ok(Received::Binary(partial.finish())),
                (true, true) => return Ok(Received::Text(partial.finish())),
            }
        }
    }

    async fn read_payload(&mut self, header: &Header, partial: &mut Partial) -> Read<()> {
        let start = partial.len();
        if header.size > (self.max_message_bytes - start) as u64 {
            let message = format!("a StreamHello may have at most {MAX_HELLO_BYTES} bytes");
            return Err(Some(match self.max_message_bytes {
                MAX_HELLO_BYTES => Error::new(Reason::RequestTooLarge, message),
                _ => too_large(),
            }));
        }
        let end = start + header.size as usize;
        let most = if header.is_last { end } else { self.max_message_bytes };
        while partial.len() < end {
            let data = partial.wait(self.input.fill_buf()).await?.map_err(explain)?;
            let (offset, count) = (partial.len() - start, data.len().min(end - partial.len()));
            if count == 0 {
                return Err(None);
            }
            unmask(partial.push(&data[..count], most)?, header.mask, offset);
            self.input.consume(count);
        }
        Ok(())
    }
}

/// Reads a header, and the payload too if it is a control frame's.
async fn read_frame_start(input: &mut (impl AsyncRead + Unpin)) -> Read<(Header, Bytes)> {
    let [first, second] = input.read_u16().await.map_err(explain)?.to_be_bytes();
    if first & 0x70 != 0 || second & 0x80 == 0 {
        return Err(malformed("it has a reserved bit set, or no mask"));
    }
    let size = match second & 0x7f {
        126 => input.read_u16().await.map_err(explain)?.into(),
        127 => input.read_u64().await.map_err(explain)?,
        size => size.into(),
    };
    let mask = input.read_u32().await.map_err(explain)?.to_be_bytes();
    let header = Header { opcode: first & 0x0f, is_last: first & 0x80 != 0, size, mask };
    let mut control = Vec::new();
    if header.opcode >= CLOSE {
        if size > MAX_CONTROL_BYTES || !header.is_last {
            return Err(malformed("a control frame is too long, or in fragments"));
        }
        control.resize(size as usize, 0);
        input.read_exact(&mut control).await.map_err(explain)?;
        unmask(&mut control, mask, 0);
    }
    Ok((header, control.into()))
}

/// `offset` is where the bytes begin in their frame's payload.
fn unmask(bytes: &mut [u8], mut mask: [u8; 4], offset: usize) {
    mask.rotate_left(offset % 4);
    let (words, rest) = bytes.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[allow(clippy::unnecessary_wraps, reason = "it is the error of a `Read`")]
fn malformed(problem: &str) -> Option<Error> {
    Some(Error::new(Reason::Malformed, format!("bad WebSocket frame: {problem}")))
}

#[allow(clippy::needless_pass_by_value, reason = "it is made for `map_err`")]
fn explain(error: io::Error) -> Option<Error> {
    let message = format!("{MAX_BYTES_BEFORE_HELLO} bytes came without a whole StreamHello");
    (error.kind() == io::ErrorKind::QuotaExceeded)
        .then(|| Error::new(Reason::RequestTooLarge, message))
}
