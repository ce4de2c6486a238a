//! Encoded frames that wait for one peer, within the room that all peers share.
//!
//! A queue takes a frame only while it holds less than it leaves free, so the peers that have stopped reading
//! lose frames first. A nearly empty one always takes it, so they cannot cut the others off.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use edgeward_node::MemoryBudget;

use super::{Wire, framing};

const LEAST_BYTES: usize = 64 << 10;
const MOST_BYTES: usize = 16 << 20;
/// A buffer that one burst grew beyond this is let go.
pub(super) const KEPT_BYTES: usize = 1 << 20;

/// Invariant: `used_bytes` is the sum of its queues' lengths.
pub(super) struct SharedRoom {
    bytes: usize,
    used_bytes: AtomicUsize,
}

pub(super) struct Queue {
    frames: Vec<u8>,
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
        Self { frames: Vec::new(), room: room.clone() }
    }

    /// Returns whether the frame was taken.
    pub(super) fn push(&mut self, frame: &impl Wire) -> bool {
        let free = self.room.bytes.saturating_sub(self.room.used_bytes.load(Relaxed));
        let before = self.frames.len();
        let is_taken =
            before < free.clamp(LEAST_BYTES, MOST_BYTES) && framing::put(frame, &mut self.frames);
        self.room.used_bytes.fetch_add(self.frames.len() - before, Relaxed);
        is_taken
    }

    pub(super) fn push_receipt(&mut self) {
        self.frames.extend(framing::RECEIPT);
        self.room.used_bytes.fetch_add(framing::RECEIPT.len(), Relaxed);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.room.used_bytes.fetch_sub(self.frames.len(), Relaxed);
        self.frames.clear();
        self.frames.shrink_to(KEPT_BYTES);
    }
}

impl AsRef<[u8]> for Queue {
    fn as_ref(&self) -> &[u8] {
        &self.frames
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
        let held: usize = deaf.iter().map(|it| it.as_ref().len()).sum();
        assert!(deaf[0].as_ref().len() >= MOST_BYTES && held < 52 << 20, "they hold {held}");
        assert!(Queue::new(&room).push(&frame));
        drop(deaf);
        assert_eq!(room.used_bytes.load(Relaxed), 0);
    }
}
