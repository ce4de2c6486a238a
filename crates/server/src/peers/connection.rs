//! One open connection with a peer: a task that reads, and a buffer being written.

use std::io::{self, Cursor};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use edgeward_node::Lane;
use edgeward_topology::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::task::JoinHandle;

use super::handshake::Stream;
use super::pulse::{Pulse, Traffic, Verdict};
use super::queue::{KEPT_BYTES, Queue};
use super::{Arrival, Network, PeerError, Wire, framing};
use crate::listener::Counted;

const READ_BYTES: usize = 32 << 10;
/// While a frame that holds up heartbeats takes longer than this to arrive, the node is told so this often.
const SIGN_OF_LIFE: Duration = Duration::from_millis(40);
const PARTING_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    pub(super) dialler: NodeId,
    pub(super) opened: Instant,
    writer: WriteHalf<Stream>,
    /// Whole frames, of which the start may be sent already. They die with the connection.
    writing: Cursor<Queue>,
    reader: JoinHandle<()>,
    traffic: Arc<Traffic>,
    pulse: Pulse,
    _counted: Counted,
}

impl Connection {
    pub(super) fn open<F: Wire>(
        network: &Arc<Network<F>>,
        stream: Stream,
        (peer, lane): (NodeId, Lane),
        dialler: NodeId,
    ) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        let traffic = Arc::new(Traffic::default());
        let reader = tokio::spawn({
            let (network, traffic) = (network.clone(), traffic.clone());
            async move {
                if let Err(error) = read(&network, reader, (peer, lane), &traffic).await {
                    network.report(peer, &error);
                }
            }
        });
        let _counted = Counted::new(&network.handle.metrics().peer_connections);
        let (opened, writing) = (Instant::now(), Cursor::new(Queue::new(&network.queue_room)));
        Self {
            dialler,
            opened,
            writer,
            writing,
            reader,
            traffic,
            pulse: Pulse::default(),
            _counted,
        }
    }

    /// Writes all of `queue`, and then waits until the connection ends. It may be cancelled at any
    /// point, and called again with more in the queue.
    pub(super) async fn carry(&mut self, queue: &mut Queue) {
        let Self { writer, writing, reader, traffic, .. } = self;
        tokio::select! {
            biased;
            Err(_) = write(writer, writing, queue, traffic) => {}
            _ = reader => {}
        }
    }

    pub(super) fn beat(&mut self) -> Verdict {
        self.pulse.beat(&self.traffic)
    }

    /// Closes in the background, while still taking in what the peer has on its way.
    pub(super) fn retire(mut self) {
        tokio::spawn(tokio::time::timeout(PARTING_TIMEOUT, async move {
            self.writer.write_all_buf(&mut self.writing).await?;
            self.writer.shutdown().await?;
            (&mut self.reader).await.map_err(io::Error::from)
        }));
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.reader.abort();
    }
}

async fn write(
    writer: &mut WriteHalf<Stream>,
    writing: &mut Cursor<Queue>,
    queue: &mut Queue,
    traffic: &Traffic,
) -> io::Result<()> {
    // Empty only once flushed, so that a cancelled flush is taken up again.
    while !(writing.get_ref().is_empty() && queue.is_empty()) {
        if writing.get_ref().is_empty() {
            std::mem::swap(writing.get_mut(), queue);
            traffic.sent_frames.fetch_or(writing.get_ref().as_ref() != framing::RECEIPT, Relaxed);
        }
        writer.write_all_buf(writing).await?;
        if writing.get_mut().drop_first() {
            writing.set_position(0);
            continue;
        }
        writer.flush().await?;
        writing.set_position(0);
        writing.get_mut().clear();
    }
    Ok(())
}

async fn read<F: Wire>(
    network: &Network<F>,
    mut reader: ReadHalf<Stream>,
    (peer, lane): (NodeId, Lane),
    traffic: &Traffic,
) -> Result<(), PeerError> {
    let mut buffer = BytesMut::new();
    let mut told_at = Instant::now();
    loop {
        let was_between_frames = buffer.is_empty();
        // It grows only with what arrives, never with what a length promises.
        buffer.reserve(READ_BYTES);
        if reader.read_buf(&mut buffer).await? == 0 {
            return if buffer.is_empty() { Ok(()) } else { Err(PeerError::Truncated) };
        }
        traffic.read_anything.store(true, Relaxed);
        let before = buffer.len();
        let frames = framing::take(&mut buffer, peer)?;
        if frames.is_empty() && buffer.is_empty() {
            continue;
        }
        traffic.read_frames.store(true, Relaxed);
        let now = Instant::now();
        if was_between_frames {
            told_at = now;
        }
        if frames.is_empty() && (lane == Lane::Bulk || now - told_at < SIGN_OF_LIFE) {
            continue;
        }
        told_at = now;
        let bytes = (before - buffer.len()).clamp(1, network.inbox_bytes) as u32;
        let room = network.inbox_room.clone().acquire_many_owned(bytes).await;
        let arrival = Arrival { from: peer, frames, _room: room.expect("it is never closed") };
        if network.inbox.send(arrival).is_err() {
            return Ok(());
        }
        if before > KEPT_BYTES && before > buffer.len() {
            buffer = BytesMut::from(&buffer[..]);
        }
    }
}
