//! Where one stream's requests wait while the node has more than it can do.
//!
//! A stream may have only so many requests in the node's queue, and only so many bytes on their way
//! to its log. Those queues then stay short, and streams take turns in them however much each
//! sends. The rest wait here, where partitions take turns. A call that would wait too long is
//! refused before any work is spent on it.

use std::sync::Arc;

use edgeward_fair_queue::FairQueue;
use edgeward_node::Request;
use tokio::sync::Semaphore;

use crate::handle::{Credit, payload};

/// How many of a stream's requests may be in the node's queue.
const MAX_REQUESTS: usize = 512;
/// How many of its bytes may be there or in a log that is not synced. The last request may go over.
const MAX_BYTES: usize = 512 << 10;
/// A call is refused if those ahead of it have waited for longer.
const LONGEST_WAIT_US: u64 = 25_000;
/// No call is refused until the queue has been non-empty for this long, so that a burst can drain.
const BURST_US: u64 = 150_000;

pub(super) struct Admission {
    request_credit: Arc<Semaphore>,
    byte_credit: Arc<Semaphore>,
    /// The requests for which there is credit, and their bytes.
    admitted: (Vec<(u64, Request)>, usize),
    waiting: FairQueue<(u64, Request)>,
    /// When the queue was last found empty by a call.
    clear_at_us: u64,
    refused_at_us: Option<u64>,
}

impl Admission {
    pub(super) fn new() -> Self {
        Self {
            request_credit: Arc::new(Semaphore::new(MAX_REQUESTS)),
            byte_credit: Arc::new(Semaphore::new(MAX_BYTES)),
            admitted: (Vec::new(), 0),
            waiting: FairQueue::default(),
            clear_at_us: 0,
            refused_at_us: None,
        }
    }

    /// Whether a call may join the queue. `partition` is the hash of its partition's name.
    pub(super) fn accepts(&mut self, partition: u64, now_us: u64) -> bool {
        if self.waiting.is_empty() {
            // A queue that refusals have emptied is no sign that the overload has passed.
            if self.refused_at_us.is_none_or(|at_us| now_us - at_us > BURST_US) {
                self.clear_at_us = now_us;
            }
            return true;
        }
        let is_refused = now_us - self.clear_at_us > BURST_US
            && self.waiting.wait_us(partition, now_us) > LONGEST_WAIT_US;
        if is_refused {
            self.refused_at_us = Some(now_us);
        }
        !is_refused
    }

    /// The connection's quota bounds how many are pushed.
    pub(super) fn push(&mut self, partition: u64, tag: u64, request: Request, now_us: u64) {
        if self.waiting.is_empty() && self.has_room() {
            self.admit(tag, request);
        } else {
            self.waiting.push(partition, (tag, request), now_us);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Resolves once there is room for one more.
    pub(super) async fn room_freed(&self) {
        drop((self.byte_credit.acquire().await, self.request_credit.acquire().await));
    }

    /// As many tagged requests as there is room for, and the room that they take.
    pub(super) fn take(&mut self, now_us: u64) -> Option<(Vec<(u64, Request)>, Credit)> {
        while self.has_room()
            && let Some(((tag, mut request), waited_us)) = self.waiting.pop(now_us)
        {
            request.timeout_ms = request.timeout_ms.saturating_sub((waited_us / 1000) as u32);
            self.admit(tag, request);
        }
        let (requests, bytes) = std::mem::take(&mut self.admitted);
        let claim = |room: &Arc<Semaphore>, wanted: usize| {
            let count = wanted.min(room.available_permits()) as u32;
            room.clone().try_acquire_many_owned(count).expect("nobody else takes any")
        };
        let count = Some(requests.len()).filter(|count| *count > 0)?;
        let (_requests, bytes) =
            (claim(&self.request_credit, count), claim(&self.byte_credit, bytes));
        Some((requests, Credit { _requests, bytes }))
    }

    fn has_room(&self) -> bool {
        self.admitted.0.len() < self.request_credit.available_permits()
            && self.admitted.1 < self.byte_credit.available_permits()
    }

    fn admit(&mut self, tag: u64, request: Request) {
        self.admitted.1 += payload(&request);
        self.admitted.0.push((tag, request));
    }
}

#[cfg(test)]
mod tests {
    use edgeward_node::{Address, Operation};
    use edgeward_store::Read;
    use edgeward_topology::NodeId;

    use super::*;

    fn request(bytes: usize) -> Request {
        let operation = Operation::Read(Read::Get { key: vec![0; bytes].into() });
        Request { address: Address::root(), origin: NodeId(0), timeout_ms: 1000, operation }
    }

    /// Offers calls for these partitions, each tagged with its own, and says how many were let in.
    fn offer(
        admission: &mut Admission,
        partitions: impl Iterator<Item = u64>,
        now_us: u64,
    ) -> usize {
        let enter = |partition: &u64| {
            let is_in = admission.accepts(*partition, now_us);
            is_in.then(|| admission.push(*partition, *partition, request(10), now_us)).is_some()
        };
        partitions.filter(enter).count()
    }

    #[test]
    fn a_burst_waits_for_credit_and_is_not_refused() {
        let mut admission = Admission::new();
        assert_eq!(offer(&mut admission, 0..5000, 1_000_000), 5000);
        let (requests, credit) = admission.take(1_000_000).unwrap();
        assert_eq!(requests.len(), MAX_REQUESTS);
        assert!(admission.take(1_000_000).is_none());
        assert_eq!(offer(&mut admission, 0..10, 1_100_000), 10);
        drop(credit);
        assert_eq!(admission.take(1_100_000).unwrap().0[0].1.timeout_ms, 900);
    }

    #[test]
    fn a_hot_partition_is_refused_while_every_other_goes_ahead_of_it() {
        let mut admission = Admission::new();
        offer(&mut admission, std::iter::repeat_n(7, 5000), 0);
        let first = admission.take(0);
        assert_eq!(offer(&mut admission, [7; 10].into_iter(), 200_000), 0);
        assert_eq!(offer(&mut admission, 8..400, 200_000), 392);
        drop(first);
        let (requests, _) = admission.take(200_000).unwrap();
        assert_eq!(requests.iter().filter(|(tag, _)| *tag != 7).count(), 392);
    }

    #[test]
    fn a_standing_crowd_has_everybody_refused() {
        let mut admission = Admission::new();
        offer(&mut admission, 0..2000, 0);
        assert_eq!(offer(&mut admission, 5000..5010, 200_000), 0);
    }

    #[test]
    fn bytes_hold_their_room_after_the_node_has_taken_them() {
        let mut admission = Admission::new();
        (0..2).for_each(|tag| admission.push(7, tag, request(2 * MAX_BYTES), 0));
        let (requests, credit) = admission.take(0).unwrap();
        let bytes = { credit }.bytes;
        assert_eq!(requests.len(), 1);
        assert!(admission.take(0).is_none());
        drop(bytes);
        assert_eq!(admission.take(0).unwrap().0.len(), 1);
    }
}
