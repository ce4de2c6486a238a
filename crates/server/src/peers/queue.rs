//! Encoded frames that wait for one peer, within the room that all peers share.
//!
//! A queue takes a frame only while it holds less than it leaves free, so the peers that have stopped reading
//! lose frames first. A nearly empty one always takes it, so they cannot cut the others off.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use edgeward_node::MemoryBudget;

use super::{Wire, framing};

const LEAST_BYTES: usize = 64 << 10;
const MOST_BYTES: usize = 16 << 20;
/// A buffer takes no further frame once it has this much, and one that a frame grew beyond this is let go.
pub(super) const KEPT_BYTES: usize = 1 << 20;

/// Invariant: `used_bytes` is the sum of its queues' lengths.
pub(super) struct SharedRoom {
    bytes: usize,
    used_bytes: AtomicUsize,
}

pub(super) struct Queue {
    /// The earlier frames. One buffer for all would double to twice what is counted, in one range of the heap.
    full: VecDeque<Vec<u8>>,
    frames: Vec<u8>,
    bytes: usize,
    room: Arc<SharedRoom>,
}

impl SharedRoom {
    /// However small the budget, one link can fill a queue while it writes another.
    pub(super) fn new(memory: MemoryBudget) -> Arc<Self> {
        let bytes = (2 * memory.peer_queue()).max(3 * MOST_BYTES);
        Arc::new(Self { bytes, used_bytes: 0.into() })
    }
}

impl Queue {
    pub(super) fn new(room: &Arc<SharedRoom>) -> Self {
        Self { full: VecDeque::new(), frames: Vec::new(), bytes: 0, room: room.clone() }
    }

    /// Returns whether the frame was taken.
    pub(super) fn push(&mut self, frame: &impl Wire) -> bool {
        let free = self.room.bytes.saturating_sub(self.room.used_bytes.load(Relaxed));
        if self.bytes >= free.clamp(LEAST_BYTES, MOST_BYTES) {
            return false;
        }
        if self.frames.len() >= KEPT_BYTES {
            self.frames.shrink_to_fit();
            self.full.push_back(std::mem::take(&mut self.frames));
        }
        let before = self.frames.len();
        let is_taken = framing::put(frame, &mut self.frames);
        self.count(self.frames.len() - before);
        is_taken
    }

    pub(super) fn push_receipt(&mut self) {
        self.frames.extend(framing::RECEIPT);
        self.count(framing::RECEIPT.len());
    }

    fn count(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.room.used_bytes.fetch_add(bytes, Relaxed);
    }

    /// Drops the first buffer, unless it is the last. Returns whether it did.
    pub(super) fn drop_first(&mut self) -> bool {
        let Some(first) = self.full.pop_front() else { return false };
        self.bytes -= first.len();
        self.room.used_bytes.fetch_sub(first.len(), Relaxed);
        true
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(super) fn clear(&mut self) {
        self.room.used_bytes.fetch_sub(std::mem::take(&mut self.bytes), Relaxed);
        self.full.clear();
        self.frames.clear();
        self.frames.shrink_to(KEPT_BYTES);
    }
}

/// Its first buffer.
impl AsRef<[u8]> for Queue {
    fn as_ref(&self) -> &[u8] {
        self.full.front().unwrap_or(&self.frames)
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.clear();
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::NodeId;

    use super::*;
    use crate::peers::tests::Note;

    #[test]
    fn many_peers_that_do_not_read_share_one_bound_and_keep_no_other_waiting() {
        let (room, frame) =
            (SharedRoom::new(MemoryBudget::new(512 << 20)), Note(NodeId(0), vec![0; 10_000]));
        let mut deaf = Vec::from_iter((0..40).map(|_| Queue::new(&room)));
        deaf.iter_mut().for_each(|queue| while queue.push(&frame) {});
        let held: usize = deaf.iter().map(|it| it.bytes).sum();
        assert!(deaf[0].bytes >= MOST_BYTES && held < 52 << 20, "they hold {held}");
        assert!(Queue::new(&room).push(&frame));
        drop(deaf);
        assert_eq!(room.used_bytes.load(Relaxed), 0);
    }

    #[test]
    fn a_full_queue_has_no_large_buffer_and_keeps_its_order() {
        let (room, mut sent) = (SharedRoom::new(MemoryBudget::USUAL), Vec::new());
        let mut queue = Queue::new(&room);
        for note in (0..).map(|it| Note(NodeId(0), vec![it; 300_000])) {
            if !queue.push(&note) {
                break;
            }
            framing::put(&note, &mut sent);
            assert!(queue.frames.capacity() <= 3 * KEPT_BYTES);
        }
        let mut written = queue.as_ref().to_vec();
        while queue.drop_first() {
            written.extend(queue.as_ref());
        }
        assert!(sent.len() >= MOST_BYTES && written == sent);
        queue.clear();
        assert_eq!(room.used_bytes.load(Relaxed), 0);
    }
}
