//! What waits to be written to one stream, already in gRPC's framing.
//!
//! Bytes that have been handed to the stream cannot be overtaken, so little is handed over at once.

use std::task::{Context, Poll, Waker};

use bytes::{BufMut, Bytes, BytesMut};
use edgeward_api::{Call, CallBatch};
use prost::Message;

/// What gRPC puts before each message: a compression flag, and a length.
pub const FRAME_HEADER_BYTES: usize = 5;

/// A batch is ended near this size, so that the node can start on it while the rest arrives.
const BATCH_BYTES: usize = 64 << 10;
/// With this much unwritten, further calls wait as they do for credit.
const FULL_BYTES: usize = 256 << 10;

/// How each entry of `CallBatch.calls` begins: field 1, delimited by length.
const CALL_KEY: u8 = 1 << 3 | 2;

/// Calls are encoded straight from where they are kept for retries, so none is ever cloned.
#[derive(Default)]
pub(super) struct Outbox {
    buffer: BytesMut,
    /// Where the unfinished batch's header is.
    open: Option<usize>,
    writer: Option<Waker>,
}

impl Outbox {
    pub(super) fn is_full(&self) -> bool {
        self.buffer.len() >= FULL_BYTES
    }

    /// Returns the call's size.
    pub(super) fn push_call(&mut self, call: &Call) -> usize {
        let size = call.encoded_len();
        self.make_room(size);
        self.buffer.put_u8(CALL_KEY);
        prost::encode_length_delimiter(size, &mut self.buffer).expect("the buffer grows");
        call.encode_raw(&mut self.buffer);
        size
    }

    pub(super) fn push_ping(&mut self) {
        self.make_room(0);
        // Protobuf reads two messages in a row as one with the fields of both.
        CallBatch { ping: true, ..CallBatch::default() }.encode_raw(&mut self.buffer);
    }

    /// Takes what is next, or wakes the caller when there is something.
    pub(super) fn poll_take(&mut self, context: &Context<'_>, demand: u64) -> Poll<Bytes> {
        if self.buffer.is_empty() {
            self.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        CallBatch { demand, ..CallBatch::default() }.encode_raw(&mut self.buffer);
        self.end_batch();
        Poll::Ready(self.buffer.split().freeze())
    }

    fn make_room(&mut self, size: usize) {
        if self.open.is_some_and(|start| self.buffer.len() - start + size > BATCH_BYTES) {
            self.end_batch();
        }
        if self.open.is_none() {
            if self.buffer.capacity() < 1024 {
                self.buffer.reserve(16 << 10);
            }
            self.open = Some(self.buffer.len());
            self.buffer.put_bytes(0, FRAME_HEADER_BYTES);
        }
        if let Some(writer) = self.writer.take() {
            writer.wake();
        }
    }

    fn end_batch(&mut self) {
        if let Some(start) = self.open.take() {
            let (header, batch) = self.buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
            header[1..].copy_from_slice(&(batch.len() as u32).to_be_bytes());
        }
    }
}
