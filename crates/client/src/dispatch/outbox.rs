//! What waits to be written to one stream, already in gRPC's framing.
//!
//! Bytes that have been handed to the stream cannot be overtaken, so little is handed over at once.
//! While the node reads more slowly than calls come, the rest wait here, and partitions take turns.

use std::task::{Context, Poll, Waker};

use bytes::{BufMut, Bytes, BytesMut};
use edgeward_api::{Call, CallBatch};
use edgeward_fair_queue::FairQueue;
use prost::Message;

/// What gRPC puts before each message: a compression flag, and a length.
pub(crate) const FRAME_HEADER_BYTES: usize = 5;

/// A batch is ended near this size, so that the node can start on it while the rest arrives.
const BATCH_BYTES: usize = 64 << 10;
/// How much is made ready for the stream before calls must take turns.
const READY_BYTES: usize = 256 << 10;
const MAX_WAITING_BYTES: usize = 64 << 20;
/// Beyond this many waiting calls, one is refused if those ahead of it have waited too long. Fewer
/// are more likely large values on a slow link than a flood.
const MANY_CALLS: usize = 1024;
const LONGEST_WAIT_US: u64 = 100_000;

/// How each entry of `CallBatch.calls` begins: field 1, delimited by length.
const CALL_KEY: u8 = 1 << 3 | 2;

/// Calls are encoded straight from where they are kept for retries, so none is ever cloned.
#[derive(Default)]
pub(super) struct Outbox {
    buffer: BytesMut,
    /// Where the unfinished batch's header is.
    open: Option<usize>,
    /// Encoded calls.
    waiting: FairQueue<Vec<u8>>,
    waiting_bytes: usize,
    writer: Option<Waker>,
}

impl Outbox {
    /// Whether a call for this partition must be refused. One with a long line leaves half of the
    /// room to the others.
    pub(super) fn is_full(&self, partition: u64, now_us: u64) -> bool {
        let shares = if self.waiting.len_of(partition) > MANY_CALLS { 2 } else { 1 };
        self.waiting_bytes >= MAX_WAITING_BYTES / shares
            || self.waiting.len() > MANY_CALLS
                && self.waiting.wait_us(partition, now_us) > LONGEST_WAIT_US
    }

    pub(super) fn bytes(&self) -> usize {
        self.buffer.len() + self.waiting_bytes
    }

    pub(super) fn push_call(&mut self, partition: u64, call: &Call, size: usize, now_us: u64) {
        if self.waiting.is_empty() && self.buffer.len() < READY_BYTES {
            self.begin_call(size);
            call.encode_raw(&mut self.buffer);
        } else {
            self.waiting.push(partition, call.encode_to_vec(), now_us);
            self.waiting_bytes += size;
        }
    }

    pub(super) fn push_ping(&mut self) {
        self.make_room(0);
        // Protobuf reads two messages in a row as one with the fields of both.
        CallBatch { calls: Vec::new(), ping: true }.encode_raw(&mut self.buffer);
    }

    /// Takes what is next, or wakes the caller when there is something.
    pub(super) fn poll_take(&mut self, context: &Context<'_>, now_us: u64) -> Poll<Bytes> {
        while self.buffer.len() < READY_BYTES
            && let Some((call, _)) = self.waiting.pop(now_us)
        {
            self.waiting_bytes -= call.len();
            self.begin_call(call.len());
            self.buffer.extend_from_slice(&call);
        }
        if self.buffer.is_empty() {
            self.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        self.end_batch();
        Poll::Ready(self.buffer.split().freeze())
    }

    fn begin_call(&mut self, size: usize) {
        self.make_room(size);
        self.buffer.put_u8(CALL_KEY);
        prost::encode_length_delimiter(size, &mut self.buffer).expect("the buffer grows");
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
