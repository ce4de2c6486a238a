//! The two halves of a WebSocket, and the encodings of its messages.
//!
//! A library would queue a pong for every ping without bound, close the socket after a bad frame
//! before the replies and the error had been sent, and keep 8 KiB for each socket.

use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use edgeward_api::{Error, MAX_REQUEST_BYTES, Reason, ReplyBatch, StreamHello, json};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use prost::{Message as _, Name};
use prost_reflect::DynamicMessage;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use super::frames::{BINARY, CLOSE, Frames, PONG, Received, TEXT};
use crate::frontend::allowance::Allowance;
use crate::frontend::backlog::Backlog;
use crate::frontend::head::holding;
use crate::frontend::http::parse;
use crate::frontend::intake::Intake;
use crate::frontend::json_line::JsonLine;

/// A browser hears the node once for each part, which a link of 0.8 Mbit/s carries in 40 ms.
const PART_BYTES: usize = 4000;
/// How long the last messages have to reach the client.
const LINGER: Duration = Duration::from_secs(5);
/// How much input is read and discarded meanwhile.
const MAX_DISCARDED_BYTES: u64 = 2 * MAX_REQUEST_BYTES as u64;
/// A failure's close code is this plus its gRPC status code. RFC 6455 leaves 4000 on to applications.
const FIRST_FAILURE_CODE: u16 = 4000;
const NORMAL_CLOSURE: u16 = 1000;
const GOING_AWAY: u16 = 1001;
const MAX_HEADER_BYTES: usize = 10;

type Io = TokioIo<Upgraded>;
/// An opcode, and the payload.
type Message = (u8, Bytes);
type Frame = Chain<Cursor<[u8; MAX_HEADER_BYTES]>, Bytes>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Encoding {
    /// In binary messages.
    Protobuf,
    /// In text messages.
    Json,
}

pub(super) enum Input {
    Message(Bytes),
    Ping(Bytes),
    Pong,
}

/// Why a socket is closed.
pub(super) enum Ending {
    ClientLeft,
    NodeStopping,
    Failed(Error),
}

impl From<Error> for Ending {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub(super) struct Reader {
    frames: Frames<ReadHalf<Io>>,
    encoding: Encoding,
}

pub(super) struct Writer {
    output: WriteHalf<Io>,
    /// A write that was dropped leaves the rest of its frame for the next.
    unsent: Option<Frame>,
    encoding: Encoding,
    in_parts: bool,
}

pub(super) fn split(socket: Io, encoding: Encoding, intake: &Intake) -> (Reader, Writer) {
    let (input, output) = io::split(socket);
    let reader = Reader { frames: Frames::new(input, intake.tokenless.clone()), encoding };
    (reader, Writer { output, unsent: None, encoding, in_parts: false })
}

/// Tells the client why, and then discards its input until it hangs up. Closing a socket with
/// unread input would reset the connection, and the client could lose the explanation.
pub(super) async fn close(reader: Reader, mut writer: Writer, ending: Ending) {
    let input = reader.frames.into_inner();
    let discard = async {
        let mut input = input.take(MAX_DISCARDED_BYTES);
        io::copy(&mut input, &mut io::sink()).await.ok();
        if input.limit() == 0 {
            std::future::pending::<()>().await;
        }
    };
    let closing = async { tokio::join!(writer.close(ending), discard) };
    tokio::time::timeout(LINGER, closing).await.ok();
}

impl Reader {
    /// Lifts the limits on a client that has no token. A player's input is charged from now on.
    pub(super) fn authenticate(&mut self, intake: &Intake, player: Option<Allowance>) {
        self.frames.authenticate(intake.arriving.clone(), player);
    }

    pub(super) async fn next(&mut self) -> Result<Input, Ending> {
        let received = self.frames.next().await;
        let received =
            received.map_err(|error| error.map_or(Ending::ClientLeft, Ending::Failed))?;
        let malformed = |problem| Err(Error::new(Reason::Malformed, problem).into());
        match (received, self.encoding) {
            (Received::Ping(payload), _) => Ok(Input::Ping(payload)),
            (Received::Pong, _) => Ok(Input::Pong),
            (Received::Text(_), Encoding::Protobuf) => {
                malformed("edgeward.v1 takes binary messages: JSON needs edgeward.v1.json")
            }
            (Received::Binary(_), Encoding::Json) => {
                malformed("edgeward.v1.json takes text messages: protobuf needs edgeward.v1")
            }
            (Received::Text(message) | Received::Binary(message), _) => Ok(Input::Message(message)),
        }
    }

    /// Protobuf passes unread, because the stream decodes it within its own limits.
    pub(super) fn to_protobuf<M: Name>(&self, message: Bytes) -> Result<Bytes, Error> {
        if self.encoding == Encoding::Protobuf {
            return Ok(message);
        }
        let fields = parse(&message)?.into();
        drop(message);
        let encoded = json::read_message(&json::descriptor::<M>(), &fields)?.encode_to_vec();
        let charge = self.frames.backlog().charge(encoded.len());
        Ok(holding(encoded.into(), charge))
    }

    pub(super) fn decode_hello(&self, message: Bytes) -> Result<StreamHello, Error> {
        let decode = |bytes| {
            StreamHello::decode(bytes).map_err(|error| Error::new(Reason::Malformed, error))
        };
        self.to_protobuf::<StreamHello>(message).and_then(decode).map_err(|error| Error {
            message: format!("the first message must be a StreamHello: {error}"),
            ..error
        })
    }
}

impl Writer {
    /// JSON is never sent in parts.
    pub(super) fn set_in_parts(&mut self, in_parts: bool) {
        self.in_parts = in_parts && self.encoding == Encoding::Protobuf;
    }

    /// Returns once the socket has taken this encoded `ReplyBatch`.
    pub(super) async fn send(
        &mut self,
        batch: Bytes,
        backlog: &Arc<Backlog>,
    ) -> Result<(), Ending> {
        if self.in_parts && batch.len() > PART_BYTES {
            return Box::pin(self.send_parts(batch)).await;
        }
        // Protobuf is the stream's own bytes, which the backlog counts already.
        let mut charge = None;
        let message = self.encode(batch, |size| {
            charge = Some(backlog.charge(size));
            !backlog.is_evicted()
        });
        self.write(message?).await
    }

    pub(super) async fn pong(&mut self, payload: Bytes) -> Result<(), Ending> {
        self.write((PONG, payload)).await
    }

    async fn send_parts(&mut self, mut batch: Bytes) -> Result<(), Ending> {
        let message = |part: ReplyBatch| (BINARY, part.encode_to_vec().into());
        while batch.len() > PART_BYTES {
            let part = ReplyBatch { part: batch.split_to(PART_BYTES), ..ReplyBatch::default() };
            self.write(message(part)).await?;
        }
        self.write(message(ReplyBatch { last_part: batch, ..ReplyBatch::default() })).await
    }

    async fn close(&mut self, ending: Ending) -> Result<(), Ending> {
        let (code, reason) = match ending {
            Ending::ClientLeft => (NORMAL_CLOSURE, ""),
            Ending::NodeStopping => (GOING_AWAY, "the node is stopping"),
            Ending::Failed(error) => {
                let (code, name) = (error.reason().code(), error.reason().as_str_name());
                let last = ReplyBatch { error: Some(error), ..ReplyBatch::default() };
                self.write(self.encode(last.encode_to_vec().into(), |_| true)?).await?;
                (FIRST_FAILURE_CODE + code as u16, name)
            }
        };
        self.write((CLOSE, [&code.to_be_bytes(), reason.as_bytes()].concat().into())).await?;
        self.output.shutdown().await.map_err(|_| Ending::ClientLeft)
    }

    /// JSON is written only if `take_room` allows its size.
    fn encode(
        &self,
        batch: Bytes,
        take_room: impl FnOnce(usize) -> bool,
    ) -> Result<Message, Ending> {
        if self.encoding == Encoding::Protobuf {
            return Ok((BINARY, batch));
        }
        let batch = DynamicMessage::decode(json::descriptor::<ReplyBatch>(), batch);
        let batch = batch.expect("this process has just encoded it");
        let line = JsonLine::measure(json::form_of(&batch));
        take_room(line.size()).then(|| (TEXT, line.write().into())).ok_or(Ending::ClientLeft)
    }

    async fn write(&mut self, message: Message) -> Result<(), Ending> {
        let written = async {
            if let Some(unsent) = &mut self.unsent {
                self.output.write_all_buf(unsent).await?;
            }
            self.output.write_all_buf(self.unsent.insert(frame(message))).await?;
            self.output.flush().await?;
            self.unsent = None;
            io::Result::Ok(())
        };
        written.await.map_err(|_| Ending::ClientLeft)
    }
}

/// A whole message in one frame, with no mask (RFC 6455, section 5.2).
fn frame((opcode, payload): Message) -> Frame {
    let mut header = [0; MAX_HEADER_BYTES];
    header[2..].copy_from_slice(&(payload.len() as u64).to_be_bytes());
    let (start, size) = match payload.len() {
        size @ ..126 => (8, size as u8),
        126..=0xffff => (6, 126),
        _ => (0, 127),
    };
    header[start..start + 2].copy_from_slice(&[0x80 | opcode, size]);
    let mut header = Cursor::new(header);
    header.advance(start);
    Buf::chain(header, payload)
}
